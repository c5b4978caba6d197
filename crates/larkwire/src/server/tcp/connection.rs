//! What the requests of one TCP connection share, in either protocol.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::header::{self, HeaderValue};
use http::uri::Authority;
use http::{Request, Response, StatusCode};
use http_body::{Frame, SizeHint};
use http_body_util::{Either, Empty};
use larkwire_h3::{Config, Priority, Timeouts};
use tokio::sync::watch;
use tokio::time::timeout;
use tower_service::Service;

use super::front::Front;
use super::rewrite;
use crate::payment::{self, Verdict};
use crate::server::admission::Quota;
use crate::server::memory::{Account, Hold};
use crate::server::request_queue::Class;
use crate::server::{Allowance, Peer, heads};
use crate::{Body, BoxError, driver};

/// What a running request is taken to hold in hyper or h2 and in the service, and for each of its fields.
const REQUEST_BYTES: usize = 48 * 1024;
const FIELD_BYTES: usize = 256;

pub(super) type ResponseBody<B> = Either<Running<B>, Empty<Bytes>>;

pub(super) struct TcpConnection<S> {
    front: Rc<Front<S>>,
    pub(super) config: Config,
    peer: Peer,
    quota: RefCell<Quota>,
    /// Each running request holds a receiver, and its start counts as a change.
    running: watch::Sender<()>,
}

/// A request's memory, and its count as running.
pub(super) struct Admission {
    hold: Hold,
    class: Class,
    _presence: watch::Receiver<()>,
}

pin_project_lite::pin_project! {
    /// A response body, whose request counts as running until it is dropped.
    pub(super) struct Running<B> {
        #[pin]
        body: B,
        _admission: Rc<Admission>,
    }
}

impl<S> TcpConnection<S> {
    pub(super) fn new(front: Rc<Front<S>>, config: Config, peer: Peer, account: Arc<Account>) -> Self {
        let quota = RefCell::new(Quota::new(account, driver::now()));
        Self { front, config, peer, quota, running: watch::Sender::new(()) }
    }

    /// `None` if the server is too busy. Up to `window` bytes of the request's body may arrive unread.
    pub(super) fn admit(&self, request: &Request<Body>, window: usize) -> Option<Rc<Admission>> {
        self.running.send_replace(());
        let interactive = Priority::from_lines(request.headers().get_all("priority"))
            .interactive()
            .unwrap_or(!request.method().is_safe());
        let bytes = REQUEST_BYTES + request.headers().len() * FIELD_BYTES + window;
        let (hold, class) =
            self.quota.borrow_mut().admit(&self.front.resources, driver::now(), bytes, interactive)?;
        Some(Rc::new(Admission { hold, class, _presence: self.running.subscribe() }))
    }

    pub(super) async fn answer<B>(
        &self,
        mut request: Request<Body>,
        admission: Option<Rc<Admission>>,
    ) -> Result<Response<ResponseBody<B>>, BoxError>
    where
        S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>> + Clone,
    {
        let alt_svc = alt_svc(&request);
        let mut response = if let Some(admission) = admission
            && self.front.resources.take_turn(admission.class).await
        {
            rewrite::restore(&mut request);
            request.extensions_mut().insert(self.peer);
            request.extensions_mut().insert(Allowance::new(&admission.hold, None));
            heads::join_cookies(request.headers_mut())?;
            let mut service = self.front.service.clone();
            poll_fn(|cx| service.poll_ready(cx).map_err(Into::into)).await?;
            let response = service.call(request).await.map_err(Into::into)?;
            response.map(|body| Either::Left(Running { body, _admission: admission }))
        } else {
            Response::builder()
                .status(StatusCode::SERVICE_UNAVAILABLE)
                .header(payment::VERDICT, Verdict::Unavailable)
                .header(header::RETRY_AFTER, 1)
                .body(Either::Right(Empty::new()))?
        };
        response.headers_mut().entry(header::ALT_SVC).or_insert(alt_svc);
        Ok(response)
    }

    /// Counts a request that the client cancelled before its answer.
    pub(super) fn on_cancel(&self) {
        self.quota.borrow_mut().on_cancel(driver::now());
    }

    /// How long the client may take nothing of this response.
    pub(super) fn stall_limit<B>(&self, response: &Response<B>) -> Duration {
        response.extensions().get::<Timeouts>().unwrap_or(&self.config.timeouts).body_stall
    }

    pub(super) fn is_idle(&self) -> bool {
        self.running.is_closed()
    }

    /// Returns once the connection should take no more requests.
    pub(super) async fn should_close(&self) {
        let draining = self.front.common.draining.child_token();
        draining.run_until_cancelled(self.idle_for(self.config.quic.idle_timeout)).await;
    }

    /// Returns once a connection that is closing has waited long enough for the client.
    pub(super) async fn must_close(&self) {
        self.idle_for(self.config.handshake_limit).await;
    }

    /// Returns once no request has run for `limit`. That also bounds a head that trickles in.
    async fn idle_for(&self, limit: Duration) {
        loop {
            self.running.closed().await;
            let mut started = self.running.subscribe();
            if timeout(limit, started.changed()).await.is_err() {
                return;
            }
        }
    }
}

/// Offers HTTP/3 on the port that the client used, which behind a port mapping is not the server's own.
fn alt_svc(request: &Request<Body>) -> HeaderValue {
    let host = || Authority::try_from(request.headers().get(header::HOST)?.as_bytes()).ok();
    match request.uri().authority().map_or_else(|| host()?.port_u16(), Authority::port_u16) {
        None => HeaderValue::from_static("h3=\":443\"; ma=86400"),
        Some(port) => HeaderValue::try_from(format!("h3=\":{port}\"; ma=86400")).expect("a port is digits"),
    }
}

impl<B: http_body::Body> http_body::Body for Running<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        self.project().body.poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
