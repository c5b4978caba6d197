//! Where a request waits while its pool is full.
//!
//! When a train leaves a tunnel, its phones send a minute's requests at once. A healthy backend works those off within
//! a second, while a refusal would cost each of them more than that, and send its phone to another edge.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::refusal::Refusal;

const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A pool that has no place for so long is stuck, and not just behind.
const STANDSTILL: Duration = Duration::from_millis(250);
/// Only the first in line looks, so a request that ends need not tell anyone.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// The first in line holds the lock, on when a place was last found.
#[derive(Default)]
pub(super) struct Queue(Mutex<Option<Instant>>);

/// Whether it only says that every place is taken.
pub(super) fn may_pass(refusal: Refusal) -> bool {
    [Refusal::BACKEND_BUSY, Refusal::ROUTE_BUSY, Refusal::EDGE_BUSY].contains(&refusal)
}

impl Queue {
    /// Gives what `pick` does once that is no longer a refusal that [`may_pass`], in the order of the calls.
    pub(super) async fn wait<T>(&self, mut pick: impl FnMut() -> Result<T, Refusal>) -> Result<T, Refusal> {
        let joined = Instant::now();
        let mut moved = self.0.lock().await;
        let stuck_at = moved.map_or(joined, |moved| moved.max(joined)) + STANDSTILL;
        // Those ahead joined sooner, so they have left by then too.
        let give_up = stuck_at.min(joined + LONGEST_WAIT);
        loop {
            match pick() {
                Ok(place) => {
                    *moved = Some(Instant::now());
                    return Ok(place);
                }
                Err(refusal) if may_pass(refusal) && Instant::now() < give_up => {
                    sleep(LOOK_INTERVAL).await;
                }
                Err(refusal) => return Err(refusal),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    /// For each of 30 requests that come at once, its place if it got one, and its wait.
    async fn burst(place_every: Duration) -> Vec<(Option<u32>, Duration)> {
        let queue = Queue::default();
        let began = Instant::now();
        let given = Cell::new(0);
        let pick = || match began.elapsed() >= place_every * (given.get() + 1) {
            true => Ok(given.replace(given.get() + 1)),
            false => Err(Refusal::BACKEND_BUSY),
        };
        join_all((0..30).map(async |_| (queue.wait(pick).await.ok(), began.elapsed()))).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_in_order_while_the_pool_moves() {
        let waits = burst(Duration::from_millis(50)).await;
        assert!(waits.into_iter().map(|(place, _)| place).eq((0..30).map(Some)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pool_that_is_far_behind_or_stuck_soon_refuses() {
        for (place_every, served, limit) in [(190, 10, LONGEST_WAIT), (60_000, 0, STANDSTILL)] {
            let waits = burst(Duration::from_millis(place_every)).await;
            assert_eq!(waits.iter().filter(|(place, _)| place.is_some()).count(), served);
            assert!(waits.iter().all(|(_, wait)| *wait <= limit + LOOK_INTERVAL), "{waits:?}");
        }
    }
}
