//! What a worker asks its clients to hold back, once it is late although it starts no bulk request.
//!
//! Taking a request in and turning it away costs much of what answering it does, so the clients have to keep it. First
//! fewer and fewer of them may send bulk requests, in turns. Only when hardly any may do interactive requests get a share too.
//! The way back is the same in reverse, so the worker is never left idle by one step, nor swamped by the next.

use std::time::{Duration, Instant};

/// Each connection has one turn in this time, whose length is its share of it.
const CYCLE: Duration = Duration::from_secs(4);
const FIRST_BULK_SHARE: f32 = 0.5;
/// Bulk requests never stop altogether.
const LEAST_BULK_SHARE: f32 = 0.02;
/// How the logarithm of the bulk share moves each second, by the [`Verdict`].
const LATE_GAIN: f32 = -2.0;
const CROWDED_GAIN: f32 = -0.3;
const ROOM_GAIN: f32 = 0.6;
/// The logarithm of either share also rises each second by this much of the worker's idle share, so the
/// ration soon ends with the overload.
const IDLE_GAIN: f32 = 2.0;

/// The idle share is averaged over this time.
const MEMORY: Duration = Duration::from_millis(200);

/// How the logarithm of the interactive share moves each second while the worker is swamped. Clients hear of a change
/// only with their next answer, so more would make it swing.
const SMALL_FALL: f32 = -0.4;
/// The same while it is on time. It starts bulk requests then, and that time is owed to interactive ones first.
const SMALL_RISE: f32 = 1.0;
/// Clients that hold nothing back may keep the worker late however little the others send.
const LEAST_SMALL_SHARE: f32 = 0.15;

pub(super) struct Ration {
    began: Instant,
    /// The share of connections that may send bulk requests.
    bulk: f32,
    /// The share of interactive requests. Below 1, `bulk` is at its least.
    small: f32,
    idle: f32,
}

/// What a worker's round was like.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub(super) verdict: Verdict,
    pub(super) worked: Duration,
    pub(super) rested: Duration,
}

#[derive(Clone, Copy)]
pub(super) enum Verdict {
    Swamped,
    Late,
    /// It is on time, but takes in more bulk requests than it can start.
    Crowded,
    HasRoom,
}

impl Ration {
    pub(super) fn new(now: Instant) -> Self {
        Self { began: now, bulk: FIRST_BULK_SHARE, small: 1.0, idle: 0.0 }
    }

    pub(super) fn on_round(&mut self, round: Round) {
        let time = round.worked + round.rested;
        if time.is_zero() {
            return;
        }
        let weight = time.div_duration_f32(MEMORY).min(1.0);
        self.idle += weight * (round.rested.div_duration_f32(time) - self.idle);

        // A rest says that there was room, whatever the round before it was like.
        let (worked, rested) = (round.worked.as_secs_f32(), round.rested.as_secs_f32());
        let idle_rise = IDLE_GAIN * self.idle * time.as_secs_f32();
        let is_out_of_bulk = self.bulk <= LEAST_BULK_SHARE && matches!(round.verdict, Verdict::Swamped);
        if self.small < 1.0 || is_out_of_bulk {
            let gain = match round.verdict {
                Verdict::Swamped => SMALL_FALL,
                Verdict::Late => 0.0,
                Verdict::Crowded | Verdict::HasRoom => SMALL_RISE,
            };
            let rise = idle_rise + gain * worked + SMALL_RISE * rested;
            self.small = (self.small * rise.exp()).clamp(LEAST_SMALL_SHARE, 1.0);
        } else {
            let gain = match round.verdict {
                Verdict::Swamped | Verdict::Late => LATE_GAIN,
                Verdict::Crowded => CROWDED_GAIN,
                Verdict::HasRoom => ROOM_GAIN,
            };
            let rise = idle_rise + gain * worked + ROOM_GAIN * rested;
            self.bulk = (self.bulk * rise.exp()).clamp(LEAST_BULK_SHARE, 1.0);
        }
        debug_assert!(self.small == 1.0 || self.bulk == LEAST_BULK_SHARE);
    }

    /// Whether the connection with this `phase` may send bulk requests now.
    pub(super) fn is_turn_of(&self, now: Instant, phase: f32) -> bool {
        let cycles = now.saturating_duration_since(self.began).div_duration_f64(CYCLE);
        (cycles + f64::from(phase)).fract() < f64::from(self.bulk)
    }

    pub(super) fn bulk_percent(&self) -> u16 {
        percent(self.bulk)
    }

    pub(super) fn small_percent(&self) -> u16 {
        percent(self.small)
    }

    pub(super) fn is_needed(&self) -> bool {
        self.bulk < 1.0
    }
}

fn percent(share: f32) -> u16 {
    (100.0 * share).round() as u16
}
