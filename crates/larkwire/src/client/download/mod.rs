//! A response body that outlives its edge.
//!
//! A download's head arrives long before its last byte, so most requests that a dying edge catches have already
//! been handed to the app. Such a request is sent again, and goes on where it stopped if the new response matches.
//! A long one with a strong validator asks only for its rest. The first stays open until then, since an edge that is only suspected may yet finish it.

mod identity;
mod ranges;
mod sources;

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::{Method, Response};
use http_body::{Body as _, Frame, SizeHint};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::ReusableBoxFuture;

use self::identity::Identity;
use self::ranges::Version;
use self::sources::{Read, Sources, changed};
use super::backoff::{doubled, jittered};
use super::call::{Again, Call, Reply, conclude, left_behind, retry_after};
use super::link::Link;
use super::route::{Need, Route};
use super::success;
use crate::deadline::{Deadline, SUSPENSION, after};
use crate::payment::{Handle, Verdict};
use crate::semantics;
use crate::{Body, Error, ErrorKind, Outcome};

/// A download that has got so much further since its last failure starts to count its failures anew.
const ADVANCE_BYTES: u64 = 64 * 1024;

/// The mean pause before a long download asks again for a rest that was refused doubles from the first of these to the second.
const REFUSAL_PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(8)];

type Next = Option<Result<Frame<Bytes>, Error>>;
type Refetched = (Box<Call>, Result<Reply, Error>);

/// Runs `call` to its response.
pub(super) async fn fetch(call: Box<Call>) -> Result<Response<Body>, Error> {
    let Some((latest, departure)) = call.latest() else { return fetch_now(call).await };
    let deadline = call.deadline();
    let meanwhile = keep_a_link(call.route().clone(), deadline);
    Box::pin(latest.in_turn(&departure, deadline, meanwhile, fetch_now(call))).await
}

