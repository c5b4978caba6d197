//! A request's body that the edge has all of.

use bytes::Bytes;
use http::HeaderMap;
use larkwire_runtime::Body;

use crate::spool::Spooled;

/// It has a length, waits for no client, and can be sent any number of times.
#[derive(Clone, Default)]
pub(crate) struct Whole {
    pub(crate) bytes: Spooled,
    /// Cleaned, and not empty.
    pub(crate) trailers: Option<Box<HeaderMap>>,
}

impl Whole {
    pub(crate) fn len(&self) -> u64 {
        self.bytes.len()
    }

    pub(crate) fn open(&self) -> Body {
        self.bytes.clone().into_body(self.trailers.as_deref().cloned())
    }
}

impl From<Bytes> for Whole {
    fn from(bytes: Bytes) -> Self {
        Self { bytes: bytes.into(), trailers: None }
    }
}
