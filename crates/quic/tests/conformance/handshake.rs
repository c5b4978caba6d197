//! The handshake, its parameters and its limits (RFC 9000 sections 6 to 8 and 18, RFC 9001 sections 4 and 8).

use std::sync::Arc;

use crate::peer::wire::Parameters;
use crate::support::*;

/// The code with which the engine ends a handshake, if it does.
fn outcome(side: Side, change: impl FnOnce(&mut Rig)) -> Option<u64> {
    let mut rig = Rig::new(side, &tls::USUAL);
    if side.is_client() {
        rig.dial();
    }
    change(&mut rig);
    rig.handshake();
    let code = rig.close_code();
    assert_eq!(code.is_none(), rig.events.contains(&Event::Connected) && rig.is_open());
    code
}

#[track_caller]
fn assert_bad_parameters(side: Side, change: impl FnOnce(&mut Parameters)) {
    assert_eq!(
        outcome(side, |rig| change(&mut rig.peer.parameters)),
        Some(Code::TRANSPORT_PARAMETER_ERROR.into())
    );
}

fn preferred_address(id: &[u8]) -> Vec<u8> {
    [&[0; 24][..], &[id.len() as u8], id, &[7; 16]].concat()
}

#[test]
fn malformed_transport_parameters_are_refused() {
    for side in SIDES {
        for (id, value) in
            [(3, 1199), (8, (1 << 60) + 1), (9, (1 << 60) + 1), (0x0a, 21), (0x0b, 1 << 14), (0x0e, 1)]
        {
            assert_bad_parameters(side, |it| it.set(id, value));
        }
        for (id, value) in
            [(4, &[][..]), (4, &[0x40]), (4, &[1, 1]), (0x0c, &[0]), (0x0f, &[0; 21]), (2, &[0; 15])]
        {
            assert_bad_parameters(side, |it| it.set_bytes(id, value));
        }
        assert_bad_parameters(side, |it| it.0.push((4, vec![1])));
        for tail in [&[4][..], &[0x40], &[0x21, 9, 1]] {
            let code = outcome(side, |rig| rig.peer.more_parameters = tail.to_vec());
            assert_eq!(code, Some(Code::TRANSPORT_PARAMETER_ERROR.into()));
        }
    }
    assert_bad_parameters(Client, |it| it.set_bytes(0x0d, &preferred_address(&[])));
    let code = outcome(Client, |rig| {
        rig.peer.id.clear();
        rig.peer.parameters.set_bytes(0x0f, &[]);
        rig.peer.parameters.set_bytes(0x0d, &preferred_address(&[1; 8]));
    });
    assert_eq!(code, Some(Code::TRANSPORT_PARAMETER_ERROR.into()));
}

#[test]
fn unknown_and_extreme_transport_parameters_are_taken() {
    for side in SIDES {
        let code = outcome(side, |rig| {
            rig.peer.parameters.set_bytes(31 * 1000 + 27, &[0xff; 70]);
            [1, 3, 4, 5, 6, 7, 0x0e].into_iter().for_each(|id| rig.peer.parameters.set(id, MAX_VARINT));
            [(8, 1 << 60), (0x0a, 20), (0x0b, (1 << 14) - 1)]
                .into_iter()
                .for_each(|(id, value)| rig.peer.parameters.set(id, value));
        });
        assert_eq!(code, None);
    }
    assert_eq!(outcome(Client, |rig| rig.peer.parameters.set_bytes(0x0d, &preferred_address(&[1; 8]))), None);
}

#[test]
fn a_client_may_not_send_a_servers_parameters() {
    for (id, value) in
        [(0, vec![1; 8]), (2, vec![1; 16]), (0x0d, preferred_address(&[1; 8])), (0x10, vec![1; 8])]
    {
        assert_bad_parameters(Server, |it| it.set_bytes(id, &value));
    }
}

