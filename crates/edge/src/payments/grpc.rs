//! Reads the bodies of gRPC and gRPC-Web. Each is a series of frames: a byte of flags, four of length, and the content.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures_util::TryStreamExt;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Response};
use http_body::Frame;
use http_body_util::{BodyStream, StreamBody};
use larkwire_runtime::Body;

use crate::coding;
use crate::headers::{RESULT, VOID};

pub(super) const STATUS: HeaderName = HeaderName::from_static("grpc-status");
pub(super) const ENCODING: HeaderName = HeaderName::from_static("grpc-encoding");
const OF_STATUS: [&str; 3] = ["grpc-status", "grpc-message", "grpc-status-details-bin"];
const PREFIX_BYTES: usize = 5;
const PLAIN: u8 = 0;
const COMPRESSED: u8 = 1;
/// gRPC-Web puts its trailers in a last frame.
const TRAILERS: u8 = 0x80;
const COMPRESSED_TRAILERS: u8 = TRAILERS | COMPRESSED;
/// Each compressed message takes a decoder of its own.
const MAX_DECODED_MESSAGES: usize = 1024;
/// The longest frame of trailers that is read, and the most that one is decoded to.
const MAX_TRAILER_BYTES: usize = 64 * 1024;
/// Of a request.
const MAX_FRAMES: usize = 16_384;

pub(super) const OK: u8 = 0;
pub(super) const DEADLINE_EXCEEDED: u8 = 4;
pub(super) const INTERNAL: u8 = 13;
pub(super) const UNAVAILABLE: u8 = 14;
pub(super) const UNAUTHENTICATED: u8 = 16;

/// How a response says that its call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    /// Whether it is one of the codes that gRPC's own table maps to an HTTP status of 4xx other than 409 and 499.
    pub(super) fn finds_fault_with_request(self) -> bool {
        matches!(self, Self::Code(3 | 5 | 7..=9 | 11 | 16))
    }

    /// Whether no library or proxy gives it in a handler's place once a head has been sent (gRPC's `doc/statuscodes.md`).
    pub(super) fn is_a_handlers(self) -> bool {
        matches!(self, Self::Code(OK | 3 | 5..=7 | 9..=11 | 15))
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
}

/// Follows the frames of a gRPC-Web body as they pass, and keeps only a frame of trailers.
#[derive(Default)]
pub(super) struct LastFrame {
    is_text: bool,
    /// The start of a group of base64.
    group: Vec<u8>,
    /// The flags and length of the latest frame, as far as they have come.
    prefix: Vec<u8>,
    /// How much of its content has yet to come.
    lacking: usize,
    /// Its content, if it is trailers and not too long.
    trailers: Option<Vec<u8>>,
    is_malformed: bool,
}

impl LastFrame {
    /// `None` unless the response is of gRPC-Web.
    pub(super) fn of(headers: &HeaderMap) -> Option<Self> {
        match Framing::of(headers)? {
            Framing::Native => None,
            framing => Some(Self { is_text: framing == Framing::WebText, ..Self::default() }),
        }
    }

    /// Takes the next piece of the body, which has no content coding.
    pub(super) fn follow(&mut self, piece: &[u8]) {
        if !self.is_text {
            return self.follow_frames(piece);
        }
        // Each piece that was flushed has padding of its own.
        for &letter in piece {
            self.group.push(letter);
            if self.group.len() == 4 {
                let mut bytes = [0; 3];
                match STANDARD.decode_slice(&self.group, &mut bytes) {
                    Ok(length) => self.follow_frames(&bytes[..length]),
                    Err(_) => self.is_malformed = true,
                }
                self.group.clear();
            }
        }
    }

    fn follow_frames(&mut self, mut bytes: &[u8]) {
        while let Some((&first, rest)) = bytes.split_first() {
            if self.lacking > 0 {
                let (content, rest) = bytes.split_at(self.lacking.min(bytes.len()));
                self.trailers.iter_mut().for_each(|trailers| trailers.extend_from_slice(content));
                self.lacking -= content.len();
                bytes = rest;
                continue;
            }
            if self.prefix.len() == PREFIX_BYTES {
                self.prefix.clear();
                self.trailers = None;
            }
            self.prefix.push(first);
            bytes = rest;
            if let [flags, a, b, c, d] = self.prefix[..] {
                self.lacking = u32::from_be_bytes([a, b, c, d]) as usize;
                self.trailers = (flags & TRAILERS != 0 && self.lacking <= MAX_TRAILER_BYTES).then(Vec::new);
            }
        }
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.trailers.as_ref().map_or(0, Vec::capacity)
    }

