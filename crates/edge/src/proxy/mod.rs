//! What each worker does with a request: one in, one response out, through five phases.
//!
//! | Phase | Where | Gives |
//! | --- | --- | --- |
//! | Route | [`route`] | A [`Job`] |
//! | Take the body | [`body`] | A `Whole` body, or a declared stream |
//! | Answer from a store | `cache` or `payments` | An answer, or the right to ask a backend |
//! | Upstream | [`upstream`], and `backend` below it | The backend's response |
//! | Finish | [`finish`] | The response, counted and logged |
//!
//! Any phase may end a request with a [`Refusal`], which goes straight to the last.
//!
//! HTTP/3 and TCP differ only in [`doors`]. Whatever needs no waiting, such as a hit, is answered by [`Proxy::begin`]
//! itself. All else is one future, whose room is given back with the response's head.

mod access;
mod body;
mod clients;
mod doors;
mod early;
mod finish;
mod forwarded;
mod route;
mod unchunked;
mod upstream;

use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::FutureExt;
use http::{Response, StatusCode};
use larkwire_runtime::{Body, semantics};
use larkwire_server::RequestHead;
use parking_lot::Mutex;

pub(crate) use self::access::Audience;
use self::finish::{Turn, Visit};
use self::route::Job;
use crate::admission;
use crate::cache::{Cache, Lookup, Miss};
use crate::compress::Compressor;
use crate::config::Networks;
use crate::directory::Published;
use crate::fields::Fields;
use crate::head::Head;
use crate::inbound::Inbound;
use crate::metrics::Metrics;
use crate::outgoing::{Outgoing, Told};
use crate::payments::{Keyed, Payments};
use crate::rate_limit::Arrival;
use crate::refusal::{Answer, Refusal};
use crate::routes::{Route, Routes};
use crate::streams::Streams;

#[derive(Clone)]
pub(crate) struct Proxy(Rc<Worker>);

/// What a reload swaps. Each worker has its own, so the lock is free.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Live {
    pub(crate) routes: Routes,
    /// Those whose `x-forwarded-for` is believed.
    pub(crate) balancers: Networks,
    pub(crate) audience: Audience,
}

struct Worker {
    live: Arc<Mutex<Live>>,
    cache: Cache,
    compressor: Compressor,
    streams: Streams,
    directory: Arc<Published>,
    payments: Arc<Payments>,
    metrics: Arc<Metrics>,
}

/// How far a request gets without waiting.
enum Begun {
    Answered(Outgoing),
    Waiting(Waiting),
}

type Waiting = Pin<Box<dyn Future<Output = Outgoing>>>;

impl Proxy {
    pub(crate) fn new(
        live: Arc<Mutex<Live>>,
        cache: Cache,
        streams: Streams,
        directory: Arc<Published>,
        payments: Arc<Payments>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let compressor = cache.compressor().clone();
        Self(Rc::new(Worker { live, cache, compressor, streams, directory, payments, metrics }))
    }

    fn begin(&self, head: RequestHead, body: Body, turn: Turn) -> Begun {
        if Cache::is_neighbours(&head) {
            return self.later(Visit::begin(&head, None, turn), async |worker| {
                worker.cache.lend(head, body, |name| worker.live.lock().routes.cached(name)).await
            });
        }
        let mut request = Inbound::new(head);
        let live = self.0.live.lock();
        let (peer, arrival) = route::client(&request, &live.balancers);
        let route = route::find(&live.routes, &mut request);
        if let Some(early) = request.head.early.take() {
            let may_run_twice = route.is_ok_and(|route| route::may_run_early(&route));
            let proxy = self.clone();
            let serve = move |head, turn| proxy.answer(head, Body::empty(), turn);
            return Begun::later(early::serve(serve, request.head, early, may_run_twice));
        }
        if let Ok(route) = &route
            && let Some(key) = admission::awaited_key(&route.gates, &request.head.fields)
        {
            let proxy = self.clone();
            return Begun::later(key.then(move |()| proxy.answer(request.head, body, turn)));
        }
        let arrival = if matches!(turn, Turn::Repeat(_)) { Arrival::Counted } else { arrival };
        let mut visit = Visit::begin(&request.head, route.as_ref().ok().cloned(), turn);
        if !live.audience.is_empty() {
            visit.report_to(&live.audience, peer, &request.head);
        }
        drop(live);
        visit.prepare_steps(&request.head, &peer);
        let mut job = route::job(request, &body, &peer, arrival, route);
        if let Ok(Job::Stamp | Job::Padding | Job::Directory(_)) = job {
            visit.skip_steps();
        }
        if let Ok(Job::Pay(_, head, _) | Job::Forward(head, _)) = &mut job {
            visit.forward(head);
        }
        if let Ok(Job::Forward(head, route)) = &job
            && let Some(limit) = &route.rules.client_silence
        {
            crate::streams::limit_silence(head, **limit);
        }
        let answer = match job {
            Err(refusal) => Err(refusal),
            Ok(Job::Stamp) => self.0.stamp(),
            Ok(Job::Padding) => Ok(padding()),
            Ok(Job::Directory(question)) => self.0.directory.answer(question),
            Ok(Job::Answer(response)) => return Begun::Answered(self.0.finish(visit, Ok(response))),
            Ok(Job::Decline(keyed, response)) => {
                return self.later(visit, async move |worker| {
                    worker.payments.check_unused(&keyed).await.map(|()| response)
                });
            }
            Ok(Job::Status(keyed)) => {
                return self.later(visit, async move |worker| worker.payments.status(&keyed).await);
            }
            Ok(Job::Pay(keyed, head, route)) => {
                return self.later(visit, async |worker| worker.pay(keyed, head, body, route).await);
            }
            Ok(Job::Forward(head, route)) if head.has_safe_methods() => {
                return self.0.begin_read(visit, head, body, route);
            }
            Ok(Job::Forward(head, route)) => {
                return self.later(visit, async |worker| worker.write(head, body, route).await);
            }
        };
        Begun::Answered(self.0.finish(visit, answer.map(Outgoing::from)))
    }

