//! Holds what the application writes, and hands it to noq at the last moment, most urgent first.
//!
//! A write is taken only within the peer's credit, so whatever is queued here can be sent.

mod debt;
mod queue;
mod room;
mod stream;
mod waves;

use std::time::{Duration, Instant};

use bytes::Bytes;
use noq_proto::{Connection, StreamId, WriteError};
use rustc_hash::FxHashMap;

use self::debt::Debt;
use self::queue::Queue;
use self::stream::Stream;
use self::waves::Waves;
use super::class::{Care, Class, Lane};
use super::congestion::Room;
use super::wire::frame::Piece;

/// The most that one stream may have waiting, so that a download cannot keep others out of the buffer.
const STREAM_QUEUE_BYTES: u64 = 128 * 1024;
/// What control streams may hold together, beside the send buffer.
pub(super) const CONTROL_BUFFER_BYTES: u64 = 32 * 1024;
/// How long [`Class::Feedback`] waits for a packet to share.
const LINGER: Duration = Duration::from_millis(20);
/// That for a few acknowledgements of blocks, which only let the peer evict entries. They go with the next
/// request at the latest, so its response can count on them. The radio is still awake by then.
const LONG_LINGER: Duration = Duration::from_secs(3);
const FEW_FEEDBACK_BYTES: u64 = 16;
/// About what a STREAM frame adds to its data.
const FRAME_OVERHEAD: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct Schedule {
    /// Boxed, since the table may be more than half empty.
    streams: FxHashMap<StreamId, Box<Stream>>,
    queue: Queue,
    /// [`Class::Feedback`] streams with data, and when they stop waiting.
    lingering: Vec<StreamId>,
    linger_until: Option<Instant>,
    /// Streams whose writer waits for room.
    blocked: Vec<StreamId>,
    /// Not all of those may be bulk, so some may have room while bulk data has none.
    urgent_blocked: bool,
    /// Streams that have room again and have yet to be told, the first at the end.
    woken: Vec<StreamId>,
    room_grew: bool,
    debt: Debt,
    /// It includes `loan`.
    send_buffer: u64,
    loan: u64,
    /// Bytes held, by [`Lane`].
    held: [u64; 3],
    /// Bytes that count against `max_data`.
    written: u64,
    max_data: u64,
    /// The part of the connection's credit that bulk data leaves alone.
    credit_reserve: u64,
    backlog: u64,
    waves: Waves,
}

impl Schedule {
    pub(super) fn new(send_buffer: u64, loan: u64) -> Self {
        Self { send_buffer: send_buffer + loan, loan, ..Self::default() }
    }

    pub(super) fn set_send_buffer(&mut self, bytes: u64) {
        self.send_buffer = bytes + self.loan;
        self.room_grew = true;
    }

    /// Gives back all but `loan` of the memory that was lent. Returns whether it is free yet.
    pub(super) fn reduce_loan(&mut self, loan: u64) -> bool {
        self.send_buffer = self.send_buffer - std::mem::replace(&mut self.loan, loan) + loan;
        self.held[Lane::Express as usize].max(self.express_reserve()) + self.held[Lane::Bulk as usize]
            <= self.send_buffer
    }

    pub(super) fn on_initial_max_data(&mut self, limit: u64) {
        // Receivers renew credit once half of it is used at the latest, so this cannot hold renewal back.
        self.credit_reserve = (limit / 8).min(32 * 1024);
        self.on_max_data(limit);
    }

    pub(super) fn on_max_data(&mut self, limit: u64) {
        self.max_data = self.max_data.max(limit);
        self.room_grew = true;
    }

    /// Starts to track a stream that has just been opened, by either end.
    pub(super) fn open(&mut self, now: Instant, id: StreamId, limit: u64) {
        self.allow(id, limit);
        let seat = self.waves.join(now);
        self.streams.entry(id).and_modify(|stream| stream.seat = seat);
    }

    /// Starts to track a stream, or raises its limit.
    pub(super) fn allow(&mut self, id: StreamId, limit: u64) {
        let stream = self.streams.entry(id).or_insert_with(|| Box::new(Stream::new(limit)));
        stream.limit = stream.limit.max(limit);
        self.room_grew = true;
    }

    pub(super) fn contains(&self, id: StreamId) -> bool {
        self.streams.contains_key(&id)
    }

