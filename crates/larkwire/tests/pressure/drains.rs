//! A drain fails no request, and tells each connection before it closes.

use std::time::Duration;

use http::Response;
use larkwire::proto::Config;
use larkwire::{Body, Client, Outcome, Server};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use crate::raw::*;
use crate::support::*;

const GRACE: Duration = Duration::from_secs(200);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);

fn answering(length: usize, handshake_limit: Duration) -> Edge {
    let mut config = Config::server();
    config.handshake_limit = handshake_limit;
    let service = handler(move |_| async move { Response::new(Body::from(vec![7; length])) });
    Edge::start(service, |builder| builder.protocol(config))
}

/// What becomes of a write that follows a tunnel, which began with a drain, and how long that drain takes.
async fn write_after_a_drain_in_a_tunnel(tunnel: Duration) -> (Outcome, Duration) {
    let site = Site::new(echo());
    let phone = site.connect().await;
    fetch(&phone, get("/")).await.unwrap();
    sleep(SECOND).await;
    site.wire.set_cut(true);
    let (drained, sent) = tokio::join!(
        async {
            let began = tokio::time::Instant::now();
            site.server.drain(GRACE).await;
            began.elapsed()
        },
        async {
            sleep(tunnel).await;
            site.wire.set_cut(false);
            phone.send(post("ride")).await
        }
    );
    (sent.unwrap_err().outcome(), drained)
}

#[tokio::test(start_paused = true)]
async fn a_phone_in_a_tunnel_hears_of_the_drain_before_it_ends() {
    let (outcome, drained) = write_after_a_drain_in_a_tunnel(2 * SECOND).await;
    assert_eq!(outcome, Outcome::NotProcessed);
    assert!(drained < 10 * SECOND, "{drained:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F131")]
async fn so_does_one_in_a_longer_tunnel() {
    let (outcome, _) = write_after_a_drain_in_a_tunnel(6 * SECOND).await;
    assert_eq!(outcome, Outcome::NotProcessed, "known bug F131");
}

#[tokio::test]
async fn an_http2_connection_that_has_yet_to_speak_is_served() {
    let edge = answering(0, GRACE);
    let mut client = edge.try_dial(b"h2").await.unwrap();
    tokio::join!(edge.server.drain(GRACE), async {
        edge.is_draining().await;
        sleep(SECOND / 2).await;
        send(&mut client, &[PREFACE, &frame(4, 0, 0, &[]), &request(1)].concat()).await;
        assert_eq!(next_of(&mut client, HEADERS).await.expect("an answer").stream, 1);
        drop(client);
    });
}

#[tokio::test]
async fn an_http2_client_that_sleeps_through_a_drain_finds_the_last_stream_named() {
    // The wait for its answer ends first, or the drain does.
    let sleep_through = async |handshake_limit| {
        let edge = answering(0, handshake_limit);
        let mut client = edge.http2(0).await;
        send(&mut client, &request(1)).await;
        next_of(&mut client, HEADERS).await.unwrap();
        edge.server.drain(2 * HANDSHAKE_LIMIT).await;
        let mut last = None;
        while let Some(frame) = next_of(&mut client, GOAWAY).await {
            last = Some(frame.payload);
        }
        assert_eq!(last.unwrap(), [0, 0, 0, 1, 0, 0, 0, 0]);
    };
    tokio::join!(sleep_through(HANDSHAKE_LIMIT), sleep_through(GRACE));
}

