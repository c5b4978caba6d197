//! Keeps a body's error from hyper until all that came before it has been written.
//!
//! hyper drops its buffer at an error. A client takes a close with no response for that of an idle connection, and may
//! send its request again.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use http_body::{Body, Frame, SizeHint};

use super::rewrite::Answering;

pin_project_lite::pin_project! {
    pub(super) struct Flushed<B: Body> {
        #[pin]
        body: B,
        answering: Answering,
        error: Option<B::Error>,
    }
}

impl<B: Body> Flushed<B> {
    pub(super) fn new(body: B, answering: Answering) -> Self {
        Self { body, answering, error: None }
    }
}

impl<B: Body> Body for Flushed<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let this = self.project();
        let Answering(position) = &*this.answering;
        if this.error.is_none() {
            match ready!(this.body.poll_frame(cx)) {
                Some(Err(error)) => *this.error = Some(error),
                frame => return Poll::Ready(frame),
            }
            position.flushing.replace(Some(cx.waker().clone()));
        }
        if position.flushing.borrow().is_some() {
            return Poll::Pending;
        }
        Poll::Ready(this.error.take().map(Err))
    }

    fn is_end_stream(&self) -> bool {
        self.error.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.error.is_some() { SizeHint::default() } else { self.body.size_hint() }
    }
}
