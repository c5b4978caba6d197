//! Key updates, and the limits on a key's use (RFC 9001 section 6).

use rustls::crypto::cipher::{AeadKey, Iv};
use rustls::quic::{Algorithm, HeaderProtectionKey, PacketKey, Tag};
use rustls::{CipherSuiteCommon, Error, SupportedCipherSuite, Tls13CipherSuite};

use crate::support::*;

const LIMIT: u64 = 200;

/// AES-128-GCM, with limits that a test can reach.
struct Weak<T>(T);

impl Algorithm for Weak<&'static dyn Algorithm> {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn PacketKey> {
        Box::new(Weak(self.0.packet_key(key, iv)))
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn HeaderProtectionKey> {
        self.0.header_protection_key(key)
    }

    fn aead_key_len(&self) -> usize {
        self.0.aead_key_len()
    }
}

impl PacketKey for Weak<Box<dyn PacketKey>> {
    fn encrypt_in_place(&self, number: u64, header: &[u8], payload: &mut [u8]) -> Result<Tag, Error> {
        self.0.encrypt_in_place(number, header, payload)
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        self.0.decrypt_in_place(number, header, payload)
    }

    fn tag_len(&self) -> usize {
        self.0.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        LIMIT
    }

    fn integrity_limit(&self) -> u64 {
        LIMIT
    }
}

fn with_weak_keys(side: Side) -> Rig {
    let mut rig = Rig::new(side, &weak_tls());
    rig.handshake();
    rig
}

fn weak_tls() -> tls::Tls {
    let rustls::quic::Suite { suite, quic } = tls::initial_suite();
    let weak = Tls13CipherSuite {
        common: CipherSuiteCommon { ..suite.common },
        quic: Some(Box::leak(Box::new(Weak(quic)))),
        ..*suite
    };
    let mut provider = tls::provider();
    provider.cipher_suites = vec![SupportedCipherSuite::Tls13(Box::leak(Box::new(weak)))];
    tls::Tls::new(provider, 0)
}

fn most_uses(rig: &Rig) -> u64 {
    let runs = rig.packets.chunk_by(|a, b| a.generation == b.generation);
    runs.map(|run| run.iter().filter(|packet| packet.space == Data).count() as u64).max().unwrap()
}

#[test]
fn keys_are_updated_before_their_limit() {
    for side in SIDES {
        let mut rig = with_weak_keys(side);
        for _ in 0..5 * LIMIT {
            rig.quic().ping();
            rig.flush();
            rig.peer.generation = rig.peer.engine_generation;
            rig.round_trip();
        }
        assert!(rig.is_open() && most_uses(&rig) <= LIMIT && rig.peer.engine_generation >= 4);
    }
}

#[test]
fn a_key_that_cannot_be_updated_is_not_used_past_its_limit() {
    let mut rig = with_weak_keys(Server);
    for _ in 0..5 * LIMIT {
        rig.send([ImmediateAck]);
    }
    assert_eq!(rig.close_code(), Some(Code::AEAD_LIMIT_REACHED.into()));
    assert!(most_uses(&rig) <= LIMIT);
}

#[test]
fn too_many_forgeries_end_the_connection() {
    let mut rig = with_weak_keys(Server);
    for count in 0..=LIMIT {
        assert!(rig.is_open() || count == LIMIT);
        // They add up across keys.
        if count == LIMIT / 2 {
            rig.peer.generation += 1;
            assert!(rig.send([Ping]));
        }
        rig.deliver(rig.peer.address, &[&[0x40], &rig.peer.engine_id[..], &[count as u8; 40]].concat());
    }
    assert_eq!(rig.close_code(), Some(Code::AEAD_LIMIT_REACHED.into()));
    assert!(!rig.send([Ping]));
}

#[test]
fn a_key_update_is_answered_with_the_new_keys() {
    for side in SIDES {
        let mut rig = Rig::connected(side);
        for generation in 1..4 {
            let late = rig.peer.draft(Data, [Ping]);
            rig.peer.generation = generation;
            rig.packets.clear();
            assert!(rig.send([ImmediateAck]) && rig.send_draft(&late));
            assert!(rig.has_acked(late.number + 1));
            assert!(rig.packets.iter().all(|packet| packet.generation == generation));
            rig.round_trip();
        }
    }
}

#[test]
fn a_false_key_update_changes_nothing() {
    let mut rig = Rig::connected(Server);
    let mut draft = rig.peer.draft(Data, [Ping]);
    draft.bits = 0x04;
    assert!(!rig.send_draft(&draft));
    assert!(rig.send([ImmediateAck]));
    assert_eq!(rig.peer.engine_generation, 0);
}

#[test]
fn keys_must_follow_the_order_of_packet_numbers() {
    let mut rig = Rig::connected(Server);
    let mut earlier = rig.peer.draft(Data, [Ping]);
    rig.send([Ping]);
    earlier.generation = 1;
    rig.send_draft(&earlier);
    assert_eq!(rig.close_code(), Some(Code::KEY_UPDATE_ERROR.into()));

    let mut rig = Rig::connected(Server);
    rig.peer.generation = 1;
    rig.send([Ping]);
    rig.peer.generation = 0;
    assert!(!rig.send([Ping]));
}

#[test]
fn an_update_waits_for_confirmation_and_for_the_last_to_be_acknowledged() {
    let mut rig = Rig::new(Client, &tls::USUAL);
    rig.dial();
    rig.send_flight();
    let update = |rig: &mut Rig| {
        rig.quic().update_keys();
        rig.quic().ping();
        rig.wait(ms(3000));
        rig.peer.engine_generation
    };
    rig.peer.run_tls();
    assert_eq!(update(&mut rig), 0);
    rig.ack_in(Data);
    assert_eq!(update(&mut rig), 1);
    // The old keys still serve, as the peer has yet to use the new.
    assert!(rig.send([Ping]));
    rig.peer.generation = 1;
    for _ in 0..2 {
        assert!(rig.send([Ping]));
        rig.wait(ms(30_000));
    }
    assert_eq!(update(&mut rig), 1);
    rig.ack_in(Data);
    assert_eq!(update(&mut rig), 2);
}

/// A server that waits for its client's Finished.
fn in_a_handshake_with_weak_keys() -> Rig {
    let mut rig = Rig::new(Server, &weak_tls());
    rig.dial();
    rig.peer.run_tls();
    rig
}

#[test]
fn the_handshakes_keys_are_not_used_past_their_limit() {
    let mut rig = in_a_handshake_with_weak_keys();
    (0..2 * LIMIT).for_each(|_| _ = rig.send_in(Handshake, [Ping]));
    let uses = rig.packets.iter().filter(|packet| packet.space == Handshake).count() as u64;
    assert!((LIMIT / 2..=LIMIT).contains(&uses), "{uses}");
}

#[test]
fn too_many_forgeries_end_a_handshake() {
    let mut rig = in_a_handshake_with_weak_keys();
    for _ in 0..LIMIT {
        assert!(rig.is_open());
        let draft = rig.peer.draft(Handshake, [Ping, Padding(40)]);
        let mut forged = rig.seal(&draft);
        *forged.last_mut().unwrap() ^= 1;
        rig.deliver(rig.peer.address, &forged);
    }
    assert!(!rig.is_open());
}
