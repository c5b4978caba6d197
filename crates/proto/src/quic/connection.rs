//! One QUIC connection.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use noq_proto::{
    ConnectionEvent, Dir, EndpointEvent, Event, FinishError, PathId, ReadError, Side, StreamEvent, StreamId,
    Transmit, VarInt, WriteError,
};

use super::migration::{Migration, is_detour};
use super::opening::Opening;
use super::stream_limit::StreamLimit;
use super::tap::Tap;
use super::{Class, Config, Piece};

const MAX_PROBE_BYTES: usize = 1200;

/// One QUIC connection: events and time go in through `handle_*`, and work comes out through `poll_*`.
///
/// Call [`Quic::poll_transmit`] until it returns `None` after every other call, and then
/// [`Quic::poll_timeout`].
pub struct Quic {
    inner: noq_proto::Connection,
    tap: Tap,
    opening: Option<Box<Opening>>,
    migration: Migration,
    /// Only 1-RTT packets are left (RFC 9001 section 4.1.2).
    confirmed: bool,
    /// noq may have loss probes to send: two for each timeout, of which a pause can run many at once.
    may_probe: bool,
    idle_timeout: Duration,
    connection_window: u32,
    /// That, less what the application holds.
    receive_window: u32,
    /// The application has read something since the last transmit.
    has_read: bool,
    /// How many bidirectional streams this end has opened.
    opened: u64,
    stream_limit: StreamLimit,
    /// CONNECTION_CLOSE has been sent since the peer was last heard.
    close_sent: bool,
}

/// What a connection has measured and sent.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
#[non_exhaustive]
pub struct Stats {
    /// The smoothed round-trip time.
    pub rtt: Duration,
    /// The congestion window, in bytes.
    pub window: u64,
    /// Packets sent.
    pub sent_packets: u64,
    /// Packets declared lost.
    pub lost_packets: u64,
    /// UDP payload sent.
    pub sent_bytes: u64,
    /// UDP payload received.
    pub received_bytes: u64,
    /// The part of `sent_bytes` that repair added.
    pub repair_bytes: u64,
}

impl Quic {
    pub(super) fn new(
        inner: noq_proto::Connection,
        tap: Tap,
        config: &Config,
        address_proven: bool,
        migration: Migration,
    ) -> Self {
        let opening = Some(Box::new(Opening::new(config.repair, address_proven)));
        Self {
            inner,
            tap,
            opening,
            migration,
            confirmed: false,
            may_probe: false,
            idle_timeout: config.idle_timeout,
            connection_window: config.connection_window,
            receive_window: config.connection_window,
            has_read: false,
            opened: 0,
            stream_limit: StreamLimit::new(config),
            close_sent: false,
        }
    }

    /// Starts to bring into the processor's cache what most calls need, and all of `owner`, which holds `self`.
    pub fn prefetch<T>(&self, owner: &T) {
        self.tap.prefetch();
        // The sender arrives meanwhile, and says where the rest is.
        crate::prefetch(owner);
        self.tap.lock().prefetch();
    }

    /// Takes in an event from the [`Endpoint`](super::Endpoint).
    pub fn handle_event(&mut self, now: Instant, event: ConnectionEvent) {
        {
            let mut sender = self.tap.lock();
            sender.now = now;
            sender.intake.sweep(&mut self.inner);
        }
        self.inner.handle_event(event);
        self.close_sent = false;
        let (Ok(path), Some(rtt)) = (self.inner.network_path(PathId::ZERO), self.inner.rtt(PathId::ZERO))
        else {
            return;
        };
        let mut sender = self.tap.lock();
        sender.controller.seed_rtt(now, rtt);
        self.migration.on_packet(now, path.remote(), &mut sender.acking, rtt);
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.inner.poll_timeout().is_some_and(|due| due <= now) {
            self.tap.lock().now = now;
            self.inner.handle_timeout(now);
            self.may_probe = true;
        }
    }

