//! The first phase: which route a request belongs to, whether it keeps that route's rules, and what it asks for.
//!
//! Nothing here waits, so a request's future holds little more than the [`Job`].

use std::sync::Arc;

use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, Method, Response, StatusCode, Uri};
use http_body::Body as _;
use larkwire_runtime::directory::Question;
use larkwire_runtime::payment::{KEY, QUERY, Query, SECRET, STAMP};
use larkwire_runtime::{Body, semantics, whole_writes};
use larkwire_server::Peer;

use super::{body, clients, forwarded};
use crate::admission::{self, Gate, Kind};
use crate::config::{Networks, is_host_name};
use crate::credentials;
use crate::fields::Fields;
use crate::head::{Flow, Head};
use crate::headers;
use crate::inbound::Inbound;
use crate::outgoing::Outgoing;
use crate::payments::{Keyed, Proof};
use crate::rate_limit::Arrival;
use crate::refusal::Refusal;
use crate::routes::{Route, Routes};
use crate::steps::is_among;

const FORWARDED_FOR: &str = "x-forwarded-for";
/// The fields that the edge adds to every request, after the client's.
const ADDED: [&str; 4] = [FORWARDED_FOR, "x-forwarded-proto", "x-forwarded-host", "via"];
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
    /// A step has answered it.
    Answer(Outgoing),
    /// The same for a payment, whose key must first be found unused.
    Decline(Box<Keyed>, Outgoing),
    Status(Box<Keyed>),
    Pay(Box<Keyed>, Head, Arc<Route>),
    Forward(Head, Arc<Route>),
}

/// Makes the request's URI absolute, and finds its route.
pub(super) fn find(routes: &Routes, request: &mut Inbound) -> Result<Arc<Route>, Refusal> {
    make_absolute(request)?;
    let head = &request.head;
    let host = head.uri.authority().filter(|host| is_host_and_port(host)).ok_or(Refusal::BAD_HOST)?;
    let route =
        routes.find(&head.method, host, head.uri.path(), |name| head.fields.first_value(name.as_str()))?;
    // The route's limits are the only ones, as they are over TCP.
    if let Some(limit) = &head.upload_limit {
        limit.lift();
    }
    Ok(route)
}

/// Whether a read may run before its handshake has ended. A token shows only that its client once had the address.
pub(super) fn may_run_early(route: &Route) -> bool {
    route.rules.hedge && !route.gates.iter().any(Gate::goes_by_address)
}

/// Who sent the request: the connection's peer, or the client that one of the `balancers` names.
pub(super) fn client(request: &Inbound, balancers: &Networks) -> (Peer, Arrival) {
    let mut peer = request.head.peer;
    let lines = request.stopping(FORWARDED_FOR).iter().filter(|field| field.name == FORWARDED_FOR);
    if balancers.contains(peer.addr.ip())
        && let Some(client) = forwarded::client(lines.map(|field| &field.value[..]), balancers)
    {
        peer.addr.set_ip(client);
        return (peer, Arrival::Forwarded);
    }
    (peer, Arrival::Direct)
}

