//! How much of the send buffer and of the peer's credit each writer may take, and which to wake.

use super::Streams;
use super::memory::CONTROL_BUFFER_BYTES;
use super::send::SendStream;
use crate::scheduler::{Deficit, Lane, Place, Rank};
use crate::stream_id::StreamId;

/// The send buffer of a path that is not fast. It holds a burst of responses whole, so that they can be sorted.
/// A map's first screen is about 2 MB.
const USUAL_BUFFER_BYTES: u64 = 4 * 1024 * 1024;
/// The most that one stream may have waiting on such a path, so that a download cannot keep others out of the buffer.
const USUAL_QUEUE_BYTES: u64 = 128 * 1024;

#[derive(Debug, Default)]
pub(super) struct Writers {
    /// Streams that have room again and have yet to be told, the first at the end.
    woken: Vec<StreamId>,
    /// Streams whose writer waits for room.
    blocked: Vec<StreamId>,
    /// Not all of those may be bulk, so some may have room while bulk data has none.
    urgent_blocked: bool,
    room_grew: bool,
    deficit: Deficit,
    buffer_limit: u64,
    /// The highest that it has been.
    widest_limit: u64,
    pub(super) congestion_window: u64,
    /// Bytes held, by [`Lane`].
    held: [u64; 3],
    /// The part of those that belongs to messages which may use `credit_reserve`.
    awaited: u64,
    /// How many writes there have been.
    writes: u64,
    /// Bytes that count against `max_data`.
    written: u64,
    max_data: u64,
    /// The part of the connection's credit that bulk data leaves alone.
    credit_reserve: u64,
    /// How much of it is sure to be there. A payment may reach into it, and the peer may never read that data.
    reserve_left: u64,
}

impl Writers {
    pub(super) fn new(buffer_limit: u64) -> Self {
        Self { buffer_limit, widest_limit: buffer_limit, ..Self::default() }
    }

    pub(super) fn rest(&mut self) {
        self.woken.shrink_to_fit();
        self.blocked.shrink_to_fit();
    }

    pub(super) fn on_initial_max_data(&mut self, limit: u64) {
        // Receivers renew credit once half of it is used at the latest, so this cannot hold renewal back.
        (self.max_data, self.credit_reserve) = (limit, (limit / 8).min(32 * 1024));
        self.reserve_left = self.credit_reserve;
    }

    /// Some writer may have gained room.
    pub(super) fn on_room(&mut self) {
        self.room_grew = true;
        self.deficit.end_payment();
    }

    pub(super) fn block(&mut self, id: StreamId, stream: &SendStream) {
        self.blocked.push(id);
        if wants_shared_room(stream) {
            self.deficit.on_blocked(stream.rank.level);
        }
    }

    /// `stream` has just taken `bytes`, and `wave` is the newest.
    pub(super) fn on_write(&mut self, stream: &mut SendStream, bytes: u64, wave: u64) {
        let (Rank { level, lane, .. }, written, turn) =
            (stream.rank, stream.buffer.written(), stream.turn_bytes());
        self.held[lane as usize] += bytes;
        self.awaited += awaited(stream.rank, bytes);
        self.written += bytes;
        self.writes += 1;
        if let quarters @ 1.. = u64::from(stream.rank.quarters_to_leave)
            && self.deficit.payment(level).is_some()
        {
            self.reserve_left = self.reserve_left.min(self.unused().saturating_mul(4) / quarters);
        }
        self.deficit.on_write(level, bytes);
        if bytes > 0 || stream.served_at == 0 {
            stream.served_at = self.writes;
        }
        if written / turn > (written - bytes) / turn {
            stream.writing_place = Some(Place::after_turn(wave, self.writes));
        }
    }

    pub(super) fn on_released(&mut self, rank: Rank, bytes: u64) {
        self.held[rank.lane as usize] -= bytes;
        self.awaited -= awaited(rank, bytes);
        self.on_room();
    }

    pub(super) fn on_rerank(&mut self, from: Rank, to: Rank, held: u64) {
        self.urgent_blocked |= to.lane != Lane::Bulk;
        self.held[from.lane as usize] -= held;
        self.held[to.lane as usize] += held;
        self.awaited = self.awaited - awaited(from, held) + awaited(to, held);
    }

    /// What was never sent takes none of the peer's credit.
    pub(super) fn on_abandoned(&mut self, id: StreamId, stream: &SendStream) {
        self.on_released(stream.rank, stream.buffer.held());
        self.written -= stream.buffer.queued();
        self.blocked.retain(|blocked| *blocked != id);
        self.woken.retain(|woken| *woken != id);
    }

