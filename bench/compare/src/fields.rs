//! Messages as lists of fields, for the stacks that know nothing of the `http` crate.

use bytes::Bytes;
use http::{HeaderMap, Request, Response, request, response};

/// A request's fields, each made by `field` from a name and a value.
pub fn of_request<F>(head: &request::Parts, field: fn(&[u8], &[u8]) -> F) -> Vec<F> {
    let pseudo = [
        (":method", head.method.as_str()),
        (":scheme", "https"),
        (":authority", head.uri.authority().map_or("", |authority| authority.as_str())),
        (":path", head.uri.path_and_query().map_or("/", |path| path.as_str())),
    ];
    list(&pseudo, &head.headers, field)
}

/// The same for a response.
pub fn of_response<F>(head: &response::Parts, field: fn(&[u8], &[u8]) -> F) -> Vec<F> {
    list(&[(":status", head.status.as_str())], &head.headers, field)
}

/// The request that has these names and values.
pub fn to_request<'a>(
    fields: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    body: Vec<u8>,
) -> http::Result<Request<Bytes>> {
    let head = fields.fold(Request::builder(), |head, (name, value)| match name {
        b":method" => head.method(value),
        b":path" => head.uri(value),
        [b':', ..] => head,
        name => head.header(name, value),
    });
    head.body(body.into())
}

/// The same for a response.
pub fn to_response<'a>(
    fields: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    body: Vec<u8>,
) -> http::Result<Response<Vec<u8>>> {
    let head = fields.fold(Response::builder(), |head, (name, value)| match name {
        b":status" => head.status(value),
        name => head.header(name, value),
    });
    head.body(body)
}

fn list<F>(pseudo: &[(&str, &str)], headers: &HeaderMap, field: fn(&[u8], &[u8]) -> F) -> Vec<F> {
    let pseudo = pseudo.iter().map(|(name, value)| field(name.as_bytes(), value.as_bytes()));
    pseudo.chain(headers.iter().map(|(name, value)| field(name.as_ref(), value.as_bytes()))).collect()
}
