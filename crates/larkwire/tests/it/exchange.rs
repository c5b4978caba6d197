//! Requests and responses, whole and in pieces.

use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode};
use http_body::Frame;
use http_body_util::BodyExt;
use larkwire::server::{Interim, Peer, Protocol, Rejected};
use larkwire::{Body, ErrorKind, Field, HeaderBytes, HeaderList, Outcome, Sensitivity, Server, Timeouts};
use tokio::time::{Instant, sleep};

use crate::support::*;

#[tokio::test]
async fn an_axum_router_is_served_over_real_udp_by_several_workers() {
    let app = axum::Router::new().route("/", axum::routing::post(async |body: Bytes| body));
    let identity = Identity::new();
    let server = Server::builder(identity.server()).workers(3).bind(ANY_PORT).unwrap().serve(app).unwrap();
    for phone in 0..6_u8 {
        let connection = identity.connect(server.local_addr()).await.unwrap();
        let content = Bytes::from(vec![phone; 100_000 * usize::from(phone)]);
        assert_eq!(fetch(&connection, post(content.clone())).await.unwrap(), content);
    }
    assert_eq!(server.stats().requests, 6);
}

#[tokio::test(start_paused = true)]
async fn a_header_list_keeps_its_order_duplicates_and_never_index_bits_both_ways() {
    let site = Site::new(echo());
    let secret = Field { sensitivity: Sensitivity::NeverIndex, ..Field::new("x-pin", "1234") };
    let list = vec![Field::new("x-b", "1"), Field::new("x-a", &b"\xe9"[..]), secret, Field::new("x-b", "2")];
    let mut request = get("/");
    for field in [&list[1], &list[2], &list[0], &list[3]] {
        let name = http::HeaderName::from_bytes(&field.name).unwrap();
        request.headers_mut().append(name, HeaderValue::from_bytes(&field.value).unwrap());
    }
    request.extensions_mut().insert(HeaderList(list.clone()));
    let response = site.connect().await.send(request).await.unwrap();
    assert_eq!(response.extensions().get::<HeaderList>().unwrap().0[1..5], list);
    assert!(response.headers()["x-pin"].is_sensitive());
    assert!(response.extensions().get::<HeaderBytes>().unwrap().encoded > 0);
}

#[tokio::test(start_paused = true)]
async fn a_service_sees_the_uri_the_peer_and_one_cookie_but_no_connection_headers() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let request = Request::get("https://edge.test?q=1").header("cookie", "a=1").header("cookie", "b=2");
    let request = request.header("connection", "close").header("host", "other.test");
    tokio::spawn(site.connect().await.send(request.body(Body::empty()).unwrap()));
    let (request, _answer) = requests.recv().await.unwrap();
    assert_eq!(request.uri(), "https://other.test/?q=1");
    assert_eq!(request.headers().iter().map(|(_, value)| value).collect::<Vec<_>>(), ["a=1; b=2"]);
    assert_eq!(
        request.extensions().get(),
        Some(&Peer { addr: site.wire.newest_phone(), protocol: Protocol::Http3 })
    );
}

#[tokio::test(start_paused = true)]
async fn bodies_and_trailers_stream_both_ways_at_once() {
    let site = Site::new(echo());
    let (feed, body) = fed_body();
    let mut response = site.connect().await.send(post(body)).await.unwrap().into_body();
    for word in ["ping", "pong"] {
        feed.send(Ok(Frame::data(word.into()))).await.unwrap();
        assert_eq!(response.frame().await.unwrap().unwrap().into_data().unwrap(), word);
    }
    let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), HeaderValue::from(0))]);
    feed.send(Ok(Frame::trailers(trailers.clone()))).await.unwrap();
    assert_eq!(response.frame().await.unwrap().unwrap().into_trailers().unwrap(), trailers);
    assert!(response.frame().await.is_none());
}

#[tokio::test(start_paused = true)]
async fn more_requests_than_the_stream_limit_wait_their_turn() {
    let site = Site::new(echo());
    let connection = site.connect().await;
    let all = (0..1500).map(async |n: u32| {
        assert_eq!(fetch(&connection, post(n.to_string())).await.unwrap(), n.to_string())
    });
    futures_util::future::join_all(all).await;
}

