//! The queue in which requests wait when a worker has more to do than time to do it.
//!
//! A *round* is one pass through the worker's runnable tasks, and only so many requests may start in each. An idle
//! worker's rounds are so short that no one notices. A saturated one starts requests exactly as fast as it
//! finishes them, so there is no capacity to estimate, and what has started is never slowed by what has not.
//!
//! Packets go first, then interactive requests, then bulk ones. A packet that is left in the socket looks lost
//! to both ends, and their repair then multiplies the load. A request in this queue has been acknowledged, and
//! costs nothing more.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::driver;

/// Rounds are kept short: a connection sends one paced burst in each, and takes a long one for congestion.
const BULK_STARTS: usize = 64;
const INTERACTIVE_STARTS: usize = 512;
/// After a turn that found this many packets, the next round starts no bulk request.
const BEHIND_PACKETS: usize = 512;
/// How many requests may wait before new bursts are turned away, and before all bulk requests are.
const LONG: usize = 512;
const FULL: usize = 4 * LONG;
/// A queue that has not emptied for this long is more than a burst or two.
const STRAIN: Duration = Duration::from_millis(100);
/// A rejection costs a good part of what an answer does and invites a retry, so a shorter peak is sat out.
const PEAK: Duration = Duration::from_millis(250);
const BULK_PATIENCE: Duration = Duration::from_secs(2);
const INTERACTIVE_PATIENCE: Duration = Duration::from_secs(5);

/// Waits end on a grid this coarse, so that a burst is turned away in one packet.
const GRID: Duration = Duration::from_millis(250);

/// One worker's queue.
pub(super) struct RequestQueue {
    interactive: Semaphore,
    bulk: Semaphore,
    someone_waits: Notify,
    waiting: AtomicUsize,
    /// When the queue was last empty, unless it is now.
    formed: Mutex<Option<Instant>>,
    /// Whether a turn of this round found many packets.
    behind: AtomicBool,
    /// Whether the last turn found more than it could take.
    swamped: AtomicBool,
    lag_micros: AtomicU64,
    epoch: Instant,
}

/// How much room a queue has for bulk requests.
#[derive(Debug, PartialEq)]
pub(super) enum Room {
    Plenty,
    /// Only for the rest of bursts that have begun.
    Little,
    None,
}

/// Counts one request as waiting, until it starts, gives up or is cancelled.
struct Place<'a>(&'a AtomicUsize);

impl RequestQueue {
    pub(super) fn new() -> Self {
        let [interactive, bulk] = [INTERACTIVE_STARTS, BULK_STARTS].map(Semaphore::new);
        Self {
            interactive,
            bulk,
            someone_waits: Notify::new(),
            waiting: 0.into(),
            formed: Mutex::new(None),
            behind: false.into(),
            swamped: false.into(),
            lag_micros: 0.into(),
            epoch: driver::now(),
        }
    }

    /// Which bulk requests may join. The others are turned away as they arrive, which needs no task or timer.
    pub(super) fn room(&self, now: Instant) -> Room {
        match self.waiting.load(Relaxed) {
            _ if !self.has_stood(now, PEAK) => Room::Plenty,
            _ if self.swamped.load(Relaxed) => Room::None,
            ..LONG => Room::Plenty,
            LONG..FULL => Room::Little,
            FULL.. => Room::None,
        }
    }

    /// Waits for a request's turn to start, and says whether it came in time.
    pub(super) async fn wait(&self, interactive: bool) -> bool {
        let (starts, patience) =
            if interactive { (&self.interactive, INTERACTIVE_PATIENCE) } else { (&self.bulk, BULK_PATIENCE) };
        if starts.forget_permits(1) == 1 {
            return true;
        }
        let _place = Place::new(&self.waiting);
        self.someone_waits.notify_one();
        let since = driver::now();
        let patience =
            patience - Duration::from_nanos(((since - self.epoch).as_nanos() % GRID.as_nanos()) as u64);
        // Boxed, so that only those who wait pay for the timer's size.
        let turn = Box::pin(tokio::time::timeout(patience, starts.acquire())).await;
        self.lag_micros.store((driver::now() - since).as_micros() as u64, Relaxed);
        turn.is_ok_and(|permit| permit.map(|permit| permit.forget()).is_ok())
    }

