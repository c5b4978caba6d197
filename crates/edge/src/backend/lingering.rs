//! How an HTTP/2 connection to a backend closes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::descriptors;
use super::transport::Io;

/// Until when the backend may still be reading a body. A drain waits for the token.
pub(super) type Linger = Arc<Mutex<Option<(Instant, TaskTrackerToken)>>>;

/// An HTTP/2 connection's socket, which ends only by being dropped. If it were shut down first, the backend's own
/// close could overtake the reset, and the port would be held for a minute.
///
/// A backend may answer an upload before it has read it, and would lose the rest with the connection. So after
/// one, the GOAWAY is followed by a wait for the backend to close.
pub(super) struct Lingering {
    io: Io,
    linger: Linger,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Lingering {
    pub(super) fn new(io: Io, linger: Linger) -> Self {
        Self { io, linger, timer: None }
    }
}

impl AsyncRead for Lingering {
    larkwire_server::forward_io!(reads to io);
}

impl AsyncWrite for Lingering {
    larkwire_server::forward_io!(writes to io);

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { io, linger, timer, .. } = self.get_mut();
        ready!(Pin::new(&mut *io).poll_flush(cx))?;
        let until = linger.lock().as_ref().map(|(until, _)| *until);
        while let Some(until) = until
            && !descriptors::are_scarce()
            && timer.get_or_insert_with(|| Box::pin(sleep_until(until))).as_mut().poll(cx).is_pending()
        {
            let mut discarded = [0; 512];
            let mut discarded = ReadBuf::new(&mut discarded);
            ready!(Pin::new(&mut *io).poll_read(cx, &mut discarded))?;
            if discarded.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
