//! Stream IDs, and the two ends that open streams (RFC 9000 section 2.1).

use std::fmt;

use crate::coding::VarInt;

/// One half of a stream, as this end sees it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Half {
    Sending,
    Receiving,
}

/// An end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    /// The end that dials.
    Client = 0,
    /// The end that accepts.
    Server = 1,
}

impl Side {
    /// Whether this is [`Side::Client`].
    pub fn is_client(self) -> bool {
        self == Self::Client
    }

    /// Whether this is [`Side::Server`].
    pub fn is_server(self) -> bool {
        self == Self::Server
    }

    pub(crate) fn peer(self) -> Self {
        if self.is_client() { Self::Server } else { Self::Client }
    }
}

/// Whether data flows both ways on a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Dir {
    /// It does.
    Bi = 0,
    /// Only from the end that opened it.
    Uni = 1,
}

/// Names a stream within its connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub(crate) u64);

impl StreamId {
    /// The stream of that kind which `initiator` opens after `index` others.
    pub fn new(initiator: Side, dir: Dir, index: u64) -> Self {
        Self(index << 2 | (dir as u64) << 1 | initiator as u64)
    }

    /// The end that opened it.
    pub fn initiator(self) -> Side {
        if self.0 & 1 == 0 { Side::Client } else { Side::Server }
    }

    /// Whether data flows both ways.
    pub fn dir(self) -> Dir {
        if self.0 & 2 == 0 { Dir::Bi } else { Dir::Uni }
    }

    /// How many of its kind came before it.
    pub fn index(self) -> u64 {
        self.0 >> 2
    }
}

impl From<VarInt> for StreamId {
    fn from(id: VarInt) -> Self {
        Self(id.0)
    }
}

impl From<StreamId> for u64 {
    fn from(id: StreamId) -> Self {
        id.0
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "stream {}", self.0)
    }
}
