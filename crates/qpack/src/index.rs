//! Numbers that look alike and must not be mixed up (RFC 9204 sections 3.2.4 to 3.2.6).

use serde::{Deserialize, Serialize};

/// A QUIC stream ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// An entry's absolute index: the number of inserts that came before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Absolute(pub u64);

/// A number of inserts: an Insert Count, a Required Insert Count, a Known Received Count or a Base.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct InsertCount(pub(crate) u64);

/// An index counted back from an [`InsertCount`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Relative(pub(crate) u64);

/// An index counted forward from a Base.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PostBase(pub(crate) u64);

impl Absolute {
    /// The smallest count that includes this entry.
    pub(crate) fn required(self) -> InsertCount {
        InsertCount(self.0 + 1)
    }
}

impl InsertCount {
    pub(crate) const ZERO: Self = Self(0);

    pub(crate) fn includes(self, index: Absolute) -> bool {
        index.0 < self.0
    }

    /// How this count names `index`, or how a Base does if it does not include it.
    pub(crate) fn locate(self, index: Absolute) -> Result<Relative, PostBase> {
        if self.includes(index) {
            Ok(Relative(self.0 - 1 - index.0))
        } else {
            Err(PostBase(index.0 - self.0))
        }
    }

    pub(crate) fn before(self, index: Relative) -> Option<Absolute> {
        self.0.checked_sub(index.0)?.checked_sub(1).map(Absolute)
    }

    pub(crate) fn after(self, index: PostBase) -> Option<Absolute> {
        self.0.checked_add(index.0).map(Absolute)
    }
}
