//! Sends the handshake's datagrams again, unchanged, sooner than a probe timeout would.
//!
//! The handshake has no frames to carry a copy in, and before a round trip has been measured its timeouts
//! are long. A receiver drops a packet whose number it has seen (RFC 9000 section 12.3).

use std::time::{Duration, Instant};

use noq_proto::Transmit;

use crate::quic::wire::frame::Reader;
use crate::quic::wire::is_short_header;

/// Milliseconds before each replay of a hello. The first leaves time for most links to answer.
const HELLO_GAPS: &[u16] = &[170, 40, 80, 160, 320];
/// The client's Finished is a few dozen bytes, and every request waits behind it.
const FINISHED_GAPS: &[u16] = &[4, 12, 32, 120, 40, 80, 160];
const MAX_FLIGHT_BYTES: usize = 8 * 1024;

/// One flight of the handshake.
#[derive(Debug)]
pub(in crate::quic) struct Replay {
    route: Transmit,
    datagrams: Vec<Vec<u8>>,
    /// The next datagram of the replay under way.
    cursor: usize,
    gaps: &'static [u16],
    recorded_at: Instant,
    last_sent: Instant,
}

impl Replay {
    /// Starts to record a ClientHello or the server's answer to it.
    pub(in crate::quic) fn hello(now: Instant, route: &Transmit) -> Self {
        let route = Transmit { segment_size: None, ecn: None, ..*route };
        Self { route, datagrams: Vec::new(), cursor: 0, gaps: HELLO_GAPS, recorded_at: now, last_sent: now }
    }

    /// Records the client's last flight, without the padded Initial packet that shares its datagram.
    pub(in crate::quic) fn finished(now: Instant, transmit: &Transmit, bytes: &[u8]) -> Self {
        let datagrams = datagrams(transmit, bytes).filter_map(handshake_packet).map(<[u8]>::to_vec).collect();
        Self { datagrams, gaps: FINISHED_GAPS, ..Self::hello(now, transmit) }
    }

    /// Drops what was recorded before `now`.
    pub(in crate::quic) fn supersede(&mut self, now: Instant) {
        if self.recorded_at < now {
            (self.datagrams, self.cursor, self.recorded_at, self.last_sent) = (Vec::new(), 0, now, now);
        }
    }

    pub(in crate::quic) fn record(&mut self, transmit: &Transmit, bytes: &[u8]) {
        for datagram in datagrams(transmit, bytes).filter(|datagram| !is_short_header(datagram)) {
            if self.datagrams.iter().map(Vec::len).sum::<usize>() + datagram.len() <= MAX_FLIGHT_BYTES {
                self.datagrams.push(datagram.to_vec());
            }
        }
    }

    /// When the next datagram is due, if it is no longer than `allowance`.
    pub(in crate::quic) fn due(&self, allowance: u64) -> Option<Instant> {
        self.datagrams.get(self.cursor).filter(|datagram| datagram.len() as u64 <= allowance)?;
        Some(self.last_sent + Duration::from_millis((*self.gaps.first()?).into()))
    }

    pub(in crate::quic) fn poll_transmit(
        &mut self,
        now: Instant,
        allowance: u64,
        buf: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.due(allowance).filter(|due| *due <= now)?;
        buf.extend_from_slice(&self.datagrams[self.cursor]);
        self.cursor = (self.cursor + 1) % self.datagrams.len();
        if self.cursor == 0 {
            (self.gaps, self.last_sent) = (&self.gaps[1..], now);
        }
        Some(Transmit { size: buf.len(), ..self.route })
    }
}

fn datagrams<'a>(transmit: &Transmit, bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    bytes[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size))
}

/// The Handshake packet among those coalesced in `datagram` (RFC 9000 sections 12.2 and 17.2).
fn handshake_packet(mut datagram: &[u8]) -> Option<&[u8]> {
    while !is_short_header(datagram) {
        let mut rest = Reader(datagram);
        let is_initial = rest.bytes(5)?[0] & 0x30 == 0;
        rest.connection_id().and_then(|_| rest.connection_id())?;
        if is_initial {
            rest.counted()?;
        }
        rest.counted()?;
        if !is_initial {
            return Some(&datagram[..datagram.len() - rest.0.len()]);
        }
        datagram = rest.0;
    }
    None
}
