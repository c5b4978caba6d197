//! What a connection has measured, sent and is holding.

use std::time::Duration;

use super::{EarlyData, Quic};

/// What a connection has measured and sent.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
#[non_exhaustive]
pub struct Stats {
    /// The smoothed round-trip time.
    pub rtt: Duration,
    /// The congestion window, in bytes.
    pub window: u64,
    /// The longest datagram that the path is known to carry.
    pub mtu: u16,
    /// Packets sent.
    pub sent_packets: u64,
    /// Packets declared lost.
    pub lost_packets: u64,
    /// Their UDP payload.
    pub lost_bytes: u64,
    /// UDP payload sent.
    pub sent_bytes: u64,
    /// UDP payload received.
    pub received_bytes: u64,
    /// The part of `sent_bytes` that the peer has acknowledged, less packets that asked for no acknowledgement.
    pub acknowledged_bytes: u64,
    /// The peer's packets that had not come when a later one did.
    pub missed_packets: u64,
    /// The part of `sent_bytes` that repair added.
    pub repair_bytes: u64,
    /// The part of `repair_bytes` that took a second path.
    pub second_path_copy_bytes: u64,
    /// Frames sent.
    pub sent_frames: FrameCounts,
    /// What has come of its 0-RTT data.
    pub early_data: EarlyData,
}

/// How many frames of some kinds were sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct FrameCounts {
    /// ACK frames.
    pub acks: u64,
    /// CRYPTO frames.
    pub crypto: u64,
    /// STREAM frames, copies included.
    pub stream: u64,
}

/// What a connection holds for its streams, and what it has promised to take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Memory {
    /// Written bytes that the peer has not acknowledged.
    pub unacked: usize,
    /// Bytes that have arrived and are not read, with the gaps among them. At the worst they take
    /// [`Config::receive_bytes`](crate::Config::receive_bytes) for a window of that size.
    pub unread: usize,
    /// Bytes that the peer may send without further word from us.
    pub credit: usize,
    /// Open streams, each of up to [`STREAM_STATE_BYTES`](crate::STREAM_STATE_BYTES).
    pub streams: usize,
    /// What the record of packets in flight takes, with the state of any further paths.
    pub sent_packets: usize,
}

impl Quic {
    /// What the connection has measured and sent.
    pub fn stats(&self) -> Stats {
        Stats {
            rtt: self.rtt(),
            window: self.path.controller.window(),
            mtu: self.path.mtu.current(),
            ..self.stats
        }
    }

    /// What the connection holds.
    pub fn memory(&self) -> Memory {
        Memory {
            unacked: self.streams.held() as usize,
            unread: self.streams.window().unread() as usize,
            credit: self.streams.window().credit() as usize,
            streams: self.streams.len(),
            sent_packets: self.paths().map(|path| path.sent.burst_bytes()).sum::<usize>()
                + self.multipath.as_deref().map_or(0, size_of_val),
        }
    }
}
