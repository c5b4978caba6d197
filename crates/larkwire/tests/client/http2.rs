//! What only HTTP/2 can get wrong: its GOAWAY, and pings that queue behind data.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response, Version};
use larkwire::proto::Config;
use larkwire::{ErrorKind, Outcome};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::wires::{PATIENCE, fetch, post};
use crate::{Firewall, Site};

/// The paths that a server has taken, which retires each connection in two steps after `requests`.
async fn retiring_server(site: &Site, requests: usize) -> (SocketAddr, Arc<Mutex<Vec<String>>>) {
    let (listener, acceptor) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[b"h2"]));
    let (address, taken) = (listener.local_addr().unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let log = taken.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            stream.set_nodelay(true).unwrap();
            let (stream, log) = (acceptor.accept(stream), log.clone());
            tokio::spawn(async move {
                let (mut connection, mut served) = (h2::server::handshake(stream.await.ok()?).await.ok()?, 0);
                while let Some(Ok((request, mut respond))) = connection.accept().await {
                    if request.method() == "POST" {
                        log.lock().push(request.uri().path().to_owned());
                    }
                    _ = respond.send_response(Response::new(()), true);
                    served += 1;
                    if served == requests {
                        connection.graceful_shutdown();
                    }
                }
                Some(())
            });
        }
    });
    (address, taken)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "the race needs many cores, and the test 2,000 descriptors"]
async fn a_graceful_goaway_never_makes_a_post_run_twice_or_pass_for_unprocessed() {
    let site = Site::new();
    let (address, taken) = retiring_server(&site, 1).await;
    let app = async |client: larkwire::Client, name: usize| {
        let mut unprocessed = Vec::new();
        for path in (0..10).map(|n| format!("/{name}/{n}")) {
            let sent = client.send(post(&path, "")).await;
            unprocessed
                .extend(sent.is_err_and(|error| error.outcome() == Outcome::NotProcessed).then_some(path));
        }
        unprocessed
    };
    let clients: Vec<_> = (0..200).map(|_| site.over(Version::HTTP_2, address).build().unwrap()).collect();
    let apps = (0..12_000).map(|name| tokio::spawn(app(clients[name % clients.len()].clone(), name)));
    let unprocessed: Vec<_> = join_all(apps).await.into_iter().flat_map(Result::unwrap).collect();

    let taken = taken.lock();
    let distinct: HashSet<_> = taken.iter().collect();
    assert!(distinct.len() > 6000, "only {} were sent", distinct.len());
    assert_eq!(taken.len() - distinct.len(), 0, "some ran twice");
    assert!(!unprocessed.iter().any(|path| distinct.contains(path)));
}

/// HAProxy says REFUSED_STREAM for a request that it has passed on, if its own server then breaks off.
#[tokio::test]
async fn a_refused_stream_has_only_a_read_sent_again() {
    let site = Site::new();
    let (listener, acceptor) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[b"h2"]));
    let client = site.over(Version::HTTP_2, listener.local_addr().unwrap()).build().unwrap();
    let seen = Arc::<Mutex<HashSet<_>>>::default();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (stream, seen) = (acceptor.accept(stream), seen.clone());
            tokio::spawn(async move {
                let mut connection = h2::server::handshake(stream.await.ok()?).await.ok()?;
                while let Some(Ok((request, mut respond))) = connection.accept().await {
                    match seen.lock().insert(request.method().clone()) {
                        true => respond.send_reset(h2::Reason::REFUSED_STREAM),
                        false => _ = respond.send_response(Response::new(()), true),
                    }
                }
                Some(())
            });
        }
    });
    assert_eq!(client.send(post("/rides", "7")).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    let read = Request::get("https://api.test/").body(().into()).unwrap();
    assert_eq!(fetch(&client, read).await.unwrap(), "");
}

