//! A network that lets UDP through at 200 kbit/s.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use http::{Method, Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::net::{Datagram, Network, Socket, Transmit, Udp};
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, Server};

const BYTES_PER_SECOND: f64 = 25_000.0;
const BURST_BYTES: f64 = 10_000.0;
const TILE_BYTES: usize = 20_000;

#[derive(Debug)]
struct Policer;

struct Policed {
    socket: Box<dyn Socket>,
    tokens: f64,
    filled: Instant,
}

impl Network for Policer {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(Policed { socket: Udp.open(remote)?, tokens: BURST_BYTES, filled: Instant::now() }))
    }
}

impl Socket for Policed {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let mut arrived = Vec::new();
        let polled = self.socket.poll_recv(cx, &mut arrived);
        let elapsed = std::mem::replace(&mut self.filled, Instant::now()).elapsed();
        self.tokens = BURST_BYTES.min(self.tokens + elapsed.as_secs_f64() * BYTES_PER_SECOND);
        for datagram in arrived {
            if self.tokens >= datagram.payload.len() as f64 {
                self.tokens -= datagram.payload.len() as f64;
                out.push(datagram);
            }
        }
        polled
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_send(cx, transmit)
    }
}

fn start(network: Arc<dyn Network>, body: fn(&Method) -> Body) -> (Server, Client) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (root, key) = (made.cert.pem(), made.signing_key.serialize_pem());
    let server = Server::builder(ServerTls::from_pem(root.as_bytes(), key.as_bytes()).unwrap());
    let service = tower::service_fn(move |request: Request<Body>| {
        ready(Ok::<_, larkwire::Error>(Response::new(body(request.method()))))
    });
    let server =
        server.workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap();
    let client = Client::builder()
        .edge(server.local_addr())
        .edge_host("api.test")
        .root_pem(root)
        .network(network)
        .tcp_fallback(true);
    (server, client.build().unwrap())
}

async fn fetch(client: &Client) -> usize {
    let response = client.send(Request::get("https://api.test/").body(()).unwrap()).await.unwrap();
    response.into_body().bytes(usize::MAX).await.unwrap().len()
}

#[tokio::test]
async fn tiles_that_policed_udp_could_not_bring_in_time_come_over_tcp() {
    let (_server, client) = start(Arc::new(Policer), |_| vec![7; TILE_BYTES].into());
    // They would take 80 s.
    assert_eq!(join_all((0..100).map(|_| fetch(&client))).await, [TILE_BYTES; 100]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    fetch(&client).await;
    assert!(client.connection().is_none(), "QUIC's handshake still works, and must not lure it back");
}

fn paced() -> Body {
    Body::new(StreamBody::new(futures_util::stream::iter(0..80).then(async |_| {
        tokio::time::sleep(Duration::from_millis(100)).await;
        Ok::<_, io::Error>(Frame::data(Bytes::from(vec![7; 2500])))
    })))
}

#[tokio::test]
async fn a_read_that_its_backend_paces_runs_once_and_stays_on_quic() {
    static RUNS: AtomicUsize = AtomicUsize::new(0);
    let (_server, client) = start(Arc::new(Udp), |method| {
        if method == Method::OPTIONS {
            return vec![0; TILE_BYTES].into();
        }
        RUNS.fetch_add(1, SeqCst);
        paced()
    });
    client.connect().await.unwrap();
    let before = client.stats();
    assert_eq!(fetch(&client).await, 200_000);
    assert_eq!((RUNS.load(SeqCst), client.stats().tcp_connections), (1, before.tcp_connections));
}

#[tokio::test]
async fn a_response_that_is_as_slow_over_tcp_stays_on_quic() {
    let (_server, client) = start(Arc::new(Udp), |_| paced());
    client.connect().await.unwrap();
    let before = client.stats();
    assert_eq!(fetch(&client).await, 200_000);
    assert_eq!(client.stats().tcp_connections, before.tcp_connections);
}
