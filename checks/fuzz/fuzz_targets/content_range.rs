//! A response is taken for the rest of a download only if its `content-range` says so, by a reading of its own.

#![no_main]

use http::header::{CONTENT_RANGE, ETAG, RANGE};
use http::{HeaderValue, Response};
use larkwire_runtime::{safeguard, semantics};

#[allow(dead_code, reason = "the download is not here")]
#[path = "../../../crates/larkwire/src/client/download/ranges.rs"]
mod ranges;

use ranges::{Fit, Version};

fn version(range: &[u8]) -> Option<Version> {
    let head = Response::builder().status(206).header(ETAG, "\"a\"");
    Version::of(&head.header(CONTENT_RANGE, HeaderValue::from_bytes(range).ok()?).body(()).unwrap())
}

/// The first and last byte, and the whole length (RFC 9110 section 14.4).
fn read(text: &[u8]) -> Option<(u64, u64, Option<u64>)> {
    let number = |digits: &[u8]| {
        digits.first()?;
        digits.iter().try_fold(0u64, |sum, digit| {
            sum.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
        })
    };
    let (unit, rest) = text.split_at_checked(6)?;
    let marks = Vec::from_iter(rest.iter().copied().filter(|byte| b"-/".contains(byte)));
    let [first, last, length] = Vec::from_iter(rest.split(|byte| b"-/".contains(byte)))[..] else {
        return None;
    };
    let (first, last) = (number(first)?, number(last)?);
    let length = if length == b"*" { None } else { Some(number(length)?) };
    let is_valid = first <= last && last < length.unwrap_or(u64::MAX);
    (unit.eq_ignore_ascii_case(b"bytes ") && marks == b"-/" && is_valid).then_some((first, last, length))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let texts = Vec::from_iter(input.splitn(2, |byte| *byte == b'|'));
    for text in &texts {
        assert_eq!(version(text).is_some(), read(text).is_some());
    }
    let [own, other] = texts[..] else { return };
    let Some(((first, last, length), (other_first, other_last, other_length))) = read(own).zip(read(other))
    else {
        return;
    };
    let (own, other) = (version(own).unwrap(), version(other).unwrap());
    let is_as_long = length.is_none() || other_length.is_none() || length == other_length;
    let fit = (is_as_long && first <= other_first && other_last <= last).then(|| Fit {
        start: other_first - first,
        length: Some(other_last - other_first + 1),
        is_short: other_last < last,
    });
    assert_eq!(own.fit(&other), fit);
    if let Some(fit) = fit {
        assert_eq!(own.ask_from(fit.start)[RANGE], format!("bytes={other_first}-{last}"));
    }
});
