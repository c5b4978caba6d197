//! What a server answers by itself, in place of its service.
//!
//! The server says only what has happened. The words for it are here, beside those by which a client reads them.

use std::fmt::Debug;
use std::net::SocketAddr;

use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderValue, Response, StatusCode};
use larkwire_h3::StandIn;

use crate::order::TIME;
use crate::payment::{REASON, VERDICT, Verdict};
use crate::shedding::SHEDDING;

/// The name and value of the field that marks the answer to a head which cannot be read, for answers that other layers
/// write. Without it a client could take such an answer for its payment's result.
pub const UNREADABLE_FIELD: (&str, &str) = ("larkwire-verdict", "invalid");

/// What a write gets if it ends before its response has begun: its service has failed, or its connection must close.
pub const CUT_OFF: StandIn = StandIn {
    fields: &[
        ("larkwire-verdict", "unknown"),
        ("larkwire-reason", "cut_off"),
        ("content-type", "text/plain; charset=utf-8"),
        ("cache-control", "no-store"),
    ],
    text: "cut_off: The server gave this request up before it had a response. It may have run.\n",
};

/// The request's head cannot be read. Its method is not known, so the answer has no body.
pub fn unreadable(status: StatusCode) -> Response<()> {
    let (name, value) = UNREADABLE_FIELD;
    Response::builder().status(status).header(name, value).body(()).expect("the field is valid")
}

/// Writes the access log's line for an [`unreadable`] request, which no service has seen.
pub fn log_unreadable(peer: SocketAddr, protocol: impl Debug, status: StatusCode) {
    tracing::info!(target: "access", %peer, ?protocol, status = status.as_u16(), verdict = UNREADABLE_FIELD.1);
}

/// Answers the question for the time.
pub fn time() -> Response<()> {
    let micros = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    Response::builder()
        .status(StatusCode::NO_CONTENT)
        .header(TIME, micros)
        .body(())
        .expect("a number is valid")
}

/// The request was shed.
pub fn busy() -> Response<Bytes> {
    let text = "edge_busy: The edge is overloaded. This attempt was not processed.\n";
    let mut response = answer(StatusCode::SERVICE_UNAVAILABLE, Verdict::Unavailable, text);
    response.headers_mut().insert(REASON, HeaderValue::from_static("edge_busy"));
    response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(1));
    response.headers_mut().insert(SHEDDING, HeaderValue::from_static("?1"));
    response
}

/// The response's head is past the limit that the client has announced.
pub fn head_too_large() -> Response<Bytes> {
    let text =
        "head_too_large: The response has more headers than this client takes. The request may have run.\n";
    answer(StatusCode::BAD_GATEWAY, Verdict::Unknown, text)
}

/// [`CUT_OFF`] as a response.
pub fn cut_off() -> Response<Bytes> {
    let mut response =
        Response::builder().status(StatusCode::BAD_GATEWAY).header(CONTENT_LENGTH, CUT_OFF.text.len());
    for &(name, value) in CUT_OFF.fields {
        response = response.header(name, value);
    }
    response.body(CUT_OFF.text.into()).expect("the fields are valid")
}

fn answer(status: StatusCode, verdict: Verdict, text: &'static str) -> Response<Bytes> {
    Response::builder()
        .status(status)
        .header(VERDICT, verdict)
        .header(CONTENT_TYPE, "text/plain; charset=utf-8")
        .header(CONTENT_LENGTH, text.len())
        .header(CACHE_CONTROL, "no-store")
        .body(text.into())
        .expect("the fields are valid")
}
