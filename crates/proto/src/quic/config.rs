//! The limits of one connection.

use std::time::Duration;

use noq_proto::{AckFrequencyConfig, IdleTimeout, MtuDiscoveryConfig, Side, TransportConfig, VarInt};

use super::congestion::INITIAL_RTT;
use super::intake::RESERVE_BYTES;
use super::repair::MAX_WATCHED_BYTES;
use super::schedule::CONTROL_BUFFER_BYTES;

const KIB: u32 = 1024;

/// The limits of one connection. Start from [`Config::client`] or [`Config::server`].
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Config {
    /// How many requests the peer may have open at once. It starts with 176 at the most, and gets the rest as
    /// it needs them. Until then their memory adds to the send buffer.
    pub bidi_streams: u32,
    /// How many unidirectional streams the peer may have open at once.
    pub uni_streams: u32,
    /// How many unread bytes the peer may send on one stream.
    pub stream_window: u32,
    /// How many unread bytes the peer may send on all streams together.
    pub connection_window: u32,
    /// The memory for the packets around those bytes, in eighths of the window. Past it packets are refused.
    pub overhead_eighths: u8,
    /// How many written bytes are kept until the peer acknowledges them.
    pub send_buffer: u32,
    /// How many bytes may be in flight before the link has been measured.
    pub initial_window: u32,
    /// How long a silent connection stays open. The lower of the two ends' values holds.
    pub idle_timeout: Duration,
    /// Whether to send copies of urgent data before it is known to be lost.
    pub repair: bool,
    /// A folder in which to write a qlog file for each connection. Copies show in it as DATAGRAM frames.
    #[cfg(feature = "qlog")]
    pub qlog_dir: Option<std::path::PathBuf>,
}

impl Config {
    /// The defaults for a phone, which has few connections and can afford wide windows.
    pub fn client() -> Self {
        Self {
            bidi_streams: 0,
            stream_window: 2048 * KIB,
            connection_window: 4096 * KIB,
            // Many responses that stall at once come in short frames. Were memory to run out before the credit
            // does, urgent responses would be refused with them.
            overhead_eighths: 4,
            send_buffer: 1024 * KIB,
            initial_window: 24 * 1200,
            ..Self::server()
        }
    }

    /// The defaults for an edge, which keep a connection under 1 MiB in all.
    pub fn server() -> Self {
        Self {
            // A finished stream's credit takes two round trips to return, so this keeps about 220 in flight.
            bidi_streams: 512,
            uni_streams: 8,
            stream_window: 96 * KIB,
            connection_window: 128 * KIB,
            overhead_eighths: 1,
            send_buffer: 252 * KIB,
            // Enough for the first flight to measure the link. It is paced.
            initial_window: 64 * 1200,
            idle_timeout: Duration::from_secs(300),
            repair: true,
            #[cfg(feature = "qlog")]
            qlog_dir: None,
        }
    }

    /// The most that unread stream data takes up, with the packets around it.
    pub fn receive_bytes(&self) -> usize {
        let window = self.connection_window as usize;
        window + window * usize::from(self.overhead_eighths) / 8 + 2 * RESERVE_BYTES
    }

    /// The most stream data that a connection holds, in both directions together.
    pub fn buffer_bytes(&self) -> usize {
        self.receive_bytes() + self.send_buffer as usize + CONTROL_BUFFER_BYTES as usize + MAX_WATCHED_BYTES
    }

    pub(super) fn first_bidi_streams(&self) -> u32 {
        self.bidi_streams.min(176)
    }

    pub(super) fn transport(&self, side: Side) -> TransportConfig {
        let idle_timeout = IdleTimeout::try_from(self.idle_timeout).unwrap_or(VarInt::MAX.into());
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_bidi_streams(self.first_bidi_streams().into())
            .max_concurrent_uni_streams(self.uni_streams.into())
            .stream_receive_window(self.stream_window.into())
            .receive_window(self.connection_window.into())
            // The schedule keeps to the send buffer, and sets the order.
            .send_window(u64::MAX)
            .initial_rtt(INITIAL_RTT)
            .max_idle_timeout(Some(idle_timeout))
            // Takes no DATAGRAM frames, but lets repair queue its placeholders.
            .datagram_receive_buffer_size(Some(0))
            .allow_spin(false);
        #[cfg(feature = "qlog")]
        if let Some(dir) = &self.qlog_dir {
            transport.qlog_from_path(dir, "");
        }
        // Reading and writing acknowledgements is much of an edge's work.
        let mut acks = AckFrequencyConfig::default();
        acks.ack_eliciting_threshold(7u32.into()).reordering_threshold(3u32.into());
        transport.ack_frequency_config(Some(acks));
        match side {
            // A phone sends little, so finding room for larger packets would cost more than it saves.
            Side::Client => transport.mtu_discovery_config(None),
            Side::Server => {
                let mut mtu = MtuDiscoveryConfig::default();
                mtu.minimum_change(50);
                transport.mtu_discovery_config(Some(mtu))
            }
        };
        transport
    }
}
