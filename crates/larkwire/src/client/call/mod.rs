//! One request, through as many attempts as are safe.
//!
//! The `machine` decides, and a [`Call`] carries its actions out. `outgoing` has the request and does the I/O of an
//! attempt, and `attempts` tells the machine what came of it.

mod attempts;
mod early;
mod failure;
pub(super) mod head;
mod ledger;
mod machine;
mod options;
mod outgoing;
pub(super) mod payments;
mod watch;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use http::request::Parts;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode};
use http_body::Body as _;
use larkwire_h3::OnSilence;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::attempts::Attempts;
pub(super) use self::attempts::Reply;
use self::failure::Failure;
pub(super) use self::failure::{conclude, left_behind};
pub(super) use self::machine::retry_after;
use self::machine::{
    Action, AttemptId, Delivery, Event, Finish, Key, Kind, Machine, Payment, Plan, Remedy, Ruling, Turn, Wait,
};
pub(super) use self::options::LeaveBefore;
use self::options::Options;
pub use self::options::SafeToRunLate;
use self::outgoing::Outgoing;
use self::payments::Freshness;
pub use self::payments::{Keyed, Status};
use self::watch::Seen;
use super::latest::{Departure, Latest};
use super::link::Link;
use super::metrics;
use super::navigator::Target;
use super::oversight::Peer;
use super::prepared::{HandleUnused, Prepared};
use super::record::{Attempt, Log, raw_size};
use super::route::{Route, Routes};
use super::success::Write;
use super::upload::{Replay, Upload};
use crate::deadline::after;
use crate::payment::{self, Handle};
use crate::whole_writes::declares_stream;
use crate::{Body, Error, ErrorKind, HeaderBytes, Outcome, UploadProgress};

/// A body may take so long to upload that it matters to its deadline, if it is longer than this.
const LONG_BODY_BYTES: u64 = 16 * 1024;

pub(super) struct Call {
    request: Outgoing,
    attempts: Attempts,
    key_is_drawn: bool,
    /// `None` for a read.
    pub(super) write: Option<Write>,
    /// Of a long body that may be sent again. The time in which that moves does not count.
    long_upload: Option<UploadProgress>,
    /// Where the latest attempt has failed.
    last_edge: Option<Target>,
    /// When the silence in which it has failed will have lasted for the request's [`MaxSilence`](crate::MaxSilence).
    silence_ends_it_at: Option<Instant>,
}

/// The machine's next action, or its last if an attempt that was left open has brought that about.
type Step = Result<Action, Finish>;

impl Call {
    pub(super) async fn new(routes: &Routes, request: Request<Body>, log: Log) -> Result<Box<Self>, Error> {
        let (mut head, body) = request.into_parts();
        let options = Options::take(&mut head);
        let prepared = options.prepared.clone();
        prepared.iter().for_each(Prepared::begin_call);
        let fail = |error| {
            let outcome =
                Machine::outcome_before_start(prepared.as_ref().is_some_and(Prepared::has_other_calls));
            conclude(error, outcome, prepared.as_ref().map(Prepared::handle))
        };
        if prepared.is_none() {
            head::check_has_no_handle(&head)?;
        }
        let mut request = Outgoing::new(routes, head, options, log).map_err(fail)?;
        request.handle = match &prepared {
            Some(prepared) => {
                head::check_against(&request.head, prepared.handle()).map_err(fail)?;
                Some(prepared.handle().clone())
            }
            None => payments::implicit_handle(&request.head, request.options.is_keyed),
        };
        // Its key may have yet to join its headers.
        if request.handle.is_some() && !head::is_query(&request.head) {
            request.profile.effect = larkwire_h3::Effect::Payment;
        }
        if request.options.latest.is_some() && request.handle.is_some() {
            let cause =
                "a payment cannot be a latest value, since a newer one would replace it: give it no name";
            return Err(fail(Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause)));
        }
        let accepted = request.log.accepted();
        let deadline = after(accepted, request.timeouts.head);
        let body = Upload::settle(body, &request.head.headers, deadline).await.map_err(fail)?;

