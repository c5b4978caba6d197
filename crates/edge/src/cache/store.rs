//! The responses that all workers share, and the fetches that may add to them.
//!
//! A hit takes only the read lock of one shard. Every change is made under the lock of the fetches, so none that began before
//! a purge or a write can store what it brings afterwards.

use std::collections::{BTreeSet, HashMap};
use std::hash::RandomState;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::entry::Entry;
use super::key::{Key, Scope, Vary};
use super::record::{Removal, Removed};
use super::room::Room;
use crate::head::Head;

/// The longest body that is stored, unless the budget is small.
const MOST_BODY_BYTES: usize = 16 << 20;
/// A shard evicts by itself, so it must be much larger than any body.
const LEAST_SHARD_BYTES: usize = 128 << 20;
const MOST_SHARDS: usize = 64;
/// What the tables take for each slot, and each name in a [`Vary`], rounded up.
const SLOT_BYTES: usize = 256;
const NAME_BYTES: usize = 64;

pub(super) struct Store {
    slots: Cache<Key, Slot, Scales, RandomState>,
    fetches: Mutex<Fetches>,
    room: Arc<Room>,
    watcher: OnceLock<Watcher>,
}

pub(super) type Watcher = Box<dyn Fn(Removal) -> Option<JoinHandle<()>> + Send + Sync>;

#[derive(Clone)]
enum Slot {
    Response(Arc<Entry>),
    /// The responses are under their variants' keys.
    Varies(Arc<Vary>),
    Unshared,
}

/// What is known under a request's key.
pub(super) enum Found {
    Nothing,
    /// It may be stale.
    Response(Arc<Entry>),
    /// The last response could not be stored, so the next is not worth waiting for.
    Unshared,
}

#[derive(Default)]
struct Fetches {
    by_resource: HashMap<Key, Round>,
    /// Every pool that has been fetched from. A route may have several, and a reload may bring an old one back.
    pools: BTreeSet<Vec<u8>>,
    last_id: u64,
}

/// The fetches of one resource that are under way, and began since it was last removed.
struct Round {
    id: u64,
    tickets: usize,
    /// Those that others may wait for.
    led: HashMap<Key, watch::Sender<()>>,
}

/// The right to store what one fetch brings. Dropping it wakes those who wait.
pub(super) struct Ticket {
    store: Arc<Store>,
    key: Key,
    resource: Key,
    round: u64,
    end: watch::Sender<()>,
}

/// Says that a fetch is still wanted.
pub(super) struct Interest(watch::Receiver<()>);

pub(super) enum Turn {
    Lead(Ticket),
    Wait(Interest),
}

impl Store {
    pub(super) fn new(budget: usize) -> Arc<Self> {
        // The rest is for bodies that are arriving, or that were evicted while a client was reading them.
        let stored_bytes = budget - budget / 8;
        let mut options = OptionsBuilder::new();
        options.weight_capacity(stored_bytes as u64);
        // This sizes only the memory of what was evicted lately.
        options.estimated_items_capacity((stored_bytes / (16 << 10)).clamp(64, 1 << 24));
        options.shards(1 << (budget / LEAST_SHARD_BYTES).clamp(1, MOST_SHARDS).ilog2());
        options.hot_allocation(0.9);
        let options = options.build().expect("both capacities are given");
        Arc::new(Self {
            slots: Cache::with_options(options, Scales, RandomState::new(), DefaultLifecycle::default()),
            fetches: Mutex::default(),
            room: Room::new(budget),
            watcher: OnceLock::new(),
        })
    }

    pub(super) fn room(&self) -> &Arc<Room> {
        &self.room
    }

    pub(super) fn most_body_bytes(&self) -> usize {
        MOST_BODY_BYTES.min(self.room.budget() / 16)
    }

    /// How many requests lead a fetch that others may join, or have joined one.
    pub(super) fn waiting(&self) -> usize {
        let fetches = self.fetches.lock();
        fetches
            .by_resource
            .values()
            .flat_map(|round| round.led.values())
            .map(watch::Sender::receiver_count)
            .sum()
    }

    pub(super) fn find(&self, head: &Head, pool: &str) -> (Key, Found) {
        let mut key = Key::new(head, pool);
        loop {
            match self.slots.get(&key) {
                Some(Slot::Varies(vary)) => key = key.variant(&vary, head),
                Some(Slot::Response(entry)) => return (key, Found::Response(entry)),
                Some(Slot::Unshared) => return (key, Found::Unshared),
                None => return (key, Found::Nothing),
            }
        }
    }

    /// Joins the fetch for `key`, or begins one that others may join.
    pub(super) fn join(self: &Arc<Self>, key: &Key) -> Turn {
        let resource = key.resource();
        let mut fetches = self.fetches.lock();
        let round = fetches.round(&resource);
        if let Some(end) = round.led.get(key) {
            return Turn::Wait(Interest(end.subscribe()));
        }
        let ticket = self.ticket(round, key, resource);
        round.led.insert(key.clone(), ticket.end.clone());
        Turn::Lead(ticket)
    }

    /// Begins a fetch that no other request waits for.
    pub(super) fn begin_alone(self: &Arc<Self>, key: &Key) -> Ticket {
        let resource = key.resource();
        self.ticket(self.fetches.lock().round(&resource), key, resource)
    }

    /// Removes every variant of a resource, from every pool.
    pub(super) fn invalidate(&self, resource: &Key) {
        let fetches = &mut *self.fetches.lock();
        for pool in &fetches.pools {
            let key = resource.in_pool(pool);
            fetches.by_resource.remove(&key);
            self.slots.remove(&key);
        }
    }

