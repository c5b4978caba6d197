//! Flow control and cancellation cannot wedge the table or grow a queue without bound.

use larkwire_h3::quic::{Dir, Quic, Side};
use larkwire_h3::{Code, Config, Connection, Recv, StreamId, qpack};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::sim::{Pair, Simulation};
use larkwire_lab::workload::{Generator, Kind, Workload};

use crate::harness::*;

/// A client whose streams from the server, its QPACK streams among them, get 64 bytes of credit.
fn stingy<C: larkwire_lab::sim::Node>() -> Pair<C, Connection> {
    let mut client = Config::client();
    client.quic.stream_window = 64;
    connect_with(LinkSpec::clean(), client, Config::server())
}

/// The server reads nothing, so the credit runs out somewhere among the blocks and their inserts.
#[test]
fn a_block_never_holds_the_credit_that_its_insert_needs() {
    let mut relied_on_inserts = 0;
    for window in (300..3000).step_by(13) {
        let mut server = Config::server();
        server.quic.connection_window = window;
        let mut pair: Pair<Connection, Quic> = connect_with(LinkSpec::clean(), Config::client(), server);
        pair.server().unwrap().start(Dir::Uni, &control(&[1, 4096, 7, 100]));
        run(&mut pair, SECOND);
        let mut streams = Vec::new();
        for number in 0..30 {
            let token = format!("Bearer {:~>300}", number / 3);
            streams.push(send(&mut pair, &request("GET", &[("authorization", &token)]), true));
            run(&mut pair, SECOND / 10);
        }

        let (server, mut decoder) = (pair.server().unwrap(), qpack::Decoder::new(qpack::Limits::default()));
        let inserts = server.take(StreamId::new(Side::Client, Dir::Uni, 1)).unwrap();
        decoder.on_encoder_stream(&inserts[1..]).unwrap();
        for id in streams {
            let bytes = server.take(id).unwrap();
            let Some(block) = bytes.get(1).and_then(|length| bytes.get(1 + (1 << (length >> 6))..)) else {
                continue;
            };
            if let Some(section) = decoder.begin(qpack::StreamId(id.into()), block).unwrap() {
                assert!(decoder.is_ready(&section), "{id} waits in a window of {window}");
                relied_on_inserts += section.required_insert_count().min(1);
            }
        }
    }
    assert!(relied_on_inserts > 100, "{relied_on_inserts}");
}

#[test]
fn busy_phones_get_through_a_window_of_a_few_heads() {
    let workload = Workload::generated(Generator::new(Kind::RushHour, 20, 70 * SECOND, 1));
    let mut simulation = Simulation::new(workload, LinkSpec::city());
    simulation.server.quic.connection_window = 3000;
    let report = simulation.run();
    assert_eq!((report.failed, report.wrong, report.unfinished), (0, 0, 0), "{report}");
}

#[test]
fn a_peer_that_never_reads_the_decoder_stream_loses_its_connection() {
    let mut pair: Pair<Quic, Connection> = stingy();
    for _ in 0..200 {
        let client = pair.client().unwrap();
        if let Some(code) = client.close_code() {
            return assert_eq!(code, Code::EXCESSIVE_LOAD);
        }
        for _ in 0..100 {
            let id = client.open(Dir::Bi).unwrap();
            client.reset(id, Code::REQUEST_CANCELLED.into());
            client.stop(id, Code::REQUEST_CANCELLED.into());
        }
        run(&mut pair, SECOND);
    }
    panic!("20,000 cancellations are queued");
}

