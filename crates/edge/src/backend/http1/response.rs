//! Reads a response in HTTP/1.1 from bytes that come in any pieces. Unclear framing is an error.

use std::mem::{self, MaybeUninit};

use bytes::{Buf, Bytes};
use http::header::{CONNECTION, CONTENT_LENGTH, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};
use http_body::Frame;
use httparse::{Header, ParserConfig, Status};
use larkwire::{BoxError, semantics};

use crate::headers;

/// The longest head, and the longest trailers.
pub(in crate::backend) const MAX_HEAD_BYTES: usize = 64 * 1024;
const MAX_FIELDS: usize = 1000;
/// Room for more is not kept on the stack, where each of its pages would be touched for every response.
const USUAL_FIELDS: usize = 64;
/// A chunk's size with its extensions.
const MAX_CHUNK_LINE_BYTES: usize = 1024;

/// The reading half of a connection.
#[derive(Default)]
pub(super) struct Reader {
    /// Received, and not yet handed on.
    unread: Bytes,
    next: Part,
    /// Whether the connection must carry no further request.
    last: bool,
    /// Whether the backend may yet send a body that the response must not have. It would pass for the next response.
    may_stray: bool,
}

/// What comes next.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Part {
    #[default]
    Nothing,
    Head {
        bodiless: bool,
    },
    /// So many more bytes of a body with a length.
    Body(u64),
    BodyUntilClose,
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
}

impl Reader {
    /// A request is about to be written. The response to HEAD is `bodiless`.
    pub(super) fn expect(&mut self, bodiless: bool) {
        self.next = Part::Head { bodiless };
    }

    /// What has come after the head that switched protocols.
    pub(super) fn into_unread(self) -> Bytes {
        self.unread
    }

    pub(super) fn ends_by_close(&self) -> bool {
        self.next == Part::BodyUntilClose
    }

    /// Takes in what the socket gave, which is nothing at its end.
    pub(super) fn receive(&mut self, bytes: &[u8]) -> Result<(), BoxError> {
        match (bytes, self.next) {
            ([], Part::BodyUntilClose) => self.next = Part::Nothing,
            ([], _) => return Err("the backend closed the connection before the end of its response".into()),
            _ => self.unread = [&self.unread, bytes].concat().into(),
        }
        Ok(())
    }

    /// The next interim or final head, once all of it has been received.
    pub(super) fn head(&mut self) -> Result<Option<Response<()>>, BoxError> {
        let Part::Head { bodiless } = self.next else { return Err("no response is due".into()) };
        let (mut parsed, mut fields) =
            (httparse::Response::new(&mut []), [MaybeUninit::uninit(); USUAL_FIELDS]);
        let (mut config, mut more_fields) = (ParserConfig::default(), Vec::new());
        // A proxy must remove such spaces (RFC 9112 section 5.1).
        config.allow_spaces_after_header_name_in_responses(true);
        let mut parse = |fields| config.parse_response_with_uninit_headers(&mut parsed, &self.unread, fields);
        let status = match parse(&mut fields) {
            Err(httparse::Error::TooManyHeaders) => {
                more_fields.resize(MAX_FIELDS, MaybeUninit::uninit());
                parse(&mut more_fields)
            }
            status => status,
        }?;
        let Some(length) = self.limited(status, MAX_HEAD_BYTES)? else { return Ok(None) };
        let mut response = Response::new(());
        *response.status_mut() = StatusCode::from_u16(parsed.code.unwrap_or_default())?;
        *response.headers_mut() = header_map(&self.unread, parsed.headers)?;
        let is_old = parsed.version == Some(0);
        self.unread.advance(length);
        if !response.status().is_informational() {
            self.frame_body(&response, bodiless, is_old)?;
        }
        Ok(Some(response))
    }

    /// All of the body that has been received, or after that its trailers.
    pub(super) fn frame(&mut self) -> Result<Option<Frame<Bytes>>, BoxError> {
        let data = match self.next {
            Part::Nothing | Part::Head { .. } => return Ok(None),
            Part::BodyUntilClose => mem::take(&mut self.unread),
            Part::Body(left) => self.take(left, Part::Body, Part::Nothing),
            Part::ChunkSize | Part::Chunk(_) | Part::ChunkEnd | Part::Trailers => match self.join_chunks()? {
                data if data.is_empty() && self.next == Part::Trailers => return self.trailers(),
                data => data,
            },
        };
        // What is left is a few bytes at most, which must not keep the whole read in memory.
        self.unread = Bytes::copy_from_slice(&self.unread);
        Ok((!data.is_empty()).then(|| Frame::data(data)))
    }

    /// How much of the body is still to come, if that is known.
    pub(super) fn remaining(&self) -> Option<u64> {
        match self.next {
            Part::Nothing => Some(0),
            Part::Body(left) => Some(left),
            _ => None,
        }
    }

    /// Whether the response has ended exactly where the backend's bytes do, and another may follow.
    pub(super) fn is_reusable(&self) -> bool {
        self.is_at_rest() && !self.may_stray
    }

    /// The same, to judge only by the bytes that have come.
    pub(super) fn is_at_rest(&self) -> bool {
        self.next == Part::Nothing && self.unread.is_empty() && !self.last
    }