#[tokio::test]
async fn responses_that_wait_for_a_slow_client_are_not_cut() {
    let http2 = async {
        let edge = answering(30_000, HANDSHAKE_LIMIT);
        let mut client = edge.http2(1 << 20).await;
        send(&mut client, &streams(250).flat_map(request).chain(credit(0, 1 << 30)).collect::<Vec<_>>())
            .await;
        until("the requests", || edge.server.stats().requests == 250).await;
        tokio::join!(edge.server.drain(GRACE), async {
            sleep(2 * HANDSHAKE_LIMIT).await;
            let mut received = 0;
            while received < 250 * 30_000 {
                received += next_of(&mut client, DATA).await.expect("the rest").payload.len();
                send(&mut client, &credit(0, 1)).await;
            }
            drop(client);
        });
    };
    let http1 = async {
        let edge = answering(16 * MIB, HANDSHAKE_LIMIT);
        let mut client = edge.http1().await;
        send(&mut client, b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await;
        read_head(&mut client).await;
        tokio::join!(edge.server.drain(GRACE), async {
            sleep(2 * HANDSHAKE_LIMIT).await;
            client.read_exact(&mut vec![0; 16 * MIB]).await.unwrap();
        });
    };
    tokio::join!(http2, http1);
}

#[tokio::test]
async fn an_http1_request_that_is_about_to_come_or_has_begun_is_served_and_told() {
    let head = b"GET / HTTP/1.1\r\nhost: a\r\n\r\n";
    let split_at = async |sent: usize| {
        let edge = answering(0, GRACE);
        let mut client = edge.http1().await;
        if sent > 0 {
            send(&mut client, &[head, &head[..sent]].concat()).await;
            read_head(&mut client).await;
        }
        tokio::join!(edge.server.drain(GRACE), async {
            edge.is_draining().await;
            sleep(3 * SECOND).await;
            send(&mut client, &head[sent..]).await;
            let answer = read_head(&mut client).await;
            assert!(answer.starts_with("HTTP/1.1 200") && answer.contains("connection: close"), "{answer}");
            drop(client);
        });
    };
    tokio::join!(split_at(0), split_at(20));
}

#[tokio::test]
async fn an_http1_response_says_whether_its_connection_ends() {
    let edge = Edge::start(
        handler(async |request: http::Request<Body>| {
            if request.uri() == "/read" {
                request.into_body().bytes(6).await.unwrap();
            }
            Response::new(Body::empty())
        }),
        |builder| builder,
    );
    for (request, closes) in [
        ("POST /read HTTP/1.1\r\nhost: a\r\ncontent-length: 6\r\n\r\n10 EUR", false),
        ("POST /read HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n", false),
        ("POST /refuse HTTP/1.1\r\nhost: a\r\ncontent-length: 6\r\n\r\n", true),
        ("GET / HTTP/1.1\r\nhost: a\r\nupgrade: other\r\n\r\n", false),
        ("GET / HTTP/1.1\r\nhost: a\r\ncontent-length: 0\r\ncontent-length: 0\r\n\r\n", true),
    ] {
        let mut client = edge.http1().await;
        send(&mut client, request.as_bytes()).await;
        assert_eq!(read_head(&mut client).await.contains("connection: close"), closes, "{request}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_phone_connects_to_the_server_that_has_taken_over_before_it_has_a_request_for_it() {
    let old = answering(1, GRACE);
    let builder =
        Client::builder().edge(old.server.local_addr()).server_name(NAME).tls(old.identity.client());
    let phone = builder.tcp_fallback(false).build().unwrap();
    let length = async || phone.send(get("/")).await.unwrap().into_body().bytes(9).await.unwrap().len();
    assert_eq!(length().await, 1);

    let (ports, feeds) = old.server.offer(2).unwrap();
    let listener = Server::builder(old.identity.server()).workers(2).inherit(ports).unwrap();
    let new = listener.serve(handler(async |_| Response::new(Body::from("ab")))).unwrap();
    old.server.retire(feeds, GRACE);
    new.take_charge();
    until("the dial", || new.stats().handshakes > 0).await;
    old.server.retired().await;
    old.server.leave().await;
    assert_eq!(length().await, 2);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_idle_phone_follows_only_one_take_over() {
    let Edge { mut server, identity, .. } = answering(1, GRACE);
    let builder = Client::builder().edge(server.local_addr()).server_name(NAME).tls(identity.client());
    let phone = builder.tcp_fallback(false).build().unwrap();
    phone.send(get("/")).await.unwrap().into_body().bytes(9).await.unwrap();

    for _ in 0..2 {
        let (ports, feeds) = server.offer(2).unwrap();
        let listener = Server::builder(identity.server()).workers(2).inherit(ports).unwrap();
        let new = listener.serve(echo()).unwrap();
        server.retire(feeds, GRACE);
        new.take_charge();
        server.retired().await;
        server.leave().await;
        server = new;
    }
    assert_eq!(server.stats().handshakes, 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_retiring_server_closes_an_idle_http1_connection_while_a_request_would_still_have_time() {
    let old = answering(0, GRACE);
    let mut client = old.http1().await;
    send(&mut client, b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await;
    read_head(&mut client).await;
    let (_ports, feeds) = old.server.offer(2).unwrap();
    old.server.retire(feeds, 20 * SECOND);
    let began = tokio::time::Instant::now();
    tokio::time::timeout(18 * SECOND, client.read_u8()).await.expect("the close").unwrap_err();
    assert!(began.elapsed() > 10 * SECOND);
}

#[tokio::test]
#[should_panic(expected = "known bug F369")]
async fn an_http1_request_that_is_slow_on_its_way_is_served_in_a_drain() {
    let head = b"GET / HTTP/1.1\r\nhost: a\r\n\r\n";
    let edge = answering(0, GRACE);
    let mut client = edge.http1().await;
    send(&mut client, head).await;
    read_head(&mut client).await;
    tokio::join!(edge.server.drain(GRACE), async {
        sleep(6 * SECOND).await;
        _ = tokio::io::AsyncWriteExt::write_all(&mut client, head).await;
        client.read_u8().await.expect("known bug F369");
        drop(client);
    });
}
