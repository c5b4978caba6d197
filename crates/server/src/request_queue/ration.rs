//! The share of interactive requests that a worker takes, once they alone are more than it can serve.
//!
//! Rejecting one costs half of what answering it does, so the share is told to the clients, which hold back the rest. It is
//! steered by the length of the worker's rounds, which climbs steeply as it nears its limit, and long before a queue stands.
//! `journal/rationing.md` has the measurements.

use std::time::Duration;

use larkwire_runtime::knob;

/// How long a round should take.
const TARGET: Duration = Duration::from_millis(25);
/// Rounds are averaged over this time.
const MEMORY: Duration = Duration::from_millis(200);
/// The most that the logarithm of a round's length over the target counts for, either way.
const MOST_EXCESS: f32 = 3.0;
/// The share's logarithm is lower by this much of an excess while that lasts...
const PROPORTIONAL_GAIN: f32 = 0.3;
/// ...and moves by this much of it each second. Clients hear of a change only with their next answer, so more would make it swing.
const INTEGRAL_GAIN: f32 = 0.02;
/// It also rises each second by this much of the time that the worker rests, so the ration soon ends with the overload.
const IDLE_GAIN: f32 = 0.4;
const FIRST_SHARE: f32 = 0.9;
const LEAST_SHARE: f32 = 0.05;
/// With room for this many times the interactive requests that come, bulk ones get their turn again.
const AMPLE_SHARE: f32 = 1.3;

pub(super) struct Ration {
    /// What the share is while rounds are not too long.
    settled: f32,
    excess: f32,
    /// Shares add up here, for clients that hold nothing back.
    credit: f32,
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
        Self { settled: knob!("K_FIRST", FIRST_SHARE), excess: MOST_EXCESS, credit: 0.0 }
    }

    pub(super) fn on_round(&mut self, round: Round) {
        let time = round.worked + round.rested;
        let excess = (round.delay.div_duration_f32(TARGET) / knob!("K_TARGET", 1.0))
            .ln()
            .clamp(-MOST_EXCESS, MOST_EXCESS);
        self.excess += (excess - self.excess) * time.div_duration_f32(MEMORY).min(1.0);
        let rise = knob!("K_IDLE", IDLE_GAIN) * round.rested.as_secs_f32()
            - knob!("K_I", INTEGRAL_GAIN) * self.excess * time.as_secs_f32();
        self.settled = (self.settled * rise.exp()).clamp(LEAST_SHARE, AMPLE_SHARE);
    }

    /// From above zero to one.
    pub(super) fn share(&self) -> f32 {
        (self.settled * (-knob!("K_P", PROPORTIONAL_GAIN) * self.excess.max(0.0)).exp())
            .clamp(LEAST_SHARE, 1.0)
    }

    pub(super) fn is_needed(&self) -> bool {
        self.settled < AMPLE_SHARE
    }

    /// Whether to take a request whose client holds none back. Such clients would otherwise crowd out those that do.
    pub(super) fn takes_unrationed(&mut self) -> bool {
        let credit = self.credit + self.share().max(knob!("K_OLD", 0.0));
        self.credit = credit.fract();
        credit >= 1.0
    }
}