/// A request on a dead link is given up only while another link answers, so one that waits behind it needs that link.
async fn keep_a_link(route: Arc<Route>, deadline: Instant) -> Infallible {
    loop {
        _ = route.link(Need::answering_by(deadline)).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn fetch_now(mut call: Box<Call>) -> Result<Response<Body>, Error> {
    let answer = call.run().await?;
    // A server with a ledger takes a payment whole, and no close cancels it there.
    let meets_ledger = call.handle().and_then(Handle::stamp).is_some();
    let progress = call.progress_unless_a_stream(&answer.0).map(|progress| (progress, call.log().clone()));
    let response = match call.write {
        Some(write) if !meets_ledger => {
            let handle = call.handle().cloned();
            let settled = write.settle(outliving(call, answer)).await;
            settled.map_err(|error| conclude(error, Outcome::OutcomeUnknown, handle.as_ref()))
        }
        Some(_) => Ok(success::without_announcement(outliving(call, answer))),
        None => Ok(outliving(call, answer)),
    }?;
    // The response can come before the last acknowledgement.
    if let Some((progress, log)) = progress
        && response.status().is_success()
    {
        let whole = log.record().request_body_bytes;
        progress.advance(whole, whole);
    }
    Ok(response)
}

fn outliving(call: Box<Call>, (response, link): Reply) -> Response<Body> {
    if response.body().is_end_stream() {
        return response;
    }
    let is_event_stream = semantics::is_event_stream(response.headers());
    // An edge's own answer to a read, such as a file, has that verdict too.
    let is_refusal =
        !call.head().method.is_safe() && Verdict::from_headers(response.headers()) == Some(Verdict::Invalid);
    let version = if call.head().method == Method::GET { Version::of(&response) } else { None };
    let identity = Identity::of(&response, version);
    response.map(|body| {
        let remaining = body.size_hint().exact();
        let download = Box::new(Download {
            // An event stream does not start again from its beginning. Only the app knows how to take it up.
            // A refusal leaves the key free, so a second fetch could run what the app has just seen refused.
            sources: Sources::new(identity, body, link, !is_event_stream && !is_refusal),
            is_event_stream,
            handle: call.handle().cloned(),
            stall_limit: call.stall_limit(),
            call: Some(call),
            refetch: None,
            refetched_at: None,
            has_failed_once: false,
            failure: None,
            cut_on: None,
            refusals: 0,
        });
        Body::new(Resumable { next: Some(ReusableBoxFuture::new(download.next())), remaining })
    })
}

struct Download {
    sources: Sources,
    is_event_stream: bool,
    handle: Option<Handle>,
    stall_limit: Duration,
    /// `None` while `refetch` has it, and once nothing more can be fetched.
    call: Option<Box<Call>>,
    refetch: Option<BoxFuture<'static, Refetched>>,
    /// How much the app had read when the last further fetch began.
    refetched_at: Option<u64>,
    /// Another fetch has been of no use, so suspicion alone starts no more.
    has_failed_once: bool,
    /// Why it was, unless the body has advanced since.
    failure: Option<Error>,
    /// The link whose failure has led to the last further fetch, and how often it has been refused, until the body advances.
    cut_on: Option<Link>,
    refusals: u32,
}

enum Event {
    Read(Read),
    Refetched(Box<Refetched>),
    Suspected(Link),
    /// It shows that the app is still waiting.
    Tick,
}

impl Download {
    async fn next(mut self: Box<Self>) -> (Box<Self>, Next) {
        let next = self
            .read()
            .await
            .map_err(|error| conclude(error, Outcome::OutcomeUnknown, self.handle.as_ref()))
            .transpose();
        if matches!(next, Some(Err(_))) && !crate::safeguard::Safeguard::CutBody.holds() {
            return (self, None);
        }
        (self, next)
    }

    async fn read(&mut self) -> Result<Option<Frame<Bytes>>, Error> {
        let mut stalled_at = after(Instant::now(), self.stall_limit);
        loop {
            // An app may poll once and then pause. The time by which it misses a tick is its own, and no stall.
            let tick = self.sources.is_long().then(|| Instant::now() + SUSPENSION);
            let event = self.event(stalled_at, tick).await?;
            stalled_at = after(stalled_at, tick.map_or(Duration::ZERO, |tick| tick.elapsed()));
            match event {
                Event::Tick => {}
                Event::Read(Read::Repeated) => stalled_at = after(Instant::now(), self.stall_limit),
                Event::Read(Read::Next(frame)) => {
                    self.failure = None;
                    self.refusals = 0;
                    if self.refetch.is_none() {
                        self.cut_on = None;
                    }
                    self.has_failed_once |= self.sources.drop_the_outrun();
                    if !self.sources.takes_more() {
                        (self.call, self.refetch) = (None, None);
                    }
                    return Ok(frame);
                }
                Event::Read(Read::Failed(..)) if self.refetch.is_some() || self.failure.is_some() => {}
                Event::Read(Read::Failed(_, error)) if !self.sources.takes_more() => return Err(error),
                Event::Read(Read::Failed(link, error)) => self.fetch_again(link, error, stalled_at),
                Event::Read(Read::Spent(_)) if self.refetch.is_some() => {}
                Event::Read(Read::Spent(link)) => self.ask_for_more(link, Duration::ZERO, stalled_at),
                Event::Read(Read::Differed) => self.note_failure(changed()),
                Event::Suspected(link) => self.fetch_again(link, left_behind(), stalled_at),
                Event::Refetched(refetched) => {
                    let (call, answer) = *refetched;
                    (self.call, self.refetch) = (Some(call), None);
                    match answer.and_then(|(response, link)| self.sources.add(response, link)) {
                        Ok(()) => (self.has_failed_once, self.failure) = (false, None),
                        Err(error) => self.note_failure(error),
                    }
                }
            }
            if self.sources.link().is_none() && self.refetch.is_none() {
                let failure = self.failure.take().unwrap_or_else(changed);
                match (self.pause_after(&failure), self.cut_on.take()) {
                    (Some(pause), Some(link)) if after(Instant::now(), pause) < stalled_at => {
                        self.ask_for_more(link, pause, stalled_at);
                    }
                    _ => return Err(failure),
                }
            }
        }
    }

    /// What has cut a download may be a backend's restart. The app has much to lose, so a long one waits that out.
    fn pause_after(&mut self, failure: &Error) -> Option<Duration> {
        let may_pass =
            failure.status().is_none_or(|status| matches!(status.as_u16(), 408 | 429 | 500 | 502..=504));
        if !(self.sources.may_be_long() && failure.kind() == ErrorKind::Rejected && may_pass) {
            return None;
        }
        let asked_for = failure.refusal().map_or(Duration::ZERO, |(headers, _)| retry_after(headers));
        self.refusals += 1;
        Some(asked_for + jittered(doubled(REFUSAL_PAUSES, self.refusals - 1)))
    }

    async fn event(&mut self, stalled_at: Instant, tick: Option<Instant>) -> Result<Event, Error> {
        let Self { sources, is_event_stream, call, refetch, refetched_at, has_failed_once, .. } = self;
        let is_watched = *is_event_stream
            || (sources.takes_more()
                && !*has_failed_once
                && call.as_deref().is_some_and(Call::may_duplicate));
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
        let ticked = async {
            let Some(tick) = tick else { return pending().await };
            Box::pin(sleep_until(tick)).await;
        };
        tokio::select! {
            biased;
            read = poll_fn(|cx| sources.poll_read(cx)) => Ok(Event::Read(read)),
            refetched = refetched => Ok(Event::Refetched(refetched)),
            suspicion = suspicion => suspicion,
            () = ticked => Ok(Event::Tick),
            // A link limits its own stalls, but the app's wait goes on through a second fetch and the skipped bytes.
            () = async { Box::pin(Deadline::at(stalled_at)).await }, if refetched_at.is_some() => Err(stalled()),
        }
    }

    fn fetch_again(&mut self, link: Link, error: Error, deadline: Instant) {
        let read = self.sources.delivered_bytes();
        let counts_anew = self.refetched_at.is_some_and(|last| read > last + ADVANCE_BYTES);
        self.begin_fetch(link, error, Duration::ZERO, counts_anew, deadline);
    }

    /// No link has failed.
    fn ask_for_more(&mut self, link: Link, pause: Duration, deadline: Instant) {
        let error =
            Error::new(Outcome::OutcomeUnknown, ErrorKind::ConnectionLost, "the response was cut short");
        self.begin_fetch(link, error, pause, true, deadline);
    }

    fn begin_fetch(
        &mut self,
        link: Link,
        error: Error,
        pause: Duration,
        counts_anew: bool,
        deadline: Instant,
    ) {
        self.refetched_at = Some(self.sources.delivered_bytes());
        self.cut_on = Some(link.clone());
        let again = Again { deadline, has_advanced: counts_anew, headers: self.sources.ask_for_the_rest() };
        self.refetch = self.call.take().map(|mut call| -> BoxFuture<'static, _> {
            Box::pin(async move {
                if !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
                let answer = call.run_again(&link, error, again).await;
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
