//! The rules of RFC 10069, and the bounds that hold however many paths a peer opens.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use larkwire_quic::Class;

use crate::peer::paths::{local_ip, new_path_id};
use crate::support::*;

const MAX_PATH_ID: u64 = 0x3e;

fn second_address() -> SocketAddr {
    address(2, 2000)
}

/// Both ends have offered multipath, and the peer has issued IDs for paths 1 and 2.
fn agreed(side: Side) -> Rig {
    let mut rig = Rig::connected_with(side, |rig| rig.peer.parameters.set(MAX_PATH_ID, 1000));
    rig.send([new_id(1, 0), new_path_id(1, 0, 0), new_path_id(2, 0, 0)]);
    rig.round_trip();
    rig
}

/// The same, with paths 0 and 1 open. The peer of a server has called the second a backup.
fn two_paths(side: Side) -> Rig {
    let mut rig = agreed(side);
    let now = rig.now;
    match side {
        Server => {
            _ = rig.send_on(1, second_address(), [PathChallenge([1; 8]), PathBackup(1, 0), Padding(1200)])
        }
        Client => rig.quic().set_local_addresses(now, &[local_ip(1), local_ip(2)]),
    }
    settle(&mut rig);
    assert_eq!(rig.quic().open_paths(), 2);
    rig
}

fn settle(rig: &mut Rig) {
    for _ in 0..8 {
        rig.wait(ms(20));
        rig.answer_on_every_path();
    }
    rig.packets.clear();
}

fn paths_with(rig: &Rig, is_kind: impl Fn(&Frame) -> bool) -> Vec<u64> {
    BTreeSet::from_iter(rig.with(is_kind).iter().map(|packet| packet.path)).into_iter().collect()
}

fn send_urgent(rig: &mut Rig) -> impl Fn(&Frame) -> bool + use<> {
    let stream = rig.open(Dir::Uni);
    rig.quic().classify(stream_id(stream), Class::Control);
    assert_eq!(rig.write(stream, 0, 100), 100);
    move |frame| matches!(frame, Stream { id, .. } if *id == stream)
}

#[test]
fn multipath_frames_need_both_ends_to_have_offered_them() {
    for side in SIDES {
        assert_rejects(side, &[MaxPathId(3)], Code::FRAME_ENCODING_ERROR);
        let mut rig = Rig::connected_with(side, |rig| {
            rig.config.multipath = false;
            rig.peer.parameters.set(MAX_PATH_ID, 2);
        });
        assert_eq!(rig.peer.engine_parameters().unwrap().get(MAX_PATH_ID), None);
        rig.send([MaxPathId(3)]);
        assert_eq!(rig.close_code(), Some(Code::FRAME_ENCODING_ERROR.into()));
    }
}

#[test]
fn an_offer_that_neither_end_takes_up_costs_no_frame_and_no_memory() {
    for side in SIDES {
        let [plain, offered] = [false, true].map(|offers| {
            let mut rig = Rig::connected_with(side, |rig| {
                if offers {
                    rig.peer.parameters.set(MAX_PATH_ID, 2);
                }
            });
            rig.transfer(20_000);
            (rig.quic().stats().sent_bytes, rig.quic().memory())
        });
        assert_eq!(plain, offered);
    }
}

#[test]
fn an_impossible_offer_of_multipath_is_refused() {
    for (limit, id, code) in
        [(1 << 32, &b"peer id0"[..], Code::TRANSPORT_PARAMETER_ERROR), (2, b"", Code::PROTOCOL_VIOLATION)]
    {
        for side in SIDES {
            let mut rig = Rig::new(side, &tls::USUAL);
            rig.peer.id = id.to_vec();
            rig.peer.parameters.set_bytes(0x0f, id);
            rig.peer.parameters.set(MAX_PATH_ID, limit);
            rig.handshake();
            assert_eq!(rig.close_code(), Some(code.into()), "{side:?}");
        }
    }
}

