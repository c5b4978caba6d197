//! One HTTP/3 connection: its state, and the loop that feeds it.
//!
//! The sibling files add one duty each to [`Connection`].

mod control;
mod early;
mod event;
mod ids;
mod last_word;
mod liveness;
mod memory;
mod our_streams;
mod outbox;
mod peer_streams;
mod ration;
mod receive;
mod request;
mod send;
mod shutdown;
mod urgency;
mod watch;

use std::collections::VecDeque;
use std::fmt;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

use rustc_hash::FxHashMap;

use self::control::Control;
use self::early::Early;
pub use self::event::Event;
use self::last_word::LastWord;
pub use self::last_word::{LAST_WORD_TIME, StandIn};
use self::liveness::{Liveness, earliest};
use self::our_streams::OurStreams;
use self::peer_streams::PeerStreams;
use self::ration::Ration;
pub use self::receive::Recv;
use self::request::Request;
pub use self::send::{HeaderBytes, Sent};
use self::shutdown::Shutdown;
pub use self::urgency::Intent;
pub use self::watch::OnSilence;
use self::watch::Watch;
use crate::burst::Burst;
use crate::config::Config;
use crate::error::ConnectionError;
use crate::priority::Priority;
use crate::qpack;
use crate::quic::{self, Dir, EcnCodepoint, FourTuple, Quic, StreamEvent, StreamId, Transmit};
use crate::settings::Settings;

/// One end of an HTTP/3 connection.
///
/// After any call that changes it, call [`quic::Endpoint::update`], drain [`poll`](Self::poll) and
/// [`poll_transmit`](Self::poll_transmit), and then set a timer by [`poll_timeout`](Self::poll_timeout).
pub struct Connection {
    quic: Quic,
    config: Arc<Config>,
    encoder: qpack::Encoder,
    decoder: qpack::Decoder,
    ours: OurStreams,
    peers: PeerStreams,
    control: Control,
    ration: Ration,
    peer_settings: Option<Settings>,
    early: Early,
    requests: FxHashMap<StreamId, Box<Request>>,
    /// The ID that the next request stream from the peer will have.
    next_request: u64,
    /// PRIORITY_UPDATE frames that overtook their requests (RFC 9218 section 7).
    early_priorities: FxHashMap<u64, Priority>,
    /// Requests with bytes of their heads to read, once the application has taken the events before them.
    unread_heads: VecDeque<StreamId>,
    heads_on_demand: bool,
    /// The name and value of a field for each response that this layer gives by itself.
    refusal_mark: Option<&'static (&'static str, &'static str)>,
    oversized_heads: u16,
    refuses_bulk_until: Option<Instant>,
    burst: Burst<StreamId>,
    /// A bulk request waits for one of the streams that are kept for interactive ones.
    withheld: bool,
    /// Bytes of header blocks that have left QUIC's buffers but cannot be decoded yet.
    held: usize,
    /// Bytes of our messages that wait for flow control.
    queued: usize,
    liveness: Liveness,
    /// Some may be of requests that have ended.
    watches: Vec<Watch>,
    shutdown: Shutdown,
    /// Writes with no key whose responses may be unacknowledged. A client cannot ask for one again, so a drain waits.
    answered_writes: Vec<StreamId>,
    last_words: Vec<LastWord>,
    stand_in: Option<&'static StandIn>,
    connected: bool,
    closed: Option<ConnectionError>,
    events: VecDeque<Event>,
    header_bytes: HeaderBytes,
    received_header_bytes: HeaderBytes,
    /// Since when the encoder has had blocks out with no word from the peer's decoder.
    unacknowledged_since: Option<Instant>,
    blocked_streams_peak: usize,
    decoder_bytes_peak: usize,
}

