//! Undoes content codings (RFC 9110 section 8.4.1).

use std::io::Read;

use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http::HeaderMap;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use ruzstd::decoding::StreamingDecoder;

use crate::headers;

/// RFC 9659 section 3.
const MAX_ZSTD_WINDOW: u64 = 8 << 20;

/// The codings of a message's body, in lower case and in the order in which they were applied.
pub(super) fn applied(headers: &HeaderMap) -> Vec<Vec<u8>> {
    let codings = headers::list(headers, CONTENT_ENCODING).map(<[u8]>::to_ascii_lowercase);
    codings.filter(|coding| !matches!(&coding[..], b"" | b"identity")).collect()
}

/// Whether a request says that it can read `coding`. Clients that say nothing decode nothing.
pub(super) fn is_accepted(request: &HeaderMap, coding: &[u8]) -> bool {
    let weight_of = |wanted: &[u8]| {
        headers::list(request, ACCEPT_ENCODING).find_map(|item| {
            let mut parts = str::from_utf8(item).ok()?.split([';', '=']).map(str::trim);
            let is_wanted = parts.next()?.as_bytes().eq_ignore_ascii_case(wanted);
            is_wanted.then(|| parts.nth(1).map_or(1.0, |weight| weight.parse().unwrap_or(0.0)))
        })
    };
    weight_of(coding).or_else(|| weight_of(b"*")).is_some_and(|weight: f32| weight > 0.0)
}

/// `None` for a coding that is unknown, for damaged data and for a result of more than `limit` bytes.
pub(super) fn decode(codings: &[Vec<u8>], data: &[u8], limit: usize) -> Option<Vec<u8>> {
    codings.iter().rev().try_fold(data.to_vec(), |data, coding| {
        let data = &data[..];
        let decoder: Box<dyn Read> = match &coding[..] {
            b"gzip" | b"x-gzip" => Box::new(MultiGzDecoder::new(data)),
            b"deflate" => Box::new(ZlibDecoder::new(data)),
            b"br" => Box::new(brotli_decompressor::Decompressor::new(data, 4096)),
            b"zstd" => Box::new(StreamingDecoder::new_with_max_window_size(data, MAX_ZSTD_WINDOW).ok()?),
            _ => return None,
        };
        let mut decoded = Vec::new();
        decoder.take(limit as u64 + 1).read_to_end(&mut decoded).ok()?;
        (decoded.len() <= limit).then_some(decoded)
    })
}
