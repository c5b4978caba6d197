//! The pauses between an attempt's looks at a running payment.

use std::time::Duration;

const FIRST: Duration = Duration::from_millis(20);
const LONGEST: Duration = Duration::from_millis(250);

/// It holds the bound on the next pause, which doubles.
pub(super) struct Pauses(Duration);

impl Default for Pauses {
    fn default() -> Self {
        Self(FIRST)
    }
}

impl Pauses {
    /// Two attempts may each have stepped back for the other, and would do so again at equal pauses.
    pub(super) fn draw(&mut self) -> Duration {
        let bound = self.0;
        self.0 = (bound * 2).min(LONGEST);
        bound.mul_f64(rand::random_range(0.25..1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times are only sums, so load plays no part. By chance it fails less than once in 10^18 runs.
    #[test]
    fn two_attempts_that_step_back_for_each_other_soon_look_at_different_times() {
        const LOOK: Duration = Duration::from_millis(5);
        let looks = || {
            let mut pauses = Pauses::default();
            std::iter::successors(Some(Duration::ZERO), move |at| Some(*at + LOOK + pauses.draw()))
        };
        for _ in 0..1000 {
            assert!(looks().zip(looks()).take(20).any(|(one, other)| one.abs_diff(other) > LOOK));
        }
    }
}
