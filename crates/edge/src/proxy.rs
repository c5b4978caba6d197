//! The service that each worker runs: one request in, one response out.

use std::convert::Infallible;
use std::future::ready;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use http::header::{EXPECT, HOST};
use http::request::Parts;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{Method, Request, Response, StatusCode, Uri};
use http_body::Body as _;
use larkwire::payment::{KEY, QUERY, Query, SECRET, STAMP, Verdict};
use larkwire::server::{Interim, Peer, UploadLimit};
use larkwire::{Body, Timeouts};
use parking_lot::Mutex;

use crate::backend::Delivery;
use crate::buffer::SMALL_BODY_BYTES;
use crate::first_bytes::{self, Kind};
use crate::head::Head;
use crate::headers;
use crate::metrics::Metrics;
use crate::payments::{self, Keyed, Payments, Proof};
use crate::progress::Progress;
use crate::refusal::{Answer, Refusal};
use crate::routes::{Route, Routes};

#[derive(Clone)]
pub(crate) struct Proxy(Rc<Worker>);

/// What a reload swaps. Each worker has its own, so the lock is free.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Live {
    pub(crate) routes: Routes,
    pub(crate) access_log: bool,
}

struct Worker {
    live: Arc<Mutex<Live>>,
    payments: Arc<Payments>,
    metrics: Arc<Metrics>,
}

/// One request, as it is counted and logged.
struct Visit {
    worker: Rc<Worker>,
    started: Instant,
    route: Option<Arc<Route>>,
    logged: Option<Box<(Peer, Method, Uri)>>,
}

/// What a valid request asks for.
enum Job {
    Status(Box<Keyed>),
    Pay(Box<Keyed>, Head),
    Forward(Head),
}

impl Proxy {
    pub(crate) fn new(live: Arc<Mutex<Live>>, payments: Arc<Payments>, metrics: Arc<Metrics>) -> Self {
        Self(Rc::new(Worker { live, payments, metrics }))
    }
}

impl tower_service::Service<Request<Body>> for Proxy {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = Pin<Box<dyn Future<Output = Result<Response<Body>, Infallible>>>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    /// All that needs no waiting is done here, so that the future holds little more than the cleaned head.
    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let (worker, started) = (self.0.clone(), Instant::now());
        let (mut parts, body) = request.into_parts();
        let peer = *parts.extensions.get::<Peer>().expect("the server adds it to every request");
        let (route, access_log) = {
            let live = worker.live.lock();
            let route = make_absolute(&mut parts)
                .and_then(|host| live.routes.find(&parts.method, &host, parts.uri.path()));
            (route, live.access_log)
        };
        let logged = access_log.then(|| Box::new((peer, parts.method.clone(), parts.uri.clone())));
        let visit = Visit { worker, started, route: route.as_ref().ok().cloned(), logged };
        // The route's limits are the only ones, as they are over TCP.
        if let Some(limit) = parts.extensions.get::<UploadLimit>().filter(|_| route.is_ok()) {
            limit.lift();
        }
        match query(&parts) {
            Some(Query::Stamp) => return Box::pin(ready(visit.end(visit.worker.stamp()))),
            Some(Query::Key) => {
                let answer =
                    |route: Arc<Route>| (!route.rules.require_key).then(no_content).ok_or(Refusal::NO_KEY);
                return Box::pin(ready(visit.end(route.and_then(answer))));
            }
            Some(Query::Status) | None => {}
        }
        match route.and_then(|route| Ok((prepare(&parts, &body, &peer, &route)?, route))) {
            Err(refusal) => Box::pin(ready(visit.end(Err(refusal)))),
            Ok((Job::Status(keyed), _)) => {
                Box::pin(async move { visit.end(visit.worker.payments.status(&keyed).await) })
            }
            Ok((Job::Pay(keyed, head), route)) => {
                Box::pin(async move { visit.end(visit.worker.pay(keyed, head, body, route).await) })
            }
            Ok((Job::Forward(mut head), route)) => {
                let kind = Kind::of(&parts.headers);
                Box::pin(async move { visit.end(forward(&mut head, body, kind, &route).await) })
            }
        }
    }
}

