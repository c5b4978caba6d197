//! Turns what has been measured into a sending rate, a window and a burst size.

use super::delivery_rate::MIN_RATE;
use super::{Controller, FAR};
use crate::time::Time;

/// The pace until the link has been measured, in initial windows a round trip (RFC 9002 section 7.7).
const FIRST_PACE: f64 = 1.72;
/// On a longer round trip than this a server's first window leaves no more slowly, or it would not show the link's rate.
const LONGEST_FIRST_ROUND: f64 = 0.2;
/// The round trips in which to close the gap between the queue and its target, and the limits of the gain for that.
const STEERING_ROUNDS: f64 = 0.5;
const LEAST_GAIN: f64 = 0.5;
const MOST_GAIN: f64 = 1.8;
/// The packets that each flow aims to add to the target queue.
const OWN_PACKETS: f64 = 2.0;
/// The target queues to add while another flow keeps a short queue. If that is a rival in a short buffer, some of
/// the overflow is then ours, and shows it for one.
const STAND: f64 = 2.5;
/// After this many busy round trips with no queue the link must have become faster. Each further one adds to the gain.
const PROBE_AFTER_ROUNDS: f64 = 2.0;
const PROBE_STEP: f64 = 0.3;
const MAX_PROBE: f64 = 1.3;
/// The gain that a link gets until it has first shown a queue, beyond 1, and what each round trip but the first adds.
const FIRST_PROBE: f64 = 0.2;
const FIRST_PROBE_STEP: f64 = 0.5;
/// Seconds by which acknowledgements may be late before the window, and not the pacer, holds data back.
const WINDOW_SLACK: f64 = 0.03;
/// Acknowledgements that queue on the way back come in fits, so they get this many times their wait, up to a limit.
const BACK_SLACK: f64 = 4.0;
const MAX_BACK_SLACK: f64 = 0.22;
const MIN_WINDOW_PACKETS: u64 = 4;
/// The seconds of unbroken queue after which a volatile link's extra queue is halved.
const AMPLE_AFTER: f64 = 0.8;
/// How many seconds of the link leave at once. Each burst costs a wake-up and a system call, and delays an
/// urgent packet by half its length. A link that drops without queueing gets shorter ones.
const BURST: f64 = 0.0075;
const SHALLOW_BURST: f64 = 0.005;
/// A steady link gets longer ones. With 20 ms, one lost packet would delay the requests of other streams
/// (journal/long-bursts.md).
const LONG_BURST: f64 = 0.016;
/// Fewer in a round trip would be too few to steer by.
const LEAST_BURSTS_A_ROUND: f64 = 5.0;
const MAX_BURST_PACKETS: u64 = 64;
const MAX_ARREARS_PACKETS: u64 = 96;

impl Controller {
    /// The queue, in seconds, at which a flow of this rate holds steady. It is longer for a slower flow, so
    /// in a shared queue slow flows gain and fast ones yield until they are equal.
    pub(super) fn own_queue(&self, now: Time, rate: f64) -> f64 {
        // A queue that never runs dry is long enough, and swings that other flows cause must not lengthen it.
        let need = 1.0 / (1.0 + (self.queued_for / AMPLE_AFTER).powi(2));
        let extra = if self.has_overflowed(now) { 0.0 } else { need * self.volatility.extra_queue(now) };
        self.delay.target_queue() + extra + OWN_PACKETS * self.mtu as f64 / rate
    }

