//! Splits a packet's delay into the path's own, its jitter, and time spent in the queue on the way out.
//!
//! With the peer's timestamps the way out is measured alone, so a slow way back does not pass for a queue.
//! Without them the round trip stands in for it. Times are in seconds.

use super::hold_up::HoldUp;
use crate::time::{Span, Time, seconds};

/// In seconds. It keeps rates finite on a link with no delay.
pub(super) const MIN_RTT: f64 = 0.000_05;

/// Steps between samples, to the jitter that a busy link adds to a delay.
const STEPS_IN_JITTER: f64 = 2.5;
/// The shortest queue to aim for.
const MIN_TARGET_QUEUE: f64 = 0.008;
/// The sender's own bursts can pass for this much hold-up. The target queue makes up for half of it, and a short buffer has
/// no room for more.
const SLIGHT_HOLD_UP: f64 = 2.0 * MIN_TARGET_QUEUE;
/// A minimum that no sample has come near for this long may belong to a route that is gone.
const MIN_LIFETIME: Span = Span::from_secs(10);
/// Packets that have the path to themselves meet no queue of ours, so they can replace the minimum sooner.
const MIN_LIFETIME_WHEN_IDLE: Span = Span::from_secs(3);
/// It takes this many samples to replace a minimum, since any few may have been caught in a stall.
const WITNESSES: u8 = 4;
/// How much more a delay may grow on the way out than in the round trip, before a clock is taken to have moved.
const CLOCK_SLACK: f64 = 0.02;

#[derive(Debug)]
pub(super) struct Delay {
    /// The way out, plus whatever the two clocks differ by. Only differences mean anything.
    out: Series,
    min_out: f64,
    min_out_seen_at: Option<Time>,
    /// The lone packets since then.
    lone: Least,
    clock_offset: Option<f64>,
    /// Net of the delay that the peer reports for its acknowledgement.
    round_trip: Series,
    min_rtt: f64,
    /// The round trips since a time, less the wait on the way out.
    recent: (Time, Least),
    /// What this end adds by being late.
    lag: f64,
    hold_up: HoldUp,
}

/// What one packet met on the way out.
#[derive(Debug, Clone, Copy)]
pub(super) struct Trip {
    /// Comparable with [`Delay::base`].
    pub(super) delay: f64,
    /// How much longer it took than the quickest.
    pub(super) waited: f64,
    /// How much of that jitter does not explain.
    pub(super) queue: f64,
    /// How much longer its round trip was than the last, beyond jitter.
    pub(super) leap: f64,
}

#[derive(Debug)]
struct Series {
    latest: f64,
    smoothed: f64,
    /// The mean step from one sample to the next. A queue changes slowly, so it adds little to this.
    step: f64,
    steps: u8,
}

#[derive(Debug, Default)]
struct Least {
    value: f64,
    count: u8,
}

impl Delay {
    pub(super) fn new(rtt: f64) -> Self {
        Self {
            out: Series::new(rtt),
            min_out: rtt,
            min_out_seen_at: None,
            lone: Least::default(),
            clock_offset: None,
            round_trip: Series::new(rtt),
            min_rtt: rtt,
            recent: (Time::START, Least::default()),
            lag: 0.0,
            hold_up: HoldUp::new(),
        }
    }

    /// `one_way` is the peer's clock at the packet's arrival, less ours when it left.
    pub(super) fn update(&mut self, now: Time, rtt: f64, one_way: Option<f64>, alone: bool) -> Trip {
        if !self.has_sample() {
            *self = Self { min_out_seen_at: Some(now), lag: self.lag, ..Self::new(rtt) };
        }
        let leap = rtt - self.round_trip.latest.max(self.base_rtt()) - 2.0 * self.round_trip.jitter();
        let excess = (rtt - self.min_rtt).max(0.0);
        let delay = match (one_way, self.clock_offset) {
            (None, None) => rtt,
            (None, Some(_)) => self.min_out + excess,
            (Some(one_way), offset) => {
                let delay = offset.map_or(rtt, |offset| one_way + offset);
                let delay = delay.min(self.min_out + excess + CLOCK_SLACK + self.round_trip.jitter());
                self.clock_offset = Some(delay - one_way);
                delay
            }
        };
        self.out.update(delay, alone);
        self.round_trip.update(rtt, alone);

        if delay <= self.base() {
            self.set_min(now, delay.min(self.min_out));
        } else if alone && self.lone.add(delay) && self.min_is_older(now, MIN_LIFETIME_WHEN_IDLE) {
            self.set_min(now, self.lone.value);
        }
        let (waited, queue) = (delay - self.min_out, (delay - self.base()).max(0.0));
        self.min_rtt = self.min_rtt.min(rtt);
        if self.recent.1.add((rtt - waited).max(self.min_rtt)) && now - self.recent.0 > MIN_LIFETIME / 2 {
            self.min_rtt = std::mem::replace(&mut self.recent, (now, Least::default())).1.value;
        }
        Trip { delay, waited, queue, leap }
    }

    /// Follows [`Self::update`]. The rest is as in [`HoldUp::update`].
    pub(super) fn update_hold_up(&mut self, trip: Trip, pause: Option<f64>, spacing: f64) {
        self.hold_up.update(trip.delay, pause, spacing);
    }

    pub(super) fn forget_hold_up(&mut self) {
        self.hold_up = HoldUp::new();
    }

    pub(super) fn on_idle(&mut self, now: Time) {
        self.lag = 0.0;
        self.hold_up.on_idle(now);
    }

