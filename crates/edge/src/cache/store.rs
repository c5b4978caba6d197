//! The responses that all workers share, and the fetches that may add to them.
//!
//! A hit takes only the read lock of one shard. Nothing is added but under the lock of the [`Rights`].

use std::hash::RandomState;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkwire_runtime::safeguard::Safeguard;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;

use super::changes::Changes;
use super::echo::may_echo;
use super::entry::Entry;
use super::index::{Index, Listing, Resource};
use super::key::{Key, Name, Scope, Vary};
use super::purges::{Pending, Purge, Purges, Scopes};
use super::reach::Reach;
use super::record::{ChangesRecord, Record, UnsettledRecord};
use super::rights::{Barred, Ending, Hold, Rights, Source};
use super::room::Room;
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
    purges: Purges,
    reach: Reach,
}

#[derive(Clone)]
struct Listed {
    slot: Slot,
    /// What the slot took when it was last weighed.
    bytes: usize,
    listing: Arc<Listing>,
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
    /// The last response was private or too long, so the next is not worth waiting for.
    Unshared,
    /// A response can be stored, and none is at hand to confirm.
    Storable,
}

/// A write that is under way. What is fetched of its resource meanwhile is provisional.
pub(super) struct Writing {
    store: Arc<Store>,
    resource: Resource,
}

/// While this lasts, what is fetched of the names that it covers is provisional.
pub(super) struct Bar {
    store: Arc<Store>,
    covers: Barred,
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
    hold: Hold,
    /// Present if it may borrow or lend: the cache is shared, and what this fetch brings will last.
    pub(super) last_change: Option<Instant>,
    end: watch::Sender<Ending>,
}

/// Says that a fetch is still wanted.
pub(super) struct Interest(watch::Receiver<Ending>);

