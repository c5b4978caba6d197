//! Has a server save what it measures of a path in the client's address token, for the next connection to resume from.
//!
//! The token is sealed, names the address, and is good once at a worker. So a client can only hand the figure back.

use super::Quic;
use crate::congestion::Capacity;
use crate::time::{Span, Time};

/// A token is replaced when the rate has changed by this factor, but no more often than the first of these spans.
/// After the second it is replaced anyway, since what it says expires.
const CHANGE: f64 = 1.3;
const LEAST_AGE: Span = Span::from_secs(1);
const MOST_AGE: Span = Span::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct SavedCapacity {
    /// The rate in the client's latest token, and when that was decided.
    latest: Option<(u32, Time)>,
    /// The endpoint has yet to make that token.
    is_due: bool,
}

impl SavedCapacity {
    /// When a new token was last called for.
    pub(super) fn decided_at(&self) -> Time {
        self.latest.map_or(Time::START, |(_, at)| at)
    }
}

impl Quic {
    /// Call it while a load is being sent, so that a new token costs no packet of its own.
    pub(super) fn review_saved_capacity(&mut self) {
        let latest = self.saved_capacity.latest;
        if self.side.is_client() || latest.is_some_and(|(_, at)| self.now < at + LEAST_AGE) {
            return;
        }
        let Some(capacity @ Capacity { rate, .. }) = self.path.controller.capacity() else { return };
        let is_news = match latest {
            None => self.path.controller.is_worth_resuming(capacity),
            Some((old, at)) => {
                !(1.0 / CHANGE..CHANGE).contains(&(f64::from(rate) / f64::from(old)))
                    || self.now > at + MOST_AGE
            }
        };
        if is_news && self.streams.has_waiting() {
            self.saved_capacity = SavedCapacity { latest: Some((rate, self.now)), is_due: true };
            self.has_endpoint_news = true;
        }
    }

    /// What a new token for [`Quic::remote_address`] is to say, if one is due.
    pub(crate) fn take_capacity_to_save(&mut self) -> Option<Capacity> {
        let is_due = std::mem::take(&mut self.saved_capacity.is_due);
        if is_due && self.path.route.is_validated() { self.path.controller.capacity() } else { None }
    }
}
