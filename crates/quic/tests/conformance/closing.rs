//! The ends of a connection (RFC 9000 section 10).

use crate::support::*;

fn close(rig: &mut Rig) {
    let now = rig.now;
    rig.quic().close(now, 77u32.into(), vec![b'x'; 300].into());
    rig.flush();
}

#[test]
fn the_idle_timeout_is_at_least_three_probe_timeouts() {
    for (idle, max_ack_delay, least, most) in [(200, 1000, 3060, 3400), (5000, 25, 4900, 5000)] {
        let mut rig = Rig::connected_with(Server, |rig| {
            rig.peer.parameters.set(1, idle);
            rig.peer.parameters.set(0x0b, max_ack_delay);
        });
        rig.wait(ms(least));
        assert!(rig.is_open());
        rig.wait(ms(most - least));
        assert!(rig.lost() == Some(&ConnectionError::TimedOut) && rig.close_code().is_none());
    }
}

#[test]
fn a_closing_connection_answers_ever_more_seldom_and_only_at_its_own_address() {
    let mut rig = Rig::connected(Server);
    close(&mut rig);
    for count in 0..1000 {
        rig.send_from(address(1 + (count % 2) as u8, 1000), [Ping]);
    }
    assert!((2..=11).contains(&rig.packets.len()));
    for packet in &rig.packets {
        assert!(packet.space == Data && matches!(packet.frames[..], [Ack { .. }, ApplicationClose(77, _)]));
        assert_eq!(packet.sent.destination, rig.peer.address);
    }
    rig.wait(ms(1000));
    assert!(rig.quic().is_drained());
}

#[test]
fn closing_keeps_to_the_amplification_limit() {
    let mut moved = Rig::connected(Server);
    moved.peer.address = address(2, 1000);
    moved.send([Ping]);
    let mut unproven = Rig::new(Server, &tls::LONG);
    unproven.dial();
    for mut rig in [moved, unproven] {
        close(&mut rig);
        for _ in 0..20 {
            rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..]].concat());
            let (received, sent) = rig.monitor.traffic[&rig.peer.address];
            assert!(sent <= 3 * received);
        }
    }
}

#[test]
fn a_draining_connection_sends_nothing() {
    for (side, frame) in [(Server, Close(1, vec![])), (Client, ApplicationClose(1, vec![]))] {
        let mut rig = Rig::connected(side);
        rig.send([ImmediateAck, frame]);
        close(&mut rig);
        rig.send([ImmediateAck]);
        rig.wait(ms(1000));
        assert!(rig.lost().is_some() && rig.packets.is_empty() && rig.quic().is_drained());
    }
}

#[test]
fn an_applications_reason_stays_out_of_the_handshakes_packets() {
    for side in SIDES {
        let mut rig = Rig::new(side, &tls::USUAL);
        rig.dial();
        rig.packets.clear();
        close(&mut rig);
        assert!(rig.packets[0].space == Initial);
        for packet in rig.packets.iter().filter(|packet| packet.space != Data) {
            assert_eq!(packet.frames[0], Close(Code::APPLICATION_ERROR.into(), vec![]));
        }
    }
}
