//! When a phone's system moves it between its two networks. A client with one path can do no better than follow.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Access, Channel, Direction, LinkSpec};

/// How often the system judges the first link.
const STEP: Duration = Duration::from_millis(500);
/// It moves once this many judgements in a row speak for it: 3 s into a fade, and 3 s after its end.
const STEPS_TO_MOVE: u32 = 6;
/// A link that can bring a phone less than this is in a fade.
const FADE_BYTES_PER_SECOND: f64 = 500_000.0 / 8.0;
/// The system has been watching for this long when the workload starts.
const LEAD: Duration = Duration::from_secs(10);

/// The moves of link number `id` until a minute past `end`, in order. Before the first it is on [`Access::First`].
///
/// They follow from the first link's capacity and outages alone, so every transport meets the same ones.
pub fn handovers(spec: &Arc<LinkSpec>, id: u64, epoch: Instant, end: Duration) -> Vec<(Instant, Access)> {
    if spec.second.is_none() {
        return Vec::new();
    }
    let downlink = Channel::new(spec.clone(), Direction::Down, id, epoch);
    let mut moves = Vec::new();
    let mut current = Access::First;
    let mut steps_against = 0;
    let mut judged = -LEAD.as_secs_f64();
    while judged < end.as_secs_f64() + 60.0 {
        let step = judged..judged + STEP.as_secs_f64();
        judged = step.end;
        let is_fading = spec.is_out(id, step.start) || downlink.rate_during(step) < FADE_BYTES_PER_SECOND;
        let better = if is_fading { Access::Second } else { Access::First };
        steps_against = if better == current { 0 } else { steps_against + 1 };
        if steps_against == STEPS_TO_MOVE {
            current = better;
            steps_against = 0;
            moves.push((downlink.instant_at(judged), current));
        }
    }
    moves
}
