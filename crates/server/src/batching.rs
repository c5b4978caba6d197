//! Lets work gather, so that a worker with many busy clients takes it in batches.
//!
//! A worker that wakes for each packet spends most of its time waking: on system calls, on interrupts to the
//! cores of its backends, and on caches that have gone cold. So, like a network card that moderates its
//! interrupts, a worker that has run out of work stays away until a beat has passed since it last began.
//!
//! A request waits for up to two beats: once as it arrives, and once as its backend answers. The beat is therefore a
//! small part of the clients' round trips, or longer if the [controller](super::controller::Controller::beat) asks
//! for that. journal/a-beat-by-distance.md has the figures.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use larkwire_h3::quic::ConnectionHandle;
use larkwire_h3::{Profile, ShedOrder};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// How many connections must be active within a `WINDOW`. With fewer there is little to gather, and one of them
/// may be waiting on each answer in turn.
const MANY: usize = 100;
/// An active client can be silent for seconds between its bursts.
const WINDOW: Duration = Duration::from_secs(4);
/// So a request waits about 4% of its round trip for the worker, and at most twice that.
const BEATS_A_ROUND_TRIP: u32 = 24;
/// Round trips count as no shorter and no longer than these. So a few clients cannot decide for all.
const NEAR: Duration = Duration::from_millis(24);
const FAR: Duration = Duration::from_millis(144);

/// Counts active connections, from inside the worker.
pub(super) struct Batching {
    since: Instant,
    active: FxHashSet<ConnectionHandle>,
    /// The sum of their round trips' reciprocals, in hertz.
    nearness: f32,
    crowded_until: Instant,
    /// The beat that the last crowd's round trips allow.
    affordable: Duration,
    /// In nanoseconds.
    beat: Arc<AtomicU64>,
}

/// Counts the running requests that wait for several things in turn, such as a store and then a backend, and so for a
/// beat each time. A worker keeps its beat short for them.
#[derive(Default)]
pub(super) struct Errands(Arc<()>);

/// Held while such a request runs.
pub(super) struct Errand(#[expect(dead_code, reason = "it is only counted")] Arc<()>);

impl Batching {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            since: now,
            active: FxHashSet::default(),
            nearness: 0.0,
            crowded_until: now,
            affordable: Duration::ZERO,
            beat: Arc::default(),
        }
    }

    /// What the worker's runtime calls when it has nothing left to run.
    pub(super) fn rest(&self) -> impl Fn() + Send + Sync + use<> {
        let beat = self.beat.clone();
        let began = Mutex::new(self.since);
        move || {
            let beat = Duration::from_nanos(beat.load(Relaxed));
            if !beat.is_zero() {
                let mut began = began.lock();
                thread::sleep(beat.saturating_sub(began.elapsed()));
                *began = Instant::now();
            }
        }
    }

    /// Has the worker keep to a beat of at least `least`, if it has a crowd.
    pub(super) fn set_beat(&self, now: Instant, least: Duration, errands: &Errands) {
        self.beat.store(self.beat(now, least, errands).as_nanos() as u64, Relaxed);
    }

    pub(super) fn on_visit(
        &mut self,
        now: Instant,
        connection: ConnectionHandle,
        round_trip: impl FnOnce() -> Duration,
    ) {
        if now >= self.since + WINDOW {
            self.since = now;
            self.active.clear();
            self.nearness = 0.0;
        }
        if self.active.len() == MANY || !self.active.insert(connection) {
            return;
        }
        self.nearness += round_trip().clamp(NEAR, FAR).as_secs_f32().recip();
        if self.active.len() == MANY {
            // That lasts until the next window has been counted.
            self.crowded_until = self.since + 2 * WINDOW;
            // By the harmonic mean, since a delay costs a near client more of its wait than a far one.
            self.affordable = Duration::from_secs_f32(MANY as f32 / self.nearness) / BEATS_A_ROUND_TRIP;
        }
    }

    fn beat(&self, now: Instant, least: Duration, errands: &Errands) -> Duration {
        if now >= self.crowded_until {
            Duration::ZERO
        } else if errands.is_empty() {
            least.max(self.affordable)
        } else {
            least
        }
    }
}

impl Errands {
    /// A write with a key is recorded before it is forwarded, and again before it is answered.
    pub(super) fn begin(&self, profile: Profile) -> Option<Errand> {
        (profile.shed_order() == ShedOrder::Last).then(|| Errand(self.0.clone()))
    }

    fn is_empty(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

#[cfg(test)]
mod tests {
    use larkwire_h3::Priority;

    use larkwire_h3::Effect;

    use super::*;

    const LEAST: Duration = Duration::from_millis(2);

    /// Visits `connections` in turn, a thousand times a second, and says when that made a crowd.
    fn run(batching: &mut Batching, now: &mut Instant, connections: usize, seconds: usize) -> Vec<bool> {
        let visit = |count| {
            *now += Duration::from_millis(1);
            batching.on_visit(*now, ConnectionHandle(count % connections), || NEAR);
            !batching.beat(*now, LEAST, &Errands::default()).is_zero()
        };
        (0..1000 * seconds).map(visit).collect()
    }

    /// Visits a crowd in a new window, and gives the beat in tenths of a millisecond.
    fn beat_for(batching: &mut Batching, round_trips_ms: &[u64], errands: &Errands) -> u32 {
        let now = batching.since + WINDOW;
        for (index, &ms) in round_trips_ms.iter().cycle().enumerate().take(MANY) {
            batching.on_visit(now, ConnectionHandle(index), || Duration::from_millis(ms));
        }
        (batching.beat(now, LEAST, errands).as_secs_f32() * 1e4).round() as u32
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

    #[test]
    fn the_beat_follows_the_nearer_clients_round_trips_and_no_few_decide_it() {
        let mut batching = Batching::new(Instant::now());
        let one_local = [&[0][..], &[120; 99]].concat();
        let crowds: [&[u64]; 7] = [&[120], &[0], &[40], &[72], &[60_000], &[24, 60_000], &one_local];
        let beats = crowds.map(|crowd| beat_for(&mut batching, crowd, &Errands::default()));
        assert_eq!(beats, [50, 20, 20, 30, 60, 20, 48]);
    }

    #[test]
    fn the_beat_is_short_while_a_write_with_a_key_runs() {
        let (mut batching, errands) = (Batching::new(Instant::now()), Errands::default());
        let begin = |effect| errands.begin(Profile::new(effect, Priority::default()));
        let _others = [Effect::Fetch, Effect::Read, Effect::Write].map(begin);
        assert_eq!(beat_for(&mut batching, &[120], &errands), 50);
        let keyed = begin(Effect::Payment);
        assert_eq!(beat_for(&mut batching, &[120], &errands), 20);
        drop(keyed);
        assert_eq!(beat_for(&mut batching, &[120], &errands), 50);
    }
}