#[test]
fn the_engines_own_parameters_are_sound() {
    for side in SIDES {
        let rig = Rig::connected(side);
        let parameters = rig.peer.engine_parameters().unwrap();
        let ids: std::collections::BTreeSet<_> = parameters.0.iter().map(|(id, _)| *id).collect();
        assert_eq!(ids.len(), parameters.0.len());
        assert_eq!(
            [0, 2, 0x0d, 0x10].map(|id| ids.contains(&id)),
            [side.is_server(), side.is_server(), false, false]
        );
        assert_eq!(parameters.bytes(0x0f), Some(&rig.peer.engine_id[..]));
        assert_eq!(parameters.bytes(0), side.is_server().then_some(&b"first id"[..]));
        assert!(parameters.get(0x0e) >= Some(2));
    }
}

#[test]
fn connection_ids_are_checked_against_the_parameters() {
    for (side, id) in [(Server, 0x0f), (Client, 0x0f), (Client, 0)] {
        assert_bad_parameters(side, |it| it.remove(id));
        assert_bad_parameters(side, |it| it.set_bytes(id, b"other id"));
    }
    assert_bad_parameters(Client, |it| it.set_bytes(0x10, b"no retry"));
    for (claimed, is_true) in [(None, false), (Some(b"other id"), false), (Some(b"retry id"), true)] {
        let code = outcome(Client, |rig| {
            assert!(send_retry(rig, b"retry id", b"token"));
            claimed.into_iter().for_each(|id| rig.peer.parameters.set_bytes(0x10, id));
        });
        assert_eq!(code, (!is_true).then_some(Code::TRANSPORT_PARAMETER_ERROR.into()));
    }
}

/// Returns whether the client took it.
pub(crate) fn send_retry(rig: &mut Rig, source: &[u8], token: &[u8]) -> bool {
    let retry = wire::retry(rig.peer.parameters.bytes(0).unwrap(), &rig.peer.engine_id, source, token);
    let is_taken = rig.receive(rig.peer.address, &retry);
    if is_taken {
        rig.peer.use_initial_id(source);
    }
    rig.flush();
    is_taken
}

#[test]
fn a_client_follows_one_sound_retry() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    rig.dial();
    rig.wait(ms(200));
    let (first, before) = (rig.packets[0].clone(), std::mem::take(&mut rig.packets));
    assert!(first.destination.len() >= 8 && before.iter().all(|it| it.destination == first.destination));
    assert!(!send_retry(&mut rig, &first.destination, b"token") && !send_retry(&mut rig, b"retry id", b""));
    let forged = wire::retry(b"other id", &first.source, b"retry id", b"token");
    assert!(!rig.deliver(rig.peer.address, &forged));

    assert!(send_retry(&mut rig, b"retry id", b"token"));
    assert!(!send_retry(&mut rig, b"a second", b"another"));
    rig.wait(ms(500));
    assert!(rig.packets.len() > 1);
    for packet in &rig.packets {
        assert_eq!((&packet.destination[..], &packet.token[..]), (&b"retry id"[..], &b"token"[..]));
        assert!(packet.source == first.source && packet.number > before.last().unwrap().number);
        assert_eq!(packet.frames[0], first.frames[0]);
    }
}

#[test]
fn a_token_that_crowds_out_the_hello_causes_no_flood() {
    for len in 1130..1200 {
        let mut rig = Rig::new(Client, &tls::USUAL);
        rig.dial();
        assert!(send_retry(&mut rig, b"retry id", &vec![1; len]));
        rig.send_in(Initial, [Ping]);
        rig.wait(ms(1000));
        assert!(rig.packets.iter().filter(|packet| !packet.is_eliciting()).count() <= 1);
    }
}

#[test]
fn a_client_keeps_to_the_first_initial_that_it_reads() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    rig.dial();
    let mut with_token = rig.peer.draft(Initial, [Ping]);
    with_token.token = vec![1];
    assert!(!rig.send_draft(&with_token));
    assert!(rig.send_in(Initial, [Ping]));
    assert!(!send_retry(&mut rig, b"retry id", b"token"));
    let mut other = rig.peer.draft(Initial, [Close(1, vec![])]);
    other.source = b"other id".to_vec();
    assert!(!rig.send_draft(&other));
    rig.packets.clear();
    rig.handshake();
    assert!(rig.is_open() && rig.packets.iter().all(|packet| packet.destination == rig.peer.id));
}

