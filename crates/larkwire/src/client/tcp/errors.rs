//! Gives hyper's errors the outcomes of HTTP/3.

use std::error::Error as _;

use http::Request;
use hyper::client::conn::TrySendError;

use crate::{Body, BoxError, Error, ErrorKind, Outcome};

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
    let http2 = error.source().and_then(|cause| cause.downcast_ref::<h2::Error>());
    let (outcome, kind) = match http2.filter(|error| error.is_remote()) {
        // RFC 9113 section 8.7. h2 fails a stream with the peer's GOAWAY only if it is above the last one taken.
        Some(error) if error.is_go_away() => (Outcome::NotProcessed, ErrorKind::ConnectionLost),
        Some(error) if error.reason() == Some(h2::Reason::REFUSED_STREAM) => {
            (Outcome::NotProcessed, ErrorKind::Rejected)
        }
        Some(_) => (Outcome::OutcomeUnknown, ErrorKind::Reset),
        None if error.is_timeout() => (Outcome::OutcomeUnknown, ErrorKind::Silent),
        None if error.is_user() => (Outcome::OutcomeUnknown, ErrorKind::Body),
        None if error.is_parse() => (Outcome::OutcomeUnknown, ErrorKind::Protocol),
        None => (Outcome::OutcomeUnknown, ErrorKind::ConnectionLost),
    };
    Error::new(outcome, kind, error)
}
