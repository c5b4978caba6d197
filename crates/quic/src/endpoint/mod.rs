//! Routes datagrams to connections, starts new ones, and answers what belongs to none.

mod forerunners;
mod incoming;
mod routes;
pub(crate) mod token;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::{BufMut, Bytes};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use ring::hmac;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::quic::Suite;

use self::forerunners::Forerunners;
use self::incoming::Waiting;
pub use self::incoming::{AcceptError, DatagramEvent, Incoming};
pub use self::routes::ConnectionHandle;
use self::routes::{Route, Routes};
pub use self::token::TokenCache;
use self::token::{Token, TokenKey, TokenLog};
use crate::cid::{ConnectionId, ConnectionIdGenerator, LocalId, ResetToken};
use crate::config::Config;
use crate::connection::{Quic, Setup};
use crate::ecn::EcnCodepoint;
use crate::mtu::BASE_MTU;
use crate::packet::{self, FIXED_BIT, Header, Kind, LONG_FORM, MIN_RESET_BYTES, VERSION};
use crate::path::FourTuple;
use crate::stream_id::Side;
use crate::tickets::TicketStore;
use crate::tls::Dialer;

/// A stateless reset this long passes for a packet with any connection ID (RFC 9000 section 10.3).
const PLAUSIBLE_RESET_BYTES: usize = 43;

/// The QUIC state of one UDP socket.
pub struct Endpoint {
    routes: Routes,
    server: Option<(Arc<rustls::ServerConfig>, Suite)>,
    /// The datagrams of each [`Incoming`], by the ID that its client chose.
    waiting: HashMap<ConnectionId, Waiting>,
    forerunners: Forerunners,
    tickets: Option<Arc<TicketStore>>,
    ids: Option<Box<dyn ConnectionIdGenerator>>,
    reset_key: hmac::Key,
    token_key: TokenKey,
    old: Option<Box<Old>>,
    used_tokens: TokenLog,
    /// When it last sent a Retry, since 1970.
    last_retry: Option<Duration>,
    token_cache: Option<TokenCache>,
    /// A moment, and the time since 1970 at it.
    epoch: Option<(Instant, Duration)>,
    rng: StdRng,
}

/// The keys that a server had before they were changed. Nothing new is made with them.
pub struct OldKeys {
    /// Resets the connections whose IDs `cid_generator` knows.
    pub reset_key: [u8; 32],
    /// Opens tokens.
    pub token_key: [u8; 32],
    /// It is only asked which IDs are its own.
    pub cid_generator: Box<dyn ConnectionIdGenerator>,
}

/// [`OldKeys`], ready for use.
struct Old {
    reset_key: hmac::Key,
    token_key: TokenKey,
    ids: Box<dyn ConnectionIdGenerator>,
}

/// An endpoint's keys and sources of randomness. What is left out is drawn at random.
#[derive(Default)]
pub struct EndpointOptions {
    /// Signs stateless resets. A restarted server that keeps it can reset its old connections.
    pub reset_key: Option<[u8; 32]>,
    /// Seals the tokens of Retry packets and NEW_TOKEN frames.
    pub token_key: Option<[u8; 32]>,
    /// Those of before a rotation.
    pub old_keys: Option<OldKeys>,
    /// A moment on both clocks. Servers that share `token_key` need it, to agree on a token's age.
    pub epoch: Option<(Instant, SystemTime)>,
    /// Where a client keeps the tokens that spare its next connections a Retry.
    pub token_cache: Option<TokenCache>,
    /// Where a server keeps the tickets that admit early data. Without it, it takes none.
    pub tickets: Option<Arc<TicketStore>>,
    /// Makes this endpoint's connection IDs.
    pub cid_generator: Option<Box<dyn ConnectionIdGenerator>>,
    /// Makes a run repeat exactly, given an Ed25519 certificate. For simulation only: the keys and
    /// connection IDs that are left out become guessable.
    pub seed: Option<u64>,
}

/// A TLS configuration that QUIC cannot use.
#[derive(Debug, thiserror::Error)]
#[error("the TLS configuration lacks TLS13_AES_128_GCM_SHA256, which QUIC needs for its first packets")]
pub struct TlsError;

