//! Rules that the engine keeps with other stacks, where it might be tempted not to.

use crate::support::*;

/// Whether each wait between the packets is longer than the one before.
fn backs_off(packets: &[Packet]) -> bool {
    let mut times: Vec<_> = packets.iter().map(|packet| packet.at).collect();
    times.dedup();
    assert!(times.len() > 2);
    times.windows(3).all(|at| at[2] - at[1] > at[1] - at[0])
}

#[test]
fn a_client_does_not_move_if_its_server_forbids_that() {
    const DISABLE_ACTIVE_MIGRATION: u64 = 0x0c;
    let mut rig =
        Rig::connected_with(Client, |rig| rig.peer.parameters.set_bytes(DISABLE_ACTIVE_MIGRATION, &[]));
    rig.send([new_id(1, 0)]);
    rig.wait(ms(100));
    rig.packets.clear();
    let now = rig.now;
    rig.quic().network_changed(now);
    rig.wait(ms(100));
    assert!(rig.packets.is_empty());
    assert_eq!(rig.lost(), Some(&ConnectionError::CannotMove));
}

#[test]
fn challenges_back_off() {
    let (mut rig, new) = (standard(Server), address(2, 1000));
    rig.send_from(new, [Ping, Padding(1200)]);
    rig.send_from(new, [Ping, Padding(1200)]);
    rig.wait(ms(3000));
    let mut challenges = rig.with(|frame| matches!(frame, PathChallenge(_)));
    challenges.retain(|packet| packet.sent.destination == new);
    assert!(backs_off(&challenges));
}

#[test]
fn the_probe_timeout_goes_on_doubling() {
    let mut rig = standard(Server);
    let id = rig.open(Dir::Uni);
    rig.write(id, 0, 10);
    rig.wait(ms(200));
    rig.packets.clear();
    rig.wait(ms(9000));
    assert!(backs_off(&rig.packets));
}
