//! The responses that all workers share, and the fetches that may add to them.
//!
//! A hit takes only the read lock of one shard. Nothing is added but under the lock of the [`Rights`].

use std::hash::RandomState;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use larkwire_runtime::safeguard::Safeguard;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::watch;
use tokio::time::Instant;

use super::changes::Changes;
use super::entry::Entry;
use super::index::{Index, Listing, Resource};
use super::key::{Key, Name, Scope, Vary};
use super::record::{ChangesRecord, Record};
use super::rights::{Purge, Rights, Source};
use super::room::Room;
use super::terms;
use crate::head::Head;
use crate::routes::Route;

/// The longest body that is stored, unless the budget is small.
const MOST_BODY_BYTES: usize = 16 << 20;
/// A shard evicts by itself, so it must be much larger than any body.
const LEAST_SHARD_BYTES: usize = 128 << 20;
const MOST_SHARDS: usize = 64;
/// What the tables take for each slot, and each name in a [`Vary`], rounded up.
const SLOT_BYTES: usize = 512;
const NAME_BYTES: usize = 64;

pub(super) struct Store {
    slots: Cache<Key, Listed, Scales, RandomState>,
    index: Arc<Index>,
    rights: Mutex<Rights>,
    room: Arc<Room>,
    /// The edge has yielded, and hears of no purge or write any more.
    is_frozen: AtomicBool,
}

#[derive(Clone)]
struct Listed {
    slot: Slot,
    /// What the slot took when it was last weighed.
    bytes: usize,
    _listing: Arc<Listing>,
}

#[derive(Clone)]
enum Slot {
    Response(Arc<Entry>),
    /// The responses are under their variants' keys.
    Varies(Arc<Vary>),
    Unshared,
    Storable,
}

/// What is known under a request's key.
pub(super) enum Found {
    Nothing,
    /// It may be stale.
    Response(Arc<Entry>),
    /// The last response could not be stored, so the next is not worth waiting for.
    Unshared,
    /// The last response was a part of one that could be stored.
    Storable,
}

/// A write that is under way. While this lasts, no fetch of its resource that begins may store.
pub(super) struct Writing {
    store: Arc<Store>,
    resource: Resource,
}

/// While this lasts, no fetch that begins may store what it covers.
pub(super) struct Bar {
    store: Arc<Store>,
    covers: Purge,
    /// Whether a response that is cached may change meanwhile, unseen.
    hides_changes: bool,
}

/// One fetch's way to store what it brings, if it has the right. Dropping it wakes those who wait.
pub(super) struct Ticket {
    store: Arc<Store>,
    key: Key,
    name: Arc<Name>,
    resource: Resource,
    id: u64,
    /// What was known as the right was given, so that a 304 can confirm nothing that had been removed by then.
    pub(super) found: Found,
    pub(super) began: Instant,
    /// Present if the cache is shared, and this fetch has the right.
    pub(super) last_change: Option<Instant>,
    end: watch::Sender<()>,
}

/// Says that a fetch is still wanted.
pub(super) struct Interest(watch::Receiver<()>);

