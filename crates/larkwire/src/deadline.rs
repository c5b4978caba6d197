//! Time limits that let what has already arrived be read first.
//!
//! A mobile system suspends its apps. On waking, every timer that has passed fires before any socket is read, although the
//! answer may have lain there all along. So a limit that is found to have passed is put off by as long as it was
//! missed, up to [`GRACE`].

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// Time enough for the peer to send again what the socket's buffer could not hold.
const GRACE: Duration = Duration::from_secs(2);
/// A timer that is this late tells of a suspended process, and not of a busy one.
pub(crate) const SUSPENSION: Duration = Duration::from_secs(1);

pin_project_lite::pin_project! {
    /// Ready once a time limit has passed, and the process has had its chance to read.
    pub struct Deadline {
        #[pin]
        sleep: Sleep,
        is_put_off: bool,
    }
}

impl Deadline {
    pub(crate) fn at(time: Instant) -> Self {
        Self { sleep: sleep_until(time.max(Instant::now())), is_put_off: false }
    }

    /// One that may have passed already, while the process was suspended.
    pub(crate) fn kept(time: Instant) -> Self {
        Self { sleep: sleep_until(time), is_put_off: false }
    }

    /// One that passes `limit` from now.
    pub fn after(limit: Duration) -> Self {
        Self::at(after(Instant::now(), limit))
    }

    /// Gives `None` if `work` is not done in time.
    pub async fn bound<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = self => None,
        }
    }
}

impl Future for Deadline {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let mut this = self.project();
        loop {
            ready!(this.sleep.as_mut().poll(cx));
            let late = this.sleep.deadline().elapsed();
            if late.is_zero() || (*this.is_put_off && late < SUSPENSION) {
                return Poll::Ready(());
            }
            *this.is_put_off = true;
            this.sleep.as_mut().reset(Instant::now() + late.min(GRACE));
        }
    }
}

/// The time `wait` after `time`, where a wait too long to add is as good as for ever.
pub(crate) fn after(time: Instant, wait: Duration) -> Instant {
    time + wait.min(Duration::from_secs(u32::MAX.into()))
}
