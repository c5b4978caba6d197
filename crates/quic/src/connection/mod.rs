//! One QUIC connection: its state, and what the application asks of it.
//!
//! The sibling files add one duty each to [`Quic`].

mod acknowledged;
mod capacity;
mod close;
mod early_data;
mod handshake;
mod handshake_packets;
mod migration;
mod multipath;
mod receive;
mod stats;
mod streams;
mod timers;
mod transmit;

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::Bytes;

use self::capacity::SavedCapacity;
use self::close::State;
pub use self::early_data::EarlyData;
pub(crate) use self::handshake::Setup;
use self::handshake::{Handshake, Peer};
use self::multipath::Multipath;
pub use self::stats::{FrameCounts, Memory, Stats};
use self::timers::IdleTimer;
use self::transmit::BulkHold;
use crate::ack_request::AckRequest;
use crate::cid::{LocalId, LocalIds, ResetToken};
use crate::config::Config;
use crate::error::ConnectionError;
use crate::frame::{Control, Pending, StreamRange, StripingWish};
use crate::keys::OneRttKeys;
use crate::path::{Path, Route};
use crate::path_id::PathId;
use crate::qlog::Qlog;
use crate::random::Random;
use crate::repair::Repair;
use crate::space::CryptoStream;
use crate::stream::{StreamEvent, Streams};
use crate::stream_id::Side;
use crate::third_party::{Prompter, Uplink};
use crate::time::{Clock, Time};
use crate::tls::Session;

/// One QUIC connection: datagrams and time go in through `handle_*`, and work comes out through `poll_*`.
///
/// After any call that changes it, call [`Endpoint::update`](crate::Endpoint::update), then
/// [`poll_transmit`](Self::poll_transmit) until it returns `None`, and then [`poll_timeout`](Self::poll_timeout).
pub struct Quic {
    side: Side,
    state: State,
    clock: Clock,
    /// The latest time that the caller has given.
    now: Time,
    /// When the process last woke from a suspension. The answer to an older packet may have lain unread.
    woke_at: Time,
    /// TLS has finished.
    established: bool,
    /// No event has told of that yet.
    announces_connected: bool,
    /// Until the handshake is confirmed (RFC 9001 section 4.1.2).
    handshake: Option<Box<Handshake>>,
    /// A server drops it with the handshake. A client keeps it for session tickets.
    tls: Option<Box<dyn Session>>,
    keys: Option<OneRttKeys>,
    /// The TLS messages that follow the handshake.
    crypto: CryptoStream,
    streams: Streams,
    control: Pending<Control>,
    ack_request: AckRequest,
    peer: Peer,
    idle: IdleTimer,
    /// When there is next something to send, short of news from the peer or the application.
    wake_at: Option<Time>,
    /// The path at hand, which between calls is the main one.
    path: Path,
    multipath: Option<Box<Multipath>>,
    striping: StripingWish,
    /// Where the peer has last answered a challenge, or else made its handshake.
    last_proven: SocketAddr,
    /// What a client may send from, the preferred address first. Empty if it leaves that to the system.
    local_addresses: Box<[IpAddr]>,
    repair: Repair,
    bulk_hold: BulkHold,
    prompter: Prompter,
    uplink: Uplink,
    stats: Stats,
    pub(crate) local_ids: LocalIds,
    /// Our IDs, the peer's reset token or an address token need the endpoint's attention.
    pub(crate) has_endpoint_news: bool,
    /// A client's last NEW_TOKEN. A server's until it is acknowledged, and its cargo until the endpoint has made it.
    pub(crate) token: Option<Bytes>,
    /// The endpoint has yet to see a client's token.
    pub(crate) has_new_token: bool,
    saved_capacity: SavedCapacity,
    /// Why the connection ended, until an event has said so.
    error: Option<Box<ConnectionError>>,
    random: Random,
    /// The stream ranges sent since this was last emptied, if someone wants them.
    sent_log: Option<Vec<StreamRange>>,
    qlog: Qlog,
}

