//! Backends that read a body slowly, or only after they have answered it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use h2::RecvStream;
use http::Response;
use hyper_util::rt::TokioIo;
use larkwire::Body;
use larkwire::payment::Verdict::Unknown;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{sleep, timeout};

use crate::http2::Backend;
use crate::support::{Mock, Site, long_channel, one_route, payment, request, soon};

const ACCEPTED: &str = "HTTP/1.1 202 \r\ncontent-length: 0\r\n\r\n";
const LATER: Duration = Duration::from_millis(500);
const LARGE: usize = 256 * 1024;

/// Takes about 8 s over a large payment.
async fn read_slowly(body: &mut RecvStream) -> usize {
    let mut read = 0;
    while let Some(Ok(data)) = soon("the body", body.data()).await {
        sleep(Duration::from_micros(30 * data.len() as u64)).await;
        body.flow_control().release_capacity(data.len()).ok();
        read += data.len();
    }
    read
}

#[tokio::test]
async fn a_payments_upload_that_moves_outlasts_the_body_timeout_after_its_answer() {
    let (site, mut backend) = Backend::with_site("body_timeout = '4s'").await;
    let answer = site.send(payment().map(|_| vec![b'u'; LARGE].into()));
    let (mut request, mut respond) = backend.next().await;
    respond.send_response(Response::builder().status(202).body(()).unwrap(), true).unwrap();
    assert_eq!(read_slowly(request.body_mut()).await, LARGE);
    assert_eq!(answer.await.unwrap().gist(), (202, None));
}

#[tokio::test]
async fn a_payments_upload_that_moves_outlasts_the_head_timeout() {
    let (site, mut backend) = Backend::with_site("head_timeout = '6s'").await;
    let answer = site.send(payment().map(|_| vec![b'u'; LARGE].into()));
    let (mut request, mut respond) = backend.next().await;
    assert_eq!(read_slowly(request.body_mut()).await, LARGE);
    respond.send_response(Response::new(()), true).unwrap();
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

/// The kernel would take megabytes at once, and hide that they move.
#[tokio::test]
async fn an_upload_that_an_http1_backend_reads_slowly_outlasts_the_head_timeout() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(32 * 1024).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (url, listener) = (format!("http://{}", socket.local_addr().unwrap()), socket.listen(128).unwrap());
    let site = Site::start(&one_route(&[&url], "head_timeout = '6s'")).await;
    let body = "u".repeat(6 * LARGE) + "end";
    let answer = site.send(request("PUT", "/", &[("content-length", &body.len().to_string())], body));
    let ((mut tcp, _), mut read) = (soon("a connection", listener.accept()).await.unwrap(), Vec::new());
    while !read.ends_with(b"end") {
        let more = soon("the body", tcp.read_buf(&mut read)).await.unwrap();
        assert!(more > 0);
        sleep(Duration::from_micros(6 * more as u64)).await;
    }
    tcp.write_all(ACCEPTED.as_bytes()).await.unwrap();
    assert_eq!(answer.await.unwrap().status, 202);
}

#[tokio::test]
async fn a_reset_for_a_fault_does_not_decline_the_rest_of_an_upload() {
    let (site, mut backend) = Backend::with_site("streaming = true").await;
    let response = site.open(request("PUT", "/", &[], vec![b'u'; LARGE]));
    let (_unread, mut respond) = backend.next().await;
    respond.send_response(Response::new(()), true).unwrap();
    let response = response.await.unwrap().unwrap();
    respond.send_reset(h2::Reason::INTERNAL_ERROR);
    assert!(response.into_body().bytes(10).await.is_err());
}

#[tokio::test]
async fn an_answered_writes_connection_stays_open_for_a_backend_that_reads_late() {
    for request in [request("POST", "/", &[], "10 EUR"), payment()] {
        let (site, mut backend) = Site::with_mock("").await;
        let (answer, mut exchange) = (site.send(request), backend.next().await);
        exchange.write(ACCEPTED).await;
        assert_eq!(answer.await.unwrap().status, 202);
        assert!(timeout(LATER, exchange.closed()).await.is_err());
    }
}

