//! Wakes the requests that wait for a link in the order in which they should be sent.
//!
//! After an outage a client can have seconds of downloads waiting, and an edge serves them in the order of their
//! streams. A turn is only the order of waking, so a request that nobody polls holds up no other.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Interactive requests come before bulk ones, and then the oldest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub(super) is_bulk: bool,
    /// When the request was accepted.
    pub(super) since: Instant,
}

#[derive(Default)]
pub(super) struct WaitQueue(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    places: BTreeMap<Key, oneshot::Sender<()>>,
    joined: u64,
}

type Key = (Rank, u64);

/// Dropping it leaves the queue.
pub(super) struct Place<'a> {
    queue: &'a WaitQueue,
    key: Key,
    called: oneshot::Receiver<()>,
}

impl WaitQueue {
    pub(super) fn join(&self, rank: Rank) -> Place<'_> {
        let (call, called) = oneshot::channel();
        let mut waiting = self.0.lock();
        waiting.joined += 1;
        let key = (rank, waiting.joined);
        waiting.places.insert(key, call);
        Place { queue: self, key, called }
    }

    pub(super) fn call_all(&self) {
        let places = std::mem::take(&mut self.0.lock().places);
        places.into_values().for_each(|call| _ = call.send(()));
    }
}

impl Place<'_> {
    pub(super) async fn called(mut self) {
        _ = (&mut self.called).await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.queue.0.lock().places.remove(&self.key);
    }
}
