//! The client on real sockets: names, address families and the TCP fallback. Its behaviour in time is tested
//! on emulated links, in `crates/lab/tests/client`.

mod authority;
#[cfg(target_os = "linux")]
mod evidence;
mod http2;
mod no_indexing;
mod other_servers;
mod oversight;
mod policing;
mod proxy;
mod reach;
#[cfg(target_os = "linux")]
mod retransmissions;
#[cfg(unix)]
mod sizes;
mod successes;
mod suspension;
mod trust;
mod uploads;
mod wires;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use http::{Request, Response, Version};
use hyper_util::rt::TokioIo;
use larkwire::client::{Builder, Keyed, SafeToRunLate};
use larkwire::net::{Datagram, Network, Socket, Transmit, Udp};
use larkwire::payment::{self, LedgerId, Stamp};
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, ErrorKind, Outcome, Server};
use rcgen::{CertifiedKey, KeyPair};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

/// Real UDP behind a firewall that a test can close.
#[derive(Clone, Debug, Default)]
struct Firewall {
    blocks: Arc<AtomicBool>,
    /// Even while it blocks.
    passes_handshakes: bool,
}

struct Filtered(Box<dyn Socket>, Firewall);

impl Firewall {
    fn blocking() -> Self {
        Self { blocks: Arc::new(true.into()), passes_handshakes: false }
    }

    fn passes(&self, datagram: &[u8]) -> bool {
        let has_long_header = datagram[0] & 0x80 != 0;
        !self.blocks.load(Ordering::Relaxed) || (self.passes_handshakes && has_long_header)
    }
}

impl Network for Firewall {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(Filtered(Udp.open(remote)?, self.clone())))
    }
}

impl Socket for Filtered {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let polled = self.0.poll_recv(cx, out);
        out.retain(|datagram| self.1.passes(&datagram.payload));
        polled
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if self.1.passes(transmit.contents) { self.0.poll_send(cx, transmit) } else { Poll::Ready(Ok(())) }
    }
}

struct Site {
    identity: CertifiedKey<KeyPair>,
    /// The key and stamp of each request to `/first-hangs`, of which the first never gets an answer.
    arrived: mpsc::UnboundedSender<[Option<http::HeaderValue>; 2]>,
    arrivals: mpsc::UnboundedReceiver<[Option<http::HeaderValue>; 2]>,
    hung: Arc<AtomicBool>,
}

impl Site {
    fn new() -> Self {
        let identity =
            rcgen::generate_simple_self_signed(["localhost", "127.0.0.1", "api.test"].map(String::from))
                .unwrap();
        let (arrived, arrivals) = mpsc::unbounded_channel();
        Self { identity, arrived, arrivals, hung: Arc::default() }
    }

    /// A server on IPv4 alone, which answers a stamp query if `has_ledger`.
    fn serve(&self, has_ledger: bool) -> Server {
        let (arrived, hung) = (self.arrived.clone(), self.hung.clone());
        let service = tower::service_fn(move |request: Request<Body>| {
            let (arrived, hung) = (arrived.clone(), hung.clone());
            async move {
                let mut response = Response::builder();
                if request.headers().contains_key(payment::QUERY) {
                    let stamp = Stamp { ledger: LedgerId::new(7).unwrap(), time: 1 };
                    response =
                        response.status(if has_ledger { 204 } else { 405 }).header(payment::STAMP, stamp);
                } else if request.uri().path() == "/too-slow" {
                    response = response.status(504).header(payment::VERDICT, payment::Verdict::Unknown);
                } else if request.uri().path() == "/first-hangs" {
                    let hangs = !hung.swap(true, Ordering::Relaxed);
                    _ = arrived.send(
                        [payment::KEY, payment::STAMP].map(|name| request.headers().get(name).cloned()),
                    );
                    if hangs {
                        std::future::pending::<()>().await;
                    }
                }
                response.body(request.into_body())
            }
        });
        let server = Server::builder(self.tls());
        server.workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap()
    }

    fn tls(&self) -> ServerTls {
        let (cert, key) = (self.identity.cert.pem(), self.identity.signing_key.serialize_pem());
        ServerTls::from_pem(cert.as_bytes(), key.as_bytes()).unwrap()
    }

    fn client(&self) -> Builder {
        Client::builder().root_pem(self.identity.cert.pem())
    }

    fn client_behind(&self, firewall: &Firewall, edges: &[SocketAddr]) -> Client {
        let builder = self.client().network(Arc::new(firewall.clone())).tcp_fallback(true);
        edges.iter().fold(builder.may_name_plain_servers(), Builder::edge).build().unwrap()
    }
}

async fn echo(client: &Client, uri: &str) -> Version {
    let response =
        client.send(Request::put(uri).extension(SafeToRunLate).body("hello").unwrap()).await.unwrap();
    let version = response.version();
    assert_eq!(response.into_body().bytes(5).await.unwrap(), "hello");
    version
}

