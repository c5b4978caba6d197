//! The digest that tells a retry from another request under the same key.

use std::fmt;

use crate::Handler;
use crate::hash::hash;

/// What a key is used for. Most headers are no part of it, since tokens and trace IDs change between tries.
#[derive(Clone)]
pub struct Payment {
    pub(crate) digest: [u8; 32],
    /// The same for every way of writing the request.
    pub(crate) meaning: [u8; 32],
    /// Of the headers that say what the request does, if it has any.
    pub(crate) operation: Option<[u8; 32]>,
    /// The method and path, for operators. The query is left out, as it may hold credentials.
    pub(crate) summary: String,
    pub(crate) settle_route: Option<Handler>,
}

impl Payment {
    const SUMMARY_CHARS: usize = 200;

    /// Hashes a whole request.
    pub fn new(method: &str, path_and_query: &str, body: &[u8]) -> Self {
        let path = path_and_query.split_once('?').map_or(path_and_query, |(path, _)| path);
        let digest = hash("payment", [method.as_bytes(), path_and_query.as_bytes(), body]);
        Self {
            digest,
            meaning: digest,
            operation: None,
            settle_route: None,
            summary: method.chars().chain([' ']).chain(path.chars()).take(Self::SUMMARY_CHARS).collect(),
        }
    }

    /// Makes this the same payment as any other whose request has this canonical form.
    #[must_use]
    pub fn meaning<'a>(self, canonical: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self { meaning: hash("meaning", canonical), ..self }
    }

    /// States that the backends of this `handler` are to keep a row for each attempt, and can be asked about it. Such
    /// a claim is never taken over. The ledger must be one that [can settle](crate::Ledger::can_settle).
    #[must_use]
    pub fn settled_through(self, handler: impl Into<Handler>) -> Self {
        Self { settle_route: Some(handler.into()), ..self }
    }

    /// Adds the names and values of the headers that say what the request does, such as a method override.
    #[must_use]
    pub fn operation<'a>(self, headers: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Self {
        let parts: Vec<_> = headers.into_iter().flat_map(|(name, value)| [name.as_bytes(), value]).collect();
        Self { operation: (!parts.is_empty()).then(|| hash("operation", parts)), ..self }
    }
}

impl fmt::Debug for Payment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Payment").field(&self.summary).finish()
    }
}