    pub(super) fn set_min(&mut self, now: Time, min: f64) {
        self.hold_up.lengthen((min - self.min_out).max(0.0));
        (self.min_out, self.min_out_seen_at, self.lone) = (min, Some(now), Least::default());
    }

    pub(super) fn set_lag(&mut self, lag: f64) {
        self.lag = lag;
    }

    pub(super) fn min_is_stale(&self, now: Time) -> bool {
        self.min_is_older(now, MIN_LIFETIME)
    }

    pub(super) fn has_sample(&self) -> bool {
        self.min_out_seen_at.is_some()
    }

    pub(super) fn min(&self) -> f64 {
        self.min_out
    }

    /// How much the delay scatters when the link is busy but has no queue.
    pub(super) fn jitter(&self) -> f64 {
        self.out.jitter() + self.lag
    }

    /// What jitter adds to the delay of every packet of a load, beyond that. The first [`SLIGHT_HOLD_UP`] is left out.
    pub(super) fn hold_up(&self) -> f64 {
        self.hold_up.over(self.min_out, self.out.jitter() + SLIGHT_HOLD_UP, self.out.step)
    }

    /// The delay with no queue.
    pub(super) fn base(&self) -> f64 {
        self.min_out + self.jitter() + self.hold_up()
    }

    pub(super) fn queue(&self) -> f64 {
        (self.out.smoothed - self.base()).max(0.0)
    }

    /// The queue that acknowledgements meet on the way back.
    pub(super) fn queue_back(&self) -> f64 {
        (self.rtt() - self.base_rtt() - self.queue()).max(0.0)
    }

    pub(super) fn min_rtt(&self) -> f64 {
        self.min_rtt
    }

    pub(super) fn rtt(&self) -> f64 {
        self.round_trip.smoothed
    }

    pub(super) fn rtt_jitter(&self) -> f64 {
        self.round_trip.jitter() + self.lag
    }

    /// The round trip with no queue.
    pub(super) fn base_rtt(&self) -> f64 {
        self.min_rtt + self.rtt_jitter() + self.hold_up()
    }

    /// The queue to aim for on a steady link: enough to keep it busy, little beside the round trip.
    pub(super) fn target_queue(&self) -> f64 {
        (self.min_rtt / 20.0).max(MIN_TARGET_QUEUE)
    }

    /// A queue that flows like this one do not keep up there, even many of them.
    pub(super) fn long_queue(&self) -> f64 {
        6.0 * self.target_queue()
    }

    fn min_is_older(&self, now: Time, age: Span) -> bool {
        self.min_out_seen_at.is_some_and(|at| seconds(at, now) > age.as_secs_f64())
    }
}

impl Series {
    fn new(first: f64) -> Self {
        Self { latest: first, smoothed: first, step: 0.0, steps: 0 }
    }

    fn update(&mut self, sample: f64, alone: bool) {
        // One outlier, such as a packet held through a stall, must not pass for jitter.
        let step = (sample - self.latest).abs().min(3.0 * self.step + 0.005);
        self.step += (step - self.step) / f64::from(self.steps.max(1));
        self.steps = (self.steps + 1).min(32);
        self.latest = sample;
        self.smoothed += (sample - self.smoothed) * if alone { 0.5 } else { 0.25 };
    }

    fn jitter(&self) -> f64 {
        STEPS_IN_JITTER * self.step
    }
}

impl Least {
    /// Returns whether there have been enough samples to trust.
    fn add(&mut self, sample: f64) -> bool {
        self.value = if self.count == 0 { sample } else { self.value.min(sample) };
        self.count = self.count.saturating_add(1);
        self.count >= WITNESSES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds round trips and one-way delays, in seconds, a second apart, and gives the last one's queue.
    fn feed(delay: &mut Delay, from: u64, samples: &[(f64, f64)]) -> f64 {
        let trips = (from..).zip(samples).map(|(second, &(rtt, one_way))| {
            delay.update(Time::START + Span::from_secs(second), rtt, Some(one_way), true).queue
        });
        trips.fold(0.0, |_, queue| queue)
    }

    #[test]
    fn a_slow_way_back_is_no_queue_and_a_slow_way_out_is() {
        let mut delay = Delay::new(0.15);
        feed(&mut delay, 0, &[(0.12, 77.06); 20]);
        assert!(feed(&mut delay, 20, &[(0.62, 77.06)]) < 0.001);
        assert!(feed(&mut delay, 21, &[(0.62, 77.56)]) > 0.45);
    }

    #[test]
    fn one_packet_in_a_stall_does_not_become_the_minimum() {
        let mut delay = Delay::new(0.15);
        feed(&mut delay, 0, &[(0.12, 0.06); 20]);
        feed(&mut delay, 100, &[(3.5, 3.44)]);
        assert!(delay.base_rtt() < 0.13 && delay.base() < 0.13, "{delay:?}");
    }

    #[test]
    fn a_clock_that_leaps_either_way_makes_no_lasting_queue() {
        for leap in [1e12, 600.0, -600.0] {
            let mut delay = Delay::new(0.15);
            feed(&mut delay, 0, &[(0.12, 0.06); 20]);
            assert!(feed(&mut delay, 20, &[(0.12, 0.06 + leap)]) < 0.025);
            assert!(feed(&mut delay, 21, &[(0.12, 0.06 + leap); 6]) < 0.001, "{delay:?}");
        }
    }
}
