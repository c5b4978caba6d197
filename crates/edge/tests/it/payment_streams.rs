//! A payment's exchange with its backend runs to its end, and only a clean end settles the key.

use std::io::Write;
use std::time::Duration;

use flate2::Compression;
use flate2::write::GzEncoder;
use http_body_util::BodyExt;
use larkwire::payment::Verdict::{self, Completed, Replayed, Running, Unknown};
use tokio::time::sleep;

use crate::http2::Backend;
use crate::payments::status_query;
use crate::support::{Exchange, Mock, Site, connect, eventually, next_data, one_route, payment, soon, with};
use crate::whole_bodies::spooled_bytes;

const PATIENT: &str = "running_wait = '1h'";
const EVENTS: &str =
    "HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n3\r\n:\n\n\r\n";

/// The start and the rest of an event stream, and of a response that is too large to store.
fn long_responses() -> [(String, String); 2] {
    let large = format!("HTTP/1.1 200 \r\ncontent-length: 2100000\r\n\r\n{}", "r".repeat(100_000));
    [(EVENTS.into(), "0\r\n\r\n".into()), (large, "r".repeat(2_000_000))]
}

async fn begin(backend: &mut Mock, start: &str) -> Exchange {
    let mut exchange = backend.next().await;
    exchange.body().await;
    exchange.write(start).await;
    exchange
}

#[tokio::test]
async fn a_long_response_is_read_to_its_end_after_the_phone_has_gone() {
    for ((start, rest), verdict) in long_responses().into_iter().zip([Replayed, Completed]) {
        let (site, mut backend) = Site::with_mock(PATIENT).await;
        let response = site.open(payment());
        let mut exchange = begin(&mut backend, &start).await;
        next_data(response.await.unwrap().unwrap().body_mut()).await;
        site.phone.close();
        let site = Site { phone: connect(site.edge.local_addr(), site.folder.path()).await.unwrap(), ..site };
        assert_eq!(site.ask(status_query()).await.verdict, Some(Running));
        exchange.write(rest).await;
        assert_eq!((site.ask(payment()).await.verdict, backend.requests()), (Some(verdict), 1));
    }
}

#[tokio::test]
async fn a_phone_that_stops_reading_does_not_hold_up_its_payment() {
    let (site, mut backend) = Site::with_mock(&format!("{PATIENT}\nbody_timeout = '1h'")).await;
    let response = site.open(payment());
    let mut exchange = begin(&mut backend, EVENTS).await;
    let unread = response.await.unwrap().unwrap();
    exchange.write(format!("4000000\r\n{}\r\n0\r\n\r\n", "r".repeat(0x400_0000))).await;
    assert_eq!(site.ask(payment()).await.verdict, Some(Completed));
    assert_eq!(unread.into_body().collect().await.unwrap().to_bytes().len(), 3 + 0x400_0000);
}

#[tokio::test]
async fn with_no_room_to_keep_its_response_a_phone_that_stops_reading_is_left_behind() {
    let mut backend = Mock::start();
    let route = one_route(&[&backend.url], &format!("{PATIENT}\nbody_timeout = '5s'"));
    let site = Site::start(&format!("spool_budget = '1MiB'\n{route}")).await;
    let response = site.open(payment());
    let mut exchange = begin(&mut backend, EVENTS).await;
    let unread = response.await.unwrap().unwrap();
    exchange.write(format!("4000000\r\n{}\r\n0\r\n\r\n", "r".repeat(0x400_0000))).await;
    assert_eq!(site.ask(payment()).await.verdict, Some(Completed));
    assert!(unread.into_body().collect().await.is_err());
}

#[tokio::test]
async fn with_no_room_to_keep_it_a_long_response_still_reaches_a_phone_that_reads() {
    let mut backend = Mock::start();
    let site = Site::start(&format!("spool_budget = '0B'\n{}", one_route(&[&backend.url], ""))).await;
    let text: String = (0..1_000_000).map(|n| format!("{n:08}")).collect();
    let answer = site.send(payment());
    backend.next().await.ok(&text).await;
    assert!(answer.await.unwrap().body == text);
}

#[tokio::test]
async fn a_backend_that_dies_in_a_long_response_leaves_doubt() {
    for (start, _) in long_responses() {
        let (site, mut backend) = Site::with_mock(PATIENT).await;
        let response = site.open(payment());
        let exchange = begin(&mut backend, &start).await;
        let body = response.await.unwrap().unwrap().into_body();
        drop(exchange);
        assert!(body.collect().await.is_err());
        assert_eq!(site.ask(payment()).await.gist(), (502, Some(Unknown)));
    }
}

