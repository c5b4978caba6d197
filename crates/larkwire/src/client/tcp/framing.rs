//! Frames an HTTP/1.1 upload so that its server never takes less than the app gave for the whole.
//!
//! hyper cuts a body to its declared length, and drops the trailers that the head has not named. The call has already
//! made a source of the wrong length fail.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, TRAILER, TRANSFER_ENCODING};
use http::{HeaderName, HeaderValue, Request};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::BodyExt;

use crate::{Body, Error, ErrorKind, Outcome, semantics};

pub(super) async fn frame(request: Request<Body>) -> Result<Request<Body>, Error> {
    let (mut head, body) = request.into_parts();
    let lines = head.headers.get_all(TRAILER).into_iter();
    let names = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    let announced: Vec<_> = names.filter_map(|name| HeaderName::from_bytes(name.trim_ascii()).ok()).collect();
    let left = head.headers.get(CONTENT_LENGTH).and_then(semantics::number);
    // hyper would take a GET of no stated length to have no body.
    let is_chunked = !body.is_end_stream() && (left.is_none() || !announced.is_empty());
    if is_chunked {
        head.headers.remove(CONTENT_LENGTH);
        head.headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    }
    let mut body = Checked { body, left, is_chunked, announced, last: None };
    // Then the head is the whole message.
    if left == Some(0) && !is_chunked {
        body.frame().await.transpose().map_err(|error| error.with_outcome(Outcome::NotProcessed))?;
        return Ok(Request::from_parts(head, Body::empty()));
    }
    Ok(Request::from_parts(head, Body::new(body)))
}

struct Checked {
    body: Body,
    /// Of the declared length.
    left: Option<u64>,
    is_chunked: bool,
    announced: Vec<HeaderName>,
    /// The piece that would complete the message, which waits for the source's clean end.
    last: Option<Bytes>,
}

impl Checked {
    fn poll_checked(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Frame<Bytes>>, Error>> {
        while let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)?) {
            let length = frame.data_ref().map_or(0, |data| data.len() as u64);
            if frame.trailers_ref().is_some_and(|it| it.keys().any(|name| !self.announced.contains(name))) {
                let cause = "over HTTP/1.1 the request's `trailer` header must name each of its trailers";
                return Poll::Ready(Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::Body, cause)));
            }
            self.left = self.left.map(|left| left.saturating_sub(length));
            if self.is_chunked || self.left > Some(0) {
                return Poll::Ready(Ok(Some(frame)));
            }
            self.last = self.last.take().or(frame.into_data().ok().filter(|data| !data.is_empty()));
        }
        self.body = Body::empty();
        Poll::Ready(Ok(self.last.take().map(Frame::data)))
    }
}

impl http_body::Body for Checked {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        self.get_mut().poll_checked(cx).map(Result::transpose)
    }

    fn is_end_stream(&self) -> bool {
        self.left.unwrap_or(0) == 0 && self.last.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let held = self.last.as_ref().map_or(0, |last| last.len() as u64);
        self.left.map(|left| SizeHint::with_exact(left + held)).unwrap_or_default()
    }
}