/// What a connection has done so far.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct Stats {
    /// Round-trip time, loss and bytes on the link.
    pub quic: quic::Stats,
    /// The encoder's counters, which show a pinned table.
    pub encoder: qpack::Stats,
    /// The sizes of all field sections sent.
    pub header_bytes: HeaderBytes,
    /// The sizes of all field sections received. A pinned table at the peer shows here.
    pub received_header_bytes: HeaderBytes,
    /// Since when our encoder has had blocks out with no word from the peer's decoder.
    pub unacknowledged_since: Option<Instant>,
    /// Streams that are waiting for table inserts.
    pub blocked_streams: usize,
    /// The most that ever did at once.
    pub blocked_streams_peak: usize,
    /// The most memory that the decoder's table and waiting blocks ever took.
    pub decoder_bytes_peak: usize,
}

impl Connection {
    /// Starts HTTP/3 on a connection that [`quic::Endpoint`] has just made with `config.quic`.
    pub fn new(quic: Quic, config: Arc<Config>, now: Instant) -> Self {
        let mut connection = Self {
            encoder: config.encoder(),
            decoder: qpack::Decoder::new(config.headers),
            ours: OurStreams::new(&Settings::ours(&config, quic.takes_parity())),
            peers: PeerStreams::default(),
            control: Control::default(),
            ration: Ration::default(),
            peer_settings: None,
            early: Early::default(),
            requests: FxHashMap::default(),
            next_request: 0,
            early_priorities: FxHashMap::default(),
            unread_heads: VecDeque::new(),
            heads_on_demand: false,
            refusal_mark: None,
            oversized_heads: 0,
            refuses_bulk_until: None,
            burst: Burst::default(),
            withheld: false,
            held: 0,
            queued: 0,
            liveness: Liveness::new(now),
            watches: Vec::new(),
            shutdown: Shutdown::Open,
            answered_writes: Vec::new(),
            last_words: Vec::new(),
            stand_in: None,
            connected: false,
            closed: None,
            events: VecDeque::new(),
            header_bytes: HeaderBytes::default(),
            received_header_bytes: HeaderBytes::default(),
            unacknowledged_since: None,
            blocked_streams_peak: 0,
            decoder_bytes_peak: 0,
            config,
            quic,
        };
        connection.advance(now);
        connection
    }

