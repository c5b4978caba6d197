//! Undoes a response's gzip as it passes.

use std::io::{self, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use flate2::write::GzDecoder;
use http::header::{ACCEPT_RANGES, CONTENT_LENGTH, ETAG, LAST_MODIFIED};
use http::{HeaderValue, Response};
use http_body::Frame;
use larkwire::{Body, BoxError};

use crate::payments::coding::forget_coded_bytes;

/// The body fails if its gzip is damaged or cut short.
///
/// The backend's ranges are of the packed bytes, so the response keeps no validator that `if-range` takes
/// (RFC 9110 section 13.1.5). A weak tag still serves for `if-none-match`.
pub(super) fn gunzip(mut response: Response<Body>) -> Response<Body> {
    let headers = response.headers_mut();
    let tag = headers.get(ETAG).and_then(weakened);
    forget_coded_bytes(headers);
    for name in [CONTENT_LENGTH, ACCEPT_RANGES, LAST_MODIFIED] {
        headers.remove(name);
    }
    if let Some(tag) = tag {
        headers.insert(ETAG, tag);
    }
    response
        .map(|source| Body::new(Plain { source: Some(source), arrived: Bytes::new(), place: Place::Start }))
}

fn weakened(tag: &HeaderValue) -> Option<HeaderValue> {
    let opaque = tag.as_bytes().strip_prefix(b"W/").unwrap_or(tag.as_bytes());
    HeaderValue::from_bytes(&[b"W/", opaque].concat()).ok()
}

/// Whether `byte` is padding or text, such as a script prints after its output. The first and third bytes of a member
/// are neither, so one with a damaged start is not skipped.
fn is_stray(byte: u8) -> bool {
    byte == 0 || byte.is_ascii_whitespace() || !byte.is_ascii_control()
}

struct Plain {
    /// Until it has ended.
    source: Option<Body>,
    /// What the decoder has yet to take.
    arrived: Bytes,
    place: Place,
}

/// A gzip is a series of members (RFC 1952 section 2.2).
enum Place {
    /// A body may end here, since some servers name a coding for an empty one too.
    Start,
    InMember(Box<GzDecoder<Vec<u8>>>),
    AfterMember,
}

impl Plain {
    /// However well a body is packed, one write takes only what fills the decoder's buffer and window.
    fn next_piece(&mut self) -> io::Result<Bytes> {
        match &mut self.place {
            Place::AfterMember if is_stray(self.arrived[0]) => self.arrived.advance(1),
            Place::Start | Place::AfterMember => {
                self.place = Place::InMember(Box::new(GzDecoder::new(Vec::new())))
            }
            Place::InMember(decoder) => {
                let taken = decoder.write(&self.arrived)?;
                self.arrived.advance(taken);
                let has_ended = taken == 0;
                if has_ended { decoder.try_finish() } else { decoder.flush() }?;
                let piece = std::mem::take(decoder.get_mut());
                if has_ended {
                    self.place = Place::AfterMember;
                }
                return Ok(piece.into());
            }
        }
        Ok(Bytes::new())
    }
}

impl http_body::Body for Plain {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        loop {
            while !self.arrived.is_empty() {
                let piece = self.next_piece()?;
                if !piece.is_empty() {
                    return Poll::Ready(Some(Ok(Frame::data(piece))));
                }
            }
            let Some(source) = &mut self.source else { return Poll::Ready(None) };
            let mut trailers = match ready!(Pin::new(source).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(data)) => {
                    self.arrived = data;
                    continue;
                }
                Some(Err(frame)) => frame.into_trailers().ok(),
                None => None,
            };
            if let Some(trailers) = &mut trailers {
                forget_coded_bytes(trailers);
            }
            if let Place::InMember(decoder) = &mut self.place {
                decoder.try_finish()?;
            }
            self.source = None;
            return Poll::Ready(trailers.map(Frame::trailers).map(Ok));
        }
    }
}
