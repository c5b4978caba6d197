//! The fencing token of a claim.

use serde::{Deserialize, Serialize};

/// Names one holding of a claim. A write that shows another token does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Token(#[serde(with = "postcard::fixint::be")] pub(crate) i64);

impl Token {
    /// The bits by which a store, which reads no record, knows a claim's row that repeats another.
    pub(crate) const MASK: i64 = 0xff_ffff;
    pub(crate) const REPEATS: i64 = 0xc0_91e5;

    pub(crate) fn repeating() -> Self {
        Self(Self::random().0 & !Self::MASK | Self::REPEATS)
    }

    pub(crate) fn random() -> Self {
        Self(rand::random())
    }
}
