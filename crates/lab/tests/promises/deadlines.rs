//! No request is left hanging, and none is ended while it is still being worked on.

use std::time::Duration;

use larkwire_h3::quic::{Dir, Quic};
use larkwire_h3::{Cause, Code, Config, Connection, ConnectionError, Recv, Timeouts};
use larkwire_lab::link::{LinkSpec, Rates};
use larkwire_lab::sim::Pair;

use crate::harness::*;

/// Runs until the client's request fails with its outcome unknown, and gives the cause and the time taken.
fn time_to_fail(pair: &mut Pair) -> (Cause, Duration) {
    let start = pair.now;
    loop {
        assert!(pair.step(start + 100 * SECOND), "the request hangs");
        if let Some((_, failure)) = failures(pair.client()).pop() {
            assert!(!failure.not_processed());
            return (failure.cause, pair.now - start);
        }
    }
}

#[test]
fn a_silent_server_fails_requests_within_the_silence_limit_and_a_second() {
    for head_start in [Duration::ZERO, 3 * SECOND] {
        let client = Config { silence_limit: 10 * SECOND, ..Config::client() };
        let mut pair: Pair = connect_with(LinkSpec::clean(), client, Config::server());
        send(&mut pair, &request("POST", &[]), true);
        run(&mut pair, head_start);
        pair.take_server();
        let (cause, took) = time_to_fail(&mut pair);
        assert_eq!(cause, Cause::Connection(ConnectionError::Silent));
        assert!((10 * SECOND..=11 * SECOND).contains(&took), "{took:?}");
    }
}

#[test]
fn a_server_that_closes_fails_requests_at_once() {
    let mut pair: Pair = connect();
    send(&mut pair, &request("POST", &[]), true);
    run(&mut pair, SECOND);
    let now = pair.now;
    pair.server().unwrap().close(now);
    assert!(time_to_fail(&mut pair).1 < SECOND / 10);
}

#[test]
fn an_unanswered_request_fails_at_its_deadline() {
    let mut pair: Pair = connect();
    send(&mut pair, &request("GET", &[]), true);
    assert_eq!(time_to_fail(&mut pair), (Cause::HeadTimeout, 30 * SECOND));
}

#[test]
fn a_body_stalls_only_while_it_is_asked_for() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    respond(&mut pair, id, b"part".to_vec(), false);
    run(&mut pair, 60 * SECOND);
    assert!(matches!(drain(pair.now, pair.client(), id), (body, Recv::Pending) if body == b"part"));
    assert_eq!(time_to_fail(&mut pair), (Cause::BodyStalled, 30 * SECOND));
}

#[test]
fn an_upload_may_outlast_the_head_deadline_while_it_advances() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("POST", &[]), false);
    for _ in 0..5 {
        run(&mut pair, 20 * SECOND);
        let now = pair.now;
        pair.client().unwrap().send_body(now, id, "x".into(), false).unwrap();
    }
    assert_eq!(failures(pair.client()), []);
}

#[test]
fn a_short_request_that_waited_for_credit_keeps_its_deadline() {
    let mut pair: Pair = connect();
    let now = pair.now;
    let uploads = [(); 3].map(|()| send(&mut pair, &request("POST", &[]), false));
    for id in uploads {
        pair.client().unwrap().send_body(now, id, vec![0; 100_000].into(), false).unwrap();
    }
    run(&mut pair, 5 * SECOND);
    let (now, id) = (pair.now, send(&mut pair, &request("POST", &[("priority", "u=5")]), false));
    pair.client().unwrap().send_body(now, id, vec![0; 12_000].into(), true).unwrap();
    run(&mut pair, 10 * SECOND);
    uploads.into_iter().for_each(|id| pair.client().unwrap().cancel(id));
    assert_eq!(time_to_fail(&mut pair), (Cause::HeadTimeout, 20 * SECOND));
}

#[test]
fn the_idle_timeout_spares_a_request_that_the_backend_is_working_on() {
    [30 * SECOND, 8 * SECOND, 3 * SECOND].into_iter().for_each(wait_ten_minutes_for_a_response);
}

