//! Decides whether a request runs. One that does not is turned away as not processed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use larkwire_h3::{Field, Profile, ShedOrder};
use larkwire_runtime::driver;
use larkwire_runtime::shedding::SHEDDING;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::admitted::Exchange;
use super::memory::{Account, Hold, Level, MemoryBudget, Transport};
use super::request_queue::{Class, Part, RequestQueue};
use super::roster::Roster;
use super::stats::Tally;
use super::{ResponseHead, Stats};

/// A view that is flung about cancels whole bursts of requests, so the allowance is wide: this many at once...
const CANCEL_BURST: u32 = 1000;
/// ...and then one in each of these.
const CANCEL_INTERVAL: Duration = Duration::from_millis(5);
/// Long enough for a burst's first request to be answered, and for a client that awaits that to send the rest.
const BURST: Duration = Duration::from_secs(2);
/// Long enough for a burst to arrive.
const REFUSED_BURST: Duration = Duration::from_millis(250);
/// With requests waiting this long, a worker has no time for handshakes from addresses that may be forged.
const OVERLOADED: Duration = Duration::from_millis(250);

/// A worker's memory, time and counters, which its HTTP/3 and TCP connections draw on alike. All workers' are made
/// one after another, and must not share cache lines.
#[repr(align(128))]
pub(super) struct Resources {
    pub(super) budget: Arc<MemoryBudget>,
    pub(super) queue: Mutex<RequestQueue<Waiter>>,
    /// Asks the worker for a round.
    pub(super) round_wanted: AtomicWaker,
    pub(super) tally: Tally,
    /// The one that all workers share.
    pub(super) census: Arc<Mutex<crate::Census>>,
    pub(super) roster: Roster,
    /// New TCP connections that wait for the worker to look for so many bytes.
    pub(super) newcomers: Mutex<Vec<(usize, oneshot::Sender<()>)>>,
}

/// A request that waits for its turn.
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
    /// Until when its bulk requests belong to one burst.
    burst_ends: Instant,
    burst_is_let_in: bool,
}

impl Resources {
    pub(super) fn new(budget: MemoryBudget, census: Arc<Mutex<crate::Census>>) -> Self {
        Self {
            census,
            budget: Arc::new(budget),
            queue: Mutex::new(RequestQueue::new()),
            round_wanted: AtomicWaker::new(),
            tally: Tally::default(),
            roster: Roster::default(),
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
        if self.queue.lock().try_start(class) {
            self.tally.count(|stats| stats.requests += 1);
            return true;
        }
        let (start, started) = oneshot::channel();
        self.queue.lock().join(driver::now(), class, Waiter::Tcp(start));
        self.round_wanted.wake();
        started.await.is_ok()
    }

    /// Tells the client, with a response that it gets anyway, what is likely to be turned away.
    pub(super) fn warn_if_shedding(&self, head: &mut ResponseHead) {
        let queue = self.queue.lock();
        if queue.is_overwhelmed(driver::now()) {
            let value = queue.ration().map_or("?1".into(), |percent| percent.to_string());
            head.push(Field::new(SHEDDING.to_string(), value));
        }
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.queue.lock().lag() > OVERLOADED
    }

    pub(super) fn add_to(&self, stats: &mut Stats) {
        self.tally.add_to(stats);
        stats.lag = stats.lag.max(self.queue.lock().lag());
        let held_back = self.queue.lock().ration().map_or(0, |percent| 100 - percent);
        stats.held_back_percent = stats.held_back_percent.max(held_back);
        stats.memory_budget += self.budget.limit() as u64;
        // Read once, so that the two parts add up to what was used at one moment.
        let used = self.budget.used();
        let fixed = self.budget.fixed().min(used);
        stats.memory_reserved += fixed as u64;
        stats.memory_lent += (used - fixed) as u64;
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
        Self { account, cancels_paid_at: now, burst_ends: now, burst_is_let_in: true }
    }

    /// Finds `bytes` of memory for a request, which holds them until it ends.
    pub(super) fn admit(
        &mut self,
        resources: &Resources,
        now: Instant,
        bytes: usize,
        profile: Profile,
    ) -> Option<(Hold, Class)> {
        let interactive = profile.is_interactive();
        // Stream limits do not bound the work of a peer that resets each request as soon as it has begun.
        if self.cancels_paid_at > now + CANCEL_BURST * CANCEL_INTERVAL {
            resources.tally.count(|stats| stats.shed_resetting += 1);
            return None;
        }
        let class = match profile.shed_order() {
            ShedOrder::First => self.find_room(resources, now),
            ShedOrder::Later => Some(Class::Interactive),
            ShedOrder::Last => Some(Class::Payment),
        };
        let admitted = class.and_then(|class| Some((self.account.reserve(bytes, interactive)?, class)));
        if admitted.is_none() {
            resources.count_shed(interactive);
        }
        admitted
    }

    /// The end of the last burst, if that was turned away.
    pub(super) fn refuses_bulk_until(&self) -> Option<Instant> {
        (!self.burst_is_let_in).then_some(self.burst_ends)
    }

    /// A request that was still running has been cancelled.
    pub(super) fn on_cancel(&mut self, now: Instant) {
        self.cancels_paid_at = self.cancels_paid_at.max(now) + CANCEL_INTERVAL;
    }

    /// A burst is let in or turned away whole, since its answers or its rejections then share packets.
    fn find_room(&mut self, resources: &Resources, now: Instant) -> Option<Class> {
        if now < self.burst_ends {
            return (self.burst_is_let_in && resources.queue.lock().lets_in(now, Part::Rest))
                .then_some(Class::Bulk);
        }
        self.burst_is_let_in = resources.queue.lock().lets_in(now, Part::First);
        self.burst_ends = now + if self.burst_is_let_in { BURST } else { REFUSED_BURST };
        self.burst_is_let_in.then_some(Class::Probe)
    }
}
