//! The limits and timers of a connection.

use std::time::Duration;

use crate::{qpack, quic};

const FLOOD_TABLE_BYTES: usize = 16 * 1024;

/// How one end of a connection behaves. Start from [`Config::client`] or [`Config::server`].
#[derive(Debug, Clone)]
pub struct Config {
    /// Windows, stream limits and repair.
    pub quic: quic::Config,
    /// What our decoder offers the peer's encoder.
    pub headers: qpack::Limits,
    /// How much of the peer's table our encoder uses, since it keeps a copy.
    pub encoder_table_bytes: usize,
    /// What that may grow to, if it is more, when a flood of messages or a field that keeps coming finds too little room.
    pub flood_table_bytes: usize,
    /// How long the handshake may take. Once a QUIC client has answered from its address, a server allows it
    /// `silence_limit` or a minute, whichever is less, if that is longer.
    pub handshake_limit: Duration,
    /// While requests are open, how long the peer may be quiet before it is pinged. A client pings ever less often
    /// as a wait goes on.
    pub ping_interval: Duration,
    /// Open requests fail this long after the first packet that goes unanswered. A client allows each request
    /// this long. By default it has no such limit: its requests wait through a tunnel until their deadlines, or the
    /// idle timeout.
    pub silence_limit: Duration,
    /// The limits on a request that the peer opened, until [`Connection::set_timeouts`] changes them.
    ///
    /// [`Connection::set_timeouts`]: crate::Connection::set_timeouts
    pub timeouts: Timeouts,
    /// Further SETTINGS to announce, as identifier and value. Both must be below 2^62.
    pub extra_settings: Vec<(u64, u64)>,
}

impl Config {
    /// Defaults for a client.
    pub fn client() -> Self {
        Self {
            quic: quic::Config::client(),
            headers: qpack::Limits {
                table_bytes: 4096,
                blocked_streams: 100,
                // An edge passes on 64 KiB in 1,000 fields, each of which counts for 32 bytes more.
                section_bytes: 100 * 1024,
                compact: true,
            },
            encoder_table_bytes: 4096,
            flood_table_bytes: FLOOD_TABLE_BYTES,
            handshake_limit: Duration::from_secs(10),
            ping_interval: Duration::from_millis(500),
            silence_limit: Duration::MAX,
            timeouts: Timeouts::default(),
            extra_settings: Vec::new(),
        }
    }

    /// Defaults for an edge.
    pub fn server() -> Self {
        let client = Self::client();
        Self {
            quic: quic::Config::server(),
            headers: qpack::Limits {
                table_bytes: FLOOD_TABLE_BYTES,
                // A value that lives for less than a round trip is of use only to requests that may wait for it.
                blocked_streams: 512,
                section_bytes: 32 * 1024,
                compact: true,
            },
            flood_table_bytes: 0,
            // Often enough for a NAT mapping. Each ping wakes the client's radio.
            ping_interval: Duration::from_secs(25),
            // Whether to sit out a tunnel is the client's decision, so this is above its usual deadline.
            silence_limit: Duration::from_secs(80),
            ..client
        }
    }

    /// How long a client's request may wait in silence, which is never past the idle timeout.
    pub fn effective_silence_limit(&self) -> Duration {
        match self.quic.idle_timeout {
            Duration::ZERO => self.silence_limit,
            idle_timeout => self.silence_limit.min(idle_timeout),
        }
    }

    pub(crate) fn encoder(&self) -> qpack::Encoder {
        qpack::Encoder::new(self.encoder_table_bytes).growing_to(self.flood_table_bytes)
    }

    /// Turns compact blocks and repair off, which leaves plain RFC 9114 on the wire.
    #[must_use]
    pub fn standard(mut self) -> Self {
        self.headers.compact = false;
        self.quic.repair = false;
        self
    }
}

/// The time limits of one request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timeouts {
    /// How long the peer's head may take. On a client it starts again whenever the upload advances.
    /// On a server, the latest outage that it has noticed does not count.
    pub head: Duration,
    /// How long a body may make no progress, in either direction, while it is being waited for.
    pub body_stall: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { head: Duration::from_secs(30), body_stall: Duration::from_secs(30) }
    }
}
