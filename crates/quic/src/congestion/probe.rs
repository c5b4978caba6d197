//! Decides how much faster than its measured rate the sender goes, while it meets no queue.

use crate::time::Time;

use super::rate::seconds;

/// How far the rate must pass the last one that met a queue, to show a faster link and not jitter.
const GROWTH: f64 = 1.1;
/// The most gain as a climb begins, once it is confirmed, and on the way back from a dip.
const FIRST_GAIN: f64 = 1.3;
const MAX_GAIN: f64 = 2.25;
const RETURN_GAIN: f64 = 1.5;
/// How much of the rate before a dip is taken back in haste.
const RETURN_SHARE: f64 = 0.85;

/// Rates are in bytes a second.
#[derive(Debug, Default)]
pub(super) struct Probe {
    /// The rate when there last was a queue or congestion.
    limit: f64,
    /// The highest rate that a round trip with a queue has ended on.
    peak: f64,
    /// Present since the rate has passed `limit`.
    climb: Option<Climb>,
}

#[derive(Debug)]
struct Climb {
    since: Time,
    /// A good part of what it sent first has come back without meeting a queue.
    confirmed: bool,
}

impl Probe {
    /// Begins a climb that counts its growth from `rate`.
    pub(super) fn climb_from(&mut self, now: Time, rate: f64) {
        (self.limit, self.climb) = (rate, Some(Climb { since: now, confirmed: false }));
    }

    /// Begins a climb as if `rate` had just outgrown the limit.
    pub(super) fn climb_past(&mut self, now: Time, rate: f64) {
        self.climb_from(now, rate / GROWTH);
    }

    pub(super) fn is_climbing(&self) -> bool {
        self.climb.is_some()
    }

    /// Takes in a rate that met no queue, measured up to a packet sent at `sent_at`.
    pub(super) fn on_clear(&mut self, now: Time, sent_at: Time, rate: f64, base_rtt: f64) {
        if let Some(climb) = &mut self.climb {
            climb.confirmed = seconds(climb.since, sent_at) > base_rtt / 4.0;
        } else if rate > GROWTH * self.limit {
            self.climb_from(now, self.limit);
        }
    }

    /// Takes in a rate that met a queue or congestion. A climb has then found the link's, whatever that was.
    pub(super) fn on_limit(&mut self, rate: f64) {
        self.limit = if self.climb.take().is_some() { rate } else { self.limit.max(rate) };
    }

    /// The limit sinks slowly, so that the return from a dip is not taken for a faster link.
    pub(super) fn on_queued_round(&mut self, rate: f64) {
        self.limit = rate.max(0.95 * self.limit);
        self.peak = self.peak.max(rate);
    }

    /// The gain over `rate`. `queued` says whether this round trip or the last has met a queue.
    pub(super) fn gain(&self, rate: f64, queued: bool) -> f64 {
        match &self.climb {
            Some(climb) => {
                let most = if !climb.confirmed {
                    // The first growth may be jitter, or a queue draining in the other direction.
                    FIRST_GAIN
                } else if rate < GROWTH * self.peak {
                    // The link is most likely as fast as it once was, and no faster.
                    (self.peak / rate).clamp(FIRST_GAIN, MAX_GAIN)
                } else {
                    MAX_GAIN
                };
                // The further the rate has come without a queue, the less is known of the link's.
                (rate / self.limit).powi(3).clamp(1.0, most)
            }
            None if queued => 1.0,
            None => (RETURN_SHARE * self.limit / rate).clamp(1.0, RETURN_GAIN),
        }
    }
}
