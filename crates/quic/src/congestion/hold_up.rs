//! How long the packets of a load are held up by jitter, beyond the quickest packet (journal/jitter.md).
//!
//! A radio delivers in order, so a packet that is late holds up those behind it. Dense packets therefore all take
//! nearly the most that jitter adds, and the steps between their delays show only a small part of it. Beside the
//! quickest lone packet, the rest would pass for a queue that no sender can drain.
//!
//! So dense packets are compared with dense ones. A load begins on an empty queue, and the least delay that a run of its
//! packets has had is the path's own. Times are in seconds.

use std::ops::Range;

use crate::time::{Span, Time};

/// The samples that are averaged, and those that a run needs before it counts.
const AVERAGED: u8 = 6;
const LEAST_RUN: u8 = 4;
/// A pause ends a run, since the packets after it have none in front to hold them up.
const PAUSE: f64 = 0.05;
/// How far the least average lies below the usual one, in steps between samples.
const STEPS_BELOW_USUAL: f64 = 5.5;
/// The most that jitter can explain, in such steps and at all. A queue is smooth, so it passes for little.
const MOST_STEPS: f64 = 12.0;
const MOST: f64 = 0.06;
/// Packets hold each other up only if a step is longer than the time between them: not at all up to the first of these
/// multiples, and in full from the second. So the many slow flows of a crowded link add nothing to its queue.
const DENSE: Range<f64> = 1.0..2.5;
/// A least delay counts for at least this long, and through the load after that.
const LIFETIME: Span = Span::from_secs(10);

#[derive(Debug)]
pub(super) struct HoldUp {
    run: u8,
    average: f64,
    /// The time from one packet to the next, at the latest rate.
    spacing: f64,
    /// The least average since `since`, and before it.
    least: [f64; 2],
    since: Time,
}

impl HoldUp {
    pub(super) fn new() -> Self {
        Self { run: 0, average: 0.0, spacing: f64::INFINITY, least: [f64::INFINITY; 2], since: Time::START }
    }

    /// Takes in the delay of a packet. If it was part of a load, the link had stood idle for `pause` since the last.
    pub(super) fn update(&mut self, delay: f64, pause: Option<f64>, spacing: f64) {
        self.spacing = spacing;
        let is_dense = pause.is_some_and(|pause| pause < PAUSE);
        self.run = if is_dense { (self.run + 1).min(AVERAGED) } else { 0 };
        self.average += (delay - self.average) / f64::from(self.run.max(1));
        if self.run >= LEAST_RUN {
            self.least[0] = self.least[0].min(self.average);
        }
    }

    /// Nothing is forgotten during a load, whose own queue would creep into the least delay.
    pub(super) fn on_idle(&mut self, now: Time) {
        if self.least[0].is_finite() && now > self.since + LIFETIME {
            self.least = [f64::INFINITY, self.least[0]];
            self.since = now;
        }
    }

    /// The route has become so much longer.
    pub(super) fn lengthen(&mut self, by: f64) {
        self.least = self.least.map(|least| least + by);
    }

    /// What it adds to `min`, the delay of the quickest packet, beyond what is `allowed` for anyway. `step` is the mean
    /// step between samples.
    pub(super) fn over(&self, min: f64, allowed: f64, step: f64) -> f64 {
        let least = self.least[0].min(self.least[1]);
        if least.is_infinite() {
            return 0.0;
        }
        let usual = (least - min + STEPS_BELOW_USUAL * step).min(MOST_STEPS * step).min(MOST);
        let density = (step / self.spacing - DENSE.start) / (DENSE.end - DENSE.start);
        (usual - allowed).max(0.0) * density.clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(delays: impl IntoIterator<Item = f64>) -> HoldUp {
        let mut hold_up = HoldUp::new();
        delays.into_iter().for_each(|delay| hold_up.update(delay, Some(0.0), 0.001));
        hold_up
    }

    #[test]
    fn a_delay_that_dense_packets_have_never_beaten_is_the_paths_own_if_they_scatter() {
        let scattered = after([0.025, 0.035].repeat(20));
        assert!((0.05..0.06).contains(&scattered.over(0.0, 0.0, 0.005)));
        assert!(after([0.03; 40]).over(0.0, 0.0, 0.0005) < 0.007);
    }

    #[test]
    fn packets_that_are_far_apart_hold_nothing_up() {
        let mut hold_up = after([0.025, 0.035].repeat(20));
        hold_up.update(0.03, Some(0.0), 0.01);
        assert_eq!(hold_up.over(0.0, 0.0, 0.005), 0.0);
    }

    #[test]
    fn a_queue_that_builds_up_during_a_load_adds_nothing() {
        let queued = after([0.0; 6].into_iter().chain([0.025, 0.035].repeat(2000)));
        assert_eq!(queued.over(0.0, 0.0, 0.005), STEPS_BELOW_USUAL * 0.005);
    }

    #[test]
    fn jitter_that_has_grown_is_taken_up_after_two_loads() {
        let mut hold_up = after([0.0; 6]);
        for (second, least) in [(11, 0.0), (22, 0.03)] {
            hold_up.on_idle(Time::START + Span::from_secs(second));
            hold_up.update(0.03, None, 0.001);
            (0..6).for_each(|_| hold_up.update(0.03, Some(0.0), 0.001));
            assert!((hold_up.over(0.0, 0.0, 0.005) - least - STEPS_BELOW_USUAL * 0.005).abs() < 1e-9);
        }
    }
}
