//! Whom a client trusts, and what it remembers.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkwire_h3::quic::TokenCache;
use rustls::client::WebPkiServerVerifier;
use rustls::{ClientConfig, KeyLogFile, RootCertStore};

use super::compression::Zlib;
use super::resumption::{Resumption, Sessions};
use super::saved::{Keeper, TicketFolder};
use super::verifier::Verifier;
use super::{Dial, Error, H3, Pin, SAVES_TICKETS, certificates, provider, read};

/// A client's trust roots and resumption tickets. Clones share the tickets.
#[derive(Clone, Debug)]
pub struct ClientTls {
    config: Arc<ClientConfig>,
    /// The verifier inside `config`, unless the app brought its own.
    verifier: Option<Arc<Verifier>>,
    /// The tickets inside `config`, unless the app brought its own.
    sessions: Option<Arc<Sessions>>,
    /// They prove our address to servers that have seen it before.
    #[doc(hidden)]
    pub tokens: TokenCache,
}

impl ClientTls {
    /// Trusts what the operating system trusts.
    pub fn platform() -> Result<Self, Error> {
        let standard = Arc::new(rustls_platform_verifier::Verifier::new(provider())?);
        Self::trusting(Verifier { standard, roots: Vec::new(), pins: Vec::new(), passed: Arc::default() })
    }

    /// Trusts only the certificates in `roots`, and those that they have signed.
    pub fn from_pem(roots: &[u8]) -> Result<Self, Error> {
        let (roots, mut store) = (certificates(roots)?, RootCertStore::empty());
        for root in &roots {
            store.add(root.clone())?;
        }
        // With no revocation lists, the only way to fail is to have no roots.
        let standard = WebPkiServerVerifier::builder_with_provider(store.into(), provider()).build();
        let standard = standard.map_err(|_| Error::Missing("certificate"))?;
        Self::trusting(Verifier { standard, roots, pins: Vec::new(), passed: Arc::default() })
    }

    fn trusting(verifier: Verifier) -> Result<Self, Error> {
        // Some servers have no other key exchange. It is offered last, and with no key share.
        let mut provider = Arc::unwrap_or_clone(provider());
        provider.kx_groups.push(rustls::crypto::ring::kx_group::SECP384R1);
        Self::using(provider.into(), Arc::new(verifier))
    }

    /// The same trust without P-384, which some servers pick whenever it is offered. It takes a millisecond.
    #[doc(hidden)]
    pub fn with_quick_key_exchange(&self) -> Result<Self, Error> {
        Self::using(provider(), self.verifier.clone().ok_or(Error::OwnVerifier)?)
    }

    fn using(provider: Arc<rustls::crypto::CryptoProvider>, verifier: Arc<Verifier>) -> Result<Self, Error> {
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let builder = builder.dangerous().with_custom_certificate_verifier(verifier.clone());
        let mut config = builder.with_no_client_auth();
        config.cert_decompressors = vec![&Zlib];
        Ok(Self { verifier: Some(verifier), ..Self::from_rustls(config) }.with_sessions(256, None))
    }

    /// Trusts only the certificates in a PEM file.
    pub fn from_pem_file(roots: impl AsRef<Path>) -> Result<Self, Error> {
        Self::from_pem(&read(roots.as_ref())?)
    }

    /// Uses a configuration of your own, as for client certificates. Early data is turned off.
    pub fn from_rustls(mut config: ClientConfig) -> Self {
        config.enable_early_data = false;
        Self { config: Arc::new(config), verifier: None, sessions: None, tokens: TokenCache::default() }
    }

    /// Accepts a server only if it is trusted and one of `pins` is its key, or has signed a path to it.
    ///
    /// A pinned authority must be one that the server sends, or one given to [`from_pem`](Self::from_pem).
    pub fn with_pins(self, pins: impl IntoIterator<Item = Pin>) -> Result<Self, Error> {
        let mut verifier = Verifier::clone(self.verifier.as_ref().ok_or(Error::OwnVerifier)?);
        verifier.pins.extend(pins);
        let verifier = Arc::new(verifier);
        // A resumed handshake shows no certificate, so no ticket from before the pins may be used.
        let folder = self.sessions.as_ref().and_then(|it| it.keeper.as_ref()).map(|it| it.folder.clone());
        Ok(Self { verifier: Some(verifier), ..self }.with_sessions(32, folder))
    }

