//! An edge in a scratch folder, and a phone that talks to it.

mod mock;

use std::convert::Infallible;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use larkwire::payment::Verdict;
use larkwire::tls::{ClientTls, ServerTls};
use larkwire::{Body, ConnectOptions, Connection};
use larkwire_edge::{Config, Edge};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) use self::mock::{Exchange, Mock, Vacancy};

pub(crate) const KEY: &str = "5b0e7c1e-52a4-4c57-9d39-6f0a1d8e2b11";
pub(crate) const SECRET: (&str, &str) = ("larkwire-secret", "the-secret-of-ann");
pub(crate) const PAID: &str = "HTTP/1.1 201 Created\r\nx-receipt: 7\r\ncontent-length: 4\r\n\r\npaid";

pub(crate) struct Site {
    pub(crate) edge: Edge,
    pub(crate) phone: Connection,
    pub(crate) folder: TempDir,
}

/// A whole response.
#[derive(Debug)]
pub(crate) struct Answer {
    pub(crate) status: u16,
    pub(crate) verdict: Option<Verdict>,
    pub(crate) headers: HeaderMap,
    pub(crate) body: String,
    pub(crate) trailers: Option<HeaderMap>,
}

impl Site {
    /// Starts an edge with these pools and routes.
    pub(crate) async fn start(settings: &str) -> Self {
        Self::start_in(folder(), settings).await
    }

    pub(crate) async fn start_in(folder: TempDir, settings: &str) -> Self {
        let edge = Edge::start(config(folder.path(), settings)).await.unwrap();
        let phone = connect(edge.local_addr(), folder.path()).await.unwrap();
        Self { edge, phone, folder }
    }

    /// Starts an edge with one route under these `rules`, to one scripted backend.
    pub(crate) async fn with_mock(rules: &str) -> (Self, Mock) {
        let backend = Mock::start();
        (Self::start(&one_route(&[&backend.url], rules)).await, backend)
    }

    /// Starts another edge on the same ledger.
    pub(crate) async fn sibling(&self, settings: &str) -> Self {
        let folder = folder();
        let ledger = self.folder.path().join("ledger.db");
        std::os::unix::fs::symlink(ledger, folder.path().join("ledger.db")).unwrap();
        Self::start_in(folder, settings).await
    }

    /// The whole client, with its retries.
    pub(crate) fn client(&self) -> larkwire::Client {
        let builder = larkwire::Client::builder().edge(self.edge.local_addr()).edge_host("api.test");
        builder.server_name("localhost").tls(client_tls(self.folder.path())).build().unwrap()
    }

    /// Sends in the background, so that the test can play the backend meanwhile.
    pub(crate) fn send(&self, request: Request<Body>) -> JoinHandle<Answer> {
        let response = self.phone.send(request);
        tokio::spawn(async { Answer::read(response.await.unwrap()).await })
    }

    pub(crate) async fn ask(&self, request: Request<Body>) -> Answer {
        self.send(request).await.unwrap()
    }

    /// Like [`Self::send`], for a response whose body the test reads itself.
    pub(crate) fn open(&self, request: Request<Body>) -> JoinHandle<Result<Response<Body>, larkwire::Error>> {
        tokio::spawn(self.phone.send(request))
    }

    /// Writes raw HTTP/1.1 over TLS, and returns all that comes back.
    pub(crate) fn send_http1(&self, text: &str) -> JoinHandle<String> {
        let tls = TlsConnector::from(client_tls(self.folder.path()).config(&[b"http/1.1"]));
        let (addr, text) = (self.edge.local_addr(), text.to_owned());
        tokio::spawn(async move {
            let tcp = TcpStream::connect(addr).await.unwrap();
            round_trip(tls.connect("localhost".try_into().unwrap(), tcp).await.unwrap(), &text).await
        })
    }

    /// Stalls the ledger until the result is dropped.
    pub(crate) fn lock_ledger(&self) -> rusqlite::Connection {
        let lock = rusqlite::Connection::open(self.folder.path().join("ledger.db")).unwrap();
        lock.execute_batch("BEGIN IMMEDIATE").unwrap();
        lock
    }

    pub(crate) async fn admin(&self, path: &str) -> String {
        self.admin_with("GET", path).await
    }

    pub(crate) async fn admin_with(&self, method: &str, path: &str) -> String {
        let tcp = TcpStream::connect(self.edge.admin_addr()).await.unwrap();
        round_trip(tcp, &format!("{method} {path} HTTP/1.1\r\nhost: admin\r\nconnection: close\r\n\r\n"))
            .await
    }

    /// Waits until `/metrics` has this line.
    pub(crate) async fn metric(&self, line: &str) {
        eventually(line, async || self.admin("/metrics").await.lines().any(|it| it == line)).await;
    }

    pub(crate) async fn backend_is(&self, url: &str, up: bool) {
        self.metric(&format!("larkwire_backend_up{{backend=\"{url}\",pool=\"main\"}} {}", u8::from(up)))
            .await;
    }
}

impl Answer {
    pub(crate) async fn read(response: Response<Body>) -> Self {
        let (head, body) = response.into_parts();
        let body = body.collect().await.unwrap();
        Self {
            status: head.status.as_u16(),
            verdict: Verdict::from_headers(&head.headers),
            headers: head.headers,
            trailers: body.trailers().cloned(),
            body: String::from_utf8(body.to_bytes().into()).unwrap(),
        }
    }

