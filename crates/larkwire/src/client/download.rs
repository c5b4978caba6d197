//! A response body that outlives its edge.
//!
//! A download's head arrives long before its last byte, so most requests that a dying edge catches have already
//! been handed to the app. Such a request is sent again, and goes on where it stopped if the new response matches.
//! The first stays open until then, since an edge that is only suspected may yet finish it.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::Response;
use http_body::{Body as _, Frame, SizeHint};
use tokio::time::Instant;
use tokio_util::sync::ReusableBoxFuture;

use super::call::{Call, conclude};
use super::hedge::Answer;
use super::link::Link;
use super::metrics::Meter;
use super::retry::left_behind;
use super::route::{Need, Route};
use super::sources::{Identity, Read, Sources, changed};
use super::success;
use crate::deadline::{Deadline, after};
use crate::payment::{Handle, Verdict};
use crate::semantics;
use crate::{Body, Error, ErrorKind, Outcome};

type Next = Option<Result<Frame<Bytes>, Error>>;

/// Runs `call` to its response.
pub(super) async fn fetch(call: Call) -> Result<Response<Body>, Error> {
    let Some((latest, departure)) = call.latest.clone() else { return fetch_now(call).await };
    let meanwhile = keep_a_link(call.route.clone(), call.deadline);
    Box::pin(latest.in_turn(&departure, call.deadline, meanwhile, fetch_now(call))).await
}

