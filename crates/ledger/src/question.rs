//! The names by which a backend knows a payment and an attempt, and what its answer about them means. It has no I/O.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::hash::hash;
use crate::key::KeyId;
use crate::safeguard::Safeguard;
use crate::token::Token;

/// A key's address, which is the same for every attempt at it. It is shown as 32 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PaymentId(u128);

/// Names one claim. It comes from the claim's random token, so no restore of a ledger repeats it. It is shown as 32
/// hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(u128);

/// Which attempt a backend is asked about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    key: Key,
    token: Token,
}

/// A field by which a backend speaks of an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mark {
    /// It was not sent, or is empty.
    #[default]
    Absent,
    /// It names this attempt.
    Of(AttemptId),
    /// It names none, or several.
    Garbled,
}

/// The two fields of one answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    /// The attempt that made this response.
    pub result: Mark,
    /// The attempt that will never run.
    pub void: Mark,
}

/// What an answer to a [`Question`] comes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// The payment ran, and the answer is its response.
    Ran(Author),
    /// The attempt has not run, and never will.
    Void,
    /// It settles nothing.
    Nothing,
}

/// Which attempt made a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// The one that was asked about.
    This,
    /// One that the ledger has lost, and that may have been another caller's.
    Another,
}

impl PaymentId {
    pub(crate) fn new(address: KeyId) -> Self {
        Self(u128::from_be_bytes(address.0))
    }
}

/// A database may give it with the hyphens of a UUID.
impl FromStr for AttemptId {
    type Err = uuid::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(uuid::Uuid::try_parse(text)?.as_u128()))
    }
}

impl AttemptId {
    /// A token alone has 64 bits, of which a day's payments would draw some twice.
    pub(crate) fn new(address: KeyId, token: Token) -> Self {
        let token = if Safeguard::RandomAttempt.holds() { token } else { Token(0) };
        let digest = hash("attempt", [&address.0[..], &token.0.to_be_bytes()]);
        Self(u128::from_be_bytes(*digest.first_chunk().expect("32 bytes")))
    }

    /// Which attempt `mark` speaks of, if any.
    pub fn author(self, mark: Mark) -> Option<Author> {
        match mark {
            Mark::Of(attempt) if attempt == self => Some(Author::This),
            Mark::Of(_) => Some(Author::Another),
            Mark::Garbled if !Safeguard::NamedResult.holds() => Some(Author::Another),
            Mark::Absent | Mark::Garbled => None,
        }
    }

    /// A result is evidence, so it outranks a void in the same answer. One that is garbled may be a result too.
    pub fn judge(self, marks: Marks) -> Word {
        if let Some(author) = self.author(marks.result) {
            return Word::Ran(author);
        }
        let is_void = marks.void == Mark::Of(self) || !Safeguard::NamedVoid.holds();
        if is_void && marks.result == Mark::Absent { Word::Void } else { Word::Nothing }
    }
}

impl Mark {
    /// Reads a field from all of its lines.
    pub fn parse<'a>(lines: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let parse = |line: &[u8]| match uuid::Uuid::try_parse_ascii(line) {
            Ok(name) if !name.is_nil() => Self::Of(AttemptId(name.as_u128())),
            _ if line.is_empty() => Self::Absent,
            _ => Self::Garbled,
        };
        lines.into_iter().map(parse).fold(Self::Absent, Self::and)
    }

    /// What two lines of one field say together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Absent, mark) | (mark, Self::Absent) => mark,
            _ if self == other => self,
            _ => Self::Garbled,
        }
    }
}

impl Question {
    /// `key` is in its host's scope.
    pub(crate) fn new(key: Key, token: Token) -> Self {
        Self { key, token }
    }

    /// For a caller's `key`, whose user is part of its `address` only on some hosts.
    pub(crate) fn at(address: KeyId, key: &Key, token: Token) -> Self {
        let key = if key.bare().id() == address { key.clone() } else { key.without_user() };
        debug_assert_eq!(key.bare().id(), address);
        Self { key, token }
    }

    /// The key as the attempt wrote it. It has a user only on a host whose keys belong to users.
    pub fn key(&self) -> &Key {
        &self.key
    }

    /// The backend's name for the payment.
    pub fn payment(&self) -> PaymentId {
        PaymentId::new(self.address())
    }

    /// The backend's name for the attempt.
    pub fn attempt(&self) -> AttemptId {
        AttemptId::new(self.address(), self.token)
    }

    pub(crate) fn address(&self) -> KeyId {
        self.key.bare().id()
    }

    pub(crate) fn token(&self) -> Token {
        self.token
    }
}

macro_rules! shown_in_hex {
    ($($name:ident),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:032x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}

shown_in_hex!(PaymentId, AttemptId);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_void_that_names_the_attempt_and_comes_alone_frees_it() {
        let attempt = AttemptId::new(KeyId([1; 16]), Token(7));
        let own = attempt.to_string();
        let other = AttemptId::new(KeyId([1; 16]), Token(8)).to_string();
        let judge = |result: Option<&str>, void: Option<&str>| {
            attempt.judge(Marks {
                result: Mark::parse(result.map(str::as_bytes)),
                void: Mark::parse(void.map(str::as_bytes)),
            })
        };
        assert_eq!(judge(None, Some(&own)), Word::Void);
        assert_eq!(judge(None, Some(&other)), Word::Nothing);
        assert_eq!(judge(None, None), Word::Nothing);
        assert_eq!(judge(Some(""), Some("")), Word::Nothing);
        assert_eq!(judge(Some(&own), Some(&own)), Word::Ran(Author::This));
        assert_eq!(judge(Some(&other), Some(&own)), Word::Ran(Author::Another));
        for stray in ["undefined", "None", "true", &own[1..], &"0".repeat(32), &format!("{own}, {other}")] {
            assert_eq!(judge(Some(stray), Some(&own)), Word::Nothing, "{stray}");
            assert_eq!(judge(Some(stray), None), Word::Nothing, "{stray}");
        }
        let from_a_column = uuid::Uuid::try_parse(&own).unwrap().to_string().to_uppercase();
        assert_eq!(judge(Some(&from_a_column), None), Word::Ran(Author::This));
        assert_eq!(Mark::parse([own.as_bytes(), other.as_bytes()]), Mark::Garbled);
    }
}
