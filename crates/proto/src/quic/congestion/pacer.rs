//! Spreads packets over time, in bursts large enough to be cheap.

use std::time::{Duration, Instant};

/// A timer that fires this late costs no throughput.
const CATCH_UP: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(super) struct Pacer {
    /// When everything sent so far has been paid for.
    paid_at: Instant,
    /// What is left of the burst under way, in bytes.
    burst: u64,
}

impl Pacer {
    pub(super) fn new(now: Instant) -> Self {
        Self { paid_at: now, burst: 0 }
    }

    pub(super) fn next_burst(&self) -> Instant {
        self.paid_at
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
        let earliest = now.checked_sub(CATCH_UP).unwrap_or(now);
        self.paid_at = self.paid_at.max(earliest) + Duration::from_secs_f64(size as f64 / rate);
        self.burst = self.burst.saturating_sub(size);
    }

    /// Ends the burst under way, so that it is not resumed later on top of another.
    pub(super) fn end_burst(&mut self) {
        self.burst = 0;
    }
}
