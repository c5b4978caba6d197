//! The rules that the client keeps on every wire. Each test runs over HTTP/3 and over HTTP/2, so that they cannot drift apart.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use http::{HeaderName, Request, Response, Version};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper_util::rt::TokioIo;
use larkwire::client::{Builder, Keyed};
use larkwire::payment::{self, LedgerId, Stamp};
use larkwire::tls::ServerTls;
use larkwire::{Body, Client, ErrorKind, Outcome, Server, Timeouts};
use rustls::crypto::CryptoProvider;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::{Firewall, Site};

const BOTH: [Version; 2] = [Version::HTTP_3, Version::HTTP_2];
/// Far longer than anything here takes on a busy machine, and shorter than the default limits.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

impl Site {
    /// A server that announces a ledger, and leaves the rest to `handler`.
    pub(crate) fn serve_with<F>(
        &self,
        handler: impl Fn(Request<Body>) -> F + Clone + Send + Sync + 'static,
    ) -> Server
    where
        F: Future<Output = Response<Body>> + Send + 'static,
    {
        let service = tower::service_fn(move |request| with_ledger(request, handler.clone()));
        let (cert, key) = (self.identity.cert.pem(), self.identity.signing_key.serialize_pem());
        let server = Server::builder(ServerTls::from_pem(cert.as_bytes(), key.as_bytes()).unwrap());
        let server = server.extra_settings(Stamp::to_settings(Some(stamp())));
        server.workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap()
    }

    pub(crate) fn serve_on_udp_alone(&self) -> Server {
        let service = tower::service_fn(|request| with_ledger(request, async |_| Response::default()));
        let (cert, key) = (self.identity.cert.pem(), self.identity.signing_key.serialize_pem());
        let server = Server::builder(ServerTls::from_pem(cert.as_bytes(), key.as_bytes()).unwrap());
        server.workers(1).tcp(false).bind(([127, 0, 0, 1], 0).into()).unwrap().serve(service).unwrap()
    }

    /// A server with only HTTP/1.1.
    pub(crate) fn serve_http1_on<F>(
        &self,
        listener: TcpListener,
        acceptor: TlsAcceptor,
        handler: impl Fn(Request<Body>) -> F + Clone + Send + Sync + 'static,
    ) -> SocketAddr
    where
        F: Future<Output = Response<Body>> + Send + 'static,
    {
        let address = listener.local_addr().unwrap();
        let service = hyper::service::service_fn(move |request: Request<hyper::body::Incoming>| {
            with_ledger(request.map(Body::new), handler.clone())
        });
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (stream, service) = (acceptor.accept(stream), service.clone());
                tokio::spawn(async move {
                    let stream = TokioIo::new(stream.await.ok()?);
                    hyper::server::conn::http1::Builder::new().serve_connection(stream, service).await.ok()
                });
            }
        });
        address
    }

    pub(crate) fn acceptor(&self, protocols: &[&[u8]]) -> TlsAcceptor {
        self.acceptor_with(larkwire::tls::provider(), protocols)
    }

    pub(crate) fn acceptor_with(&self, provider: Arc<CryptoProvider>, protocols: &[&[u8]]) -> TlsAcceptor {
        let key = self.identity.signing_key.serialize_der().try_into().unwrap();
        let tls = rustls::ServerConfig::builder_with_provider(provider);
        let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let mut tls = tls.with_single_cert(vec![self.identity.cert.der().clone()], key).unwrap();
        tls.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        Arc::new(tls).into()
    }

    pub(crate) fn over(&self, wire: Version, edge: SocketAddr) -> Builder {
        let builder = self.client().edge(edge).edge_host("bank.test").tcp_fallback(wire != Version::HTTP_3);
        // Many tests script a server of their own.
        let builder = builder.may_name_plain_servers();
        if wire == Version::HTTP_3 { builder } else { builder.network(Arc::new(Firewall::blocking())) }
    }

    fn client_over(&self, wire: Version, server: &Server) -> Client {
        self.over(wire, server.local_addr()).build().unwrap()
    }
}

fn stamp() -> Stamp {
    Stamp { ledger: LedgerId::new(7).unwrap(), time: 1 }
}

