//! Limits copies to a share of the link's rate, beyond a burst that covers a cold start.

use crate::time::Time;

const SHARE: f64 = 0.25;
const BURST_BYTES: f64 = 24.0 * 1024.0;

#[derive(Debug)]
pub(super) struct CopyBudget {
    bytes: f64,
    filled_at: Time,
}

impl Default for CopyBudget {
    fn default() -> Self {
        Self { bytes: BURST_BYTES, filled_at: Time::START }
    }
}

impl CopyBudget {
    pub(super) fn refill(&mut self, now: Time, link_rate: f64) {
        let elapsed = now - std::mem::replace(&mut self.filled_at, now);
        self.bytes = (self.bytes + SHARE * link_rate * elapsed.as_secs_f64()).min(BURST_BYTES);
    }

    /// Takes `bytes` if they are there. What is not urgent leaves a quarter of the burst to what is.
    pub(super) fn spend(&mut self, bytes: usize, urgent: bool) -> bool {
        let left = self.bytes - bytes as f64;
        let enough = left >= if urgent { 0.0 } else { BURST_BYTES / 4.0 };
        if enough {
            self.bytes = left;
        }
        enough
    }
}
