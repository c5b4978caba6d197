//! Field lines, and how carefully each must be compressed.

use bytes::Bytes;

/// One line of a header list. Lists are ordered, may repeat a name, and hold any bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Field {
    /// The name, exactly as it is sent.
    pub name: Bytes,
    /// The value, exactly as it is sent.
    pub value: Bytes,
    /// How carefully the value is compressed.
    pub sensitivity: Sensitivity,
}

/// What the size of a block may reveal about a value (RFC 9204 section 7.1).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Sensitivity {
    /// No special care, unless the name is that of a credential (`authorization`, `cookie`,
    /// `x-api-key` and the like), which the encoder always treats as [`Sensitive`](Self::Sensitive).
    #[default]
    Normal,
    /// Matched whole or not at all, and kept out of the table if it is short enough to guess.
    /// The mark does not travel: the peer decodes the field as [`Normal`](Self::Normal).
    Sensitive,
    /// Always a literal, with the bit that asks the same of every later hop.
    NeverIndex,
}

impl Field {
    /// A field of [`Sensitivity::Normal`].
    pub fn new(name: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self { name: name.into(), value: value.into(), sensitivity: Sensitivity::Normal }
    }

    /// The same field with another sensitivity.
    #[must_use]
    pub fn with_sensitivity(self, sensitivity: Sensitivity) -> Self {
        Self { sensitivity, ..self }
    }

    /// What the field counts for in a table (RFC 9204 section 3.2.1) and in a header list
    /// (RFC 9114 section 4.2.2).
    pub fn size(&self) -> usize {
        self.name.len() + self.value.len() + ENTRY_OVERHEAD
    }

    /// Whether the value may be compared with the dynamic table. `credential` is
    /// [`is_credential`] of the name, which callers remember.
    pub(crate) fn is_indexable(&self, credential: bool) -> bool {
        self.sensitivity.allows_indexing(self.value.len(), || credential)
    }
}

impl Sensitivity {
    /// Whether a field with this mark may use a table. It is the one rule for QPACK and HPACK.
    pub fn may_index(self, name: &[u8], value: &[u8]) -> bool {
        self.allows_indexing(value.len(), || is_credential(name))
    }

    #[inline]
    fn allows_indexing(self, value_bytes: usize, is_credential: impl FnOnce() -> bool) -> bool {
        match self {
            Self::NeverIndex => false,
            Self::Sensitive => value_bytes >= UNGUESSABLE_BYTES,
            Self::Normal => value_bytes >= UNGUESSABLE_BYTES || !is_credential(),
        }
    }
}

/// Credentials stay out of logs.
impl std::fmt::Debug for Field {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}: ", self.name.escape_ascii())?;
        if self.sensitivity == Sensitivity::Normal && !is_credential(&self.name) {
            write!(f, "{}", self.value.escape_ascii())
        } else {
            write!(f, "<{} bytes, {:?}>", self.value.len(), self.sensitivity.max(Sensitivity::Sensitive))
        }
    }
}

/// `a == b`, without a call to `memcmp` for the short texts that most names and values are.
#[inline]
pub(crate) fn same(a: &[u8], b: &[u8]) -> bool {
    fn ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        a.first_chunk::<N>() == b.first_chunk() && a.last_chunk::<N>() == b.last_chunk()
    }
    a.len() == b.len()
        && match a.len() {
            0..4 => a.iter().zip(b).all(|(a, b)| a == b),
            4..8 => ends::<4>(a, b),
            8..16 => ends::<8>(a, b),
            16..=32 => ends::<16>(a, b),
            _ => a == b,
        }
}

pub(crate) const ENTRY_OVERHEAD: usize = 32;

/// A sensitive value shorter than this could be found by trying whole values.
const UNGUESSABLE_BYTES: usize = 20;

/// Whether a word of `name` ends like one that conventionally names a secret.
pub(crate) fn is_credential(name: &[u8]) -> bool {
    const ENDINGS: [&str; 17] = [
        "auth",
        "authentication",
        "authorization",
        "cookie",
        "credential",
        "credentials",
        "csrf",
        "jwt",
        "key",
        "otp",
        "passcode",
        "password",
        "secret",
        "session",
        "signature",
        "token",
        "xsrf",
    ];
    name.split(|byte| !byte.is_ascii_alphabetic()).any(|word| {
        word.eq_ignore_ascii_case(b"pin")
            || ENDINGS.iter().any(|ending| {
                let start = word.len().checked_sub(ending.len());
                start.is_some_and(|start| word[start..].eq_ignore_ascii_case(ending.as_bytes()))
            })
    })
}
