//! The policer and the drop-tail queue. Times are seconds since the link's epoch, and may be negative.
//!
//! The queue stores no packets. The capacity is known in advance, so a packet's departure is known when it enters.

use super::{Direction, LinkSpec};

#[derive(Debug)]
pub(super) struct Bottleneck {
    direction: Direction,
    /// Where in its trace the link is at its epoch.
    offset: f64,
    /// When the queue's present contents began to leave, or will.
    busy_from: f64,
    /// When the last queued byte leaves.
    busy_until: f64,
    /// How much of the link's capacity has been used or has gone to waste, once that byte has left.
    spent: f64,
    /// When the policer's bucket is full again.
    bucket_full_at: f64,
}

impl Bottleneck {
    pub(super) fn new(direction: Direction, offset: f64) -> Self {
        let never = f64::NEG_INFINITY;
        Self { direction, offset, busy_from: never, busy_until: never, spent: never, bucket_full_at: never }
    }

    /// When a packet that enters at `now` has left the queue, or `None` if it is dropped. If it finds the link
    /// idle, it first waits as long as `grant` says.
    pub(super) fn admit(
        &mut self,
        spec: &LinkSpec,
        now: f64,
        bytes: usize,
        grant: impl FnOnce() -> f64,
    ) -> Option<f64> {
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
        if self.busy_until <= now {
            self.busy_from = now + grant();
            self.spent = self.spent.max(self.bytes_before(spec, self.busy_from));
        } else if self.spent - self.bytes_before(spec, now.max(self.busy_from)) + bytes > self.room(spec, now)
        {
            return None;
        }
        self.spent += bytes;
        self.busy_until = self.time_of(spec, self.spent).max(self.busy_from);
        Some(self.busy_until)
    }

    /// The link's capacity between two times.
    pub(super) fn bytes_between(&self, spec: &LinkSpec, start: f64, end: f64) -> f64 {
        self.bytes_before(spec, end) - self.bytes_before(spec, start)
    }

    /// An empty one that is at the same place in its own trace.
    pub(super) fn beside(&self) -> Self {
        Self::new(self.direction, self.offset)
    }

    fn room(&self, spec: &LinkSpec, now: f64) -> f64 {
        let rate = || match spec.trace(self.direction) {
            Some(trace) => trace.bytes_per_second(),
            None => self.stretch(spec, |next| next.start <= now).rate,
        };
        spec.queue_bytes.map_or_else(|| spec.queue.as_secs_f64() * rate(), |bytes| bytes as f64)
    }

    /// The link's capacity from a fixed point until `time`.
    fn bytes_before(&self, spec: &LinkSpec, time: f64) -> f64 {
        if let Some(trace) = spec.trace(self.direction) {
            return trace.bytes_before(time + self.offset);
        }
        let stretch = self.stretch(spec, |next| next.start <= time);
        stretch.bytes_before + (time - stretch.start) * stretch.rate
    }

    /// The inverse of `bytes_before`.
    fn time_of(&self, spec: &LinkSpec, bytes: f64) -> f64 {
        if let Some(trace) = spec.trace(self.direction) {
            return trace.time_of(bytes) - self.offset;
        }
        let stretch = self.stretch(spec, |next| next.bytes_before <= bytes);
        stretch.start + (bytes - stretch.bytes_before) / stretch.rate
    }

    /// The last stretch that has `begun`.
    fn stretch(&self, spec: &LinkSpec, begun: impl Fn(&Stretch) -> bool) -> Stretch {
        let rate = spec.rates.bytes_per_second(self.direction);
        let mut last = Stretch { start: 0.0, bytes_before: 0.0, rate };
        for change in &spec.rate_changes {
            let start = change.at.as_secs_f64();
            let bytes_before = last.bytes_before + (start - last.start) * last.rate;
            let next = Stretch { start, bytes_before, rate: change.rates.bytes_per_second(self.direction) };
            if !begun(&next) {
                break;
            }
            last = next;
        }
        last
    }
}

/// A time of constant rate.
struct Stretch {
    start: f64,
    bytes_before: f64,
    rate: f64,
}