    /// The connection's limit, if a writer waits and all of it is used.
    pub(super) fn blocked_at(&self) -> Option<u64> {
        (self.written == self.max_data && !self.blocked.is_empty()).then_some(self.max_data)
    }

    /// Room for what is in flight, for what a loss holds back for a round trip, and for the queue.
    fn buffer(&self) -> u64 {
        USUAL_BUFFER_BYTES.max(3 * self.congestion_window).min(self.buffer_limit)
    }

    fn stream_queue(&self) -> u64 {
        USUAL_QUEUE_BYTES.max(self.congestion_window / 4)
    }

    fn has_room(&self, stream: &SendStream, crumbs: u64) -> bool {
        self.buffer_room(stream) > if stream.rank.lane == Lane::Bulk { crumbs } else { 0 }
            && self.credit(stream) > 0
    }

    fn buffer_room(&self, stream: &SendStream) -> u64 {
        let (buffer, own) =
            (self.buffer(), |limit: u64| limit.saturating_sub(self.held[stream.rank.lane as usize]));
        match stream.rank.lane {
            // A part for each, so that a peer which starves one control stream does not stop the others.
            Lane::Control => own(CONTROL_BUFFER_BYTES)
                .min((CONTROL_BUFFER_BYTES * 3 / 8).saturating_sub(stream.buffer.held())),
            Lane::Express => {
                // A message that grows leaves this lane with its bytes, so the reserve alone would have no end.
                let left = self
                    .widest_limit
                    .saturating_add(self.widest_limit / 32)
                    .saturating_sub(self.shared_held());
                own(buffer - buffer / 4).min(self.shared_room()).max(own(self.express_reserve()).min(left))
            }
            Lane::Bulk => self
                .bulk_room()
                .saturating_sub(self.deficit.of(stream.rank.level).min(buffer / 4))
                .min(self.stream_queue().saturating_sub(stream.buffer.queued())),
        }
    }

    fn bulk_room(&self) -> u64 {
        let own = (self.buffer() - self.express_reserve()).saturating_sub(self.held[Lane::Bulk as usize]);
        own.min(self.shared_room())
    }

    /// Express and bulk data share the send buffer, but neither can take the last of it from the other.
    fn shared_room(&self) -> u64 {
        self.buffer().saturating_sub(self.shared_held())
    }

    fn shared_held(&self) -> u64 {
        self.held[Lane::Express as usize] + self.held[Lane::Bulk as usize]
    }

    /// Express data has this much even while bulk data overfills a buffer that has just shrunk.
    fn express_reserve(&self) -> u64 {
        self.buffer() / 32
    }

    fn unused(&self) -> u64 {
        self.max_data.saturating_sub(self.written)
    }

    fn credit(&self, stream: &SendStream) -> u64 {
        let left = |reserve: u64| self.unused().saturating_sub(reserve);
        let reserve = match u64::from(stream.rank.quarters_to_leave) {
            4 => self.credit_reserve,
            // Awaited messages share what there is, or they would wait for credit that never comes back.
            quarters => self.credit_reserve.min(self.reserve_left + self.awaited) * quarters / 4,
        };
        let credit = match self.deficit.payment(stream.rank.level) {
            // Awaited messages have had as much of their reserve as they hold, and get it back as they are read.
            Some(debt) => {
                left(reserve.saturating_sub(self.awaited).max(reserve.min(self.credit_reserve / 4))).min(debt)
            }
            None => left(reserve),
        };
        credit.min(stream.limit - stream.buffer.written())
    }
}

/// `bytes`, if a stream of `rank` may take them from the credit that is kept for awaited messages.
fn awaited(rank: Rank, bytes: u64) -> u64 {
    if rank.lane != Lane::Control && rank.quarters_to_leave < 4 { bytes } else { 0 }
}

/// Whether others could be keeping a blocked writer waiting, and not just its own limit.
fn wants_shared_room(stream: &SendStream) -> bool {
    stream.buffer.written() < stream.limit
}

impl Streams {
    pub(crate) fn set_send_buffer(&mut self, bytes: u64) {
        self.writers.room_grew |= bytes > self.writers.buffer_limit;
        (self.writers.buffer_limit, self.writers.widest_limit) =
            (bytes, self.writers.widest_limit.max(bytes));
    }

