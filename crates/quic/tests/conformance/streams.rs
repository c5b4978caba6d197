//! Streams and flow control (RFC 9000 sections 2 to 4). With the engine as server, it opens streams 1 and 3.

use crate::support::*;

fn narrow() -> Rig {
    Rig::connected_with(Server, |rig| {
        (rig.config.stream_window, rig.config.connection_window) = (1000, 1500);
        (rig.config.bidi_streams, rig.config.uni_streams, rig.config.repair) = (4, 2, false);
    })
}

#[test]
fn bytes_are_read_in_order_whatever_order_they_come_in() {
    let mut rig = Rig::connected(Server);
    for (offset, len) in [(900, 100), (300, 500), (200, 650), (0, 250), (0, 1000)] {
        rig.send([stream(8, offset, len, offset == 900)]);
    }
    let accepted: Vec<u64> = std::iter::from_fn(|| rig.quic().accept(Dir::Bi)).map(Into::into).collect();
    assert_eq!(accepted, [0, 4, 8]);
    assert_eq!(rig.read(8), content(8, 0, 1000));
    assert_eq!(rig.quic().read(stream_id(8), 1), Ok(None));
}

#[test]
fn a_stream_has_one_final_size() {
    for frames in [
        [stream(0, 0, 10, true), stream(0, 10, 1, false)],
        [stream(0, 0, 10, true), stream(0, 0, 9, true)],
        [stream(0, 0, 10, false), stream(0, 0, 9, true)],
        [stream(0, 0, 10, false), ResetStream(0, 0, 9)],
        [stream(0, 0, 10, true), ResetStream(0, 0, 11)],
        [ResetStream(0, 0, 10), stream(0, 10, 1, false)],
    ] {
        assert_rejects(Server, &frames, Code::FINAL_SIZE_ERROR);
    }
}

#[test]
fn frames_must_fit_their_streams_direction_and_existence() {
    let for_receivers = |id| [stream(id, 0, 1, false), ResetStream(id, 0, 0), StreamDataBlocked(id, 0)];
    let for_senders = |id| [StopSending(id, 0), MaxStreamData(id, 1)];
    for side in SIDES {
        let (ours, theirs) = (side as u64, 1 - side as u64);
        for frame in for_receivers(2 + ours).into_iter().chain(for_senders(2 + theirs)) {
            let mut rig = Rig::connected(side);
            rig.open(Dir::Uni);
            rig.send([frame]);
            assert_eq!(rig.close_code(), Some(Code::STREAM_STATE_ERROR.into()));
        }
        for frame in for_receivers(ours).into_iter().chain(for_senders(ours)).chain(for_senders(2 + ours)) {
            assert_rejects(side, &[frame], Code::STREAM_STATE_ERROR);
        }
    }
}

#[test]
fn the_peer_is_held_to_its_limits() {
    for (within, beyond, code) in [
        (stream(0, 999, 1, false), stream(0, 1000, 1, false), Code::FLOW_CONTROL_ERROR),
        (stream(0, 999, 1, false), stream(4, 500, 1, false), Code::FLOW_CONTROL_ERROR),
        (stream(0, 999, 1, false), ResetStream(4, 0, 501), Code::FLOW_CONTROL_ERROR),
        (Ping, ResetStream(4, 0, 1001), Code::FLOW_CONTROL_ERROR),
        (stream(12, 0, 1, false), stream(16, 0, 1, false), Code::STREAM_LIMIT_ERROR),
        (stream(6, 0, 1, false), stream(10, 0, 1, false), Code::STREAM_LIMIT_ERROR),
        (StopSending(12, 0), MaxStreamData(16, 0), Code::STREAM_LIMIT_ERROR),
    ] {
        let mut rig = narrow();
        rig.send([within]);
        assert!(rig.is_open());
        rig.send([beyond]);
        assert_eq!(rig.close_code(), Some(code.into()));
    }
}