/// Checks a request against its route's rules, and cleans its head.
pub(super) fn job(
    request: Inbound,
    content: &Body,
    peer: &Peer,
    arrival: Arrival,
    route: Result<Arc<Route>, Refusal>,
) -> Result<Job, Refusal> {
    let own = request.own_fields()?;
    let method = &request.head.method;
    clients::admit(&request.head, &own)?;
    let query = if method == Query::METHOD { Query::from_headers(&own) } else { None };
    if query == Some(Query::Stamp) {
        return Ok(Job::Stamp);
    }
    if query == Some(Query::Padding) {
        return Ok(Job::Padding);
    }
    if let Some(question) = Question::read(method, &request.head.uri, &own) {
        return Ok(Job::Directory(question));
    }
    let route = route?;
    if headers::has_other_coding(request.items("transfer-encoding")) {
        return Err(Refusal::BAD_CODING);
    }
    let is_query = own.contains_key(QUERY);
    if is_query && query.is_none() {
        return Err(Refusal::BAD_QUERY);
    }
    if !is_query && !route.pool.has_room_for(&request.head.uri) {
        return Err(Refusal::LONG_TARGET);
    }
    if own.contains_key(HANDLE) {
        return Err(Refusal::STRAY_HANDLE);
    }
    let honours_key = !semantics::is_surely_safe(method.as_str().as_bytes());
    // A key counts on every route, because clients retry on the strength of it.
    let keyed = is_query || (honours_key && own.contains_key(KEY));
    // Its client takes it for a payment, and would send it again.
    if !keyed && !method.is_safe() && [SECRET, STAMP].iter().any(|name| own.contains_key(name)) {
        return Err(Refusal::BAD_HANDLE);
    }
    let proof = keyed.then(|| Proof::read(&own)).transpose()?;
    let flow = if keyed { Flow::Whole } else { flow(&request, &own, &route) };
    let expects_continue = request.expects_continue();
    let mut head = Head::forward(request, peer, flow);
    if route.rules.caching.minds_credentials() {
        head.has_credentials = credentials::are_in(&head, &route.rules);
    }
    if route.rules.caching.compress && !keyed && !head.is_open_ended() {
        head.take_offer();
    }
    // No store has been asked. The route's steps run in this order for every job and protocol, and those on a response
    // in `Visit::finish`.
    let kind = match Kind::of(&head, content, keyed) {
        // With no `cors` it would get the route's own answer, which the guards are there to keep from strangers.
        Kind::Preflight if route.rules.steps.answers() && route.rules.steps.cors.is_none() => Kind::Plain,
        kind => kind,
    };
    let claims = admission::admit(&route.gates, &mut head, kind, arrival)?;
    let steps = route.steps.as_deref();
    if kind == Kind::Preflight
        && let Some(answer) = steps.and_then(|steps| steps.preflight(&head))
    {
        return answer.map(Job::Answer);
    }
    if !is_query {
        admission::check_method(&route.gates, &head)?;
        if let Some(file) = steps.and_then(|steps| steps.file(&mut head)) {
            return file.map(Job::Answer);
        }
        if let Some(answer) = steps.and_then(|steps| steps.respond(&head)) {
            return Ok(match proof {
                // A redirect would let a payment that has run here run elsewhere too.
                Some(proof) if answer.head.status().as_u16() < 400 => {
                    Job::Decline(proof.into_keyed(&head, &route, peer.addr)?, answer)
                }
                Some(_) | None => Job::Answer(answer),
            });
        }
    }
    if !is_query && !content.is_end_stream() {
        body::admit(&head, &route)?;
        if expects_continue {
            invite_body(&head);
        }
    }
    // A payment is known by what its client sent, so that a retry matches whatever has become of the route's steps.
    let keyed = proof.map(|proof| proof.into_keyed(&head, route.for_payments(), peer.addr)).transpose()?;
    if let [_, guards @ ..] = &route.gates[..]
        && !guards.is_empty()
    {
        remove_barred(&mut head, guards);
    }
    if let Some(steps) = steps {
        steps.forward(&mut head, claims)?;
    }
    Ok(match keyed {
        Some(keyed) if is_query => Job::Status(keyed),
        Some(keyed) => Job::Pay(keyed, head, route.for_payments().clone()),
        None => Job::Forward(head, route),
    })
}

/// Removes what the client has sent under the names that the routes of `guards` set or remove. Those routes set nothing
/// in its place, so the fields that the edge itself has added stay.
fn remove_barred(head: &mut Head, guards: &[Gate]) {
    let is_barred = |name: &[u8]| is_among(name, admission::barred_headers(guards));
    let barred = ADDED.into_iter().filter(|name| is_barred(name.as_bytes()));
    let added = barred.filter_map(|name| head.as_fields().iter().rfind(|field| field.name == name).cloned());
    let added = Vec::from_iter(added);
    head.remove(is_barred);
    added.into_iter().for_each(|field| head.push(field));
}

/// How a request with no key crosses the edge.
fn flow(request: &Inbound, own: &HeaderMap, route: &Route) -> Flow {
    let is_flagged = route.rules.streaming || whole_writes::is_flagged(own);
    let is_stream = request.head.fields.first_value("content-type").is_some_and(semantics::is_stream_type);
    if is_stream || is_flagged && !request.head.method.is_safe() { Flow::Stream } else { Flow::Whole }
}

/// Moves an HTTP/1.1 `host` into the URI, so that one name decides the route, the key's scope and what
/// the backend is told. A name in the URI wins (RFC 9112 section 3.2.2).
fn make_absolute(request: &mut Inbound) -> Result<(), Refusal> {
    let head = &request.head;
    if head.method == Method::CONNECT {
        return Err(Refusal::BAD_METHOD);
    }
    if !head.uri.path().starts_with('/') {
        return Err(Refusal::BAD_PATH);
    }
    let hosts = request.stopping("host");
    if hosts.values("host").nth(1).is_some() {
        return Err(Refusal::BAD_HOST);
    }
    if head.uri.authority().is_none() {
        let host = hosts.first_value("host").ok_or(Refusal::BAD_HOST)?;
        let path = head.uri.path_and_query().map_or(PathAndQuery::from_static("/"), Clone::clone);
        let uri = Uri::builder().scheme(Scheme::HTTPS).authority(host).path_and_query(path);
        request.head.uri = uri.build().map_err(|_| Refusal::BAD_HOST)?;
    }
    Ok(())
}

/// RFC 9110 section 7.2. `http` also takes a user, and any text as a port, which the route would
/// ignore and a backend might not.
fn is_host_and_port(authority: &Authority) -> bool {
    let name = authority.host();
    is_host_name(name)
        && match authority.as_str().strip_prefix(name).map(str::as_bytes) {
            Some([]) => true,
            Some([b':', port @ ..]) => port.iter().all(u8::is_ascii_digit),
            _ => false,
        }
}

/// Answers `expect: 100-continue` (RFC 9110 section 10.1.1). Over HTTP/1.1 hyper does, and over HTTP/2 it cannot.
fn invite_body(head: &Head) {
    if let Some(interim) = &head.interim {
        let mut response = Response::new(());
        *response.status_mut() = StatusCode::CONTINUE;
        interim.send(response);
    }
}
