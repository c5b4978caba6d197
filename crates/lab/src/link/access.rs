//! Which of a phone's networks a packet crosses.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::{Duration, Instant};

use larkwire_h3::quic::SecondPath;

/// The address from which a client on loopback sends over its second network.
pub const SECOND_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// How long a cellular radio stays awake after a packet.
const RADIO_TAIL: Duration = Duration::from_secs(10);

/// One of a phone's networks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Access {
    /// The one that it prefers, and the only one unless the link has a second.
    #[default]
    First,
    /// The metered one.
    Second,
}

/// What a phone does with its second network.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum SecondLinkUse {
    /// Keep a path on each network, and send every urgent frame on both
    Always,
    /// Keep a path on each, and use the second when the first is late
    #[default]
    WhenLate,
    /// Keep one path, which the phone's system moves 3 s into a fade
    Handover,
}

impl SecondLinkUse {
    /// The client's setting, if its app hands it both networks.
    pub fn second_path(self) -> Option<SecondPath> {
        match self {
            Self::Always => Some(SecondPath::Always),
            Self::WhenLate => Some(SecondPath::WhenLate),
            Self::Handover => None,
        }
    }
}

/// Adds up how long a radio is awake within a period.
#[derive(Debug, Clone)]
pub struct Wakefulness {
    /// What is left of the period.
    uncounted: Range<Instant>,
    awake: Duration,
}

impl Wakefulness {
    /// A radio that is asleep.
    pub fn during(period: Range<Instant>) -> Self {
        Self { uncounted: period, awake: Duration::ZERO }
    }

    /// It sends or receives a packet.
    pub fn on_packet(&mut self, now: Instant) {
        let until = (now + RADIO_TAIL).min(self.uncounted.end);
        self.awake += until.saturating_duration_since(now.max(self.uncounted.start));
        self.uncounted.start = self.uncounted.start.max(until);
    }

    /// The sum so far, in milliseconds.
    pub fn millis(&self) -> u64 {
        self.awake.as_millis() as u64
    }
}
