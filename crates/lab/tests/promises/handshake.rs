//! How long a server waits for a client to finish its handshake.

use std::sync::Arc;
use std::time::Instant;

use larkwire_h3::quic::{Dir, FrameCounts, Quic};
use larkwire_h3::{Config, ConnectionError, Event};
use larkwire_lab::link::{Direction, LinkSpec};
use larkwire_lab::sim::{Pair, Site};

use crate::harness::*;

type Frames = fn(FrameCounts) -> u64;

const NOTHING: Frames = |_| 0;
const ACKS: Frames = |sent| sent.acks;
const REQUESTS: Frames = |sent| sent.stream;

/// The first two seconds of a client with no repair and no deadline, like a stock one. Its Finished is lost, and
/// so is all that follows but what `passes`.
fn with_finished_lost(passes: Frames) -> Pair<Quic> {
    // On so long a path both ends repeat their first flights, which draws an acknowledgement that travels alone.
    let link = Arc::new(LinkSpec { rtt: SECOND, ..LinkSpec::clean() });
    let (client, server) = (Config::client().standard(), Config::server().standard());
    let mut pair: Pair<Quic> = Pair::new(&Site::new(1), &link, 0, client, server, Instant::now());
    let mut before = FrameCounts::default();
    pair.saboteur = Some(Box::new(move |direction, quic| {
        direction == Direction::Up && {
            let sent = quic.stats().sent_frames;
            let before = std::mem::replace(&mut before, sent);
            !quic.is_handshaking() && (sent.crypto > before.crypto || passes(sent) == passes(before))
        }
    }));
    pair.dial();
    run(&mut pair, 2 * SECOND);
    pair.client().unwrap().start(Dir::Bi, &headers(&request("GET", &[])));
    pair
}

fn has_given_up(pair: &mut Pair<Quic>) -> bool {
    events(pair.server())
        .iter()
        .any(|event| matches!(event, Event::Closed(ConnectionError::HandshakeTimeout)))
}

#[test]
fn a_client_that_has_answered_may_take_long_over_its_finished() {
    for passes in [ACKS, REQUESTS] {
        let mut pair = with_finished_lost(passes);
        run(&mut pair, 15 * SECOND);
        assert!(!has_given_up(&mut pair) && pair.server().unwrap().quic().is_handshaking());

        pair.saboteur = None;
        run(&mut pair, 30 * SECOND);
        assert!(!heads(pair.server()).is_empty());
    }
}

#[test]
fn an_address_that_may_be_forged_gets_ten_seconds_and_no_handshake_gets_over_a_minute() {
    for (passes, limit) in [(NOTHING, 10), (REQUESTS, 60)] {
        let mut pair = with_finished_lost(passes);
        run(&mut pair, (limit - 2) * SECOND);
        assert!(!has_given_up(&mut pair));
        run(&mut pair, 2 * SECOND);
        assert!(has_given_up(&mut pair));
    }
}

#[test]
fn a_handshake_outlasts_fourteen_lost_datagrams_in_a_row() {
    let link = Arc::new(LinkSpec::clean());
    let mut pair: Pair =
        Pair::new(&Site::new(1), &link, 0, Config::client(), Config::server(), Instant::now());
    let mut sent = 0;
    pair.saboteur = Some(Box::new(move |direction, _| {
        sent += u32::from(direction == Direction::Up);
        direction == Direction::Up && sent <= 14
    }));
    pair.dial();
    run(&mut pair, 9 * SECOND);
    let id = send(&mut pair, &request("GET", &[]), true);
    run(&mut pair, SECOND);
    assert_eq!(heads(pair.server()), [(id, request("GET", &[]))]);
}
