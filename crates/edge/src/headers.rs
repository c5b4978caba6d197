//! Which header fields cross the edge, and which it adds.
//!
//! Fields that cross keep their bytes and their order, except that [`HeaderMap`] moves the repeats of a
//! name up behind the first, which RFC 9110 section 5.3 allows.

use http::header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, HOST, TE, TRANSFER_ENCODING, VIA};
use http::uri::Authority;
use http::{HeaderMap, HeaderName, HeaderValue};
use larkwire::server::{Peer, Protocol};

const FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
const FORWARDED_HOST: HeaderName = HeaderName::from_static("x-forwarded-host");
const FORWARDED_PROTO: HeaderName = HeaderName::from_static("x-forwarded-proto");

/// Drops what a phone may not tell a backend. For heads and for trailers.
pub(crate) fn clean_request(headers: &mut HeaderMap) {
    if headers.keys().any(|name| is_hop_by_hop(name) || is_the_edges_to_say(name)) {
        // RFC 9114 section 4.2. gRPC servers insist on it.
        let takes_trailers = list(headers, TE).any(|item| item.eq_ignore_ascii_case(b"trailers"));
        remove(headers, is_the_edges_to_say);
        if takes_trailers {
            headers.insert(TE, HeaderValue::from_static("trailers"));
        }
    }
}

/// Drops what a backend may not tell a phone. For heads and for trailers.
pub(crate) fn clean_response(headers: &mut HeaderMap) {
    let is_ours = |name: &HeaderName| name == "alt-svc" || name.as_str().starts_with("larkwire-");
    if headers.keys().any(|name| is_hop_by_hop(name) || is_ours(name)) {
        remove(headers, is_ours);
    }
}

/// Tells the backend where a cleaned request came from.
pub(crate) fn add_forwarding(headers: &mut HeaderMap, authority: &Authority, peer: &Peer) {
    let host = HeaderValue::from_str(authority.as_str()).expect("an authority is visible ASCII");
    let address = HeaderValue::try_from(peer.addr.ip().to_canonical().to_string());
    // RFC 9110 section 7.6.3
    let via = HeaderValue::from_static(match peer.protocol {
        Protocol::Http3 => "3 larkwire",
        Protocol::Http2 => "2 larkwire",
        Protocol::Http1 => "1.1 larkwire",
    });
    headers.insert(FORWARDED_FOR, address.expect("an address is visible ASCII"));
    headers.insert(FORWARDED_PROTO, HeaderValue::from_static("https"));
    headers.insert(FORWARDED_HOST, host.clone());
    headers.append(VIA, via);
    // Last, so that taking it out for HTTP/2 moves no other field.
    headers.insert(HOST, host);
}

/// Whether the body is a series of messages, which must pass at once and may pause for long.
pub(crate) fn is_stream(headers: &HeaderMap) -> bool {
    is_event_stream(headers) || type_starts_with(headers, b"application/grpc")
}

pub(crate) fn is_event_stream(headers: &HeaderMap) -> bool {
    type_starts_with(headers, b"text/event-stream")
}

/// The value of a field that appears exactly once.
pub(crate) fn only(headers: &HeaderMap, name: HeaderName) -> Option<&HeaderValue> {
    let mut values = headers.get_all(name).into_iter();
    values.next().filter(|_| values.next().is_none())
}

/// The length that the head declares for the body.
pub(crate) fn content_length(headers: &HeaderMap) -> Option<usize> {
    headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// The items of a comma-separated field, over all of its lines.
pub(crate) fn list(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    let lines = headers.get_all(name).into_iter();
    lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
}

fn type_starts_with(headers: &HeaderMap, kind: &[u8]) -> bool {
    let start = headers.get(CONTENT_TYPE).and_then(|value| value.as_bytes().get(..kind.len()));
    start.is_some_and(|start| start.eq_ignore_ascii_case(kind))
}

/// RFC 9110 section 7.6.1.
fn is_hop_by_hop(name: &HeaderName) -> bool {
    matches!(
        name.as_str(),
        "connection"
            | "keep-alive"
            | "proxy-authenticate"
            | "proxy-authorization"
            | "proxy-connection"
            | "te"
            | "transfer-encoding"
            | "upgrade"
    )
}

/// Fields that the edge acts on itself, or that backends believe to come from a proxy.
fn is_the_edges_to_say(name: &HeaderName) -> bool {
    fn listed(name: &str) -> bool {
        name.starts_with("x-forwarded-")
            || name.starts_with("larkwire-")
            || matches!(
                name,
                "expect"
                    | "forwarded"
                    | "host"
                    | "proxy"
                    | "true-client-ip"
                    | "x-client-ip"
                    | "x-original-url"
                    | "x-real-ip"
                    | "x-rewrite-url"
            )
    }
    // CGI and its heirs read an underscore as a hyphen.
    let name = name.as_str();
    if name.contains('_') { listed(&name.replace('_', "-")) } else { listed(name) }
}

/// Drops hop-by-hop and `unwanted` fields. It copies, since [`HeaderMap::remove`] reorders the rest.
fn remove(headers: &mut HeaderMap, unwanted: impl Fn(&HeaderName) -> bool) {
    let mut named: Vec<_> =
        list(headers, CONNECTION).filter_map(|it| HeaderName::from_bytes(it).ok()).collect();
    if headers.contains_key(TRANSFER_ENCODING) {
        // RFC 9112 section 6.3
        named.push(CONTENT_LENGTH);
    }
    let mut kept = HeaderMap::with_capacity(headers.len() + 5);
    for (name, value) in &*headers {
        if !(is_hop_by_hop(name) || unwanted(name) || named.contains(name)) {
            kept.append(name, value.clone());
        }
    }
    *headers = kept;
}
