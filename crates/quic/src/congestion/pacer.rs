//! Spreads packets over time, in bursts large enough to be cheap.

use crate::time::{Span, Time};

/// A timer that fires this late costs no throughput.
const CATCH_UP: Span = Span::from_millis(2);
/// A process that is later than this has been paused, and is not merely busy.
const MAX_LAG: Span = Span::from_millis(150);

#[derive(Debug)]
pub(super) struct Pacer {
    /// When everything sent so far has been paid for.
    paid_at: Time,
    /// What is left of the burst under way, in bytes.
    burst: u64,
    /// How late bursts have been leaving, beyond [`CATCH_UP`].
    lag: Span,
}

impl Pacer {
    pub(super) fn new(now: Time) -> Self {
        Self { paid_at: now, burst: 0, lag: Span::ZERO }
    }

    pub(super) fn next_burst(&self) -> Time {
        self.paid_at
    }

    /// Data that could have left at `due` was kept waiting until now, as the process was busy.
    pub(super) fn on_woken(&mut self, now: Time, due: Time) {
        let late = (now - (due + CATCH_UP)).min(MAX_LAG);
        self.lag = late.max(self.lag * 7 / 8);
    }

    pub(super) fn lag(&self) -> Span {
        self.lag
    }

    pub(super) fn forget_lag(&mut self) {
        self.lag = Span::ZERO;
    }

    /// The seconds that a burst must make up for. With one burst in each of a busy process's turns, the
    /// connection would otherwise get a small part of its rate.
    pub(super) fn arrears(&self, now: Time) -> f64 {
        (now - self.paid_at).min(self.lag).as_secs_f64()
    }

    /// Bytes that may leave now, in bursts of `burst`.
    pub(super) fn room(&mut self, now: Time, burst: u64) -> u64 {
        if self.paid_at <= now {
            self.burst = burst;
        }
        self.burst
    }

    /// Bytes that may leave now on credit, ahead of their turn.
    pub(super) fn urgent_room(&self, now: Time, rate: f64, credit: u64) -> u64 {
        credit.saturating_sub(((self.paid_at - now).as_secs_f64() * rate) as u64)
    }

    pub(super) fn on_sent(&mut self, now: Time, size: u64, rate: f64) {
        let earliest = now - (CATCH_UP + self.lag);
        self.paid_at = self.paid_at.max(earliest) + Span::from_secs_f64(size as f64 / rate);
        self.burst = self.burst.saturating_sub(size);
    }

    /// Ends the burst under way, so that it is not resumed later on top of another.
    pub(super) fn end_burst(&mut self) {
        self.burst = 0;
    }
}
