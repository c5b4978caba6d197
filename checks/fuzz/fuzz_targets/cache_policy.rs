//! No spelling of a response's fields makes the cache panic, or share what names one caller.

#![no_main]

use std::time::{Duration, SystemTime};

use http::{HeaderValue, StatusCode};
use larkwire::Field;

use self::fields::Fields;

#[path = "../../../crates/edge/src/cache/directives.rs"]
mod directives;
#[allow(dead_code, reason = "nothing is updated")]
#[path = "../../../crates/edge/src/fields.rs"]
mod fields;
#[allow(dead_code, reason = "only lists are read")]
#[path = "../../../crates/edge/src/headers.rs"]
mod headers;
#[allow(dead_code, reason = "only whole responses are fuzzed")]
#[path = "../../../crates/edge/src/cache/policy.rs"]
mod policy;

const NAMES: [&str; 7] = ["cache-control", "vary", "age", "date", "expires", "last-modified", "etag"];
/// What the highest bytes of an input stand for.
const WORDS: [&str; 12] = [
    "public",
    "PRIVATE",
    "no-store",
    "no-cache",
    "max-age=",
    "s-maxage=",
    "stale-while-revalidate=",
    "stale-if-error=",
    "must-revalidate",
    "99999999999999999999",
    "Thu, 01 Jan 1970 00:00:00 GMT",
    "Fri, 31 Dec 9999 23:59:59 GMT",
];

fn spell(bytes: &[u8]) -> Vec<u8> {
    let word = |byte: &u8| WORDS.get(usize::from(!byte)).map_or(vec![*byte], |word| word.as_bytes().into());
    bytes.iter().flat_map(word).collect()
}

libfuzzer_sys::fuzz_target!(|lines: Vec<(u8, Vec<u8>)>| {
    let mut fields = Vec::new();
    for (name, value) in lines.iter().take(100) {
        let value = spell(value);
        if HeaderValue::from_bytes(&value).is_ok() {
            fields.push(Field::new(NAMES[usize::from(*name) % NAMES.len()], value));
        }
    }
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000);
    let arrival = policy::Arrival { time, delay: Duration::from_millis(5) };
    let Some(policy) = policy::Policy::of(StatusCode::OK, &fields, arrival, policy::Terms::default()) else {
        return;
    };

    let control: Vec<_> = fields.values(NAMES[0]).collect();
    let control = control.join(&b',').to_ascii_lowercase();
    let items: Vec<_> = control.split(|&byte| byte == b',').map(<[u8]>::trim_ascii).collect();
    assert!(items.iter().any(|item| item.starts_with(b"public") || item.starts_with(b"s-maxage")));
    assert!(!items.iter().any(|&item| item == b"private" || item == b"no-store"));
    assert!(!policy.vary().iter().any(|name| name == "*"));
    let far_future = Duration::from_secs(1 << 40);
    assert!(!policy.allows(policy::Ground::Error, policy.age_after(far_future)));
});
