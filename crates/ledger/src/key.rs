//! Idempotency keys, and the addresses of their records.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hash::hash;

/// An idempotency key within its scope: a host and, on routes that name one, a verified user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    host: String,
    user: Option<Bytes>,
    text: Bytes,
}

impl Key {
    /// The shortest key. Shorter ones would collide among many phones.
    pub const MIN_BYTES: usize = 16;
    /// The longest key, host or user.
    pub const MAX_BYTES: usize = 255;

    /// Scopes `key`. Only the host ignores letter case.
    pub fn new(host: &str, user: Option<&[u8]>, key: &[u8]) -> Result<Self, KeyError> {
        if key.len() < Self::MIN_BYTES {
            return Err(KeyError::TooShort);
        }
        if key.len() > Self::MAX_BYTES {
            return Err(KeyError::TooLong);
        }
        if host.len().max(user.map_or(0, <[u8]>::len)) > Self::MAX_BYTES {
            return Err(KeyError::ScopeTooLong);
        }
        let (user, text) = (user.map(Bytes::copy_from_slice), Bytes::copy_from_slice(key));
        Ok(Self { host: host.to_ascii_lowercase(), user, text })
    }

    /// The host that the key belongs to.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// The user that the key belongs to.
    pub fn user(&self) -> Option<&[u8]> {
        self.user.as_deref()
    }

    /// The key as the caller sent it.
    pub fn text(&self) -> &[u8] {
        &self.text
    }

    pub(crate) fn id(&self) -> KeyId {
        let scope = [self.host.as_bytes(), &self.text].into_iter().chain(self.user());
        let mut id = *KeyId::in_any_scope(&self.text).start();
        id.0[8..].copy_from_slice(&hash("scoped key", scope)[..8]);
        id
    }
}

/// A key that the ledger does not take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// It is under [`Key::MIN_BYTES`].
    #[error("the idempotency key is under {} bytes; use a random UUID", Key::MIN_BYTES)]
    TooShort,
    /// It is over [`Key::MAX_BYTES`].
    #[error("the idempotency key is over {} bytes; use a random UUID", Key::MAX_BYTES)]
    TooLong,
    /// Its host or user is over [`Key::MAX_BYTES`].
    #[error("the host or the user ID is over {} bytes", Key::MAX_BYTES)]
    ScopeTooLong,
}

/// A record's address. The first half hashes the key's text alone, so that an operator can find a key
/// without knowing its scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyId(pub(crate) [u8; 16]);

impl KeyId {
    pub(crate) const ALL: RangeInclusive<Self> = Self([0; 16])..=Self([0xff; 16]);

    pub(crate) fn in_any_scope(text: &[u8]) -> RangeInclusive<Self> {
        let prefix = hash("key", [text]);
        let (mut first, mut last) = Self::ALL.into_inner();
        first.0[..8].copy_from_slice(&prefix[..8]);
        last.0[..8].copy_from_slice(&prefix[..8]);
        first..=last
    }
}
