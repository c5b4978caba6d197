//! Responses that wait for their upload or lose their time limit, from servers that are no edge.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{Request, Response, Version};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use larkwire::client::{AfterUpload, UntimedBody};
use larkwire::{Body, Client, Server, Timeouts, payment};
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

#[tokio::test]
async fn an_open_response_is_handed_over_only_after_its_upload() {
    // More than any window or socket holds.
    const LENGTH: usize = 40_000_000;
    for wire in WIRES {
        let (go_on, (uploads, mut unread)) = (Arc::new(Notify::new()), mpsc::unbounded_channel());
        let notified = go_on.clone();
        let (client, _server) = serve(wire, move |request: Request<Body>| {
            uploads.send(request.into_body()).unwrap();
            std::future::ready(Response::new(paused(notified.clone())))
        })
        .await;
        let request = Request::post("https://api.test/").extension(AfterUpload);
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

#[tokio::test]
async fn a_redirect_that_echoes_the_headers_and_leaves_the_upload_unread_comes_at_once() {
    let (uploads, _unread) = mpsc::unbounded_channel();
    let (client, _server) = serve(Version::HTTP_3, move |request: Request<Body>| {
        let (head, body) = request.into_parts();
        uploads.send(body).unwrap();
        let mut response = Response::builder().status(307).body(paused(Arc::default())).unwrap();
        if head.uri.path() == "/echo" {
            response.headers_mut().insert("larkwire-upload", head.headers["larkwire-upload"].clone());
        }
        std::future::ready(response)
    })
    .await;
    for path in ["echo", "plain"] {
        let request = Request::post(format!("https://api.test/{path}")).extension(AfterUpload);
        let response = timeout(PATIENCE, client.send(request.body(vec![0; 40_000_000]).unwrap())).await;
        assert_eq!(response.unwrap().unwrap().status(), 307);
    }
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
async fn an_upload_with_a_key_is_waited_for_at_a_server_with_no_ledger() {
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
        let request = Request::post("https://api.test/").extension(AfterUpload);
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
