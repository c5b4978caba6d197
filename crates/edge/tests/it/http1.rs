//! The edge's own HTTP/1.1 client. The parser has unit tests for each rule of framing.

use http_body::Frame;
use larkwire::payment::Verdict::Unknown;

use crate::support::{Site, get, long_channel, next_data, payment, request};

#[tokio::test]
async fn bytes_beyond_a_response_never_answer_another_request() {
    let (site, mut backend) = Site::with_mock("").await;
    let response = |text: &str| format!("HTTP/1.1 200 \r\ncontent-length: {}\r\n\r\n{text}", text.len());
    for is_idle in [false, true] {
        let (answer, mut exchange) = (site.send(get("/")), backend.next().await);
        exchange.write(response("mine") + &if is_idle { String::new() } else { response("stray") }).await;
        assert_eq!(answer.await.unwrap().body, "mine");
        if is_idle {
            exchange.write(response("stray")).await;
        }
        exchange.closed().await;
    }
    let answer = site.send(get("/"));
    backend.next().await.ok("fresh").await;
    assert_eq!(answer.await.unwrap().body, "fresh");
}

#[tokio::test]
async fn a_payment_whose_response_is_unclear_is_in_doubt_and_not_sent_again() {
    let (site, mut backend) = Site::with_mock("").await;
    let (answer, mut exchange) = (site.send(payment()), backend.next().await);
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 1\r\ncontent-length: 4\r\n\r\npaid").await;
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
    assert_eq!((site.ask(payment()).await.gist(), backend.requests()), ((502, Some(Unknown)), 1));
}

#[tokio::test]
async fn a_request_has_one_framing_whatever_the_phone_declares() {
    let (site, mut backend) = Site::with_mock("").await;
    for rest in [
        "content-length: 2\r\ncontent-length: 2\r\n\r\nab",
        "connection: content-length\r\ncontent-length: 2\r\n\r\nab",
        "content-length: 9\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n",
    ] {
        // The method is a safe one, so the edge waits for a small body however slow the machine is.
        let _response = site.send_http1(&format!("GET / HTTP/1.1\r\nhost: api.test\r\n{rest}"));
        let exchange = backend.next().await;
        let mut framing = exchange.lines();
        framing.retain(|line| line.starts_with("content-length") || line.starts_with("transfer-encoding"));
        assert_eq!(framing, ["content-length: 2"], "{rest}");
        assert_eq!(exchange.ok("").await, b"ab");
    }
}

#[tokio::test]
async fn an_upload_goes_on_while_its_response_streams_and_an_unfinished_one_ends_the_connection() {
    let (site, mut backend) =
        Site::with_mock("pool.reads_chunks = true\nstreaming = true\nbody_timeout = '15s'").await;
    let (upload, body) = long_channel();
    let response = site.open(request("PUT", "/echo", &[], body));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 6\r\n\r\n").await;
    let mut body = response.await.unwrap().unwrap().into_body();
    for word in ["one", "two"] {
        upload.send(Frame::data(word.into())).unwrap();
        exchange.read_until(&format!("3\r\n{word}\r\n")).await;
        exchange.write(word).await;
        assert_eq!(next_data(&mut body).await, word);
    }
    assert!(exchange.was_reset().await);
}

#[tokio::test]
async fn an_upload_that_breaks_off_never_looks_whole_to_the_backend() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nstreaming = true").await;
    let (upload, body) = long_channel();
    let response = site.open(request("PUT", "/log", &[], body));
    upload.send(Frame::data("one".into())).unwrap();
    let mut exchange = backend.next().await;
    exchange.read_until("one\r\n").await;
    response.abort();
    assert_eq!(exchange.rest().await, b"");
}
