//! Unpacks a response, as `URLSession` does for its apps.

use std::io::{self, Read};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use flate2::read::MultiGzDecoder;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, RANGE};
use http::{HeaderMap, HeaderValue, Response};
use http_body::Frame;
use larkwire::payment::Handle;
use larkwire::{Body, Error, ErrorKind, Outcome};

use crate::RequestError;

/// However well a body is packed, it is unpacked this much at a time.
const PIECE_BYTES: usize = 32 * 1024;

pub(crate) fn ask(headers: &mut HeaderMap) -> Result<(), RequestError> {
    // A range would be one of the packed bytes.
    let coding = HeaderValue::from_static(if headers.contains_key(RANGE) { "identity" } else { "gzip" });
    headers.try_insert(ACCEPT_ENCODING, coding).map(drop).map_err(RequestError::invalid)
}

pub(crate) fn unpack(mut response: Response<Body>) -> Response<Body> {
    let mut codings = response.headers().get_all(CONTENT_ENCODING).iter();
    let is_gzip = codings.next().is_some_and(|coding| coding.as_bytes().eq_ignore_ascii_case(b"gzip"));
    if !is_gzip || codings.next().is_some() || matches!(response.status().as_u16(), 204 | 206 | 304) {
        return response;
    }
    response.headers_mut().remove(CONTENT_ENCODING);
    response.headers_mut().remove(CONTENT_LENGTH);
    let handle = response.extensions().get().cloned();
    let decoder = MultiGzDecoder::new(Arrived::default());
    response.map(|packed| Body::new(Unpacked { packed, decoder, trailers: None, handle }))
}

struct Unpacked {
    packed: Body,
    decoder: MultiGzDecoder<Arrived>,
    trailers: Option<Frame<Bytes>>,
    handle: Option<Handle>,
}

/// The packed bytes that the decoder has yet to take.
#[derive(Default)]
struct Arrived {
    bytes: Bytes,
    has_begun: bool,
    has_ended: bool,
}

impl Read for Arrived {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.bytes.is_empty() && !self.has_ended {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.has_begun |= !self.bytes.is_empty();
        (&mut self.bytes).reader().read(buffer)
    }
}

impl http_body::Body for Unpacked {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { packed, decoder, trailers, handle } = self.get_mut();
        let mut piece = [0; PIECE_BYTES];
        loop {
            match decoder.read(&mut piece) {
                Ok(0) => return Poll::Ready(trailers.take().map(Ok)),
                Ok(length) => {
                    return Poll::Ready(Some(Ok(Frame::data(Bytes::copy_from_slice(&piece[..length])))));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // Some servers name a coding for an empty body too.
                Err(_) if !decoder.get_ref().has_begun => return Poll::Ready(trailers.take().map(Ok)),
                Err(error) => {
                    let cause = format!("the response's gzip is damaged: {error}");
                    let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::Protocol, cause);
                    return Poll::Ready(Some(Err(handle.iter().cloned().fold(error, Error::with_handle))));
                }
            }
            match ready!(Pin::new(&mut *packed).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(bytes)) => decoder.get_mut().bytes = bytes,
                Some(Err(frame)) => *trailers = Some(frame),
                None => decoder.get_mut().has_ended = true,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, stream};
    use http_body_util::StreamBody;

    use super::*;

    fn unpacked(packed: &[u8], piece_bytes: usize) -> Option<Bytes> {
        let pieces =
            packed.chunks(piece_bytes).map(|it| Ok::<_, Error>(Frame::data(Bytes::copy_from_slice(it))));
        let body = Body::new(StreamBody::new(stream::iter(pieces.collect::<Vec<_>>())));
        let response = unpack(Response::builder().header(CONTENT_ENCODING, "gzip").body(body).unwrap());
        response.into_body().bytes(usize::MAX).now_or_never().unwrap().ok()
    }

    #[test]
    fn any_split_gives_the_same_bytes_and_any_cut_an_error() {
        let plain: Vec<_> = (0..40_000u32).map(|number| (number % 251) as u8).collect();
        let mut packed = Vec::new();
        let builder = flate2::GzBuilder::new().filename("ride.json").extra([1, 2, 3]);
        builder.read(&plain[..], flate2::Compression::default()).read_to_end(&mut packed).unwrap();
        for length in 1..packed.len() {
            assert_eq!(unpacked(&packed.repeat(2), length), Some(plain.repeat(2).into()));
            assert_eq!(unpacked(&packed[..length], 100), None);
        }
        assert_eq!(unpacked(&[], 1), Some(Bytes::new()));
    }
}
