//! A ticket's file with a right checksum is read or refused, whatever it holds.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| larkwire_runtime::tls::fuzz_ticket_file(bytes));
