//! The backends: real HTTP servers that run each [`Call`]'s own handler. They share one database, which loses nothing.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use http::request::Parts;
use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use larkwire::Body;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use crate::draw::{one_in, spell, up_to};
use crate::kernel::{self, Machine};
use crate::story::WORLD;
use crate::world::call::{Call, Visit, trickle};
use crate::world::net::Node;
use crate::world::net::streams::{Path, Stream, Watch};
use crate::world::settings::SETTLE_PATH;
use crate::world::{Open, Scene, gateway, world};

const GRACE: Duration = Duration::from_secs(5);

/// Answers the requests that the edge makes itself.
pub(crate) type Others = fn(Parts) -> LocalBoxFuture<'static, Response<Body>>;

pub(crate) struct Backend {
    index: usize,
    pub(crate) machine: Rc<Machine>,
    listener: RefCell<Option<mpsc::UnboundedSender<Stream>>>,
    connections: RefCell<Vec<Watch>>,
    at_work: RefCell<Vec<Weak<Open>>>,
    /// And until when.
    ailment: Cell<Option<(Ailment, Duration)>>,
}

/// What a backend may do to some of its requests.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ailment {
    /// It gets to them late.
    Slow,
    /// It answers 503, and does not act.
    Refusing,
    /// It acts, and then breaks the connection.
    Hanging,
    /// It breaks off in the middle of a body.
    Breaking,
    /// A proxy before it answers 502, and the request runs later.
    Proxied,
}

#[derive(Clone)]
struct Local;

impl<F: Future + 'static> hyper::rt::Executor<F> for Local {
    fn execute(&self, task: F) {
        spawn_local(task);
    }
}

impl Backend {
    pub(crate) fn new(index: usize) -> Self {
        Self {
            index,
            machine: Machine::named(Node::Backend(index).to_string()),
            listener: None.into(),
            connections: RefCell::default(),
            at_work: RefCell::default(),
            ailment: None.into(),
        }
    }

    /// Starts it again whenever it has ended.
    pub(crate) async fn supervise(&'static self, others: Others) {
        loop {
            self.machine.spawn(self.serve(others)).ended().await;
            world().homes.on_trouble(self.index);
            sleep(spell(8000)).await;
        }
    }

    /// It takes no more connections, and ends once the open ones have.
    pub(crate) fn stop(&self) {
        self.listener.take();
        world().homes.on_trouble(self.index);
    }

    pub(crate) fn afflict(&self, ailment: Ailment, length: Duration) {
        self.ailment.set(Some((ailment, kernel::elapsed() + length)));
    }

    pub(crate) fn accept(&self, stream: Stream) -> io::Result<()> {
        self.connections.borrow_mut().retain(|connection| connection.has_unread().is_some());
        self.connections.borrow_mut().push(stream.watch());
        let is_taken = self.listener.borrow().as_ref().is_some_and(|listener| listener.send(stream).is_ok());
        if is_taken { Ok(()) } else { Err(io::ErrorKind::ConnectionRefused.into()) }
    }

    /// Whether a call of that subject, or of any if none is given, is with a handler or may be on its way to one.
    pub(crate) fn may_be_at_work_on(&self, subject: Option<&Rc<str>>) -> bool {
        let mut calls = self.at_work.borrow_mut();
        calls.retain(|call| call.strong_count() > 0);
        let is_at_work =
            calls.iter().filter_map(Weak::upgrade).any(|work| subject.is_none_or(|it| it == work.subject()));
        is_at_work || self.connections.borrow().iter().any(|connection| connection.has_unread() == Some(true))
    }

    async fn serve(&'static self, others: Others) {
        note!(WORLD, "starts");
        let (listener, mut accepted) = mpsc::unbounded_channel();
        self.listener.replace(Some(listener));
        let (stop, stopping) = watch::channel(());
        let mut connections = JoinSet::new();
        while let Some(stream) = accepted.recv().await {
            connections.spawn_local(self.serve_connection(stream, stopping.clone(), others));
        }
        drop(stop);
        _ = timeout(GRACE, connections.join_all()).await;
    }

    async fn serve_connection(
        &'static self,
        stream: Stream,
        mut stopping: watch::Receiver<()>,
        others: Others,
    ) {
        let Path::ToBackend { edge, .. } = stream.path else { unreachable!("only edges call backends") };
        // A handler goes on when its connection has gone.
        let service = service_fn(move |request| {
            let handling = spawn_local(self.handle(edge, request, others));
            async {
                let mut response = handling.await??;
                gateway::grant_all(response.headers_mut());
                io::Result::Ok(response)
            }
        });
        // Left to find out the protocol, hyper takes a preface that comes in two parts for HTTP/1.1.
        let builder = auto::Builder::new(Local);
        let builder = if world().settings.backend_scheme == "h2c" {
            builder.http2_only()
        } else {
            builder.http1_only()
        };
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            _ = &mut connection => return,
            _ = stopping.changed() => connection.as_mut().graceful_shutdown(),
        }
        _ = connection.await;
    }

    async fn handle(
        &self,
        edge: usize,
        request: Request<Incoming>,
        others: Others,
    ) -> io::Result<Response<Body>> {
        world().homes.on_request(self.index, request.headers());
        let (mut head, body) = request.into_parts();
        gateway::arrive(&mut head, SETTLE_PATH);
        let ailment =
            self.ailment.get().filter(|(_, until)| kernel::elapsed() < *until).map(|(ailment, _)| ailment);
        let ailment = if one_in(3) { None } else { ailment };
        let delay = if matches!(ailment, Some(Ailment::Slow)) { spell(15_000) } else { up_to(20) };
        let Some(call) = Call::arriving(&head).or_else(|| world().records.call_of(&head)) else {
            sleep(delay).await;
            return match ailment {
                Some(Ailment::Refusing | Ailment::Proxied) => {
                    Ok(Response::builder().status(503).body(Body::empty()).expect("it is valid"))
                }
                Some(Ailment::Hanging) => {
                    others(head).map(|_| Err(io::ErrorKind::ConnectionAborted.into())).await
                }
                Some(Ailment::Breaking) => Ok(others(head)
                    .await
                    .map(|_| trickle([Err(io::ErrorKind::ConnectionAborted.into())], 20))),
                _ => Ok(others(head).await),
            };
        };
        if !head.method.is_safe() {
            _ = world().writes.send(Scene { phone: call.phone, edge, backend: self.index });
        }
        let at_work = Rc::new(world().open(&call.subject));
        self.at_work.borrow_mut().push(Rc::downgrade(&at_work));
        let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
        let lengths = (body.len(), call.request.body().len());
        check!(
            call.subject,
            body == call.request.body(),
            "call {} has arrived with another body: {lengths:?} bytes",
            call.id
        );

        let is_breaking = matches!(ailment, Some(Ailment::Breaking));
        let visit = Visit { call: call.clone(), edge, headers: head.headers, is_breaking };
        let error = |status| visit.answer(Response::builder().status(status), Bytes::new());
        sleep(delay).await;
        match ailment {
            Some(Ailment::Refusing) => Ok(error(503)),
            Some(Ailment::Proxied) if !world().settings.backend_is_direct => {
                let response = error(502);
                spawn_local(async move {
                    sleep(spell(15_000)).await;
                    (call.handler)(visit).await;
                    drop(at_work);
                });
                Ok(response)
            }
            Some(Ailment::Hanging) => {
                (call.handler)(visit).await;
                Err(io::ErrorKind::ConnectionAborted.into())
            }
            _ => Ok((call.handler)(visit).await),
        }
    }
}