#[test]
fn a_path_over_the_limit_is_a_violation() {
    let frames = [
        new_path_id(3, 0, 0),
        Frame::ack([0..=0]).on_path(3),
        RetireConnectionId(0).on_path(3),
        PathAbandon(3, 0),
        PathBackup(3, 0),
        PathAvailable(1 << 32, 0),
        PathsBlocked(3),
        PathIdsBlocked(3, 0),
        MaxPathId(1 << 32),
        // These name what was never sent or issued.
        Frame::ack([0..=0]).on_path(1),
        RetireConnectionId(2).on_path(1),
        PathIdsBlocked(1, 3),
    ];
    for (side, frame) in SIDES.into_iter().flat_map(|side| frames.iter().map(move |frame| (side, frame))) {
        let mut rig = agreed(side);
        rig.send([PathsBlocked(2), PathIdsBlocked(1, 2), MaxPathId(u32::MAX.into())]);
        assert!(rig.is_open());
        rig.send([frame.clone()]);
        assert_eq!(rig.close_code(), Some(Code::PROTOCOL_VIOLATION.into()), "{side:?} and {frame:?}");
    }
}

#[test]
fn ids_are_issued_only_for_paths_that_the_peer_allows() {
    let mut rig = Rig::connected_with(Server, |rig| rig.peer.parameters.set(MAX_PATH_ID, 1));
    rig.send([new_path_id(1, 0, 0)]);
    assert_eq!(Vec::from_iter(rig.monitor.path_ids.keys().copied()), [(1, 0), (1, 1)]);
    rig.send([MaxPathId(50), RetireConnectionId(1).on_path(1)]);
    assert_eq!(
        Vec::from_iter(rig.monitor.path_ids.keys().copied()),
        [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1)]
    );
}

#[test]
fn a_packet_opens_only_under_the_nonce_of_its_own_path() {
    let mut rig = agreed(Server);
    let draft = rig.draft_on(1, [Ping, Padding(1200)]).unwrap();
    for (path, is_genuine) in [(0, false), (2, false), (1, true)] {
        let packet = rig.seal(&crate::peer::keyholder::Draft { path, ..draft.clone() });
        assert_eq!(rig.deliver(second_address(), &packet), is_genuine);
        assert_eq!(rig.packets.iter().any(|packet| packet.path == 1), is_genuine);
    }
}

/// The monitor holds each address to three times what came from it.
#[test]
fn a_path_that_is_never_validated_gets_no_data() {
    let mut rig = agreed(Server);
    rig.send_on(1, second_address(), [PathChallenge([1; 8]), PathBackup(0, 0), Padding(1200)]);
    rig.send_on(2, second_address(), [PathChallenge([2; 8])]);
    let _ = send_urgent(&mut rig);
    rig.fill_window();
    assert_eq!(paths_with(&rig, |frame| matches!(frame, PathChallenge(_))), [1, 2]);
    for _ in 0..200 {
        rig.round_trip();
    }
    assert_eq!(paths_with(&rig, |frame| matches!(frame, Stream { .. })), [0]);
    rig.send_on(1, second_address(), [Ping, Padding(1200)]);
    settle(&mut rig);
    assert_eq!(rig.quic().open_paths(), 2);
}

#[test]
fn a_client_abandons_a_path_that_gets_no_answer() {
    let mut rig = agreed(Client);
    let now = rig.now;
    rig.quic().set_local_addresses(now, &[local_ip(1), local_ip(2)]);
    for _ in 0..200 {
        rig.round_trip();
    }
    assert!(rig.has_sent(&PathAbandon(1, 0x3e76)));
}

#[test]
fn a_client_that_leaves_its_proven_path_for_a_strangers_address_gets_no_more_sent_there() {
    let mut rig = agreed(Server);
    rig.send_on(1, second_address(), [PathAbandon(0, 0), Padding(1200)]);
    rig.fill_window();
    rig.wait(ms(5000));
    let (received, sent) = rig.monitor.traffic[&second_address()];
    assert!(sent > 0 && sent <= 3 * received);
}

#[test]
fn a_finished_from_a_new_address_counts_only_from_larkwire_and_proves_nothing_of_that_address() {
    for is_larkwire in [false, true] {
        let mut rig = Rig::new(Server, &tls::USUAL);
        rig.peer.parameters.set(MAX_PATH_ID, 2);
        rig.peer.parameters.set(0x4c57_0010, is_larkwire.into());
        rig.dial();
        let finished = rig.peer.flight().remove(0);
        let ping = rig.peer.draft(Data, [Ping]);
        let datagram = [rig.seal(&finished), rig.seal(&ping)].concat();
        assert_eq!(rig.deliver(second_address(), &datagram), is_larkwire);
        assert_eq!(rig.quic().remote_address() == second_address(), is_larkwire);
        rig.fill_window();
        assert!(rig.monitor.traffic[&second_address()].1 <= 3 * datagram.len());
    }
}

