//! The demo backend. It speaks HTTP/1.1 and cleartext HTTP/2, so any proxy can stand in front of it.
//!
//! It answers every path with that path's right body, and tells the caller what it received. Every request with an
//! idempotency key is an execution of that key, and is recorded, unless a table of [`Attempts`] turns it away.

mod attempts;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryFutureExt;
use futures_util::future::OptionFuture;
use http::header::{CACHE_CONTROL, CONNECTION, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode, Version};
use http_body::{Body, Frame, SizeHint};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::attempts::Attempts;
use self::attempts::Charge;
use crate::history::{self, Event, Executed, Fingerprinter};
use crate::workload::{self, Answer, Workload};

/// Response header: the [`Fingerprint`](history::Fingerprint) of the request as it arrived.
pub const RECEIVED: HeaderName = HeaderName::from_static("x-received");
/// Response header, for a keyed request: a random name for this execution.
pub const EXECUTION: HeaderName = HeaderName::from_static("x-execution");
/// Answers with a JSON object that maps each key to how often it was executed.
pub const EXECUTIONS_PATH: &str = "/_backend/executions";

/// Where an edge asks about an attempt.
pub const SETTLE_PATH: &str = "/settle";

/// The `cache-control` of a tile.
pub const SHAREABLE: HeaderValue = HeaderValue::from_static("public, max-age=3600");

/// An edge's connections arrive in bursts.
const BACKLOG: u32 = 4096;
const HTTP2_STREAMS: u32 = 10_000;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// How long a draining backend keeps its idle connections. Over HTTP/1.1 a request that meets a close cannot be told
/// from one that ran, so a connection that is in use is closed by a response that says so.
const LINGER: Duration = Duration::from_millis(500);

/// Answers requests and records them.
pub struct Backend {
    workload: Option<Workload>,
    history: Option<history::Writer>,
    payment_time: Duration,
    delay: Duration,
    attempts: Option<Attempts>,
    refusing: AtomicBool,
    /// Those that have no row among the attempts.
    executions: Mutex<BTreeMap<String, u32>>,
}

/// A response's body, which may keep its length to itself.
#[derive(Debug, Default)]
pub struct Content {
    rest: Bytes,
    hides_length: bool,
}

impl Backend {
    /// A backend that knows the paths of `workload` besides the built-in ones, and writes each request that it executes to `history`.
    pub fn new(workload: Option<Workload>, history: Option<history::Writer>) -> Self {
        Self {
            workload,
            history,
            payment_time: Duration::ZERO,
            delay: Duration::ZERO,
            attempts: None,
            refusing: false.into(),
            executions: Mutex::default(),
        }
    }

    /// Makes a keyed request take this long, with its execution in the middle.
    #[must_use]
    pub fn with_payment_time(self, payment_time: Duration) -> Self {
        Self { payment_time, ..self }
    }

    /// Has every request, probes included, wait this long first, as at a distant origin.
    #[must_use]
    pub fn with_delay(self, delay: Duration) -> Self {
        Self { delay, ..self }
    }

    /// Has it keep a row for each attempt that an edge names, and answer at [`SETTLE_PATH`].
    #[must_use]
    pub fn with_attempts(self, attempts: Attempts) -> Self {
        Self { attempts: Some(attempts), ..self }
    }

    /// Has it answer every request with 503 and execute none, or go back to work.
    pub fn set_refusing(&self, refusing: bool) {
        self.refusing.store(refusing, Relaxed);
    }