impl Visit {
    /// Dates, counts and logs the response.
    fn end(&self, answer: Answer) -> Result<Response<Body>, Infallible> {
        let reason = answer.as_ref().err().map(|refusal| refusal.reason);
        let mut response = answer.unwrap_or_else(|refusal| self.worker.refuse(refusal));
        headers::date(response.headers_mut());
        let (status, waited) = (response.status(), self.started.elapsed());
        if let Some(route) = &self.route {
            route.meter.record(status, waited);
            let timeouts =
                Timeouts { head: route.rules.head_timeout(), body_stall: *route.rules.body_timeout };
            response.extensions_mut().get_or_insert(timeouts);
        }
        if let Some((peer, method, uri)) = self.logged.as_deref() {
            // The query is left out, as it often holds a token.
            tracing::info!(
                target: "access",
                peer = %peer.addr,
                protocol = ?peer.protocol,
                method = method.as_str(),
                host = uri.host(),
                path = uri.path(),
                status = status.as_u16(),
                verdict = Verdict::from_headers(response.headers()).map(Verdict::as_str),
                reason,
                bytes = response.body().size_hint().exact(),
                head_us = waited.as_micros() as u64,
            );
        }
        Ok(response)
    }
}

impl Worker {
    async fn pay(&self, keyed: Box<Keyed>, head: Head, body: Body, route: Arc<Route>) -> Answer {
        let (body, progress) = Progress::watch(body);
        let read = progress.timeout(*route.rules.body_timeout, payments::read_body(body, &head));
        let (body, charge) = read.await.ok_or(Refusal::SLOW_BODY)??;
        self.payments.clone().pay((keyed, head, body), route, charge).await
    }

    fn stamp(&self) -> Answer {
        let mut response = no_content();
        response.headers_mut().insert(STAMP, self.payments.stamp().ok_or(Refusal::LEDGER_DOWN)?.into());
        self.payments.add_slots(response.headers_mut());
        Ok(response)
    }

    fn refuse(&self, refusal: Refusal) -> Response<Body> {
        self.metrics.refused(refusal);
        let mut response = Response::from(refusal);
        if refusal.verdict == Verdict::Stale
            && let Some(stamp) = self.payments.stamp()
        {
            response.headers_mut().insert(STAMP, stamp.into());
        } else if refusal == Refusal::LEDGER_DOWN {
            self.payments.add_slots(response.headers_mut());
        }
        response
    }
}

fn no_content() -> Response<Body> {
    let mut response = Response::new(Body::empty());
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}

/// Checks a request against its route's rules, and cleans its head.
fn prepare(parts: &Parts, body: &Body, peer: &Peer, route: &Route) -> Result<Job, Refusal> {
    if headers::has_other_coding(&parts.headers) {
        return Err(Refusal::BAD_CODING);
    }
    let is_query = parts.headers.contains_key(QUERY);
    if is_query && query(parts).is_none() {
        return Err(Refusal::BAD_QUERY);
    }
    if !is_query && !route.pool.has_room_for(&parts.uri) {
        return Err(Refusal::LONG_TARGET);
    }
    // A key counts on every route, because clients retry on the strength of it.
    let keyed = is_query || (honours_key(&parts.method) && parts.headers.contains_key(KEY));
    // Its client takes it for a payment, and would send it again.
    if !keyed
        && !parts.method.is_safe()
        && [SECRET, STAMP].iter().any(|name| parts.headers.contains_key(name))
    {
        return Err(Refusal::BAD_HANDLE);
    }
    if !keyed && route.rules.require_key && needs_key(&parts.method) {
        return Err(Refusal::NO_KEY);
    }
    let proof = keyed.then(|| Proof::read(&parts.headers)).transpose()?;
    if !body.is_end_stream() {
        invite_body(parts);
    }
    let head = Head::forward(parts, parts.uri.authority().ok_or(Refusal::BAD_HOST)?, peer);
    Ok(match proof.map(|proof| proof.into_keyed(&head, route, peer.addr)).transpose()? {
        Some(keyed) if is_query => Job::Status(keyed),
        Some(keyed) => Job::Pay(keyed, head),
        None => Job::Forward(head),
    })
}

async fn forward(head: &mut Head, mut body: Body, kind: Kind, route: &Route) -> Answer {
    let _charge;
    if head.length.is_none_or(|length| length <= SMALL_BODY_BYTES as u64) && body.as_bytes().is_none() {
        (body, _charge) = first_bytes::read(head, body, kind, route).await?;
    }
    route.pool.send(head, body, Delivery::of(head), &route.rules).await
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

/// [`Method::is_safe`] would leave out QUERY too, and whatever else the library learns of.
fn honours_key(method: &Method) -> bool {
    !matches!(*method, Method::GET | Method::HEAD | Method::OPTIONS | Method::TRACE)
}

/// Methods are case-sensitive (RFC 9110 section 9.1), but some backends read `post` as POST.
fn needs_key(method: &Method) -> bool {
    ["POST", "PATCH"].iter().any(|name| name.eq_ignore_ascii_case(method.as_str()))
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
