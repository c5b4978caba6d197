//! HTTP/2 and TLS backends.

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use http::{HeaderMap, Request, Response};
use http_body::Frame;
use larkwire::payment::Verdict::{Unavailable, Unknown};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::support::{
    Answer, Site, acceptor, channel, client_tls, eventually, folder, get, next_data, one_route, payment,
    request, soon,
};

type Stream = (Request<RecvStream>, SendResponse<Bytes>);

/// Hands every stream but a probe's to the test. A request for `/fatal` ends its connection, and one for
/// `/calm` does so with ENHANCE_YOUR_CALM.
pub(crate) struct Backend {
    pub(crate) url: String,
    streams: mpsc::UnboundedReceiver<Stream>,
}

impl Backend {
    pub(crate) async fn start(tls: Option<TlsAcceptor>, limit: u32) -> Self {
        let (listener, url) = listen(if tls.is_some() { "h2" } else { "h2c" }).await;
        let (sender, streams) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                match &tls {
                    Some(tls) => tokio::spawn(serve(tls.accept(tcp).await.unwrap(), limit, sender.clone())),
                    None => tokio::spawn(serve(tcp, limit, sender.clone())),
                };
            }
        });
        Self { url, streams }
    }

    pub(crate) async fn with_site(rules: &str) -> (Site, Self) {
        let backend = Self::start(None, 100).await;
        (Site::start(&one_route(&[&backend.url], rules)).await, backend)
    }

    pub(crate) async fn next(&mut self) -> Stream {
        soon("a stream at the backend", self.streams.recv()).await.unwrap()
    }
}

async fn listen(scheme: &str) -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    (listener, url)
}

async fn serve(io: impl AsyncRead + AsyncWrite + Unpin, limit: u32, streams: mpsc::UnboundedSender<Stream>) {
    let Ok(mut connection) = h2::server::Builder::new().max_concurrent_streams(limit).handshake(io).await
    else {
        return;
    };
    while let Some(Ok(stream)) = connection.accept().await {
        if stream.0.uri().path() == "/fatal" {
            return;
        }
        if stream.0.uri().path() == "/calm" {
            connection.abrupt_shutdown(Reason::ENHANCE_YOUR_CALM);
            continue;
        }
        if stream.0.method() == "OPTIONS" { ok(stream) } else { _ = streams.send(stream) }
    }
}

pub(crate) fn ok((_request, mut respond): Stream) {
    respond.send_response(Response::new(()), true).unwrap();
}

#[tokio::test]
async fn a_grpc_call_streams_both_ways_and_ends_in_trailers() {
    let (site, mut backend) = Backend::with_site("").await;
    let (upload, body) = channel();
    let response = site.open(request(
        "POST",
        "/Ride/Watch",
        &[("te", "trailers"), ("content-type", "application/grpc")],
        body,
    ));
    let (mut request, mut respond) = backend.next().await;
    assert_eq!(request.uri(), "http://api.test/Ride/Watch");
    assert!(request.headers()["te"] == "trailers" && !request.headers().contains_key("host"));

    let mut replies = respond.send_response(Response::new(()), false).unwrap();
    let mut response = response.await.unwrap().unwrap();
    for message in ["one", "two"] {
        upload.send(Frame::data(message.into())).unwrap();
        replies.send_data(request.body_mut().data().await.unwrap().unwrap(), false).unwrap();
        assert_eq!(next_data(response.body_mut()).await, message);
    }
    let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), 0.into())]);
    replies.send_trailers(trailers.clone()).unwrap();
    assert_eq!(Answer::read(response).await.trailers, Some(trailers));
}

#[tokio::test]
async fn cancelling_resets_the_stream() {
    let (site, mut backend) = Backend::with_site("head_timeout = '1h'").await;
    let response = site.open(get("/"));
    let (_request, mut respond) = backend.next().await;
    response.abort();
    assert_eq!(
        soon("a reset", std::future::poll_fn(|cx| respond.poll_reset(cx))).await.unwrap(),
        Reason::CANCEL
    );
}

