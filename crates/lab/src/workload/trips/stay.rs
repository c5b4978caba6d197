//! Plans one stay in an app: what is asked for, and when.

use std::cmp::Reverse;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};

use super::app::{App, Endpoint, When, log_uniform};
use crate::workload::request::Start;

/// A map has this many places, each a square of tiles.
const PLACES: f64 = 512.0;
const PLACE_SIDE: u16 = 8;
/// An even draw raised to this power falls in the first twentieth half of the time.
const POPULARITY_POWER: f64 = 4.32;
/// Nobody pans before the first screen has had this long to load.
const FIRST_LOOK_MS: u64 = 4_000;
/// This share of pans is followed by another within a second, as a thumb flicks on.
const FLICK_SHARE: f64 = 0.3;

/// A request that is planned. It is small, since each of 100,000 phones holds a stay's worth.
pub(super) struct Step {
    pub(super) at_ms: u64,
    /// Shared by the requests that one action of the user causes.
    pub(super) action: u64,
    pub(super) what: What,
}

pub(super) enum What {
    Tile { x: u16, y: u16, cancel_after_ms: u32 },
    Call(&'static Endpoint),
}

impl App {
    /// Draws how a stay after the first begins.
    pub(super) fn draw_start(&self, rng: &mut impl Rng) -> Start {
        let odds = WeightedIndex::new(self.start_odds).expect("an app can start in some way");
        [Start::Launch, Start::Return, Start::Restart][odds.sample(rng)]
    }

    /// The steps of a stay, last first, and when it ends. `rate` scales how often the user pans and calls.
    pub(super) fn plan_stay(
        &'static self,
        rng: &mut impl Rng,
        begins_ms: u64,
        rate: f64,
    ) -> (Vec<Step>, u64) {
        let ends_ms = begins_ms + log_uniform(&self.stay_ms, rng.random());
        let mut screens = vec![begins_ms];
        let mut pan_ms =
            (begins_ms + FIRST_LOOK_MS).saturating_add(gap(rng, self.map.mean_pan_gap_ms / rate));
        // A last pan is looked at for as long as the first screen.
        while pan_ms < ends_ms.saturating_sub(FIRST_LOOK_MS) {
            screens.push(pan_ms);
            pan_ms += match rng.random_bool(FLICK_SHARE) {
                true => rng.random_range(300..1_000),
                false => 1_000 + gap(rng, self.map.mean_pan_gap_ms / rate),
            };
        }

        let mut steps = Vec::new();
        for (index, &at_ms) in screens.iter().enumerate() {
            let until_ms = screens.get(index + 1).copied().unwrap_or(ends_ms);
            self.plan_screen(rng, at_ms..until_ms, index == 0, &mut steps);
        }
        for endpoint in self.endpoints {
            let When::Every(mean_ms) = endpoint.when else { continue };
            let mut at_ms = begins_ms + 1 + gap(rng, mean_ms / rate);
            while at_ms < ends_ms {
                steps.push(Step { at_ms, action: rng.random(), what: What::Call(endpoint) });
                at_ms += 1 + gap(rng, mean_ms / rate);
            }
        }
        // The sort is stable, so the opening read, which was planned first, comes out first.
        steps.reverse();
        steps.sort_by_key(|step| Reverse(step.at_ms));
        steps.shrink_to_fit();
        (steps, ends_ms)
    }

    /// A screen's tiles, which are wanted while it is `shown`, and the calls that go with them.
    fn plan_screen(
        &'static self,
        rng: &mut impl Rng,
        shown: std::ops::Range<u64>,
        is_first: bool,
        steps: &mut Vec<Step>,
    ) {
        let action = rng.random();
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            let delay_ms = match (&endpoint.when, is_first) {
                (When::Opening, true) if index == 0 => 0,
                (When::Opening, true) | (When::Panning, false) => rng.random_range(1..300),
                _ => continue,
            };
            steps.push(Step { at_ms: shown.start + delay_ms, action, what: What::Call(endpoint) });
        }

        let place = (PLACES * rng.random::<f64>().powf(POPULARITY_POWER)) as u16;
        let count = rng.random_range(if is_first { &self.map.first_screen } else { &self.map.pan }.clone());
        let corner = rng.random_range(0..PLACE_SIDE * PLACE_SIDE);
        for n in 0..count {
            let at_ms = shown.start + (f64::from(n) * self.map.spacing_ms) as u64;
            if at_ms >= shown.end {
                break;
            }
            let tile = (corner + n) % (PLACE_SIDE * PLACE_SIDE);
            let what = What::Tile {
                x: 32_700 + place % 32 * PLACE_SIDE + tile % PLACE_SIDE,
                y: 21_700 + place / 32 * PLACE_SIDE + tile / PLACE_SIDE,
                cancel_after_ms: (shown.end - at_ms) as u32,
            };
            steps.push(Step { at_ms, action, what });
        }
    }
}

/// The time to the next event of a Poisson process.
fn gap(rng: &mut impl Rng, mean_ms: f64) -> u64 {
    (-mean_ms * (1.0 - rng.random::<f64>()).ln()) as u64
}
