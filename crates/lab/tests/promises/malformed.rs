//! Malformed input ends its stream or its connection with the RFC's code, and never panics.

use larkwire_h3::quic::{Dir, Quic};
use larkwire_h3::{Cause, Code, Connection, Event, Recv};
use larkwire_lab::link::Direction;
use larkwire_lab::sim::Pair;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::*;

/// Opens the given streams towards a server, and gives the code that it closes the connection with.
fn server_closes_with(streams: &[(Dir, Vec<u8>)], finish: bool) -> Option<Code> {
    let mut pair: Pair<Quic, Connection> = connect();
    for (dir, bytes) in streams {
        let client = pair.client().unwrap();
        let id = client.start(*dir, bytes);
        if finish {
            client.finish(id).unwrap();
        }
    }
    run(&mut pair, SECOND);
    for (id, _) in heads(pair.server()) {
        while let Recv::Trailers(_) = drain(pair.now, pair.server(), id).1 {}
    }
    run(&mut pair, SECOND);
    pair.client().unwrap().close_code()
}

fn after_settings(frames: &[Vec<u8>]) -> Vec<u8> {
    [control(&[]), frames.concat()].concat()
}

#[test]
fn a_broken_control_stream_closes_the_connection() {
    let cases = [
        ("no SETTINGS", [vec![0], frame(GOAWAY, &[0])].concat(), Code::MISSING_SETTINGS),
        ("an unknown frame first", [vec![0], frame(0x21, &[])].concat(), Code::MISSING_SETTINGS),
        ("SETTINGS twice", after_settings(&[frame(SETTINGS, &[])]), Code::FRAME_UNEXPECTED),
        ("DATA", after_settings(&[frame(DATA, b"x")]), Code::FRAME_UNEXPECTED),
        ("HEADERS", after_settings(&[headers(&ok())]), Code::FRAME_UNEXPECTED),
        ("an HTTP/2 frame", after_settings(&[frame(0x08, &[])]), Code::FRAME_UNEXPECTED),
        ("an HTTP/2 setting", control(&[0x04, 1]), Code::SETTINGS_ERROR),
        ("a repeated setting", control(&[0x01, 0, 0x01, 0]), Code::SETTINGS_ERROR),
        ("half a setting", control(&[0x01]), Code::FRAME_ERROR),
        ("a huge frame", [vec![0], varints(&[SETTINGS, 1 << 40])].concat(), Code::EXCESSIVE_LOAD),
        ("a long GOAWAY", after_settings(&[frame(GOAWAY, &[0, 0])]), Code::FRAME_ERROR),
        ("a rising GOAWAY", after_settings(&[frame(GOAWAY, &[0]), frame(GOAWAY, &[4])]), Code::ID_ERROR),
        ("a falling MAX_PUSH_ID", after_settings(&[frame(0x0d, &[4]), frame(0x0d, &[3])]), Code::ID_ERROR),
        ("CANCEL_PUSH", after_settings(&[frame(0x03, &[0])]), Code::ID_ERROR),
        ("a priority for no request", after_settings(&[frame(0xf0700, b"\x02u=1")]), Code::ID_ERROR),
        (
            "a priority past the stream limit",
            after_settings(&[frame(0xf0700, &varints(&[8000]))]),
            Code::ID_ERROR,
        ),
        ("a push stream", vec![1], Code::STREAM_CREATION_ERROR),
        ("a table over the limit", vec![2, 0x3f, 0xff, 0xff, 0x7f], Code::ENCODER_STREAM_ERROR),
        ("an increment past the inserts", vec![3, 0x05], Code::DECODER_STREAM_ERROR),
    ];
    for (name, bytes, code) in cases {
        assert_eq!(server_closes_with(&[(Dir::Uni, bytes)], false), Some(code), "{name}");
    }
}

#[test]
fn a_critical_stream_is_opened_once_and_never_closed() {
    for start in [control(&[]), vec![2], vec![3]] {
        let stream = (Dir::Uni, start);
        assert_eq!(
            server_closes_with(&[stream.clone(), stream.clone()], false),
            Some(Code::STREAM_CREATION_ERROR)
        );
        assert_eq!(server_closes_with(&[stream], true), Some(Code::CLOSED_CRITICAL_STREAM));
    }
}

#[test]
fn a_broken_frame_sequence_closes_the_connection() {
    let (head, trailers) = (headers(&request("POST", &[])), headers(&fields(&[("a", "b")])));
    let cases = [
        ("DATA first", frame(DATA, b"x"), Code::FRAME_UNEXPECTED),
        ("SETTINGS", [head.clone(), frame(SETTINGS, &[])].concat(), Code::FRAME_UNEXPECTED),
        ("PUSH_PROMISE", [head.clone(), frame(0x05, &[0])].concat(), Code::FRAME_UNEXPECTED),
        ("DATA after trailers", [head.clone(), trailers, frame(DATA, b"x")].concat(), Code::FRAME_UNEXPECTED),
        ("half a head", head[..5].to_vec(), Code::FRAME_ERROR),
        ("half a DATA frame", [head, vec![0, 9, b'x']].concat(), Code::FRAME_ERROR),
        ("an empty block", frame(HEADERS, &[]), Code::DECOMPRESSION_FAILED),
        ("a static index out of range", frame(HEADERS, &[0, 0, 0xff, 0x7f]), Code::DECOMPRESSION_FAILED),
    ];
    for (name, bytes, code) in cases {
        assert_eq!(server_closes_with(&[(Dir::Bi, bytes)], true), Some(code), "{name}");
    }
}

