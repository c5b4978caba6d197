//! Finds all that is stored for one resource, or under one prefix: each spelling, pool and variant.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;

use super::key::{Key, Name, Scope};

/// How many keys a purge reads while it holds the lock.
const BATCH: usize = 256;

/// The hash of a [`Name`]. Two that collide merely void each other's fetches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Resource(u64);

#[derive(Default)]
pub(super) struct Index {
    keys: Mutex<BTreeMap<Place, Key>>,
    hasher: RandomState,
}

/// With an ID above 0.
type Place = (Arc<Name>, u64);

/// Keeps a key in the index for as long as its slot lasts.
pub(super) struct Listing {
    index: Arc<Index>,
    place: Place,
}

impl Index {
    pub(super) fn resource(&self, name: &Name) -> Resource {
        Resource(self.hasher.hash_one(name))
    }

    /// No `id` may be used twice.
    pub(super) fn list(self: &Arc<Self>, name: Arc<Name>, id: u64, key: Key) -> Listing {
        let place = (name, id);
        let replaced = self.keys.lock().insert(place.clone(), key);
        debug_assert!(replaced.is_none() && id > 0);
        Listing { index: self.clone(), place }
    }

    pub(super) fn keys_of(&self, name: &Arc<Name>) -> Vec<Key> {
        let keys = self.keys.lock();
        keys.range((name.clone(), 0)..=(name.clone(), u64::MAX)).map(|(_, key)| key.clone()).collect()
    }

    /// Shows each key in `scope` to `visit`, and holds no lock meanwhile.
    pub(super) fn visit(&self, scope: &Scope, mut visit: impl FnMut(&Name, &Key)) {
        if let Some(host) = &scope.host {
            return self.visit_host(&host.to_ascii_lowercase(), scope, &mut visit);
        }
        let mut next = self.first_host_from(String::new());
        while let Some(host) = next {
            self.visit_host(&host, scope, &mut visit);
            next = self.first_host_from(host + "\0");
        }
    }

    fn first_host_from(&self, least: String) -> Option<String> {
        let keys = self.keys.lock();
        let ((name, _), _) = keys.range((Arc::new(Name::first_of(least)), 0)..).next()?;
        Some(name.host().into())
    }

    fn visit_host(&self, host: &str, scope: &Scope, visit: &mut impl FnMut(&Name, &Key)) {
        for stretch in scope.stretches() {
            let mut after = (Arc::new(stretch.first(host)), 0);
            loop {
                let keys = self.keys.lock();
                let later = keys.range((Excluded(&after), Unbounded));
                let within = later.take_while(|((name, _), _)| name.host() == host && stretch.has(name));
                let batch =
                    Vec::from_iter(within.take(BATCH).map(|(place, key)| (place.clone(), key.clone())));
                drop(keys);
                batch.iter().for_each(|((name, _), key)| visit(name, key));
                match batch.into_iter().nth(BATCH - 1) {
                    Some((last, _)) => after = last,
                    None => break,
                }
            }
        }
    }
}

impl Listing {
    pub(super) fn name(&self) -> &Name {
        &self.place.0
    }

    /// A later slot has a higher one.
    pub(super) fn id(&self) -> u64 {
        self.place.1
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.index.keys.lock().remove(&self.place);
    }
}