        let is_untimed = request.options.controls.is_untimed && body.as_bytes().is_none();
        let limit = if is_untimed { Duration::MAX } else { request.timeouts.head };
        let write = Write::of(&request.head, &body, request.options.latest.is_some(), accepted, limit);
        let is_long =
            !body.is_end_stream() && body.size_hint().upper().is_none_or(|bytes| bytes > LONG_BODY_BYTES);
        request.body = Upload::new(body, request.options.replay_limit);
        let kind = Self::kind_of(&request);
        let mut call = Box::new(Self::of(request, kind));
        call.write = write;
        if is_long && kind != (Kind::Write { may_run_late: false }) {
            call.long_upload = Some(call.request.options.controls.progress.get_or_insert_default().clone());
        }
        Ok(call)
    }

    /// A call that goes where `request` would, and is never sent.
    pub(super) fn bodiless<B>(routes: &Routes, request: &Request<B>) -> Result<Self, Error> {
        let request = Self::outgoing_like(routes, request)?;
        let kind = Self::kind_of(&request);
        Ok(Self::of(request, kind))
    }

    fn outgoing_like<B>(routes: &Routes, request: &Request<B>) -> Result<Outgoing, Error> {
        let (mut head, ()) = Request::new(()).into_parts();
        head.uri = request.uri().clone();
        head.headers = request.headers().clone();
        head.extensions = request.extensions().clone();
        let options = Options { prepared: None, latest: None, ..Options::take(&mut head) };
        let log = Log::new(&head.method, &head.uri);
        Outgoing::new(routes, head, options, log)
    }

    fn of(request: Outgoing, kind: Kind) -> Self {
        let is_question = head::is_query(&request.head);
        let machine = Machine::new(kind, is_question, request.log.accepted(), request.timeouts.head);
        Self {
            attempts: Attempts::new(machine, &request),
            request,
            key_is_drawn: matches!(kind, Kind::Payment(Payment { key: Key::Drawn, .. })),
            write: None,
            long_upload: None,
            last_edge: None,
            silence_ends_it_at: None,
        }
    }

    fn kind_of(Outgoing { head, options, handle, profile, .. }: &Outgoing) -> Kind {
        let may_run_late = options.may_run_late;
        match (handle, &options.prepared) {
            (Some(handle), prepared) => {
                let is_drawn =
                    prepared.as_ref().map_or(key_of(&head.headers) == Key::Drawn, Prepared::key_is_drawn);
                Kind::Payment(Payment {
                    key: if is_drawn { Key::Drawn } else { Key::Own },
                    is_held: prepared.is_some(),
                    has_stamp: handle.stamp().is_some(),
                    may_run_late,
                })
            }
            _ if profile.is_read() => Kind::Read,
            _ => Kind::Write { may_run_late },
        }
    }

    /// Makes attempts until one brings a response.
    pub(super) async fn run(&mut self) -> Result<Reply, Error> {
        let action = self.attempts.tell(Event::Start);
        self.follow(action).await
    }

    /// Goes on after the response's body has failed or fallen silent on `link`.
    pub(super) async fn run_again(
        &mut self,
        link: &Link,
        error: Error,
        again: Again,
    ) -> Result<Reply, Error> {
        if !again.headers.is_empty() {
            Arc::make_mut(&mut self.request.head).headers.extend(again.headers);
        }
        let failure = self.failure_on(link, error);
        let setback = failure.setback(link);
        self.last_edge = Some(link.target.clone());
        let cut = Event::Cut { setback, deadline: again.deadline, has_advanced: again.has_advanced };
        let action = self.attempts.fail(cut, failure.error);
        self.follow(action).await
    }

    /// A call that is only to [`prepare`](Self::prepare) `request`.
    pub(super) fn for_handle<B>(routes: &Routes, request: &Request<B>) -> Result<Self, Error> {
        let key = key_of(request.headers());
        let payment = Payment { key, is_held: true, has_stamp: false, may_run_late: false };
        Ok(Self::of(Self::outgoing_like(routes, request)?, Kind::Payment(payment)))
    }

    /// A handle for the ledger that the request would meet, with the app's key or a new one.
    pub(super) async fn prepare(mut self, own_key: Option<HeaderValue>) -> Result<Prepared, Error> {
        let mut action = self.attempts.tell(Event::Start);
        let (link, stamp) = loop {
            action = match action {
                Action::Send(plan) => match self.request.link(plan).await {
                    Ok(link) => {
                        ledger::check_takes_handles(&link)?;
                        match self.request.ledger_of(&link, Freshness::New, plan).await {
                            Ok(stamp) => break (link, stamp),
                            Err(failure) => self.hindered(&link, failure),
                        }
                    }
                    Err(error) => self.attempts.fail(Event::Unreachable, error),
                },
                Action::Wait(wait) => self.wait(wait).await.unwrap_or_else(Action::Finish),
                Action::Finish(Finish::Fail(outcome)) => return Err(self.fail(outcome)),
                Action::Finish(Finish::Deliver(_)) | Action::Continue => {
                    unreachable!("nothing has been sent")
                }
            };
        };
        self.request.keep_detour(&link);
        let handle = match own_key {
            Some(key) => Handle::with_key(key, stamp),
            None => Handle::within(payments::open_slots(&link), stamp),
        };
        let handle = handle.with_reading(payments::last_reading(&link).lock().clone());
        Ok(self.request.route.context.prepared.add(handle.at(&self.request.head.uri), self.key_is_drawn))
    }

    /// The server that the request would go to.
    pub(super) async fn peer(mut self) -> Result<Peer, Error> {
        let link = self.request.link(self.attempts.machine.plan()).await?;
        Ok(Peer::of(&link, &self.request.route.context))
    }

    pub(super) async fn early_peer(self) -> Result<Peer, Error> {
        self.request.early_peer(self.attempts.machine.plan()).await
    }

    pub(super) fn route(&self) -> &Arc<Route> {
        &self.request.route
    }

    pub(super) fn head(&self) -> &Parts {
        &self.request.head
    }

    pub(super) fn handle(&self) -> Option<&Handle> {
        self.request.handle.as_ref()
    }

    pub(super) fn log(&self) -> &Log {
        &self.request.log
    }

    pub(super) fn deadline(&self) -> Instant {
        self.attempts.machine.deadline()
    }

    pub(super) fn stall_limit(&self) -> Duration {
        self.request.timeouts.body_stall
    }

    pub(super) fn latest(&self) -> Option<(Latest, Departure)> {
        self.request.options.latest.clone().zip(self.attempts.departure.clone())
    }

    /// Whether another attempt is safe, and would leave an open one unharmed.
    pub(super) fn may_duplicate(&self) -> bool {
        self.attempts.machine.may_repeat() && self.request.body.state() == Replay::Shared
    }

    /// A stream's head says nothing of its upload.
    pub(super) fn progress_unless_a_stream(&self, response: &Response<Body>) -> Option<UploadProgress> {
        let progress = self.request.options.controls.progress.as_ref()?;
        let is_stream = declares_stream(&self.request.head.headers) || declares_stream(response.headers());
        (!is_stream).then(|| progress.clone())
    }

    async fn follow(&mut self, mut action: Action) -> Result<Reply, Error> {
        loop {
            let step = match action {
                Action::Send(plan) => self.attempt(plan).await,
                Action::Wait(wait) => Box::pin(self.wait(wait)).await,
                Action::Finish(Finish::Deliver(delivery)) => return Ok(self.deliver(delivery)),
                Action::Finish(Finish::Fail(outcome)) => return Err(self.fail(outcome)),
                Action::Continue => unreachable!("each step ends with an event that calls for another"),
            };
            action = step.unwrap_or_else(Action::Finish);
        }
    }

    async fn attempt(&mut self, plan: Plan) -> Step {
        let began = self.request.log.elapsed();
        let deadline = self.silence_ends_it_at.take().map_or(plan.deadline, |time| time.min(plan.deadline));
        let search = self.request.link_and_early_read(Plan { deadline, ..plan });
        let (link, early) = self.attempts.meanwhile(pin!(search)).await?;
        if early.is_some() {
            self.attempts.tell(Event::SentEarly);
        }
        let link = match link {
            Ok(link) => link,
            Err(error) => return Ok(self.attempts.fail(Event::Unreachable, error)),
        };
        let early = early.filter(|early| link.quic().is_some_and(|it| early.request.is_open_on(it)));
        let connected = Instant::now();
        let ready = self.attempts.meanwhile(pin!(self.request.make_ready(&link, plan))).await?;
        let body = match ready {
            Ok(body) => body,
            Err(failure) => {
                self.credit_upload(connected);
                return Ok(self.hindered(&link, failure));
            }
        };

        let may_have_run = self.attempts.machine.may_have_run() || self.attempts.has_other_calls();
        let head = self.request.head_for(&link, self.key_is_drawn && !may_have_run);
        let id = match &early {
            Some(early) => early.id,
            None => self.record_attempt(&link, began, connected),
        };
        if id.0 > 0 {
            self.request.route.context.stats.lock().retries += 1;
        }
        let has_stamp = self.handle().and_then(Handle::stamp).is_some();
        let Action::Wait(Wait::Answer(watch)) = self.attempts.tell(Event::Sent { attempt: id, has_stamp })
        else {
            unreachable!("an attempt that has left is waited for")
        };
        let mut exchange = self.request.exchange(&link, head, body, early.map(|it| it.request), plan);
        let seen =
            self.attempts.meanwhile(pin!(self.request.watch(&mut exchange, &link, watch, plan))).await?;
        self.credit_upload(connected);

        let (failure, stays_open) = match seen {
            Seen::End(Ok(response)) => return self.on_response(id, (response, link), plan).await,
            Seen::End(Err(error)) => (self.failure_on(&link, error), false),
            Seen::LongSilence => (Failure::lasting(left_behind()), false),
            Seen::Silence => (self.failure_on(&link, left_behind()), true),
            Seen::Sickness(way) => {
                self.request.sick_edges.push(link.target.address);
                self.request.detour = way;
                let cause = "the edge's backends do not answer";
                let error = Error::new(Outcome::OutcomeUnknown, ErrorKind::Timeout, cause);
                (Failure { error, remedy: Remedy::Resend }, true)
            }
        };
        self.last_edge = Some(link.target.clone());
        let event = if stays_open {
            self.attempts.leave_open(id, &link, exchange);
            Event::Silent(failure.setback(&link))
        } else {
            self.attempts.end_of(id, &link, &failure)
        };
        Ok(self.attempts.fail(event, failure.error))
    }

    /// A limit on silence holds for the whole request, and so for the search for another link too.
    fn failure_on(&mut self, link: &Link, error: Error) -> Failure {
        if let Some((limit, OnSilence::Fail)) = self.request.options.controls.silence()
            && error.kind() == ErrorKind::Silent
        {
            let end = after(link.heard_at().max(self.request.log.accepted()), limit.get());
            if end <= Instant::now() {
                return Failure::lasting(error);
            }
            self.silence_ends_it_at = Some(end);
        }
        Failure::on(link, error)
    }

    fn record_attempt(&self, link: &Link, began: Duration, connected: Instant) -> AttemptId {
        let log = &self.request.log;
        let mut record = log.record();
        if record.head.is_none() {
            record.request_header_bytes = raw_size(&self.request.head.headers);
        }
        drop(record);
        AttemptId(log.add(Attempt {
            edge: link.target.address,
            protocol: link.protocol(),
            round_trip: Some(link.next_round_trip()),
            reused_connection: link.connected_at <= log.accepted(),
            began,
            connected: connected - log.accepted(),
            sent: log.elapsed(),
            ended: None,
            result: None,
        }))
    }

    async fn on_response(&mut self, id: AttemptId, (response, link): Reply, plan: Plan) -> Step {
        let mut ruling = Ruling::of(&response);
        if let Some(unchecked) = ruling {
            let mut heeds = Box::pin(self.request.heeds_verdicts(&link, plan));
            let is_own = self.attempts.meanwhile(heeds.as_mut()).await?;
            ruling = is_own.then(|| self.request.hear(&link, &response, unchecked));
        }
        self.last_edge = Some(link.target.clone());
        Ok(self.attempts.answer(id, (response, link), ruling).await)
    }

    fn hindered(&mut self, link: &Link, failure: Failure) -> Action {
        self.last_edge = Some(link.target.clone());
        self.attempts.fail(Event::Hindered(failure.setback(link)), failure.error)
    }

    fn credit_upload(&mut self, since: Instant) {
        if let Some(moved) = self.long_upload.as_ref().and_then(UploadProgress::moved) {
            self.attempts.machine.extend_deadline(moved.saturating_duration_since(since));
        }
    }

    async fn wait(&mut self, wait: Wait) -> Step {
        let Self { request, attempts, last_edge, .. } = self;
        let last_edge = last_edge.as_ref().expect("only a failure is followed by a wait");
        request.join_burst();
        let event = match wait {
            Wait::Pause(pause) => {
                request.turn(pause.way, last_edge);
                if pause.until > Instant::now() {
                    attempts.meanwhile(pin!(sleep_until(pause.until))).await?;
                }
                Event::Time
            }
            // It waits for its turn, or for those of others to find a better edge.
            Wait::Turn(Turn { from, until, way }) => {
                let was_on_detour = request.detour.take().is_some();
                let route = &request.route;
                let turn = async {
                    if was_on_detour || route.is_at(last_edge) {
                        sleep_until(from).await;
                        route.shed.turn(request.profile, route.moves()).await;
                    }
                };
                if attempts.meanwhile(pin!(timeout_at(until, turn))).await?.is_err() {
                    return Ok(attempts.tell(Event::Time));
                }
                if request.route.is_at(last_edge) {
                    request.turn(way, last_edge);
                }
                Event::Turn
            }
            Wait::OpenAttempts => {
                request.detour = None;
                return Err(attempts.hear_out().await);
            }
            Wait::Answer(_) => unreachable!("an attempt waits for its own answer"),
        };
        Ok(attempts.tell(event))
    }

    fn deliver(&mut self, delivery: Delivery) -> Reply {
        let (mut response, link) = self.attempts.reply.take().expect("what is delivered has been kept");
        self.attempts.error = None;
        self.request.keep_detour(&link);
        if let Some(prepared) = &self.request.options.prepared
            && delivery.leaves_handle_unused
        {
            prepared.give_back();
            response.extensions_mut().insert(HandleUnused);
        }
        // A later attempt begins only when the response is read, and the writer of an open upload cannot wait for that.
        if !self.may_duplicate() {
            self.request.body.end_replays();
        }
        let Outgoing { route, profile, handle, log, .. } = &self.request;
        if self.request.options.latest.is_some() && response.status() == StatusCode::CONFLICT {
            route.numbers.hear_conflict(response.headers());
        }
        route.budget.lock().earn();
        route.shed.on_response(link.room(), delivery.was_refused.then_some(*profile));
        let mut record = log.record();
        if record.answered_by.replace(delivery.attempt.0).is_none() {
            record.status = Some(response.status());
            record.head = Some(log.elapsed());
            if let Some(compressed) = response.extensions().get::<HeaderBytes>() {
                record.request_header_bytes = compressed.encoded;
            }
            record.response_header_bytes = raw_size(response.headers());
        }
        response.extensions_mut().insert(metrics::Attempts(record.attempts.len() as u32));
        response.extensions_mut().insert(metrics::Meter::of(log.clone()));
        if let Some(handle) = handle {
            let handle = payments::handle_after(&response, handle.clone());
            response.extensions_mut().insert(handle);
        }
        (response, link)
    }

    fn fail(&mut self, outcome: Outcome) -> Error {
        self.request.detour = None;
        self.attempts.reply = None;
        let error = self.attempts.error.take().unwrap_or_else(|| {
            let cause = "the request's server keeps no ledger, so sending it again could run it twice";
            Error::new(outcome, ErrorKind::InvalidRequest, cause)
        });
        // A handle with no stamp cannot be resumed. If no attempt ran, the app can send its own key again instead.
        match self.handle() {
            Some(handle) if handle.stamp().is_some() || self.attempts.machine.may_have_run() => {
                conclude(error, outcome, Some(handle))
            }
            _ => conclude(error, outcome, None),
        }
    }
}

/// How a response is fetched again.
pub(super) struct Again {
    /// For the new head.
    pub(super) deadline: Instant,
    /// Earlier failures no longer count, as when the app has read more since.
    pub(super) has_advanced: bool,
    /// They replace the request's own of the same names.
    pub(super) headers: HeaderMap,
}

fn key_of(headers: &HeaderMap) -> Key {
    if headers.contains_key(payment::KEY) { Key::Own } else { Key::Drawn }
}
