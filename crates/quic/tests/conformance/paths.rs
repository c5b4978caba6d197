//! Path validation, migration, MTU and ECN (RFC 9000 sections 8.2, 9, 13.4 and 14).

use std::net::{Ipv6Addr, SocketAddrV6};

use crate::support::*;

fn is_challenge(frame: &Frame) -> bool {
    matches!(frame, PathChallenge(_))
}

/// The peer sends from `host` from now on.
fn move_to(rig: &mut Rig, host: u8, padding: usize) {
    rig.peer.address = address(host, 1000);
    rig.send([Ping, Padding(padding)]);
}

#[test]
fn a_challenge_is_answered_at_once_on_its_path_and_padded_within_the_limit() {
    for (host, padding, sizes) in [(1, 1, 1200..=1200), (2, 1200, 1200..=1200), (2, 1, 30..=120)] {
        let mut rig = Rig::connected(Server);
        rig.send_from(address(host, 1000), [PathChallenge([7; 8]), Padding(padding)]);
        assert!(rig.has_sent(&PathResponse([7; 8])));
        rig.wait(ms(3000));
        let [answer] = &rig.with(|frame| matches!(frame, PathResponse(_)))[..] else {
            panic!("not one answer")
        };
        assert!(answer.sent.destination == address(host, 1000) && sizes.contains(&answer.sent.size));
    }
}

#[test]
fn a_client_answers_a_challenge_before_confirmation() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    rig.dial();
    rig.send_flight();
    rig.send([PathChallenge([7; 8])]);
    assert!(rig.has_sent(&PathResponse([7; 8])));
}

#[test]
fn a_reordered_or_probing_packet_does_not_move_the_path() {
    let mut rig = Rig::connected(Server);
    let late = rig.peer.draft(Data, [Ping]);
    rig.send([Ping]);
    let late = rig.seal(&late);
    assert!(rig.deliver(address(2, 1000), &late));
    assert_eq!(rig.quic().remote_address(), address(1, 1000));
    for frame in [PathChallenge([1; 8]), PathResponse([1; 8]), new_id(1, 0), Padding(9)] {
        assert!(rig.send_from(address(2, 1000), [frame]));
        assert_eq!(rig.quic().remote_address(), address(1, 1000));
    }
}

#[test]
fn only_a_client_moves_and_only_after_the_handshake() {
    let mut rig = Rig::connected(Client);
    assert!(!rig.send_from(address(2, 1000), [Close(1, vec![])]) && rig.is_open());

    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    let finished = rig.peer.flight().remove(0);
    let finished = rig.seal(&finished);
    assert!(!rig.deliver(address(2, 1000), &finished) && rig.responses.is_empty());
}

#[test]
fn both_paths_are_challenged_after_a_move() {
    let mut rig = Rig::connected(Server);
    move_to(&mut rig, 2, 1200);
    let challenges: Vec<_> =
        rig.with(is_challenge).iter().map(|it| (it.sent.destination, it.sent.size)).collect();
    assert_eq!(challenges, [(address(1, 1000), 1200), (address(2, 1000), 1200)]);
    // The answer counts wherever it comes from.
    let data = rig.monitor.challenges.iter().find(|(_, to)| **to == address(2, 1000)).map(|(data, _)| *data);
    rig.send_from(address(3, 1000), [PathResponse(data.unwrap())]);
    rig.packets.clear();
    let id = rig.open(Dir::Uni);
    rig.write(id, 0, 30_000);
    rig.wait(ms(10_000));
    assert!(rig.packets.len() > 20 && rig.packets.iter().all(|it| it.sent.destination == address(2, 1000)));
}

#[test]
fn an_unproven_new_address_gets_three_times_what_it_sent_and_is_given_up() {
    let mut rig = Rig::connected(Server);
    move_to(&mut rig, 2, 500);
    rig.send([PathResponse([0; 8])]);
    let id = rig.open(Dir::Uni);
    rig.write(id, 0, 30_000);
    rig.wait(ms(10_000));
    let (received, sent) = rig.monitor.traffic[&address(2, 1000)];
    assert!(sent > received && sent <= 3 * received);
    assert_eq!(rig.quic().remote_address(), address(1, 1000));
    assert_eq!(rig.packets.last().unwrap().sent.destination, address(1, 1000));
}

#[test]
fn a_changing_flow_label_does_not_lift_the_limit() {
    let from =
        |label| SocketAddrV6::new(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1), 1000, label, 0).into();
    let mut rig = Rig::connected(Server);
    rig.send_from(from(0), [Ping]);
    for count in 0..100 {
        rig.send_from(from(1), [PathChallenge([count; 8])]);
    }
    let (received, sent) = rig.monitor.traffic[&from(0)];
    assert!(sent <= 3 * received);
}

#[test]
fn a_short_challenge_is_followed_by_a_long_one() {
    let mut rig = Rig::connected(Server);
    move_to(&mut rig, 2, 1);
    assert!(rig.answer_challenge().sent.size < 1200);
    assert_eq!(rig.answer_challenge().sent.size, 1200);
    rig.packets.clear();
    rig.wait(ms(10_000));
    assert_eq!((rig.count(is_challenge), rig.quic().remote_address()), (0, address(2, 1000)));
}

