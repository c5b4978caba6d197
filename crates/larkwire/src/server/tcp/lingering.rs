//! Closes a TCP connection in stages, as in RFC 9112 section 9.6.
//!
//! An HTTP/2 client sends pings and window updates for as long as it reads, and an HTTP/1.1 client may go on with
//! an upload that has been answered. Whatever meets a closed socket draws a reset, and the kernel then discards
//! the end of the last response.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// A stream whose shutdown can last until the client has closed its half too.
pub(super) struct Lingering {
    stream: TcpStream,
    /// The longest wait for that.
    limit: Rc<Cell<Option<Duration>>>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Lingering {
    pub(super) fn new(stream: TcpStream, limit: Duration) -> Self {
        Self { stream, limit: Rc::new(Cell::new(Some(limit))), timer: None }
    }

    pub(super) fn limit(&self) -> Rc<Cell<Option<Duration>>> {
        self.limit.clone()
    }
}

impl AsyncRead for Lingering {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl AsyncWrite for Lingering {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, limit, timer } = self.get_mut();
        if timer.is_none() {
            ready!(Pin::new(&mut *stream).poll_shutdown(cx))?;
            *timer = limit.get().map(|limit| Box::pin(sleep(limit)));
        }
        let mut discarded = [0; 1024];
        while timer.as_mut().is_some_and(|timer| timer.as_mut().poll(cx).is_pending()) {
            let mut discarded = ReadBuf::new(&mut discarded);
            if ready!(Pin::new(&mut *stream).poll_read(cx, &mut discarded)).is_err()
                || discarded.filled().is_empty()
            {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
