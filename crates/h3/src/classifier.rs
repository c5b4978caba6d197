//! Tells a client's interactive requests from its bulk ones, once.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Instant;

use crate::burst::{Burst, Family, Guess};
use crate::connection::Connection;

/// Judges a client's requests as the app makes them. Later, a stall can bunch lone ones, and retries can spread a burst out.
#[derive(Debug, Default)]
pub struct Classifier {
    burst: Burst<Instant>,
    /// The family of each of the latest bursts, and when its first and its fourth request were made.
    starts: VecDeque<(Family, RangeInclusive<Instant>)>,
}

/// More bursts than this do not begin while one's first requests await their first attempt.
const STARTS: usize = 8;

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
        let siblings = self.burst.siblings(now, family);
        if let Some([.., first]) = siblings
            && !self.covers(family, first)
        {
            self.starts.truncate(STARTS - 1);
            self.starts.push_front((family, first..=now));
        }
        self.burst.record(now, family, now);
        let is_bulk =
            siblings.is_some() || connection.is_some_and(|connection| connection.has_many_of(family));
        Some(if is_bulk { Guess::Bulk } else { Guess::Interactive })
    }

    /// Until when a request that was judged at `made` may turn out to lead a burst, if its like have lately made one.
    pub fn may_lead_until(&self, made: Instant, method: &[u8], path: &[u8]) -> Option<Instant> {
        let family = Family::of(method, path);
        self.starts.iter().any(|(of, _)| *of == family).then_some(made + Burst::<Instant>::SPAN)
    }

    /// Whether a request that was judged at `made`, and seemed to be alone, has turned out to be among the first of a burst.
    pub fn has_led_a_burst(&self, made: Instant, method: &[u8], path: &[u8]) -> bool {
        self.covers(Family::of(method, path), made)
    }

    fn covers(&self, family: Family, time: Instant) -> bool {
        self.starts.iter().any(|(of, span)| *of == family && span.contains(&time))
    }
}
