//! An emulated cellular link, shared by the simulator, the fleet and the UDP relay.
//!
//! A [`Link`] is one direction of one link. It does no I/O and reads no clock, so a run repeats from its seed.
//! A packet passes a policer (if any), a drop-tail queue served at the link's rate or by its trace, two-state
//! loss, and then half the round trip plus jitter and the radio's delays, in order.
//! Rates and sizes count UDP payload.

mod access;
mod alarm;
mod args;
mod bottleneck;
mod channel;
mod direction;
mod handover;
mod loss;
mod radio;
mod relay;
mod spec;
#[cfg(test)]
mod tests;
mod trace;
mod wire;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use self::access::{Access, SECOND_SOURCE, SecondLinkUse, Wakefulness};
pub use self::args::{LinkArgs, Preset};
pub(crate) use self::channel::Channel;
pub use self::direction::Direction;
pub use self::handover::handovers;
pub use self::radio::Radio;
pub use self::relay::{Relay, RelayStats};
pub use self::spec::{LinkSpec, LossRuns, Outage, Policer, RateChange, Rates, Tunnels};
pub use self::trace::Trace;
pub use self::wire::Wire;

/// How much longer than its neighbours a reordered packet is held.
pub const REORDER_DELAY: Duration = Duration::from_millis(15);

/// What an MTU of 1,500 leaves for a UDP payload under IPv4. A longer datagram is lost.
pub const MAX_PAYLOAD_BYTES: usize = 1_472;

/// One direction of a link, carrying packets of type `P`.
///
/// Flows share a bottleneck by pushing into the same link, with a `P` that says whose packet it is.
#[derive(Debug)]
pub struct Link<P> {
    channel: Channel,
    second: Option<Box<Channel>>,
    /// Sorted by arrival time.
    in_flight: VecDeque<(Instant, Access, P)>,
    stats: LinkStats,
}

/// What a link did with a packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It comes out of [`Link::pop`] at this time.
    Arrives(Instant),
    /// The policer or the full queue dropped it: congestion.
    Dropped,
    /// The radio or an outage lost it, or it was too long.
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
    /// The part of `bytes` that went over the second network.
    #[serde(default)]
    pub second_bytes: u64,
}

impl<P: Clone> Link<P> {
    /// Makes one direction of link number `id`. Each seed, number and direction has its own random sequence.
    /// Each seed and number starts at its own place in the traces, the same both ways.
    ///
    /// Outages and rate changes count from `epoch`. The link works before `epoch` too.
    pub fn new(spec: Arc<LinkSpec>, direction: Direction, id: u64, epoch: Instant) -> Self {
        let channel = Channel::new(spec, direction, id, epoch);
        Self {
            second: channel.second().map(Box::new),
            channel,
            in_flight: VecDeque::new(),
            stats: LinkStats::default(),
        }
    }

    /// Sends a packet of `bytes` bytes. `now` must not go backwards.
    pub fn push(&mut self, now: Instant, bytes: usize, packet: P) -> Fate {
        self.push_over(Access::First, now, bytes, packet)
    }

    /// The same over either network. It panics if the phone lacks that one.
    pub fn push_over(&mut self, access: Access, now: Instant, bytes: usize, packet: P) -> Fate {
        let channel = match access {
            Access::First => &mut self.channel,
            Access::Second => self.second.as_mut().expect("the link has a second network"),
        };
        let (fate, copies) = channel.send(now, bytes);
        self.stats.count(access, bytes, fate);
        if let Fate::Arrives(at) = fate {
            std::iter::repeat_n(packet, copies).for_each(|packet| self.schedule(at, access, packet));
        }
        fate
    }

    /// When the next packet arrives, if any is on its way.
    pub fn next_at(&self) -> Option<Instant> {
        self.in_flight.front().map(|(at, ..)| *at)
    }

    /// Takes the next packet that has arrived by `now`.
    pub fn pop(&mut self, now: Instant) -> Option<P> {
        self.pop_with_access(now).map(|(_, packet)| packet)
    }

    /// The same, with the network that it crossed.
    pub fn pop_with_access(&mut self, now: Instant) -> Option<(Access, P)> {
        let (_, access, packet) = self.in_flight.pop_front_if(|(at, ..)| *at <= now)?;
        if self.in_flight.is_empty() {
            // Most of 30,000 links are idle, and should not keep the room that their last burst took.
            self.in_flight.shrink_to(4);
        }
        Some((access, packet))
    }

    /// Loses the packets on their way that are not wanted.
    pub(crate) fn retain(&mut self, is_wanted: impl Fn(&P) -> bool) {
        self.in_flight.retain(|(.., packet)| is_wanted(packet));
    }

    /// What has been pushed so far.
    pub fn stats(&self) -> LinkStats {
        self.stats
    }

    fn schedule(&mut self, arrival: Instant, access: Access, packet: P) {
        let later = self.in_flight.iter().rev().take_while(|(at, ..)| *at > arrival).count();
        self.in_flight.insert(self.in_flight.len() - later, (arrival, access, packet));
    }
}

impl LinkStats {
    fn count(&mut self, access: Access, bytes: usize, fate: Fate) {
        self.packets += 1;
        self.bytes += bytes as u64;
        self.dropped += u64::from(fate == Fate::Dropped);
        self.lost += u64::from(fate == Fate::Lost);
        if access == Access::Second {
            self.second_bytes += bytes as u64;
        }
    }
}

impl std::ops::AddAssign for LinkStats {
    fn add_assign(&mut self, other: Self) {
        self.packets += other.packets;
        self.bytes += other.bytes;
        self.dropped += other.dropped;
        self.lost += other.lost;
        self.second_bytes += other.second_bytes;
    }
}
