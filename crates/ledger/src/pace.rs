//! When a batch may set out while others are still in flight.
//!
//! A store commits one sender's batches in turn. So the next should arrive just as the last is done: any sooner and it
//! only queues, where it could have gathered more work, and any later and work waits for the network's sake.

use std::time::Duration;

use tokio::time::Instant;

/// The timer's resolution.
const LEAST_GAP: Duration = Duration::from_millis(1);
/// Once round the earth. A longer wait is a fault, and no distance.
const FARTHEST: Duration = Duration::from_millis(400);

pub(crate) struct Pace {
    /// The network's round trip.
    distance: Option<Duration>,
    /// How long the store spends on a batch.
    gap: Duration,
    /// How long the last batch waited there for its turn.
    queue: Duration,
    last_answer: Instant,
}

impl Pace {
    pub(crate) fn new(now: Instant) -> Self {
        Self { distance: None, gap: LEAST_GAP, queue: Duration::ZERO, last_answer: now }
    }

    pub(crate) fn distance(&self) -> Duration {
        self.distance.unwrap_or_default()
    }

    /// When the next batch may follow so many, of which the last left at `last_sent`. `None` if the store has fallen behind.
    pub(crate) fn next_send(&self, in_flight: usize, last_sent: Instant) -> Option<Instant> {
        let window = 2 + self.distance().div_duration_f64(self.gap) as usize;
        // A queue at the store drains over the next round trip.
        let slack = self.queue.div_duration_f64(self.distance() + self.gap).min(1.0);
        (in_flight < window).then_some(last_sent + self.gap.mul_f64(1.0 + slack))
    }

    /// Takes in the answer to a batch on which the store says that it `spent` so long.
    pub(crate) fn on_answer(&mut self, sent: Instant, spent: Duration, now: Instant) {
        let travel = (now - sent).saturating_sub(spent).min(FARTHEST);
        let may_have_queued = sent < self.last_answer;
        self.last_answer = now;
        let Some(distance) = &mut self.distance else {
            self.distance = Some(travel);
            self.gap = spent.max(LEAST_GAP);
            return;
        };
        if travel < *distance {
            *distance = travel;
        } else if !may_have_queued {
            *distance += (travel - *distance) / 8;
        }
        self.queue = travel.saturating_sub(*distance);
        // One stall says little of the next commit.
        let gap = (self.gap * 3 + spent.min(self.gap * 2)) / 4;
        self.gap = gap.min(spent * 2).max(LEAST_GAP);
    }
}
