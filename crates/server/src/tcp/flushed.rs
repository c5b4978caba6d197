//! Keeps a body's error from hyper until all that came before it has been written.
//!
//! hyper drops its buffer at an error. A client takes a close with no response for that of an idle connection, and may
//! send its request again.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use http_body::{Body, Frame, SizeHint};

use super::rewrite::Position;

pin_project_lite::pin_project! {
    pub(super) struct Flushed<B: Body> {
        #[pin]
        body: B,
        position: Rc<Position>,
        error: Option<B::Error>,
    }
}

impl<B: Body> Flushed<B> {
    pub(super) fn new(body: B, position: Rc<Position>) -> Self {
        Self { body, position, error: None }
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
        if this.error.is_none() {
            match ready!(this.body.poll_frame(cx)) {
                Some(Err(error)) => *this.error = Some(error),
                frame => return Poll::Ready(frame),
            }
            this.position.flushing.replace(Some(cx.waker().clone()));
        }
        if this.position.flushing.borrow().is_some() {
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
