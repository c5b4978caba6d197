//! One form for all the ways to write a path, and a query or a form.

use http::Uri;
use percent_encoding::{AsciiSet, CONTROLS, percent_decode, percent_encode};

/// What backends leave bare in a `location`, and a [`Uri`] may refuse.
const UNFIT: &AsciiSet = &CONTROLS.add(b'"').add(b'<').add(b'>').add(b'`');

/// The canonical path and query.
pub(super) fn target(uri: &Uri) -> [Vec<u8>; 2] {
    [path(uri.path()), fields(uri.query().unwrap_or_default().as_bytes())]
}

/// Where a `location` leads from the path `base` (RFC 3986, section 5.2). One with no path gives `None`.
pub(super) fn resolve(location: &[u8], base: &str) -> Option<Uri> {
    let location = percent_encode(location, UNFIT).to_string();
    if location.starts_with("//") {
        return format!("https:{location}").parse().ok();
    }
    let (path, rest) = location.split_at(location.find(['?', '#']).unwrap_or(location.len()));
    if path.is_empty() {
        return None;
    }
    if path.starts_with('/') || path.split('/').next()?.contains(':') {
        return location.parse().ok();
    }
    let mut segments = Vec::from_iter(base.split('/').skip(1));
    segments.pop();
    for segment in path.split('/') {
        match segment {
            "." => {}
            ".." => _ = segments.pop(),
            name => segments.push(name),
        }
    }
    if matches!(path.rsplit('/').next()?, "." | "..") {
        segments.push("");
    }
    format!("/{}{rest}", segments.join("/")).parse().ok()
}

/// A router may decode a path before it redirects, so here an escaped slash is a slash.
pub(super) fn differ_only_in_slashes(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|path| Vec::from_iter(percent_decode(path.as_bytes())));
    let names = |path| <[u8]>::split(path, |&byte| byte == b'/').filter(|name| !name.is_empty());
    one != other && names(&one).eq(names(&other))
}

/// An escaped slash is not a slash, so segments are decoded one by one.
fn path(path: &str) -> Vec<u8> {
    join(path.split('/').map(|segment| percent_decode(segment.as_bytes()).collect()))
}

/// A query or a form. The values of one name keep their order.
pub(super) fn fields(text: &[u8]) -> Vec<u8> {
    let decode = |text: &[u8]| -> Vec<u8> {
        let spaced: Vec<u8> = text.iter().map(|&byte| if byte == b'+' { b' ' } else { byte }).collect();
        percent_decode(&spaced).collect()
    };
    let fields = text.split(|&byte| byte == b'&').filter(|field| !field.is_empty());
    in_order_of_names(fields.map(|field| {
        let halves: Vec<_> = field.splitn(2, |&byte| byte == b'=').map(decode).collect();
        (halves[0].clone(), join(halves))
    }))
}

/// Fields such as `item[][id]` and `item[][price]` build one list by their order, so they count as one name.
pub(super) fn in_order_of_names(fields: impl Iterator<Item = (Vec<u8>, Vec<u8>)>) -> Vec<u8> {
    let mut fields: Vec<_> = fields.collect();
    for (name, _) in &mut fields {
        name.truncate(name.windows(2).position(|pair| pair == b"[]").unwrap_or(name.len()));
    }
    fields.sort_by(|a, b| a.0.cmp(&b.0));
    join(fields.into_iter().map(|(_, field)| field))
}

/// Each part goes in with its length, so no two lists give the same bytes.
pub(super) fn join(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let mut joined = Vec::new();
    for part in parts {
        joined.extend((part.len() as u32).to_be_bytes());
        joined.extend(part);
    }
    joined
}
