//! Tells an event that the app has had from a new one. IDs are opaque, so nothing is inferred from their order.
//!
//! A stream can begin with a *replay* of what earlier ones gave, in the same order. That ends at its first new event, and
//! nothing later is a repeat. Within it an event matches one that was given if both have an ID of their own, and
//!
//! - their IDs, types and data are equal, or
//! - their IDs are, and the old stream gave it after the new one was asked for, so that it is due again.
//!
//! An ID alone proves nothing else, since some backends count from 1 on each stream, or give a batch one ID.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use super::parser::Block;
use crate::safeguard::Safeguard;

/// How many events are remembered.
pub(super) const MEMORY: usize = 4096;

#[derive(Default)]
pub(super) struct Repeats {
    hasher: RandomState,
    /// The oldest is first.
    given: VecDeque<Given>,
    /// How many of them have come since the next stream was asked for, if one has been.
    since_asked: Option<usize>,
    /// `None` once the present stream has brought a new event. Until then `given` does not change.
    replay: Option<Replay>,
}

/// An event, by keyed hashes.
#[derive(Clone, Copy, PartialEq)]
struct Given {
    id: u64,
    /// `None` for an ID with no data.
    whole: Option<u64>,
}

/// Places in [`Repeats::given`].
struct Replay {
    /// It has passed all before this one.
    reached: usize,
    /// The stream was asked for just before this one.
    asked: usize,
}

impl Repeats {
    /// A stream has been asked for, from the last ID given.
    pub(super) fn on_asked(&mut self) {
        self.since_asked = Some(0);
    }

    /// That stream has not opened.
    pub(super) fn on_not_opened(&mut self) {
        self.since_asked = None;
    }

    /// That stream is now the one being read.
    pub(super) fn on_opened(&mut self) {
        let due_again = self.since_asked.take().expect("a stream is asked for before it opens");
        self.replay = Some(Replay { reached: 0, asked: self.given.len() - due_again });
    }

    /// Whether the old stream is so far ahead that it has to wait for the next.
    pub(super) fn is_full(&self) -> bool {
        self.since_asked.is_some_and(|count| count >= MEMORY)
    }

    /// Whether `block` is new. If so it counts as given.
    pub(super) fn admit(&mut self, block: &Block) -> bool {
        let Some(id) = block.id.as_ref().filter(|id| !id.is_empty()) else { return true };
        let whole = block.data.is_some().then(|| self.hasher.hash_one(block));
        let block = Given { id: self.hasher.hash_one(id), whole };
        if let Some(replay) = &mut self.replay
            && Safeguard::DroppedRepeats.holds()
        {
            // A bare ID only marks a place, which may be the one that the stream was asked to begin at.
            if block.whole.is_none() {
                return !self.given.iter().any(|given| given.id == block.id);
            }
            if let Some(place) = replay.find(&self.given, block) {
                replay.reached = place + 1;
                return false;
            }
        }
        self.replay = None;
        if let Some(count) = &mut self.since_asked {
            *count += 1;
        }
        self.given.push_back(block);
        let kept = MEMORY.max(self.since_asked.unwrap_or(0));
        self.given.drain(..self.given.len().saturating_sub(kept));
        true
    }
}

impl Replay {
    /// Of several matches it takes the nearest to where the stream was asked to begin, which drops the fewest.
    fn find(&self, given: &VecDeque<Given>, event: Given) -> Option<usize> {
        let mut due_again = self.reached.max(self.asked)..given.len();
        let is_same = |place: &usize| given[*place] == event;
        let same = due_again.clone().find(is_same).or_else(|| (self.reached..self.asked).rfind(is_same));
        same.or_else(|| due_again.find(|place| given[*place].id == event.id && given[*place].whole.is_some()))
    }
}
