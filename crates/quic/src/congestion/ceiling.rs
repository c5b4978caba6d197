//! The limit on the sending rate after loss or an ECN mark has shown congestion without a queue.

use crate::time::{Time, seconds};

/// Steps from backing off to being back at the level. A step is a busy round trip, or three seconds.
const STEPS_TO_LEVEL: f64 = 12.0;
/// A round trip with fewer seconds than this, and fewer bytes, is only part of a step. Otherwise the climb would
/// outrun the evidence of loss.
const LEAST_STEP: f64 = 0.1;
const LEAST_STEP_BYTES: f64 = 8_000.0;
/// Fewer than three packets show only that a policer had saved up for them.
const LEAST_MEASURED_BYTES: u64 = 3600;

/// Starts below the rate that was being delivered, lingers just under it, and then climbs ever faster, in the
/// shape of Cubic's curve (RFC 9438).
#[derive(Debug)]
pub(super) struct Ceiling {
    /// What arrived while the link was dropping, in bytes a second. Zero until measured.
    delivered: f64,
    /// What had to be sent for that, given the radio's loss.
    level: f64,
    /// The rate that met the loss.
    failed: f64,
    /// How many ceilings in a row met as much loss, though each was below what had been delivered.
    pub(super) strikes: u8,
    since: Time,
    /// What has arrived since, of the packets that were already under way.
    late_bytes: u64,
    rounds: f64,
    steps: f64,
}

impl Ceiling {
    pub(super) fn new(now: Time, rate: f64, cut: f64, strikes: u8) -> Self {
        Self {
            delivered: 0.0,
            level: rate * (1.0 - cut),
            failed: rate,
            strikes,
            since: now,
            late_bytes: 0,
            rounds: 0.0,
            steps: 0.0,
        }
    }

    pub(super) fn on_acked(&mut self, size: u16) {
        self.late_bytes += u64::from(size);
    }

    pub(super) fn is_measurable(&self) -> bool {
        self.late_bytes >= LEAST_MEASURED_BYTES
    }

    /// Takes in the `recent` rate of delivery. Loss makes that swing, so the mean since backing off replaces it
    /// once it spans `enough` seconds.
    pub(super) fn measure(&mut self, now: Time, recent: f64, enough: f64, radio_loss: f64) {
        let span = seconds(self.since, now);
        let delivered = if span > enough { self.late_bytes as f64 / span } else { recent };
        self.delivered = delivered;
        // If more arrived than was thought to have been sent, that estimate was wrong.
        self.level = (delivered / (1.0 - radio_loss.min(0.1))).min(self.failed.max(delivered));
    }

    pub(super) fn on_round(&mut self, now: Time, busy_for: f64) {
        self.rounds += (busy_for / LEAST_STEP.min(LEAST_STEP_BYTES / self.rate())).min(1.0);
        self.steps = self.rounds + seconds(self.since, now) / 3.0;
    }

    pub(super) fn rate(&self) -> f64 {
        self.level * (0.96 + 0.12 * (self.steps / STEPS_TO_LEVEL - 1.0).powi(3))
    }

    /// Whether the rate is below what the link has delivered, so that any loss is the radio's.
    pub(super) fn is_gentle(&self) -> bool {
        self.rate() < 0.94 * self.delivered
    }

    /// Whether the rate has climbed so far that the congestion must be gone.
    pub(super) fn is_outgrown(&self) -> bool {
        self.steps > 3.5 * STEPS_TO_LEVEL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_delivered_outweighs_a_low_estimate() {
        let mut ceiling = Ceiling::new(Time::START, 1_400.0, 0.2, 0);
        ceiling.measure(Time::START, 800_000.0, 0.1, 0.08);
        assert!((600_000.0..800_000.0).contains(&ceiling.rate()), "{ceiling:?}");
    }
}
