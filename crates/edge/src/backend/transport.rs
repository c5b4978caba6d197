//! What connections of both protocols have in common.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use larkwire::{Body, BoxError};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use super::descriptors;

/// How long a backend that has answered may leave the rest of the request unread.
pub(super) const LATE_UPLOAD: Duration = Duration::from_secs(30);

pub(super) type Io = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Why a request got no response head.
pub(super) enum SendError {
    /// No connection could be opened.
    Unconnected(io::Error),
    /// The backend provably did not act on the request. The body comes back if it was never read.
    NotProcessed(Option<Body>),
    /// It may have.
    Failed(BoxError),
}

/// An HTTP/2 connection's socket, which ends only by being dropped. If it were shut down first, the backend's own
/// close could overtake the reset, and the port would be held for a minute.
///
/// A backend may answer an upload before it has read it, and would lose the rest with the connection. So after
/// one, the GOAWAY is followed by a wait for the backend to close.
pub(super) struct Lingering {
    io: Io,
    linger: Arc<AtomicBool>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Lingering {
    pub(super) fn new(io: Io, linger: Arc<AtomicBool>) -> Self {
        Self { io, linger, timer: None }
    }
}

impl AsyncRead for Lingering {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(cx, buf)
    }
}

impl AsyncWrite for Lingering {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { io, linger, timer } = self.get_mut();
        ready!(Pin::new(&mut *io).poll_flush(cx))?;
        while linger.load(Relaxed)
            && !descriptors::are_scarce()
            && timer.get_or_insert_with(|| Box::pin(sleep(LATE_UPLOAD))).as_mut().poll(cx).is_pending()
        {
            let mut discarded = [0; 512];
            let mut discarded = ReadBuf::new(&mut discarded);
            ready!(Pin::new(&mut *io).poll_read(cx, &mut discarded))?;
            if discarded.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