    /// When [`Quic::handle_timeout`] and [`Quic::poll_transmit`] are next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let replay = self.opening.as_ref().and_then(|opening| opening.poll_timeout());
        let ours =
            [self.tap.lock().wake_at(), replay].into_iter().flatten().filter(|_| !self.inner.is_closed());
        ours.chain(self.inner.poll_timeout()).min()
    }

    /// Writes up to `max_datagrams` datagrams to `buf`, which must be empty.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        max_datagrams: NonZeroUsize,
        buf: &mut Vec<u8>,
    ) -> Option<Transmit> {
        loop {
            match self.next_transmit(now, max_datagrams, buf) {
                Some(transmit) if is_detour(transmit.destination) => buf.clear(),
                transmit => return transmit,
            }
        }
    }

    /// The next event for [`Endpoint::handle_event`](super::Endpoint::handle_event).
    pub fn poll_endpoint_events(&mut self) -> Option<EndpointEvent> {
        self.inner.poll_endpoint_events()
    }

    /// The next event for the application.
    pub fn poll(&mut self) -> Option<Event> {
        let Some(event) = self.inner.poll() else {
            return self
                .tap
                .lock()
                .schedule
                .poll_writable()
                .map(|id| Event::Stream(StreamEvent::Writable { id }));
        };
        match event {
            Event::Stream(StreamEvent::Finished { id } | StreamEvent::Stopped { id, .. }) => {
                self.tap.lock().forget(id)
            }
            Event::HandshakeConfirmed => (self.opening, self.confirmed) = (None, true),
            _ => {}
        }
        Some(event)
    }

    /// Opens a stream, unless the peer's limit is reached. [`StreamEvent::Available`] then follows.
    pub fn open(&mut self, dir: Dir) -> Option<StreamId> {
        let id = self.inner.streams().open(dir)?;
        self.tap.lock().on_stream(id);
        self.opened += u64::from(dir == Dir::Bi);
        Some(id)
    }

    /// How many more bidirectional streams the peer allows now, and how many it did at first.
    pub fn bidi_streams_left(&self) -> (u64, u64) {
        let peer = self.tap.lock().peer;
        (peer.max_streams_bidi.saturating_sub(self.opened), peer.initial_max_streams_bidi)
    }

    /// The next stream that the peer has opened.
    pub fn accept(&mut self, dir: Dir) -> Option<StreamId> {
        let id = self.inner.streams().accept(dir)?;
        if dir == Dir::Bi {
            self.tap.lock().on_stream(id);
            self.stream_limit.on_open(self.inner.streams().remote_open_streams(dir));
        }
        Some(id)
    }

    /// Takes up to `max` bytes from a stream, in order, or gives `None` once it has ended.
    pub fn read(&mut self, id: StreamId, max: usize) -> Result<Option<Bytes>, ReadError> {
        let mut stream = self.inner.recv_stream(id);
        // noq forgets a stream once its end has been read.
        let Ok(mut chunks) = stream.read(true) else { return Ok(None) };
        let chunk = chunks.next(max)?;
        self.has_read |= chunk.is_some();
        Ok(chunk.map(|chunk| chunk.bytes))
    }

    /// The code with which the peer has reset a stream, if it has. The stream is then forgotten.
    pub fn received_reset(&mut self, id: StreamId) -> Option<VarInt> {
        self.inner.recv_stream(id).received_reset().ok()?
    }

    /// Abandons the receiving half of a stream, if it is still open.
    pub fn stop(&mut self, id: StreamId, code: VarInt) {
        let _ = self.inner.recv_stream(id).stop(code);
    }

    /// Says what a stream carries. Call it before the first write, and again when that changes. A stream
    /// that has closed is ignored.
    pub fn classify(&mut self, id: StreamId, class: Class) {
        self.tap.lock().schedule.classify(id, class);
    }

    /// How many bytes [`Quic::write`] would take now on a stream. The peer's credit covers them.
    pub fn credit(&mut self, id: StreamId) -> usize {
        self.tap.lock().schedule.room(id) as usize
    }

    /// Takes as much of `chunks` as fits, and leaves the rest there. [`StreamEvent::Writable`] follows
    /// when more fits.
    pub fn write(&mut self, id: StreamId, chunks: &mut &mut [Bytes]) -> Result<usize, WriteError> {
        if self.inner.is_closed() {
            return Err(WriteError::Blocked);
        }
        match self.inner.send_stream(id).stopped() {
            Ok(None) => self.tap.lock().schedule.write(id, chunks),
            Ok(Some(code)) => Err(WriteError::Stopped(code)),
            Err(_) => Err(WriteError::ClosedStream),
        }
    }

    /// Ends a stream after the bytes written so far.
    pub fn finish(&mut self, id: StreamId) -> Result<(), FinishError> {
        if self.tap.lock().schedule.finish(id) { Ok(()) } else { self.inner.send_stream(id).finish() }
    }

    /// Abandons the sending half of a stream, if it is still open.
    pub fn reset(&mut self, id: StreamId, code: VarInt) {
        self.tap.lock().forget(id);
        let _ = self.inner.send_stream(id).reset(code);
    }

    /// Asks the peer for an acknowledgement, even if the window is full.
    pub fn ping(&mut self) {
        self.tap.lock().request_probe();
    }

    /// Bytes that were written and are still kept, as the peer has not acknowledged them.
    pub fn unacked_bytes(&self) -> usize {
        self.tap.lock().schedule.held() as usize
    }

    /// Whether no more than `bytes` of [`Config::receive_bytes`] are in use.
    pub fn is_unread_within(&mut self, bytes: usize) -> bool {
        self.tap.lock().intake.is_within(bytes, &mut self.inner)
    }

    /// Whether so much is unread that the peer may soon be out of credit for all of its streams.
    pub fn is_window_crowded(&mut self) -> bool {
        !self.is_unread_within(self.receive_window as usize / 4 * 3)
    }

    /// Changes [`Config::send_buffer`]. What is written already stays.
    pub fn set_send_buffer(&mut self, bytes: u32) {
        self.stream_limit.set_send_buffer(bytes, &self.tap);
    }

    /// Changes [`Config::connection_window`]. Credit that the peer has stays.
    pub fn set_receive_limit(&mut self, bytes: u32) {
        if bytes != self.connection_window {
            let held = self.connection_window - self.receive_window;
            self.connection_window = bytes;
            self.set_held(held as usize);
        }
    }

    /// The memory that unread stream data takes.
    pub fn unread_bytes(&mut self) -> usize {
        self.tap.lock().intake.bytes(&mut self.inner)
    }

    /// Counts `bytes` that the application has read, but still holds, against the connection's window.
    pub fn set_held(&mut self, bytes: usize) {
        self.receive_window = self.connection_window.saturating_sub(bytes.try_into().unwrap_or(u32::MAX));
        self.inner.set_receive_window(self.receive_window.into());
    }

    /// Whether this end can use PARITY frames, which it must then tell its peer.
    pub fn takes_parity(&self) -> bool {
        self.tap.lock().takes_parity()
    }

    /// Lets repair send PARITY frames, as the peer has said that it takes them.
    pub fn allow_parity(&mut self) {
        self.tap.lock().send_parity = true;
    }

    /// Stops or resumes copies and parity. Lost packets are retransmitted either way.
    pub fn pause_repair(&mut self, paused: bool) {
        self.tap.lock().repair_paused = paused;
    }

    /// Starts or stops keeping a record for [`Quic::take_sent`].
    pub fn record_sent(&mut self, on: bool) {
        self.tap.lock().log = on.then(Vec::new);
    }

    /// The parts of streams that were sent since the last call, copies included.
    pub fn take_sent(&mut self) -> Vec<Piece> {
        self.tap.lock().log.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Closes the connection at once, with an application's error code.
    pub fn close(&mut self, now: Instant, code: VarInt, reason: Bytes) {
        self.inner.close(now, code, reason);
    }

    /// Tells a client that its own address has changed (RFC 9000 section 9).
    pub fn network_changed(&mut self, now: Instant) {
        self.inner.handle_network_change(None, now);
        let mut sender = self.tap.lock();
        sender.now = now;
        sender.on_new_path();
        sender.request_probe();
    }

    /// When the first packet that asks for an answer was sent, since the peer's last ACK frame.
    pub fn unanswered_since(&self) -> Option<Instant> {
        self.tap.lock().unanswered_since
    }

    /// How long the connection may be silent: the lower of the two ends' limits (RFC 9000 section 10.1).
    pub fn idle_timeout(&self) -> Duration {
        self.tap.lock().peer.idle_timeout.map_or(self.idle_timeout, |theirs| theirs.min(self.idle_timeout))
    }

    /// Whether the peer has used keys that it can have only from our part of the handshake.
    pub(crate) fn has_peer_answered(&self) -> bool {
        let sender = self.tap.lock();
        sender.heard_handshake || sender.finished_overtaken
    }

    /// Which end this is.
    pub fn side(&self) -> Side {
        self.inner.side()
    }

    /// The peer's current address, until the connection has drained.
    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.inner.network_path(PathId::ZERO).is_ok().then_some(self.migration.remote)
    }

    /// What the connection has measured and sent.
    pub fn stats(&mut self) -> Stats {
        let total = self.inner.stats();
        let sender = self.tap.lock();
        Stats {
            rtt: sender.controller.rtt(),
            window: sender.window(),
            sent_packets: total.sent_packets,
            lost_packets: total.lost_packets,
            sent_bytes: total.udp_tx.bytes + sender.replayed_bytes,
            received_bytes: total.udp_rx.bytes,
            repair_bytes: sender.repair_bytes + sender.replayed_bytes,
        }
    }

    /// The connection underneath, for its state and its TLS session.
    pub fn inner(&self) -> &noq_proto::Connection {
        &self.inner
    }

    /// The connection underneath. Use it only to read, and to change what the peer may send.
    pub fn inner_mut(&mut self) -> &mut noq_proto::Connection {
        &mut self.inner
    }

    /// noq returns credit an eighth of a window at a time. While unread messages hold the rest, the peer
    /// would use up what it keeps for urgent ones long before that.
    fn return_scarce_credit(&mut self) {
        if std::mem::take(&mut self.has_read) && self.is_window_crowded() {
            // A window that grows is announced at once. That lends a byte, which the next read repays.
            self.inner.set_receive_window(self.receive_window.saturating_sub(1).into());
            self.inner.set_receive_window(self.receive_window.into());
        }
    }

    fn next_transmit(
        &mut self,
        now: Instant,
        mut max_datagrams: NonZeroUsize,
        buf: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if self.inner.is_closed() {
            // In mid-handshake, noq repeats its close for ever if a transmit cannot hold every space's.
            let owed = !std::mem::replace(&mut self.close_sent, true);
            return owed.then(|| self.inner.poll_transmit(now, max_datagrams, buf))?;
        }
        if let Some(opening) = &mut self.opening {
            let (heard_handshake, confirmed) = {
                let sender = self.tap.lock();
                (sender.heard_handshake, sender.confirmed)
            };
            if !opening.update(&mut self.inner, heard_handshake, confirmed) {
                self.opening = None;
            } else if let Some(transmit) = opening.poll_transmit(now, &mut self.tap.lock(), buf) {
                return Some(transmit);
            } else if opening.holds_back(self.inner.current_mtu()) {
                self.tap.lock().on_held_back();
                return None;
            }
        }
        if !self.confirmed || self.may_probe {
            // noq cuts a batch to the size of its first datagram. A loss probe or a packet of another
            // number space can follow a tiny one, and noq panics when its frames do not fit.
            max_datagrams = NonZeroUsize::MIN;
        }
        self.return_scarce_credit();
        self.stream_limit.apply(&mut self.inner, &self.tap);
        let (max_datagrams, early) = {
            let mut sender = self.tap.lock();
            let max_datagrams = sender.prepare(now, &mut self.inner, max_datagrams);
            (max_datagrams, sender.early_timeout(&self.inner))
        };
        if let Some(due) = early {
            self.inner.handle_timeout(due);
        }
        let Some(transmit) = self.inner.poll_transmit(now, max_datagrams, buf) else {
            let mut sender = self.tap.lock();
            sender.on_drained(now);
            // Only a path that is not validated holds probes back.
            self.may_probe &= !(self.confirmed && sender.acking);
            return None;
        };
        if self
            .opening
            .as_mut()
            .is_some_and(|opening| opening.on_transmit(now, &mut self.inner, &transmit, buf))
        {
            self.tap.lock().unanswered_since.get_or_insert(now);
        }
        // Probes go first, and are never this long.
        self.may_probe &= transmit.size <= MAX_PROBE_BYTES;
        Some(transmit)
    }
}
