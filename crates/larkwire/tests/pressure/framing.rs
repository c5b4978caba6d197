//! Messages that are legal, and that a protocol's library would drop, cut or refuse by itself.

use bytes::Bytes;
use http::{HeaderMap, HeaderName, Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use larkwire::payment::Verdict;
use larkwire::{Body, ConnectOptions, Connection, Error};
use tokio::io::AsyncReadExt;

use crate::raw::*;
use crate::support::*;

const PADDED: u8 = 8;
const WINDOW_UPDATE: u8 = 8;

#[tokio::test]
async fn empty_data_frames_end_no_connection_and_their_padding_is_given_back() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let mut client = edge.http2(65_535).await;
    next_of(&mut client, WINDOW_UPDATE).await.unwrap();
    send(&mut client, &frame(HEADERS, END_HEADERS, 1, POST)).await;
    let (request, _answer) = requests.recv().await.unwrap();
    for _ in 0..300 {
        for bytes in [frame(DATA, 0, 1, &[]), frame(DATA, PADDED, 1, &[3, 0, 0, 0])] {
            send(&mut client, &bytes[..2]).await;
            send(&mut client, &bytes[2..]).await;
        }
    }
    let mut given = [0; 2];
    while given != [1200; 2] {
        let update = next_of(&mut client, WINDOW_UPDATE).await.expect("the connection stays open");
        given[update.stream as usize] += u32::from_be_bytes(update.payload.try_into().unwrap());
    }
    send(&mut client, &frame(DATA, PADDED, 1, b"\x02end\0\0")).await;
    send(&mut client, &frame(DATA, PADDED | END_STREAM, 1, &[0])).await;
    assert_eq!(request.into_body().bytes(10).await.unwrap(), "end");
}

/// Ends with trailers that it has not announced. The path is the length of its data.
fn with_trailers() -> Handler {
    handler(async |request: Request<Body>| {
        let length: usize = request.uri().path()[1..].parse().unwrap();
        let mut trailers = HeaderMap::new();
        for (name, value) in [("x-error", "one"), ("x-error", "two"), ("content-length", "7")] {
            trailers.append(name, value.parse().unwrap());
        }
        // The data ends as the last chunk does.
        let data = Bytes::from("x".repeat(length) + "0\r\n\r\n");
        let frames = [Frame::data(data), Frame::trailers(trailers)].map(Ok::<_, Error>);
        let mut response = Response::new(Body::new(StreamBody::new(futures_util::stream::iter(frames))));
        if request.uri().query() == Some("sized") {
            response.headers_mut().insert("content-length", (length + 5).into());
        }
        response
    })
}

#[tokio::test]
async fn an_http1_client_that_asks_for_trailers_gets_them_unannounced() {
    let edge = Edge::start(with_trailers(), |builder| builder);
    let mut client = edge.http1().await;
    let asks = [(0, "", true), (300_000, "", true), (7, "", false), (7, "?sized", true)];
    let head = |(length, query, asks)| {
        let te = if asks { "te: gzip, Trailers\r\n" } else { "" };
        format!("GET /{length}{query} HTTP/1.1\r\nhost: a\r\n{te}\r\n")
    };
    send(&mut client, asks.map(head).concat().as_bytes()).await;
    for (length, _, asks) in asks {
        assert!(read_head(&mut client).await.contains("transfer-encoding: chunked"));
        let trailers = if asks { "x-error: one\r\nx-error: two\r\n" } else { "" };
        let body = format!("{:X}\r\n{}0\r\n\r\n\r\n0\r\n{trailers}\r\n", length + 5, "x".repeat(length));
        let mut read = vec![0; body.len()];
        client.read_exact(&mut read).await.unwrap();
        assert!(read == body.as_bytes(), "{length}: {:?}", String::from_utf8_lossy(&read[length..]));
    }
}

#[tokio::test]
async fn a_head_at_a_proxys_limits_arrives_or_the_client_is_told_why_not() {
    let service = handler(async |_| {
        let mut response = Response::new("whole".into());
        for field in 0..1000 {
            let name = HeaderName::try_from(format!("x-{field:03}")).unwrap();
            response.headers_mut().insert(name, "v".repeat(57).parse().unwrap());
        }
        response
    });
    let edge = Edge::start(service, |builder| builder);
    let mut options = ConnectOptions::new(edge.identity.client());
    let connect =
        async |options| Connection::connect(edge.server.local_addr(), NAME, &options).await.unwrap();
    let response = connect(options.clone()).await.send(get("/")).await.unwrap();
    assert_eq!(response.headers()["x-999"].len(), 57);
    assert_eq!(response.into_body().bytes(10).await.unwrap(), "whole");

    std::sync::Arc::make_mut(&mut options.protocol).headers.section_bytes = 64 * 1024;
    let response = connect(options).await.send(get("/")).await.unwrap();
    assert_eq!(
        (response.status().as_u16(), Verdict::from_headers(response.headers())),
        (502, Some(Verdict::Unknown))
    );
    assert!(response.into_body().bytes(200).await.unwrap().starts_with(b"head_too_large: "));
}

