//! The conversions of [`larkwire_runtime::message`] that only a server needs.

use http::header::{self, HeaderMap, HeaderValue};
use http::uri::{Authority, PathAndQuery, Scheme, Uri};
use http::{Method, Request, Version, response};
use larkwire_h3::Field;
use larkwire_runtime::HeaderList;
use larkwire_runtime::message::{fields, header_map_of};

use super::target::{self, RawTarget};

/// Says by its name whether a field belongs in a request's `HeaderMap`.
pub(super) type Mapped = fn(&[u8]) -> bool;

/// Builds a request from fields that have passed HTTP/3's checks.
pub(super) fn request(fields: Vec<Field>, mapped: Mapped) -> Result<Request<()>, http::Error> {
    let value = |name: &str| fields.iter().find(|field| field.name == name).map(|field| &field.value[..]);
    // Copied, since a service keeps the URI for long, and a value may share its memory with the whole list.
    let mut uri = http::uri::Parts::default();
    uri.scheme = value(":scheme").map(Scheme::try_from).transpose()?;
    uri.authority = value(":authority").or_else(|| value("host")).map(Authority::try_from).transpose()?;
    let (mut request, mut path) = (Request::new(()), value(":path"));
    let escaped = path.and_then(target::escape);
    if let Some((raw, escaped)) = path.zip(escaped.as_ref()) {
        request.extensions_mut().insert(RawTarget(raw.to_vec().into()));
        path = Some(escaped.as_bytes());
    }
    uri.path_and_query = path.map(PathAndQuery::try_from).transpose()?;
    *request.method_mut() = Method::from_bytes(value(":method").unwrap_or_default())?;
    *request.uri_mut() = Uri::from_parts(uri)?;
    *request.version_mut() = Version::HTTP_3;
    *request.headers_mut() = header_map_of(fields.iter().filter(|field| mapped(&field.name)))?;
    join_cookies(request.headers_mut())?;
    request.extensions_mut().insert(HeaderList(fields));
    Ok(request)
}

/// The fields of a response whose body has `length` bytes, if that is known.
pub(super) fn response_fields(head: &response::Parts, length: Option<u64>) -> Vec<Field> {
    fields(&[(":status", head.status.as_str().as_bytes())], &head.headers, head.extensions.get(), length)
}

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