/// Something that the application should act on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// The handshake has finished.
    Connected,
    /// Something happened to a stream.
    Stream(StreamEvent),
    /// The connection has ended, other than by [`Quic::close`]. What had arrived can still be read.
    ConnectionLost {
        /// Why.
        reason: ConnectionError,
    },
}

impl Quic {
    pub(crate) fn new(now: Instant, config: &Config, setup: Setup, tls: Box<dyn Session>) -> Self {
        let side = setup.side;
        let mut random = Random(setup.seed);
        let route = Route::new(setup.path, side.is_client() || setup.is_validated);
        let mut quic = Self {
            side,
            state: State::Open,
            clock: Clock(now),
            now: Time::START,
            woke_at: Time::START,
            established: false,
            announces_connected: false,
            tls: Some(tls),
            keys: None,
            crypto: CryptoStream::default(),
            streams: Streams::new(side, config),
            control: Pending::default(),
            ack_request: AckRequest::default(),
            peer: Peer {
                is_larkwire: false,
                release: None,
                has_portable_tickets: false,
                ack_delay_exponent: 3,
                takes_ack_frequency: false,
                allows_migration: true,
                stripes: false,
                max_path_id: None,
                second_path: config.second_path,
            },
            idle: IdleTimer::new(config.idle_timeout.into()),
            wake_at: None,
            path: Path::new(route, setup.local_id, config.initial_window.into(), &mut random),
            multipath: None,
            striping: StripingWish::default(),
            last_proven: setup.path.remote,
            local_addresses: Box::default(),
            repair: Repair::new(config.repair),
            bulk_hold: BulkHold::Off,
            prompter: Prompter::default(),
            uplink: Uplink::default(),
            stats: Stats::default(),
            local_ids: LocalIds::default(),
            has_endpoint_news: false,
            token: None,
            saved_capacity: SavedCapacity::default(),
            has_new_token: false,
            error: None,
            random,
            sent_log: None,
            qlog: Qlog::new(config, side, &setup.original_destination),
            handshake: None,
        };
        quic.path.decoder = (config.repair && side.is_client()).then(Box::default);
        if side.is_server() {
            quic.path.controller.be_thrifty();
        }
        if let Some(capacity) = setup.capacity {
            quic.path.controller.resume(Time::START, capacity);
        }
        quic.start_handshake(config, setup);
        quic
    }

    /// The next event for the application.
    #[inline]
    pub fn poll(&mut self) -> Option<Event> {
        if std::mem::take(&mut self.announces_connected) {
            return Some(Event::Connected);
        }
        match self.streams.poll() {
            Some(event) => Some(Event::Stream(event)),
            None => self.error.take().map(|reason| Event::ConnectionLost { reason: *reason }),
        }
    }

    /// Starts to bring what every packet needs into the processor's cache, beyond the connection's own fields.
    pub fn prefetch(&self) {
        self.keys.iter().for_each(OneRttKeys::prefetch);
        self.path.sent.prefetch();
        self.streams.prefetch();
    }

    /// Gives back the memory that only a busy connection needs. Call it after a long pause.
    pub fn rest(&mut self) {
        // Only a later packet's acknowledgement would settle the suspects of the last burst, and none is coming.
        if self.path.sent.is_idle() {
            self.forget_settled(Some(self.now));
        }
        self.on_other_paths(|path| path.sent.is_idle(), |quic| quic.forget_settled(Some(quic.now)));
        self.keys.iter_mut().for_each(OneRttKeys::rest);
        self.paths_mut().for_each(|path| path.sent.rest());
        self.streams.rest();
        self.repair.rest();
        self.control.shrink_to_fit();
    }

    /// Which end this is.
    pub fn side(&self) -> Side {
        self.side
    }

    /// Whether the handshake is under way.
    pub fn is_handshaking(&self) -> bool {
        !self.established && !self.is_closed()
    }

    /// Whether the peer has used keys or an ID that it can have only from our part of the handshake.
    pub fn has_peer_answered(&self) -> bool {
        self.handshake.as_ref().is_none_or(|handshake| handshake.has_peer_answered)
    }

    /// Whether the peer has offered draft-ietf-quic-ack-frequency, as every release of Larkwire does.
    pub fn peer_takes_ack_frequency(&self) -> bool {
        self.peer.takes_ack_frequency
    }

