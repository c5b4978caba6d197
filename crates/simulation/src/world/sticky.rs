//! A sticky pool, for the seeds that draw one. A client leaves its backend only over trouble there.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use http::HeaderMap;

use crate::story::{self, WORLD};
use crate::world::world;

/// Each token is a client.
pub(crate) const POOL_LINES: &str = "sticky = true\nsticky_by = 'authorization'";

#[derive(Default)]
pub(crate) struct Homes {
    /// The backends that each client has reached, through any edge.
    reached: RefCell<BTreeMap<Vec<u8>, BTreeSet<usize>>>,
    /// Those that have stopped, or that an edge has warned of.
    troubled: RefCell<BTreeSet<usize>>,
}

impl Homes {
    pub(crate) fn on_request(&self, backend: usize, headers: &HeaderMap) {
        if let Some(token) = headers.get("authorization") {
            self.reached.borrow_mut().entry(token.as_bytes().into()).or_default().insert(backend);
        }
    }

    pub(crate) fn on_trouble(&self, backend: usize) {
        self.troubled.borrow_mut().insert(backend);
    }

    /// At the end of a run.
    pub(crate) fn check(&self) {
        if !world().settings.is_sticky {
            return;
        }
        let troubled = self.troubled.borrow();
        for reached in self.reached.borrow().values() {
            let sound = Vec::from_iter(reached.difference(&troubled));
            check!(WORLD, sound.len() <= 1, "a sticky client has reached the sound backends {sound:?}");
            if world().backends.len() - troubled.len() > 1 {
                story::count(format_args!("a sticky client keeps to one of several sound backends"));
            }
        }
    }
}
