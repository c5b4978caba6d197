//! An app that accepts compressed responses.

use std::io::Read;

use http::Response;
use http::header::{CONTENT_ENCODING, ETAG, VARY};
use larkwire::{Body, Error};

use crate::story;

pub(super) const ACCEPTED: &[&str] = &["identity", "gzip", "br", "zstd", "gzip, br, zstd"];

/// The response as its backend made it, if its body arrives.
pub(super) async fn undo(
    subject: &str,
    accepted: &str,
    response: Response<Body>,
) -> Result<Response<Body>, Error> {
    let (mut head, body) = response.into_parts();
    let mut varied = Vec::from_iter(head.headers.get_all(VARY).iter().cloned());
    // A route with `cors` adds this one.
    varied.pop_if(|name| name == "origin");
    let varies = varied.pop_if(|name| name == "accept-encoding").is_some();
    head.headers.remove(VARY);
    head.headers.extend(varied.into_iter().map(|name| (VARY, name)));
    let Some(coding) = head.headers.remove(CONTENT_ENCODING) else {
        return Ok(Response::from_parts(head, body));
    };
    let coding = coding.to_str().unwrap_or_default();
    check!(subject, accepted.contains(coding), "it has come in {coding}, to a call that accepts {accepted}");
    check!(subject, varies, "it has come in {coding}, and does not say that it varies");
    story::count(format_args!("a response comes in {coding}"));
    let packed = &body.bytes(usize::MAX).await?[..];
    let mut plain = Vec::new();
    let read = match coding {
        "gzip" => flate2::read::GzDecoder::new(packed).read_to_end(&mut plain),
        "br" => brotli_decompressor::Decompressor::new(packed, 4096).read_to_end(&mut plain),
        _ => zstd::Decoder::new(packed).and_then(|mut decoder| decoder.read_to_end(&mut plain)),
    };
    check!(subject, read.is_ok(), "its {coding} is damaged: {read:?}");
    let strong = head.headers[ETAG].to_str().ok().and_then(|tag| tag.strip_prefix("W/")?.parse().ok());
    head.headers
        .insert(ETAG, strong.unwrap_or_else(|| story::fail(subject, "its tag is still a strong one")));
    Ok(Response::from_parts(head, plain.into()))
}
