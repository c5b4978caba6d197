//! The error for what an app passes in, before any request is made.

/// A setting or a stored handle that cannot be used.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum InvalidInput {
    /// It is malformed.
    #[error("{reason}")]
    Malformed {
        /// What is wrong with it.
        reason: String,
    },
}

impl InvalidInput {
    pub(crate) fn new(reason: impl ToString) -> Self {
        Self::Malformed { reason: reason.to_string() }
    }
}
