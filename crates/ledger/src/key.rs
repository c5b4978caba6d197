//! Idempotency keys, and the addresses of their records.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hash::hash;

/// An idempotency key, with its request's host and verified user. The user is part of its address only on a host that
/// the ledger has made [per user](crate::operator::Operator::make_per_user).
///
/// A key in quotes, as a structured field's string (RFC 9651 section 3.3.3), is the same key as the bare one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    host: String,
    user: Option<Bytes>,
    text: Bytes,
    #[serde(skip)]
    naming: Bytes,
    #[serde(skip)]
    issuer: Bytes,
}

impl Key {
    /// The shortest key that belongs to no user. Shorter ones would collide among many clients.
    pub const MIN_BYTES: usize = 16;
    /// The longest key, host or user.
    pub const MAX_BYTES: usize = 255;

    /// Scopes `key`. Only the host ignores letter case.
    pub fn new(host: &str, user: Option<&[u8]>, key: &[u8]) -> Result<Self, KeyError> {
        let bare = unquote(key);
        if key.len() < Self::MIN_BYTES && user.is_none() || bare.is_empty() {
            return Err(KeyError::TooShort);
        }
        // Each byte may be escaped.
        if bare.len() > Self::MAX_BYTES || key.len() > 2 * (Self::MAX_BYTES + 1) {
            return Err(KeyError::TooLong);
        }
        if host.len().max(user.map_or(0, <[u8]>::len)) > Self::MAX_BYTES {
            return Err(KeyError::ScopeTooLong);
        }
        Ok(Self {
            host: host.to_ascii_lowercase(),
            user: user.map(Bytes::copy_from_slice),
            text: Bytes::copy_from_slice(key),
            naming: Bytes::new(),
            issuer: Bytes::new(),
        })
    }

    /// Says which claim of a token names the key's user.
    #[must_use]
    pub fn named_by(self, claim: &str) -> Self {
        Self { naming: Bytes::copy_from_slice(claim.as_bytes()), ..self }
    }

    /// Says who gave the key's user its name. That is no part of the address, and only locks the response.
    #[must_use]
    pub fn issued_by(self, issuer: &[u8]) -> Self {
        Self { issuer: Bytes::copy_from_slice(issuer), ..self }
    }

    pub(crate) fn named_user(&self) -> Option<User<'_>> {
        Some(User { claim: &self.naming, name: self.user()?, issuer: &self.issuer })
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

    /// The address of the key as it is. A claim is at that of the [bare](Self::bare) key in its host's scope.
    pub(crate) fn id(&self) -> KeyId {
        let scope = [self.host.as_bytes(), &self.text].into_iter().chain(self.user());
        let mut id = *KeyId::in_any_scope(&self.text).start();
        id.0[8..].copy_from_slice(&hash("scoped key", scope)[..8]);
        id
    }

    /// The key without its quotes.
    pub fn bare(&self) -> Self {
        Self { text: unquote(&self.text).into(), ..self.clone() }
    }

    /// The same for a key's text alone.
    pub fn bare_text(text: &[u8]) -> Vec<u8> {
        unquote(text)
    }

    pub(crate) fn without_user(&self) -> Self {
        Self { user: None, naming: Bytes::new(), issuer: Bytes::new(), ..self.clone() }
    }

    pub(crate) fn spelt(&self, text: &[u8]) -> Self {
        Self { text: Bytes::copy_from_slice(text), ..self.clone() }
    }
}

/// A verified user.
#[derive(Clone, Copy)]
pub(crate) struct User<'a> {
    pub(crate) claim: &'a [u8],
    pub(crate) name: &'a [u8],
    pub(crate) issuer: &'a [u8],
}

/// Takes off quotes, with any parameters after them, for as long as there are any.
fn unquote(text: &[u8]) -> Vec<u8> {
    let once = |text: &[u8]| {
        let (mut bytes, mut bare) = (text.strip_prefix(b"\"")?.iter(), Vec::new());
        loop {
            match bytes.next()? {
                b'"' => return matches!(bytes.next(), None | Some(b';')).then_some(bare),
                b'\\' => bare.push(*bytes.next().filter(|byte| b"\"\\".contains(byte))?),
                &byte => bare.push(byte),
            }
        }
    };
    std::iter::successors(Some(text.to_vec()), |text| once(text)).last().unwrap_or_default()
}

