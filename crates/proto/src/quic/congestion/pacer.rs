//! Spreads packets over time, in bursts large enough to be cheap.

use std::time::{Duration, Instant};

/// A timer that fires this late costs no throughput.
const CATCH_UP: Duration = Duration::from_millis(2);
/// A process that is later than this has been paused, and is not merely busy.
const MAX_LAG: Duration = Duration::from_millis(150);

#[derive(Debug)]
pub(super) struct Pacer {
    /// When everything sent so far has been paid for.
    paid_at: Instant,
    /// What is left of the burst under way, in bytes.
    burst: u64,
    /// How late bursts have been leaving, beyond [`CATCH_UP`].
    lag: Duration,
}

impl Pacer {
    pub(super) fn new(now: Instant) -> Self {
        Self { paid_at: now, burst: 0, lag: Duration::ZERO }
    }

    pub(super) fn next_burst(&self) -> Instant {
        self.paid_at
    }

    /// Data that could have left at `due` was kept waiting until now, as the process was busy.
    pub(super) fn on_woken(&mut self, now: Instant, due: Instant) {
        let late = now.saturating_duration_since(due + CATCH_UP).min(MAX_LAG);
        self.lag = late.max(self.lag * 7 / 8);
    }

    pub(super) fn lag(&self) -> Duration {
        self.lag
    }

    pub(super) fn forget_lag(&mut self) {
        self.lag = Duration::ZERO;
    }

    /// The seconds that a burst must make up for. With one burst in each of a busy process's turns, the
    /// connection would otherwise get a small part of its rate.
    pub(super) fn arrears(&self, now: Instant) -> f64 {
        now.saturating_duration_since(self.paid_at).min(self.lag).as_secs_f64()
    }

    /// Bytes that may leave now, in bursts of `burst`.
    pub(super) fn room(&mut self, now: Instant, burst: u64) -> u64 {
        if self.paid_at <= now {
            self.burst = burst;
        }
        self.burst
    }

    /// Bytes that may leave now on credit, ahead of their turn.
    pub(super) fn urgent_room(&self, now: Instant, rate: f64, credit: u64) -> u64 {
        credit.saturating_sub((self.paid_at.saturating_duration_since(now).as_secs_f64() * rate) as u64)
    }

    pub(super) fn on_sent(&mut self, now: Instant, size: u64, rate: f64) {
        let earliest = now.checked_sub(CATCH_UP + self.lag).unwrap_or(now);
        self.paid_at = self.paid_at.max(earliest) + Duration::from_secs_f64(size as f64 / rate);
        self.burst = self.burst.saturating_sub(size);
    }

    /// Ends the burst under way, so that it is not resumed later on top of another.
    pub(super) fn end_burst(&mut self) {
        self.burst = 0;
    }
}
