//! A third party hears of each of its writes before the stream or the connection ends, or it would send the write again.

use std::time::Duration;

use larkwire_h3::{Config, Connection, Event, LAST_WORD_TIME, Recv, StreamId, Timeouts};
use larkwire_lab::link::{Direction, LinkSpec, Outage};
use larkwire_lab::sim::Pair;

use crate::harness::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A browser's connection, with one whole POST that the server has read.
fn with_a_write(link: LinkSpec, mut client: Config) -> (Pair, StreamId) {
    client = client.standard();
    client.quic.anonymous = true;
    let mut pair: Pair = connect_with(link, client, Config::server());
    run(&mut pair, 9 * SECOND);
    let id = send(&mut pair, &request("POST", &[]), true);
    run(&mut pair, 5 * SECOND);
    assert_eq!(heads(pair.server()).len(), 1);
    (pair, id)
}

fn city(seed: u64) -> LinkSpec {
    LinkSpec { seed, ..LinkSpec::city() }
}

/// What the client is told, in order: the status of each head, and each failure.
fn heard(pair: &mut Pair) -> Vec<String> {
    let told = |event| match event {
        Event::Head { fields, .. } => Some(String::from_utf8_lossy(&fields[0].value).into_owned()),
        Event::Failed { failure, .. } if failure.not_processed() => Some("not processed".into()),
        Event::Failed { .. } => Some("failed".into()),
        _ => None,
    };
    events(pair.client()).into_iter().filter_map(told).collect()
}

/// Its head needs new entries of the header table, which travel on a stream of their own.
fn begin_response(pair: &mut Pair, id: StreamId, body_bytes: usize) {
    let now = pair.now;
    let server = pair.server().unwrap();
    let policy = "default-src 'self'; ".repeat(70);
    let head = fields(&[(":status", "200"), ("content-security-policy", &policy), ("x-a", &policy)]);
    server.send_response(now, id, &head, false).unwrap();
    server.send_body(now, id, vec![1; body_bytes].into(), false).unwrap();
}

fn close(pair: &mut Pair) {
    let now = pair.now;
    pair.server().unwrap().close(now);
}

fn is_closed(connection: Option<&mut Connection>) -> bool {
    connection.is_none_or(|connection| connection.quic().is_closed())
}

#[test]
fn a_response_that_breaks_off_is_reset_only_after_its_head_has_arrived() {
    for seed in 0..150 {
        let (mut pair, id) = with_a_write(city(seed), Config::client());
        begin_response(&mut pair, id, [1, 5_000, 3_000_000][seed as usize % 3]);
        run(&mut pair, [0, 1, 70, 200][seed as usize % 4] * MILLISECOND);
        pair.server().unwrap().cancel(id);
        run(&mut pair, 20 * SECOND);
        assert_eq!(heard(&mut pair), ["200", "failed"], "seed {seed}");
        assert_eq!(pair.server().unwrap().buffered_bytes() / 10_000, 0, "seed {seed}");
    }
}

/// Chromium acknowledges a head before its page is told, and drops the head if the end comes in between.
#[test]
fn a_client_has_time_to_read_a_head_that_it_has_acknowledged() {
    type Ending = fn(&mut Pair, StreamId);
    let endings: [(&str, Ending); 5] = [
        ("a reset", |pair, id| {
            begin_response(pair, id, 1);
            pair.server().unwrap().cancel(id);
        }),
        ("a close with no response", |pair, _| close(pair)),
        ("a close within a response", |pair, id| {
            begin_response(pair, id, 1);
            close(pair);
        }),
        ("a close just after a response", |pair, id| {
            respond(pair, id, vec![1], true);
            run(pair, 200 * MILLISECOND);
            close(pair);
        }),
        ("a drain", |pair, id| {
            let now = pair.now;
            pair.server().unwrap().go_away(now);
            run(pair, 3 * SECOND);
            respond(pair, id, vec![1], true);
        }),
    ];
    for (name, end) in endings {
        let (mut pair, id) = with_a_write(LinkSpec::clean(), Config::client());
        end(&mut pair, id);
        while heard(&mut pair).is_empty() {
            assert!(!is_closed(pair.client()), "{name}");
            run(&mut pair, MILLISECOND);
        }
        run(&mut pair, 400 * MILLISECOND);
        assert!(heard(&mut pair).is_empty() && !is_closed(pair.client()), "{name} came too soon");
        run(&mut pair, 600 * MILLISECOND);
        assert!(heard(&mut pair) == ["failed"] || is_closed(pair.client()), "{name} did not come");
    }
}

/// A process that stalls answers nothing, and may not have read the head that it has just acknowledged.
#[test]
fn a_reset_waits_for_a_client_that_stalls_after_its_acknowledgement() {
    let (mut pair, id) = with_a_write(LinkSpec::clean(), Config::client());
    begin_response(&mut pair, id, 1);
    pair.server().unwrap().cancel(id);
    while heard(&mut pair).is_empty() {
        run(&mut pair, MILLISECOND);
    }
    run(&mut pair, 100 * MILLISECOND);
    pair.saboteur = Some(Box::new(|direction, _| direction == Direction::Up));
    run(&mut pair, 3 * SECOND);
    assert_eq!(heard(&mut pair), [""; 0]);
    pair.saboteur = None;
    run(&mut pair, 10 * SECOND);
    assert_eq!(heard(&mut pair), ["failed"]);
}

