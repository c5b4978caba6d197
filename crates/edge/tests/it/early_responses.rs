//! A backend that answers before it has read the request.

use std::time::Duration;

use http::Response;
use http_body::Frame;
use larkwire::payment::Verdict::Unknown;
use tokio::time::{sleep, timeout};

use crate::http2::Backend;
use crate::support::{Answer, KEY, Site, long_channel, next_data, request, soon};

const LATER: Duration = Duration::from_millis(300);
/// More than any window or socket holds.
const LONG: usize = 16_000_000;

/// The client leaves as soon as its response has ended, as a command does.
async fn upload_and_leave(site: &Site, length: usize, key: Option<&str>) -> u16 {
    let headers = Vec::from_iter(key.map(|key| ("idempotency-key", key)));
    let status = site.ask(request("PUT", "/", &headers, vec![b'u'; length])).await.status;
    site.phone.close();
    status
}

#[tokio::test]
async fn an_http2_backend_gets_all_of_a_body_that_it_reads_after_answering() {
    for (length, key, status) in
        [(200_000, None, 200), (200_000, Some(KEY), 200), (50_000, None, 200), (3_000_000, None, 204)]
    {
        let (site, mut backend) = Backend::with_site("").await;
        let serve = async {
            let (mut request, mut respond) = backend.next().await;
            respond.send_response(Response::builder().status(status).body(()).unwrap(), true).unwrap();
            sleep(LATER).await;
            let (body, mut read) = (request.body_mut(), 0);
            while let Some(data) = soon("the body", body.data()).await {
                let length = data.unwrap().len();
                body.flow_control().release_capacity(length).unwrap();
                read += length;
            }
            read
        };
        assert_eq!(tokio::join!(upload_and_leave(&site, length, key), serve), (status, length));
    }
}

#[tokio::test]
async fn an_http1_backend_gets_all_of_a_body_that_it_reads_after_answering() {
    for (length, key) in [(200_000, None), (200_000, Some(KEY)), (12_000_000, None)] {
        for (status, rest) in [
            (200, "content-length: 2\r\n\r\nok"),
            (201, "connection: close\r\ncontent-length: 0\r\n\r\n"),
            (204, "\r\n"),
        ] {
            let (site, mut backend) = Site::with_mock("").await;
            let serve = async {
                let mut exchange = backend.next().await;
                exchange.write(format!("HTTP/1.1 {status} \r\n{rest}")).await;
                sleep(LATER).await;
                exchange.body().await.len()
            };
            assert_eq!(tokio::join!(upload_and_leave(&site, length, key), serve), (status, length));
        }
    }
}

#[tokio::test]
async fn a_success_whose_upload_is_never_delivered_ends_in_an_error() {
    let (site, mut backend) = Backend::with_site("body_timeout = '200ms'").await;
    let answer = site.send(request("PUT", "/", &[], vec![b'u'; 200_000]));
    let (_unread, mut respond) = backend.next().await;
    respond.send_response(Response::new(()), true).unwrap();
    assert_eq!(answer.await.unwrap().gist(), (504, Some(Unknown)));
}

#[tokio::test]
async fn no_part_of_a_success_comes_before_its_upload_has_been_written() {
    for rest in ["content-length: 2\r\n\r\nok", "transfer-encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"] {
        let (site, mut backend) = Site::with_mock("").await;
        let mut response = site.open(request("PUT", "/", &[], vec![b'u'; LONG]));
        let mut exchange = backend.next().await;
        exchange.write(format!("HTTP/1.1 201 \r\n{rest}")).await;
        assert!(timeout(LATER, &mut response).await.is_err(), "{rest}");
        assert_eq!(exchange.body().await.len(), LONG);
        let mut response = response.await.unwrap().unwrap();
        assert_eq!(response.headers()["larkwire-upload"], "over");
        assert_eq!(next_data(response.body_mut()).await, "ok");
    }
}

#[tokio::test]
async fn a_backend_may_write_a_long_response_before_it_reads() {
    let (site, mut backend) = Site::with_mock("").await;
    let text: String = (0..LONG / 8).map(|n| format!("{n:08}")).collect();
    let answer = site.send(request("PUT", "/", &[], vec![b'u'; LONG]));
    let mut exchange = backend.next().await;
    exchange.write(format!("HTTP/1.1 200 \r\ncontent-length: {}\r\n\r\n{text}", LONG + 3)).await;
    assert_eq!(exchange.body().await.len(), LONG);
    exchange.write("end").await;
    assert!(answer.await.unwrap().body == text + "end");
}

