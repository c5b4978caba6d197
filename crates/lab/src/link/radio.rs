//! Made-up traces with the statistics of recorded ones. journal/link.md sets the two side by side.
//!
//! The logarithm of the rate wanders on two time scales. Short pauses, after which the scheduler makes up for
//! them, give bursts. Stalls have a heavy tail, pass nothing, and come more often while the rate is low.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::trace::SLOT_BYTES;
use super::{Direction, Trace};

const PERIOD_MS: u32 = 600_000;
const STEP_MS: u32 = 10;
const FAST_MS: f64 = 450.0;
const SLOW_MS: f64 = 7_000.0;
const SHORTEST_STALL_MS: f64 = 250.0;
const PAUSE_MS: f64 = 25.0;

/// A kind of radio link, from which any number of traces can be drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Radio {
    /// Good LTE, 2.5 Mbit/s up and 9 down, that hardly ever stalls
    Steady,
    /// LTE, 6 Mbit/s up and 5 down, swinging tenfold, with a stall a minute
    Walking,
    /// LTE in a car, 2 Mbit/s up and 4.5 down, with stalls of up to 4 s
    Driving,
    /// Bursty LTE, 7 Mbit/s up and 11 down, whose uplink is sometimes all but gone
    Highway,
    /// 3G underground, 0.7 Mbit/s up and 5 down, stalled a tenth of the time
    Subway,
    /// Early 3G, 0.8 Mbit/s up and 0.5 down, with stalls of up to 12 s
    Weak,
}

struct Statistics {
    mbit: f64,
    /// Standard deviations of the rate's logarithm, on each time scale.
    fast: f64,
    slow: f64,
    stalls_per_minute: f64,
    longest_stall_ms: f64,
    pauses_per_second: f64,
}

impl Radio {
    /// Ten minutes of one direction.
    pub fn trace(self, direction: Direction, seed: u64) -> Trace {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed << 4 | (self as u64) << 1 | direction as u64);
        let statistics = self.statistics(direction);
        let capacity = statistics.capacity(&mut rng);
        let slots_per_ms = statistics.mbit * 125.0 / SLOT_BYTES;
        let scale = slots_per_ms * f64::from(PERIOD_MS) / capacity.iter().sum::<f64>();

        let (mut times, mut credit, mut paused_until) = (Vec::new(), 0.0, 0.0);
        for (ms, capacity) in (0..PERIOD_MS).zip(capacity) {
            credit += capacity * scale;
            if f64::from(ms) >= paused_until && capacity > 0.0 {
                times.extend(std::iter::repeat_n(ms, credit as usize));
                credit = credit.fract();
                if rng.random_bool(statistics.pauses_per_second / 1e3) {
                    paused_until = f64::from(ms) - PAUSE_MS * open_unit(&mut rng).ln();
                }
            }
        }
        times.push(PERIOD_MS);
        Trace::new(times).expect("the period is above zero")
    }

    fn statistics(self, direction: Direction) -> Statistics {
        use Direction::{Down, Up};
        let (mbit, fast, slow, stalls_per_minute, longest_stall_ms, pauses_per_second) =
            match (self, direction) {
                (Self::Steady, Down) => (8.8, 0.25, 0.35, 0.2, 400.0, 0.7),
                (Self::Steady, Up) => (2.5, 0.1, 0.15, 0.0, 0.0, 1.0),
                (Self::Walking, Down) => (5.0, 0.5, 0.6, 0.6, 1_500.0, 3.0),
                (Self::Walking, Up) => (5.9, 0.45, 0.5, 1.8, 1_800.0, 2.0),
                (Self::Driving, Down) => (4.6, 0.65, 0.55, 7.0, 1_200.0, 4.0),
                (Self::Driving, Up) => (1.9, 0.65, 0.6, 8.0, 4_000.0, 8.0),
                (Self::Highway, Down) => (10.9, 0.7, 0.7, 6.0, 1_100.0, 25.0),
                (Self::Highway, Up) => (6.8, 0.4, 1.6, 4.0, 2_300.0, 3.0),
                (Self::Subway, Down) => (5.0, 0.45, 0.7, 11.0, 1_200.0, 4.0),
                (Self::Subway, Up) => (0.7, 0.4, 0.6, 9.0, 3_400.0, 18.0),
                (Self::Weak, Down) => (0.5, 0.6, 0.9, 11.0, 12_000.0, 18.0),
                (Self::Weak, Up) => (0.8, 0.35, 0.45, 8.0, 11_000.0, 12.0),
            };
        Statistics { mbit, fast, slow, stalls_per_minute, longest_stall_ms, pauses_per_second }
    }
}

impl Statistics {
    /// The capacity of each millisecond, on any scale.
    fn capacity(&self, rng: &mut impl Rng) -> Vec<f64> {
        let step = f64::from(STEP_MS);
        let (mut fast, mut slow, mut stall_ms) = (normal(rng), normal(rng), 0.0);
        let mut capacity = Vec::with_capacity(PERIOD_MS as usize);
        for _ in 0..PERIOD_MS / STEP_MS {
            for (level, memory_ms) in [(&mut fast, FAST_MS), (&mut slow, SLOW_MS)] {
                let kept = (-step / memory_ms).exp();
                *level = *level * kept + normal(rng) * (1.0 - kept * kept).sqrt();
            }
            stall_ms -= step;
            // The factor's mean is 1.
            let hazard = self.stalls_per_minute / 60e3 * step * (-slow - 0.5).exp();
            if stall_ms <= 0.0 && rng.random::<f64>() < hazard {
                stall_ms = (SHORTEST_STALL_MS / open_unit(rng)).min(self.longest_stall_ms);
            }
            // No radio is many times faster than its usual best.
            let rate = (fast * self.fast + slow * self.slow).min(2.0).exp();
            capacity.extend([if stall_ms > 0.0 { 0.0 } else { rate }; STEP_MS as usize]);
        }
        capacity
    }
}

/// Uniform, above 0 and up to 1.
fn open_unit(rng: &mut impl Rng) -> f64 {
    1.0 - rng.random::<f64>()
}

/// Standard normal, by the Box-Muller transform.
fn normal(rng: &mut impl Rng) -> f64 {
    (-2.0 * open_unit(rng).ln()).sqrt() * (std::f64::consts::TAU * rng.random::<f64>()).cos()
}
