//! Holds a fair share against a flow that fills the buffer.
//!
//! A sender that keeps the queue short gives way to one that does not, until it has nothing left. So when a
//! queue persists, the sender drains: it halves its rate for a while. If the queue was its own, it is
//! then gone. If not, the sender runs Cubic's window beside its own law, until two later drains find no queue.

use crate::time::{Span, Time, seconds};

use super::delay::Delay;

/// How many round trips a queue must last before the sender drains.
const QUEUED_ROUNDS: u32 = 4;
/// The share of its rate that it sends meanwhile, and while it makes way on joining.
const DRAIN_SHARE: f64 = 0.5;
const JOINING_SHARE: f64 = 0.1;
/// How often a sender that competes checks whether it still has to.
const RECHECK: Span = Span::from_secs(6);
/// How long the empty path's round trip is remembered while another flow hides it.
const EMPTY_RTT_LIFETIME: Span = Span::from_secs(30);
const FEW_PACKETS: f64 = 6.0;
/// A loss-based flow keeps loss under this share. More is the radio's, and no sign of a full buffer.
const RIVAL_LOSS: f64 = 0.04;
/// How long the sender gives way to a delay that no rival explains, before it takes that for the route's.
const YIELD_FOR: Span = Span::from_secs(3);
/// The same, while giving way costs less than half of the rate.
const YIELD_AT_MOST: Span = Span::from_secs(15);

#[derive(Debug, Default)]
pub(super) struct CompetingFlows {
    /// Round trips in a row through which the queue stayed above the target.
    queued_rounds: u32,
    /// The rate before those, in bytes a second.
    rate_before: f64,
    rate: f64,
    peak_rate: f64,
    yielding_since: Option<Time>,
    lost_at: Option<Time>,
    drained_at: Option<Time>,
    /// The last drain left a long queue.
    is_warned: bool,
    drain: Option<Drain>,
    rival: Option<Rival>,
}

#[derive(Debug)]
struct Drain {
    from: Time,
    until: Time,
    share: f64,
    least_delay: f64,
}

#[derive(Debug)]
struct Rival {
    checked_at: Time,
    /// The least delay of any drain since `since`.
    least_delay: f64,
    since: Time,
    /// The last drain found no queue. Just after a rival has backed off, that can happen too.
    seems_gone: bool,
    cubic: Cubic,
}

impl CompetingFlows {
    /// Takes in a round trip in which the sender was busy, with its least delay.
    pub(super) fn on_round(&mut self, now: Time, least_delay: f64, rate: f64, path: &Delay, allowed: f64) {
        (self.rate, self.peak_rate) = (rate, self.peak_rate.max(rate));
        if least_delay > path.base() + allowed {
            self.queued_rounds += 1;
        } else {
            self.queued_rounds = 0;
            self.rate_before = rate;
        }
        let due = match &self.rival {
            Some(rival) if rival.cubic.packets(now, path) < FEW_PACKETS => {
                now - rival.checked_at > RECHECK / 3
            }
            Some(rival) => now - rival.checked_at > RECHECK,
            None if self.drained_at.is_some_and(|at| now - at < RECHECK / 4) => false,
            None => self.queued_rounds >= QUEUED_ROUNDS || path.min_is_stale(now),
        };
        if due {
            self.start_drain(now, DRAIN_SHARE, path);
        }
    }

    /// A flow that joins others takes their queue for part of the path, and would add its own on top, as would the
    /// next. But they have just yielded to its first flights, so if it all but stops, the queue empties for all to see.
    pub(super) fn make_way(&mut self, now: Time, path: &Delay) {
        self.start_drain(now, JOINING_SHARE, path);
    }

    /// Whether a packet was lost of late, on a link that loses too few for the radio to be the likely cause.
    pub(super) fn has_seen_overflow(&self, now: Time) -> bool {
        self.lost_at.is_some_and(|at| now - at < 2 * RECHECK)
    }

    fn start_drain(&mut self, now: Time, share: f64, path: &Delay) {
        // At half the rate, a queue of our own takes twice its length to go.
        // But a stall leaves readings of seconds behind, with no such queue.
        let length =
            path.rtt().max(2.5 * path.queue()).min(4.0 * path.base_rtt()).max(4.0 * path.target_queue());
        let until = now + Span::from_secs_f64(length);
        self.drain.get_or_insert(Drain { from: now, until, share, least_delay: f64::INFINITY });
    }

