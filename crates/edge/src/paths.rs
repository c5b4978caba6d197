//! The ways in which backends read a path, and the one way in which the edge changes it.

use std::borrow::Cow;

/// Gives `target` the prefix `new` in place of its first `old_bytes`, which are whole segments.
pub(crate) fn rewrite(target: &[u8], old_bytes: usize, new: &str) -> Vec<u8> {
    let rest = &target[old_bytes..];
    debug_assert!(matches!(rest, [] | [b'/' | b'?', ..]));
    let root = if new.is_empty() && !rest.starts_with(b"/") { "/" } else { "" };
    [new.as_bytes(), root.as_bytes(), rest].concat()
}

/// The path in each other form that a chain of servers may give it, whatever their number and order. Most paths have none.
/// `None` if there are too many to follow.
pub(crate) fn other_readings(path: &[u8]) -> Option<Vec<Vec<u8>>> {
    const MOST_READINGS: usize = 16;
    let mut readings: Vec<Vec<u8>> = Vec::new();
    if memchr::memchr3(b'%', b';', b'\\', path).is_none() && after_authority(path).is_none() {
        return Some(readings);
    }
    let mut next = next_readings(path);
    for followed in 0..=MOST_READINGS {
        for reading in next.into_iter().flatten() {
            if !readings.contains(&reading) {
                readings.push(reading);
            }
        }
        match readings.get(followed) {
            Some(reading) => next = next_readings(reading),
            None => return Some(readings),
        }
    }
    None
}

/// What each habit of one server makes of the path, if it changes it.
fn next_readings(path: &[u8]) -> [Option<Vec<u8>>; 10] {
    let decoded = match percent_encoding::percent_decode(path).into() {
        Cow::Owned(decoded) => Some(decoded),
        Cow::Borrowed(_) => None,
    };
    let with_slashes = || path.iter().map(|&byte| if byte == b'\\' { b'/' } else { byte }).collect();
    let ending_at = |end: Option<usize>| end.map(|end| path[..end].into());
    [
        decoded,
        // Servlet containers drop parameters before they decode, and so with any escaped slash in them.
        path.contains(&b';').then(|| without_parameters(path)),
        path.contains(&b'\\').then(with_slashes),
        after_authority(path).map(Vec::from),
        // A server that passes on what it has decoded lets these end the path at the next one.
        ending_at(memchr::memchr3(b'?', b'#', 0, path)),
        // So can these, in a request line. A server that passes over one may trim it, and stop at another.
        ending_at(memchr::memchr(b' ', path)),
        ending_at(memchr::memchr(b'\r', path)),
        ending_at(memchr::memchr(b'\n', path)),
        // Some split that line at any white space, of ASCII or of Latin-1.
        ending_at(path.iter().position(u8::is_ascii_whitespace)),
        ending_at(
            path.iter().position(|&byte| char::from(byte).is_whitespace() || (0x1c..=0x1f).contains(&byte)),
        ),
    ]
}

/// Whether `path` is `prefix`, or goes on from it with one of `ends`.
pub(crate) fn has_prefix(path: &[u8], prefix: &str, ends: &[u8], is_same: fn(&[u8], &[u8]) -> bool) -> bool {
    let prefix = prefix.as_bytes();
    path.split_at_checked(prefix.len()).is_some_and(|(start, rest)| {
        is_same(start, prefix) && rest.first().is_none_or(|end| ends.contains(end))
    })
}

/// A URL parser takes what follows two slashes, of either kind, for a host (WHATWG URL, "relative slash state").
pub(crate) fn after_authority(path: &[u8]) -> Option<&[u8]> {
    let is_slash = |byte: &u8| b"/\\".contains(byte);
    let [b'/', b'/' | b'\\', rest @ ..] = path else { return None };
    let authority = &rest[rest.iter().take_while(|byte| is_slash(byte)).count()..];
    Some(authority.iter().position(is_slash).map_or(b"/", |end| &authority[end..]))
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

fn without_parameters(path: &[u8]) -> Vec<u8> {
    let segments = path.split(|&byte| byte == b'/');
    Vec::from_iter(segments.filter_map(|segment| segment.split(|&byte| byte == b';').next())).join(&b'/')
}

/// `None` if any reading has a dot segment, which a client resolves before sending (RFC 3986 section 5.2.4).
pub(crate) fn loosest_reading(path: &[u8]) -> Option<Cow<'_, [u8]>> {
    // A reading that was decoded can have white space, which no URL has.
    let unusual =
        |pair: &[u8]| matches!(pair, [_, b'%' | b'\\' | b';' | ..=b' ' | 0x7f] | [b'/', b'/' | b'.']);
    if path.is_ascii() && !path.windows(2).any(unusual) {
        return Some(path.into());
    }
    let decoded = Cow::from(percent_encoding::percent_decode(path));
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
