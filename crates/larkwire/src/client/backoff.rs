//! Exponential back-off, and jitter.

use std::time::Duration;

use rand::{Rng, RngExt};

/// The first of two pauses, doubled so many `times`, but no longer than the second.
pub(super) fn doubled([first, longest]: [Duration; 2], times: u32) -> Duration {
    longest.min(first * 2u32.pow(times.min(16)))
}

/// Spreads a wait by a quarter either way, so that clients which failed together do not return together.
pub(super) fn jittered(wait: Duration) -> Duration {
    jittered_by(&mut rand::rng(), wait)
}

pub(super) fn jittered_by(random: &mut impl Rng, wait: Duration) -> Duration {
    wait.mul_f64(jitter(random))
}

pub(super) fn jitter(random: &mut impl Rng) -> f64 {
    random.random_range(0.75..1.25)
}