/// Like most stock clients, this one never pings and gives up after a silence.
fn wait_ten_minutes_for_a_response(idle_timeout: Duration) {
    let mut stock = Config::client();
    stock.quic.idle_timeout = idle_timeout;
    let mut pair: Pair<Quic, Connection> = connect_with(LinkSpec::clean(), stock, Config::server());
    let id = pair.client().unwrap().start(Dir::Bi, &headers(&request("GET", &[])));
    pair.client().unwrap().finish(id).unwrap();
    run(&mut pair, 600 * SECOND);
    respond(&mut pair, id, b"late".to_vec(), true);
    run(&mut pair, SECOND);
    assert!(pair.client().unwrap().take(id).unwrap().ends_with(b"late"));
}

#[test]
fn a_head_that_never_completes_is_rejected() {
    let mut pair: Pair<Quic, Connection> = connect();
    let id = pair.client().unwrap().start(Dir::Bi, &headers(&request("GET", &[]))[..5]);
    run(&mut pair, 31 * SECOND);
    assert_eq!(pair.client().unwrap().take(id), Err(Code::REQUEST_REJECTED));
}

#[test]
fn a_suspended_app_does_not_mistake_its_own_silence_for_the_servers() {
    let mut pair: Pair = connect();
    let (now, timeouts) = (pair.now, Timeouts { head: 600 * SECOND, ..Timeouts::default() });
    pair.client().unwrap().send_request(now, &request("GET", &[]), timeouts, true).unwrap();
    run(&mut pair, SECOND / 50);
    pair.now += 20 * SECOND;
    run(&mut pair, 5 * SECOND);
    assert_eq!(failures(pair.client()), []);
}

#[test]
fn an_idle_connection_stays_open_and_silent_for_minutes() {
    let mut pair: Pair = connect();
    run(&mut pair, 10 * SECOND);
    let before = pair.up.stats().packets + pair.down.stats().packets;
    run(&mut pair, 240 * SECOND);
    assert_eq!(pair.up.stats().packets + pair.down.stats().packets, before);
    send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    assert_eq!(heads(pair.server()).len(), 1);
}

#[test]
fn a_window_full_of_unread_responses_goes_quiet() {
    let mut pair: Pair = connect();
    let ids = [(); 3].map(|()| send(&mut pair, &request("GET", &[]), true));
    run(&mut pair, SECOND);
    ids.into_iter().for_each(|id| respond(&mut pair, id, vec![0; 2_000_000], true));
    let mut sent_after = |seconds| {
        for _ in 0..100 * seconds {
            run(&mut pair, SECOND / 100);
            events(pair.client());
            events(pair.server());
        }
        pair.server().unwrap().quic_mut().stats().sent_packets
    };
    let (full, later) = (sent_after(10), sent_after(10));
    // Only the answers to the client's pings, two a second.
    assert!(full > 2500 && later - full <= 20, "{full}, then {later}");
}

#[test]
fn a_response_that_flows_on_a_slow_link_has_not_stalled() {
    let rates = Rates { down_kbit: 100, ..LinkSpec::clean().rates };
    let link = LinkSpec { rates, queue_bytes: Some(12_500), ..LinkSpec::clean() };
    let mut edge = Config::server();
    edge.timeouts.body_stall = SECOND * 3 / 2;
    let mut pair: Pair = connect_with(link, Config::client(), edge);
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    respond(&mut pair, id, vec![0; 375_000], true);
    let mut read = 0;
    for _ in 0..600 {
        run(&mut pair, SECOND / 10);
        assert_eq!(failures(pair.server()), [], "after {read} bytes");
        events(pair.client());
        read += drain(pair.now, pair.client(), id).0.len();
        if read == 375_000 {
            return;
        }
    }
    panic!("only {read} bytes came");
}

#[test]
fn an_outage_does_not_count_against_a_head_but_the_time_around_it_does() {
    let outage = larkwire_lab::link::Outage { at: 7 * SECOND, length: 40 * SECOND };
    let link = LinkSpec { outages: vec![outage], ..LinkSpec::clean() };
    let mut pair: Pair<Quic, Connection> = connect_with(link, Config::client(), Config::server());
    let head = headers(&request("GET", &[]));
    let [late, never] = [(); 2].map(|()| pair.client().unwrap().start(Dir::Bi, &head[..5]));
    run(&mut pair, 10 * SECOND);
    pair.client().unwrap().put(late, &head[5..]);
    run(&mut pair, 50 * SECOND);
    assert_eq!(heads(pair.server()), [(late, request("GET", &[]))]);
    assert_eq!(pair.client().unwrap().take(never), Err(Code::REQUEST_REJECTED));
}
