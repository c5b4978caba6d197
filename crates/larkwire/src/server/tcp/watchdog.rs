//! Notices an HTTP/1.1 client that takes no more of a body. hyper then just stops asking for it.

use std::cell::Cell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use http_body::{Body, Frame, SizeHint};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pin_project_lite::pin_project! {
    pub(super) struct Watchdog<B> {
        #[pin]
        body: B,
        // Set while it is hyper's turn to ask, and clear while the body itself is being waited for.
        unasked_since: Rc<Cell<Option<Instant>>>,
        _task: AbortOnDropHandle<()>,
    }
}

impl<B> Watchdog<B> {
    /// Cancels `stalled` once nothing has been asked of `body` for `limit`.
    pub(super) fn new(body: B, limit: Duration, stalled: CancellationToken) -> Self {
        let unasked_since = Rc::new(Cell::new(Some(Instant::now())));
        let since = unasked_since.clone();
        let task = tokio::task::spawn_local(async move {
            while let Some(left) =
                limit.checked_sub(since.get().map_or(Duration::ZERO, |since| since.elapsed()))
            {
                sleep(left).await;
            }
            stalled.cancel();
        });
        Self { body, unasked_since, _task: AbortOnDropHandle::new(task) }
    }
}

impl<B: Body> Body for Watchdog<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let this = self.project();
        let frame = this.body.poll_frame(cx);
        this.unasked_since.set(frame.is_ready().then(Instant::now));
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
