//! A response body that outlives its edge.
//!
//! A tile's head arrives long before its last byte, so most requests that a dying edge catches have already
//! been handed to the app. Such a request is sent again, and the new head and body are checked against all
//! that was delivered. If they match, what the app reads is exactly the second response. If not, it gets an error.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::header::{AGE, ALT_SVC, CONTENT_TYPE, DATE};
use http::{HeaderMap, Response, StatusCode};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::BodyExt;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::ReusableBoxFuture;

use super::call::Call;
use super::link::Link;
use super::setback::left_behind;
use super::timing::after;
use super::{REPLAY_LIMIT, SHEDDING};
use crate::payment::{VERDICT, Verdict};
use crate::{Body, Error, ErrorKind, Outcome};

type Next = Option<Result<Frame<Bytes>, Error>>;

/// Runs `call` to its response.
pub(super) async fn fetch(mut call: Call) -> Result<Response<Body>, Error> {
    let (response, link) = call.run().await?;
    if response.body().is_end_stream() {
        return Ok(response);
    }
    let is_event_stream = response
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|kind| kind.as_bytes().starts_with(b"text/event-stream"));
    let is_refusal = Verdict::from_headers(response.headers()) == Some(Verdict::Invalid);
    let identity = Identity::of(&response);
    Ok(response.map(|body| {
        let remaining = body.size_hint().exact();
        // An event stream does not start again from its beginning. Only the app knows how to take it up.
        // A refusal leaves the key free, so a second fetch could run what the app has just seen refused.
        let delivered = (!is_event_stream && !is_refusal).then(Vec::new);
        let download = Box::new(Download {
            call,
            link,
            body,
            identity,
            is_event_stream,
            delivered,
            delivered_bytes: 0,
            to_skip: VecDeque::new(),
        });
        Body::new(Resumable { next: Some(ReusableBoxFuture::new(download.next())), remaining })
    }))
}

/// A head, less the fields that say only when and how it was delivered. Any other, such as a cookie or a
/// signature, may belong with the body of its own execution.
#[derive(PartialEq)]
struct Identity(StatusCode, HeaderMap);

impl Identity {
    fn of(response: &Response<Body>) -> Self {
        let mut headers = response.headers().clone();
        for name in [DATE, AGE, ALT_SVC, SHEDDING, VERDICT] {
            headers.remove(name);
        }
        Self(response.status(), headers)
    }
}

struct Download {
    call: Call,
    link: Link,
    body: Body,
    identity: Identity,
    is_event_stream: bool,
    /// All that the app has read, or `None` once that cannot be matched against a second response.
    delivered: Option<Vec<Bytes>>,
    delivered_bytes: usize,
    /// What the app has read and `body` has yet to repeat.
    to_skip: VecDeque<Bytes>,
}

impl Download {
    async fn next(mut self: Box<Self>) -> (Box<Self>, Next) {
        let next = self.read().await.map_err(|error| self.call.fail(error)).transpose();
        (self, next)
    }

    async fn read(&mut self) -> Result<Option<Frame<Bytes>>, Error> {
        // A link limits its own stalls, but the app's wait goes on through a second fetch and the skipped bytes.
        let (stalled_at, mut fetched_again) = (after(Instant::now(), self.call.timeouts.body_stall), false);
        loop {
            // An event stream cannot be taken up, but the app can open another: tell it without delay.
            let leaves = self.is_event_stream || (self.delivered.is_some() && self.call.may_repeat());
            let next = tokio::select! {
                biased;
                next = self.body.frame() => next,
                () = self.link.abandoned(), if leaves => Some(Err(left_behind())),
                () = async { Box::pin(sleep_until(stalled_at)).await }, if fetched_again => return Err(stalled()),
            };
            match next.transpose() {
                Ok(frame) => match frame.map(Frame::into_data) {
                    Some(Ok(data)) => {
                        if let Some(data) = self.deliver(data)? {
                            return Ok(Some(Frame::data(data)));
                        }
                    }
                    _ if !self.to_skip.is_empty() => return Err(changed()),
                    Some(Err(trailers)) => {
                        self.delivered = None;
                        return Ok(Some(trailers));
                    }
                    None => return Ok(None),
                },
                Err(error) => {
                    Box::pin(self.fetch_again(error, stalled_at)).await?;
                    fetched_again = true;
                }
            }
        }
    }

    /// Returns the part of `data` that the app has not read before, if any.
    fn deliver(&mut self, mut data: Bytes) -> Result<Option<Bytes>, Error> {
        while let Some(old) = self.to_skip.front_mut().filter(|_| !data.is_empty()) {
            let overlap = old.len().min(data.len());
            if old.split_to(overlap) != data[..overlap] {
                return Err(changed());
            }
            data.advance(overlap);
            self.to_skip.pop_front_if(|old| old.is_empty());
        }
        if data.is_empty() {
            return Ok(None);
        }
        if let Some(delivered) = &mut self.delivered {
            delivered.push(data.clone());
            self.delivered_bytes += data.len();
            self.delivered.take_if(|_| self.delivered_bytes > REPLAY_LIMIT);
        }
        Ok(Some(data))
    }

    async fn fetch_again(&mut self, error: Error, deadline: Instant) -> Result<(), Error> {
        let Some(delivered) = &self.delivered else { return Err(error) };
        self.to_skip = delivered.iter().cloned().collect();
        self.body = Body::empty();
        let (response, link) = self.call.run_again(&self.link, error, deadline).await?;
        if Identity::of(&response) != self.identity {
            return Err(changed());
        }
        (self.body, self.link) = (response.into_body(), link);
        Ok(())
    }
}

fn stalled() -> Error {
    let cause = "the response was cut short, and fetching it again took too long";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause)
}

fn changed() -> Error {
    let cause = "the response was cut short, and was different when fetched again";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, cause)
}

/// Polls a [`Download`] as a body.
struct Resumable {
    /// `None` once the body has ended or failed.
    next: Option<ReusableBoxFuture<'static, (Box<Download>, Next)>>,
    remaining: Option<u64>,
}

impl http_body::Body for Resumable {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Next> {
        let Some(future) = &mut self.next else { return Poll::Ready(None) };
        let (download, next) = ready!(future.poll(cx));
        match &next {
            Some(Ok(frame)) => {
                future.set(download.next());
                let read = frame.data_ref().map_or(0, |data| data.len() as u64);
                self.remaining = self.remaining.map(|remaining| remaining.saturating_sub(read));
            }
            // A reader that polls on after an error must not find what looks like the body's end.
            Some(Err(error)) => {
                let error = error.clone();
                future.set(async move { (download, Some(Err(error))) });
            }
            None => self.next = None,
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.next.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining.map(SizeHint::with_exact).unwrap_or_default()
    }
}