async fn with_ledger<F: Future<Output = Response<Body>>>(
    request: Request<Body>,
    handler: impl Fn(Request<Body>) -> F,
) -> Result<Response<Body>, Infallible> {
    if request.headers().contains_key(payment::QUERY) {
        return Ok(Response::builder()
            .status(204)
            .header(payment::STAMP, stamp())
            .body(Body::empty())
            .unwrap());
    }
    Ok(handler(request).await)
}

pub(crate) fn post(path: &str, body: impl Into<Body>) -> Request<Body> {
    Request::post(format!("https://api.test{path}")).body(body.into()).unwrap()
}

fn streamed(pieces: impl Stream<Item = Bytes> + Send + 'static) -> Body {
    Body::new(StreamBody::new(pieces.map(|piece| Ok::<_, Infallible>(Frame::data(piece)))))
}

pub(crate) async fn fetch(client: &Client, request: Request<Body>) -> Result<Bytes, larkwire::Error> {
    client.send(request).await?.into_body().bytes(usize::MAX).await
}

/// Reads at 1 MB/s at most.
pub(crate) async fn length_read_slowly(mut body: Body) -> usize {
    let mut length = 0;
    while let Some(Ok(frame)) = body.frame().await {
        let read = frame.data_ref().map_or(0, Bytes::len);
        length += read;
        sleep(Duration::from_micros(read as u64)).await;
    }
    length
}

/// What a server sees of the request that `adjust` makes of a payment, over each of the three protocols.
async fn seen_on_each_wire(adjust: impl Fn(&mut Request<Body>)) -> Vec<Bytes> {
    let describe = async |request: Request<Body>| {
        let host = request.headers().get("host").map(|host| host.to_str().unwrap());
        let authority = request.uri().authority().map(|authority| authority.as_str()).or(host).unwrap();
        let names = [payment::KEY, payment::SECRET, payment::STAMP, HeaderName::from_static("connection")];
        let present = names.map(|name| request.headers().contains_key(name));
        let mut head = Response::builder();
        // The HTTP/1.1 server stands for a proxy, which passes on its edge's mark.
        if request.version() == Version::HTTP_11 {
            head = head.header("larkwire-upload", "over");
        }
        head.body(format!("{authority} {present:?}").into()).unwrap()
    };
    let site = Site::new();
    let server = site.serve_with(describe);
    let edges = [
        server.local_addr(),
        server.local_addr(),
        site.serve_http1_on(TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[]), describe),
    ];
    let mut seen = Vec::new();
    for (wire, edge) in [Version::HTTP_3, Version::HTTP_2, Version::HTTP_11].into_iter().zip(edges) {
        let mut request = post("/pay", "12.50");
        request.extensions_mut().insert(Keyed);
        adjust(&mut request);
        let response = site.over(wire, edge).build().unwrap().send(request).await.unwrap();
        assert_eq!(response.version(), wire);
        seen.push(response.into_body().bytes(100).await.unwrap());
    }
    seen
}

#[tokio::test]
async fn a_host_header_names_the_same_host_on_every_wire() {
    let seen =
        seen_on_each_wire(|request| _ = request.headers_mut().insert("host", "bank.test:8".parse().unwrap()));
    assert_eq!(
        seen.await,
        [
            "bank.test:8 [true, true, true, false]",
            "bank.test:8 [true, true, true, false]",
            "bank.test:8 [true, false, false, false]"
        ]
    );
}

#[tokio::test]
async fn a_connection_header_takes_nothing_off_a_payment() {
    let names = "idempotency-key, larkwire-secret, larkwire-stamp";
    let seen =
        seen_on_each_wire(|request| _ = request.headers_mut().insert("connection", names.parse().unwrap()));
    assert_eq!(
        seen.await,
        [
            "api.test [true, true, true, false]",
            "api.test [true, true, true, false]",
            "api.test [true, false, false, false]"
        ]
    );
}

#[tokio::test]
async fn the_version_that_an_app_has_written_on_a_request_is_of_no_account() {
    for version in [Version::HTTP_09, Version::HTTP_3] {
        let seen = seen_on_each_wire(|request| *request.version_mut() = version);
        assert_eq!(
            seen.await,
            [
                "api.test [true, true, true, false]",
                "api.test [true, true, true, false]",
                "api.test [true, false, false, false]"
            ]
        );
    }
}

