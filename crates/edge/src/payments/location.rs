//! Where a redirect leads, in the terms by which the ledger tells requests apart.

use http::Uri;

use super::target::{fields, path, target};
use crate::config::host_name;

/// Whether the request that follows would be taken for a retry of the one to `from`.
pub(super) fn is_same_request(location: &[u8], from: &Uri) -> bool {
    within_host(location, from).is_some_and(|to| target(&to) == target(from))
}

/// Whether it is `from` but for a final slash, and so can say nothing about the caller.
pub(super) fn says_nothing_new(location: &[u8], from: &Uri) -> bool {
    let gist = |uri: &Uri| {
        [path(uri.path().trim_end_matches('/')), fields(uri.query().unwrap_or_default().as_bytes())]
    };
    let is_bare = |to: &Uri| {
        let has_user = to.authority().is_some_and(|authority| authority.as_str().contains('@'));
        !has_user && !location.contains(&b'#') && to.port_u16().is_none_or(|it| Some(it) == from.port_u16())
    };
    within_host(location, from).is_some_and(|to| is_bare(&to) && gist(&to) == gist(from))
}

/// The canonical path of the request that follows, unless it goes to another host.
pub(super) fn path_within_host(location: &[u8], from: &Uri) -> Option<Vec<u8>> {
    within_host(location, from).map(|to| path(to.path()))
}

fn within_host(location: &[u8], from: &Uri) -> Option<Uri> {
    let host = host_name(from.authority()?);
    resolve(location, host, from.path(), from.query()).filter(|to| is_at(to, host))
}

/// A key's scope has no port.
fn is_at(uri: &Uri, host: &str) -> bool {
    uri.authority().is_some_and(|authority| host_name(authority).eq_ignore_ascii_case(host))
}

/// RFC 3986 section 5.2.2. Dot segments are left in, so a location that has them counts as another URL.
fn resolve(location: &[u8], host: &str, path: &str, query: Option<&str>) -> Option<Uri> {
    // Browsers read a backslash as a slash.
    let reference = str::from_utf8(location).ok().filter(|it| !it.contains('\\'))?.split('#').next()?;
    let has_scheme = reference.split(['/', '?']).next()?.contains(':');
    let url = match reference.as_bytes() {
        _ if has_scheme => reference.into(),
        [b'/', b'/', ..] => format!("https:{reference}"),
        [b'/', ..] => format!("https://{host}{reference}"),
        [b'?', ..] => format!("https://{host}{path}{reference}"),
        [] => format!("https://{host}{path}?{}", query.unwrap_or_default()),
        _ => format!("https://{host}{}/{reference}", path.rsplit_once('/')?.0),
    };
    url.parse().ok()
}