/// Tells whether anyone has an [`Interest`] in a fetch.
pub(super) struct Demand(watch::Sender<()>);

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
            index: Arc::default(),
            rights: Mutex::default(),
            room: Room::new(budget),
            is_frozen: false.into(),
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
        self.rights.lock().leaders().map(watch::Sender::receiver_count).sum()
    }

    pub(super) fn find(&self, head: &Head, route: &Route) -> (Key, Found) {
        let mut key = Key::new(head, route);
        if self.is_frozen.load(SeqCst) {
            return (key, Found::Unshared);
        }
        loop {
            match self.slots.get(&key).map(|listed| listed.slot) {
                Some(Slot::Varies(vary)) => key = key.variant(&vary, head),
                slot => return (key, Found::in_slot(slot)),
            }
        }
    }

    /// Joins the fetch for `key`, or begins one that others may join.
    pub(super) fn join(self: &Arc<Self>, key: &Key, source: Source) -> Turn {
        let name = key.name();
        let mut rights = self.rights.lock();
        if let Some(end) = rights.leader(self.index.resource(&name), key, source) {
            return Turn::Wait(Interest(end.subscribe()));
        }
        let ticket = self.ticket(&mut rights, name, key);
        rights.lead(ticket.resource, ticket.id, source, &ticket.end);
        Turn::Lead(ticket)
    }

    /// Begins a fetch that no other request waits for.
    pub(super) fn begin_alone(self: &Arc<Self>, key: &Key) -> Ticket {
        let name = key.name();
        self.ticket(&mut self.rights.lock(), name, key)
    }

    pub(super) fn resource(&self, key: &Key) -> Resource {
        self.index.resource(&key.name())
    }

    pub(super) fn begin_write(self: &Arc<Self>, resource: Resource) -> Writing {
        self.rights.lock().begin_write(resource);
        Writing { store: self.clone(), resource }
    }

    /// Removes all that is stored for a resource that has been written.
    pub(super) fn invalidate(&self, target: &Key) {
        let name = Arc::new(target.name());
        let resource = self.index.resource(&name);
        let mut rights = self.rights.lock();
        if Safeguard::OvertakenFetch.holds() {
            rights.void(resource);
        }
        if Safeguard::WriteBarsLoans.holds()
            && let Some(changes) = &mut rights.changes
        {
            changes.on_write(&name, Instant::now());
        }
        if Safeguard::WriteRemoves.holds() {
            for key in self.index.keys_of(&name) {
                self.slots.remove(&key);
            }
        }
    }

    /// Returns how many responses it removed. It reads only the keys under its prefixes, and holds no lock for long.
    pub(super) fn purge(&self, scopes: &[Scope]) -> usize {
        scopes.iter().map(|scope| self.remove_all(scope, &(Arc::new(scope.matcher()) as Purge))).sum()
    }

    pub(super) fn bar(self: &Arc<Self>, covers: Purge, hides_changes: bool) -> Bar {
        self.rights.lock().begin_purge(&covers);
        Bar { store: self.clone(), covers, hides_changes }
    }

    /// Nothing is found or stored from now on.
    pub(super) fn freeze(&self) {
        self.is_frozen.store(true, SeqCst);
        self.rights.lock().begin_purge(&(Arc::new(|_: &Name| true) as Purge));
    }

    fn remove_all(&self, scope: &Scope, covers: &Purge) -> usize {
        self.rights.lock().begin_purge(covers);
        let mut count = 0;
        self.index.visit(scope, |name, key| {
            if covers(name)
                && let Some((_, listed)) = self.slots.remove(key)
            {
                count += usize::from(matches!(listed.slot, Slot::Response(_)));
            }
        });
        let mut rights = self.rights.lock();
        if Safeguard::PurgeBarsLoans.holds()
            && let Some(changes) = &mut rights.changes
        {
            changes.on_purge(scope, Instant::now());
        }
        rights.end_purge(covers);
        count
    }

    /// All that a request could find. Variants by fields that no longer choose stay in their slots, and are left out.
    pub(super) fn responses(&self) -> impl Iterator<Item = (Key, Arc<Entry>)> {
        self.slots.iter().filter_map(|(key, listed)| {
            let Slot::Response(entry) = listed.slot else { return None };
            let is_reachable = match self.peek(&key.resource())? {
                // Another edge would take a variant with no `vary` of its own for everyone's response.
                Slot::Varies(_) if entry.policy().vary().is_empty() => false,
                Slot::Varies(vary) => key.resource().with_choice(&vary, key.parts().1) == key,
                _ => key.resource() == key,
            };
            is_reachable.then_some((key, entry))
        })
    }

    /// Stores one of another edge's [responses](Self::responses).
    pub(super) fn adopt(self: &Arc<Self>, resource: &Key, choice: &[u8], entry: Arc<Entry>) {
        self.begin_alone(resource).put_variant(entry, |key, vary| key.with_choice(vary, choice));
    }

    /// Another edge's response, unless this one would not have stored it.
    pub(super) fn entry_of(&self, record: &Record, body: &[u8]) -> Option<Entry> {
        if body.len() > self.most_body_bytes() { None } else { Entry::from_record(record, body, &self.room) }
    }

    /// Removes the response under `key`, if that is still `entry`.
    pub(super) fn remove(&self, key: &Key, entry: &Weak<Entry>) {
        self.slots.remove_if(
            key,
            |it| matches!(&it.slot, Slot::Response(own) if Arc::as_ptr(own) == entry.as_ptr()),
        );
    }

    /// Remembers the changes under the `cached` prefixes from now on, or none.
    pub(super) fn remember_changes(&self, cached: Option<Vec<Scope>>) {
        let changes = &mut self.rights.lock().changes;
        if !changes.as_ref().zip(cached.as_ref()).is_some_and(|(changes, cached)| changes.is_for(cached)) {
            *changes = cached.map(|cached| Changes::new(cached, Instant::now()));
        }
    }

    pub(super) fn changes(&self) -> Option<ChangesRecord> {
        self.rights.lock().changes.as_ref().map(|changes| changes.record(Instant::now()))
    }

    pub(super) fn adopt_changes(&self, record: &ChangesRecord) {
        self.rights.lock().changes.iter_mut().for_each(|changes| changes.adopt(record, Instant::now()));
    }

    /// Takes note that the response under `key` has grown.
    pub(super) fn reweigh(&self, key: Key) {
        let _nothing_is_added = self.rights.lock();
        if let Some(listed) = self.slots.peek(&key) {
            _ = self.slots.replace(key, Listed { bytes: listed.slot.bytes(), ..listed }, true);
        }
    }

    fn peek(&self, key: &Key) -> Option<Slot> {
        self.slots.peek(key).map(|listed| listed.slot)
    }

    fn ticket(self: &Arc<Self>, rights: &mut Rights, name: Name, key: &Key) -> Ticket {
        let resource = self.index.resource(&name);
        let name = Arc::new(name);
        let id = rights.begin_fetch(resource, name.clone(), key);
        Ticket {
            store: self.clone(),
            key: key.clone(),
            resource,
            id,
            began: Instant::now(),
            last_change: rights.last_change(resource, id),
            name,
            found: if self.is_frozen.load(SeqCst) { Found::Unshared } else { Found::in_slot(self.peek(key)) },
            end: watch::Sender::new(()),
        }
    }
}

