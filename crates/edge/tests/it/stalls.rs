//! A phone keeps its rides and payments while large transfers stall. Nothing is cut off here, so a ride
//! that waited for those would wait for good.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream;
use http::{Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use larkwire::{Body, Timeouts};
use tokio::net::TcpSocket;

use crate::support::{Answer, Mock, Site, eventually, one_route, request, soon};

const PIECE: Bytes = Bytes::from_static(&[b'm'; 16 * 1024]);
const PIECES: usize = 32;
/// More requests than a connection has streams, so that some wait for one throughout.
const STALLED: usize = 1200;
/// Too long to count as small by its size alone.
const RECEIPT_BYTES: usize = 3000;
/// More than is kept for it in either direction.
const ORDER_BYTES: usize = 40_000;
/// Requests this far apart do not look like a burst.
const APART: Duration = Duration::from_millis(20);
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
struct Stall {
    scheme: &'static str,
    /// The headers of the requests that stall.
    headers: &'static [(&'static str, &'static str)],
    /// `sized`, or `chunked` for responses of unknown length.
    folder: &'static str,
}

const MARKED: Stall = Stall { scheme: "http", headers: &[("priority", "u=5")], folder: "sized" };

#[tokio::test]
async fn rides_pass_more_stalled_responses_than_the_phone_has_streams() {
    rides_pass(MARKED).await;
}

#[tokio::test]
async fn rides_pass_stalled_responses_that_were_asked_for_singly_and_with_no_priority() {
    rides_pass(Stall { headers: &[], ..MARKED }).await;
}

#[tokio::test]
async fn rides_pass_stalled_responses_of_unknown_length() {
    rides_pass(Stall { headers: &[], folder: "chunked", ..MARKED }).await;
}

#[tokio::test]
async fn rides_pass_stalled_responses_of_unknown_length_and_default_urgency() {
    rides_pass(Stall { headers: &[("priority", "u=3")], folder: "chunked", ..MARKED }).await;
}

#[tokio::test]
async fn rides_pass_stalled_responses_that_an_http2_backend_has_sent_ahead() {
    rides_pass(Stall { scheme: "h2c", ..MARKED }).await;
}

/// No two of these look alike, so nothing tells one from an unmarked ride.
#[tokio::test]
async fn marked_rides_and_payments_pass_stalled_responses_whatever_their_paths() {
    let (url, asked) = backend("http").await;
    let site = Site::start(&one_route(&[&url], "head_timeout = '1h'\nbody_timeout = '1h'")).await;
    let open = |n: usize| {
        let name: String = n.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect();
        site.open(patient(request("GET", &format!("/maps/sized/{name}"), &[], ())))
    };
    let _stalled: Vec<_> = (0..STALLED).map(open).collect();
    eventually("most streams to be taken", async || asked.load(SeqCst) > 900).await;
    for round in 0..100 {
        let key = format!("key-{round:032}");
        let answers = [
            site.send(request("GET", "/rides/7", &[("priority", "u=1")], ())),
            site.send(request("POST", "/pay", &[("idempotency-key", &key)], "10 EUR")),
        ];
        let lengths = soon("a ride", join_all(answers)).await.into_iter().map(|it| it.unwrap().body.len());
        assert_eq!(lengths.collect::<Vec<_>>(), [400, RECEIPT_BYTES]);
    }
}

/// The phone has limits too, which a busy machine would reach.
fn patient(mut request: Request<Body>) -> Request<Body> {
    request.extensions_mut().insert(Timeouts { head: HOUR, body_stall: HOUR });
    request
}

async fn rides_pass(stall: Stall) {
    let (url, asked) = backend(stall.scheme).await;
    let site = Site::start(&one_route(&[&url], "head_timeout = '1h'\nbody_timeout = '1h'")).await;
    let mut stalled = Vec::new();
    for n in 0..STALLED {
        let map = request("GET", &format!("/api/v1/maps/{}/{n}", stall.folder), stall.headers, ());
        stalled.push(site.open(patient(map)));
        if stall.headers.is_empty() && n < 150 {
            tokio::time::sleep(APART).await;
        }
    }
    eventually("a full window", async || site.phone.stats().quic.received_bytes > 4_000_000).await;

    // More rides than the streams and the credit that are kept for them, so that both must come back.
    let rounds = async {
        for round in 0..100 {
            let key = format!("key-{round:032}");
            let other_key = format!("{key}-2");
            let large = [("idempotency-key", &*other_key), ("priority", "u=0")];
            let answers = [
                site.send(request("GET", "/api/v1/rides/7", &[("priority", "u=1")], ())),
                site.send(request("GET", "/api/v1/rides/7", &[], ())),
                site.send(request("POST", "/api/v1/pay", &[("idempotency-key", &key)], "10 EUR")),
                site.send(request("POST", "/api/v1/order", &large, vec![b'o'; ORDER_BYTES])),
            ];
            let lengths = join_all(answers).await.into_iter().map(|answer| answer.unwrap().body.len());
            assert_eq!(lengths.collect::<Vec<_>>(), [400, 400, RECEIPT_BYTES, ORDER_BYTES]);
            tokio::time::sleep(APART).await;
        }
    };
    soon("every ride", rounds).await;
    // An outage bunches rides, so that they look like a burst.
    let bunched = join_all((0..24).map(|_| site.send(request("PUT", "/api/v1/rides/7", &[], "here"))));
    assert!(soon("bunched rides", bunched).await.into_iter().all(|ride| ride.unwrap().body.len() == 400));
    assert!((200..STALLED).contains(&asked.load(SeqCst)), "{asked:?} responses were stalled");

    // Nothing was turned away or cut off to make room.
    assert!(site.admin("/metrics").await.contains("larkwire_shed_bulk_total 0"));
    let begun = stalled
        .into_iter()
        .take(8)
        .map(|response| async { Answer::read(response.await.unwrap().unwrap()).await.body.len() });
    assert_eq!(soon("the first responses", join_all(begun)).await, [PIECES * PIECE.len(); 8]);
}

/// Serves rides, payments and maps, and counts the last.
async fn backend(scheme: &'static str) -> (String, Arc<AtomicUsize>) {
    // The default queue is shorter than the burst. The kernel then falls back on SYN cookies, and resets a
    // connection whose first segment it has dropped.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(2 * STALLED as u32).unwrap();
    let (url, asked) =
        (format!("{scheme}://{}", listener.local_addr().unwrap()), Arc::<AtomicUsize>::default());
    let count = asked.clone();
    let service = service_fn(move |request: Request<Incoming>| {
        let path = request.uri().path();
        count.fetch_add(path.contains("/maps/").into(), SeqCst);
        let body = if path.contains("/chunked/") {
            Body::new(StreamBody::new(stream::iter(
                [PIECE; PIECES].map(|it| Ok::<_, Infallible>(Frame::data(it))),
            )))
        } else if path.contains("/sized/") {
            PIECE.repeat(PIECES).into()
        } else if path.ends_with("/order") {
            vec![b'o'; ORDER_BYTES].into()
        } else {
            vec![b'r'; if path.ends_with("/pay") { RECEIPT_BYTES } else { 400 }].into()
        };
        async { request.into_body().collect().await.map(|_| Response::new(body)) }
    });
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            tcp.set_nodelay(true).unwrap();
            let (io, service) = (TokioIo::new(tcp), service.clone());
            match scheme {
                "h2c" => {
                    tokio::spawn(http2::Builder::new(TokioExecutor::new()).serve_connection(io, service))
                }
                _ => tokio::spawn(http1::Builder::new().serve_connection(io, service)),
            };
        }
    });
    (url, asked)
}

