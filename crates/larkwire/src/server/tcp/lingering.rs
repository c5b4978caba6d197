//! Closes a TCP connection in stages, as in RFC 9112 section 9.6.
//!
//! An HTTP/2 client sends pings and window updates for as long as it reads, and an HTTP/1.1 client may go on with
//! an upload that has been answered. Whatever meets a closed socket draws a reset, and the kernel then discards
//! the end of the last response.

use std::cell::Cell;
use std::io;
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
    crate::forward_io!(reads to stream);
}

impl AsyncWrite for Lingering {
    crate::forward_io!(writes to stream);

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
