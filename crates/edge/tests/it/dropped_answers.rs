//! A client that leaves a write, before or after the head of its response.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use http::{Request, Response};
use http_body::Frame;
use http_body_util::BodyExt;
use larkwire::payment::Verdict::Replayed;
use larkwire::{Body, Client};
use tokio::time::{sleep, timeout};

use crate::http2::Backend;
use crate::support::{Exchange, Mock, PAID, Site, channel, payment, request, soon, with};

/// The head of any other success waits for its end, and so cannot be dropped before that.
const EVENTS: &str = "content-type: text/event-stream";
const LATER: Duration = Duration::from_millis(300);
/// More than any window or socket holds.
const LONG: usize = 30_000_000;

fn upload(length: usize) -> Request<Body> {
    request("PUT", "/", &[], vec![b'u'; length])
}

#[tokio::test]
async fn an_http1_backend_gets_all_of_an_upload_whose_open_answer_is_dropped() {
    let heads = ["200 \r\ncontent-length: 9", "202 \r\ntransfer-encoding: chunked"];
    for (length, head) in [200_000, LONG].into_iter().flat_map(|length| heads.map(|head| (length, head))) {
        let (site, mut backend) = Site::with_mock("").await;
        let serve = async {
            let mut exchange = backend.next().await;
            exchange.write(format!("HTTP/1.1 {head}\r\n{EVENTS}\r\n\r\n")).await;
            sleep(LATER).await;
            (exchange.body().await.len(), exchange)
        };
        let (client, sent) = (site.client(), upload(length));
        let leave = async { drop(client.send(sent).await.unwrap()) };
        assert_eq!(tokio::join!(leave, serve).1.0, length, "{head}");
    }
}

#[tokio::test]
async fn a_dropped_202_does_not_reset_a_backend_that_has_yet_to_read_a_short_body() {
    let (site, mut backend) = Site::with_mock("").await;
    let serve = async {
        let mut exchange = backend.next().await;
        exchange.write(format!("HTTP/1.1 202 \r\n{EVENTS}\r\ncontent-length: 2\r\n\r\n")).await;
        exchange
    };
    let client = site.client();
    let (response, mut exchange) = tokio::join!(client.send(upload(10)), serve);
    drop(response.unwrap());
    sleep(LATER).await;
    assert!(exchange.try_write("ok").await);
    assert_eq!(exchange.body().await.len(), 10);
}

#[tokio::test]
async fn an_echo_from_an_http2_backend_comes_whole_with_its_trailers() {
    let (site, mut backend) = Backend::with_site("").await;
    let serve = async {
        let (mut request, mut respond) = backend.next().await;
        assert!(!request.headers().contains_key("larkwire-upload"));
        let mut echo = respond.send_response(Response::new(()), false).unwrap();
        while let Some(data) = soon("the body", request.body_mut().data()).await {
            let data = data.unwrap();
            request.body_mut().flow_control().release_capacity(data.len()).unwrap();
            echo.send_data(data, false).unwrap();
        }
        echo.send_trailers([("x-sum".parse().unwrap(), 7.into())].into_iter().collect()).unwrap();
    };
    let client = site.client();
    let read = async { client.send(upload(5_000_000)).await.unwrap().into_body().collect().await.unwrap() };
    let (echo, ()) = tokio::join!(read, serve);
    assert_eq!(echo.trailers().unwrap()["x-sum"], "7");
    assert!(echo.to_bytes() == vec![b'u'; 5_000_000]);
}

#[tokio::test]
async fn a_refusal_does_not_wait_for_the_upload() {
    let (site, mut backend) = Site::with_mock("body_timeout = '1h'").await;
    let serve = async {
        let mut exchange = backend.next().await;
        exchange.write("HTTP/1.1 413 \r\ncontent-length: 9\r\n\r\n").await;
        exchange
    };
    let client = site.client();
    let (response, _open) = tokio::join!(soon("the refusal", client.send(upload(LONG))), serve);
    assert_eq!(response.unwrap().status(), 413);
}

