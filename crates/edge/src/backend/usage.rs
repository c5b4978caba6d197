//! What one route uses of a pool on one worker, so that a slow route, or one client of it, uses up only its own share.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use larkwire_server::ConnectionKey;
use parking_lot::Mutex;

use super::hedge::Hedges;
use super::queue::Queue;
use crate::head::Head;

/// More than the tiles of a pan.
const HEAVY_PLACES: usize = 64;

#[derive(Default)]
pub(crate) struct Usage {
    /// Over all of the pool's backends.
    pub(super) taken: AtomicUsize,
    pub(super) open: AtomicUsize,
    pub(super) hedges: Hedges,
    queue: Queue,
    /// For the requests that may not have the last places.
    background_queue: Queue,
    heavy_queue: Queue,
    stream_queue: Queue,
    /// How many [`Tally`]s each client's connection has.
    tallies: Mutex<HashMap<ConnectionKey, usize>>,
}

/// Counts a place against its client's connection, until it is dropped.
pub(super) struct Tally {
    usage: Arc<Usage>,
    connection: ConnectionKey,
}

impl Usage {
    /// Requests with different rights wait apart, or one that may not have a place would hold up those that may.
    pub(super) fn queue_for(&self, head: &Head, is_stream: bool) -> &Queue {
        match head.profile.is_background() {
            _ if self.is_heavy(head) => &self.heavy_queue,
            _ if is_stream => &self.stream_queue,
            true => &self.background_queue,
            false => &self.queue,
        }
    }

    /// Whether the request's connection has so many places that it must leave the last ones to others.
    pub(super) fn is_heavy(&self, head: &Head) -> bool {
        let Some(allowance) = &head.allowance else { return false };
        self.tallies.lock().get(&allowance.connection()).is_some_and(|&places| places >= HEAVY_PLACES)
    }

    pub(super) fn tally(self: &Arc<Self>, head: &Head) -> Option<Tally> {
        let connection = head.allowance.as_ref()?.connection();
        *self.tallies.lock().entry(connection.clone()).or_default() += 1;
        Some(Tally { usage: self.clone(), connection })
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        if let Entry::Occupied(mut places) = self.usage.tallies.lock().entry(self.connection.clone()) {
            *places.get_mut() -= 1;
            if *places.get() == 0 {
                places.remove();
            }
        }
    }
}

/// The places of one kind at a backend.
pub(super) struct Places {
    pub(super) limit: usize,
    pub(super) taken: usize,
    /// Those that the route which asks for another has.
    pub(super) own: usize,
}

impl Places {
    /// A route that is not alone may have twice as many places as it leaves free for bulk requests, which get three
    /// quarters. That is half of all for one slow route, and leaves some however many are slow. Each of the `routes`
    /// can count on its part of the last quarter.
    pub(super) fn are_within_share(&self, routes: usize) -> bool {
        let free = (self.limit - self.limit / 4).saturating_sub(self.taken);
        routes <= 1 || self.own < (2 * free).max(self.limit.div_ceil(4 * routes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_routes_leave_room_for_bulk_requests_however_many_they_are() {
        for slow in 1..12 {
            let mut held = vec![0; slow];
            for turn in 0..5000 {
                let places = Places { limit: 1024, taken: held.iter().sum(), own: held[turn % slow] };
                held[turn % slow] += usize::from(places.are_within_share(slow + 1));
            }
            let taken: usize = held.iter().sum();
            assert!((512..740).contains(&taken), "{slow} routes took {taken}");
        }
    }
}
