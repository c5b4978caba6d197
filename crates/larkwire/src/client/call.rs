//! One request, through as many attempts as are safe.

use std::sync::Arc;
use std::time::Duration;

use http::header::RETRY_AFTER;
use http::request::Parts;
use http::{Request, Response};
use http_body::Body as _;
use http_body_util::BodyExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::keys::{self, Announcement, Prepared};
use super::link::Link;
use super::race::jittered;
use super::route::{Route, Routes};
use super::uplink::{Need, Uplink};
use super::upload::Upload;
use super::{Attempts, REPLAY_LIMIT};
use crate::payment::{self, Handle, Stamp, Verdict};
use crate::{Body, Error, ErrorKind, Outcome, Timeouts};

/// How many connections may fail under one request. It could be the request that brings them down.
const MAX_LOST_LINKS: u32 = 8;
/// How many times a request may be turned away before the app is told.
const MAX_REFUSALS: u32 = 4;
/// The mean pause after a refusal doubles from the first of these to the second.
const REFUSAL_PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// How long a refused request waits for another edge before it asks the first again.
const DETOUR_PATIENCE: Duration = Duration::from_millis(1500);
/// How long to wait for an edge's explanation of its verdict, and the most of it that is read.
const EXPLANATION: (Duration, usize) = (Duration::from_millis(250), 1024);

pub(super) struct Call {
    route: Arc<Route>,
    head: Parts,
    body: Upload,
    handle: Option<Handle>,
    /// The app has a copy of the handle, so its stamp can never change.
    handle_is_shared: bool,
    /// Some attempt may have run. Nothing clears this: a later "not processed" is about that attempt alone.
    may_have_run: bool,
    timeouts: Timeouts,
    accepted: Instant,
    deadline: Instant,
    attempts: u32,
    lost_links: u32,
    refusals: u32,
    /// The uplink to another edge, after a refusal.
    detour: Option<Arc<Uplink>>,
}

/// An attempt that brought no response for the app, and what to do about it if another is safe.
struct Setback {
    error: Error,
    remedy: Remedy,
}

enum Remedy {
    /// Another attempt would end the same way.
    None,
    /// Try at once, on whatever link there is.
    Resend,
    /// The edge is up but did not serve this. Pause at least so long, and try another if there is one.
    BackOff(Duration),
    /// An earlier attempt is still running. Ask for its result after so long.
    AskAgain(Duration),
}

impl Call {
    pub(super) async fn new(routes: &Routes, request: Request<Body>) -> Result<Self, Error> {
        let (mut head, mut body) = request.into_parts();
        let prepared = head.extensions.remove::<Prepared>();
        let may_have_run = prepared.as_ref().is_some_and(Prepared::mark_sent);
        let handle = prepared.map(|prepared| prepared.handle().clone());
        let fail = |error| conclude(error, may_have_run, handle.as_ref());

        let mut call = Self::start(routes, head).map_err(fail)?;
        if body.as_bytes().is_none()
            && body.size_hint().exact().is_some_and(|size| size <= REPLAY_LIMIT as u64)
        {
            body = Box::pin(read_ahead(body, call.deadline)).await.map_err(fail)?;
        }
        call.may_have_run = may_have_run;
        call.handle_is_shared = handle.is_some();
        call.handle = handle.or_else(|| {
            keys::wants_handle(&call.head, &body).then(|| keys::new_handle(&call.head.headers, None))
        });
        call.body = Upload::new(body);
        Ok(call)
    }

    /// A call that goes where `request` would, but only to ask for a [`stamp`](Self::stamp).
    pub(super) fn bodiless<B>(routes: &Routes, request: &Request<B>) -> Result<Self, Error> {
        let (mut head, ()) = Request::new(()).into_parts();
        head.uri = request.uri().clone();
        head.extensions = request.extensions().clone();
        Self::start(routes, head)
    }

