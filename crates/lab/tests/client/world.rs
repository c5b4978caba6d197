//! Edges that run a test's handler, and phones that know them.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, StreamExt};
use http::request::Parts;
use http::{Request, Response, Version};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::client::Keyed;
use larkwire::payment::{LedgerId, Stamp};
use larkwire::tls::{ClientTls, ServerTls};
use larkwire::{Body, Client, Error, Server, server};
use larkwire_lab::link::LinkSpec;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::network::{Internet, Radio};
use crate::tcp_edge::TcpEdge;
use crate::{SILENCE_LIMIT, WIRE};

type Handler = dyn Fn(Visit, Request<Body>) -> BoxFuture<'static, Response<Body>> + Send + Sync;

/// Which edge a request came to, and how many requests had come to any before it.
#[derive(Clone, Copy)]
pub(crate) struct Visit {
    pub(crate) edge: usize,
    pub(crate) earlier: usize,
}

pub(crate) struct World {
    pub(crate) internet: Internet,
    pub(crate) link: LinkSpec,
    edges: Vec<Option<(Server, TcpEdge)>>,
    handler: Arc<Handler>,
    seen: Arc<Mutex<Vec<(usize, Parts)>>>,
    tls: (ServerTls, ClientTls),
    phones: AtomicU64,
    has_tcp: bool,
}

pub(crate) struct Phone {
    pub(crate) client: Client,
    pub(crate) radio: Radio,
}

impl World {
    /// `count` edges that announce ledger 1, behind `clean` links.
    pub(crate) fn new<F>(
        count: usize,
        handler: impl Fn(Visit, Request<Body>) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Response<Body>> + Send + 'static,
    {
        let made = rcgen::generate_simple_self_signed(
            ["edge.test", "api.test", "backup.test", "new.test"].map(String::from),
        )
        .unwrap();
        let (cert, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let mut world = Self {
            internet: Internet::default(),
            link: LinkSpec::clean(),
            edges: (0..count).map(|_| None).collect(),
            handler: Arc::new(move |visit, request| Box::pin(handler(visit, request))),
            seen: Arc::default(),
            tls: (
                ServerTls::from_pem(cert.as_bytes(), key.as_bytes()).unwrap(),
                ClientTls::from_pem(cert.as_bytes()).unwrap(),
            ),
            phones: AtomicU64::new(0),
            has_tcp: WIRE == Version::HTTP_2,
        };
        (0..count).for_each(|edge| world.start(edge));
        world
    }

    /// Has edges and phones speak TCP beside QUIC.
    pub(crate) fn on_both_wires(mut self) -> Self {
        self.has_tcp = true;
        (0..self.edges.len()).for_each(|edge| self.start(edge));
        self
    }

    /// Starts a fresh process at the edge's address.
    pub(crate) fn start(&mut self, edge: usize) {
        self.start_with(edge, |builder| builder);
    }

    pub(crate) fn start_with(
        &mut self,
        edge: usize,
        adjust: impl FnOnce(server::Builder) -> server::Builder,
    ) {
        let (handler, seen) = (self.handler.clone(), self.seen.clone());
        let handle = move |request: Request<Body>| {
            let (head, body) = request.into_parts();
            let mut seen = seen.lock();
            let visit = Visit { edge, earlier: seen.len() };
            seen.push((edge, head.clone()));
            handler(visit, Request::from_parts(head, body))
        };
        let (socket, tcp) = (self.internet.listen(address(edge)), TcpEdge::default());
        *tcp.stamp.lock() = Some(stamp(1));
        if self.has_tcp {
            tcp.serve(self.internet.accept(address(edge)), &self.tls.0, handle.clone());
        }
        let service = tower::service_fn(move |request| handle(request).map(Ok::<_, Infallible>));
        let server = Server::builder(self.tls.0.clone()).extra_settings(Stamp::to_settings(Some(stamp(1))));
        self.edges[edge] = Some((adjust(server).serve_on(socket, address(edge), service).unwrap(), tcp));
    }

    pub(crate) fn kill(&mut self, edge: usize) {
        self.internet.unplug(address(edge));
        self.edges[edge] = None;
    }

    pub(crate) fn server(&self, edge: usize) -> &Server {
        &self.edges[edge].as_ref().unwrap().0
    }

    fn tcp_edge(&self, edge: usize) -> &TcpEdge {
        &self.edges[edge].as_ref().unwrap().1
    }

    pub(crate) async fn drain(&self, edge: usize) {
        tokio::join!(self.server(edge).drain(Duration::from_secs(30)), self.tcp_edge(edge).drain());
        // A kernel sends what a process has left it.
        if WIRE == Version::HTTP_2 {
            tokio::time::sleep(self.link.rtt).await;
        }
    }

    /// Changes what `edge` announces to new connections.
    pub(crate) fn set_ledger(&self, edge: usize, ledger: u64) {
        self.server(edge).set_extra_settings(Stamp::to_settings(Some(stamp(ledger))));
        *self.tcp_edge(edge).stamp.lock() = Some(stamp(ledger));
    }

    /// Makes `edge` a server that knows nothing of ledgers.
    pub(crate) fn remove_ledger(&self, edge: usize) {
        self.server(edge).set_extra_settings(Vec::new());
        *self.tcp_edge(edge).stamp.lock() = None;
    }

    /// The requests that reached a handler, each with its edge.
    pub(crate) fn seen(&self) -> Vec<(usize, Parts)> {
        self.seen.lock().clone()
    }

    pub(crate) fn phone(&self) -> Phone {
        self.phone_of(0..self.edges.len(), |builder| builder)
    }

    pub(crate) fn phone_of(
        &self,
        edges: impl IntoIterator<Item = usize>,
        adjust: impl FnOnce(larkwire::client::Builder) -> larkwire::client::Builder,
    ) -> Phone {
        let radio = Radio::new(&self.internet, &self.link, self.phones.fetch_add(1, Ordering::Relaxed));
        let builder = edges.into_iter().fold(Client::builder(), |builder, edge| builder.edge(address(edge)));
        let builder = builder.server_name("edge.test").tls(self.tls.1.clone().fresh_sessions());
        let builder = builder.tcp_fallback(self.has_tcp).bypass_proxy(true);
        let builder = SILENCE_LIMIT.into_iter().fold(builder, larkwire::client::Builder::silence_limit);
        Phone { client: adjust(builder.network(Arc::new(radio.clone()))).build().unwrap(), radio }
    }

    pub(crate) async fn connected_phone(&self) -> Phone {
        let phone = self.phone();
        phone.client.connect().await.unwrap();
        phone
    }

    /// A phone that knows every edge, and happened to connect to `edge`.
    pub(crate) async fn phone_at(&self, edge: usize) -> Phone {
        loop {
            let phone = self.connected_phone().await;
            if phone.edge() == edge {
                return phone;
            }
        }
    }
}

impl Phone {
    /// The edge that it is connected to.
    pub(crate) fn edge(&self) -> usize {
        let peer = || self.client.peer(&get()).now_or_never().map(|peer| peer.unwrap().address);
        let address = self.client.connection().map(|connection| connection.remote_addr());
        usize::from(address.or_else(peer).expect("it is connected").port() - 1)
    }

    /// Sends a request in the background, and reads the whole response.
    pub(crate) fn fetch(&self, request: Request<Body>) -> JoinHandle<Result<Bytes, Error>> {
        let client = self.client.clone();
        tokio::spawn(async move { client.send(request).await?.into_body().bytes(usize::MAX).await })
    }
}

/// A limit over HTTP/3, with what TCP adds to a dial: QUIC's head start, and two round trips.
pub(crate) fn with_a_dial(limit: Duration) -> Duration {
    limit + Duration::from_millis(if WIRE == Version::HTTP_2 { 600 } else { 0 })
}

/// The same, where a silence must be noticed too. Over TCP a ping follows a second of it, and is overdue after another.
pub(crate) fn with_a_silence(limit: Duration) -> Duration {
    with_a_dial(limit) + Duration::from_secs(if WIRE == Version::HTTP_2 { 2 } else { 0 })
}

/// How long a request may go on while nothing answers: the silence limit, or else its deadline, and a second.
pub(crate) fn longest_wait() -> Duration {
    SILENCE_LIMIT.unwrap_or(Duration::from_secs(75)) + Duration::from_secs(1)
}

pub(crate) fn address(edge: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], edge as u16 + 1))
}

