//! What a link is like: the named links and everything that can be changed about them.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{Direction, Radio, Trace};

/// A radio's queue is deep, and keeps every packet through a stall.
pub(super) const RADIO_QUEUE_BYTES: u64 = 1_000_000;

/// Both directions of a link. Start from a named link and change its fields.
#[derive(Debug, Clone, PartialEq)]
pub struct LinkSpec {
    /// The round trip with empty queues and no jitter.
    pub rtt: Duration,
    /// The most that each direction adds at random.
    pub jitter: Duration,
    /// The share of packets lost each way, from 0 to 1.
    pub loss: f64,
    /// How losses cluster.
    pub loss_runs: LossRuns,
    /// The share of packets held [`REORDER_DELAY`](super::REORDER_DELAY) longer, from 0 to 1.
    pub reorder: f64,
    /// The share of packets that arrive twice, from 0 to 1.
    pub duplicate: f64,
    /// The rates until the first change. Neither may be zero.
    pub rates: Rates,
    /// Later rates, in time order.
    pub rate_changes: Vec<RateChange>,
    /// Replaces the rates from the phone.
    pub up_trace: Option<Arc<Trace>>,
    /// Replaces the rates to the phone.
    pub down_trace: Option<Arc<Trace>>,
    /// Each queue holds what its direction sends in this time, at the current rate or its trace's mean.
    pub queue: Duration,
    /// What each queue holds, in place of that.
    pub queue_bytes: Option<u64>,
    /// A packet that finds the uplink idle waits from half of this to all of it.
    pub grant: Duration,
    /// Packets arrive only at multiples of this, unless it is zero.
    pub batch: Duration,
    /// The share of packets that the link layer sends again, from 0 to 1. Each holds up all behind it.
    pub retry: f64,
    /// How long that takes.
    pub retry_delay: Duration,
    /// A token bucket in front of each queue.
    pub policer: Option<Policer>,
    /// Times when every packet is lost.
    pub outages: Vec<Outage>,
    /// Further outages, which each phone meets at times of its own.
    pub tunnels: Option<Tunnels>,
    /// The phone's second, metered network, which has no second of its own.
    pub second: Option<Arc<LinkSpec>>,
    /// Decides every random event.
    pub seed: u64,
}

/// The mean length of a run of losses. Lengths are memoryless (geometric or exponential).
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum LossRuns {
    /// Counted in packets, however far apart they are. 1 stands for independent losses.
    Packets(f64),
    /// Counted in time: a fade loses whatever is sent during it.
    Fades(Duration),
}

/// A rate for each direction, in kbit/s of UDP payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rates {
    /// From the phone.
    pub up_kbit: u32,
    /// To the phone.
    pub down_kbit: u32,
}

/// New rates from a given time on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RateChange {
    /// Time since the link's epoch.
    pub at: Duration,
    /// The new rates. Neither may be zero.
    pub rates: Rates,
}

/// Drops what exceeds a rate without delaying anything, so a sender gets no warning from the round trip.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Policer {
    /// How fast the bucket fills.
    pub rates: Rates,
    /// The bucket's size.
    pub burst_bytes: u32,
}

/// A time without coverage, such as a tunnel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Outage {
    /// Its start, since the link's epoch.
    pub at: Duration,
    /// How long it lasts.
    pub length: Duration,
}

/// One outage in each `period`, at a random time within it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tunnels {
    /// At least twice `mean_length`, and not zero.
    pub period: Duration,
    /// Each lasts from none to twice this.
    pub mean_length: Duration,
}

impl LinkSpec {
    /// 120 ms, 1.5 Mbit/s up and 8 down, with no loss.
    pub fn clean() -> Self {
        Self {
            rtt: Duration::from_millis(120),
            jitter: Duration::from_millis(10),
            loss: 0.0,
            loss_runs: LossRuns::Packets(1.0),
            reorder: 0.0,
            duplicate: 0.0,
            rates: Rates { up_kbit: 1_500, down_kbit: 8_000 },
            rate_changes: Vec::new(),
            up_trace: None,
            down_trace: None,
            queue: Duration::from_millis(250),
            queue_bytes: None,
            grant: Duration::ZERO,
            batch: Duration::ZERO,
            retry: 0.0,
            retry_delay: Duration::from_millis(8),
            policer: None,
            outages: Vec::new(),
            tunnels: None,
            second: None,
            seed: 1,
        }
    }

