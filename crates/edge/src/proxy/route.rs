//! The first phase: which route a request belongs to, whether it keeps that route's rules, and what it asks for.
//!
//! Nothing here waits, so a request's future holds little more than the [`Job`].

use std::sync::Arc;

use http::header::{EXPECT, HOST};
use http::request::Parts;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderName, Method, Response, StatusCode, Uri};
use http_body::Body as _;
use larkwire::directory::Question;
use larkwire::payment::{KEY, QUERY, Query, SECRET, STAMP};
use larkwire::server::{Interim, Peer, UploadLimit};
use larkwire::whole_writes;
use larkwire::{Body, HeaderList, semantics};

use super::{body, clients, forwarded};
use crate::admission::{self, Kind};
use crate::config::Networks;
use crate::head::{Flow, Head};
use crate::headers;
use crate::payments::{Keyed, Proof};
use crate::rate_limit::Arrival;
use crate::refusal::Refusal;
use crate::routes::{Route, Routes};

const FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
/// Where a `URLRequest` keeps its payment, until Larkwire's client makes a key of it.
const HANDLE: HeaderName = HeaderName::from_static("larkwire-handle");

/// What a valid request asks for.
pub(super) enum Job {
    /// The ledger's stamp, which belongs to no route.
    Stamp,
    /// Nor does padding.
    Padding,
    /// Nor does the directory.
    Directory(Question),
    Status(Box<Keyed>),
    Pay(Box<Keyed>, Head, Arc<Route>),
    Forward(Head, Arc<Route>),
}

/// Makes the request's URI absolute, and finds its route.
pub(super) fn find(routes: &Routes, parts: &mut Parts) -> Result<Arc<Route>, Refusal> {
    let host = make_absolute(parts)?;
    let route = routes.find(&parts.method, &host, parts.uri.path(), |name| values(parts, name).next())?;
    // The route's limits are the only ones, as they are over TCP.
    if let Some(limit) = parts.extensions.get::<UploadLimit>() {
        limit.lift();
    }
    Ok(route)
}

/// Who sent the request: the connection's peer, or the client that one of the `balancers` names.
pub(super) fn client(parts: &Parts, balancers: &Networks) -> (Peer, Arrival) {
    let mut peer = *parts.extensions.get::<Peer>().expect("the server adds it to every request");
    if balancers.contains(peer.addr.ip())
        && let Some(client) = forwarded::client(values(parts, &FORWARDED_FOR), balancers)
    {
        peer.addr.set_ip(client);
        return (peer, Arrival::Forwarded);
    }
    (peer, Arrival::Direct)
}

/// The values of a header. Over HTTP/3 only the list is sure to have them.
pub(super) fn values<'a>(parts: &'a Parts, name: &HeaderName) -> impl DoubleEndedIterator<Item = &'a [u8]> {
    let (listed, mapped) = match parts.extensions.get() {
        Some(HeaderList(fields)) => (&fields[..], None),
        None => (&[][..], Some(parts.headers.get_all(name))),
    };
    let listed = listed.iter().filter(move |field| field.name == name.as_str()).map(|field| &field.value[..]);
    listed.chain(mapped.into_iter().flatten().map(|value| value.as_bytes()))
}

