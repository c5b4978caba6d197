//! What a client can ask an edge without running anything.

use http::{HeaderMap, HeaderValue, Method};

use super::QUERY;

/// A question that the edge answers itself. It is sent with [`Query::METHOD`] and no body, so that it
/// is harmless to a server that does not know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Asks for a stamp, at any path. An edge answers 204 with [`STAMP`](super::STAMP), or
    /// [`Verdict::Unavailable`](super::Verdict::Unavailable) if it has never reached its ledger. Any other answer is from a server that keeps no ledger.
    Stamp,
    /// Asks what became of a payment without running it. It goes to the payment's URL with the
    /// payment's handle. The answer always has a [`Verdict`](super::Verdict).
    Status,
    /// Asks for bytes that mean nothing, at any path, to measure a link.
    Padding,
}

impl Query {
    /// The method of every query.
    pub const METHOD: Method = Method::OPTIONS;

    /// Reads the [`QUERY`] header, if it is there and known.
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(QUERY)?;
        [Self::Stamp, Self::Status, Self::Padding].into_iter().find(|query| value == query.as_str())
    }

    /// The value of the [`QUERY`] header.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Stamp => "stamp",
            Self::Status => "status",
            Self::Padding => "padding",
        }
    }
}

impl From<Query> for HeaderValue {
    fn from(query: Query) -> Self {
        Self::from_static(query.as_str())
    }
}
