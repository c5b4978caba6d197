//! Whatever a peer sends, no queue or buffer grows without bound.

use larkwire_quic::STREAM_STATE_BYTES;

use crate::peer::keyholder::Peer;
use crate::support::*;

/// Checks that ten times as many steps take next to no more memory.
#[track_caller]
fn assert_levels_off(start: impl Fn() -> Rig, step: impl Fn(&mut Rig, u64)) {
    let [few, many] = [700, 7000].map(|steps| {
        let mut rig = start();
        (0..steps).for_each(|count| step(&mut rig, count));
        assert!(rig.is_open());
        rig.weigh()
    });
    assert!(many < few + 4096, "{few} bytes grew to {many}");
}

/// Gives the engine no turn to send.
fn push(rig: &mut Rig, frames: impl Into<Vec<Frame>>) {
    let draft = rig.peer.draft(Data, frames);
    let packet = rig.seal(&draft);
    assert!(rig.receive(rig.peer.address, &packet));
}

fn congested() -> Rig {
    let mut rig = Rig::connected(Server);
    rig.fill_window();
    rig
}

#[test]
fn challenges_do_not_pile_up() {
    assert_levels_off(congested, |rig, count| push(rig, [PathChallenge(count.to_be_bytes())]));
}

#[test]
fn ids_that_the_peer_retires_unseen_do_not_pile_up() {
    assert_levels_off(congested, |rig, count| _ = rig.send([RetireConnectionId(count + 1)]));
}

#[test]
fn retirements_that_are_never_acknowledged_do_not_pile_up() {
    let mut rig = congested();
    (1..100).for_each(|sequence| _ = rig.send([new_id(sequence, sequence)]));
    assert_eq!(rig.close_code(), Some(Code::CONNECTION_ID_LIMIT_ERROR.into()));
}

#[test]
fn events_do_not_pile_up() {
    assert_levels_off(congested, |rig, count| push(rig, [MaxStreams(count % 2, 200 + count)]));
}

#[test]
fn gaps_in_packet_numbers_do_not_pile_up() {
    let step = |rig: &mut Rig, _| {
        rig.peer.levels[2].next_number += 1;
        rig.send([Ping]);
        let is_long = |frame: &Frame| matches!(frame, Ack { ranges, .. } if ranges.len() > 33);
        assert!(!rig.frames().iter().any(is_long));
    };
    assert_levels_off(congested, step);
}

/// The peer takes every other byte of a trickle, so each packet of retransmissions holds a hundred frames.
fn take_every_other_byte(rig: &mut Rig) {
    let id = rig.open(Dir::Uni);
    for offset in 0..300 {
        rig.write(id, offset, 1);
        rig.wait(Duration::from_micros(20));
    }
    let odd = rig.with(|frame| matches!(frame, Stream { offset, .. } if offset % 2 == 1));
    odd.chunks(30).for_each(|odd| _ = rig.send([Frame::ack_of(odd.iter().map(|packet| packet.number))]));
    for _ in 0..200 {
        // It acknowledges only an acknowledgement, which shows the rest to be lost and settles none.
        rig.wait(ms(30));
        rig.send([ImmediateAck]);
        let number = rig.packets.last().unwrap().number;
        rig.quic().ping();
        rig.flush();
        rig.send([Frame::ack([number..=number])]);
    }
}

#[test]
#[should_panic(expected = "known bug R15")]
fn the_record_of_tiny_frames_keeps_to_the_memory_for_sending() {
    const ALLOWED: usize = 64 * 1024;
    let mut rig = standard(Server);
    rig.quic().set_send_buffer(ALLOWED);
    take_every_other_byte(&mut rig);
    let memory = rig.quic().memory();
    assert!(memory.unacked + memory.sent_packets <= ALLOWED, "known bug R15: {memory:?}");
}

#[test]
fn the_record_of_tiny_frames_does_not_pile_up() {
    let mut rig = standard(Server);
    take_every_other_byte(&mut rig);
    let (record, bound) = (rig.quic().memory().sent_packets, larkwire_quic::record_bytes(300) / 3);
    assert!((100_000..=bound).contains(&record), "{record}");
    let (is_open, held) = (rig.is_open(), rig.weigh());
    assert!(is_open && held < 400_000, "{held}");
}

