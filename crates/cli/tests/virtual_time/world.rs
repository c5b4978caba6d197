//! A phone behind a link, an edge on SQLite, and a backend that takes its time.

use std::convert::Infallible;
use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::routing::any;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, Request, Response, StatusCode};
use larkwire::net::{Network, Udp};
use larkwire::payment::Verdict;
use larkwire::tls::ClientTls;
use larkwire::{Body, Client, ConnectOptions, Connection};
use larkwire_edge::{Config, Edge};
use larkwire_lab::link::{LinkSpec, Rates, Relay};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::clock;

pub(crate) const ROUND_TRIP: Duration = Duration::from_millis(100);
pub(crate) const RECEIPT: &str = "receipt";
/// Tokio rounds each timer up to a millisecond or two, and a request passes several.
pub(crate) const ROUNDING: Duration = Duration::from_millis(15);
const LAST_LOOK: Duration = Duration::from_millis(120);
const HOST: &str = "api.test";

pub(crate) struct World {
    pub(crate) edge: Edge,
    relay: Relay,
    executions: Arc<Mutex<u32>>,
    folder: TempDir,
    _turn: tokio::sync::MutexGuard<'static, ()>,
}

impl World {
    /// The backend answers `/work` after `work`. It begins to answer `/stall` at once, and never ends.
    /// `/mark` gives the header `early-data`, and `/wary` refuses it.
    /// `settings` go at the top of the edge's file, and `rules` in its one route.
    pub(crate) async fn start(work: Duration, settings: &str, rules: &str) -> Self {
        Self::start_on(steady_link(), work, settings, rules).await
    }

    pub(crate) async fn start_on(link: LinkSpec, work: Duration, settings: &str, rules: &str) -> Self {
        // Each step of the clock looks at every thread, so worlds that share a process are quicker in turn.
        static TURNS: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let _turn = TURNS.lock().await;
        clock::start();
        let executions = Arc::default();
        let backend = start_backend(work, Arc::clone(&executions)).await;

        let folder = TempDir::new().unwrap();
        let made = rcgen::generate_simple_self_signed([HOST.to_owned()]).unwrap();
        fs::write(folder.path().join("cert.pem"), made.cert.pem()).unwrap();
        fs::write(folder.path().join("key.pem"), made.signing_key.serialize_pem()).unwrap();
        let file = format!(
            "listen = '127.0.0.1:0'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = 1\n{settings}\n\
             [pool.main]\nbackends = ['http://{backend}']\n[[route]]\n{rules}\n"
        );
        let edge = Edge::start(Config::parse(&file, folder.path()).unwrap()).await.unwrap();
        let relay =
            Relay::start(([127, 0, 0, 1], 0).into(), edge.local_addr(), link, NonZeroUsize::MIN).unwrap();
        Self { edge, relay, executions, folder, _turn }
    }

    /// The whole client, at its defaults, and connected. The link carries no TCP.
    pub(crate) async fn phone(&self) -> Client {
        self.phone_on(Arc::new(Udp)).await
    }

    pub(crate) async fn phone_on(&self, network: Arc<dyn Network>) -> Client {
        let builder = Client::builder().edge(self.relay.local_addr()).server_name(HOST).tls(self.tls());
        let client = builder.network(network).tcp_fallback(false).bypass_proxy(true).build().unwrap();
        client.connect().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        client
    }

    /// One connection, which never tries again, and so shows what the edge itself answers.
    pub(crate) async fn connection(&self) -> Connection {
        let options = ConnectOptions::new(self.tls());
        let connection = Connection::connect(self.relay.local_addr(), HOST, &options).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        connection
    }

    /// How many requests for `/work` or `/wary` have reached the backend.
    pub(crate) fn executions(&self) -> u32 {
        *self.executions.lock().unwrap()
    }

    /// Stalls the ledger until the result is dropped.
    pub(crate) fn lock_ledger(&self) -> rusqlite::Connection {
        let lock = rusqlite::Connection::open(self.folder.path().join("ledger.db")).unwrap();
        lock.execute_batch("BEGIN IMMEDIATE").unwrap();
        lock
    }

    fn tls(&self) -> ClientTls {
        ClientTls::from_pem_file(self.folder.path().join("cert.pem")).unwrap()
    }
}

/// A link that adds its round trip, and nothing else.
pub(crate) fn steady_link() -> LinkSpec {
    let rates = Rates { up_kbit: 1_000_000, down_kbit: 1_000_000 };
    LinkSpec { rtt: ROUND_TRIP, jitter: Duration::ZERO, rates, ..LinkSpec::clean() }
}

async fn start_backend(work: Duration, executions: Arc<Mutex<u32>>) -> SocketAddr {
    let asked = Arc::clone(&executions);
    let work = async move |_: Bytes| {
        *executions.lock().unwrap() += 1;
        sleep(work).await;
        RECEIPT
    };
    let stall = async || {
        let start = stream::iter([Ok::<_, Infallible>("a start")]);
        axum::body::Body::from_stream(start.chain(stream::pending()))
    };
    let routes = axum::Router::new().route("/work", any(work)).route("/stall", any(stall));
    let mark = async |headers: HeaderMap| {
        headers.get("early-data").map_or(&b"none"[..], |it| it.as_bytes()).to_vec()
    };
    let wary = async move |headers: HeaderMap| {
        *asked.lock().unwrap() += 1;
        if headers.contains_key("early-data") { StatusCode::TOO_EARLY } else { StatusCode::OK }
    };
    let routes = routes.route("/mark", any(mark)).route("/wary", any(wary));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, routes).into_future());
    address
}

pub(crate) fn request(method: &str, path: &str, body: &'static str) -> Request<Body> {
    Request::builder().method(method).uri(format!("https://{HOST}{path}")).body(body.into()).unwrap()
}

pub(crate) fn gist(response: &Response<Body>) -> (u16, Option<Verdict>) {
    (response.status().as_u16(), Verdict::from_headers(response.headers()))
}

pub(crate) async fn text(response: Response<Body>) -> String {
    String::from_utf8(response.into_body().bytes(1024).await.unwrap().into()).unwrap()
}

pub(crate) const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Fails unless `future` takes `expected`, give or take what timers round.
#[track_caller]
pub(crate) fn takes<T>(expected: Duration, future: impl Future<Output = T>) -> impl Future<Output = T> {
    takes_between(expected - ROUNDING..expected + ROUNDING, future)
}

/// The same for a limit of the edge's, which takes a last look before it gives up.
#[track_caller]
pub(crate) fn waits_out<T>(limit: Duration, future: impl Future<Output = T>) -> impl Future<Output = T> {
    takes_between(limit..limit + LAST_LOOK, future)
}

#[track_caller]
pub(crate) fn takes_between<T>(
    expected: Range<Duration>,
    future: impl Future<Output = T>,
) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move {
        let began = Instant::now();
        let result = future.await;
        let took = began.elapsed();
        assert!(expected.contains(&took), "{caller}: it took {took:?}, not {expected:?}");
        result
    }
}
