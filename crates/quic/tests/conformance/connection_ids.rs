//! Connection IDs and stateless resets (RFC 9000 sections 5.1 and 10.3).

use crate::peer::keyholder::{Peer, RESET_TOKEN};
use crate::support::*;

fn token_of(frame: Frame) -> [u8; 16] {
    let NewConnectionId { token, .. } = frame else { unreachable!() };
    token
}

fn reset(first: u8, token: [u8; 16]) -> Vec<u8> {
    [&[first; 25][..], &token].concat()
}

#[test]
fn ids_are_issued_in_order_within_the_limit_and_all_work() {
    for (side, limit) in [(Server, 2), (Client, 3), (Server, 100)] {
        let mut rig = Rig::connected_with(side, |rig| rig.peer.parameters.set(0x0e, limit));
        let (first, active) = (rig.peer.engine_id.clone(), limit.min(4));
        assert!(rig.monitor.ids.keys().copied().eq(1..active));
        for id in rig.monitor.ids.clone().into_values().map(|(id, _)| id).chain([first.clone()]).rev() {
            rig.peer.engine_id = id;
            assert!(rig.send([Ping]));
        }
        rig.send([RetireConnectionId(0)]);
        assert!(rig.monitor.ids.keys().copied().eq(1..=active));
        rig.peer.engine_id = first;
        assert!(!rig.send([Ping]));
    }
}

#[test]
fn an_id_that_was_never_issued_cannot_be_retired() {
    SIDES
        .into_iter()
        .for_each(|side| assert_rejects(side, &[RetireConnectionId(4)], Code::PROTOCOL_VIOLATION));
}

#[test]
fn the_peer_may_have_four_ids_and_repeat_them() {
    let mut rig = Rig::connected(Server);
    rig.send([1, 2, 3, 3, 1].map(|sequence| new_id(sequence, 0)));
    assert!(rig.is_open());
    rig.send([new_id(4, 0)]);
    assert_eq!(rig.close_code(), Some(Code::CONNECTION_ID_LIMIT_ERROR.into()));
}

#[test]
fn a_peer_with_an_empty_id_can_issue_no_other() {
    let mut rig = Rig::connected_with(Server, |rig| {
        rig.peer.id.clear();
        rig.peer.parameters.set_bytes(0x0f, &[]);
    });
    rig.send([new_id(1, 0)]);
    assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()));
}

#[test]
fn ids_are_retired_on_request_even_if_they_come_late() {
    let mut rig = standard(Server);
    rig.send([new_id(1, 0), new_id(2, 0), new_id(3, 0), new_id(6, 5)]);
    rig.send([new_id(4, 1), new_id(7, 0)]);
    for sequence in 0..8 {
        assert_eq!(rig.has_sent(&RetireConnectionId(sequence)), sequence < 5);
    }
    assert!(rig.packets.iter().all(|packet| packet.destination == 6u64.to_be_bytes()));
}

#[test]
fn a_stateless_reset_is_shorter_than_its_cause() {
    let mut rig = Rig::connected(Server);
    let (id, token) = rig.monitor.ids[&1].clone();
    let answers = |rig: &mut Rig, len: usize| {
        rig.deliver(rig.peer.address, &[&[0x40], &id[..], &vec![0; len - 9]].concat());
        std::mem::take(&mut rig.responses)
    };
    assert!(answers(&mut rig, 100).is_empty(), "a live connection is reset");
    rig.weigh();
    for len in (9..100).chain([1200]) {
        let resets = answers(&mut rig, len);
        assert_eq!(resets.len(), usize::from(len > 21));
        assert!(
            resets.iter().all(|it| (21..len).contains(&it.len()) && it[0] >> 6 == 1 && it.ends_with(&token))
        );
    }
}

#[test]
fn a_stateless_reset_in_any_form_ends_the_connection_in_silence() {
    for first in [0x40, 0x00, 0xc0, 0xff] {
        let mut rig = Rig::connected(Client);
        for at in 0..16 {
            let mut near = RESET_TOKEN;
            near[at] ^= 1;
            rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..], &reset(first, near)].concat());
        }
        assert!(rig.is_open());
        rig.quic().ping();
        rig.receive(rig.peer.address, &reset(first, RESET_TOKEN));
        rig.send([Ping]);
        rig.wait(ms(5000));
        assert!(
            rig.lost() == Some(&ConnectionError::Reset) && rig.packets.is_empty() && rig.quic().is_drained()
        );
        rig.deliver(rig.peer.address, &reset(first, RESET_TOKEN));
        assert!(rig.quic().is_drained());
    }
}

#[test]
fn only_the_token_of_the_id_in_use_resets() {
    let mut rig = Rig::connected(Client);
    rig.send([new_id(1, 1), new_id(2, 0)]);
    for (token, is_in_use) in
        [(RESET_TOKEN, false), (token_of(new_id(2, 0)), false), (token_of(new_id(1, 0)), true)]
    {
        rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..], &reset(0, token)].concat());
        assert_eq!(rig.is_open(), !is_in_use);
    }
}

#[test]
fn a_reset_token_follows_its_client_to_a_new_address() {
    let mut rig = Rig::connected(Server);
    rig.send([new_id(1, 1)]);
    rig.peer.address = address(1, 1001);
    rig.send([Ping]);
    rig.deliver(rig.peer.address, &reset(0x40, token_of(new_id(1, 0))));
    assert_eq!(rig.lost(), Some(&ConnectionError::Reset));
}

/// Some clients fill their first datagram with zeros after the packet.
#[test]
fn one_clients_reset_token_does_not_capture_anothers_hello() {
    let mut rig = Rig::connected(Server);
    rig.send([NewConnectionId { sequence: 1, retire_prior_to: 1, id: vec![1; 8], token: [0; 16] }]);
    let mut other = Peer::new(Client, address(2, 1000), tls::USUAL.clone());
    other.use_initial_id(b"other id");
    let mut hello = other.flight().remove(0);
    hello.len = 0;
    let mut datagram = other.seal(&hello).0;
    datagram.resize(1200, 0);
    let event =
        rig.endpoint.handle(rig.now, FourTuple::from_remote(other.address), None, &datagram, &mut Vec::new());
    assert!(matches!(event, Some(DatagramEvent::NewConnection(_))), "{event:?}");
}

/// No test could time a few nanoseconds, so this one reads the source.
#[test]
fn reset_tokens_are_compared_in_constant_time() {
    let source = include_str!("../../src/cid.rs");
    let (_, body) = source.split_once("impl PartialEq for ResetToken").expect("equality is not derived");
    assert!(body.split_once("\n}").unwrap().0.contains("self.0.ct_eq(&other.0).into()"));
    assert!(
        include_str!("../../src/connection/receive.rs").contains("tail == self.path.peer_ids.reset_token")
    );
}
