//! Certificates and TLS configurations for both ends.

use std::sync::{Arc, LazyLock};

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::cipher_suite;
use rustls::pki_types::PrivateKeyDer;
use rustls::quic::Suite;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub(crate) const NAME: &str = "edge.test";

#[derive(Clone)]
pub(crate) struct Tls {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

pub(crate) static USUAL: LazyLock<Tls> = LazyLock::new(|| Tls::new(provider(), 0));
/// The server's flight is well over three times a client's first datagram.
pub(crate) static LONG: LazyLock<Tls> = LazyLock::new(|| Tls::new(provider(), 500));

impl Tls {
    pub(crate) fn new(provider: CryptoProvider, more_names: usize) -> Self {
        let (provider, key) =
            (Arc::new(provider), rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap());
        let names: Vec<_> = (0..more_names).map(|n| format!("{n}.{NAME}")).chain([NAME.to_owned()]).collect();
        let certificate =
            rcgen::CertificateParams::new(names).unwrap().self_signed(&key).unwrap().der().clone();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate], PrivateKeyDer::Pkcs8(key.serialize_der().into()))
            .unwrap();
        client.resumption = rustls::client::Resumption::disabled();
        (client.alpn_protocols, server.alpn_protocols) = (vec![b"h3".to_vec()], vec![b"h3".to_vec()]);
        Self { client: client.into(), server: server.into() }
    }
}

pub(crate) fn initial_suite() -> Suite {
    cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap()
}

#[allow(deprecated, reason = "it lacks post-quantum groups, which the engine does not depend on")]
pub(crate) fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}
