//! A request's head as backends get it: the ordered list of fields that its client sent, cleaned in place.
//!
//! It has this one form from the route on. Each kind of connection spells it out as it writes, and nothing reads that text.

use std::borrow::Cow;
use std::io::Write;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http::uri::{Authority, PathAndQuery};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, Uri};
use http_body::Body as _;
use larkwire_h3::{Field, Profile, Sensitivity};
use larkwire_runtime::{Body, message, semantics};
use larkwire_server::{Allowance, Interim, Peer, Protocol, RawTarget, Software, Upgrade};

use crate::fields::Fields;
use crate::headers::{self, Removed};
use crate::inbound::Inbound;
use crate::marks::{self, Marks};
use crate::offer::Offer;
use crate::refusal::Refusal;
use crate::trail::Trail;

/// The fields that the edge adds, less the host's name, at the most.
const ADDED_BYTES: usize = 64 + 5 * size_of::<Field>();

/// The most that a [`Uri`] holds.
const MOST_TARGET_BYTES: usize = u16::MAX as usize - 1;

pub(crate) struct Head {
    pub(crate) method: Method,
    /// Absolute.
    pub(crate) uri: Uri,
    /// The path and query as they came, where `uri` has had to escape them.
    raw_target: Option<Box<RawTarget>>,
    /// What backends get in place of those two, if a route has rewritten them. All else goes by the client's own.
    rewritten: Option<Arc<Rewritten>>,
    /// Present if the client asks for a WebSocket.
    pub(crate) upgrade: Option<Upgrade>,
    /// The length that the client declared. Framing is left out of the fields, as each connection adds its own.
    pub(crate) length: Option<u64>,
    pub(crate) takes_trailers: bool,
    pub(crate) profile: Profile,
    pub(crate) flow: Flow,
    /// `None` for a request of the edge's own.
    pub(crate) peer: Option<Peer>,
    /// Present for a client's write.
    pub(crate) software: Option<Software>,
    /// The start of the hash of its verified user.
    pub(crate) user: Option<[u8; 8]>,
    pub(crate) interim: Option<Interim>,
    pub(crate) allowance: Option<Allowance>,
    /// Present if the request is logged.
    pub(crate) trail: Option<Trail>,
    pub(crate) reservation: Option<Reservation>,
    /// It is `false` only if its route minds, and has found none.
    pub(crate) has_credentials: bool,
    /// Present if its response may be compressed.
    pub(crate) offer: Option<Offer>,
    /// No name or value holds a CR or LF: HTTP/3's checks and `http`'s types see to that.
    fields: Vec<Field>,
    /// No field has a mark that is not among them.
    marks: Marks,
    /// Fields that no backend may get, but that still tell callers apart. Stored responses are locked by them too.
    withheld: Box<[Field]>,
    /// The memory that `fields` keep. They share it with those that were removed.
    held_bytes: usize,
}

struct Rewritten {
    target: Vec<u8>,
    /// Present if a URI cannot hold that.
    escaped: Option<Vec<u8>>,
}

/// How a request crosses the edge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flow {
    /// Its body is taken before a backend is called, and a success says that the backend has been sent all of it.
    Whole,
    /// It is declared to be one. A response's head is no success, and a close cancels.
    Stream,
}

/// Says, once it is made, that memory is set aside for all of the response's body. That may then be read in large pieces.
#[derive(Clone, Default)]
pub(crate) struct Reservation(Arc<AtomicBool>);

impl Reservation {
    pub(crate) fn make(&self) {
        self.0.store(true, Relaxed);
    }

