//! The sending half of one stream.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use noq_proto::SendStream;

use super::queue::{Place, Turn};
use super::waves::Seat;
use crate::quic::class::{Class, Rank};

/// The most that a stream sends before others of its level have a turn.
const TURN_BYTES: u64 = 64 * 1024;
const INCREMENTAL_TURN_BYTES: u64 = 16 * 1024;

/// Its offsets keep the order `acked <= sent <= fed <= written <= limit`.
#[derive(Debug)]
pub(super) struct Stream {
    pub(super) class: Class,
    pub(super) rank: Rank,
    pub(super) seat: Seat,
    /// It goes before the rest of its wave, whatever their lengths.
    pub(super) vanguard: bool,
    /// The peer has everything below this, so noq has let go of it.
    acked: u64,
    /// noq has put everything below this in a packet.
    pub(super) sent: u64,
    /// noq has been given everything below this.
    fed: u64,
    pub(super) written: u64,
    /// The length of the first write that was offered, which is a message's head.
    pub(super) head: u64,
    /// The peer's flow control limit.
    pub(super) limit: u64,
    /// The bytes from `acked` or a little before, up to `written`, each chunk with its offset.
    chunks: VecDeque<(u64, Bytes)>,
    /// Acknowledged ranges above `acked`, in order and apart.
    islands: Vec<Range<u64>>,
    /// Bytes that noq has yet to send, or to send again.
    pub(super) backlog: u64,
    /// Its place in line, while it has bytes that noq has not been given.
    pub(super) turn: Option<Turn>,
    pub(super) finished: bool,
    /// Repair is watching its frames, so noq's retransmissions of them need no copies of their own.
    pub(super) watched: bool,
}

impl Stream {
    pub(super) fn new(limit: u64) -> Self {
        Self {
            class: Class::DEFAULT,
            rank: Class::DEFAULT.rank(0, 0, 0),
            seat: Seat::default(),
            vanguard: false,
            acked: 0,
            sent: 0,
            fed: 0,
            written: 0,
            head: 0,
            limit,
            chunks: VecDeque::new(),
            islands: Vec::new(),
            backlog: 0,
            turn: None,
            finished: false,
            watched: false,
        }
    }

    /// Bytes kept in memory, here or in noq.
    pub(super) fn held(&self) -> u64 {
        self.written - self.acked
    }

    pub(super) fn queued(&self) -> u64 {
        self.written - self.fed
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
        let length = size.unwrap_or(self.queued()).min(self.turn_bytes());
        Place { wave: self.seat.wave, order: if self.vanguard { 0 } else { length } }
    }

    /// Moves up to `room` bytes from the front of `chunks` to the queue.
    pub(super) fn take(&mut self, chunks: &mut &mut [Bytes], room: u64) -> u64 {
        let mut taken = 0;
        while let Some(chunk) = chunks.first_mut() {
            let part = chunk.split_to(chunk.len().min((room - taken) as usize));
            if !part.is_empty() {
                let offset = self.written + taken;
                taken += part.len() as u64;
                self.chunks.push_back((offset, part));
            }
            if !chunk.is_empty() {
                break;
            }
            *chunks = &mut std::mem::take(chunks)[1..];
        }
        self.written += taken;
        taken
    }

    /// Gives noq up to `room` bytes from the queue, and the stream's end after the last.
    pub(super) fn feed(&mut self, mut to: SendStream<'_>, room: u64) -> u64 {
        // noq's own order matters when it holds retransmissions as well.
        let _ = to.set_priority(-i32::from(self.rank.level)).and_then(|()| to.set_incremental(false));
        let mut fed = 0;
        for part in self.slices(self.fed..self.fed + room) {
            let len = part.len();
            let taken = to.write_chunks(&mut &mut [part][..]).unwrap_or(0);
            fed += taken as u64;
            if taken < len {
                break;
            }
        }
        self.fed += fed;
        self.backlog += fed;
        if self.finished && self.queued() == 0 {
            // The only failure is a stream that the peer has stopped, which has an event of its own.
            let _ = to.finish();
        }
        fed
    }

    /// Returns how many bytes that releases.
    pub(super) fn on_acked(&mut self, range: Range<u64>) -> u64 {
        let before = self.acked;
        if range.start > self.acked {
            let first = self.islands.partition_point(|island| island.end < range.start);
            let last = self.islands.partition_point(|island| island.start <= range.end);
            let merged =
                self.islands.drain(first..last).fold(range, |a, b| a.start.min(b.start)..a.end.max(b.end));
            self.islands.insert(first, merged);
            return 0;
        }
        self.acked = self.acked.max(range.end);
        while self.islands.first().is_some_and(|island| island.start <= self.acked) {
            self.acked = self.acked.max(self.islands.remove(0).end);
        }
        while self.chunks.pop_front_if(|(offset, chunk)| *offset + chunk.len() as u64 <= self.acked).is_some()
        {
        }
        if self.chunks.is_empty() {
            // Control streams last as long as the connection, and are mostly idle.
            (self.chunks, self.islands) = Default::default();
        }
        self.acked - before
    }

    /// The bytes of `range` that are still kept, in order.
    pub(super) fn slices(&self, range: Range<u64>) -> impl Iterator<Item = Bytes> {
        let first = self.chunks.partition_point(|(offset, chunk)| offset + chunk.len() as u64 <= range.start);
        self.chunks.range(first..).take_while(move |(offset, _)| *offset < range.end).map(
            move |(offset, chunk)| {
                chunk.slice(
                    range.start.saturating_sub(*offset) as usize
                        ..chunk.len().min((range.end - offset) as usize),
                )
            },
        )
    }
}