    /// [`clean`](Self::clean) with 8% loss in runs of 2 packets, and 1% reordering.
    pub fn city() -> Self {
        Self { loss: 0.08, loss_runs: LossRuns::Packets(2.0), reorder: 0.01, ..Self::clean() }
    }

    /// [`city`](Self::city) with its loss in fades of 30 ms.
    pub fn fading() -> Self {
        Self { loss_runs: LossRuns::Fades(Duration::from_millis(30)), ..Self::city() }
    }

    /// [`city`](Self::city) with up to 40 ms of jitter each way.
    pub fn jittery() -> Self {
        Self { jitter: Duration::from_millis(40), ..Self::city() }
    }

    /// [`city`](Self::city) with a round trip of 350 ms.
    pub fn distant() -> Self {
        Self { rtt: Duration::from_millis(350), ..Self::city() }
    }

    /// 300 ms, 0.4 Mbit/s up and 2 down, a deep queue, 5% loss in runs of 4 packets, and 2% reordering.
    pub fn rural() -> Self {
        Self {
            rtt: Duration::from_millis(300),
            jitter: Duration::from_millis(30),
            loss: 0.05,
            loss_runs: LossRuns::Packets(4.0),
            reorder: 0.02,
            rates: Rates { up_kbit: 400, down_kbit: 2_000 },
            queue: Duration::from_millis(800),
            ..Self::clean()
        }
    }

    /// The same delay and loss, over traces that are drawn from the seed, with a queue of 1 MB.
    #[must_use]
    pub fn over(self, radio: Radio) -> Self {
        let [up_trace, down_trace] =
            [Direction::Up, Direction::Down].map(|direction| Some(radio.trace(direction, self.seed).into()));
        Self { up_trace, down_trace, queue_bytes: Some(RADIO_QUEUE_BYTES), ..self }
    }

    /// The first time from `at` on when link number `id` is in no outage or tunnel.
    pub fn next_coverage(&self, id: u64, mut at: Duration) -> Duration {
        while let Some(outage) = self.outages_near(id, at).find(|it| (it.at..it.at + it.length).contains(&at))
        {
            at = outage.at + outage.length;
        }
        at
    }

    /// Whether link number `id` is in an outage or a tunnel, this many seconds from its epoch.
    pub(super) fn is_out(&self, id: u64, seconds: f64) -> bool {
        let at = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        self.outages_near(id, at).any(|outage| outage.covers(seconds))
    }

    fn outages_near(&self, id: u64, at: Duration) -> impl Iterator<Item = Outage> {
        let tunnel = self.tunnels.map(|Tunnels { period, mean_length }| {
            let number = (at.as_nanos() / period.as_nanos()) as u32;
            let link = Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_left(32) ^ id).random::<u64>();
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(link ^ u64::from(number));
            let length = mean_length.mul_f64(2.0 * rng.random::<f64>());
            Outage { at: period * number + period.saturating_sub(length).mul_f64(rng.random()), length }
        });
        self.outages.iter().copied().chain(tunnel)
    }

    pub(super) fn trace(&self, direction: Direction) -> Option<&Trace> {
        match direction {
            Direction::Up => self.up_trace.as_deref(),
            Direction::Down => self.down_trace.as_deref(),
        }
    }
}

impl Rates {
    /// The rate of one direction, in bytes a second.
    pub fn bytes_per_second(self, direction: Direction) -> f64 {
        let kbit = match direction {
            Direction::Up => self.up_kbit,
            Direction::Down => self.down_kbit,
        };
        f64::from(kbit) * 125.0
    }
}

impl Outage {
    fn covers(&self, seconds: f64) -> bool {
        (self.at.as_secs_f64()..(self.at + self.length).as_secs_f64()).contains(&seconds)
    }
}
