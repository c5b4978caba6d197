//! Tells whether two heads can belong to one response.

use http::header::{AGE, ALT_SVC, CACHE_STATUS, CONTENT_LENGTH, DATE, EXPIRES, SET_COOKIE, VIA};
use http::{HeaderMap, HeaderName, Response, StatusCode};

use super::ranges::Version;
use crate::semantics;

/// A head, less the fields that say only when and how it was delivered. Any other, such as a cookie or a
/// signature, may belong with the body of its own execution.
pub(super) struct Identity {
    pub(super) status: StatusCode,
    headers: HeaderMap,
    /// An edge adds it if it happens to have read the whole response, so one fetch may have it and another not.
    pub(super) length: Option<u64>,
    /// With it, the bytes of a long body are the same whatever the other fields are.
    pub(super) version: Option<Version>,
}

impl Identity {
    pub(super) fn of<B>(response: &Response<B>, version: Option<Version>) -> Self {
        let mut headers = response.headers().clone();
        let length = headers.remove(CONTENT_LENGTH).as_ref().and_then(semantics::number);
        semantics::remove_in_order(&mut headers, is_about_delivery);
        Self { status: response.status(), headers, length, version }
    }

    /// Whether `other`, if its bytes are the same too, may finish this response.
    pub(super) fn admits(&self, other: &Self) -> bool {
        let is_same_version = match (&self.version, &other.version) {
            (Some(own), Some(others)) => own.fit(others).is_some(),
            _ => false,
        };
        let mut names = self.headers.keys().chain(other.headers.keys());
        let matches = |name: &HeaderName| {
            let is_excused = is_same_version && !is_about_content(name) && name != SET_COOKIE;
            is_excused || self.headers.get_all(name) == other.headers.get_all(name)
        };
        self.status == other.status
            && names.all(matches)
            && self.length.zip(other.length).is_none_or(|(own, others)| own == others)
    }
}

fn is_about_delivery(name: &HeaderName) -> bool {
    [DATE, AGE, EXPIRES, VIA, ALT_SVC, CACHE_STATUS].contains(name) || name.as_str().starts_with("larkwire-")
}

fn is_about_content(name: &HeaderName) -> bool {
    let name = name.as_str();
    name.starts_with("content-") || name.ends_with("digest") || name.contains("signature")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(tag: &str, name: &str) -> bool {
        let [first, second] = ["1", "2"].map(|value| {
            let response = Response::builder().header("etag", tag).header(name, value).body(()).unwrap();
            Identity::of(&response, Version::of(&response))
        });
        first.admits(&second)
    }

    #[test]
    fn fields_about_delivery_never_count_and_a_strong_tag_excuses_all_but_cookies_and_content() {
        for (name, with_weak_tag, with_strong_tag) in [
            ("expires", true, true),
            ("larkwire-upload", true, true),
            ("x-amz-request-id", false, true),
            ("set-cookie", false, false),
            ("content-type", false, false),
            ("repr-digest", false, false),
        ] {
            assert_eq!(
                (admits("W/\"a\"", name), admits("\"a\"", name)),
                (with_weak_tag, with_strong_tag),
                "{name}"
            );
        }
    }
}