/// A request on a dead link is given up only while another link answers, so one that waits behind it needs that link.
async fn keep_a_link(route: Arc<Route>, deadline: Instant) -> Infallible {
    loop {
        _ = route.link(Need::answering_by(deadline)).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn fetch_now(mut call: Call) -> Result<Response<Body>, Error> {
    let answer = call.run().await?;
    // A server with a ledger takes a payment whole, and no close cancels it there.
    let meets_ledger = call.handle.as_ref().and_then(Handle::stamp).is_some();
    let progress = call.progress_unless_a_stream(&answer.0);
    let response = match call.write {
        Some(write) if !meets_ledger => {
            let handle = call.handle.clone();
            let settled = write.settle(outliving(call, answer)).await;
            settled.map_err(|error| conclude(error, true, handle.as_ref()))
        }
        Some(_) => Ok(success::without_announcement(outliving(call, answer))),
        None => Ok(outliving(call, answer)),
    }?;
    // The response can come before the last acknowledgement.
    if let (Some(progress), Some(meter)) = (progress, response.extensions().get::<Meter>())
        && response.status().is_success()
    {
        let whole = meter.read().request_body_bytes;
        progress.advance(whole, whole);
    }
    Ok(response)
}

fn outliving(call: Call, (response, link): Answer) -> Response<Body> {
    let meter = response.extensions().get::<Meter>().expect("a call measures its response").clone();
    if response.body().is_end_stream() {
        meter.finish();
        return response;
    }
    let is_event_stream = semantics::is_event_stream(response.headers());
    let is_refusal = Verdict::from_headers(response.headers()) == Some(Verdict::Invalid);
    let identity = Identity::of(&response);
    response.map(|body| {
        let remaining = body.size_hint().exact();
        let download = Box::new(Download {
            // An event stream does not start again from its beginning. Only the app knows how to take it up.
            // A refusal leaves the key free, so a second fetch could run what the app has just seen refused.
            sources: Sources::new(identity, body, link, !is_event_stream && !is_refusal),
            is_event_stream,
            handle: call.handle.clone(),
            stall_limit: call.timeouts.body_stall,
            call: Some(call),
            refetch: None,
            has_refetched: false,
            has_failed_once: false,
            failure: None,
        });
        Body::new(Resumable { next: Some(ReusableBoxFuture::new(download.next())), remaining, meter })
    })
}

struct Download {
    sources: Sources,
    is_event_stream: bool,
    handle: Option<Handle>,
    stall_limit: Duration,
    /// `None` while `refetch` has it, and once nothing more can be fetched.
    call: Option<Call>,
    refetch: Option<BoxFuture<'static, (Call, Result<Answer, Error>)>>,
    has_refetched: bool,
    /// Another fetch has been of no use, so suspicion alone starts no more.
    has_failed_once: bool,
    /// Why it was, unless the body has advanced since.
    failure: Option<Error>,
}

enum Event {
    Read(Read),
    Refetched(Box<(Call, Result<Answer, Error>)>),
    Suspected(Link),
}

impl Download {
    async fn next(mut self: Box<Self>) -> (Box<Self>, Next) {
        let next = self.read().await.map_err(|error| conclude(error, true, self.handle.as_ref())).transpose();
        if matches!(next, Some(Err(_))) && !crate::safeguard::Safeguard::CutBody.holds() {
            return (self, None);
        }
        (self, next)
    }

    async fn read(&mut self) -> Result<Option<Frame<Bytes>>, Error> {
        let stalled_at = after(Instant::now(), self.stall_limit);
        loop {
            match self.event(stalled_at).await? {
                Event::Read(Read::Next(frame)) => {
                    self.failure = None;
                    if !self.sources.takes_more() {
                        (self.call, self.refetch) = (None, None);
                    }
                    return Ok(frame);
                }
                Event::Read(Read::Failed(..)) if self.refetch.is_some() || self.failure.is_some() => {}
                Event::Read(Read::Failed(_, error)) if !self.sources.takes_more() => return Err(error),
                Event::Read(Read::Failed(link, error)) => self.fetch_again(link, error, stalled_at),
                Event::Read(Read::Differed) => self.note_failure(changed()),
                Event::Suspected(link) => self.fetch_again(link, left_behind(), stalled_at),
                Event::Refetched(refetched) => {
                    let (call, answer) = *refetched;
                    (self.call, self.refetch) = (Some(call), None);
                    if let Err(error) = answer.and_then(|(response, link)| self.sources.add(response, link)) {
                        self.note_failure(error);
                    }
                }
            }
            if self.sources.link().is_none() && self.refetch.is_none() {
                return Err(self.failure.take().unwrap_or_else(changed));
            }
        }
    }

    async fn event(&mut self, stalled_at: Instant) -> Result<Event, Error> {
        let Self { sources, is_event_stream, call, refetch, has_refetched, has_failed_once, .. } = self;
        let is_watched = *is_event_stream
            || (sources.takes_more() && !*has_failed_once && call.as_ref().is_some_and(Call::may_duplicate));
        let watched = sources.link().filter(|_| is_watched).cloned();
        let suspicion = async {
            let Some(link) = watched else { return pending().await };
            link.abandoned().await;
            if !*is_event_stream {
                return Ok(Event::Suspected(link));
            }
            // An event stream cannot be taken up, but the app can open another: tell it as soon as that would help.
            Box::pin(link.is_found_dead()).await;
            Err(left_behind())
        };
        let refetched = async {
            let Some(refetch) = refetch else { return pending().await };
            Box::new(refetch.await)
        };
        tokio::select! {
            biased;
            read = poll_fn(|cx| sources.poll_read(cx)) => Ok(Event::Read(read)),
            refetched = refetched => Ok(Event::Refetched(refetched)),
            suspicion = suspicion => suspicion,
            // A link limits its own stalls, but the app's wait goes on through a second fetch and the skipped bytes.
            () = async { Box::pin(Deadline::at(stalled_at)).await }, if *has_refetched => Err(stalled()),
        }
    }

    fn fetch_again(&mut self, link: Link, error: Error, deadline: Instant) {
        self.has_refetched = true;
        self.refetch = self.call.take().map(|mut call| -> BoxFuture<'static, _> {
            Box::pin(async move {
                let answer = call.run_again(&link, error, deadline).await;
                (call, answer)
            })
        });
    }

    fn note_failure(&mut self, error: Error) {
        (self.has_failed_once, self.failure) = (true, Some(error));
    }
}

fn stalled() -> Error {
    let cause = "the response was cut short, and fetching it again took too long";
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause)
}

/// Polls a [`Download`] as a body.
struct Resumable {
    /// `None` once the body has ended or failed.
    next: Option<ReusableBoxFuture<'static, (Box<Download>, Next)>>,
    remaining: Option<u64>,
    meter: Meter,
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
                self.meter.update(|metrics| metrics.response_body_bytes += read);
                // A reader that knows the length may stop here.
                if self.remaining == Some(0) {
                    self.meter.finish();
                }
            }
            // A reader that polls on after an error must not find what looks like the body's end.
            Some(Err(error)) => {
                let error = error.clone();
                future.set(async move { (download, Some(Err(error))) });
            }
            None => {
                self.next = None;
                self.meter.finish();
            }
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