#[tokio::test]
async fn a_resume_whose_head_is_too_large_to_be_read_is_unknown() {
    for wire in BOTH {
        let site = Site::new();
        let server = site.serve_with(async |_| Response::new("paid".into()));
        let (client, mut request) = (site.client_over(wire, &server), post("/pay", "12.50"));
        let handle = client.prepare(&mut request).await.unwrap();
        fetch(&client, request).await.unwrap();

        let mut request = post("/pay", "12.50");
        request.headers_mut().insert("x-context", "c".repeat(40_000).parse().unwrap());
        let error = client.resume(&handle, request).await.unwrap_err();
        assert_eq!((error.outcome(), error.handle()), (Outcome::OutcomeUnknown, Some(&handle)), "{wire:?}");
    }
}

#[tokio::test]
async fn a_request_with_as_many_headers_as_a_map_holds_is_refused() {
    for wire in BOTH {
        let site = Site::new();
        let server = site.serve_with(async |_| Response::new("paid".into()));
        let mut request = post("/pay", "12.50");
        request.extensions_mut().insert(Keyed);
        let names = (0..).map(|n| HeaderName::try_from(format!("x-{n}")).unwrap());
        names.take_while(|name| request.headers_mut().try_insert(name, 1.into()).is_ok()).for_each(drop);
        let error = site.client_over(wire, &server).send(request).await.unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::TooLarge));
    }
}

#[tokio::test]
async fn a_response_head_may_be_as_large_as_the_settings_say() {
    for wire in BOTH {
        let site = Site::new();
        let server = site.serve_with(async |_| {
            let cookies =
                (0..12).fold(Response::builder(), |head, _| head.header("set-cookie", "c".repeat(3500)));
            cookies.body("paid".into()).unwrap()
        });
        assert_eq!(fetch(&site.client_over(wire, &server), post("/", "")).await.unwrap(), "paid");
    }
}

#[tokio::test]
async fn unread_responses_hold_up_no_other() {
    for wire in BOTH {
        let site = Site::new();
        let server = site.serve_with(async |_| Response::new(vec![b'd'; 3_000_000].into()));
        let client = site.client_over(wire, &server);
        let unread = join_all((0..4).map(|_| client.send(post("/", "")))).await;
        sleep(Duration::from_secs(1)).await;
        let fetched = timeout(PATIENCE, fetch(&client, post("/", ""))).await.expect("it was held up");
        assert_eq!(fetched.unwrap().len(), 3_000_000);
        for response in unread {
            assert_eq!(response.unwrap().into_body().bytes(usize::MAX).await.unwrap().len(), 3_000_000);
        }
    }
}

#[tokio::test]
async fn an_upload_from_memory_that_moves_outlasts_the_limit_on_the_head() {
    let over = async |wire| {
        let site = Site::new();
        let server = site.serve_with(async |request: Request<Body>| {
            Response::new(length_read_slowly(request.into_body()).await.to_string().into())
        });
        let mut request = post("/", vec![b'u'; 6_000_000]);
        request.extensions_mut().insert(Timeouts { head: Duration::from_secs(4), body_stall: PATIENCE });
        assert_eq!(fetch(&site.client_over(wire, &server), request).await.unwrap(), "6000000");
    };
    join_all(BOTH.map(over)).await;
}

#[tokio::test]
async fn a_response_in_small_writes_can_be_paused() {
    const ROWS: usize = 40_000;
    for wire in BOTH {
        let (site, all_written) = (Site::new(), Arc::new(Notify::new()));
        let written = all_written.clone();
        let server = site.serve_with(move |_| {
            let written = written.clone();
            let rows = stream::iter(1..=ROWS).map(move |row| {
                if row == ROWS {
                    written.notify_one();
                }
                Bytes::from_static(b"a row\n")
            });
            async { Response::new(streamed(rows)) }
        });
        let response = site.client_over(wire, &server).send(post("/", "")).await.unwrap();
        _ = timeout(PATIENCE, all_written.notified()).await;
        sleep(Duration::from_millis(500)).await;
        assert_eq!(response.into_body().bytes(usize::MAX).await.unwrap().len(), 6 * ROWS);
    }
}

