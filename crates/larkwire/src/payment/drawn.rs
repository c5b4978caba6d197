//! What a client tells an edge about a key that it drew itself.

use http::{HeaderMap, HeaderValue};

use super::DRAWN;

/// Says that the client drew the key at random, and that no attempt under it can have run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drawn {
    /// The app has stored it, so it has to wait for its shard.
    Fixed,
    /// The client would sooner draw another than wait for a slow shard.
    Steerable,
}

impl Drawn {
    /// Reads the [`DRAWN`] header, if it is there and known.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(DRAWN)?;
        [Self::Fixed, Self::Steerable].into_iter().find(|drawn| value == drawn.as_str())
    }

    fn as_str(self) -> &'static str {
        match self {
            Self::Fixed => "fixed",
            Self::Steerable => "steerable",
        }
    }
}

impl From<Drawn> for HeaderValue {
    fn from(drawn: Drawn) -> Self {
        Self::from_static(drawn.as_str())
    }
}