pub(crate) fn stamp(ledger: u64) -> Stamp {
    Stamp { ledger: LedgerId::new(ledger).unwrap(), time: 1_800_000_000 }
}

pub(crate) fn get() -> Request<Body> {
    Request::get("https://api.test/tiles/1").body(Body::empty()).unwrap()
}

pub(crate) fn post() -> Request<Body> {
    let mut request = unkeyed_post();
    request.extensions_mut().insert(Keyed);
    request
}

pub(crate) fn unkeyed_post() -> Request<Body> {
    Request::post("https://api.test/payments").body("12.50".into()).unwrap()
}

pub(crate) fn ok() -> Response<Body> {
    Response::new("ok".into())
}

/// Answers after a second, which leaves a test time for its fault.
pub(crate) async fn slowly(_: Visit, _: Request<Body>) -> Response<Body> {
    pass(1000).await;
    ok()
}

/// A body of unknown length, whose chunks come `gap_ms` apart.
pub(crate) fn trickle(chunks: impl IntoIterator<Item: Into<Bytes>>, gap_ms: u64) -> Body {
    let chunks: Vec<Bytes> = chunks.into_iter().map(Into::into).collect();
    streamed(futures_util::stream::iter(chunks).then(move |chunk| async move {
        pass(gap_ms).await;
        Ok(chunk)
    }))
}

pub(crate) fn streamed(chunks: impl Stream<Item = std::io::Result<Bytes>> + Send + 'static) -> Body {
    Body::new(StreamBody::new(chunks.map(|chunk| chunk.map(Frame::data))))
}

pub(crate) async fn pass(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}