#[tokio::test]
async fn a_slow_reader_does_not_make_its_edge_look_dead() {
    let over = async |wire| {
        let site = Site::new();
        let server = site.serve_with(async |request: Request<Body>| match request.uri().path() {
            "/events" => {
                let events = Response::builder().header("content-type", "text/event-stream");
                events.body(streamed(stream::pending())).unwrap()
            }
            _ => Response::new(vec![b'd'; 1_000_000].into()),
        });
        let client = site.client_over(wire, &server);
        let mut events = client.send(post("/events", "")).await.unwrap().into_body();
        let mut download = client.send(post("/download", "")).await.unwrap().into_body();
        let read_slowly = async {
            while let Some(frame) = download.frame().await {
                sleep(Duration::from_micros(8 * frame.unwrap().into_data().unwrap().len() as u64)).await;
            }
        };
        tokio::select! {
            () = read_slowly => {}
            event = events.frame() => panic!("over {wire:?} the events ended with {event:?}"),
        }
    };
    join_all(BOTH.map(over)).await;
}

#[tokio::test]
async fn dropping_a_streams_response_stops_its_upload_unless_it_has_ended() {
    for (wire, has_ended) in BOTH.into_iter().flat_map(|wire| [(wire, false), (wire, true)]) {
        let (site, (ends, mut ended)) = (Site::new(), mpsc::unbounded_channel());
        let server = site.serve_with(move |request: Request<Body>| {
            let ends = ends.clone();
            tokio::spawn(async move { ends.send(request.into_body().bytes(usize::MAX).await.is_ok()) });
            async move { Response::new(if has_ended { "early".into() } else { streamed(stream::pending()) }) }
        });
        let (client, (pieces, mut source)) = (site.client_over(wire, &server), mpsc::unbounded_channel());
        let mut request = post("/", streamed(stream::poll_fn(move |cx| source.poll_recv(cx))));
        request.extensions_mut().insert(larkwire::client::Streaming);
        if has_ended {
            // Any other stream's response ends only after its upload.
            request.headers_mut().insert("content-type", "application/grpc".parse().unwrap());
        }
        let response = client.send(request).await;
        if has_ended {
            assert_eq!(response.unwrap().into_body().bytes(5).await.unwrap(), "early");
            pieces.send(Bytes::from("the rest")).unwrap();
            drop(pieces);
        } else {
            drop(response.unwrap());
        }
        assert_eq!(timeout(PATIENCE, ended.recv()).await, Ok(Some(has_ended)), "{wire:?}");
    }
}

#[tokio::test]
async fn a_drain_fails_no_post_that_was_waiting_for_a_stream() {
    const POSTS: usize = 300;
    for wire in BOTH {
        let (site, runs, gate) = (Site::new(), Arc::new(AtomicUsize::new(0)), Arc::new(Semaphore::new(0)));
        let handler = {
            let (runs, gate) = (runs.clone(), gate.clone());
            move |_| {
                runs.fetch_add(1, SeqCst);
                let gate = gate.clone();
                async move {
                    _ = gate.acquire().await;
                    Response::new("done".into())
                }
            }
        };
        let (first, second) = (site.serve_with(handler.clone()), site.serve_with(handler));
        let client = site.client_over(wire, &first);
        client.connect().await.unwrap();
        client.set_edges([first.local_addr(), second.local_addr()]).unwrap();
        let posts = join_all((0..POSTS).map(|_| fetch(&client, post("/", "x"))));
        let drain = async {
            while runs.load(SeqCst) < 256 {
                sleep(Duration::from_millis(20)).await;
            }
            let open_later = async {
                sleep(Duration::from_secs(1)).await;
                gate.close();
            };
            tokio::join!(first.drain(PATIENCE), open_later);
        };
        for fetched in tokio::join!(posts, drain).0 {
            assert_eq!(fetched.unwrap(), "done", "{wire:?}");
        }
        assert_eq!(runs.load(SeqCst), POSTS);
    }
}

