//! Decides whether a request runs. One that does not is turned away as not processed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use http::HeaderName;
use larkwire_h3::{Profile, ShedOrder};
use larkwire_runtime::driver;
use larkwire_runtime::probe::Load;
use larkwire_runtime::shedding::{FULL, SHEDDING};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Stats;
use super::admitted::Exchange;
use super::batching::Errands;
use super::controller::{Class, Controller, Panner, Warning};
use super::memory::{Account, Hold, Level, MemoryBudget, Transport};
use super::roster::Roster;
use super::stats::Tally;

/// A view that is flung about cancels whole bursts of requests, so the allowance is wide: this many at once...
const CANCEL_BURST: u32 = 1000;
/// ...and then one in each of these.
const CANCEL_INTERVAL: Duration = Duration::from_millis(5);
/// The bulk requests that wait for their turn may hold this part of a worker's memory.
const WAITING_PART: usize = 4;
/// But no more than this. It is some 50,000 requests, and more could not start by their deadline.
const MOST_WAITING_BYTES: usize = 256 << 20;

/// A worker's memory, time and counters, which its HTTP/3 and TCP connections draw on alike. All workers' are made
/// one after another, and must not share cache lines.
#[repr(align(128))]
pub(super) struct Resources {
    pub(super) budget: Arc<MemoryBudget>,
    pub(super) controller: Mutex<Controller<Waiter>>,
    /// Asks the worker for a round.
    pub(super) round_wanted: AtomicWaker,
    pub(super) tally: Tally,
    /// The one that all workers share.
    pub(super) census: Arc<Mutex<crate::Census>>,
    pub(super) roster: Roster,
    pub(super) errands: Errands,
    /// New TCP connections that wait for the worker to look for so many bytes.
    pub(super) newcomers: Mutex<Vec<(usize, oneshot::Sender<()>)>>,
}

/// A request that waits for its turn.
#[expect(clippy::large_enum_variant, reason = "most are of HTTP/3, and a box would cost each an allocation")]
pub(super) enum Waiter {
    Http3(Exchange),
    /// It is told to start by a message, and that it has been shed by none.
    Tcp(oneshot::Sender<()>),
}

/// What one connection has had of its worker's [`Resources`].
pub(super) struct Quota {
    pub(super) account: Arc<Account>,
    /// When the connection will have paid off its cancellations.
    cancels_paid_at: Instant,
    pub(super) panner: Panner,
}

impl Resources {
    pub(super) fn new(budget: MemoryBudget, census: Arc<Mutex<crate::Census>>) -> Self {
        Self {
            census,
            controller: Mutex::new(Controller::new(MOST_WAITING_BYTES.min(budget.limit() / WAITING_PART))),
            budget: Arc::new(budget),
            round_wanted: AtomicWaker::new(),
            tally: Tally::default(),
            roster: Roster::default(),
            errands: Errands::default(),
            newcomers: Mutex::default(),
        }
    }

    /// Opens the account of a TCP connection, for which silent connections of any protocol make way.
    pub(super) async fn open(&self, bytes: usize) -> Option<Arc<Account>> {
        if self.budget.is_past(Level::Connections, bytes) {
            let (done, looked) = oneshot::channel();
            self.newcomers.lock().push((bytes, done));
            self.round_wanted.wake();
            _ = looked.await;
        }
        self.budget.open(bytes, Transport::Tcp)
    }

    /// The worker closes connections in its own turn, and may have no other reason for one.
    pub(super) fn report_breach(&self) {
        if self.budget.is_past(Level::Breach, 0) {
            self.round_wanted.wake();
        }
    }

    /// Finds the time for a request over TCP that has been [admitted](Quota::admit).
    pub(super) async fn take_turn(&self, class: Class) -> bool {
        if self.controller.lock().try_start(class) {
            self.tally.count(|stats| stats.requests += 1);
            return true;
        }
        let (start, started) = oneshot::channel();
        self.controller.lock().join(driver::now(), class, Waiter::Tcp(start));
        self.round_wanted.wake();
        started.await.is_ok()
    }

