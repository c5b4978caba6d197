use http::HeaderMap;
use http_body::Frame;
use http_body_util::BodyExt;
use larkwire::payment::Verdict::{Unavailable, Unknown};

use crate::support::{Mock, Site, channel, eventually, get, long_channel, next_data, one_route, request};

const EVENTS: &str = "HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n";

#[tokio::test]
async fn events_pass_one_by_one_and_may_pause_for_longer_than_other_bodies() {
    let (site, mut backend) = Site::with_mock("body_timeout = '10ms'").await;
    let response = site.open(get("/ride"));
    let mut exchange = backend.next().await;
    exchange.write(EVENTS).await;
    let mut body = response.await.unwrap().unwrap().into_body();
    for event in ["data: 1\n\n", "data: 2\n\n"] {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        exchange.write(format!("9\r\n{event}\r\n")).await;
        assert_eq!(next_data(&mut body).await, event);
    }
}

#[tokio::test]
async fn large_bodies_arrive_whole_both_ways() {
    let (site, mut backend) = Site::with_mock("").await;
    let text: String = (0..400_000).map(|n| format!("{n},")).collect();
    let answer =
        site.send(request("PUT", "/file", &[("content-length", &text.len().to_string())], text.clone()));
    assert!(backend.next().await.ok(&text).await == text.as_bytes());
    assert!(answer.await.unwrap().body == text);

    let answer = site.send(get("/file"));
    backend.next().await.ok(&text).await;
    assert!(answer.await.unwrap().body == text);
    let _answer = site.send(get("/"));
    assert!(backend.next().await.reused);
}

#[tokio::test]
async fn a_long_body_is_read_in_small_steps_and_a_long_head_still_fits() {
    let chunks = chunks_of_a_long_body("memory_budget = '1MiB'").await;
    assert!(chunks.len() > 60 && chunks.iter().all(|&length| length <= 8192), "{chunks:?}");
}

#[tokio::test]
async fn the_steps_are_longer_while_memory_is_plentiful() {
    let chunks = chunks_of_a_long_body("").await;
    assert!(chunks.iter().max().is_some_and(|longest| (8193..=65_536).contains(longest)), "{chunks:?}");
}

async fn chunks_of_a_long_body(settings: &str) -> Vec<usize> {
    let mut backend = Mock::start();
    let site = Site::start(&format!("{settings}\n{}", one_route(&[&backend.url], ""))).await;
    let (long, body) = ("h".repeat(30_000), "b".repeat(500_000));
    let response = site.send_http1("GET / HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\n\r\n");
    let head = format!("HTTP/1.1 200 \r\nlong: {long}\r\ntransfer-encoding: chunked\r\n\r\n");
    backend.next().await.respond(format!("{head}{:x}\r\n{body}\r\n0\r\n\r\n", body.len())).await;

    // Each read becomes one chunk of the edge's own response.
    let response = response.await.unwrap();
    assert!(response.contains(&long));
    response.lines().filter(|line| line.starts_with("bbbbb")).map(str::len).collect()
}

#[tokio::test]
async fn an_upload_streams_before_it_ends_and_its_trailers_are_cleaned() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nstreaming = true").await;
    let (upload, body) = long_channel();
    let _answer = site.send(request("PUT", "/log", &[("trailer", "sum, x-real-ip")], body));
    upload.send(Frame::data("one".into())).unwrap();
    let mut exchange = backend.next().await;
    exchange.read_until("one\r\n").await;

    let trailers =
        [("sum", "1"), ("x-real-ip", "forged")].map(|(n, v)| (n.parse().unwrap(), v.parse().unwrap()));
    upload.send(Frame::trailers(HeaderMap::from_iter(trailers))).unwrap();
    drop(upload);
    assert_eq!(exchange.read_until("\r\n\r\n").await, "0\r\nsum: 1\r\n\r\n");
}

#[tokio::test]
async fn trailers_arrive_unannounced_too() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nstreaming = true").await;
    let (upload, body) = channel();
    let _answer = site.send(request("PUT", "/log", &[], body));
    let trailers = [("sum", "1"), ("cookie", "late")].map(|(n, v)| (n.parse().unwrap(), v.parse().unwrap()));
    upload.send(Frame::trailers(HeaderMap::from_iter(trailers))).unwrap();
    assert_eq!(backend.next().await.read_until("\r\n\r\n").await, "0\r\nsum: 1\r\n\r\n");
}