#[test]
fn going_back_to_an_address_that_never_answered_proves_nothing() {
    let mut rig = agreed(Server);
    rig.send_on(1, second_address(), [Ping, Padding(1200)]);
    rig.wait(ms(10_000));
    rig.send_on(1, address(3, 3000), [Ping]);
    rig.send_on(1, second_address(), [PathAbandon(0, 0)]);
    rig.fill_window();
    let (received, sent) = rig.monitor.traffic[&second_address()];
    assert!(sent <= 3 * received);
}

#[test]
fn an_address_is_the_peers_only_once_it_has_answered_there() {
    for (path, frame) in [(0, Ping), (1, PathAbandon(0, 0))] {
        let mut rig = agreed(Server);
        let first = rig.quic().remote_address();
        rig.send_on(path, second_address(), [frame, Padding(1200)]);
        assert_eq!([rig.quic().remote_address(), rig.quic().proven_address()], [second_address(), first]);
        rig.answer_on_every_path();
        assert_eq!(rig.quic().proven_address(), rig.quic().remote_address());
    }
}

#[test]
fn a_thousand_paths_in_turn_take_no_more_memory_than_ten() {
    let [few, many] = [10, 990].map(|paths| {
        let mut rig = agreed(Server);
        for path in 1..paths {
            rig.send([new_path_id(path, 0, 0)]);
            assert!(rig.send_on(path, address(2, path as u16), [PathChallenge([1; 8]), Padding(1200)]));
            rig.answer_on_every_path();
            assert_eq!(rig.quic().open_paths(), 2);
            rig.send([PathAbandon(path, 0)]);
            assert!(rig.has_sent(&PathAbandon(path, 0)) && !rig.has_sent(&MaxPathId(path + 2)));
            rig.round_trip();
            assert!(rig.has_sent(&MaxPathId(path + 2)));
            rig.packets.clear();
        }
        rig.round_trip();
        rig.weigh()
    });
    assert!(many <= few + 256, "{many} bytes against {few}");
}

#[test]
fn what_was_in_flight_on_an_abandoned_path_takes_another() {
    for side in SIDES {
        let mut rig = two_paths(side);
        let from = if side == Server { second_address() } else { rig.peer.address };
        let id = rig.open(Dir::Uni);
        rig.write(id, 0, 5000);
        rig.wait(ms(10));
        assert_eq!(paths_with(&rig, |frame| matches!(frame, Stream { .. })), [0]);
        rig.packets.clear();
        rig.send_on(1, from, [PathAbandon(0, 0)]);
        assert!(rig.has_sent(&PathAbandon(0, 0)) && rig.packets.iter().all(|packet| packet.path == 1));
        settle(&mut rig);
        assert_eq!(rig.quic().memory().unacked, 0);

        // Frames for the first path no longer count, in either form.
        assert!(!rig.send([Ping]));
        assert!(rig.send_on(1, from, [Frame::ack([900..=900]), RetireConnectionId(900).on_path(0)]));
        assert!(rig.is_open());
        rig.send_on(1, from, [PathAbandon(1, 0)]);
        assert_eq!(rig.close_code(), Some(Code::NO_VIABLE_PATH.into()));
    }
}

#[test]
fn a_server_sends_on_the_path_that_the_newest_status_prefers() {
    let mut rig = two_paths(Server);
    let statuses = [
        ([PathBackup(0, 5), PathAvailable(1, 5)], 1),
        ([PathAvailable(0, 4), PathBackup(1, 5)], 1),
        ([PathAvailable(0, 6), PathBackup(1, 6)], 0),
    ];
    for (frames, path) in statuses {
        rig.send(frames);
        let id = rig.open(Dir::Uni);
        rig.write(id, 0, 3000);
        assert_eq!(paths_with(&rig, |frame| matches!(frame, Stream { .. })), [path]);
        settle(&mut rig);
    }
}

