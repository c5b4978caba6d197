//! Measures how fast packets pass the bottleneck.

use super::Sent;
use super::delay::{Delay, Trip};
use crate::time::{Span, Time, seconds};

/// In bytes a second.
pub(super) const MIN_RATE: f64 = 4_000.0;

/// The share of a round trip over which the rate is averaged.
const MEMORY: f64 = 0.55;
/// A stall counts for at most this share of the average, since a link mostly comes back as fast as it was.
const STALL_WEIGHT: f64 = 0.6;

/// Sums over the time in which the link had our packets to carry. Older seconds fade, and idle ones are left out.
#[derive(Debug, Default)]
pub(super) struct Sampler {
    /// The newest packet of the last ACK frame.
    last: Option<Point>,
    /// The start of the newest train's first packet in the frame at hand, and the bytes that the frame delivers.
    first: Option<Point>,
    fresh_bytes: u64,
    /// Something has been measured since the averages were started.
    has_begun: bool,
    passed: f64,
    delivered: f64,
    arriving: f64,
    sending: f64,
}

/// Rates are in bytes a second.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    /// What passed the bottleneck. Lost packets count, since the radio loses them after they have taken
    /// their time on the link. So random loss leaves this rate alone.
    pub(super) passed: f64,
    /// `passed`, but no higher than the packets were sent, which bunched arrivals cannot inflate.
    pub(super) proven: f64,
    /// What arrived.
    pub(super) delivered: f64,
    /// Whether packets are queueing, so that `passed` is all that the bottleneck has to give.
    pub(super) saturated: bool,
    /// The seconds of measurement since the last sample.
    pub(super) span: f64,
}

#[derive(Debug, Clone, Copy)]
struct Point {
    sent_at: Time,
    /// When it left the queue, were that at the sender.
    left_at: Time,
    total_bytes: u64,
    train: u32,
    queued: bool,
}

impl Sampler {
    pub(super) fn on_acked(&mut self, sent: &Sent) {
        if self.first.is_none_or(|first| first.train != sent.train) {
            let total_bytes = sent.total_bytes - u64::from(sent.size);
            self.first = Some(Point {
                sent_at: sent.at,
                left_at: sent.at,
                total_bytes,
                train: sent.train,
                queued: false,
            });
        }
        self.on_delivered(sent);
    }

    /// Also for a packet that only a fade kept from arriving.
    pub(super) fn on_delivered(&mut self, sent: &Sent) {
        self.fresh_bytes += u64::from(sent.size);
    }

    /// Takes in the newest packet of an ACK frame. Gives a sample once enough has been measured.
    pub(super) fn on_ack(
        &mut self,
        sent: &Sent,
        trip: Trip,
        delay: &Delay,
        round: f64,
        packet_time: f64,
    ) -> Option<Sample> {
        let (first, fresh_bytes) = (self.first.take()?, std::mem::take(&mut self.fresh_bytes));
        let new = Point {
            sent_at: sent.at,
            left_at: sent.at + Span::from_secs_f64(trip.waited),
            total_bytes: sent.total_bytes,
            train: sent.train,
            queued: trip.queue > delay.target_queue() / 2.0,
        };
        let last = self.last.replace(new).filter(|last| sent.busy && last.total_bytes < new.total_bytes)?;
        let from = if last.train == new.train || last.queued && last.left_at >= first.sent_at {
            last
        } else if new.queued {
            // The link stood idle while the sender paused, and has been busy since.
            Point {
                left_at: first.left_at + Span::from_secs_f64(delay.jitter() / 2.0 + delay.hold_up()),
                ..first
            }
        } else {
            return None;
        };

        let bytes = new.total_bytes.saturating_sub(from.total_bytes) as f64;
        let memory = (MEMORY * round).max(2.0 * packet_time).max(delay.jitter());
        let expected = bytes * self.arriving / self.passed.max(1.0);
        let took = seconds(from.left_at, new.left_at);
        let span = took.min(STALL_WEIGHT * memory.max(2.0 * expected));
        // With nothing to be averaged with, a stall would be the whole estimate. If the link has slowed, the next shows it.
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if is_first && span < took {
            return None;
        }
        let kept = (-span / memory).exp();
        self.passed = self.passed * kept + bytes;
        self.delivered = self.delivered * kept + bytes.min(fresh_bytes as f64);
        self.arriving = self.arriving * kept + span;
        self.sending = self.sending * kept + seconds(from.sent_at, sent.at).min(2.0 * span + delay.jitter());
        let enough = (round / 4.0).max(2.0 * delay.jitter()).min(0.6 * memory);
        (self.arriving >= enough).then(|| Sample {
            passed: self.passed / self.arriving,
            proven: self.passed / self.arriving.max(self.sending),
            delivered: self.delivered / self.arriving,
            saturated: new.queued,
            span,
        })
    }

    /// For how long a link of this `rate` had nothing to carry, between the last ACK frame's newest packet and `sent`.
    pub(super) fn pause_before(&self, sent: &Sent, rate: f64) -> Option<f64> {
        let last = self.last?;
        Some(seconds(last.sent_at, sent.at) - sent.total_bytes.saturating_sub(last.total_bytes) as f64 / rate)
    }

    /// Starts the averages afresh.
    pub(super) fn clear(&mut self) {
        *self = Self { last: self.last, ..Self::default() };
    }
}
