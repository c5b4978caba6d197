//! The time limits of a request over TCP, which count only stalls, as they do over HTTP/3.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::deadline::{Deadline, after};
use crate::delivery::Moved;
use crate::{Body, Error, ErrorKind, Outcome};

/// An upload is handed over in pieces of at most this, so that taking one shows progress even on a slow link.
pub(super) const PIECE_BYTES: usize = 4096;

/// When a request began, or its upload last advanced.
#[derive(Clone)]
pub(super) struct Progress(Moved);

impl Progress {
    pub(super) fn start() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub(super) fn moved(&self) -> Moved {
        self.0.clone()
    }

    pub(super) fn advance(&self) {
        *self.0.lock() = Instant::now();
    }

    /// The same bytes, each piece of which counts as progress when it is taken.
    pub(super) fn watch(&self, body: Body) -> Body {
        Body::new(Pieces { body, rest: Bytes::new(), progress: self.clone() })
    }

    /// Gives `None` once `work` has gone for `limit` with no progress.
    pub(super) async fn bound<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let since = *self.0.lock();
            let done = Deadline::at(after(since, limit)).bound(&mut work).await;
            if done.is_some() || *self.0.lock() == since {
                return done;
            }
        }
    }
}

struct Pieces {
    body: Body,
    rest: Bytes,
    progress: Progress,
}

impl http_body::Body for Pieces {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        if self.rest.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(cx)?).map(Frame::into_data) {
                Some(Ok(data)) => self.rest = data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        self.progress.advance();
        let length = self.rest.len().min(PIECE_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map(|length| SizeHint::with_exact(length + self.rest.len() as u64)).unwrap_or_default()
    }
}

/// A response body that fails if it is waited for too long, while the upload does not advance either.
pub(super) struct WatchedBody {
    body: Body,
    upload: Progress,
    stall_limit: Duration,
    stalled: Option<Pin<Box<Deadline>>>,
    is_lifted: Option<Arc<AtomicBool>>,
}

impl WatchedBody {
    pub(super) fn wrap(
        body: Body,
        upload: Progress,
        stall_limit: Duration,
        is_lifted: Option<Arc<AtomicBool>>,
    ) -> Body {
        Body::new(Self { body, upload, stall_limit, stalled: None, is_lifted })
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
            return Poll::Ready(next);
        }
        if self.is_lifted.as_ref().is_some_and(|it| it.load(Relaxed)) {
            return Poll::Pending;
        }
        let limit = self.stall_limit;
        loop {
            ready!(self.stalled.get_or_insert_with(|| Box::pin(Deadline::after(limit))).as_mut().poll(cx));
            let due = after(*self.upload.0.lock(), limit);
            if due <= Instant::now() {
                break;
            }
            self.stalled = Some(Box::pin(Deadline::at(due)));
        }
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
