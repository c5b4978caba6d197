//! A simulated edge's UDP socket and certificate.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use larkwire_proto::quic::{Endpoint, EndpointOptions};
use rustls::pki_types::PrivatePkcs8KeyDer;

/// The authority of every simulated request.
pub const SERVER_NAME: &str = "api.larkspur.example";

/// The edge's QUIC endpoint. Clones share it, as the connections of one worker do.
#[derive(Clone)]
pub struct Site(pub(super) Rc<RefCell<Endpoint>>);

pub(super) struct Tls {
    pub(super) client: Arc<rustls::ClientConfig>,
    server: Arc<rustls::ServerConfig>,
}

pub(super) static TLS: LazyLock<Tls> =
    LazyLock::new(|| Tls::generate().expect("the parameters are constant"));

impl Site {
    /// An edge whose connection IDs and other random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Rc::new(RefCell::new(endpoint(seed, Some(TLS.server.clone())))))
    }
}

pub(super) fn endpoint(seed: u64, tls: Option<Arc<rustls::ServerConfig>>) -> Endpoint {
    let options = EndpointOptions { seed: Some(seed), ..EndpointOptions::default() };
    Endpoint::new(options, tls).expect("the default cipher suites suit QUIC")
}

impl Tls {
    /// Every handshake must have the same size for a run to repeat: hence Ed25519, whose signatures have one
    /// length, a fixed serial number, and no resumption.
    fn generate() -> anyhow::Result<Self> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let mut params = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?;
        params.serial_number = Some(1.into());
        let certificate = params.self_signed(&key)?.der().clone();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone())?;

        let provider = larkwire::tls::provider();
        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        client.resumption = rustls::client::Resumption::disabled();
        client.alpn_protocols = vec![b"h3".to_vec()];
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![certificate], PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
        server.alpn_protocols = client.alpn_protocols.clone();
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}
