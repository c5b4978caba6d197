//! Decides what becomes of each packet in one direction of a link.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::bottleneck::Bottleneck;
use super::loss::Loss;
use super::{Direction, Fate, LinkSpec, MAX_PAYLOAD_BYTES, REORDER_DELAY};

/// One direction of a link, without the packets themselves.
#[derive(Debug)]
pub(crate) struct Channel {
    spec: Arc<LinkSpec>,
    direction: Direction,
    id: u64,
    epoch: Instant,
    rng: Xoshiro256PlusPlus,
    bottleneck: Bottleneck,
    loss: Loss,
    /// When the newest packet that was not reordered arrives. Only reordering lets a packet overtake it.
    last_arrival: f64,
}

impl Channel {
    /// As [`Link::new`](super::Link::new).
    pub(crate) fn new(spec: Arc<LinkSpec>, direction: Direction, id: u64, epoch: Instant) -> Self {
        let run = Xoshiro256PlusPlus::seed_from_u64(spec.seed).random::<u64>();
        let periods = [&spec.up_trace, &spec.down_trace].into_iter().flatten().map(|trace| trace.period_ms());
        let offset_ms =
            Xoshiro256PlusPlus::seed_from_u64(!run ^ id).random_range(0..periods.max().unwrap_or(1));
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(run ^ (id << 1 | direction as u64)),
            bottleneck: Bottleneck::new(direction, f64::from(offset_ms) / 1e3),
            loss: Loss::default(),
            last_arrival: f64::NEG_INFINITY,
            spec,
            direction,
            id,
            epoch,
        }
    }

    /// The same direction of the phone's second network. Its traces are at this one's offset, since two that were
    /// recorded together must fade together. Its losses and tunnels are its own.
    pub(crate) fn second(&self) -> Option<Self> {
        let other = Self::new(self.spec.second.clone()?, self.direction, self.id | 1 << 32, self.epoch);
        Some(Self { bottleneck: self.bottleneck.beside(), ..other })
    }

    /// Its mean capacity in bytes a second, between two times in seconds from the epoch.
    pub(super) fn rate_during(&self, times: Range<f64>) -> f64 {
        self.bottleneck.bytes_between(&self.spec, times.start, times.end) / (times.end - times.start)
    }

    /// The moment that is this many seconds from the epoch, which may be before it.
    pub(super) fn instant_at(&self, seconds: f64) -> Instant {
        let distance = Duration::from_secs_f64(seconds.abs());
        if seconds < 0.0 { self.epoch - distance } else { self.epoch + distance }
    }

    /// When the newest packet that was not reordered arrives. It panics before the first that arrives.
    pub(crate) fn horizon(&self) -> Instant {
        self.instant_at(self.last_arrival)
    }

    /// The fate of a packet of `bytes` bytes, and how many of it arrive.
    pub(crate) fn send(&mut self, now: Instant, bytes: usize) -> (Fate, usize) {
        if bytes > MAX_PAYLOAD_BYTES {
            return (Fate::Lost, 0);
        }
        let (spec, rng) = (&*self.spec, &mut self.rng);
        let entered = (now.saturating_duration_since(self.epoch).as_secs_f64())
            - self.epoch.saturating_duration_since(now).as_secs_f64();
        let needs_grant = self.direction == Direction::Up && !spec.grant.is_zero();
        let grant = || if needs_grant { spec.grant.as_secs_f64() * rng.random_range(0.5..=1.0) } else { 0.0 };
        let Some(left) = self.bottleneck.admit(spec, entered, bytes, grant) else {
            return (Fate::Dropped, 0);
        };
        if self.loss.loses(spec, left, rng) || spec.is_out(self.id, left) {
            return (Fate::Lost, 0);
        }

        let mut due = left + (spec.rtt / 2 + spec.jitter.mul_f64(rng.random())).as_secs_f64();
        if spec.retry > 0.0 && rng.random_bool(spec.retry) {
            due += spec.retry_delay.as_secs_f64();
        }
        if !spec.batch.is_zero() {
            due = (due / spec.batch.as_secs_f64()).ceil() * spec.batch.as_secs_f64();
        }
        self.last_arrival = self.last_arrival.max(due);
        // From the epoch, so that equal times stay equal and in order.
        let mut arrival = self.instant_at(self.last_arrival);
        let (spec, rng) = (&*self.spec, &mut self.rng);
        if rng.random_bool(spec.reorder) {
            arrival += REORDER_DELAY;
        }
        (Fate::Arrives(arrival.max(now)), 1 + usize::from(rng.random_bool(spec.duplicate)))
    }
}
