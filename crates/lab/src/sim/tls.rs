//! TLS settings under which a run repeats exactly.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivatePkcs8KeyDer;

/// A server with a certificate of its own, and a client that trusts it.
///
/// Every handshake has the same size: hence Ed25519, whose signatures have one length, a fixed serial number,
/// and no resumption.
pub struct Tls {
    /// The client's settings.
    pub client: Arc<rustls::ClientConfig>,
    /// The server's settings.
    pub server: Arc<rustls::ServerConfig>,
}

impl Tls {
    /// Both ends for the host `name`, offering the application `protocols`.
    pub fn new(name: &str, provider: Arc<CryptoProvider>, protocols: &[&[u8]]) -> Self {
        Self::generate(name, provider, protocols).expect("the name is valid, and the provider has TLS 1.3")
    }

    fn generate(name: &str, provider: Arc<CryptoProvider>, protocols: &[&[u8]]) -> anyhow::Result<Self> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let mut params = rcgen::CertificateParams::new([name.to_owned()])?;
        params.serial_number = Some(1.into());
        let certificate = params.self_signed(&key)?.der().clone();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone())?;

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        client.resumption = rustls::client::Resumption::disabled();
        client.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![certificate], PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
        server.alpn_protocols = client.alpn_protocols.clone();
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}
