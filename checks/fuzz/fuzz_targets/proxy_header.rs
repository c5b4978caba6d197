//! A PROXY header says the same whatever follows it.

#![no_main]

use futures_util::FutureExt;

#[allow(dead_code, reason = "only headers are read")]
#[path = "../../../crates/server/src/proxy_protocol.rs"]
mod proxy_protocol;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let read = |stream: &mut &[u8]| proxy_protocol::read_client(stream).now_or_never().unwrap().ok();
    let mut rest = bytes;
    if let Some(client) = read(&mut rest) {
        assert_eq!(read(&mut &bytes[..bytes.len() - rest.len()]), Some(client));
    }
});
