//! What a relay's threads share, and what they count.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::phones::Phones;
use crate::link::{LinkSpec, LinkStats};

/// What a relay carried, and how faithfully.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct RelayStats {
    /// Client addresses seen.
    pub clients: u64,
    /// What clients sent.
    pub up: LinkStats,
    /// What the server sent.
    pub down: LinkStats,
    /// Packets dropped for not fitting an MTU of 1,500 bytes, which are not counted above.
    pub oversized: u64,
    /// The median of how long after their time packets left, in the worst thread.
    pub late_p50_ms: f64,
    /// The 99th percentile of the same.
    pub late_p99_ms: f64,
}

/// What all of a relay's threads have in common.
pub(super) struct Shared {
    pub(super) server: SocketAddr,
    pub(super) spec: Arc<LinkSpec>,
    /// When the first packet came. Outages and rate changes count from it.
    pub(super) epoch: OnceLock<Instant>,
    pub(super) clients_seen: AtomicU32,
    pub(super) phones: Phones,
}
