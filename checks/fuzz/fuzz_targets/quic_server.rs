//! A server's connection keeps its bounds against a client that holds valid keys.

#![no_main]

#[path = "../../../crates/quic/tests/peer/mod.rs"]
mod peer;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    peer::script::connection(larkwire_quic::Side::Server, input);
});
