//! The sending half of a stream (RFC 9000 section 3.1).
//!
//! A write is taken only within the peer's credit, so whatever is queued can be sent.

use bytes::Bytes;

use super::{Follower, SendBuffer, StreamEvent, Streams};
use crate::coding::VarInt;
use crate::error::TransportError;
use crate::frame::{StreamControl, StreamRange};
use crate::range_set::RangeSet;
use crate::scheduler::{Class, Lane, Place, Progress, Queue, Rank, Seat, Series, Turn};
use crate::stream_id::{Half, StreamId};
use crate::time::Time;

/// The most that a stream sends before others of its level have a turn.
const TURN_BYTES: u64 = 64 * 1024;
const INCREMENTAL_TURN_BYTES: u64 = 16 * 1024;

/// Why a stream took nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// There is no room. [`StreamEvent::Writable`] follows when there is.
    #[error("the stream has no room")]
    Blocked,
    /// The stream is finished, reset or stopped.
    #[error("the stream has ended")]
    ClosedStream,
}

/// The bytes at the end of what has been written to a stream that have yet to arrive.
#[derive(Debug, Clone, Copy, Default)]
pub struct Backlog {
    /// Those that have never been sent.
    pub unsent: u64,
    /// All from the first that is not acknowledged.
    pub unacknowledged: u64,
}

#[derive(Debug)]
pub(super) struct SendStream {
    pub(super) buffer: SendBuffer,
    pub(super) rank: Rank,
    /// Its place in line, while it has something that was never sent.
    pub(super) turn: Option<Turn>,
    /// What must be sent again, and its place in line for that.
    pub(super) lost: RangeSet,
    pub(super) retransmission: Option<Turn>,
    pub(super) class: Class,
    seat: Seat,
    /// It goes before the rest of its wave, whatever their lengths.
    vanguard: bool,
    /// Its writer waits for room.
    pub(super) is_blocked: bool,
    /// When its writer last got room, or first asked for it, by the count of the connection's writes.
    pub(super) served_at: u64,
    /// Its writer's place in line for room, once it has written a turn's worth.
    pub(super) writing_place: Option<Place>,
    /// The length of the first write that was offered, which is a message's head.
    head: u64,
    series: Series,
    /// The peer's flow control limit.
    pub(super) limit: u64,
    pub(super) reset_code: Option<VarInt>,
    follower: Option<Follower>,
}

impl SendStream {
    pub(super) fn new(limit: u64, seat: Seat) -> Self {
        Self {
            buffer: SendBuffer::default(),
            rank: Class::DEFAULT.rank(Progress::default()),
            turn: None,
            lost: RangeSet::default(),
            retransmission: None,
            class: Class::DEFAULT,
            seat,
            vanguard: false,
            is_blocked: false,
            served_at: 0,
            writing_place: None,
            head: 0,
            series: Series::default(),
            limit,
            reset_code: None,
            follower: None,
        }
    }

    /// What it may send in one turn.
    pub(super) fn turn_bytes(&self) -> u64 {
        match self.class {
            Class::Message { incremental: true, .. } => INCREMENTAL_TURN_BYTES,
            _ => TURN_BYTES,
        }
    }

    /// Its place in line until it has had a turn.
    pub(super) fn first_place(&self) -> Place {
        let size = if let Class::Message { size, .. } = self.class { size } else { None };
        let length = size.unwrap_or(self.buffer.queued()).min(self.turn_bytes());
        Place { wave: self.seat.wave, order: if self.vanguard { 0 } else { length } }
    }

    /// Whether the peer lacks any of `range`, and is to get it.
    pub(super) fn lacks(&self, range: StreamRange) -> bool {
        self.reset_code.is_none() && self.buffer.unacked_in(range.span()).is_some()
    }

    fn leave(&mut self, id: StreamId, queue: &mut Queue) {
        self.turn
            .take()
            .into_iter()
            .chain(self.retransmission.take())
            .for_each(|turn| queue.remove(id, turn));
    }

    fn is_writable(&self) -> bool {
        !self.buffer.is_finished() && self.reset_code.is_none()
    }

    /// Moves up to `room` bytes from the front of `chunks` to the buffer.
    fn take(&mut self, chunks: &mut &mut [Bytes], room: u64) -> u64 {
        let mut left = room;
        while let Some(chunk) = chunks.first_mut() {
            if chunk.len() as u64 > left {
                self.buffer.push(chunk.split_to(left as usize));
                return room;
            }
            left -= chunk.len() as u64;
            self.buffer.push(std::mem::take(chunk));
            *chunks = &mut std::mem::take(chunks)[1..];
        }
        room - left
    }
}

impl Streams {
    pub(crate) fn classify(&mut self, id: StreamId, class: Class) {
        let Some(stream) = self.table.send_mut(id) else { return };
        if self.schedule.waves.count_guess(&mut stream.seat, class) {
            for other in self.schedule.queue.streams() {
                self.class(other).into_iter().for_each(|class| self.classify(other, class));
            }
        }
        let Some(stream) = self.table.send_mut(id) else { return };
        let class = stream.seat.correct(class);
        if std::mem::replace(&mut stream.class, class) == class {
            return;
        }
        if let Class::Message { size: Some(size), .. } = class
            && stream.buffer.written() == 0
            && class.rank(Progress::default()).lane == Lane::Bulk
        {
            stream.vanguard = self.schedule.waves.on_bulk(stream.seat, size, self.writers.congestion_window);
        }
        if stream.buffer.written() == 0 && class.is_awaited() && id.initiator() == self.side {
            // Otherwise lesser responses would pass its own, while that waited for credit.
            self.widen(id);
        }
        self.rerank(id, 0);
        self.enqueue(id);
        self.writers.on_room();
    }