#[tokio::test]
async fn without_edges_each_host_is_looked_up_and_gets_one_connection() {
    let site = Site::new();
    let (first, second) = (site.serve(false), site.serve(false));
    let client = site.client().tcp_fallback(false).build().unwrap();
    for server in [&first, &second, &first, &second] {
        let uri = format!("https://localhost:{}/", server.local_addr().port());
        assert_eq!(echo(&client, &uri).await, Version::HTTP_3);
    }
    let stats = client.stats();
    assert_eq!(stats.connections - stats.moves, 2);
}

#[tokio::test]
async fn a_dead_ipv6_address_gives_way_to_ipv4() {
    let site = Site::new();
    let server = site.serve(false);
    let port = server.local_addr().port();
    let builder = site.client().server_name("localhost").tcp_fallback(false);
    let ipv6_first =
        format!(r#"{{"v1":[{{"addresses":[["[::1]:{port}","[::1]:{port}"]],"udp_blocked":false}}]}}"#);
    let builder = builder.edge(format!("[::1]:{port}")).edge(server.local_addr());
    let client = builder.restore(serde_json::from_str(&ipv6_first).unwrap()).build().unwrap();
    client.connect().await.unwrap();
    assert!(client.connection().unwrap().remote_addr().is_ipv4() && client.stats().dials >= 2);
}

#[tokio::test]
async fn the_client_uses_tcp_while_udp_is_blocked_and_returns_to_quic() {
    let (site, firewall) = (Site::new(), Firewall::blocking());
    let server = site.serve(false);
    let client = site.client_behind(&firewall, &[server.local_addr()]);
    for _ in 0..2 {
        assert_eq!(echo(&client, "https://api.test/").await, Version::HTTP_2);
        assert!(serde_json::to_string(&client.save()).unwrap().contains(r#""udp_blocked":true"#));

        firewall.blocks.store(false, Ordering::Relaxed);
        while echo(&client, "https://api.test/").await != Version::HTTP_3 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        firewall.blocks.store(true, Ordering::Relaxed);
    }
}

#[tokio::test]
async fn a_network_that_passes_only_quic_handshakes_counts_as_blocking_udp() {
    let (site, firewall) = (Site::new(), Firewall { passes_handshakes: true, ..Firewall::blocking() });
    let server = site.serve(false);
    let client = site.client_behind(&firewall, &[server.local_addr()]);
    // Handshakes go on succeeding meanwhile, and none may lure the client back.
    let quic_connections = || client.stats().connections - client.stats().tcp_connections;
    assert_eq!(echo(&client, "https://api.test/").await, Version::HTTP_2);
    let (before, dials) = (quic_connections(), client.stats().dials);
    while client.stats().dials < dials + 2 {
        assert_eq!(echo(&client, "https://api.test/").await, Version::HTTP_2);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(quic_connections(), before);

    firewall.blocks.store(false, Ordering::Relaxed);
    while echo(&client, "https://api.test/").await != Version::HTTP_3 {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_request_that_is_too_slow_for_the_edge_is_sent_only_twice() {
    let site = Site::new();
    let server = site.serve(false);
    let client = site.client().edge(server.local_addr()).tcp_fallback(false).build().unwrap();
    let error = client.send(Request::get("https://api.test/too-slow").body(()).unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("504"), "{error}");
    // A busy machine may add a move from a connection that seemed silent.
    let stats = client.stats();
    assert!((1..=1 + stats.moves).contains(&stats.retries), "{stats:?}");
}

/// Sends a POST over TCP, and kills the server that holds it. A second server is ready.
async fn post_through_a_kill(
    site: &mut Site,
    has_ledger: bool,
    is_keyed: bool,
) -> Result<(), larkwire::Error> {
    let mut servers = vec![site.serve(has_ledger), site.serve(has_ledger)];
    let client =
        site.client_behind(&Firewall::blocking(), &[servers[0].local_addr(), servers[1].local_addr()]);
    let mut request = Request::post("https://api.test/first-hangs").body("12.50").unwrap();
    if is_keyed {
        request.extensions_mut().insert(Keyed);
    }
    let kill = async {
        let first = site.arrivals.recv().await.unwrap();
        let saved = serde_json::to_value(client.save()).unwrap();
        servers
            .retain(|server| saved["v2"]["routes"][0]["addresses"][0][1] != server.local_addr().to_string());
        first
    };
    let (sent, first) = tokio::join!(client.send(request), kill);
    assert_eq!(site.arrivals.try_recv().ok(), sent.is_ok().then_some(first));
    sent.map(drop)
}

#[tokio::test]
async fn over_tcp_a_payment_is_sent_again_only_with_a_key_and_a_ledger() {
    post_through_a_kill(&mut Site::new(), true, true).await.unwrap();
    for (has_ledger, is_keyed) in [(false, true), (true, false)] {
        let error = post_through_a_kill(&mut Site::new(), has_ledger, is_keyed).await.unwrap_err();
        assert_eq!((error.outcome(), error.handle().is_some()), (Outcome::OutcomeUnknown, is_keyed));
    }
}

#[tokio::test]
async fn a_tcp_connection_that_falls_silent_is_left_for_one_that_answers() {
    let mut site = Site::new();
    let server = site.serve(false);
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = site.client_behind(&Firewall::blocking(), &[relay.local_addr().unwrap()]);
    let freeze_at_first_request = async {
        let mut frozen = tokio_util::sync::CancellationToken::new();
        loop {
            tokio::select! {
                Ok((mut phone, _)) = relay.accept() => {
                    let mut edge = tokio::net::TcpStream::connect(server.local_addr()).await.unwrap();
                    let frozen = frozen.clone();
                    tokio::spawn(async move {
                        frozen.run_until_cancelled(tokio::io::copy_bidirectional(&mut phone, &mut edge)).await;
                        std::future::pending::<()>().await;
                    });
                }
                _ = site.arrivals.recv(), if client.stats().retries == 0 => std::mem::take(&mut frozen).cancel(),
            }
        }
    };
    tokio::select! {
        _ = echo(&client, "https://api.test/first-hangs") => assert!(client.stats().moves >= 1),
        () = freeze_at_first_request => {}
    }
}

#[tokio::test]
async fn a_server_with_only_http1_serves_requests_side_by_side_and_in_turn() {
    let site = Site::new();
    let acceptor = site.acceptor(&[]);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = site.client_behind(&Firewall::blocking(), &[listener.local_addr().unwrap()]);
    let all_three = Arc::new(tokio::sync::Barrier::new(3));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (stream, all_three) = (acceptor.accept(stream), all_three.clone());
            let service = hyper::service::service_fn(move |request: Request<hyper::body::Incoming>| {
                let all_three = all_three.clone();
                assert!(request.uri() == "/a?b" && request.headers()["host"] == "api.test");
                async move {
                    all_three.wait().await;
                    Ok::<_, Infallible>(Response::new(request.into_body()))
                }
            });
            tokio::spawn(async move {
                let stream = TokioIo::new(stream.await.ok()?);
                hyper::server::conn::http1::Builder::new().serve_connection(stream, service).await.ok()
            });
        }
    });
    for _ in 0..3 {
        let versions =
            futures_util::future::join_all((0..3).map(|_| echo(&client, "https://api.test/a?b"))).await;
        assert_eq!(versions, [Version::HTTP_11; 3]);
    }
}

#[test]
fn a_client_outlives_the_runtime_that_it_started_in() {
    let site = Site::new();
    let server = site.serve(false);
    let client = site.client().edge(server.local_addr()).build().unwrap();
    for _ in 0..2 {
        tokio::runtime::Runtime::new().unwrap().block_on(echo(&client, "https://api.test/"));
    }
}

#[tokio::test]
async fn bad_settings_are_named() {
    let error = |builder: Builder| builder.build().unwrap_err().to_string();
    assert!(error(Client::builder().edge("https://edge.test")).contains("\"https://edge.test\" is not HOST"));
    assert!(error(Client::builder().server_name("a b")).contains("\"a b\""));
    assert!(error(Client::builder().root_pem("nothing")).contains("certificate"));
    let without_edges = Site::new().client().build().unwrap();
    assert_eq!(without_edges.connect().await.unwrap_err().kind(), ErrorKind::InvalidRequest);
}

#[cfg(feature = "opentelemetry")]
#[tokio::test]
async fn opentelemetrys_spans_get_ids_that_cost_next_to_nothing() {
    use opentelemetry::trace::{Span, Tracer, TracerProvider};

    let site = Site::new();
    let server = site.serve(false);
    let client = site.client().edge(server.local_addr()).tcp_fallback(false).build().unwrap();
    let ids = larkwire::client::MintedIds::new(&client);
    let tracer =
        opentelemetry_sdk::trace::SdkTracerProvider::builder().with_id_generator(ids).build().tracer("test");
    let mut costs = Vec::new();
    for _ in 0..100 {
        let span = tracer.start("ride").span_context().clone();
        let parent = format!("00-{}-{}-01", span.trace_id(), span.span_id());
        let request = Request::get("https://api.test/").header("traceparent", parent).body(()).unwrap();
        costs.push(
            client.send(request).await.unwrap().extensions().get::<larkwire::HeaderBytes>().unwrap().encoded,
        );
    }
    costs.sort();
    // Random IDs would take 24 bytes.
    assert!(costs[50] <= 12, "{costs:?}");
}
