//! Unpacks a response, as `URLSession` does for its apps.

use std::io::{self, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use brotli_decompressor::{
    BrotliDecoderHasMoreOutput, BrotliDecompressStream, BrotliResult, BrotliState, StandardAlloc,
};
use bytes::{Buf, Bytes};
use flate2::write::MultiGzDecoder;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, RANGE};
use http::{HeaderMap, HeaderValue, Response};
use http_body::Frame;
use larkwire::payment::Handle;
use larkwire::{Body, Error, ErrorKind, Outcome};

use crate::RequestError;

/// The most that brotli gives out at once, however well a body is packed.
const PIECE_BYTES: usize = 64 << 10;

/// Asks for the codings that can be unpacked here, or for those of them that the app itself has asked for.
pub(crate) fn ask(headers: &mut HeaderMap) -> Result<(), RequestError> {
    let offers: Vec<_> = if headers.contains_key(RANGE) {
        // A range would be one of the packed bytes.
        Vec::new()
    } else if headers.contains_key(ACCEPT_ENCODING) {
        let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|list| list.to_str().ok());
        lists.flat_map(|list| list.split(',')).map(str::trim).filter(|offer| can_read(offer)).collect()
    } else {
        vec!["br", "gzip"]
    };
    let list = if offers.is_empty() { "identity".into() } else { offers.join(", ") };
    let list = HeaderValue::try_from(list).map_err(RequestError::invalid)?;
    headers.try_insert(ACCEPT_ENCODING, list).map(drop).map_err(RequestError::invalid)
}

fn can_read(offer: &str) -> bool {
    let coding = offer.split_once(';').map_or(offer, |(coding, _weight)| coding).trim();
    ["br", "gzip", "identity"].iter().any(|known| coding.eq_ignore_ascii_case(known))
}

pub(crate) fn unpack(mut response: Response<Body>) -> Response<Body> {
    let mut codings = response.headers().get_all(CONTENT_ENCODING).iter();
    let (Some(coding), None) = (codings.next(), codings.next()) else { return response };
    if matches!(response.status().as_u16(), 204 | 206 | 304) {
        return response;
    }
    let Some(decoder) = Decoder::of(coding.as_bytes()) else { return response };
    response.headers_mut().remove(CONTENT_ENCODING);
    response.headers_mut().remove(CONTENT_LENGTH);
    let handle = response.extensions().get().cloned();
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
    decoder: Decoder,
    trailers: Option<Frame<Bytes>>,
    handle: Option<Handle>,
}

enum Decoder {
    /// The kind that is read from would want more input before it gives out what it holds.
    Gzip(Box<MultiGzDecoder<Vec<u8>>>),
    /// With what it said last.
    Brotli(Box<BrotliState<StandardAlloc, StandardAlloc, StandardAlloc>>, BrotliResult),
}

impl Decoder {
    fn of(coding: &[u8]) -> Option<Self> {
        if coding.eq_ignore_ascii_case(b"gzip") {
            Some(Self::Gzip(MultiGzDecoder::new(Vec::new()).into()))
        } else if coding.eq_ignore_ascii_case(b"br") {
            // A strict one takes no window over 16 MiB (RFC 7932 section 9.1).
            let memory = StandardAlloc::default();
            Some(Self::Brotli(
                BrotliState::new_strict(memory, memory, memory).into(),
                BrotliResult::NeedsMoreInput,
            ))
        } else {
            None
        }
    }

    /// Takes some of what has `arrived`, and gives a piece of at most 128 KiB.
    fn next_piece(&mut self, arrived: &mut Bytes) -> io::Result<Bytes> {
        match self {
            // One write takes only what fills the decoder's buffer and window, of 32 KiB each.
            Self::Gzip(decoder) => {
                arrived.advance(decoder.write(arrived)?);
                decoder.flush()?;
                Ok(std::mem::take(decoder.get_mut()).into())
            }
            Self::Brotli(_, BrotliResult::ResultSuccess) => Err(io::Error::other("data follows its end")),
            Self::Brotli(state, said) => {
                let mut piece = vec![0; PIECE_BYTES];
                let mut taken = 0;
                let mut given = 0;
                *said = BrotliDecompressStream(
                    &mut arrived.len(),
                    &mut taken,
                    arrived,
                    &mut piece.len(),
                    &mut given,
                    &mut piece,
                    &mut 0,
                    state,
                );
                if matches!(said, BrotliResult::ResultFailure) {
                    return Err(io::Error::other(format!("{:?}", state.error_code)));
                }
                arrived.advance(taken);
                piece.truncate(given);
                piece.shrink_to_fit();
                Ok(piece.into())
            }
        }
    }

