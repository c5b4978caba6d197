//! Measures how fast packets pass the bottleneck.

use crate::time::{Span, Time};
use std::collections::VecDeque;

use super::Sent;
use super::rtt::Rtt;

/// A span shorter than this, in seconds, shows more of the peer's scheduling than of the link.
const MIN_SPAN: f64 = 0.002;
/// How long after an acknowledgement a packet may go and still have been waiting for it.
const GRACE: Span = Span::from_millis(50);

/// Remembers about a round trip of acknowledgements, within one busy period.
#[derive(Debug, Default)]
pub(super) struct Sampler {
    points: VecDeque<Point>,
    period: u32,
    train: u32,
}

/// Rates are in bytes a second.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    /// What passed the bottleneck. Lost packets count, since the radio loses them after they have taken
    /// their time on the link. So random loss, at any level, leaves this rate alone.
    pub(super) passed: f64,
    /// `passed`, but no higher than the packets were sent, which bunched acknowledgements cannot inflate.
    pub(super) proven: f64,
    /// What arrived.
    pub(super) delivered: f64,
    /// Whether the bottleneck was busy throughout, so that `passed` is all that it has to give.
    pub(super) saturated: bool,
}

#[derive(Debug, Clone, Copy)]
struct Point {
    sent_at: Time,
    arrived_at: Time,
    sent_bytes: u64,
    acked_bytes: u64,
    queued: bool,
}

impl Sampler {
    /// Takes in the newest acknowledged packet and its round trip. Gives a sample once the busy period is
    /// long enough.
    pub(super) fn on_ack(
        &mut self,
        sent: &Sent,
        arrived_at: Time,
        acked_bytes: u64,
        rtt: &Rtt,
        probing: bool,
    ) -> Option<Sample> {
        if std::mem::replace(&mut self.period, sent.period) != sent.period {
            self.points.clear();
        }
        let queued = seconds(sent.at, arrived_at) > rtt.base() + rtt.target_queue() / 2.0;
        // The link stood idle while the sender paused, unless a queue outlasted the pause.
        let outlasted = queued && self.points.back().is_some_and(|last| sent.at <= last.arrived_at + GRACE);
        if std::mem::replace(&mut self.train, sent.train) != sent.train && !outlasted {
            self.points.clear();
        }
        let new = Point { sent_at: sent.at, arrived_at, sent_bytes: sent.total_bytes, acked_bytes, queued };
        let age = |point: &Point| seconds(point.arrived_at, arrived_at);
        let shortest = (rtt.min() / 4.0).max(2.0 * rtt.jitter()).max(MIN_SPAN);
        while self.points.get(1).is_some_and(|point| age(point) >= 4.0 * shortest) {
            self.points.pop_front();
        }
        // The shortest span follows a rising rate soonest, and the longest averages out the most jitter.
        let span = if probing { shortest } else { 2.5 * shortest };
        let far_enough = |point: &&Point| {
            age(point) >= span && new.sent_bytes >= point.sent_bytes + 3 * u64::from(sent.size)
        };
        let start = if probing {
            self.points.iter().rev().find(far_enough)
        } else {
            self.points.front().filter(far_enough)
        };
        let since_queued = self.points.iter().rev().take_while(|point| point.queued && queued).last();
        let sample = match since_queued.filter(far_enough) {
            Some(old) => Some(Sample { saturated: true, ..new.since(old, rtt) }),
            None => start.map(|old| new.since(old, rtt)),
        };
        let sample = sample.zip(self.points.front()).map(|(sample, oldest)| Sample {
            delivered: (acked_bytes - oldest.acked_bytes) as f64 / age(oldest),
            ..sample
        });
        if self.points.back().is_none_or(|point| age(point) >= shortest / 4.0) {
            self.points.push_back(new);
        }
        sample
    }

    pub(super) fn clear(&mut self) {
        self.points = VecDeque::new();
    }
}

impl Point {
    fn since(&self, old: &Self, rtt: &Rtt) -> Sample {
        let bytes = (self.sent_bytes - old.sent_bytes) as f64;
        let (sending, arriving) =
            (seconds(old.sent_at, self.sent_at), seconds(old.arrived_at, self.arrived_at));
        Sample {
            passed: bytes / arriving,
            proven: bytes / arriving.max(sending),
            delivered: (self.acked_bytes - old.acked_bytes) as f64 / arriving,
            // The link spread these packets out by more than jitter could.
            saturated: arriving > 1.25 * sending + rtt.jitter().max(MIN_SPAN) / 2.0 && self.queued,
        }
    }
}

pub(super) fn seconds(from: Time, to: Time) -> f64 {
    (to - from).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::super::Controller;
    use super::*;

    #[test]
    fn no_rate_is_measured_across_a_pause() {
        for queue_ms in [0, 100] {
            let start = Time::START;
            let mut controller = Controller::new(start, 48_000);
            // The sender never reports that it has run dry.
            for second in 0..10 {
                let at = start + Span::from_secs(second);
                let sent = controller.on_sent(at, 1200, 0);
                let rtt = Span::from_millis(if second == 0 { 100 } else { 100 + queue_ms });
                controller.on_acked(&Sent { alone: false, ..sent });
                controller.on_ack_frame(at + rtt, &Sent { alone: false, ..sent }, Some(Span::ZERO), None);
            }
            assert_eq!(controller.rate, None);
        }
    }
}
