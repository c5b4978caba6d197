//! A response in the ledger's form, and back.

use std::io::{self, Read};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use larkwire_ledger::Ending;
use larkwire_runtime::Body;
use larkwire_runtime::payment::{VERDICT, Verdict};

use super::grpc;
use super::keyed::Keyed;
use super::turns::Turns;
use crate::buffer::Buffer;
use crate::coding;
use crate::headers;
use crate::refusal::{Answer, Refusal};

/// The largest response that can be replayed, headers included.
pub(crate) const MAX_STORED_BYTES: usize = 64 * 1024;

/// Parts the headers from the trailers. No field can have this name.
const TRAILERS: &[u8] = b":trailers";
/// Marks a record whose coding no request chose. It is the value of [`VERDICT`], which a replay of any release replaces.
const UNASKED: &str = "unasked";
/// The largest body that is decoded for a retry that cannot read its coding.
const MAX_DECODED_BYTES: u64 = 128 << 20;
/// The most of a fetched response that is held in memory to be decoded.
const MAX_HELD_BYTES: usize = 1 << 20;
const PIECE_BYTES: u64 = 8 * 1024;

pub(super) fn from_response(response: &Response<Buffer>, keyed: &Keyed) -> larkwire_ledger::Response {
    in_ledgers_form(response, keyed.accepts(&coding::applied(response.headers())))
}

fn in_ledgers_form(response: &Response<Buffer>, was_asked_for: bool) -> larkwire_ledger::Response {
    let field = |(name, value): (&HeaderName, &HeaderValue)| {
        (Bytes::copy_from_slice(name.as_ref()), Bytes::copy_from_slice(value.as_bytes()))
    };
    let mut headers: Vec<_> = response.headers().iter().map(field).collect();
    if !was_asked_for {
        headers.push(field((&VERDICT, &HeaderValue::from_static(UNASKED))));
    }
    if let Some(trailers) = &response.body().trailers {
        headers.push((TRAILERS.into(), Bytes::new()));
        headers.extend(trailers.iter().map(field));
    }
    let body = Bytes::copy_from_slice(&response.body().data);
    larkwire_ledger::Response { status: response.status().as_u16(), headers, body }
}

/// The response to a retry. That may come from another library than the attempt which chose the coding. A coding that
/// the backend applied unasked stays, since a client goes on with a broken response only if it gets the same bytes.
pub(super) async fn replay(stored: larkwire_ledger::Response, keyed: &Keyed, turns: &Turns) -> Answer {
    // A record that an operator wrote may not be valid HTTP.
    let (mut head, trailers) = head_and_trailers(&stored).ok_or(Refusal::COMPLETED)?;
    let mark = head.headers_mut().insert(VERDICT, Verdict::Replayed.into());
    let was_asked_for = mark.is_none_or(|mark| mark != UNASKED);
    let codings = coding::applied(head.headers());
    if was_asked_for && !keyed.accepts(&codings) {
        let (applied, data) = (codings.clone(), stored.body.clone());
        if let Some(length) = turns.lane(keyed.peer).await.run(move || decoded_length(&applied, data)).await?
        {
            let charge = keyed.reserve(stored.body.len() + coding::decoder_bytes(&codings, length)).await?;
            let decoder = coding::decoder(&codings, stored.body).ok_or(Refusal::COMPLETED)?;
            return Ok(decoded(head, decoder, length, trailers, charge));
        }
    }
    Ok(head.map(|()| Buffer::whole(stored.body.into(), trailers).into()))
}

