//! The policer and the drop-tail queue. Times are seconds since the link's epoch, and may be negative.
//!
//! The queue stores no packets. The rates are known in advance, so a packet's departure is known when it enters.

use super::{Direction, LinkSpec};

#[derive(Debug)]
pub(super) struct Bottleneck {
    direction: Direction,
    /// When the last queued byte leaves.
    busy_until: f64,
    /// When the policer's bucket is full again.
    bucket_full_at: f64,
}

impl Bottleneck {
    pub(super) fn new(direction: Direction) -> Self {
        Self { direction, busy_until: f64::NEG_INFINITY, bucket_full_at: f64::NEG_INFINITY }
    }

    /// When a packet that enters at `now` has left the queue, or `None` if it is dropped.
    pub(super) fn admit(&mut self, spec: &LinkSpec, now: f64, bytes: usize) -> Option<f64> {
        let bytes = bytes as f64;
        if let Some(policer) = spec.policer {
            let rate = policer.rates.bytes_per_second(self.direction);
            let full_at = self.bucket_full_at.max(now) + bytes / rate;
            if (full_at - now) * rate > f64::from(policer.burst_bytes) {
                return None;
            }
            self.bucket_full_at = full_at;
        }

        // An idle link takes any packet, even one larger than its queue.
        let room = spec.queue.as_secs_f64() * self.rate_at(spec, now).0;
        if self.busy_until > now && self.backlog(spec, now) + bytes > room {
            return None;
        }
        self.busy_until = self.finish(spec, self.busy_until.max(now), bytes);
        Some(self.busy_until)
    }

    /// The bytes still to leave at `now`.
    fn backlog(&self, spec: &LinkSpec, mut now: f64) -> f64 {
        let mut bytes = 0.0;
        while now < self.busy_until {
            let (rate, until) = self.rate_at(spec, now);
            bytes += (until.min(self.busy_until) - now) * rate;
            now = until;
        }
        bytes
    }

    /// When `bytes` that start to leave at `start` have all left.
    fn finish(&self, spec: &LinkSpec, mut start: f64, mut bytes: f64) -> f64 {
        loop {
            let (rate, until) = self.rate_at(spec, start);
            if start + bytes / rate <= until {
                return start + bytes / rate;
            }
            bytes -= (until - start) * rate;
            start = until;
        }
    }

    /// The rate at `now` in bytes a second, and until when it holds.
    fn rate_at(&self, spec: &LinkSpec, now: f64) -> (f64, f64) {
        let (past, future) =
            spec.rate_changes.split_at(spec.rate_changes.partition_point(|c| c.at.as_secs_f64() <= now));
        let rates = past.last().map_or(spec.rates, |change| change.rates);
        let until = future.first().map_or(f64::INFINITY, |change| change.at.as_secs_f64());
        (rates.bytes_per_second(self.direction), until)
    }
}