    /// The header that tells a client, with a response that it gets anyway, that the worker is short of time.
    pub(super) fn warning(&self) -> Option<(HeaderName, &'static str)> {
        let warning = self.controller.lock().warning(driver::now())?;
        Some(match warning {
            Warning::Full => (FULL, "?1"),
            // A client with no window takes a number for its percentage of interactive requests, and then keeps all bulk ones.
            Warning::Ration => (SHEDDING, "100"),
        })
    }

    /// What the worker tells a probe: the greater of the shares of its time and of its memory that it uses.
    pub(super) fn load(&self, now: Instant) -> Load {
        let memory = self.budget.used() as f32 / self.budget.limit() as f32;
        Load((self.controller.lock().load(now).max(memory).min(1.0) * 100.0) as u8)
    }

    /// Whether the worker has no time for handshakes from addresses that may be forged.
    pub(super) fn is_overloaded(&self) -> bool {
        self.controller.lock().is_strained()
    }

    pub(super) fn add_to(&self, stats: &mut Stats) {
        self.tally.add_to(stats);
        let now = driver::now();
        let controller = self.controller.lock();
        stats.lag = stats.lag.max(controller.lag(now));
        if let Some(warning) = controller.warning(now) {
            stats.bulk_held_back_percent = 100;
            if warning == Warning::Ration {
                stats.held_back_percent = 100;
            }
        }
        drop(controller);
        stats.memory_budget += self.budget.limit() as u64;
        // Read once, so that the two parts add up to what was used at one moment.
        let used = self.budget.used();
        let fixed = self.budget.fixed().min(used);
        stats.memory_reserved += fixed as u64;
        stats.memory_lent += (used - fixed) as u64;
        let percent = fixed.saturating_mul(100) / self.budget.limit().max(1);
        stats.most_reserved_percent = stats.most_reserved_percent.max(percent as u16);
    }

    pub(super) fn count_shed(&self, interactive: bool) {
        self.tally.count(|stats| match interactive {
            true => stats.shed_interactive += 1,
            false => stats.shed_bulk += 1,
        });
    }
}

impl Quota {
    pub(super) fn new(account: Arc<Account>, now: Instant) -> Self {
        Self { account, cancels_paid_at: now, panner: Panner::default() }
    }

    /// Finds `bytes` of memory for a request, which holds them until it ends.
    pub(super) fn admit(
        &mut self,
        resources: &Resources,
        now: Instant,
        bytes: usize,
        profile: Profile,
        has_window: bool,
    ) -> Option<(Hold, Class)> {
        let interactive = profile.is_interactive();
        // Stream limits do not bound the work of a peer that resets each request as soon as it has begun.
        if self.cancels_paid_at > now + CANCEL_BURST * CANCEL_INTERVAL {
            resources.tally.count(|stats| stats.shed_resetting += 1);
            return None;
        }
        let class = match profile.shed_order() {
            ShedOrder::First => {
                resources.controller.lock().pan(now, &mut self.panner).map(|pan| Class::Bulk { pan, bytes })
            }
            ShedOrder::Later => Some(Class::Interactive { has_window }),
            ShedOrder::Last => Some(Class::Keyed),
        };
        let admitted = class.and_then(|class| Some((self.account.reserve(bytes, interactive)?, class)));
        if admitted.is_none() {
            resources.count_shed(interactive);
        }
        admitted
    }

    /// A request that was still running has been cancelled.
    pub(super) fn on_cancel(&mut self, now: Instant) {
        self.cancels_paid_at = self.cancels_paid_at.max(now) + CANCEL_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::Backlog;

    #[tokio::test(start_paused = true)]
    async fn a_ration_has_clients_with_no_window_keep_only_their_bulk_requests() {
        let resources = Resources::new(MemoryBudget::new(1 << 30, 1 << 20), Arc::default());
        assert_eq!(resources.warning(), None);
        for _ in 0..100 {
            resources.controller.lock().begin_round(driver::now());
            tokio::time::advance(Duration::from_millis(10)).await;
            let backlog = Backlog { has_packets: true, has_handshakes: false };
            resources.controller.lock().end_round(driver::now(), backlog);
        }
        assert_eq!(resources.warning(), Some((SHEDDING, "100")));
    }
}
