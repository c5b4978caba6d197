//! Whether a response may repeat its caller's own value of an ignored parameter, as a map's style does in its tiles' URLs.

use memchr::memmem;
use percent_encoding::percent_decode;

use super::entry::Entry;
use super::terms;
use crate::coding;
use crate::config::CacheSettings;
use crate::head::Head;

/// Less may stand in a response by chance, so a shorter value counts only behind its name.
const LEAST_SECRET_BYTES: usize = 8;
/// How many of a value's pieces are looked for, so that no request sets the cost of a search.
const MOST_PIECES: usize = 7;
/// Of the signs between two runs of letters and digits, once they are escaped.
const MOST_ESCAPED_BYTES: usize = 24;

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

/// A part of a value, as runs of letters and digits that take turns with runs of other signs.
///
/// URLs, JSON and HTML each escape other signs, and none escapes a letter or a digit.
struct Secret(Vec<Vec<u8>>);

impl Secret {
    fn of(pair: &[u8]) -> Option<Self> {
        let value = pair.splitn(2, |&byte| byte == b'=').nth(1).filter(|value| !value.is_empty())?;
        let value = Vec::from_iter(percent_decode(value));
        let start = value.iter().position(u8::is_ascii_alphanumeric).unwrap_or(0);
        let end = value.iter().rposition(u8::is_ascii_alphanumeric).map_or(0, |last| last + 1);
        let is_alike = |a: &u8, b: &u8| a.is_ascii_alphanumeric() == b.is_ascii_alphanumeric();
        let pieces = Vec::from_iter(value[start..end].chunk_by(is_alike));
        let letters = |part: &&[&[u8]]| part.iter().step_by(2).map(|run| run.len()).sum::<usize>();
        let parts = pieces.windows(pieces.len().clamp(1, MOST_PIECES)).step_by(2);
        Some(Self(match parts.max_by_key(letters) {
            Some(part) if letters(&part) >= LEAST_SECRET_BYTES => {
                part.iter().map(|piece| piece.to_vec()).collect()
            }
            _ if value.len() >= LEAST_SECRET_BYTES => vec![value],
            _ => vec![pair.to_vec()],
        }))
    }

    fn is_in(&self, text: &[u8]) -> bool {
        let (first, others) = self.0.split_first().expect("it has a piece");
        memmem::find_iter(text, first).any(|at| {
            let rest = &text[at + first.len()..];
            others.chunks(2).try_fold(rest, |rest, pair| after(rest, &pair[0], &pair[1])).is_some()
        })
    }
}

/// What is left of `text` if it begins with `signs`, as they are or escaped, and then with `run`.
fn after<'a>(text: &'a [u8], signs: &[u8], run: &[u8]) -> Option<&'a [u8]> {
    if let Some(rest) = text.strip_prefix(signs).and_then(|rest| rest.strip_prefix(run)) {
        return Some(rest);
    }
    // A query's plus stands for a space.
    let is_escape = |sign: &u8| b"%\\&+".contains(sign) || *sign == b' ' && signs.contains(&b'+');
    let escape = text.iter().take(signs.len()).position(is_escape)?;
    (escape + 1..=MOST_ESCAPED_BYTES).find_map(|at| text.get(at..)?.strip_prefix(run))
}
