//! The stall limit of a response that turns out to be a series of messages.

use std::time::Duration;

use http::HeaderMap;

use crate::{Timeouts, semantics};

/// An extension of a request whose limits the app has not chosen.
#[derive(Clone, Copy)]
pub(crate) struct StreamLimit(pub(crate) Duration);

impl StreamLimit {
    /// What replaces `timeouts` once a head with these fields has come, if anything does.
    pub(crate) fn after(self, response: &HeaderMap, timeouts: Timeouts) -> Option<Timeouts> {
        semantics::is_stream(response).then_some(Timeouts { body_stall: self.0, ..timeouts })
    }
}
