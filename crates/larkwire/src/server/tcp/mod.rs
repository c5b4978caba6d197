//! HTTP/2 and HTTP/1.1 over TLS, for networks that block UDP. hyper speaks both.

mod lingering;
mod running;
mod unread;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{self, HeaderValue};
use http::{Request, Response, StatusCode};
use http_body_util::{Either, Empty};
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use larkwire_proto::{Priority, Timeouts};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tower_service::Service;

use self::lingering::Lingering;
use self::running::{Running, Watchdog};
use super::admission::{Share, Standing};
use super::memory::Account;
use super::{Allowance, Common, Peer, Protocol, heads};
use crate::payment::{self, Verdict};
use crate::{Body, BoxError, driver};

/// TLS records, hyper's buffers and the header table, beside the receive window.
const CONNECTION_BYTES: usize = 192 * 1024;
/// What hyper may buffer of one message.
const BUFFER_BYTES: usize = 32 * 1024;
/// hyper does not say how much of a window is unread, so all of it is charged.
const WINDOW_BYTES: u32 = 128 * 1024;
const STREAM_WINDOW_BYTES: u32 = 96 * 1024;
/// What a running request is taken to hold in hyper and in the service, and for each of its fields.
const REQUEST_BYTES: usize = 48 * 1024;
const FIELD_BYTES: usize = 256;
const STREAMS: u32 = 256;
const STALLED: &str = "the client stopped reading a response";

/// One worker's TCP side.
pub(super) struct Front<S> {
    common: Arc<Common>,
    share: Arc<Share>,
    service: S,
    alt_svc: HeaderValue,
    /// Every connection holds the front, so a drain waits for them all.
    _serving: TaskTrackerToken,
}

/// What the requests of one connection share.
struct Client {
    peer: Peer,
    standing: RefCell<Standing>,
    /// Each running request holds a receiver, and its start counts as a change.
    running: watch::Sender<()>,
    timeouts: Timeouts,
    /// Cancelled when the client has stopped reading a response. hyper offers no way to end only that one.
    stalled: CancellationToken,
}

impl<S, B> Front<S>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + 'static,
{
    pub(super) fn new(common: Arc<Common>, share: Arc<Share>, service: S) -> Self {
        let alt_svc = format!("h3=\":{}\"; ma=86400", common.addr.port());
        let alt_svc = HeaderValue::try_from(alt_svc).expect("a port is digits");
        Self { _serving: common.serving.token(), common, share, service, alt_svc }
    }

    /// Accepts connections until the server drains.
    pub(super) async fn accept(self, listener: TcpListener) {
        let front = Rc::new(self);
        while let Some(accepted) = front.common.draining.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((stream, addr)) => drop(tokio::task::spawn_local(front.clone().connection(stream, addr))),
                Err(error) => {
                    // Most often there are no file descriptors left, which takes time to mend.
                    tracing::warn!(%error, "cannot accept a TCP connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
            // A crowd of handshakes takes turns with the phones already here.
            tokio::task::yield_now().await;
        }
    }

    async fn connection(self: Rc<Self>, stream: TcpStream, addr: SocketAddr) {
        let Some(account) = self.share.budget.open(CONNECTION_BYTES + WINDOW_BYTES as usize) else {
            return self.share.tally.count(|stats| stats.refused_connections += 1);
        };
        self.share.tally.count(|stats| stats.tcp_connections += 1);
        let closing = self.common.closing.child_token();
        if let Some(Err(error)) = closing.run_until_cancelled(self.serve(stream, addr, account)).await {
            tracing::debug!(%error, %addr, "a TCP connection failed");
        }
        self.share.tally.count(|stats| stats.tcp_connections -= 1);
    }

    async fn serve(
        self: &Rc<Self>,
        stream: TcpStream,
        addr: SocketAddr,
        account: Arc<Account>,
    ) -> Result<(), BoxError> {
        let settings = self.common.settings.lock().clone();
        let config = &settings.protocol;
        stream.set_nodelay(true)?;
        // A client that stops reading, or has gone, holds its responses no longer than it would over QUIC.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(config.silence_limit))?;
        let linger = Rc::new(Cell::new(Some(config.handshake_limit)));
        let handshake =
            TlsAcceptor::from(settings.tcp_tls.clone()).accept(Lingering::new(stream, linger.clone()));
        let stream = timeout(config.handshake_limit, handshake).await??;
        self.share.tally.count(|stats| stats.handshakes += 1);

        let mut builder = auto::Builder::new(Local);
        builder.http1().timer(TokioTimer::new()).header_read_timeout(None);
        builder.http1().max_buf_size(BUFFER_BYTES.max(config.headers.section_bytes));
        (builder.http2().max_concurrent_streams(STREAMS))
            // Behind a lost segment, a screen of tiles can arrive together with its cancellations, and h2
            // would end the connection at 20. `Standing` is what limits a client that only cancels.
            .max_pending_accept_reset_streams(STREAMS as usize)
            .max_header_list_size(config.headers.section_bytes.try_into()?)
            .initial_connection_window_size(WINDOW_BYTES)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .max_send_buf_size(BUFFER_BYTES);
        let (builder, protocol) = match stream.get_ref().1.alpn_protocol() {
            Some(b"h2") => (builder.http2_only(), Protocol::Http2),
            _ => (builder.http1_only(), Protocol::Http1),
        };
        let standing = RefCell::new(Standing::new(account, driver::now()));
        let client = Rc::new(Client {
            peer: Peer::new(addr, protocol),
            standing,
            running: watch::Sender::new(()),
            timeouts: config.timeouts,
            stalled: CancellationToken::new(),
        });
        let service = hyper::service::service_fn(|request| self.clone().answer(client.clone(), request));
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            result = connection.as_mut() => return result,
            () = client.stalled.cancelled() => return Err(STALLED.into()),
            () = self.common.draining.child_token().cancelled_owned() => {}
            () = client.idle_for(config.quic.idle_timeout) => {}
        }
        // An idle HTTP/1.1 client is sending nothing, and would hold up a drain by not noticing the close.
        if protocol == Protocol::Http1 && client.running.is_closed() {
            linger.set(None);
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            result = connection => result,
            () = client.stalled.cancelled() => Err(STALLED.into()),
            () = client.idle_for(config.handshake_limit) => Ok(()),
        }
    }