/// A path that queues whatever `server` sends, and passes it on at 250 kB/s. It stalls once, for `stall`.
async fn deep_queue(server: SocketAddr, stall: Duration) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut from_phone, mut to_phone) = listener.accept().await.unwrap().0.into_split();
        let (mut from_edge, mut to_edge) = TcpStream::connect(server).await.unwrap().into_split();
        let (queue, mut queued) = mpsc::unbounded_channel();
        tokio::spawn(async move { tokio::io::copy(&mut from_phone, &mut to_edge).await });
        tokio::spawn(async move {
            let mut buffer = [0; 8192];
            while let Ok(length @ 1..) = from_edge.read(&mut buffer).await {
                _ = queue.send(buffer[..length].to_vec());
            }
        });
        let (mut passed, mut stall) = (0, Some(stall));
        while let Some(piece) = queued.recv().await {
            passed += piece.len();
            sleep(
                stall.take_if(|_| passed > 50_000).unwrap_or(Duration::from_micros(4 * piece.len() as u64)),
            )
            .await;
            _ = to_phone.write_all(&piece).await;
        }
    });
    address
}

#[tokio::test]
async fn a_connection_ends_at_the_silence_limit_and_never_while_data_flows() {
    let through = async |stall| {
        let site = Site::new();
        let server = site.serve_with(async |_| Response::new(vec![b'd'; 1_800_000].into()));
        let path = deep_queue(server.local_addr(), stall).await;
        let config = Config { silence_limit: Duration::from_secs(5), ..Config::client() };
        let client = site.over(Version::HTTP_2, path).config(config).build().unwrap();
        timeout(2 * PATIENCE, fetch(&client, post("/", ""))).await.unwrap()
    };
    let (flowing, silent) = tokio::join!(through(Duration::from_millis(1500)), through(10 * PATIENCE));
    assert_eq!(flowing.unwrap().len(), 1_800_000);
    assert_eq!(silent.unwrap_err().kind(), ErrorKind::Silent);
}

#[tokio::test]
async fn an_early_answered_upload_that_arrives_during_a_graceful_shutdown_is_delivered() {
    let site = Site::new();
    let (listener, acceptor) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[b"h2"]));
    let client = site.over(Version::HTTP_2, listener.local_addr().unwrap()).build().unwrap();
    let server = tokio::spawn(async move {
        let stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        let mut connection = h2::server::handshake(stream).await.unwrap();
        let (request, mut respond) = connection.accept().await.unwrap().unwrap();
        respond.send_response(Response::new(()), true).unwrap();
        connection.graceful_shutdown();
        tokio::spawn(async move { while connection.accept().await.is_some() {} });
        let (mut body, mut length) = (request.into_body(), 0);
        while let Some(Ok(data)) = body.data().await {
            length += data.len();
            sleep(Duration::from_millis(1)).await;
            _ = body.flow_control().release_capacity(data.len());
        }
        length
    });
    let request = post("/", vec![b'u'; 1_000_000]);
    fetch(&client, request).await.unwrap();
    assert_eq!(server.await.unwrap(), 1_000_000);
}

/// gRPC servers end a connection at the third ping between two messages.
#[tokio::test]
async fn only_an_edge_is_pinged_during_a_grpc_call() {
    let pings = async |kind: &'static str, is_edge: bool| {
        let (site, listener) = (Site::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.local_addr().unwrap();
        let builder = site.client().tcp_fallback(true).network(Arc::new(Firewall::blocking()));
        let client = if is_edge { builder.edge(address) } else { builder }.build().unwrap();
        let call = Request::post(format!("https://{address}/Ride/Book")).header("content-type", kind);
        let _call = tokio::spawn(async move { client.send(call.body("7").unwrap()).await });
        let alpn = if is_edge { larkwire::naming::DIRECT_H2 } else { b"h2" };
        let mut peer = site.acceptor(&[alpn]).accept(listener.accept().await.unwrap().0).await.unwrap();
        peer.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
        let (mut read, ping) = (Vec::new(), [0, 0, 8, 6, 0, 0, 0, 0, 0]);
        let wait = if is_edge || kind != "application/grpc" { PATIENCE } else { Duration::from_secs(4) };
        let is_pinged = async {
            while !read.ends_with(&ping) {
                read.push(peer.read_u8().await.unwrap());
            }
        };
        timeout(wait, is_pinged).await.is_ok()
    };
    let grpc = "application/grpc";
    assert_eq!(
        tokio::join!(pings(grpc, false), pings(grpc, true), pings("text/plain", false)),
        (false, true, true)
    );
}