    pub(crate) fn is_made(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Head {
    /// Takes the fields of a request whose URI is absolute, cleans them, and says where it came from.
    pub(crate) fn forward(request: Inbound, peer: &Peer, flow: Flow) -> Self {
        let takes_trailers = request.takes_trailers();
        let is_websocket = request.is_websocket();
        let Inbound { head: request, marks } = request;
        let host = request.uri.authority().map_or("", Authority::as_str);
        let mut fields = request.fields;
        let mut held_bytes = bytes_of(&fields) + ADDED_BYTES + host.len();
        fields.drain(..fields.iter().take_while(|field| field.name.starts_with(b":")).count());
        let mut length = None;
        let mut withheld = Box::default();
        if marks.has_any(Marks::STOPS) {
            let removed = Removed::from_request(fields.list("connection"), fields.has("transfer-encoding"));
            if !removed.has(b"content-length") {
                length = fields.content_length();
            }
            withheld = fields.extract_if(.., |field| headers::is_cgi_variable(&field.name)).collect();
            fields.retain(|field| field.name != "content-length" && !removed.has(&field.name));
        }
        if marks.has_any(Marks::UNTIDY) {
            tidy(&mut fields);
            held_bytes += join_cookies(&mut fields);
        }
        fields.reserve_exact(4 + usize::from(takes_trailers));
        if takes_trailers {
            fields.push(Field::new("te", "trailers"));
        }
        fields.extend(forwarding(peer.addr.ip(), host, peer.protocol));
        Self {
            upgrade: if request.method == Method::GET && is_websocket { request.upgrade } else { None },
            method: request.method,
            uri: request.uri,
            raw_target: request.raw_target.map(Box::new),
            rewritten: None,
            length,
            takes_trailers,
            profile: request.allowance.profile(),
            flow,
            peer: Some(*peer),
            software: request.software,
            user: None,
            interim: request.interim,
            allowance: Some(request.allowance),
            trail: None,
            reservation: None,
            has_credentials: true,
            offer: None,
            fields,
            marks,
            withheld,
            held_bytes,
        }
    }

    /// Lets its response be compressed, by what its fields say now.
    pub(crate) fn take_offer(&mut self) {
        if Offer::may_resume_coded(&self.fields) {
            self.fields.retain(|field| field.name != "range" && field.name != "if-range");
        }
        self.offer = Some(Offer::of(&self.method, &self.fields, self.has_credentials));
    }

    /// Whether it is a declared stream, or asks for an event stream or a WebSocket.
    pub(crate) fn is_open_ended(&self) -> bool {
        self.flow == Flow::Stream
            || self.upgrade.is_some()
            || self.marked(Marks::EVENTS).iter().any(marks::accepts_events)
    }

    /// A request of the edge's own, with no fields.
    pub(crate) fn bare(method: Method, uri: Uri) -> Self {
        Self {
            profile: semantics::profile(&method, &uri, &HeaderMap::new()),
            marks: Marks::of(&[], &uri),
            method,
            uri,
            raw_target: None,
            rewritten: None,
            withheld: Box::default(),
            upgrade: None,
            length: None,
            takes_trailers: false,
            software: None,
            flow: Flow::Whole,
            peer: None,
            user: None,
            interim: None,
            allowance: None,
            trail: None,
            reservation: None,
            has_credentials: true,
            offer: None,
            fields: Vec::new(),
            held_bytes: 0,
        }
    }

    /// Gives a request of the edge's own the fields that a client at `address` would have brought about.
    pub(crate) fn state_forwarding(&mut self, address: IpAddr, protocol: Protocol) {
        let host = self.uri.authority().map_or("", Authority::as_str);
        self.fields.extend(forwarding(address, host, protocol));
    }

    /// A neighbour's GET, with no fields yet. Each URL comes with its target, byte for byte.
    pub(crate) fn of_neighbour(
        (uri, target): (Uri, Bytes),
        rewritten: Option<(Uri, Bytes)>,
        has_credentials: bool,
    ) -> Self {
        Self {
            raw_target: Some(Box::new(RawTarget(target))),
            rewritten: rewritten.map(|(uri, target)| {
                let escaped = uri.path_and_query().map(|escaped| escaped.as_str().into());
                Arc::new(Rewritten { target: target.into(), escaped })
            }),
            has_credentials,
            ..Self::bare(Method::GET, uri)
        }
    }

    /// The `content-length` of `body`. An empty one has none, unless the method expects content (RFC 9110 section 8.6).
    pub(crate) fn length_to_state(&self, body: &Body) -> Option<u64> {
        let states_zero =
            self.length.is_some() || matches!(self.method, Method::POST | Method::PUT | Method::PATCH);
        body.size_hint().exact().or(self.length).filter(|&length| length > 0 || states_zero)
    }

    pub(crate) fn note_backend(&self, name: &str) {
        if let Some(trail) = &self.trail {
            trail.note(name);
        }
    }

    /// The path and query, byte for byte.
    pub(crate) fn target(&self) -> &[u8] {
        let escaped = || self.uri.path_and_query().map_or("/", PathAndQuery::as_str).as_bytes();
        self.raw_target.as_ref().map_or_else(escaped, |raw| &raw.0)
    }

    /// The same as a backend gets them.
    pub(crate) fn backend_target(&self) -> &[u8] {
        self.rewritten.as_ref().map_or_else(|| self.target(), |rewritten| &rewritten.target)
    }

    pub(crate) fn backend_uri(&self) -> Cow<'_, Uri> {
        let Some(rewritten) = &self.rewritten else { return Cow::Borrowed(&self.uri) };
        let mut parts = self.uri.clone().into_parts();
        let escaped = rewritten.escaped.as_deref().unwrap_or(&rewritten.target);
        parts.path_and_query = Some(PathAndQuery::try_from(escaped).expect("it is made of parts of targets"));
        Cow::Owned(Uri::from_parts(parts).expect("it was absolute"))
    }

    /// Has backends get the path and query that `change` makes of those that they would get. They must be valid ones.
    pub(crate) fn rewrite_target(&mut self, change: impl Fn(&[u8]) -> Vec<u8>) -> Result<(), Refusal> {
        let target = change(self.backend_target());
        let escaped = self
            .raw_target
            .as_ref()
            .and_then(|_| Some(change(self.backend_uri().path_and_query()?.as_str().as_bytes())));
        if escaped.as_ref().unwrap_or(&target).len() > MOST_TARGET_BYTES {
            return Err(Refusal::LONG_TARGET);
        }
        self.held_bytes += size_of::<Rewritten>() + target.len() + escaped.as_ref().map_or(0, Vec::len);
        self.rewritten = Some(Arc::new(Rewritten { target, escaped }));
        Ok(())
    }

    /// Gives the client a backend's cleaned 1xx response, if its protocol can carry one.
    pub(crate) fn pass_on_interim(&self, response: Response<()>) {
        if let Some(interim) = &self.interim {
            interim.send(response);
        }
    }

    /// Gives the first field of this name another value, which must be a valid one.
    pub(crate) fn replace(&mut self, name: &HeaderName, value: &[u8]) {
        if let Some(field) = self.fields.iter_mut().find(|field| field.name == name.as_str()) {
            field.value = Bytes::copy_from_slice(value);
            self.marks = self.marks | Marks::of_field(field);
        }
    }

    /// Gives it one field of the edge's own, whose value must be a valid one.
    pub(crate) fn set(&mut self, name: &'static str, value: impl Into<Bytes>) {
        self.fields.retain(|field| field.name != name);
        self.push(Field::new(name, value.into()));
    }

    /// Adds a field, whose name and value must be valid ones.
    pub(crate) fn push(&mut self, field: Field) {
        self.marks = self.marks | Marks::of_field(&field);
        self.held_bytes += bytes_of(std::slice::from_ref(&field));
        self.fields.push(field);
    }

    /// Keeps the fields with these names from backends.
    pub(crate) fn remove(&mut self, is_unwanted: impl Fn(&[u8]) -> bool) {
        self.fields.retain(|field| !is_unwanted(&field.name));
    }

    pub(crate) fn as_fields(&self) -> &[Field] {
        &self.fields
    }

    /// Names and values in the order in which they came, less `host` and framing. Names are in lower case.
    pub(crate) fn fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.fields.iter().map(|field| (&field.name[..], &field.value[..]))
    }

