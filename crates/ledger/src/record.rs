//! The records that the stores keep as opaque bytes.
//!
//! They are in postcard's wire format, which has no field names. Any change to these types, or to a
//! type inside them, needs a new [`FORMAT`](crate::store::FORMAT). Readers ignore bytes that follow a record,
//! and a lock's [`meaning`](Lock::meaning) and then its [`annex`](Lock::annex) are kept there.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::claimant::Claimant;
use crate::seal::Lock;
use crate::token::Token;
use crate::{Error, Key, Response, proof};

/// An unsettled key. These are few, so they can afford all that an operator wants to know.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClaimRecord {
    pub(crate) lock: Lock,
    pub(crate) key: Key,
    pub(crate) summary: String,
    pub(crate) claimant: Claimant,
    /// Seconds since the Unix epoch by the claimant's clock.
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stored {
    /// It was too large or cut short, or nobody could prove a right to it.
    Nothing,
    /// An encrypted [`Response`].
    Sealed { token: Token, data: Bytes },
    /// An operator has no caller's proof to seal a response with.
    ByOperator(Option<Response>),
}

/// The value of a key's row.
pub(crate) trait Record: Serialize + DeserializeOwned {
    /// Whether it may hold the key's text.
    const NAMES_KEY: bool;

    fn lock(&mut self) -> &mut Lock;

    fn into_bytes(mut self) -> Bytes {
        let (mut bytes, lock) = (encode(&self), self.lock());
        bytes.extend(lock.meaning.iter().flatten());
        if let Some(annex) = &mut lock.annex {
            annex.spelling.take_if(|_| !Self::NAMES_KEY);
            bytes.extend(encode(annex));
        }
        bytes.into()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        let (mut record, rest) = postcard::take_from_bytes::<Self>(bytes).map_err(|_| Error::Damaged)?;
        if let Some((meaning, annex)) = rest.split_first_chunk() {
            record.lock().meaning = Some(*meaning);
            record.lock().annex = (!annex.is_empty()).then(|| decode(annex)).transpose()?;
        }
        Ok(record)
    }
}

impl SettledRecord {
    /// The record as a store is to keep it, with a [`proof`] if it leaves one.
    pub(crate) fn into_row(self) -> Bytes {
        if !self.lock.annex.as_ref().is_some_and(|annex| annex.leaves_proof) {
            return self.into_bytes();
        }
        let response = match &self.response {
            // A retry needs it to reach the URL at which the payment ran.
            redirect if self.lock.is_redirect() => redirect.clone(),
            Stored::ByOperator(_) => Stored::ByOperator(None),
            Stored::Nothing | Stored::Sealed { .. } => Stored::Nothing,
        };
        let shorter = Self { lock: self.lock.clone(), status: self.status, response };
        proof::attach(&self.into_bytes(), &shorter.into_bytes())
    }
}

impl Record for ClaimRecord {
    const NAMES_KEY: bool = true;

    fn lock(&mut self) -> &mut Lock {
        &mut self.lock
    }
}

impl Record for SettledRecord {
    const NAMES_KEY: bool = false;

    fn lock(&mut self) -> &mut Lock {
        &mut self.lock
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every list in a record has a known length")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|_| Error::Damaged)
}
