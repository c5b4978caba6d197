//! Holds a fair share against a flow that fills the buffer.
//!
//! A sender that keeps the queue short gives way to one that does not, until it has nothing left. So when a
//! queue persists, the sender drains: it halves its rate for a round trip. If the queue was its own, it is
//! then gone. If not, the sender runs Cubic's window beside its own law, until a later drain finds no queue.

use std::time::{Duration, Instant};

use super::rate::seconds;
use super::rtt::Rtt;

/// How often a sender that competes checks whether it still has to.
const RECHECK: Duration = Duration::from_secs(6);
/// How long the empty path's round trip is remembered while another flow hides it.
const EMPTY_RTT_LIFETIME: Duration = Duration::from_secs(30);
/// With fewer packets a round trip than this, the sender has all but stopped.
const STARVED_PACKETS: f64 = 6.0;

#[derive(Debug, Default)]
pub(super) struct Crowd {
    /// Round trips in a row through which the queue stayed above the target.
    queued_rounds: u32,
    /// The rate before those, in bytes a second.
    rate_before: f64,
    rate: f64,
    lost_at: Option<Instant>,
    drained_at: Option<Instant>,
    drain: Option<Drain>,
    rival: Option<Rival>,
}

#[derive(Debug)]
struct Drain {
    from: Instant,
    until: Instant,
    least_rtt: f64,
}

#[derive(Debug)]
struct Rival {
    checked_at: Instant,
    /// The least round trip of any drain since `since`.
    least_rtt: f64,
    since: Instant,
    cubic: Cubic,
}

impl Crowd {
    /// Takes in a round trip in which the sender was busy, with its least RTT sample.
    pub(super) fn on_round(
        &mut self,
        now: Instant,
        least_rtt: f64,
        rate: f64,
        rtt: &Rtt,
        own_queue: f64,
        mtu: f64,
    ) {
        self.rate = rate;
        if least_rtt > rtt.base() + own_queue {
            self.queued_rounds += 1;
        } else {
            self.queued_rounds = 0;
            self.rate_before = rate;
        }
        let due = match &self.rival {
            Some(rival) => {
                let starved = rival.cubic.packets(now, rtt).max(rate * least_rtt / mtu) < STARVED_PACKETS;
                starved || now - rival.checked_at > RECHECK
            }
            None if self.drained_at.is_some_and(|at| now - at < RECHECK / 4) => false,
            None => self.queued_rounds >= 4_u32 || rtt.min_is_stale(now),
        };
        if due && self.drain.is_none() {
            let until = now + Duration::from_secs_f64(rtt.smoothed().max(4.0 * rtt.target_queue()));
            self.drain = Some(Drain { from: now, until, least_rtt: f64::INFINITY });
        }
    }

    pub(super) fn on_rtt(&mut self, now: Instant, sent_at: Instant, sample: f64, rtt: &mut Rtt, mtu: f64) {
        let Some(drain) = self.drain.as_mut().filter(|drain| sent_at >= drain.from) else { return };
        drain.least_rtt = drain.least_rtt.min(sample);
        if sent_at < drain.until {
            return;
        }
        let least = drain.least_rtt;
        (self.drain, self.drained_at, self.queued_rounds) = (None, Some(now), 0);
        if least <= rtt.base() + rtt.target_queue() / 2.0 {
            self.rival = None;
            return rtt.set_min(now, least);
        }
        // A short queue that never overflows is another flow like this one, or this one's other direction.
        let overflows = self.lost_at.is_some_and(|at| now - at < 2 * RECHECK);
        if least <= rtt.base() + 3.0 * rtt.target_queue() && !overflows {
            self.rival = None;
            return rtt.set_min(now, rtt.min());
        }
        let cubic = Cubic { first: true, ..Cubic::new(now, self.rate_before * rtt.smoothed() / mtu) };
        let rival = self.rival.get_or_insert(Rival { since: now, checked_at: now, least_rtt: least, cubic });
        (rival.checked_at, rival.least_rtt) = (now, rival.least_rtt.min(least));
        if now - rival.since > EMPTY_RTT_LIFETIME {
            rtt.set_min(now, rival.least_rtt);
            (rival.since, rival.least_rtt) = (now, f64::INFINITY);
        } else if rival.since < now
            && rival.cubic.packets(now, rtt).max(self.rate * least / mtu) < STARVED_PACKETS
        {
            // No loss-based flow could fill a buffer through this much loss, so the route has changed.
            self.rival = None;
            rtt.set_min(now, least);
        }
    }

    pub(super) fn on_lost(&mut self, now: Instant, sent_at: Instant, rtt: &Rtt) {
        self.lost_at = Some(now);
        if let Some(Rival { cubic, .. }) = &mut self.rival
            && sent_at > cubic.since
        {
            *cubic = Cubic::new(now, cubic.packets(now, rtt));
        }
    }

    pub(super) fn is_draining(&self, now: Instant) -> bool {
        self.drain.as_ref().is_some_and(|drain| now < drain.until)
    }

    /// The window that Cubic would have, in packets, while there is a rival.
    pub(super) fn cubic_packets(&self, now: Instant, rtt: &Rtt) -> Option<f64> {
        self.rival.as_ref().map(|rival| rival.cubic.packets(now, rtt))
    }
}

/// The window of RFC 9438 since a congestion event, in packets.
#[derive(Debug)]
struct Cubic {
    since: Instant,
    w_max: f64,
    k: f64,
    /// There has been no loss yet, so the window grows as in a gentle slow start.
    first: bool,
}

impl Cubic {
    const C: f64 = 0.4;
    /// Cubic's is 0.7. The drains cost about the difference.
    const BETA: f64 = 0.8;
    const ALPHA: f64 = 3.0 * (1.0 - Self::BETA) / (1.0 + Self::BETA);

    fn new(now: Instant, w_max: f64) -> Self {
        Self { since: now, w_max, k: (w_max * (1.0 - Self::BETA) / Self::C).cbrt(), first: false }
    }

    fn packets(&self, now: Instant, rtt: &Rtt) -> f64 {
        let t = seconds(self.since, now);
        if self.first {
            return self.w_max * f64::powf(1.2, (t / rtt.smoothed()).min(8.0)).max(1.0 + t / 8.0);
        }
        let reno = self.w_max * Self::BETA + Self::ALPHA * t / rtt.smoothed();
        (Self::C * (t - self.k).powi(3) + self.w_max).max(reno)
    }
}