#[test]
fn a_servers_close_acknowledges_the_upload_that_it_has_read() {
    let mut pair: Pair = connect();
    run(&mut pair, SECOND);
    pair.saboteur = Some(Box::new(|direction, quic| direction == Direction::Down && !quic.is_closed()));
    let id = send(&mut pair, &request("POST", &[]), true);
    run(&mut pair, SECOND);
    assert!(pair.client().unwrap().quic().is_delivering(id));
    close(&mut pair);
    while !pair.client().unwrap().quic().is_closed() {
        run(&mut pair, MILLISECOND);
    }
    assert!(!pair.client().unwrap().quic().is_delivering(id));
}

#[test]
fn a_head_that_waits_for_credit_is_not_given_up() {
    let mut client = Config::client();
    client.quic.stream_window = 100;
    let (mut pair, id) = with_a_write(LinkSpec::clean(), client);
    begin_response(&mut pair, id, 50_000);
    pair.server().unwrap().cancel(id);
    run(&mut pair, 20 * SECOND);
    assert_eq!(heard(&mut pair), ["200", "failed"]);
}

#[test]
fn a_write_that_is_given_up_before_its_head_gets_502() {
    for seed in 0..50 {
        let (mut pair, id) = with_a_write(city(seed), Config::client());
        pair.server().unwrap().cancel(id);
        run(&mut pair, 20 * SECOND);
        assert_eq!(heard(&mut pair), ["502"], "seed {seed}");
        assert!(matches!(drain(pair.now, pair.client(), id).1, Recv::End), "seed {seed}");
    }
}

#[test]
fn so_does_one_whose_upload_passes_its_time_limit() {
    let (mut pair, _) = with_a_write(LinkSpec::clean(), Config::client());
    let id = send(&mut pair, &request("PUT", &[("content-length", "9")]), false);
    run(&mut pair, SECOND);
    let now = pair.now;
    let server = pair.server().unwrap();
    server.set_timeouts(now, id, Timeouts { head: SECOND, body_stall: SECOND });
    assert!(matches!(server.recv(now, id), Recv::Pending));
    run(&mut pair, 3 * SECOND);
    assert_eq!(heard(&mut pair), ["502"]);
}

/// Chromium reads no head before then.
#[test]
fn a_reset_also_waits_for_the_end_of_an_upload_unless_that_has_stalled() {
    for ends in [true, false] {
        let (mut pair, _) = with_a_write(LinkSpec::clean(), Config::client());
        let id = send(&mut pair, &request("PUT", &[("content-length", "9")]), false);
        run(&mut pair, SECOND);
        begin_response(&mut pair, id, 1);
        pair.server().unwrap().cancel(id);
        for _ in 0..8 {
            let now = pair.now;
            pair.client().unwrap().send_body(now, id, "x".into(), false).unwrap();
            run(&mut pair, SECOND);
        }
        assert_eq!(heard(&mut pair), ["200"]);
        let now = pair.now;
        pair.client().unwrap().send_body(now, id, "x".into(), ends).unwrap();
        run(&mut pair, if ends { SECOND } else { 6 * SECOND });
        assert_eq!(heard(&mut pair), ["failed"]);
    }
}

#[test]
fn a_close_waits_until_each_write_has_a_head() {
    for seed in 0..150 {
        let (mut pair, id) = with_a_write(city(seed), Config::client());
        let expected: &[_] = match seed % 3 {
            0 => &["502"],
            1 => {
                begin_response(&mut pair, id, 5_000);
                &["200"]
            }
            _ => {
                respond(&mut pair, id, vec![1; 100], true);
                &["200"]
            }
        };
        let now = pair.now;
        pair.server().unwrap().close(now);
        run(&mut pair, LAST_WORD_TIME);
        assert!(is_closed(pair.server()), "seed {seed}");
        assert_eq!(heard(&mut pair)[..1], *expected, "seed {seed}");
    }
}

#[test]
fn a_close_does_not_wait_for_reads_nor_for_larkwires_own_client() {
    let (mut browser, id) = with_a_write(LinkSpec::clean(), Config::client());
    respond(&mut browser, id, vec![1], true);
    send(&mut browser, &request("GET", &[]), true);
    let mut phone: Pair = connect();
    send(&mut phone, &request("POST", &[]), true);
    for pair in [&mut browser, &mut phone] {
        run(pair, SECOND);
        let now = pair.now;
        pair.server().unwrap().close(now);
        assert!(is_closed(pair.server()));
    }
}

/// This is a limit: the server cannot stay for ever.
#[test]
fn a_client_that_is_out_of_reach_throughout_a_close_hears_nothing() {
    let outage = Outage { at: 15 * SECOND, length: 2 * LAST_WORD_TIME };
    let (mut pair, _) =
        with_a_write(LinkSpec { outages: vec![outage], ..LinkSpec::clean() }, Config::client());
    let now = pair.now;
    pair.server().unwrap().close(now);
    run(&mut pair, LAST_WORD_TIME);
    assert!(is_closed(pair.server()));
    run(&mut pair, 100 * SECOND);
    assert_eq!(heard(&mut pair), ["failed"]);
}