    async fn answer(
        self: Rc<Self>,
        client: Rc<Client>,
        mut request: Request<Incoming>,
    ) -> Result<Response<Either<Running<B>, Empty<Bytes>>>, BoxError> {
        client.running.send_replace(());
        let presence = client.running.subscribe();
        let interactive = Priority::from_lines(request.headers().get_all("priority"))
            .interactive()
            .unwrap_or(!request.method().is_safe());
        let admitted = client.standing.borrow_mut().admit(
            &self.share,
            driver::now(),
            REQUEST_BYTES + request.headers().len() * FIELD_BYTES,
            interactive,
        );
        let mut response = if let Some((hold, lane)) = admitted
            && self.share.take_turn(lane).await
        {
            request.extensions_mut().insert(client.peer);
            request.extensions_mut().insert(Allowance::new(&hold, None));
            heads::join_cookies(request.headers_mut())?;
            let mut unanswered = Unanswered(Some(&client));
            let response = call(self.service.clone(), unread::discard_rest(request)).await;
            unanswered.0.take();
            let response = response?;
            let limit = response.extensions().get::<Timeouts>().unwrap_or(&client.timeouts).body_stall;
            let watchdog = Watchdog::start(limit, client.stalled.clone());
            response.map(|body| Either::Left(Running { body, watchdog, held: (hold, presence) }))
        } else {
            Response::builder()
                .status(StatusCode::SERVICE_UNAVAILABLE)
                .header(payment::VERDICT, Verdict::Unavailable)
                .header(header::RETRY_AFTER, 1)
                .body(Either::Right(Empty::new()))?
        };
        response.headers_mut().entry(header::ALT_SVC).or_insert_with(|| self.alt_svc.clone());
        Ok(response)
    }
}

impl Client {
    /// Returns once no request has run for `limit`. That also bounds a head that trickles in.
    async fn idle_for(&self, limit: Duration) {
        loop {
            self.running.closed().await;
            if timeout(limit, self.running.subscribe().changed()).await.is_err() {
                return;
            }
        }
    }
}

/// Waits until `service` is ready, and calls it.
async fn call<S, B>(mut service: S, request: Request<Body>) -> Result<Response<B>, BoxError>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>>,
{
    poll_fn(|cx| service.poll_ready(cx).map_err(Into::into)).await?;
    service.call(request).await.map_err(Into::into)
}

/// Counts a cancellation if hyper drops a request's future.
struct Unanswered<'a>(Option<&'a Client>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(client) = self.0 {
            client.standing.borrow_mut().on_cancel(driver::now());
        }
    }
}

/// Runs hyper's tasks on the worker's thread.
#[derive(Clone, Copy)]
struct Local;

impl<F: Future + 'static> hyper::rt::Executor<F> for Local {
    fn execute(&self, task: F) {
        tokio::task::spawn_local(task);
    }
}
