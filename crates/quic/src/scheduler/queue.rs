//! The order in which streams with data are served.

use std::collections::VecDeque;

use crate::stream_id::StreamId;

/// While less urgent streams wait, they get one byte for each this many that go to more urgent ones.
pub(crate) const URGENT_SHARE: u64 = 3;

/// Streams by level, and within a level in the order of their requests (RFC 9218 section 10), except that
/// within a [wave](super::waves) the shortest goes first. That finishes more messages sooner, and leaves few
/// in the last round trip, where a loss costs most.
///
/// A message that slips by a packet is not overtaken by the whole of the next burst, and nothing starves: a
/// later wave never passes an earlier one, and lower levels get a quarter of the link however much is
/// waiting above them.
#[derive(Debug, Default)]
pub(crate) struct Queue {
    /// In order. Most streams join at the back and leave from the front.
    waiting: VecDeque<Entry>,
    /// The latest wave that has been queued.
    last_wave: u64,
    turns_taken: u64,
    /// Bytes served since a lower level began to wait, less [`URGENT_SHARE`] times what those have had.
    overtaken: u64,
    /// The level that last had a portion of that share.
    last_owed: u8,
}

type Entry = (u8, Place, StreamId);

/// Orders the streams of one level.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub(crate) wave: u64,
    /// The message's length, or for a stream that has had a turn, when that ended.
    pub(crate) order: u64,
}

impl Place {
    /// Before all new data, as waves count from 1.
    pub(crate) const RETRANSMISSION: Self = Self { wave: 0, order: 0 };

    /// The back of `wave`, for a stream whose turn ended at `count`.
    pub(crate) fn after_turn(wave: u64, count: u64) -> Self {
        Self { wave, order: u64::from(u32::MAX) + count }
    }
}

/// A place in the queue.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Turn {
    level: u8,
    place: Place,
    /// What the stream may send before it goes to the back.
    pub(crate) bytes: u64,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Next {
    pub(crate) id: StreamId,
    /// It goes ahead of more urgent streams, for its level's share.
    pub(crate) owed: bool,
    pub(crate) is_retransmission: bool,
}

impl Next {
    fn new(&(_, place, id): &Entry, owed: bool) -> Self {
        Self { id, owed, is_retransmission: place == Place::RETRANSMISSION }
    }
}

impl Queue {
    pub(crate) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn streams(&self) -> Vec<StreamId> {
        self.waiting.iter().map(|(.., id)| *id).collect()
    }

    /// The streams that wait with new data, the last first.
    pub(crate) fn with_new_data(&self) -> impl Iterator<Item = StreamId> {
        self.waiting.iter().rev().filter(|(_, place, _)| *place != Place::RETRANSMISSION).map(|(.., id)| *id)
    }

    /// Queues a stream to send `bytes`. With no `place` it has had a turn, and goes to the back.
    pub(crate) fn push(&mut self, id: StreamId, level: u8, place: Option<Place>, bytes: u64) -> Turn {
        self.turns_taken += 1;
        let place = place.unwrap_or(Place::after_turn(self.last_wave, self.turns_taken));
        self.last_wave = self.last_wave.max(place.wave);
        let turn = Turn { level, place, bytes };
        let entry = (level, place, id);
        self.waiting.insert(self.position(entry), entry);
        turn
    }

    pub(crate) fn remove(&mut self, id: StreamId, turn: Turn) {
        self.waiting.remove(self.position((turn.level, turn.place, id)));
    }

    /// The streams of `level` whose new data would go before one at `place`, the first of them first.
    pub(crate) fn ahead_of(&self, id: StreamId, level: u8, place: Place) -> impl Iterator<Item = StreamId> {
        let first = self.position((level, Place { wave: 1, order: 0 }, StreamId(0)));
        self.waiting.range(first..self.position((level, place, id))).map(|(.., id)| *id)
    }

    /// The earliest wave in which a message of the least urgent level waits for its first turn.
    pub(crate) fn oldest_wave(&self) -> Option<u64> {
        let (level, ..) = *self.waiting.back()?;
        let (_, place, _) =
            self.waiting.get(self.position((level, Place { wave: 1, order: 0 }, StreamId(0))))?;
        (place.order <= u64::from(u32::MAX)).then_some(place.wave)
    }

    /// The stream to serve. Lower levels take their share in turn, in portions of `portion` bytes.
    pub(crate) fn next(&self, portion: u64) -> Option<Next> {
        let first @ &(level, ..) = self.waiting.front()?;
        if self.overtaken >= URGENT_SHARE * portion
            && level > 0
            && let Some(head) =
                self.first_below(self.last_owed.max(level)).or_else(|| self.first_below(level))
        {
            return Some(Next::new(head, true));
        }
        Some(Next::new(first, false))
    }

    pub(crate) fn on_served(&mut self, level: u8, bytes: u64, owed: bool) {
        if owed {
            self.last_owed = level;
        }
        self.overtaken = match self.waiting.back() {
            _ if owed => self.overtaken.saturating_sub(URGENT_SHARE * bytes),
            Some(last) if last.0 > level => self.overtaken + bytes,
            _ => 0,
        };
    }

    /// Gives back the room that a burst took.
    pub(crate) fn shrink(&mut self) {
        self.waiting.shrink_to(4);
    }

    pub(crate) fn rest(&mut self) {
        self.waiting.shrink_to_fit();
    }

    fn first_below(&self, level: u8) -> Option<&Entry> {
        self.waiting.get(self.position(start_of(level + 1)))
    }

    /// Where `entry` is, or belongs.
    fn position(&self, entry: Entry) -> usize {
        match self.waiting.front() {
            Some(first) if *first < entry => self.waiting.partition_point(|other| *other < entry),
            _ => 0,
        }
    }
}

fn start_of(level: u8) -> Entry {
    (level, Place::default(), StreamId(0))
}
