//! What it costs that the edge cannot see whether a handler has read a body.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::support::{Site, one_route, request, soon};

/// This is a limit: a handler that does not want the rest looks like one that died before it could read on.
#[tokio::test]
async fn an_http1_success_that_closes_on_a_long_body_ends_as_unknown() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(request("PUT", "/", &[], vec![b'u'; 30_000_000]));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\nconnection: close\r\ncontent-length: 0\r\n\r\n").await;
    sleep(Duration::from_millis(300)).await;
    drop(exchange);
    assert_eq!(answer.await.unwrap().gist(), (502, Some(larkwire::payment::Verdict::Unknown)));
}

#[tokio::test]
#[should_panic(expected = "known bug F1211")]
async fn a_drain_does_not_wait_for_a_backend_that_ignores_goaway() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let site = Site::start(&one_route(&[&format!("h2c://{}", listener.local_addr().unwrap())], "")).await;
    let answer = site.send(request("POST", "/", &[], "10 EUR"));
    let (mut tcp, _) = soon("a connection", listener.accept()).await.unwrap();
    tcp.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
    let mut read = Vec::new();
    while !read.ends_with(b"10 EUR") {
        read.push(tcp.read_u8().await.unwrap());
    }
    // HEADERS with status 200, which ends stream 1.
    tcp.write_all(&[0, 0, 1, 1, 5, 0, 0, 0, 1, 0x88]).await.unwrap();
    assert_eq!(answer.await.unwrap().status, 200);
    site.phone.close();
    timeout(Duration::from_secs(8), site.edge.drain()).await.expect("known bug F1211");
}

#[tokio::test]
#[should_panic(expected = "known bug F1212")]
async fn closing_an_event_stream_that_answers_an_undeclared_post_ends_it() {
    let (site, mut backend) = Site::with_mock("").await;
    let opened = site.open(request("POST", "/", &[], "a question"));
    let mut exchange = backend.next().await;
    exchange.body().await;
    exchange
        .write("HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n")
        .await;
    drop(opened.await.unwrap().unwrap());
    timeout(Duration::from_secs(5), exchange.closed()).await.expect("known bug F1212");
}
