//! Tells a client's interactive requests from its bulk ones, once.

use std::time::Instant;

use crate::burst::{Burst, Family, Guess};
use crate::connection::Connection;

/// Judges a client's requests as the app makes them. Later, a stall can bunch lone ones, and retries can spread a burst out.
#[derive(Debug, Default)]
pub struct Classifier(Burst<()>);

impl Classifier {
    /// For a request with no priority, which is likely to go over `connection`. POSTs get no guess, since those that are
    /// made together, such as payments, are no burst.
    pub fn guess(
        &mut self,
        now: Instant,
        method: &[u8],
        path: &[u8],
        connection: Option<&Connection>,
    ) -> Option<Guess> {
        if method == b"POST" {
            return None;
        }
        let family = Family::of(method, path);
        let is_in_burst = self.0.siblings(now, family).is_some();
        self.0.record(now, family, ());
        let is_bulk = is_in_burst || connection.is_some_and(|connection| connection.has_many_of(family));
        Some(if is_bulk { Guess::Bulk } else { Guess::Interactive })
    }
}
