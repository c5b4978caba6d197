//! The round-trip time that the loss timers follow (RFC 9002 section 5).

use crate::congestion::INITIAL_RTT;
use crate::time::Span;

/// RFC 9002 section 6.1.2.
const GRANULARITY: Span = Span::from_millis(1);

#[derive(Debug)]
pub(crate) struct RttEstimator {
    latest: Span,
    smoothed: Span,
    variation: Span,
    /// `None` until there is a sample.
    min: Option<Span>,
}

impl Default for RttEstimator {
    fn default() -> Self {
        Self { latest: INITIAL_RTT, smoothed: INITIAL_RTT, variation: INITIAL_RTT / 2, min: None }
    }
}

impl RttEstimator {
    /// RFC 9002 section 5.3.
    pub(crate) fn update(&mut self, sample: Span, ack_delay: Span) {
        let Some(min) = self.min.map(|min| min.min(sample)) else {
            *self = Self { latest: sample, smoothed: sample, variation: sample / 2, min: Some(sample) };
            return;
        };
        let adjusted = if sample >= min + ack_delay { sample - ack_delay } else { sample };
        self.variation = (3 * self.variation + self.smoothed.abs_diff(adjusted)) / 4;
        self.smoothed = (7 * self.smoothed + adjusted) / 8;
        (self.latest, self.min) = (sample, Some(min));
    }

    pub(crate) fn smoothed(&self) -> Span {
        self.smoothed
    }

    pub(crate) fn min(&self) -> Span {
        self.min.unwrap_or(self.smoothed)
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
