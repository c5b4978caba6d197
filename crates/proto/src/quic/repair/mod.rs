//! Gets urgent data through a lossy link without waiting for a retransmission.

mod copies;
mod fades;
mod handshake;
mod parity;
mod plan;

use std::time::Instant;

pub(super) use self::copies::{Copies, CopyId, MAX_WATCHED_BYTES, Parcel, Plan};
pub(super) use self::handshake::Replay;
pub(super) use self::parity::{MAX_BLOCK_PACKETS, Recovery, protect};
pub(super) use self::plan::{Losses, Radio, Traffic, Volley};

/// Limits copies to a share of the link's rate, beyond a burst that covers a cold start.
#[derive(Debug)]
pub(super) struct Budget {
    bytes: f64,
    filled_at: Instant,
}

impl Budget {
    const SHARE: f64 = 0.25;
    const BURST_BYTES: f64 = 24.0 * 1024.0;

    pub(super) fn new(now: Instant) -> Self {
        Self { bytes: Self::BURST_BYTES, filled_at: now }
    }

    pub(super) fn refill(&mut self, now: Instant, link_rate: f64) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.filled_at, now));
        self.bytes = (self.bytes + Self::SHARE * link_rate * elapsed.as_secs_f64()).min(Self::BURST_BYTES);
    }

    /// Takes `bytes` if they are there. What is not urgent leaves a quarter of the burst to what is.
    pub(super) fn spend(&mut self, bytes: usize, urgent: bool) -> bool {
        let left = self.bytes - bytes as f64;
        let enough = left >= if urgent { 0.0 } else { Self::BURST_BYTES / 4.0 };
        if enough {
            self.bytes = left;
        }
        enough
    }
}
