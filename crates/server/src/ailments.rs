//! What keeps a server from serving, though it takes connections.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// While it counts any, the server's answers to probes say that it is sick, and clients do not move to it.
#[derive(Clone, Debug, Default)]
pub struct Ailments(Arc<AtomicUsize>);

/// Counts until it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Ailment(Ailments);

impl Ailments {
    /// Adds one, such as a pool none of whose backends answers.
    pub fn report(&self) -> Ailment {
        self.0.fetch_add(1, Relaxed);
        Ailment(self.clone())
    }

    pub(crate) fn any(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

impl Drop for Ailment {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
