//! When a write's success is handed over, and responses that lose their time limit, from servers that are no edge.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use http::{Request, Response, Version};
use http_body::Frame;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use larkwire::client::{Streaming, UntimedBody};
use larkwire::{Body, Client, ErrorKind, Outcome, Server, Timeouts, payment};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use crate::Site;
use crate::wires::PATIENCE;

const WIRES: [Version; 3] = [Version::HTTP_3, Version::HTTP_2, Version::HTTP_11];

async fn serve<F>(
    wire: Version,
    handler: impl Fn(Request<Body>) -> F + Clone + Send + Sync + 'static,
) -> (Client, Server)
where
    F: Future<Output = Response<Body>> + Send + 'static,
{
    let site = Site::new();
    let server = site.serve_with(handler.clone());
    let http1 =
        site.serve_http1_on(TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor(&[]), handler);
    let address = if wire == Version::HTTP_11 { http1 } else { server.local_addr() };
    (site.over(wire, address).build().unwrap(), server)
}

/// "first", and then "last" once `go_on` is notified.
fn paused(go_on: Arc<Notify>) -> Body {
    let last = stream::once(async move {
        go_on.notified().await;
        "last"
    });
    let parts = stream::iter(["first"]).chain(last);
    Body::new(StreamBody::new(parts.map(|part| Ok::<_, Infallible>(Frame::data(Bytes::from(part))))))
}

fn events(body: Body) -> Response<Body> {
    Response::builder().header("content-type", "text/event-stream").body(body).unwrap()
}

fn endless(piece: Bytes, pause: Duration) -> Body {
    let frames = stream::repeat(piece).then(move |piece| async move {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        Ok::<_, Infallible>(Frame::data(piece))
    });
    Body::new(StreamBody::new(frames))
}

#[tokio::test]
async fn a_success_is_handed_over_only_at_its_end_and_as_it_was_written() {
    for wire in WIRES {
        let go_on = Arc::new(Notify::new());
        let notified = go_on.clone();
        let (client, _server) = serve(wire, move |_| {
            std::future::ready(Response::builder().status(202).body(paused(notified.clone())).unwrap())
        })
        .await;
        let mut response = Box::pin(client.send(Request::post("https://api.test/").body("10").unwrap()));
        assert!(timeout(Duration::from_millis(500), &mut response).await.is_err(), "{wire:?}");
        go_on.notify_one();
        let response = response.await.unwrap();
        assert_eq!(response.status(), 202);
        assert_eq!(response.into_body().bytes(9).await.unwrap(), "firstlast");
    }
}

#[tokio::test]
async fn a_head_is_handed_over_at_once_if_the_upload_is_over_or_either_end_declares_a_stream() {
    let plain = || Request::post("https://api.test/");
    for wire in WIRES {
        for (request, field) in [
            (plain(), ("larkwire-upload", "over")),
            (plain(), ("larkwire-stream", "?1")),
            (plain(), ("content-type", "text/event-stream")),
            (plain().extension(Streaming), ("x-note", "")),
            (plain().header("content-type", "application/grpc"), ("x-note", "")),
        ] {
            let (client, _server) = serve(wire, move |_| {
                let response = Response::builder().header(field.0, field.1);
                std::future::ready(response.body(paused(Arc::default())).unwrap())
            })
            .await;
            let response = timeout(PATIENCE, client.send(request.body("10").unwrap())).await;
            assert!(!response.unwrap().unwrap().headers().contains_key("larkwire-upload"));
        }
    }
}

#[tokio::test]
async fn a_success_that_breaks_or_is_too_long_ends_as_unknown() {
    for wire in WIRES {
        let (client, _server) = serve(wire, async |request: Request<Body>| {
            let broken =
                stream::iter([Ok(Frame::data(Bytes::from("first"))), Err("broken")]).then(async |it| {
                    sleep(Duration::from_millis(100)).await;
                    it
                });
            Response::new(match request.uri().path() {
                "/broken" => Body::new(StreamBody::new(broken)),
                _ => endless(vec![0; 1 << 20].into(), Duration::ZERO),
            })
        })
        .await;
        let send = |path| client.send(Request::post(format!("https://api.test/{path}")).body("10").unwrap());
        assert_eq!(send("broken").await.unwrap_err().outcome(), Outcome::OutcomeUnknown, "{wire:?}");
        let error = send("long").await.unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::TooLarge));
    }
}

