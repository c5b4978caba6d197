//! A request's head as backends get it: cleaned, and spelt out once as HTTP/1.1 lines.
//!
//! That is the form in which most backends take it, and the smallest in which to keep it for a second try.

use std::io::Write;
use std::net::IpAddr;

use http::request::Parts;
use http::uri::{Authority, PathAndQuery};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, Uri};
use http_body::Body as _;
use larkwire::server::{Allowance, Interim, Peer, Protocol, RawTarget, Upgrade};
use larkwire::{Body, HeaderList, Sensitivity, semantics};
use larkwire_h3::Profile;

use crate::headers::{self, Removed};

/// Room for the lines that the edge adds, less the host's name.
const ADDED_BYTES: usize = 144;

pub(crate) struct Head {
    pub(crate) method: Method,
    /// Absolute.
    pub(crate) uri: Uri,
    /// The path and query as they came, where `uri` has had to escape them.
    raw_target: Option<Box<RawTarget>>,
    /// Present if the client asks for a WebSocket.
    pub(crate) upgrade: Option<Upgrade>,
    /// The length that the client declared. Framing is left out of the lines, as each connection adds its own.
    pub(crate) length: Option<u64>,
    pub(crate) takes_trailers: bool,
    pub(crate) profile: Profile,
    pub(crate) flow: Flow,
    /// `None` for a request of the edge's own.
    pub(crate) peer: Option<Peer>,
    pub(crate) interim: Option<Interim>,
    pub(crate) allowance: Option<Allowance>,
    lines: Lines,
}

/// How a request crosses the edge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flow {
    /// Its body is taken before a backend is called, and a success says that the backend has been sent all of it.
    Whole,
    /// It is declared to be one. A response's head is no success, and a close cancels.
    Stream,
}

/// Each is `name: value` and CRLF. No name or value holds a CR or LF: HTTP/3's checks and `http`'s types see
/// to that.
#[derive(Default)]
struct Lines {
    text: Vec<u8>,
    /// Where those lines start that no later hop may index (RFC 9204 section 7.1.3).
    never_indexed: Vec<usize>,
}

/// A name, a value, and whether it may never be indexed.
type Line<'a> = (&'a [u8], &'a [u8], bool);

impl Head {
    /// Whether the edge looks a request's field up by name. Over HTTP/3 no others are put in a map.
    pub(crate) fn is_looked_up(name: &[u8]) -> bool {
        matches!(name, b"content-length" | b"content-type" | b"expect" | b"idempotency-key" | b"te")
            || name.starts_with(b"larkwire-")
    }

    /// Cleans a request for `host`, and says where it came from.
    pub(crate) fn forward(request: &Parts, host: &Authority, peer: &Peer, flow: Flow) -> Self {
        let (removed, host) = (Removed::from_request(&request.headers), host.as_str().as_bytes());
        let added = ADDED_BYTES + 2 * host.len();
        let mut lines = match request.extensions.get() {
            Some(HeaderList(fields)) => {
                let lines = fields.iter().map(|field| {
                    (&field.name[..], &field.value[..], field.sensitivity == Sensitivity::NeverIndex)
                });
                Lines::clean(lines, &removed, added)
            }
            None => {
                let lines = (request.headers.keys())
                    .flat_map(|name| request.headers.get_all(name).iter().map(move |value| (name, value)))
                    .map(|(name, value)| (name.as_ref(), value.as_bytes(), value.is_sensitive()));
                Lines::clean(lines.collect::<Vec<_>>().into_iter(), &removed, added)
            }
        };
        let takes_trailers = headers::takes_trailers(&request.headers);
        if takes_trailers {
            lines.push(b"te", b"trailers");
        }
        lines.push_address(b"x-forwarded-for", peer.addr.ip());
        lines.push(b"x-forwarded-proto", b"https");
        lines.push(b"x-forwarded-host", host);
        // RFC 9110 section 7.6.3
        let via = match peer.protocol {
            Protocol::Http3 => "3 larkwire",
            Protocol::Http2 => "2 larkwire",
            Protocol::Http1 => "1.1 larkwire",
        };
        lines.push(b"via", via.as_bytes());
        Self {
            length: headers::content_length(&request.headers).filter(|_| !removed.has(b"content-length")),
            takes_trailers,
            profile: match request.extensions.get::<Allowance>() {
                Some(allowance) => allowance.profile(),
                None => semantics::profile(&request.method, &request.headers),
            },
            flow,
            peer: Some(*peer),
            raw_target: request.extensions.get().cloned().map(Box::new),
            upgrade: (request.extensions.get().cloned())
                .filter(|_| request.method == Method::GET && headers::is_websocket(&request.headers)),
            interim: request.extensions.get().cloned(),
            allowance: request.extensions.get().cloned(),
            lines,
            ..Self::bare(request.method.clone(), request.uri.clone())
        }
    }

