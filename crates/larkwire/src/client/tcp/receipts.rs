//! Tells an [`UploadProgress`] how far a body has got over TCP, where the kernel keeps acknowledgements to itself.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use tokio::sync::watch;

use crate::{Body, Error, UploadProgress};

/// Waits until the server has read all that was written before, and gives `false` if it never will.
pub(super) trait RoundTrip: Send + Sync + 'static {
    fn round_trip(&self) -> impl Future<Output = bool> + Send;
}

/// The same body. What `server` is seen to have read counts as acknowledged. With none to ask, what was written does.
pub(super) fn follow(body: Body, progress: UploadProgress, server: Option<impl RoundTrip>) -> Body {
    let unconfirmed = server.map(|server| {
        let (unconfirmed, written) = watch::channel(0);
        tokio::spawn(confirm(written, server, progress.clone()));
        unconfirmed
    });
    Body::new(Counted { body, taken: 0, progress, unconfirmed })
}

async fn confirm(mut written: watch::Receiver<u64>, server: impl RoundTrip, progress: UploadProgress) {
    while written.changed().await.is_ok() {
        let mark = *written.borrow_and_update();
        // A ping can overtake the last of a body in h2's buffer, but not twice.
        if !(server.round_trip().await && server.round_trip().await) {
            return;
        }
        progress.advance(mark, mark);
    }
}

struct Counted {
    body: Body,
    taken: u64,
    progress: UploadProgress,
    unconfirmed: Option<watch::Sender<u64>>,
}

impl Counted {
    fn on_written(&self) {
        let Self { taken, progress, unconfirmed, .. } = self;
        match unconfirmed {
            Some(unconfirmed) => {
                progress.advance(*taken, 0);
                unconfirmed.send_if_modified(|written| std::mem::replace(written, *taken) != *taken);
            }
            None => progress.advance(*taken, *taken),
        }
    }
}

impl http_body::Body for Counted {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        // The connection asks for a piece once it has written the one before, and for none after the last.
        self.on_written();
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        self.taken += frame.as_ref().and_then(Frame::data_ref).map_or(0, |data| data.len() as u64);
        if self.body.is_end_stream() {
            self.on_written();
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
