//! The service that each worker runs: one request in, one response out, through five phases.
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

mod access;
mod body;
mod clients;
mod early;
mod finish;
mod forwarded;
mod route;
mod upstream;

use std::convert::Infallible;
use std::future::ready;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use http::request::Parts;
use http::{Request, Response, StatusCode};
use larkwire::Body;
use larkwire::server::EarlyData;
use parking_lot::Mutex;

use self::finish::{Turn, Visit};
use self::route::Job;
use crate::cache::{Cache, Lookup};
use crate::config::Networks;
use crate::directory::Published;
use crate::head::Head;
use crate::metrics::Metrics;
use crate::payments::{Keyed, Payments};
use crate::rate_limit::Arrival;
use crate::refusal::Answer;
use crate::routes::{Route, Routes};
use crate::streams::Streams;

#[derive(Clone)]
pub(crate) struct Proxy(Rc<Worker>);

type Answering = Pin<Box<dyn Future<Output = Result<Response<Body>, Infallible>>>>;

/// What a reload swaps. Each worker has its own, so the lock is free.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Live {
    pub(crate) routes: Routes,
    /// Those whose `x-forwarded-for` is believed.
    pub(crate) balancers: Networks,
    pub(crate) access_log: bool,
}

struct Worker {
    live: Arc<Mutex<Live>>,
    cache: Cache,
    streams: Streams,
    directory: Arc<Published>,
    payments: Arc<Payments>,
    metrics: Arc<Metrics>,
}

impl Proxy {
    pub(crate) fn new(
        live: Arc<Mutex<Live>>,
        cache: Cache,
        streams: Streams,
        directory: Arc<Published>,
        payments: Arc<Payments>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self(Rc::new(Worker { live, cache, streams, directory, payments, metrics }))
    }
}

impl tower_service::Service<Request<Body>> for Proxy {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = Answering;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Answering {
        let (parts, body) = request.into_parts();
        self.serve(parts, body, Turn::Only)
    }
}

impl Proxy {
    /// Each job has a future of its own, so that a read does not carry the room for a payment.
    fn serve(&self, mut parts: Parts, body: Body, turn: Turn) -> Answering {
        let worker = self.0.clone();
        let live = worker.live.lock();
        let (peer, arrival) = route::client(&parts, &live.balancers);
        let route = route::find(&live.routes, &mut parts);
        if let Some(early) = parts.extensions.remove::<EarlyData>() {
            let may_run_twice = route.is_ok_and(|route| route.rules.hedge);
            let proxy = self.clone();
            let serve = move |parts, turn| proxy.serve(parts, Body::empty(), turn);
            return Box::pin(early::serve(serve, parts, early, may_run_twice));
        }
        let arrival = if matches!(turn, Turn::Repeat(_)) { Arrival::Counted } else { arrival };
        let mut visit = Visit::begin(route.as_ref().ok().cloned(), turn);
        if live.access_log {
            visit.log(peer, &parts);
        }
        drop(live);
        let mut job = route::job(&mut parts, &body, &peer, arrival, route);
        if let Ok(Job::Pay(_, head, _) | Job::Forward(head, _)) = &mut job {
            visit.forward(head);
        }
        if let Ok(Job::Forward(head, route)) = &job
            && let Some(limit) = &route.rules.client_silence
        {
            crate::streams::limit_silence(head, **limit);
        }
        match job {
            Err(refusal) => Box::pin(ready(worker.finish(visit, Err(refusal)))),
            Ok(Job::Stamp) => Box::pin(ready(worker.finish(visit, worker.stamp()))),
            Ok(Job::Padding) => Box::pin(ready(worker.finish(visit, Ok(padding())))),
            Ok(Job::Directory(question)) => {
                Box::pin(ready(worker.finish(visit, worker.directory.answer(question))))
            }
            Ok(Job::Status(keyed)) => {
                Box::pin(async move { worker.finish(visit, worker.payments.status(&keyed).await) })
            }
            Ok(Job::Pay(keyed, head, route)) => {
                Box::pin(async move { worker.finish(visit, worker.pay(keyed, head, body, route).await) })
            }
            Ok(Job::Forward(head, route)) if Cache::covers(&head, &route) => {
                match worker.cache.look_up(&head, &body, &route) {
                    Lookup::Answered(response) => Box::pin(ready(worker.finish(visit, Ok(response)))),
                    Lookup::Missed(miss) => Box::pin(async move {
                        let forward = async || read(&head, body, &route).await;
                        let answer = worker.cache.fetch(miss, &head, &route, forward).await;
                        worker.finish_read(visit, &head, answer)
                    }),
                }
            }
            Ok(Job::Forward(head, route)) if head.is_read() => {
                Box::pin(async move { worker.finish_read(visit, &head, read(&head, body, &route).await) })
            }
            Ok(Job::Forward(head, route)) => {
                Box::pin(async move { worker.finish(visit, worker.write(head, body, route).await) })
            }
        }
    }
}

impl Worker {
    async fn pay(&self, keyed: Box<Keyed>, head: Head, body: Body, route: Arc<Route>) -> Answer {
        let write = self.cache.begin_write(&head, &route)?;
        let body = body::take_whole(body, &head, &route).await?;
        write.run(|write| self.payments.clone().pay((keyed, head, body), route, write)).await
    }

    async fn write(&self, head: Head, body: Body, route: Arc<Route>) -> Answer {
        let write = self.cache.begin_write(&head, &route)?;
        let upload = body::take(body, &head, &route).await?;
        write.run(|write| upstream::send_write(head, upload, route, write)).await
    }

    fn stamp(&self) -> Answer {
        let mut response = no_content();
        self.payments.add_stamp(response.headers_mut())?;
        self.payments.add_slots(response.headers_mut());
        Ok(response)
    }

    fn finish_read(&self, visit: Visit, head: &Head, answer: Answer) -> Result<Response<Body>, Infallible> {
        self.finish(visit, answer.map(|response| self.streams.follow(head, response)))
    }

    fn finish(&self, visit: Visit, answer: Answer) -> Result<Response<Body>, Infallible> {
        Ok(visit.finish(answer, &self.payments, &self.metrics))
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

async fn read(head: &Head, body: Body, route: &Route) -> Answer {
    let upload = body::take(body, head, route).await?;
    upstream::send(head, upload, route).await
}
