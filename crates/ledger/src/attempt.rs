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

impl Response {
    /// The size that counts against [`Options::max_response_bytes`](crate::Options::max_response_bytes).
    pub fn size(&self) -> usize {
        self.body.len() + self.headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
    }
}
