//! Names in the log each payment that the edge leaves in doubt.

use larkwire_ledger::Key;

/// Work on a payment. If it is dropped, as when the edge exits, that payment is logged.
pub(super) struct Unfinished<'a>(Option<&'a Key>);

impl<'a> Unfinished<'a> {
    pub(super) fn new(key: &'a Key) -> Self {
        Self(Some(key))
    }

    pub(super) fn finish(mut self) {
        self.0 = None;
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        if let Some(key) = self.0 {
            log_doubt(key, "edge_stopped");
        }
    }
}

pub(super) fn log_doubt(key: &Key, reason: &str) {
    let text = String::from_utf8_lossy(key.text());
    tracing::error!(host = key.host(), key = ?text, reason, "a payment is in doubt");
}
