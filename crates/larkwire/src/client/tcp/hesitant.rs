//! Keeps a dial that was made in a stall from finishing its handshake just as the stall ends.
//!
//! A proxy may have accepted the connection at once. Then the server's hello comes together with the answer on the
//! silent link, and the client would finish a handshake that it no longer needs.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::net::Stream;

/// A first answer that takes this long has been held up, as the silent link's was.
const HELD_UP: Duration = Duration::from_millis(600);
/// Time for that link to be heard, and for this dial to be dropped.
const PAUSE: Duration = Duration::from_millis(200);

pub(super) struct Hesitant {
    stream: Box<dyn Stream>,
    /// Until the server's first bytes have come.
    connected_at: Option<Instant>,
    /// Nothing is written before it ends.
    pause: Option<Pin<Box<Sleep>>>,
}

impl Hesitant {
    pub(super) fn wrap(stream: Box<dyn Stream>) -> Box<dyn Stream> {
        Box::new(Self { stream, connected_at: Some(Instant::now()), pause: None })
    }
}

impl AsyncRead for Hesitant {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        if self.connected_at.take().is_some_and(|at| at.elapsed() >= HELD_UP) {
            self.pause = Some(Box::pin(sleep(PAUSE)));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Hesitant {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(cx));
            self.pause = None;
        }
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
