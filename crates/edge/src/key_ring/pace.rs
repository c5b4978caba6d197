//! When a key set is read again, and which requests wait for that.
//!
//! Anyone can name a key that the edge does not know. So reads on such demand are spaced, and a request waits only for the
//! one that it has caused or found under way.

use std::time::Duration;

use tokio::time::Instant;

/// The least time between two reads on demand, and the time from a failed read to the next.
pub(super) const GAP: Duration = Duration::from_secs(5);
/// How long requests wait for one read. It is under [`GAP`], so that one which has waited cannot demand the next.
const WAIT_LIMIT: Duration = Duration::from_secs(3);

pub(super) struct Pace {
    period: Duration,
    due: Instant,
    /// Whether the read that is due counts against [`GAP`].
    is_demanded: bool,
    next_demand: Instant,
    begun: u64,
    ended: u64,
    awaited: Option<Wait>,
}

/// Over once that many reads have ended, or at that time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Wait {
    pub(super) reads: u64,
    pub(super) until: Instant,
}

impl Pace {
    /// With no keys, the first read is due at once, and requests wait for it.
    pub(super) fn new(now: Instant, period: Duration, has_keys: bool) -> Self {
        Self {
            period,
            due: if has_keys { now + period } else { now },
            is_demanded: false,
            next_demand: now,
            begun: 0,
            ended: 0,
            awaited: (!has_keys).then_some(Wait { reads: 1, until: now + WAIT_LIMIT }),
        }
    }

    pub(super) fn due(&self) -> Instant {
        self.due
    }

    pub(super) fn awaited(&self, now: Instant) -> Option<Wait> {
        self.awaited.filter(|wait| self.ended < wait.reads && now < wait.until)
    }

    /// A request needs a key that is not in the set. With `None` it is judged by the set as it is.
    pub(super) fn on_unknown_key(&mut self, now: Instant) -> Option<Wait> {
        if let Some(wait) = self.awaited(now) {
            return Some(wait);
        }
        self.is_demanded = true;
        self.due = self.due.min(self.next_demand.max(now));
        if now < self.next_demand {
            return None;
        }
        self.next_demand = now + GAP;
        // A read that is under way may have begun before the key was made.
        self.awaited = Some(Wait { reads: self.begun + 1, until: now + WAIT_LIMIT });
        self.awaited
    }

    pub(super) fn on_read_begun(&mut self, now: Instant) {
        debug_assert!(self.begun == self.ended && now >= self.due);
        self.begun += 1;
        self.due = now + self.period;
        if std::mem::take(&mut self.is_demanded) {
            self.next_demand = now + GAP;
        }
    }

    /// Gives the number of reads that have ended.
    pub(super) fn on_read_ended(&mut self, now: Instant, has_failed: bool) -> u64 {
        self.ended += 1;
        if has_failed {
            self.due = self.due.min(now + GAP);
        }
        self.ended
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const PERIOD: Duration = Duration::from_secs(60);

    #[test]
    fn demands_are_all_followed_by_a_read_but_cause_one_in_each_gap_at_most() {
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let start = Instant::now();
            let mut pace = Pace::new(start, PERIOD, random.random());
            let chance = [0.001, 0.05, 1.0][seed as usize % 3];
            let mut read_ends = None;
            let mut oldest_demand = None;
            let mut reads = 0;
            for now in (0..6000).map(|tick| start + Duration::from_millis(100) * tick) {
                if random.random_bool(chance) {
                    let wait = pace.on_unknown_key(now);
                    assert!(
                        wait.is_none_or(|wait| wait.reads > pace.ended && wait.until <= now + WAIT_LIMIT)
                    );
                    if wait.is_none_or(|wait| wait.reads > pace.begun) {
                        oldest_demand.get_or_insert(now);
                    }
                }
                if read_ends.take_if(|end| now >= *end).is_some() {
                    pace.on_read_ended(now, false);
                }
                if read_ends.is_none() && now >= pace.due() {
                    pace.on_read_begun(now);
                    read_ends = Some(now + Duration::from_millis(random.random_range(0..4000)));
                    oldest_demand = None;
                    reads += 1;
                }
                assert!(oldest_demand.is_none_or(|since| now <= since + GAP), "seed {seed}");
            }
            assert!((9..=600 / 5 + 600 / 60).contains(&reads), "seed {seed}: {reads}");
        }
    }

    #[test]
    fn a_failed_read_is_tried_again_sooner() {
        let now = Instant::now();
        let mut pace = Pace::new(now, PERIOD, false);
        pace.on_read_begun(now);
        pace.on_read_ended(now, true);
        assert_eq!((pace.due(), pace.awaited(now)), (now + GAP, None));
    }
}
