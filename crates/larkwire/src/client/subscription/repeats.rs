//! Tells an event that the app has had from a new one. IDs are opaque, so nothing is inferred from their order.
//!
//! Only an event with an ID of its own can be a repeat, and that takes one of two proofs:
//!
//! - It begins a new stream, and the old one gave its ID after the new one was asked for.
//! - Its ID, type and data are all those of a recent event.
//!
//! An ID alone proves nothing else, since some backends count from 1 on each stream, or give a batch one ID.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};

use super::parser::Block;

/// How many events are remembered.
pub(super) const MEMORY: usize = 4096;

/// Events are known by keyed hashes of 64 bits, so two that differ match about once in 2^52 events.
#[derive(Default)]
pub(super) struct Repeats {
    hasher: RandomState,
    /// The oldest is first.
    recent: VecDeque<u64>,
    is_recent: HashSet<u64>,
    /// The IDs that have been given since the next stream was asked for, if one has been.
    given_meanwhile: Option<VecDeque<u64>>,
    /// Those that the present stream is about to bring again.
    due_again: VecDeque<u64>,
}

impl Repeats {
    /// A stream has been asked for, from the last ID given.
    pub(super) fn on_asked(&mut self) {
        self.given_meanwhile = Some(VecDeque::new());
    }

    /// That stream has not opened.
    pub(super) fn on_not_opened(&mut self) {
        self.given_meanwhile = None;
    }

    /// That stream is now the one being read.
    pub(super) fn on_opened(&mut self) {
        self.due_again = self.given_meanwhile.take().expect("a stream is asked for before it opens");
    }

    /// Whether the old stream is so far ahead that it has to wait for the next.
    pub(super) fn is_full(&self) -> bool {
        self.given_meanwhile.as_ref().is_some_and(|given| given.len() >= MEMORY)
    }

    /// Whether `block` is new. If so it counts as given.
    pub(super) fn admit(&mut self, block: &Block) -> bool {
        let Some(id) = block.id.as_ref().filter(|id| !id.is_empty()) else { return true };
        let id = self.hasher.hash_one(id);
        if let Some(place) = self.due_again.iter().position(|due| *due == id) {
            self.due_again.drain(..=place);
            return false;
        }
        // A bare ID only marks a place, and the stream has yet to reach ours.
        if block.data.is_none() && !self.due_again.is_empty() {
            return false;
        }
        let whole = self.hasher.hash_one(block);
        if !self.is_recent.insert(whole) {
            return false;
        }
        self.due_again = VecDeque::new();
        if self.recent.len() == MEMORY {
            self.recent.pop_front().inspect(|oldest| _ = self.is_recent.remove(oldest));
        }
        self.recent.push_back(whole);
        if let Some(given) = &mut self.given_meanwhile {
            given.push_back(id);
        }
        true
    }
}
