//! Undoes a response's gzip as it passes.

use std::io::{self, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use http::Response;
use http::header::{ACCEPT_RANGES, CONTENT_ENCODING, CONTENT_LENGTH};
use http_body::Frame;
use larkwire::{Body, BoxError};

/// The body fails if its gzip is damaged or cut short.
pub(super) fn gunzip(mut response: Response<Body>) -> Response<Body> {
    for name in [CONTENT_ENCODING, CONTENT_LENGTH, ACCEPT_RANGES] {
        response.headers_mut().remove(name);
    }
    response.map(|source| Body::new(Plain { source: Some(source), arrived: Bytes::new(), decoder: None }))
}

struct Plain {
    /// Until it has ended.
    source: Option<Body>,
    /// What the decoder has yet to take.
    arrived: Bytes,
    /// From the first byte on, since some servers name a coding for an empty body too.
    decoder: Option<MultiGzDecoder<Vec<u8>>>,
}

impl Plain {
    /// However well a body is packed, one write takes only what fills the decoder's buffer and window.
    fn next_piece(&mut self) -> io::Result<Bytes> {
        let decoder = self.decoder.get_or_insert_with(|| MultiGzDecoder::new(Vec::new()));
        let taken = decoder.write(&self.arrived)?;
        self.arrived.advance(taken);
        decoder.flush()?;
        Ok(std::mem::take(decoder.get_mut()).into())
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
            let trailers = match ready!(Pin::new(source).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(data)) => {
                    self.arrived = data;
                    continue;
                }
                Some(Err(trailers)) => Some(trailers),
                None => None,
            };
            if let Some(decoder) = &mut self.decoder {
                decoder.try_finish()?;
            }
            self.source = None;
            return Poll::Ready(trailers.map(Ok));
        }
    }
}
