//! Writes a request in HTTP/1.1. The framing is always the edge's own, and the body is held to it.

use std::cell::Cell;
use std::io::Write;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, COOKIE, TE, TRAILER};
use http::uri::Authority;
use http::{HeaderMap, HeaderName};
use http_body::{Body as _, Frame};
use larkwire_runtime::{Body, BoxError};
use tokio::io::AsyncWrite;

use crate::backend::expect::Expect;
use crate::buffer::SMALL_BODY_BYTES;
use crate::head::Head;

/// A backend acts on these before it reads a body, so they may not follow one (RFC 9110 section 6.5.1).
const NO_TRAILERS: [HeaderName; 6] = [AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, COOKIE, TE, TRAILER];

/// How much is gathered for one write, and so held while the backend does not read.
const STEP_BYTES: usize = 16 * 1024;
/// With this much gathered no further piece is taken from the body, so short pieces make a short buffer.
const ENOUGH_BYTES: usize = 6 * 1024;
const CHUNK_FRAMING_BYTES: usize = 8;

thread_local! {
    /// Most requests are written at once, so one empty buffer serves them all and stays in the cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// What is left to write of a request.
pub(super) struct Writer {
    /// Framed, and ready for the socket.
    out: Vec<u8>,
    /// Taken from the body, and not yet framed.
    data: Bytes,
    /// `None` once the end of the request is in `out`.
    body: Option<Body>,
    framing: Framing,
    /// Whether the body waits for `100 Continue`.
    is_held: bool,
}

pub(super) enum WriteError {
    /// The backend takes no more. It may have answered already.
    Socket,
    /// The request can never be completed.
    Body(BoxError),
}

enum Framing {
    /// So many bytes are still owed.
    Length(u64),
    Chunked,
}

impl Framing {
    fn count(&mut self, bytes: usize) -> Result<(), BoxError> {
        if let Self::Length(owed) = self {
            // The backend would read the excess as another request.
            *owed = owed.checked_sub(bytes as u64).ok_or("the body is longer than declared")?;
        }
        Ok(())
    }
}

impl Writer {
    pub(super) fn new(head: &Head, host: Option<&Authority>, body: Body, expect: Expect) -> Self {
        let target = head.backend_target();
        let host = host.or(head.uri.authority()).map_or("", Authority::as_str);
        let whole = body.as_bytes().map(Bytes::len);
        let lines: usize = head.fields().map(|(name, value)| name.len() + value.len() + 4).sum();
        let room = target.len() + host.len() + lines + whole.unwrap_or(0).min(SMALL_BODY_BYTES);
        let mut out = SPARE.take();
        out.reserve_exact(room + 96);
        // RFC 9112 section 3.2.1
        let space: &[u8] = if target.starts_with(b"/") { b" " } else { b" /" };
        let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
        put(&[head.method.as_str().as_bytes(), space, target, b" HTTP/1.1\r\n"]);
        for (name, value) in head.fields() {
            put(&[name, b": ", value, b"\r\n"]);
        }
        put(&[b"host: ", host.as_bytes(), b"\r\n"]);
        if head.takes_trailers {
            // RFC 9110 section 10.1.4
            put(&[b"connection: te\r\n"]);
        }
        if head.upgrade.is_some() {
            put(&[b"connection: upgrade\r\nupgrade: websocket\r\n"]);
        }
        if expect != Expect::No {
            put(&[b"expect: 100-continue\r\n"]);
        }
        let length = body.size_hint().exact().or(head.length);
        match head.length_to_state(&body) {
            None if length.is_some() => put(&[b"\r\n"]),
            Some(length) => {
                put(&[b"content-length: ", itoa::Buffer::new().format(length).as_bytes(), b"\r\n\r\n"])
            }
            None => put(&[b"transfer-encoding: chunked\r\n\r\n"]),
        }
        let framing = length.map_or(Framing::Chunked, Framing::Length);
        let body = (whole != Some(0)).then_some(body);
        // With no bytes to follow, the head is the whole request.
        let is_held = matches!(expect, Expect::Hold(_)) && length != Some(0);
        Self { out, data: Bytes::new(), body, framing, is_held }
    }

    pub(super) fn is_held(&self) -> bool {
        self.is_held
    }

    pub(super) fn release_body(&mut self) {
        self.is_held = false;
    }

    /// Gives back a body that has been held all along.
    pub(super) fn into_body(self) -> Option<Body> {
        self.body.filter(|_| self.is_held)
    }

    /// Ready once the whole request has been written.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context<'_>,
        mut socket: Pin<&mut impl AsyncWrite>,
    ) -> Poll<Result<(), WriteError>> {
        loop {
            self.gather(cx).map_err(WriteError::Body)?;
            if self.out.is_empty() && self.has_plain_data() {
                let Ok(written @ 1..) = ready!(socket.as_mut().poll_write(cx, &self.data)) else {
                    return Poll::Ready(Err(WriteError::Socket));
                };
                self.data.advance(written);
                self.framing.count(written).map_err(WriteError::Body)?;
                continue;
            }
            if self.out.is_empty() {
                SPARE.set(
                    Some(std::mem::take(&mut self.out))
                        .filter(|it| it.capacity() <= SMALL_BODY_BYTES)
                        .unwrap_or_default(),
                );
                ready!(socket.poll_flush(cx)).map_err(|_| WriteError::Socket)?;
                return if self.body.is_none() { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
            match ready!(socket.as_mut().poll_write(cx, &self.out)) {
                Ok(written @ 1..) => {
                    self.out.drain(..written);
                }
                _ => return Poll::Ready(Err(WriteError::Socket)),
            }
        }
    }

    /// Whether the data in hand needs no framing, and is long enough to be written from where it lies.
    fn has_plain_data(&self) -> bool {
        let length = self.data.len();
        length > STEP_BYTES && matches!(self.framing, Framing::Length(owed) if owed >= length as u64)
    }

    /// Frames what the body has ready, until there is enough for one write.
    fn gather(&mut self, cx: &mut Context<'_>) -> Result<(), BoxError> {
        while self.body.is_some()
            && !self.is_held
            && let room @ 1.. = STEP_BYTES.saturating_sub(self.out.len())
        {
            if self.has_plain_data() {
                break;
            }
            if !self.data.is_empty() {
                let piece = self.data.split_to(self.data.len().min(room));
                self.put_data(&piece)?;
                continue;
            }
            if self.out.len() >= ENOUGH_BYTES && !matches!(self.framing, Framing::Length(0)) {
                break;
            }
            let Some(body) = &mut self.body else { break };
            let frame = match Pin::new(body).poll_frame(cx) {
                Poll::Ready(frame) => frame,
                // The backend has all of the request, whenever the client's stream ends.
                Poll::Pending if matches!(self.framing, Framing::Length(0)) => None,
                Poll::Pending => break,
            };
            match frame.transpose()?.map(Frame::into_data) {
                Some(Ok(data)) => self.data = data,
                Some(Err(frame)) => self.put_end(frame.into_trailers().unwrap_or_default())?,
                None => self.put_end(HeaderMap::new())?,
            }
        }
        Ok(())
    }

    fn put_data(&mut self, data: &[u8]) -> Result<(), BoxError> {
        // Doubling would pass what the request is charged for.
        self.out.reserve_exact(data.len() + CHUNK_FRAMING_BYTES);
        self.framing.count(data.len())?;
        match self.framing {
            Framing::Length(_) => self.out.extend_from_slice(data),
            Framing::Chunked => {
                write!(self.out, "{:x}\r\n", data.len())?;
                self.out.extend_from_slice(data);
                self.out.extend_from_slice(b"\r\n");
            }
        }
        Ok(())
    }

    fn put_end(&mut self, trailers: HeaderMap) -> Result<(), BoxError> {
        match &self.framing {
            Framing::Length(0) => {}
            Framing::Length(_) => return Err("the body is shorter than declared".into()),
            Framing::Chunked => {
                self.out.extend_from_slice(b"0\r\n");
                for (name, value) in &trailers {
                    if !NO_TRAILERS.contains(name) {
                        self.out.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
                    }
                }
                self.out.extend_from_slice(b"\r\n");
            }
        }
        self.body = None;
        Ok(())
    }
}