    pub(super) fn steer(&mut self, now: Time) {
        let (base, mtu) = (self.delay.base_rtt(), self.mtu as f64);
        let (mut pace, mut window) = match self.rate {
            None => (self.first_pace(), self.proven_window as f64),
            Some(rate) => {
                let stand =
                    if self.competitors.is_yielding() { STAND * self.delay.target_queue() } else { 0.0 };
                let target = self.own_queue(now, rate) + stand;
                let added = self.added_by_bursts(now, rate);
                let shortfall = target - added - self.queue_ahead;
                let gain = 1.0 + shortfall / (STEERING_ROUNDS * self.round_time());
                let (gain, probe) = (gain.clamp(LEAST_GAIN, MOST_GAIN), self.probe_gain());
                let late = WINDOW_SLACK * (base / FAR).max(1.0)
                    + (BACK_SLACK * self.delay.queue_back()).min(MAX_BACK_SLACK);
                let window = rate * (base + target + late + added).max(probe * base) + 2.0 * mtu;
                (
                    rate * if probe > 1.0 { gain.max(probe) } else { gain },
                    window.min(self.proven_window as f64),
                )
            }
        };
        if let Some(ceiling) = &self.ceiling {
            pace = pace.min(ceiling.rate());
        }
        if let Some(packets) = self.competitors.cubic_packets(now, &self.delay)
            && packets * mtu / self.delay.rtt() > pace
        {
            (pace, window) = (1.25 * packets * mtu / self.delay.rtt(), packets * mtu);
        }
        if let Some(share) = self.competitors.drain_share(now) {
            pace = pace.min(self.rate.unwrap_or(pace) * share);
        }
        self.pace = pace.max(MIN_RATE);
        self.window = (window as u64).max(MIN_WINDOW_PACKETS * self.mtu);
    }

    /// The pace until the link has been measured.
    fn first_pace(&self) -> f64 {
        let mut round = self.delay.base_rtt();
        if self.is_thrifty {
            round = round.min(LONGEST_FIRST_ROUND);
        }
        let usual = FIRST_PACE * self.initial_window as f64 / round;
        self.resume.rate().map_or(usual, |saved| saved.max(usual))
    }

    /// A few milliseconds of the link, in whole packets. A probe sends bursts more often and no longer, or a
    /// shallow buffer would drop runs that pass for fades.
    pub(super) fn burst(&self, now: Time) -> u64 {
        let own = self.burst_packets(self.rate.unwrap_or(self.pace).min(self.pace), self.burst_length(now));
        let arrears = (self.pace * self.pacer.arrears(now)) as u64 / self.mtu;
        (own + arrears.min(MAX_ARREARS_PACKETS)) * self.mtu
    }

    /// Whether fewer sends and acknowledgements would do. The link must be steady: its rate is known, its queue is
    /// short, and nothing hints at a policer, a short buffer or another flow.
    pub(crate) fn may_save_work(&self, now: Time) -> bool {
        let may_drop = self.is_congested() || self.has_overflowed(now) || self.tail_drops.are_recent(now);
        self.is_thrifty
            && self.probe_gain() == 1.0
            && !self.competitors.has_rate_fallen()
            && self.queue_ahead < self.delay.long_queue() / 2.0
            && !may_drop
            && !self.competitors.are_suspected()
    }

    fn burst_length(&self, now: Time) -> f64 {
        if self.is_congested() {
            SHALLOW_BURST
        } else if self.may_save_work(now) {
            (self.delay.min_rtt() / LEAST_BURSTS_A_ROUND).clamp(BURST, LONG_BURST)
        } else {
            BURST
        }
    }

    fn burst_packets(&self, rate: f64, length: f64) -> u64 {
        ((rate * length) as u64 / self.mtu).clamp(1, MAX_BURST_PACKETS)
    }

    /// The seconds that long bursts would add to an urgent packet's mean wait. The target queue gives as much back.
    fn added_by_bursts(&self, now: Time, rate: f64) -> f64 {
        let more =
            self.burst_packets(rate, self.burst_length(now)).saturating_sub(self.burst_packets(rate, BURST));
        (more * self.mtu) as f64 / rate / 2.0
    }

    /// The longer the link has taken all that it was given, the less is known of its rate.
    pub(super) fn probe_gain(&self) -> f64 {
        let rounds = self.clear_for / self.round_time();
        let gain = if self.has_met_limit {
            PROBE_STEP * (rounds - PROBE_AFTER_ROUNDS)
        } else {
            FIRST_PROBE + FIRST_PROBE_STEP * (rounds - 1.0).max(0.0)
        };
        1.0 + gain.clamp(0.0, MAX_PROBE)
    }
}
