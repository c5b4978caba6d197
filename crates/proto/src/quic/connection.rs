//! One QUIC connection.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use noq_proto::{
    ConnectionEvent, Dir, EndpointEvent, Event, FinishError, PathId, RecvStream, Side, StreamEvent, StreamId,
    Transmit, VarInt, WriteError,
};

use super::Class;

/// noq does not report flow control credit, so this much of a control stream may wait here instead.
const BACKLOG_BYTES: usize = 8 * 1024;

/// One QUIC connection: events and time go in through `handle_*`, and work comes out through `poll_*`.
///
/// Call [`Quic::poll_transmit`] until it returns `None` after every other call, and then
/// [`Quic::poll_timeout`].
pub struct Quic {
    inner: noq_proto::Connection,
    backlogs: Vec<(StreamId, Vec<u8>)>,
    heard_datagrams: u64,
    eliciting_packets: u64,
    unanswered_since: Option<Instant>,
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
    pub(super) fn new(inner: noq_proto::Connection) -> Self {
        Self { inner, backlogs: Vec::new(), heard_datagrams: 0, eliciting_packets: 0, unanswered_since: None }
    }

    /// Takes in an event from the [`Endpoint`](super::Endpoint).
    pub fn handle_event(&mut self, _now: Instant, event: ConnectionEvent) {
        self.inner.handle_event(event);
        let heard = self.path_stats().udp_rx.datagrams;
        if std::mem::replace(&mut self.heard_datagrams, heard) != heard {
            self.unanswered_since = None;
        }
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.inner.handle_timeout(now);
    }

