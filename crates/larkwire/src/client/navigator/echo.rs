//! What an edge says to a [probe](crate::probe).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::probe::Load;

/// An edge is left for its load from this percentage on.
const LOAD_TO_LEAVE: u8 = 50;
/// It is left for one that has this many points less.
const LOAD_GAP: u8 = 20;

/// The answer to a probe.
#[derive(Clone, Copy, Debug)]
pub(in crate::client) struct Echo {
    pub(in crate::client) edge: SocketAddr,
    pub(in crate::client) sent: Instant,
    pub(in crate::client) rtt: Duration,
    pub(in crate::client) load: Option<Load>,
}

impl Echo {
    /// Whether the edge has said that it is of no use for now.
    pub(super) fn is_shut(&self) -> bool {
        self.load.is_some_and(Load::is_shut)
    }
}

/// The share of an edge's clients that would even the two loads out, were all of them to compare now.
pub(super) fn share_to_move(own: Option<Load>, other: Option<Load>) -> f64 {
    match own.zip(other) {
        Some((Load(own), Load(other))) if own >= LOAD_TO_LEAVE && own.saturating_sub(other) >= LOAD_GAP => {
            f64::from(own - other) / f64::from(own) / 2.0
        }
        _ => 0.0,
    }
}