    fn start(routes: &Routes, head: Parts) -> Result<Self, Error> {
        let timeouts = head.extensions.get().copied().unwrap_or(routes.context().timeouts);
        let accepted = Instant::now();
        Ok(Self {
            route: routes.select(&head.uri)?,
            head,
            body: Upload::new(Body::empty()),
            handle: None,
            handle_is_shared: false,
            may_have_run: false,
            timeouts,
            accepted,
            deadline: after(accepted, timeouts.head),
            attempts: 0,
            lost_links: 0,
            refusals: 0,
            detour: None,
        })
    }

    /// Makes attempts until one brings a response, and returns it with the link that its body is on.
    pub(super) async fn run(&mut self) -> Result<(Response<Body>, Link), Error> {
        if self.may_have_run && !self.may_repeat() {
            let cause = "the request's server keeps no ledger, so sending it again could run it twice";
            return Err(self.fail(Error::new(Outcome::OutcomeUnknown, ErrorKind::InvalidRequest, cause)));
        }
        loop {
            let link = self.link().await?;
            match self.attempt(&link).await {
                Ok(mut response) => {
                    self.may_have_run = true;
                    self.keep_detour();
                    response.extensions_mut().insert(Attempts(self.attempts));
                    return Ok((response, link));
                }
                Err(setback) => self.recover(&link, setback).await?,
            }
        }
    }

    /// Goes on after the response's body has failed on `link`. The deadline is that of a stalled body.
    pub(super) async fn run_again(
        &mut self,
        link: &Link,
        error: Error,
    ) -> Result<(Response<Body>, Link), Error> {
        self.deadline = after(Instant::now(), self.timeouts.body_stall);
        self.recover(link, Setback::on(link, error)).await?;
        self.run().await
    }

    /// The stamp of the ledger that this request would meet.
    pub(super) async fn stamp(mut self) -> Result<Option<Stamp>, Error> {
        loop {
            let link = self.link().await?;
            match self.stamp_of(&link).await {
                Ok(stamp) => {
                    self.keep_detour();
                    return Ok(stamp);
                }
                Err(setback) => self.recover(&link, setback).await?,
            }
        }
    }

    /// Whether another attempt is safe even if an earlier one ran.
    pub(super) fn may_repeat(&self) -> bool {
        let has_ledger = self.handle.as_ref().is_some_and(|handle| handle.stamp().is_some());
        (self.head.method.is_idempotent() || has_ledger) && self.body.can_replay()
    }

    /// Turns the last attempt's error into the whole request's.
    pub(super) fn fail(&self, error: Error) -> Error {
        conclude(error, self.may_have_run, self.handle.as_ref())
    }

    async fn link(&mut self) -> Result<Link, Error> {
        let need = Need {
            since: self.accepted,
            deadline: self.deadline,
            answering: !self.head.method.is_idempotent(),
        };
        if let Some(detour) = &self.detour {
            let deadline = self.deadline.min(Instant::now() + DETOUR_PATIENCE);
            match detour.link(Need { deadline, ..need }).await {
                Ok(link) => return Ok(link),
                Err(_) => self.detour = None,
            }
        }
        self.route
            .main()
            .link(need)
            .await
            .map_err(|error| self.fail(error.with_outcome(Outcome::NotProcessed)))
    }

    fn keep_detour(&mut self) {
        if let Some(detour) = self.detour.take() {
            self.route.promote(&detour);
        }
    }

    async fn attempt(&mut self, link: &Link) -> Result<Response<Body>, Setback> {
        if self.handle.is_some() {
            self.check_ledger(link).await?;
        }
        let body = self.body.replay().ok_or_else(|| Setback {
            error: Error::new(
                Outcome::NotProcessed,
                ErrorKind::TooLarge,
                "the body is too long to send again",
            ),
            remedy: Remedy::None,
        })?;
        let mut request = Request::from_parts(self.head.clone(), body);
        self.handle.iter().for_each(|handle| handle.apply(request.headers_mut()));
        self.attempts += 1;
        if self.attempts > 1 {
            self.route.context.stats.lock().retries += 1;
        }

        // `may_repeat` is asked late, since a streamed body may outgrow what is kept of it.
        let (timeouts, this) = (self.remaining(), &mut *self);
        let leave = async move {
            link.abandoned().await;
            if !this.may_repeat() {
                std::future::pending::<()>().await;
            }
        };
        let sent = tokio::select! {
            biased;
            sent = link.send(request, timeouts) => sent,
            () = leave => Err(left_behind()),
        };
        self.judge(link, sent.map_err(|error| Setback::on(link, error))?).await
    }

