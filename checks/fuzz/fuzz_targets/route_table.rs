//! No spelling of a path leaves its new prefix or passes a route that owns it, and no header's template panics.

#![no_main]

#[allow(dead_code, reason = "the cache is not here")]
#[path = "../../../crates/edge/src/paths.rs"]
mod paths;
#[path = "../../../crates/edge/src/routes/properties.rs"]
mod properties;
#[path = "../../../crates/edge/src/config/table.rs"]
mod table;
#[path = "../../../crates/edge/src/config/template.rs"]
mod template;

mod config {
    pub(crate) use crate::table;

    #[derive(Clone, Debug, PartialEq)]
    pub struct Hosts(pub String);

    impl Hosts {
        pub fn matches(&self, host: &str) -> bool {
            self.strip_prefix('*').map_or(self.0 == host, |suffix| host.ends_with(suffix))
        }

        pub fn rank(&self) -> usize {
            if self.starts_with('*') { self.len() } else { usize::MAX }
        }
    }

    impl std::ops::Deref for Hosts {
        type Target = String;

        fn deref(&self) -> &String {
            &self.0
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((plan, text)) = input.split_at_checked(18) else { return };
    properties::check(plan.as_chunks().0, text);
    for piece in str::from_utf8(text).map(template::parse).into_iter().flatten().flatten() {
        if let template::Piece::Text(text) = piece {
            assert!(http::HeaderValue::from_bytes(text.as_bytes()).is_ok());
        }
    }
});
