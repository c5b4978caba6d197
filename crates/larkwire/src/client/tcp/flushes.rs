//! Tells when hyper has written out a request's body, which it does not say itself.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::rewritten::{Rewrite, Step};
use crate::{Body, Error};

/// Who is to hear of a connection's next flush.
pub(super) type Waiter = Mutex<Option<oneshot::Sender<()>>>;

/// The connection's side. It has the only strong reference, so a waiter also learns of the connection's end.
#[derive(Default)]
pub(super) struct Flushes(pub(super) Arc<Waiter>);

/// A body that names the waiter once hyper has taken the last of it.
struct Telling {
    body: Body,
    waiter: Weak<Waiter>,
    tell: Option<oneshot::Sender<()>>,
}

/// The same body. `tell` hears of the first flush after its end.
pub(super) fn tell_when_written(body: Body, waiter: Weak<Waiter>, tell: oneshot::Sender<()>) -> Body {
    if http_body::Body::is_end_stream(&body) {
        _ = tell.send(());
        return body;
    }
    Body::new(Telling { body, waiter, tell: Some(tell) })
}

impl http_body::Body for Telling {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        if (frame.as_ref().is_none_or(Frame::is_trailers) || self.body.is_end_stream())
            && let Some(tell) = self.tell.take()
            && let Some(waiter) = self.waiter.upgrade()
        {
            *waiter.lock() = Some(tell);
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

impl Rewrite for Flushes {
    fn step(&mut self, _: &mut BytesMut) -> Step {
        Step::PASS_ALL
    }

    fn poll_ready(&mut self, _: &mut Context<'_>, _: bool) -> Poll<()> {
        Poll::Ready(())
    }

    fn on_flushed(&mut self) {
        self.0.lock().take().map(|waiter| waiter.send(()));
    }
}
