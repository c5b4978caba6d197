//! Shares out what all payments need, so that no connection can take it from the others: places in the ledger's
//! queue, and threads for long computations.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::refusal::Refusal;

/// How many requests may wait for the ledger's first answer at once.
const PLACES: usize = 8192;
/// How many may be asking it again whether an earlier attempt has ended. That is one batch.
const POLLS: usize = 256;
/// The most that one computation holds: a decoder's window, its output, and the parts of a canonical form.
const LANE_BYTES: usize = 40 << 20;

pub(super) struct Turns {
    connections: Mutex<HashMap<SocketAddr, Share>>,
    places: Semaphore,
    polls: Semaphore,
    lanes: Arc<Semaphore>,
}

/// What one connection has, for as long as it has a [`Seat`].
struct Share {
    seats: usize,
    /// Lets one of its requests at a time queue for a lane, so that connections take turns.
    queue: Arc<Semaphore>,
}

/// Counts a request against its connection.
pub(super) struct Seat<'a>(&'a Turns, SocketAddr);

/// The right to one computation.
pub(super) struct Lane(OwnedSemaphorePermit);

impl Turns {
    /// Computations fit in the tenth of `memory_budget` that connections are closed to keep free, but there is
    /// always room for one.
    pub(super) fn new(workers: usize, memory_budget: Option<usize>) -> Self {
        let lanes = memory_budget.map_or(workers, |budget| (budget / 10 / LANE_BYTES).clamp(1, workers));
        Self {
            connections: Mutex::default(),
            places: Semaphore::new(PLACES),
            polls: Semaphore::new(POLLS),
            lanes: Arc::new(Semaphore::new(lanes)),
        }
    }

    /// A place for one question to the ledger. A connection gets a quarter of those that are free, so some are
    /// always left for one that has none.
    pub(super) fn place(&self, peer: SocketAddr) -> Result<(Seat<'_>, SemaphorePermit<'_>), Refusal> {
        let (seat, others, _) = self.seat(peer);
        if others > self.places.available_permits() / 4 {
            return Err(Refusal::EDGE_BUSY);
        }
        Ok((seat, self.places.try_acquire().map_err(|_| Refusal::EDGE_BUSY)?))
    }

    /// A place for asking again. These are apart, so that retries that wait keep out no new payment.
    pub(super) async fn poll(&self) -> SemaphorePermit<'_> {
        self.polls.acquire().await.expect("it is never closed")
    }

    pub(super) async fn lane(&self, peer: SocketAddr) -> Lane {
        let (_seat, _, queue) = self.seat(peer);
        let _first_in_queue = queue.acquire().await;
        Lane(self.lanes.clone().acquire_owned().await.expect("it is never closed"))
    }

    /// Also gives the number of the connection's other seats, and its queue.
    fn seat(&self, peer: SocketAddr) -> (Seat<'_>, usize, Arc<Semaphore>) {
        let mut connections = self.connections.lock();
        let share =
            connections.entry(peer).or_insert_with(|| Share { seats: 0, queue: Semaphore::new(1).into() });
        share.seats += 1;
        (Seat(self, peer), share.seats - 1, share.queue.clone())
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut connections = self.0.connections.lock();
        let share = connections.get_mut(&self.1).expect("a seat keeps its share");
        share.seats -= 1;
        if share.seats == 0 {
            connections.remove(&self.1);
        }
    }
}

impl Lane {
    /// Works on another thread, so that the worker's other connections need not sit it out.
    pub(super) async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let Self(permit) = self;
        let work = move || {
            let _permit = permit;
            work()
        };
        tokio::task::spawn_blocking(work).await.map_err(|_| Refusal::EDGE_BUSY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_connections_leave_places_for_a_new_one() {
        let (turns, peer) = (Turns::new(1, None), |port| SocketAddr::from(([127, 0, 0, 1], port)));
        let mut held = Vec::new();
        for _ in 0..1024 {
            held.extend((1..=500).filter_map(|port| turns.place(peer(port)).ok()));
        }
        assert!(held.len() > PLACES / 2 && turns.place(peer(1)).is_err() && turns.place(peer(0)).is_ok());
        drop(held);
        assert!(turns.connections.lock().is_empty());
    }
}
