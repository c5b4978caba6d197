//! Whatever a file of backends is read as reads the same once it is written.

#![no_main]

#[path = "../../../crates/edge/src/config/backend_url.rs"]
mod backend_url;

libfuzzer_sys::fuzz_target!(|text: &str| {
    for url in backend_url::BackendUrl::parse_list(text).unwrap_or_default() {
        assert_eq!(url.to_string().parse(), Ok(url));
    }
});
