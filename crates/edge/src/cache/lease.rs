//! Whether an edge that has an heir has heard of all that the heir has removed.
//!
//! An heir goes on without an elder that is silent. That may wake and be asked for a response before it has read so.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::RwLock;

pub(super) struct Lease {
    has_heir: AtomicBool,
    /// Until when the heir is sure to wait for this edge.
    until: RwLock<Instant>,
}

impl Lease {
    pub(super) fn new() -> Self {
        Self { has_heir: false.into(), until: Instant::now().into() }
    }

    pub(super) fn begin(&self, until: Instant) {
        *self.until.write() = until;
        self.has_heir.store(true, SeqCst);
    }

    /// One that has lapsed stays so.
    pub(super) fn renew(&self, until: Instant) {
        let mut current = self.until.write();
        if Instant::now() < *current {
            *current = until;
        }
    }

    pub(super) fn end(&self) {
        self.has_heir.store(false, SeqCst);
    }

    pub(super) fn has_heir(&self) -> bool {
        self.has_heir.load(SeqCst)
    }

    pub(super) fn has_lapsed(&self) -> bool {
        self.has_heir() && Instant::now() >= *self.until.read()
    }
}
