//! Headers, packet numbers, frame encodings and acknowledgements (RFC 9000 sections 12, 13, 17 and 19).

use crate::support::*;

#[test]
fn a_duplicate_has_no_effect() {
    for side in SIDES {
        let mut rig = Rig::connected(side);
        let draft = rig.peer.draft(Data, [PathChallenge([1; 8])]);
        assert!(rig.send_draft(&draft));
        rig.wait(ms(30));
        assert_eq!(rig.count(|frame| *frame == PathResponse([1; 8])), 1);
        let heard_at = rig.quic().heard_at();
        rig.packets.clear();
        for newer in [0, 5000] {
            assert!(!rig.send_draft(&draft));
            assert!(!rig.send_draft(&crate::peer::keyholder::Draft {
                frames: vec![Close(1, vec![])],
                ..draft.clone()
            }));
            assert!(rig.is_open() && !rig.has_sent(&PathResponse([1; 8])));
            assert!(newer > 0 || rig.quic().heard_at() == heard_at);
            rig.peer.levels[2].next_number += 5000;
            rig.send([Ping]);
        }
    }
}

#[test]
fn a_duplicate_has_no_effect_during_the_handshake() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    for space in [Initial, Handshake] {
        let mut draft = rig.peer.draft(space, [Ping]);
        assert!(rig.send_draft(&draft));
        draft.frames = vec![Close(1, vec![])];
        assert!(!rig.send_draft(&draft) && rig.is_open());
    }
}

#[test]
fn a_packet_that_was_not_kept_is_not_acknowledged_or_read_twice() {
    let mut rig = Rig::connected(Server);
    let gaps = (1..20).map(|at| stream(0, 2 * at, 1, false));
    let draft = rig.peer.draft(Data, gaps.chain([PathChallenge([1; 8])]).collect::<Vec<_>>());
    rig.send_draft(&draft);
    assert!(!rig.send_draft(&draft));
    rig.send([Ping]);
    rig.wait(ms(30));
    assert!(!rig.has_acked(draft.number) && rig.has_acked(draft.number + 1));
    assert_eq!(rig.count(|frame| *frame == PathResponse([1; 8])), 1);
}

#[test]
fn a_forgery_does_not_use_up_its_number() {
    let mut rig = Rig::connected(Server);
    let draft = rig.peer.draft(Data, [Ping]);
    let genuine = rig.seal(&draft);
    for at in 0..genuine.len() {
        for bit in [0x04, 0x08, 0x10] {
            let mut forged = genuine.clone();
            forged[at] ^= bit;
            assert!(!rig.deliver(rig.peer.address, &forged));
        }
        assert!(!rig.deliver(rig.peer.address, &genuine[..at]));
    }
    rig.wait(ms(30));
    assert!(rig.is_open() && !rig.has_acked(draft.number));
    assert!(rig.deliver(rig.peer.address, &genuine));
}

#[test]
fn reserved_bits_count_only_in_a_genuine_packet() {
    for (space, bits) in [(Data, 0x08), (Data, 0x10), (Handshake, 0x04), (Initial, 0x08)] {
        let mut rig = Rig::new(Server, &tls::USUAL);
        if space == Data {
            rig.handshake()
        } else {
            rig.dial()
        }
        let mut draft = rig.peer.draft(space, [Padding(40), Ping]);
        draft.bits = bits;
        let mut packet = rig.seal(&draft);
        *packet.last_mut().unwrap() ^= 1;
        rig.deliver(rig.peer.address, &packet);
        assert!(rig.is_open());
        rig.send_draft(&draft);
        assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()));
    }
}

#[test]
fn the_fixed_bit_is_required_and_the_spin_bit_ignored() {
    for (space, bits, is_read) in [(Data, 0x40, false), (Handshake, 0x40, false), (Data, 0x20, true)] {
        let mut rig = Rig::new(Server, &tls::USUAL);
        if space == Data {
            rig.handshake()
        } else {
            rig.dial()
        }
        let mut draft = rig.peer.draft(space, [Ping]);
        draft.bits = bits;
        assert_eq!(rig.send_draft(&draft), is_read);
        rig.wait(ms(30));
        assert!(rig.is_open());
    }
}

#[test]
fn a_packet_needs_a_frame() {
    SIDES.into_iter().for_each(|side| assert_rejects(side, &[], Code::PROTOCOL_VIOLATION));
}