/// Why a connection could not be started.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The TLS configuration lacks a cipher suite.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// rustls refused the configuration.
    #[error(transparent)]
    Rustls(#[from] rustls::Error),
    /// The name is neither a host name nor an IP address.
    #[error("invalid server name: {0}")]
    InvalidServerName(String),
    /// The address has no port, or names no host.
    #[error("invalid remote address: {0}")]
    InvalidRemoteAddress(SocketAddr),
}

/// RFC 9000 section 10.3.2.
fn reset_token(key: &hmac::Key, id: &LocalId) -> ResetToken {
    ResetToken(*hmac::sign(key, id).as_ref().first_chunk().expect("a digest has 32 bytes"))
}

impl Endpoint {
    /// Makes an endpoint. It accepts connections only if it has `tls`.
    pub fn new(options: EndpointOptions, tls: Option<Arc<rustls::ServerConfig>>) -> Result<Self, TlsError> {
        let mut rng = options.seed.map_or_else(|| StdRng::from_rng(&mut rand::rng()), StdRng::seed_from_u64);
        let since_1970 = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut endpoint = Self {
            routes: Routes::default(),
            server: None,
            waiting: HashMap::new(),
            forerunners: Forerunners::default(),
            tickets: options.tickets,
            ids: options.cid_generator,
            reset_key: hmac::Key::new(hmac::HMAC_SHA256, &options.reset_key.unwrap_or_else(|| rng.random())),
            token_key: TokenKey::new(&options.token_key.unwrap_or_else(|| rng.random())),
            old: options.old_keys.map(|old| {
                let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &old.reset_key);
                Box::new(Old { reset_key, token_key: TokenKey::new(&old.token_key), ids: old.cid_generator })
            }),
            used_tokens: TokenLog::default(),
            last_retry: None,
            token_cache: options.token_cache,
            epoch: options.epoch.map(|(instant, time)| (instant, since_1970(time))),
            rng,
        };
        endpoint.set_tls(tls)?;
        Ok(endpoint)
    }

    /// Changes the certificate for new connections. With `None` the endpoint accepts no more.
    pub fn set_tls(&mut self, tls: Option<Arc<rustls::ServerConfig>>) -> Result<(), TlsError> {
        self.server =
            tls.map(|tls| initial_suite(tls.crypto_provider()).map(|suite| (tls, suite))).transpose()?;
        Ok(())
    }

    /// Says what to do with a datagram, if anything. A direct answer is appended to `out`.
    #[inline]
    pub fn handle(
        &mut self,
        now: Instant,
        from: FourTuple,
        ecn: Option<EcnCodepoint>,
        datagram: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        let header = Header::parse(datagram);
        match header
            .filter(|header| !matches!(header.kind, Kind::OtherVersion))
            .and_then(|it| self.routes.find(it.destination))
        {
            Some(Route::Live(handle)) => Some(DatagramEvent::Connection(handle)),
            Some(Route::Retired(until)) if now < until => None,
            _ => self.handle_stray(now, from, ecn, header, datagram, out),
        }
    }

    /// Whether a datagram is for one of its connections, or goes on with an attempt to connect that it has taken up.
    pub fn knows(&self, from: SocketAddr, datagram: &[u8]) -> bool {
        if self.routes.find_reset(from, datagram).is_some() {
            return true;
        }
        let Some(Header { kind, destination, .. }) = Header::parse(datagram) else { return false };
        let is_ours = self.routes.find(destination).is_some();
        let has_begun = || {
            ConnectionId::new(destination)
                .is_some_and(|id| self.routes.find_first(&id).is_some() || self.waiting.contains_key(&id))
        };
        let answers_our_retry = |token| {
            let token = self.last_retry.and_then(|_| self.open_token(token));
            token.is_some_and(|(token, _)| token.retry.is_some() && Some(token.issued) <= self.last_retry)
        };
        match kind {
            Kind::OtherVersion => false,
            Kind::Initial { token } => is_ours || has_begun() || answers_our_retry(token),
            Kind::ZeroRtt => is_ours || has_begun(),
            _ => is_ours,
        }
    }

    /// Keeps a connection's IDs and tokens up to date. It costs next to nothing unless they have changed.
    #[inline]
    pub fn update(&mut self, now: Instant, handle: ConnectionHandle, quic: &mut Quic) {
        if std::mem::take(&mut quic.has_endpoint_news) && self.routes.entries.contains(handle.0) {
            self.take_news(now, handle, quic);
        }
    }

    /// Forgets a connection. Unless it [has drained](Quic::is_drained), the peer's next packet earns a reset.
    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.routes.remove(handle);
    }

    /// How many connections have not been removed.
    pub fn open_connections(&self) -> usize {
        self.routes.entries.len()
    }

    /// Starts a connection to `remote`.
    pub fn connect(
        &mut self,
        now: Instant,
        config: &Config,
        tls: impl Dialer,
        remote: SocketAddr,
        server_name: &str,
    ) -> Result<(ConnectionHandle, Quic), DialError> {
        if remote.port() == 0 || remote.ip().is_unspecified() {
            return Err(DialError::InvalidRemoteAddress(remote));
        }
        let name = ServerName::try_from(server_name.to_owned());
        let name = name.map_err(|_| DialError::InvalidServerName(server_name.to_owned()))?;
        // RFC 9000 section 7.2.
        let first_id = ConnectionId::new(&self.rng.random::<[u8; 16]>()).expect("16 bytes fit");
        let mut setup = self.setup(
            Side::Client,
            FourTuple::from_remote(remote),
            initial_suite(tls.provider())?,
            first_id,
        );
        let token = tls.token();
        setup.token = match &self.token_cache {
            Some(cache) => cache.take(server_name, token),
            None => token,
        }
        .unwrap_or_default();
        let tls = tls.start(name, setup.transport_parameters(config))?;
        let handle = self.routes.insert(setup.local_id, None);
        self.routes.entries[handle.0].server_name = Some(server_name.to_owned());
        Ok((handle, Quic::new(now, config, setup, tls)))
    }

    fn setup(
        &mut self,
        side: Side,
        path: FourTuple,
        initial_suite: Suite,
        original_destination: ConnectionId,
    ) -> Setup {
        let local_id = self.new_id();
        Setup {
            side,
            path,
            is_validated: false,
            seed: self.rng.random(),
            initial_suite,
            local_id,
            reset_token: self.reset_token(&local_id),
            original_destination,
            retry_source: None,
            token: Bytes::new(),
            ticketer: None,
            capacity: None,
        }
    }

    /// A datagram that bears none of our live IDs.
    fn handle_stray(
        &mut self,
        now: Instant,
        from: FourTuple,
        ecn: Option<EcnCodepoint>,
        header: Option<Header<'_>>,
        datagram: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        // RFC 9000 sections 5.2.2 and 14.1.
        let may_begin =
            self.server.is_some() && datagram.len() >= usize::from(BASE_MTU) && from.remote.port() != 0;
        let start = out.len();
        if let Some(handle) = self.routes.find_reset(from.remote, datagram) {
            return Some(DatagramEvent::Connection(handle));
        }
        match header? {
            header @ Header { kind: Kind::Initial { .. }, .. } if may_begin => {
                return self.on_initial(now, from, ecn, &header, datagram, out);
            }
            Header { kind: Kind::ZeroRtt, destination, .. } if self.tickets.is_some() => {
                let destination = ConnectionId::new(destination)?;
                let handle = self.routes.find_first(&destination);
                if handle.is_none() {
                    self.forerunners.keep(destination, from, ecn, datagram);
                }
                return handle.map(DatagramEvent::Connection);
            }
            Header { kind: Kind::OtherVersion, destination, source, .. } if may_begin => {
                // RFC 9000 sections 6.1 and 17.2.1, with a reserved version to keep clients tolerant.
                packet::put_long_header(self.rng.random::<u8>() >> 2, 0, source, destination, out);
                out.put_u32(VERSION);
                out.put_u32(self.rng.random::<u32>() & 0xf0f0_f0f0 | 0x0a0a_0a0a);
            }
            Header { kind: Kind::Short, destination, .. } => {
                self.put_reset(destination.try_into().ok()?, datagram.len(), out)?
            }
            _ => return None,
        }
        Some(DatagramEvent::Response(from.transmit(out.len() - start)))
    }

    /// A reset is always shorter than the packet that caused it, so it cannot amplify or loop, and needs no limit
    /// on its rate (RFC 9000 section 10.3.3). A restarted edge must reset thousands of connections at once.
    fn put_reset(&mut self, id: LocalId, trigger_bytes: usize, out: &mut Vec<u8>) -> Option<()> {
        let len = (trigger_bytes - 1).min(PLAUSIBLE_RESET_BYTES + self.rng.random_range(0..16));
        if len < MIN_RESET_BYTES {
            return None;
        }
        let token = match &self.old {
            _ if self.ids.as_ref().is_none_or(|ids| ids.is_ours(id)) => self.reset_token(&id),
            Some(old) if old.ids.is_ours(id) => reset_token(&old.reset_key, &id),
            _ => return None,
        };
        out.push(self.rng.random::<u8>() & !LONG_FORM | FIXED_BIT);
        out.extend((1..len - size_of::<ResetToken>()).map(|_| self.rng.random::<u8>()));
        out.extend(token.0);
        Some(())
    }

    #[cold]
    fn take_news(&mut self, now: Instant, handle: ConnectionHandle, quic: &mut Quic) {
        self.routes.set_reset_token(handle, quic.peer_reset_token());
        for id in quic.local_ids.take_retired() {
            self.routes.retire_id(now, handle, &id);
        }
        while let Some(path) = quic.path_that_lacks_ids() {
            let id = self.new_id();
            self.routes.add_id(handle, id);
            quic.issue_id(path, id, self.reset_token(&id));
        }
        let entry = &mut self.routes.entries[handle.0];
        if let Some(name) = &entry.server_name {
            if let (Some(cache), Some(token)) = (&self.token_cache, &quic.token)
                && std::mem::take(&mut quic.has_new_token)
            {
                cache.insert(name, token.clone());
            }
        } else if quic.is_confirmed() {
            let capacity = quic.take_capacity_to_save();
            if entry.cargo.is_some() && capacity.is_none() {
                return;
            }
            let cargo = entry.cargo.get_or_insert_with(|| quic.token.take().unwrap_or_default()).clone();
            let token = Token { capacity, ..self.new_token(now, quic.remote_address()) };
            quic.issue_token(self.token_key.seal(&token, &cargo).into());
        }
    }

    fn new_id(&mut self) -> LocalId {
        loop {
            let id = self.ids.as_mut().map_or_else(|| self.rng.random(), |ids| ids.generate());
            if self.routes.find(&id).is_none() {
                return id;
            }
        }
    }

    fn reset_token(&self, id: &LocalId) -> ResetToken {
        reset_token(&self.reset_key, id)
    }

    fn open_token(&self, sealed: &[u8]) -> Option<(Token, Bytes)> {
        self.token_key.open(sealed).or_else(|| self.old.as_ref()?.token_key.open(sealed))
    }

    fn new_token(&mut self, now: Instant, client: SocketAddr) -> Token {
        Token {
            nonce: self.rng.random(),
            issued: self.date(now),
            ip: client.ip(),
            retry: None,
            capacity: None,
        }
    }

    /// The time since 1970. Without an epoch, since the endpoint first needed to know.
    fn date(&mut self, now: Instant) -> Duration {
        let (instant, date) = *self.epoch.get_or_insert((now, Duration::ZERO));
        date + now.saturating_duration_since(instant)
    }
}

/// RFC 9001 section 5.2.
fn initial_suite(provider: &CryptoProvider) -> Result<Suite, TlsError> {
    let suite =
        provider.cipher_suites.iter().find(|it| it.suite() == rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    suite.and_then(|suite| suite.tls13()?.quic_suite()).ok_or(TlsError)
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn tables_that_peers_choose_keys_for_have_secret_hashes() {
        let [a, b] = [(); 2].map(|()| {
            let endpoint =
                Endpoint::new(EndpointOptions { seed: Some(1), ..Default::default() }, None).unwrap();
            let routes = &endpoint.routes;
            [
                endpoint.waiting.hasher().hash_one(1),
                routes.by_first_id.hasher().hash_one(1),
                routes.digest.hash_one(1),
            ]
        });
        assert!(a.iter().zip(b).all(|(a, b)| *a != b));
    }
}