#[test]
fn a_peer_that_never_reads_the_encoder_stream_gets_literals() {
    let mut pair: Pair<Quic, Connection> = stingy();
    pair.client().unwrap().start(Dir::Uni, &control(&[1, 4096, 7, 100]));
    for round in 0..300 {
        let id = pair.client().unwrap().start(Dir::Bi, &headers(&request("GET", &[])));
        pair.client().unwrap().finish(id).unwrap();
        run(&mut pair, SECOND / 5);
        let (now, head) =
            (pair.now, fields(&[(":status", "200"), ("x-page", &format!("{:030}", round / 5))]));
        pair.server().unwrap().send_response(now, id, &head, true).unwrap();
        run(&mut pair, SECOND / 5);
        assert!(!pair.client().unwrap().take(id).unwrap().is_empty());
    }
    let encoder = pair.server().unwrap().stats().encoder;
    assert!(encoder.instruction_bytes <= 64 && encoder.refused_inserts > 0, "{encoder:?}");
}

#[test]
fn a_reset_stream_is_cancelled_and_no_longer_counts_as_blocked() {
    let mut pair: Pair<Quic, Connection> = connect();
    let id = pair.client().unwrap().start(Dir::Bi, &frame(HEADERS, &[2, 0, 0x80]));
    run(&mut pair, SECOND);
    assert_eq!(pair.server().unwrap().stats().blocked_streams, 1);
    pair.client().unwrap().reset(id, Code::REQUEST_CANCELLED.into());
    run(&mut pair, SECOND);
    assert_eq!(pair.server().unwrap().stats().blocked_streams, 0);
    let decoder_stream = StreamId::new(Side::Server, Dir::Uni, 2);
    assert_eq!(pair.client().unwrap().take(decoder_stream), Ok(vec![0x03, 0x40]));
}

#[test]
fn the_last_streams_come_back_however_many_stay_open() {
    for staying in [450, 500, 511] {
        let mut pair: Pair<Quic, Connection> = connect();
        let head = headers(&request("GET", &[]));
        let mut opened = 0;
        for _ in 0..200 {
            let client = pair.client().unwrap();
            while opened < staying + 100
                && let Some(id) = client.open(Dir::Bi)
            {
                client.put(id, &head);
                client.finish(id).unwrap();
                opened += 1;
            }
            run(&mut pair, SECOND / 2);
            for (id, _) in heads(pair.server()).into_iter().filter(|(id, _)| id.index() >= staying) {
                respond(&mut pair, id, Vec::new(), true);
            }
            run(&mut pair, SECOND / 2);
        }
        assert_eq!(opened, staying + 100);
    }
}

fn ask(pair: &mut Pair<Quic, Connection>, extra: &[(&str, &str)]) -> StreamId {
    let id = pair.client().unwrap().start(Dir::Bi, &headers(&request("GET", extra)));
    pair.client().unwrap().finish(id).unwrap();
    run(pair, SECOND / 5);
    assert_eq!(heads(pair.server()).len(), 1);
    id
}

/// A client whose window has been offered responses that come in small pieces, and are never read.
fn left_unread(extra: &[(&str, &str)], responses: usize, pieces: usize) -> Pair<Quic, Connection> {
    let mut client = Config::client();
    (client.quic.connection_window, client.quic.receive_limit) = (256 * 1024, 0);
    let mut pair = connect_with(LinkSpec::clean(), client, Config::server());
    for _ in 0..responses {
        let (id, now) = (ask(&mut pair, extra), pair.now);
        pair.server().unwrap().send_response(now, id, &ok(), false).unwrap();
        for _ in 0..pieces {
            let now = pair.now;
            pair.server().unwrap().send_body(now, id, vec![0; 1024].into(), false).unwrap();
            run(&mut pair, SECOND / 5);
        }
    }
    pair
}

/// Whether all of a body arrives before the server knows its length.
fn passes(mut pair: Pair<Quic, Connection>, extra: &[(&str, &str)], length: usize) -> bool {
    let ride = ask(&mut pair, extra);
    respond(&mut pair, ride, vec![7; length], false);
    run(&mut pair, SECOND);
    pair.client().unwrap().take(ride).unwrap().ends_with(&vec![7; length])
}

const BULK: &[(&str, &str)] = &[("priority", "u=3")];

#[test]
fn an_unread_trickle_leaves_credit_for_a_ride() {
    assert!(passes(left_unread(BULK, 1, 300), &[], 1000));
}