#[tokio::test]
async fn a_dropped_201_or_redirect_of_unknown_length_is_read_on() {
    for status in [201, 302, 303] {
        let (site, mut backend) = Site::with_mock("").await;
        let serve = async {
            let mut exchange = backend.next().await;
            exchange
                .write(format!("HTTP/1.1 {status} \r\n{EVENTS}\r\ntransfer-encoding: chunked\r\n\r\n"))
                .await;
            exchange
        };
        let client = site.client();
        let (response, mut exchange) = tokio::join!(client.send(upload(10)), serve);
        drop(response.unwrap());
        sleep(LATER).await;
        assert!(exchange.try_write("2\r\nok\r\n").await, "{status}");
        assert_eq!(exchange.body().await.len(), 10);
    }
}

/// Sends JSON with no length, and drops the 202 whose head the backend sends before it reads.
async fn drop_the_202(site: &Site, backend: &mut Mock, length: usize) -> (Client, Exchange) {
    let serve = async {
        let mut exchange = backend.next().await;
        exchange.write(format!("HTTP/1.1 202 \r\n{EVENTS}\r\ncontent-length: 2\r\n\r\n")).await;
        exchange
    };
    let (sender, body) = channel();
    sender.send(Frame::data(vec![b'1'; length].into())).unwrap();
    drop(sender);
    let client = site.client();
    let sent = client.send(request("PUT", "/", &[("content-type", "application/json")], body));
    let (response, exchange) = tokio::join!(sent, serve);
    drop(response.unwrap());
    (client, exchange)
}

#[tokio::test]
async fn a_dropped_202_does_not_lose_a_body_that_came_with_no_length() {
    let (site, mut backend) = Site::with_mock("").await;
    let (_client, mut exchange) = drop_the_202(&site, &mut backend, 20_000).await;
    sleep(LATER).await;
    assert!(exchange.try_write("ok").await);
    assert_eq!(exchange.body().await.len(), 20_000);
}

const TIME_TO_READ: Duration = Duration::from_secs(6);

/// Drops a 200 of unknown length that begins once all of `sent` is at the backend. Returns how long after its head
/// the backend's connection was ended.
async fn time_left_to_read(sent: Request<Body>, kind: &str, rules: &str) -> Duration {
    let (site, mut backend) = Site::with_mock(&format!("body_timeout = '{TIME_TO_READ:?}'\n{rules}")).await;
    let has_begun = tokio::sync::Notify::new();
    let serve = async {
        let mut exchange = backend.next().await;
        // To the edge, a body in a server's buffer looks the same as one that its handler has read.
        exchange.body().await;
        let began = Instant::now();
        exchange
            .write(format!("HTTP/1.1 200 \r\ncontent-type: {kind}\r\ntransfer-encoding: chunked\r\n\r\n"))
            .await;
        has_begun.notify_one();
        // It never stalls, so only the drop can end it.
        while exchange.try_write("1\r\n.\r\n").await {
            sleep(Duration::from_millis(50)).await;
        }
        began.elapsed()
    };
    // A head that waits for its end never comes, so then the client leaves without it.
    let leave = async {
        tokio::select! {
            response = site.phone.send(sent) => drop(response.unwrap()),
            () = async { has_begun.notified().await; sleep(3 * LATER).await } => {}
        }
    };
    soon("a cancellation", async { tokio::join!(leave, serve).1 }).await
}

#[tokio::test]
async fn a_dropped_success_leaves_its_backend_the_body_timeout_and_is_then_cancelled() {
    let times =
        join_all([0, 10, 20_000].map(|length| time_left_to_read(upload(length), "text/plain", ""))).await;
    assert!(times.iter().all(|time| (TIME_TO_READ..2 * TIME_TO_READ).contains(time)), "{times:?}");
}

#[tokio::test]
async fn a_responses_type_takes_none_of_that_time_away() {
    let kinds = ["text/event-stream", "application/grpc"];
    let times = join_all(kinds.map(|kind| time_left_to_read(upload(20_000), kind, ""))).await;
    assert!(times.iter().all(|time| (TIME_TO_READ..2 * TIME_TO_READ).contains(time)), "{times:?}");
}