    /// Whether it can give more with no more input.
    fn holds_more(&self) -> bool {
        match self {
            Self::Gzip(_) => false,
            Self::Brotli(state, said) => {
                matches!(said, BrotliResult::NeedsMoreOutput) || BrotliDecoderHasMoreOutput(state)
            }
        }
    }

    fn finish(&mut self) -> io::Result<()> {
        match self {
            Self::Gzip(decoder) => decoder.try_finish(),
            Self::Brotli(_, BrotliResult::ResultSuccess) => Ok(()),
            Self::Brotli(..) => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}

impl Unpacked {
    fn next_piece(&mut self) -> io::Result<Bytes> {
        self.has_begun = true;
        self.decoder.next_piece(&mut self.arrived)
    }

    fn damaged(&self, cause: &io::Error) -> Error {
        let coding = if matches!(self.decoder, Decoder::Gzip(_)) { "gzip" } else { "brotli" };
        let cause = format!("the response's {coding} is damaged: {cause}");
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
            while !self.arrived.is_empty() || self.decoder.holds_more() {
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
                        self.decoder.finish().map_err(|cause| self.damaged(&cause))?;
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

    #[test]
    fn an_apps_own_codings_are_kept_as_far_as_they_can_be_unpacked() {
        for (own, sent) in [
            ("identity", "identity"),
            ("zstd", "identity"),
            ("br;q=1.0, GZIP ;q=0.9,deflate;q=0.8, *", "br;q=1.0, GZIP ;q=0.9"),
        ] {
            let mut headers = HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(own))]);
            ask(&mut headers).unwrap();
            assert_eq!(headers[ACCEPT_ENCODING], sent);
        }
    }

    fn unpacked(packed: &[u8], piece_bytes: usize) -> Option<Bytes> {
        unpacked_from("gzip", packed, piece_bytes)
    }

    fn unpacked_from(coding: &str, packed: &[u8], piece_bytes: usize) -> Option<Bytes> {
        let pieces =
            packed.chunks(piece_bytes).map(|it| Ok::<_, Error>(Frame::data(Bytes::copy_from_slice(it))));
        let body = Body::new(StreamBody::new(stream::iter(pieces.collect::<Vec<_>>())));
        let response = unpack(Response::builder().header(CONTENT_ENCODING, coding).body(body).unwrap());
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

    #[test]
    fn brotli_survives_any_split_and_fails_if_it_is_cut_or_followed_or_has_too_long_a_window() {
        let plain: Vec<_> = (0..200_000u32).map(|number| (number % 251) as u8).collect();
        let pack = |large_window, lgwin| {
            let params =
                brotli::enc::BrotliEncoderParams { quality: 5, large_window, lgwin, ..Default::default() };
            let mut packed = Vec::new();
            brotli::BrotliCompress(&mut &plain[..], &mut packed, &params).unwrap();
            packed
        };
        for packed in [pack(false, 10), pack(false, 24)] {
            for length in 1..packed.len() {
                assert_eq!(unpacked_from("br", &packed, length).as_deref(), Some(&plain[..]));
                assert_eq!(unpacked_from("br", &packed[..length], 100), None);
                assert_eq!(unpacked_from("br", &[&packed, &packed[..1]].concat(), length), None);
            }
        }
        assert_eq!(unpacked_from("br", &pack(true, 25), 100), None);
        assert_eq!(unpacked_from("br", &[], 1), Some(Bytes::new()));
    }

    #[test]
    fn brotli_too_is_given_out_in_small_pieces_with_no_wait_for_more() {
        for length in [48_000, PIECE_BYTES, 81_000, 5_000_000] {
            let mut packer = brotli::CompressorWriter::new(Vec::new(), 4096, 2, 22);
            let (sender, mut events) = tokio::sync::mpsc::unbounded_channel::<Result<_, Error>>();
            let body = Body::new(StreamBody::new(stream::poll_fn(move |cx| events.poll_recv(cx))));
            let mut body =
                unpack(Response::builder().header(CONTENT_ENCODING, "br").body(body).unwrap()).into_body();
            for _ in 0..4 {
                packer.write_all(&vec![7; length]).unwrap();
                packer.flush().unwrap();
                sender.send(Ok(Frame::data(Bytes::from(std::mem::take(packer.get_mut()))))).unwrap();
                let mut given = 0;
                while let Some(frame) = body.frame().now_or_never() {
                    let piece = frame.unwrap().unwrap().into_data().unwrap();
                    assert!(piece.len() <= PIECE_BYTES);
                    given += piece.len();
                }
                assert_eq!(given, length);
            }
        }
    }
}
