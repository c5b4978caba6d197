//! Keeps a hiccup at an HTTP/1.1 backend from setting off a storm of handshakes.
//!
//! Each request that finds no idle connection would dial. A handshake costs the backend as much as tens of requests, so
//! it would fall further behind. While a few dials are under way, a request therefore waits for a connection to come free.

use std::time::Duration;

use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

const DIALS: usize = 4;
/// Then it dials all the same, as the backend may be far away and its connections busy for long.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

pub(super) struct DialGate {
    dials: Semaphore,
    freed: Notify,
}

pub(super) enum Turn<'a, T> {
    Freed(T),
    /// To be held during the dial.
    Dial(Option<SemaphorePermit<'a>>),
}

impl DialGate {
    pub(super) fn new() -> Self {
        Self { dials: Semaphore::new(DIALS), freed: Notify::new() }
    }

    pub(super) fn on_freed(&self) {
        self.freed.notify_one();
    }

    /// `take` gives an idle connection, if there is one.
    pub(super) async fn wait<T>(&self, mut take: impl FnMut() -> Option<T>) -> Turn<'_, T> {
        let freed = async {
            loop {
                self.freed.notified().await;
                if let Some(connection) = take() {
                    return connection;
                }
            }
        };
        tokio::select! {
            biased;
            connection = freed => Turn::Freed(connection),
            permit = timeout(LONGEST_WAIT, self.dials.acquire()) => Turn::Dial(permit.ok().and_then(Result::ok)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// How many of 100 requests dial, if that takes 20 ms, and when the last has its connection.
    async fn burst(request: Duration) -> (usize, Duration) {
        let gate = DialGate::new();
        let began = Instant::now();
        let idle = Cell::new(0_u32);
        let requests = join_all((0..100).map(async |_| {
            let turn = gate.wait(|| idle.get().checked_sub(1).map(|left| idle.set(left))).await;
            let dials = matches!(turn, Turn::Dial(_));
            if dials {
                sleep(Duration::from_millis(20)).await;
            }
            drop(turn);
            let waited = began.elapsed();
            sleep(request).await;
            idle.set(idle.get() + 1);
            gate.on_freed();
            (usize::from(dials), waited)
        }));
        requests.await.into_iter().fold((0, Duration::ZERO), |all, one| (all.0 + one.0, all.1.max(one.1)))
    }

    #[tokio::test(start_paused = true)]
    async fn quick_requests_share_a_few_new_connections_and_slow_ones_soon_get_their_own() {
        let (dials, waited) = burst(Duration::from_millis(1)).await;
        assert!(dials <= 3 * DIALS && waited < LONGEST_WAIT / 2, "{dials} in {waited:?}");
        assert_eq!(burst(Duration::from_secs(60)).await, (100, LONGEST_WAIT + Duration::from_millis(20)));
    }
}
