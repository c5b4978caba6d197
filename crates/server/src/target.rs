//! Request targets that clients send and servers take, but that [`http::Uri`] cannot hold.

use bytes::Bytes;

/// A request extension: the path and query as they were sent, where the request's URI could not hold them.
///
/// The URI then has the same target with the offending bytes percent-encoded: `"`, `<`, `>`, a backtick, or bytes
/// that are not UTF-8. It never holds a space or a control character.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RawTarget(pub Bytes);

/// `target` as a URI can hold it, unless it can already or no server would take it.
pub(super) fn escape(target: &[u8]) -> Option<String> {
    if target.iter().fold(true, |plain, &byte| plain & !matches!(byte, b'"' | b'<' | b'>' | b'`' | 0x80..)) {
        return None;
    }
    if target.iter().any(|&byte| byte <= b' ' || byte == 0x7f || byte == b'#') {
        return None;
    }
    let (is_text, mut in_query) = (str::from_utf8(target).is_ok(), false);
    let mut escaped = Vec::with_capacity(target.len() + 16);
    for &byte in target {
        in_query |= byte == b'?';
        let fits = match byte {
            b'<' | b'>' => false,
            b'"' => !in_query,
            b'`' => in_query,
            _ => is_text || byte.is_ascii(),
        };
        if fits { escaped.push(byte) } else { escaped.extend(format!("%{byte:02X}").bytes()) }
    }
    String::from_utf8(escaped).ok().filter(|escaped| escaped.len() > target.len())
}

#[cfg(test)]
mod tests {
    use http::uri::PathAndQuery;

    use super::*;

    #[test]
    fn exactly_the_visible_bytes_that_a_uri_refuses_are_escaped() {
        for byte in (b'!'..=0xff).filter(|byte| ![b'#', 0x7f].contains(byte)) {
            for target in [&[b'/', byte][..], &[b'/', b'?', byte]] {
                let escaped = escape(target);
                assert_eq!(escaped.is_some(), PathAndQuery::try_from(target).is_err(), "{target:?}");
                assert!(escaped.is_none_or(|escaped| PathAndQuery::try_from(escaped).is_ok()));
            }
        }
        assert_eq!([escape("/é?é".as_bytes()), escape(b"/?\" "), escape(b"/?\"\r\n")], [None, None, None]);
    }
}