    /// A request of the edge's own, with no fields.
    pub(crate) fn bare(method: Method, uri: Uri) -> Self {
        let lines = Lines::default();
        Self {
            profile: semantics::profile(&method, &HeaderMap::new()),
            method,
            uri,
            raw_target: None,
            upgrade: None,
            length: None,
            takes_trailers: false,
            flow: Flow::Whole,
            peer: None,
            interim: None,
            allowance: None,
            lines,
        }
    }

    /// The `content-length` of `body`. An empty one has none, unless the method expects content (RFC 9110 section 8.6).
    pub(crate) fn length_to_state(&self, body: &Body) -> Option<u64> {
        let states_zero =
            self.length.is_some() || matches!(self.method, Method::POST | Method::PUT | Method::PATCH);
        body.size_hint().exact().or(self.length).filter(|&length| length > 0 || states_zero)
    }

    /// The path and query, byte for byte.
    pub(crate) fn target(&self) -> &[u8] {
        let escaped = || self.uri.path_and_query().map_or("/", PathAndQuery::as_str).as_bytes();
        self.raw_target.as_ref().map_or_else(escaped, |raw| &raw.0)
    }

    /// Gives the client a backend's 1xx response, if its protocol can carry one.
    pub(crate) fn pass_on_interim(&self, mut response: Response<()>) {
        if let Some(interim) = &self.interim {
            headers::clean_response(&mut response);
            interim.send(response);
        }
    }

    /// Gives the first field of this name another value, which must be a valid one.
    pub(crate) fn replace(&mut self, name: &HeaderName, value: &[u8]) {
        let mut start = 0;
        for line in self.lines.text.split_inclusive(|&byte| byte == b'\n') {
            if line.strip_prefix(name.as_str().as_bytes()).is_some_and(|rest| rest.starts_with(b":")) {
                let old = start + name.as_str().len() + 2..start + line.len() - 2;
                for later in self.lines.never_indexed.iter_mut().filter(|it| **it > start) {
                    *later = *later + value.len() - old.len();
                }
                self.lines.text.splice(old, value.iter().copied());
                return;
            }
            start += line.len();
        }
    }

    /// The fields as HTTP/1.1 has them, less `host` and framing.
    pub(crate) fn text(&self) -> &[u8] {
        &self.lines.text
    }

    /// Whether its credentials are of a kind that logs in the whole connection (RFC 9110 section 3.3, RFC 4559).
    pub(crate) fn logs_in_connection(&self) -> bool {
        const NAME: &[u8] = b"authorization: ";
        const SCHEMES: [&[u8]; 4] = [b"ntlm", b"nego", b"kerberos", b"pku2u"];
        memchr::memmem::find_iter(self.text(), NAME).any(|at| {
            let value = &self.text()[at + NAME.len()..];
            SCHEMES.iter().any(|it| value.get(..it.len()).is_some_and(|start| start.eq_ignore_ascii_case(it)))
        })
    }