    /// Takes in a datagram that the [`quic::Endpoint`] has routed here, and overwrites it.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        from: FourTuple,
        ecn: Option<EcnCodepoint>,
        bytes: &mut [u8],
    ) {
        let unanswered_since = self.quic.unanswered_since();
        if self.quic.handle_datagram(now, from, ecn, bytes) {
            self.heard(now, unanswered_since);
        }
        self.advance(now);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.is_waking(now) {
            return;
        }
        self.quic.handle_timeout(now);
        self.advance(now);
        if self.closed.is_none() {
            self.check_liveness(now);
            self.check_shutdown(now);
            self.send_feedback(now);
        }
    }

    /// When [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let ours = match self.closed {
            None => earliest([
                self.liveness_due(),
                self.shutdown_due(),
                self.feedback_due(),
                self.last_words_due(),
            ]),
            Some(_) => None,
        };
        earliest([ours, self.quic.poll_timeout()]).map(|due| self.liveness.once_awake(due))
    }

    /// Appends up to `max_datagrams` datagrams to `buf`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        max_datagrams: NonZeroUsize,
        buf: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.send_feedback(now);
        self.quic.poll_transmit(now, max_datagrams, buf)
    }

    /// The next event for the application.
    pub fn poll(&mut self) -> Option<Event> {
        while self.events.is_empty() && self.read_next_head() {}
        self.events.pop_front()
    }

    /// Lets the encoder recognise the IDs that `minter` makes, and send only their counters.
    pub fn set_minter(&mut self, minter: qpack::Minter) {
        self.early.minter = Some(minter.clone());
        self.encoder.set_minter(minter);
    }

    /// A value from the peer's SETTINGS, once they have arrived.
    pub fn peer_setting(&self, id: u64) -> Option<u64> {
        self.peer_settings.as_ref()?.get(id)
    }

    /// Whether the peer has named itself as Larkwire, in its transport parameters or its SETTINGS. No proxy passes
    /// either on.
    pub fn peer_is_larkwire(&self) -> bool {
        self.quic.peer_is_larkwire()
    }

    /// How many requests have a direction that is not over.
    pub fn open_requests(&self) -> usize {
        self.requests.len()
    }

    /// Bytes that sends have taken and flow control is holding up, on all streams together.
    pub fn queued_bytes(&self) -> usize {
        self.queued
    }

    /// What the connection has done so far.
    pub fn stats(&self) -> Stats {
        Stats {
            quic: self.quic.stats(),
            encoder: self.encoder.stats(),
            header_bytes: self.header_bytes,
            received_header_bytes: self.received_header_bytes,
            unacknowledged_since: self.unacknowledged_since,
            blocked_streams: self.decoder.blocked_streams(),
            blocked_streams_peak: self.blocked_streams_peak,
            decoder_bytes_peak: self.decoder_bytes_peak,
        }
    }

    /// The transport underneath.
    pub fn quic(&self) -> &Quic {
        &self.quic
    }

    /// Tells a client that its own address has changed. If the connection may not move, it ends.
    pub fn network_changed(&mut self, now: Instant) {
        self.quic.network_changed(now);
        self.advance(now);
    }

    /// As [`Quic::set_local_addresses`]. If the connection must move and may not, it ends.
    pub fn set_local_addresses(&mut self, now: Instant, addresses: &[std::net::IpAddr]) {
        self.quic.set_local_addresses(now, addresses);
        self.advance(now);
    }

    /// The transport underneath, for pings. Its streams belong to HTTP/3.
    pub fn quic_mut(&mut self) -> &mut Quic {
        &mut self.quic
    }

    /// Acts on all that QUIC has to report.
    fn advance(&mut self, now: Instant) {
        if self.closed.is_none()
            && let Err(error) = self.try_advance(now)
        {
            self.terminate(now, error);
        }
    }

    fn try_advance(&mut self, now: Instant) -> Result<(), ConnectionError> {
        self.settle_early_data();
        let mut writable = Vec::new();
        while let Some(event) = self.quic.poll() {
            match event {
                quic::Event::Stream(StreamEvent::Writable { id }) => writable.push(id),
                quic::Event::Stream(event) => self.on_stream_event(now, event)?,
                quic::Event::ConnectionLost { reason } => return Err(reason.into()),
                _ => {}
            }
        }
        // Inserts take new credit first, or a block could hold the credit that its own insert needs
        // (RFC 9204 section 2.1.3).
        self.ours.flush(&mut self.quic)?;
        self.tend_last_words(now);
        self.resume_sending(now, writable);
        self.close_if_heard(now);
        if !self.connected && self.peer_settings.is_some() && !self.quic.is_handshaking() {
            self.connected = true;
            self.events.push_back(Event::Connected);
        }
        Ok(())
    }

    fn on_stream_event(&mut self, now: Instant, event: StreamEvent) -> Result<(), ConnectionError> {
        match event {
            // Inserts are read before requests, so that a block is not counted as blocked on its own packet.
            StreamEvent::Opened { .. } => {
                self.read_peer_streams(now)?;
                self.accept_requests(now)
            }
            StreamEvent::Readable { id } if id.dir() == Dir::Uni => self.read_peer_stream(now, id),
            StreamEvent::Readable { id } => self.on_readable(now, id),
            StreamEvent::Stopped { id, .. } if id.dir() == Dir::Uni => {
                Err(peer_streams::critical_stream_closed())
            }
            StreamEvent::Stopped { id, error_code } => {
                self.on_stopped(id, error_code.into());
                Ok(())
            }
            StreamEvent::Available { dir: Dir::Bi } => {
                self.withheld = false;
                self.events.push_back(Event::Ready);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn is_server(&self) -> bool {
        self.quic.side().is_server()
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connection")
            .field("side", &self.quic.side())
            .field("open_requests", &self.requests.len())
            .field("closed", &self.closed)
            .finish_non_exhaustive()
    }
}