    /// Serves until `stop`, dealing connections out among `runtimes`. It then finishes the requests that it has begun.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        runtimes: Vec<Handle>,
        stop: CancellationToken,
    ) {
        serve_with(listener, runtimes, stop, move |request| self.clone().execute(request)).await;
    }

    /// Reads a request and executes it. One that is cut short is not executed.
    pub async fn execute(
        self: Arc<Self>,
        request: Request<impl Body<Data = Bytes, Error: std::error::Error + Send + Sync + 'static> + Unpin>,
    ) -> anyhow::Result<Response<Content>> {
        let (head, mut body) = request.into_parts();
        let path = head.uri.path_and_query().map_or("/", |target| target.as_str());
        if path == EXECUTIONS_PATH {
            let executions = serde_json::to_vec(&self.executions()?)?;
            return Ok(Response::builder()
                .header(CONTENT_TYPE, "application/json")
                .body(Content { rest: executions.into(), hides_length: false })?);
        }

        if !self.delay.is_zero() {
            sleep(self.delay).await;
        }
        if self.refusing.load(Relaxed) {
            return Ok(empty(StatusCode::SERVICE_UNAVAILABLE));
        }
        if let Some(attempts) = &self.attempts
            && head.uri.path() == SETTLE_PATH
        {
            return self.settle(attempts, &head.headers);
        }

        let mut fingerprinter = Fingerprinter::new(&head.method, &head.uri, &head.headers);
        while let Some(frame) = body.frame().await {
            if let Some(piece) = frame?.data_ref() {
                fingerprinter.body(piece);
            }
        }
        let executed = Executed::new(&head, &fingerprinter);

        let received = executed.fingerprint.to_string();
        let execution = executed.execution.clone();
        let pause = (executed.key.is_some() && !self.payment_time.is_zero()).then_some(self.payment_time / 2);
        OptionFuture::from(pause.map(sleep)).await;
        let mut author = None;
        if let Some((key, execution)) = executed.key.clone().zip(execution.clone()) {
            let names = text(&head.headers, "larkwire-attempt").zip(text(&head.headers, "larkwire-payment"));
            if let Some((attempts, (attempt, payment))) = self.attempts.as_ref().zip(names) {
                let charge = Charge {
                    attempt: attempt.into(),
                    payment: payment.into(),
                    key,
                    execution,
                    received: received.clone(),
                    path: path.into(),
                };
                if !attempts.insert(&charge)? {
                    return Ok(empty(StatusCode::CONFLICT));
                }
                author = Some(attempt);
            } else {
                *self.executions.lock().entry(key).or_default() += 1;
            }
        }
        if let Some(history) = &self.history {
            history.record(&Event::Executed(executed));
            // An execution that is missing from the history must not be confirmed.
            history.verify()?;
        }
        OptionFuture::from(pause.map(sleep)).await;
        self.respond(path, head.method.is_safe(), &received, execution.as_deref(), author)
    }

    /// How many keys have been executed, and how many of those more than once.
    pub fn keys_and_repeats(&self) -> io::Result<(usize, usize)> {
        let executions = self.executions()?;
        Ok((executions.len(), executions.values().filter(|&&count| count > 1).count()))
    }

    fn executions(&self) -> io::Result<BTreeMap<String, u32>> {
        let mut executions = self.executions.lock().clone();
        if let Some(attempts) = &self.attempts {
            for key in attempts.keys()? {
                *executions.entry(key).or_default() += 1;
            }
        }
        Ok(executions)
    }

    fn settle(&self, attempts: &Attempts, fields: &HeaderMap) -> anyhow::Result<Response<Content>> {
        let Some((attempt, payment)) = text(fields, "larkwire-settle").zip(text(fields, "larkwire-payment"))
        else {
            return Ok(empty(StatusCode::BAD_REQUEST));
        };
        match attempts.settle(attempt, payment, history::key_of(fields).unwrap_or_default())? {
            Some(Charge { attempt, execution, received, path, .. }) => {
                self.respond(&path, false, &received, Some(&execution), Some(&attempt))
            }
            None => {
                let mut void = empty(StatusCode::NO_CONTENT);
                void.headers_mut().insert("larkwire-void", attempt.parse()?);
                Ok(void)
            }
        }
    }

    fn respond(
        &self,
        path: &str,
        is_read: bool,
        received: &str,
        execution: Option<&str>,
        author: Option<&str>,
    ) -> anyhow::Result<Response<Content>> {
        let mut response = Response::builder()
            .header(CONTENT_TYPE, HeaderValue::from_static("text/plain"))
            .header(RECEIVED, received);
        if let Some(execution) = execution {
            response = response.header(EXECUTION, execution);
        }
        if let Some(attempt) = author {
            response = response.header("larkwire-result", attempt);
        }
        let answer = self.answer(path.as_bytes());
        if answer.is_shareable && is_read {
            response = response.header(CACHE_CONTROL, SHAREABLE);
        }
        let rest = workload::right_body(path.as_bytes(), answer.bytes);
        Ok(response.body(Content { rest, hides_length: !answer.has_length })?)
    }

    /// A path that no workload knows is answered with itself.
    fn answer(&self, path: &[u8]) -> Answer {
        let listed = self.workload.as_ref().and_then(|workload| workload.answer(path));
        let unknown = Answer { bytes: path.len() as u64, is_shareable: false, has_length: true };
        listed.or_else(|| workload::built_in_answer(path)).unwrap_or(unknown)
    }
}

