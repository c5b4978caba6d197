//! Which fetches may store what they bring: those that began after their resource's last change had ended.
//!
//! A change is a write, a purge, or what a later fetch has brought.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::Instant;

use super::changes::Changes;
use super::index::Resource;
use super::key::{Key, Name};

pub(super) type Purge = Arc<dyn Fn(&Name) -> bool + Send + Sync>;

#[derive(Default)]
pub(super) struct Rights {
    generations: HashMap<Resource, Generation>,
    purges: Vec<Purge>,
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

/// The fetches of one resource that are under way, and began since it was last written or purged.
struct Generation {
    name: Arc<Name>,
    /// By each fetch's ID, and so by when it began.
    rights: BTreeMap<u64, Right>,
    /// Those that others may wait for, by their source.
    led: [HashMap<Key, watch::Sender<()>>; 2],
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

    /// Gives a fetch its ID, and its right unless the resource is changing.
    pub(super) fn begin_fetch(&mut self, resource: Resource, name: Arc<Name>, key: &Key) -> u64 {
        let id = self.new_id();
        let is_changing =
            self.writes.contains_key(&resource) || self.purges.iter().any(|covers| covers(&name));
        if !is_changing {
            let new = || Generation { name, rights: BTreeMap::new(), led: Default::default() };
            let generation = self.generations.entry(resource).or_insert_with(new);
            generation.rights.insert(id, Right { key: key.clone(), is_overtaken: false });
        }
        id
    }

    /// When a fetch's name last changed, unless it was changing as the fetch began or the cache is not shared.
    pub(super) fn last_change(&self, resource: Resource, id: u64) -> Option<Instant> {
        let changes = self.changes.as_ref()?;
        let generation = self.generations.get(&resource)?;
        generation.rights.contains_key(&id).then(|| changes.last(&generation.name))
    }

    /// Lets others wait for a fetch, if it may store.
    pub(super) fn lead(&mut self, resource: Resource, id: u64, source: Source, end: &watch::Sender<()>) {
        if let Some(generation) = self.generations.get_mut(&resource)
            && let Some(right) = generation.rights.get(&id)
        {
            generation.led[source as usize].insert(right.key.clone(), end.clone());
        }
    }

    pub(super) fn leader(&self, resource: Resource, key: &Key, source: Source) -> Option<&watch::Sender<()>> {
        self.generations.get(&resource)?.led[source as usize].get(key)
    }

    pub(super) fn leaders(&self) -> impl Iterator<Item = &watch::Sender<()>> {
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

    pub(super) fn end_fetch(&mut self, resource: Resource, id: u64, key: &Key, end: &watch::Sender<()>) {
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

    pub(super) fn begin_purge(&mut self, covers: &Purge) {
        self.generations.retain(|_, generation| !covers(&generation.name));
        self.purges.push(covers.clone());
    }

    pub(super) fn end_purge(&mut self, purge: &Purge) {
        self.purges.retain(|other| !Arc::ptr_eq(other, purge));
    }
}
