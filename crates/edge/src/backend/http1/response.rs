//! Reads a response in HTTP/1.1 from bytes that come in any pieces. Unclear framing is an error.

use std::mem::{self, MaybeUninit};

use bytes::{Buf, Bytes};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body::Frame;
use httparse::{Header, ParserConfig, Status};
use larkwire_h3::Field;
use larkwire_runtime::{BoxError, semantics};

use crate::backend::response_head::ResponseHead;

/// The longest head, and the longest trailers.
pub(in crate::backend) const MAX_HEAD_BYTES: usize = 64 * 1024;
const MAX_FIELDS: usize = 1000;
/// Room for more is not kept on the stack, where each of its pages would be touched for every response.
const USUAL_FIELDS: usize = 64;
/// Places for the status, and for the fields that the edge adds.
const ADDED_FIELDS: usize = 4;
/// A chunk's size with its extensions.
const MAX_CHUNK_LINE_BYTES: usize = 1024;

/// The reading half of a connection.
#[derive(Default)]
pub(super) struct Reader {
    /// Received, and not yet handed on.
    unread: Bytes,
    /// A head that has been received whole, and not yet handed on.
    parsed: Option<Parsed>,
    next: Part,
    /// Whether the connection must carry no further request.
    last: bool,
    /// Whether the backend may yet send a body that the response must not have. It would pass for the next response.
    may_stray: bool,
}

struct Parsed {
    head: ResponseHead,
    /// Whether it is of HTTP/1.0.
    is_old: bool,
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
    pub(super) fn receive(&mut self, mut bytes: &[u8]) -> Result<(), BoxError> {
        if bytes.is_empty() {
            return self.close();
        }
        // A head is usually whole, and the body then gets memory of its own. A bad one is reported by `head`.
        if matches!(self.next, Part::Head { .. })
            && self.unread.is_empty()
            && self.parsed.is_none()
            && let Ok(Some((parsed, length))) = parse_head(bytes)
        {
            self.parsed = Some(parsed);
            bytes = &bytes[length..];
        }
        self.unread = [&self.unread, bytes].concat().into();
        Ok(())
    }

    /// How many of the socket's next bytes are sure to be the body's, and need no decoding.
    pub(super) fn plain_bytes_due(&self) -> u64 {
        match self.next {
            Part::Body(left) if self.unread.is_empty() => left,
            _ => 0,
        }
    }

    /// So many of those have been read elsewhere, which is none at the socket's end.
    pub(super) fn skip(&mut self, count: usize) -> Result<(), BoxError> {
        if count == 0 {
            return self.close();
        }
        self.next = match self.plain_bytes_due().strict_sub(count as u64) {
            0 => Part::Nothing,
            left => Part::Body(left),
        };
        Ok(())
    }

