//! Whether a server is the one that takes its port's new connections, and how it lets its own go.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire_runtime::driver;
use tokio::sync::Semaphore;

use super::Feeds;
use super::outlet::Outlet;

/// No client is told to go before this. One that has only just connected then has its request under way.
const NOTICE: Duration = Duration::from_millis(500);
/// A worker sends one client away in each of these, so that their handshakes take the new server a tenth of its time at most...
const GAP: Duration = Duration::from_millis(10);
/// ...unless that would take longer than this.
const LONGEST_SPREAD: Duration = Duration::from_secs(10);
/// After its last request, a worker's clients have this long to read what has been sent to them.
const DELIVERY_LIMIT: Duration = Duration::from_secs(60);
/// Any clock can count this far.
const LONGEST_GRACE: Duration = Duration::from_secs(365 * 86_400);

#[derive(Clone)]
pub(crate) enum Tenure {
    /// It holds an old server's sockets, and reads none of them.
    Waiting,
    Serving,
    Retiring(Arc<Retirement>),
    /// It has closed its sockets.
    Left,
}

/// What all workers of a retiring server share.
pub(crate) struct Retirement {
    feeds: Feeds,
    first_goaway: Instant,
    spread: Duration,
    grace: Duration,
    /// Has a permit for each worker that has no connection left.
    finished: Semaphore,
}

/// One worker's part in a [`Retirement`].
pub(crate) struct Farewell {
    retirement: Arc<Retirement>,
    pub(crate) outlet: Outlet,
    /// When to close the connections that are left, if none has a request by then.
    limit: Instant,
    is_finished: bool,
}

impl Retirement {
    pub(crate) fn new(feeds: Feeds, connections: u64, grace: Duration) -> Self {
        let spread = GAP.mul_f64(connections as f64 / feeds.0.len() as f64).min(LONGEST_SPREAD);
        Self {
            feeds,
            first_goaway: driver::now() + NOTICE,
            spread,
            grace: grace.min(LONGEST_GRACE),
            finished: Semaphore::new(0),
        }
    }

    /// When to tell a client to go, whose [turn](crate::Allowance::turn_to_move) this is.
    pub(crate) fn moment(&self, turn: f32) -> Instant {
        self.first_goaway + self.spread.mul_f32(turn)
    }

    /// When to close an idle client that only a response could tell to go.
    pub(crate) fn last_call(&self) -> Instant {
        self.limit() - self.grace / 2
    }

    fn limit(&self) -> Instant {
        self.first_goaway + self.spread + self.grace
    }

    /// Waits until no connection is left.
    pub(crate) async fn end(&self) {
        _ = self.finished.acquire_many(self.feeds.0.len() as u32).await;
    }

    /// Has the new server read on by itself, whatever has become of the workers.
    pub(crate) fn cut_feeds(&self) {
        for feed in &self.feeds.0 {
            _ = feed.shutdown(std::net::Shutdown::Write);
        }
    }
}

impl Farewell {
    pub(crate) fn new(retirement: Arc<Retirement>, worker: usize) -> io::Result<Self> {
        let outlet = Outlet::new(&retirement.feeds.0[worker])?;
        Ok(Self { limit: retirement.limit(), retirement, outlet, is_finished: false })
    }

    pub(crate) fn is_turn(&self, now: Instant, turn: f32) -> bool {
        now >= self.retirement.moment(turn)
    }

    /// Until when a client that is told now may begin requests.
    pub(crate) fn last_call(&self, now: Instant) -> Instant {
        now + self.retirement.grace / 2
    }

    /// Whether the connections that are left have had their time. While the worker `has_requests`, none has.
    pub(crate) fn is_overdue(&mut self, now: Instant, has_requests: bool) -> bool {
        if has_requests {
            self.limit = self.limit.max(now + DELIVERY_LIMIT);
        }
        now >= self.limit
    }

    /// The worker has no connection.
    pub(crate) fn on_empty(&mut self, now: Instant) {
        if now >= self.retirement.first_goaway && !self.is_finished {
            self.is_finished = true;
            self.retirement.finished.add_permits(1);
        }
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.is_finished
    }
}
