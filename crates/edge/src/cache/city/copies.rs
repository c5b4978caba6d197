//! Which of its neighbours' tiles an edge keeps: those that are asked for twice in a short while, in a tenth of its memory.
//!
//! Every edge of the city has the same copies, so more would take the place of tiles that nobody else has.

use std::collections::VecDeque;

use crate::cache::key::stable_hash;

const SHARE: usize = 10;
/// Sizes only the memory of what was asked for lately.
const USUAL_BYTES: usize = 16 << 10;

pub(super) struct Copies<T> {
    /// The hashes of the tiles that were borrowed lately. A later one takes an earlier one's place.
    borrowed: Vec<u64>,
    places: usize,
    /// From the oldest, each with its bytes.
    kept: VecDeque<(T, usize)>,
    bytes: usize,
    most_bytes: usize,
}

impl<T> Copies<T> {
    pub(super) fn new(cache_budget: usize) -> Self {
        let most_bytes = cache_budget / SHARE;
        let places = (most_bytes / USUAL_BYTES).clamp(64, 1 << 20);
        Self { borrowed: Vec::new(), places, kept: VecDeque::new(), bytes: 0, most_bytes }
    }

    /// Notes that a tile has been borrowed, and says whether it was a moment ago too.
    pub(super) fn is_hot(&mut self, resource: &[u8]) -> bool {
        self.borrowed.resize(self.places, 0);
        let hash = stable_hash(resource);
        std::mem::replace(&mut self.borrowed[hash as usize % self.places], hash) == hash
    }

    /// Gives the copies that must make way. One that is still hot is soon kept again.
    pub(super) fn keep(&mut self, copy: T, bytes: usize) -> Vec<T> {
        self.kept.push_back((copy, bytes));
        self.bytes += bytes;
        let mut oldest = Vec::new();
        while self.bytes > self.most_bytes {
            let (copy, bytes) = self.kept.pop_front().expect("some copy has those bytes");
            self.bytes -= bytes;
            oldest.push(copy);
        }
        oldest
    }
}
