//! Asks backends about the claims that no request is seeing to. The ledger says which are this edge's to ask about.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered};
use larkwire_ledger::Inquiry;
use tokio::time::Instant;

use super::{Payments, handler};
use crate::routes::Route;

/// How many questions about one shard's claims are open at once.
const AT_ONCE: usize = 64;

impl Payments {
    /// Goes on for as long as its worker runs. `routes` gives that worker's routes that have a `settle_path`, once for each pool.
    pub(crate) async fn sweep(self: Arc<Self>, routes: impl Fn() -> Vec<Arc<Route>>) {
        let shards = 0..self.ledger.shards_available().len();
        join_all(shards.map(|shard| self.sweep_shard(shard, &routes))).await;
    }

    /// A question that hangs holds up neither the others nor the next sweep, whose finds replace those that still wait.
    async fn sweep_shard(&self, shard: usize, routes: &impl Fn() -> Vec<Arc<Route>>) {
        let sweep = async || {
            let mut names = BTreeMap::<_, String>::new();
            for route in routes() {
                names.entry(route.rules.name()).or_default().push_str(&handler::backends(&route));
            }
            // The ledger logs its own outages.
            self.ledger.sweep(shard, &names).await.unwrap_or_default()
        };
        let mut sweeps = pin!(stream::repeat(()).then(|()| sweep()));
        let open = RefCell::new(BTreeSet::new());
        let settle = async |inquiry: Inquiry| {
            let mut pools = routes();
            pools.retain(|route| route.rules.name() == inquiry.route());
            pools.sort_by_key(|route| !route.pool.has_healthy());
            for route in pools {
                if self.settle(&inquiry, &route, Instant::now() + route.rules.head_timeout()).await {
                    break;
                }
            }
            open.borrow_mut().remove(&inquiry.question().attempt());
        };
        let mut waiting = VecDeque::<Inquiry>::new();
        let mut questions = FuturesUnordered::new();
        loop {
            while questions.len() < AT_ONCE
                && let Some(inquiry) = waiting.pop_front()
            {
                if open.borrow_mut().insert(inquiry.question().attempt()) {
                    questions.push(settle(inquiry));
                }
            }
            tokio::select! {
                biased;
                Some(()) = questions.next() => {}
                Some(found) = sweeps.next() => if !found.is_empty() {
                    waiting = found.into();
                }
            }
        }
    }
}