    /// When [`Quic::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.inner.poll_timeout()
    }

    /// Writes up to `max_datagrams` datagrams to `buf`, which must be empty.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        max_datagrams: NonZeroUsize,
        buf: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.flush_backlogs();
        let transmit = self.inner.poll_transmit(now, max_datagrams, buf)?;
        let frames = self.path_stats().frame_tx;
        let eliciting = frames.stream + frames.ping + frames.crypto + frames.reset_stream;
        if std::mem::replace(&mut self.eliciting_packets, eliciting) != eliciting {
            self.unanswered_since.get_or_insert(now);
        }
        Some(transmit)
    }

    /// The next event for [`Endpoint::handle_event`](super::Endpoint::handle_event).
    pub fn poll_endpoint_events(&mut self) -> Option<EndpointEvent> {
        self.inner.poll_endpoint_events()
    }

    /// The next event for the application.
    pub fn poll(&mut self) -> Option<Event> {
        let event = self.inner.poll()?;
        if matches!(event, Event::Stream(StreamEvent::Writable { .. })) {
            self.flush_backlogs();
        }
        Some(event)
    }

    /// Opens a stream, unless the peer's limit is reached. [`StreamEvent::Available`] then follows.
    pub fn open(&mut self, dir: Dir) -> Option<StreamId> {
        self.inner.streams().open(dir)
    }

    /// The next stream that the peer has opened.
    pub fn accept(&mut self, dir: Dir) -> Option<StreamId> {
        self.inner.streams().accept(dir)
    }

    /// The receiving half of a stream.
    pub fn recv_stream(&mut self, id: StreamId) -> RecvStream<'_> {
        self.inner.recv_stream(id)
    }

    /// Says what a stream carries. Call it before the first write, and again when that changes.
    pub fn classify(&mut self, id: StreamId, class: Class) {
        let (priority, incremental) = match class {
            Class::Control => {
                if self.backlog(id).is_none() {
                    self.backlogs.push((id, Vec::new()));
                }
                (1, false)
            }
            Class::Message { urgency, incremental, .. } => (-i32::from(urgency.unwrap_or(3)), incremental),
        };
        let mut stream = self.inner.send_stream(id);
        // A stream that has closed needs no turn.
        let _ = stream.set_priority(priority).and_then(|()| stream.set_incremental(incremental));
    }

    /// How many bytes [`Quic::write`] would surely take now on a [`Class::Control`] stream.
    pub fn credit(&mut self, id: StreamId) -> usize {
        self.backlog(id).map_or(0, |backlog| BACKLOG_BYTES - backlog.len())
    }

    /// Takes as much of `chunks` as fits, and leaves the rest there.
    ///
    /// After [`WriteError::Blocked`] comes [`StreamEvent::Writable`].
    pub fn write(&mut self, id: StreamId, chunks: &mut &mut [Bytes]) -> Result<usize, WriteError> {
        let Some(backlog) = self.backlog(id) else { return self.inner.send_stream(id).write_chunks(chunks) };
        let before = backlog.len();
        while let Some(chunk) = chunks.first_mut() {
            backlog.extend_from_slice(&chunk.split_to(chunk.len().min(BACKLOG_BYTES - backlog.len())));
            if !chunk.is_empty() {
                break;
            }
            *chunks = &mut std::mem::take(chunks)[1..];
        }
        let taken = backlog.len() - before;
        self.flush_backlogs();
        if taken == 0 && !chunks.is_empty() { Err(WriteError::Blocked) } else { Ok(taken) }
    }

    /// Ends a stream after the bytes written so far.
    pub fn finish(&mut self, id: StreamId) -> Result<(), FinishError> {
        self.inner.send_stream(id).finish()
    }

    /// Abandons the sending half of a stream, if it is still open.
    pub fn reset(&mut self, id: StreamId, code: VarInt) {
        let _ = self.inner.send_stream(id).reset(code);
    }

    /// Asks the peer for an acknowledgement.
    pub fn ping(&mut self) {
        self.inner.ping();
    }

    /// Closes the connection at once, with an application's error code.
    pub fn close(&mut self, now: Instant, code: VarInt, reason: Bytes) {
        self.inner.close(now, code, reason);
    }

    /// Tells a client that its own address has changed (RFC 9000 section 9).
    pub fn network_changed(&mut self, now: Instant) {
        self.inner.handle_network_change(None, now);
    }

    /// When the first packet that asks for an answer was sent, since the peer was last heard.
    pub fn unanswered_since(&self) -> Option<Instant> {
        self.unanswered_since
    }

    /// Which end this is.
    pub fn side(&self) -> Side {
        self.inner.side()
    }

    /// The peer's current address, until the connection has drained.
    pub fn remote_address(&self) -> Option<SocketAddr> {
        self.inner.network_path(PathId::ZERO).ok().map(|path| path.remote())
    }

    /// What the connection has measured and sent.
    pub fn stats(&mut self) -> Stats {
        let (path, total) = (self.path_stats(), self.inner.stats());
        Stats {
            rtt: path.rtt,
            window: path.cwnd,
            sent_packets: total.sent_packets,
            lost_packets: total.lost_packets,
            sent_bytes: total.udp_tx.bytes,
            received_bytes: total.udp_rx.bytes,
            repair_bytes: 0,
        }
    }

    /// The connection underneath, for its state and its TLS session.
    pub fn inner(&self) -> &noq_proto::Connection {
        &self.inner
    }

    /// The connection underneath. Never write to, finish or reset a stream through it.
    pub fn inner_mut(&mut self) -> &mut noq_proto::Connection {
        &mut self.inner
    }

    fn path_stats(&mut self) -> noq_proto::PathStats {
        self.inner.path_stats(PathId::ZERO).unwrap_or_default()
    }

    fn backlog(&mut self, id: StreamId) -> Option<&mut Vec<u8>> {
        self.backlogs.iter_mut().find(|(stream, _)| *stream == id).map(|(_, backlog)| backlog)
    }

    fn flush_backlogs(&mut self) {
        for (id, backlog) in &mut self.backlogs {
            while !backlog.is_empty()
                && let Ok(written) = self.inner.send_stream(*id).write(backlog)
            {
                backlog.drain(..written);
            }
        }
    }
}
