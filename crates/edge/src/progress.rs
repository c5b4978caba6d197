//! How far a streamed request body has come, so that a time limit ends only one that has stalled.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use larkwire::{Body, Error};

use crate::buffer::SMALL_BODY_BYTES;

/// The default is that of a body in memory, which never moves.
#[derive(Clone, Default)]
pub(crate) struct Progress(Option<Arc<Gauge>>);

#[derive(Default)]
struct Gauge {
    /// Since the last look.
    moved: AtomicBool,
    bytes: AtomicUsize,
    failed: AtomicBool,
    /// Whether the body has been dropped, as a connection does once it has sent all of it.
    ended: AtomicBool,
}

struct Gauged(Body, Arc<Gauge>);

impl Progress {
    pub(crate) fn watch(body: Body) -> (Body, Self) {
        if body.as_bytes().is_some() {
            return (body, Self(None));
        }
        let gauge = Arc::<Gauge>::default();
        (Body::new(Gauged(body, gauge.clone())), Self(Some(gauge)))
    }

    /// Whether the body comes from a client as it is read.
    pub(crate) fn is_streamed(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn ended_small(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.ended.load(Relaxed)) && !self.is_large()
    }

    /// A body in memory counts as large.
    pub(crate) fn is_large(&self) -> bool {
        self.0.as_ref().is_none_or(|it| it.bytes.load(Relaxed) > SMALL_BODY_BYTES)
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.failed.load(Relaxed))
    }

    /// Whether the body has moved since the last call.
    pub(crate) fn take_moved(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.moved.swap(false, Relaxed))
    }

    /// Gives up on `future` once the body has not moved for `limit`, and at most an eighth more.
    pub(crate) async fn timeout<F: Future>(&self, limit: Duration, future: F) -> Option<F::Output> {
        const LOOKS: u32 = 8;
        let (mut future, mut quiet) = (pin!(future), 0);
        while quiet < LOOKS {
            if let Ok(output) = tokio::time::timeout(limit / LOOKS, &mut future).await {
                return Some(output);
            }
            quiet = if self.take_moved() { 0 } else { quiet + 1 };
        }
        None
    }
}

impl http_body::Body for Gauged {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let frame = ready!(Pin::new(&mut self.0).poll_frame(cx));
        self.1.moved.store(true, Relaxed);
        match &frame {
            Some(Ok(frame)) => _ = self.1.bytes.fetch_add(frame.data_ref().map_or(0, Bytes::len), Relaxed),
            Some(Err(_)) => self.1.failed.store(true, Relaxed),
            None => {}
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for Gauged {
    fn drop(&mut self) {
        self.1.ended.store(true, Relaxed);
    }
}