#[test]
fn a_server_keeps_to_the_first_initial_that_it_reads() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    let mut other = rig.peer.draft(Initial, [Close(1, vec![])]);
    other.source = b"other id".to_vec();
    assert!(!rig.send_draft(&other));
    rig.handshake();
    assert!(rig.is_open() && rig.packets.iter().all(|packet| packet.destination == rig.peer.id));
}

#[test]
fn a_client_heeds_version_negotiation_only_at_first() {
    let negotiate = |rig: &mut Rig, source: &[u8], versions: &[u8]| {
        let packet = [&wire::long_header(0x85, 0, &rig.peer.engine_id, source), versions].concat();
        rig.deliver(rig.peer.address, &packet);
        rig.lost().cloned()
    };
    for has_heard in [false, true] {
        let mut rig = Rig::new(Client, &tls::USUAL);
        rig.dial();
        let original = rig.packets[0].destination.clone();
        let other_version =
            [wire::long_header(0xc0, 2, &rig.peer.engine_id, &original), vec![0; 1200]].concat();
        assert!(!rig.deliver(rig.peer.address, &other_version) && rig.responses.is_empty());
        assert_eq!(negotiate(&mut rig, &original, &[0, 0, 0, 2, 0, 0, 0, 1]), None);
        assert_eq!(negotiate(&mut rig, b"other id", &[0, 0, 0, 2]), None);
        if has_heard {
            rig.send_in(Initial, [Ping]);
        }
        let expected = (!has_heard).then_some(ConnectionError::VersionMismatch);
        assert_eq!(negotiate(&mut rig, &original, &[0, 0, 0, 2]), expected);
    }
}

#[test]
fn a_server_negotiates_versions_only_for_a_long_datagram() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    let mut answers = |first, version, len| {
        let mut datagram = wire::long_header(first, version, &[1; 200], &[2; 30]);
        datagram.resize(len, 0);
        rig.deliver(address(1, 1000), &datagram);
        std::mem::take(&mut rig.responses)
    };
    let [answer] = &answers(0x80, 7, 1200)[..] else { panic!("not one answer") };
    let header = wire::long_header(answer[0] | 0x80, 0, &[2; 30], &[1; 200]);
    assert!(answer.strip_prefix(&header[..]).unwrap().chunks(4).any(|version| version == [0, 0, 0, 1]));
    assert!(answers(0xc0, 7, 1199).is_empty() && answers(0xc0, 0, 1200).is_empty());
}

#[test]
fn a_server_drops_what_cannot_start_a_connection() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    let hello = rig.peer.flight().remove(0);
    // As 0-RTT, Handshake and Retry, and with IDs that are too long or too short.
    for (bits, destination, source) in
        [(0x10, 8, 8), (0x20, 8, 8), (0x30, 8, 8), (0, 21, 8), (0, 8, 21), (0, 7, 8)]
    {
        let mut draft = hello.clone();
        (draft.bits, draft.destination, draft.source) = (bits, vec![1; destination], vec![2; source]);
        rig.peer.use_initial_id(&draft.destination);
        rig.send_draft(&draft);
        assert!(rig.connection.is_none() && rig.responses.is_empty());
    }
}

#[test]
fn a_short_initial_is_dropped() {
    for policy in [Policy::Accept, Policy::Retry, Policy::Refuse] {
        let mut rig = Rig::new(Server, &tls::USUAL);
        let mut hello = rig.peer.flight().remove(0);
        (hello.len, rig.policy) = (1199, policy);
        rig.send_draft(&hello);
        assert!(rig.connection.is_none() && rig.responses.is_empty());
    }
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    let mut later = rig.peer.draft(Initial, [Close(1, vec![])]);
    later.len = 1199;
    assert!(!rig.send_draft(&later) && rig.is_open());
}

#[test]
fn an_unproven_client_gets_three_times_what_it_sent() {
    let mut rig = Rig::new(Server, &tls::LONG);
    rig.dial();
    let id = rig.open(Dir::Uni);
    rig.write(id, 0, 50_000);
    for sent in [1200, 1700, 2200] {
        rig.wait(ms(10_000));
        let (received, answered) = rig.monitor.traffic[&rig.peer.address];
        assert!(
            received == sent && answered <= 3 * sent && answered + 1200 > 3 * sent,
            "{answered} for {sent}"
        );
        // What cannot be read counts too.
        rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..], &[0; 491]].concat());
    }
    rig.handshake();
    assert!(rig.events.contains(&Event::Connected));
}

