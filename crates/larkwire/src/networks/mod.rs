//! The networks that an app has handed its client, and the meter of those that cost money.

mod device;
mod sockets;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

pub use self::device::{DeviceNetwork, Metering};
pub(crate) use self::sockets::Sockets;

/// Bulk data leaves this part of the cap, one in so many, for the times when the other network fails.
const RESERVE_PART: u64 = 4;

/// What all of a client's connections share.
#[derive(Default)]
pub(crate) struct Networks {
    offer: Mutex<Offer>,
    /// Counts the times that what is [`usable`](Self::usable), or for what, may have changed.
    version: AtomicU64,
}

#[derive(Default)]
struct Offer {
    /// The preferred one first.
    networks: Vec<DeviceNetwork>,
    metered_bytes: u64,
    metered_cap: Option<u64>,
    /// The app allows bulk responses on both networks.
    bulk_on_both: bool,
    /// The connections' tasks. The meter runs under a connection's lock, so waking them must take none.
    followers: Vec<Weak<AtomicWaker>>,
}

/// What a new list means for connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    None,
    /// A network that they could use is left.
    Partial,
    Complete,
}

impl Networks {
    pub(crate) fn set(&self, networks: impl IntoIterator<Item = DeviceNetwork>) -> Change {
        let mut distinct: Vec<DeviceNetwork> = Vec::new();
        for network in networks {
            if !distinct.iter().any(|earlier| earlier.name == network.name) {
                distinct.push(network);
            }
        }
        // The old ones are dropped outside the lock, since that may call into the app.
        self.change(|offer| std::mem::swap(&mut offer.networks, &mut distinct))
    }

    pub(crate) fn set_metered_cap(&self, bytes: Option<u64>) -> Change {
        self.change(|offer| offer.metered_cap = bytes)
    }

    pub(crate) fn set_bulk_on_both(&self, is_allowed: bool) {
        self.change(|offer| offer.bulk_on_both = is_allowed);
    }

    /// Whether connections are to ask for bulk responses on both networks now.
    pub(crate) fn wants_bulk_on_both(&self) -> bool {
        let offer = self.offer.lock();
        let is_free = offer.networks.iter().take(2).all(|network| network.metering == Metering::Unmetered);
        offer.bulk_on_both && (is_free || !offer.is_into_reserve())
    }

    pub(crate) fn metered_bytes(&self) -> u64 {
        self.offer.lock().metered_bytes
    }

    /// Those that connections may use now, the preferred one first. With none, the system chooses.
    pub(crate) fn usable(&self) -> Vec<DeviceNetwork> {
        self.offer.lock().usable()
    }

    pub(crate) fn version(&self) -> u64 {
        self.version.load(Acquire)
    }

    /// What is woken whenever the version changes, for as long as it is kept.
    pub(crate) fn follow(&self) -> Arc<AtomicWaker> {
        let waker = Arc::default();
        let followers = &mut self.offer.lock().followers;
        followers.retain(|follower| follower.strong_count() > 0);
        followers.push(Arc::downgrade(&waker));
        waker
    }

    fn on_metered(&self, bytes: usize) {
        let mut offer = self.offer.lock();
        let before = (offer.is_into_reserve(), offer.is_spent());
        offer.metered_bytes += bytes as u64;
        if (offer.is_into_reserve(), offer.is_spent()) != before {
            self.announce(&offer);
        }
    }

    fn change(&self, edit: impl FnOnce(&mut Offer)) -> Change {
        let mut offer = self.offer.lock();
        let terms =
            |offer: &Offer| Vec::from_iter(offer.usable().into_iter().map(|it| (it.name, it.metering)));
        let old = terms(&offer);
        edit(&mut offer);
        let new = terms(&offer);
        // Even the same list is news to a connection that has had no socket from one of its networks.
        self.announce(&offer);
        if old == new {
            return Change::None;
        }
        let is_any_left = old.iter().any(|(name, _)| new.iter().any(|(kept, _)| kept == name));
        if is_any_left || old.is_empty() { Change::Partial } else { Change::Complete }
    }

    fn announce(&self, offer: &Offer) {
        self.version.fetch_add(1, Release);
        for waker in offer.followers.iter().filter_map(Weak::upgrade) {
            waker.wake();
        }
    }
}

impl Offer {
    fn is_spent(&self) -> bool {
        self.metered_cap.is_some_and(|cap| self.metered_bytes >= cap)
    }

    fn is_into_reserve(&self) -> bool {
        self.metered_cap.is_some_and(|cap| self.metered_bytes >= cap - cap / RESERVE_PART)
    }

    /// The cap never cuts the client off: with no unmetered network, the preferred one stays.
    fn usable(&self) -> Vec<DeviceNetwork> {
        let is_allowed =
            |network: &&DeviceNetwork| network.metering == Metering::Unmetered || !self.is_spent();
        let allowed = Vec::from_iter(self.networks.iter().filter(is_allowed).cloned());
        if allowed.is_empty() { Vec::from_iter(self.networks.first().cloned()) } else { allowed }
    }
}

impl std::fmt::Debug for Networks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.usable()).finish()
    }
}
