//! The application's calls on streams (RFC 9000 section 2.4).

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

use super::Quic;
use crate::coding::VarInt;
use crate::scheduler::Class;
use crate::stream::{Backlog, Follower, ReadError, Receipt, WriteError};
use crate::stream_id::{Dir, StreamId};

impl Quic {
    /// Opens a stream, unless the peer's limit is reached.
    /// [`StreamEvent::Available`](crate::StreamEvent::Available) then follows.
    pub fn open(&mut self, dir: Dir) -> Option<StreamId> {
        if self.is_closed() {
            return None;
        }
        self.path.contact.on_request();
        self.streams.open(self.now, dir)
    }

    /// How many more bidirectional streams the peer allows now, and how many it did at first.
    pub fn bidi_streams_left(&self) -> (u64, u64) {
        self.streams.bidi_streams_left()
    }

    /// The next stream that the peer has opened.
    pub fn accept(&mut self, dir: Dir) -> Option<StreamId> {
        self.streams.accept(dir)
    }

    /// Takes up to `max` bytes from a stream, in order, or gives `None` once it has ended.
    pub fn read(&mut self, id: StreamId, max: usize) -> Result<Option<Bytes>, ReadError> {
        self.streams.read(id, max)
    }

    /// As [`Quic::read`], but lends all that has arrived in order, and leaves it unread until [`Quic::consume`].
    #[inline]
    pub fn peek(&mut self, id: StreamId) -> Result<Option<&[u8]>, ReadError> {
        self.streams.peek(id)
    }

    /// Drops the first `len` bytes that [`Quic::peek`] showed.
    #[inline]
    pub fn consume(&mut self, id: StreamId, len: usize) {
        self.streams.consume(id, len);
    }

    /// Gives a stream its whole window, although it has yet to be read.
    pub fn widen(&mut self, id: StreamId) {
        self.streams.widen(id);
    }

    /// Says that `bytes` more are to be read from a stream. If they pass its credit, the next read widens its window.
    pub fn expect(&mut self, id: StreamId, bytes: u64) {
        self.streams.expect(id, bytes);
    }

    /// The code with which the peer has reset a stream, if it has. The stream is then forgotten.
    pub fn received_reset(&mut self, id: StreamId) -> Option<VarInt> {
        self.streams.received_reset(id)
    }

    /// Abandons the receiving half of a stream, if it is still open.
    pub fn stop(&mut self, id: StreamId, code: VarInt) {
        self.streams.stop(id, code);
    }

    /// Says what a stream carries. Call it before the first write, and again when that changes. A stream
    /// that has closed is ignored.
    pub fn classify(&mut self, id: StreamId, class: Class) {
        self.streams.classify(id, class);
    }

    /// Says that a loss has held up a stream's request. Its response will not pass those that were asked for with it,
    /// however short it is, or they would pay for that loss too.
    pub fn mark_late(&mut self, id: StreamId) {
        self.streams.mark_late(id);
    }

    /// What a stream that is still sending carries.
    pub fn class(&self, id: StreamId) -> Option<Class> {
        self.streams.class(id)
    }

    /// How many bytes [`Quic::write`] would take now on a stream. The peer's credit covers them.
    pub fn credit(&self, id: StreamId) -> usize {
        self.streams.room(id) as usize
    }

    /// Takes as much of `chunks` as fits, without copying it, and leaves the rest there.
    /// [`StreamEvent::Writable`](crate::StreamEvent::Writable) follows when more fits.
    pub fn write(&mut self, id: StreamId, chunks: &mut &mut [Bytes]) -> Result<usize, WriteError> {
        if self.is_closed() { Err(WriteError::ClosedStream) } else { self.streams.write(id, chunks) }
    }

    /// Ends a stream after the bytes written so far.
    pub fn finish(&mut self, id: StreamId) -> Result<(), WriteError> {
        self.streams.finish(id)
    }

    /// Abandons the sending half of a stream, if it is still open.
    pub fn reset(&mut self, id: StreamId, code: VarInt) {
        self.streams.reset(id, code);
    }

    /// When the peer last acknowledged some of an open stream, or else when the connection began.
    pub fn acknowledged_at(&self, id: StreamId) -> Option<Instant> {
        self.streams.acked_at(id).map(|at| self.clock.instant(at))
    }

    /// Whether the peer has acknowledged every byte that was written to a stream.
    pub fn is_acknowledged(&self, id: StreamId) -> bool {
        self.streams.is_acknowledged(id)
    }

    /// What the peer still lacks of a stream, or `None` if it has been given up and its reset is on its way.
    pub fn backlog(&self, id: StreamId) -> Option<Backlog> {
        if self.is_closed() { None } else { self.streams.backlog(id) }
    }

    /// How many streams have a sending half whose end or reset the peer has not acknowledged.
    pub fn sending_streams(&self) -> usize {
        self.streams.sending()
    }

    /// Whether the peer has yet to acknowledge some of a stream, or its end, and neither side has given it up.
    pub fn is_delivering(&self, id: StreamId) -> bool {
        self.streams.is_delivering(id)
    }

    /// Tells `receipt` how a stream's sending half ends, and how long after `since`. One that has ended already counts
    /// as given up, and so does an earlier receipt for the same stream.
    pub fn follow(&mut self, id: StreamId, since: Instant, receipt: Arc<dyn Receipt>) {
        self.streams.follow(id, Follower::new(receipt, self.clock.time(since)));
    }

    /// Changes [`Config::send_buffer`](crate::Config::send_buffer). What is written already stays.
    pub fn set_send_buffer(&mut self, bytes: usize) {
        self.streams.set_send_buffer(bytes as u64);
    }

    /// Changes [`Config::receive_limit`](crate::Config::receive_limit), to below the first window too. Credit that
    /// the peer has already stays.
    pub fn set_receive_limit(&mut self, bytes: usize) {
        self.streams.change_window(|window| window.set_limit(bytes.min(u32::MAX as usize) as u64));
    }

    /// Counts `bytes` that the application has read, but still holds, as unread.
    pub fn set_held(&mut self, bytes: usize) {
        self.streams.change_window(|window| window.set_held(bytes as u64));
    }
}
