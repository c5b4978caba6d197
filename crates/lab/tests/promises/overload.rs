//! What a connection does for a server that is short of time: it keeps bulk data back, and spares it packets.

use larkwire_h3::{Config, Recv};
use larkwire_lab::link::LinkSpec;
use larkwire_lab::sim::Pair;

use crate::harness::*;

#[test]
fn held_bulk_data_lets_awaited_responses_pass_and_follows_once_it_is_let_go() {
    let mut pair: Pair = connect_with(LinkSpec::city(), Config::client(), Config::server());
    let ids = ["u=5", "u=1", "u=1"].map(|it| send(&mut pair, &request("GET", &[("priority", it)]), true));
    run(&mut pair, 2 * SECOND);
    assert_eq!(heads(pair.server()).len(), 3);
    pair.server().unwrap().quic_mut().hold_bulk(true);
    let sizes = [200_000, 500, 30_000];
    let mut received = [0; 3];
    let mut receive = |pair: &mut Pair| {
        run(pair, 5 * SECOND);
        events(pair.client());
        for (id, bytes) in ids.into_iter().zip(&mut received) {
            *bytes += drain(pair.now, pair.client(), id).0.len();
        }
        received
    };
    for (id, bytes) in ids.into_iter().zip(sizes) {
        respond(&mut pair, id, vec![7; bytes], true);
    }
    let [tile, awaited @ ..] = receive(&mut pair);
    assert!(tile < 100_000 && awaited == sizes[1..], "{tile} {awaited:?}");
    assert!(pair.server().unwrap().quic().has_held_bulk());

    pair.server().unwrap().quic_mut().hold_bulk(false);
    assert_eq!(receive(&mut pair), sizes);
    assert!(matches!(drain(pair.now, pair.client(), ids[0]).1, Recv::Failed(_)), "it has ended");
}

/// How many packets a client sends in 10 s for a request that its server does not acknowledge.
fn packets_into_a_silence(is_rationed: bool, extra: &[(&str, &str)]) -> u64 {
    let mut pair: Pair = connect();
    send(&mut pair, &request("POST", extra), true);
    pair.server().unwrap().set_ration(is_rationed);
    run(&mut pair, SECOND);
    assert_eq!(pair.client().unwrap().is_rationed(), is_rationed);
    pair.take_server();
    let before = pair.client().unwrap().stats().quic.sent_packets;
    run(&mut pair, 10 * SECOND);
    pair.client().unwrap().stats().quic.sent_packets - before
}

#[test]
fn a_rationed_client_sends_a_packet_a_second_at_most_unless_a_keyed_write_waits() {
    let usual = packets_into_a_silence(false, &[]);
    let rationed = packets_into_a_silence(true, &[]);
    assert!(usual > 30 && (3..=10).contains(&rationed), "{usual} {rationed}");
    assert!(packets_into_a_silence(true, &[("idempotency-key", "7")]) > 30);
}

#[test]
fn a_ration_holds_until_the_server_ends_it_and_only_larkwires_client_is_told() {
    for is_standard in [false, true] {
        let client = if is_standard { Config::client().standard() } else { Config::client() };
        let mut pair: Pair = connect_with(LinkSpec::clean(), client, Config::server());
        for is_on in [true, true, false, true] {
            pair.server().unwrap().set_ration(is_on);
            run(&mut pair, 20 * SECOND);
            assert_eq!(pair.client().unwrap().is_rationed(), is_on && !is_standard);
        }
    }
}
