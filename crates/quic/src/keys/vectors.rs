//! The samples of RFC 9001 appendix A, and those of RFC 9000 appendix A.

use rustls::crypto::ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};

use super::*;
use crate::coding::Reader;
use crate::packet::{Header, Kind};

const ID: &str = "8394c8f03e515708";
const CLIENT_FRAMES: &str = "060040f1010000ed0303ebf8fa56f12939b9584a3896472ec40bb863cfd3e86804fe3a47f06a2b69484c000004130113\
    02010000c000000010000e00000b6578616d706c652e636f6dff01000100000a00080006001d00170018001000070005\
    04616c706e000500050100000000003300260024001d00209370b2c9caa47fbabaf4559fedba753de171fa71f50f1ce1\
    5d43e994ec74d748002b0003020304000d0010000e0403050306030203080408050806002d00020101001c0002400100\
    3900320408ffffffffffffffff05048000ffff07048000ffff0801100104800075300901100f088394c8f03e51570806\
    048000ffff";
const CLIENT_PACKET: &str = "c000000001088394c8f03e5157080000449e7b9aec34d1b1c98dd7689fb8ec11d242b123dc9bd8bab936b47d92ec356c\
    0bab7df5976d27cd449f63300099f3991c260ec4c60d17b31f8429157bb35a1282a643a8d2262cad67500cadb8e7378c\
    8eb7539ec4d4905fed1bee1fc8aafba17c750e2c7ace01e6005f80fcb7df621230c83711b39343fa028cea7f7fb5ff89\
    eac2308249a02252155e2347b63d58c5457afd84d05dfffdb20392844ae812154682e9cf012f9021a6f0be17ddd0c208\
    4dce25ff9b06cde535d0f920a2db1bf362c23e596d11a4f5a6cf3948838a3aec4e15daf8500a6ef69ec4e3feb6b1d98e\
    610ac8b7ec3faf6ad760b7bad1db4ba3485e8a94dc250ae3fdb41ed15fb6a8e5eba0fc3dd60bc8e30c5c4287e53805db\
    059ae0648db2f64264ed5e39be2e20d82df566da8dd5998ccabdae053060ae6c7b4378e846d29f37ed7b4ea9ec5d82e7\
    961b7f25a9323851f681d582363aa5f89937f5a67258bf63ad6f1a0b1d96dbd4faddfcefc5266ba6611722395c906556\
    be52afe3f565636ad1b17d508b73d8743eeb524be22b3dcbc2c7468d54119c7468449a13d8e3b95811a198f3491de3e7\
    fe942b330407abf82a4ed7c1b311663ac69890f4157015853d91e923037c227a33cdd5ec281ca3f79c44546b9d90ca00\
    f064c99e3dd97911d39fe9c5d0b23a229a234cb36186c4819e8b9c5927726632291d6a418211cc2962e20fe47feb3edf\
    330f2c603a9d48c0fcb5699dbfe5896425c5bac4aee82e57a85aaf4e2513e4f05796b07ba2ee47d80506f8d2c25e50fd\
    14de71e6c418559302f939b0e1abd576f279c4b2e0feb85c1f28ff18f58891ffef132eef2fa09346aee33c28eb130ff2\
    8f5b766953334113211996d20011a198e3fc433f9f2541010ae17c1bf202580f6047472fb36857fe843b19f5984009dd\
    c324044e847a4f4a0ab34f719595de37252d6235365e9b84392b061085349d73203a4a13e96f5432ec0fd4a1ee65accd\
    d5e3904df54c1da510b0ff20dcc0c77fcb2c0e0eb605cb0504db87632cf3d8b4dae6e705769d1de354270123cb11450e\
    fc60ac47683d7b8d0f811365565fd98c4c8eb936bcab8d069fc33bd801b03adea2e1fbc5aa463d08ca19896d2bf59a07\
    1b851e6c239052172f296bfb5e72404790a2181014f3b94a4e97d117b438130368cc39dbb2d198065ae3986547926cd2\
    162f40a29f0c3c8745c0f50fba3852e566d44575c29d39a03f0cda721984b6f440591f355e12d439ff150aab7613499d\
    bd49adabc8676eef023b15b65bfc5ca06948109f23f350db82123535eb8a7433bdabcb909271a6ecbcb58b936a88cd4e\
    8f2e6ff5800175f113253d8fa9ca8885c2f552e657dc603f252e1a8e308f76f0be79e2fb8f5d5fbbe2e30ecadd220723\
    c8c0aea8078cdfcb3868263ff8f0940054da48781893a7e49ad5aff4af300cd804a6b6279ab3ff3afb64491c85194aab\
    760d58a606654f9f4400e8b38591356fbf6425aca26dc85244259ff2b19c41b9f96f3ca9ec1dde434da7d2d392b905dd\
    f3d1f9af93d1af5950bd493f5aa731b4056df31bd267b6b90a079831aaf579be0a39013137aac6d404f518cfd4684064\
    7e78bfe706ca4cf5e9c5453e9f7cfd2b8b4c8d169a44e55c88d4a9a7f9474241e221af44860018ab0856972e194cd934";
