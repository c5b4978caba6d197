//! The static table (RFC 9204 appendix A).

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

/// The index of an entry that exists in the static table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct StaticIndex(u8);

impl StaticIndex {
    /// The entry at `index`, if there is one.
    pub fn new(index: u64) -> Option<Self> {
        (index < ENTRIES.len() as u64).then_some(Self(index as u8))
    }

    /// Every entry called `name`, lowest index first.
    pub fn with_name(name: &[u8]) -> &'static [Self] {
        BY_NAME.get(name).map_or(&[], Vec::as_slice)
    }

    /// The entry that holds both `name` and `value`, or failing that the first that holds `name`.
    pub fn closest(name: &[u8], value: &[u8]) -> Option<Self> {
        let named = Self::with_name(name);
        named.iter().find(|index| index.value() == value).or(named.first()).copied()
    }

    /// The entry's name.
    pub fn name(self) -> &'static [u8] {
        ENTRIES[usize::from(self.0)].0.as_bytes()
    }

    /// The entry's value.
    pub fn value(self) -> &'static [u8] {
        ENTRIES[usize::from(self.0)].1.as_bytes()
    }

    pub(crate) fn get(self) -> u64 {
        self.0.into()
    }
}

static BY_NAME: LazyLock<FxHashMap<&[u8], Vec<StaticIndex>>> = LazyLock::new(|| {
    let mut names = FxHashMap::<_, Vec<_>>::default();
    for index in (0..ENTRIES.len() as u8).map(StaticIndex) {
        names.entry(index.name()).or_default().push(index);
    }
    names
});

static ENTRIES: [(&str, &str); 99] = [
    (":authority", ""),
    (":path", "/"),
    ("age", "0"),
    ("content-disposition", ""),
    ("content-length", "0"),
    ("cookie", ""),
    ("date", ""),
    ("etag", ""),
    ("if-modified-since", ""),
    ("if-none-match", ""),
    ("last-modified", ""),
    ("link", ""),
    ("location", ""),
    ("referer", ""),
    ("set-cookie", ""),
    (":method", "CONNECT"),
    (":method", "DELETE"),
    (":method", "GET"),
    (":method", "HEAD"),
    (":method", "OPTIONS"),
    (":method", "POST"),
    (":method", "PUT"),
    (":scheme", "http"),
    (":scheme", "https"),
    (":status", "103"),
    (":status", "200"),
    (":status", "304"),
    (":status", "404"),
    (":status", "503"),
    ("accept", "*/*"),
    ("accept", "application/dns-message"),
    ("accept-encoding", "gzip, deflate, br"),
    ("accept-ranges", "bytes"),
    ("access-control-allow-headers", "cache-control"),
    ("access-control-allow-headers", "content-type"),
    ("access-control-allow-origin", "*"),
    ("cache-control", "max-age=0"),
    ("cache-control", "max-age=2592000"),
    ("cache-control", "max-age=604800"),
    ("cache-control", "no-cache"),
    ("cache-control", "no-store"),
    ("cache-control", "public, max-age=31536000"),
    ("content-encoding", "br"),
    ("content-encoding", "gzip"),
    ("content-type", "application/dns-message"),
    ("content-type", "application/javascript"),
    ("content-type", "application/json"),
    ("content-type", "application/x-www-form-urlencoded"),
    ("content-type", "image/gif"),
    ("content-type", "image/jpeg"),
    ("content-type", "image/png"),
    ("content-type", "text/css"),
    ("content-type", "text/html; charset=utf-8"),
    ("content-type", "text/plain"),
    ("content-type", "text/plain;charset=utf-8"),
    ("range", "bytes=0-"),
    ("strict-transport-security", "max-age=31536000"),
    ("strict-transport-security", "max-age=31536000; includesubdomains"),
    ("strict-transport-security", "max-age=31536000; includesubdomains; preload"),
    ("vary", "accept-encoding"),
    ("vary", "origin"),
    ("x-content-type-options", "nosniff"),
    ("x-xss-protection", "1; mode=block"),
    (":status", "100"),
    (":status", "204"),
    (":status", "206"),
    (":status", "302"),
    (":status", "400"),
    (":status", "403"),
    (":status", "421"),
    (":status", "425"),
    (":status", "500"),
    ("accept-language", ""),
    ("access-control-allow-credentials", "FALSE"),
    ("access-control-allow-credentials", "TRUE"),
    ("access-control-allow-headers", "*"),
    ("access-control-allow-methods", "get"),
    ("access-control-allow-methods", "get, post, options"),
    ("access-control-allow-methods", "options"),
    ("access-control-expose-headers", "content-length"),
    ("access-control-request-headers", "content-type"),
    ("access-control-request-method", "get"),
    ("access-control-request-method", "post"),
    ("alt-svc", "clear"),
    ("authorization", ""),
    ("content-security-policy", "script-src 'none'; object-src 'none'; base-uri 'none'"),
    ("early-data", "1"),
    ("expect-ct", ""),
    ("forwarded", ""),
    ("if-range", ""),
    ("origin", ""),
    ("purpose", "prefetch"),
    ("server", ""),
    ("timing-allow-origin", "*"),
    ("upgrade-insecure-requests", "1"),
    ("user-agent", ""),
    ("x-forwarded-for", ""),
    ("x-frame-options", "deny"),
    ("x-frame-options", "sameorigin"),
];