    /// The buffer grows with the path.
    pub(crate) fn on_congestion_window(&mut self, bytes: u64) {
        self.writers.congestion_window = bytes;
    }

    pub(crate) fn on_max_data(&mut self, limit: u64) {
        let writers = &mut self.writers;
        writers.max_data = writers.max_data.max(limit);
        writers.reserve_left = writers.reserve_left.max(writers.unused()).min(writers.credit_reserve);
        writers.on_room();
    }

    /// Bytes kept until the peer acknowledges them.
    pub(crate) fn held(&self) -> u64 {
        self.writers.held.iter().sum()
    }

    /// How many bytes a write would take.
    pub(crate) fn room(&self, id: StreamId) -> u64 {
        let stream = self.table.send(id).filter(|stream| !self.is_early(id, stream));
        stream.map_or(0, |stream| self.writers.buffer_room(stream).min(self.writers.credit(stream)))
    }

    /// The blocked stream that is first in line, of those that have room again.
    #[inline]
    pub(super) fn poll_writable(&mut self) -> Option<StreamId> {
        let writers = &self.writers;
        if writers.woken.is_empty() && writers.room_grew && !writers.blocked.is_empty() {
            // Waking a writer for a few bytes of buffer would only cut its data into crumbs.
            let crumbs = writers.buffer().min(writers.stream_queue()) / 8;
            if writers.urgent_blocked || writers.bulk_room() > crumbs {
                self.wake(crumbs);
            }
        }
        let id = self.writers.woken.pop()?;
        self.table.send_mut(id).into_iter().for_each(|stream| stream.is_blocked = false);
        Some(id)
    }

    /// Moves the blocked streams that have room to `woken`: those that are owed some, and then the rest in their turns.
    fn wake(&mut self, crumbs: u64) {
        let mut blocked = std::mem::take(&mut self.writers.blocked);
        blocked.retain(|id| self.table.send(*id).is_some());
        let streams = || blocked.iter().filter_map(|id| Some((*id, self.table.send(*id)?)));
        let wanting = || streams().filter(|(_, stream)| wants_shared_room(stream));
        self.writers.deficit.set_blocked(wanting().map(|(_, stream)| stream.rank.level));
        self.writers.room_grew = false;
        self.writers.urgent_blocked = streams().any(|(_, stream)| stream.rank.lane != Lane::Bulk);

        let mut woken = Vec::new();
        while woken.is_empty()
            && let Some(payer) = self.writers.deficit.next_payer()
        {
            let owed = wanting().filter(|(id, stream)| {
                stream.rank.level > payer
                    && self.writers.has_room(stream, crumbs)
                    && !self.is_early(*id, stream)
            });
            woken.extend(owed);
            woken.sort_unstable_by_key(|(_, stream)| stream.served_at);
        }
        let is_owed = |stream: &SendStream| self.writers.deficit.payment(stream.rank.level).is_some();
        let mut rest: Vec<_> = streams()
            .filter(|(_, stream)| !is_owed(stream) && self.writers.has_room(stream, crumbs))
            .collect();
        // Writers take turns as streams do, or the first would have all of the peer's credit.
        rest.sort_unstable_by_key(|(id, stream)| {
            let Place { wave, order } = stream.writing_place.unwrap_or_else(|| stream.first_place());
            let has_begun_first_turn = stream.buffer.written() > 0 && stream.writing_place.is_none();
            (stream.rank.level, wave, !has_begun_first_turn, order, *id)
        });
        woken.extend(rest.into_iter().take_while(|(id, stream)| !self.is_early(*id, stream)));
        self.writers.woken = woken.iter().rev().map(|(id, _)| *id).collect();
        let mut sorted = self.writers.woken.clone();
        sorted.sort_unstable();
        blocked.retain(|id| sorted.binary_search(id).is_err());
        self.writers.blocked = blocked;
    }