/// A server that answers each request with its target and its `x-name`, after a moment.
async fn telling_server(site: &Site, streams: u32) -> SocketAddr {
    let (listener, acceptor) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[b"h2"]));
    let address = listener.local_addr().unwrap();
    let serve = async move |stream| {
        let mut settings = h2::server::Builder::new();
        // The client's first requests leave before these settings can reach it.
        sleep(Duration::from_millis(100)).await;
        let mut connection = settings.max_concurrent_streams(streams).handshake(stream).await.ok()?;
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            let name = request.headers().get("x-name");
            let told = format!("{:?} {name:?}", request.uri().path_and_query().unwrap().as_str());
            tokio::spawn(async move {
                sleep(Duration::from_millis(20)).await;
                respond.send_response(Response::new(()), false)?.send_data(bytes::Bytes::from(told), true)
            });
        }
        Some(())
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let stream = acceptor.accept(stream);
            tokio::spawn(async move { serve(stream.await.ok()?).await });
        }
    });
    address
}

#[tokio::test]
async fn a_path_starts_with_a_slash_and_no_value_has_outer_spaces() {
    let site = Site::new();
    let client = site.over(Version::HTTP_2, telling_server(&site, 100).await).build().unwrap();
    let request = Request::get("https://api.test?a=1").header("x-name", "\t Ann Lee ").body(().into());
    assert_eq!(fetch(&client, request.unwrap()).await.unwrap(), r#""/?a=1" Some("Ann Lee")"#);
}

#[tokio::test]
async fn a_first_burst_keeps_to_a_limit_that_the_server_has_yet_to_state() {
    let site = Site::new();
    let client = site.over(Version::HTTP_2, telling_server(&site, 4).await).build().unwrap();
    let get = |_| fetch(&client, Request::get("https://api.test/").body(().into()).unwrap());
    assert_eq!(join_all((0..60).map(get)).await.iter().filter(|it| it.is_err()).count(), 0);
}

#[tokio::test]
async fn a_304_may_declare_a_length_and_end_with_empty_data() {
    let site = Site::new();
    let (listener, acceptor) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[b"h2"]));
    let client = site.over(Version::HTTP_2, listener.local_addr().unwrap()).build().unwrap();
    tokio::spawn(async move {
        let stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        let mut connection = h2::server::handshake(stream).await.unwrap();
        while let Some(Ok((_, mut respond))) = connection.accept().await {
            let head = Response::builder().status(304).header("content-length", 12).body(()).unwrap();
            respond.send_response(head, false).unwrap().send_data(bytes::Bytes::new(), true).unwrap();
        }
    });
    let request = Request::get("https://api.test/").body(().into()).unwrap();
    assert_eq!(fetch(&client, request).await.unwrap(), "");
}

#[tokio::test]
async fn uploads_share_the_pings_that_show_their_arrival() {
    let site = Site::new();
    let server = site.serve_with(async |request: Request<larkwire::Body>| {
        Response::new(request.into_body().bytes(usize::MAX).await.unwrap().len().to_string().into())
    });
    let (listener, far) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), server.local_addr());
    let client = site.over(Version::HTTP_2, listener.local_addr().unwrap()).build().unwrap();
    tokio::spawn(async move {
        let (mut from_phone, mut to_phone) = listener.accept().await.unwrap().0.into_split();
        let (mut from_edge, mut to_edge) = TcpStream::connect(far).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_phone, &mut to_edge).await });
        let mut buffer = vec![0; 1 << 20];
        while let Ok(length @ 1..) = from_edge.read(&mut buffer).await {
            sleep(Duration::from_millis(100)).await;
            _ = to_phone.write_all(&buffer[..length]).await;
        }
    });
    let upload = async |_| {
        let request = post("/", vec![b'u'; 2000]);
        assert_eq!(fetch(&client, request).await.unwrap(), "2000");
    };
    timeout(PATIENCE, join_all((0..400).map(upload))).await.unwrap();
}
