//! Idempotency keys, and the addresses of their records.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Payment;
use crate::hash::hash;

/// An idempotency key within its scope: a host and, on routes that name one, a verified user.
///
/// A key in quotes, as a structured field's string (RFC 9651 section 3.3.3), is the same key as the bare one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    host: String,
    user: Option<Bytes>,
    text: Bytes,
    #[serde(skip)]
    former_user: Option<Bytes>,
    #[serde(skip)]
    naming: Option<Bytes>,
    #[serde(skip)]
    issuer: Bytes,
    #[serde(skip)]
    path: Bytes,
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
        let (user, text) = (user.map(Bytes::copy_from_slice), Bytes::copy_from_slice(key));
        Ok(Self {
            host: host.to_ascii_lowercase(),
            user,
            text,
            former_user: None,
            naming: None,
            issuer: Bytes::new(),
            path: Bytes::new(),
        })
    }

    /// Says that earlier releases knew the key's user by another name. Their records are under that, and their edges
    /// look there.
    #[must_use]
    pub fn formerly_of(self, user: &[u8]) -> Self {
        Self { former_user: Some(Bytes::copy_from_slice(user)), ..self }
    }

    /// Says what names the key's user, such as a claim of a token. A retry then finds its payment even if it comes
    /// under another naming, or with no user. Two users of one naming never find each other's.
    #[must_use]
    pub fn named_by(self, naming: &str) -> Self {
        Self { naming: Some(Bytes::copy_from_slice(naming.as_bytes())), ..self }
    }

    /// Says who gave the key's user its name. Another issuer's user of that name may be somebody else, and is not taken
    /// for this one without a proof.
    #[must_use]
    pub fn issued_by(self, issuer: &[u8]) -> Self {
        Self { issuer: Bytes::copy_from_slice(issuer), ..self }
    }

    pub(crate) fn issuer(&self) -> &[u8] {
        &self.issuer
    }

    /// Says at which canonical path the key is used. A row of another scope is then its payment only if it has that too.
    #[must_use]
    pub fn at_path(self, path: &[u8]) -> Self {
        Self { path: Bytes::copy_from_slice(path), ..self }
    }

    pub(crate) fn path(&self) -> &[u8] {
        &self.path
    }

    /// The key's naming and its user, if it has both.
    pub(crate) fn named_user(&self) -> Option<[&[u8]; 2]> {
        Some([self.naming.as_deref()?, self.user()?])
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

    /// The key without its quotes.
    pub fn bare(&self) -> Self {
        Self { text: unquote(&self.text).into(), ..self.clone() }
    }

    /// The same for a key's text alone.
    pub fn bare_text(text: &[u8]) -> Vec<u8> {
        unquote(text)
    }

    /// The bare key, and then the others under which 0.1.0, which took a key as it came, may have put it.
    pub(crate) fn spellings(&self) -> impl Iterator<Item = Self> {
        spellings(&self.text).into_iter().map(|text| Self { text: text.into(), ..self.clone() })
    }

    /// The same key on a route that names no user, if this one has a [named](Self::named_by) user.
    pub(crate) fn without_user(&self) -> Option<Self> {
        self.named_user().map(|_| Self { user: None, ..self.clone() })
    }

    /// The key with `other`'s text.
    pub(crate) fn spelt_as(&self, other: &Self) -> Self {
        Self { text: other.text.clone(), ..self.clone() }
    }

    /// The same key as `user`'s.
    pub(crate) fn of_user(&self, user: &[u8]) -> Self {
        Self { user: Some(Bytes::copy_from_slice(user)), ..self.clone() }
    }

    /// Where it is noted that `payment` was redirected under this key, or with none that some request was. Notes are in
    /// the key's slot, but apart from its records. A retry has the same meaning or the same bytes, so there is one for
    /// each. 0.2.0 reads and writes the first too, or else one for an earlier meaning.
    pub(crate) fn note_ids(&self, payment: Option<&Payment>) -> impl Iterator<Item = KeyId> + use<> {
        let (id, earlier) = (self.id(), payment.map(|it| it.earlier_meanings.clone()).unwrap_or_default());
        let [meaning, digest] = [payment.map(|it| it.meaning), payment.map(|it| it.digest)];
        [meaning]
            .into_iter()
            .chain((digest != meaning).then_some(digest))
            .chain(earlier.into_iter().map(Some))
            .map(move |request| id.note(request))
    }

    pub(crate) fn of_former_user(&self) -> Option<Self> {
        self.former_user.as_ref().map(|user| self.of_user(user))
    }
}

pub(crate) fn spellings(text: &[u8]) -> Vec<Vec<u8>> {
    let bare = unquote(text);
    let escaped = bare.iter().flat_map(|byte| b"\\".iter().filter(|_| b"\"\\".contains(byte)).chain([byte]));
    let quoted = b"\"".iter().chain(escaped).chain(b"\"").copied().collect();
    let mut spellings = vec![bare, quoted];
    if !spellings.iter().any(|spelling| spelling == text) {
        spellings.push(text.into());
    }
    spellings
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

/// A record's address. The first half hashes the key's text alone, so that an operator can find a key
/// without knowing its scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyId(pub(crate) [u8; 16]);

impl KeyId {
    pub(crate) const ALL: RangeInclusive<Self> = Self([0; 16])..=Self([0xff; 16]);

    fn note(mut self, request: Option<[u8; 32]>) -> Self {
        let scoped = hash("redirect", [&self.0[..]].into_iter().chain(request.as_ref().map(|it| &it[..])));
        self.0[7] ^= 1;
        self.0[8..].copy_from_slice(&scoped[..8]);
        self
    }

    pub(crate) fn in_any_scope(text: &[u8]) -> RangeInclusive<Self> {
        Self(*hash("key", [text]).first_chunk().expect("32 bytes")).alike()
    }

    /// The addresses with the same first half: the records of one text in every scope, or else its notes.
    pub(crate) fn alike(self) -> RangeInclusive<Self> {
        let (mut first, mut last) = Self::ALL.into_inner();
        first.0[..8].copy_from_slice(&self.0[..8]);
        last.0[..8].copy_from_slice(&self.0[..8]);
        first..=last
    }
}
