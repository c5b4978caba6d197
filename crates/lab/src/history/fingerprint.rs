//! A short digest of a request, which the phone and the backend each work out for themselves.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::header::COOKIE;
use http::{HeaderMap, HeaderName, Method, Uri};
use larkwire::payment::KEY;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

/// A request with this header names what its edge may write for a trace: `x-request-id`, `traceparent`, or only that
/// header's `parent-id`. Its fingerprint leaves those out.
pub const EDGE_MAY_SET: &str = "x-edge-may-set";
const REQUEST_ID: &str = "x-request-id";
const TRACEPARENT: &str = "traceparent";
const PARENT_ID: &str = "parent-id";

/// The value of [`EDGE_MAY_SET`] for a request that `has` some headers. An edge keeps a client's own ID, trace and flags.
pub fn edge_may_set(has: impl Fn(&str) -> bool) -> String {
    let of_the_trace = if has(TRACEPARENT) { PARENT_ID } else { TRACEPARENT };
    if has(REQUEST_ID) { of_the_trace.into() } else { format!("{of_the_trace}, {REQUEST_ID}") }
}

/// 64 bits that cover a request's method, path, query, end-to-end headers and body.
///
/// It covers all that a proxy must preserve and nothing that it may change, so it holds through any proxy: the order
/// of values under one name counts, the order of different names does not (RFC 9110 section 5.3), and cookies count
/// the same whether joined or split (RFC 9114 section 4.2.1). It detects accidents, not forgery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Fingerprint(u64);

/// Works out a [`Fingerprint`] as the body arrives.
pub struct Fingerprinter {
    whole: Xxh3Default,
    /// For a request with an idempotency key: the same without it.
    keyless: Option<Box<Xxh3Default>>,
}

/// The text is not a [`Fingerprint`].
#[derive(Debug, thiserror::Error)]
#[error("a fingerprint is 11 characters of URL-safe base64")]
pub struct InvalidFingerprint;

impl Fingerprint {
    /// The fingerprint of a whole request.
    pub fn of(method: &Method, uri: &Uri, headers: &HeaderMap, body: &[u8]) -> Self {
        let mut fingerprinter = Fingerprinter::new(method, uri, headers);
        fingerprinter.body(body);
        fingerprinter.finish()
    }
}

impl Fingerprinter {
    /// Starts from a request's head.
    pub fn new(method: &Method, uri: &Uri, headers: &HeaderMap) -> Self {
        let target = uri.path_and_query().map_or("/", |target| target.as_str());
        let request_line = chain(chain(0, method.as_str().as_bytes()), target.as_bytes());
        let names =
            headers.keys().filter(|name| is_end_to_end(name) && !is_the_edges(name.as_str(), headers));
        let head = names.fold(request_line, |sum, name| sum.wrapping_add(digest_values(name, headers)));
        let start = |head: u64| {
            let mut hasher = Xxh3Default::new();
            hasher.update(&head.to_le_bytes());
            hasher
        };
        let keyless = headers.contains_key(KEY).then(|| head.wrapping_sub(digest_values(&KEY, headers)));
        Self { whole: start(head), keyless: keyless.map(start).map(Box::new) }
    }

    /// Adds the next piece of the body.
    pub fn body(&mut self, piece: &[u8]) {
        self.whole.update(piece);
        self.keyless.iter_mut().for_each(|keyless| keyless.update(piece));
    }

    /// The fingerprint of everything added.
    pub fn finish(&self) -> Fingerprint {
        Fingerprint(self.whole.digest())
    }

    /// The fingerprint that a keyed request would have with no key, as it has when the app hands it to the client.
    pub fn keyless(&self) -> Option<Fingerprint> {
        self.keyless.as_ref().map(|keyless| Fingerprint(keyless.digest()))
    }
}

fn digest_values(name: &HeaderName, headers: &HeaderMap) -> u64 {
    let start = chain(0, name.as_str().as_bytes());
    let values = headers.get_all(name).iter().map(|value| value.as_bytes().trim_ascii());
    if name == COOKIE {
        values.flat_map(|value| value.split(|&byte| byte == b';')).map(<[u8]>::trim_ascii).fold(start, chain)
    } else if name == TRACEPARENT && is_the_edges(PARENT_ID, headers) {
        // It is the third field (W3C Trace Context, section 3.2.2).
        let fields = values.flat_map(|value| value.split(|&byte| byte == b'-').enumerate());
        fields.filter(|(place, _)| *place != 2).map(|(_, field)| field).fold(start, chain)
    } else {
        values.fold(start, chain)
    }
}