/// A key that the ledger does not take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// It is empty, or belongs to no user and is under [`Key::MIN_BYTES`].
    #[error("the idempotency key is under {} bytes; use a random UUID", Key::MIN_BYTES)]
    TooShort,
    /// It is over [`Key::MAX_BYTES`].
    #[error("the idempotency key is over {} bytes; use a random UUID", Key::MAX_BYTES)]
    TooLong,
    /// Its host or user is over [`Key::MAX_BYTES`].
    #[error("the host or the user ID is over {} bytes", Key::MAX_BYTES)]
    ScopeTooLong,
}

/// A record's address. The first half hashes the key's text alone, so that a phone can tell its slot, and an operator
/// can find it without knowing its scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyId(pub(crate) [u8; 16]);

impl KeyId {
    /// What an expired row of format 1 leaves in place of this address, if its record has a user. 0.3.0 copied a user's
    /// row to the key's address without one, and nothing else tells that copy from a payment that had no user.
    pub(crate) fn of_old_user(mut self) -> Self {
        self.0[15] ^= 1;
        self
    }

    pub(crate) const ALL: RangeInclusive<Self> = Self([0; 16])..=Self([0xff; 16]);
    pub(crate) const HOSTS: RangeInclusive<Self> = Self([0; 16])..=Self((u64::MAX as u128).to_be_bytes());

    /// The addresses of one text in every scope.
    pub(crate) fn in_any_scope(text: &[u8]) -> RangeInclusive<Self> {
        let first = u128::from_be_bytes(*hash("key", [text]).first_chunk().expect("32 bytes")) >> 64 << 64;
        Self(first.to_be_bytes())..=Self((first | u128::from(u64::MAX)).to_be_bytes())
    }

    /// Where a store notes that `host` has had a key. It is among [`HOSTS`](Self::HOSTS).
    pub(crate) fn of_host(host: &str) -> Self {
        let mut id = [0; 16];
        id[8..].copy_from_slice(&hash("host", [host.as_bytes()])[..8]);
        Self(id)
    }

    /// Where it is noted for good that an operator knew of a loss at `shard` at that `time`. The charter has no room
    /// for this that 0.4.0 would keep.
    pub(crate) fn of_known_loss(shard: usize, time: i64) -> Self {
        Self(((shard as u128 + 1) << 64 | u128::from(time.cast_unsigned())).to_be_bytes())
    }

    /// The address in `range` that ends as this one does. `range` is of one first half.
    pub(crate) fn moved_to(mut self, range: &RangeInclusive<Self>) -> Self {
        self.0[..8].copy_from_slice(&range.start().0[..8]);
        self
    }

    /// The addresses of this one's text in every scope.
    pub(crate) fn in_every_scope(self) -> RangeInclusive<Self> {
        let range = self..=self;
        KeyId::ALL.start().moved_to(&range)..=KeyId::ALL.end().moved_to(&range)
    }

    /// Where the handle with this address's text and that `secret` has its pin. It is in the same slot.
    pub(crate) fn of_pin(self, secret: &[u8]) -> Self {
        let mut pin = Self(*hash("pin", [&self.0[..8], secret]).first_chunk().expect("32 bytes"));
        pin.0[..2].copy_from_slice(&self.0[..2]);
        pin
    }

    /// Where 0.5.0 noted under which users that handle had come. Each note's address ends as that user's does.
    pub(crate) fn of_notes(self, secret: &[u8]) -> RangeInclusive<Self> {
        let mut first = Self([0; 16]);
        first.0[..8].copy_from_slice(&hash("handle", [&self.0[..8], secret])[..8]);
        first.0[..2].copy_from_slice(&self.0[..2]);
        first.in_every_scope()
    }

    pub(crate) fn next(self) -> Option<Self> {
        Some(Self(u128::from_be_bytes(self.0).checked_add(1)?.to_be_bytes()))
    }
}
