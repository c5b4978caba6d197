//! How far a request body has come, so that a time limit ends only one that has stalled.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use larkwire_runtime::{Body, Error};

use crate::buffer::SMALL_BODY_BYTES;

/// A larger frame is handed on in pieces, so that a slow reader is seen to move.
const PIECE_BYTES: usize = 64 * 1024;

/// The default is that of a body that leaves all at once.
#[derive(Clone, Default)]
pub(crate) struct Progress(Option<Arc<Gauge>>);

#[derive(Default)]
struct Gauge {
    /// Since the last look.
    moved: AtomicBool,
    bytes: AtomicUsize,
    failed: AtomicBool,
    /// Whether its reader is waiting for the client or the spool.
    starved: AtomicBool,
    /// Whether the body has been dropped, as a connection does once it has sent all of it.
    ended: AtomicBool,
}

struct Gauged {
    body: Body,
    /// What is left of the latest frame.
    rest: Bytes,
    gauge: Arc<Gauge>,
}

impl Progress {
    pub(crate) fn of(body: Body) -> (Body, Self) {
        let gauge = Arc::<Gauge>::default();
        (Body::new(Gauged { body, rest: Bytes::new(), gauge: gauge.clone() }), Self(Some(gauge)))
    }

    /// How much has been taken from the body.
    pub(crate) fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.bytes.load(Relaxed))
    }

    /// Whether it is the client or the spool that owes bytes.
    pub(crate) fn is_starved(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.starved.load(Relaxed) && !it.ended.load(Relaxed))
    }

    pub(crate) fn ended_small(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.ended.load(Relaxed)) && !self.is_large()
    }

    pub(crate) fn is_large(&self) -> bool {
        self.bytes() > SMALL_BODY_BYTES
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
        unless_stalled(limit, || self.take_moved(), future).await
    }
}

/// A process that wakes from a pause finds its timers due before it has read its sockets. So no limit ends anything
/// until the edge has then been running for this long.
pub(crate) const LAST_LOOK: Duration = Duration::from_millis(50);

/// Says when nothing has moved for a limit, and at most an eighth more. A pause of the edge counts as one look.
pub(crate) struct Stall {
    limit: Duration,
    quiet_looks: u32,
    next_look: Instant,
}

impl Stall {
    const LOOKS: u32 = 8;

    pub(crate) fn new(now: Instant, limit: Duration) -> Self {
        Self { limit, quiet_looks: 0, next_look: now + limit / Self::LOOKS }
    }

    pub(crate) fn next_look(&self) -> Instant {
        self.next_look
    }

    /// Takes a look if one is due.
    pub(crate) fn is_over(&mut self, now: Instant, has_moved: impl FnOnce() -> bool) -> bool {
        if now < self.next_look {
            return false;
        }
        self.quiet_looks = if has_moved() { 0 } else { self.quiet_looks + 1 };
        self.next_look =
            now + if self.quiet_looks < Self::LOOKS { self.limit / Self::LOOKS } else { LAST_LOOK };
        self.quiet_looks > Self::LOOKS
    }
}

/// Gives up on `future` at a [`Stall`].
pub(crate) async fn unless_stalled<F: Future>(
    limit: Duration,
    has_moved: impl Fn() -> bool,
    future: F,
) -> Option<F::Output> {
    let now = || tokio::time::Instant::now().into_std();
    let mut future = pin!(future);
    // Most need no wait, and so no clock and no timer.
    if let Poll::Ready(output) = poll_fn(|cx| Poll::Ready(future.as_mut().poll(cx))).await {
        return Some(output);
    }
    let mut stall = Stall::new(now(), limit);
    loop {
        if let Ok(output) = tokio::time::timeout_at(stall.next_look().into(), &mut future).await {
            return Some(output);
        }
        if stall.is_over(now(), &has_moved) {
            return None;
        }
    }
}

impl http_body::Body for Gauged {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, rest, gauge } = self.get_mut();
        if rest.is_empty() {
            let frame = Pin::new(body).poll_frame(cx);
            gauge.starved.store(frame.is_pending(), Relaxed);
            match ready!(frame) {
                Some(Ok(frame)) if frame.is_data() => *rest = frame.into_data().unwrap_or_default(),
                end => {
                    gauge.moved.store(true, Relaxed);
                    gauge.failed.fetch_or(matches!(end, Some(Err(_))), Relaxed);
                    return Poll::Ready(end);
                }
            }
        }
        let piece = rest.split_to(rest.len().min(PIECE_BYTES));
        gauge.moved.store(true, Relaxed);
        gauge.bytes.fetch_add(piece.len(), Relaxed);
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::default, |exact| SizeHint::with_exact(exact + self.rest.len() as u64))
    }
}

impl Drop for Gauged {
    fn drop(&mut self) {
        self.gauge.ended.store(true, Relaxed);
    }
}