    /// Begins a request now, and gives its response in time.
    fn answer(&self, head: RequestHead, body: Body, turn: Turn) -> impl Future<Output = Outgoing> + use<> {
        let begun = self.begin(head, body, turn);
        async move {
            match begun {
                Begun::Answered(response) => response,
                Begun::Waiting(waiting) => waiting.await,
            }
        }
    }

    fn later<R: Into<Outgoing>>(
        &self,
        visit: Visit,
        job: impl AsyncFnOnce(&Worker) -> Result<R, Refusal> + 'static,
    ) -> Begun {
        let worker = self.0.clone();
        Begun::later(async move {
            let answer = job(&worker).await;
            worker.finish(visit, answer.map(Into::into))
        })
    }
}

impl Begun {
    fn later(response: impl Future<Output = Outgoing> + 'static) -> Self {
        Self::Waiting(Box::pin(response))
    }
}

impl Worker {
    fn begin_read(self: &Rc<Self>, visit: Visit, head: Head, mut body: Body, route: Arc<Route>) -> Begun {
        let mut miss = None;
        if Cache::covers(&head, &route) {
            match self.cache.look_up(&head, &body, &route) {
                Lookup::Answered(response) => return Begun::Answered(self.finish(visit, Ok(response))),
                Lookup::Missed(missed) => miss = Some(missed),
            }
        }
        let worker = self.clone();
        Begun::later(async move {
            let told = worker.read(&head, &mut body, &route, &mut miss).await;
            worker.finish(visit, told)
        })
    }

    /// A read that needs a backend, or another read's fetch. It has a `miss` if the route has a cache for it.
    async fn read(&self, head: &Head, body: &mut Body, route: &Arc<Route>, miss: &mut Option<Miss>) -> Told {
        let mut forward = async || {
            let upload = body::take(std::mem::take(body), head, route).await?;
            upstream::send(head, upload, route).await
        };
        let told = match miss.take() {
            Some(miss) => self.cache.fetch(miss, head, route, forward).await,
            None => forward().await,
        };
        let told = told.map(|response| self.compressor.apply(head.offer, response));
        told.map(|response| self.follow_stream(head, response))
    }

    async fn pay(&self, keyed: Box<Keyed>, head: Head, body: Body, route: Arc<Route>) -> Answer {
        let write = self.cache.begin_write(&head, &route)?;
        let body = body::take_whole(body, &head, &route).await?;
        write.run(|write| self.payments.clone().pay((keyed, head, body), route, write)).await
    }

    async fn write(&self, head: Head, body: Body, route: Arc<Route>) -> Told {
        let write = self.cache.begin_write(&head, &route)?;
        let upload = body::take(body, &head, &route).await?;
        let offer = head.offer;
        let response = write.run(|write| upstream::send_write(head, upload, route, write)).await?;
        Ok(self.compressor.apply(offer, response))
    }

    fn stamp(&self) -> Answer {
        let mut response = no_content();
        self.payments.add_stamp(response.headers_mut())?;
        self.payments.add_slots(response.headers_mut());
        Ok(response)
    }

    fn follow_stream(&self, request: &Head, response: Outgoing) -> Outgoing {
        let may_be_stream = response.body.as_bytes().is_none()
            && (request.is_open_ended()
                || response.head.first_value("content-type").is_some_and(semantics::is_stream_type));
        if may_be_stream { self.streams.follow(request, response.into_response()).into() } else { response }
    }

    fn finish(&self, visit: Visit, told: Told) -> Outgoing {
        visit.finish(told, &self.payments, &self.metrics)
    }
}

fn padding() -> Response<Body> {
    Response::new(bytes::Bytes::from_static(&[0; 20_000]).into())
}

fn no_content() -> Response<Body> {
    let mut response = Response::new(Body::empty());
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}