#[test]
fn an_unread_trickle_with_no_priority_leaves_credit_for_a_ride() {
    assert!(passes(left_unread(&[], 1, 300), &[], 1000));
}

#[test]
fn many_short_unread_bulk_responses_leave_credit_for_a_ride() {
    assert!(passes(left_unread(BULK, 300, 1), &[], 1000));
}

#[test]
fn the_credit_for_a_ride_of_unknown_length_covers_its_head_too() {
    assert!(passes(left_unread(BULK, 1, 300), &[], 1200));
    assert!(passes(left_unread(BULK, 1, 300), &[("priority", "u=1")], 8192));
}

#[test]
fn a_long_head_costs_a_ride_of_unknown_length_no_credit() {
    let mut pair = left_unread(BULK, 1, 300);
    let (ride, now) = (ask(&mut pair, &[]), pair.now);
    let head = fields(&[(":status", "200"), ("x-policy", &"~".repeat(6000))]);
    pair.server().unwrap().send_response(now, ride, &head, false).unwrap();
    pair.server().unwrap().send_body(now, ride, vec![7; 1200].into(), false).unwrap();
    run(&mut pair, SECOND);
    assert!(pair.client().unwrap().take(ride).unwrap().ends_with(&[7; 1200]));
}

#[test]
fn an_urgent_message_of_unknown_length_may_be_as_long_as_one_that_states_it() {
    assert!(passes(left_unread(BULK, 1, 300), &[("priority", "u=1")], 15_000));
}

/// Has the server offer 4 MB on each stream, and the client read so much of each and then stop.
fn stalled(count: usize, read: usize) -> Pair<Connection, Connection> {
    let mut link = LinkSpec::clean();
    link.rates.down_kbit = 400_000;
    let (mut client, mut server) = (Config::client(), Config::server());
    client.timeouts.body_stall = 1000 * SECOND;
    server.timeouts.body_stall = 1000 * SECOND;
    let mut pair: Pair<Connection, Connection> = connect_with(link, client, server);
    let mut left: Vec<_> = (0..count).map(|_| (send(&mut pair, &request("GET", BULK), true), read)).collect();
    run(&mut pair, 2 * SECOND);
    let body = bytes::Bytes::from(vec![7; 4_000_000]);
    for (id, _) in heads(pair.server()) {
        let now = pair.now;
        pair.server().unwrap().send_response(now, id, &ok(), false).unwrap();
        pair.server().unwrap().send_body(now, id, body.clone(), true).unwrap();
    }
    for _ in 0..100 {
        run(&mut pair, SECOND / 10);
        let now = pair.now;
        for (id, left) in &mut left {
            while *left > 0
                && let Recv::Body(piece) = pair.client().unwrap().recv_at_most(now, *id, *left)
            {
                *left -= piece.len();
            }
        }
    }
    pair
}

#[test]
fn a_response_of_any_size_that_is_read_passes_any_number_that_are_not() {
    for (count, read) in [(90, 0), (800, 0), (90, 100_000), (40, 1_000_000)] {
        let mut pair = stalled(count, read);
        let unread = pair.client().unwrap().quic().memory().unread;
        assert!((count * 100_000..=count * 128 * 1024 + (33 << 20)).contains(&unread), "{count}: {unread}");
        for extra in [&[][..], BULK, &[("priority", "u=0")]] {
            let id = send(&mut pair, &request("GET", extra), true);
            run(&mut pair, SECOND / 5);
            respond(&mut pair, id, vec![7; 3_000_000], true);
            run(&mut pair, SECOND / 5);
            let mut received = 0;
            for _ in 0..500 {
                run(&mut pair, SECOND / 50);
                let (body, next) = drain(pair.now, pair.client(), id);
                received += body.len();
                if !matches!(next, Recv::Pending) {
                    break;
                }
            }
            assert_eq!(received, 3_000_000, "behind {count} that stopped at {read}, with {extra:?}");
        }
    }
}
