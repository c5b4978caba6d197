//! HTTP/2 and HTTP/1.1 on the same port.

use std::time::Duration;

use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use larkwire::payment::Verdict;
use larkwire::proto::Config;
use larkwire::server::{Builder, Peer};
use larkwire::{Body, Server};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::support::*;

fn start(service: Handler, configure: impl FnOnce(Builder) -> Builder) -> (Identity, Server) {
    let identity = Identity::new();
    let builder = configure(Server::builder(identity.server()).workers(2));
    (identity, builder.bind(ANY_PORT).unwrap().serve(service).unwrap())
}

async fn dial(identity: &Identity, server: &Server, alpn: &[u8]) -> TlsStream<TcpStream> {
    let stream = TcpStream::connect(server.local_addr()).await.unwrap();
    TlsConnector::from(identity.client().config(&[alpn]))
        .connect(NAME.try_into().unwrap(), stream)
        .await
        .unwrap()
}

async fn dial_http2(identity: &Identity, server: &Server) -> http2::SendRequest<Body> {
    let stream = TokioIo::new(dial(identity, server, b"h2").await);
    let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(connection);
    sender
}

#[tokio::test]
async fn both_versions_reach_the_same_service_and_learn_of_http3() {
    let service = handler(async |request: Request<Body>| {
        let protocol = request.extensions().get::<Peer>().unwrap().protocol;
        Response::new(format!("{protocol:?} {:?}", request.into_body().bytes(100).await.unwrap()).into())
    });
    let (identity, server) = start(service, |builder| builder);
    let (mut old, connection) =
        http1::handshake(TokioIo::new(dial(&identity, &server, b"http/1.1").await)).await.unwrap();
    tokio::spawn(connection);
    let mut mapped = post("hi");
    *mapped.uri_mut() = format!("https://{NAME}:8443/").parse().unwrap();
    let responses = [
        (old.send_request(post("hi")).await.unwrap(), 443, r#"Http1 b"hi""#),
        (dial_http2(&identity, &server).await.send_request(mapped).await.unwrap(), 8443, r#"Http2 b"hi""#),
    ];
    for (response, port, expected) in responses {
        assert_eq!(response.headers()["alt-svc"], format!("h3=\":{port}\"; ma=86400"));
        assert_eq!(response.collect().await.unwrap().to_bytes(), expected);
    }
}

#[tokio::test]
async fn a_drain_lets_a_tcp_request_finish() {
    let (service, mut requests) = by_hand();
    let (identity, server) = start(service, |builder| builder);
    let mut client = dial_http2(&identity, &server).await;
    let response = tokio::spawn(client.send_request(get("/")));
    let (_request, answer) = requests.recv().await.unwrap();
    tokio::join!(server.drain(Duration::from_secs(100)), async {
        until("the port to close", || std::net::TcpStream::connect(server.local_addr()).is_err()).await;
        answer.send(Response::new("late".into())).unwrap();
    });
    drop(server);
    assert_eq!(response.await.unwrap().unwrap().collect().await.unwrap().to_bytes(), "late");
}

#[tokio::test]
async fn a_ping_that_crosses_the_end_of_a_drain_does_not_cut_the_last_response() {
    const LENGTH: usize = 400_000;
    let (service, mut requests) = by_hand();
    let (identity, server) = start(service, |builder| builder);
    // A link that carries nothing, up or down, while its lock is held.
    let (up, down) = (Mutex::new(()), Mutex::new(()));
    let (near, far) = tokio::io::duplex(1024);
    let (from_client, to_client) = tokio::io::split(far);
    let (from_server, to_server) = TcpStream::connect(server.local_addr()).await.unwrap().into_split();
    let link =
        async { tokio::join!(carry(from_client, to_server, &up), carry(from_server, to_client, &down)) };

    let exchange = async {
        let tls = TlsConnector::from(identity.client().config(&[b"h2"]));
        let stream = TokioIo::new(tls.connect(NAME.try_into().unwrap(), near).await.unwrap());
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder.timer(TokioTimer::new()).keep_alive_interval(Duration::from_millis(10));
        let (mut client, connection) = builder.handshake(stream).await.unwrap();
        tokio::spawn(connection);
        let response = tokio::spawn(client.send_request(get("/")));
        let (_request, answer) = requests.recv().await.unwrap();
        let read = async {
            let step = || tokio::time::sleep(Duration::from_millis(300));
            step().await;
            let up = up.lock().await;
            step().await;
            let down = down.lock().await;
            answer.send(Response::new(vec![0; LENGTH].into())).unwrap();
            step().await;
            drop(up);
            step().await;
            drop(down);
            response.await.unwrap().unwrap().collect().await.unwrap().to_bytes()
        };
        assert_eq!(tokio::join!(server.drain(Duration::from_secs(100)), read).1.len(), LENGTH);
    };
    tokio::join!(link, exchange);
}

async fn carry(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, open: &Mutex<()>) {
    let mut buffer = [0; 1024];
    while let Ok(length @ 1..) = from.read(&mut buffer).await {
        drop(open.lock().await);
        if to.write_all(&buffer[..length]).await.is_err() {
            break;
        }
    }
    _ = to.shutdown().await;
}

#[tokio::test]
async fn a_head_that_never_ends_loses_its_connection() {
    let mut config = Config::server();
    (config.quic.idle_timeout, config.handshake_limit) = (Duration::from_millis(100), Duration::from_secs(5));
    let (identity, server) = start(echo(), |builder| builder.protocol(config));
    let mut stream = dial(&identity, &server, b"http/1.1").await;
    // The server may close at any point, and need not do so politely.
    let _ = stream.write_all(b"GET / HTTP/1.1\r\nhost: ").await;
    let _ = stream.read_to_end(&mut Vec::new()).await;
    until("its memory to return", || server.stats().memory_reserved == 0).await;
}

#[tokio::test]
async fn a_request_that_is_shed_gets_a_verdict_of_not_processed() {
    let (service, _requests) = by_hand();
    let (identity, server) = start(service, |builder| builder.memory_budget(4 << 20));
    let mut client = dial_http2(&identity, &server).await;
    let requests = (0..100).map(|_| Box::pin(client.send_request(get("/"))));
    let response = futures_util::future::select_all(requests).await.0.unwrap();
    assert_eq!(
        (response.status().as_u16(), Verdict::from_headers(response.headers())),
        (503, Some(Verdict::Unavailable))
    );
}

#[tokio::test]
async fn cookie_crumbs_reach_the_service_as_one_field() {
    let (identity, server) = start(echo(), |builder| builder);
    let mut request = get("/");
    for crumb in ["a=1", "b=2"] {
        request.headers_mut().append("cookie", crumb.parse().unwrap());
    }
    let response = dial_http2(&identity, &server).await.send_request(request).await.unwrap();
    assert_eq!(response.headers()["cookie"], "a=1; b=2");
}

#[tokio::test]
async fn a_client_that_stops_reading_loses_its_response() {
    let mut config = Config::server();
    config.timeouts.body_stall = Duration::from_millis(200);
    let (service, mut requests) = by_hand();
    let (identity, server) = start(service, |builder| builder.protocol(config));
    let mut client = dial_http2(&identity, &server).await;
    let _unread = tokio::spawn(client.send_request(get("/")));
    let (feed, body) = fed_body();
    requests.recv().await.unwrap().1.send(Response::new(body)).unwrap();
    let pour = async { while feed.send(Ok(http_body::Frame::data(vec![0; 16_384].into()))).await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(50), pour).await.unwrap();
    until("its memory to return", || server.stats().memory_lent == 0).await;
}

#[tokio::test]
async fn an_early_answer_resets_an_http2_request_only_after_its_body_has_had_time() {
    let (identity, server) = start(handler(async |_| Response::new("refused".into())), |builder| builder);
    let (mut sender, connection) =
        h2::client::handshake(dial(&identity, &server, b"h2").await).await.unwrap();
    tokio::spawn(connection);
    let began = std::time::Instant::now();
    let (response, mut upload) = sender.send_request(post("").map(drop), false).unwrap();
    assert_eq!(response.await.unwrap().into_body().data().await.unwrap().unwrap(), "refused");
    let reason = std::future::poll_fn(|cx| upload.poll_reset(cx)).await;
    assert!(began.elapsed() >= Duration::from_secs(2), "{reason:?} after {:?}", began.elapsed());
}

/// A lost segment holds up all that follows it, so requests and their cancellations can be read together.
#[tokio::test]
async fn a_screen_of_tiles_that_arrives_cancelled_costs_no_other_request() {
    let (identity, server) = start(handler(async |_| Response::new("ride".into())), |builder| builder);
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let get = |stream| frame(1, 5, stream, b"\x82\x87\x84\x01\x01a");
    let mut bytes = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[])].concat();
    for tile in (1..120).step_by(2) {
        bytes.extend([get(tile), frame(3, 0, tile, &[0, 0, 0, 8])].concat());
    }
    bytes.extend(get(121));
    let mut stream = dial(&identity, &server, b"h2").await;
    stream.write_all(&bytes).await.unwrap();
    stream.flush().await.unwrap();
    let mut read = Vec::new();
    while !read.ends_with(&frame(0, 1, 121, b"ride")) {
        read.push(stream.read_u8().await.expect("the connection stays open"));
    }
}

#[tokio::test]
async fn an_early_answer_reaches_an_http1_client_that_finishes_its_upload_first() {
    let (identity, server) = start(handler(async |_| Response::new("refused".into())), |builder| builder);
    let mut stream = dial(&identity, &server, b"http/1.1").await;
    // More than the kernel's buffers hold.
    let upload = vec![0; 16 << 20];
    let head = format!("POST / HTTP/1.1\r\nhost: a\r\ncontent-length: {}\r\n\r\n", upload.len());
    stream.write_all(&[head.as_bytes(), &upload].concat()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.ends_with("refused"), "{response}");
}

#[tokio::test]
async fn an_idle_http1_connection_holds_up_no_drain() {
    let mut config = Config::server();
    config.handshake_limit = Duration::from_secs(1000);
    let (identity, server) = start(echo(), |builder| builder.protocol(config));
    let mut stream = dial(&identity, &server, b"http/1.1").await;
    stream.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    stream.read_u8().await.unwrap();
    tokio::time::timeout(Duration::from_secs(50), server.drain(Duration::from_secs(1000))).await.unwrap();
}
