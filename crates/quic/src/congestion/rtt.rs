//! Splits the round-trip time into the path's own delay, its jitter, and time spent in a queue.

use crate::time::{Span, Time};

/// Steps between samples, to the jitter that a busy link adds to a round trip.
const STEPS_IN_JITTER: f64 = 3.0;
/// The shortest queue to aim for, in seconds.
const MIN_TARGET_QUEUE: f64 = 0.008;
/// A minimum that no sample has come near for this long may belong to a route that is gone.
const MIN_LIFETIME: Span = Span::from_secs(10);
/// A packet that has the path to itself meets no queue of ours, so it can replace the minimum sooner.
const MIN_LIFETIME_WHEN_IDLE: Span = Span::from_secs(3);

/// Times are in seconds, net of the delay that the peer reports for its acknowledgement.
#[derive(Debug)]
pub(super) struct Rtt {
    min: f64,
    min_seen_at: Option<Time>,
    latest: f64,
    smoothed: f64,
    /// The mean step from one sample to the next. A queue changes slowly, so it adds little to this.
    step: f64,
    steps: u32,
    /// What this end adds by being late.
    lag: f64,
}

impl Rtt {
    pub(super) fn new(guess: f64) -> Self {
        Self { min: guess, min_seen_at: None, latest: guess, smoothed: guess, step: 0.0, steps: 0, lag: 0.0 }
    }

    pub(super) fn update(&mut self, now: Time, sample: f64, alone: bool) {
        let Some(min_seen_at) = self.min_seen_at else {
            *self = Self { min_seen_at: Some(now), lag: self.lag, ..Self::new(sample) };
            return;
        };
        self.steps = (self.steps + 1).min(32);
        // One outlier, such as a packet held through a fade, must not pass for jitter.
        let step = (sample - self.latest).abs().min(3.0 * self.step + 0.005);
        self.step += (step - self.step) / f64::from(self.steps);
        self.latest = sample;
        self.smoothed += (sample - self.smoothed) * if alone { 0.5 } else { 0.25 };
        if sample <= self.base() {
            self.set_min(now, sample.min(self.min));
        } else if alone && now - min_seen_at > MIN_LIFETIME_WHEN_IDLE {
            self.set_min(now, sample);
        }
    }

    pub(super) fn set_min(&mut self, now: Time, min: f64) {
        self.min = min;
        self.min_seen_at = Some(now);
    }

    pub(super) fn set_lag(&mut self, lag: f64) {
        self.lag = lag;
    }

    pub(super) fn min_is_stale(&self, now: Time) -> bool {
        self.min_seen_at.is_some_and(|at| now - at > MIN_LIFETIME)
    }

    pub(super) fn has_sample(&self) -> bool {
        self.min_seen_at.is_some()
    }

    pub(super) fn min(&self) -> f64 {
        self.min
    }

    pub(super) fn smoothed(&self) -> f64 {
        self.smoothed
    }

    /// How much jitter adds to the minimum when the link is busy but has no queue.
    pub(super) fn jitter(&self) -> f64 {
        STEPS_IN_JITTER * self.step + self.lag
    }

    /// The round trip with no queue.
    pub(super) fn base(&self) -> f64 {
        self.min + self.jitter()
    }

    pub(super) fn queue(&self) -> f64 {
        (self.smoothed - self.base()).max(0.0)
    }

    /// The queue to aim for: enough to keep the link busy, little beside the round trip.
    pub(super) fn target_queue(&self) -> f64 {
        (self.min / 20.0).max(MIN_TARGET_QUEUE)
    }

    /// A queue that flows like this one do not keep up, even many of them.
    pub(super) fn long_queue(&self) -> f64 {
        6.0 * self.target_queue()
    }
}