#[tokio::test]
async fn the_body_of_a_get_is_not_dropped() {
    let (site, mut backend) = Site::with_mock("").await;
    let (upload, body) = channel();
    let _answer = site.send(request("GET", "/search", &[], body));
    upload.send(Frame::data(format!("{}end", "q".repeat(10_000)).into())).unwrap();
    drop(upload);
    let received = backend.next().await.body().await;
    assert_eq!(received, format!("{}end", "q".repeat(10_000)).as_bytes());
}

#[tokio::test]
async fn a_small_body_that_never_comes_reaches_no_backend() {
    let (site, backend) = Site::with_mock("body_timeout = '50ms'").await;
    let (_upload, body) = channel();
    let answer = site.ask(request("PUT", "/", &[("content-length", "5")], body)).await;
    assert_eq!((answer.gist(), backend.requests()), ((408, Some(Unavailable)), 0));
}

#[tokio::test]
async fn a_body_cut_short_is_an_error_and_never_a_short_success() {
    let (site, mut backend) = Site::with_mock("").await;
    for start in ["content-length: 9\r\n\r\nhalf", "transfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n"] {
        let response = site.open(get("/"));
        backend.next().await.write(format!("HTTP/1.1 200 \r\n{start}")).await;
        assert!(async { response.await.unwrap()?.collect().await }.await.is_err(), "{start}");
    }
}

#[tokio::test]
async fn a_backend_that_stalls_is_cut_off() {
    let (site, mut backend) = Site::with_mock("body_timeout = '50ms'").await;
    let response = site.open(get("/"));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 9\r\n\r\nhalf").await;
    exchange.closed().await;
    assert!(async { response.await.unwrap()?.collect().await }.await.is_err());

    let (site, _silent) = Site::with_mock("head_timeout = '50ms'").await;
    assert_eq!(site.ask(get("/")).await.gist(), (504, Some(Unknown)));
}

#[tokio::test]
async fn cancelling_frees_the_backend_before_and_after_the_head() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    let response = site.open(get("/tile"));
    let exchange = backend.next().await;
    response.abort();
    exchange.closed().await;

    let response = site.open(get("/ride"));
    let mut exchange = backend.next().await;
    exchange.write(EVENTS).await;
    drop(response.await.unwrap().unwrap());
    exchange.closed().await;
    site.metric(&format!("larkwire_backend_open{{backend=\"{}\",pool=\"main\"}} 0", backend.url)).await;
}

#[tokio::test]
async fn early_hints_reach_the_phone_before_the_response() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(get("/"));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 103 \r\nlink: </a.css>\r\nlarkwire-verdict: unavailable\r\n\r\n").await;
    // The connection's API passes over 1xx responses, so this one is known by its size.
    let hints = [":status", "103", "link", "</a.css>"].concat().len() as u64;
    eventually("the hints", async || site.phone.stats().received_header_bytes.raw == hints).await;
    exchange.ok("done").await;
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn the_edge_invites_a_body_that_waits_for_100_continue() {
    let (site, mut backend) = Site::with_mock("").await;
    let (upload, body) = channel();
    let _answer =
        site.send(request("PUT", "/", &[("expect", "100-continue"), ("content-length", "2")], body));
    eventually("the invitation", async || site.phone.stats().received_header_bytes.raw > 0).await;
    upload.send(Frame::data("go".into())).unwrap();
    drop(upload);
    let exchange = backend.next().await;
    assert!(!exchange.lines().iter().any(|line| line.starts_with("expect")));
    assert_eq!(exchange.ok("").await, b"go");
}

#[tokio::test]
async fn a_source_that_has_more_than_its_stated_length_gives_its_backend_no_whole_body() {
    let (site, mut backend) = Site::with_mock("streaming = true").await;
    let (source, body) = crate::support::channel();
    let piece = || http_body::Frame::data(vec![b'u'; 10_000].into());
    let client = site.client();
    let sent = client.send(request("PUT", "/", &[("content-length", "20000")], body));
    let serve = async {
        source.send(piece()).unwrap();
        source.send(piece()).unwrap();
        let exchange = backend.next().await;
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        source.send(piece()).unwrap();
        exchange.rest().await.len()
    };
    let (sent, read) = tokio::join!(sent, serve);
    assert_eq!(sent.unwrap_err().kind(), larkwire::ErrorKind::Body);
    assert!(read < 20_000, "{read}");
}