impl Body for Content {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let piece = std::mem::take(&mut self.rest);
        Poll::Ready((!piece.is_empty()).then(|| Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        if self.hides_length { SizeHint::new() } else { SizeHint::with_exact(self.rest.len() as u64) }
    }
}

fn empty(status: StatusCode) -> Response<Content> {
    let mut response = Response::new(Content::default());
    *response.status_mut() = status;
    response
}

fn text<'a>(fields: &'a HeaderMap, name: &str) -> Option<&'a str> {
    fields.get(name)?.to_str().ok()
}

/// Listens on `address` in the current runtime, even if a backend that was killed has just left it.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted connections inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves HTTP/1.1 and cleartext HTTP/2 with `handler`, until `stop` and the end of every open request.
pub(crate) async fn serve_with<F, B>(
    listener: TcpListener,
    runtimes: Vec<Handle>,
    stop: CancellationToken,
    handler: impl Fn(Request<Incoming>) -> F + Clone + Send + 'static,
) where
    F: Future<Output = anyhow::Result<Response<B>>> + Send + 'static,
    B: Body<Data = Bytes, Error: std::error::Error + Send + Sync> + Send + 'static,
{
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http2().max_concurrent_streams(HTTP2_STREAMS).max_header_list_size(1 << 18);
    let (mut runtimes, connections) = (runtimes.iter().cycle(), TaskTracker::new());
    while let Some(accepted) = accept(&listener, &stop).await {
        let runtime = runtimes.next().expect("there is a runtime");
        match accepted.and_then(|stream| move_to(runtime, stream)) {
            Ok(stream) => {
                let (handler, stop) = (handler.clone(), stop.child_token());
                let draining = stop.clone();
                let service = service_fn(move |request: Request<Incoming>| {
                    let (is_http1, draining) = (request.version() < Version::HTTP_2, draining.clone());
                    handler(request).map_ok(move |mut response| {
                        if is_http1 && draining.is_cancelled() {
                            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                        }
                        response
                    })
                });
                let connection = http.serve_connection(TokioIo::new(stream), service).into_owned();
                runtime.spawn(connections.track_future(async move {
                    let mut connection = pin!(connection);
                    let closing = async {
                        stop.cancelled().await;
                        sleep(LINGER).await;
                    };
                    let end = tokio::select! {
                        end = &mut connection => end,
                        () = closing => {
                            connection.as_mut().graceful_shutdown();
                            connection.await
                        }
                    };
                    if let Err(error) = end {
                        tracing::debug!(%error, "a connection failed");
                    }
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
    drop(listener);
    connections.close();
    connections.wait().await;
}

/// After `stop` it still gives the connections that the kernel has queued, since closing the listener resets them.
async fn accept(listener: &TcpListener, stop: &CancellationToken) -> Option<io::Result<std::net::TcpStream>> {
    match stop.run_until_cancelled(listener.accept()).await {
        Some(accepted) => Some(accepted.and_then(|(stream, _)| stream.into_std())),
        None => {
            let (queued, _) = socket2::SockRef::from(listener).accept().ok()?;
            Some(queued.set_nonblocking(true).map(|()| queued.into()))
        }
    }
}

fn move_to(runtime: &Handle, stream: std::net::TcpStream) -> io::Result<TcpStream> {
    let _entered = runtime.enter();
    TcpStream::from_std(stream)
}