/// Tells whether anyone has an [`Interest`] in a fetch.
pub(super) struct Demand(watch::Sender<Ending>);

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
            purges: Purges::default(),
            reach: Reach::default(),
        })
    }

    pub(super) fn room(&self) -> &Arc<Room> {
        &self.room
    }

    pub(super) fn reach(&self) -> &Reach {
        &self.reach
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
        let purges = self.purges.pending();
        loop {
            match self.slots.get(&key).and_then(|listed| listed.unless(&purges)) {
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

    pub(super) fn begin_write(self: &Arc<Self>, name: &Name) -> Writing {
        let resource = self.index.resource(name);
        self.rights.lock().begin_write(resource);
        Writing { store: self.clone(), resource }
    }

    /// Removes all that is stored for a resource that has been written, and that may change for a time yet.
    pub(super) fn invalidate(&self, name: &Arc<Name>, unsettled_for: Option<Duration>) {
        let resource = self.index.resource(name);
        let mut rights = self.rights.lock();
        if let Some(time) = unsettled_for {
            rights.unsettled.note(name, Instant::now() + time);
        }
        if Safeguard::OvertakenFetch.holds() {
            rights.void(resource);
        }
        if Safeguard::WriteBarsLoans.holds()
            && let Some(changes) = &mut rights.changes
        {
            changes.on_write(name, Instant::now());
        }
        if Safeguard::WriteRemoves.holds() {
            for key in self.index.keys_of(name) {
                self.slots.remove(&key);
            }
        }
    }

    /// Nothing that is stored in `scopes`, or on its way there, is found from now on. [`Self::sweep`] frees its memory.
    pub(super) fn purge(&self, scopes: Vec<Scope>) -> Arc<Purge> {
        let scopes = Scopes::new(scopes);
        let mut rights = self.rights.lock();
        rights.void_all(|name| scopes.have(name));
        if Safeguard::PurgeBarsLoans.holds()
            && let Some(changes) = &mut rights.changes
        {
            changes.on_purge(&scopes, Instant::now());
        }
        let purge = Arc::new(Purge { id: rights.new_id(), scopes });
        self.purges.begin(&purge);
        purge
    }

    /// Returns how many responses it removed. It reads only the keys in the purge's scopes, and holds no lock for long.
    pub(super) fn sweep(&self, purge: &Purge) -> usize {
        let mut count = 0;
        for scope in &purge.scopes.list {
            self.index.visit(scope, |_, key| {
                if let Some((_, listed)) = self.slots.remove_if(key, |it| it.listing.id() < purge.id) {
                    count += usize::from(matches!(listed.slot, Slot::Response(_)));
                }
            });
        }
        self.purges.end(purge);
        count
    }

    /// Purges at once, and sweeps on another thread.
    pub(super) fn purge_and_sweep(self: &Arc<Self>, scopes: Vec<Scope>, runtime: &Handle) {
        if scopes.is_empty() {
            return;
        }
        let purge = self.purge(scopes);
        let store = self.clone();
        runtime.spawn_blocking(move || store.sweep(&purge));
    }

    pub(super) fn bar(self: &Arc<Self>, covers: Barred, hides_changes: bool) -> Bar {
        let mut rights = self.rights.lock();
        rights.begin_bar(&covers);
        rights.hiding_bars += usize::from(hides_changes);
        Bar { store: self.clone(), covers, hides_changes }
    }

    /// For an edge that hears of no purge or write any more.
    pub(super) fn freeze(&self) {
        self.rights.lock().begin_bar(&(Arc::new(|_: &Name| true) as Barred));
        // The process soon ends, so nothing sweeps.
        self.purge(vec![Scope::everything()]);
    }

    pub(super) fn unsettled(&self) -> UnsettledRecord {
        self.rights.lock().unsettled.record(Instant::now())
    }

    pub(super) fn adopt_unsettled(&self, record: &UnsettledRecord) {
        self.rights.lock().unsettled.adopt(record, Instant::now());
    }

    /// All that a new request could be given. Variants by fields that no longer choose stay in their slots, and are left out.
    pub(super) fn responses(&self) -> impl Iterator<Item = (Key, Arc<Entry>)> {
        self.slots.iter().filter_map(|(key, _)| {
            let Slot::Response(entry) = self.peek(&key)? else { return None };
            let is_reachable = match self.peek(&key.resource())? {
                // Another edge would take a variant with no `vary` of its own for everyone's response.
                Slot::Varies(_) if entry.policy().vary().is_empty() => false,
                Slot::Varies(vary) => key.resource().with_choice(&vary, key.parts().1) == key,
                _ => key.resource() == key,
            };
            (is_reachable && !entry.is_provisional()).then_some((key, entry))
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

    /// Remembers changes from now on, or none.
    pub(super) fn remember_changes(&self, is_shared: bool) {
        let changes = &mut self.rights.lock().changes;
        if changes.is_some() != is_shared {
            *changes = is_shared.then(|| Changes::new(Instant::now()));
        }
    }

    /// `None` while an older edge may change something unseen.
    pub(super) fn changes(&self) -> Option<ChangesRecord> {
        let rights = self.rights.lock();
        let changes = rights.changes.as_ref().filter(|_| rights.hiding_bars == 0)?;
        Some(changes.record(Instant::now()))
    }

    /// With no `record`, nothing is known of the time before this edge serves.
    pub(super) fn adopt_changes(&self, record: Option<&ChangesRecord>) {
        let mut rights = self.rights.lock();
        rights.lacks_history = record.is_none();
        if let Some((changes, record)) = rights.changes.as_mut().zip(record) {
            changes.adopt(record, Instant::now());
        }
    }

    /// To be called as this edge takes over.
    pub(super) fn begin_history(&self) {
        let rights = &mut *self.rights.lock();
        if rights.lacks_history {
            rights.changes.iter_mut().for_each(|changes| changes.forget_all(Instant::now()));
        }
    }

    /// Takes note that the response under `key` has grown.
    pub(super) fn reweigh(&self, key: Key) {
        let _nothing_is_added = self.rights.lock();
        if let Some(listed) = self.slots.peek(&key) {
            _ = self.slots.replace(key, Listed { bytes: listed.slot.bytes(), ..listed }, true);
        }
    }

    fn peek(&self, key: &Key) -> Option<Slot> {
        let purges = self.purges.pending();
        self.slots.peek(key)?.unless(&purges)
    }

    fn ticket(self: &Arc<Self>, rights: &mut Rights, name: Name, key: &Key) -> Ticket {
        let resource = self.index.resource(&name);
        let name = Arc::new(name);
        let id = rights.begin_fetch(resource, name.clone(), key);
        let began = Instant::now();
        let hold = rights.hold(resource, &name, began);
        let found = match Found::in_slot(self.peek(key)) {
            Found::Response(entry) if entry.is_provisional() && hold != Hold::Unsettled => Found::Storable,
            found => found,
        };
        Ticket {
            store: self.clone(),
            key: key.clone(),
            resource,
            id,
            found,
            began,
            hold,
            last_change: if hold == Hold::Lasting { rights.last_change(&name) } else { None },
            name,
            end: watch::Sender::new(Ending::NotNow),
        }
    }
}

impl Listed {
    fn unless(self, purges: &Pending) -> Option<Slot> {
        (!purges.cover(self.listing.name(), self.listing.id())).then_some(self.slot)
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
        if self.hides_changes {
            rights.hiding_bars -= 1;
            rights.changes.iter_mut().for_each(|changes| changes.forget_all(Instant::now()));
        }
        rights.end_bar(&self.covers);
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

    /// Stores the response to `request`, which is the head that the backend was sent, unless it is that caller's own.
    pub(super) fn put(&self, request: &Head, route: &Route, entry: Entry) -> Arc<Entry> {
        let entry = Arc::new(if self.hold == Hold::Lasting { entry } else { entry.provisional(self.began) });
        if may_echo(&entry, request, &route.rules.caching, MOST_BODY_BYTES) {
            self.put_unshared();
        } else {
            self.put_variant(entry.clone(), |key, vary| key.variant(vary, request));
        }
        entry
    }

    /// Notes that the resource's responses are not for the store, and drops the older one.
    pub(super) fn put_unshared(&self) {
        self.put_mark(Slot::Unshared);
    }

    /// Those who wait learn of it when the ticket is dropped.
    pub(super) fn end_as(&self, ending: Ending) {
        self.end.send_if_modified(|known| {
            *known = ending;
            false
        });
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
        if self.hold == Hold::Lasting {
            self.end_as(Ending::Settled);
        }
    }

    fn insert(&self, rights: &mut Rights, key: Key, slot: Slot) {
        let listing = self.store.index.list(self.name.clone(), rights.new_id(), key.clone());
        self.store.slots.insert(key, Listed { bytes: slot.bytes(), slot, listing: Arc::new(listing) });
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
    pub(super) async fn ended(mut self) -> Ending {
        let _closed = self.0.changed().await;
        *self.0.borrow()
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
    use super::*;

    fn key(path: &str) -> Key {
        Key::of_resource(format!("a.test\n{path}\nmain").into())
    }

    fn can_store(store: &Arc<Store>, key: &Key) -> bool {
        store.begin_alone(key).put_unshared();
        store.peek(key).is_some()
    }

    #[test]
    fn a_purge_holds_before_it_has_removed_anything_and_its_sweep_spares_what_came_later() {
        let store = Store::new(1 << 20);
        assert!(["/t", "/u", "/other"].iter().all(|path| can_store(&store, &key(path))));
        let earlier = store.begin_alone(&key("/t"));
        let scope = |prefix: &str| Scope { host: Some("A.test".into()), prefix: prefix.into() };
        let purge = store.purge(vec![scope("/t"), scope("/u")]);
        earlier.put_unshared();
        assert!(matches!(store.begin_alone(&key("/t")).found, Found::Nothing));
        assert!(store.peek(&key("/u")).is_none() && store.slots.len() == 3);

        assert!(can_store(&store, &key("/t")));
        store.sweep(&purge);
        assert!(store.peek(&key("/t")).is_some() && store.peek(&key("/other")).is_some());
        assert_eq!(store.slots.len(), 2);
    }

    #[test]
    fn a_purge_reads_only_its_own_hosts_keys() {
        let store = Store::new(1 << 20);
        for host in ["a.test", "a.test2", "b.test"] {
            store.begin_alone(&Key::of_resource(format!("{host}\n/t\nmain").into())).put_unshared();
        }
        for (host, expected) in [(Some("a.test"), 1), (Some("c.test"), 0), (None, 3)] {
            let mut count = 0;
            store.index.visit(&Scope { host: host.map(Into::into), prefix: "/".into() }, |_, _| count += 1);
            assert_eq!(count, expected);
        }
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
            let is_exact = || keys.iter().all(|key| store.peek(key).is_none() == covers(&key.name()));
            let purge = store.purge(vec![scope]);
            assert!(is_exact(), "{prefix}");
            store.sweep(&purge);
            assert!(is_exact(), "{prefix}");
        }
    }

    #[test]
    fn an_edge_whose_elder_may_still_write_hands_over_no_history_and_its_heir_borrows_nothing_older() {
        let store = Store::new(1 << 20);
        store.remember_changes(true);
        let bar = store.bar(Arc::new(|_: &Name| false), true);
        let heir = Store::new(1 << 20);
        heir.remember_changes(true);
        heir.adopt_changes(store.changes().as_ref());
        let written = Instant::now();
        drop(bar);
        heir.begin_history();
        assert!(heir.begin_alone(&key("/t")).last_change >= Some(written));
        assert!(store.changes().is_some());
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
