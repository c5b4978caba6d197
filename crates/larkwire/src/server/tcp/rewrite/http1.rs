//! Finds each request line of an HTTP/1.1 connection.
//!
//! It follows only framing that can be read in one way. At anything else it stops changing bytes for good, so it
//! cannot take a part of a body for a request.

use std::mem::MaybeUninit;

use bytes::BytesMut;
use httparse::Status;

use super::{RAW_TARGET, Rewrite, Step};
use crate::server::target;

pub(in crate::server::tcp) const MAX_FIELDS: usize = 1000;
const MAX_CHUNK_LINE_BYTES: usize = 1024;

pub(in crate::server::tcp) struct Http1 {
    head_limit: usize,
    next: Part,
}

#[derive(Clone, Copy)]
enum Part {
    /// Its end is not within so many bytes.
    Head(usize),
    /// The body of a length, where 0 is none.
    Body(u64),
    Chunk,
    /// A trailer, or the empty line after them.
    Trailer,
    Unknown,
}

impl Http1 {
    pub(in crate::server::tcp) fn new(head_limit: usize) -> Self {
        Self { head_limit, next: Part::Head(0) }
    }

    fn head(&mut self, input: &mut BytesMut, searched: usize) -> Step {
        if matches!(input[0], b'\r' | b'\n') {
            return Step::Pass(1);
        }
        let ends = |&at: &usize| {
            input[at] == b'\n' && (input[..at].ends_with(b"\n\r") || input[..at].ends_with(b"\n"))
        };
        let Some(last) = (searched..input.len()).find(ends) else {
            self.next = Part::Head(input.len());
            let may_be_head = input.len() < self.head_limit && input[0].is_ascii_graphic();
            return if may_be_head { Step::NeedMore } else { Step::PASS_ALL };
        };
        let head = input.split_to(last + 1);
        let head = escape(&head).unwrap_or_else(|| head.to_vec());
        self.next = framing(&head).unwrap_or(Part::Unknown);
        Step::Emit(head)
    }
}

impl Rewrite for Http1 {
    fn step(&mut self, input: &mut BytesMut) -> Step {
        let line = || input.iter().position(|&byte| byte == b'\n').map(|end| &input[..=end]);
        let (length, next) = match self.next {
            Part::Head(searched) => return self.head(input, searched),
            Part::Unknown => return Step::PASS_ALL,
            Part::Body(length) => (length, Part::Head(0)),
            Part::Chunk | Part::Trailer => match (line(), self.next) {
                (None, _) if input.len() < MAX_CHUNK_LINE_BYTES => return Step::NeedMore,
                (Some(b"\r\n"), Part::Trailer) => (2, Part::Head(0)),
                (Some(line), Part::Trailer) if line.ends_with(b"\r\n") => (line.len() as u64, Part::Trailer),
                (Some(line), Part::Chunk) => match httparse::parse_chunk_size(line) {
                    Ok(Status::Complete((length, 0))) => (length as u64, Part::Trailer),
                    Ok(Status::Complete((length, size))) => {
                        (size.saturating_add(length as u64 + 2), Part::Chunk)
                    }
                    _ => return Step::PASS_ALL,
                },
                _ => return Step::PASS_ALL,
            },
        };
        self.next = next;
        Step::Pass(length)
    }
}

/// The head with its target escaped, if that is needed.
fn escape(head: &[u8]) -> Option<Vec<u8>> {
    let (line, fields) = head.split_at(head.iter().position(|&byte| byte == b'\n')? + 1);
    let mut words = line.splitn(3, |&byte| byte == b' ');
    let (method, raw, version) = (words.next()?, words.next()?, words.next()?);
    let escaped = target::escape(raw)?;
    let parts: [&[u8]; _] =
        [method, b" ", escaped.as_bytes(), b" ", version, RAW_TARGET.as_bytes(), b": ", raw, b"\r\n", fields];
    Some(parts.concat())
}

/// What follows a head (RFC 9112 section 6.3).
fn framing(head: &[u8]) -> Option<Part> {
    let (mut request, mut fields) = (httparse::Request::new(&mut []), [MaybeUninit::uninit(); MAX_FIELDS]);
    let is_whole = request.parse_with_uninit_headers(head, &mut fields) == Ok(Status::Complete(head.len()));
    let mut framing = request.headers.iter().filter(|field| {
        ["content-length", "transfer-encoding", "upgrade"]
            .iter()
            .any(|name| name.eq_ignore_ascii_case(field.name))
    });
    match (framing.next(), framing.next()) {
        _ if !is_whole || request.method == Some("CONNECT") => None,
        (None, _) => Some(Part::Body(0)),
        (Some(field), None) if field.name.eq_ignore_ascii_case("content-length") => {
            str::from_utf8(field.value).ok()?.parse().ok().map(Part::Body)
        }
        (Some(field), None) if field.name.eq_ignore_ascii_case("transfer-encoding") => {
            field.value.eq_ignore_ascii_case(b"chunked").then_some(Part::Chunk)
        }
        _ => None,
    }
}