    pub(super) fn on_delay(&mut self, now: Time, sent_at: Time, sample: f64, path: &mut Delay, mtu: f64) {
        let Some(drain) = self.drain.as_mut().filter(|drain| sent_at >= drain.from) else { return };
        drain.least_delay = drain.least_delay.min(sample);
        if sent_at < drain.until {
            return;
        }
        let least = drain.least_delay;
        (self.drain, self.drained_at, self.queued_rounds) = (None, Some(now), 0);
        let was_warned = std::mem::take(&mut self.is_warned);
        if least <= path.base() + path.target_queue() / 2.0 {
            self.yielding_since = None;
            self.rival.take_if(|rival| {
                rival.checked_at = now;
                std::mem::replace(&mut rival.seems_gone, true)
            });
            // Others' bursts pass for jitter, and must not lift the minimum by that much.
            return path.set_min(now, least.min(path.min() + path.target_queue() / 2.0));
        }
        // A loss-based flow makes a long queue, or overflows a short one. It can do neither through so much
        // loss that Cubic's window here is next to nothing.
        let stunted = self.cubic_packets(now, path).is_some_and(|packets| packets < FEW_PACKETS);
        let overflows = !stunted && self.has_seen_overflow(now);
        let starved =
            stunted && self.rate * path.rtt() / mtu < FEW_PACKETS && self.rate < self.peak_rate / 8.0;
        if starved || least <= path.base() + path.long_queue() && !overflows {
            // So this is a flow like our own, our own other direction, or a longer route. Yielding is right for
            // the first two, up to a point.
            self.rival = None;
            let since = *self.yielding_since.get_or_insert(now);
            let give_in = (starved || now - since > YIELD_FOR) && self.rate < self.peak_rate / 2.0
                || now - since > YIELD_AT_MOST;
            if give_in {
                (self.yielding_since, self.peak_rate) = (None, self.rate);
            }
            return path.set_min(now, if give_in { least } else { path.min() });
        }
        // A radio's dip or a newcomer's first flights can outlast one drain.
        self.is_warned = true;
        if !(was_warned || overflows || self.rival.is_some()) {
            return;
        }
        let cubic = Cubic {
            first: true,
            ..Cubic::new(now, self.rate_before.max(self.peak_rate / 5.0) * path.rtt() / mtu)
        };
        let rival = self.rival.get_or_insert(Rival {
            since: now,
            checked_at: now,
            least_delay: least,
            seems_gone: false,
            cubic,
        });
        (rival.checked_at, rival.least_delay, rival.seems_gone) = (now, rival.least_delay.min(least), false);
        if now - rival.since > EMPTY_RTT_LIFETIME {
            path.set_min(now, rival.least_delay);
            (rival.since, rival.least_delay) = (now, f64::INFINITY);
        }
    }

    /// `share` is how much of late has been lost.
    pub(super) fn on_lost(&mut self, now: Time, sent_at: Time, share: f64, path: &Delay) {
        self.lost_at = (share < RIVAL_LOSS).then_some(now);
        if let Some(Rival { cubic, .. }) = &mut self.rival
            && sent_at > cubic.since
        {
            *cubic = Cubic::new(now, cubic.packets(now, path));
        }
    }

    /// The share of its rate that the sender may use, while it drains.
    pub(super) fn drain_share(&self, now: Time) -> Option<f64> {
        self.drain.as_ref().filter(|drain| now < drain.until).map(|drain| drain.share)
    }

    /// Whether the queue has stayed above its target for a round trip, as when others fill what this flow leaves.
    pub(super) fn are_suspected(&self) -> bool {
        self.queued_rounds > 0 || self.is_warned || self.rival.is_some() || self.yielding_since.is_some()
    }

    /// Whether this load once had a far higher rate.
    pub(super) fn has_rate_fallen(&self) -> bool {
        self.rate < self.peak_rate * 2.0 / 3.0
    }

    /// Whether a short queue has outlasted a drain, with no sign of whose it is.
    pub(super) fn is_yielding(&self) -> bool {
        self.yielding_since.is_some()
    }

    /// The window that Cubic would have, in packets, while there is a rival.
    pub(super) fn cubic_packets(&self, now: Time, path: &Delay) -> Option<f64> {
        self.rival.as_ref().map(|rival| rival.cubic.packets(now, path))
    }
}

/// The window of RFC 9438 since a congestion event, in packets.
#[derive(Debug)]
struct Cubic {
    since: Time,
    w_max: f64,
    k: f64,
    /// There has been no loss yet, so the window grows as in a gentle slow start.
    first: bool,
}

impl Cubic {
    const C: f64 = 0.4;
    /// Cubic's is 0.7. The difference makes up for the drains, and for joining late.
    const BETA: f64 = 0.8;
    const ALPHA: f64 = 3.0 * (1.0 - Self::BETA) / (1.0 + Self::BETA);

    fn new(now: Time, w_max: f64) -> Self {
        Self { since: now, w_max, k: (w_max * (1.0 - Self::BETA) / Self::C).cbrt(), first: false }
    }

    fn packets(&self, now: Time, path: &Delay) -> f64 {
        let t = seconds(self.since, now);
        if self.first {
            return self.w_max * f64::powf(1.35, (t / path.rtt()).min(5.0)) * (1.0 + t / 8.0);
        }
        let reno = self.w_max * Self::BETA + Self::ALPHA * t / path.rtt();
        (Self::C * (t - self.k).powi(3) + self.w_max).max(reno)
    }
}
