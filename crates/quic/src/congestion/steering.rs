//! Turns what has been measured into a sending rate, a window and a burst size.

use crate::time::Time;

use super::{Controller, MIN_RATE};

/// The pace until the link has been measured, in initial windows a round trip (RFC 9002 section 7.7).
const FIRST_PACE: f64 = 2.0;
/// The round trips in which to close the gap between the queue and its target.
const STEERING_ROUNDS: f64 = 1.25;
/// The packets that each flow aims to add to the target queue.
const OWN_PACKETS: f64 = 1.5;
/// Seconds by which acknowledgements may be late before the window, and not the pacer, holds data back.
/// A long path gets a quarter of its round trip.
const WINDOW_SLACK: f64 = 0.04;
/// How many seconds of the link leave at once. Each burst costs a wake-up and a system call, and delays an
/// urgent packet by half its length. A link that drops without queueing gets shorter ones.
const BURST: f64 = 0.0075;
const SHALLOW_BURST: f64 = 0.005;
const MAX_BURST_PACKETS: u64 = 32;
const MAX_ARREARS_PACKETS: u64 = 96;

impl Controller {
    /// The queue, in seconds, at which a flow of this rate holds steady. It is longer for a slower flow, so
    /// in a shared queue slow flows gain and fast ones yield until they are equal.
    pub(super) fn own_queue(&self, rate: f64) -> f64 {
        self.rtt.target_queue() + OWN_PACKETS * self.mtu as f64 / rate
    }

    pub(super) fn steer(&mut self, now: Time) {
        let (base, mtu) = (self.rtt.base(), self.mtu as f64);
        let (mut pace, mut window) = match self.rate {
            None => (FIRST_PACE * self.initial_window as f64 / base, self.proven_window as f64),
            Some(rate) => {
                let rate = rate.max(MIN_RATE);
                let correction =
                    (self.own_queue(rate) - self.queue_ahead) / (STEERING_ROUNDS * base.max(0.05));
                let gain = (1.0 + correction).clamp(0.5, 1.5);
                let probe = self.probe.gain(rate, self.queued || self.round.queued);
                let slack = self.own_queue(rate) + WINDOW_SLACK.max(base / 4.0);
                let window = rate * (base + slack).max(probe * base) + 2.0 * mtu;
                (
                    rate * if probe > 1.0 { gain.max(probe) } else { gain },
                    window.min(self.proven_window as f64),
                )
            }
        };
        if let Some(ceiling) = &self.ceiling {
            pace = pace.min(ceiling.rate());
        }
        if let Some(packets) = self.crowd.cubic_packets(now, &self.rtt)
            && packets * mtu / self.rtt.smoothed() > pace
        {
            (pace, window) = (1.25 * packets * mtu / self.rtt.smoothed(), packets * mtu);
        }
        if self.crowd.is_draining(now) {
            pace = pace.min(self.rate.unwrap_or(pace) / 2.0);
        }
        self.pace = pace.max(MIN_RATE);
        self.window = (window as u64).max(4 * self.mtu);
    }

    /// A few milliseconds of the link, in whole packets. A probe sends bursts more often and no longer, or a
    /// shallow buffer would drop runs that pass for fades.
    pub(super) fn burst(&self, now: Time) -> u64 {
        let length = if self.is_congested() { SHALLOW_BURST } else { BURST };
        let packets = |rate: f64, length: f64| (rate * length) as u64 / self.mtu;
        let own = packets(self.rate.unwrap_or(self.pace).min(self.pace), length).clamp(1, MAX_BURST_PACKETS);
        (own + packets(self.pace, self.pacer.arrears(now)).min(MAX_ARREARS_PACKETS)) * self.mtu
    }
}
