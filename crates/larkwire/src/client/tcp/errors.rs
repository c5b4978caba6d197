//! Gives the errors of h2 and hyper the outcomes of HTTP/3.

use http::Request;
use hyper::client::conn::TrySendError;

use crate::{Body, BoxError, Error, ErrorKind, Outcome};

/// The server's GOAWAY has left a request out.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(in crate::client) struct LeftOut(h2::Error);

pub(super) fn unsent(kind: ErrorKind, cause: impl Into<BoxError>) -> Error {
    Error::new(Outcome::NotProcessed, kind, cause)
}

/// hyper hands a request back only if it wrote none of it.
pub(super) fn from_unsent(mut error: TrySendError<Request<Body>>) -> Error {
    match error.take_message() {
        Some(_) => unsent(ErrorKind::ConnectionLost, error.into_error()),
        None => from_hyper(error.into_error()),
    }
}

pub(super) fn from_hyper(error: hyper::Error) -> Error {
    let kind = match &error {
        error if error.is_user() => ErrorKind::Body,
        error if error.is_parse() => ErrorKind::Protocol,
        _ => ErrorKind::ConnectionLost,
    };
    Error::new(Outcome::OutcomeUnknown, kind, error)
}

/// For the error of one stream's own response, and no other. h2 fails that with the peer's GOAWAY only if the
/// stream is above the last one taken (RFC 9113 section 8.7), but its other calls give any GOAWAY.
///
/// REFUSED_STREAM proves nothing, since HAProxy also says it of a request that it has passed on.
pub(super) fn from_response(error: h2::Error) -> Error {
    if error.is_remote() && error.is_go_away() {
        unsent(ErrorKind::ConnectionLost, LeftOut(error))
    } else {
        from_stream(error)
    }
}

pub(super) fn from_stream(error: h2::Error) -> Error {
    let kind = match &error {
        error if error.is_library() => ErrorKind::Protocol,
        error if error.is_reset() => ErrorKind::Reset,
        _ => ErrorKind::ConnectionLost,
    };
    Error::new(Outcome::OutcomeUnknown, kind, error)
}