#[test]
fn unknown_frames_streams_and_settings_are_ignored() {
    let mut pair: Pair<Quic, Connection> = connect();
    let (client, grease) = (pair.client().unwrap(), frame(0x21 + 0x1f * 1000, &[7; 3000]));
    client.start(Dir::Uni, &[control(&[0x21, 5]), grease.clone()].concat());
    client.start(Dir::Uni, &[0x21, 1, 2, 3]);
    let list = request("POST", &[]);
    let id = client
        .start(Dir::Bi, &[&grease[..], &headers(&list), &grease, &frame(DATA, b"hi"), &grease].concat());
    client.finish(id).unwrap();
    run(&mut pair, SECOND);

    assert_eq!(heads(pair.server()), [(id, list)]);
    assert!(matches!(drain(pair.now, pair.server(), id), (body, Recv::End) if body == b"hi"));
    assert_eq!(pair.client().unwrap().close_code(), None);
}

#[test]
fn a_malformed_request_loses_only_its_own_stream() {
    let with = |extra: &[(&str, &str)]| request("GET", extra);
    let changed = |index: usize, name: &str, value: &str| {
        let mut list = with(&[]);
        list.splice(index..=index, fields(&[(name, value)]));
        list
    };
    let without =
        |index: usize| with(&[]).into_iter().enumerate().filter(|f| f.0 != index).map(|f| f.1).collect();
    let mut lists = vec![
        with(&[("Upper", "x")]),
        with(&[("", "x")]),
        with(&[("a b", "x")]),
        with(&[("a", "x\r\nb: y")]),
        with(&[("a", "\0")]),
        with(&[("connection", "close")]),
        with(&[("transfer-encoding", "chunked")]),
        with(&[("te", "gzip")]),
        with(&[("a", "x"), (":path", "/")]),
        with(&[(":path", "/")]),
        with(&[(":status", "200")]),
        with(&[("host", "b.example")]),
        with(&[("content-length", "+0")]),
        with(&[("content-length", "0"), ("content-length", "1")]),
        with(&[("content-length", "1")]),
        changed(0, ":method", "GET /"),
        changed(0, ":method", "CONNECT"),
        changed(2, ":authority", "user@a.example"),
        changed(3, ":path", ""),
        changed(3, ":path", "*"),
        changed(3, ":path", "/a b"),
        changed(3, ":path", "/a#b"),
        fields(&[(":method", "GET"), (":scheme", "x"), (":authority", "a\r\nb: c"), (":path", "/")]),
    ];
    lists.extend((0..4).map(without));

    let mut pair: Pair<Quic, Connection> = connect();
    for list in lists {
        let client = pair.client().unwrap();
        let id = client.start(Dir::Bi, &headers(&list));
        client.finish(id).unwrap();
        run(&mut pair, SECOND);
        assert_eq!(pair.client().unwrap().take(id), Err(Code::MESSAGE_ERROR), "{list:?}");
        assert_eq!(heads(pair.server()), []);
    }
    assert_eq!(pair.client().unwrap().close_code(), None);
}

#[test]
fn a_request_that_ends_before_its_head_is_incomplete() {
    let mut pair: Pair<Quic, Connection> = connect();
    let id = pair.client().unwrap().start(Dir::Bi, &frame(0x21, &[]));
    pair.client().unwrap().finish(id).unwrap();
    run(&mut pair, SECOND);
    assert_eq!(pair.client().unwrap().take(id), Err(Code::REQUEST_INCOMPLETE));
}

#[test]
fn a_head_over_the_limit_gets_431_whether_it_is_long_or_expands() {
    let long = headers(&request("GET", &[("a", &"\u{7e}".repeat(40_000))]));
    let expands = frame(HEADERS, &[&[0, 0][..], &[0xc0 | 31; 2000]].concat());
    for bytes in [long, expands] {
        let mut pair: Pair<Quic, Connection> = connect();
        pair.server().unwrap().mark_refusals(&("age", "0"));
        let id = pair.client().unwrap().start(Dir::Bi, &bytes);
        run(&mut pair, SECOND);
        assert_eq!(
            pair.client().unwrap().take(id),
            Ok(headers(&fields(&[(":status", "431"), ("age", "0")])))
        );
        assert_eq!(heads(pair.server()), []);
    }
}