impl Slot {
    fn bytes(&self) -> usize {
        match self {
            Self::Response(entry) => entry.bytes(),
            Self::Varies(vary) => vary.names.iter().map(|name| NAME_BYTES + name.as_str().len()).sum(),
            Self::Unshared | Self::Storable => 0,
        }
    }
}

impl Found {
    pub(super) fn into_response(self) -> Option<Arc<Entry>> {
        if let Self::Response(entry) = self { Some(entry) } else { None }
    }

    fn in_slot(slot: Option<Slot>) -> Self {
        match slot {
            Some(Slot::Response(entry)) => Self::Response(entry),
            Some(Slot::Unshared) => Self::Unshared,
            Some(Slot::Storable) => Self::Storable,
            Some(Slot::Varies(_)) | None => Self::Nothing,
        }
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.store.rights.lock().end_write(self.resource);
    }
}

impl Drop for Bar {
    fn drop(&mut self) {
        let mut rights = self.store.rights.lock();
        if self.hides_changes
            && let Some(changes) = &mut rights.changes
        {
            changes.on_purge(&Scope::everything(), Instant::now());
        }
        rights.end_purge(&self.covers);
    }
}

impl Ticket {
    pub(super) fn store(&self) -> &Store {
        &self.store
    }

    pub(super) fn key(&self) -> &Key {
        &self.key
    }

    pub(super) fn is_for(&self, key: &Key) -> bool {
        self.key == *key
    }

    pub(super) fn interest(&self) -> Interest {
        Interest(self.end.subscribe())
    }

    /// It must not outlast the ticket, or those who wait are not woken.
    pub(super) fn demand(&self) -> Demand {
        Demand(self.end.clone())
    }

    /// Stores the response to `request`, which is the head that the backend was sent.
    ///
    /// One that repeats an ignored parameter, as a map's style does in its tiles' URLs, is that caller's own.
    pub(super) fn put(&self, request: &Head, route: &Route, entry: Arc<Entry>) {
        if terms::secrets(request, &route.rules.caching).any(|secret| entry.contains(&secret)) {
            return self.put_unshared();
        }
        self.put_variant(entry, |key, vary| key.variant(vary, request));
    }

    /// Notes that the response could not be stored, and drops the older one.
    pub(super) fn put_unshared(&self) {
        self.put_mark(Slot::Unshared);
    }

    /// Has the next request fetch the whole response.
    pub(super) fn put_storable(&self) {
        self.put_mark(Slot::Storable);
    }

    fn put_mark(&self, mark: Slot) {
        let mut rights = self.store.rights.lock();
        if rights.exercise(self.resource, self.id, &self.key) {
            self.insert(&mut rights, self.key.clone(), mark);
        }
    }

