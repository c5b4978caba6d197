//! Whether a server is the one that takes its port's new connections, and how it lets its own go.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkwire_runtime::driver;
use tokio::sync::Semaphore;

use super::Feeds;
use super::outlet::Outlet;

/// No client is told to go before this. One that has only just connected then has its request under way, and an heir
/// that fails at once has disturbed nobody.
const NOTICE: Duration = Duration::from_millis(500);
/// A worker sends one client away in each of these, so that their handshakes take the heir a tenth of its time at most...
const GAP: Duration = Duration::from_millis(10);
/// ...unless that would take longer than this.
const LONGEST_SPREAD: Duration = Duration::from_secs(10);
/// Any clock can count this far.
const LONGEST_GRACE: Duration = Duration::from_secs(365 * 86_400);

#[derive(Clone)]
pub(crate) enum Tenure {
    /// It holds an elder's sockets, and reads none of them.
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
    /// How many connections the worker had at the start, and how many it has told to go.
    connections: usize,
    told: usize,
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

    /// When to tell a TCP client to go.
    pub(crate) fn draw_moment(&self) -> Instant {
        self.first_goaway + self.spread.mul_f64(rand::random())
    }

    /// When to close an idle client that only a response could tell to go. As in [`Farewell::last_call`], a request
    /// that has begun by then has half of the grace.
    pub(crate) fn last_call(&self) -> Instant {
        self.limit() - self.grace / 2
    }

    fn limit(&self) -> Instant {
        self.first_goaway + self.spread + self.grace
    }

    /// Waits until no connection is left, or the last to be told has had its grace.
    pub(crate) async fn end(&self) {
        _ = tokio::time::timeout_at(
            self.limit().into(),
            self.finished.acquire_many(self.feeds.0.len() as u32),
        )
        .await;
    }

    /// Has the heir read on by itself, whatever has become of the workers.
    pub(crate) fn cut_feeds(&self) {
        for feed in &self.feeds.0 {
            _ = feed.shutdown(std::net::Shutdown::Write);
        }
    }
}

impl Farewell {
    pub(crate) fn new(retirement: Arc<Retirement>, worker: usize, connections: usize) -> io::Result<Self> {
        let outlet = Outlet::new(&retirement.feeds.0[worker])?;
        Ok(Self { retirement, outlet, connections, told: 0, is_finished: false })
    }

    /// Whether one more client is to be told to go now. It is then counted as told.
    pub(crate) fn take_turn(&mut self, now: Instant) -> bool {
        let share = (self.told as f64 / self.connections.max(1) as f64).min(1.0);
        let is_due = now >= self.retirement.first_goaway + self.retirement.spread.mul_f64(share);
        self.told += usize::from(is_due);
        is_due
    }

    /// Until when a client that is told now may begin requests. They have the other half of the grace to end.
    pub(crate) fn last_call(&self, now: Instant) -> Instant {
        now + self.retirement.grace / 2
    }

    /// Whether every connection has had its grace.
    pub(crate) fn is_overdue(&self, now: Instant) -> bool {
        now >= self.retirement.limit()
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
