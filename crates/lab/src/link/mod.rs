//! An emulated cellular link, shared by the simulator, the fleet and the UDP relay.
//!
//! A [`Link`] is one direction of one link. It does no I/O and reads no clock, so a run repeats from its seed.
//! A packet passes a policer (if any), a drop-tail queue served at the link's rate, two-state loss, and then
//! half the round trip plus jitter, in order. Rates and sizes count UDP payload.

mod args;
mod bottleneck;
mod loss;
mod relay;
mod spec;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub use self::args::{LinkArgs, Preset};
use self::bottleneck::Bottleneck;
use self::loss::Loss;
pub use self::relay::{Relay, RelayStats};
pub use self::spec::{Direction, LinkSpec, LossRuns, Outage, Policer, RateChange, Rates};

/// How much longer than its neighbours a reordered packet is held.
pub const REORDER_DELAY: Duration = Duration::from_millis(15);

/// One direction of a link, carrying packets of type `P`.
///
/// Flows share a bottleneck by pushing into the same link, with a `P` that says whose packet it is.
#[derive(Debug)]
pub struct Link<P> {
    spec: Arc<LinkSpec>,
    epoch: Instant,
    rng: Xoshiro256PlusPlus,
    bottleneck: Bottleneck,
    loss: Loss,
    /// When the newest packet that was not reordered arrives. Jitter never lets a packet overtake it.
    last_arrival: Instant,
    /// Sorted by arrival time.
    in_flight: VecDeque<(Instant, P)>,
    stats: LinkStats,
}

/// What a link did with a packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It comes out of [`Link::pop`] at this time.
    Arrives(Instant),
    /// The policer or the full queue dropped it: congestion.
    Dropped,
    /// The radio or an outage lost it.
    Lost,
}

/// Counts of what was pushed into a link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LinkStats {
    /// Packets pushed, whatever their fate.
    pub packets: u64,
    /// Their bytes.
    pub bytes: u64,
    /// Packets whose fate was [`Fate::Dropped`].
    pub dropped: u64,
    /// Packets whose fate was [`Fate::Lost`].
    pub lost: u64,
}

impl<P: Clone> Link<P> {
    /// Makes one direction of link number `id`. Each seed, number and direction has its own random sequence.
    ///
    /// Outages and rate changes count from `epoch`. The link works before `epoch` too.
    pub fn new(spec: Arc<LinkSpec>, direction: Direction, id: u64, epoch: Instant) -> Self {
        let run = Xoshiro256PlusPlus::seed_from_u64(spec.seed).random::<u64>();
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(run ^ (id << 1 | direction as u64)),
            bottleneck: Bottleneck::new(direction),
            loss: Loss::default(),
            last_arrival: epoch,
            in_flight: VecDeque::new(),
            stats: LinkStats::default(),
            spec,
            epoch,
        }
    }

    /// Sends a packet of `bytes` bytes. `now` must not go backwards.
    pub fn push(&mut self, now: Instant, bytes: usize, packet: P) -> Fate {
        if self.stats.packets == 0 {
            self.last_arrival = now;
        }
        self.stats.packets += 1;
        self.stats.bytes += bytes as u64;

        let spec = &*self.spec;
        let entered = (now.saturating_duration_since(self.epoch).as_secs_f64())
            - self.epoch.saturating_duration_since(now).as_secs_f64();
        let Some(left) = self.bottleneck.admit(spec, entered, bytes) else {
            self.stats.dropped += 1;
            return Fate::Dropped;
        };
        if self.loss.loses(spec, left, &mut self.rng) || spec.outages.iter().any(|outage| outage.covers(left))
        {
            self.stats.lost += 1;
            return Fate::Lost;
        }

        let queued = Duration::from_secs_f64((left - entered).max(0.0));
        let flight = spec.rtt / 2 + spec.jitter.mul_f64(self.rng.random());
        self.last_arrival = self.last_arrival.max(now + queued + flight);
        let mut arrival = self.last_arrival;
        if self.rng.random_bool(spec.reorder) {
            arrival += REORDER_DELAY;
        }
        if self.rng.random_bool(spec.duplicate) {
            self.schedule(arrival, packet.clone());
        }
        self.schedule(arrival, packet);
        Fate::Arrives(arrival)
    }

    /// When the next packet arrives, if any is on its way.
    pub fn next_at(&self) -> Option<Instant> {
        self.in_flight.front().map(|(at, _)| *at)
    }

    /// Takes the next packet that has arrived by `now`.
    pub fn pop(&mut self, now: Instant) -> Option<P> {
        let (_, packet) = self.in_flight.pop_front_if(|(at, _)| *at <= now)?;
        if self.in_flight.is_empty() {
            // Most of 30,000 links are idle, and should not keep the room that their last burst took.
            self.in_flight.shrink_to(4);
        }
        Some(packet)
    }

    /// What has been pushed so far.
    pub fn stats(&self) -> LinkStats {
        self.stats
    }

    fn schedule(&mut self, arrival: Instant, packet: P) {
        let later = self.in_flight.iter().rev().take_while(|(at, _)| *at > arrival).count();
        self.in_flight.insert(self.in_flight.len() - later, (arrival, packet));
    }
}

impl std::ops::AddAssign for LinkStats {
    fn add_assign(&mut self, other: Self) {
        self.packets += other.packets;
        self.bytes += other.bytes;
        self.dropped += other.dropped;
        self.lost += other.lost;
    }
}