    fn put_variant(&self, entry: Arc<Entry>, variant: impl FnOnce(Key, &Vary) -> Key) {
        let spelling = self.key.resource();
        let names = entry.policy().vary();
        let mut rights = self.store.rights.lock();
        let mut new_vary = None;
        let key = match self.store.peek(&spelling) {
            // Many backends leave `vary` out of their default response (RFC 9111 section 4.1).
            Some(Slot::Varies(vary)) if names.is_empty() || vary.names == names => variant(spelling, &vary),
            _ if names.is_empty() => spelling,
            _ => variant(spelling, new_vary.insert(Vary { id: rights.new_id(), names: names.to_vec() })),
        };
        if !rights.exercise(self.resource, self.id, &key) {
            return;
        }
        if let Some(vary) = new_vary {
            self.insert(&mut rights, key.resource(), Slot::Varies(Arc::new(vary)));
        }
        self.insert(&mut rights, key, Slot::Response(entry));
    }

    fn insert(&self, rights: &mut Rights, key: Key, slot: Slot) {
        let listing = self.store.index.list(self.name.clone(), rights.new_id(), key.clone());
        self.store.slots.insert(key, Listed { bytes: slot.bytes(), slot, _listing: Arc::new(listing) });
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.store.rights.lock().end_fetch(self.resource, self.id, &self.key, &self.end);
    }
}

impl Demand {
    pub(super) fn is_gone(&self) -> bool {
        self.0.is_closed()
    }

    pub(super) async fn gone(&self) {
        self.0.closed().await;
    }
}

impl Interest {
    pub(super) async fn ended(mut self) {
        let _closed = self.0.changed().await;
    }
}

#[derive(Clone)]
struct Scales;

impl Weighter<Key, Listed> for Scales {
    fn weight(&self, key: &Key, listed: &Listed) -> u64 {
        // The index has the key too, and its name.
        (SLOT_BYTES + 3 * key.bytes() + listed.bytes) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use http::Method;

    use super::*;

    fn key(path: &str) -> Key {
        let head = Head::bare(Method::GET, format!("https://a.test{path}").parse().unwrap());
        Key::in_pool(&head, "main", &crate::config::CacheSettings::default())
    }

    fn can_store(store: &Arc<Store>, key: &Key) -> bool {
        store.begin_alone(key).put_unshared();
        store.peek(key).is_some()
    }

    #[test]
    fn a_fetch_that_begins_during_a_purge_cannot_bring_back_what_it_found() {
        let store = Store::new(1 << 20);
        assert!(can_store(&store, &key("/t")));
        let begun = Arc::new(OnceLock::new());
        let fetch_meanwhile = {
            let store = store.clone();
            let begun = begun.clone();
            move |_: &Name| {
                if !store.rights.is_locked() {
                    begun.get_or_init(|| store.begin_alone(&key("/t")));
                }
                true
            }
        };
        store.remove_all(&Scope::everything(), &(Arc::new(fetch_meanwhile) as Purge));
        let ticket = begun.get().unwrap();
        assert!(matches!(ticket.found, Found::Unshared));
        ticket.put_unshared();
        assert!(store.peek(&key("/t")).is_none());
        assert!(can_store(&store, &key("/t")));
    }

    #[test]
    fn a_purge_by_the_index_removes_just_what_its_scope_has_and_reads_nothing_else() {
        let parts = ["/1", "/10", "/1.png", "/1-", "//1", "/%31", "?q", "?q/", "?q/1", "?q=1", "?", "/"];
        let paths = Vec::from_iter(parts.iter().flat_map(|a| parts.map(|b| format!("/t{a}{b}"))));
        let many = (0..1000).map(|tile| format!("/t/1/{tile}"));
        let keys = Vec::from_iter(paths.iter().cloned().chain(many).map(|path| key(&path)));
        for prefix in paths.iter().map(String::as_str).chain(["/", "/t", "/T/1"]) {
            let store = Store::new(1 << 24);
            keys.iter().for_each(|key| store.begin_alone(key).put_unshared());
            let scope = Scope { host: None, prefix: prefix.into() };
            let covers = scope.matcher();
            store.index.visit(&scope, |name, _| assert!(covers(name), "{prefix}"));
            store.purge(&[scope]);
            assert!(keys.iter().all(|key| store.peek(key).is_none() == covers(&key.name())), "{prefix}");
        }
    }

    #[test]
    fn the_index_forgets_what_is_evicted() {
        let store = Store::new(1 << 20);
        let keys: Vec<_> = (0..20_000).map(|tile| key(&format!("/{tile}"))).collect();
        keys.iter().for_each(|key| store.begin_alone(key).put_unshared());
        let listed: usize = keys.iter().map(|key| store.index.keys_of(&key.name().into()).len()).sum();
        assert!(listed == store.slots.len() && listed < 5000, "{listed}");
    }
}
