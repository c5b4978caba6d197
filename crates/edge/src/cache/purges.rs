//! The purges whose responses have yet to be removed. A look-up asks here, so a purge holds at once at any size.

use std::collections::HashSet;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};

use super::key::{Name, Scope};

#[derive(Default)]
pub(super) struct Purges(ArcSwap<Vec<Arc<Purge>>>);

/// The purges that were pending at one moment.
pub(super) struct Pending(Guard<Arc<Vec<Arc<Purge>>>>);

/// Of all that was stored in some scopes before it.
pub(super) struct Purge {
    /// From the same count as those of the slots.
    pub(super) id: u64,
    pub(super) scopes: Scopes,
}

/// Says whether any of them has a name, in a time that does not depend on their number.
pub(super) struct Scopes {
    pub(super) list: Vec<Scope>,
    pub(super) marks: HashSet<u64>,
    pub(super) longest_prefix: usize,
}

impl Purges {
    /// To be called before a slot is read, since a purge that ends in between would otherwise be missed.
    pub(super) fn pending(&self) -> Pending {
        Pending(self.0.load())
    }

    pub(super) fn begin(&self, purge: &Arc<Purge>) {
        self.0.rcu(|pending| Vec::from_iter(pending.iter().chain([purge]).cloned()));
    }

    pub(super) fn end(&self, purge: &Purge) {
        self.0.rcu(|pending| Vec::from_iter(pending.iter().filter(|other| other.id != purge.id).cloned()));
    }
}

impl Pending {
    pub(super) fn cover(&self, name: &Name, slot_id: u64) -> bool {
        self.0.iter().any(|purge| slot_id < purge.id && purge.scopes.have(name))
    }
}

impl Scopes {
    pub(super) fn new(list: Vec<Scope>) -> Self {
        Self {
            marks: list.iter().map(Scope::mark).collect(),
            longest_prefix: list.iter().map(|scope| scope.folded().len()).max().unwrap_or(0),
            list,
        }
    }

    pub(super) fn have(&self, name: &Name) -> bool {
        name.scope_marks(self.longest_prefix).any(|mark| self.marks.contains(&mark))
    }
}