#[tokio::test]
async fn open_streams_past_a_connections_limit_hold_up_no_request() {
    let (site, mut backend) = Backend::with_site("").await;
    let mut held = Vec::new();
    for _ in 0..110 {
        held.push((site.open(get("/events")), backend.next().await));
    }
    let answer = site.send(get("/"));
    ok(backend.next().await);
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn a_backends_own_limit_on_streams_holds_up_no_payment() {
    let mut backend = Backend::start(None, 2).await;
    let site = Site::start(&one_route(&[&backend.url], "head_timeout = '1h'")).await;
    let _burst: Vec<_> = (0..20).map(|_| site.open(get("/events"))).collect();
    let mut held = Vec::new();
    for _ in 0..20 {
        held.push(backend.next().await);
    }
    let answer = site.send(payment());
    ok(backend.next().await);
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn a_reset_in_mid_body_is_an_error_whatever_its_code() {
    let (site, mut backend) = Backend::with_site("").await;
    for reason in [Reason::NO_ERROR, Reason::CANCEL, Reason::REFUSED_STREAM] {
        let response = site.open(get("/"));
        let (_request, mut respond) = backend.next().await;
        let mut sending = respond.send_response(Response::new(()), false).unwrap();
        sending.send_data("half".into(), false).unwrap();
        let mut body = response.await.unwrap().unwrap().into_body();
        assert_eq!(next_data(&mut body).await, "half");
        sending.send_reset(reason);
        assert!(body.bytes(100).await.is_err(), "{reason:?}");
    }
}

/// HAProxy says REFUSED_STREAM for a request that it has passed on, if its own backend then breaks off.
#[tokio::test]
async fn no_write_is_sent_again_after_a_reset_whatever_its_code() {
    for reason in [Reason::REFUSED_STREAM, Reason::INTERNAL_ERROR] {
        for write in [payment(), request("POST", "/rides", &[], "7")] {
            let (site, mut backend) = Backend::with_site("").await;
            let answer = site.send(write);
            backend.next().await.1.send_reset(reason);
            tokio::select! {
                answer = answer => assert_eq!(answer.unwrap().gist(), (502, Some(Unknown))),
                _ = backend.streams.recv() => panic!("it was sent again after {reason:?}"),
            }
            assert!(backend.streams.is_empty());
        }
    }
}

#[tokio::test]
async fn a_read_is_sent_again_if_its_stream_was_refused() {
    let (site, mut backend) = Backend::with_site("").await;
    let answer = site.send(get("/"));
    backend.next().await.1.send_reset(Reason::REFUSED_STREAM);
    ok(backend.next().await);
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn a_payment_is_sent_again_only_if_goaway_leaves_it_out() {
    let (listener, url) = listen("h2c").await;
    let site = Site::start(&one_route(&[&url], "")).await;
    let answer = site.send(payment());
    // Each connection's only stream is number 1. h2's server would never leave out one that it has read.
    for last_stream in [0, 1] {
        let (mut tcp, _) = soon("a connection", listener.accept()).await.unwrap();
        tcp.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
        let mut read = Vec::new();
        while !read.ends_with(b"10 EUR") {
            read.push(tcp.read_u8().await.unwrap());
        }
        tcp.write_all(&[0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, last_stream, 0, 0, 0, 2]).await.unwrap();
        tcp.shutdown().await.unwrap();
        tcp.read_to_end(&mut read).await.ok();
    }
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn http2_works_over_tls() {
    let folder = folder();
    let mut backend = Backend::start(Some(acceptor(folder.path(), b"h2")), 100).await;
    let rules = "pool.ca = 'cert.pem'\npool.server_name = 'localhost'";
    let site = Site::start_in(folder, &one_route(&[&backend.url], rules)).await;
    let answer = site.send(get("/"));
    let stream = backend.next().await;
    assert_eq!(stream.0.uri(), "https://api.test/");
    ok(stream);
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn a_tls_backend_must_prove_its_name() {
    for (name, gist) in [("localhost", (204, None)), ("other.test", (503, Some(Unavailable)))] {
        let (folder, (listener, url)) = (folder(), listen("https").await);
        let tls = acceptor(folder.path(), b"http/1.1");
        let rules = format!("pool.ca = 'cert.pem'\npool.server_name = '{name}'");
        let site = Site::start_in(folder, &one_route(&[&url], &rules)).await;
        let answer = site.send(get("/"));
        if let Ok(mut stream) = tls.accept(listener.accept().await.unwrap().0).await {
            assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
            stream.write_all(b"HTTP/1.1 204 \r\n\r\n").await.unwrap();
            stream.shutdown().await.unwrap();
        }
        assert_eq!(answer.await.unwrap().gist(), gist);
    }
}

#[tokio::test]
async fn short_messages_that_a_phone_leaves_unread_break_no_connection() {
    let (site, mut backend) = Backend::with_site("").await;
    let (other, waiting) = (site.send(get("/ride")), backend.next().await);
    // HTTP/2 to the edge, as that lets the test grant no credit at all.
    let tcp = TcpStream::connect(site.edge.local_addr()).await.unwrap();
    let tls = TlsConnector::from(client_tls(site.folder.path()).config(&[b"h2"]));
    let tls = tls.connect("localhost".try_into().unwrap(), tcp).await.unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(0).handshake::<_, Bytes>(tls);
    let (mut phone, connection) = handshake.await.unwrap();
    tokio::spawn(connection);

    let mut held = Vec::new();
    for _ in 0..8 {
        let response = phone.send_request(get("/watch").map(drop), true).unwrap();
        let mut messages = backend.next().await.1.send_response(Response::new(()), false).unwrap();
        for _ in 0..1600 {
            messages.send_data("twenty bytes of news".into(), false).unwrap();
        }
        held.push((response, messages));
    }
    ok(waiting);
    assert_eq!(other.await.unwrap().gist(), (200, None));
}

/// Backends do that to a connection with too many cancellations, for one.
#[tokio::test]
async fn a_backend_that_ends_a_connection_over_other_requests_leaves_no_payment_in_doubt() {
    let (site, mut backend) = Backend::with_site("").await;
    let (paid, paying) = (site.send(payment()), backend.next().await);
    for method in ["GET", "POST"] {
        let other = site.send(request(method, "/fatal", &[], vec![b'u'; 9999]));
        assert_eq!(other.await.unwrap().gist(), (502, Some(Unknown)));
    }
    ok(paying);
    assert_eq!(paid.await.unwrap().gist(), (200, None));
}

fn upload(length: usize, key: Option<&str>) -> Request<larkwire::Body> {
    let headers = Vec::from_iter(key.map(|key| ("idempotency-key", key)));
    request(if key.is_some() { "POST" } else { "PUT" }, "/", &headers, vec![b'u'; length])
}

async fn length_of(body: &mut RecvStream) -> usize {
    let mut length = 0;
    while let Some(data) = soon("the body", body.data()).await {
        length += data.unwrap().len();
    }
    length
}

/// The backend's window is for the whole connection, and each of these bodies would fill it.
#[tokio::test]
async fn a_body_that_the_backend_leaves_unread_holds_up_no_other() {
    let (site, mut backend) = Backend::with_site("head_timeout = '1h'").await;
    let send = |length, key| site.open(upload(length, key));
    let mut stalled = Vec::new();
    for key in [None, Some("a-large-payment-that-stalls")] {
        let (response, (mut request, respond)) = (send(70_000, key), backend.next().await);
        let window = request.body_mut().flow_control().clone();
        eventually("a full window", async || window.used_capacity() == 65_535).await;
        stalled.push((response, request, respond));
    }
    for (length, key) in [(200, None), (20_000, None), (200, Some("a-small-payment-after-them"))] {
        let answer = send(length, key);
        let (mut request, respond) = backend.next().await;
        assert_eq!(length_of(request.body_mut()).await, length);
        ok((request, respond));
        assert_eq!(answer.await.unwrap().unwrap().status(), 200);
    }
}

/// The edge cannot see whether a backend has let go of such a body.
#[tokio::test]
async fn a_body_that_stays_unread_after_its_request_has_ended_holds_up_no_other() {
    let keys = [Some("a-large-payment-that-stalls"), Some("the-next-large-payment")];
    for ([first, next], is_answered) in [([None; 2], true), ([None; 2], false), (keys, true)] {
        let (site, mut backend) = Backend::with_site("streaming = true\nhead_timeout = '1h'").await;
        let (response, (mut unread, mut respond)) = (site.open(upload(200_000, first)), backend.next().await);
        let window = unread.body_mut().flow_control().clone();
        eventually("a full window", async || window.used_capacity() == 65_535).await;
        if is_answered {
            respond.send_response(Response::new(()), true).unwrap();
            // The head of a stream alone does not wait for its upload.
            if first.is_none() {
                assert_eq!(response.await.unwrap().unwrap().status(), 200);
            }
        } else {
            response.abort();
            soon("a reset", std::future::poll_fn(|cx| respond.poll_reset(cx))).await.unwrap();
        }
        let (_answer, (mut request, _respond)) = (site.open(upload(20_000, next)), backend.next().await);
        assert_eq!(length_of(request.body_mut()).await, 20_000);
    }
}

#[tokio::test]
async fn grpc_calls_that_have_sent_their_one_message_share_a_connection() {
    let (site, mut backend) = Backend::with_site("").await;
    let mut watching = Vec::new();
    for stream_id in [1, 3, 5, 7] {
        let response =
            site.open(request("POST", "/Ride/Watch", &[("content-type", "application/grpc")], "7"));
        let (mut request, mut respond) = backend.next().await;
        while request.body_mut().data().await.is_some() {}
        assert_eq!(respond.stream_id().as_u32(), stream_id);
        let replies = respond.send_response(Response::new(()), false).unwrap();
        watching.push((response.await.unwrap().unwrap(), replies));
    }
}

#[tokio::test]
async fn a_connection_that_carried_a_large_body_ends_in_a_reset() {
    let (listener, url) = listen("h2c").await;
    let site = Site::start(&one_route(&[&url], "body_timeout = '5s'")).await;
    let answer = site.send(request("PUT", "/", &[], "u".repeat(6000) + "end"));
    let (mut tcp, _) = soon("a connection", listener.accept()).await.unwrap();
    tcp.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
    let mut read = Vec::new();
    while !read.ends_with(b"end") {
        read.push(tcp.read_u8().await.unwrap());
    }
    // HEADERS with status 200, which ends stream 1.
    tcp.write_all(&[0, 0, 1, 1, 5, 0, 0, 0, 1, 0x88]).await.unwrap();
    assert_eq!(answer.await.unwrap().gist(), (200, None));
    let end = soon("the connection's end", tcp.read_to_end(&mut read)).await;
    assert_eq!(end.unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn a_burst_of_grpc_calls_with_one_message_shares_connections() {
    let (site, mut backend) = Backend::with_site("").await;
    let call = || request("POST", "/Ride/Quote", &[("content-type", "application/grpc")], "7");
    let _burst: Vec<_> = (0..40).map(|_| site.open(call())).collect();
    let mut streams = Vec::new();
    for _ in 0..40 {
        streams.push(backend.next().await);
    }
    let connections = streams.iter().filter(|(_, respond)| respond.stream_id().as_u32() == 1).count();
    assert!(connections < 10, "{connections}");
}

#[tokio::test]
async fn no_connection_from_before_an_outage_carries_a_payment_after_it() {
    let (listener, url) = listen("h2c").await;
    let site =
        Site::start(&one_route(&[&url], "pool.health_path = '/health'\npool.idle_timeout = '1h'")).await;
    // A connection answers 200 if it was opened before the outage, 503 if during it, and 201 if after it.
    let (phase, seen) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            let (born, (sender, mut streams)) = (*seen.borrow(), mpsc::unbounded_channel());
            tokio::spawn(serve(tcp, 100, sender));
            tokio::spawn(async move {
                while let Some((_request, mut respond)) = streams.recv().await {
                    let head = Response::builder().status([200, 503, 201][born]).body(()).unwrap();
                    respond.send_response(head, true).ok();
                }
            });
        }
    });
    let pay = |key| site.ask(request("POST", "/", &[("idempotency-key", key)], "10 EUR"));
    assert_eq!(pay("the-key-before-the-outage").await.status, 200);
    for is_up in [false, true] {
        phase.send_modify(|count| *count += 1);
        site.backend_is(&url, is_up).await;
    }
    assert_eq!(pay("the-key-after-the-outage").await.status, 201);
}

/// Hypercorn answers nothing more on a connection that has carried one.
#[tokio::test]
async fn no_byte_beyond_ascii_reaches_a_backend_in_a_path() {
    let (site, mut backend) = Backend::with_site("").await;
    let _response = site.send_http1("GET /caf\u{e9}/%41?q=\u{e9} HTTP/1.1\r\nhost: a\r\n\r\n");
    assert_eq!(backend.next().await.0.uri(), "http://a/caf%C3%A9/%41?q=%C3%A9");
}

#[tokio::test]
async fn a_payment_whose_target_is_too_long_once_escaped_is_refused_and_leaves_its_key_free() {
    let (site, mut backend) = Backend::with_site("").await;
    let pay = |letters| {
        let fields =
            "host: a\r\nidempotency-key: a-key-of-16-bytes\r\ncontent-length: 0\r\nconnection: close";
        site.send_http1(&format!("POST /pay?note={} HTTP/1.1\r\n{fields}\r\n\r\n", "\u{e9}".repeat(letters)))
    };
    let refused = pay(11_000).await.unwrap();
    assert!(refused.starts_with("HTTP/1.1 414") && refused.contains("verdict: invalid"), "{refused}");
    let paid = pay(100);
    ok(backend.next().await);
    assert!(paid.await.unwrap().starts_with("HTTP/1.1 200"));
}

/// Hypercorn runs a connection's 1,001st request, and then answers none that is open.
#[tokio::test]
async fn no_connection_carries_over_a_thousand_payments() {
    let (site, mut backend) = Backend::with_site("").await;
    for number in 0..1010 {
        let key = format!("key-{number:032}");
        let answer = site.send(request("POST", "/pay", &[("idempotency-key", &key)], "10 EUR"));
        let stream = backend.next().await;
        assert!(stream.1.stream_id().as_u32() < 2000, "payment {number}");
        ok(stream);
        assert_eq!(answer.await.unwrap().gist(), (200, None));
    }
}

#[tokio::test]
async fn no_connection_carries_over_a_thousand_writes_with_no_key() {
    let (site, mut backend) = Backend::with_site("").await;
    // On a busy machine a late ping may replace a connection early.
    for number in 0..5000 {
        let answer = site.send(request("POST", "/rides", &[], "7"));
        let stream = backend.next().await;
        assert!(stream.1.stream_id().as_u32() < 2000, "write {number}");
        ok(stream);
        assert_eq!(answer.await.unwrap().gist(), (200, None));
    }
}

#[tokio::test]
async fn a_payment_that_was_given_up_does_not_arrive_when_the_network_returns() {
    // Classic BPF: load the length, and drop the packet if that is over 900.
    let drops_large = [(0x80, 0, 0, 0), (0x25, 0, 1, 900), (0x06, 0, 0, 0), (0x06, 0, 0, u32::MAX)]
        .map(|(code, if_so, if_not, value)| socket2::SockFilter::new(code, if_so, if_not, value));
    let (listener, url) = listen("h2c").await;
    socket2::SockRef::from(&listener).attach_filter(&drops_large).unwrap();
    let (sender, mut streams) = mpsc::unbounded_channel();
    let (accepted, mut sockets) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            _ = accepted.send(socket2::SockRef::from(&tcp).try_clone().unwrap());
            tokio::spawn(serve(tcp, 100, sender.clone()));
        }
    });
    let site = Site::start(&one_route(&[&url], "head_timeout = '1s'")).await;
    let payment = |key, bytes| {
        crate::support::with(crate::support::payment(), &[("idempotency-key", key)])
            .map(|_| vec![b'x'; bytes].into())
    };
    // This one's response keeps the connection open.
    let _first = site.open(payment("the-first-payment", 10));
    let (_request, mut respond) = soon("a payment", streams.recv()).await.unwrap();
    let _body = respond.send_response(Response::new(()), false).unwrap();
    assert_eq!(site.ask(payment("the-second-payment", 1000)).await.status, 504);
    while let Ok(socket) = sockets.try_recv() {
        socket.detach_filter().unwrap();
    }
    assert!(tokio::time::timeout(std::time::Duration::from_secs(5), streams.recv()).await.is_err());
}
