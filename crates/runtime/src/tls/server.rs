//! A server's certificate, and the secret that it shares with its fleet.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use rustls::{InconsistentKeys, KeyLogFile, ServerConfig};

use super::compression::Zlib;
use super::sections::whole_chain;
use super::sni::Certificates;
use super::tickets::Tickets;
use super::{Error, Secret, provider, read, sections};

/// A server's certificate chain and private key.
///
/// The keys for resumption tickets, stateless resets, Retry tokens and connection IDs are all drawn from one
/// secret. By default that is the private key, so servers with one certificate resume each other's sessions,
/// and a restarted server can reset its old connections, with nothing stored or configured.
#[derive(Clone, Debug)]
pub struct ServerTls {
    config: ServerConfig,
    /// Absent if the configuration is the caller's own.
    certificates: Option<Certificates>,
    secret: Secret,
    old_secret: Option<Secret>,
}

impl ServerTls {
    /// Reads a chain, leaf first, and its unencrypted private key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, Error> {
        let (certified, secret) = certified_key(chain, key)?;
        let certificates = Certificates::new(certified);
        let mut config = ServerConfig::builder_with_provider(server_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(certificates.clone()));
        config.cert_compressors = vec![&Zlib];
        Ok(Self { config, certificates: Some(certificates), secret, old_secret: None })
    }

    /// Adds a chain and its key, for clients that ask for one of its names (SNI). The first chain serves all others.
    ///
    /// An exact name wins over a wildcard. Among equals the earliest wins whose kind of key the client supports.
    pub fn with_certificate(mut self, chain: &[u8], key: &[u8]) -> Result<Self, Error> {
        let own = || rustls::Error::General("a configuration of your own picks its own certificates".into());
        let certificates = self.certificates.as_mut().ok_or_else(own)?;
        certificates.add(certified_key(chain, key)?.0);
        self.config.cert_resolver = Arc::new(certificates.clone());
        Ok(self)
    }

    /// Reads a chain and its key from PEM files, which may be the same file.
    pub fn from_pem_files(chain: impl AsRef<Path>, key: impl AsRef<Path>) -> Result<Self, Error> {
        Self::from_pem(&read(chain.as_ref())?, &read(key.as_ref())?)
    }

    /// Uses a configuration of your own, as for client authentication.
    ///
    /// Its ALPN list, ticketer and limit on early data are replaced. `secret` is as in
    /// [`with_secret`](Self::with_secret).
    pub fn from_rustls(config: ServerConfig, secret: &[u8]) -> Self {
        Self { config, certificates: None, secret: Secret::new(secret), old_secret: None }
    }

    /// Draws the shared keys from `secret`, which should be 32 random bytes or more, so that they outlive a
    /// change of private key.
    #[must_use]
    pub fn with_secret(self, secret: &[u8]) -> Self {
        Self { secret: Secret::new(secret), ..self }
    }

    /// Also accepts the tickets and tokens that servers with `secret` have made, and resets the connections that this
    /// server had under it. Nothing new is made with it.
    #[must_use]
    pub fn with_old_secret(self, secret: &[u8]) -> Self {
        Self { old_secret: Some(Secret::new(secret)), ..self }
    }

    /// With no `current` one, it keeps that of its private key.
    #[doc(hidden)]
    #[must_use]
    pub fn with_secrets(self, current: Option<Secret>, old: Option<Secret>) -> Self {
        Self { secret: current.unwrap_or(self.secret), old_secret: old, ..self }
    }

    /// Writes every connection's secrets to the file that `SSLKEYLOGFILE` names, if it is set.
    #[must_use]
    pub fn with_key_log(mut self) -> Self {
        self.config.key_log = Arc::new(KeyLogFile::new());
        self
    }

    /// The rustls configuration, accepting the protocols in `alpn`.
    pub fn config(&self, alpn: &[&[u8]]) -> Arc<ServerConfig> {
        let mut config = self.config.clone();
        config.alpn_protocols = alpn.iter().map(|name| name.to_vec()).collect();
        config.ticketer =
            Arc::new(Tickets { secret: self.secret.clone(), old_secret: self.old_secret.clone() });
        // A QUIC endpoint allows it for each handshake, with tickets that are good once.
        config.max_early_data_size = 0;
        Arc::new(config)
    }

    /// Every certificate that it may send, some more than once. A configuration of your own shows none.
    pub fn certificates(&self) -> impl Iterator<Item = &CertificateDer<'static>> {
        self.certificates.iter().flat_map(Certificates::chains).flat_map(|chain| &chain.cert)
    }

    /// The same, chain by chain.
    #[doc(hidden)]
    pub fn chains(&self) -> impl Iterator<Item = &[CertificateDer<'static>]> {
        self.certificates.iter().flat_map(Certificates::chains).map(|chain| &chain.cert[..])
    }

    /// The first certificate of each of those chains.
    pub fn leaves(&self) -> impl Iterator<Item = &CertificateDer<'static>> {
        self.certificates.iter().flat_map(Certificates::chains).filter_map(|chain| chain.cert.first())
    }

    /// The chain that was given last. A configuration of your own shows none.
    pub fn newest_chain(&self) -> &[CertificateDer<'static>] {
        self.certificates.as_ref().map_or(&[], |certificates| &certificates.newest.cert)
    }

    /// The same with its private key.
    #[doc(hidden)]
    pub fn newest_key(&self) -> Option<Arc<CertifiedKey>> {
        self.certificates.as_ref().map(|certificates| certificates.newest.clone())
    }

    /// The key with which a QUIC-LB load balancer reads the edge ID from a connection ID.
    pub fn load_balancer_key(&self) -> [u8; 16] {
        self.secret.load_balancer_key()
    }

    #[doc(hidden)]
    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    #[doc(hidden)]
    pub fn old_secret(&self) -> Option<&Secret> {
        self.old_secret.as_ref()
    }
}

#[cfg(all(target_os = "linux", any(target_arch = "aarch64", target_arch = "x86_64")))]
fn server_provider() -> Arc<CryptoProvider> {
    let mut provider = provider();
    super::x25519::prefer(&mut Arc::make_mut(&mut provider).kx_groups);
    provider
}

#[cfg(not(all(target_os = "linux", any(target_arch = "aarch64", target_arch = "x86_64"))))]
fn server_provider() -> Arc<CryptoProvider> {
    provider()
}

/// Also returns the secret that the key stands for.
fn certified_key(chain: &[u8], key: &[u8]) -> Result<(Arc<CertifiedKey>, Secret), Error> {
    let chain = whole_chain(chain)?;
    let key = sections::<PrivateKeyDer<'_>>(key, "unencrypted private key")?.swap_remove(0);
    let secret = Secret::new(key.secret_der());
    match CertifiedKey::from_der(chain, key, &provider()) {
        Ok(certified) => Ok((Arc::new(certified), secret)),
        Err(rustls::Error::InconsistentKeys(InconsistentKeys::KeyMismatch)) => Err(Error::KeyMismatch),
        Err(error) => Err(error.into()),
    }
}
