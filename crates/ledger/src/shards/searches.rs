//! The searches of crowded keys that a process's lookups share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::key::KeyId;
use crate::seal::Lock;

/// How many searches may read at once. Their pages share batches with all other payments.
const TURNS: usize = 4;

/// One process's searches.
pub(crate) struct Searches {
    pub(crate) turns: Semaphore,
    /// Those that have not begun.
    waiting: Mutex<BTreeMap<Subject, Weak<Search>>>,
}

/// A shard, and the first address of a text.
pub(crate) type Subject = (usize, KeyId);

pub(crate) struct Search {
    /// The earliest stamp of the lookups that share it.
    pub(crate) since: AtomicI64,
    pub(crate) found: OnceCell<Vec<Candidate>>,
}

pub(crate) struct Candidate {
    pub(crate) id: KeyId,
    pub(crate) latest_stamp: i64,
    pub(crate) lock: Lock,
}

impl Searches {
    pub(crate) fn join(&self, subject: Subject, stamp: i64) -> Arc<Search> {
        let mut waiting = self.waiting.lock();
        if let Some(search) = waiting.get(&subject).and_then(Weak::upgrade) {
            search.since.fetch_min(stamp, Ordering::SeqCst);
            return search;
        }
        let search = Arc::new(Search { since: stamp.into(), found: OnceCell::new() });
        waiting.insert(subject, Arc::downgrade(&search));
        search
    }

    /// Lets no more lookups join `search`, and gives the earliest stamp of those that have.
    pub(crate) fn begin(&self, search: &Arc<Search>) -> i64 {
        self.waiting
            .lock()
            .retain(|_, other| other.upgrade().is_some_and(|other| !Arc::ptr_eq(&other, search)));
        search.since.load(Ordering::SeqCst)
    }
}

impl Default for Searches {
    fn default() -> Self {
        Self { turns: Semaphore::new(TURNS), waiting: Mutex::default() }
    }
}
