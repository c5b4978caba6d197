//! What a client tells an edge about where a key came from.

use http::{HeaderMap, HeaderValue};

use super::DRAWN;

/// Says whether the client drew the key at random. With the first two, no attempt under it can have run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drawn {
    /// The app has stored it, so it has to wait for its shard.
    Fixed,
    /// The client would sooner draw another than wait for a slow shard.
    Steerable,
    /// It is no older than its stamp, but an earlier attempt may have run.
    Earlier,
    /// The app chose it, so it may be older than its stamp. A ledger that may have lost keys refuses it.
    No,
}

impl Drawn {
    /// Reads the [`DRAWN`] header, if it is there and known.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(DRAWN)?;
        [Self::Fixed, Self::Steerable, Self::Earlier, Self::No]
            .into_iter()
            .find(|drawn| value == drawn.as_str())
    }

    fn as_str(self) -> &'static str {
        match self {
            Self::Fixed => "fixed",
            Self::Steerable => "steerable",
            Self::Earlier => "earlier",
            Self::No => "no",
        }
    }
}

impl From<Drawn> for HeaderValue {
    fn from(drawn: Drawn) -> Self {
        Self::from_static(drawn.as_str())
    }
}
