//! How far a request body has come, so that a time limit ends only one that has stalled.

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

/// A larger frame is handed on in pieces, so that a slow reader is seen to move.
const PIECE_BYTES: usize = 16 * 1024;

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

/// Gives up on `future` once `has_moved` has said no for `limit`, and at most an eighth more. A pause of the edge
/// counts as one look.
pub(crate) async fn unless_stalled<F: Future>(
    limit: Duration,
    has_moved: impl Fn() -> bool,
    future: F,
) -> Option<F::Output> {
    const LOOKS: u32 = 8;
    let (mut future, mut quiet) = (pin!(future), 0);
    while quiet <= LOOKS {
        let wait = if quiet < LOOKS { limit / LOOKS } else { LAST_LOOK };
        if let Ok(output) = tokio::time::timeout(wait, &mut future).await {
            return Some(output);
        }
        quiet = if has_moved() { 0 } else { quiet + 1 };
    }
    None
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
