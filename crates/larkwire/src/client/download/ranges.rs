//! Asks for the rest of a download, and tells whether what comes is the rest of the same version (RFC 9110 section 14).

use http::header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_RANGE, ETAG, IF_RANGE, RANGE, TRAILER};
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};

use crate::safeguard::Safeguard;
use crate::semantics;

/// What the head of a response to a GET says of the bytes in its body, if it has a strong validator.
#[derive(Debug)]
pub(super) struct Version {
    tag: HeaderValue,
    /// Some servers give one tag to all of a file's codings.
    codings: Vec<HeaderValue>,
    /// Of the whole representation.
    length: Option<u64>,
    /// `None` if the body is all of it.
    part: Option<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Part {
    start: u64,
    end: u64,
}

/// Where another response's body lies within the first's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Fit {
    pub(super) start: u64,
    /// How many bytes it must have, if either head says.
    pub(super) length: Option<u64>,
    /// It ends before the first's does, as a server may have it.
    pub(super) is_short: bool,
}

impl Version {
    /// A date is not taken for a validator: two versions can have one, and nothing shows that they do.
    pub(super) fn of<B>(response: &Response<B>) -> Option<Self> {
        let headers = response.headers();
        let tag = only(headers, ETAG)?;
        // The trailers of a part are not those of the whole.
        if !is_strong(tag.as_bytes()) || headers.contains_key(TRAILER) {
            return None;
        }
        let (part, length) = match response.status() {
            StatusCode::OK => (None, headers.get(CONTENT_LENGTH).and_then(semantics::number)),
            StatusCode::PARTIAL_CONTENT => {
                let (part, length) = content_range(only(headers, CONTENT_RANGE)?.to_str().ok()?)?;
                (Some(part), length)
            }
            _ => return None,
        };
        let codings = headers.get_all(CONTENT_ENCODING).iter().cloned().collect();
        Some(Self { tag: tag.clone(), codings, length, part })
    }

    /// Whether the tag holds the file's length. nginx and Apache make theirs of that and a date, so two builds with one
    /// date can share it, and it vouches for no byte.
    pub(super) fn is_made_of_metadata(&self) -> bool {
        let tag = String::from_utf8_lossy(self.tag.as_bytes()).to_ascii_lowercase();
        self.length.is_some_and(|it| tag.contains(&format!("{it:x}")) || tag.contains(&it.to_string()))
    }

    /// The headers that ask for this body from `offset` on, or for all of a newer version.
    pub(super) fn ask_from(&self, offset: u64) -> HeaderMap {
        let range = match self.part {
            Some(part) => format!("bytes={}-{}", part.start.saturating_add(offset), part.end - 1),
            None => format!("bytes={offset}-"),
        };
        HeaderMap::from_iter([(RANGE, range.try_into().expect("it is ASCII")), (IF_RANGE, self.tag.clone())])
    }

    /// `None` unless `other` is of the same version, and its body lies within this one's.
    pub(super) fn fit(&self, other: &Self) -> Option<Fit> {
        let lengths_differ = self.length.zip(other.length).is_some_and(|(own, others)| own != others);
        let tags_differ = self.tag != other.tag && Safeguard::SameVersion.holds();
        if tags_differ || self.codings != other.codings || lengths_differ {
            return None;
        }
        let length = self.length.or(other.length);
        let (own, part) = match (self.part, other.part) {
            (None, None) => return Some(Fit { start: 0, length, is_short: false }),
            (Some(_), None) => return None,
            (None, Some(part)) => (Part { start: 0, end: length? }, part),
            (Some(own), Some(part)) => (own, part),
        };
        let start = part.start.checked_sub(own.start)?;
        (part.end <= own.end).then_some(Fit {
            start,
            length: Some(part.end - part.start),
            is_short: part.end < own.end,
        })
    }
}

fn only(headers: &HeaderMap, name: HeaderName) -> Option<&HeaderValue> {
    let mut values = headers.get_all(name).into_iter();
    let first = values.next()?;
    values.next().is_none().then_some(first)
}

/// RFC 9110 section 8.8.3
fn is_strong(tag: &[u8]) -> bool {
    matches!(tag, [b'"', text @ .., b'"'] if !text.is_empty() && !text.contains(&b'"'))
}

