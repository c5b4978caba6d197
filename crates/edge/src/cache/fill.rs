//! A body on its way into the cache. The client that asked for it may read along, and never slows it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use futures_util::stream;
use http_body::{Body as HttpBody, Frame};
use http_body_util::StreamBody;
use larkwire_runtime::{Body, BoxError};
use parking_lot::Mutex;

use super::room::Kept;
use super::store::Interest;
use crate::backend::{self, Download};

/// The most that a reader is given at once while the body still grows, and so has to be copied.
const PIECE_BYTES: usize = 8 * 1024;

/// Dropping it before its end fails the reader.
pub(super) struct Fill {
    /// `None` once it has ended.
    source: Option<Box<Download>>,
    most_bytes: usize,
    progress: Arc<Mutex<Progress>>,
}

/// How a fill ended.
pub(super) enum Filled {
    Whole(Bytes),
    /// It is too long, or has trailers. A reader still gets all of it.
    Unfit,
    /// The same, though the next may be kept.
    NoRoom,
    Broken,
}

struct Progress {
    stage: Stage,
    reader: Option<Waker>,
}

enum Stage {
    Growing(Kept),
    /// The reader goes on with `rest` by itself.
    Ended {
        start: Bytes,
        rest: Body,
    },
    Broken,
}

struct Reader {
    progress: Arc<Mutex<Progress>>,
    offset: usize,
    _interest: Interest,
}

impl Fill {
    pub(super) fn new(source: Box<Download>, kept: Kept, most_bytes: usize) -> Self {
        let progress = Progress { stage: Stage::Growing(kept), reader: None };
        Self { source: Some(source), most_bytes, progress: Arc::new(Mutex::new(progress)) }
    }

    /// The body from its start. There can be only one.
    pub(super) fn reader(&self, interest: Interest) -> Body {
        debug_assert_eq!(Arc::strong_count(&self.progress), 1);
        Body::new(Reader { progress: self.progress.clone(), offset: 0, _interest: interest })
    }

    /// When to poll it again if it has not been woken.
    pub(super) fn deadline(&self) -> Option<Instant> {
        self.source.as_ref()?.deadline()
    }

    /// Reads as fast as the backend sends, straight into the block that will be stored.
    pub(super) fn poll(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Filled> {
        let mut source = self.source.take().expect("it is run to its end once");
        let mut progress = self.progress.lock();
        let Stage::Growing(mut kept) = progress.take() else {
            unreachable!("it grows while it has a source")
        };
        let (rest, filled) = loop {
            match source.poll_fill(cx, now, kept.block()) {
                Poll::Pending => {
                    progress.stage = Stage::Growing(kept);
                    self.source = Some(source);
                    return Poll::Pending;
                }
                Poll::Ready(Ok(backend::Filled::Whole)) => {
                    let whole = kept.into_bytes();
                    progress.stage = Stage::Ended { start: whole.clone(), rest: Body::empty() };
                    return Poll::Ready(Filled::Whole(whole));
                }
                Poll::Ready(Ok(backend::Filled::Full)) if kept.grow(self.most_bytes).is_ok() => {}
                Poll::Ready(Ok(backend::Filled::Full)) => {
                    let is_too_long = kept.as_ref().len() >= self.most_bytes;
                    break (source.into_body(), if is_too_long { Filled::Unfit } else { Filled::NoRoom });
                }
                Poll::Ready(Ok(backend::Filled::Trailers(trailers))) => {
                    let frame = Ok::<_, BoxError>(Frame::<Bytes>::trailers(trailers));
                    break (Body::new(StreamBody::new(stream::iter([frame]))), Filled::Unfit);
                }
                Poll::Ready(Err(_)) => return Poll::Ready(Filled::Broken),
            }
        };
        progress.stage = Stage::Ended { start: kept.into_bytes(), rest };
        Poll::Ready(filled)
    }
}

impl Drop for Fill {
    fn drop(&mut self) {
        let mut progress = self.progress.lock();
        if matches!(progress.stage, Stage::Growing(_)) {
            progress.take();
        }
    }
}

impl Progress {
    /// Leaves it broken, unless another stage is set, and has the reader look again.
    fn take(&mut self) -> Stage {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
        std::mem::replace(&mut self.stage, Stage::Broken)
    }
}

impl HttpBody for Reader {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let this = self.get_mut();
        let progress = &mut *this.progress.lock();
        let piece = match &mut progress.stage {
            Stage::Growing(kept) => match kept.as_ref()[this.offset..].chunks(PIECE_BYTES).next() {
                Some(piece) => Bytes::copy_from_slice(piece),
                None => {
                    progress.reader = Some(cx.waker().clone());
                    return Poll::Pending;
                }
            },
            Stage::Ended { start, rest } => match std::mem::take(start) {
                start if this.offset < start.len() => start.slice(this.offset..),
                _ => return Pin::new(rest).poll_frame(cx).map_err(Into::into),
            },
            Stage::Broken => return Poll::Ready(Some(Err("the backend's response broke off".into()))),
        };
        this.offset += piece.len();
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }
}
