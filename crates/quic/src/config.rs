//! The limits of one connection.

use std::time::Duration;

const KIB: u32 = 1024;
const MIB: u32 = 1024 * KIB;

/// The limits of one connection. Start from [`Config::client`] or [`Config::server`].
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Config {
    /// How many bidirectional streams the peer may have open at once. They cost nothing until it opens them.
    pub bidi_streams: u32,
    /// How many unidirectional streams the peer may have open at once.
    pub uni_streams: u32,
    /// How many unread bytes the peer may send on one stream, at first. It grows in step with the connection's.
    pub stream_window: u32,
    /// If this is less, a stream has only this much until it is being read, unless it is alone or someone waits for it.
    pub unread_stream_window: u32,
    /// The most by which all streams' windows together may pass that. With a `receive_limit` that covers both, no
    /// stream can hold up another by being left unread.
    pub stream_growth_limit: u32,
    /// How much credit the peer has for all streams together, at first. It grows while the path and the reader
    /// are fast enough to use it up.
    pub connection_window: u32,
    /// The most that unread bytes and that credit come to together, if more than `connection_window`.
    pub receive_limit: u32,
    /// The most written bytes that are kept until the peer acknowledges them. Only a fast path takes over 4 MiB.
    /// Urgent messages may pass it by a 32nd.
    pub send_buffer: u32,
    /// How many bytes may be in flight before the link has been measured.
    pub initial_window: u32,
    /// How long a silent connection stays open. The lower of the two ends' values holds.
    pub idle_timeout: Duration,
    /// Whether to send copies of urgent data before it is known to be lost. Credit gets one either way.
    pub repair: bool,
    /// For tests: without `repair`, it does not name itself as Larkwire, and so stands for a proxy.
    #[doc(hidden)]
    pub anonymous: bool,
    /// Whether a client's dial follows a silence. It then sends its hello three times at once, and seldom after that:
    /// its link may only have stalled, and would hold each in front of the requests (journal/failure-detector.md).
    pub urgent_handshake: bool,
    /// Whether to send or take 0-RTT data. A client also needs TLS settings that allow it, and a server a
    /// [`TicketStore`](crate::TicketStore).
    pub early_data: bool,
    /// Whether to offer multipath QUIC (RFC 10069). It costs nothing until a client is given its addresses.
    pub multipath: bool,
    /// When urgent frames are copied to a second path. A client's choice holds for its server too.
    pub second_path: SecondPath,
    /// A folder in which to write a qlog file for each connection.
    #[cfg(feature = "qlog")]
    pub qlog_dir: Option<std::path::PathBuf>,
}

/// When urgent frames are copied to a second path, if there is one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SecondPath {
    /// Only when the first path is late, so that the second radio can sleep.
    #[default]
    WhenLate,
    /// As they leave. That shortens the slowest waits further, but keeps the second radio awake. It suits a
    /// phone on a charger (journal/two-paths.md).
    Always,
}

impl SecondPath {
    /// How long a handshake has the preferred network to itself, before another starts on the second.
    pub fn head_start(self) -> Duration {
        Duration::from_millis(match self {
            Self::WhenLate => 300,
            Self::Always => 50,
        })
    }
}

impl Config {
    /// The defaults for a client, which has few connections and can afford wide windows.
    pub fn client() -> Self {
        Self {
            bidi_streams: 0,
            stream_window: 2 * MIB,
            connection_window: 4 * MIB,
            unread_stream_window: 128 * KIB,
            stream_growth_limit: 32 * MIB,
            // For as many streams as an edge allows, and the control streams.
            receive_limit: (1024 + 8) * 128 * KIB + 32 * MIB,
            initial_window: 24 * 1200,
            ..Self::server()
        }
    }

    /// The defaults for a server. One that accounts for its memory moves each connection's limits to what it
    /// can afford, with [`Quic::set_receive_limit`](crate::Quic::set_receive_limit) and
    /// [`Quic::set_send_buffer`](crate::Quic::set_send_buffer).
    pub fn server() -> Self {
        Self {
            // A finished stream's credit takes two round trips to return, so this keeps about 450 in flight.
            bidi_streams: 1024,
            uni_streams: 8,
            stream_window: 96 * KIB,
            unread_stream_window: u32::MAX,
            stream_growth_limit: u32::MAX,
            connection_window: 128 * KIB,
            receive_limit: 0,
            send_buffer: 16 * MIB,
            // Enough for the first flight to measure the link. It is paced.
            initial_window: 64 * 1200,
            idle_timeout: Duration::from_secs(300),
            repair: true,
            anonymous: false,
            urgent_handshake: false,
            early_data: true,
            multipath: true,
            second_path: SecondPath::WhenLate,
            #[cfg(feature = "qlog")]
            qlog_dir: None,
        }
    }

    /// The credit that each stream starts with.
    pub(crate) fn first_stream_credit(&self) -> u64 {
        self.stream_window.min(self.unread_stream_window).into()
    }
}
