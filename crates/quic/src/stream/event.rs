//! What streams tell the application.

use crate::coding::VarInt;
use crate::stream_id::{Dir, StreamId};

/// Something that happened to a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StreamEvent {
    /// The peer has opened streams. Accept them all, and read each, since no other event tells of its first bytes.
    Opened {
        /// Their direction.
        dir: Dir,
    },
    /// More of a stream, its end or its reset has arrived.
    Readable {
        /// The stream.
        id: StreamId,
    },
    /// A stream that refused a write has room again.
    Writable {
        /// The stream.
        id: StreamId,
    },
    /// The peer wants no more of a stream, whose sending half has been reset.
    Stopped {
        /// The stream.
        id: StreamId,
        /// The peer's code.
        error_code: VarInt,
    },
    /// A stream can be opened again.
    Available {
        /// Its direction.
        dir: Dir,
    },
}
