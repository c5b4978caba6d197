//! The queue in which requests wait when a worker has more to do than time to do it.
//!
//! A *round* is one pass through the worker's runnable tasks, and only so many requests may start in each. An idle
//! worker's rounds are so short that no one notices. A saturated one starts requests exactly as fast as it
//! finishes them, so there is no capacity to estimate, and what has started is never slowed by what has not.
//! Interactive requests go first. Whoever waits too long is turned away.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, Semaphore};

use crate::driver;

/// A round also reads a turn's worth of packets. With far fewer starts, that would be all a full worker did.
const STARTS_PER_ROUND: usize = 256;
/// A rejection costs a good part of what an answer does and invites a retry, so a passing peak is sat out.
const BULK_PATIENCE: Duration = Duration::from_secs(2);
const INTERACTIVE_PATIENCE: Duration = Duration::from_secs(5);

/// Waits end on a grid this coarse, so that a burst is turned away in one packet.
const GRID: Duration = Duration::from_millis(250);

/// One worker's queue.
pub(super) struct RequestQueue {
    interactive: Semaphore,
    bulk: Semaphore,
    someone_waits: Notify,
    lag_micros: AtomicU64,
    epoch: Instant,
}

impl RequestQueue {
    pub(super) fn new() -> Self {
        let [interactive, bulk] = [STARTS_PER_ROUND; 2].map(Semaphore::new);
        Self { interactive, bulk, someone_waits: Notify::new(), lag_micros: 0.into(), epoch: driver::now() }
    }

    /// Waits for a request's turn to start, and says whether it came in time.
    pub(super) async fn wait(&self, interactive: bool) -> bool {
        let (starts, patience) =
            if interactive { (&self.interactive, INTERACTIVE_PATIENCE) } else { (&self.bulk, BULK_PATIENCE) };
        if starts.forget_permits(1) == 1 {
            return true;
        }
        self.someone_waits.notify_one();
        let since = driver::now();
        let patience =
            patience - Duration::from_nanos(((since - self.epoch).as_nanos() % GRID.as_nanos()) as u64);
        // Boxed, so that only those who wait pay for the timer's size.
        let turn = Box::pin(tokio::time::timeout(patience, starts.acquire())).await;
        self.lag_micros.store((driver::now() - since).as_micros() as u64, Relaxed);
        turn.is_ok_and(|permit| permit.map(|permit| permit.forget()).is_ok())
    }

    /// How long the last request to leave the queue had waited, or zero if there is no queue.
    pub(super) fn lag(&self) -> Duration {
        Duration::from_micros(self.lag_micros.load(Relaxed))
    }

    /// Starts each round, for ever. It has to be a task on the worker's runtime, to queue as requests do.
    pub(super) async fn keep(&self) {
        let refill = |starts: &Semaphore| {
            starts.add_permits(STARTS_PER_ROUND.saturating_sub(starts.available_permits()));
            starts.available_permits() > 0
        };
        loop {
            self.someone_waits.notified().await;
            let mut cleared = false;
            while !cleared {
                // The runtime polls the sockets before this returns.
                tokio::task::yield_now().await;
                cleared = refill(&self.interactive) && refill(&self.bulk);
            }
            tokio::task::yield_now().await;
            self.lag_micros.store(0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::future::join_all;
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn interactive_requests_pass_those_in_the_queue_and_everyone_gets_a_turn() {
        let (queue, order) = (Arc::new(RequestQueue::new()), Arc::new(Mutex::new(Vec::new())));
        let requests = [[false; 500], [true; 500]].concat().into_iter().map(|interactive| {
            let (queue, order) = (queue.clone(), order.clone());
            tokio::spawn(async move {
                assert!(queue.wait(interactive).await);
                order.lock().push(interactive);
            })
        });
        let requests: Vec<_> = requests.collect();
        tokio::task::spawn(async {}).await.unwrap();
        let keeper = queue.clone();
        tokio::spawn(async move { keeper.keep().await });
        assert!(join_all(requests).await.iter().all(Result::is_ok));
        assert!(order.lock()[STARTS_PER_ROUND..][..500].iter().all(|&interactive| interactive));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(queue.lag(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn when_no_round_ends_bulk_requests_are_turned_away_first() {
        let queue = RequestQueue::new();
        for (interactive, patience) in [(false, 2), (true, 5)] {
            let began = driver::now();
            let turns = join_all((0..600).map(|_| queue.wait(interactive))).await;
            assert_eq!(turns.iter().filter(|&&came| came).count(), STARTS_PER_ROUND);
            assert_eq!((driver::now() - began).as_secs(), patience);
        }
    }
}
