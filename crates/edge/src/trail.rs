//! Where a request has been sent, for the access log.

use std::sync::Arc;

use parking_lot::Mutex;

/// It is shared, since a write's call can outlast its client's request.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trail(Arc<Mutex<Option<String>>>);

impl Trail {
    pub(crate) fn note(&self, backend: &str) {
        *self.0.lock() = Some(backend.into());
    }

    /// The one that has answered, or else the last that was asked.
    pub(crate) fn backend(&self) -> Option<String> {
        self.0.lock().clone()
    }
}