#[tokio::test]
async fn no_number_of_later_writes_closes_the_connection_of_a_backend_that_has_yet_to_read() {
    for status in [200, 202] {
        let (site, mut backend) = Site::with_mock("").await;
        let mut first = None;
        for _ in 0..300 {
            let (answer, mut exchange) =
                (site.send(request("POST", "/", &[], "10 EUR")), backend.next().await);
            exchange.write(format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n")).await;
            assert_eq!(answer.await.unwrap().status, status);
            match first {
                None => first = Some((Instant::now(), exchange)),
                Some(_) => drop(tokio::spawn(exchange.closed())),
            }
        }
        let (answered, first) = first.unwrap();
        let is_open = timeout(LATER, first.closed()).await.is_err();
        assert!(is_open || answered.elapsed().as_secs() >= 59, "{status}: closed before its time");
    }
}

/// How many connections a backend has after each write, from the fewest. One of the `pauses` follows each.
async fn connections_after_writes(pauses: &[u64]) -> Vec<usize> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let site = Site::start(&one_route(&[&format!("http://{}", listener.local_addr().unwrap())], "")).await;
    let open = Arc::new(());
    let counted = open.clone();
    tokio::spawn(async move {
        let answer = hyper::service::service_fn(async |request: http::Request<hyper::body::Incoming>| {
            Body::new(request.into_body()).bytes(10).await.map(|_| Response::new(Body::empty()))
        });
        while let Ok((tcp, _)) = listener.accept().await {
            let (serving, counted) = (
                hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(tcp), answer),
                counted.clone(),
            );
            tokio::spawn(async move { drop((serving.await, counted)) });
        }
    });
    let mut counts = Vec::new();
    for &pause in pauses {
        assert_eq!(site.ask(request("POST", "/", &[], "10 EUR")).await.status, 200);
        counts.push(Arc::strong_count(&open) - 2);
        if pause > 0 {
            sleep(Duration::from_millis(pause)).await;
        }
    }
    counts.sort_unstable();
    counts
}

#[tokio::test]
async fn writes_in_turn_hold_few_of_a_backends_connections_at_once() {
    let counts = connections_after_writes(&[0; 60]).await;
    assert!(counts[30] <= 4, "{counts:?}");
}

#[tokio::test]
async fn writes_with_growing_pauses_hold_few_connections_too() {
    let counts = connections_after_writes(&[&[1, 3, 9, 27, 81, 243][..], &[0; 54]].concat()).await;
    assert!(counts[30] <= 4, "{counts:?}");
}

#[tokio::test]
async fn a_drain_waits_until_an_http1_backend_has_moved_on_from_a_body() {
    let (site, mut backend) = Site::with_mock("").await;
    let (answer, mut exchange) = (site.send(request("POST", "/", &[], "10 EUR")), backend.next().await);
    exchange.write(ACCEPTED).await;
    answer.await.unwrap();
    site.phone.close();
    let mut drain = Box::pin(site.edge.drain());
    assert!(timeout(2 * LATER, &mut drain).await.is_err());
    // It reads on, and so answers the probe that follows the body.
    assert_eq!(exchange.respond("").await, b"10 EUR");
    timeout(Duration::from_secs(20), drain).await.unwrap();
}

#[tokio::test]
async fn a_drain_waits_until_an_http2_backend_has_closed_after_a_small_body() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("h2c://{}", listener.local_addr().unwrap());
    let site = Site::start(&one_route(&[&url], "")).await;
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
    let mut drain = Box::pin(site.edge.drain());
    assert!(timeout(2 * LATER, &mut drain).await.is_err());
    drop(tcp);
    timeout(Duration::from_secs(20), drain).await.unwrap();
}

#[tokio::test]
async fn a_stalled_upload_ends_at_the_body_timeout_and_is_no_failure_of_the_backend() {
    let (site, mut backend) = Site::with_mock(
        "pool.reads_chunks = true\nstreaming = true\nbody_timeout = '2s'\nhead_timeout = '1h'",
    )
    .await;
    let (_upload, body) = long_channel();
    let answer = site.send(request("PUT", "/", &[("content-length", "100000")], body));
    let _exchange = backend.next().await;
    assert_eq!(soon("an answer", answer).await.unwrap().gist(), (504, Some(Unknown)));
    site.metric(&format!("larkwire_backend_failures_total{{backend=\"{}\",pool=\"main\"}} 0", backend.url))
        .await;
}

