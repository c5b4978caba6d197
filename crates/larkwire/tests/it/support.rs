//! Certificates, services and a network in memory.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::net::{Datagram, Network, Socket, Transmit};
use larkwire::server::Builder;
use larkwire::tls::{ClientTls, ServerTls};
use larkwire::{Body, BoxError, ConnectOptions, Connection, Error, Server};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tower::util::BoxCloneService;

pub(crate) const NAME: &str = "edge.test";
pub(crate) const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
pub(crate) const EDGE: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);
/// The one-way delay of the [`Wire`].
pub(crate) const DELAY: Duration = Duration::from_millis(10);

pub(crate) type Handler = BoxCloneService<Request<Body>, Response<Body>, Infallible>;

/// A self-signed certificate for [`NAME`].
pub(crate) struct Identity {
    pub(crate) certificate: String,
    pub(crate) key: String,
}

impl Identity {
    pub(crate) fn new() -> Self {
        let made = rcgen::generate_simple_self_signed([NAME.to_owned()]).unwrap();
        Self { certificate: made.cert.pem(), key: made.signing_key.serialize_pem() }
    }

    pub(crate) fn server(&self) -> ServerTls {
        ServerTls::from_pem(self.certificate.as_bytes(), self.key.as_bytes()).unwrap()
    }

    pub(crate) fn client(&self) -> ClientTls {
        ClientTls::from_pem(self.certificate.as_bytes()).unwrap()
    }

    /// Connects over real UDP.
    pub(crate) async fn connect(&self, addr: SocketAddr) -> Result<Connection, Error> {
        Connection::connect(addr, NAME, &ConnectOptions::new(self.client())).await
    }
}

pub(crate) fn handler<F>(answer: impl Fn(Request<Body>) -> F + Clone + Send + 'static) -> Handler
where
    F: Future<Output = Response<Body>> + Send + 'static,
{
    BoxCloneService::new(tower::service_fn(move |request| {
        let response = answer(request);
        async move { Ok(response.await) }
    }))
}

/// Answers with the request's headers and body.
pub(crate) fn echo() -> Handler {
    handler(async |request: Request<Body>| {
        let (head, body) = request.into_parts();
        let mut response = Response::new(body);
        (*response.headers_mut(), *response.extensions_mut()) = (head.headers, head.extensions);
        response
    })
}

pub(crate) type Calls = mpsc::UnboundedReceiver<(Request<Body>, oneshot::Sender<Response<Body>>)>;

/// A service whose requests the test answers by hand.
pub(crate) fn by_hand() -> (Handler, Calls) {
    let (calls, requests) = mpsc::unbounded_channel();
    let service = handler(move |request| {
        let (answer, response) = oneshot::channel();
        calls.send((request, answer)).unwrap();
        async { response.await.unwrap() }
    });
    (service, requests)
}

pub(crate) fn get(path: &str) -> Request<Body> {
    Request::get(format!("https://{NAME}{path}")).body(Body::empty()).unwrap()
}

pub(crate) fn post(body: impl Into<Body>) -> Request<Body> {
    Request::post(format!("https://{NAME}/")).body(body.into()).unwrap()
}

pub(crate) fn with_urgency(urgency: u8) -> Request<Body> {
    let mut request = get("/");
    request.headers_mut().insert("priority", format!("u={urgency}").parse().unwrap());
    request
}

/// Streams endless bodies, and counts the bytes that it has been asked for.
pub(crate) fn firehose() -> (Handler, Arc<AtomicUsize>) {
    let poured = Arc::new(AtomicUsize::new(0));
    let counter = poured.clone();
    let service = handler(move |_| {
        let counter = counter.clone();
        let chunks = futures_util::stream::repeat_with(move || {
            counter.fetch_add(4096, Ordering::Relaxed);
            Ok::<_, Error>(Frame::data(&[0_u8; 4096][..]))
        });
        std::future::ready(Response::new(Body::new(StreamBody::new(chunks))))
    });
    (service, poured)
}

/// Sends a request and reads all of its response's body.
pub(crate) async fn fetch(connection: &Connection, request: Request<Body>) -> Result<Bytes, Error> {
    connection.send(request).await?.into_body().bytes(usize::MAX).await
}

pub(crate) type Feed = mpsc::Sender<Result<Frame<Bytes>, BoxError>>;

/// A body that ends when its feed is dropped.
pub(crate) fn fed_body() -> (Feed, Body) {
    let (feed, mut frames) = mpsc::channel(1);
    (feed, Body::new(StreamBody::new(futures_util::stream::poll_fn(move |cx| frames.poll_recv(cx)))))
}

/// Waits for a condition, however long a loaded machine needs.
pub(crate) async fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.unwrap_or_else(|_| panic!("never saw {what}"));
}

