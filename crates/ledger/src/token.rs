//! The fencing token of a claim.

use serde::{Deserialize, Serialize};

use crate::random;

/// Names one holding of a claim. A write that shows another token does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Token(#[serde(with = "postcard::fixint::be")] pub(crate) i64);

impl Token {
    pub(crate) fn random() -> Self {
        Self(random::number().cast_signed())
    }
}
