//! A success for a write. Its client may have asked to be told when the upload is over, and may then drop the response.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body as HttpBody, Frame, SizeHint};
use http_body_util::BodyExt;
use larkwire::BoxError;
use larkwire::upload_mark::piece;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::TaskTracker;

/// The most of a dropped response that is read and thrown away.
const MAX_DISCARDED_BYTES: usize = 8 << 20;

/// A response's body that knows of its request's upload.
pub(super) trait Relaying: HttpBody<Data = Bytes, Error = BoxError> + Send + Unpin + 'static {
    /// The body's next bytes while the upload goes on, and `None` once that is over.
    fn poll_during_upload(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, BoxError>>;

    /// When the response had begun and the upload was over, if it is.
    fn uploaded(&self) -> Option<Instant>;
}

/// The backend may have yet to read what it has been sent, and resetting its connection would lose that.
pub(super) struct ReadOn {
    pub(super) tasks: TaskTracker,
    /// How long it has for that, from the end of the upload or from a drop that comes before it.
    pub(super) patience: Duration,
}

pub(super) struct ToldUpload<R: Relaying> {
    /// `None` only while this is dropped.
    relay: Option<R>,
    owes_mark: bool,
    reads_on: Option<ReadOn>,
}

impl<R: Relaying> ToldUpload<R> {
    pub(super) fn new(relay: R, owes_mark: bool, reads_on: Option<ReadOn>) -> Self {
        Self { relay: Some(relay), owes_mark, reads_on }
    }
}

impl<R: Relaying> HttpBody for ToldUpload<R> {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let this = self.get_mut();
        let Some(relay) = &mut this.relay else { return Poll::Ready(None) };
        if !this.owes_mark {
            return Pin::new(relay).poll_frame(cx);
        }
        relay.poll_during_upload(cx).map(|data| {
            Some(data.map(|data| {
                this.owes_mark = data.is_some();
                Frame::data(piece(&data.unwrap_or_default()))
            }))
        })
    }

    fn is_end_stream(&self) -> bool {
        !self.owes_mark && self.relay.as_ref().is_none_or(R::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.relay.as_ref().filter(|_| !self.owes_mark).map(R::size_hint).unwrap_or_default()
    }
}

impl<R: Relaying> Drop for ToldUpload<R> {
    fn drop(&mut self) {
        let open = self.relay.take().filter(|relay| !self.owes_mark && !relay.is_end_stream());
        let (Some(mut relay), Some(reads_on), Ok(_)) = (open, &self.reads_on, Handle::try_current()) else {
            return;
        };
        let now = Instant::now();
        let until = relay.uploaded().unwrap_or(now) + reads_on.patience;
        if until <= now {
            return;
        }
        reads_on.tasks.spawn(timeout_at(until, async move {
            let mut discarded = 0;
            while discarded <= MAX_DISCARDED_BYTES
                && let Some(Ok(frame)) = relay.frame().await
            {
                discarded += frame.data_ref().map_or(0, Bytes::len);
            }
        }));
    }
}