/// The part and the whole length that it names (RFC 9110 section 14.4).
fn content_range(text: &str) -> Option<(Part, Option<u64>)> {
    let number = |text: &str| {
        if text.bytes().all(|byte| byte.is_ascii_digit()) { text.parse::<u64>().ok() } else { None }
    };
    let (unit, rest) = text.split_once(' ')?;
    let (range, length) = rest.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    let part = Part { start: number(first)?, end: number(last)?.checked_add(1)? };
    let length = if length == "*" { None } else { Some(number(length)?) };
    let is_valid = part.start < part.end && length.is_none_or(|length| part.end <= length);
    (unit.eq_ignore_ascii_case("bytes") && is_valid).then_some((part, length))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn version(status: u16, headers: &[(&str, &str)]) -> Option<Version> {
        let head = headers.iter().fold(Response::builder(), |head, (name, value)| head.header(*name, *value));
        Version::of(&head.status(status).body(()).unwrap())
    }

    fn part(range: &str) -> Option<Version> {
        version(206, &[("etag", "\"a\""), ("content-range", range)])
    }

    #[test]
    fn only_one_strong_tag_names_a_version() {
        assert!(version(200, &[("etag", "\"a\"")]).is_some());
        for tag in ["W/\"a\"", "a", "\"", "\"\"", "\"a\", \"b\"", ""] {
            assert!(version(200, &[("etag", tag)]).is_none(), "{tag}");
        }
        assert!(version(200, &[("etag", "\"a\""), ("etag", "\"b\"")]).is_none());
        assert!(version(200, &[("etag", "\"a\""), ("trailer", "digest")]).is_none());
        assert!(version(200, &[("last-modified", "Sun, 06 Nov 1994 08:49:37 GMT")]).is_none());
        assert!(version(404, &[("etag", "\"a\"")]).is_none());
    }

    #[test]
    fn a_part_fits_only_the_same_version_and_only_within_its_length() {
        let whole = version(200, &[("etag", "\"a\""), ("content-length", "100")]).unwrap();
        let fit = |range| whole.fit(&part(range)?);
        assert_eq!(fit("bytes 40-99/100"), Some(Fit { start: 40, length: Some(60), is_short: false }));
        assert_eq!(fit("Bytes 40-99/*"), Some(Fit { start: 40, length: Some(60), is_short: false }));
        assert_eq!(fit("bytes 40-98/100"), Some(Fit { start: 40, length: Some(59), is_short: true }));
        for range in
            ["bytes 40-100/*", "bytes 40-99/101", "bytes 40-100/100", "items 40-99/100", "bytes +4-99/100"]
        {
            assert_eq!(fit(range), None, "{range}");
        }
        for other in [("etag", "\"b\""), ("content-encoding", "gzip"), ("content-length", "101")] {
            let headers = if other.0 == "etag" { vec![other] } else { vec![("etag", "\"a\""), other] };
            assert_eq!(whole.fit(&version(200, &headers).unwrap()), None, "{other:?}");
        }

        let unmeasured = version(200, &[("etag", "\"a\"")]).unwrap();
        assert_eq!(unmeasured.fit(&part("bytes 40-99/*").unwrap()), None);

        let own = part("bytes 10-49/100").unwrap();
        assert_eq!(own.ask_from(5)[RANGE], "bytes=15-49");
        assert_eq!(
            own.fit(&part("bytes 15-49/100").unwrap()),
            Some(Fit { start: 5, length: Some(35), is_short: false })
        );
        assert_eq!(own.fit(&part("bytes 5-49/100").unwrap()), None);
        assert_eq!(own.fit(&whole), None);
    }

    #[test]
    fn any_text_is_refused_or_names_a_part_within_its_length() {
        let pieces = ["bytes ", "0", "7", "99", "18446744073709551615", "-", "/", "*", " ", "+", ""];
        let mut random = StdRng::seed_from_u64(1);
        let mut valid = 0;
        for _ in 0..200_000 {
            let mut text = ["bytes ", "0", "-", "7", "/", "99"];
            for _ in 0..random.random_range(1..5) {
                text[random.random_range(0..6)] = pieces.choose(&mut random).unwrap();
            }
            if let Some((part, length)) = content_range(&text.concat()) {
                assert!(part.start < part.end && part.end <= length.unwrap_or(u64::MAX), "{text:?}");
                valid += 1;
            }
        }
        assert!(valid > 1000);
    }
}
