//! Lets work gather, so that a worker with many busy clients takes it in batches.
//!
//! A worker that wakes for each packet spends most of its time waking: on system calls, on interrupts to the
//! cores of its backends, and on caches that have gone cold. So, like a network card that moderates its
//! interrupts, a worker that has run out of work stays away until a beat has passed since it last began. Its
//! [controller](super::controller::Controller::beat) says how long that is.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use larkwire_h3::quic::ConnectionHandle;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// How many connections must be active within a `WINDOW`. With fewer there is little to gather, and one of them
/// may be waiting on each answer in turn.
const MANY: usize = 100;
/// An active client can be silent for seconds between its bursts.
const WINDOW: Duration = Duration::from_secs(4);

/// Counts active connections, from inside the worker.
pub(super) struct Batching {
    since: Instant,
    active: FxHashSet<ConnectionHandle>,
    crowded_until: Instant,
    beat: Arc<Mutex<Duration>>,
}

impl Batching {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, active: FxHashSet::default(), crowded_until: now, beat: Arc::default() }
    }

    /// What the worker's runtime calls when it has nothing left to run.
    pub(super) fn rest(&self) -> impl Fn() + Send + Sync + use<> {
        let beat = self.beat.clone();
        let began = Mutex::new(self.since);
        move || {
            let mut began = began.lock();
            let beat = *beat.lock();
            if !beat.is_zero() {
                thread::sleep(beat.saturating_sub(began.elapsed()));
            }
            *began = Instant::now();
        }
    }

    /// Has the worker keep to `beat`, if it has a crowd.
    pub(super) fn set_beat(&self, now: Instant, beat: Duration) {
        *self.beat.lock() = if now < self.crowded_until { beat } else { Duration::ZERO };
    }

    pub(super) fn on_visit(&mut self, now: Instant, connection: ConnectionHandle) {
        if now >= self.since + WINDOW {
            self.since = now;
            self.active.clear();
        }
        if self.active.len() < MANY && self.active.insert(connection) && self.active.len() == MANY {
            // That lasts until the next window has been counted.
            self.crowded_until = self.since + 2 * WINDOW;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Visits `connections` in turn, a thousand times a second, and says when that made a crowd.
    fn run(batching: &mut Batching, now: &mut Instant, connections: usize, seconds: usize) -> Vec<bool> {
        let visit = |count| {
            *now += Duration::from_millis(1);
            batching.on_visit(*now, ConnectionHandle(count % connections));
            *now < batching.crowded_until
        };
        (0..1000 * seconds).map(visit).collect()
    }

    #[test]
    fn a_crowd_is_many_connections_that_are_active_and_not_a_few_that_are_busy() {
        let mut now = Instant::now();
        let mut batching = Batching::new(now);
        assert!(!run(&mut batching, &mut now, MANY - 1, 12).contains(&true));
        assert!(!run(&mut batching, &mut now, MANY, 12)[MANY..].contains(&false));
        assert!(now + 2 * WINDOW >= batching.crowded_until);
        assert!(!run(&mut batching, &mut now, 1, 12)[8000..].contains(&true));
    }
}
