//! Connections that a NAT has forgotten, while new ones work.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::http2::{Backend, ok};
use crate::support::{Mock, Site, get, one_route, request, soon};

/// Gives a URL that leads to `backend`, and what silences the connections that are then open. TCP still answers on them.
async fn nat(backend: &str) -> (String, Arc<Notify>) {
    relay(backend, Duration::MAX, |_| {}).await
}

/// The same, but they are silent for `pause`, and `treat` is given the edge's side.
async fn relay(backend: &str, pause: Duration, treat: fn(&TcpStream)) -> (String, Arc<Notify>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (scheme, address) = backend.split_once("://").unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    let address = address.to_owned();
    let forget = Arc::new(Notify::new());
    let told = forget.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&address).await.unwrap();
            let forgotten = told.clone().notified_owned();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = forgotten => treat(&near),
                    _ = copy_bidirectional(&mut near, &mut far) => return,
                }
                sleep(pause).await;
                _ = copy_bidirectional(&mut near, &mut far).await;
            });
        }
    });
    (url, forget)
}

#[tokio::test]
async fn no_request_is_lost_to_a_connection_that_went_silent_while_it_rested() {
    let mut backend = Backend::start(None, 100).await;
    let (url, forget) = nat(&backend.url).await;
    let site = Site::start(&one_route(&[&url], "head_timeout = '1h'")).await;
    for key in ["the-key-before-the-silence", "the-key-after-the-silence"] {
        let requests = [
            request("POST", "/pay", &[("idempotency-key", key)], "10 EUR"),
            request("POST", "/rides", &[], "7"),
            request("POST", "/Ride/Book", &[("content-type", "application/grpc")], "7"),
            get("/tile"),
        ];
        for request in requests {
            let answer = site.send(request);
            ok(backend.next().await);
            assert_eq!(answer.await.unwrap().gist(), (200, None));
        }
        forget.notify_waiters();
        sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known bug F1197")]
async fn nor_is_a_write_that_leaves_just_after_the_silence_began() {
    let mut backend = Backend::start(None, 100).await;
    let (url, forget) = nat(&backend.url).await;
    let site = Site::start(&one_route(&[&url], "head_timeout = '5s'")).await;
    let mut write = async || {
        let mut answer = site.send(request("POST", "/rides", &[], "7"));
        tokio::select! {
            answer = &mut answer => return answer.unwrap().gist(),
            stream = backend.next() => ok(stream),
        }
        answer.await.unwrap().gist()
    };
    assert_eq!(write().await, (200, None));
    // A busy machine may delay a write until it needs a ping.
    for _ in 0..5 {
        forget.notify_waiters();
        assert_eq!(write().await, (200, None), "known bug F1197");
    }
}

#[tokio::test]
async fn nor_is_a_read_over_http1() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    let (answer, exchange) = (site.send(get("/tile")), backend.next().await);
    let silence = exchange.silencer();
    exchange.ok("first").await;
    answer.await.unwrap();
    sleep(Duration::from_secs(2)).await;
    silence();
    backend.always("second");
    assert_eq!(soon("an answer", site.ask(get("/tile"))).await.body, "second");
}

#[tokio::test]
#[should_panic(expected = "known bug F651")]
async fn nor_one_that_a_relay_acknowledges() {
    let mut backend = Mock::start();
    backend.always("tile");
    let (url, forget) = nat(&backend.url).await;
    let site = Site::start(&one_route(&[&url], "head_timeout = '1h'")).await;
    site.ask(get("/tile")).await;
    sleep(Duration::from_secs(2)).await;
    forget.notify_waiters();
    timeout(Duration::from_secs(4), site.ask(get("/tile"))).await.expect("known bug F651");
}

/// Silences the connection under one read, and sends another on it. Gives how often the first has run.
async fn runs_of_a_read_in_a_silence(pause: Duration, treat: fn(&TcpStream)) -> usize {
    let mut backend = Backend::start(None, 100).await;
    let (url, silence) = relay(&backend.url, pause, treat).await;
    let site = Site::start(&one_route(&[&url], "head_timeout = '1h'")).await;
    let (report, held) = (site.send(get("/report")), backend.next().await);
    silence.notify_waiters();
    ok(held);
    let mut answers = std::pin::pin!(futures_util::future::join_all([report, site.send(get("/tile"))]));
    let mut runs = 1;
    loop {
        tokio::select! {
            answers = &mut answers => {
                assert!(answers.into_iter().all(|answer| answer.unwrap().status == 200));
                return runs;
            }
            stream = backend.next() => {
                runs += usize::from(stream.0.uri().path() == "/report");
                ok(stream);
            }
        }
    }
}

#[tokio::test]
async fn a_busy_workers_connection_is_not_closed_though_other_workers_take_new_ones() {
    assert_eq!(runs_of_a_read_in_a_silence(Duration::from_secs(5), |_| {}).await, 1);
}

#[tokio::test]
async fn one_that_tcp_has_lost_is_closed_and_its_reads_go_again() {
    const RETURN: u16 = 0x06;
    let deafen = |stream: &TcpStream| {
        socket2::SockRef::from(stream).attach_filter(&[socket2::SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
    };
    assert_eq!(runs_of_a_read_in_a_silence(Duration::MAX, deafen).await, 2);
}