fn is_the_edges(part: &str, headers: &HeaderMap) -> bool {
    matches!(part, REQUEST_ID | TRACEPARENT | PARENT_ID)
        && headers.get(EDGE_MAY_SET).is_some_and(|list| {
            list.as_bytes().split(|&byte| byte == b',').any(|item| item.trim_ascii() == part.as_bytes())
        })
}

fn chain(digest: u64, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, digest)
}

/// False for the headers that belong to one hop, and those that proxies write about the hop.
fn is_end_to_end(name: &HeaderName) -> bool {
    let name = name.as_str();
    let of_one_hop = matches!(
        name,
        "connection"
            | "content-length"
            | "expect"
            | "host"
            | "keep-alive"
            | "proxy-authorization"
            | "proxy-connection"
            | "te"
            | "trailer"
            | "transfer-encoding"
            | "upgrade"
    );
    let about_the_hop =
        matches!(name, "early-data" | "forwarded" | "via" | "x-real-ip") || name.starts_with("x-forwarded-");
    !(of_one_hop || about_the_hop || name.starts_with("larkwire-"))
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&URL_SAFE_NO_PAD.encode(self.0.to_le_bytes()))
    }
}

impl FromStr for Fingerprint {
    type Err = InvalidFingerprint;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| InvalidFingerprint)?;
        Ok(Self(u64::from_le_bytes(bytes.try_into().map_err(|_| InvalidFingerprint)?)))
    }
}

impl From<Fingerprint> for String {
    fn from(fingerprint: Fingerprint) -> Self {
        fingerprint.to_string()
    }
}

impl TryFrom<String> for Fingerprint {
    type Error = InvalidFingerprint;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(method: &str, uri: &str, headers: &[(&str, &str)], body: &str) -> Fingerprint {
        let headers =
            headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect();
        Fingerprint::of(&method.parse().unwrap(), &uri.parse().unwrap(), &headers, body.as_bytes())
    }

    #[test]
    fn what_a_proxy_may_change_does_not_count() {
        let sent = [("a", "1"), ("cookie", "x=1"), ("cookie", "y=2"), ("b", "2")];
        let received =
            [("host", "h"), ("b", "2"), ("cookie", "x=1; y=2"), ("x-forwarded-for", "::1"), ("a", "1")];
        assert_eq!(of("PUT", "https://api.example/p?q", &sent, "x"), of("PUT", "/p?q", &received, "x"));
    }

    #[test]
    fn an_edge_that_traces_may_add_ids_and_name_a_parent_but_change_nothing_else() {
        let print = |may_set: &str, headers: &[(&str, &str)]| {
            of("GET", "/", &[&[(EDGE_MAY_SET, may_set)], headers].concat(), "")
        };
        let ids = |id, trace| [(REQUEST_ID, id), (TRACEPARENT, trace)];
        let both = edge_may_set(|_| false);
        assert_eq!(print(&both, &[]), print(&both, &ids("1", "00-a-b-01")));

        let parent = edge_may_set(|_| true);
        let sent = print(&parent, &ids("1", "00-a-b-01"));
        assert_eq!(sent, print(&parent, &ids("1", "00-a-c-01")));
        for changed in [ids("2", "00-a-b-01"), ids("1", "00-c-b-01"), ids("1", "00-a-b-00")] {
            assert_ne!(sent, print(&parent, &changed));
        }
        assert_ne!(of("GET", "/", &ids("1", "00-a-b-01"), ""), of("GET", "/", &ids("1", "00-a-c-01"), ""));
    }

    #[test]
    fn every_other_change_counts() {
        let headers = [("a", "1"), ("a", "2"), ("b", "3")];
        let changed = [
            of("POST", "/p?q", &headers, "x"),
            of("PUT", "/p", &headers, "x"),
            of("PUT", "/p?q", &headers, "y"),
            of("PUT", "/p?q", &[("a", "2"), ("a", "1"), ("b", "3")], "x"),
            of("PUT", "/p?q", &[("a", "12"), ("b", "3")], "x"),
            of("PUT", "/p?q", &[("b", "1"), ("b", "2"), ("a", "3")], "x"),
            of("PUT", "/p?q", &[("a", "1"), ("a", "2")], "x"),
            of("PUT", "/p?q", &[("a", "1"), ("a", "2"), ("b", "3"), ("c", "")], "x"),
        ];
        assert!(!changed.contains(&of("PUT", "/p?q", &headers, "x")));
    }
}
