//! Credit reaches the peer whichever packets are lost (RFC 9000 sections 4.2 and 13.3).

use crate::support::*;

fn narrow(repair: bool) -> Rig {
    Rig::connected_with(Server, |rig| {
        (rig.config.stream_window, rig.config.connection_window) = (1000, 1000);
        (rig.config.bidi_streams, rig.config.uni_streams, rig.config.repair) = (4, 2, repair);
    })
}

/// The highest limits among `packets`, for the connection and for stream 0.
fn limits<'a>(packets: impl Iterator<Item = &'a Packet>) -> (u64, u64) {
    packets.flat_map(|packet| &packet.frames).fold((0, 0), |(connection, stream), frame| match *frame {
        MaxData(limit) => (connection.max(limit), stream),
        MaxStreamData(0, limit) => (connection, stream.max(limit)),
        _ => (connection, stream),
    })
}

#[test]
fn no_limit_is_raised_by_a_copy_which_would_not_be_sent_again() {
    let mut rig = narrow(true);
    rig.send([stream(0, 0, 700, false)]);
    rig.quic().read(stream_id(0), 600).unwrap();
    rig.flush();
    let arrived = rig.packets.len();
    // Too little to be worth a frame of its own.
    rig.quic().read(stream_id(0), 100).unwrap();
    let until = rig.now + ms(1000);
    while rig.count(|frame| matches!(frame, MaxStreamData(..))) < 2 {
        assert!(rig.step(until), "there was no copy");
    }
    assert_eq!(limits(rig.packets.iter()), limits(rig.packets[..arrived].iter()));
}

#[test]
fn a_peer_that_is_blocked_at_an_old_limit_is_told_the_new_one_again() {
    let mut rig = narrow(false);
    rig.send([stream(0, 0, 1000, false), stream(6, 0, 0, true)]);
    rig.read(0);
    while let Some(id) = rig.quic().accept(Dir::Uni) {
        rig.quic().stop(id, 0u32.into());
    }
    rig.round_trip();
    for (blocked, grant) in [
        (DataBlocked(1000), MaxData(2000)),
        (StreamDataBlocked(0, 1000), MaxStreamData(0, 2000)),
        (StreamsBlocked(1, 2), MaxStreams(1, 3)),
    ] {
        // The grant, and its copy.
        assert_eq!(rig.count(|frame| *frame == grant), 2, "{grant:?}");
        rig.send([blocked]);
        assert_eq!(rig.count(|frame| *frame == grant), 3, "{grant:?}");
    }
    // One that knows the limit learns nothing from it, and might answer it for ever.
    rig.frames();
    rig.send([DataBlocked(2000), StreamDataBlocked(0, 2000), StreamsBlocked(1, 3)]);
    assert!(!rig.frames().iter().any(|it| matches!(it, MaxData(_) | MaxStreamData(..) | MaxStreams(..))));
}
