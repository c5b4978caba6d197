//! Facts that a process need not ask its stores for again.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// Phones choose what the facts are about. One that has been dropped only costs the question once more.
const MAX_FACTS: usize = 4096;

pub(crate) struct Memo<T>(Mutex<BTreeSet<T>>);

impl<T: Ord> Memo<T> {
    pub(crate) fn contains(&self, fact: &T) -> bool {
        self.0.lock().contains(fact)
    }

    pub(crate) fn insert(&self, fact: T) {
        let mut facts = self.0.lock();
        if facts.len() == MAX_FACTS {
            facts.clear();
        }
        facts.insert(fact);
    }
}

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}