    /// The value of each field of this name, which must be in lower case.
    pub(crate) fn values(&self, name: &[u8]) -> impl Iterator<Item = &[u8]> {
        self.fields().filter(move |field| field.0 == name).map(|field| field.1)
    }

    /// The methods that some frameworks would run in place of its own. They differ in which item of a list they take.
    pub(crate) fn method_overrides(&self) -> impl Iterator<Item = Cow<'_, str>> {
        let lists =
            self.marked(Marks::OVERRIDE).iter().filter(|field| larkwire_h3::overrides_method(&field.name));
        let items = headers::items(lists.map(|field| &field.value[..]));
        let in_query = self.marks.has_any(Marks::OVERRIDE).then(|| semantics::methods_in_query(&self.uri));
        items.map(String::from_utf8_lossy).chain(in_query.into_iter().flatten())
    }

    /// Whether it names any. This is the quick way to ask.
    pub(crate) fn overrides_method(&self) -> bool {
        self.marks.has_any(Marks::OVERRIDE) && self.method_overrides().next().is_some()
    }

    /// Whether its method is safe, and so is each that a backend may run instead, so that its URL stays as it is.
    /// Only its profile says whether it may be repeated.
    pub(crate) fn has_safe_methods(&self) -> bool {
        let is_safe = |name: Cow<'_, str>| name.parse::<Method>().is_ok_and(|it| it.is_safe());
        self.method.is_safe() && (!self.overrides_method() || self.method_overrides().all(is_safe))
    }

    /// The memory that it keeps, beyond its own size.
    pub(crate) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Whether its credentials are of a kind that logs in the whole connection.
    pub(crate) fn logs_in_connection(&self) -> bool {
        self.marked(Marks::LOGIN).iter().any(marks::logs_in_connection)
    }

    /// A copy of a GET that does not depend on its client, with the fields to `keep` and one more.
    pub(crate) fn detached(
        &self,
        keep: impl Fn(&[u8]) -> bool,
        added: Option<(&'static [u8], &[u8])>,
    ) -> Self {
        let mut fields = Vec::with_capacity(self.fields.len() + 1);
        fields.extend(self.fields.iter().filter(|field| keep(&field.name)).cloned());
        let kept = fields.len();
        fields.extend(added.map(|(name, value)| Field::new(name, Bytes::copy_from_slice(value))));
        Self {
            raw_target: self.raw_target.clone(),
            rewritten: self.rewritten.clone(),
            takes_trailers: self.takes_trailers,
            software: self.software,
            peer: self.peer,
            user: self.user,
            trail: self.trail.clone(),
            profile: self.profile,
            held_bytes: self.held_bytes + bytes_of(&fields[kept..]),
            marks: fields[kept..].iter().fold(self.marks, |marks, field| marks | Marks::of_field(field)),
            fields,
            method: Method::GET,
            uri: self.uri.clone(),
            withheld: Box::default(),
            upgrade: None,
            length: None,
            flow: Flow::Whole,
            interim: None,
            allowance: None,
            reservation: None,
            has_credentials: self.has_credentials,
            offer: None,
        }
    }

    /// The same fields, for a library that takes a map. The values are copies, since a header table keeps some for long.
    pub(crate) fn header_map(&self) -> HeaderMap {
        map_of(&self.fields, |value| Bytes::copy_from_slice(value))
    }

    /// All that shows who sent it, with no copies, for a use that ends with the request.
    pub(crate) fn callers_headers(&self) -> HeaderMap {
        map_of(self.fields.iter().chain(&self.withheld), |value| value.slice_ref(value.trim_ascii()))
    }

    fn marked(&self, marks: Marks) -> &[Field] {
        self.marks.sift(marks, &self.fields)
    }
}