#[test]
fn a_client_keeps_little_of_huge_packets_for_parity() {
    let mut rig = Rig::connected(Client);
    for _ in 0..300 {
        rig.peer.levels[2].next_number += 3;
        rig.send([stream(3, 0, 60_000, false)]);
    }
    let (is_open, held) = (rig.is_open(), rig.weigh());
    assert!(is_open && (300_000..450_000).contains(&held), "{held}");
}

/// Each response starts as an urgent one, in the room that is kept for those, and then turns out to be long.
#[test]
fn responses_that_grow_do_not_overfill_the_send_buffer() {
    let mut rig = Rig::connected_with(Server, |rig| rig.config.send_buffer = 100_000);
    for id in (0..500).map(|index| 4 * index) {
        rig.send([stream(id, 0, 1, true)]);
        let written = rig.write(id, 0, 1000);
        rig.write(id, written as u64, 10_000);
    }
    let (unacked, limit) = (rig.quic().memory().unacked, rig.config.send_buffer as usize);
    assert!(unacked <= limit + limit / 32, "{unacked}");
}

#[test]
fn packets_without_keys_do_not_pile_up() {
    let start = || {
        let mut rig = Rig::new(Server, &tls::USUAL);
        rig.dial();
        rig
    };
    for len in [1, 1400] {
        assert_levels_off(start, |rig, _| {
            rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..], &vec![0; len]].concat());
        });
    }
    let mut rig = start();
    (0..40).for_each(|_| {
        _ = rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..], &[0; 9000]].concat())
    });
    assert!(rig.weigh() < 64 * 1024);
}

#[test]
fn attempts_that_await_a_decision_do_not_pile_up() {
    let (mut rig, path) = (Rig::new(Server, &tls::USUAL), FourTuple::from_remote(address(1, 1000)));
    let mut stranger = Peer::new(Client, address(1, 1000), tls::USUAL.clone());
    stranger.use_initial_id(b"first id");
    let draft = stranger.draft(Initial, [Ping]);
    let mut datagram = stranger.seal(&draft).0;
    let mut held_after = |ids: &mut dyn Iterator<Item = u64>| {
        let flood = || {
            for id in ids {
                datagram[6..14].copy_from_slice(&id.to_be_bytes());
                _ = rig.endpoint.handle(rig.now, path, None, &datagram, &mut Vec::new());
            }
        };
        allocation_counter::measure(flood).bytes_current
    };
    assert!(held_after(&mut std::iter::repeat_n(0, 1000)) < 10_000);
    assert!(held_after(&mut (0..10_000)) > 0);
    assert_eq!(held_after(&mut (10_000..20_000)), 0);
}

#[test]
fn fragments_take_no_more_than_the_window_allows() {
    let idle = Rig::connected(Server).weigh();
    // Single bytes with gaps, then long overlaps, and the first byte never comes.
    for (streams, stride, len) in [(2, 2, 1), (2, 100, 1000), (400, 2, 1), (400, 10, 100)] {
        let mut rig = Rig::connected(Server);
        let span = u64::from(rig.config.connection_window) / streams - len;
        let offsets = (1..span).step_by(stride);
        let frames: Vec<_> = offsets
            .flat_map(|at| (0..streams).map(move |id| stream(4 * id, at, len as usize, false)))
            .collect();
        frames.chunks(1 + 150 / len as usize).for_each(|frames| _ = rig.send(frames));
        assert!(rig.is_open());
        let (bound, held) =
            (rig.config.receive_bytes() + streams as usize * STREAM_STATE_BYTES, rig.weigh() - idle);
        assert!(held <= bound, "{held} bytes, and at most {bound}");
    }
}

#[test]
fn fragments_of_a_hello_take_little() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    let frames: Vec<_> = (1..8000).map(|at| Crypto(2 * at, vec![1])).collect();
    frames.chunks(200).for_each(|frames| _ = rig.send_in(Initial, frames));
    (1..1000).for_each(|at| _ = rig.send_in(Initial, [Crypto(at, vec![1; 1000])]));
    assert!(rig.is_open() && rig.weigh() < 48 * 1024);

    // Nor does one that is in order and never ends.
    let mut rig = Rig::new(Server, &tls::USUAL);
    (0..100).for_each(|at| _ = rig.send_in(Initial, [Crypto(1000 * at, vec![1; 1000])]));
    assert!(rig.lost().is_some());
}