    /// The peer's current address.
    pub fn remote_address(&self) -> SocketAddr {
        self.path.route.addresses.remote
    }

    /// The same once the peer has shown that it is there, and until then the last of which it has. Any packet can claim
    /// a new address, so go by this one to trust or to count a peer. It means nothing before the first is validated.
    pub fn proven_address(&self) -> SocketAddr {
        if self.path.route.is_validated() { self.remote_address() } else { self.last_proven }
    }

    /// Whether the peer's transport parameters have named it as Larkwire.
    pub fn peer_is_larkwire(&self) -> bool {
        self.peer.is_larkwire
    }

    /// The release that a client's transport parameters have stated.
    pub fn peer_release(&self) -> Option<crate::Release> {
        self.peer.release
    }

    /// For a client, the chain that the server presented, or that of the session which it resumed.
    pub fn peer_certificates(&self) -> &[rustls::pki_types::CertificateDer<'static>] {
        self.tls.as_ref().map_or(&[], |tls| tls.peer_certificates())
    }

    /// The smoothed round-trip time.
    pub fn rtt(&self) -> Duration {
        self.path.controller.rtt().into()
    }

    /// The same, without the packets that waited out an outage.
    pub fn rtt_between_outages(&self) -> Duration {
        self.path.rtt.smoothed().into()
    }

    /// The shortest round trip seen on this path.
    pub fn min_rtt(&self) -> Duration {
        self.path.rtt.min().into()
    }

    /// Whether this end can use PARITY frames, which it must then tell its peer.
    pub fn takes_parity(&self) -> bool {
        self.path.decoder.is_some()
    }

    /// Lets repair send PARITY frames, as the peer has said that it takes them.
    pub fn allow_parity(&mut self) {
        self.repair.sends_parity = true;
    }

    /// While paused it sends no parity, one early copy of an urgent frame and none of others, and fewer probes. Lost packets
    /// are retransmitted either way.
    pub fn pause_repair(&mut self, paused: bool) {
        self.repair.paused = paused;
    }

    /// Changes the 1-RTT keys as soon as RFC 9001 section 6.1 allows. Keys that wear out change by themselves.
    pub fn update_keys(&mut self) {
        self.keys.iter_mut().for_each(OneRttKeys::request_update);
    }

    /// Starts or stops keeping a record for [`Quic::take_sent`].
    pub fn record_sent(&mut self, on: bool) {
        self.sent_log = on.then(Vec::new);
    }

    /// The parts of streams that were sent since the last call, copies included.
    pub fn take_sent(&mut self) -> Vec<StreamRange> {
        self.sent_log.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// A path for which the endpoint is to make an ID. Further paths get theirs a round trip sooner than the first,
    /// since nothing can open them until then.
    pub(crate) fn path_that_lacks_ids(&self) -> Option<PathId> {
        self.local_ids.lacking().find(|path| self.is_confirmed() || *path != PathId::FIRST)
    }

    /// Announces an ID that the endpoint has made for this connection.
    pub(crate) fn issue_id(&mut self, path: PathId, id: LocalId, reset_token: ResetToken) {
        self.control.push(Control::NewConnectionId(path, self.local_ids.issue(path, id, reset_token)));
    }

    /// Gives the client a token for its next connection (RFC 9000 section 8.1.3).
    pub(crate) fn issue_token(&mut self, token: Bytes) {
        self.token = Some(token);
        self.control.push(Control::NewToken);
    }

    pub(crate) fn peer_reset_token(&self) -> Option<(SocketAddr, ResetToken)> {
        Some((self.remote_address(), self.path.peer_ids.reset_token?))
    }

    /// Whether the handshake is confirmed (RFC 9001 section 4.1.2). Until then a client must keep its address.
    pub fn is_confirmed(&self) -> bool {
        self.handshake.is_none()
    }

    /// Takes in the caller's time, which never runs backwards here.
    #[inline]
    fn advance(&mut self, now: Instant) -> Time {
        let now = self.now.max(self.clock.time(now));
        self.notice_suspension(now);
        self.now = now;
        now
    }
}
