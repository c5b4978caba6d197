//! A response in the ledger's form, and back.

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};
use larkwire::Body;
use larkwire::payment::{VERDICT, Verdict};

use crate::buffer::Buffer;

/// Parts the headers from the trailers. No field can have this name.
const TRAILERS: &[u8] = b":trailers";

pub(super) fn from_response(response: &Response<Buffer>) -> larkwire_ledger::Response {
    let field = |(name, value): (&HeaderName, &HeaderValue)| {
        (Bytes::copy_from_slice(name.as_ref()), Bytes::copy_from_slice(value.as_bytes()))
    };
    let mut headers: Vec<_> = response.headers().iter().map(field).collect();
    if let Some(trailers) = &response.body().trailers {
        headers.push((TRAILERS.into(), Bytes::new()));
        headers.extend(trailers.iter().map(field));
    }
    let body = Bytes::copy_from_slice(&response.body().data);
    larkwire_ledger::Response { status: response.status().as_u16(), headers, body }
}

/// `None` if the record is not valid HTTP, as one that an operator wrote may not be.
pub(super) fn replay(stored: larkwire_ledger::Response) -> Option<Response<Body>> {
    let mut sections = stored.headers.split(|(name, _)| name == TRAILERS).map(header_map);
    let headers = sections.next()??;
    let trailers = match sections.next() {
        Some(trailers) => Some(trailers?),
        None => None,
    };
    let mut response = Response::new(Buffer::whole(stored.body.into(), trailers).into());
    *response.status_mut() = StatusCode::from_u16(stored.status).ok()?;
    *response.headers_mut() = headers;
    response.headers_mut().insert(VERDICT, Verdict::Replayed.into());
    Some(response)
}

fn header_map(fields: &[(Bytes, Bytes)]) -> Option<HeaderMap> {
    let field = |(name, value): &(Bytes, Bytes)| {
        Some((HeaderName::from_bytes(name).ok()?, HeaderValue::from_bytes(value).ok()?))
    };
    fields.iter().map(field).collect()
}
