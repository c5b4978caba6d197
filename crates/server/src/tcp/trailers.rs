//! Gives an HTTP/1.1 client the trailers that it has asked for. hyper would write only those that the head announces.
//!
//! The body waits until hyper has written all of its data, and then ends. So what hyper writes next is the last chunk,
//! to which the trailers are added on its way out.

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, TE, TRAILER, TRANSFER_ENCODING};
use http::{HeaderMap, Request, Response, Version};
use http_body::{Body, Frame, SizeHint};
use larkwire_runtime::semantics;

use super::rewrite::Position;

pin_project_lite::pin_project! {
    pub(super) struct Trailed<B> {
        #[pin]
        body: B,
        // `None` unless the client takes trailers.
        position: Option<Rc<Position>>,
        lines: Option<Vec<u8>>,
    }
}

/// RFC 9110 section 10.1.4
pub(super) fn are_asked_for<B>(request: &Request<B>) -> bool {
    let mut codings =
        request.headers().get_all(TE).iter().flat_map(|it| it.as_bytes().split(|&it| it == b','));
    request.version() == Version::HTTP_11
        && codings.any(|it| it.trim_ascii().eq_ignore_ascii_case(b"trailers"))
}

/// Given the connection's `position`, a body goes in chunks, since any may turn out to have trailers.
pub(super) fn allow<B: Body>(
    mut response: Response<B>,
    position: Option<Rc<Position>>,
) -> Response<Trailed<B>> {
    let position = position.filter(|_| !response.body().is_end_stream());
    if position.is_some() {
        semantics::remove_in_order(response.headers_mut(), |name| name == CONTENT_LENGTH);
    }
    response.map(|body| Trailed { body, position, lines: None })
}

impl<B: Body<Data = Bytes>> Body for Trailed<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let this = self.project();
        let Some(position) = this.position else { return this.body.poll_frame(cx) };
        if this.lines.is_none() {
            let frame = ready!(this.body.poll_frame(cx)).transpose()?;
            let Some(trailers) = frame.as_ref().and_then(Frame::trailers_ref) else {
                return Poll::Ready(frame.map(Ok));
            };
            *this.lines = Some(lines(trailers));
            position.flushing.replace(Some(cx.waker().clone()));
        }
        if position.flushing.borrow().is_some() {
            return Poll::Pending;
        }
        position.trailers.set(this.lines.take());
        Poll::Ready(None)
    }

    fn is_end_stream(&self) -> bool {
        self.lines.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.position.is_some() { SizeHint::default() } else { self.body.size_hint() }
    }
}

/// Leaves out the fields that frame a message (RFC 9110 section 6.5.1).
fn lines(trailers: &HeaderMap) -> Vec<u8> {
    let kept =
        trailers.iter().filter(|(name, _)| ![CONTENT_LENGTH, TRAILER, TRANSFER_ENCODING].contains(name));
    kept.flat_map(|(name, value)| [name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"])
        .flatten()
        .copied()
        .collect()
}