#[test]
fn a_server_at_its_limit_sets_no_timer_and_resumes_when_it_hears() {
    let mut rig = Rig::new(Server, &tls::LONG);
    rig.dial();
    assert!(rig.quic().poll_timeout().unwrap() - rig.now >= ms(300_000));
    rig.packets.clear();
    rig.send_in(Initial, [Ping]);
    assert!(rig.count(|frame| matches!(frame, Crypto(..))) > 0);
}

#[test]
fn a_client_with_nothing_in_flight_keeps_the_handshake_going() {
    for (space, repair) in [(Initial, false), (Handshake, false), (Initial, true), (Handshake, true)] {
        let mut rig = Rig::new(Client, &tls::LONG);
        rig.config.repair = repair;
        rig.dial();
        rig.ack_in(Initial);
        if space == Handshake {
            let server_hello = rig.peer.flight().remove(0);
            rig.send_draft(&server_hello);
        }
        for _ in 0..2 {
            rig.packets.clear();
            rig.wait(ms(3000));
            assert!(rig.packets.iter().any(|packet| packet.space == space && packet.is_eliciting()));
        }
    }
}

#[test]
fn lost_tls_data_comes_again_under_its_own_keys() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.config.repair = false;
    rig.dial();
    let flight = |rig: &mut Rig| {
        let packets = std::mem::take(&mut rig.packets).into_iter().filter(|packet| packet.space != Data);
        let data = packets.flat_map(|it| it.frames.into_iter().map(move |frame| (it.space, frame)));
        data.filter(|(_, frame)| matches!(frame, Crypto(0, _))).map(|(space, _)| space).collect::<Vec<_>>()
    };
    assert_eq!(flight(&mut rig), [Initial, Handshake]);
    rig.wait(ms(600));
    assert_eq!(flight(&mut rig), [Initial, Handshake]);
}

#[test]
fn keys_are_dropped_as_the_handshake_moves_on() {
    for side in SIDES {
        let mut rig = Rig::new(side, &tls::USUAL);
        rig.dial();
        if side.is_client() {
            rig.send_flight();
        }
        assert!(rig.send_in(Handshake, [Ping]));
        rig.packets.clear();
        assert!(!rig.send_in(Initial, [Close(1, vec![])]));
        rig.handshake();
        assert!(rig.packets.iter().all(|packet| packet.space != Initial));
        rig.packets.clear();
        assert!(!rig.send_in(Handshake, [Close(1, vec![])]));
        rig.wait(ms(5000));
        assert!(rig.is_open() && rig.packets.iter().all(|packet| packet.space == Data));
    }
}

#[test]
fn keys_may_go_while_their_packets_are_owed() {
    for side in SIDES {
        for timeouts in 0..4 {
            // Each space owes an acknowledgement and a probe when its keys go, and the engine has had no turn.
            let mut rig = Rig::new(side, &tls::USUAL);
            rig.dial();
            for _ in 0..timeouts {
                rig.now += ms(1000);
                let now = rig.now;
                rig.quic().handle_timeout(now);
            }
            let mut drafts = vec![rig.peer.draft(Initial, [Ping])];
            drafts.extend(rig.peer.flight());
            drafts.push(rig.peer.draft(Handshake, [Ping]));
            drafts.push(rig.peer.draft(Data, [if side.is_client() { HandshakeDone } else { Ping }]));
            for draft in &drafts[..drafts.len() - timeouts % 2] {
                let packet = rig.seal(draft);
                rig.receive(rig.peer.address, &packet);
            }
            rig.wait(ms(3000));
            assert!(rig.is_open() && rig.events.contains(&Event::Connected));
        }
    }
}

#[test]
fn data_waits_for_the_end_of_the_handshake() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.dial();
    rig.peer.run_tls();
    rig.send([stream(0, 0, 10, true)]);
    rig.wait(ms(100));
    assert!(
        !rig.events.contains(&Event::Connected)
            && rig.quic().accept(Dir::Bi).is_none()
            && !rig.has_sent(&HandshakeDone)
    );
    rig.send_flight();
    assert!(rig.has_sent(&HandshakeDone));
    assert_eq!(rig.read(0), content(0, 0, 10));
}

