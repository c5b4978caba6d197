//! One address, the edges that follow each other on it, and a backend whose answers a test can hold back.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{Extension, State};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use http::{Method, Request, StatusCode, Uri};
use larkwire::tls::ClientTls;
use larkwire::{Body, ConnectOptions, Connection};
use larkwire_lab::stage::{Process, Stage};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::{ANY_PORT, stage, text};

pub(super) struct Site {
    pub(super) stage: Stage,
    pub(super) address: SocketAddr,
    pub(super) admin: SocketAddr,
    pub(super) backend: Arc<Backend>,
    backend_address: SocketAddr,
    _folder: TempDir,
}

/// It answers with how often the path has been asked for. Paths with `held` wait for `release`, but for reads of tiles.
#[derive(Default)]
pub(super) struct Backend {
    pub(super) counts: Mutex<HashMap<String, usize>>,
    pub(super) release: CancellationToken,
    /// Lets one request under `/slow` go on.
    pub(super) go_on: tokio::sync::Notify,
}

impl Site {
    /// Also starts the edge `first`.
    pub(super) async fn new(settings: &str) -> (Self, Process) {
        let (folder, stage) = stage();
        let listener = tokio::net::TcpListener::bind(ANY_PORT).await.unwrap();
        let backend_address = listener.local_addr().unwrap();
        let backend = Arc::<Backend>::default();
        let app = axum::Router::new().fallback(answer).with_state(backend.clone());
        tokio::spawn(axum::serve(listener, app).into_future());
        let address = ANY_PORT.parse().unwrap();
        let mut site = Self { stage, address, admin: address, backend, backend_address, _folder: folder };
        let edge = site.take_over("first", settings).await.unwrap();
        [site.address, site.admin] = edge.addresses().try_into().unwrap();
        (site, edge)
    }

    /// Writes `NAME.toml`, with `settings` in place of the defaults that they name.
    pub(super) fn command(&self, name: &str, settings: &str) -> Command {
        let listen = format!("listen = '{}'", self.address);
        let defaults = [
            &listen,
            "cert = 'cert.pem'",
            "key = 'key.pem'",
            "ledger = 'ledger.db'",
            "workers = 2",
            "drain_timeout = '10m'",
        ];
        let is_set =
            |default: &str| settings.lines().any(|line| line.split(' ').next() == default.split(' ').next());
        let defaults: Vec<_> = defaults.into_iter().filter(|default| !is_set(default)).collect();
        let config = format!(
            "{settings}\n{}\n[pool.api]\nbackends = ['http://{}']\nconnect_timeout = '1m'\n\
             [[route]]\nhead_timeout = '10m'\nrefused_statuses = []\n[[route]]\npath = '/tiles'\ncache = true\nhead_timeout = '10m'\n\
             [[route]]\npath = '/maps'\ncache = true",
            defaults.join("\n"),
            self.backend_address
        );
        let file = self.stage.file(format!("{name}.toml"));
        fs::write(&file, config).unwrap();
        let mut command = self.stage.command(["edge", "--config"]);
        command.arg(file).env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER");
        command
    }

    pub(super) async fn take_over(&self, name: &str, settings: &str) -> anyhow::Result<Process> {
        self.stage.serve(name, self.command(name, settings).arg("--take-over")).await
    }

    /// A connection that repeats nothing, and outwaits any test.
    pub(super) async fn connect(&self) -> Connection {
        let mut options =
            ConnectOptions::new(ClientTls::from_pem(&fs::read(self.stage.root()).unwrap()).unwrap());
        let config = Arc::make_mut(&mut options.protocol);
        config.timeouts.head = PATIENCE;
        options.handshake_timeout = PATIENCE;
        Connection::connect(self.address, "localhost", &options).await.unwrap()
    }

    /// Sends a request that the backend holds, and gives its answer once that is released.
    pub(super) async fn hold(&self, request: Request<Body>) -> (Connection, tokio::task::JoinHandle<String>) {
        let connection = self.connect().await;
        let path = request.uri().path().to_owned();
        let before = self.backend.count(&path);
        let sender = connection.clone();
        let answer = tokio::spawn(async move { fetch(&sender, request).await });
        until(&path, || self.backend.count(&path) > before).await;
        (connection, answer)
    }

    pub(super) async fn curl(&self, args: &[&str]) -> String {
        let mut command = Command::new("curl");
        command
            .args(["--silent", "--show-error", "--fail", "--noproxy", "*", "--cacert"])
            .arg(self.stage.root());
        let output = command.args(args).kill_on_drop(true).output().await.unwrap();
        assert!(output.status.success(), "{args:?}: {output:?}");
        text(&output.stdout).into()
    }

