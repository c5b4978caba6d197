//! QUIC's parsers of headers, frames, transport parameters, tokens and parity, each by itself.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| larkwire_quic::fuzz_parsers(input));
