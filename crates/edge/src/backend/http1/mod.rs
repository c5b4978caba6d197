//! An HTTP/1.1 connection to a backend, driven by the request that uses it.
//!
//! It has no task and no buffer. A response stays in the kernel until it is asked for, and dropping the
//! request closes the socket at once.

mod request;
mod response;

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::{Method, Response, StatusCode};
use http_body::Frame;
use larkwire::server::Allowance;
use larkwire::{Body, BoxError};
use tokio::io::{AsyncRead, ReadBuf};

use self::request::{WriteError, Writer};
pub(super) use self::response::MAX_HEAD_BYTES;
use self::response::Reader;
use super::transport::{Io, SendError};
use crate::head::Head;
use crate::headers;

/// A read is as large as the phone has room for, within these limits. The least finds the end of a body, and
/// leaves something to wait with until there is room.
const LEAST_READ_BYTES: usize = 512;
const MOST_READ_BYTES: usize = 16 * 1024;
/// Where the phone's room is not known.
const BLIND_READ_BYTES: usize = 8 * 1024;

pub(super) struct Http1 {
    io: Io,
    reader: Reader,
    /// The rest of a request that did not go out at once. Its response may begin before it ends.
    writer: Option<Box<Writer>>,
    /// Whether it must carry no further request.
    last: bool,
}

impl Http1 {
    pub(super) fn new(io: Io) -> Self {
        Self { io, reader: Reader::default(), writer: None, last: false }
    }

    /// Sends a request and waits for the final head. From the first attempt to write, the request may have run.
    pub(super) async fn send(&mut self, head: &Head, body: Body) -> Result<Response<()>, SendError> {
        let mut unsent = Some(body);
        poll_fn(|cx| {
            if let Some(body) = unsent.take() {
                if !self.is_quiet(cx) {
                    return Poll::Ready(Err(SendError::NotProcessed(Some(body))));
                }
                self.reader.expect(head.method == Method::HEAD);
                let mut writer = Writer::new(head, body);
                if self.write(cx, &mut writer).map_err(SendError::Failed)?.is_pending() {
                    self.writer = Some(Box::new(writer));
                }
            }
            self.poll_head(cx, head).map_err(SendError::Failed)
        })
        .await
    }

    /// The next part of the response's body.
    pub(super) fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
        allowance: Option<&Allowance>,
    ) -> Poll<Result<Option<Frame<Bytes>>, BoxError>> {
        self.write_on(cx)?;
        loop {
            let frame = self.reader.frame()?;
            if frame.is_some() || self.remaining() == Some(0) {
                return Poll::Ready(Ok(frame));
            }
            ready!(self.poll_read(cx, allowance))?;
        }
    }

    /// How much of the response's body is still to come, if that is known.
    pub(super) fn remaining(&self) -> Option<u64> {
        self.reader.remaining()
    }

    pub(super) fn is_tls(&self) -> bool {
        matches!(self.io, Io::Right(_))
    }

    /// Makes the next request the last. `connection: close` would do that too, but would let the backend end
    /// its body with a close, as a crash does.
    pub(super) fn use_once(&mut self) {
        self.last = true;
    }

    /// Whether the last request and its response have both ended cleanly.
    pub(super) fn is_reusable(&self) -> bool {
        !self.last && self.writer.is_none() && self.reader.is_reusable()
    }

    /// Whether the backend has neither closed this idle connection nor sent anything on it. If it has not,
    /// the runtime knows that without a system call.
    pub(super) fn is_quiet(&mut self, cx: &mut Context<'_>) -> bool {
        Pin::new(&mut self.io).poll_read(cx, &mut ReadBuf::new(&mut [0])).is_pending()
    }

    fn poll_head(&mut self, cx: &mut Context<'_>, request: &Head) -> Poll<Result<Response<()>, BoxError>> {
        self.write_on(cx)?;
        loop {
            ready!(self.poll_read(cx, request.allowance.as_ref()))?;
            while let Some(mut response) = self.reader.head()? {
                if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                    return Poll::Ready(Err("the backend switched protocols unasked".into()));
                }
                if !response.status().is_informational() {
                    return Poll::Ready(Ok(response));
                }
                if let Some(interim) = &request.interim {
                    headers::clean_response(&mut response);
                    interim.send(response);
                }
            }
        }
    }

    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        allowance: Option<&Allowance>,
    ) -> Poll<Result<(), BoxError>> {
        if let Io::Left(tcp) = &self.io {
            ready!(tcp.poll_read_ready(cx))?;
        }
        let room = allowance.map_or(BLIND_READ_BYTES, Allowance::sendable);
        let mut bytes = [MaybeUninit::uninit(); MOST_READ_BYTES];
        let mut bytes = ReadBuf::uninit(&mut bytes[..room.clamp(LEAST_READ_BYTES, MOST_READ_BYTES)]);
        ready!(Pin::new(&mut self.io).poll_read(cx, &mut bytes))?;
        Poll::Ready(self.reader.receive(bytes.filled()))
    }

    fn write_on(&mut self, cx: &mut Context<'_>) -> Result<(), BoxError> {
        if let Some(mut writer) = self.writer.take()
            && self.write(cx, &mut writer)?.is_pending()
        {
            self.writer = Some(writer);
        }
        Ok(())
    }

    /// Ready once there is no more to write.
    fn write(&mut self, cx: &mut Context<'_>, writer: &mut Writer) -> Poll<Result<(), BoxError>> {
        let written = ready!(writer.poll(cx, Pin::new(&mut self.io)));
        self.last |= written.is_err();
        Poll::Ready(match written {
            // Reading finds the response of a backend that stopped listening, or the reason.
            Ok(()) | Err(WriteError::Socket) => Ok(()),
            Err(WriteError::Body(error)) => Err(error),
        })
    }
}