#[tokio::test]
async fn a_request_that_is_shed_over_tcp_is_told_the_reason() {
    let edge = Edge::start(echo(), |builder| builder.memory_budget(MIB));
    let mut client = edge.http1().await;
    send(&mut client, b"GET / HTTP/1.1\r\nhost: a\r\nconnection: close\r\npriority: u=5\r\nx: ").await;
    send(&mut client, format!("{}\r\n\r\n", "x".repeat(20_000)).as_bytes()).await;
    let mut response = String::new();
    client.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("\r\n\r\nedge_busy: "), "{response}");
    assert!(response.contains("larkwire-shedding: ?1"), "{response}");

    let mut client = edge.http2(65_535).await;
    for (stream, method) in [(1, &b"\x02\x04HEAD"[..]), (3, b"\x82")] {
        let block = [method, &GET[1..], &large_fields(6, stream == 1)].concat();
        send(&mut client, &frame(HEADERS, END_HEADERS | END_STREAM, stream, &block)).await;
        let head = next_of(&mut client, HEADERS).await.unwrap();
        assert_eq!(head.flags & END_STREAM != 0, stream == 1);
    }
    assert!(next_of(&mut client, DATA).await.unwrap().payload.starts_with(b"edge_busy: "));
}

#[tokio::test]
async fn a_client_that_offers_only_http_1_0_is_served() {
    let edge = Edge::start(handler(async |_| Response::new("ride".into())), |builder| builder);
    let mut client = edge.try_dial(b"http/1.0").await.unwrap();
    send(&mut client, b"GET / HTTP/1.0\r\nhost: a\r\n\r\n").await;
    let mut response = String::new();
    client.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.0 200") && response.ends_with("ride"), "{response}");
}

/// Has no length, and breaks after its first bytes, unless its path is `/whole`.
fn breaking() -> Handler {
    handler(async |request: Request<Body>| {
        let end = (request.uri().path() != "/whole").then(|| Err(std::io::Error::other("the handler died")));
        let frames = [Ok(Frame::data(Bytes::from("half")))].into_iter().chain(end);
        Response::new(Body::new(StreamBody::new(futures_util::stream::iter(frames))))
    })
}

/// A client takes a close with no response for that of an idle connection, and sends its request again.
#[tokio::test]
async fn a_response_that_breaks_at_once_reaches_an_http1_client_up_to_there() {
    let edge = Edge::start(breaking(), |builder| builder);
    for fields in ["", "te: trailers\r\n", "content-length: 1000000\r\n"] {
        let (mut client, mut response) = (edge.http1().await, Vec::new());
        send(&mut client, format!("POST / HTTP/1.1\r\nhost: a\r\n{fields}\r\n").as_bytes()).await;
        client.read_to_end(&mut response).await.unwrap_err();
        let response = String::from_utf8(response).unwrap();
        assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("half\r\n"), "{response:?}");
    }
}

/// Most clients take a close for the end whether or not TLS announces it, and nginx takes a reset for it too.
#[tokio::test]
async fn a_response_that_only_a_close_would_end_ends_in_a_tls_error_if_it_breaks() {
    let edge = Edge::start(breaking(), |builder| builder);
    for (path, end) in [("/", Err(std::io::ErrorKind::InvalidData)), ("/whole", Ok(()))] {
        let mut client = edge.http1().await;
        send(&mut client, format!("GET {path} HTTP/1.0\r\nhost: a\r\n\r\n").as_bytes()).await;
        let read = client.read_to_end(&mut Vec::new()).await;
        assert_eq!(read.map(drop).map_err(|error| error.kind()), end);
    }
}

/// h2 takes a stream's window to be larger than the client is told.
#[tokio::test]
async fn a_client_that_sends_past_its_window_loses_its_connection() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let mut client = edge.http2(65_535).await;
    send(&mut client, &frame(HEADERS, END_HEADERS, 1, POST)).await;
    let _unread = requests.recv().await.unwrap();
    send(&mut client, &frame(DATA, 0, 1, &[0; 16_384]).repeat(32)).await;
    let flow_control_error = [0, 0, 0, 3];
    assert_eq!(next_of(&mut client, GOAWAY).await.unwrap().payload[4..8], flow_control_error);
}

#[tokio::test]
async fn the_padding_around_data_is_given_back() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let mut client = edge.http2(65_535).await;
    next_of(&mut client, WINDOW_UPDATE).await.unwrap();
    send(&mut client, &frame(HEADERS, END_HEADERS, 1, POST)).await;
    let _unread = requests.recv().await.unwrap();
    send(&mut client, &frame(DATA, PADDED, 1, b"\x02data\0\0")).await;
    for stream in [0, 1] {
        let update = next_of(&mut client, WINDOW_UPDATE).await.unwrap();
        assert_eq!((update.stream, update.payload), (stream, vec![0, 0, 0, 3]));
    }
}
