//! How one store has been answering, and so whether work should wait for it. This does no I/O and reads no clock.

use std::time::Duration;

use tokio::time::Instant;

use crate::Error;
use crate::store::{Seen, Site};

/// An outage that has lasted this long is no failover and no restart.
const LASTING: Duration = Duration::from_secs(60);
/// A commit takes milliseconds. Once one is this overdue, work that has a choice of shards goes to another.
pub(crate) const LATE: Duration = Duration::from_millis(400);
/// A batch that is this overdue has met a stall.
const STALL: Duration = Duration::from_millis(50);
/// A stall with no other this long before it says nothing of the next. A failover is one.
const STALL_MEMORY: Duration = Duration::from_secs(10);
/// The time over which [`Reach::drag`] is a mean.
const DRAG_MEMORY: Duration = Duration::from_secs(5);

/// How a store that works answers just now.
pub(crate) struct Reach {
    pub(crate) site: Site,
    /// The network's round trip.
    pub(crate) distance: Duration,
    /// How much longer than that a batch has been out.
    pub(crate) overdue: Duration,
    /// The time since its last answer.
    pub(crate) silence: Duration,
    /// What its repeated stalls have lately added to a batch that is sent at any moment.
    pub(crate) drag: Duration,
}

#[derive(Default)]
pub(crate) struct Health {
    pub(crate) seen: Option<Seen>,
    pub(crate) failure: Option<Error>,
    pub(crate) objection: Option<Error>,
    /// Where the server that answered last is.
    site: Site,
    distance: Duration,
    answered_at: Option<Instant>,
    /// When the oldest batch since the last success was sent.
    waiting_since: Option<Instant>,
    /// When the last stall ended.
    stalled_at: Option<Instant>,
    drag: Duration,
}

impl Health {
    pub(crate) fn on_send(&mut self, now: Instant) {
        self.waiting_since.get_or_insert(now);
    }

    pub(crate) fn on_answer(&mut self, now: Instant, site: Site, distance: Duration) {
        let overdue = self.overdue(now);
        let mut cost = Duration::ZERO;
        if overdue >= STALL {
            if self.stalled_at.is_some_and(|last| now - last < STALL_MEMORY + overdue) {
                cost = overdue.min(LATE);
            }
            self.stalled_at = Some(now);
        }
        // The answer stands for all the time since the last, so a busy edge and an idle one find the same mean.
        let span = self.answered_at.map_or(Duration::ZERO, |last| now - last);
        let kept = (-span.div_duration_f64(DRAG_MEMORY)).exp();
        self.drag = self.drag.mul_f64(kept) + cost.mul_f64(1.0 - kept);
        self.site = site;
        self.distance = distance;
        self.answered_at = Some(now);
        self.waiting_since = None;
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.waiting_since.is_none()
    }

    /// Whether the store has been out of reach for a whole `timeout`, or waits for a person.
    pub(crate) fn is_down(&self, now: Instant, timeout: Duration) -> bool {
        matches!(self.failure, Some(Error::NeedsMigration | Error::Refuted(_))) || self.waited(now) >= timeout
    }

    /// Whether the store is unlikely to be back within a client's deadline.
    pub(crate) fn is_gone(&self, now: Instant) -> bool {
        self.waited(now) >= LASTING
    }

    /// `None` unless the store's last batch succeeded.
    pub(crate) fn reach(&self, now: Instant) -> Option<Reach> {
        if self.failure.is_some() {
            return None;
        }
        Some(Reach {
            site: self.site.clone(),
            distance: self.distance,
            overdue: self.overdue(now),
            silence: now - self.answered_at?,
            drag: self.drag,
        })
    }

    fn waited(&self, now: Instant) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn overdue(&self, now: Instant) -> Duration {
        self.waited(now).saturating_sub(self.distance)
    }
}
