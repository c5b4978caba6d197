//! Connections that a NAT has forgotten, while new ones work.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::http2::{Backend, ok};
use crate::support::{Mock, Site, get, one_route, request, soon};

/// Gives a URL that leads to `backend`, and what silences the connections that are then open.
async fn nat(backend: &str) -> (String, Arc<Notify>) {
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
                    () = forgotten => std::future::pending().await,
                    _ = copy_bidirectional(&mut near, &mut far) => {}
                }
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
