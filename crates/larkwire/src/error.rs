//! Why a request failed, and whether it may have run.

use std::error::Error as StdError;
use std::fmt;
use std::sync::Arc;

use crate::payment::Handle;

/// Any error that can cross threads.
pub type BoxError = Box<dyn StdError + Send + Sync>;

/// A request, a body or a connection that failed.
///
/// [`outcome`](Self::outcome) says whether trying again is safe, and [`kind`](Self::kind) what went wrong.
#[derive(Clone, Debug)]
pub struct Error {
    outcome: Outcome,
    kind: ErrorKind,
    cause: Arc<dyn StdError + Send + Sync>,
    handle: Option<Arc<Handle>>,
}

/// What became of a request that got no complete response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// It provably never ran, so it can be sent again.
    NotProcessed,
    /// It may have run.
    OutcomeUnknown,
}

/// The broad cause of an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum ErrorKind {
    /// No connection could be made.
    Connect,
    /// The TLS handshake failed, most often over the server's certificate.
    Tls,
    /// The caller's message cannot be sent as it is.
    InvalidRequest,
    /// The server turned the request away, as it does when it is overloaded or draining.
    Rejected,
    /// The response head missed its deadline, or a body stalled.
    Timeout,
    /// The peer stopped answering.
    Silent,
    /// The connection was closed or reset.
    ConnectionLost,
    /// The peer abandoned this one request.
    Reset,
    /// The peer broke the rules of HTTP/3.
    Protocol,
    /// The source of a body failed.
    Body,
    /// A header list or a body is over its limit.
    TooLarge,
}

impl Error {
    /// An error of `kind`, explained by `cause`.
    pub fn new(outcome: Outcome, kind: ErrorKind, cause: impl Into<BoxError>) -> Self {
        Self { outcome, kind, cause: cause.into().into(), handle: None }
    }

    /// Whether the request may have run.
    pub fn outcome(&self) -> Outcome {
        self.outcome
    }

    /// What went wrong.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    /// The error behind this one, which [`Display`](fmt::Display) already includes.
    pub fn cause(&self) -> &(dyn StdError + Send + Sync + 'static) {
        &*self.cause
    }

    /// For a keyed request, what resumes it or asks for its status without running it twice.
    pub fn handle(&self) -> Option<&Handle> {
        self.handle.as_deref()
    }

    /// The same error with another outcome.
    #[must_use]
    pub fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome, ..self }
    }

    /// The same error, carrying the handle of its request.
    #[must_use]
    pub fn with_handle(self, handle: Handle) -> Self {
        Self { handle: Some(Arc::new(handle)), ..self }
    }

    /// Wraps the failure of a body's source, unless it is already one of ours.
    pub(crate) fn from_body(cause: impl Into<BoxError>) -> Self {
        match cause.into().downcast::<Self>() {
            Ok(error) => *error,
            Err(cause) => Self::new(Outcome::OutcomeUnknown, ErrorKind::Body, cause),
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.outcome, self.cause)
    }
}

impl StdError for Error {
    fn source(&self) -> Option<&(dyn StdError + 'static)> {
        self.cause.source()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NotProcessed => "not processed",
            Self::OutcomeUnknown => "outcome unknown",
        })
    }
}
