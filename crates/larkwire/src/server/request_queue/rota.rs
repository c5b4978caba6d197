//! Whose bursts an overwhelmed worker will consider, decided ahead so that the others can be told not to send.
//!
//! Refusing even one request takes a few visits to a cold connection. So connections take turns: each is open
//! for the same share of every [`CYCLE`], and that share follows how many bursts the worker has room for.

use std::time::{Duration, Instant};

const CYCLE: Duration = Duration::from_secs(8);
/// The time over which a burst's chance is averaged.
const AVERAGING: Duration = Duration::from_secs(1);
/// More connections are open than there is room for, since the queue can refuse a burst but not ask for one.
const SPARE: f32 = 1.25;
/// While bursts have a better chance than this, so few are refused that every connection stays open.
const OVERWHELMED: f32 = 0.5;
const LEAST_SHARE: f32 = 0.05;
/// A phone hears nothing between its responses, so it is told this much early that its turn ends.
const NOTICE: Duration = Duration::from_millis(500);

/// Where in the cycle a connection's turn begins, from 0 to 1.
#[derive(Clone, Copy)]
pub(in crate::server) struct Seat(pub(super) f32);

pub(super) struct Rota {
    epoch: Instant,
    mean_chance: f32,
    updated: Instant,
}

impl Seat {
    pub(in crate::server) fn random() -> Self {
        Self(rand::random())
    }
}

impl Rota {
    pub(super) fn new(now: Instant) -> Self {
        Self { epoch: now, mean_chance: 1.0, updated: now }
    }

    /// Takes in the chance that the queue gives a new burst now.
    pub(super) fn on_chance(&mut self, now: Instant, chance: f32) {
        let elapsed = now.saturating_duration_since(self.updated);
        self.updated += elapsed;
        self.mean_chance += (chance - self.mean_chance) * elapsed.div_duration_f32(AVERAGING).min(1.0);
    }

    /// The share of connections that are open.
    pub(super) fn share(&self) -> f32 {
        if self.mean_chance < crate::knob("K_ROTA", 0.5) as f32 { (crate::knob("K_SPARE", 1.25) as f32 * self.mean_chance).max(LEAST_SHARE) } else { 1.0 }
    }

    pub(super) fn is_open(&self, now: Instant, seat: Seat) -> bool {
        self.place(now, seat) < self.share()
    }

    /// For how long a connection that is told now should keep its bursts to itself.
    pub(super) fn hold(&self, now: Instant, seat: Seat) -> Duration {
        match self.is_open(now + NOTICE, seat) {
            true => Duration::ZERO,
            false => NOTICE + CYCLE.mul_f32(1.0 - self.place(now + NOTICE, seat)),
        }
    }

    /// How far into its own cycle a connection is, from 0 to just under 1.
    fn place(&self, now: Instant, seat: Seat) -> f32 {
        let cycles = now.saturating_duration_since(self.epoch).div_duration_f64(CYCLE);
        ((cycles.fract() as f32) + seat.0).fract()
    }
}
