//! Reads the bodies of gRPC and gRPC-Web. Each is a series of frames: a byte of flags, four of length, and the content.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::{HeaderMap, HeaderName};

use super::coding;

pub(super) const STATUS: HeaderName = HeaderName::from_static("grpc-status");
pub(super) const ENCODING: HeaderName = HeaderName::from_static("grpc-encoding");
const OF_STATUS: [&str; 3] = ["grpc-status", "grpc-message", "grpc-status-details-bin"];
const PLAIN: u8 = 0;
const COMPRESSED: u8 = 1;
/// gRPC-Web puts its trailers in a last frame.
const TRAILERS: u8 = 0x80;
const COMPRESSED_TRAILERS: u8 = TRAILERS | COMPRESSED;
/// Each compressed message takes a decoder of its own.
const MAX_DECODED_MESSAGES: usize = 1024;
/// The most that a frame of trailers is decoded to.
const MAX_TRAILER_BYTES: usize = 64 * 1024;
/// Of a request.
const MAX_FRAMES: usize = 16_384;

pub(super) const OK: u8 = 0;
pub(super) const DEADLINE_EXCEEDED: u8 = 4;
pub(super) const UNAVAILABLE: u8 = 14;

/// How a response says that its call ended.
pub(super) enum Status {
    Code(u8),
    /// It is missing or malformed, or in a body that was not kept.
    Unread,
    NotGrpc,
}

impl Status {
    /// What the trailers or the head say, if the status is there.
    pub(super) fn in_fields(head: &HeaderMap, trailers: Option<&HeaderMap>) -> Option<Self> {
        let code = trailers.into_iter().chain([head]).find_map(|fields| fields.get(STATUS))?;
        Some(Self::parse(code.as_bytes()))
    }

    fn parse(code: &[u8]) -> Self {
        String::from_utf8_lossy(code).parse().map_or(Self::Unread, Self::Code)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Framing {
    Native,
    Web,
    /// As `Web`, in base64.
    WebText,
}

impl Framing {
    pub(super) fn of(headers: &HeaderMap) -> Option<Self> {
        let kind = headers.get(CONTENT_TYPE)?.as_bytes().to_ascii_lowercase();
        Some(match kind.strip_prefix(b"application/grpc")? {
            rest if rest.starts_with(b"-web-text") => Self::WebText,
            rest if rest.starts_with(b"-web") => Self::Web,
            _ => Self::Native,
        })
    }

    /// The status in the last frame of a whole body, which came under `headers` and decodes to at most `limit` bytes.
    pub(super) fn status_in(self, headers: &HeaderMap, body: Bytes, limit: usize) -> Status {
        let Some(trailers) = self.trailers_in(headers, body, limit) else { return Status::Unread };
        let trailers = String::from_utf8_lossy(&trailers);
        let mut fields = trailers.lines().filter_map(|line| line.split_once(':'));
        let status = fields.find(|(name, _)| STATUS == name.trim());
        status.map_or(Status::Unread, |(_, code)| Status::parse(code.trim().as_bytes()))
    }

    fn trailers_in(self, headers: &HeaderMap, body: Bytes, limit: usize) -> Option<Vec<u8>> {
        let mut body = coding::decode(&coding::applied(headers), body, limit)?;
        if self == Self::WebText {
            // Each piece that was flushed has padding of its own.
            for group in std::mem::take(&mut body).chunks(4) {
                STANDARD.decode_vec(group, &mut body).ok()?;
            }
        }
        match last_frame(&body)? {
            (TRAILERS, trailers) => Some(trailers.to_vec()),
            (COMPRESSED_TRAILERS, trailers) => coding::decode(
                &coding_of_frames(headers)?,
                Bytes::copy_from_slice(trailers),
                MAX_TRAILER_BYTES,
            ),
            _ => None,
        }
    }
}

/// Whether its body or frames may be compressed.
pub(super) fn is_coded(headers: &HeaderMap) -> bool {
    headers.contains_key(CONTENT_ENCODING) || headers.contains_key(ENCODING)
}

fn coding_of_frames(headers: &HeaderMap) -> Option<[Vec<u8>; 1]> {
    Some([headers.get(ENCODING)?.as_bytes().to_ascii_lowercase()])
}

/// A request's body as it would be with no `grpc-encoding`. `None` unless it has one, and decodes to at most `limit` bytes.
pub(super) fn decode(headers: &HeaderMap, body: &[u8], limit: usize) -> Option<Vec<u8>> {
    Framing::of(headers)?;
    let codings = coding_of_frames(headers)?;
    let frames = frames(body)?;
    if frames.len() > MAX_DECODED_MESSAGES {
        return None;
    }
    let mut decoded = Vec::new();
    for (flags, message) in frames {
        let room = limit.checked_sub(decoded.len())?;
        let message = match flags {
            PLAIN => message.to_vec(),
            COMPRESSED => coding::decode(&codings, Bytes::copy_from_slice(message), room)?,
            _ => return None,
        };
        decoded.push(PLAIN);
        decoded.extend(u32::try_from(message.len()).ok()?.to_be_bytes());
        decoded.extend(message);
    }
    Some(decoded)
}

/// Takes the status out of a head that messages follow, where no client would read it. An operator gives it there.
pub(super) fn take_status(head: &mut HeaderMap) -> Option<HeaderMap> {
    if Framing::of(head) != Some(Framing::Native) || !head.contains_key(STATUS) {
        return None;
    }
    Some(
        OF_STATUS
            .into_iter()
            .filter_map(|name| Some((HeaderName::from_static(name), head.remove(name)?)))
            .collect(),
    )
}

/// The flags and content of each, unless the body is cut or has too many.
fn frames(mut body: &[u8]) -> Option<Vec<(u8, &[u8])>> {
    let mut frames = Vec::new();
    while !body.is_empty() {
        if frames.len() > MAX_FRAMES {
            return None;
        }
        frames.push(take_frame(&mut body)?);
    }
    Some(frames)
}

fn last_frame(mut body: &[u8]) -> Option<(u8, &[u8])> {
    loop {
        let frame = take_frame(&mut body)?;
        if body.is_empty() {
            return Some(frame);
        }
    }
}

fn take_frame<'a>(body: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (flags, rest) = body.split_first()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (content, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    *body = rest;
    Some((*flags, content))
}
