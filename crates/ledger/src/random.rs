//! The random numbers that shape a run. The simulation seeds them, so that a failure repeats. Secrets come from elsewhere.

use std::time::Duration;

#[cfg(test)]
thread_local! {
    pub(crate) static SEEDED: std::cell::RefCell<Option<rand::rngs::StdRng>> = const { std::cell::RefCell::new(None) };
}

pub(crate) fn number() -> u64 {
    #[cfg(test)]
    if let Some(number) = SEEDED.with_borrow_mut(|seeded| seeded.as_mut().map(rand::Rng::next_u64)) {
        return number;
    }
    rand::random()
}

/// Above zero and below 2^62, so that it fits an HTTP/3 setting.
pub(crate) fn identity() -> i64 {
    (number() >> 2).max(1).cast_signed()
}

pub(crate) fn part_of(duration: Duration) -> Duration {
    duration.mul_f64(number() as f64 / u64::MAX as f64)
}
