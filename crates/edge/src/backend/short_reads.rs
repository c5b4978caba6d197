//! Keeps hyper's HTTP/1.1 read buffer at its first size.
//!
//! hyper doubles that buffer whenever a read fills it, and a response that waits for a slow phone holds the
//! buffer and a chunk as large. Its own settings cannot stop that without also limiting the response's head.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};

/// Just under the 8 KiB that the buffer starts with.
const READ_BYTES: u64 = 8 * 1024 - 1;

/// A stream whose reads never fill that buffer.
pub(super) struct ShortReads<T>(Take<T>);

impl<T: AsyncRead + Unpin> ShortReads<T> {
    pub(super) fn new(stream: T) -> Self {
        Self(stream.take(READ_BYTES))
    }

    fn stream(self: Pin<&mut Self>) -> Pin<&mut T> {
        Pin::new(self.get_mut().0.get_mut())
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for ShortReads<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.set_limit(READ_BYTES);
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for ShortReads<T> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.stream().poll_write(cx, data)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write_vectored(cx, data)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.get_ref().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(cx)
    }
}
