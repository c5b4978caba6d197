//! Any text splits as a ledger's URL without a panic, and a password in its query never becomes a host.

#![no_main]

#[path = "../../../crates/ledger/src/store/postgres/url.rs"]
mod url;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let parts = url::Url::split(text);
    assert_eq!(format!("{}{}", parts.start, parts.query), text);
    if let Ok(settings) = parts.settings() {
        let _ = settings.into_keywords();
    }
    if !text.contains('&') {
        let mut settings = url::Url::split(&format!("postgres://db/pay?password={text}")).settings().unwrap();
        assert_eq!(settings.take("host"), Ok(Some("db".into())));
    }
});
