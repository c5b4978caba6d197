//! Decides whether a request runs. One that does not is turned away as not processed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Stats;
use super::budget::{Account, Budget, Loan};
use super::load::Load;
use super::stats::Tally;

/// What a running request is taken to cost in its task and in the service's buffers.
const REQUEST_BYTES: usize = 32 * 1024;
/// A map that is flung about cancels whole screens of tiles, so the allowance is wide: this many at once...
const CANCEL_BURST: u32 = 1000;
/// ...and then one in each of these.
const CANCEL_INTERVAL: Duration = Duration::from_millis(5);
/// A connection's requests within this time share one fate.
const LOT_LIFE: Duration = Duration::from_millis(50);

/// A worker's memory, time and counters, which its HTTP/3 and TCP connections draw on alike.
pub(super) struct Share {
    pub(super) budget: Arc<Budget>,
    pub(super) load: Load,
    pub(super) tally: Tally,
}

/// What one connection has had of a [`Share`].
pub(super) struct Standing {
    account: Arc<Account>,
    /// When the connection will have paid off its cancellations.
    cancels_paid_at: Instant,
    /// Its place in the order of shedding, from 0 to 1. Half of the maps whole are worth more than all of them
    /// with holes, and cost fewer packets, so a burst draws one lot.
    lot: f32,
    lot_expires: Instant,
}

impl Share {
    pub(super) fn new(memory: usize) -> Self {
        Self { budget: Arc::new(Budget::new(memory)), load: Load::default(), tally: Tally::default() }
    }

    pub(super) fn add_to(&self, stats: &mut Stats) {
        self.tally.add_to(stats);
        stats.lag = stats.lag.max(self.load.lag());
        stats.memory_budget += self.budget.limit() as u64;
        stats.memory_reserved += self.budget.reserved() as u64;
        stats.memory_lent += self.budget.lent() as u64;
    }
}

impl Standing {
    pub(super) fn new(account: Arc<Account>, now: Instant) -> Self {
        Self { account, cancels_paid_at: now, lot: 0.0, lot_expires: now }
    }

    /// Finds the time and the memory for a request, which holds the loan while it runs.
    pub(super) fn admit(&mut self, share: &Share, now: Instant, interactive: bool) -> Option<Loan> {
        // Stream limits do not bound the work of a peer that resets each request as soon as it has begun.
        if self.cancels_paid_at > now + CANCEL_BURST * CANCEL_INTERVAL {
            share.tally.count(|stats| stats.shed_resetting += 1);
            return None;
        }
        if self.lot_expires <= now {
            (self.lot, self.lot_expires) = (rand::random(), now + LOT_LIFE);
        }
        let has_time = self.lot >= share.load.share_to_shed(interactive);
        let loan = has_time.then(|| self.account.borrow(REQUEST_BYTES, interactive)).flatten();
        share.tally.count(|stats| match (&loan, interactive) {
            (Some(_), _) => stats.requests += 1,
            (None, true) => stats.shed_interactive += 1,
            (None, false) => stats.shed_bulk += 1,
        });
        loan
    }

    /// A request that was still running has been cancelled.
    pub(super) fn on_cancel(&mut self, now: Instant) {
        self.cancels_paid_at = self.cancels_paid_at.max(now) + CANCEL_INTERVAL;
    }
}
