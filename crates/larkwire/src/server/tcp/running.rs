//! A response body on its way out over TCP.

use std::cell::Cell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use http_body::{Body, Frame, SizeHint};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::server::memory::Hold;

pin_project_lite::pin_project! {
    /// A response body, whose request counts as running until it is dropped.
    pub(super) struct Running<B> {
        #[pin]
        pub(super) body: B,
        pub(super) watchdog: Watchdog,
        pub(super) held: (Hold, watch::Receiver<()>),
    }
}

/// Notices a client that takes no more of a body. hyper then just stops asking for it.
pub(super) struct Watchdog {
    /// Set while it is hyper's turn to ask, and clear while the body itself is being waited for.
    unasked_since: Rc<Cell<Option<Instant>>>,
    _task: AbortOnDropHandle<()>,
}

impl Watchdog {
    pub(super) fn start(limit: Duration, stalled: CancellationToken) -> Self {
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
        Self { unasked_since, _task: AbortOnDropHandle::new(task) }
    }
}

impl<B: Body> Body for Running<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let this = self.project();
        let frame = this.body.poll_frame(cx);
        this.watchdog.unasked_since.set(frame.is_ready().then(Instant::now));
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
