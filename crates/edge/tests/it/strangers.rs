//! One client's request must not reach, fail or hold up another's.

use std::time::Duration;

use futures_util::future::join_all;
use http::{HeaderMap, Response};
use http_body::Frame;
use larkwire::payment::Verdict::{Unavailable, Unknown};
use tokio::time::timeout;

use crate::http2::Backend;
use crate::support::{PAID, Site, channel, get, long_channel, payment, request, soon, with};

#[tokio::test]
async fn a_connection_that_has_seen_a_login_carries_no_other_request() {
    let (site, mut backend) = Site::with_mock("").await;
    for (credentials, is_shared) in [("NTLM TlRM", false), ("negotiate YII", false), ("Bearer ntlm", true)] {
        let answer = site.send(with(get("/"), &[("authorization", credentials)]));
        let login = backend.next().await;
        assert_eq!(login.reused, is_shared, "{credentials}");
        login.ok("ann's").await;
        answer.await.unwrap();
        // Both connections that could be idle are taken.
        let strangers = [site.send(get("/")), site.send(get("/"))];
        let exchanges = [backend.next().await, backend.next().await];
        let idle = if credentials.starts_with("NTLM") { 0 } else { 2 };
        assert_eq!(exchanges.iter().filter(|it| it.reused).count(), idle, "{credentials}");
        join_all(exchanges.map(|it| it.ok(""))).await;
        join_all(strangers).await;
    }
}

#[tokio::test]
async fn nor_does_one_over_http2() {
    let (site, mut backend) = Backend::with_site("").await;
    for request in [get("/"), with(get("/"), &[("authorization", "NTLM TlRM")])] {
        let (answer, (_request, mut respond)) = (site.send(request), backend.next().await);
        assert_eq!(respond.stream_id().as_u32(), 1);
        respond.send_response(Response::new(()), true).unwrap();
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn a_connection_on_which_an_upgrade_was_refused_carries_no_other_request() {
    let (site, mut backend) = Site::with_mock("").await;
    let refused = site
        .send_http1("GET / HTTP/1.1\r\nhost: a\r\nconnection: upgrade, close\r\nupgrade: websocket\r\n\r\n");
    backend.next().await.respond("HTTP/1.1 403 \r\ncontent-length: 0\r\n\r\n").await;
    assert!(refused.await.unwrap().starts_with("HTTP/1.1 403"));
    let _answer = site.send(get("/"));
    assert!(!backend.next().await.reused);
}

#[tokio::test]
async fn a_head_over_which_a_backend_may_end_its_connection_fails_no_other_payment() {
    let (site, mut backend) = Backend::with_site("").await;
    let (paid, (_paying, mut respond)) = (site.send(payment()), backend.next().await);
    // The second is short, and long in Huffman code.
    for (n, value) in ["c".repeat(12_000), "\\".repeat(2000)].iter().enumerate() {
        let key = format!("a-strangers-key-number-{n}");
        let large = request("POST", "/fatal", &[("idempotency-key", &key), ("x-note", value)], "x");
        assert_eq!(site.ask(large).await.gist(), (502, Some(Unknown)));
    }
    respond.send_response(Response::new(()), true).unwrap();
    assert_eq!(paid.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn large_heads_take_turns_on_a_connection() {
    let (site, mut backend) = Backend::with_site("").await;
    for stream_id in [1, 3] {
        let answer = site.send(with(get("/"), &[("cookie", &"c".repeat(12_000))]));
        let (_request, mut respond) = backend.next().await;
        assert_eq!(respond.stream_id().as_u32(), stream_id);
        respond.send_response(Response::new(()), true).unwrap();
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn large_trailers_never_reach_an_http2_backend() {
    let (site, mut backend) = Backend::with_site("streaming = true").await;
    let (upload, body) = channel();
    let (answer, (mut request, _respond)) = (site.send(request("PUT", "/", &[], body)), backend.next().await);
    let trailers = HeaderMap::from_iter([("x-sum".parse().unwrap(), "s".repeat(12_000).parse().unwrap())]);
    upload.send(Frame::trailers(trailers)).unwrap();
    drop(upload);
    assert!(request.body_mut().trailers().await.is_err());
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn uploads_that_never_come_take_no_place_from_other_requests() {
    let (site, mut backend) =
        Site::with_mock("pool.reads_chunks = true\npool.max_waiting = 4\npool.max_open = 32").await;
    let upload = || {
        let (sender, body) = long_channel();
        (sender, site.send(request("POST", "/", &[("content-type", "application/grpc")], body)))
    };
    let mut held = Vec::new();
    for _ in 0..12 {
        let (upload, mut exchange) = (upload(), backend.next().await);
        exchange.read_until("start").await;
        let none_waits = &format!("larkwire_backend_waiting{{backend=\"{}\",pool=\"main\"}} 0", backend.url);
        timeout(Duration::from_secs(30), site.metric(none_waits)).await.unwrap();
        held.push((upload, exchange));
    }
    let (_sender, one_too_many) = upload();
    assert_eq!(soon("a refusal", one_too_many).await.unwrap().gist(), (503, Some(Unavailable)));
    let paid = site.send(payment());
    backend.next().await.respond(PAID).await;
    assert_eq!(paid.await.unwrap().status, 201);
}

#[tokio::test]
async fn no_spelling_of_a_proxys_field_reaches_the_backend() {
    let (site, mut backend) = Site::with_mock("").await;
    let forged =
        ["x.real.ip", "x_forwarded.user", "true~client+ip", "x.original-url"].map(|name| (name, "forged"));
    let _answer = site.send(request("GET", "/", &[&forged[..], &[("x.note", "kept")]].concat(), ()));
    let head = backend.next().await.lines().concat();
    assert!(!head.contains("forged") && head.contains("x.note: kept"), "{head}");
}

#[tokio::test]
async fn a_transfer_coding_that_cannot_be_passed_on_is_refused() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("");
    for (codings, status) in
        [("gzip, chunked", 501), ("gzip\r\ntransfer-encoding: chunked", 501), ("Chunked", 200)]
    {
        let head = format!("POST / HTTP/1.1\r\nhost: a\r\nconnection: close\r\ntransfer-encoding: {codings}");
        let response = site.send_http1(&format!("{head}\r\n\r\n0\r\n\r\n")).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{codings}: {response}");
    }
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn empty_data_frames_end_no_connection_however_many_there_are() {
    let (site, mut backend) = Backend::with_site("").await;
    let (other, (_waiting, mut respond)) = (site.send(get("/ride")), backend.next().await);
    let (events, (_request, mut beating)) = (site.send(get("/events")), backend.next().await);
    let mut beats = beating.send_response(Response::new(()), false).unwrap();
    (0..300).for_each(|_| beats.send_data("".into(), false).unwrap());
    beats.send_data("end".into(), true).unwrap();
    assert_eq!(events.await.unwrap().body, "end");
    respond.send_response(Response::new(()), true).unwrap();
    assert_eq!((other.await.unwrap().gist(), respond.stream_id().as_u32()), ((200, None), 1));
}
