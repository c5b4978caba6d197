//! When a safe request is also sent to a second backend, and how many may be. It has no I/O and no clock.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::StatusCode;

/// Below this a hedge gains a client nothing that it would notice.
const LEAST_DELAY_US: u32 = 50_000;
const FIRST_DELAY_US: u32 = 100_000;
const MOST_DELAY_US: u32 = 2_000_000;
/// One request in this many outlasts the delay.
const LATE_ONE_IN: u32 = 20;
/// How many answers pay for one hedge, which bounds the extra load when every backend is slow.
const PRICE: u32 = 10;
const FIRST_CREDIT: u32 = 10 * PRICE;
const MOST_CREDIT: u32 = 100 * PRICE;

/// How good an answer is, from the best to the worst. A hedge replaces none with a worse one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Grade {
    Good,
    /// It finds fault with the request, as another backend may not: a replica can be behind.
    Refusal,
    Failure,
    /// It says that this backend cannot serve, and nothing of the request.
    Unserved,
}

impl From<StatusCode> for Grade {
    fn from(status: StatusCode) -> Self {
        match status.as_u16() {
            502 | 503 => Self::Unserved,
            408 | 429 | 500.. => Self::Failure,
            400.. => Self::Refusal,
            _ => Self::Good,
        }
    }
}

/// The delay and the budget of one route on one worker. Only that worker writes to it.
pub(super) struct Hedges {
    delay_us: AtomicU32,
    credit: AtomicU32,
}

impl Default for Hedges {
    fn default() -> Self {
        Self { delay_us: FIRST_DELAY_US.into(), credit: FIRST_CREDIT.into() }
    }
}

impl Hedges {
    /// The 95th percentile of recent waits for a response's head.
    pub(super) fn delay(&self) -> Duration {
        Duration::from_micros(self.delay_us.load(Relaxed).into())
    }

    pub(super) fn on_answer(&self, waited: Duration) {
        // The steps up and down cancel out at the percentile.
        let delay = self.delay_us.load(Relaxed);
        let step = delay / 256;
        let delay = if waited > self.delay() { delay + step * (LATE_ONE_IN - 1) } else { delay - step };
        self.delay_us.store(delay.clamp(LEAST_DELAY_US, MOST_DELAY_US), Relaxed);
        self.credit.store((self.credit.load(Relaxed) + 1).min(MOST_CREDIT), Relaxed);
    }

    /// Pays for a hedge, if the budget allows one.
    pub(super) fn try_spend(&self) -> bool {
        self.credit.load(Relaxed).checked_sub(PRICE).map(|left| self.credit.store(left, Relaxed)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_settles_at_the_95th_percentile() {
        let hedges = Hedges::default();
        (0..5000).for_each(|n| hedges.on_answer(Duration::from_millis(n * 611 % 1000)));
        assert!((880..1020).contains(&hedges.delay().as_millis()), "{:?}", hedges.delay());
    }

    #[test]
    fn hedges_add_at_most_a_tenth() {
        let hedges = Hedges::default();
        let sent = (0..1000).filter(|_| {
            hedges.on_answer(Duration::from_secs(9));
            hedges.try_spend()
        });
        assert_eq!(sent.count(), 110);
    }
}
