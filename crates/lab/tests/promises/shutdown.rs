//! Draining loses no request.

use larkwire_h3::quic::{Dir, Quic};
use larkwire_h3::{Config, Connection, Event, Recv, SendError, Timeouts};
use larkwire_lab::link::{LinkSpec, Outage};
use larkwire_lab::sim::Pair;

use crate::harness::*;

#[test]
fn goaway_lets_accepted_and_travelling_requests_finish() {
    for seed in 0..50 {
        let mut pair: Pair =
            connect_with(LinkSpec { seed, ..LinkSpec::city() }, Config::client(), Config::server());
        run(&mut pair, 8 * SECOND);
        let accepted = send(&mut pair, &request("GET", &[]), true);
        run(&mut pair, 3 * SECOND);
        let now = pair.now;
        pair.server().unwrap().go_away(now);
        let travelling = send(&mut pair, &request("GET", &[]), true);
        run(&mut pair, 5 * SECOND);
        let now = pair.now;
        let refusal =
            pair.client().unwrap().send_request(now, &request("GET", &[]), Timeouts::default(), true);
        assert_eq!(refusal.unwrap_err(), SendError::GoingAway);

        let served: Vec<_> = heads(pair.server()).into_iter().map(|head| head.0).collect();
        served.iter().for_each(|&id| respond(&mut pair, id, vec![1; 50_000], true));
        run(&mut pair, 20 * SECOND);
        assert!(matches!(events(pair.server())[..], [.., Event::Closed(_)]), "seed {seed}");

        // The application reads only now, after the server has gone.
        let failed = failures(pair.client());
        for id in [accepted, travelling] {
            match failed.iter().find(|failure| failure.0 == id) {
                Some((_, failure)) => {
                    assert!(id == travelling && failure.not_processed() && !served.contains(&id))
                }
                None => assert!(
                    matches!(drain(pair.now, pair.client(), id), (body, Recv::End) if body.len() == 50_000)
                ),
            }
        }
    }
}

#[test]
fn a_drain_ends_a_round_trip_after_its_last_response_leaves() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    let now = pair.now;
    drain(now, pair.server(), id);
    pair.server().unwrap().go_away(now);
    respond(&mut pair, id, vec![1; 100], true);
    let one_way = LinkSpec::clean().rtt * 2 / 3;
    run(&mut pair, one_way);
    assert!(matches!(drain(pair.now, pair.client(), id), (body, Recv::End) if body.len() == 100));
    run(&mut pair, one_way);
    assert!(matches!(events(pair.server())[..], [.., Event::Closed(_)]));
}

#[test]
fn a_server_hears_that_its_client_has_closed_through_loss() {
    for seed in 0..100 {
        let mut pair: Pair =
            connect_with(LinkSpec { seed, ..LinkSpec::fading() }, Config::client(), Config::server());
        run(&mut pair, 8 * SECOND);
        let now = pair.now;
        pair.client().unwrap().close(now);
        run(&mut pair, SECOND);
        assert!(matches!(events(pair.server())[..], [.., Event::Closed(_)]), "seed {seed}");
    }
}

#[test]
fn a_server_that_has_been_taken_over_serves_a_write_that_follows_a_long_tunnel() {
    let outages = vec![Outage { at: 2 * SECOND, length: 20 * SECOND }];
    let mut pair: Pair =
        connect_with(LinkSpec { outages, ..LinkSpec::clean() }, Config::client(), Config::server());
    run(&mut pair, 2 * SECOND);
    let now = pair.now;
    pair.server().unwrap().go_away_patiently(now, now + 30 * SECOND);
    run(&mut pair, 19 * SECOND);
    let id = send(&mut pair, &request("POST", &[]), true);
    run(&mut pair, 2 * SECOND);
    respond(&mut pair, id, vec![1; 100], true);
    run(&mut pair, 2 * SECOND);
    assert!(matches!(drain(pair.now, pair.client(), id), (body, Recv::End) if body.len() == 100));
}

#[test]
fn goaway_marks_exactly_the_later_requests_as_not_processed() {
    let mut pair: Pair<Connection, Quic> = connect();
    let ids = [(); 3].map(|()| send(&mut pair, &request("POST", &[]), true));
    pair.server().unwrap().start(Dir::Uni, &[control(&[]), frame(GOAWAY, &[4])].concat());
    run(&mut pair, SECOND);
    let seen: Vec<_> = failures(pair.client()).into_iter().map(|(id, f)| (id, f.not_processed())).collect();
    assert_eq!(seen, [(ids[1], true), (ids[2], true)]);
    assert_eq!(pair.client().unwrap().open_requests(), 1);
}

#[test]
fn a_drain_lets_an_upload_arrive_that_was_answered_early() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("POST", &[]), false);
    run(&mut pair, SECOND);
    let now = pair.now;
    pair.server().unwrap().send_response(now, id, &ok(), true).unwrap();
    pair.server().unwrap().go_away(now);
    run(&mut pair, SECOND);
    let now = pair.now;
    pair.client().unwrap().send_body(now, id, vec![7; 50_000].into(), true).unwrap();
    run(&mut pair, 5 * SECOND);
    assert!(matches!(drain(pair.now, pair.server(), id), (body, Recv::End) if body.len() == 50_000));
}

#[test]
fn a_body_that_a_close_cuts_short_is_an_error() {
    let mut pair: Pair = connect();
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    respond(&mut pair, id, b"part".to_vec(), false);
    run(&mut pair, SECOND);
    let now = pair.now;
    pair.server().unwrap().close(now);
    run(&mut pair, SECOND);
    assert!(
        matches!(drain(pair.now, pair.client(), id).1, Recv::Failed(failure) if !failure.not_processed())
    );
}
