//! The records that the stores keep as opaque bytes.
//!
//! They are in postcard's wire format, which has no field names. Any change to these types, or to a
//! type inside them, needs a new [`FORMAT`](crate::store::FORMAT).

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::claimant::Claimant;
use crate::seal::Lock;
use crate::store::Token;
use crate::{Error, Key, Response};

/// An unsettled key. These are few, so they can afford all that an operator wants to know.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClaimRecord {
    pub(crate) lock: Lock,
    pub(crate) key: Key,
    pub(crate) summary: String,
    pub(crate) claimant: Claimant,
    /// Seconds since the Unix epoch by the claimant's clock. It is only shown.
    pub(crate) claimed_at: u64,
    /// An earlier claim on this key may have run.
    pub(crate) reclaimed: bool,
}

/// A settled key. A day can bring hundreds of millions, so it holds only what a replay needs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SettledRecord {
    pub(crate) lock: Lock,
    pub(crate) status: u16,
    pub(crate) response: Stored,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Stored {
    /// It was too large or cut short, or nobody could prove a right to it.
    Nothing,
    /// An encrypted [`Response`].
    Sealed { token: Token, data: Bytes },
    /// An operator has no caller's proof to seal a response with.
    ByOperator(Option<Response>),
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every list in a record has a known length")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|_| Error::Damaged)
}
