//! What an edge tells the ledger about a request and its response.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Caller, Key, Stamp};

/// One try at a payment, or one question about it.
#[derive(Clone, Debug)]
pub struct Attempt {
    /// Which payment it is.
    pub key: Key,
    /// Who asks.
    pub caller: Caller,
    /// The last stamp that the caller saw before its first try. Without one, the key's address is kept for good.
    pub stamp: Option<Stamp>,
    /// The [reading](crate::Ledger::reading) that came with the stamp. It is empty if none did.
    pub reading: Vec<u64>,
    /// The caller did not draw the key, so it may be older than the stamp. Its address is kept for good too.
    pub key_may_be_older: bool,
}

impl Attempt {
    /// Whether its stamp shows how old the key can be.
    pub(crate) fn is_dated(&self) -> bool {
        self.stamp.is_some() && !self.key_may_be_older
    }
}

/// A backend's response, as it is stored and replayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// Names and values, in order.
    pub headers: Vec<(Bytes, Bytes)>,
    /// The whole body.
    pub body: Bytes,
}

/// How a payment ended, as far as the ledger keeps that without its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ending {
    /// The HTTP status.
    pub status: u16,
    /// That of a gRPC call, whose HTTP status is 200 even if it fails.
    pub grpc_status: Option<u32>,
}

impl Ending {
    /// Whether either status tells of a failure.
    pub fn is_error(self) -> bool {
        self.status >= 400 || self.grpc_error().is_some()
    }

    /// The gRPC status, if only that tells of a failure.
    pub fn grpc_error(self) -> Option<u32> {
        self.grpc_status.filter(|&code| code != 0 && self.status < 400)
    }
}

impl From<u16> for Ending {
    fn from(status: u16) -> Self {
        Self { status, grpc_status: None }
    }
}

impl Response {
    /// The size that counts against [`Options::max_response_bytes`](crate::Options::max_response_bytes).
    pub fn size(&self) -> usize {
        self.body.len() + self.headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
    }
}
