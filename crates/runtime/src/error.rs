//! Why a request failed, and whether it may have run.

use std::error::Error as StdError;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use larkwire_h3::quic;
use larkwire_h3::{Cause, ConnectionError, Failure, SendError};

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
    status: Option<StatusCode>,
    refusal: Option<Refusal>,
}

/// It may hold a cookie, so it stays out of logs.
#[derive(Clone)]
struct Refusal(Arc<(HeaderMap, Bytes)>);

impl fmt::Debug for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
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
    /// The server turned the request or the connection away, as it does when it is overloaded or draining.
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
    /// A newer request of the same name has taken its place.
    Replaced,
}

impl Error {
    /// An error of `kind`, explained by `cause`.
    pub fn new(outcome: Outcome, kind: ErrorKind, cause: impl Into<BoxError>) -> Self {
        Self { outcome, kind, cause: cause.into().into(), handle: None, status: None, refusal: None }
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

    /// The status with which the last attempt was refused, such as 401 for a payment that needs a fresh token.
    /// If the deadline has cut that attempt short, it is the status of the one before.
    pub fn status(&self) -> Option<StatusCode> {
        self.status
    }

    /// The headers and body of that refusal, if it had an edge's verdict or a wait for a download. A body that is late or over 1 KiB is left empty.
    pub fn refusal(&self) -> Option<&(HeaderMap, Bytes)> {
        self.refusal.as_ref().map(|refusal| &*refusal.0)
    }

    #[doc(hidden)]
    pub fn with_refusal(self, headers: HeaderMap, body: Bytes) -> Self {
        Self { refusal: Some(Refusal(Arc::new((headers, body)))), ..self }
    }

    #[doc(hidden)]
    pub fn with_status(self, status: StatusCode) -> Self {
        Self { status: Some(status), ..self }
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
    #[doc(hidden)]
    pub fn from_body(cause: impl Into<BoxError>) -> Self {
        match cause.into().downcast::<Self>() {
            Ok(error) => *error,
            Err(cause) => Self::new(Outcome::OutcomeUnknown, ErrorKind::Body, cause),
        }
    }

    /// For a message whose head has been sent. The outcome and handle of its source are another request's.
    #[doc(hidden)]
    pub fn from_source(cause: impl Into<BoxError>) -> Self {
        Self {
            outcome: Outcome::OutcomeUnknown,
            handle: None,
            status: None,
            refusal: None,
            ..Self::from_body(cause)
        }
    }

    /// A message that HTTP/3 allows and the `http` crate cannot hold.
    #[doc(hidden)]
    pub fn unrepresentable(cause: http::Error) -> Self {
        Self::new(Outcome::OutcomeUnknown, ErrorKind::Protocol, cause)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let outcome = if failure.not_processed() { Outcome::NotProcessed } else { Outcome::OutcomeUnknown };
        let kind = match &failure.cause {
            Cause::Connection(error) => ErrorKind::of(error),
            Cause::HeadTimeout | Cause::BodyStalled => ErrorKind::Timeout,
            Cause::Malformed(_) => ErrorKind::Protocol,
            Cause::HeadersTooLarge(_) => ErrorKind::TooLarge,
            _ if failure.not_processed() => ErrorKind::Rejected,
            _ => ErrorKind::Reset,
        };
        Self::new(outcome, kind, failure)
    }
}

/// For a request that was never sent, because its connection had ended.
impl From<ConnectionError> for Error {
    fn from(error: ConnectionError) -> Self {
        Self::new(Outcome::NotProcessed, ErrorKind::of(&error), error)
    }
}

impl From<SendError> for Error {
    fn from(error: SendError) -> Self {
        let kind = match error {
            SendError::Blocked => ErrorKind::Timeout,
            SendError::GoingAway => ErrorKind::Rejected,
            SendError::Closed => ErrorKind::ConnectionLost,
            SendError::Malformed(_) => ErrorKind::InvalidRequest,
            SendError::TooLarge => ErrorKind::TooLarge,
        };
        Self::new(Outcome::NotProcessed, kind, error)
    }
}

impl ErrorKind {
    fn of(error: &ConnectionError) -> Self {
        use quic::ConnectionError::{ConnectionClosed, TimedOut, TransportError};
        match error {
            ConnectionError::HandshakeTimeout => Self::Connect,
            ConnectionError::Silent | ConnectionError::Transport(TimedOut) => Self::Silent,
            ConnectionError::Violation { .. } => Self::Protocol,
            ConnectionError::Transport(TransportError(error)) if error.code.is_tls_alert() => Self::Tls,
            ConnectionError::Transport(ConnectionClosed(close)) if close.error_code.is_tls_alert() => {
                Self::Tls
            }
            ConnectionError::Transport(ConnectionClosed(close))
                if close.error_code == quic::TransportErrorCode::CONNECTION_REFUSED =>
            {
                Self::Rejected
            }
            _ => Self::ConnectionLost,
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
