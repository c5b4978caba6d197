//! Undoes content codings (RFC 9110 section 8.4.1).

use std::io::{self, BufRead, BufReader, Cursor, Read};

use brotli_decompressor::Decompressor;
use bytes::Bytes;
use flate2::bufread::{MultiGzDecoder, ZlibDecoder};
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, ETAG};
use http::{HeaderMap, HeaderName};
use ruzstd::decoding::errors::{FrameDecoderError, ReadFrameHeaderError};
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

use crate::{headers, offer};

/// Each coding has a window of its own, and nobody applies more.
const MAX_CODINGS: usize = 2;
/// RFC 9659 section 3.
const MAX_ZSTD_WINDOW: usize = 8 << 20;
/// RFC 7932 section 9.1.
const MAX_BROTLI_WINDOW: usize = 16 << 20;
/// A decoder's tables and buffers, and all of the window of gzip and deflate.
const DECODER_BYTES: usize = 56 << 10;
/// The headers that describe the coded bytes.
static OF_CODED_BYTES: [HeaderName; 6] = [
    CONTENT_ENCODING,
    ETAG,
    HeaderName::from_static("content-digest"),
    HeaderName::from_static("content-md5"),
    HeaderName::from_static("digest"),
    HeaderName::from_static("repr-digest"),
];

pub(crate) type Decoder = Box<dyn Read + Send>;
type Source = BufReader<Decoder>;

/// The codings of a message's body, in lower case and in the order in which they were applied.
pub(crate) fn applied(headers: &HeaderMap) -> Vec<Vec<u8>> {
    let codings = headers::list(headers, CONTENT_ENCODING).map(<[u8]>::to_ascii_lowercase);
    codings.filter(|coding| !matches!(&coding[..], b"" | b"identity")).collect()
}

/// Whether a request says that it can read `coding`. Clients that say nothing decode nothing.
pub(crate) fn is_accepted(request: &HeaderMap, coding: &[u8]) -> bool {
    let weight_of = |name: &[u8]| offer::weight(headers::list(request, ACCEPT_ENCODING), name);
    weight_of(coding).or_else(|| weight_of(b"*")).is_some_and(|weight: f32| weight > 0.0)
}

/// Takes from the headers or trailers of a decoded body what is no longer true of it.
pub(crate) fn forget_coded_bytes(fields: &mut HeaderMap) {
    larkwire_runtime::semantics::remove_in_order(fields, |name| OF_CODED_BYTES.iter().any(|it| name == it));
}

/// `None` for a coding that is unknown. Reading fails on data that is damaged, cut short or followed by more.
pub(crate) fn decoder(codings: &[Vec<u8>], data: Bytes) -> Option<Decoder> {
    let data: Decoder = (codings.len() <= MAX_CODINGS).then(|| Box::new(Cursor::new(data)))?;
    codings.iter().rev().try_fold(data, |data, coding| {
        let mut source = BufReader::with_capacity(4096, data);
        Some(match &coding[..] {
            b"gzip" | b"x-gzip" => Box::new(MultiGzDecoder::new(source)) as Decoder,
            b"deflate" => Box::new(Deflate(ZlibDecoder::new(source))),
            // The library also takes this mark of a window of up to 1 GiB, which RFC 7932 section 9.1 rules out.
            b"br" if source.fill_buf().ok()?.first()? & 0x7f == 0x11 => return None,
            b"br" => Box::new(Brotli(Decompressor::new(source, 4096))),
            b"zstd" => {
                let mut frame = FrameDecoder::new();
                frame.set_max_window_size(MAX_ZSTD_WINDOW as u64);
                Box::new(Zstd { frame, source })
            }
            _ => return None,
        })
    })
}

/// `None` unless all of `data` decodes to at most `limit` bytes.
pub(crate) fn decode(codings: &[Vec<u8>], data: Bytes, limit: usize) -> Option<Vec<u8>> {
    let mut decoded = Vec::new();
    decoder(codings, data)?.take(limit as u64 + 1).read_to_end(&mut decoded).ok()?;
    (decoded.len() <= limit).then_some(decoded)
}

/// The most that a [`decoder`] holds while it gives `length` bytes. A window is filled only as far as it is used,
/// in steps that double.
pub(crate) fn decoder_bytes(codings: &[Vec<u8>], length: usize) -> usize {
    let window = |coding: &Vec<u8>| match &coding[..] {
        b"br" => MAX_BROTLI_WINDOW,
        b"zstd" => 2 * MAX_ZSTD_WINDOW,
        _ => 0,
    };
    codings.iter().map(|coding| DECODER_BYTES + window(coding).min(2 * length)).sum()
}

struct Deflate(ZlibDecoder<Source>);

impl Read for Deflate {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            0 => end_of(self.0.get_mut()),
            length => Ok(length),
        }
    }
}

struct Brotli(Decompressor<Source>);

impl Read for Brotli {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            // It reports input that it has taken and not used only when it is asked once more.
            0 => self.0.read(buffer).and_then(|_| end_of(self.0.get_mut())),
            length => Ok(length),
        }
    }
}

fn end_of(source: &mut Source) -> io::Result<usize> {
    source.fill_buf()?.is_empty().then_some(0).ok_or_else(|| io::Error::other("data follows the end"))
}

/// Any number of frames (RFC 8878 section 3.1). The library's own reader stops after the first.
struct Zstd {
    frame: FrameDecoder,
    source: Source,
}

impl Read for Zstd {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.frame.can_collect() == 0 {
            if !self.frame.is_finished() {
                let one_block = BlockDecodingStrategy::UptoBlocks(1);
                self.frame.decode_blocks(&mut self.source, one_block).map_err(io::Error::other)?;
            } else if self.source.fill_buf()?.is_empty() {
                return Ok(0);
            } else {
                self.next_frame()?;
            }
        }
        self.frame.read(buffer)
    }
}

impl Zstd {
    fn next_frame(&mut self) -> io::Result<()> {
        match self.frame.reset(&mut self.source) {
            Err(FrameDecoderError::ReadFrameHeaderError(ReadFrameHeaderError::SkipFrame {
                length, ..
            })) => {
                let skipped = io::copy(&mut self.source.by_ref().take(length.into()), &mut io::sink())?;
                (skipped == u64::from(length)).then_some(()).ok_or(io::ErrorKind::UnexpectedEof.into())
            }
            result => result.map_err(io::Error::other),
        }
    }
}
