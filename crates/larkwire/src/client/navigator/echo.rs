//! What an edge says to a [probe](crate::probe).

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::probe::Load;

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
