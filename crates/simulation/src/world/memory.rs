//! The checks that an edge's memory account has only what its connections hold.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use larkwire::server::Stats;
use tokio::time::sleep;

use crate::draw::one_in;
use crate::kernel;
use crate::story::{self, WORLD};
use crate::world::world;

/// What an open connection is charged. One over TCP also pays for the most streams that it has had, here taken to be 64.
const HTTP3_BYTES: u64 = 48 * 1024;
const TCP_BYTES: u64 = 192 * 1024 + 64 * 2560;
/// A connection whose client has gone is idle for 300 s. HTTP/2 then gives it 10 s to heed GOAWAY, and 80 s to close.
const UNTIL_ALL_HAVE_ENDED: Duration = Duration::from_secs(300 + 10 + 80 + 1);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What an edge's process has last said of itself.
#[derive(Default)]
pub(crate) struct Memory {
    stats: RefCell<Stats>,
    was_full: Cell<bool>,
}

impl Memory {
    pub(crate) fn note(&self, stats: Stats) {
        self.stats.replace(stats);
    }

    pub(crate) fn last_look(&self) -> Stats {
        self.stats.borrow().clone()
    }

    /// An edge with no request may turn a client away only if open connections held most of a worker's budget `before`.
    pub(crate) fn check_refusal(&self, edge: usize, before: &Stats) {
        let is_counted = self.stats.borrow().refused_connections > before.refused_connections;
        check!(WORLD, is_counted, "edge-{edge} takes no connection, and has counted no refusal");
        let is_full = before.most_reserved_percent > 50;
        check!(WORLD, is_full, "edge-{edge} has room, and takes no connection: {}", summary(before));
        let of_the_living = before.connections * HTTP3_BYTES + before.tcp_connections * TCP_BYTES;
        let is_theirs = before.memory_reserved + before.memory_lent <= of_the_living;
        check!(WORLD, is_theirs, "edge-{edge} is full of what no connection needs: {}", summary(before));
        self.was_full.set(true);
        story::count(format_args!("an edge that is full of connections refuses the last visitor"));
    }
}

/// Once the phones are off and their connections have ended, every edge has given all back.
///
/// That wait makes a run half as long again. So it follows each refusal that has been excused, and one other run in four.
pub(crate) async fn check_for_leaks() {
    if !world().edges.iter().any(|edge| edge.memory.was_full.get()) && !one_in(4) {
        return;
    }
    story::count(format_args!("the edges are checked for leaks"));
    world().phones.iter().for_each(|phone| phone.turn_off());
    let off_since = kernel::elapsed();
    // A connection's idle time begins with the end of its last request, which holds lent memory.
    let mut idle_since = vec![off_since; world().edges.len()];
    loop {
        let now = kernel::elapsed();
        let mut holds_any = false;
        for (index, edge) in world().edges.iter().enumerate() {
            let stats = edge.memory.last_look();
            if stats.memory_lent > 0 {
                idle_since[index] = now;
            }
            let only_idles_over_tcp =
                stats.memory_lent == 0 && stats.connections == 0 && stats.tcp_connections > 0;
            let since = if only_idles_over_tcp { idle_since[index] + LOOK_EVERY } else { off_since };
            let holds = stats.memory_reserved + stats.memory_lent > 0;
            let may_hold = now < since + UNTIL_ALL_HAVE_ENDED;
            check!(WORLD, !holds || may_hold, "edge-{index} has no clients: {}", summary(&stats));
            holds_any |= holds;
        }
        if !holds_any {
            return;
        }
        sleep(LOOK_EVERY).await;
    }
}

fn summary(stats: &Stats) -> String {
    let Stats { connections, tcp_connections, memory_reserved, memory_lent, memory_budget, .. } = stats;
    format!(
        "it has {connections} connections over HTTP/3 and {tcp_connections} over TCP. Of {memory_budget} bytes, \
         {memory_reserved} are reserved and {memory_lent} lent, and its fullest worker has reserved {}%",
        stats.most_reserved_percent
    )
}