    /// The trailers of a body that has ended, and came under `headers`. There are none if they cannot be read.
    pub(super) fn fields(self, headers: &HeaderMap) -> HeaderMap {
        let trailers = self.into_trailers(headers).unwrap_or_default();
        let field = |line: &str| {
            let (name, value) = line.split_once(':')?;
            let name = [STATUS, RESULT, VOID].into_iter().find(|known| known == name.trim())?;
            Some((name, value.trim().parse::<HeaderValue>().ok()?))
        };
        String::from_utf8_lossy(&trailers).lines().filter_map(field).collect()
    }

    fn into_trailers(self, headers: &HeaderMap) -> Option<Vec<u8>> {
        if self.is_malformed || !self.group.is_empty() || self.lacking > 0 {
            return None;
        }
        let trailers = self.trailers?;
        match self.prefix[0] {
            TRAILERS => Some(trailers),
            COMPRESSED_TRAILERS => {
                coding::decode(&coding_of_frames(headers)?, trailers.into(), MAX_TRAILER_BYTES)
            }
            _ => None,
        }
    }
}

/// Whether the response's end may say more than its HTTP status does.
pub(super) fn has_status<B>(head: &Response<B>) -> bool {
    Framing::of(head.headers()).is_some() || head.headers().contains_key(STATUS)
}

/// A call's failure with no messages, in the form of a `request` with these headers.
pub(super) fn trailers_only(request: &HeaderMap, code: u32) -> Response<Body> {
    let kind = Framing::of(request).and(request.get(CONTENT_TYPE).cloned());
    let mut response = Response::new(Body::empty());
    response.headers_mut().insert(CONTENT_TYPE, kind.unwrap_or(HeaderValue::from_static("application/grpc")));
    response.headers_mut().insert(STATUS, code.into());
    response
}

/// A native response in the form of a `request` with these headers, which may be gRPC-Web's. Any other stays as it is.
pub(super) fn in_form_of(request: &HeaderMap, response: Response<Body>) -> Response<Body> {
    let is_text = match (Framing::of(request), Framing::of(response.headers())) {
        (Some(Framing::Web), Some(Framing::Native)) => false,
        (Some(Framing::WebText), Some(Framing::Native)) => true,
        _ => return response,
    };
    let (mut head, body) = response.into_parts();
    head.headers.insert(CONTENT_TYPE, request[CONTENT_TYPE].clone());
    head.headers.remove(CONTENT_LENGTH);
    let frames = BodyStream::new(body).map_ok(move |frame| {
        let data = frame.into_data().unwrap_or_else(|frame| last_frame(frame.trailers_ref()));
        Frame::data(if is_text { STANDARD.encode(data).into() } else { data })
    });
    Response::from_parts(head, Body::new(StreamBody::new(frames)))
}

fn last_frame(trailers: Option<&HeaderMap>) -> Bytes {
    let mut lines = Vec::new();
    for (name, value) in trailers.into_iter().flatten() {
        lines.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
    }
    [&[TRAILERS][..], &(lines.len() as u32).to_be_bytes(), &lines].concat().into()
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

fn take_frame<'a>(body: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (flags, rest) = body.split_first()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (content, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    *body = rest;
    Some((*flags, content))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(flags: u8, data: &[u8]) -> Vec<u8> {
        [&[flags], &(data.len() as u32).to_be_bytes()[..], data].concat()
    }

    fn follower(is_text: bool) -> LastFrame {
        LastFrame { is_text, ..LastFrame::default() }
    }

    fn is_ok<'a>(is_text: bool, pieces: impl IntoIterator<Item = &'a [u8]>) -> bool {
        let mut last = follower(is_text);
        pieces.into_iter().for_each(|piece| last.follow(piece));
        Status::in_fields(&last.fields(&HeaderMap::new()), None) == Some(Status::Code(OK))
    }

    #[test]
    fn a_status_counts_only_in_a_whole_last_frame_however_the_body_is_split() {
        let end = frame(TRAILERS, b"grpc-status: 0\r\nx: y\r\n");
        let frames = [frame(PLAIN, b""), frame(PLAIN, &end), frame(PLAIN, b"ab"), end];
        for is_text in [false, true] {
            let write = |bytes: &Vec<u8>| if is_text { STANDARD.encode(bytes).into() } else { bytes.clone() };
            let body: Vec<u8> = frames.iter().flat_map(write).collect();
            let longer = [body.clone(), write(&frame(PLAIN, b""))].concat();
            for size in 1..=longer.len() {
                assert!(is_ok(is_text, body.chunks(size)), "{size}");
                assert_eq!(is_ok(is_text, [&longer[..size]]), size == body.len(), "{size}");
            }
            assert!(!is_ok(is_text, [b"!!!!", &body[..]]));
        }
    }

    #[test]
    fn neither_messages_nor_overlong_trailers_are_kept() {
        for flags in [PLAIN, TRAILERS] {
            let mut last = follower(false);
            last.follow(&frame(flags, &[b'r'; MAX_TRAILER_BYTES + 1]));
            assert_eq!(last.held_bytes(), 0);
        }
    }
}
