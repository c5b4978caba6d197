//! Servers end an HTTP/2 connection on which too many streams are reset.

use std::future::poll_fn;

use http::Response;

use crate::http2::{Backend, ok};
use crate::support::{get, request, soon, with};

const GRPC: (&str, &str) = ("content-type", "application/grpc");

#[tokio::test]
async fn a_connection_that_ends_over_a_read_or_a_stream_fails_no_other_kind_of_write() {
    let (site, mut backend) = Backend::with_site("").await;
    let fatal = [
        (get("/fatal"), &[][..]),
        (get("/fatal"), &[GRPC]),
        (with(get("/fatal"), &[("idempotency-key", "a-key-on-a-plain-read")]), &[]),
        (request("POST", "/fatal", &[GRPC], "7"), &[]),
    ];
    for (fatal, headers) in fatal {
        let write = site.send(request("POST", "/rides", headers, "7"));
        let held = backend.next().await;
        assert_eq!(site.ask(fatal).await.status, 502);
        ok(held);
        assert_eq!(write.await.unwrap().gist(), (200, None));
    }
}

#[tokio::test]
async fn no_connection_sees_over_a_hundred_resets_whoever_causes_them() {
    let (site, mut backend) = Backend::with_site("").await;
    for number in 0..250 {
        let call = site.open(request("POST", "/Map/Tile", &[GRPC], "7"));
        let (_request, mut respond) = backend.next().await;
        assert!(respond.stream_id().as_u32() < 200, "call {number}");
        if number % 2 == 0 {
            call.abort();
            soon("a reset", poll_fn(|cx| respond.poll_reset(cx))).await.ok();
        } else {
            // The edge's library resets a stream that overruns its length.
            let head = Response::builder().header("content-length", 1).body(()).unwrap();
            let mut body = respond.send_response(head, false).unwrap();
            body.send_data("too long".into(), false).unwrap();
            soon("a reset", poll_fn(|cx| body.poll_reset(cx))).await.ok();
        }
    }
}

#[tokio::test]
async fn a_read_that_lost_its_connection_to_a_stranger_does_not_lose_the_next() {
    let (site, mut backend) = Backend::with_site("").await;
    let read = site.send(get("/ride"));
    let _lost = backend.next().await;
    site.ask(get("/fatal")).await;
    let again = backend.next().await;
    site.ask(get("/fatal")).await;
    ok(again);
    assert_eq!(read.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn calls_stop_sharing_connections_once_a_backend_has_ended_one_over_a_few_resets() {
    let (site, mut backend) = Backend::with_site("").await;
    let call = |path| site.open(request("POST", path, &[GRPC], ()));
    for _ in 0..3 {
        let (cancelled, (_request, mut respond)) = (call("/Map/Tile"), backend.next().await);
        cancelled.abort();
        soon("a reset", poll_fn(|cx| respond.poll_reset(cx))).await.ok();
    }
    call("/calm").await.unwrap().ok();
    let mut open = Vec::new();
    for _ in 0..3 {
        let (answer, (request, respond)) = (call("/Ride/Book"), backend.next().await);
        assert_eq!(respond.stream_id().as_u32(), 1);
        open.push((answer, request, respond));
    }
}
