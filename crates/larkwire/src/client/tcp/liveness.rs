//! Notices silence and stalled bodies on TCP, where the kernel keeps acknowledgements to itself.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::errors::from_hyper;
use crate::deadline::Deadline;
use crate::{Body, Error, ErrorKind, Outcome};

/// How long HTTP/2 may be quiet, with requests open, before it is pinged.
pub(super) const PING_AFTER: Duration = Duration::from_secs(1);

/// When a connection last showed life, and whether anything is waiting on it.
#[derive(Default)]
pub(super) struct Liveness(Mutex<State>);

#[derive(Default)]
struct State {
    open_requests: usize,
    /// The later of the last sign of life and the end of the last idle spell.
    quiet_since: Option<Instant>,
}

impl Liveness {
    pub(super) fn open_request(self: &Arc<Self>) -> OpenRequest {
        let mut state = self.0.lock();
        if state.open_requests == 0 {
            state.quiet_since = Some(Instant::now());
        }
        state.open_requests += 1;
        OpenRequest(self.clone())
    }

    pub(super) fn open_requests(&self) -> usize {
        self.0.lock().open_requests
    }

    /// How long the ping that follows [`PING_AFTER`] of quiet has gone unanswered.
    pub(super) fn silent_for(&self) -> Duration {
        let state = self.0.lock();
        let quiet_since = state.quiet_since.filter(|_| state.open_requests > 0);
        quiet_since.map_or(Duration::ZERO, |since| since.elapsed().saturating_sub(PING_AFTER))
    }
}

/// Counts as an open request until it is dropped.
pub(super) struct OpenRequest(Arc<Liveness>);

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.0.0.lock().open_requests -= 1;
    }
}

/// A TCP stream that reports each sign of life.
pub(super) struct WatchedStream {
    stream: TcpStream,
    liveness: Arc<Liveness>,
    was_full: bool,
}

impl WatchedStream {
    pub(super) fn new(stream: TcpStream, liveness: Arc<Liveness>) -> Self {
        Self { stream, liveness, was_full: false }
    }

    fn on_life(&self) {
        self.liveness.0.lock().quiet_since = Some(Instant::now());
    }
}

impl AsyncRead for WatchedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        self.on_life();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WatchedStream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, buf);
        // Room in a buffer that was full was made by acknowledgements. A slow upload may bring no other news.
        if std::mem::replace(&mut self.was_full, written.is_pending()) && written.is_ready() {
            self.on_life();
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// A response body that fails if it is waited for too long.
pub(super) struct WatchedBody {
    body: Incoming,
    stall_limit: Duration,
    stalled: Option<Pin<Box<Deadline>>>,
    _open: OpenRequest,
}

impl WatchedBody {
    pub(super) fn wrap(body: Incoming, stall_limit: Duration, open: OpenRequest) -> Body {
        Body::new(Self { body, stall_limit, stalled: None, _open: open })
    }
}

impl http_body::Body for WatchedBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        if let Poll::Ready(next) = Pin::new(&mut self.body).poll_frame(cx) {
            self.stalled = None;
            let failure = |error| from_hyper(error).with_outcome(Outcome::OutcomeUnknown);
            return Poll::Ready(next.map(|frame| frame.map_err(failure)));
        }
        let limit = self.stall_limit;
        ready!(self.stalled.get_or_insert_with(|| Box::pin(Deadline::after(limit))).as_mut().poll(cx));
        let cause = format!("the response's body made no progress for {limit:?}");
        Poll::Ready(Some(Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
