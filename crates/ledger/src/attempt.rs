//! What an edge tells the ledger about a request and its response.

use std::fmt;
use std::ops::RangeInclusive;

use bytes::Bytes;
use ring::digest;
use serde::{Deserialize, Serialize};

use crate::{Caller, Stamp};

/// One try at a payment, or one question about it.
#[derive(Clone, Debug)]
pub struct Attempt {
    /// Which payment it is.
    pub key: Key,
    /// Who asks.
    pub caller: Caller,
    /// The last stamp that the caller saw before its first try. Without one, a key that the ledger
    /// has lost or expired looks new.
    pub stamp: Option<Stamp>,
}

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

/// What a key is used for. Headers are no part of it, since tokens and trace IDs change between tries.
#[derive(Clone)]
pub struct Payment {
    pub(crate) digest: [u8; 32],
    /// The method and path, for operators. The query is left out, as it may hold credentials.
    pub(crate) summary: String,
}

impl Payment {
    const SUMMARY_CHARS: usize = 200;

    /// Hashes a whole request.
    pub fn new(method: &str, path_and_query: &str, body: &[u8]) -> Self {
        let path = path_and_query.chars().take_while(|&c| c != '?');
        Self {
            digest: hash("payment", [method.as_bytes(), path_and_query.as_bytes(), body]),
            summary: method.chars().chain([' ']).chain(path).take(Self::SUMMARY_CHARS).collect(),
        }
    }
}

impl fmt::Debug for Payment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Payment").field(&self.summary).finish()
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

/// A record's address. The first half hashes the key's text alone, so that an operator can find a key
/// without knowing its scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

/// SHA-256 of a list. Each part goes in with its length, so no two lists share an input.
pub(crate) fn hash<'a>(purpose: &'a str, parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 32] {
    let mut context = digest::Context::new(&digest::SHA256);
    for part in [purpose.as_bytes()].into_iter().chain(parts) {
        context.update(&(part.len() as u64).to_be_bytes());
        context.update(part);
    }
    context.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}
