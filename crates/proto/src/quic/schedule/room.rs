//! How much of the send buffer and of the peer's credit each writer may take, and which to wake.

use noq_proto::StreamId;

use super::stream::Stream;
use super::{CONTROL_BUFFER_BYTES, STREAM_QUEUE_BYTES, Schedule};
use crate::quic::class::Lane;

impl Schedule {
    /// How many bytes a write would take.
    pub(in crate::quic) fn room(&self, id: StreamId) -> u64 {
        let stream = self.streams.get(&id).filter(|stream| !self.is_early(id, stream));
        stream.map_or(0, |stream| self.buffer_room(stream).min(self.credit(stream)))
    }

    /// The blocked stream that is first in line, of those that have room again.
    pub(in crate::quic) fn poll_writable(&mut self) -> Option<StreamId> {
        // Waking a writer for a few bytes of buffer would only cut its data into crumbs.
        let crumbs = self.send_buffer.min(STREAM_QUEUE_BYTES) / 8;
        if self.woken.is_empty() && self.room_grew && (self.urgent_blocked || self.bulk_room() > crumbs) {
            self.room_grew = false;
            self.wake(crumbs);
        }
        self.woken.pop()
    }

    /// Moves the blocked streams that have room to `woken`.
    fn wake(&mut self, crumbs: u64) {
        let blocked = self.blocked.iter().filter_map(|id| self.streams.get(id));
        let wanting =
            blocked.filter(|stream| stream.rank.lane == Lane::Bulk && stream.written < stream.limit);
        self.debt.set_blocked(wanting.map(|stream| stream.rank.level));
        let mut writable = Vec::new();
        self.urgent_blocked = false;
        for id in &self.blocked {
            let Some(stream) = self.streams.get(id) else { continue };
            let bulk = stream.rank.lane == Lane::Bulk;
            self.urgent_blocked |= !bulk;
            if self.buffer_room(stream) > if bulk { crumbs } else { 0 } && self.credit(stream) > 0 {
                writable.push((stream.rank.level, stream.written == 0, stream.first_place(), *id));
            }
        }
        writable.sort_unstable();
        let ids = writable.into_iter().map(|(.., id)| id);
        self.woken = ids.take_while(|id| !self.is_early(*id, &self.streams[id])).collect();
        self.woken.reverse();
        self.blocked.retain(|id| !self.woken.contains(id));
    }

    fn buffer_room(&self, stream: &Stream) -> u64 {
        let own = |limit: u64| limit.saturating_sub(self.held[stream.rank.lane as usize]);
        match stream.rank.lane {
            // A part for each, so that a peer which starves one control stream does not stop the others.
            Lane::Control => {
                own(CONTROL_BUFFER_BYTES).min((CONTROL_BUFFER_BYTES * 3 / 8).saturating_sub(stream.held()))
            }
            Lane::Express => own(self.send_buffer - self.send_buffer / 4)
                .min(self.shared_room())
                .max(own(self.express_reserve())),
            Lane::Bulk => self
                .bulk_room()
                .saturating_sub(self.debt.of(stream.rank.level).min(self.send_buffer / 4))
                .min(STREAM_QUEUE_BYTES.saturating_sub(stream.queued())),
        }
    }

    fn bulk_room(&self) -> u64 {
        let own = (self.send_buffer - self.express_reserve()).saturating_sub(self.held[Lane::Bulk as usize]);
        own.min(self.shared_room())
    }

    /// Express and bulk data share the send buffer, but neither can take the last of it from the other.
    fn shared_room(&self) -> u64 {
        self.send_buffer.saturating_sub(self.held[Lane::Express as usize] + self.held[Lane::Bulk as usize])
    }

    /// Whether a message must stay out of a crowded buffer, as its turn is far off. Otherwise the first to
    /// come would take the room of those that are to go first.
    fn is_early(&self, id: StreamId, stream: &Stream) -> bool {
        let crowded = self.held() > self.send_buffer - self.send_buffer / 4;
        if !crowded || stream.rank.lane != Lane::Bulk || stream.written > 0 {
            return false;
        }
        let mut bytes = 0;
        self.queue.ahead_of(id, stream.rank.level, stream.first_place()).any(|other| {
            bytes += self.streams[&other].queued();
            bytes >= STREAM_QUEUE_BYTES
        })
    }

    /// Express data has this much even while bulk data overfills a buffer that has just shrunk.
    pub(super) fn express_reserve(&self) -> u64 {
        self.send_buffer / 32
    }

    fn credit(&self, stream: &Stream) -> u64 {
        let quarters = u64::from(stream.rank.quarters_to_leave);
        let mut reserve = self.credit_reserve * quarters / 4;
        if quarters == 4 && stream.rank.lane == Lane::Bulk {
            reserve += self.debt.of(stream.rank.level).min(self.credit_reserve);
        }
        self.max_data.saturating_sub(self.written + reserve).min(stream.limit - stream.written)
    }
}