#[tokio::test]
async fn neither_an_unread_upload_nor_an_endless_success_outlasts_the_deadline() {
    let over = async |wire, length| {
        let (uploads, _unread) = mpsc::unbounded_channel();
        let (client, _server) = serve(wire, move |request: Request<Body>| {
            uploads.send(request.into_body()).unwrap();
            let ticks = endless("tick".into(), Duration::from_millis(20));
            std::future::ready(Response::new(if length == 10 { ticks } else { Body::empty() }))
        })
        .await;
        let timeouts = Timeouts { head: Duration::from_secs(3), body_stall: Duration::from_secs(3600) };
        let request = Request::post("https://api.test/").extension(timeouts).body(vec![0; length]).unwrap();
        let error = timeout(PATIENCE, client.send(request)).await.unwrap().unwrap_err();
        assert_eq!(
            (error.outcome(), error.kind()),
            (Outcome::OutcomeUnknown, ErrorKind::Timeout),
            "{wire:?}"
        );
    };
    join_all(WIRES.into_iter().flat_map(|wire| [over(wire, 10), over(wire, 40_000_000)])).await;
}

#[tokio::test]
async fn an_answered_upload_that_moves_outlasts_the_deadline() {
    let over = async |wire| {
        let (client, _server) = serve(wire, async |request: Request<Body>| {
            let length = async { request.into_body().bytes(usize::MAX).await.map(|it| it.len().to_string()) };
            let length = stream::once(length).map(|text| text.map(|it| Frame::data(Bytes::from(it))));
            Response::new(Body::new(StreamBody::new(length)))
        })
        .await;
        let pieces = BodyStream::new(endless(vec![0; 5000].into(), Duration::from_millis(100))).take(50);
        let timeouts = Timeouts { head: Duration::from_secs(3), body_stall: Duration::from_secs(3) };
        let request =
            Request::post("https://api.test/").extension(timeouts).body(Body::new(StreamBody::new(pieces)));
        let response = client.send(request.unwrap()).await.unwrap();
        assert_eq!(response.into_body().bytes(9).await.unwrap(), "250000", "{wire:?}");
    };
    join_all(WIRES.map(over)).await;
}

#[tokio::test]
async fn an_event_stream_is_handed_over_only_after_its_upload() {
    // More than any window or socket holds.
    const LENGTH: usize = 40_000_000;
    for wire in WIRES {
        let (go_on, (uploads, mut unread)) = (Arc::new(Notify::new()), mpsc::unbounded_channel());
        let notified = go_on.clone();
        let (client, _server) = serve(wire, move |request: Request<Body>| {
            uploads.send(request.into_body()).unwrap();
            std::future::ready(events(paused(notified.clone())))
        })
        .await;
        let request = Request::post("https://api.test/");
        let response = tokio::spawn(async move { client.send(request.body(vec![0; LENGTH]).unwrap()).await });
        let upload = unread.recv().await.unwrap();
        sleep(Duration::from_millis(300)).await;
        assert!(!response.is_finished(), "{wire:?}");
        assert_eq!(upload.bytes(LENGTH).await.unwrap().len(), LENGTH);
        let response = timeout(PATIENCE, response).await.unwrap().unwrap().unwrap();
        go_on.notify_one();
        assert_eq!(response.into_body().bytes(9).await.unwrap(), "firstlast");
    }
}

/// Reads a body to its clean end, and no further. If a client closes just after the last byte of a stated length, and has
/// been answered, hyper's server can follow that byte with an error.
async fn length_of(mut body: Body) -> usize {
    let mut length = 0;
    while !http_body::Body::is_end_stream(&body)
        && let Some(frame) = body.frame().await
    {
        length += frame.unwrap().into_data().unwrap().len();
    }
    length
}

#[tokio::test]
async fn a_streams_response_ends_only_after_its_upload() {
    const LENGTH: usize = 40_000_000;
    let over = async |wire, is_in_memory, answer: &'static str| {
        let (uploads, mut unread) = mpsc::unbounded_channel();
        let (client, _server) = serve(wire, move |request: Request<Body>| {
            uploads.send(request.into_body()).unwrap();
            std::future::ready(Response::new(answer.into()))
        })
        .await;
        let pieces = BodyStream::new(endless(vec![0; LENGTH / 1000].into(), Duration::ZERO)).take(1000);
        let body = if is_in_memory { vec![0; LENGTH].into() } else { Body::new(StreamBody::new(pieces)) };
        let request = Request::post("https://api.test/").extension(Streaming).body(body).unwrap();
        let response = timeout(PATIENCE, client.send(request)).await.unwrap().unwrap();
        let mut read = Box::pin(response.into_body().bytes(9));
        assert!(timeout(Duration::from_millis(500), &mut read).await.is_err(), "{wire:?}");
        let leave = async {
            assert_eq!(read.await.unwrap(), answer);
            client.close().await;
        };
        let (upload, ()) = tokio::join!(length_of(unread.recv().await.unwrap()), leave);
        assert_eq!(upload, LENGTH, "{wire:?}");
    };
    join_all(WIRES.into_iter().flat_map(|wire| [over(wire, true, "accepted"), over(wire, false, "")])).await;
}