#[tokio::test]
async fn a_body_of_unknown_length_reaches_an_http1_backend_with_one() {
    let (site, mut backend) = Site::with_mock("").await;
    for kind in ["application/json", "Multipart/Form-Data; boundary=x", "image/jpeg"] {
        let (upload, body) = long_channel();
        let answer = site.send(request("POST", "/", &[("content-type", kind)], body));
        upload.send(http_body::Frame::data(vec![b'u'; LARGE].into())).unwrap();
        drop(upload);
        assert!(backend.next().await.ok("").await.len() > LARGE, "{kind}");
        assert_eq!(answer.await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn a_payments_204_or_304_from_an_http2_backend_is_whole_whatever_its_length() {
    for status in [204, 304] {
        let (site, mut backend) = Backend::with_site("").await;
        let (answer, (_request, mut respond)) = (site.send(payment()), backend.next().await);
        let head = Response::builder().status(status).header("content-length", 4).body(()).unwrap();
        respond.send_response(head, false).unwrap().send_data("".into(), true).unwrap();
        assert_eq!(answer.await.unwrap().gist(), (status, None));
    }
}

#[tokio::test]
async fn answered_writes_do_not_use_up_a_backends_connections() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let slots = Arc::new(tokio::sync::Semaphore::new(20));
        let answer = hyper::service::service_fn(async |request: http::Request<hyper::body::Incoming>| {
            let status = if request.uri() == "/later" { 202 } else { 200 };
            Body::new(request.into_body()).bytes(10).await.unwrap();
            http::Response::builder().status(status).body(Body::empty())
        });
        loop {
            let (slot, (tcp, _)) = (slots.clone().acquire_owned().await, listener.accept().await.unwrap());
            let serving =
                hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(tcp), answer);
            tokio::spawn(async move { drop((serving.await, slot)) });
        }
    });
    let site = Site::start(&one_route(&[&url], "")).await;
    for (path, status) in [[("/", 200); 30], [("/later", 202); 30]].concat() {
        let answer = timeout(Duration::from_secs(15), site.ask(request("POST", path, &[], "10 EUR"))).await;
        assert_eq!(answer.expect("the backend had no slot left").status, status);
    }
}

#[tokio::test]
async fn a_drain_does_not_wait_for_a_grpc_backend_whose_calls_have_ended() {
    for length in [0, 6000] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let site = Site::start(&one_route(&[&format!("h2c://{}", listener.local_addr().unwrap())], "")).await;
        let answer = site.send(request(
            "POST",
            "/",
            &[("content-type", "application/grpc")],
            "u".repeat(length) + "10 EUR",
        ));
        // Like grpcio, it does not close on a GOAWAY.
        let (mut tcp, _) = soon("a connection", listener.accept()).await.unwrap();
        tcp.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
        let mut read = Vec::new();
        while !read.ends_with(b"10 EUR") {
            read.push(tcp.read_u8().await.unwrap());
        }
        // HEADERS with status 200 and gRPC's type, which ends stream 1.
        tcp.write_all(b"\0\0\x14\x01\x05\0\0\0\x01\x88\x0f\x10\x10application/grpc").await.unwrap();
        assert_eq!(answer.await.unwrap().status, 200);
        site.phone.close();
        timeout(Duration::from_secs(20), site.edge.drain())
            .await
            .expect("it waited for the backend to close");
    }
}

#[tokio::test]
async fn an_app_is_told_of_no_success_while_an_http2_backend_can_lose_its_upload() {
    let (site, mut backend) = Backend::with_site("body_timeout = '2s'").await;
    let client = site.client();
    let sent = tokio::spawn(async move { client.send(request("PUT", "/", &[], "a photo")).await });
    let (_unread, mut respond) = backend.next().await;
    let _open = respond.send_response(Response::new(()), false).unwrap();
    assert_eq!(sent.await.unwrap().unwrap_err().outcome(), larkwire::Outcome::OutcomeUnknown);
}

#[tokio::test]
async fn a_success_that_stays_open_becomes_a_504_for_any_client_and_backend() {
    let (site, mut backend) = Backend::with_site("body_timeout = '1s'").await;
    let answer = site.send(request("PUT", "/", &[], "a photo"));
    let (_unread, mut respond) = backend.next().await;
    let _open = respond.send_response(Response::new(()), false).unwrap();
    assert_eq!(answer.await.unwrap().gist(), (504, Some(Unknown)));

    let (site, mut backend) = Site::with_mock("body_timeout = '1s'").await;
    let answer = site.send(request("PUT", "/", &[], "a photo"));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n1\r\n.\r\n").await;
    assert_eq!(answer.await.unwrap().gist(), (504, Some(Unknown)));
}

