//! Finds all that is stored for one resource: each spelling, pool and variant.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use parking_lot::Mutex;

use super::key::{Key, Name};

/// The hash of a [`Name`]. Two that collide are merely removed together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Resource(u64);

#[derive(Default)]
pub(super) struct Index {
    keys: Mutex<BTreeMap<(Resource, u64), Key>>,
    hasher: RandomState,
}

/// Keeps a key in the index for as long as its slot lasts.
pub(super) struct Listing {
    index: Arc<Index>,
    place: (Resource, u64),
}

impl Index {
    pub(super) fn resource(&self, name: &Name) -> Resource {
        Resource(self.hasher.hash_one(name))
    }

    /// No `id` may be used twice.
    pub(super) fn list(self: &Arc<Self>, resource: Resource, id: u64, key: Key) -> Listing {
        let place = (resource, id);
        let replaced = self.keys.lock().insert(place, key);
        debug_assert!(replaced.is_none());
        Listing { index: self.clone(), place }
    }

    pub(super) fn keys_of(&self, resource: Resource) -> Vec<Key> {
        self.keys.lock().range((resource, 0)..=(resource, u64::MAX)).map(|(_, key)| key.clone()).collect()
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.index.keys.lock().remove(&self.place);
    }
}
