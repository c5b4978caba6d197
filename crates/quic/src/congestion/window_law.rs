//! A window that follows the delay alone, with no model of the link: the manner of Swift and C2TCP.

use super::Sent;
use crate::time::Time;

/// The queue to aim for, in seconds, and what each second of a recent stall adds.
const TARGET: f64 = 0.014;
const TARGET_PER_STALL: f64 = 0.17;
/// The growth in a round trip with no queue, and the most that one with a queue takes.
const GROWTH: f64 = 0.36;
const LEAST_KEPT: f64 = 0.52;
/// How far idleness takes the window back to where it began.
const FORGETTING: f64 = 0.34;
const MIN_BYTES: f64 = 6_000.0;

#[derive(Debug)]
pub(super) struct WindowLaw {
    pub(super) bytes: f64,
    fresh_bytes: f64,
    cut_at: Time,
}

impl WindowLaw {
    pub(super) fn new(now: Time, bytes: u64) -> Self {
        Self { bytes: bytes as f64, fresh_bytes: 0.0, cut_at: now }
    }

    pub(super) fn on_acked(&mut self, sent: &Sent) {
        self.fresh_bytes += f64::from(sent.size);
    }

    pub(super) fn on_queue(&mut self, now: Time, sent: &Sent, queue: f64, stall: f64, base_rtt: f64) {
        let (target, acked) =
            (TARGET + TARGET_PER_STALL * stall.min(1.0), std::mem::take(&mut self.fresh_bytes));
        if queue < target {
            self.bytes += acked * GROWTH * (1.0 - queue / target);
        } else if sent.at > self.cut_at {
            self.cut_at = now;
            self.bytes =
                (self.bytes * ((base_rtt + target) / (base_rtt + queue)).max(LEAST_KEPT)).max(MIN_BYTES);
        }
    }

    pub(super) fn on_idle(&mut self, initial_window: u64) {
        self.bytes *= (initial_window as f64 / self.bytes).powf(FORGETTING);
    }
}