#[tokio::test]
async fn a_streams_response_fails_if_its_upload_is_never_read() {
    let over = async |wire| {
        let (uploads, _unread) = mpsc::unbounded_channel();
        let (client, _server) = serve(wire, move |request: Request<Body>| {
            uploads.send(request.into_body()).unwrap();
            std::future::ready(Response::new("accepted".into()))
        })
        .await;
        let timeouts = Timeouts { head: Duration::from_secs(3), body_stall: Duration::from_secs(3600) };
        let request = Request::post("https://api.test/").extension(Streaming).extension(timeouts);
        let read = async {
            client.send(request.body(vec![0; 40_000_000]).unwrap()).await?.into_body().bytes(9).await
        };
        let error = timeout(PATIENCE, read).await.unwrap().unwrap_err();
        assert_eq!(error.outcome(), Outcome::OutcomeUnknown, "{wire:?}");
    };
    join_all(WIRES.map(over)).await;
}

#[tokio::test]
async fn a_redirect_that_leaves_the_upload_unread_comes_at_once() {
    let (uploads, _unread) = mpsc::unbounded_channel();
    let (client, _server) = serve(Version::HTTP_3, move |request: Request<Body>| {
        uploads.send(request.into_body()).unwrap();
        std::future::ready(Response::builder().status(307).body(paused(Arc::default())).unwrap())
    })
    .await;
    let request = Request::post("https://api.test/").body(vec![0; 40_000_000]).unwrap();
    assert_eq!(timeout(PATIENCE, client.send(request)).await.unwrap().unwrap().status(), 307);
}

#[tokio::test]
async fn an_untimed_body_outlasts_its_stall_limit() {
    for wire in WIRES {
        let go_on = Arc::new(Notify::new());
        let notified = go_on.clone();
        let (client, _server) =
            serve(wire, move |_| std::future::ready(Response::new(paused(notified.clone())))).await;
        let timeouts = Timeouts { head: PATIENCE, body_stall: Duration::from_millis(100) };
        let request = Request::get("https://api.test/").extension(UntimedBody).extension(timeouts);
        let body = client.send(request.body(()).unwrap()).await.unwrap().into_body();
        let later = async {
            sleep(Duration::from_millis(400)).await;
            go_on.notify_one();
        };
        assert_eq!(tokio::join!(body.collect(), later).0.unwrap().to_bytes(), "firstlast", "{wire:?}");
    }
}

#[tokio::test]
async fn even_a_streams_upload_with_a_key_is_waited_for_at_a_server_with_no_ledger() {
    const LENGTH: usize = 40_000_000;
    for wire in [Version::HTTP_3, Version::HTTP_2] {
        let (site, (uploads, mut unread)) = (Site::new(), mpsc::unbounded_channel());
        let service = tower::service_fn(move |request: Request<Body>| {
            if request.headers().contains_key(payment::QUERY) {
                return std::future::ready(Response::builder().status(405).body(Body::empty()));
            }
            uploads.send(request.into_body()).unwrap();
            std::future::ready(Response::builder().status(202).body(paused(Arc::default())))
        });
        let server = Server::builder(site.tls()).workers(1).tcp(true).bind(([127, 0, 0, 1], 0).into());
        let server = server.unwrap().serve(service).unwrap();
        let client = site.over(wire, server.local_addr()).build().unwrap();
        let request = Request::post("https://api.test/").extension(Streaming);
        let request = request.header(payment::KEY, "the-upload-of-one-photo").body(vec![0; LENGTH]).unwrap();
        let sender = client.clone();
        let response = tokio::spawn(async move { sender.send(request).await });
        let upload = unread.recv().await.unwrap();
        sleep(Duration::from_millis(500)).await;
        assert!(!response.is_finished(), "{wire:?}");
        assert_eq!(upload.bytes(LENGTH).await.unwrap().len(), LENGTH, "{wire:?}");
        assert_eq!(response.await.unwrap().unwrap().status(), 202);
    }
}