    pub(super) fn rule_out_stray_body(&mut self) {
        self.may_stray = false;
    }

    /// RFC 9112 sections 6.3 and 9.3.
    fn frame_body(&mut self, response: &Response<()>, bodiless: bool, is_old: bool) -> Result<(), BoxError> {
        let headers = response.headers();
        let says =
            |option: &[u8]| headers::list(headers, CONNECTION).any(|it| it.eq_ignore_ascii_case(option));
        let (has_coding, has_length) =
            (headers.contains_key(TRANSFER_ENCODING), headers.contains_key(CONTENT_LENGTH));
        self.next = if semantics::is_bodiless(bodiless, response.status()) {
            self.may_stray |= has_coding || headers::content_length(headers) != Some(0);
            Part::Nothing
        } else if has_coding {
            // The edge offers no other coding, and could not tell a client of one.
            let coding = headers::only(headers, TRANSFER_ENCODING).filter(|_| !is_old);
            coding
                .filter(|it| it.as_bytes().eq_ignore_ascii_case(b"chunked"))
                .ok_or("bad transfer-encoding")?;
            self.last |= has_length;
            Part::ChunkSize
        } else if has_length {
            match headers::content_length(headers).ok_or("bad content-length")? {
                0 => Part::Nothing,
                length => Part::Body(length),
            }
        } else {
            self.last = true;
            Part::BodyUntilClose
        };
        self.last |= says(b"close") || is_old && !says(b"keep-alive");
        if self.next == Part::Nothing {
            self.unread = Bytes::copy_from_slice(&self.unread);
        }
        Ok(())
    }

    /// Takes up to `left` bytes, and moves on to `more` of them or to what comes `after`.
    fn take(&mut self, left: u64, more: fn(u64) -> Part, after: Part) -> Bytes {
        let data = self.unread.split_to(left.min(self.unread.len() as u64) as usize);
        self.next = if left > data.len() as u64 { more(left - data.len() as u64) } else { after };
        data
    }

    /// RFC 9112 section 7.1.
    fn join_chunks(&mut self) -> Result<Bytes, BoxError> {
        let mut data = Vec::with_capacity(self.unread.len());
        while !self.unread.is_empty() {
            match self.next {
                Part::ChunkSize => {
                    let Some(size) = self.chunk_size()? else { break };
                    self.next = if size == 0 { Part::Trailers } else { Part::Chunk(size) };
                }
                Part::Chunk(left) => data.extend_from_slice(&self.take(left, Part::Chunk, Part::ChunkEnd)),
                Part::ChunkEnd | Part::Trailers if self.unread.starts_with(b"\r\n") => {
                    self.unread.advance(2);
                    self.next = if self.next == Part::ChunkEnd { Part::ChunkSize } else { Part::Nothing };
                }
                Part::ChunkEnd if self.unread != "\r" => return Err("a chunk is longer than its size".into()),
                _ => break,
            }
        }
        Ok(data.into_boxed_slice().into())
    }

    fn chunk_size(&mut self) -> Result<Option<u64>, BoxError> {
        let end = self.unread.iter().position(|&byte| byte == b'\n');
        let status = end.map_or(Status::Partial, |end| Status::Complete(end + 1));
        let Some(length) = self.limited(status, MAX_CHUNK_LINE_BYTES)? else { return Ok(None) };
        // httparse alone would read a line with no digits as zero, and read on past a bare LF.
        let line = self.unread.split_to(length);
        match httparse::parse_chunk_size(&line) {
            Ok(Status::Complete((_, size))) if line[0].is_ascii_hexdigit() => Ok(Some(size)),
            _ => Err("bad chunk size".into()),
        }
    }

    fn trailers(&mut self) -> Result<Option<Frame<Bytes>>, BoxError> {
        let mut fields = vec![httparse::EMPTY_HEADER; MAX_FIELDS];
        let (status, fields) = match httparse::parse_headers(&self.unread, &mut fields)? {
            Status::Complete((length, fields)) => (Status::Complete(length), fields),
            Status::Partial => (Status::Partial, &[][..]),
        };
        let Some(length) = self.limited(status, MAX_HEAD_BYTES)? else { return Ok(None) };
        let trailers = header_map(&self.unread, fields)?;
        (self.unread, self.next) = (Bytes::copy_from_slice(&self.unread[length..]), Part::Nothing);
        Ok(Some(Frame::trailers(trailers)))
    }

    /// The length of the part that `unread` starts with, once it is whole.
    fn limited(&self, status: Status<usize>, limit: usize) -> Result<Option<usize>, BoxError> {
        match status {
            Status::Complete(length) if length <= limit => Ok(Some(length)),
            Status::Partial if self.unread.len() < limit => Ok(None),
            _ => Err(format!("a part of the response is longer than {limit} bytes").into()),
        }
    }
}

/// The values share `text`, which `fields` point into.
fn header_map(text: &Bytes, fields: &[Header<'_>]) -> Result<HeaderMap, http::Error> {
    let mut map = HeaderMap::with_capacity(fields.len());
    for field in fields {
        let value = HeaderValue::from_maybe_shared(text.slice_ref(field.value))?;
        map.append(HeaderName::from_bytes(field.name.as_bytes())?, value);
    }
    Ok(map)
}

#[cfg(test)]
mod tests;