    /// Whether a message must stay out of a crowded buffer, as its turn is far off. Otherwise the first to
    /// come would take the room of those that are to go first.
    fn is_early(&self, id: StreamId, stream: &SendStream) -> bool {
        let buffer = self.writers.buffer();
        if stream.rank.lane != Lane::Bulk || stream.buffer.written() > 0 || self.held() <= buffer - buffer / 4
        {
            return false;
        }
        if stream.first_place().order >= stream.turn_bytes() {
            // Long messages take turns, so its first is never far off. Kept out, it could time out unsent.
            return false;
        }
        let mut bytes = 0;
        self.schedule.queue.ahead_of(id, stream.rank.level, stream.first_place()).any(|other| {
            bytes += self.table.send(other).map_or(0, |other| other.buffer.queued());
            bytes >= self.writers.stream_queue()
        })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::config::Config;
    use crate::frame::StreamRange;
    use crate::scheduler::Class;
    use crate::stream_id::{Dir, Side};
    use crate::time::Time;
    use crate::transport_parameters::TransportParameters;

    const WINDOW: u64 = 256 * 1024;

    fn open(streams: &mut Streams, urgency: u8, size: u64) -> StreamId {
        let id = streams.open(Time::START, Dir::Uni).unwrap();
        let (urgency, size) = (Some(urgency), Some(size));
        streams.classify(id, Class::Message { urgency, incremental: false, size, in_burst: false });
        id
    }

    fn write(streams: &mut Streams, id: StreamId, bytes: u64) -> u64 {
        streams.write(id, &mut &mut [Bytes::from(vec![0; bytes as usize])][..]).unwrap_or(0) as u64
    }

    fn acknowledge(streams: &mut Streams, id: StreamId) {
        let buffer = &mut streams.table.send_mut(id).unwrap().buffer;
        buffer.sent = buffer.written();
        let (offset, len) = (0, buffer.sent as _);
        streams.on_acked(Time::START, StreamRange { stream: id, offset, len, fin: false });
    }

    #[test]
    fn each_message_of_a_series_ranks_as_a_lone_request_of_its_size_does() {
        let mut streams = Streams::new(Side::Server, &Config::server());
        streams.on_peer_parameters(&TransportParameters {
            initial_max_data: 1 << 30,
            initial_max_stream_data_uni: 1 << 30,
            initial_max_streams_uni: 100,
            ..TransportParameters::default()
        });
        let mut last_rank = |size, in_burst, bytes, count| {
            let id = streams.open(Time::START, Dir::Uni).unwrap();
            streams.classify(id, Class::Message { urgency: None, incremental: false, size, in_burst });
            let ranks = (0..count).map(|_| {
                write(&mut streams, id, bytes);
                let Rank { level, lane, care, .. } = streams.table.send(id).unwrap().rank;
                let buffer = &mut streams.table.send_mut(id).unwrap().buffer;
                let (first, end) = (buffer.sent, buffer.written());
                buffer.sent = end;
                for offset in (first..end).step_by(1000) {
                    let len = (end - offset).min(1000) as u16;
                    streams.on_acked(Time::START, StreamRange { stream: id, offset, len, fin: false });
                }
                (level, lane, care)
            });
            ranks.collect::<Vec<_>>().pop()
        };
        for (bytes, in_burst) in [(200, false), (200, true), (12_000, false), (12_000, true)] {
            assert_eq!(last_rank(None, in_burst, bytes, 1000), last_rank(Some(bytes), false, bytes, 1));
        }
        // A download's writer always has more, and a tile rests only after its head.
        assert_eq!(last_rank(None, false, 1 << 20, 10), last_rank(Some(1 << 30), false, 1 << 20, 10));
        assert_eq!(last_rank(None, true, 200, 2), last_rank(None, true, 200, 1));
    }

    #[test]
    fn urgent_messages_pass_unread_ones_although_their_credit_comes_before_their_acknowledgements() {
        let mut streams = Streams::new(Side::Server, &Config::server());
        streams.on_peer_parameters(&TransportParameters {
            initial_max_data: WINDOW,
            initial_max_stream_data_uni: WINDOW,
            initial_max_streams_uni: 100,
            ..TransportParameters::default()
        });
        let unread = [(); 8].map(|()| open(&mut streams, 5, WINDOW));
        for id in unread {
            write(&mut streams, id, 40_000);
            acknowledge(&mut streams, id);
        }

        let mut limit = WINDOW;
        for number in 0..20 {
            let (urgent, mut left) = (open(&mut streams, 0, 40_000), 40_000);
            while left > 0 {
                let mut written = write(&mut streams, urgent, left);
                if written == 0 {
                    acknowledge(&mut streams, urgent);
                    written = write(&mut streams, urgent, left);
                }
                assert!(written > 0, "message {number} has no credit, though all of it so far was read");
                (left, limit) = (left - written, limit + written);
                streams.on_max_data(limit);
                while let Some(id) = streams.poll_writable() {
                    if unread.contains(&id) {
                        write(&mut streams, id, 40_000);
                    }
                }
            }
            acknowledge(&mut streams, urgent);
        }
    }
}
