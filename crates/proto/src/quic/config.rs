//! The limits of one connection.

use std::time::Duration;

use noq_proto::{IdleTimeout, TransportConfig, VarInt};

const KIB: u32 = 1024;

/// The limits of one connection. Start from [`Config::client`] or [`Config::server`].
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Config {
    /// How many requests the peer may have open at once.
    pub bidi_streams: u32,
    /// How many unidirectional streams the peer may have open at once.
    pub uni_streams: u32,
    /// How many unread bytes the peer may send on one stream.
    pub stream_window: u32,
    /// How many unread bytes the peer may send on all streams together.
    pub connection_window: u32,
    /// How many written bytes are kept until the peer acknowledges them.
    pub send_buffer: u32,
    /// How long a silent connection stays open. The lower of the two ends' values holds.
    pub idle_timeout: Duration,
    /// Whether to send copies of urgent data before it is known to be lost.
    pub repair: bool,
}

impl Config {
    /// The defaults for a phone, which has few connections and can afford wide windows.
    pub fn client() -> Self {
        Self {
            bidi_streams: 0,
            stream_window: 2048 * KIB,
            connection_window: 4096 * KIB,
            send_buffer: 1024 * KIB,
            ..Self::server()
        }
    }

    /// The defaults for an edge, which keep a connection under 1 MiB in all.
    pub fn server() -> Self {
        Self {
            // A finished stream's credit takes a round trip to return, and more if it is lost.
            bidi_streams: 512,
            uni_streams: 8,
            stream_window: 160 * KIB,
            connection_window: 256 * KIB,
            send_buffer: 512 * KIB,
            idle_timeout: Duration::from_secs(300),
            repair: true,
        }
    }

    /// The most stream data that a connection holds, in both directions together.
    pub fn buffer_bytes(&self) -> usize {
        self.connection_window as usize + self.send_buffer as usize
    }

    pub(super) fn transport(&self) -> TransportConfig {
        let idle_timeout = IdleTimeout::try_from(self.idle_timeout).unwrap_or(VarInt::MAX.into());
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_bidi_streams(self.bidi_streams.into())
            .max_concurrent_uni_streams(self.uni_streams.into())
            .stream_receive_window(self.stream_window.into())
            .receive_window(self.connection_window.into())
            .send_window(self.send_buffer.into())
            .max_idle_timeout(Some(idle_timeout))
            .datagram_receive_buffer_size(None)
            .allow_spin(false);
        transport
    }
}
