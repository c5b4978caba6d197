//! The parts of QUIC's wire format that noq keeps to itself.

pub(super) mod frame;
mod params;

pub(super) use self::params::{PeerParams, with_datagrams};

/// RFC 9000 section 17.3.
pub(super) fn is_short_header(packet: &[u8]) -> bool {
    packet.first().is_some_and(|byte| byte & 0x80 == 0)
}