    /// The next interim or final head, once all of it has been received.
    pub(super) fn head(&mut self) -> Result<Option<ResponseHead>, BoxError> {
        let Part::Head { bodiless } = self.next else { return Err("no response is due".into()) };
        let Parsed { head, is_old } = match self.parsed.take() {
            Some(parsed) => parsed,
            None => {
                let Some((parsed, length)) = parse_head(&self.unread)? else { return Ok(None) };
                self.unread.advance(length);
                // The body must not keep heads in memory.
                if !parsed.head.status.is_informational() {
                    self.unread = Bytes::copy_from_slice(&self.unread);
                }
                parsed
            }
        };
        if !head.status.is_informational() {
            self.frame_body(&head, bodiless, is_old)?;
        }
        Ok(Some(head))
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

    fn close(&mut self) -> Result<(), BoxError> {
        if self.next != Part::BodyUntilClose {
            return Err("the backend closed the connection before the end of its response".into());
        }
        self.next = Part::Nothing;
        Ok(())
    }

    /// RFC 9112 sections 6.3 and 9.3.
    fn frame_body(&mut self, response: &ResponseHead, bodiless: bool, is_old: bool) -> Result<(), BoxError> {
        let says = |option: &[u8]| response.list("connection").any(|it| it.eq_ignore_ascii_case(option));
        let has_coding = response.has("transfer-encoding");
        let has_length = response.has("content-length");
        self.next = if semantics::is_bodiless(bodiless, response.status) {
            self.may_stray |= has_coding || response.content_length() != Some(0);
            Part::Nothing
        } else if has_coding {
            // The edge offers no other coding, and could not tell a client of one.
            if is_old
                || !response.only("transfer-encoding").is_some_and(|it| it.eq_ignore_ascii_case(b"chunked"))
            {
                return Err("bad transfer-encoding".into());
            }
            self.last |= has_length;
            Part::ChunkSize
        } else if has_length {
            match response.content_length().ok_or("bad content-length")? {
                0 => Part::Nothing,
                length => Part::Body(length),
            }
        } else {
            self.last = true;
            Part::BodyUntilClose
        };
        self.last |= says(b"close") || is_old && !says(b"keep-alive");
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
        let Some(length) = limited(&self.unread, status, MAX_CHUNK_LINE_BYTES)? else { return Ok(None) };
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
        let Some(length) = limited(&self.unread, status, MAX_HEAD_BYTES)? else { return Ok(None) };
        let trailers = header_map(&self.unread, fields)?;
        (self.unread, self.next) = (Bytes::copy_from_slice(&self.unread[length..]), Part::Nothing);
        Ok(Some(Frame::trailers(trailers)))
    }
}

/// The head that `text` starts with, and its length, once it is whole.
fn parse_head(text: &[u8]) -> Result<Option<(Parsed, usize)>, BoxError> {
    let mut parsed = httparse::Response::new(&mut []);
    let mut lines = [MaybeUninit::uninit(); USUAL_FIELDS];
    let mut more_lines = Vec::new();
    let mut config = ParserConfig::default();
    // A proxy must remove such spaces (RFC 9112 section 5.1).
    config.allow_spaces_after_header_name_in_responses(true);
    let mut parse = |lines| config.parse_response_with_uninit_headers(&mut parsed, text, lines);
    let status = match parse(&mut lines) {
        Err(httparse::Error::TooManyHeaders) => {
            more_lines.resize(MAX_FIELDS, MaybeUninit::uninit());
            parse(&mut more_lines)
        }
        status => status,
    }?;
    let Some(length) = limited(text, status, MAX_HEAD_BYTES)? else { return Ok(None) };
    let status = StatusCode::from_u16(parsed.code.unwrap_or_default())?;
    let head = ResponseHead { status, fields: fields(status, parsed.headers) };
    Ok(Some((Parsed { head, is_old: parsed.version == Some(0) }, length)))
}

/// Copies them into one block. The parser has let through only names and values that are valid.
fn fields(status: StatusCode, lines: &[Header<'_>]) -> Vec<Field> {
    let code = status.as_str().as_bytes();
    let length: usize = lines.iter().map(|line| line.name.len() + line.value.len()).sum();
    let mut text = Vec::with_capacity(code.len() + length);
    text.extend_from_slice(code);
    for line in lines {
        text.extend(line.name.bytes().map(|byte| byte.to_ascii_lowercase()));
        text.extend_from_slice(line.value);
    }
    let mut text = Bytes::from(text);
    let mut fields = Vec::with_capacity(lines.len() + ADDED_FIELDS);
    fields.push(Field::new(":status", text.split_to(code.len())));
    let field =
        |line: &Header<'_>| Field::new(text.split_to(line.name.len()), text.split_to(line.value.len()));
    fields.extend(lines.iter().map(field));
    fields
}

/// The length of the part that `text` starts with, once it is whole.
fn limited(text: &[u8], status: Status<usize>, limit: usize) -> Result<Option<usize>, BoxError> {
    match status {
        Status::Complete(length) if length <= limit => Ok(Some(length)),
        Status::Partial if text.len() < limit => Ok(None),
        _ => Err(format!("a part of the response is longer than {limit} bytes").into()),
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
