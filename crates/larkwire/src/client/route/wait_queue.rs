//! Wakes the requests that wait for a link in the order in which they should be sent.
//!
//! After an outage a client can have seconds of downloads waiting, and an edge serves them in the order of their
//! streams. A turn is only the order of waking, so a request that nobody polls holds up no other.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use larkwire_h3::{Profile, Urgency};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::client) struct Rank {
    pub(in crate::client) class: Class,
    /// When the request was accepted.
    pub(in crate::client) since: Instant,
}

/// In the order in which they leave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::client) enum Class {
    /// A write, or a read that the app calls interactive.
    Urgent,
    Read,
    Bulk,
}

/// The order within a class.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    AsAsked,
    /// After a tunnel, the map has moved on from the oldest tiles.
    NewestReadsFirst,
}

impl Class {
    pub(in crate::client) fn of(profile: Profile) -> Self {
        match profile.urgency {
            _ if profile.can_wait() => Self::Bulk,
            Urgency::SeemsInteractive | Urgency::SeemsBulk if profile.is_read() => Self::Read,
            _ => Self::Urgent,
        }
    }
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

    pub(super) fn call_all(&self, order: Order) {
        let mut places = Vec::from_iter(std::mem::take(&mut self.0.lock().places));
        if order == Order::NewestReadsFirst {
            let age = |rank: &Rank| (rank.class != Class::Urgent).then_some(Reverse(rank.since));
            places.sort_by_key(|((rank, _), _)| (rank.class, age(rank)));
        }
        places.into_iter().for_each(|(_, call)| _ = call.send(()));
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
