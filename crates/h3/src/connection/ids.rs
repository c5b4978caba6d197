//! Converts between the stream IDs of frames, QUIC and QPACK.

use crate::qpack;
use crate::quic::{StreamId, VarInt};

pub(super) fn stream_id(id: u64) -> StreamId {
    VarInt::from_u64(id).expect("the ID came from a varint").into()
}

pub(super) fn qpack_id(id: StreamId) -> qpack::StreamId {
    qpack::StreamId(id.into())
}