#[tokio::test]
async fn an_endless_stream_that_nobody_reads_ends_in_doubt() {
    let rules = format!("{PATIENT}\nbody_timeout = '3s'\nstream_timeout = '3s'");
    let (site, mut backend) = Site::with_mock(&rules).await;
    let response = site.open(payment());
    let mut exchange = begin(&mut backend, EVENTS).await;
    drop(response.await.unwrap().unwrap());
    tokio::spawn(async move {
        while exchange.try_write("3\r\n:\n\n\r\n").await {
            sleep(Duration::from_millis(50)).await;
        }
    });
    assert_eq!(site.ask(payment()).await.gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn a_response_that_keeps_to_the_stall_limits_is_no_doubt_however_long_it_takes() {
    let sized = async {
        let (site, mut backend) = Site::with_mock("body_timeout = '5s'").await;
        let answer = site.send(payment());
        let mut exchange = begin(&mut backend, "HTTP/1.1 200 \r\ncontent-length: 24\r\n\r\n").await;
        for _ in 0..24 {
            sleep(Duration::from_millis(250)).await;
            exchange.try_write("r").await;
        }
        assert_eq!(answer.await.unwrap().body, "r".repeat(24));
        assert_eq!(site.ask(payment()).await.verdict, Some(Replayed));
    };
    let quiet = async {
        let (site, mut backend) = Site::with_mock("body_timeout = '3s'").await;
        let answer = site.send(payment());
        let mut exchange =
            begin(&mut backend, &EVENTS.replace("text/event-stream", "application/grpc")).await;
        sleep(Duration::from_secs(4)).await;
        exchange.write("0\r\ngrpc-status: 0\r\n\r\n").await;
        assert_eq!(answer.await.unwrap().trailers.unwrap()["grpc-status"], "0");
    };
    tokio::join!(sized, quiet);
}

#[tokio::test]
async fn a_stalled_ledger_does_not_cost_a_response_that_no_retry_can_get() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    let _lock = site.lock_ledger();
    exchange.ok(&"r".repeat(70_000)).await;
    assert_eq!(first.await.unwrap().body.len(), 70_000);
}

#[tokio::test]
async fn the_last_byte_of_a_large_response_waits_for_the_ledger() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.open(payment());
    let exchange = backend.next().await;
    let lock = site.lock_ledger();
    let locked_at = std::time::Instant::now();
    exchange.ok(&"r".repeat(70_000)).await;
    let (mut body, mut length) = (first.await.unwrap().unwrap().into_body(), 0);
    while length < 69_999 {
        length += next_data(&mut body).await.len();
    }
    assert!(length == 69_999 || locked_at.elapsed() >= Duration::from_secs(5));
    drop(lock);
    assert_eq!(body.bytes(1).await.unwrap().len(), 70_000 - length);
}

