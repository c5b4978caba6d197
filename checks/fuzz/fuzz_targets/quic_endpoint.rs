//! An endpoint and its connection outlast any datagrams from strangers.

#![no_main]

#[path = "../../../crates/quic/tests/peer/mod.rs"]
mod peer;

libfuzzer_sys::fuzz_target!(|input: &[u8]| peer::script::endpoint(input));
