//! The order in which streams with data are served.

use std::collections::BTreeSet;

use noq_proto::StreamId;

/// While less urgent streams wait, they get one byte for each this many that go to more urgent ones.
const URGENT_SHARE: u64 = 3;

/// Streams by level, and within a level the shortest first, which finishes the most messages soonest.
///
/// Nothing starves. Within a level, a stream lets only a few times its own length pass before it. Lower
/// levels get a quarter of the link however much is waiting above them.
#[derive(Debug, Default)]
pub(super) struct Queue {
    waiting: BTreeSet<(u8, u64, StreamId)>,
    /// Bytes served so far.
    clock: u64,
    /// Bytes served since a lower level began to wait, less [`URGENT_SHARE`] times what those have had.
    overtaken: u64,
}

/// A place in the queue.
#[derive(Debug, Clone, Copy)]
pub(super) struct Turn {
    level: u8,
    due: u64,
    /// What the stream may send before it goes to the back.
    pub(super) bytes: u64,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Next {
    pub(super) id: StreamId,
    /// It goes ahead of more urgent streams, for its level's share.
    pub(super) owed: bool,
}

impl Queue {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Queues a stream to send `bytes`, as part of a message of which `length` counts against it.
    pub(super) fn push(&mut self, id: StreamId, level: u8, length: u64, bytes: u64) -> Turn {
        let turn = Turn { level, due: self.clock + 4_u64 * length, bytes };
        self.waiting.insert((level, turn.due, id));
        turn
    }

    pub(super) fn remove(&mut self, id: StreamId, turn: Turn) {
        self.waiting.remove(&(turn.level, turn.due, id));
    }

    /// The stream to serve. Lower levels take their share in portions of `portion` bytes.
    pub(super) fn next(&self, portion: u64) -> Option<Next> {
        let &(level, _, id) = self.waiting.first()?;
        if self.overtaken >= URGENT_SHARE * portion && level > 0 {
            let heads = std::iter::successors(self.first_below(level), |head| self.first_below(head.0));
            if let Some(&(_, _, id)) = heads.min_by_key(|head| head.1) {
                return Some(Next { id, owed: true });
            }
        }
        Some(Next { id, owed: false })
    }

    pub(super) fn on_served(&mut self, level: u8, bytes: u64, owed: bool) {
        self.clock += bytes;
        self.overtaken = match self.waiting.last() {
            _ if owed => self.overtaken.saturating_sub(URGENT_SHARE * bytes),
            Some(last) if last.0 > level => self.overtaken + bytes,
            _ => 0,
        };
    }

    fn first_below(&self, level: u8) -> Option<&(u8, u64, StreamId)> {
        self.waiting.range((level + 1, 0, StreamId::from(noq_proto::VarInt::from_u32(0)))..).next()
    }
}