/// The fields by which a backend learns where a request came from.
fn forwarding(address: IpAddr, host: &str, protocol: Protocol) -> [Field; 4] {
    // RFC 9110 section 7.6.3
    let via = match protocol {
        Protocol::Http3 => "3 larkwire",
        Protocol::Http2 => "2 larkwire",
        Protocol::Http1 => "1.1 larkwire",
    };
    [
        Field::new("x-forwarded-for", spell_address(address)),
        Field::new("x-forwarded-proto", "https"),
        Field::new("x-forwarded-host", Bytes::copy_from_slice(host.as_bytes())),
        Field::new("via", via),
    ]
}

fn map_of<'a>(fields: impl IntoIterator<Item = &'a Field>, take: impl Fn(&Bytes) -> Bytes) -> HeaderMap {
    let entry = |field: &Field| {
        let name = message::header_name(&field.name).expect("names were checked");
        let mut value = HeaderValue::from_maybe_shared(take(&field.value)).expect("values were checked");
        value.set_sensitive(field.sensitivity == Sensitivity::NeverIndex);
        (name, value)
    };
    fields.into_iter().map(entry).collect()
}

fn bytes_of(fields: &[Field]) -> usize {
    fields.iter().map(|field| size_of::<Field>() + field.name.len() + field.value.len()).sum()
}

/// Trims the values, and drops the empty cookies.
///
/// Whitespace around a value is no part of it (RFC 9110 section 5.5). HTTP/1.1 loses it on the way here, so
/// keeping it would make one key two, and to an HTTP/2 backend it is malformed (RFC 9113 section 8.2.1).
fn tidy(fields: &mut Vec<Field>) {
    fields.retain_mut(|Field { name, value, .. }| {
        if value.trim_ascii().len() < value.len() {
            *value = value.slice_ref(value.trim_ascii());
        }
        !(value.is_empty() && *name == "cookie")
    });
}

/// Leaves one `cookie` field, in the place of the first (RFC 9114 section 4.2.1). Returns the bytes that this copied.
fn join_cookies(fields: &mut Vec<Field>) -> usize {
    let mut places = (0..fields.len()).filter(|&at| fields[at].name == "cookie");
    let [Some(first), Some(_)] = [places.next(), places.next()] else { return 0 };
    let crumbs: Vec<_> = fields.extract_if(first.., |field| field.name == "cookie").collect();
    let joined = crumbs.iter().map(|crumb| &crumb.value[..]).collect::<Vec<_>>().join(&b"; "[..]);
    let sensitivity = crumbs.iter().map(|crumb| crumb.sensitivity).max().unwrap_or_default();
    fields.insert(first, Field::new("cookie", joined).with_sensitivity(sensitivity));
    fields[first].value.len()
}

pub(crate) fn spell_address(address: IpAddr) -> Bytes {
    const LONGEST: usize = 45;
    let mut text = [0; LONGEST];
    let mut rest = &mut text[..];
    let written = match address {
        // `fmt` would take longer than all of the other fields.
        IpAddr::V4(address) => {
            address.octets().into_iter().zip([".", ".", ".", ""]).try_for_each(|(octet, end)| {
                rest.write_all(itoa::Buffer::new().format(octet).as_bytes())?;
                rest.write_all(end.as_bytes())
            })
        }
        IpAddr::V6(address) => write!(rest, "{address}"),
    };
    written.expect("no address is longer");
    let length = LONGEST - rest.len();
    Bytes::copy_from_slice(&text[..length])
}
