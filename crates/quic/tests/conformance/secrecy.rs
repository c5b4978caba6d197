//! Moves with no spare connection ID, and early data that stays unopened.

use crate::support::*;

#[test]
fn a_client_uses_each_id_on_one_network_and_ends_the_connection_when_none_is_left() {
    let mut rig = Rig::connected(Client);
    rig.send((1..4).map(|sequence| new_id(sequence, 0)).collect::<Vec<_>>());
    for sequence in 1..=4u64 {
        rig.packets.clear();
        let now = rig.now;
        rig.quic().network_changed(now);
        rig.wait(ms(100));
        assert_eq!(rig.packets.is_empty(), sequence == 4);
        assert!(rig.packets.iter().all(|it| it.destination == sequence.to_be_bytes()));
    }
    assert_eq!(rig.lost(), Some(&ConnectionError::CannotMove));
}

#[test]
fn a_server_with_no_spare_id_follows_a_client_that_changed_its_own() {
    let mut rig = Rig::connected(Server);
    let new = address(2, 1000);
    rig.peer.engine_id = rig.monitor.ids[&2].0.clone();
    rig.send_from(new, [Ping, Padding(1200)]);
    rig.wait(ms(100));
    assert!(rig.packets.iter().any(|it| it.sent.destination == new));
}

#[test]
fn a_server_learns_that_its_client_is_real_without_opening_an_early_packet() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    rig.peer.run_tls();
    assert!(!rig.quic().has_peer_answered());
    let id = rig.packets[0].source.clone();
    rig.deliver(rig.peer.address, &[&[0x40], &id[..], &[7; 40]].concat());
    assert!(rig.quic().has_peer_answered());
}