#[tokio::test]
async fn a_moving_upload_outlasts_the_stall_limit_of_a_response_that_waits_for_it() {
    let over = async |wire| {
        let site = Site::new();
        let server = site.serve_with(async |request: Request<Body>| {
            let length = async { length_read_slowly(request.into_body()).await.to_string().into() };
            Response::new(streamed(stream::once(length)))
        });
        let mut request = post("/", vec![b'u'; 6_000_000]);
        request.extensions_mut().insert(Timeouts { head: PATIENCE, body_stall: Duration::from_secs(4) });
        assert_eq!(fetch(&site.client_over(wire, &server), request).await.unwrap(), "6000000");
    };
    join_all(BOTH.map(over)).await;
}

#[tokio::test]
async fn a_get_keeps_a_streamed_body_over_http1() {
    let (site, listener) = (Site::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let echo =
        async |request: Request<Body>| Response::new(request.into_body().bytes(5).await.unwrap().into());
    let client = site.over(Version::HTTP_11, site.serve_http1_on(listener, site.acceptor(&[]), echo));
    let search = Request::get("https://api.test/").body(streamed(stream::iter(["taxi".into()]))).unwrap();
    assert_eq!(fetch(&client.build().unwrap(), search).await.unwrap(), "taxi");
}

#[tokio::test]
async fn closing_waits_for_an_upload_that_was_answered_early() {
    let over = async |wire| {
        let (site, (lengths, mut read)) = (Site::new(), mpsc::unbounded_channel());
        let handler = move |request: Request<Body>| {
            let lengths = lengths.clone();
            tokio::spawn(async move { lengths.send(length_read_slowly(request.into_body()).await) });
            async { Response::new("accepted".into()) }
        };
        let server = site.serve_with(handler.clone());
        server.set_extra_settings(Vec::new());
        let http1 =
            site.serve_http1_on(TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[]), handler);
        let edge = if wire == Version::HTTP_11 { http1 } else { server.local_addr() };
        let client = site.over(wire, edge).build().unwrap();
        assert_eq!(fetch(&client, post("/", vec![b'u'; 1_000_000])).await.unwrap(), "accepted");
        client.close().await;
        assert_eq!(timeout(PATIENCE, read.recv()).await, Ok(Some(1_000_000)), "{wire:?}");
    };
    join_all([Version::HTTP_3, Version::HTTP_2, Version::HTTP_11].map(over)).await;
}

#[tokio::test]
async fn an_early_answered_upload_is_reported_if_it_is_cut_and_not_if_it_is_declined() {
    for (wire, is_cut) in BOTH.into_iter().flat_map(|wire| [(wire, false), (wire, true)]) {
        let (site, (bodies, mut unread)) = (Site::new(), mpsc::unbounded_channel());
        let server = site.serve_with(move |request: Request<Body>| {
            bodies.send(request.into_body()).unwrap();
            async { Response::new("accepted".into()) }
        });
        server.set_extra_settings(Vec::new());
        let client = site.client_over(wire, &server);
        let end = async {
            let body = unread.recv().await;
            sleep(Duration::from_millis(300)).await;
            if is_cut {
                server.drain(Duration::ZERO).await;
            }
            drop(body);
        };
        let (fetched, ()) = tokio::join!(fetch(&client, post("/", vec![b'u'; 3_000_000])), end);
        let expected = if is_cut { Err(Outcome::OutcomeUnknown) } else { Ok("accepted".into()) };
        assert_eq!(fetched.map_err(|error| error.outcome()), expected, "{wire:?}");
    }
}