#[test]
fn the_engine_keeps_to_limits_that_only_rise() {
    let mut rig = Rig::connected_with(Server, |rig| {
        [(4, 8000), (7, 1000), (9, 2)].into_iter().for_each(|(id, value)| rig.peer.parameters.set(id, value));
    });
    assert_eq!([rig.open(Dir::Uni), rig.open(Dir::Uni)], [3, 7]);
    assert_eq!(rig.quic().open(Dir::Uni), None);
    assert_eq!(rig.write(3, 0, 20_000), 1000);
    rig.send([
        MaxStreamData(3, 2000),
        MaxStreamData(3, 1500),
        MaxStreams(1, 3),
        MaxStreams(1, 1),
        MaxData(10),
    ]);
    assert_eq!(rig.write(3, 1000, 20_000), 1000);
    assert_eq!((rig.open(Dir::Uni), rig.quic().open(Dir::Uni)), (11, None));
    rig.send([MaxStreamData(3, 100_000)]);
    assert!((1..=6000).contains(&rig.write(3, 2000, 20_000)));
    rig.round_trip();
    assert!(rig.is_open());
}

#[test]
fn credit_returns_unasked_as_data_is_read() {
    let mut rig = narrow();
    rig.send([stream(2, 0, 1000, false)]);
    rig.read(2);
    assert!(rig.has_sent(&MaxData(2500)) && rig.has_sent(&MaxStreamData(2, 2000)));
    rig.send([stream(2, 1000, 0, true)]);
    rig.read(2);
    assert!(rig.has_sent(&MaxStreams(1, 3)));
}

#[test]
fn credit_returns_after_a_reset() {
    let mut rig = narrow();
    rig.send([stream(2, 0, 100, false), ResetStream(2, 5, 1000)]);
    assert!(rig.has_sent(&MaxData(2500)));
    assert_eq!(rig.quic().received_reset(stream_id(2)), Some(5u32.into()));
    rig.flush();
    assert!(rig.has_sent(&MaxStreams(1, 3)));
}

#[test]
fn credit_returns_after_a_stop() {
    let mut rig = narrow();
    rig.send([stream(2, 0, 500, false)]);
    rig.quic().stop(stream_id(2), 5u32.into());
    rig.flush();
    assert!(rig.has_sent(&StopSending(2, 5)) && rig.has_sent(&MaxData(2000)));
    rig.send([ResetStream(2, 5, 1000)]);
    assert!(rig.has_sent(&MaxData(2500)) && rig.has_sent(&MaxStreams(1, 3)));
}

#[test]
fn a_stop_is_answered_with_one_unchanging_reset() {
    let mut rig = Rig::connected(Server);
    rig.send([stream(0, 0, 10, false)]);
    rig.write(0, 0, 3000);
    rig.wait(ms(5));
    rig.send([StopSending(0, 5)]);
    assert_eq!(rig.write(0, 3000, 10), 0);
    rig.quic().reset(stream_id(0), 6u32.into());
    rig.wait(ms(3000));
    assert!(rig.count(|frame| *frame == ResetStream(0, 5, 3000)) > 1);

    // The other half goes on, and nothing more is said of this one.
    rig.round_trip();
    rig.packets.clear();
    rig.send([stream(0, 10, 10, false), StopSending(0, 5)]);
    rig.wait(ms(3000));
    assert_eq!(rig.read(0), content(0, 0, 20));
    assert_eq!(rig.count(|frame| matches!(frame, ResetStream(..) | Stream { .. })), 0);
}

#[test]
fn nothing_is_written_past_a_streams_end() {
    let mut rig = Rig::connected(Server);
    let id = rig.transfer(100);
    rig.quic().finish(stream_id(id)).unwrap();
    assert_eq!(rig.write(id, 100, 1), 0);
    rig.round_trip();
    rig.packets.clear();
    rig.quic().reset(stream_id(id), 1u32.into());
    rig.wait(ms(3000));
    assert_eq!(rig.count(|frame| matches!(frame, ResetStream(..) | Stream { .. })), 0);
}