    /// The worker has found `count` packets in its socket.
    pub(super) fn on_packets(&self, count: usize) {
        self.behind.fetch_or(count >= BEHIND_PACKETS, Relaxed);
        self.swamped.store(count >= driver::DATAGRAMS_PER_TURN, Relaxed);
    }

    /// Whether the worker has been short of time for longer than a burst explains.
    pub(super) fn is_strained(&self, now: Instant) -> bool {
        self.has_stood(now, STRAIN)
    }

    /// How long the last request to leave the queue had waited, or zero if there is no queue.
    pub(super) fn lag(&self) -> Duration {
        Duration::from_micros(self.lag_micros.load(Relaxed))
    }

    /// Starts each round, for ever. It has to be a task on the worker's runtime, to queue as requests do.
    pub(super) async fn keep(&self) {
        loop {
            self.someone_waits.notified().await;
            *self.formed.lock() = Some(driver::now());
            let mut cleared = false;
            while !cleared {
                // The runtime polls the sockets before this returns.
                tokio::task::yield_now().await;
                let bulk = if self.behind.swap(false, Relaxed) { 0 } else { BULK_STARTS };
                cleared = refill(&self.interactive, INTERACTIVE_STARTS) && refill(&self.bulk, bulk);
            }
            tokio::task::yield_now().await;
            *self.formed.lock() = None;
            self.lag_micros.store(0, Relaxed);
        }
    }

    fn has_stood(&self, now: Instant, time: Duration) -> bool {
        self.formed.lock().is_some_and(|formed| now >= formed + time)
    }
}

/// Lets `count` requests start, and says whether that was more than were waiting.
fn refill(starts: &Semaphore, count: usize) -> bool {
    starts.add_permits(count.saturating_sub(starts.available_permits()));
    starts.available_permits() > 0
}

impl<'a> Place<'a> {
    fn new(waiting: &'a AtomicUsize) -> Self {
        waiting.fetch_add(1, Relaxed);
        Self(waiting)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn interactive_requests_pass_those_in_the_queue_and_everyone_gets_a_turn() {
        let (queue, order) = (Arc::new(RequestQueue::new()), Arc::new(Mutex::new(Vec::new())));
        let requests = [[false; 1000], [true; 1000]].concat().into_iter().map(|interactive| {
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
        assert!(order.lock()[BULK_STARTS..][..1000].iter().all(|&interactive| interactive));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(queue.lag(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn when_no_round_ends_bulk_requests_are_turned_away_first() {
        let queue = RequestQueue::new();
        for (interactive, starts, patience) in [(false, BULK_STARTS, 2), (true, INTERACTIVE_STARTS, 5)] {
            let began = driver::now();
            let turns = join_all((0..600).map(|_| queue.wait(interactive))).await;
            assert_eq!(turns.iter().filter(|&&came| came).count(), starts);
            assert_eq!((driver::now() - began).as_secs(), patience);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn while_packets_pile_up_only_interactive_requests_start_and_the_queue_closes_to_bulk_ones() {
        let queue = Arc::new(RequestQueue::new());
        let join = |interactive, count| {
            let queue = queue.clone();
            tokio::spawn(async move { join_all((0..count).map(|_| queue.wait(interactive))).await })
        };
        // Each poll of the keeper is a round, so the test decides what the worker finds in between.
        let mut keeper = Box::pin(queue.keep());
        let mut rounds = async |packets| {
            for _ in 0..100 {
                queue.on_packets(packets);
                assert!(keeper.as_mut().now_or_never().is_none());
                tokio::task::yield_now().await;
            }
        };
        let (tiles, rides) = (join(false, BULK_STARTS + LONG), join(true, 2 * INTERACTIVE_STARTS));
        rounds(BEHIND_PACKETS).await;
        assert!(rides.is_finished());
        assert_eq!(queue.waiting.load(Relaxed), LONG);

        let now = driver::now();
        assert_eq!((queue.room(now), queue.is_strained(now)), (Room::Plenty, false));
        assert_eq!((queue.room(now + PEAK), queue.is_strained(now + PEAK)), (Room::Little, true));
        queue.on_packets(driver::DATAGRAMS_PER_TURN);
        assert_eq!(queue.room(now + PEAK), Room::None);

        rounds(1).await;
        assert!(tiles.await.unwrap().into_iter().all(|came| came));
        assert_eq!((queue.room(now + PEAK), queue.is_strained(now + PEAK)), (Room::Plenty, false));
    }
}
