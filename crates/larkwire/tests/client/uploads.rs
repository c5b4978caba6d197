//! An upload arrives as the app gave it, or the app is told.

use std::future::pending;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use http::{HeaderMap, Request, Response, Version};
use http_body::{Frame, SizeHint};
use http_body_util::{BodyExt, Full, StreamBody};
use larkwire::{Body, Client, ErrorKind, Server, Timeouts};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::Site;
use crate::wires::{PATIENCE, fetch, length_read_slowly, post};

const WIRES: [Version; 3] = [Version::HTTP_3, Version::HTTP_2, Version::HTTP_11];

async fn client_of<F>(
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
    let edge = if wire == Version::HTTP_11 { http1 } else { server.local_addr() };
    (site.over(wire, edge).build().unwrap(), server)
}

/// How much a server that answers at once has read, after the client has closed.
async fn read_after_closing(wire: Version, body: Body) -> usize {
    let (lengths, mut read) = mpsc::unbounded_channel();
    let (client, server) = client_of(wire, move |request| {
        let lengths = lengths.clone();
        tokio::spawn(async move { lengths.send(length_read_slowly(request.into_body()).await) });
        async { Response::default() }
    })
    .await;
    server.set_extra_settings(Vec::new());
    let _response = client.send(post("/", body)).await.unwrap();
    client.close().await;
    timeout(PATIENCE, read.recv()).await.unwrap().unwrap()
}

#[tokio::test]
async fn closing_after_a_success_cuts_no_upload_of_any_type() {
    let full = || Full::new(Bytes::from(vec![b'u'; 1_000_000]));
    for wire in [Version::HTTP_2, Version::HTTP_3] {
        for body in [
            Body::new(full()),
            Body::new(full().boxed()),
            Body::new("u".repeat(1_000_000)),
            Body::new(StreamBody::new(stream::iter([data(1_000_000)]))),
        ] {
            assert_eq!(read_after_closing(wire, body).await, 1_000_000, "{wire:?}");
        }
    }
}

type Part = Result<Frame<Bytes>, &'static str>;

fn data(length: usize) -> Part {
    Ok(Frame::data(vec![b'u'; length].into()))
}

fn sum() -> Part {
    Ok(Frame::trailers(HeaderMap::from_iter([("x-sum".parse().unwrap(), 7.into())])))
}

/// What a server says that it got whole, if the client reports a success.
async fn received(wire: Version, headers: &[(&'static str, &str)], parts: Vec<Part>) -> Option<String> {
    let (client, _server) = client_of(wire, async |request: Request<Body>| {
        let Ok(body) = request.into_body().collect().await else { return std::future::pending().await };
        let trailers = body.trailers().map_or(0, HeaderMap::len);
        Response::new(format!("{} and {trailers}", body.to_bytes().len()).into())
    })
    .await;
    let mut request = post("/", Body::new(StreamBody::new(stream::iter(parts))));
    for (name, value) in headers {
        request.headers_mut().insert(*name, value.parse().unwrap());
    }
    let told = timeout(PATIENCE, fetch(&client, request)).await.unwrap().ok()?;
    Some(String::from_utf8(told.into()).unwrap())
}

#[tokio::test]
async fn a_stream_that_is_longer_than_declared_or_fails_at_its_end_is_no_success() {
    for wire in WIRES {
        let fifty = [("content-length", "50")];
        assert_eq!(received(wire, &fifty, vec![data(20), data(30), data(0)]).await.unwrap(), "50 and 0");
        assert_eq!(received(wire, &fifty, vec![data(100)]).await, None, "{wire:?}");
        assert_eq!(received(wire, &fifty, vec![data(50), data(1)]).await, None, "{wire:?}");
        assert_eq!(received(wire, &fifty, vec![data(50), Err("bad checksum")]).await, None, "{wire:?}");
        assert_eq!(received(wire, &[("content-length", "0")], vec![data(1)]).await, None, "{wire:?}");
    }
}

#[tokio::test]
async fn trailers_arrive_over_http1_or_fail_their_request() {
    let (announced, sized) = (("trailer", "x-other, X-Sum"), ("content-length", "50"));
    let sent = async |headers: &[_]| received(Version::HTTP_11, headers, vec![data(50), sum()]).await;
    assert_eq!(sent(&[announced]).await.unwrap(), "50 and 1");
    assert_eq!(sent(&[announced, sized]).await.unwrap(), "50 and 1");
    assert_eq!(sent(&[]).await, None);
    assert_eq!(sent(&[sized]).await, None);
}

/// Declares one length, and gives so many pieces of 10,000 bytes.
struct File {
    declared: u64,
    pieces: u64,
}

impl http_body::Body for File {
    type Data = Bytes;
    type Error = std::io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<std::io::Result<Frame<Bytes>>>> {
        let Some(left) = self.pieces.checked_sub(1) else { return Poll::Ready(None) };
        self.pieces = left;
        Poll::Ready(Some(Ok(Frame::data(vec![7; 10_000].into()))))
    }

    fn is_end_stream(&self) -> bool {
        self.pieces == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.declared)
    }
}

#[tokio::test]
async fn a_source_that_gives_more_or_less_than_it_declared_never_arrives_whole() {
    for wire in WIRES {
        let (lengths, mut stored) = mpsc::unbounded_channel();
        let (client, _server) = client_of(wire, move |request| {
            let lengths = lengths.clone();
            async move {
                let Ok(body) = request.into_body().bytes(usize::MAX).await else { return pending().await };
                lengths.send(body.len() as u64).unwrap();
                Response::default()
            }
        })
        .await;
        for declared in [0, 10, 60] {
            for pieces in [0, 5, 10, 11, 60, 61] {
                let file = File { declared: declared * 10_000, pieces };
                let sent = client.send(post("/", Body::new(file))).await;
                assert_eq!(sent.is_ok(), pieces == declared, "{wire:?}: {pieces} of {declared}");
                assert_eq!(stored.try_recv().ok(), (pieces == declared).then_some(declared * 10_000));
            }
        }
    }
}

#[tokio::test]
async fn an_upload_that_the_client_gives_up_ends_with_the_reason_on_every_wire() {
    for wire in [Version::HTTP_3, Version::HTTP_2] {
        let (client, _server) = client_of(wire, async |_unread: Request<Body>| pending().await).await;
        let damaged = Body::new(StreamBody::new(stream::iter([data(50), Err("damaged")])));
        let error = client.send(post("/", damaged)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Body, "{wire:?}: {error}");

        let mut unread = post("/", vec![b'u'; 20_000_000]);
        unread.extensions_mut().insert(Timeouts { head: PATIENCE, body_stall: Duration::from_millis(300) });
        let error = client.send(unread).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Timeout, "{wire:?}: {error}");
    }
}
