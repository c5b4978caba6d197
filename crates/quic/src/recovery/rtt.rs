//! The round-trip time that the loss timers follow (RFC 9002 section 5).

use crate::congestion::INITIAL_RTT;
use crate::time::{Span, Time};

/// RFC 9002 section 6.1.2.
const GRANULARITY: Span = Span::from_millis(1);
/// A silence that is this much longer than a probe timeout is a pause of either end, or an outage.
const OUTAGE: Span = Span::from_millis(1500);
/// The least sample of each such time, and of so many or more, becomes the recent minimum.
const MIN_LIFETIME: Span = Span::from_secs(4);
const MIN_WITNESSES: u8 = 4;

#[derive(Debug)]
pub(crate) struct RttEstimator {
    latest: Span,
    smoothed: Span,
    variation: Span,
    /// `None` until there is a sample.
    min: Option<Span>,
    recent_min: Span,
    next_min: Option<NextMin>,
    /// When the last outage ended, unless a sample has been taken since.
    outage_ended: Option<Time>,
}

#[derive(Debug)]
struct NextMin {
    since: Time,
    least: Span,
    samples: u8,
}

impl Default for RttEstimator {
    fn default() -> Self {
        Self {
            latest: INITIAL_RTT,
            smoothed: INITIAL_RTT,
            variation: INITIAL_RTT / 2,
            min: None,
            recent_min: INITIAL_RTT,
            next_min: None,
            outage_ended: None,
        }
    }
}

impl RttEstimator {
    /// One sample of 8 s would put the next probe timeout off by 9 s, so packets that waited out an outage give none.
    /// Two in a row may be a path that has become that slow, and then the second is timed.
    pub(crate) fn on_silence_ended(&mut self, now: Time, silence: Span) {
        if silence > self.probe_timeout() + OUTAGE {
            self.outage_ended.get_or_insert(now);
        }
    }

    /// Whether a packet that left at `sent_at` gives a sample.
    pub(crate) fn times(&self, sent_at: Time) -> bool {
        self.outage_ended.is_none_or(|ended| sent_at >= ended)
    }

    /// RFC 9002 section 5.3.
    pub(crate) fn update(&mut self, now: Time, sample: Span, ack_delay: Span) {
        // Then every sample so far has waited out an outage, as a handshake's can.
        self.min.take_if(|min| *min > sample + OUTAGE);
        let Some(min) = self.min.map(|min| min.min(sample)) else {
            *self = Self {
                latest: sample,
                smoothed: sample,
                variation: sample / 2,
                min: Some(sample),
                recent_min: sample,
                next_min: None,
                outage_ended: None,
            };
            return;
        };
        self.outage_ended = None;
        let adjusted = if sample >= min + ack_delay { sample - ack_delay } else { sample };
        self.variation = (3 * self.variation + self.smoothed.abs_diff(adjusted)) / 4;
        self.smoothed = (7 * self.smoothed + adjusted) / 8;
        self.latest = sample;
        self.min = Some(min);
        self.recent_min = self.renewed_min(now, sample).unwrap_or(self.recent_min.min(sample));
    }

    /// A radio that steps down a generation keeps its address, and never again has the round trip that it had.
    fn renewed_min(&mut self, now: Time, sample: Span) -> Option<Span> {
        let next = self.next_min.get_or_insert(NextMin { since: now, least: sample, samples: 0 });
        next.least = next.least.min(sample);
        next.samples = next.samples.saturating_add(1);
        let ripe =
            self.next_min.take_if(|next| next.samples >= MIN_WITNESSES && now >= next.since + MIN_LIFETIME);
        ripe.map(|next| next.least)
    }

    pub(crate) fn latest(&self) -> Span {
        self.latest
    }

    pub(crate) fn measured_min(&self) -> Option<Span> {
        self.min
    }

    pub(crate) fn smoothed(&self) -> Span {
        self.smoothed
    }

    pub(crate) fn min(&self) -> Span {
        self.min.unwrap_or(self.smoothed)
    }

    /// The least round trip of the last few seconds in which the path was used.
    pub(crate) fn recent_min(&self) -> Span {
        self.recent_min
    }

    /// How long after it left an overtaken packet is lost (RFC 9002 section 6.1.2).
    pub(crate) fn loss_delay(&self) -> Span {
        (self.latest.max(self.smoothed) * 9 / 8).max(GRANULARITY)
    }

    /// The probe timeout, without the peer's delay or any back-off (RFC 9002 section 6.2.1).
    pub(crate) fn probe_timeout(&self) -> Span {
        self.smoothed + (4 * self.variation).max(GRANULARITY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_that_waited_out_a_pause_are_not_timed_but_a_path_that_stays_slow_is() {
        let mut rtt = RttEstimator::default();
        rtt.update(Time::START, Span::from_millis(120), Span::ZERO);
        let pause = Span::from_secs(8);
        let woke = Time::START + pause;
        rtt.on_silence_ended(woke, Span::from_millis(900));
        assert!(rtt.times(Time::START));
        rtt.on_silence_ended(woke, pause);
        assert!(!rtt.times(Time::START) && rtt.times(woke));
        rtt.on_silence_ended(woke + pause, pause);
        assert!(rtt.times(woke));
    }

    #[test]
    fn nor_does_a_pause_set_the_first_estimate_of_a_new_path() {
        let pause = Span::from_secs(4);
        let mut moved = RttEstimator::default();
        moved.on_silence_ended(Time::START + pause, pause);
        assert!(!moved.times(Time::START));

        let mut dialled = RttEstimator::default();
        dialled.update(Time::START + pause, pause, Span::ZERO);
        dialled.update(Time::START + pause, Span::from_millis(120), Span::ZERO);
        assert_eq!(dialled.probe_timeout(), Span::from_millis(360));
    }
}
