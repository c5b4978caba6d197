//! The timer for a call that a future drives. A worker's own records share the worker's.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::time::sleep_until;

/// The deadline of a wait that has a timer of its own.
pub(super) const NO_HURRY: Duration = Duration::from_secs(60);

pub(super) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// Polls `step` whenever it is woken, and when the time comes that it has named.
pub(crate) async fn drive<T>(mut step: impl FnMut(&mut Context<'_>, Instant, &mut Instant) -> Poll<T>) -> T {
    let mut timer = pin!(sleep_until(now().into()));
    poll_fn(|cx| {
        loop {
            let now = now();
            let mut due = now;
            if let Poll::Ready(output) = step(cx, now, &mut due) {
                return Poll::Ready(output);
            }
            debug_assert!(due > now);
            if timer.deadline() != due.into() {
                timer.as_mut().reset(due.into());
            }
            ready!(timer.as_mut().poll(cx));
        }
    })
    .await
}