    pub(crate) fn mark_late(&mut self, id: StreamId) {
        if let Some(stream) = self.table.send_mut(id) {
            stream.seat.step_back();
        }
    }

    pub(crate) fn class(&self, id: StreamId) -> Option<Class> {
        self.table.send(id).map(|stream| stream.class)
    }

    pub(crate) fn acked_at(&self, id: StreamId) -> Option<Time> {
        self.table.get(id).map(|stream| stream.acked_at)
    }

    pub(crate) fn is_acknowledged(&self, id: StreamId) -> bool {
        self.table.send(id).is_none_or(|stream| stream.buffer.held() == 0)
    }

    pub(crate) fn backlog(&self, id: StreamId) -> Option<Backlog> {
        match self.table.send(id) {
            None => Some(Backlog::default()),
            Some(SendStream { reset_code: Some(_), .. }) => None,
            Some(SendStream { buffer, .. }) => {
                Some(Backlog { unsent: buffer.queued(), unacknowledged: buffer.unacknowledged() })
            }
        }
    }

    pub(crate) fn write(&mut self, id: StreamId, chunks: &mut &mut [Bytes]) -> Result<usize, WriteError> {
        let stream = self.table.send_mut(id).filter(|it| it.is_writable()).ok_or(WriteError::ClosedStream)?;
        if stream.buffer.held() == 0 {
            stream.series.on_rest(stream.buffer.written());
        }
        let offered = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        self.rerank(id, offered);
        let room = self.room(id);
        let stream = self.table.send_mut(id).ok_or(WriteError::ClosedStream)?;
        let taken = stream.take(chunks, room);
        stream.series.on_write(taken < offered);
        self.writers.on_write(stream, taken, self.schedule.waves.current());
        if taken < offered && !std::mem::replace(&mut stream.is_blocked, true) {
            self.writers.block(id, stream);
        }
        if taken > 0 && matches!(stream.class, Class::Feedback { .. }) {
            self.schedule.linger(id);
        }
        self.enqueue(id);
        if taken == 0 && offered > 0 { Err(WriteError::Blocked) } else { Ok(taken as usize) }
    }

    pub(crate) fn finish(&mut self, id: StreamId) -> Result<(), WriteError> {
        self.table
            .send_mut(id)
            .filter(|stream| stream.is_writable())
            .ok_or(WriteError::ClosedStream)?
            .buffer
            .finish();
        self.enqueue(id);
        Ok(())
    }

    pub(crate) fn is_delivering(&self, id: StreamId) -> bool {
        self.table.send(id).is_some_and(|stream| stream.reset_code.is_none())
    }

    pub(crate) fn follow(&mut self, id: StreamId, follower: Follower) {
        if let Some(stream) = self.table.send_mut(id).filter(|stream| stream.reset_code.is_none()) {
            stream.follower = Some(follower);
        }
    }

    /// Returns whether the stream was still sending.
    pub(crate) fn reset(&mut self, id: StreamId, code: VarInt) -> bool {
        let Some(stream) = self.table.send_mut(id).filter(|stream| stream.reset_code.is_none()) else {
            return false;
        };
        stream.leave(id, &mut self.schedule.queue);
        stream.lost = RangeSet::default();
        self.writers.on_abandoned(id, stream);
        stream.buffer.abandon();
        stream.reset_code = Some(code);
        stream.follower = None;
        self.control.push(StreamControl::ResetStream(id));
        true
    }

    /// RFC 9000 section 3.5.
    pub(crate) fn on_stop_sending(
        &mut self,
        now: Time,
        id: StreamId,
        code: VarInt,
    ) -> Result<(), TransportError> {
        self.admit(now, id, Half::Sending)?;
        if self.reset(id, code) {
            self.events.push_back(StreamEvent::Stopped { id, error_code: code });
        }
        Ok(())
    }

    pub(crate) fn on_max_stream_data(
        &mut self,
        now: Time,
        id: StreamId,
        limit: u64,
    ) -> Result<(), TransportError> {
        self.admit(now, id, Half::Sending)?;
        if let Some(stream) = self.table.send_mut(id) {
            stream.limit = stream.limit.max(limit);
            self.writers.on_room();
        }
        Ok(())
    }

    /// Returns the stream's follower, if that was the last of it.
    #[inline]
    pub(crate) fn on_acked(&mut self, now: Time, range: StreamRange) -> Option<Follower> {
        let halves = self.table.get_mut(range.stream)?;
        let stream = halves.send.as_mut().filter(|it| it.reset_code.is_none())?;
        let held = stream.buffer.held();
        stream.buffer.on_acked(range.span());
        halves.acked_at = now;
        self.writers.on_released(stream.rank, held - stream.buffer.held());
        if !stream.buffer.is_complete() {
            return None;
        }
        let follower = stream.follower.take();
        stream.leave(range.stream, &mut self.schedule.queue);
        self.close(range.stream, Half::Sending);
        follower
    }

    /// Ranks a stream as it would be with `more` bytes. One that changes level loses its place.
    pub(super) fn rerank(&mut self, id: StreamId, more: u64) {
        let Some(stream) = self.table.send_mut(id) else { return };
        if stream.head == 0 {
            stream.head = more;
        }
        let held = stream.buffer.held();
        let rank = stream.class.rank(Progress {
            written: stream.buffer.written() + more,
            head: stream.head,
            sent: stream.buffer.sent,
            message_start: stream.series.message_start(),
            held: held + more,
        });
        let old = std::mem::replace(&mut stream.rank, rank);
        self.writers.on_rerank(old, rank, held);
        if old.level != rank.level {
            stream.leave(id, &mut self.schedule.queue);
        }
    }
}