#[tokio::test]
async fn a_response_that_only_a_close_ends_is_a_doubt_unless_it_shows_its_own_end() {
    for (kind, body, is_whole) in [
        ("text/plain", "charged cents=1", false),
        ("text/plain", "", false),
        ("application/json", r#"{"cents":1"#, false),
        ("application/json", "12", false),
        ("application/json", r#"{"cents":125}"#, true),
    ] {
        let (site, mut backend) = Site::with_mock(PATIENT).await;
        let first = site.open(payment());
        drop(begin(&mut backend, &format!("HTTP/1.0 201 \r\ncontent-type: {kind}\r\n\r\n{body}")).await);
        let first = first.await.unwrap().unwrap();
        assert_eq!(first.status() == 201 && first.into_body().collect().await.is_ok(), is_whole, "{body}");
        let retry = if is_whole { (201, Some(Replayed)) } else { (502, Some(Unknown)) };
        assert_eq!(site.ask(payment()).await.gist(), retry, "{body}");
    }
}

#[tokio::test]
async fn a_long_json_response_awaits_its_close_in_the_spool_or_else_in_memory() {
    let start = format!("[\"{}", "r".repeat(3_000_000));
    for (budget, end) in [("100MB", "\"]"), ("100MB", "\""), ("1MB", "\"]"), ("0B", "\"]"), ("0B", "\"")] {
        let mut backend = Mock::start();
        let site =
            Site::start(&format!("spool_budget = '{budget}'\n{}", one_route(&[&backend.url], PATIENT))).await;
        let response = site.open(payment());
        let head = "HTTP/1.0 201 \r\ncontent-type: application/json\r\n\r\n";
        let read = async {
            let (mut body, mut length) = (response.await.unwrap().unwrap().into_body(), 0);
            while length < start.len() {
                length += body.frame().await.unwrap().unwrap().into_data().unwrap().len();
            }
            body
        };
        let begun = format!("{head}{start}");
        let (mut exchange, rest) = tokio::join!(begin(&mut backend, &begun), read);
        assert_eq!(spooled_bytes(&site).await > 2_000_000, budget == "100MB");
        exchange.write(end).await;
        drop(exchange);
        assert_eq!(rest.collect().await.is_ok(), end.ends_with(']'), "{budget}");
        site.metric("larkwire_spool_bytes 0").await;
    }
}

#[tokio::test]
async fn a_servers_bare_refusal_is_no_doubt() {
    for (response, retry) in [
        ("400 Bad Request\r\nConnection: close\r\n\r\n", (400, Some(Replayed))),
        ("431 Request Header Fields Too Large\r\nConnection: close\r\n\r\n", (431, Some(Replayed))),
        ("402 \r\ncontent-type: text/plain\r\n\r\n", (502, Some(Unknown))),
        ("402 \r\n\r\ndecli", (502, Some(Unknown))),
        ("201 \r\n\r\n", (502, Some(Unknown))),
        ("500 \r\n\r\n", (502, Some(Unknown))),
    ] {
        let (site, mut backend) = Site::with_mock(PATIENT).await;
        let first = site.open(payment());
        drop(begin(&mut backend, &format!("HTTP/1.1 {response}")).await);
        let first = first.await.unwrap().unwrap();
        assert!(retry.0 == 502 || first.status() == retry.0, "{response}");
        assert_eq!((site.ask(payment()).await.gist(), backend.requests()), (retry, 1), "{response}");
    }
}

#[tokio::test]
async fn a_drain_waits_for_a_payment_that_was_answered_before_it_was_read() {
    let (site, mut backend) = Backend::with_site("").await;
    let _response = site.open(payment().map(|_| vec![b'u'; 200_000].into()));
    let (mut request, mut respond) = backend.next().await;
    respond.send_response(http::Response::new(()), true).unwrap();
    sleep(Duration::from_millis(300)).await;
    site.phone.close();
    let read = async {
        sleep(Duration::from_secs(2)).await;
        let (body, mut read) = (request.body_mut(), 0);
        while let Some(Ok(data)) = soon("the body", body.data()).await {
            body.flow_control().release_capacity(data.len()).unwrap();
            read += data.len();
        }
        read
    };
    let stop = async {
        site.edge.drain().await;
        drop(site.edge);
    };
    assert_eq!(tokio::join!(read, stop).0, 200_000);
}

#[tokio::test]
async fn json_shows_its_own_end_even_if_it_is_compressed_or_too_long_to_store() {
    let json = |length| format!(r#"{{"a":"{}"}}"#, "x".repeat(length)).into_bytes();
    let cut = |data: Vec<u8>| data[..data.len() - 1].to_vec();
    let gzip = |data: Vec<u8>, level| {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::new(level));
        encoder.write_all(&data).unwrap();
        encoder.finish().unwrap()
    };
    for (coding, body, retry) in [
        ("gzip", gzip(json(100), 9), Replayed),
        ("gzip", cut(gzip(json(100), 9)), Unknown),
        ("gzip", gzip(cut(json(100)), 9), Unknown),
        ("gzip", gzip(json(200_000), 0), Completed),
        ("identity", json(200_000), Completed),
        ("identity", cut(json(200_000)), Unknown),
    ] {
        for offer in [coding, "identity"] {
            let (site, mut backend) = Site::with_mock(PATIENT).await;
            let first = site.open(with(payment(), &[("accept-encoding", offer)]));
            let head = format!(
                "HTTP/1.0 201 \r\ncontent-type: application/json\r\ncontent-encoding: {coding}\r\n\r\n"
            );
            let serve = async { begin(&mut backend, &head).await.write(&body).await };
            let read = async { first.await.unwrap().unwrap().into_body().bytes(1 << 20).await };
            let got = tokio::join!(serve, read).1;
            let case = format!("{} bytes of {coding} for {offer}", body.len());
            assert_eq!(got.is_ok_and(|got| got == body), retry != Unknown, "{case}");
            let again = site.open(payment()).await.unwrap().unwrap();
            assert_eq!(Verdict::from_headers(again.headers()), Some(retry), "{case}");
            again.into_body().bytes(1 << 20).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_long_grpc_web_receipt_is_not_kept() {
    const PIECE: usize = 32 << 10;
    const MIB: usize = 1 << 20;
    let (site, mut backend) = Site::with_mock(PATIENT).await;
    let lent = async || {
        let metrics = site.admin("/metrics").await;
        let value = metrics.lines().find_map(|line| line.strip_prefix("larkwire_memory_lent_bytes "));
        value.unwrap().parse::<usize>().unwrap()
    };
    let response = site.open(payment());
    let head = "HTTP/1.1 200 \r\ncontent-type: application/grpc-web\r\ntransfer-encoding: chunked\r\n\r\n";
    let mut exchange = begin(&mut backend, head).await;
    let mut body = response.await.unwrap().unwrap().into_body();
    // The phone reads each piece before the next is sent, so that little else is held.
    let mut pass = async |bytes| {
        for _ in 0..bytes / PIECE {
            exchange.write(format!("{PIECE:x}\r\n{}\r\n", "\0".repeat(PIECE))).await;
            let mut read = 0;
            while read < PIECE {
                read += next_data(&mut body).await.len();
            }
        }
    };
    pass(3 * MIB).await;
    eventually("it holds none of what has passed", async || lent().await < MIB).await;
}
