//! Bodies with no length, for an HTTP/1.1 backend that may take chunks for an empty body, as Django does.

use http::HeaderMap;
use http_body::Frame;
use larkwire::Body;
use larkwire::payment::Verdict::{Invalid, Unknown};

use crate::support::{KEY, Mock, Site, channel, get, one_route, request};

/// More than the edge reads first.
const HUGE: usize = 20 << 20;

fn body(length: usize, trailers: Option<HeaderMap>) -> Body {
    let (upload, body) = channel();
    upload.send(Frame::data(vec![b'u'; length].into())).unwrap();
    trailers.into_iter().for_each(|trailers| upload.send(Frame::trailers(trailers)).unwrap());
    body
}

#[tokio::test]
async fn a_long_body_of_any_type_gets_a_length() {
    let (site, mut backend) = Site::with_mock("").await;
    for (kind, length) in [("text/csv", 8192), ("application/json", 2 << 20), ("image/jpeg", 16 << 20)] {
        let answer = site.send(request("POST", "/", &[("content-type", kind)], body(length, None)));
        assert_eq!(backend.next().await.ok("").await.len(), length, "{kind}");
        assert_eq!(answer.await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn a_huge_body_goes_in_chunks_and_succeeds_if_it_is_read_first() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(request("PUT", "/", &[], body(HUGE, None)));
    let mut exchange = backend.next().await;
    assert_eq!(exchange.chunks().await, HUGE);
    exchange.ok("").await;
    assert_eq!(answer.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_success_that_comes_before_the_chunks_were_read_is_none() {
    let (site, mut backend) = Site::with_mock("").await;
    for discards in [true, false] {
        let answer = site.send(request("PUT", "/", &[], body(HUGE, None)));
        let mut exchange = backend.next().await;
        exchange.write("HTTP/1.1 200 \r\ncontent-length: 0\r\n\r\n").await;
        if discards {
            exchange.closed().await
        } else {
            exchange.reset()
        }
        assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
    }
}

#[tokio::test]
async fn trailers_would_need_chunks_and_are_refused() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("");
    for headers in [&[][..], &[("idempotency-key", KEY)]] {
        let trailers = HeaderMap::from_iter([("sum".parse().unwrap(), 1.into())]);
        let answer = site.ask(request("POST", "/", headers, body(10, Some(trailers)))).await;
        assert_eq!((answer.gist(), backend.requests()), ((411, Some(Invalid)), 0));
    }
}

#[tokio::test]
async fn a_body_that_does_not_fit_its_connection_is_refused_and_the_connection_goes_on() {
    let mut backend = Mock::start();
    backend.always("");
    let site =
        Site::start(&format!("http3.connection_memory = '4MiB'\n{}", one_route(&[&backend.url], ""))).await;
    let answer = site.ask(request("PUT", "/", &[], body(4 << 20, None))).await;
    assert_eq!((answer.gist(), backend.requests()), ((411, Some(Invalid)), 0));
    assert_eq!(site.ask(get("/")).await.status, 200);
}
