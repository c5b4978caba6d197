//! Escapes request targets on their way into hyper and h2, which refuse any that [`http::Uri`] cannot hold.
//!
//! The target as it came travels beside the escaped one in a field, which [`restore`] takes out again.

mod http1;
mod http2;

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use http::header::Entry;
use http::uri::PathAndQuery;
use http::{HeaderName, Request};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(super) use self::http1::{Http1, MAX_FIELDS};
pub(super) use self::http2::Http2;
use crate::server::target::{self, RawTarget};

const RAW_TARGET: &str = "larkwire-target";
/// After so many frames the connection's streams get a turn, to gather their short frames.
pub(super) const STEPS_PER_TURN: usize = 128;

/// Follows what a client sends in one protocol.
pub(super) trait Rewrite {
    /// Looks at the start of `input`, and takes from it what it replaces.
    fn step(&mut self, input: &mut BytesMut) -> Step;
}

pub(super) enum Step {
    NeedMore,
    /// The next so many bytes go on unchanged.
    Pass(u64),
    Emit(Vec<u8>),
}

impl Step {
    /// The library will refuse what comes next, or it is another protocol.
    const PASS_ALL: Self = Self::Pass(u64::MAX);
}

/// A connection whose incoming bytes go through `R`.
pub(super) struct Rewritten<T, R> {
    io: T,
    rewrite: R,
    input: BytesMut,
    emitted: Bytes,
    passing: u64,
    steps: usize,
}

/// Gives a request its [`RawTarget`]. A client may send the field itself, so it counts only if it fits the URI.
pub(super) fn restore<B>(request: &mut Request<B>) {
    let Entry::Occupied(entry) = request.headers_mut().entry(HeaderName::from_static(RAW_TARGET)) else {
        return;
    };
    let raw = entry.remove();
    let escaped = request.uri().path_and_query().map(PathAndQuery::as_str);
    if target::escape(raw.as_bytes()).is_some_and(|it| Some(&*it) == escaped) {
        request.extensions_mut().insert(RawTarget(raw.as_bytes().to_vec().into()));
    }
}

impl<T, R> Rewritten<T, R> {
    pub(super) fn new(io: T, rewrite: R) -> Self {
        Self { io, rewrite, input: BytesMut::new(), emitted: Bytes::new(), passing: 0, steps: 0 }
    }
}

impl<T: AsyncRead + Unpin, R: Rewrite + Unpin> AsyncRead for Rewritten<T, R> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            if !this.emitted.is_empty() {
                buf.put_slice(&this.emitted.split_to(this.emitted.len().min(buf.remaining())));
                return Poll::Ready(Ok(()));
            }
            if this.passing > 0 && !this.input.is_empty() {
                let length = this.passing.min(this.input.len().min(buf.remaining()) as u64);
                buf.put_slice(&this.input[..length as usize]);
                this.input.advance(length as usize);
                this.passing -= length;
                return Poll::Ready(Ok(()));
            }
            if this.steps == STEPS_PER_TURN {
                this.steps = 0;
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            match if this.input.is_empty() { Step::NeedMore } else { this.rewrite.step(&mut this.input) } {
                Step::Pass(length) => (this.passing, this.steps) = (length, this.steps + 1),
                Step::Emit(bytes) => (this.emitted, this.steps) = (bytes.into(), this.steps + 1),
                Step::NeedMore => {
                    if this.input.is_empty() {
                        // An idle connection holds no buffer.
                        (this.input, this.emitted) = Default::default();
                    }
                    let mut bytes = [MaybeUninit::uninit(); 16 * 1024];
                    let mut bytes = ReadBuf::uninit(&mut bytes);
                    ready!(Pin::new(&mut this.io).poll_read(cx, &mut bytes))?;
                    if bytes.filled().is_empty() {
                        return Poll::Ready(Ok(()));
                    }
                    this.input.extend_from_slice(bytes.filled());
                }
            }
        }
    }
}

impl<T: AsyncWrite + Unpin, R: Unpin> AsyncWrite for Rewritten<T, R> {
    crate::forward_io!(writes to io);

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests;
