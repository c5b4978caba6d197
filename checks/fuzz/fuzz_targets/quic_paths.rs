//! Either end keeps its bounds against a peer that opens, uses and abandons paths.

#![no_main]

#[path = "../../../crates/quic/tests/peer/mod.rs"]
mod peer;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    peer::script::connection_with_paths(larkwire_quic::Side::Server, input);
    peer::script::connection_with_paths(larkwire_quic::Side::Client, input);
});
