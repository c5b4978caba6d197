//! Whether a response may repeat its caller's own value of an ignored parameter, as a map's style does in its tiles' URLs.

use std::cmp::Reverse;

use memchr::memmem;
use percent_encoding::percent_decode;

use super::entry::Entry;
use super::terms;
use crate::config::CacheSettings;
use crate::head::Head;
use crate::payments::coding;

/// Less may stand in a response by chance, so a shorter value counts only behind its name.
const LEAST_SECRET_BYTES: usize = 8;
/// How many of a value's runs are looked for, so that no request sets the number of searches.
const MOST_RUNS: usize = 4;

/// Also if the body cannot be decoded to at most `most_bytes`.
pub(super) fn may_echo(entry: &Entry, request: &Head, rules: &CacheSettings, most_bytes: usize) -> bool {
    let mut secrets = terms::ignored_pairs(request, rules).filter_map(Secret::of).peekable();
    if secrets.peek().is_none() {
        return false;
    }
    let codings = Vec::from_iter(entry.codings().map(<[u8]>::to_ascii_lowercase));
    let mut body = entry.body().clone();
    if !codings.is_empty() && !body.is_empty() {
        let Some(decoded) = coding::decode(&codings, body, most_bytes) else { return true };
        body = decoded.into();
    }
    secrets.any(|secret| entry.values().chain([&body[..]]).any(|text| secret.is_in(text)))
}

/// The pieces of a value that all stand in a text that has it.
struct Secret(Vec<Vec<u8>>);

impl Secret {
    /// URLs, JSON and HTML each escape other signs, and none escapes a letter or a digit. So it takes the runs of those.
    fn of(pair: &[u8]) -> Option<Self> {
        let value = pair.splitn(2, |&byte| byte == b'=').nth(1).filter(|value| !value.is_empty())?;
        let value = Vec::from_iter(percent_decode(value));
        let mut runs = Vec::from_iter(value.split(|byte| !byte.is_ascii_alphanumeric()).map(<[u8]>::to_vec));
        runs.sort_by_key(|run| Reverse(run.len()));
        runs.truncate(MOST_RUNS);
        if runs.iter().map(Vec::len).sum::<usize>() >= LEAST_SECRET_BYTES {
            return Some(Self(runs));
        }
        Some(Self(vec![if value.len() >= LEAST_SECRET_BYTES { value } else { pair.to_vec() }]))
    }

    fn is_in(&self, text: &[u8]) -> bool {
        self.0.iter().all(|piece| memmem::find(text, piece).is_some())
    }
}
