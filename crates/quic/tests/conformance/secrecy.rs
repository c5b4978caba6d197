//! What keeps a connection's paths unlinked, and its early data unopened.

use crate::support::*;

#[test]
fn a_client_with_no_spare_id_ends_the_connection_rather_than_show_its_id_on_a_new_path() {
    let mut rig = Rig::connected(Client);
    rig.packets.clear();
    let now = rig.now;
    rig.quic().network_changed(now);
    rig.wait(ms(1000));
    assert!(rig.packets.is_empty() && !rig.is_open());
}

#[test]
fn a_server_follows_a_client_that_changed_its_id_only_once_it_can_change_too() {
    let mut rig = Rig::connected(Server);
    let new = address(2, 1000);
    rig.peer.engine_id = rig.monitor.ids[&2].0.clone();
    rig.send_from(new, [Ping, PathChallenge([1; 8]), Padding(1200)]);
    rig.wait(ms(100));
    assert!(rig.packets.iter().all(|it| it.sent.destination != new));
    rig.send_from(new, [new_id(1, 0), Ping, Padding(1200)]);
    let moved: Vec<_> = rig.packets.iter().filter(|it| it.sent.destination == new).collect();
    assert!(!moved.is_empty() && moved.iter().all(|it| it.destination == 1u64.to_be_bytes()));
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