#[test]
fn a_new_path_starts_afresh_unless_only_the_port_is_new() {
    let fresh = Rig::connected(Server).quic().stats().window;
    for (to, is_new) in [(address(2, 1000), true), (address(1, 1001), false)] {
        let mut rig = Rig::connected(Server);
        let id = rig.transfer(1_000_000);
        let before = rig.quic().stats();
        assert!(before.window > fresh);
        rig.write(id, 1_000_000, 5000);
        rig.wait(ms(5));
        let old = rig.peer.ack(Data).unwrap();
        rig.peer.address = to;
        rig.send([Ping, Padding(1200)]);
        rig.answer_challenge();
        // What took the old path says nothing of the new.
        rig.send([old]);
        let (after, min_rtt) = (rig.quic().stats(), rig.quic().min_rtt());
        assert_eq!([after.rtt > ms(100), min_rtt > ms(100), after.window <= fresh], [is_new; 3], "{after:?}");
    }
}

#[test]
fn each_path_has_its_own_connection_id() {
    let mut rig = Rig::connected(Server);
    rig.send([1, 2, 3].map(|sequence| new_id(sequence, 0)));
    for (host, frame) in [(2, PathChallenge([1; 8])), (3, PathChallenge([2; 8])), (3, Ping)] {
        rig.peer.engine_id = rig.monitor.ids[&u64::from(host)].0.clone();
        rig.send_from(address(host, 1000), [frame, Padding(1200)]);
    }
    let uses: std::collections::BTreeSet<_> =
        rig.packets.iter().map(|it| (&it.destination, it.sent.destination)).collect();
    let ids: std::collections::BTreeSet<_> = uses.iter().map(|(id, _)| id).collect();
    assert_eq!((uses.len(), ids.len()), (3, 3));

    let mut rig = Rig::connected(Client);
    rig.send([new_id(1, 0)]);
    rig.packets.clear();
    let now = rig.now;
    rig.quic().network_changed(now);
    rig.flush();
    assert!(!rig.packets.is_empty() && rig.packets.iter().all(|it| it.destination == 1u64.to_be_bytes()));
}

#[test]
fn answers_leave_from_the_address_that_was_written_to() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    (rig.local_ip, rig.policy) = (Some(address(100, 0).ip()), Policy::Retry);
    rig.handshake();
    rig.transfer(10_000);
    move_to(&mut rig, 2, 1200);
    assert!(rig.packets.iter().all(|packet| packet.sent.src_ip == rig.local_ip));
}

#[test]
fn an_mtu_black_hole_is_noticed() {
    for side in SIDES {
        let mut rig = Rig::connected(side);
        let id = rig.transfer(300_000);
        assert_eq!(rig.quic().stats().mtu, 1452);
        assert_eq!(rig.write(id, 300_000, 50_000), 50_000);
        let mut arrived = Vec::new();
        for _ in 0..200 {
            rig.wait(ms(20));
            let passing = rig.packets.drain(..).filter(|packet| packet.sent.size <= 1250);
            let (before, _) = (arrived.len(), arrived.extend(passing.map(|packet| packet.number)));
            if arrived.len() > before {
                rig.send([Frame::ack_of(arrived.iter().copied())]);
            }
        }
        assert_eq!((rig.quic().stats().mtu, rig.quic().memory().unacked), (1200, 0));
    }
}

#[test]
fn datagrams_stay_within_the_peers_limit() {
    let mut rig = Rig::connected_with(Server, |rig| rig.peer.parameters.set(3, 1300));
    rig.transfer(50_000);
    assert_eq!(rig.packets.iter().map(|packet| packet.sent.size).max(), Some(1300));
}

/// Has a PING sent, and acknowledges it with what `counts` makes of the number of marked packets. Returns whether
/// the next is marked.
fn report(rig: &mut Rig, counts: impl Fn(u64) -> Option<[u64; 3]>) -> bool {
    let marked = |rig: &Rig| rig.packets.iter().filter(|packet| packet.sent.ecn.is_some()).count() as u64;
    let Some(Ack { ranges, .. }) = rig.peer.ack(Data) else { unreachable!() };
    rig.send([Ack { ranges, delay: 0, ecn: counts(marked(rig)) }]);
    rig.quic().ping();
    rig.flush();
    rig.packets.last().unwrap().sent.ecn.is_some()
}

#[test]
fn ecn_stops_when_its_counts_are_wrong_and_the_connection_goes_on() {
    type Counts = fn(u64) -> Option<[u64; 3]>;
    let wrong: [Counts; 4] = [
        |_| None,
        |marked| Some([marked - 1, 0, 0]),
        |marked| Some([marked + 1, 0, 0]),
        |marked| Some([0, marked, 0]),
    ];
    for counts in wrong {
        let mut rig = Rig::new(Server, &tls::USUAL);
        rig.dial();
        rig.send_flight();
        assert!(report(&mut rig, |marked| Some([marked, 0, 0])));
        let old = rig.peer.ack(Data).unwrap();
        assert!(report(&mut rig, |marked| Some([marked, 0, 0])));
        rig.send([old]);
        assert!(report(&mut rig, |marked| Some([marked, 0, 0])));
        assert!(!report(&mut rig, counts));
        rig.transfer(20_000);
    }
}

#[test]
fn a_path_that_drops_marked_packets_is_used_without_them() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    rig.send_flight();
    rig.wait(ms(10_000));
    let marks: Vec<_> = rig.packets.iter().map(|packet| packet.sent.ecn.is_some()).collect();
    assert!(marks.contains(&true) && marks.ends_with(&[false]) && rig.is_open());
}