#[test]
fn unknown_and_malformed_frames_are_encoding_errors() {
    let id = |len, retire_prior_to| NewConnectionId {
        sequence: 1,
        retire_prior_to,
        id: vec![1; len],
        token: [1; 16],
    };
    let mut frames = vec![
        Raw(varints(&[2, 3, 0, 0, 4])),
        Raw(varints(&[2, 3, 0, 1, 1, 1, 0])),
        Raw(varints(&[2, 3, 0, MAX_VARINT, 0])),
        Crypto(MAX_VARINT, vec![1]),
        stream(0, MAX_VARINT, 1, false),
        NewToken(vec![]),
        MaxStreams(0, (1 << 60) + 1),
        MaxStreams(1, (1 << 60) + 1),
        StreamsBlocked(0, (1 << 60) + 1),
        id(0, 0),
        id(21, 0),
        id(8, 2),
    ];
    frames.extend([0x20, 0x30, 0x31, 0x1234, MAX_VARINT].map(|kind| Raw(varints(&[kind]))));
    for whole in
        [stream(0, 1, 3, true), id(8, 0), ResetStream(0, 1, 1), PathChallenge([1; 8]), Close(1, vec![1])]
    {
        frames.extend((1..whole.encode().len()).map(|len| Raw(whole.encode()[..len].to_vec())));
    }
    for (side, frame) in SIDES.into_iter().flat_map(|side| frames.iter().map(move |frame| (side, frame))) {
        assert_rejects(side, std::slice::from_ref(frame), Code::FRAME_ENCODING_ERROR);
    }
    assert_rejects(Server, &[Parity(vec![])], Code::FRAME_ENCODING_ERROR);
}

#[test]
fn only_a_server_sends_tokens_and_handshake_done() {
    assert_rejects(Server, &[NewToken(vec![1])], Code::PROTOCOL_VIOLATION);
    assert_rejects(Server, &[HandshakeDone], Code::PROTOCOL_VIOLATION);
}

#[test]
fn the_handshakes_packets_take_only_their_own_frames() {
    let frames =
        [stream(0, 0, 1, false), MaxData(1), HandshakeDone, ApplicationClose(0, vec![]), new_id(1, 0)];
    for (space, frame) in
        [Initial, Handshake].into_iter().flat_map(|space| frames.clone().map(|it| (space, it)))
    {
        let mut rig = Rig::new(Server, &tls::USUAL);
        rig.dial();
        rig.send_in(space, [frame]);
        assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()));
    }
}

#[test]
fn coalesced_packets_are_read_one_by_one() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    let (spoilt, finished) = (rig.peer.draft(Initial, [Ping]), rig.peer.flight().remove(0));
    let request = rig.peer.draft(Data, [stream(0, 0, 10, true)]);
    let mut datagram = [rig.seal(&spoilt), rig.seal(&finished), rig.seal(&request)].concat();
    datagram[1000] ^= 1;
    rig.deliver(rig.peer.address, &datagram);
    assert_eq!(rig.read(0), content(0, 0, 10));
}

#[test]
fn packets_are_acknowledged_in_time_and_once() {
    for side in SIDES {
        let mut rig = standard(side);
        rig.wait(ms(100));
        rig.packets.clear();
        let (number, sent_at) = (rig.peer.levels[2].next_number, rig.now);
        rig.send([Ping]);
        rig.wait(ms(500));
        assert!(rig.has_acked(number));
        let [packet] = &rig.packets[..] else { panic!("{:?}", rig.packets) };
        let held = (packet.at - sent_at).as_micros() as u64;
        assert!(held <= 25_000 && !packet.is_eliciting());
        assert!(matches!(packet.frames[0], Ack { delay, .. } if delay == held / 8));

        // Not even a gap earns an answer to a packet that asks for none.
        rig.packets.clear();
        rig.peer.levels[2].next_number += 3;
        rig.send([Padding(10)]);
        rig.wait(ms(500));
        assert!(rig.packets.is_empty());
    }
}

#[test]
fn the_handshakes_packets_are_acknowledged_at_once() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    for space in [Initial, Handshake] {
        rig.packets.clear();
        rig.send_in(space, [Ping]);
        assert!(rig.has_acked(rig.peer.levels[space as usize].next_number - 1));
        assert!(rig.packets.iter().all(|packet| packet.space == space));
    }
}

#[test]
fn two_ends_that_only_answer_fall_silent() {
    for side in SIDES {
        let mut rig = Rig::connected(side);
        rig.send([stream(u64::from(side.is_client()), 0, 10, true)]);
        for _ in 0..500 {
            rig.wait(ms(20));
            if rig.frames().iter().any(Frame::is_eliciting) {
                // Each answer follows a gap, as on the worst of links.
                rig.peer.levels[2].next_number += u64::from(rig.peer.levels[2].next_number < 40);
                rig.ack_in(Data);
            }
        }
        rig.wait(ms(5000));
        assert!(rig.packets.is_empty(), "{:?}", rig.packets);
    }
}

#[test]
fn ecn_marks_are_reported() {
    let mut rig = Rig::connected(Server);
    for codepoint in [EcnCodepoint::Ect0, EcnCodepoint::Ect1, EcnCodepoint::Ect1, EcnCodepoint::Ce] {
        rig.ecn = Some(codepoint);
        rig.send([Ping]);
    }
    assert_eq!(rig.count(|frame| matches!(frame, Ack { ecn: Some([1, 2, 1]), .. })), 1);
}

#[test]
fn long_packet_numbers_are_used_when_acknowledgements_lag() {
    let mut rig = standard(Server);
    for _ in 0..600 {
        rig.send([ImmediateAck]);
    }
    assert_eq!(rig.packets.last().unwrap().first & 3, 1);
}