/// The same for a response that the backend has kept. One that is too long to hold keeps its coding.
pub(super) async fn replay_fetched(response: Response<Body>, keyed: &Keyed, turns: &Turns) -> Answer {
    let mut response = grpc::in_form_of(&keyed.formats, response);
    let length = headers::content_length(response.headers()).or(response.body().size_hint().exact());
    if keyed.accepts(&coding::applied(response.headers()))
        || length.is_some_and(|it| it > MAX_HELD_BYTES as u64)
    {
        response.headers_mut().insert(VERDICT, Verdict::Replayed.into());
        return Ok(response);
    }
    let _charge = keyed
        .reserve(length.map_or(MAX_HELD_BYTES, |length| length as usize))
        .await
        .map_err(|_| Refusal::RUNNING)?;
    let (head, mut body) = response.into_parts();
    let mut whole = Response::from_parts(head, Buffer::whole(Vec::new(), None));
    while let Some(frame) = body.frame().await {
        match frame.map_err(|_| Refusal::RUNNING)?.into_data() {
            Ok(piece) => whole.body_mut().data.extend_from_slice(&piece),
            Err(frame) => whole.body_mut().trailers = frame.into_trailers().ok(),
        }
        if whole.body().data.len() > MAX_HELD_BYTES {
            whole.headers_mut().insert(VERDICT, Verdict::Replayed.into());
            let joined = |start: Buffer| BodyStream::new(Body::from(start)).chain(BodyStream::new(body));
            return Ok(whole.map(|start| Body::new(StreamBody::new(joined(start)))));
        }
    }
    replay(in_ledgers_form(&whole, true), keyed, turns).await
}

/// For the payer, whose response was not kept. A gRPC call's failure is all that its client needs of it.
pub(super) fn unstored(ending: Ending, keyed: &Keyed) -> Answer {
    match ending.grpc_error() {
        Some(code) => {
            let mut response = grpc::trailers_only(&keyed.formats, code);
            response.headers_mut().insert(VERDICT, Verdict::Replayed.into());
            Ok(response)
        }
        None => Err(Refusal::unstored(ending.status)),
    }
}

fn head_and_trailers(stored: &larkwire_ledger::Response) -> Option<(Response<()>, Option<HeaderMap>)> {
    let mut sections = stored.headers.split(|(name, _)| name == TRAILERS).map(header_map);
    let mut head = Response::new(());
    *head.status_mut() = StatusCode::from_u16(stored.status).ok()?;
    *head.headers_mut() = sections.next()??;
    match sections.next() {
        Some(trailers) => Some((head, Some(trailers?))),
        None if stored.body.is_empty() => Some((head, None)),
        None => {
            let trailers = grpc::take_status(head.headers_mut());
            Some((head, trailers))
        }
    }
}

/// `None` unless all of `data` can be decoded.
fn decoded_length(codings: &[Vec<u8>], data: Bytes) -> Option<usize> {
    let mut decoder = coding::decoder(codings, data)?.take(MAX_DECODED_BYTES + 1);
    let length = io::copy(&mut decoder, &mut io::sink()).ok()?;
    (length <= MAX_DECODED_BYTES).then_some(length as usize)
}

/// A response that is decoded as fast as the client takes it. `charge` lasts as long as the decoder.
fn decoded(
    mut head: Response<()>,
    mut decoder: coding::Decoder,
    length: usize,
    mut trailers: Option<HeaderMap>,
    charge: impl Send + 'static,
) -> Response<Body> {
    for fields in std::iter::once(head.headers_mut()).chain(&mut trailers) {
        coding::forget_coded_bytes(fields);
    }
    if let Some(declared) = head.headers_mut().get_mut(CONTENT_LENGTH) {
        *declared = length.into();
    }
    let frames = std::iter::from_fn(move || {
        let (_charge, mut piece) = (&charge, Vec::with_capacity(length.min(PIECE_BYTES as usize)));
        match decoder.by_ref().take(PIECE_BYTES).read_to_end(&mut piece) {
            Ok(0) => trailers.take().map(|trailers| Ok(Frame::trailers(trailers))),
            read => Some(read.map(|_| Frame::data(Bytes::from(piece)))),
        }
    });
    head.map(|()| Body::new(StreamBody::new(stream::iter(frames))))
}

/// A record does not say which fields may never be indexed, so none of a replay's is.
fn header_map(fields: &[(Bytes, Bytes)]) -> Option<HeaderMap> {
    let field = |(name, value): &(Bytes, Bytes)| {
        let mut value = HeaderValue::from_bytes(value).ok()?;
        value.set_sensitive(true);
        Some((HeaderName::from_bytes(name).ok()?, value))
    };
    fields.iter().map(field).collect()
}