#[test]
fn handshake_done_is_sent_until_it_is_acknowledged() {
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.config.repair = false;
    rig.dial();
    rig.send_flight();
    for _ in 0..6 {
        assert!(rig.has_sent(&HandshakeDone));
        rig.packets.clear();
        rig.wait(ms(100));
        rig.quic().ping();
        rig.flush();
        let ping = rig.packets.iter().rfind(|packet| !packet.frames.contains(&HandshakeDone)).unwrap().number;
        rig.send([Frame::ack([ping..=ping])]);
        rig.wait(ms(1000));
    }
}

#[test]
fn tls_data_may_come_in_any_order_within_a_limit() {
    let mut rig = Rig::new(Client, &tls::LONG);
    rig.dial();
    let mut flight = rig.peer.flight();
    assert!(flight.len() > 6);
    flight[1..].reverse();
    flight.iter().for_each(|draft| assert!(rig.send_draft(draft)));
    assert!(rig.events.contains(&Event::Connected));

    assert_rejects(Client, &[Crypto(100_000, vec![1])], Code::CRYPTO_BUFFER_EXCEEDED);
    let mut rig = Rig::new(Server, &tls::USUAL);
    rig.send_in(Initial, [Crypto(16 * 1024, vec![1])]);
    assert_eq!(rig.close_code(), Some(Code::CRYPTO_BUFFER_EXCEEDED.into()));
}

#[test]
fn tls_data_under_past_keys_is_a_violation() {
    for is_before in [false, true] {
        let mut rig = Rig::new(Server, &tls::USUAL);
        let hello = rig.peer.flight().remove(0);
        let beyond = Crypto(rig.peer.levels[0].sent as u64 + 5, vec![1]);
        let mut drafts = [hello, rig.peer.draft(Initial, [beyond])];
        drafts.rotate_left(is_before.into());
        drafts.iter().for_each(|draft| _ = rig.send_draft(draft));
        assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()));
    }
}

#[test]
fn tls_messages_that_quic_forbids_end_the_connection() {
    let key_update = vec![24, 0, 0, 1, 0];
    let certificate_request = vec![13, 0, 0, 11, 0, 0, 8, 0, 13, 0, 4, 0, 2, 8, 7];
    let limited_ticket = vec![4, 0, 0, 22, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 1, 7, 0, 8, 0, 42, 0, 4, 0, 0, 0, 1];
    for (side, message, code) in [
        (Server, key_update.clone(), 0x10a),
        (Client, key_update, 0x10a),
        (Client, certificate_request, 0x0a),
        (Client, limited_ticket, 0x0a),
    ] {
        let mut rig = Rig::connected(side);
        rig.send([Crypto(rig.peer.levels[2].sent as u64, message)]);
        assert_eq!(rig.close_code(), Some(code));
    }
}

#[test]
fn a_protocol_must_be_agreed() {
    for offered in [vec![], vec![b"other".to_vec()]] {
        let code =
            outcome(Server, |rig| Arc::make_mut(&mut rig.peer.configs.client).alpn_protocols = offered);
        assert_eq!(code, Some(0x178));
    }
}

#[test]
fn a_client_refuses_a_server_that_it_does_not_trust() {
    let code = outcome(Client, |rig| rig.peer.configs = tls::LONG.clone());
    assert!(code.is_some_and(|code| code >> 8 == 1));
}

/// The body of a hello is its version, its random bytes, and the length of the session ID.
#[test]
fn a_hello_asks_for_no_compatibility_mode_and_needs_parameters() {
    let mut client = Rig::new(Client, &tls::USUAL);
    client.dial();
    let mut hello = client.peer.levels[0].heard.clone();
    assert_eq!(hello[4 + 2 + 32], 0);

    client.peer.run_tls();
    let parameters = client.peer.engine_parameters().unwrap().encode();
    let at = hello.windows(parameters.len()).position(|bytes| bytes == parameters).unwrap();
    hello[at - 4] = 0x7a;
    let mut server = Rig::new(Server, &tls::USUAL);
    server.send_in(Initial, [Crypto(0, hello)]);
    assert_eq!(server.close_code(), Some(0x16d));
}