#[test]
fn an_urgent_frame_takes_the_second_path_only_once_it_is_late() {
    for side in SIDES {
        let mut rig = two_paths(side);
        let is_it = send_urgent(&mut rig);
        rig.wait(ms(60));
        assert_eq!(paths_with(&rig, &is_it), [0]);
        rig.wait(ms(200));
        assert_eq!(paths_with(&rig, &is_it), [0, 1]);
    }
}

#[test]
fn a_full_window_on_one_path_holds_no_urgent_frame_back() {
    let mut rig = two_paths(Client);
    let id = rig.open(Dir::Uni);
    rig.quic().classify(stream_id(id), Class::Control);
    rig.write(id, 0, 200_000);
    // Nothing is late by then.
    rig.wait(ms(100));
    assert_eq!(paths_with(&rig, |frame| matches!(frame, Stream { .. })), [0, 1]);
}

#[test]
fn keys_change_across_paths_whose_numbers_are_far_apart() {
    let mut rig = two_paths(Server);
    rig.peer.levels[Data as usize].next_number += 5000;
    let late = rig.draft_on(0, [Ping]).unwrap();
    let late = rig.seal(&late);
    rig.peer.generation = 1;
    assert!(rig.send_on(1, second_address(), [Ping]));
    assert!(rig.deliver(rig.peer.address, &late), "the old keys must still open the first path's packets");
    assert!(rig.send([Ping]));
    for generation in 2..5 {
        rig.quic().ping();
        settle(&mut rig);
        rig.wait(ms(3000));
        rig.send([Ping]);
        rig.quic().update_keys();
        let is_it = send_urgent(&mut rig);
        rig.wait(ms(260));
        assert_eq!(paths_with(&rig, &is_it), [0, 1]);
        assert!(rig.with(is_it).iter().all(|packet| packet.generation == generation));
        rig.peer.generation = generation;
    }
}

#[test]
fn a_withdrawn_address_says_so_once_and_is_never_used_again() {
    let mut rig = two_paths(Client);
    let now = rig.now;
    rig.quic().set_local_addresses(now, &[local_ip(1)]);
    let _ = send_urgent(&mut rig);
    rig.wait(ms(5000));
    let from_it = Vec::from_iter(rig.packets.iter().filter(|packet| packet.sent.src_ip == Some(local_ip(2))));
    assert!(matches!(from_it[..], [last] if last.frames == [PathAbandon(1, 0x3e)]), "{from_it:?}");
}

#[test]
fn a_client_opens_no_path_where_migration_is_forbidden() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    rig.peer.parameters.set(MAX_PATH_ID, 2);
    rig.peer.parameters.set_bytes(0x0c, &[]);
    let (tls, to, now) = (rig.peer.configs.client.clone(), rig.peer.address, rig.now);
    rig.connection = Some(rig.endpoint.connect(now, &rig.config, tls, to, tls::NAME).unwrap());
    rig.quic().dial_from(local_ip(1));
    rig.quic().set_local_addresses(now, &[local_ip(1), local_ip(2)]);
    rig.monitor.proven.insert(to);
    rig.handshake();
    assert!(rig.send([new_path_id(1, 0, 0)]));
    rig.wait(ms(1000));
    assert!(rig.packets.iter().all(|packet| packet.sent.src_ip == Some(local_ip(1))));
}

#[test]
fn a_reset_from_where_the_second_path_leads_leaves_the_connection_open() {
    let mut rig = agreed(Client);
    let now = rig.now;
    rig.quic().set_local_addresses(now, &[local_ip(1), local_ip(2)]);
    rig.flush();
    let OnPath(_, issued) = new_path_id(1, 0, 0) else { unreachable!() };
    let NewConnectionId { token, .. } = *issued else { unreachable!() };
    rig.deliver(rig.peer.address, &[&[0x55; 30][..], &token].concat());
    assert!(rig.is_open());
}

#[test]
fn an_idle_connection_is_silent_although_its_second_path_is_dead() {
    for side in SIDES {
        let mut rig = two_paths(side);
        let is_it = send_urgent(&mut rig);
        rig.wait(ms(260));
        assert_eq!(paths_with(&rig, is_it), [0, 1]);
        for _ in 0..10 {
            rig.round_trip();
        }
        rig.packets.clear();
        rig.wait(ms(200_000));
        assert!(rig.packets.is_empty() && rig.quic().awaiting_since().is_none(), "{:?}", rig.packets);
    }
}