    /// Fixes the handle's stamp while that is still safe, and after that keeps it from servers with no ledger.
    async fn check_ledger(&mut self, link: &Link) -> Result<(), Setback> {
        let stamp = self.stamp_of(link).await?;
        if self.may_restamp() {
            self.handle = self.handle.take().map(|handle| handle.restamped(stamp));
        } else if stamp.is_none() && self.handle.as_ref().and_then(Handle::stamp).is_some() {
            let cause = format!("{} keeps no ledger, so it could run the request twice", link.target.address);
            let error = Error::new(Outcome::NotProcessed, ErrorKind::Rejected, cause);
            return Err(Setback { error, remedy: Remedy::BackOff(Duration::ZERO) });
        }
        Ok(())
    }

    fn may_restamp(&self) -> bool {
        !self.handle_is_shared && !self.may_have_run
    }

    async fn stamp_of(&mut self, link: &Link) -> Result<Option<Stamp>, Setback> {
        let stamp = tokio::select! {
            biased;
            stamp = keys::stamp_of(link, &self.head.uri, self.remaining()) => stamp,
            () = link.abandoned() => Err(left_behind().with_outcome(Outcome::NotProcessed)),
        };
        stamp.map_err(|error| Setback::on(link, error))
    }

    /// Sorts the responses that are for the app from the verdicts that are for the client.
    async fn judge(&mut self, link: &Link, response: Response<Body>) -> Result<Response<Body>, Setback> {
        use Outcome::{NotProcessed, OutcomeUnknown};

        let Some(verdict) = Verdict::from_headers(response.headers()) else { return Ok(response) };
        let retry_after =
            response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let retry_after = Duration::from_secs(retry_after.map_or(0, |seconds: u32| seconds.into()));
        let (outcome, remedy) = match verdict {
            Verdict::Unavailable => (NotProcessed, Remedy::BackOff(retry_after)),
            _ if self.head.headers.contains_key(payment::QUERY) => return Ok(response),
            Verdict::Stale => {
                if let Some(stamp) = Stamp::from_headers(response.headers()) {
                    *link.announcement.lock() = Some(Announcement::new(Some(stamp)));
                }
                // A fixed stamp may yet suit another edge, but no amount of waiting makes it suit this one.
                let worth_trying = self.may_restamp() || self.refusals == 0;
                (NotProcessed, if worth_trying { Remedy::BackOff(Duration::ZERO) } else { Remedy::None })
            }
            Verdict::Running => (OutcomeUnknown, Remedy::AskAgain(retry_after)),
            Verdict::Unknown if self.handle.is_some() => (OutcomeUnknown, Remedy::None),
            Verdict::Unknown => (OutcomeUnknown, Remedy::BackOff(retry_after)),
            // A 4xx would read as "it did not run", which holds for this attempt only.
            Verdict::Invalid if self.may_have_run && !self.head.method.is_safe() => {
                (NotProcessed, Remedy::None)
            }
            Verdict::Invalid
            | Verdict::Mismatch
            | Verdict::Taken
            | Verdict::Replayed
            | Verdict::Completed
            | Verdict::Absent => return Ok(response),
        };
        Err(Setback { error: Box::pin(edge_error(outcome, response)).await, remedy })
    }

    /// Waits until it is time for the next attempt, or fails if there is to be none.
    async fn recover(&mut self, link: &Link, Setback { error, remedy }: Setback) -> Result<(), Error> {
        self.may_have_run |= error.outcome() == Outcome::OutcomeUnknown;
        let is_safe = if self.may_have_run { self.may_repeat() } else { self.body.can_replay() };
        let pause =
            self.pause_for(&remedy).filter(|pause| is_safe && Instant::now() + *pause < self.deadline);
        let Some(pause) = pause else { return Err(self.fail(error)) };
        tracing::debug!(%error, ?pause, "sending a request again");
        if matches!(remedy, Remedy::BackOff(_)) {
            // Turns are taken, since the fault may be in either edge.
            self.detour = self.detour.take().map_or_else(|| self.route.detour(&link.target), |_| None);
        }
        if !pause.is_zero() {
            sleep(pause).await;
        }
        Ok(())
    }

