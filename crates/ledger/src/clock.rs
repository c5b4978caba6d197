//! The ledger's own clock, which dates records, expires them and times heartbeats.
//!
//! It is a counter in the store. Edges move it on by the time that has passed on the store's machine,
//! but never back, and never by more than [`MAX_STEP`] at once. So a jump of that machine's clock, a
//! failover to a machine that is hours off and an outage of any length all count as one short step.
//!
//! A shard's clock also *gains*, to catch up with the other shards'. That must age nothing, and nor must one edge's
//! short retention. So a tick only proposes a horizon. A trigger in the store holds it back to the longest retention
//! on record, and by every gain that it has not yet come to.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::proof;

/// A ledger's identity and a reading of its clock. A caller repeats it to say when it first tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The ledger's random identity: above zero and below 2^62. It changes when history may be lost, and a lone
    /// SQLite ledger's also at a reboot, which voids no stamp.
    pub ledger: u64,
    /// Seconds by the ledger's clock. It starts at Unix time, and stands still while no edge runs.
    pub time: u64,
}

/// How often each process reports that it is alive, and moves the clock if nobody else has.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(1);
const MIN_STEP: i64 = 500;
const MAX_STEP: i64 = 2_000;
/// How long a claimant may be silent before its claims are in doubt. It is well over [`MAX_STEP`], so
/// that an outage of the ledger itself puts nothing in doubt.
pub(crate) const SILENCE: i64 = 6_000;

/// The ledger-wide state as one transaction saw it. All times are milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct View {
    pub(crate) identity: i64,
    pub(crate) clock: Clock,
    /// The time on the store's machine.
    pub(crate) wall: i64,
    /// When commits were last found to be lost, unless an operator has accepted that. It lies ahead for as long as an edge
    /// may be paying at the store that this one has replaced.
    pub(crate) lost_at: Option<i64>,
    /// The version of the store's shard map, or zero if it has none.
    pub(crate) map_version: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    pub(crate) now: i64,
    /// The time on the store's machine at the last tick.
    pub(crate) ticked_at: i64,
    /// Keys settled before this may be gone. It never goes back, even if the retention grows.
    pub(crate) horizon: i64,
}

impl View {
    pub(crate) fn stamp(&self) -> Stamp {
        Stamp { ledger: self.identity.cast_unsigned(), time: (self.clock.now / 1000).cast_unsigned() }
    }

    /// Whether a key that was first tried after `stamp` may have expired since.
    pub(crate) fn may_have_expired(&self, stamp: Stamp) -> bool {
        i128::from(stamp.time) * 1000 < i128::from(self.clock.horizon)
    }

    /// Whether a key of unknown age may be among lost commits. They would all have expired in the end.
    pub(crate) fn may_have_lost_keys(&self) -> bool {
        self.lost_at.is_some_and(|at| at >= self.clock.horizon)
    }

    /// The same for an app's own key, whose [proof](crate::proof) would have outlasted it.
    pub(crate) fn may_have_lost_proofs(&self) -> bool {
        self.lost_at.is_some_and(|at| at + proof::LIFE >= self.clock.horizon)
    }

    pub(crate) fn is_silent(&self, last_heard: Option<i64>) -> bool {
        last_heard.is_none_or(|heard| self.clock.now - heard > SILENCE)
    }

    /// For an operator. With no edge left to tick it, the clock stands still, and nobody would fall silent.
    pub(crate) fn caught_up(mut self) -> Self {
        self.clock.now += (self.wall - self.clock.ticked_at).abs();
        self
    }

    /// The clock's next state, if a tick is due. A shard catches up with `target`, the latest of all shards' times.
    pub(crate) fn tick(&self, retention: Duration, target: i64) -> Option<Clock> {
        let passed = self.wall - self.clock.ticked_at;
        if passed.abs() < MIN_STEP {
            return None;
        }
        let step = passed.clamp(0, MAX_STEP);
        let slack = if self.map_version > 0 { slack(retention) } else { 0 };
        // A jump makes every claim look abandoned until its edge's next batch, so a short outage is made up gradually.
        let now = match target - self.clock.now - step {
            behind if behind > slack / 2 => target,
            behind => self.clock.now + step + behind.clamp(0, step.min(MAX_STEP - step + MIN_STEP)),
        };
        // A record is dated by a clock that may be a step behind.
        let kept = millis(retention).saturating_add(MAX_STEP + slack);
        Some(Clock { now, ticked_at: self.wall, horizon: self.clock.horizon.max(now.saturating_sub(kept)) })
    }
}

/// The most by which a shard's date for a key may be early, and so how much longer it keeps the key. The least allows
/// for shards that tick at different moments.
pub(crate) fn slack(retention: Duration) -> i64 {
    millis(retention / 4).clamp(4_000, 600_000)
}

pub(crate) fn new_identity() -> i64 {
    rand::random_range(1..1 << 62)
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

    const DAY: Duration = Duration::from_secs(86_400);
    const START: i64 = 1_800_000_000_000;

    fn after(walls: impl IntoIterator<Item = i64>, retention: Duration, mut clock: Clock) -> Clock {
        for wall in walls {
            clock = View { identity: 1, clock, wall, lost_at: None, map_version: 0 }
                .tick(retention, 0)
                .unwrap_or(clock);
        }
        clock
    }

    const FRESH: Clock = Clock { now: START, ticked_at: START, horizon: 0 };

    #[test]
    fn the_clock_keeps_time_however_often_it_is_read() {
        for period in [10, 1000] {
            let walls = (0..=60_000).step_by(period).map(|passed| START + passed);
            assert_eq!(after(walls, DAY, FRESH).now, START + 60_000);
        }
    }

    #[test]
    fn a_jump_of_a_year_expires_nothing_and_silences_nobody() {
        let clock = after([START + 365 * millis(DAY)], DAY, FRESH);
        assert_eq!(clock.now, START + MAX_STEP);
        assert!(clock.horizon <= START - millis(DAY));
        assert!(
            !View { identity: 1, clock, wall: 0, lost_at: None, map_version: 0 }
                .is_silent(Some(START - millis(HEARTBEAT)))
        );
    }

    #[test]
    fn a_shard_makes_up_a_short_outage_gradually_and_a_long_one_at_once() {
        let second_later =
            View { identity: 1, clock: FRESH, wall: START + 1000, lost_at: None, map_version: 1 };
        let tick = |behind| second_later.tick(DAY, START + behind).unwrap();
        assert_eq!(
            [-5000, 1000, 1300, 25_000, 400_000].map(|behind| tick(behind).now - START),
            [1000, 1000, 1300, 2000, 400_000]
        );
        // An edge that has just started knows nothing of the other shards yet.
        assert!(second_later.tick(DAY, 0).unwrap().horizon <= START - millis(DAY) - 600_000);
    }

    #[test]
    fn the_clock_goes_on_after_a_jump_back() {
        let earlier = START - millis(DAY);
        assert_eq!(after([earlier, earlier + 1000], DAY, FRESH).now, START + 1000);
    }

    #[test]
    fn a_longer_retention_does_not_vouch_for_keys_already_expired() {
        let short = after([START + 1000], Duration::from_secs(60), FRESH);
        let view = View {
            identity: 1,
            clock: after([START + 2000], DAY, short),
            wall: 0,
            lost_at: None,
            map_version: 0,
        };
        assert!(view.may_have_expired(Stamp { ledger: 1, time: view.stamp().time - 120 }));
        assert!(!view.may_have_expired(Stamp { ledger: 1, time: view.stamp().time - 30 }));
    }
}
