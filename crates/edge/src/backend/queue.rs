//! Where a request waits while its pool is full.
//!
//! When a train leaves a tunnel, its phones send a minute's requests at once. A healthy backend works those off within
//! a second, while a refusal would cost each of them more than that, and send its phone to another edge.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::refusal::Refusal;

/// How long a request waits in all, and how long while no place is found. A pool is then stuck, and not just behind.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    longest: Duration,
    standstill: Duration,
}

impl Patience {
    pub(super) const USUAL: Self =
        Self { longest: Duration::from_secs(2), standstill: Duration::from_millis(250) };
    /// Outlasts the first answers of a slow origin, which bring more places.
    pub(super) const FOR_MEASURING: Self =
        Self { longest: Duration::from_secs(5), standstill: Duration::from_secs(2) };
}

/// Only the first in line looks, so a request that ends need not tell anyone.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Queue(Arc<Mutex<Waiters>>);

#[derive(Default)]
struct Waiters {
    /// By their numbers.
    wakers: BTreeMap<u64, Waker>,
    joined: u64,
    /// When a place was last found.
    moved: Option<Instant>,
}

/// A request's place in line, given up on drop.
pub(super) struct Ticket {
    waiters: Arc<Mutex<Waiters>>,
    number: u64,
    joined: Instant,
    patience: Patience,
}

/// Whether it only says that every place is taken.
pub(super) fn may_pass(refusal: Refusal) -> bool {
    [Refusal::BACKEND_BUSY, Refusal::ROUTE_BUSY].contains(&refusal)
}

impl Queue {
    pub(super) fn join(&self, now: Instant, patience: Patience) -> Ticket {
        let mut waiters = self.0.lock();
        waiters.joined += 1;
        let number = waiters.joined;
        waiters.wakers.insert(number, Waker::noop().clone());
        Ticket { waiters: self.0.clone(), number, joined: now, patience }
    }
}

impl Ticket {
    /// Gives what `pick` does once that is no longer a refusal that [`may_pass`], in the order of the tickets. Until
    /// then, `due` says when to poll it again.
    pub(super) fn poll<T>(
        &self,
        cx: &mut Context<'_>,
        now: Instant,
        due: &mut Instant,
        pick: impl FnOnce() -> Result<T, Refusal>,
    ) -> Poll<Result<T, Refusal>> {
        let Patience { longest, standstill } = self.patience;
        let mut waiters = self.waiters.lock();
        if !waiters.is_first(self.number) && now < self.joined + longest {
            waiters.wakers.insert(self.number, cx.waker().clone());
            // The last of those ahead wakes this one.
            *due = self.joined + longest;
            return Poll::Pending;
        }
        let stuck_at = waiters.moved.map_or(self.joined, |moved| moved.max(self.joined)) + standstill;
        match pick() {
            Ok(place) => {
                waiters.moved = Some(now);
                Poll::Ready(Ok(place))
            }
            Err(refusal) if may_pass(refusal) && now < stuck_at.min(self.joined + longest) => {
                *due = now + LOOK_INTERVAL;
                Poll::Pending
            }
            Err(refusal) => Poll::Ready(Err(refusal)),
        }
    }
}

impl Waiters {
    fn is_first(&self, number: u64) -> bool {
        self.wakers.first_key_value().is_some_and(|(&first, _)| first == number)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut waiters = self.waiters.lock();
        let was_first = waiters.is_first(self.number);
        waiters.wakers.remove(&self.number);
        if was_first && let Some(next) = waiters.wakers.values().next() {
            next.wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;
    use crate::backend::alarm::{self, drive};

    /// For each of 30 requests that come at once, its place if it got one, and its wait.
    async fn burst(place_every: Duration) -> Vec<(Option<u32>, Duration)> {
        let queue = Queue::default();
        let began = alarm::now();
        let given = Cell::new(0);
        let pick = || match alarm::now() - began >= place_every * (given.get() + 1) {
            true => Ok(given.replace(given.get() + 1)),
            false => Err(Refusal::BACKEND_BUSY),
        };
        let wait = async |_| {
            let ticket = queue.join(began, Patience::USUAL);
            let place = drive(|cx, now, due| ticket.poll(cx, now, due, pick)).await;
            (place.ok(), alarm::now() - began)
        };
        join_all((0..30).map(wait)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_in_order_while_the_pool_moves() {
        let waits = burst(Duration::from_millis(50)).await;
        assert!(waits.into_iter().map(|(place, _)| place).eq((0..30).map(Some)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_keeps_its_own_limit_behind_a_more_patient_one() {
        let queue = Queue::default();
        let began = alarm::now();
        let _ahead = queue.join(began, Patience::FOR_MEASURING);
        let ticket = queue.join(began, Patience::USUAL);
        let waiting = drive(|cx, now, due| ticket.poll(cx, now, due, || Err::<(), _>(Refusal::BACKEND_BUSY)));
        let ended = tokio::time::timeout(Patience::USUAL.longest + 2 * LOOK_INTERVAL, waiting).await;
        assert_eq!(ended, Ok(Err(Refusal::BACKEND_BUSY)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pool_that_is_far_behind_or_stuck_soon_refuses() {
        for (place_every, served, limit) in
            [(190, 10, Patience::USUAL.longest), (60_000, 0, Patience::USUAL.standstill)]
        {
            let waits = burst(Duration::from_millis(place_every)).await;
            assert_eq!(waits.iter().filter(|(place, _)| place.is_some()).count(), served);
            assert!(waits.iter().all(|(_, wait)| *wait <= limit + LOOK_INTERVAL), "{waits:?}");
        }
    }
}