/// One server on a [`Wire`], for tests in paused time.
pub(crate) struct Site {
    pub(crate) identity: Identity,
    pub(crate) wire: Wire,
    pub(crate) server: Server,
}

impl Site {
    pub(crate) fn new(service: Handler) -> Self {
        Self::with(service, |builder| builder)
    }

    pub(crate) fn with(service: Handler, configure: impl FnOnce(Builder) -> Builder) -> Self {
        let (identity, wire) = (Identity::new(), Wire::default());
        let server = wire.serve(configure(Server::builder(identity.server())), EDGE, service);
        Self { identity, wire, server }
    }

    pub(crate) fn options(&self) -> ConnectOptions {
        let mut options = ConnectOptions::new(self.identity.client());
        options.network = Arc::new(self.wire.clone());
        options
    }

    pub(crate) async fn try_connect(&self) -> Result<Connection, Error> {
        Connection::connect(EDGE, NAME, &self.options()).await
    }

    pub(crate) async fn connect(&self) -> Connection {
        self.try_connect().await.unwrap()
    }
}

/// A network in memory, which delays every packet by [`DELAY`].
#[derive(Clone, Debug, Default)]
pub(crate) struct Wire(Arc<Mutex<Routes>>);

#[derive(Debug, Default)]
struct Routes {
    hosts: HashMap<SocketAddr, mpsc::UnboundedSender<Datagram>>,
    cut: bool,
    cursed: Option<SocketAddr>,
    phones: u32,
    /// The last phone that had an IP address of its own.
    last_new_ip: Option<u32>,
}

struct Plug {
    wire: Wire,
    addr: SocketAddr,
    inbox: mpsc::UnboundedReceiver<Datagram>,
}

impl Wire {
    /// Takes over `addr` from whoever had it.
    pub(crate) fn serve(&self, builder: Builder, addr: SocketAddr, service: Handler) -> Server {
        builder.serve_on(self.plug(addr), addr, service).unwrap()
    }

    /// The network of a server, whose sockets are at the address that they are opened for.
    pub(crate) fn for_servers(&self) -> Arc<dyn Network> {
        Arc::new(Hosting(self.clone()))
    }

    /// While the wire is cut, every packet is lost.
    pub(crate) fn set_cut(&self, cut: bool) {
        self.0.lock().cut = cut;
    }

    /// Makes the next attempt to send to `addr` panic.
    pub(crate) fn curse(&self, addr: SocketAddr) {
        self.0.lock().cursed = Some(addr);
    }

    /// Makes what is sent to `addr` go nowhere.
    pub(crate) fn unplug(&self, addr: SocketAddr) {
        self.0.lock().hosts.remove(&addr);
    }

    /// The address that the last phone to open a socket was given.
    pub(crate) fn newest_phone(&self) -> SocketAddr {
        let Routes { phones, last_new_ip, .. } = *self.0.lock();
        let host = last_new_ip.unwrap_or(phones);
        SocketAddr::from((Ipv4Addr::from(0x0a00_0000 + host), 50_000 + (phones - host) as u16))
    }

    /// From now on, new sockets differ only in their ports.
    pub(crate) fn keep_ip_address(&self) {
        let mut routes = self.0.lock();
        routes.last_new_ip = Some(routes.phones);
    }

    fn plug(&self, addr: SocketAddr) -> Box<dyn Socket> {
        let (sender, inbox) = mpsc::unbounded_channel();
        self.0.lock().hosts.insert(addr, sender);
        Box::new(Plug { wire: self.clone(), addr, inbox })
    }
}

impl Network for Wire {
    fn open(&self, _: SocketAddr) -> io::Result<Box<dyn Socket>> {
        self.0.lock().phones += 1;
        Ok(self.plug(self.newest_phone()))
    }
}

#[derive(Debug)]
struct Hosting(Wire);

impl Network for Hosting {
    fn open(&self, addr: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(self.0.plug(addr))
    }
}

impl Socket for Plug {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        match self.inbox.poll_recv_many(cx, out, 64) {
            Poll::Ready(1..) => Poll::Ready(Ok(())),
            _ => Poll::Pending,
        }
    }

    fn poll_send(&mut self, _: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        let mut routes = self.wire.0.lock();
        assert!(routes.cursed.take_if(|addr| *addr == transmit.destination).is_none(), "a panic on purpose");
        if let Some(host) = routes.hosts.get(&transmit.destination).filter(|_| !routes.cut).cloned() {
            let datagram = Datagram::new(self.addr, transmit.contents.into());
            tokio::spawn(async move {
                tokio::time::sleep(DELAY).await;
                host.send(datagram)
            });
        }
        Poll::Ready(Ok(()))
    }
}