    /// Forgets a stream that is fully acknowledged, reset or stopped.
    pub(super) fn remove(&mut self, id: StreamId) {
        let Some(stream) = self.streams.remove(&id) else { return };
        if let Some(turn) = stream.turn {
            self.queue.remove(id, turn);
        }
        self.held[stream.rank.lane as usize] -= stream.held();
        self.written -= stream.queued();
        self.backlog -= stream.backlog;
        self.blocked.retain(|blocked| *blocked != id);
        self.woken.retain(|woken| *woken != id);
        self.room_grew = true;
    }

    pub(super) fn classify(&mut self, id: StreamId, class: Class) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.class = class;
            if let Class::Message { size: Some(size), .. } = class
                && stream.written == 0
                && class.rank(0, 0, 0).lane == Lane::Bulk
            {
                stream.vanguard = self.waves.on_bulk(stream.seat, size);
            }
            self.rerank(id, 0);
            if !self.lingering.contains(&id) {
                self.enqueue(id);
            }
            self.room_grew = true;
        }
    }

    pub(super) fn write(&mut self, id: StreamId, chunks: &mut &mut [Bytes]) -> Result<usize, WriteError> {
        let offered = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        self.rerank(id, offered);
        let room = self.room(id);
        let stream =
            self.streams.get_mut(&id).filter(|stream| !stream.finished).ok_or(WriteError::ClosedStream)?;
        let taken = stream.take(chunks, room);
        self.held[stream.rank.lane as usize] += taken;
        self.written += taken;
        if stream.rank.lane == Lane::Bulk {
            self.debt.on_write(stream.rank.level, taken);
        }
        if !matches!(stream.class, Class::Feedback { .. }) {
            self.enqueue(id);
        } else if taken > 0 && !self.lingering.contains(&id) {
            self.lingering.push(id);
        }
        if taken < offered && !self.blocked.contains(&id) {
            self.blocked.push(id);
        }
        if taken == 0 && offered > 0 { Err(WriteError::Blocked) } else { Ok(taken as usize) }
    }

    /// Ends a stream. Returns whether that must wait behind queued bytes, and is then taken care of.
    pub(super) fn finish(&mut self, id: StreamId) -> bool {
        self.streams.get_mut(&id).is_some_and(|stream| {
            stream.finished = true;
            stream.queued() > 0
        })
    }

    /// Gives noq as much as `room` allows, counted in bytes of frames. Returns how much that was.
    pub(super) fn feed(&mut self, to: &mut Connection, room: Room, packet: u64, express_only: bool) -> u64 {
        let mut used = 0;
        while let Some(next) = self.queue.next(packet) {
            let stream = self.streams.get_mut(&next.id).expect("queued streams are tracked");
            let turn = stream.turn.as_mut().expect("queued streams have a turn");
            let express = stream.rank.lane != Lane::Bulk || next.owed;
            let limit = if express { room.urgent } else { room.bulk };
            let left = limit.saturating_sub(used + FRAME_OVERHEAD);
            let wanted = if next.owed { turn.bytes.min(packet) } else { turn.bytes };
            // A message that fits in one packet is not cut in two, which would double its chance of loss.
            if express_only && !express
                || left < stream.queued().min(wanted).min(if express { packet / 2 } else { 64 })
            {
                break;
            }
            let fed = stream.feed(to.send_stream(next.id), left.min(wanted));
            if fed == 0 && to.send_stream(next.id).stopped() != Ok(None) {
                // The peer has stopped it, and the application has yet to hear.
                self.remove(next.id);
                continue;
            } else if fed == 0 {
                break;
            }
            used += fed + FRAME_OVERHEAD;
            self.backlog += fed;
            self.queue.on_served(stream.rank.level, fed, next.owed);
            let turn = stream.turn.as_mut().expect("queued streams have a turn");
            turn.bytes -= fed;
            if turn.bytes == 0 || stream.queued() == 0 {
                self.queue.remove(next.id, stream.turn.take().expect("queued streams have a turn"));
                self.enqueue(next.id);
            }
            self.room_grew = true;
        }
        used
    }

    /// Lets lingering streams go, if they have waited long enough or another packet is about to leave.
    pub(super) fn release_lingering(&mut self, now: Instant, company: bool) {
        if self.lingering.is_empty() {
            return;
        }
        let pressing = self.lingering.iter().filter_map(|id| self.streams.get(id)).any(|stream| {
            stream.class == Class::Feedback { pressing: true } || stream.queued() > FEW_FEEDBACK_BYTES
        });
        let latest = now + if pressing { LINGER } else { LONG_LINGER };
        let until = *self.linger_until.insert(self.linger_until.map_or(latest, |until| until.min(latest)));
        if company || until <= now {
            self.linger_until = None;
            while let Some(id) = self.lingering.pop() {
                self.enqueue(id);
            }
        }
    }

    pub(super) fn linger_until(&self) -> Option<Instant> {
        self.linger_until
    }

    /// noq has put `piece` in a packet. Returns the care that it needs, unless repair has it in hand, and
    /// whether it is a retransmission.
    pub(super) fn on_sent(&mut self, piece: Piece) -> (Option<Care>, bool) {
        let Some(stream) = self.streams.get_mut(&piece.stream) else { return (None, false) };
        let sent = stream.backlog.min(piece.len.into());
        stream.backlog -= sent;
        self.backlog -= sent;
        let again = piece.offset < stream.sent;
        stream.sent = stream.sent.max(piece.end());
        let care = stream.rank.care;
        if !again {
            stream.watched = care != Care::Bulk;
        }
        ((!again || !stream.watched).then_some(care), again)
    }

    /// Repair has given up on a stream's frame, and leaves it to noq's retransmissions.
    pub(super) fn on_unwatched(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.watched = false;
        }
    }

    pub(super) fn on_acked(&mut self, piece: Piece) {
        if let Some(stream) = self.streams.get_mut(&piece.stream) {
            self.held[stream.rank.lane as usize] -= stream.on_acked(piece.offset..piece.end());
            self.room_grew = true;
        }
    }

    /// Returns whether noq's retransmission of `piece` is urgent.
    pub(super) fn on_lost(&mut self, piece: Piece) -> bool {
        self.streams.get_mut(&piece.stream).is_some_and(|stream| {
            stream.backlog += u64::from(piece.len);
            self.backlog += u64::from(piece.len);
            stream.rank.lane != Lane::Bulk
        })
    }

    /// Appends the STREAM frame of a piece that is in flight. Fails if its stream is gone.
    pub(super) fn rebuild(&self, piece: Piece, out: &mut Vec<u8>) -> bool {
        let end = out.len() + piece.frame_len();
        piece.encode(&[], out);
        for part in
            self.streams.get(&piece.stream).into_iter().flat_map(|s| s.slices(piece.offset..piece.end()))
        {
            out.extend_from_slice(&part);
        }
        out.len() == end
    }

    /// Bytes that noq has yet to send, or to send again.
    pub(super) fn backlog(&self) -> u64 {
        self.backlog
    }

    /// Bytes kept in memory, here or in noq.
    pub(super) fn held(&self) -> u64 {
        self.held.iter().sum()
    }

    /// The lane of the stream that is first in line.
    pub(super) fn waiting(&self) -> Option<Lane> {
        Some(self.streams[&self.queue.next(u64::MAX / 4)?.id].rank.lane)
    }

    /// Whether more waits than will have left by the time a first copy is due.
    pub(super) fn is_busy(&self) -> bool {
        self.queue.len() > 1
            || self.queue.next(u64::MAX / 4).is_some_and(|next| self.streams[&next.id].queued() > 8 * 1024)
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Gives back the room that a burst took.
    pub(super) fn shrink(&mut self) {
        if self.streams.capacity() > 4 * self.streams.len().max(4) {
            self.streams.shrink_to(8);
            self.blocked.shrink_to_fit();
        }
    }

    /// Ranks a stream as it would be with `more` bytes. One that changes level loses its place.
    fn rerank(&mut self, id: StreamId, more: u64) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        if stream.head == 0 {
            stream.head = more;
        }
        let rank = stream.class.rank(stream.written + more, stream.head, stream.held() + more);
        let old = std::mem::replace(&mut stream.rank, rank);
        self.urgent_blocked |= rank.lane != Lane::Bulk;
        self.held[old.lane as usize] -= stream.held();
        self.held[rank.lane as usize] += stream.held();
        if let Some(turn) = stream.turn.take_if(|_| old.level != rank.level) {
            self.queue.remove(id, turn);
        }
    }

    fn enqueue(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(&id).filter(|s| s.turn.is_none() && s.queued() > 0) else {
            return;
        };
        let bytes = stream.turn_bytes();
        let place = (stream.written - stream.queued() < bytes).then(|| stream.first_place());
        stream.turn = Some(self.queue.push(id, stream.rank.level, place, bytes));
    }
}