    /// Returns how many responses it removed. It reads every key, and holds no lock for long.
    pub(super) fn purge(&self, scope: &Scope) -> usize {
        self.fetches.lock().by_resource.retain(|key, _| !key.is_in(scope));
        let in_scope = self.slots.iter().filter(|(key, _)| key.is_in(scope));
        in_scope.filter(|(key, _)| matches!(self.slots.remove(key), Some((_, Slot::Response(_))))).count()
    }

    pub(super) fn watch(&self, watcher: Watcher) {
        let is_first = self.watcher.set(watcher).is_ok();
        debug_assert!(is_first);
    }

    pub(super) fn report(&self, removed: Removed, host: Option<String>) -> Option<JoinHandle<()>> {
        self.watcher.get()?(Removal { removed: Some(removed), host })
    }

    /// All that a request could find. The variants of a resource that was removed stay in their slots, and are left out.
    pub(super) fn responses(&self) -> impl Iterator<Item = (Key, Arc<Entry>)> {
        self.slots.iter().filter_map(|(key, slot)| {
            let Slot::Response(entry) = slot else { return None };
            let is_reachable = match self.slots.peek(&key.resource())? {
                Slot::Varies(vary) => key.resource().with_choice(&vary, key.parts().1) == key,
                _ => key.resource() == key,
            };
            is_reachable.then_some((key, entry))
        })
    }

    /// Stores one of another edge's [responses](Self::responses).
    pub(super) fn adopt(&self, resource: Key, choice: &[u8], entry: Arc<Entry>) {
        let mut fetches = self.fetches.lock();
        fetches.note_pool(&resource);
        self.insert(&mut fetches, resource, entry, |key, vary| key.with_choice(vary, choice));
    }

    fn insert(
        &self,
        fetches: &mut Fetches,
        mut key: Key,
        entry: Arc<Entry>,
        variant: impl FnOnce(Key, &Vary) -> Key,
    ) {
        let names = entry.policy().vary();
        if !names.is_empty() {
            let vary = match self.slots.peek(&key) {
                Some(Slot::Varies(vary)) if vary.names == names => vary,
                _ => {
                    let vary = Arc::new(Vary { id: fetches.new_id(), names: names.to_vec() });
                    self.slots.insert(key.clone(), Slot::Varies(vary.clone()));
                    vary
                }
            };
            key = variant(key, &vary);
        }
        self.slots.insert(key, Slot::Response(entry));
    }

    fn ticket(self: &Arc<Self>, round: &mut Round, key: &Key, resource: Key) -> Ticket {
        round.tickets += 1;
        Ticket {
            store: self.clone(),
            key: key.clone(),
            resource,
            round: round.id,
            end: watch::Sender::new(()),
        }
    }
}

impl Fetches {
    fn note_pool(&mut self, resource: &Key) {
        if !self.pools.contains(resource.pool()) {
            self.pools.insert(resource.pool().into());
        }
    }

    fn round(&mut self, resource: &Key) -> &mut Round {
        self.note_pool(resource);
        let id = self.new_id();
        self.by_resource.entry(resource.clone()).or_insert_with(|| Round {
            id,
            tickets: 0,
            led: HashMap::new(),
        })
    }

    /// `None` if the ticket's resource has been removed since it was given.
    fn round_of(&mut self, ticket: &Ticket) -> Option<&mut Round> {
        self.by_resource.get_mut(&ticket.resource).filter(|round| round.id == ticket.round)
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Ticket {
    pub(super) fn store(&self) -> &Store {
        &self.store
    }

    pub(super) fn is_for(&self, key: &Key) -> bool {
        self.key == *key
    }

    pub(super) fn interest(&self) -> Interest {
        Interest(self.end.subscribe())
    }

    pub(super) fn is_wanted(&self) -> bool {
        !self.end.is_closed()
    }

    pub(super) async fn unwanted(&self) {
        self.end.closed().await;
    }

    /// Stores the response to `request`, which is the head that the backend was sent.
    pub(super) fn put(&self, request: &Head, entry: Arc<Entry>) {
        let mut fetches = self.store.fetches.lock();
        if fetches.round_of(self).is_some() {
            self.store
                .insert(&mut fetches, self.resource.clone(), entry, |key, vary| key.variant(vary, request));
        }
    }

    /// Notes that the response could not be stored, and drops the older one.
    pub(super) fn put_unshared(&self) {
        let mut fetches = self.store.fetches.lock();
        if fetches.round_of(self).is_some() {
            self.store.slots.insert(self.key.clone(), Slot::Unshared);
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut fetches = self.store.fetches.lock();
        let Some(round) = fetches.round_of(self) else { return };
        if round.led.get(&self.key).is_some_and(|end| end.same_channel(&self.end)) {
            round.led.remove(&self.key);
        }
        round.tickets -= 1;
        if round.tickets == 0 {
            debug_assert!(round.led.is_empty());
            fetches.by_resource.remove(&self.resource);
        }
    }
}

impl Interest {
    pub(super) async fn ended(mut self) {
        let _closed = self.0.changed().await;
    }
}

#[derive(Clone)]
struct Scales;

impl Weighter<Key, Slot> for Scales {
    fn weight(&self, key: &Key, slot: &Slot) -> u64 {
        let bytes = match slot {
            Slot::Response(entry) => entry.bytes(),
            Slot::Varies(vary) => vary.names.iter().map(|name| NAME_BYTES + name.as_str().len()).sum(),
            Slot::Unshared => 0,
        };
        (SLOT_BYTES + key.bytes() + bytes) as u64
    }
}