#[tokio::test]
async fn an_event_stream_that_begins_after_its_phone_has_gone_is_read_on() {
    let (site, mut backend) = Site::with_mock("").await;
    let response = site.open(upload(20_000));
    let mut exchange = backend.next().await;
    response.abort();
    sleep(LATER).await;
    exchange
        .write("HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n")
        .await;
    sleep(LATER).await;
    assert!(exchange.try_write("1\r\n.\r\n").await);
    assert_eq!(exchange.body().await.len(), 20_000);
}

#[tokio::test]
async fn dropping_a_declared_stream_cancels_it() {
    let cases = [
        (upload(10), "text/event-stream", "streaming = true"),
        (upload(10), "text/plain", "streaming = true"),
        (with(upload(10), &[("larkwire-stream", "?1")]), "text/plain", ""),
        (with(upload(10), &[("content-type", "application/grpc")]), "text/plain", ""),
    ];
    let times = join_all(cases.map(|(sent, kind, rules)| time_left_to_read(sent, kind, rules))).await;
    assert!(times.iter().all(|time| *time < TIME_TO_READ), "{times:?}");
}

#[tokio::test]
async fn no_declaration_lets_a_close_cancel_a_payment() {
    let (site, mut backend) = Site::with_mock("pool.reads_chunks = true\nstreaming = true").await;
    let flagged = || with(payment(), &[("larkwire-stream", "?1")]);
    let response = site.open(flagged());
    let exchange = backend.next().await;
    response.abort();
    sleep(LATER).await;
    exchange.respond(PAID).await;
    assert_eq!((site.ask(flagged()).await.gist(), backend.requests()), ((201, Some(Replayed)), 1));
}

/// It takes the backend several times `body_timeout`.
#[tokio::test]
async fn a_body_that_has_begun_to_go_is_written_to_its_end_after_the_phone_has_gone() {
    let (site, mut backend) = Backend::with_site("body_timeout = '2s'").await;
    let _response = site.open(upload(1_000_000));
    let (mut request, mut respond) = backend.next().await;
    site.phone.close();
    let mut read = 0;
    while let Some(data) = soon("the body", request.body_mut().data()).await {
        let length = data.unwrap().len();
        sleep(Duration::from_micros(5 * length as u64)).await;
        request.body_mut().flow_control().release_capacity(length).unwrap();
        read += length;
    }
    assert_eq!(read, 1_000_000);
    soon("a cancellation", std::future::poll_fn(|cx| respond.poll_reset(cx))).await.unwrap();
}

#[tokio::test]
async fn a_drain_waits_for_a_write_whose_phone_has_gone() {
    let (site, mut backend) = Site::with_mock("").await;
    let _response = site.open(upload(LONG));
    let exchange = backend.next().await;
    site.phone.close();
    let mut drain = Box::pin(site.edge.drain());
    assert!(timeout(3 * LATER, &mut drain).await.is_err());
    assert_eq!(exchange.ok("").await.len(), LONG);
    timeout(Duration::from_secs(20), drain).await.unwrap();
}

#[tokio::test]
async fn a_client_that_leaves_after_an_empty_success_loses_nothing_of_its_upload() {
    for (length, keeps) in [(100_000, false), (3_000_000, false), (3_000_000, true)] {
        let (site, mut backend) = Backend::with_site("").await;
        let serve = async {
            let (mut request, mut respond) = backend.next().await;
            let created = Response::builder().status(201).header("content-length", 0).body(()).unwrap();
            respond.send_response(created, true).unwrap();
            let mut read = 0;
            while let Some(Ok(data)) = soon("the body", request.body_mut().data()).await {
                read += data.len();
                sleep(Duration::from_micros(data.len() as u64)).await;
                _ = request.body_mut().flow_control().release_capacity(data.len());
            }
            read
        };
        let client = site.client();
        let leave = async {
            let response = client.send(request("PUT", "/", &[], vec![b'u'; length])).await.unwrap();
            let _kept = keeps.then_some(response);
            client.close().await;
        };
        assert_eq!(tokio::join!(leave, serve).1, length);
    }
}
