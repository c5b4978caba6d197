//! A third party gets a head for each of its writes, in every protocol and however the write ends.

use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{Request, Response};
use http_body::Frame;
use http_body_util::StreamBody;
use hyper_util::rt::TokioIo;
use larkwire::payment::Verdict;
use larkwire::server::Allowance;
use larkwire::{Body, BoxError, ConnectOptions, Connection};
use larkwire_h3::qpack::hpack::{Decoder, put_literal};
use tokio::sync::mpsc;

use crate::raw::{
    self, DATA, END_HEADERS, END_STREAM, Edge, GET, GOAWAY, HEADERS, MIB, PING, POST, RST_STREAM, frame,
    next_frame, send,
};
use crate::support::{ANY_PORT, Handler, NAME, by_hand, handler, until};

const PROTOCOLS: [&str; 3] = ["h3", "h2", "http/1.1"];

/// Fails as the path says, and reports each call first.
fn failing() -> (Handler, mpsc::UnboundedReceiver<()>) {
    let (call, calls) = mpsc::unbounded_channel();
    let service = handler(move |request: Request<Body>| {
        call.send(()).unwrap();
        let path = request.uri().path().to_owned();
        assert!(path != "/panics-at-once", "a panic on purpose");
        async move {
            match &*path {
                "/panics" => panic!("a panic on purpose"),
                "/waits" => pending().await,
                "/hoards" => {
                    let _hoard = request.extensions().get::<Allowance>().unwrap().count(100 * MIB);
                    pending().await
                }
                _ => {}
            }
            let failure = stream::once(async move {
                match &*path {
                    "/body-panics" => panic!("a panic on purpose"),
                    "/body-waits" => pending().await,
                    _ => Err::<Frame<Bytes>, BoxError>("a failure on purpose".into()),
                }
            });
            let start = stream::iter([Ok(Frame::data(Bytes::from("{")))]);
            Response::new(Body::new(StreamBody::new(start.chain(failure))))
        }
    });
    (service, calls)
}

/// Sends a POST as a client that is not Larkwire. Gives its status and verdict, and whether its body was whole.
async fn post(edge: &Edge, protocol: &str, path: &str) -> (u16, Option<Verdict>, bool) {
    let request = Request::post(format!("https://{NAME}{path}")).header("host", NAME);
    let (response, _connection) = match protocol {
        "h3" => {
            let mut options = ConnectOptions::new(edge.identity.client());
            let mut config = larkwire_h3::Config::client().standard();
            config.quic.anonymous = true;
            options.protocol = config.into();
            let connection = Connection::connect(edge.server.local_addr(), NAME, &options).await.unwrap();
            let response = connection.send(request.body(Body::empty()).unwrap()).await;
            (response.map_err(BoxError::from), Some(connection))
        }
        "h2" => {
            let io = TokioIo::new(edge.try_dial(b"h2").await.unwrap());
            let executor = hyper_util::rt::TokioExecutor::new();
            let (mut sender, connection) = hyper::client::conn::http2::handshake(executor, io).await.unwrap();
            tokio::spawn(connection);
            let response = sender.send_request(request.body(Body::empty()).unwrap()).await;
            (response.map(|it| it.map(Body::new)).map_err(BoxError::from), None)
        }
        _ => {
            let io = TokioIo::new(edge.http1().await);
            let (mut sender, connection) = hyper::client::conn::http1::handshake(io).await.unwrap();
            tokio::spawn(connection);
            let response = sender.send_request(request.body(Body::empty()).unwrap()).await;
            (response.map(|it| it.map(Body::new)).map_err(BoxError::from), None)
        }
    };
    let (head, body) = response.unwrap_or_else(|error| panic!("{protocol} {path}: {error}")).into_parts();
    (head.status.as_u16(), Verdict::from_headers(&head.headers), body.bytes(MIB).await.is_ok())
}

const CUT_OFF: (u16, Option<Verdict>, bool) = (502, Some(Verdict::Unknown), true);
const BROKEN: (u16, Option<Verdict>, bool) = (200, None, false);

#[tokio::test]
async fn a_write_whose_service_fails_gets_its_head_or_502() {
    let (service, _calls) = failing();
    let edge = Edge::start(service, |builder| builder);
    for protocol in PROTOCOLS {
        for (path, expected) in [
            ("/panics-at-once", CUT_OFF),
            ("/panics", CUT_OFF),
            ("/body-fails", BROKEN),
            ("/body-panics", BROKEN),
        ] {
            assert_eq!(post(&edge, protocol, path).await, expected, "{protocol} {path}");
        }
    }
}

#[tokio::test]
async fn so_does_one_that_outlasts_a_drain() {
    for protocol in PROTOCOLS {
        for (path, expected) in [("/waits", CUT_OFF), ("/body-waits", BROKEN)] {
            let (service, mut calls) = failing();
            let edge = Edge::start(service, |builder| builder);
            let drain = async {
                calls.recv().await;
                edge.server.drain(Duration::ZERO).await;
            };
            let (answer, ()) = tokio::join!(post(&edge, protocol, path), drain);
            assert_eq!(answer, expected, "{protocol} {path}");
        }
    }
}

