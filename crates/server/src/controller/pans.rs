//! The bulk requests that wait, within a budget of bytes.
//!
//! A *pan* is the bulk requests that one client sends together, such as the tiles of a screen. They start together, since
//! their responses then share packets, and half a screen is of little use. Pans start in the order of their arrival
//! while they are *fresh*. The stale ones get what time is left after that, the newest first, since their users are
//! the likeliest still to be looking. So however long the line, a pan that is served has seldom waited long.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// For how long a pan is fresh. A worker that is just about full then keeps every wait short, and starves no pan.
const FRESH: Duration = Duration::from_secs(2);
/// Long enough for a pan to arrive.
const ARRIVAL: Duration = Duration::from_millis(250);

/// Names a pan. The oldest sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pan {
    began: Instant,
    number: u64,
}

impl Pan {
    /// Until when the client's bulk requests belong to a pan that begins `now`.
    pub(crate) fn ends(now: Instant) -> Instant {
        now + ARRIVAL
    }
}

pub(super) struct Pans<T> {
    /// Each request with its bytes. No pan here is empty.
    waiting: BTreeMap<Pan, VecDeque<(usize, T)>>,
    bytes: usize,
    budget: usize,
    /// The pan whose request started last.
    current: Option<Pan>,
    count: u64,
}

impl<T> Pans<T> {
    pub(super) fn new(budget: usize) -> Self {
        Self { waiting: BTreeMap::new(), bytes: 0, budget, current: None, count: 0 }
    }

    pub(super) fn begin_pan(&mut self, now: Instant) -> Pan {
        self.count += 1;
        Pan { began: now, number: self.count }
    }

    pub(super) fn join(&mut self, pan: Pan, bytes: usize, request: T) {
        self.bytes += bytes;
        self.waiting.entry(pan).or_default().push_back((bytes, request));
    }

    /// The request to start next.
    pub(super) fn next(&mut self, now: Instant) -> Option<T> {
        let pan = match self.current {
            Some(pan) if self.waiting.contains_key(&pan) => pan,
            _ => self.oldest_fresh(now).or_else(|| self.waiting.keys().next_back().copied())?,
        };
        self.current = Some(pan);
        self.take(pan)
    }

    /// A request of the oldest pan, if that has waited until its `deadline` or the line is over its budget.
    pub(super) fn shed(&mut self, now: Instant, deadline: Duration) -> Option<T> {
        if self.bytes <= self.budget && self.lag(now) < deadline {
            return None;
        }
        self.take(*self.waiting.keys().next()?)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn is_nearly_full(&self) -> bool {
        self.bytes > self.budget - self.budget / 8
    }

    /// Whether more waits than pans that meet by chance explain.
    pub(super) fn is_long(&self, now: Instant) -> bool {
        self.lag(now) >= FRESH / 2 || self.is_nearly_full()
    }

    /// Whether pans now come faster than they start, so that some are about to go stale.
    pub(super) fn is_crowded(&self, now: Instant) -> bool {
        self.oldest_fresh(now).is_some_and(|pan| now >= pan.began + FRESH / 2)
    }

    pub(super) fn lag(&self, now: Instant) -> Duration {
        self.waiting.keys().next().map_or(Duration::ZERO, |pan| now.saturating_duration_since(pan.began))
    }

    fn oldest_fresh(&self, now: Instant) -> Option<Pan> {
        let mut fresh = match now.checked_sub(FRESH) {
            Some(began) => self.waiting.range(Pan { began, number: u64::MAX }..),
            None => self.waiting.range(..),
        };
        fresh.next().map(|(pan, _)| *pan)
    }

    fn take(&mut self, pan: Pan) -> Option<T> {
        let requests = self.waiting.get_mut(&pan)?;
        let (bytes, request) = requests.pop_front()?;
        if requests.is_empty() {
            self.waiting.remove(&pan);
        }
        self.bytes -= bytes;
        debug_assert!(self.bytes == 0 || !self.waiting.is_empty());
        Some(request)
    }
}
