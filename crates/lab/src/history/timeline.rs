//! The events that set requests against faults. Their times are Unix milliseconds, so they need clocks that agree.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::{is_default, millis};
use crate::workload::{Class, Start};

/// One of a workload's requests, as its user saw it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// When it was due.
    pub due_ms: u64,
    /// From then to its end.
    pub wait_ms: u64,
    /// Where the report counts it.
    pub class: Class,
    /// What lets it be sent again.
    pub repeat: Repeat,
    /// Whether its response is over 3 kB.
    #[serde(default, skip_serializing_if = "is_default")]
    pub large: bool,
    /// Whether the phones began it late, for want of CPU.
    #[serde(default, skip_serializing_if = "is_default")]
    pub late: bool,
    /// Whether it failed after its response had begun.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cut: bool,
    /// The edge that its phone was on when it began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<SocketAddr>,
    /// The same when it ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<SocketAddr>,
    /// Its place in a stay, if that shows how the phone found its edge.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moment: Option<Moment>,
}

/// What lets a request be sent again once it may have run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Repeat {
    /// It may run twice: see [`may_run_twice`](super::may_run_twice).
    Free,
    /// A key that the client draws, and so can steer.
    DrawnKey,
    /// The app's own key.
    OwnKey,
    /// Nothing.
    Never,
}

/// A request's place in a stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    /// It is the first.
    Opening(Start),
    /// It is the first that was due 5 s or more into the stay.
    Settled {
        /// How the stay began.
        start: Start,
        /// How many came before it.
        requests: u32,
        /// The UDP payload of the stay until then, both ways.
        bytes: u32,
    },
}

/// One harm done. A fault may do several.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blow {
    /// The fault's name. Figures are summed by it.
    pub fault: String,
    /// What it may break.
    pub reach: Reach,
    /// When it began.
    pub struck_ms: u64,
    /// When the whole system was working again.
    pub mended_ms: u64,
    /// The edges that it stopped or cut off.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edges: Vec<Victim>,
}

/// What a blow may break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// Any request may fail, and a payment at one of its edges may be left in doubt.
    Edges,
    /// The same at any edge, since it struck something that all of them use.
    Shared,
    /// Payments may fail, or be left in doubt.
    Ledger,
    /// Payments may fail, since the ledger is out of reach.
    Outage,
    /// Nothing: it is a planned change.
    Planned,
    /// Nothing: new edges take over from the old ones.
    Release,
    /// Nothing: it only marks the time that the others are compared with.
    Calm,
}

/// An edge that a blow struck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Victim {
    /// Where it listened.
    pub address: SocketAddr,
    /// Its process, as the ledger names it.
    pub pid: u32,
}

/// A claim that the ledger listed as in doubt, once every fault had been mended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// The idempotency key.
    pub key: String,
    /// The process that claimed it.
    pub pid: u32,
}

/// The peak of something that has a limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peak {
    /// What was measured, and where.
    pub of: String,
    /// The most that it reached.
    pub value: f64,
    /// The most that it may.
    pub limit: f64,
}

/// New connections that were made to one edge while it was taken over, with no second try.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Knocks {
    /// The edge.
    pub edge: SocketAddr,
    /// How many were tried.
    pub tried: u32,
    /// The error of each that failed.
    pub refused: Vec<String>,
}

/// The time, as these events hold it. It does not jump if the machine's clock is set during a run.
pub fn unix_ms() -> u64 {
    static START: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    millis(START.0 + START.1.elapsed())
}

impl Blow {
    /// A blow that is struck now, and is not mended yet.
    pub fn now(fault: impl ToString, reach: Reach, edges: Vec<Victim>) -> Self {
        Self { fault: fault.to_string(), reach, struck_ms: unix_ms(), mended_ms: u64::MAX, edges }
    }
}