#[tokio::test]
async fn so_does_one_whose_connection_is_closed_for_its_memory() {
    for protocol in PROTOCOLS {
        let (service, _calls) = failing();
        let edge = Edge::start(service, |builder| builder.memory_budget(16 * MIB));
        // A worker looks at its budget when something arrives.
        let traffic = async {
            let socket = std::net::UdpSocket::bind(ANY_PORT).unwrap();
            until("an eviction", || {
                socket.send_to(b"?", edge.server.local_addr()).unwrap();
                edge.server.stats().evicted_connections > 0
            })
            .await;
        };
        assert_eq!(tokio::join!(post(&edge, protocol, "/hoards"), traffic).0, CUT_OFF, "{protocol}");
        until("the memory to be free", || edge.server.stats().memory_reserved < 4 * MIB as u64).await;
        assert_eq!(edge.server.stats().evicted_connections, 1);
    }
}

/// Has a write open on stream 1 while `damage` comes. Gives the frames that follow, up to the write's head.
async fn beside_a_write(damage: &[u8], is_fatal: bool) -> Vec<raw::Frame> {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let mut client = edge.http2(65_535).await;
    send(&mut client, &frame(HEADERS, END_HEADERS | END_STREAM, 1, POST)).await;
    let (_write, answer) = requests.recv().await.unwrap();
    let mut answer = Some(answer);
    send(&mut client, damage).await;
    let mut frames = Vec::new();
    loop {
        let frame = next_frame(&mut client).await.expect("the write gets a head");
        if frame.stream == 3 && !is_fatal {
            answer.take().map(|answer| answer.send(Response::new(Body::empty())));
        }
        let is_last = (frame.kind, frame.stream) == (HEADERS, 1);
        frames.push(frame);
        if is_last {
            return frames;
        }
    }
}

/// The frames of a request on stream 3.
fn second_request(fields: &[(&[u8], &[u8])]) -> Vec<u8> {
    let mut block = Vec::new();
    fields.iter().for_each(|(name, value)| put_literal(&mut block, name, value, false));
    let last = (block.len() - 1) / 16_384;
    let piece = |(number, piece)| {
        let (kind, flags) = if number == 0 { (HEADERS, END_STREAM) } else { (CONTINUATION, 0) };
        frame(kind, if number == last { flags | END_HEADERS } else { flags }, 3, piece)
    };
    block.chunks(16_384).enumerate().flat_map(piece).collect()
}

fn status(head: &raw::Frame) -> String {
    let mut values = Vec::new();
    Decoder::default().decode(&head.payload, |_, value, _| values.push(value.to_vec())).ok();
    String::from_utf8(values.remove(0)).unwrap()
}

const CONTINUATION: u8 = 9;
const GOOD_FIELDS: [(&[u8], &[u8]); 6] = [
    (b":method", b"GET"),
    (b":scheme", b"https"),
    (b":authority", b"a"),
    (b":path", b"/"),
    (b"x-note", b"text"),
    (b"x-long", &[b'x'; 20_000]),
];

#[tokio::test]
async fn a_bad_field_fails_only_its_own_http2_stream() {
    let long = vec![b'/'; 2 * MIB];
    let bad: [(usize, &[u8], &[u8]); 12] = [
        (0, b":method", b"G T"),
        (2, b":authority", b"\xff"),
        (3, b":path", b"/\xe9#"),
        (3, b":path", &long),
        (4, b":path", b"/"),
        (4, b":other", b""),
        (4, b"x-note", b"\x1b"),
        (4, b"x-note", b"\x7f"),
        (4, b"X-Note", b""),
        (4, b"", b""),
        (4, b"connection", b"close"),
        (4, b"te", b"gzip"),
    ];
    for (place, name, value) in bad {
        let mut fields = GOOD_FIELDS;
        fields[place] = (name, value);
        let frames = beside_a_write(&second_request(&fields), false).await;
        assert_eq!(status(frames.last().unwrap()), "200", "{}", name.escape_ascii());
        let refusal = frames.iter().find(|frame| frame.stream == 3).unwrap();
        match value.len() > MIB {
            true => assert_eq!(status(refusal), "431"),
            false => assert_eq!(refusal.kind, RST_STREAM),
        }
    }
}

#[tokio::test]
async fn an_error_of_an_http2_connection_first_answers_its_open_writes() {
    let endless = [frame(HEADERS, 0, 3, GET), frame(CONTINUATION, 0, 3, &[]).repeat(40_000)].concat();
    for damage in
        [frame(HEADERS, END_HEADERS, 3, b"\x80"), frame(DATA, 0, 0, b"x"), frame(PING, 0, 0, b""), endless]
    {
        let frames = beside_a_write(&damage, true).await;
        assert_eq!(status(frames.last().unwrap()), "502");
        let goaway = frames.iter().find(|frame| frame.kind == GOAWAY).unwrap();
        assert_eq!(goaway.payload[..4], [0, 0, 0, 1], "the write is counted in");
    }
}
