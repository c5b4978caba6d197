//! A response in the ledger's form, and back.

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH, ETAG, LOCATION};
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};
use larkwire::payment::{VERDICT, Verdict};

use super::coding;
use crate::buffer::Buffer;

/// The largest response that can be replayed, headers included.
pub(crate) const MAX_STORED_BYTES: usize = 64 * 1024;

/// Parts the headers from the trailers. No field can have this name.
const TRAILERS: &[u8] = b":trailers";
/// The largest body that is decoded for a retry that cannot read its coding.
const MAX_DECODED_BYTES: usize = 8 << 20;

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

/// As much of a redirect as it takes to follow it. `None` for any other response.
pub(super) fn from_redirect<B>(response: &Response<B>) -> Option<larkwire_ledger::Response> {
    let location = response.headers().get(LOCATION).filter(|_| response.status().is_redirection())?;
    let headers = vec![(LOCATION.as_str().to_owned().into(), Bytes::copy_from_slice(location.as_bytes()))];
    Some(larkwire_ledger::Response { status: response.status().as_u16(), headers, body: Bytes::new() })
}

/// The response to a retry with these headers. `None` if the record is not valid HTTP, as one that an operator
/// wrote may not be.
pub(super) fn replay(stored: larkwire_ledger::Response, request: &HeaderMap) -> Option<Response<Buffer>> {
    let mut sections = stored.headers.split(|(name, _)| name == TRAILERS).map(header_map);
    let mut headers = sections.next()??;
    let trailers = match sections.next() {
        Some(trailers) => Some(trailers?),
        None => None,
    };
    let body = decode_for(request, &mut headers, &stored.body).unwrap_or_else(|| stored.body.into());
    let mut response = Response::new(Buffer::whole(body, trailers));
    *response.status_mut() = StatusCode::from_u16(stored.status).ok()?;
    *response.headers_mut() = headers;
    response.headers_mut().insert(VERDICT, Verdict::Replayed.into());
    Some(response)
}

/// The first attempt chose the coding, and a retry may come from another library.
fn decode_for(request: &HeaderMap, headers: &mut HeaderMap, body: &[u8]) -> Option<Vec<u8>> {
    let codings = coding::applied(headers);
    codings.iter().find(|coding| !coding::is_accepted(request, coding))?;
    let decoded = coding::decode(&codings, body, MAX_DECODED_BYTES)?;
    // These describe the coded bytes.
    for name in
        [CONTENT_ENCODING.as_str(), ETAG.as_str(), "content-digest", "content-md5", "digest", "repr-digest"]
    {
        headers.remove(name);
    }
    if let Some(length) = headers.get_mut(CONTENT_LENGTH) {
        *length = decoded.len().into();
    }
    Some(decoded)
}

fn header_map(fields: &[(Bytes, Bytes)]) -> Option<HeaderMap> {
    let field = |(name, value): &(Bytes, Bytes)| {
        Some((HeaderName::from_bytes(name).ok()?, HeaderValue::from_bytes(value).ok()?))
    };
    fields.iter().map(field).collect()
}