const SERVER_FRAMES: &str = "02000000000600405a020000560303eefce7f7b37ba1d1632e96677825ddf73988cfc79825df566dc5430b9a045a1200\
    130100002e00330024001d00209d3c940d89690b84d08a60993c144eca684d1081287c834d5311bcf32bb9da1a002b00\
    020304";
const SERVER_PACKET: &str = "cf000000010008f067a5502a4262b5004075c0d95a482cd0991cd25b0aac406a5816b6394100f37a1c69797554780bb3\
    8cc5a99f5ede4cf73c3ec2493a1839b3dbcba3f6ea46c5b7684df3548e7ddeb9c3bf9c73cc3f3bded74b562bfb19fb84\
    022f8ef4cdd93795d77d06edbb7aaf2f58891850abbdca3d20398c276456cbc42158407dd074ee";

fn bytes(text: &str) -> Vec<u8> {
    hex::decode(text).unwrap()
}

fn check_initial(sender: Side, number: u64, header: &str, payload: &[u8], expected: &str) {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap();
    let mut packet = [&bytes(header), payload, &[0; TAG_BYTES]].concat();
    let (number_at, keys) =
        (Header::parse(&packet).unwrap().number_at, initial_keys(suite, &bytes(ID), sender).local);
    seal((&*keys.header, &*keys.packet), (PathId::FIRST, number), number_at, &mut packet);
    assert_eq!(packet, bytes(expected));

    let keys = initial_keys(suite, &bytes(ID), sender.peer()).remote;
    let opened = Sealed::new(&*keys.header, &mut packet, number_at, 0).unwrap().open(&*keys.packet).unwrap();
    assert_eq!((opened.number, opened.payload), (number, payload));
}

#[test]
fn the_sample_initial_packets_are_sealed_and_opened() {
    let mut padded = bytes(CLIENT_FRAMES);
    padded.resize(1162, 0);
    check_initial(Side::Client, 2, "c300000001088394c8f03e5157080000449e00000002", &padded, CLIENT_PACKET);
    check_initial(
        Side::Server,
        1,
        "c1000000010008f067a5502a4262b50040750001",
        &bytes(SERVER_FRAMES),
        SERVER_PACKET,
    );
}

#[test]
fn the_sample_retry_has_its_tag() {
    let retry = bytes("ff000000010008f067a5502a4262b5746f6b656e04a265ba2eff4d829058fb3f0f2496ba");
    assert!(matches!(Header::parse(&retry).unwrap().kind, Kind::Retry { token: b"token" }));
    let (body, tag) = retry.split_at(retry.len() - TAG_BYTES);
    assert_eq!(packet::retry_tag(&bytes(ID), body).as_ref(), tag);
}

#[test]
fn the_sample_chacha20_packet_is_sealed_and_opened() {
    let algorithm = TLS13_CHACHA20_POLY1305_SHA256.tls13().unwrap().quic.unwrap();
    let key = |text| <[u8; 32]>::try_from(bytes(text)).unwrap().into();
    let packet_key = algorithm.packet_key(
        key("c6d98ff3441c3fe1b2182094f69caa2ed4b716b65488960a7a984979fb23e1c8"),
        <[u8; 12]>::try_from(bytes("e0459b3474bdd0e44a41c144")).unwrap().into(),
    );
    let header_key = algorithm
        .header_protection_key(key("25a282b9e82f06f21f488917a4fc8f1b73573685608597d0efcb076b0ab7a7a4"));
    let mut packet = [&bytes("4200bff401")[..], &[0; TAG_BYTES]].concat();
    seal((&*header_key, &*packet_key), (PathId::FIRST, 654_360_564), 1, &mut packet);
    assert_eq!(packet, bytes("4cfe4189655e5cd55c41f69080575d7999c25a5bfb"));
    assert!(Sealed::new(&*header_key, &mut packet[..20], 1, 0).is_none());
    let opened = Sealed::new(&*header_key, &mut packet, 1, 654_360_000).unwrap().open(&*packet_key).unwrap();
    assert_eq!((opened.number, opened.payload), (654_360_564, &[1][..]));
}

#[test]
fn the_sample_integers_and_packet_numbers_are_read() {
    for (text, value) in
        [("c2197c5eff14e88c", 151_288_809_941_952_652), ("9d7f3e7d", 494_878_333), ("4025", 37)]
    {
        assert_eq!(Reader(&bytes(text)).varint(), Some(value));
    }
    assert_eq!([0xac5c02, 0xace8fe].map(|number| packet::number_len(number, Some(0xabe8b3))), [2, 3]);
    assert_eq!(packet::expand_number(&[0x9b, 0x32], 0xa82f30eb), 0xa82f9b32);
}