    pub(super) async fn logged(&self, name: &str, words: &str) {
        let file = self.stage.file(format!("{name}.log"));
        until(words, || fs::read_to_string(&file).unwrap().contains(words)).await;
    }
}

pub(super) const DOWNLOAD_BYTES: usize = 15_000_000;
const PATIENCE: Duration = Duration::from_secs(300);

impl Backend {
    pub(super) fn count(&self, path: &str) -> usize {
        self.counts.lock().unwrap().get(path).copied().unwrap_or(0)
    }
}

async fn answer(
    State(backend): State<Arc<Backend>>,
    method: Method,
    uri: Uri,
    upgrade: Option<Extension<hyper::upgrade::OnUpgrade>>,
    _: bytes::Bytes,
) -> Response {
    let count =
        *backend.counts.lock().unwrap().entry(uri.path().into()).and_modify(|count| *count += 1).or_insert(1);
    match uri.path() {
        "/maps/refused" => return StatusCode::METHOD_NOT_ALLOWED.into_response(),
        "/socket" => {
            let fields = [("connection", "upgrade"), ("upgrade", "websocket")];
            tokio::spawn(async move {
                let _socket = upgrade.unwrap().0.await;
                backend.release.cancelled().await;
            });
            return (StatusCode::SWITCHING_PROTOCOLS, fields).into_response();
        }
        "/events" => {
            let halves = ["data: of", "fer\n\n"].into_iter().cycle();
            return ([("content-type", "text/event-stream")], trickle(halves)).into_response();
        }
        "/download" => {
            return trickle(std::iter::repeat_n(vec![b'x'; DOWNLOAD_BYTES / 150], 150)).into_response();
        }
        "/endless" => return trickle(std::iter::repeat("x")).into_response(),
        path if path.starts_with("/slow") => backend.go_on.notified().await,
        _ => {}
    }
    if uri.path().contains("held") && (method != Method::GET || !uri.path().starts_with("/tiles")) {
        backend.release.cancelled().await;
    }
    ([("cache-control", "public, max-age=3600"), ("vary", "x-style")], count.to_string()).into_response()
}

/// Ten pieces a second.
fn trickle(pieces: impl Iterator<Item: Into<bytes::Bytes> + Send> + Send + 'static) -> axum::body::Body {
    axum::body::Body::from_stream(futures_util::stream::iter(pieces).then(async |piece| {
        sleep(Duration::from_millis(100)).await;
        Ok::<bytes::Bytes, std::convert::Infallible>(piece.into())
    }))
}

/// A connection that stays with the edge that accepted it.
pub(super) struct Http1(TlsStream<TcpStream>);

impl Http1 {
    pub(super) async fn connect(site: &Site) -> Self {
        let tls = ClientTls::from_pem_file(site.stage.root()).unwrap().config(&[b"http/1.1"]);
        let tcp = TcpStream::connect(site.address).await.unwrap();
        Self(TlsConnector::from(tls).connect("localhost".try_into().unwrap(), tcp).await.unwrap())
    }

    /// Sends its one request, which begins with `line`.
    pub(super) async fn ask(&mut self, line: &str) -> String {
        let request = format!("{line} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
        text(&self.exchange(request).await).into()
    }

    pub(super) async fn exchange(&mut self, request: String) -> Vec<u8> {
        self.0.write_all(request.as_bytes()).await.unwrap();
        let mut answer = Vec::new();
        self.0.read_to_end(&mut answer).await.unwrap();
        answer
    }
}

pub(super) fn request(method: Method, path: &str) -> Request<Body> {
    Request::builder().method(method).uri(format!("https://localhost{path}")).body(Body::empty()).unwrap()
}

pub(super) fn payment(path: &str) -> Request<Body> {
    let mut request = request(Method::POST, path);
    request.headers_mut().insert("idempotency-key", format!("the-key-of-{path}").parse().unwrap());
    request.headers_mut().insert("authorization", "ann".parse().unwrap());
    request
}

pub(super) async fn fetch(connection: &Connection, request: Request<Body>) -> String {
    let response = connection.send(request).await.unwrap();
    assert_eq!(response.status(), 200, "{response:?}");
    text(&response.into_body().bytes(1024).await.unwrap()).into()
}

pub(super) async fn until(what: &str, is_true: impl Fn() -> bool) {
    let wait = async {
        while !is_true() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect(what);
}