    /// The status and the verdict.
    pub(crate) fn gist(&self) -> (u16, Option<Verdict>) {
        (self.status, self.verdict)
    }
}

/// A scratch folder with `cert.pem` and `key.pem`.
pub(crate) fn folder() -> TempDir {
    let folder = TempDir::new().unwrap();
    write_certificate(folder.path());
    folder
}

pub(crate) fn write_certificate(folder: &Path) {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(folder.join("cert.pem"), made.cert.pem()).unwrap();
    fs::write(folder.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
}

/// Five lines that every config here starts with.
pub(crate) const PREAMBLE: &str =
    "listen = '127.0.0.1:0'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n";

pub(crate) fn config(folder: &Path, settings: &str) -> Config {
    Config::parse(&format!("{PREAMBLE}{settings}"), folder).unwrap()
}

/// `rules` may hold a route's settings, and a pool's as `pool.NAME = VALUE`.
pub(crate) fn one_route(backends: &[&str], rules: &str) -> String {
    let (pool, route): (Vec<_>, Vec<_>) = rules.lines().partition(|line| line.starts_with("pool."));
    let pool = pool.join("\n").replace("pool.", "");
    format!(
        "[pool.main]\nbackends = {backends:?}\nconnect_timeout = '1m'\n{pool}\n[[route]]\n{}\n",
        route.join("\n")
    )
}

pub(crate) async fn connect(addr: SocketAddr, folder: &Path) -> Result<Connection, larkwire::Error> {
    Connection::connect(addr, "localhost", &ConnectOptions::new(client_tls(folder))).await
}

/// A request for `target`, which is a path on `api.test` or a whole URL.
pub(crate) fn request(
    method: &str,
    target: &str,
    headers: &[(&str, &str)],
    body: impl Into<Body>,
) -> Request<Body> {
    let origin = if target.starts_with('/') { "https://api.test" } else { "" };
    let request = Request::builder().method(method).uri(format!("{origin}{target}"));
    headers
        .iter()
        .fold(request, |request, (name, value)| request.header(*name, *value))
        .body(body.into())
        .unwrap()
}

pub(crate) fn get(target: &str) -> Request<Body> {
    request("GET", target, &[], ())
}

/// A bulk request with a head like the reference workload's.
pub(crate) fn tile(n: usize, method: &str, padding: &str, body: impl Into<Body>) -> Request<Body> {
    let (token, id) =
        ("token".repeat(140), format!("{:036x}", (n as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    let names: Vec<_> = (0..12).map(|n| format!("x-fixed-{n}")).collect();
    let mut headers = vec![("priority", "u=5"), ("authorization", &token), ("x-padding", padding)];
    headers.extend(["traceparent", "x-request-id", "x-geo"].map(|name| (name, &*id)));
    headers.extend(names.iter().map(|name| (&**name, "the same in every request")));
    request(method, &format!("/tiles/v3/16/10481/{n}.mvt"), &headers, body)
}

/// Ann's payment under [`KEY`].
pub(crate) fn payment() -> Request<Body> {
    request("POST", "/pay", &[("idempotency-key", KEY), ("authorization", "Bearer ann")], "10 EUR")
}

/// `request` with these headers set.
pub(crate) fn with(mut request: Request<Body>, headers: &[(&'static str, &str)]) -> Request<Body> {
    for (name, value) in headers {
        request.headers_mut().insert(*name, value.parse().unwrap());
    }
    request
}

/// A body that ends when its sender is dropped.
pub(crate) fn channel() -> (mpsc::UnboundedSender<Frame<Bytes>>, Body) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let frames =
        futures_util::stream::poll_fn(move |cx| receiver.poll_recv(cx).map(|it| it.map(Ok::<_, Infallible>)));
    (sender, Body::new(StreamBody::new(frames)))
}

/// The same, with a start that is too long for the edge to wait for the rest. It ends in `start`.
pub(crate) fn long_channel() -> (mpsc::UnboundedSender<Frame<Bytes>>, Body) {
    let (sender, body) = channel();
    sender.send(Frame::data(format!("{}start", ".".repeat(4096)).into())).unwrap();
    (sender, body)
}

pub(crate) async fn next_data(body: &mut Body) -> Bytes {
    body.frame().await.unwrap().unwrap().into_data().unwrap()
}

pub(crate) async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    soon(what, wait).await;
}

/// Turns a hang into a failure. The limit is far above any honest wait.
pub(crate) async fn soon<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future)
        .await
        .unwrap_or_else(|_| panic!("never saw: {what}"))
}

pub(crate) fn acceptor(folder: &Path, alpn: &[u8]) -> TlsAcceptor {
    ServerTls::from_pem_files(folder.join("cert.pem"), folder.join("key.pem")).unwrap().config(&[alpn]).into()
}

pub(crate) fn client_tls(folder: &Path) -> ClientTls {
    ClientTls::from_pem_file(folder.join("cert.pem")).unwrap()
}

pub(crate) async fn round_trip(
    mut stream: impl AsyncReadExt + AsyncWriteExt + Unpin,
    request: &str,
) -> String {
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    let mut response = String::new();
    soon("the end of a response", stream.read_to_string(&mut response)).await.unwrap();
    response
}
