//! What a head says about its request or response. The client, the server and the edge all go by these rules, and must agree.

use std::borrow::Cow;

use http::header::{ACCEPT, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri};
use larkwire_h3::{Effect, Priority, Profile};

const EVENT_STREAM: &[u8] = b"text/event-stream";
const GRPC: &[u8] = b"application/grpc";

/// The profile of a request by itself, with no regard to its siblings.
pub fn profile(method: &Method, uri: &Uri, headers: &HeaderMap) -> Profile {
    Profile::new(effect(method, uri, headers), Priority::from_lines(headers.get_all("priority")))
}

/// Whether a request has no effect: its method is safe, and no key or other method says otherwise.
pub fn is_read(method: &Method, uri: &Uri, headers: &HeaderMap) -> bool {
    effect(method, uri, headers).is_read()
}

fn effect(method: &Method, uri: &Uri, headers: &HeaderMap) -> Effect {
    let query = uri.query().unwrap_or_default();
    Effect::of(method.as_str().as_bytes(), query.as_bytes(), headers.keys().map(AsRef::as_ref))
}

/// Whether every backend knows `method` to be safe. One that has not heard of QUERY may run it as it would a POST.
pub fn is_surely_safe(method: &[u8]) -> bool {
    matches!(method, b"GET" | b"HEAD" | b"OPTIONS" | b"TRACE")
}

/// The methods that a query names for a backend to run in place of the request's own.
pub fn methods_in_query(uri: &Uri) -> impl Iterator<Item = Cow<'_, str>> {
    larkwire_h3::methods_in_query(uri.query().unwrap_or_default())
}

/// Whether a final response has no body, whatever length it declares (RFC 9110 section 6.4.1).
#[inline]
pub fn is_bodiless(answers_head: bool, status: StatusCode) -> bool {
    answers_head || matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED)
}

/// Whether a client would take its request for done. A form is often answered with a redirect to its result.
#[inline]
pub fn is_success(status: StatusCode) -> bool {
    matches!(status.as_u16(), 200..=299 | 302 | 303)
}

/// Removes the fields whose names `is_unwanted`. It copies, since [`HeaderMap::remove`] reorders the rest.
pub fn remove_in_order(headers: &mut HeaderMap, is_unwanted: impl Fn(&HeaderName) -> bool) {
    if headers.keys().any(&is_unwanted) {
        let kept = headers.iter().filter(|(name, _)| !is_unwanted(name));
        *headers = kept.map(|(name, value)| (name.clone(), value.clone())).collect();
    }
}

/// Whether the body is a series of messages, which must pass at once and may pause for long.
#[inline]
pub fn is_stream(headers: &HeaderMap) -> bool {
    is_stream_type(content_type(headers))
}

/// Whether it is a gRPC call, or the answer to one.
#[inline]
pub fn is_grpc(headers: &HeaderMap) -> bool {
    is_grpc_type(content_type(headers))
}

/// [`is_stream`], given the value of `content-type`.
#[inline]
pub fn is_stream_type(media_type: &[u8]) -> bool {
    is_event_stream_type(media_type) || is_grpc_type(media_type)
}

/// [`is_event_stream`], given the value of `content-type`.
#[inline]
pub fn is_event_stream_type(media_type: &[u8]) -> bool {
    starts_with(media_type, EVENT_STREAM)
}

/// [`is_grpc`], given the value of `content-type`.
#[inline]
pub fn is_grpc_type(media_type: &[u8]) -> bool {
    starts_with(media_type, GRPC)
}

/// Whether it is a series of server-sent events.
#[inline]
pub fn is_event_stream(headers: &HeaderMap) -> bool {
    starts_with(content_type(headers), EVENT_STREAM)
}

/// Whether a path segment is a number, or a long word with several digits, such as a UUID. `v2` and `refund-v2` are not.
pub fn is_identifier(segment: &str) -> bool {
    let digits = segment.bytes().filter(u8::is_ascii_digit).count();
    digits > 0 && digits == segment.len() || digits >= 3 && segment.len() >= 6
}

/// Whether a request may be answered with a series of messages.
pub fn asks_for_stream(headers: &HeaderMap) -> bool {
    let lines = headers.get_all(ACCEPT).into_iter();
    let mut accepted = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    is_stream(headers) || accepted.any(|media_type| starts_with(media_type, EVENT_STREAM))
}

/// Removes the spaces around a field's value, which are no part of it (RFC 9110 section 5.5).
pub fn trim(value: &mut HeaderValue) {
    let text = value.as_bytes().trim_ascii();
    if text.len() < value.len() {
        let mut trimmed = HeaderValue::from_bytes(text).expect("a part of a value is one");
        trimmed.set_sensitive(value.is_sensitive());
        *value = trimmed;
    }
}

/// The value of a field such as `content-length`.
pub fn number(value: &HeaderValue) -> Option<u64> {
    value.to_str().ok()?.parse().ok()
}

#[inline]
fn content_type(headers: &HeaderMap) -> &[u8] {
    headers.get(CONTENT_TYPE).map_or(&[], HeaderValue::as_bytes)
}

#[inline]
fn starts_with(media_type: &[u8], kind: &[u8]) -> bool {
    media_type.trim_ascii().get(..kind.len()).is_some_and(|start| start.eq_ignore_ascii_case(kind))
}
