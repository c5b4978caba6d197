//! A request's head as its client sent it. It has this one form over HTTP/3 and TCP, until it is cleaned into a `Head`.

use http::HeaderMap;
use larkwire_h3::Field;
use larkwire_runtime::message;
use larkwire_server::RequestHead;

use crate::fields::Fields;
use crate::headers;
use crate::marks::{self, Marks};
use crate::refusal::Refusal;

pub(crate) struct Inbound {
    /// Its fields may not change, or the marks would be wrong.
    pub(crate) head: RequestHead,
    pub(crate) marks: Marks,
}

impl Inbound {
    pub(crate) fn new(head: RequestHead) -> Self {
        Self { marks: Marks::of(&head.fields, &head.uri), head }
    }

    /// Where to look for fields of this name, which must be one that stops at the edge.
    pub(crate) fn stopping(&self, name: &str) -> &[Field] {
        debug_assert!(headers::stops_in_request(name.as_bytes()));
        self.marks.sift(Marks::STOPS, &self.head.fields)
    }

    /// The fields of Larkwire's own protocol, and any key. Most requests have none, and an empty map costs nothing.
    pub(crate) fn own_fields(&self) -> Result<HeaderMap, Refusal> {
        if !self.marks.has_any(Marks::OWN) {
            return Ok(HeaderMap::new());
        }
        let own = self.head.fields.iter().filter(|field| marks::is_own(&field.name));
        message::header_map_of(own).map_err(|_| Refusal::BAD_HANDLE)
    }

    /// The one use of `te` that crosses the edge (RFC 9114 section 4.2). gRPC servers insist on it.
    pub(crate) fn takes_trailers(&self) -> bool {
        self.items("te").any(|item| item.eq_ignore_ascii_case(b"trailers"))
    }

    /// Whether it asks to switch to WebSocket (RFC 6455 section 4.1). No other protocol is let through, since one such as
    /// `h2c` would carry requests past the routes.
    pub(crate) fn is_websocket(&self) -> bool {
        self.stopping("upgrade").only("upgrade").is_some_and(|value| value.eq_ignore_ascii_case(b"websocket"))
    }

    /// RFC 9110 section 10.1.1.
    pub(crate) fn expects_continue(&self) -> bool {
        let expected = self.stopping("expect").first_value("expect");
        expected.is_some_and(|value| value.trim_ascii().eq_ignore_ascii_case(b"100-continue"))
    }

    /// Those of a comma-separated field that stops at the edge.
    pub(crate) fn items(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.stopping(name).list(name)
    }
}
