//! What one route uses of a pool on one worker, so that a slow route uses up only its own share.

use std::sync::atomic::AtomicUsize;

use super::hedge::Hedges;
use super::queue::Queue;

#[derive(Default)]
pub(crate) struct Usage {
    /// Over all of the pool's backends.
    pub(super) waiting: AtomicUsize,
    pub(super) open: AtomicUsize,
    pub(super) hedges: Hedges,
    pub(super) queue: Queue,
    /// For the requests that may not have the last places.
    pub(super) background_queue: Queue,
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