#[tokio::test]
async fn an_http1_backend_that_closes_in_mid_upload_takes_back_its_success() {
    let framings = ["content-length: 0\r\n", "content-length: 2\r\n", "transfer-encoding: chunked\r\n", ""];
    for (field, framing) in
        ["", "connection: close\r\n"].into_iter().flat_map(|it| framings.map(|by| (it, by)))
    {
        let (site, mut backend) = Site::with_mock("").await;
        let answer = site.send(request("PUT", "/", &[], vec![b'u'; LONG]));
        let mut exchange = backend.next().await;
        exchange.write(format!("HTTP/1.1 202 \r\n{field}{framing}\r\n")).await;
        sleep(LATER).await;
        drop(exchange);
        assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)), "{field}{framing}");
    }
}

#[tokio::test]
async fn an_upload_of_events_that_is_cut_fails_its_response() {
    let (site, mut backend) = Site::with_mock("").await;
    let response = site.open(request("PUT", "/", &[("content-type", "text/event-stream")], vec![b'u'; LONG]));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 202 \r\ncontent-length: 2\r\n\r\nok").await;
    let response = response.await.unwrap().unwrap();
    drop(exchange);
    assert!(soon("the end", response.into_body().bytes(2)).await.is_err());
}

#[tokio::test]
async fn a_reset_for_a_fault_takes_back_an_early_success() {
    let (site, mut backend) = Backend::with_site("").await;
    let answer = site.send(request("PUT", "/", &[], vec![b'u'; 200_000]));
    let (_unread, mut respond) = backend.next().await;
    respond.send_response(Response::new(()), true).unwrap();
    sleep(LATER).await;
    respond.send_reset(h2::Reason::INTERNAL_ERROR);
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn a_reset_in_mid_response_declines_nothing() {
    for reason in [h2::Reason::CANCEL, h2::Reason::NO_ERROR] {
        let (site, mut backend) = Backend::with_site("").await;
        let response = site.open(request("PUT", "/", &[], vec![b'u'; 3_000_000]));
        let (_unread, mut respond) = backend.next().await;
        let mut body = respond.send_response(Response::new(()), false).unwrap();
        body.send_data("accepted".into(), false).unwrap();
        sleep(LATER).await;
        body.send_reset(reason);
        assert_eq!(response.await.unwrap().unwrap().status(), 502, "{reason}");
    }
}

#[tokio::test]
async fn a_backend_that_refuses_or_declines_the_rest_holds_up_no_response() {
    let (site, mut backend) = Backend::with_site("body_timeout = '1h'").await;
    let answer = site.send(request("PUT", "/", &[], vec![b'u'; 3_000_000]));
    let (declined, mut respond) = backend.next().await;
    respond.send_response(Response::new(()), true).unwrap();
    drop((declined, respond));
    assert_eq!(answer.await.unwrap().status, 200);

    let (site, mut backend) =
        Site::with_mock("pool.reads_chunks = true\nstreaming = true\nbody_timeout = '1h'").await;
    let (_upload, body) = long_channel();
    let (answer, mut exchange) = (site.send(request("PUT", "/", &[], body)), backend.next().await);
    exchange.write("HTTP/1.1 413 \r\ncontent-length: 0\r\n\r\n").await;
    assert_eq!(answer.await.unwrap().status, 413);
    assert!(exchange.was_reset().await);
}

#[tokio::test]
async fn an_upload_that_moves_keeps_its_silent_response_alive() {
    let (site, mut backend) =
        Site::with_mock("pool.reads_chunks = true\nstreaming = true\nbody_timeout = '2s'").await;
    let (upload, body) = long_channel();
    let (response, mut exchange) = (site.open(request("PUT", "/", &[], body)), backend.next().await);
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 2\r\n\r\n").await;
    let response = response.await.unwrap().unwrap();
    for _ in 0..30 {
        upload.send(Frame::data("more".into())).unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    drop(upload);
    exchange.read_until("\r\n0\r\n\r\n").await;
    exchange.write("ok").await;
    assert_eq!(Answer::read(response).await.body, "ok");
}