#[tokio::test]
async fn an_early_answered_upload_that_is_cut_over_http1_is_reported() {
    let (site, listener) = (Site::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (client, acceptor) =
        (site.over(Version::HTTP_11, listener.local_addr().unwrap()).build().unwrap(), site.acceptor(&[]));
    let request = post("/", vec![b'u'; 30_000_000]);
    let answer_early = async {
        let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        stream.read_u8().await.unwrap();
        stream.write_all(b"HTTP/1.1 202 \r\ncontent-length: 0\r\n\r\n").await.unwrap();
        stream.flush().await.unwrap();
        sleep(Duration::from_millis(300)).await;
    };
    let (fetched, ()) = tokio::join!(fetch(&client, request), answer_early);
    assert_eq!(fetched.unwrap_err().outcome(), Outcome::OutcomeUnknown);
}

#[tokio::test]
async fn a_head_of_many_fields_arrives_over_http1_too() {
    let (site, listener) = (Site::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let wide = async |_| {
        (0..900)
            .fold(Response::builder(), |head, n| head.header(format!("x-{n}"), "v"))
            .body("ok".into())
            .unwrap()
    };
    let (address, server) = (site.serve_http1_on(listener, site.acceptor(&[]), wide), site.serve_with(wide));
    let clients = BOTH.map(|wire| site.client_over(wire, &server));
    for client in clients.into_iter().chain([site.over(Version::HTTP_11, address).build().unwrap()]) {
        assert_eq!(client.send(post("/", "")).await.unwrap().headers()["x-899"], "v");
    }
}

/// HTTP/2 takes its limits from the same place. HTTP/3 is tested in virtual time, in the lab's `rests`.
#[tokio::test]
async fn over_tcp_an_event_stream_may_pause_for_long_though_the_request_did_not_ask_for_one() {
    let (site, listener) = (Site::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let pausing = async |_| {
        let late = stream::once(sleep(Duration::from_secs(80))).map(|()| "b".into());
        let events = streamed(stream::iter(["a".into()]).chain(late));
        Response::builder().header("content-type", "text/event-stream").body(events).unwrap()
    };
    let client = site.over(Version::HTTP_11, site.serve_http1_on(listener, site.acceptor(&[]), pausing));
    let client = client.build().unwrap();
    let response = client.send(post("/", "")).await.unwrap();
    assert_eq!(response.into_body().bytes(2).await.unwrap(), "ab");
}

#[tokio::test]
async fn a_url_too_long_to_be_read_says_nothing_of_the_ledger() {
    let site = Site::new();
    let server = site.serve_with(async |_| Response::default());
    let client = site.client_over(Version::HTTP_2, &server);
    let mut long = post(&format!("/pay?{}", "q".repeat(65_400)), "1");
    assert!(client.prepare(&mut long).await.unwrap().stamp().is_some());
    assert!(client.prepare(&mut post("/pay", "1")).await.unwrap().stamp().is_some());
}

#[tokio::test]
async fn a_verdict_counts_only_from_a_named_edge_or_a_server_with_a_ledger() {
    for (wire, sheds) in BOTH.into_iter().flat_map(|wire| [(wire, false), (wire, true)]) {
        let (site, runs) = (Site::new(), Arc::new(AtomicUsize::new(0)));
        let counted = runs.clone();
        let relay = move |request: Request<Body>| {
            counted.fetch_add((request.method() == "POST").into(), SeqCst);
            let mut relayed = Response::builder().status(503);
            relayed = relayed.header(payment::VERDICT, "unavailable");
            relayed = if sheds { relayed.header("larkwire-shedding", "1") } else { relayed };
            async { Ok::<_, Infallible>(relayed.body(Body::empty()).unwrap()) }
        };
        let (cert, key) = (site.identity.cert.pem(), site.identity.signing_key.serialize_pem());
        let service = Server::builder(ServerTls::from_pem(cert.as_bytes(), key.as_bytes()).unwrap());
        let service = service.workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into()).unwrap();
        let service = service.serve(tower::service_fn(relay)).unwrap();
        let edge = site.serve_with(async |_| {
            Response::builder().status(503).header(payment::VERDICT, "unavailable").body(().into()).unwrap()
        });

        let mut client = site.client().tcp_fallback(wire != Version::HTTP_3);
        if wire != Version::HTTP_3 {
            client = client.network(Arc::new(Firewall::blocking()));
        }
        let client = client.build().unwrap();
        let order = |to: &Server| Request::post(format!("https://{}/", to.local_addr())).body("1").unwrap();
        assert_eq!(client.send(order(&service)).await.unwrap().status(), 503, "{wire:?}");
        assert_eq!(runs.load(SeqCst), 1);
        assert_eq!(client.send(order(&edge)).await.unwrap_err().outcome(), Outcome::NotProcessed);
    }
}
