//! Tells the application how a stream's sending half has ended, from where that is found out.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use crate::time::{Span, Time};

/// Learns the fate of a message. Exactly one method is called for each message that it follows.
///
/// They are called from within the connection, so they must be quick and must not use it.
pub trait Receipt: Send + Sync {
    /// The peer has acknowledged the last byte, which `took` so long. `rtt` is the smoothed round trip.
    fn delivered(&self, took: Duration, rtt: Duration);

    /// The stream was reset first, or the connection has been dropped.
    fn given_up(&self);
}

/// A [`Receipt`] that has yet to be called. Dropping it gives the message up.
pub(crate) struct Follower {
    receipt: Option<Arc<dyn Receipt>>,
    since: Time,
}

impl Follower {
    pub(crate) fn new(receipt: Arc<dyn Receipt>, since: Time) -> Self {
        Self { receipt: Some(receipt), since }
    }

    pub(crate) fn on_delivered(mut self, now: Time, rtt: Span) {
        if let Some(receipt) = self.receipt.take() {
            receipt.delivered((now - self.since).into(), rtt.into());
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        if let Some(receipt) = self.receipt.take() {
            receipt.given_up();
        }
    }
}

impl fmt::Debug for Follower {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Follower").field("since", &self.since).finish_non_exhaustive()
    }
}
