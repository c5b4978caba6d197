//! The share of interactive requests that a worker takes, once they alone are more than it can serve.
//!
//! Rejecting one costs most of what answering it does, so the share is told to the clients, which hold back the rest. It is
//! steered by the length of the worker's rounds, which climbs steeply as it nears its limit, and long before a queue stands.
//! `journal/rationing.md` has the measurements.

use std::time::Duration;

/// How long a round should take.
const TARGET: Duration = Duration::from_millis(25);
/// Rounds are averaged over this time.
const MEMORY: Duration = Duration::from_millis(200);
/// The most that the logarithm of a round's length over the target counts for, either way.
const MOST_EXCESS: f32 = 3.0;
/// The share's logarithm is lower by this much of an excess while that lasts...
const PROPORTIONAL_GAIN: f32 = 0.15;
/// ...and moves by this much of it each second. Clients hear of a change only with their next answer, so more would make it swing.
const INTEGRAL_GAIN: f32 = 0.02;
/// It also rises each second by this much of the square of the worker's idle share, so the ration soon ends with the overload.
const IDLE_GAIN: f32 = 0.8;
/// For this long only bulk requests are refused. That is often enough, as after a storm of handshakes.
const BULK_ONLY: Duration = Duration::from_secs(3);
/// The share after that, if rounds are still longer than the target by this logarithm.
const STILL_LATE: f32 = 1.5;
const FIRST_SHARE: f32 = 0.7;
/// Clients that hold nothing back may keep the worker late however little the others send.
const LEAST_SHARE: f32 = 0.25;
/// With room for this many times the interactive requests that come, bulk ones get their turn again.
const AMPLE_SHARE: f32 = 1.3;

pub(super) struct Ration {
    /// What the share is while rounds are not too long.
    settled: f32,
    excess: f32,
    idle: f32,
    age: Duration,
}

/// What a worker's round was like.
#[derive(Clone, Copy)]
pub(super) struct Round {
    /// How long it made an interactive request wait.
    pub(super) delay: Duration,
    pub(super) worked: Duration,
    pub(super) rested: Duration,
}

impl Ration {
    pub(super) fn new() -> Self {
        Self { settled: 1.0, excess: MOST_EXCESS, idle: 0.0, age: Duration::ZERO }
    }

    pub(super) fn on_round(&mut self, round: Round) {
        let time = round.worked + round.rested;
        if time.is_zero() {
            return;
        }
        let weight = time.div_duration_f32(MEMORY).min(1.0);
        let excess = round.delay.div_duration_f32(TARGET).ln().clamp(-MOST_EXCESS, MOST_EXCESS);
        self.excess += weight * (excess - self.excess);
        self.idle += weight * (round.rested.div_duration_f32(time) - self.idle);
        let is_bulk_only = self.age < BULK_ONLY;
        self.age += time;
        if is_bulk_only && self.age >= BULK_ONLY && self.excess > STILL_LATE {
            self.settled = FIRST_SHARE;
        }
        let mut rise = IDLE_GAIN * self.idle.powi(2);
        // Short rounds show no room for bulk requests. Only rest does.
        if !is_bulk_only && (self.settled < 1.0 || self.excess > 0.0) {
            rise -= INTEGRAL_GAIN * self.excess;
        }
        self.settled = (self.settled * (rise * time.as_secs_f32()).exp()).clamp(LEAST_SHARE, AMPLE_SHARE);
    }

    /// `None` while it has yet to show whether refusing bulk requests is enough.
    pub(super) fn share(&self) -> Option<f32> {
        let share = self.settled * (-PROPORTIONAL_GAIN * self.excess.max(0.0)).exp();
        (self.age >= BULK_ONLY).then(|| share.min(1.0))
    }

    pub(super) fn is_needed(&self) -> bool {
        self.settled < AMPLE_SHARE
    }
}