/// Answers one request with `bytes`, and gives the client's verdict on the response.
fn client_reads(bytes: &[u8]) -> (Result<Vec<u8>, Cause>, Option<Code>) {
    let mut pair: Pair<Connection, Quic> = connect();
    pair.server().unwrap().start(Dir::Uni, &control(&[]));
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    let server = pair.server().unwrap();
    assert_eq!((server.accept(Dir::Bi), server.put(id, bytes)), (Some(id), bytes.len()));
    server.finish(id).unwrap();
    run(&mut pair, SECOND);

    let verdict = events(pair.client()).into_iter().find_map(|event| match event {
        Event::Failed { failure, .. } => Some(Err(failure.cause)),
        Event::Head { end: true, .. } => Some(Ok(Vec::new())),
        Event::Head { .. } => Some(match drain(pair.now, pair.client(), id) {
            (_, Recv::Failed(failure)) => Err(failure.cause),
            (body, _) => Ok(body),
        }),
        _ => None,
    });
    run(&mut pair, SECOND);
    (verdict.unwrap(), pair.server().unwrap().close_code())
}

#[test]
fn a_malformed_response_is_never_a_success() {
    let sized = headers(&fields(&[(":status", "200"), ("content-length", "3")]));
    assert_eq!(client_reads(&[sized.clone(), frame(DATA, b"abc")].concat()), (Ok(b"abc".to_vec()), None));
    let cases = [
        sized.clone(),
        [sized.clone(), frame(DATA, b"ab")].concat(),
        [sized.clone(), frame(DATA, b"abcd")].concat(),
        [sized, frame(DATA, b"abc"), headers(&ok())].concat(),
        [headers(&fields(&[(":status", "204")])), frame(DATA, b"x")].concat(),
        headers(&fields(&[(":status", "103")])),
        headers(&fields(&[(":status", "101")])),
        headers(&fields(&[(":status", "20")])),
        headers(&fields(&[("a", "b")])),
    ];
    for bytes in cases {
        assert!(matches!(client_reads(&bytes), (Err(Cause::Malformed(_)), None)), "{bytes:?}");
    }
    assert_eq!(client_reads(&frame(0x05, &[0])).1, Some(Code::ID_ERROR));
}

#[test]
fn trailers_cannot_expand_past_the_limit() {
    let trailers = frame(HEADERS, &[&[0, 0][..], &[0xc0 | 31; 4000]].concat());
    assert!(matches!(
        client_reads(&[headers(&ok()), trailers].concat()),
        (Err(Cause::HeadersTooLarge(_)), None)
    ));
}

#[test]
fn interim_responses_cannot_pile_up_past_the_limit() {
    let hints = frame(HEADERS, &[&[0, 0, 0xc0 | 24][..], &[0xc0 | 31; 200]].concat());
    assert_eq!(client_reads(&[hints.repeat(4), headers(&ok())].concat()), (Ok(Vec::new()), None));

    // With the first packet lost, they all become readable at once.
    let mut pair: Pair<Connection, Quic> = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    let mut first = true;
    pair.saboteur = Some(Box::new(move |way, _| way == Direction::Down && std::mem::take(&mut first)));
    let server = pair.server().unwrap();
    server.accept(Dir::Bi);
    server.put(id, &hints.repeat(200));
    run(&mut pair, SECOND);
    let seen = failures(pair.client());
    assert!(matches!(&seen[..], [(_, failure)] if matches!(failure.cause, Cause::HeadersTooLarge(_))));
}

/// Mostly well-formed pieces, since random bytes rarely get past the first frame.
fn stream_bytes() -> impl Strategy<Value = Vec<u8>> {
    let piece = prop_oneof![
        Just(headers(&request("POST", &[]))),
        Just(headers(&ok())),
        Just(control(&[1, 4096, 7, 16])),
        (0..16u64, vec(any::<u8>(), 0..12)).prop_map(|(kind, payload)| frame(kind, &payload)),
        vec(0..4u8, 1..2),
        vec(any::<u8>(), 1..12),
    ];
    vec(piece, 1..5).prop_map(|pieces| pieces.concat())
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_streams_never_panic_and_never_look_like_our_fault(
        streams in vec((prop_oneof![Just(Dir::Bi), Just(Dir::Uni)], stream_bytes()), 1..6),
        finish: bool,
        response in stream_bytes(),
    ) {
        for code in [server_closes_with(&streams, finish), client_closes_with(&response)] {
            prop_assert!(![Some(Code::NO_ERROR), Some(Code::INTERNAL_ERROR)].contains(&code));
        }
    }
}

fn client_closes_with(bytes: &[u8]) -> Option<Code> {
    let mut pair: Pair<Connection, Quic> = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    let server = pair.server().unwrap();
    server.accept(Dir::Bi);
    server.put(id, bytes);
    server.start(Dir::Uni, bytes);
    run(&mut pair, SECOND);
    drain(pair.now, pair.client(), id);
    run(&mut pair, SECOND);
    pair.server().unwrap().close_code()
}
