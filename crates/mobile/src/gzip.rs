//! Unpacks a response, as `URLSession` does for its apps.

use std::io::{self, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, RANGE};
use http::{HeaderMap, HeaderValue, Response};
use http_body::Frame;
use larkwire::payment::Handle;
use larkwire::{Body, Error, ErrorKind, Outcome};

use crate::RequestError;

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
    let decoder = MultiGzDecoder::new(Vec::new());
    let arrived = Bytes::new();
    response.map(|packed| {
        Body::new(Unpacked {
            packed: Some(packed),
            arrived,
            has_begun: false,
            decoder,
            trailers: None,
            handle,
        })
    })
}

struct Unpacked {
    /// Until it has ended.
    packed: Option<Body>,
    /// The packed bytes that the decoder has yet to take.
    arrived: Bytes,
    has_begun: bool,
    /// The kind that is read from would want more input before it gives out what it holds.
    decoder: MultiGzDecoder<Vec<u8>>,
    trailers: Option<Frame<Bytes>>,
    handle: Option<Handle>,
}

impl Unpacked {
    /// However well a body is packed, one write takes only what fills the decoder's buffer and window, of 32 KiB each.
    fn next_piece(&mut self) -> io::Result<Bytes> {
        self.has_begun = true;
        let taken = self.decoder.write(&self.arrived)?;
        self.arrived.advance(taken);
        self.decoder.flush()?;
        Ok(std::mem::take(self.decoder.get_mut()).into())
    }

    fn damaged(&self, cause: &io::Error) -> Error {
        let cause = format!("the response's gzip is damaged: {cause}");
        let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::Protocol, cause);
        self.handle.iter().cloned().fold(error, Error::with_handle)
    }
}

impl http_body::Body for Unpacked {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        loop {
            while !self.arrived.is_empty() {
                let piece = self.next_piece().map_err(|cause| self.damaged(&cause))?;
                if !piece.is_empty() {
                    return Poll::Ready(Some(Ok(Frame::data(piece))));
                }
            }
            let Some(packed) = &mut self.packed else { return Poll::Ready(self.trailers.take().map(Ok)) };
            match ready!(Pin::new(packed).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(bytes)) => self.arrived = bytes,
                Some(Err(frame)) => self.trailers = Some(frame),
                None => {
                    // Some servers name a coding for an empty body too.
                    if self.has_begun {
                        self.decoder.try_finish().map_err(|cause| self.damaged(&cause))?;
                    }
                    self.packed = None;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use futures_util::{FutureExt, stream};
    use http_body_util::{BodyExt, StreamBody};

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
        for place in 0..packed.len() {
            let mut damaged = packed.clone();
            damaged[place] ^= 0x10;
            assert!(unpacked(&damaged, 100).is_none_or(|body| body == plain));
            assert_eq!(unpacked(&[&packed, &packed[..place.max(1)]].concat(), 100), None);
        }
    }

    #[test]
    fn what_has_arrived_is_given_out_in_small_pieces_with_no_wait_for_more() {
        for length in [48_000, 81_000, 3_000_000] {
            let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
            let (sender, mut events) = tokio::sync::mpsc::unbounded_channel::<Result<_, Error>>();
            let body = Body::new(StreamBody::new(stream::poll_fn(move |cx| events.poll_recv(cx))));
            let mut body =
                unpack(Response::builder().header(CONTENT_ENCODING, "gzip").body(body).unwrap()).into_body();
            for _ in 0..8 {
                packer.write_all(&vec![7; length]).unwrap();
                packer.flush().unwrap();
                sender.send(Ok(Frame::data(Bytes::from(std::mem::take(packer.get_mut()))))).unwrap();
                let mut given = 0;
                while let Some(frame) = body.frame().now_or_never() {
                    let piece = frame.unwrap().unwrap().into_data().unwrap();
                    assert!(piece.len() <= 128 * 1024);
                    given += piece.len();
                }
                assert_eq!(given, length);
            }
        }
    }
}
