//! Partial header blocks and unread bodies take bounded memory, and cannot wedge a connection.

use larkwire_h3::quic::{Dir, Quic};
use larkwire_h3::{Code, Config, Connection};
use larkwire_lab::sim::Pair;

use crate::harness::*;

/// The first `bytes` of a header block that never completes.
fn partial_head(bytes: usize) -> Vec<u8> {
    [varints(&[HEADERS, 30_000]), vec![0; bytes]].concat()
}

#[test]
fn a_byte_that_is_held_and_dropped_over_and_over_earns_no_credit() {
    let mut pair: Pair<Quic, Connection> = connect();
    pair.client().unwrap().start(Dir::Bi, &partial_head(4095));
    for _ in 0..150 {
        let id = pair.client().unwrap().start(Dir::Bi, &partial_head(1));
        run(&mut pair, SECOND / 15);
        pair.client().unwrap().reset(id, Code::REQUEST_CANCELLED.into());
        run(&mut pair, SECOND / 15);
    }
    let (client, mut credit) = (pair.client().unwrap(), 0);
    while let Some(id) = client.open(Dir::Bi) {
        credit += client.put(id, &partial_head(29_000));
    }
    assert!(credit <= Config::server().quic.connection_window as usize, "{credit} bytes");
}

/// How many of 60 interleaved heads of 8 kB are served, and how many rejected.
fn interleave_heads() -> (usize, usize) {
    let mut pair: Pair<Quic, Connection> = connect();
    let head = headers(&request("GET", &[("cookie", &"~".repeat(8000))]));
    let mut streams: Vec<_> = (0..60).map(|_| (pair.client().unwrap().open(Dir::Bi).unwrap(), 0)).collect();
    // A packet's worth from each stream in turn, as a fair sender does.
    for _ in 0..50 {
        for (id, written) in &mut streams {
            *written += pair.client().unwrap().put(*id, &head[*written..head.len().min(*written + 1200)]);
        }
        run(&mut pair, SECOND / 5);
    }
    let served = heads(pair.server()).len();
    let rejected =
        streams.iter().filter(|(id, _)| pair.client().unwrap().take(*id) == Err(Code::REQUEST_REJECTED));
    (served, rejected.count())
}

#[test]
fn interleaved_heads_that_fill_the_window_are_served_or_rejected_without_delay() {
    let (served, rejected) = interleave_heads();
    assert_eq!(served + rejected, 60);
    assert!(served >= 10, "{served}");
}

#[test]
#[should_panic(expected = "known bug F1275")]
fn interleaved_heads_that_fill_the_window_are_all_served() {
    assert_eq!(interleave_heads(), (60, 0), "known bug F1275");
}

#[test]
fn an_unread_body_of_tiny_pieces_holds_up_no_other_request() {
    let mut pair: Pair<Quic, Connection> = connect();
    let upload = pair.client().unwrap().start(Dir::Bi, &headers(&request("POST", &[])));
    for _ in 0..2000 {
        pair.client().unwrap().put(upload, &frame(DATA, b"0123456789"));
        run(&mut pair, SECOND / 200);
    }
    let id = pair.client().unwrap().start(Dir::Bi, &headers(&request("GET", &[("a", &"~".repeat(600))])));
    run(&mut pair, 5 * SECOND);
    assert!(heads(pair.server()).iter().any(|head| head.0 == id));
}

#[test]
fn events_that_wait_unread_cost_no_packet_and_are_all_there_when_asked_for() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    respond(&mut pair, id, Vec::new(), false);
    for _ in 0..140 {
        let now = pair.now;
        pair.server().unwrap().send_body(now, id, "0123456789".into(), false).unwrap();
        run(&mut pair, SECOND / 10);
    }
    run(&mut pair, 10 * SECOND);
    let lost = pair.server().unwrap().stats().quic.lost_packets;
    assert_eq!((lost, drain(pair.now, pair.client(), id).0.len()), (0, 1400));
}

#[test]
fn waiting_trailers_keep_to_the_decoders_bound_however_far_the_window_grows() {
    let blocked = frame(HEADERS, &[&[0x02, 0x00][..], &[0x80; 30_000]].concat());
    for trailers in [partial_head(29_999), blocked] {
        let mut pair: Pair<Quic, Connection> = connect();
        pair.server().unwrap().set_memory_limits(1 << 20, 16 << 20);
        let message = [headers(&request("POST", &[])), trailers].concat();
        for _ in 0..60 {
            let id = pair.client().unwrap().start(Dir::Bi, &message);
            run(&mut pair, SECOND);
            assert_eq!(heads(pair.server()).len(), 1);
            drain(pair.now, pair.server(), id);
            run(&mut pair, SECOND);
        }
        let peak = pair.server().unwrap().stats().decoder_bytes_peak;
        assert!((100_000..=Config::server().quic.receive_bytes()).contains(&peak), "{peak} bytes");
    }
}
