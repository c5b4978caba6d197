//! The ledger's own clock, which dates records, expires them and times heartbeats.
//!
//! It is a counter in the store. Edges move it on by the time that has passed on the store's machine,
//! but never back, and never by more than [`MAX_STEP`] at once. So a jump of that machine's clock, a
//! failover to a machine that is hours off and an outage of any length all count as one short step.
//!
//! Each shard has a clock, and stamps come from the latest. They need not agree: a result is dated no earlier than its
//! stamp, so a shard that is behind only keeps its keys for longer.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A ledger's identity and a reading of its clock. A caller repeats it to say when it first tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The ledger's random identity: above zero and below 2^62. It changes when history may be lost. A SQLite ledger
    /// gives that of the edge's run instead, which a copy of the file does not know, or not up to that time.
    pub ledger: u64,
    /// Seconds by the ledger's clock. It starts at Unix time, and stands still while no edge runs.
    pub time: u64,
}

/// A batch that was confirmed. A store that has it has all that was committed before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) run: i64,
    pub(crate) sequence: i64,
}

/// By two of this machine's clocks, since one stands still while it is suspended, and the other can be set back.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, SystemTime);

/// How often each process reports that it is alive, and moves the clock if nobody else has.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(1);
const MIN_STEP: i64 = 500;
const MAX_STEP: i64 = 2_000;
/// How long a claimant may be silent before its claims are in doubt. It is well over [`MAX_STEP`], so
/// that an outage of the ledger itself puts nothing in doubt.
pub(crate) const SILENCE: i64 = 6_000;
/// A stamp that is further ahead of every clock in reach is not this ledger's.
pub(crate) const MAX_LEAD: i64 = 3_600_000;

/// The milliseconds past the horizon after which expiry removes a silent row of `runs`. A process that
/// wakes later still takes that for a rollback, which is safe.
pub(crate) const RUN_LIFE: i64 = 30 * 86_400_000;

/// A store's state as one transaction saw it. Its times are milliseconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct View {
    pub(crate) identity: i64,
    pub(crate) clock: Clock,
    /// The time on the store's machine.
    pub(crate) wall: i64,
    /// The longest that an edge has asked for, since an operator last shortened it.
    pub(crate) retention: i64,
    /// It has lost commits, and no operator has accepted that.
    pub(crate) is_lost: bool,
    /// It has ever expired or lost a key, or was migrated.
    pub(crate) has_gaps: bool,
    /// That of its charter, or zero if it has none.
    pub(crate) version: i64,
    /// How long the transaction took, up to the end of its commit.
    pub(crate) spent: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub(crate) now: i64,
    /// The time on the store's machine at the last tick.
    pub(crate) ticked_at: i64,
    /// Keys settled before this may be gone. It never goes back, even if the retention grows.
    pub(crate) horizon: i64,
}

impl Stamp {
    pub(crate) fn new(identity: i64, millis: i64) -> Self {
        Self { ledger: identity.cast_unsigned(), time: (millis / 1000).cast_unsigned() }
    }

    pub(crate) fn millis(self) -> i64 {
        millis(Duration::from_secs(self.time))
    }
}

impl Moment {
    pub(crate) fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    pub(crate) fn age(self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}

impl Mark {
    /// Whether a store has it, given the last batch of its run that the store has.
    pub(crate) fn is_within(self, last: Option<i64>) -> bool {
        last.is_some_and(|last| last >= self.sequence)
    }
}

impl View {
    pub(crate) fn is_silent(&self, last_heard: Option<i64>) -> bool {
        last_heard.is_none_or(|heard| self.clock.now - heard > SILENCE)
    }

    /// Whether the row of a run that was alive at `time` may have expired. It can be dated a little before the clock
    /// that its batch saw.
    pub(crate) fn may_lack_runs_of(&self, time: i64) -> bool {
        time - MAX_LEAD < self.clock.horizon - RUN_LIFE
    }

    /// For an operator. With no edge left to tick it, the clock stands still, and nobody would fall silent.
    pub(crate) fn caught_up(mut self) -> Self {
        self.clock.now += (self.wall - self.clock.ticked_at).abs();
        self
    }

    /// The clock's next state, if a tick is due.
    pub(crate) fn tick(&self) -> Option<Clock> {
        let passed = self.wall - self.clock.ticked_at;
        if passed.abs() < MIN_STEP {
            return None;
        }
        let now = self.clock.now + passed.clamp(0, MAX_STEP);
        // A record is dated by a clock that may be a step behind.
        let horizon = now.saturating_sub(self.retention.saturating_add(MAX_STEP));
        Some(Clock { now, ticked_at: self.wall, horizon: horizon.max(self.clock.horizon) })
    }
}

pub(crate) fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(crate) fn millis(duration: Duration) -> i64 {
    duration.as_millis().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: i64 = 86_400_000;
    const START: i64 = 1_800_000_000_000;
    const FRESH: Clock = Clock { now: START, ticked_at: START, horizon: 0 };

    fn after(walls: impl IntoIterator<Item = i64>, retention: i64, mut clock: Clock) -> Clock {
        for wall in walls {
            clock = View { clock, wall, retention, ..View::default() }.tick().unwrap_or(clock);
        }
        clock
    }

    #[test]
    fn the_clock_keeps_time_however_often_it_is_read() {
        for period in [10, 1000] {
            let walls = (0..=60_000).step_by(period).map(|passed| START + passed);
            assert_eq!(after(walls, DAY, FRESH).now, START + 60_000);
        }
    }

    #[test]
    fn a_jump_of_a_year_expires_nothing_and_silences_nobody() {
        let clock = after([START + 365 * DAY], DAY, FRESH);
        assert_eq!(clock.now, START + MAX_STEP);
        assert!(clock.horizon <= START - DAY);
        assert!(!View { clock, ..View::default() }.is_silent(Some(START - millis(HEARTBEAT))));
    }

    #[test]
    fn the_clock_goes_on_after_a_jump_back() {
        let earlier = START - DAY;
        assert_eq!(after([earlier, earlier + 1000], DAY, FRESH).now, START + 1000);
    }

    #[test]
    fn a_longer_retention_does_not_vouch_for_keys_already_expired() {
        let short = after([START + 1000], 60_000, FRESH);
        assert_eq!(short.horizon, START + 1000 - 60_000 - MAX_STEP);
        assert_eq!(after([START + 2000], DAY, short).horizon, short.horizon);
    }
}
