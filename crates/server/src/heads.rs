//! What a service's `HeaderMap` holds.

use http::header::{self, HeaderMap, HeaderValue};

/// Says by its name whether a field belongs in a request's `HeaderMap`.
pub(super) type Mapped = fn(&[u8]) -> bool;

/// An application must see one `cookie` field, however many carried it (RFC 9114 section 4.2.1, RFC
/// 9113 section 8.2.3).
pub(super) fn join_cookies(headers: &mut HeaderMap) -> Result<(), http::Error> {
    let crumbs = headers.get_all(header::COOKIE);
    if crumbs.iter().nth(1).is_some() {
        let joined = crumbs.iter().map(HeaderValue::as_bytes).collect::<Vec<_>>().join(&b"; "[..]);
        let mut cookie = HeaderValue::try_from(joined)?;
        cookie.set_sensitive(crumbs.iter().any(HeaderValue::is_sensitive));
        headers.insert(header::COOKIE, cookie);
    }
    Ok(())
}
