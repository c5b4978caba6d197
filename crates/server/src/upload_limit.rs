//! How a service takes the time limit of a request's body into its own hands.

use std::sync::Weak;
use std::time::Duration;

use larkwire_h3::{StreamId, Timeouts};
use larkwire_runtime::driver::Session;

/// An extension of an HTTP/3 request that has a body, which is reset if that stalls for the server's `body_stall`.
/// Over TCP the server sets no such limit.
#[derive(Clone)]
pub struct UploadLimit(pub(super) Weak<Session>, pub(super) StreamId);

impl UploadLimit {
    /// For a service that has limits of its own. Its response must then carry [`Timeouts`], or has no limit either.
    pub fn lift(&self) {
        let none = Timeouts { head: Duration::MAX, body_stall: Duration::MAX };
        if let Some(session) = self.0.upgrade() {
            session.update(|state, now| state.h3.set_timeouts(now, self.1, none));
        }
    }
}

impl std::fmt::Debug for UploadLimit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("UploadLimit").finish_non_exhaustive()
    }
}