#[tokio::test]
async fn rides_pass_uploads_that_their_backend_does_not_read() {
    let (uploads, mut rides) = (Mock::start(), Mock::start());
    rides.always("ride");
    let more =
        format!("[pool.rides]\nbackends = ['{}']\n[[route]]\npath = '/ride'\npool = 'rides'", rides.url);
    let rules = one_route(&[&uploads.url], "pool = 'main'\nhead_timeout = '1h'\nbody_timeout = '1h'");
    let site = Site::start(&format!("{rules}{more}")).await;
    let stalled: Vec<_> =
        (0..3).map(|_| site.open(request("PUT", "/photo", &[], vec![b'u'; 32 << 20]))).collect();
    let mut sent = 0;
    eventually("the uploads stalling", async || {
        tokio::time::sleep(Duration::from_millis(300)).await;
        uploads.requests() >= 2
            && std::mem::replace(&mut sent, site.phone.stats().quic.sent_bytes) + 1000 > sent
    })
    .await;

    // Together they are many times the credit that is kept for them.
    for _ in 0..200 {
        let ride = site.send(request("PUT", "/ride", &[("priority", "u=1")], vec![b'r'; 1000]));
        assert_eq!(soon("a ride", ride).await.unwrap().body, "ride");
    }
    assert!(!stalled.iter().any(tokio::task::JoinHandle::is_finished));
}
