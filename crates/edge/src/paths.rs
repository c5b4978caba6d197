//! The ways in which backends read a path, and the one way in which the edge changes it.

use std::borrow::Cow;

/// Gives `target` the prefix `new` in place of its first `old_bytes`, which are whole segments.
pub(crate) fn rewrite(target: &[u8], old_bytes: usize, new: &str) -> Vec<u8> {
    let rest = &target[old_bytes..];
    debug_assert!(matches!(rest, [] | [b'/' | b'?', ..]));
    let root = if new.is_empty() && !rest.starts_with(b"/") { "/" } else { "" };
    [new.as_bytes(), root.as_bytes(), rest].concat()
}

/// The path in other forms that a backend may route by. Most paths have none.
pub(crate) fn other_readings(path: &str) -> Vec<Cow<'_, str>> {
    let text = |bytes: Vec<u8>| Cow::from(String::from_utf8_lossy(&bytes).into_owned());
    let mut readings = Vec::from_iter(after_authority(path).map(Cow::from));
    // Servlet containers drop parameters before they decode, and so with any escaped slash in them.
    if path.contains(';') {
        readings.push(without_parameters(path).into());
    }
    // A gateway before the backend may decode too, and either may be the one that drops them.
    if path.contains('%') {
        let unescaped = text(unescape(path.as_bytes()));
        if unescaped.contains(';') {
            let decoded = percent_encoding::percent_decode_str(path).decode_utf8_lossy();
            readings.extend([path, &decoded].map(|it| text(unescape(without_parameters(it).as_bytes()))));
        }
        readings.push(unescaped);
    }
    readings
}

/// Whether `path` is `prefix`, or goes on from it with one of `ends`.
pub(crate) fn has_prefix(path: &[u8], prefix: &str, ends: &[u8], is_same: fn(&[u8], &[u8]) -> bool) -> bool {
    let prefix = prefix.as_bytes();
    path.split_at_checked(prefix.len()).is_some_and(|(start, rest)| {
        is_same(start, prefix) && rest.first().is_none_or(|end| ends.contains(end))
    })
}

/// A URL parser takes what follows two slashes, of either kind, for a host (WHATWG URL, "relative slash state").
pub(crate) fn after_authority(path: &str) -> Option<&str> {
    const SLASHES: [char; 2] = ['/', '\\'];
    let authority = path.strip_prefix('/')?.strip_prefix(SLASHES)?.trim_start_matches(SLASHES);
    Some(authority.find(SLASHES).map_or("/", |end| &authority[end..]))
}

/// The path, and what follows each segment of it that names a script (`PATH_INFO` in RFC 3875 section 4.1.5).
pub(crate) fn after_scripts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    const SCRIPTS: [&[u8]; 3] = [b".php", b".cgi", b".fcgi"];
    let follows_script = |&at: &usize| {
        SCRIPTS.iter().any(|end| path[at.saturating_sub(end.len())..at].eq_ignore_ascii_case(end))
    };
    let starts = memchr::memchr_iter(b'/', path).filter(follows_script);
    [0].into_iter().chain(starts).map(|start| &path[start..])
}

/// The path as it is routed by an app whose script lies in a folder.
pub(crate) fn without_script(path: &[u8]) -> Option<Vec<u8>> {
    let rest = after_scripts(path).nth(1)?;
    let folder = memchr::memrchr(b'/', &path[..path.len() - rest.len()])?;
    Some([&path[..folder], rest].concat())
}

fn without_parameters(path: &str) -> String {
    path.split('/').filter_map(|segment| segment.split(';').next()).collect::<Vec<_>>().join("/")
}

/// `None` if any reading has a dot segment, which a client resolves before sending (RFC 3986 section 5.2.4).
pub(crate) fn loosest_reading(path: &str) -> Option<Cow<'_, [u8]>> {
    // A reading that was decoded can have white space, which no URL has.
    let unusual =
        |pair: &[u8]| matches!(pair, [_, b'%' | b'\\' | b';' | ..=b' ' | 0x7f] | [b'/', b'/' | b'.']);
    if path.is_ascii() && !path.as_bytes().windows(2).any(unusual) {
        return Some(path.as_bytes().into());
    }
    let decoded = Cow::from(percent_encoding::percent_decode_str(path));
    let mut loose = Vec::with_capacity(decoded.len());
    for segment in loose_segments(&decoded) {
        match segment {
            b"." | b".." => return None,
            name => loose.extend(b"/".iter().chain(name)),
        }
    }
    Some(loose.into())
}

/// Also decodes the escapes that decoding brings out, so it does not matter how often a backend decodes.
pub(crate) fn unescape(text: &[u8]) -> Vec<u8> {
    let mut plain = Vec::with_capacity(text.len());
    for &byte in text {
        plain.push(byte);
        while let Some(escape @ [b'%', high, low]) = plain.last_chunk().copied()
            && high.is_ascii_hexdigit()
            && low.is_ascii_hexdigit()
        {
            plain.truncate(plain.len() - escape.len());
            plain.extend(percent_encoding::percent_decode(&escape));
        }
    }
    plain
}

/// What is left of a decoded path's segments once all that any backend ignores is gone.
pub(crate) fn loose_segments(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|byte| b"/\\".contains(byte))
        .map(|segment| trim(segment.split(|byte| b";\0".contains(byte)).next().unwrap_or_default()))
        .filter(|name| !name.is_empty())
}

/// Drops what some language takes for white space, in UTF-8 or else in Latin-1.
fn trim(segment: &[u8]) -> &[u8] {
    let is_space = |it: char| it.is_whitespace() || it.is_control() || it == '\u{feff}';
    if let Ok(text) = str::from_utf8(segment) {
        return text.trim_matches(is_space).as_bytes();
    }
    let is_kept = |&byte: &u8| !is_space(byte.into());
    let start = segment.iter().position(is_kept).unwrap_or(0);
    &segment[start..segment.iter().rposition(is_kept).map_or(0, |last| last + 1)]
}
