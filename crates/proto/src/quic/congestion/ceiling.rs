//! The limit on the sending rate after loss or an ECN mark has shown congestion without a queue.

use std::time::Instant;

use super::rate::seconds;

/// Steps from backing off to being back at the level. A step is a busy round trip, or a second.
const STEPS_TO_LEVEL: f64 = 8.0;

/// Starts below the rate that was being delivered, lingers near it, and then climbs ever faster, in the
/// shape of Cubic's curve (RFC 9438).
#[derive(Debug)]
pub(super) struct Ceiling {
    /// What arrived while the link was dropping, in bytes a second.
    pub(super) level: f64,
    since: Instant,
    rounds: u32,
    steps: f64,
}

impl Ceiling {
    pub(super) fn new(now: Instant, level: f64) -> Self {
        Self { level, since: now, rounds: 0, steps: 0.0 }
    }

    pub(super) fn on_round(&mut self, now: Instant, busy: bool) {
        self.rounds += u32::from(busy);
        self.steps = f64::from(self.rounds) + seconds(self.since, now);
    }

    pub(super) fn rate(&self) -> f64 {
        self.level * (1.0 + 0.15 * (self.steps / STEPS_TO_LEVEL - 1.0).powi(3))
    }

    /// Whether the rate is below what the link has delivered, so that any loss is the radio's.
    pub(super) fn is_gentle(&self) -> bool {
        self.steps < STEPS_TO_LEVEL / 2.0
    }

    /// Whether the rate has climbed so far that the congestion must be gone.
    pub(super) fn is_outgrown(&self) -> bool {
        self.steps > 3.0 * STEPS_TO_LEVEL
    }
}