    /// Keeps the tickets for early data in `folder`, so that the next process has its first answer in one round trip.
    ///
    /// A ticket is a credential: the folder must be the app's own, and be left out of backups. It is made if it is
    /// missing. One that is damaged or cannot be written costs only that round trip.
    ///
    /// It fails without the feature `saved-tickets`.
    pub fn with_ticket_folder(self, folder: impl Into<PathBuf>) -> Result<Self, Error> {
        if !SAVES_TICKETS {
            return Err(Error::NoSavedTickets);
        }
        if self.verifier.is_none() {
            return Err(Error::OwnTickets);
        }
        Ok(self.with_tickets_in(TicketFolder::on_disk(folder)))
    }

    /// The same for a simulated phone. It changes nothing where tickets cannot be saved.
    #[doc(hidden)]
    #[must_use]
    pub fn with_tickets_in(self, folder: TicketFolder) -> Self {
        if SAVES_TICKETS { self.with_sessions(32, Some(folder)) } else { self }
    }

    /// Writes every connection's secrets to the file that `SSLKEYLOGFILE` names, if it is set.
    #[must_use]
    pub fn with_key_log(mut self) -> Self {
        Arc::make_mut(&mut self.config).key_log = Arc::new(KeyLogFile::new());
        self
    }

    /// The same trust with no tickets and no folder for them, as another client would have.
    #[must_use]
    pub fn fresh_sessions(&self) -> Self {
        Self { tokens: TokenCache::default(), ..self.clone() }.with_sessions(32, None)
    }

    fn with_sessions(mut self, count: usize, folder: Option<TicketFolder>) -> Self {
        // What it has passed is what these tickets stand for, so it is theirs alone.
        if let Some(verifier) = &mut self.verifier {
            *verifier = Arc::new(Verifier { passed: Arc::default(), ..Verifier::clone(verifier) });
            Arc::make_mut(&mut self.config).dangerous().set_certificate_verifier(verifier.clone());
        }
        let keeper =
            folder.zip(self.verifier.clone()).map(|(folder, verifier)| Keeper::new(folder, verifier));
        let sessions = Arc::new(Sessions::new(count, keeper, self.verifier.clone()));
        Arc::make_mut(&mut self.config).resumption = rustls::client::Resumption::store(sessions.clone());
        Self { sessions: Some(sessions), ..self }
    }

    /// Makes the next handshake with `name` a full one.
    #[doc(hidden)]
    pub fn forget_sessions(&self, name: &str) {
        if let (Some(sessions), Ok(name)) = (&self.sessions, name.to_owned().try_into()) {
            sessions.forget(&name);
        }
    }

    /// The TLS of one HTTP/3 connection, which offers early data if `wants_early` and a ticket allows.
    #[doc(hidden)]
    pub fn dial(
        &self,
        name: &str,
        address: SocketAddr,
        wants_early: bool,
    ) -> (Dial, Option<Arc<Resumption>>) {
        let mut config = self.config(&[H3]);
        let (Some(sessions), Ok(name)) = (&self.sessions, name.to_owned().try_into()) else {
            return (Dial { config, resumption: None }, None);
        };
        let resumption = Arc::new(Resumption::new(sessions.clone(), name, address, wants_early));
        let own = Arc::make_mut(&mut config);
        own.enable_early_data = resumption.early.is_some();
        own.resumption = rustls::client::Resumption::store(resumption.clone());
        (Dial { config, resumption: Some(resumption.clone()) }, Some(resumption))
    }

    /// The rustls configuration, offering the protocols in `alpn`.
    pub fn config(&self, alpn: &[&[u8]]) -> Arc<ClientConfig> {
        let mut config = ClientConfig::clone(&self.config);
        config.alpn_protocols = alpn.iter().map(|name| name.to_vec()).collect();
        Arc::new(config)
    }
}