    fn pause_for(&mut self, remedy: &Remedy) -> Option<Duration> {
        let [first, longest] = REFUSAL_PAUSES;
        match *remedy {
            Remedy::None => None,
            Remedy::Resend => {
                self.lost_links += 1;
                (self.lost_links <= MAX_LOST_LINKS).then_some(Duration::ZERO)
            }
            Remedy::BackOff(at_least) => {
                let pause = longest.min(first * 2u32.pow(self.refusals.min(8)));
                self.refusals += 1;
                // Doubt about a payment is the worst result for its payer, and worth the whole deadline.
                let in_doubt = self.may_have_run && self.handle.is_some();
                (self.refusals <= MAX_REFUSALS || in_doubt).then(|| at_least + jittered(pause))
            }
            Remedy::AskAgain(at_least) => Some(at_least + jittered(first)),
        }
    }

    fn remaining(&self) -> Timeouts {
        Timeouts { head: self.deadline.saturating_duration_since(Instant::now()), ..self.timeouts }
    }
}

impl Setback {
    fn on(link: &Link, error: Error) -> Self {
        let remedy = match error.kind() {
            ErrorKind::Rejected | ErrorKind::Reset if link.takes_requests() => {
                Remedy::BackOff(Duration::ZERO)
            }
            ErrorKind::Rejected | ErrorKind::Reset => Remedy::Resend,
            ErrorKind::Connect | ErrorKind::Silent | ErrorKind::ConnectionLost => Remedy::Resend,
            // One stream's fault can end the connection, and with it the requests that did nothing wrong.
            ErrorKind::Protocol if !link.takes_requests() => Remedy::Resend,
            _ => Remedy::None,
        };
        Self { error, remedy }
    }
}

/// The time `wait` after `time`, where a wait too long to add is as good as for ever.
pub(super) fn after(time: Instant, wait: Duration) -> Instant {
    time + wait.min(Duration::from_secs(u32::MAX.into()))
}

/// The end of an attempt whose link was abandoned.
pub(super) fn left_behind() -> Error {
    Error::new(Outcome::OutcomeUnknown, ErrorKind::Silent, "the edge stopped answering")
}

/// An error in the words of the edge that sent `response`.
pub(super) async fn edge_error(outcome: Outcome, response: Response<Body>) -> Error {
    let (status, (wait, limit)) = (response.status(), EXPLANATION);
    let words = timeout(wait, response.into_body().bytes(limit)).await.ok().and_then(Result::ok);
    let cause = match words.filter(|words| !words.is_empty()) {
        Some(words) => format!("the edge answered {status}: {}", words.trim_ascii().escape_ascii()),
        None => format!("the edge answered {status}"),
    };
    Error::new(outcome, ErrorKind::Rejected, cause)
}

fn conclude(error: Error, may_have_run: bool, handle: Option<&Handle>) -> Error {
    if !may_have_run && error.outcome() == Outcome::NotProcessed {
        return error;
    }
    let error = error.with_outcome(Outcome::OutcomeUnknown);
    match handle {
        Some(handle) => error.with_handle(handle.clone()),
        None => error,
    }
}

/// Reads a short body of known length into memory, so that it is treated alike whatever its type.
async fn read_ahead(body: Body, deadline: Instant) -> Result<Body, Error> {
    let late =
        |_| Error::new(Outcome::NotProcessed, ErrorKind::Timeout, "the request's body was not ready in time");
    let collected = timeout_at(deadline, body.collect()).await.map_err(late)?;
    let collected = collected.map_err(|error| error.with_outcome(Outcome::NotProcessed))?;
    Ok(if collected.trailers().is_some() { Body::new(collected) } else { collected.to_bytes().into() })
}