#[tokio::test]
async fn a_success_that_breaks_off_becomes_a_whole_502() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(request("POST", "/", &[], "item=7"));
    let mut exchange = backend.next().await;
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 9\r\n\r\n{").await;
    sleep(LATER).await;
    drop(exchange);
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn a_success_that_is_too_long_to_hold_comes_whole_and_does_not_say_that_the_upload_is_over() {
    for (length, is_over) in [(1 << 20, true), (66 << 20, false)] {
        let mut backend = Mock::start();
        let site = Site::start(&format!("spool_budget = '200MiB'\n{}", one_route(&[&backend.url], ""))).await;
        let opened = site.open(request("POST", "/", &[], "a question"));
        let mut exchange = backend.next().await;
        let head = format!("HTTP/1.1 200 \r\ncontent-length: {length}\r\n\r\n");
        let read = async {
            let response = opened.await.unwrap().unwrap();
            assert_eq!(response.headers().contains_key("larkwire-upload"), is_over);
            response.into_body().bytes(length).await.unwrap().len()
        };
        assert_eq!(tokio::join!(exchange.write(head + &"x".repeat(length)), read).1, length);
    }
}

#[tokio::test]
async fn a_success_of_over_64_mib_is_held_for_an_app_and_flows_to_a_third_party() {
    const LENGTH: usize = 66 << 20;
    let mut backend = Mock::start();
    let site = Site::start(&format!("spool_budget = '1GiB'\n{}", one_route(&[&backend.url], ""))).await;
    let response = format!("HTTP/1.1 200 \r\ncontent-length: {LENGTH}\r\n\r\n{}", "x".repeat(LENGTH));

    let client = site.client();
    let read = async {
        let response = client.send(request("POST", "/", &[], "a question")).await.unwrap();
        response.into_body().bytes(LENGTH).await.unwrap().len()
    };
    assert_eq!(tokio::join!(async { backend.next().await.write(&response).await }, read).1, LENGTH);

    let text =
        site.send_http1("POST / HTTP/1.1\r\nhost: a\r\nconnection: close\r\ncontent-length: 1\r\n\r\nq");
    backend.next().await.write(&response).await;
    let text = text.await.unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    assert!(!head.contains("larkwire-upload") && body.len() == LENGTH, "{head}");
}

#[tokio::test]
async fn a_success_reaches_the_app_once_its_http2_backend_has_read_late_and_ended_it() {
    let (site, mut backend) = Backend::with_site("body_timeout = '2s'").await;
    let client = site.client();
    let sent = tokio::spawn(async move { client.send(request("PUT", "/", &[], "a photo")).await.map(drop) });
    let (mut late, mut respond) = backend.next().await;
    let mut response = respond.send_response(Response::new(()), false).unwrap();
    for _ in 0..40 {
        response.send_data(".".into(), false).unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    assert!(!sent.is_finished());
    assert_eq!(read_slowly(late.body_mut()).await, "a photo".len());
    response.send_data("".into(), true).unwrap();
    sent.await.unwrap().unwrap();
}

/// The head of a success that does not wait for its end.
fn events() -> Response<()> {
    Response::builder().header("content-type", "text/event-stream").body(()).unwrap()
}

#[tokio::test]
async fn an_open_http2_response_says_that_the_upload_is_over_only_if_there_was_none() {
    for (body, is_over) in [("a photo", false), ("", true)] {
        let (site, mut backend) = Backend::with_site("").await;
        let opened = site.open(request("PUT", "/", &[], body));
        let (_unread, mut respond) = backend.next().await;
        let _open = respond.send_response(events(), false).unwrap();
        assert_eq!(opened.await.unwrap().unwrap().headers().contains_key("larkwire-upload"), is_over);
    }
}

#[tokio::test]
async fn a_quiet_answer_to_a_write_is_cancelled_over_http2_once_its_client_has_left() {
    let (site, mut backend) = Backend::with_site("body_timeout = '2s'").await;
    let opened = site.open(request("POST", "/", &[], "a question"));
    let (mut request, mut respond) = backend.next().await;
    read_slowly(request.body_mut()).await;
    let mut response = respond.send_response(events(), false).unwrap();
    assert_eq!(opened.await.unwrap().unwrap().status(), 200);
    let reset = timeout(Duration::from_secs(20), std::future::poll_fn(|cx| response.poll_reset(cx))).await;
    assert!(reset.is_ok(), "the stream still has its place at the backend");
}
