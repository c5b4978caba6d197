//! The peer's transport parameters (RFC 9000 section 18.2), which noq keeps private.

use std::time::Duration;

use noq_proto::transport_parameters::{Error, TransportParameters};
use noq_proto::{Dir, Side, StreamId};

use super::frame::{Reader, put_varint, varint_len};

const MAX_DATAGRAM_FRAME_SIZE: u64 = 0x20;

#[derive(Debug, Clone, Copy)]
pub(in crate::quic) struct PeerParams {
    pub(in crate::quic) idle_timeout: Option<Duration>,
    pub(in crate::quic) max_data: u64,
    pub(in crate::quic) initial_max_streams_bidi: u64,
    /// That, or the highest MAX_STREAMS since.
    pub(in crate::quic) max_streams_bidi: u64,
    max_stream_data_bidi_local: u64,
    max_stream_data_bidi_remote: u64,
    max_stream_data_uni: u64,
    ack_delay_exponent: u64,
    pub(in crate::quic) max_ack_delay: Duration,
}

impl Default for PeerParams {
    fn default() -> Self {
        Self {
            idle_timeout: None,
            max_data: 0,
            initial_max_streams_bidi: 0,
            max_streams_bidi: 0,
            max_stream_data_bidi_local: 0,
            max_stream_data_bidi_remote: 0,
            max_stream_data_uni: 0,
            ack_delay_exponent: 3,
            max_ack_delay: Duration::from_millis(25),
        }
    }
}

impl PeerParams {
    pub(in crate::quic) fn new(params: &TransportParameters) -> Self {
        let mut peer = Self::default();
        for_each(params, |id, value| match (id, Reader(value).varint()) {
            (0x01, Some(value @ 1..)) => peer.idle_timeout = Some(Duration::from_millis(value)),
            (0x04, Some(value)) => peer.max_data = value,
            (0x05, Some(value)) => peer.max_stream_data_bidi_local = value,
            (0x06, Some(value)) => peer.max_stream_data_bidi_remote = value,
            (0x07, Some(value)) => peer.max_stream_data_uni = value,
            (0x08, Some(value)) => (peer.initial_max_streams_bidi, peer.max_streams_bidi) = (value, value),
            (0x0a, Some(value)) => peer.ack_delay_exponent = value,
            (0x0b, Some(value)) => peer.max_ack_delay = Duration::from_millis(value),
            _ => {}
        });
        peer
    }

    /// The credit that `side` starts with on a stream.
    pub(in crate::quic) fn max_stream_data(&self, side: Side, id: StreamId) -> u64 {
        match id.dir() {
            Dir::Uni => self.max_stream_data_uni,
            Dir::Bi if id.initiator() == side => self.max_stream_data_bidi_remote,
            Dir::Bi => self.max_stream_data_bidi_local,
        }
    }

    /// The time that an ACK frame's delay field stands for.
    pub(in crate::quic) fn ack_delay(&self, field: u64) -> Duration {
        Duration::from_micros(field.saturating_mul(1 << self.ack_delay_exponent.min(20)))
    }
}

/// `params` as if the peer took DATAGRAM frames, so that noq agrees to queue placeholders. The tap
/// overwrites each of them, so the peer never sees one.
pub(in crate::quic) fn with_datagrams(
    params: &TransportParameters,
    side: Side,
) -> Result<TransportParameters, Error> {
    let mut encoded = Vec::new();
    for_each(params, |id, value| {
        if id != MAX_DATAGRAM_FRAME_SIZE {
            put_varint(id, &mut encoded);
            put_varint(value.len() as u64, &mut encoded);
            encoded.extend_from_slice(value);
        }
    });
    let largest = u16::MAX.into();
    for field in [MAX_DATAGRAM_FRAME_SIZE, varint_len(largest) as u64, largest] {
        put_varint(field, &mut encoded);
    }
    TransportParameters::read(side, &mut encoded.as_slice())
}

fn for_each(params: &TransportParameters, mut visit: impl FnMut(u64, &[u8])) {
    let mut encoded = Vec::new();
    params.write(&mut encoded);
    let mut rest = Reader(&encoded);
    while let Some((id, value)) = rest.varint().zip(rest.counted()) {
        visit(id, value);
    }
}
