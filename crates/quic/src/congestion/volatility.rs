//! How much the link's rate swings, and how long it stalls.
//!
//! A link that swings needs a longer queue, or it idles whenever it speeds up. And where stalls of a second set
//! the slowest waits, a tenth of a second of queue adds little to them. On a steady link both come to nothing.

use crate::time::{Time, seconds};

/// How many changes of the rate are averaged, and what is assumed before the first.
const CHANGES_KEPT: f64 = 9.0;
const FIRST_CHANGE: f64 = 0.16;
/// The change that errors of measurement explain.
const NOISE: f64 = 0.085;
/// Seconds of queue to add for each unit of swing, and for each second of a recent stall.
const QUEUE_PER_SWING: f64 = 0.09;
const QUEUE_PER_STALL: f64 = 0.2;
const MAX_EXTRA_QUEUE: f64 = 0.14;
/// The seconds after which a stall counts half.
const STALL_MEMORY: f64 = 30.0;
/// How far below its last rate a burst starts, as a logarithm, on a link with this much swing or more.
const CAUTION: f64 = 0.4;
const FULL_SWING: f64 = 0.1;
/// The seconds of idleness in which a measurement goes stale.
const STALE_AFTER: f64 = 0.3;

#[derive(Debug, Default)]
pub(super) struct Volatility {
    /// An earlier rate, and the seconds measured since.
    earlier: Option<f64>,
    since: f64,
    /// The mean change of the rate's logarithm in a round trip, and how many went into it.
    change: f64,
    changes: f64,
    /// The longest recent stall, either way.
    pub(super) stall: Peak,
    /// The longest recent wait on the way out, of a packet that was no part of a load. It also shows a link that
    /// slows to a crawl by degrees, and never stops.
    pub(super) wait: Peak,
}

/// The longest of some recent times, and when it was seen.
#[derive(Debug, Default)]
pub(super) struct Peak(Option<(f64, Time)>);

impl Peak {
    pub(super) fn add(&mut self, now: Time, length: f64) {
        if length > self.at(now) {
            self.0 = Some((length, now));
        }
    }

    /// In seconds, less for each second since.
    pub(super) fn at(&self, now: Time) -> f64 {
        self.0.map_or(0.0, |(length, at)| length / (1.0 + seconds(at, now) / STALL_MEMORY))
    }
}

impl Volatility {
    /// Takes in the rate of a busy bottleneck, after `span` more seconds of measurement.
    pub(super) fn on_rate(&mut self, rate: f64, span: f64, round: f64, jitter: f64) {
        self.since += span;
        if self.since < round {
            return;
        }
        self.since = 0.0;
        if let Some(earlier) = self.earlier.replace(rate) {
            self.changes = (self.changes + 1.0).min(CHANGES_KEPT);
            // Jitter at the ends of a measurement moves it too.
            let change =
                ((rate / earlier).ln().abs() - (jitter / round - NOISE / 2.0).max(0.0) / 2.0).clamp(0.0, 1.0);
            self.change += (change - self.change) / self.changes;
        }
    }

    /// The seconds of queue to keep beyond a steady link's.
    pub(super) fn extra_queue(&self, now: Time) -> f64 {
        (QUEUE_PER_SWING * self.swing() + QUEUE_PER_STALL * self.stall.at(now)).min(MAX_EXTRA_QUEUE)
    }

    /// The share of a rate that can still be counted on, `idle` seconds after it was measured. A burst's first
    /// round trip is sent blind, and whatever the link cannot take of it stands in front of every urgent packet.
    pub(super) fn share_after(&self, idle: f64) -> f64 {
        (-CAUTION * (self.swing() / FULL_SWING).min(1.0) * (idle / STALE_AFTER).min(1.0)).exp()
    }

    pub(super) fn is_swinging(&self) -> bool {
        self.swing() > FULL_SWING
    }

    fn swing(&self) -> f64 {
        ((self.change * self.changes + FIRST_CHANGE) / (self.changes + 1.0) - NOISE).max(0.0)
    }
}
