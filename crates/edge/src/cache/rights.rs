//! Which fetches may store what they bring: those that began after their resource's last change that the edge has seen.
//!
//! A change is a write, a purge, or what a later fetch has brought. While one may come unseen, what a fetch brings is
//! provisional.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::Instant;

use super::changes::Changes;
use super::index::Resource;
use super::key::{Key, Name};
use super::unsettled::Unsettled;

/// The names that another edge may be writing to.
pub(super) type Barred = Arc<dyn Fn(&Name) -> bool + Send + Sync>;

#[derive(Default)]
pub(super) struct Rights {
    generations: HashMap<Resource, Generation>,
    bars: Vec<Barred>,
    /// How many of the bars cover a cached response that may change unseen.
    pub(super) hiding_bars: usize,
    /// The old edge has not handed over its changes.
    pub(super) lacks_history: bool,
    pub(super) unsettled: Unsettled,
    /// How many writes have begun their response, and not ended it.
    writes: HashMap<Resource, usize>,
    last_id: u64,
    /// Present if the cache is shared.
    pub(super) changes: Option<Changes>,
}

/// Whom a fetch asks. A neighbour's request waits only for the origin, so two edges never wait for each other.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    Origin,
    Neighbour,
}

/// For how long what a fetch brings holds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Hold {
    /// For its lifetime.
    Lasting,
    /// For the requests that have come. A write may yet take effect, so the next ones ask whether it has changed.
    Unsettled,
    /// The same, while writes run. One may follow another faster than a validator changes, so the next ones fetch anew.
    Changing,
}

/// What has become of a fetch, for those who waited.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    /// The store has what it brought, or knows that to be private.
    Settled,
    /// It says nothing about the next.
    NotNow,
    /// The same, since the origin has failed.
    Failed,
    /// The same, since the owner has lent nothing.
    Unlent,
}

/// The fetches of one resource that are under way, and began since it was last written or purged.
struct Generation {
    name: Arc<Name>,
    /// By each fetch's ID, and so by when it began.
    rights: BTreeMap<u64, Right>,
    /// Those that others may wait for, by their source.
    led: [HashMap<Key, watch::Sender<Ending>>; 2],
}

struct Right {
    key: Key,
    /// A later fetch has stored another variant, so this one may store only its own.
    is_overtaken: bool,
}

impl Rights {
    pub(super) fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Gives a fetch its ID and its right.
    pub(super) fn begin_fetch(&mut self, resource: Resource, name: Arc<Name>, key: &Key) -> u64 {
        let id = self.new_id();
        let new = || Generation { name, rights: BTreeMap::new(), led: Default::default() };
        let generation = self.generations.entry(resource).or_insert_with(new);
        generation.rights.insert(id, Right { key: key.clone(), is_overtaken: false });
        id
    }

    pub(super) fn hold(&self, resource: Resource, name: &Name, now: Instant) -> Hold {
        if self.writes.contains_key(&resource) || self.bars.iter().any(|covers| covers(name)) {
            Hold::Changing
        } else if self.unsettled.until(name).is_some_and(|until| now < until) {
            Hold::Unsettled
        } else {
            Hold::Lasting
        }
    }

    /// When a name last changed, if the cache is shared.
    pub(super) fn last_change(&self, name: &Name) -> Option<Instant> {
        let seen = self.changes.as_ref()?.last(name);
        Some(seen).max(self.unsettled.until(name))
    }

    /// Lets others wait for a fetch.
    pub(super) fn lead(&mut self, resource: Resource, id: u64, source: Source, end: &watch::Sender<Ending>) {
        if let Some(generation) = self.generations.get_mut(&resource)
            && let Some(right) = generation.rights.get(&id)
        {
            generation.led[source as usize].insert(right.key.clone(), end.clone());
        }
    }

    pub(super) fn leader(
        &self,
        resource: Resource,
        key: &Key,
        source: Source,
    ) -> Option<&watch::Sender<Ending>> {
        self.generations.get(&resource)?.led[source as usize].get(key)
    }

    pub(super) fn leaders(&self) -> impl Iterator<Item = &watch::Sender<Ending>> {
        self.generations.values().flat_map(|generation| &generation.led).flat_map(HashMap::values)
    }

    /// Whether a fetch may change the slot under `key`. If so, no earlier one may undo that.
    pub(super) fn exercise(&mut self, resource: Resource, id: u64, key: &Key) -> bool {
        let Some(Generation { rights, .. }) = self.generations.get_mut(&resource) else { return false };
        if rights.get(&id).is_none_or(|own| own.is_overtaken && own.key != *key) {
            return false;
        }
        let spelling = key.resource();
        rights.retain(|&other, right| {
            if other >= id || right.key.parts().0 != spelling.parts().0 {
                return true;
            }
            right.is_overtaken = true;
            right.key != *key && right.key != spelling
        });
        true
    }

    pub(super) fn end_fetch(&mut self, resource: Resource, id: u64, key: &Key, end: &watch::Sender<Ending>) {
        let Some(generation) = self.generations.get_mut(&resource) else { return };
        generation.rights.remove(&id);
        for led in &mut generation.led {
            if led.get(key).is_some_and(|led| led.same_channel(end)) {
                led.remove(key);
            }
        }
        if generation.rights.is_empty() {
            self.generations.remove(&resource);
        }
    }

    /// No fetch of the resource that has begun may store.
    pub(super) fn void(&mut self, resource: Resource) {
        self.generations.remove(&resource);
    }

    pub(super) fn begin_write(&mut self, resource: Resource) {
        *self.writes.entry(resource).or_default() += 1;
    }

    pub(super) fn end_write(&mut self, resource: Resource) {
        let Entry::Occupied(mut count) = self.writes.entry(resource) else { unreachable!("it has begun") };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }

    /// The same for each resource that it `covers`.
    pub(super) fn void_all(&mut self, covers: impl Fn(&Name) -> bool) {
        self.generations.retain(|_, generation| !covers(&generation.name));
    }

    pub(super) fn begin_bar(&mut self, barred: &Barred) {
        self.void_all(&**barred);
        self.bars.push(barred.clone());
    }

    pub(super) fn end_bar(&mut self, barred: &Barred) {
        self.bars.retain(|other| !Arc::ptr_eq(other, barred));
    }
}
