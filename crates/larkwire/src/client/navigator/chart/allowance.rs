//! Bounds what a directory can make a client send to hosts that are no edges.

use std::time::{Duration, Instant};

/// How many probes may go to addresses that have never answered. An address that does answer gives its own back.
const MOST: u32 = 128;
/// How long one more takes to earn.
const REFILL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::client::navigator) struct Allowance {
    spent: u32,
    refilled_at: Option<Instant>,
}

impl Allowance {
    /// Whether a probe may leave.
    pub(super) fn spend(&mut self, now: Instant) -> bool {
        self.refill(now);
        let may = self.spent < MOST;
        self.spent += u32::from(may);
        may
    }

    /// Whether some can be risked on what may be a tunnel, with enough left to find a city afterwards.
    pub(super) fn is_ample(&mut self, now: Instant) -> bool {
        self.refill(now);
        self.spent < MOST / 4
    }

    pub(super) fn give_back(&mut self, probes: u32) {
        self.spent = self.spent.saturating_sub(probes);
    }

    fn refill(&mut self, now: Instant) {
        let since = self.refilled_at.get_or_insert(now);
        let earned = now.saturating_duration_since(*since).div_duration_f64(REFILL) as u32;
        *since += REFILL * earned;
        self.give_back(earned);
    }
}