    /// Each field's name and value, in order.
    pub(crate) fn fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.lines.text.split_inclusive(|&byte| byte == b'\n').map(|line| {
            let colon = line.iter().position(|&byte| byte == b':').expect("a line has a name");
            (&line[..colon], &line[colon + 2..line.len() - 2])
        })
    }

    pub(crate) fn values(&self, name: &[u8]) -> impl Iterator<Item = &[u8]> {
        self.fields().filter(move |field| field.0 == name).map(|field| field.1)
    }

    /// A copy of a GET that does not depend on its client, with the fields to `keep` and one more.
    pub(crate) fn detached(&self, keep: impl Fn(&[u8]) -> bool, added: Option<(&[u8], &[u8])>) -> Self {
        let mut lines = Lines::default();
        let mut start = 0;
        for (name, value) in self.fields() {
            if keep(name) {
                lines
                    .never_indexed
                    .extend(self.lines.never_indexed.contains(&start).then_some(lines.text.len()));
                lines.push(name, value);
            }
            start += name.len() + value.len() + 4;
        }
        added.into_iter().for_each(|(name, value)| lines.push(name, value));
        Self {
            raw_target: self.raw_target.clone(),
            takes_trailers: self.takes_trailers,
            peer: self.peer,
            profile: self.profile,
            lines,
            ..Self::bare(Method::GET, self.uri.clone())
        }
    }

    /// The same fields as a map.
    pub(crate) fn header_map(&self) -> HeaderMap {
        let mut start = 0;
        let field = |line: &[u8]| {
            let colon = line.iter().position(|&byte| byte == b':').expect("a line has a name");
            let name = HeaderName::from_lowercase(&line[..colon]).expect("names were checked");
            let mut value =
                HeaderValue::from_bytes(&line[colon + 2..line.len() - 2]).expect("values were checked");
            value.set_sensitive(self.lines.never_indexed.binary_search(&start).is_ok());
            start += line.len();
            (name, value)
        };
        self.lines.text.split_inclusive(|&byte| byte == b'\n').map(field).collect()
    }
}

impl Lines {
    /// Keeps the fields that may cross the edge, in their order, and leaves `room` for more.
    ///
    /// Whitespace around a value is no part of it (RFC 9110 section 5.5). HTTP/1.1 loses it on the way here, so
    /// keeping it would make one key two, and to an HTTP/2 backend it is malformed (RFC 9113 section 8.2.1).
    fn clean<'a>(fields: impl Iterator<Item = Line<'a>> + Clone, removed: &Removed, room: usize) -> Self {
        let bytes: usize = fields.clone().map(|(name, value, _)| name.len() + value.len() + 4).sum();
        let mut fields = fields
            .map(|(name, value, never_index)| (name, value.trim_ascii(), never_index))
            .filter(|&(name, value, _)| !(value.is_empty() && name == b"cookie"));
        let mut lines = Self { text: Vec::with_capacity(bytes + room), never_indexed: Vec::new() };
        let mut has_cookie = false;
        while let Some((name, value, mut never_index)) = fields.next() {
            let is_cookie = name == b"cookie";
            if matches!(name, [b':', ..] | b"content-length") || removed.has(name) || is_cookie && has_cookie
            {
                continue;
            }
            let start = lines.text.len();
            lines.push(name, value);
            if is_cookie {
                // RFC 9114 section 4.2.1
                has_cookie = true;
                for (_, crumb, secret) in fields.clone().filter(|(name, ..)| name == b"cookie") {
                    lines.text.truncate(lines.text.len() - 2);
                    lines.text.extend_from_slice(b"; ");
                    lines.end_with(crumb);
                    never_index |= secret;
                }
            }
            lines.never_indexed.extend(never_index.then_some(start));
        }
        lines
    }

    fn push(&mut self, name: &[u8], value: &[u8]) {
        self.begin_with(name);
        self.end_with(value);
    }

    fn push_address(&mut self, name: &[u8], address: IpAddr) {
        self.begin_with(name);
        match address {
            // `fmt` would take longer than all of the other lines.
            IpAddr::V4(address) => {
                for (octet, end) in address.octets().into_iter().zip([".", ".", ".", "\r\n"]) {
                    self.text.extend_from_slice(itoa::Buffer::new().format(octet).as_bytes());
                    self.text.extend_from_slice(end.as_bytes());
                }
            }
            IpAddr::V6(address) => write!(self.text, "{address}\r\n").expect("a vector takes any bytes"),
        }
    }

    fn begin_with(&mut self, name: &[u8]) {
        self.text.extend_from_slice(name);
        self.text.extend_from_slice(b": ");
    }

    fn end_with(&mut self, value: &[u8]) {
        self.text.extend_from_slice(value);
        self.text.extend_from_slice(b"\r\n");
    }
}