/// Checks a request against its route's rules, and cleans its head.
pub(super) fn job(
    parts: &mut Parts,
    content: &Body,
    peer: &Peer,
    arrival: Arrival,
    route: Result<Arc<Route>, Refusal>,
) -> Result<Job, Refusal> {
    clients::admit(parts)?;
    let query = query(parts);
    if query == Some(Query::Stamp) {
        return Ok(Job::Stamp);
    }
    if query == Some(Query::Padding) {
        return Ok(Job::Padding);
    }
    if let Some(question) = Question::from_head(parts) {
        return Ok(Job::Directory(question));
    }
    let route = route?;
    if headers::has_other_coding(&parts.headers) {
        return Err(Refusal::BAD_CODING);
    }
    let is_query = parts.headers.contains_key(QUERY);
    if is_query && query.is_none() {
        return Err(Refusal::BAD_QUERY);
    }
    if !is_query && !route.pool.has_room_for(&parts.uri) {
        return Err(Refusal::LONG_TARGET);
    }
    if parts.headers.contains_key(HANDLE) {
        return Err(Refusal::STRAY_HANDLE);
    }
    let honours_key = !semantics::is_surely_safe(parts.method.as_str().as_bytes());
    // A key counts on every route, because clients retry on the strength of it.
    let keyed = is_query || (honours_key && parts.headers.contains_key(KEY));
    // Its client takes it for a payment, and would send it again.
    if !keyed
        && !parts.method.is_safe()
        && [SECRET, STAMP].iter().any(|name| parts.headers.contains_key(name))
    {
        return Err(Refusal::BAD_HANDLE);
    }
    let proof = keyed.then(|| Proof::read(&parts.headers)).transpose()?;
    let flow = if keyed { Flow::Whole } else { flow(parts, &route) };
    let head = Head::forward(parts, peer, flow);
    admission::admit(&route.gates, &head, Kind::of(&head, content, keyed), arrival)?;
    if !is_query && !content.is_end_stream() {
        body::admit(&head, &route)?;
        invite_body(parts);
    }
    Ok(match proof.map(|proof| proof.into_keyed(&head, &route, peer.addr)).transpose()? {
        Some(keyed) if is_query => Job::Status(keyed),
        Some(keyed) => Job::Pay(keyed, head, route),
        None => Job::Forward(head, route),
    })
}

/// How a request with no key crosses the edge.
fn flow(request: &Parts, route: &Route) -> Flow {
    let fields = &request.headers;
    let is_flagged = route.rules.streaming || whole_writes::is_flagged(fields);
    if semantics::is_stream(fields) || is_flagged && !request.method.is_safe() {
        Flow::Stream
    } else {
        Flow::Whole
    }
}

/// Moves an HTTP/1.1 `host` into the URI, so that one name decides the route, the key's scope and what
/// the backend is told. A name in the URI wins (RFC 9112 section 3.2.2).
fn make_absolute(head: &mut Parts) -> Result<Authority, Refusal> {
    if head.method == Method::CONNECT {
        return Err(Refusal::BAD_METHOD);
    }
    if !head.uri.path().starts_with('/') {
        return Err(Refusal::BAD_PATH);
    }
    if head.headers.get_all(HOST).iter().nth(1).is_some() {
        return Err(Refusal::BAD_HOST);
    }
    if head.uri.authority().is_none() {
        let host = head.headers.get(HOST).ok_or(Refusal::BAD_HOST)?;
        let path = head.uri.path_and_query().map_or(PathAndQuery::from_static("/"), Clone::clone);
        let uri = Uri::builder().scheme(Scheme::HTTPS).authority(host.as_bytes()).path_and_query(path);
        head.uri = uri.build().map_err(|_| Refusal::BAD_HOST)?;
    }
    head.uri.authority().filter(|host| is_host_and_port(host)).cloned().ok_or(Refusal::BAD_HOST)
}

/// RFC 9110 section 7.2. `http` also takes a user, no name, and any text as a port, which the route would
/// ignore and a backend might not.
fn is_host_and_port(authority: &Authority) -> bool {
    let name = authority.host();
    !name.is_empty()
        && match authority.as_str().strip_prefix(name).map(str::as_bytes) {
            Some([]) => true,
            Some([b':', port @ ..]) => port.iter().all(u8::is_ascii_digit),
            _ => false,
        }
}

fn query(head: &Parts) -> Option<Query> {
    (head.method == Query::METHOD).then(|| Query::from_headers(&head.headers))?
}

/// Answers `expect: 100-continue` (RFC 9110 section 10.1.1). Over HTTP/1.1 hyper does, and over HTTP/2 it cannot.
fn invite_body(head: &Parts) {
    if head
        .headers
        .get(EXPECT)
        .is_some_and(|value| value.as_bytes().trim_ascii().eq_ignore_ascii_case(b"100-continue"))
        && let Some(interim) = head.extensions.get::<Interim>()
    {
        let mut response = Response::new(());
        *response.status_mut() = StatusCode::CONTINUE;
        interim.send(response);
    }
}
