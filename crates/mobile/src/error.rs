//! Failures, as types that an app can match on.

use std::sync::Arc;

use http::StatusCode;
use http::header::RETRY_AFTER;
use larkwire::client::{ProxyRefused, UnsendableFile};
use larkwire::payment::Verdict;
use larkwire::{ErrorKind, Outcome};

use crate::Handle;

/// How a request ended without a complete response.
#[derive(Clone, Debug, thiserror::Error, uniffi::Error)]
pub enum RequestError {
    /// It provably never ran, so it can be sent again.
    #[error("not processed: {reason}")]
    NotProcessed {
        /// What went wrong, for the app.
        kind: Cause,
        /// What went wrong, for a log.
        reason: String,
    },
    /// It may have run. Send a payment again only with its handle.
    #[error("outcome unknown: {reason}")]
    OutcomeUnknown {
        /// What went wrong, for the app.
        kind: Cause,
        /// What went wrong, for a log.
        reason: String,
        /// The handle, if the request had an idempotency key.
        handle: Option<Arc<Handle>>,
    },
    /// The app cancelled it. It may have run.
    #[error("cancelled")]
    Cancelled,
}

/// The broad cause of a failed request.
#[derive(Clone, Copy, Debug, uniffi::Enum)]
pub enum Cause {
    /// No server could be reached, or the connection to it was lost.
    Network,
    /// The server's certificate is not trusted.
    Tls,
    /// The request cannot be sent as it is.
    InvalidRequest,
    /// The server turned the request away, or could not say what became of it.
    Rejected,
    /// The response missed its deadline, or its body stalled.
    Timeout,
    /// A header list or a body is over its limit.
    TooLarge,
    /// The server abandoned the request or broke the protocol.
    Server,
    /// The system names a proxy, which Larkwire cannot use.
    Proxy,
    /// A payment that was sent again got a 401. Resume it with a fresh token.
    Unauthorized,
    /// A newer request with the same `latest` name has taken its place.
    Replaced,
}

impl RequestError {
    pub(crate) fn invalid(reason: impl ToString) -> Self {
        Self::NotProcessed { kind: Cause::InvalidRequest, reason: reason.to_string() }
    }
}

impl From<ErrorKind> for Cause {
    fn from(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::Connect | ErrorKind::Silent | ErrorKind::ConnectionLost => Self::Network,
            ErrorKind::Tls => Self::Tls,
            ErrorKind::InvalidRequest => Self::InvalidRequest,
            ErrorKind::Rejected => Self::Rejected,
            ErrorKind::Timeout => Self::Timeout,
            ErrorKind::TooLarge => Self::TooLarge,
            ErrorKind::Replaced => Self::Replaced,
            _ => Self::Server,
        }
    }
}

/// For a request that has reached no server.
impl From<Cause> for ErrorKind {
    fn from(cause: Cause) -> Self {
        match cause {
            Cause::Network | Cause::Proxy => Self::Connect,
            Cause::Tls => Self::Tls,
            Cause::InvalidRequest => Self::InvalidRequest,
            Cause::Rejected | Cause::Unauthorized => Self::Rejected,
            Cause::Timeout => Self::Timeout,
            Cause::TooLarge => Self::TooLarge,
            Cause::Server => Self::Protocol,
            Cause::Replaced => Self::Replaced,
        }
    }
}

impl From<larkwire::Error> for RequestError {
    fn from(error: larkwire::Error) -> Self {
        let kind = match error.kind() {
            _ if error.status() == Some(StatusCode::UNAUTHORIZED) && !is_completed(&error) => {
                Cause::Unauthorized
            }
            _ if error.cause().is::<UnsendableFile>() => Cause::InvalidRequest,
            _ if error.cause().is::<ProxyRefused>() => Cause::Proxy,
            kind => kind.into(),
        };
        let reason = match rate_limit_seconds(&error) {
            Some(seconds) => format!("{} Try again in {seconds} s.", error.cause()),
            None => error.cause().to_string(),
        };
        match error.outcome() {
            Outcome::NotProcessed => Self::NotProcessed { kind, reason },
            Outcome::OutcomeUnknown => {
                let handle = error.handle().map(|handle| Arc::new(Handle::sent(handle.clone())));
                Self::OutcomeUnknown { kind, reason, handle }
            }
        }
    }
}

/// Its status is then that of the payment's own result, which no token changes.
fn is_completed(error: &larkwire::Error) -> bool {
    error.refusal().is_some_and(|(headers, _)| Verdict::from_headers(headers) == Some(Verdict::Completed))
}

/// The app gets no response to read `retry-after` from.
fn rate_limit_seconds(error: &larkwire::Error) -> Option<&str> {
    if error.status() != Some(StatusCode::TOO_MANY_REQUESTS) {
        return None;
    }
    let (headers, _) = error.refusal()?;
    headers.get(RETRY_AFTER)?.to_str().ok()
}

impl Handle {
    /// An attempt that did not run says nothing of the others.
    pub(crate) fn in_doubt(self: &Arc<Self>, error: RequestError) -> RequestError {
        match error {
            RequestError::NotProcessed { kind, reason } => {
                RequestError::OutcomeUnknown { kind, reason, handle: Some(self.clone()) }
            }
            other => other,
        }
    }
}
