//! Routes datagrams to connections, and starts new ones.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use noq_proto::crypto::rustls::{NoInitialCipherSuite, QuicClientConfig, QuicServerConfig};
use noq_proto::{
    AcceptError, ClientConfig, ConnectError, ConnectionEvent, ConnectionHandle, ConnectionId,
    ConnectionIdGenerator, DatagramEvent, EcnCodepoint, EndpointConfig, EndpointEvent, FourTuple, Incoming,
    NoneTokenStore, RetryError, ServerConfig, Side, Transmit, TransportConfig,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use ring::hmac;

use super::migration::{Migration, Stranded, is_detour};
use super::recent::{Prefix, RecentIds};
use super::secrets::{RandomCids, TokenKey};
use super::sender::Sender;
use super::tap::Tap;
use super::wire::is_short_header;
use super::{Config, Quic};

/// The QUIC state of one UDP socket.
pub struct Endpoint {
    inner: noq_proto::Endpoint,
    server: Option<ServerConfig>,
    token_key: Arc<TokenKey>,
    stranded: Stranded,
    rng: StdRng,
    recent: RecentIds,
}

/// An endpoint's keys and sources of randomness. What is left out is drawn at random.
#[derive(Clone, Default)]
pub struct EndpointOptions {
    /// Signs stateless resets. A restarted server that keeps it can reset its old connections.
    pub reset_key: Option<[u8; 32]>,
    /// Seals the tokens of Retry packets and NEW_TOKEN frames.
    pub token_key: Option<[u8; 32]>,
    /// Makes this endpoint's connection IDs.
    pub cid_generator: Option<CidGeneratorFactory>,
    /// Makes a run repeat exactly, given an Ed25519 certificate. For simulation only: the keys and
    /// connection IDs that are left out become guessable.
    pub seed: Option<u64>,
}

/// Builds the generator of an endpoint's connection IDs.
pub type CidGeneratorFactory = Arc<dyn Fn() -> Box<dyn ConnectionIdGenerator> + Send + Sync>;

/// A TLS configuration that QUIC cannot use.
#[derive(Debug, thiserror::Error)]
#[error("the TLS configuration lacks TLS13_AES_128_GCM_SHA256, which QUIC needs for its first packets")]
pub struct TlsError(#[from] NoInitialCipherSuite);

/// Why a connection could not be started.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The TLS configuration is unfit.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The name or address is unfit, or the endpoint is full.
    #[error(transparent)]
    Connect(#[from] ConnectError),
}

impl Endpoint {
    /// Makes an endpoint. It accepts connections only if it has `tls`.
    pub fn new(options: EndpointOptions, tls: Option<Arc<rustls::ServerConfig>>) -> Result<Self, TlsError> {
        let mut rng = options.seed.map_or_else(|| StdRng::from_rng(&mut rand::rng()), StdRng::seed_from_u64);
        let reset_key = options.reset_key.unwrap_or_else(|| rng.random());
        let token_key = options.token_key.unwrap_or_else(|| rng.random());
        let cids = options.cid_generator.unwrap_or_else(|| {
            let seed = rng.random();
            Arc::new(move || Box::new(RandomCids(StdRng::from_seed(seed))))
        });
        let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
        // A restarted edge must reset thousands of connections at once. A reset is always smaller than
        // the packet that caused it, so it cannot amplify or loop (RFC 9000 section 10.3.3).
        config.cid_generator(cids).rng_seed(Some(rng.random())).min_reset_interval(Duration::ZERO);
        let mut endpoint = Self {
            inner: noq_proto::Endpoint::new(Arc::new(config), None, true),
            server: None,
            token_key: Arc::new(TokenKey::new(&token_key)),
            stranded: Stranded::default(),
            rng,
            recent: RecentIds::default(),
        };
        endpoint.set_tls(tls)?;
        Ok(endpoint)
    }

    /// Changes the certificate for new connections. With `None` the endpoint accepts no more.
    pub fn set_tls(&mut self, tls: Option<Arc<rustls::ServerConfig>>) -> Result<(), TlsError> {
        let crypto = tls.map(QuicServerConfig::try_from).transpose()?;
        self.server = crypto.map(|crypto| ServerConfig::new(Arc::new(crypto), self.token_key.clone()));
        self.inner.set_server_config(self.server.clone().map(Arc::new));
        Ok(())
    }

    /// Takes in one datagram. A direct response, if any, is written to `buf`.
    pub fn handle(
        &mut self,
        now: Instant,
        path: FourTuple,
        ecn: Option<EcnCodepoint>,
        datagram: BytesMut,
        buf: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        let id = Prefix::of(&datagram).filter(|_| self.server.is_some());
        let path = if is_short_header(&datagram) { self.stranded.detour(path) } else { path };
        let event = self.inner.handle(now, path, ecn, datagram, buf)?;
        match (&event, id) {
            (DatagramEvent::ConnectionEvent(owner, _), Some(id)) => self.recent.insert(now, id, *owner),
            (DatagramEvent::Response(reset), _) if is_detour(reset.destination) => return None,
            (DatagramEvent::Response(_), Some(id)) if self.recent.contains(now, id) => return None,
            _ => {}
        }
        Some(event)
    }

    /// Takes in an event from [`Quic::poll_endpoint_events`]. The answer goes to [`Quic::handle_event`].
    pub fn handle_event(
        &mut self,
        handle: ConnectionHandle,
        event: EndpointEvent,
    ) -> Option<ConnectionEvent> {
        if event.is_drained() {
            self.recent.forget(handle);
        }
        self.inner.handle_event(handle, event)
    }

    /// Starts a connection to `remote`.
    pub fn connect(
        &mut self,
        now: Instant,
        config: &Config,
        tls: Arc<rustls::ClientConfig>,
        remote: SocketAddr,
        server_name: &str,
    ) -> Result<(ConnectionHandle, Quic), DialError> {
        let crypto = QuicClientConfig::try_from(tls).map_err(TlsError)?;
        let first_cid = ConnectionId::new(&self.rng.random::<[u8; 16]>());
        let tap = Tap::new(Sender::new(now, Side::Client, config));
        let mut client = ClientConfig::new(Arc::new(tap.wrap(crypto)));
        client
            .transport_config(transport(config, Side::Client, &tap))
            .token_store(Arc::new(NoneTokenStore))
            .initial_dst_cid_provider(Arc::new(move || first_cid));
        let (handle, connection) = self.inner.connect(now, client, remote, server_name)?;
        Ok((handle, Quic::new(connection, tap, config, true, Migration::new(self.stranded.clone(), remote))))
    }

    /// Accepts a connection. Streams may be opened and written at once, and go out with the handshake.
    pub fn accept(
        &mut self,
        incoming: Incoming,
        now: Instant,
        config: &Config,
        buf: &mut Vec<u8>,
    ) -> Result<(ConnectionHandle, Quic), Box<AcceptError>> {
        let Some(mut server) = self.server.clone() else {
            let response = Some(self.inner.refuse(incoming, buf));
            return Err(Box::new(AcceptError { cause: noq_proto::ConnectionError::LocallyClosed, response }));
        };
        let tap = Tap::new(Sender::new(now, Side::Server, config));
        server.crypto = Arc::new(tap.wrap(server.crypto));
        server.transport_config(transport(config, Side::Server, &tap));
        let migration = Migration::new(self.stranded.clone(), incoming.remote_address());
        let address_proven = incoming.remote_address_validated();
        let (handle, connection) = self.inner.accept(incoming, now, buf, Some(Arc::new(server)))?;
        Ok((handle, Quic::new(connection, tap, config, address_proven, migration)))
    }

    /// Turns a connection away with CONNECTION_REFUSED.
    pub fn refuse(&mut self, incoming: Incoming, buf: &mut Vec<u8>) -> Transmit {
        self.inner.refuse(incoming, buf)
    }

    /// Asks the client to prove its address first (RFC 9000 section 8.1.2).
    pub fn retry(&mut self, incoming: Incoming, buf: &mut Vec<u8>) -> Result<Transmit, RetryError> {
        self.inner.retry(incoming, buf)
    }

    /// Drops a connection attempt without an answer.
    pub fn ignore(&mut self, incoming: Incoming) {
        self.inner.ignore(incoming);
    }

    /// How many connections have not yet drained.
    pub fn open_connections(&self) -> usize {
        self.inner.open_connections()
    }
}

fn transport(config: &Config, side: Side, tap: &Tap) -> Arc<TransportConfig> {
    let mut transport = config.transport(side);
    transport.congestion_controller_factory(Arc::new(tap.clone()));
    Arc::new(transport)
}