#[tokio::test(start_paused = true)]
async fn a_head_response_keeps_its_length_and_has_no_body() {
    let site = Site::new(handler(async |_| {
        Response::builder().header("te", "trailers").header("content-length", 4).body("body".into()).unwrap()
    }));
    let mut request = get("/");
    *request.method_mut() = Method::HEAD;
    let response = site.connect().await.send(request).await.unwrap();
    assert_eq!(response.headers()["content-length"], "4");
    assert_eq!(response.into_body().bytes(10).await.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn an_interim_response_does_not_pass_for_the_final_one() {
    let site = Site::new(handler(async |request: Request<Body>| {
        let hints = Response::builder().status(103).header("link", "</a.css>").body(()).unwrap();
        request.extensions().get::<Interim>().unwrap().send(hints);
        sleep(Duration::from_secs(1)).await;
        Response::new("done".into())
    }));
    let connection = site.connect().await;
    let response = tokio::spawn(connection.send(get("/")));
    until("the hints to be sent", || site.server.stats().header_bytes.raw > 0).await;
    assert!(!response.is_finished());
    assert_eq!(response.await.unwrap().unwrap().status(), StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn dropping_the_future_drops_the_services_future() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let connection = site.connect().await;
    let response = tokio::spawn(connection.send(get("/")));
    let (_request, mut answer) = requests.recv().await.unwrap();
    let cancelled = Instant::now();
    response.abort();
    answer.closed().await;
    assert!(cancelled.elapsed() < Duration::from_secs(1));
    assert_eq!(connection.open_requests(), 0);
}

#[tokio::test(start_paused = true)]
async fn dropping_a_body_drops_its_source() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let connection = site.connect().await;
    let response = tokio::spawn(connection.send(get("/")));
    let (feed, body) = fed_body();
    requests.recv().await.unwrap().1.send(Response::new(body)).unwrap();
    drop(response.await.unwrap().unwrap());
    tokio::time::timeout(Duration::from_secs(1), feed.closed()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_response_whose_source_fails_is_an_error_and_never_a_short_success() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let response = tokio::spawn(site.connect().await.send(get("/")));
    let (feed, body) = fed_body();
    requests.recv().await.unwrap().1.send(Response::new(body)).unwrap();
    feed.send(Ok(Frame::data("half".into()))).await.unwrap();
    let body = response.await.unwrap().unwrap().into_body();
    feed.send(Err("the backend died".into())).await.unwrap();
    let error = body.bytes(100).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::Reset));
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_source_fails_is_an_error_at_both_ends() {
    let (service, mut requests) = by_hand();
    let site = Site::new(service);
    let (feed, body) = fed_body();
    let connection = site.connect().await;
    let response = tokio::spawn(connection.send(post(body)));
    let (request, _answer) = requests.recv().await.unwrap();
    let not_ours = larkwire::Error::new(Outcome::NotProcessed, ErrorKind::Connect, "its source failed");
    feed.send(Err(not_ours.into())).await.unwrap();
    let error = response.await.unwrap().unwrap_err();
    assert_eq!(error.to_string(), "outcome unknown: its source failed");
    assert!(request.into_body().bytes(100).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_service_may_answer_without_reading_the_upload() {
    let site = Site::new(handler(async |_| Response::new("too large".into())));
    assert_eq!(fetch(&site.connect().await, post(vec![0; 8 << 20])).await.unwrap(), "too large");
}

#[tokio::test(start_paused = true)]
async fn only_a_rejection_is_reported_as_not_processed() {
    let site = Site::new(handler(async |request: Request<Body>| {
        assert_eq!(request.uri().path(), "/reject", "this service panics on purpose");
        Response::builder().status(503).extension(Rejected).body(Body::empty()).unwrap()
    }));
    let connection = site.connect().await;
    assert_eq!(fetch(&connection, get("/panic")).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    let error = fetch(&connection, get("/reject")).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::Rejected));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_cannot_be_sent_is_not_processed() {
    let site = Site::new(echo());
    let connection = site.connect().await;
    let relative = Request::get("/tiles").body(Body::empty()).unwrap();
    let mut huge = get("/");
    huge.headers_mut().insert("x-huge", "x".repeat(100_000).parse().unwrap());
    for (request, kind) in [(relative, ErrorKind::InvalidRequest), (huge, ErrorKind::TooLarge)] {
        let error = connection.send(request).await.unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, kind));
    }
    assert_eq!(site.server.stats().requests, 0);
}

#[tokio::test(start_paused = true)]
async fn a_request_fails_at_its_own_deadline() {
    let (service, _requests) = by_hand();
    let site = Site::new(service);
    let connection = site.connect().await;
    let mut request = get("/");
    request.extensions_mut().insert(Timeouts { head: Duration::from_secs(100), ..Timeouts::default() });
    let sent = Instant::now();
    let error = connection.send(request).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::Timeout));
    assert_eq!(sent.elapsed().as_secs(), 100);
}
