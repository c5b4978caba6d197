//! One request, through as many attempts as are safe.

mod early;
mod head;
mod ledger;
mod sickness;
mod silence;
mod verdicts;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use http::request::Parts;
use http::{HeaderValue, Method, Request, Response, StatusCode};
use http_body::Body as _;
use larkwire_h3::Profile;
use tokio::time::{Instant, sleep, timeout_at};

use super::announcement::LastReading;
use super::authority;
use super::declared::held_to_its_length;
use super::hedge::{Answer, End, Hedges};
use super::latest::{Departure, Latest};
use super::link::Link;
use super::metrics::{Attempts, Meter, Metrics, raw_size};
use super::navigator::Hearing;
use super::oversight::{self, Peer, SentHandle};
use super::payments::{self, Freshness};
use super::peer_kind::PeerKind;
use super::prepared::{HandleUnused, Prepared};
use super::read_ahead::read_ahead;
use super::repeat::{Past, Safeguard};
use super::retry::{Failure, Remedy, RetryPolicy, left_behind};
use super::route::{Caution, Class, Detour, Need, Rank, Route, Routes};
use super::success::{Streaming, Write};
use super::upload::Upload;
use crate::connection::EarlyRequest;
use crate::deadline::{SUSPENSION, after};
use crate::order::ORDER;
use crate::payment::{self, Drawn, Handle};
use crate::sick_notice::SickNotice;
use crate::stream_limit::StreamLimit;
use crate::whole_writes::{FLAG, STREAM, declares_stream};
use crate::{Body, Error, ErrorKind, HeaderBytes, Outcome, Timeouts, UploadProgress, semantics, untimed};

/// How long a refused request waits for another edge before it asks the first again.
const DETOUR_TIMEOUT: Duration = Duration::from_millis(1500);
/// A body may take so long to upload that it matters to its deadline, if it is longer than this.
const LONG_BODY_BYTES: u64 = 16 * 1024;

pub(super) struct Call {
    pub(super) route: Arc<Route>,
    head: Arc<Parts>,
    body: Upload,
    has_body: bool,
    /// Of a long body that may be sent again. The time in which that moves does not count.
    progress: Option<UploadProgress>,
    pub(super) handle: Option<Handle>,
    /// That of the link whose stamp the handle has.
    last_reading: Option<LastReading>,
    /// `None` for a read.
    pub(super) write: Option<Write>,
    /// The app has a copy of the handle, so its key and stamp can never change.
    prepared: Option<Prepared>,
    /// The key is the client's choice, and not the app's.
    key_is_drawn: bool,
    /// An edge has turned away a key that the app chose, and so has not said whether an earlier call paid with it.
    own_key_is_unchecked: bool,
    past: Past,
    /// The status of the last refusal with no verdict, which has been asked about.
    doubted: Option<StatusCode>,
    pub(super) timeouts: Timeouts,
    pub(super) profile: Profile,
    pub(super) latest: Option<(Latest, Departure)>,
    /// A latest value's number, which all of its attempts carry.
    order: Option<u64>,
    accepted: Instant,
    pub(super) deadline: Instant,
    attempts: u32,
    /// Since when it has waited to hear from an edge, if an attempt has failed and the app stayed awake.
    waiting_since: Option<Instant>,
    /// When the first attempt had its link, and whether that was older than the request.
    first_link: Option<(Instant, bool)>,
    meter: Option<Meter>,
    policy: RetryPolicy,
    was_shed: bool,
    /// The way to another edge, after a refusal.
    detour: Option<Arc<Detour>>,
    /// Those at which an attempt waits, and which have said that it may be in vain.
    sick_edges: Vec<SocketAddr>,
}

impl Call {
    pub(super) async fn new(routes: &Routes, request: Request<Body>) -> Result<Self, Error> {
        let (mut head, mut body) = request.into_parts();
        let prepared = head.extensions.remove::<Prepared>();
        prepared.iter().for_each(Prepared::begin_call);
        let key_is_drawn = match &prepared {
            Some(prepared) => prepared.key_is_drawn(),
            None => !head.headers.contains_key(payment::KEY),
        };
        let handle = prepared.as_ref().map(|prepared| prepared.handle().clone());
        let fail = |error| {
            conclude(error, prepared.as_ref().is_some_and(Prepared::has_other_calls), handle.as_ref())
        };

        if handle.is_none() && head.headers.contains_key(payment::STAMP) {
            let cause = "the request has a handle's headers: pass the handle to `Client::resume` instead";
            return Err(Error::new(Outcome::OutcomeUnknown, ErrorKind::InvalidRequest, cause));
        }
        if handle.is_none() && !head.method.is_safe() && head.headers.contains_key(payment::SECRET) {
            let cause = "the client draws each payment's `larkwire-secret` itself: keep a handle from `Client::prepare` instead";
            return Err(Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause));
        }
        let mut call = Self::start(routes, head).map_err(fail)?;
        handle.iter().try_for_each(|handle| head::check_against(&call.head, handle)).map_err(fail)?;
        body = held_to_its_length(body, &call.head.headers);
        if let (None, Some(length)) = (body.as_bytes(), body.size_hint().exact()) {
            body = Box::pin(read_ahead(body, length, call.deadline)).await.map_err(fail)?;
        }
        call.prepared = prepared;
        call.key_is_drawn = key_is_drawn;
        call.handle = handle.or_else(|| payments::implicit_handle(&call.head));
        call.latest = call.head.extensions.get().cloned().map(|latest| (latest, Departure::default()));
        if call.latest.is_some() && call.handle.is_some() {
            let cause =
                "a payment cannot be a latest value, since a newer one would replace it: give it no name";
            return Err(call.fail(Error::new(Outcome::NotProcessed, ErrorKind::InvalidRequest, cause)));
        }
        let is_untimed = call.is_timed_by_caller() && body.as_bytes().is_none();
        let limit = if is_untimed { Duration::MAX } else { call.timeouts.head };
        call.write = Write::of(&call.head, &body, call.accepted, limit);
        call.has_body = !body.is_end_stream();
        let is_long = call.has_body && body.size_hint().upper().is_none_or(|bytes| bytes > LONG_BODY_BYTES);
        if is_long && (call.handle.is_some() || call.safeguard() != Safeguard::None) {
            call.progress = Some(
                Arc::make_mut(&mut call.head).extensions.get_or_insert_default::<UploadProgress>().clone(),
            );
        }
        call.body = Upload::new(body, call.head.extensions.get().copied().unwrap_or_default());
        Ok(call)
    }

    /// A call that goes where `request` would, but only to [`prepare`](Self::prepare) it.
    pub(super) fn bodiless<B>(routes: &Routes, request: &Request<B>) -> Result<Self, Error> {
        let (mut head, ()) = Request::new(()).into_parts();
        head.uri = request.uri().clone();
        head.headers = request.headers().clone();
        head.extensions = request.extensions().clone();
        Self::start(routes, head)
    }

    fn start(routes: &Routes, mut head: Parts) -> Result<Self, Error> {
        // The URI as the app wrote it says which machine to dial.
        let route = routes.select(&head.uri)?;
        head::settle(&mut head)?;
        if head.extensions.get::<Streaming>().is_some() {
            head.headers.insert(STREAM, FLAG);
        }
        let timeouts = head.extensions.get().copied().or(routes.context().timeouts).unwrap_or_else(|| {
            head.extensions.insert(StreamLimit(super::timeouts::STREAM));
            super::timeouts::default_for(&head.headers)
        });
        if routes.context().has_edges && head.method.is_safe() {
            head.extensions.insert(SickNotice::default());
        }
        let accepted = Instant::now();
        Ok(Self {
            route,
            profile: semantics::profile(&head.method, &head.headers),
            head: Arc::new(head),
            body: Upload::Memory(Default::default()),
            has_body: false,
            progress: None,
            handle: None,
            last_reading: None,
            write: None,
            prepared: None,
            key_is_drawn: false,
            own_key_is_unchecked: false,
            past: Past::NoneRan,
            doubted: None,
            timeouts,
            latest: None,
            order: None,
            accepted,
            deadline: after(accepted, timeouts.head),
            attempts: 0,
            waiting_since: None,
            first_link: None,
            meter: None,
            policy: RetryPolicy::default(),
            was_shed: false,
            detour: None,
            sick_edges: Vec::new(),
        })
    }

    /// Makes attempts until one brings a response.
    pub(super) async fn run(&mut self) -> Result<Answer, Error> {
        if !self.may_send_after(self.past()) {
            let cause = "the request's server keeps no ledger, so sending it again could run it twice";
            return Err(self.fail(Error::new(Outcome::OutcomeUnknown, ErrorKind::InvalidRequest, cause)));
        }
        let hedges = Hedges::default();
        let answer = tokio::select! {
            biased;
            answer = self.make_attempts(&hedges) => answer,
            answer = hedges.answer() => Ok(answer),
        };
        self.detour = None;
        let (mut response, link) = match answer {
            Ok(answer) => answer,
            Err(error) => match hedges.last_chance().await {
                End::Answered(answer) => answer,
                End::Refused(Some(refusal)) if self.past() == Past::LeftOpen => refusal,
                End::Refused(None) if self.past() == Past::LeftOpen && !self.own_key_is_unchecked => {
                    return Err(error.with_outcome(Outcome::NotProcessed));
                }
                End::Refused(_) | End::Unknown => return Err(error),
            },
        };
        if let Some(prepared) = &self.prepared
            && self.is_refused_for_certain(&response)
        {
            prepared.give_back();
            response.extensions_mut().insert(HandleUnused);
        }
        self.past = Past::Answered;
        // A later attempt begins only when the response is read, and the writer of an open upload cannot wait for that.
        if !self.may_duplicate() {
            self.body.end_replays();
        }
        self.route.budget.earn();
        // Under a ration, followers would take the phone past its share.
        if std::mem::take(&mut self.was_shed) && !link.is_rationed() {
            self.route.shed.line(self.profile).call_followers();
        }
        response.extensions_mut().insert(Attempts(self.attempts));
        let meter = self.measure(&response, &link);
        response.extensions_mut().insert(meter);
        if let Some(handle) = &self.handle {
            let handle = payments::handle_after(&response, handle.clone());
            response.extensions_mut().insert(handle);
        }
        Ok((response, link))
    }

    fn measure(&mut self, response: &Response<Body>, link: &Link) -> Meter {
        let (edge, protocol, attempts) = (link.target.address, response.version(), self.attempts);
        if let Some(meter) = &self.meter {
            meter.update(|metrics| *metrics = Metrics { edge, protocol, attempts, ..*metrics });
            return meter.clone();
        }
        let (sent, reused_connection) = self.first_link.expect("a response follows an attempt");
        let compressed = response.extensions().get::<HeaderBytes>().map(|bytes| bytes.encoded);
        let metrics = Metrics {
            edge,
            protocol,
            attempts,
            reused_connection,
            sent: sent - self.accepted,
            head: self.accepted.elapsed(),
            finished: None,
            request_header_bytes: compressed.unwrap_or_else(|| raw_size(&self.head.headers)),
            request_body_bytes: 0,
            response_header_bytes: raw_size(response.headers()),
            response_body_bytes: 0,
        };
        let meter = Meter::new(self.accepted, metrics);
        self.body.report_to(&meter);
        self.meter.insert(meter).clone()
    }

    /// Goes on after the response's body has failed or fallen silent on `link`. The new head must come by `deadline`.
    pub(super) async fn run_again(
        &mut self,
        link: &Link,
        error: Error,
        deadline: Instant,
    ) -> Result<Answer, Error> {
        self.deadline = deadline;
        self.recover(link, Failure::on(link, error)).await?;
        self.run().await
    }

    /// A handle for the ledger that this request would meet, with the app's `key` or a new one.
    pub(super) async fn prepare(mut self, key: Option<HeaderValue>) -> Result<Prepared, Error> {
        loop {
            let link = self.link().await?;
            ledger::check_takes_handles(&link)?;
            let stamp = match self.ledger_of(&link, Freshness::New).await {
                Ok(stamp) => stamp,
                Err(failure) => {
                    self.own_key_is_unchecked |= key.is_some() && failure.error.kind() == ErrorKind::Rejected;
                    self.recover(&link, failure).await?;
                    continue;
                }
            };
            self.keep_detour(&link);
            let key_is_drawn = key.is_none();
            let handle = match key {
                Some(key) => Handle::with_key(key, stamp),
                None => Handle::within(payments::open_slots(&link), stamp),
            };
            let handle = handle.with_reading(payments::last_reading(&link).lock().clone());
            return Ok(self.route.context.prepared.add(handle.at(&self.head.uri), key_is_drawn));
        }
    }

    /// With the other calls that have its handle, which can begin at any time.
    fn past(&self) -> Past {
        let has_others = self.prepared.as_ref().is_some_and(Prepared::has_other_calls);
        self.past.max(if has_others { Past::MayHaveRun } else { Past::NoneRan })
    }

    fn may_have_run(&self) -> bool {
        self.past() != Past::NoneRan
    }

    /// A stream's head says nothing of its upload.
    pub(super) fn progress_unless_a_stream(&self, response: &Response<Body>) -> Option<UploadProgress> {
        let progress = self.head.extensions.get::<UploadProgress>()?;
        let is_stream = declares_stream(&self.head.headers) || declares_stream(response.headers());
        (!is_stream).then(|| progress.clone())
    }

    fn set_departure(&self, has_left: bool) {
        if let Some((_, departure)) = &self.latest {
            departure.set(has_left);
        }
    }

    fn safeguard(&self) -> Safeguard {
        Safeguard::of(&self.head, self.profile, self.handle.as_ref())
    }

    fn may_send_after(&self, past: Past) -> bool {
        self.safeguard().allows_attempt_after(past) && self.body.can_replay()
    }

    /// Whether another attempt is safe even if the open one runs.
    fn may_repeat(&self) -> bool {
        self.may_send_after(self.past.max(Past::MayHaveRun))
    }

    /// Whether another attempt is safe, and would leave an open one unharmed.
    pub(super) fn may_duplicate(&self) -> bool {
        self.may_repeat() && self.body.has_ended()
    }

    fn fail(&self, error: Error) -> Error {
        // A handle with no stamp cannot be resumed. If no attempt ran, the app can send its own key again instead.
        let handle = self.handle.as_ref().filter(|handle| self.may_have_run() || handle.stamp().is_some());
        conclude(error, self.may_have_run() || self.own_key_is_unchecked, handle)
    }

    fn has_own_key(&self) -> bool {
        self.handle.is_some() && !self.key_is_drawn
    }

    async fn make_attempts(&mut self, hedges: &Hedges) -> Result<Answer, Error> {
        loop {
            let (link, early) = self.link_and_early_request().await?;
            self.first_link.get_or_insert_with(|| (Instant::now(), link.connected_at <= self.accepted));
            let began = Instant::now();
            match self.attempt(&link, early, hedges).await {
                Ok(response) => {
                    self.keep_detour(&link);
                    return Ok((response, link));
                }
                Err(failure) => {
                    if let Some(moved) = self.progress.as_ref().and_then(UploadProgress::moved) {
                        self.deadline = after(self.deadline, moved.saturating_duration_since(began));
                    }
                    Box::pin(self.recover(&link, failure)).await?;
                }
            }
        }
    }

    /// A link to a server that speaks for the request's host.
    pub(super) async fn link(&mut self) -> Result<Link, Error> {
        let link = self.any_link().await?;
        let Err(foreign) = authority::check(&self.head, &link, &self.route.context) else { return Ok(link) };
        if !authority::is_worth_a_handshake(&link, &self.route.context) {
            return Err(self.fail(foreign));
        }
        self.route.forget(&Peer::of(&link, &self.route.context));
        let link = Box::pin(self.any_link()).await?;
        authority::check(&self.head, &link, &self.route.context).map_err(|error| self.fail(error))?;
        Ok(link)
    }

    fn need(&self) -> Need {
        let caution = if Safeguard::of(&self.head, self.profile, None).allows_attempt_after(Past::MayHaveRun)
        {
            Caution::Repeatable
        } else if self.handle.is_some() && !self.may_restamp() {
            Caution::Write
        } else {
            Caution::OnlyOnce
        };
        Need {
            rank: Rank { class: Class::of(self.profile), since: self.accepted },
            deadline: self.deadline,
            caution,
        }
    }

    async fn any_link(&mut self) -> Result<Link, Error> {
        let need = self.need();
        if let Some(detour) = &self.detour {
            let deadline = self.deadline.min(Instant::now() + DETOUR_TIMEOUT);
            match detour.link(Need { deadline, ..need }).await {
                Ok(link) => return Ok(link),
                Err(_) => self.detour = None,
            }
        }
        self.route.link(need).await.map_err(|error| self.fail(error.with_outcome(Outcome::NotProcessed)))
    }

    fn keep_detour(&mut self, link: &Link) {
        if let Some(detour) = self.detour.take() {
            detour.promote(link);
        }
    }

    async fn attempt(
        &mut self,
        link: &Link,
        early: Option<EarlyRequest>,
        hedges: &Hedges,
    ) -> Result<Response<Body>, Failure> {
        let checked = oversight::check(&self.head, link, &self.route.context, self.deadline).await;
        checked.map_err(|error| Failure { error, remedy: Remedy::None })?;
        if self.handle.is_some() {
            Box::pin(self.check_ledger(link)).await?;
        }
        if self.latest.is_some() && self.write.is_some() && self.order.is_none() {
            Box::pin(self.take_number(link)).await?;
        }
        let body = self.body.replay().ok_or_else(|| Failure {
            error: Error::new(
                Outcome::NotProcessed,
                ErrorKind::TooLarge,
                "the body is too long to send again",
            ),
            remedy: Remedy::None,
        })?;
        if !self.body.has_ended() {
            // Earlier attempts will never get the rest of the body, so what they answer is about a stalled one.
            hedges.cancel();
        }
        let mut head = self.head.clone();
        if let Some(handle) = &self.handle {
            debug_assert!(self.latest.is_none(), "no payment stands in for another");
            debug_assert!(
                link.kind == PeerKind::Edge || handle.stamp().is_none() && self.prepared.is_none(),
                "a plain server gets only the key"
            );
            debug_assert!(
                self.prepared.as_ref().is_none_or(|app| app.handle().key() == handle.key()),
                "the key of a handle that the app holds never changes"
            );
            SentHandle::note(&head, handle);
            let headers = &mut Arc::make_mut(&mut head).headers;
            handle.apply(headers);
            if self.key_is_drawn && !self.may_have_run() && handle.stamp().is_some() {
                let can_draw_again = self.prepared.is_none() && self.body.is_sure_to_be_kept();
                let drawn = if can_draw_again { Drawn::Steerable } else { Drawn::Fixed };
                headers.insert(payment::DRAWN, drawn.into());
            }
        }
        if self.route.context.tcp.is_some() && head.method == Method::GET && body.is_end_stream() {
            link.on_read(&self.head);
        }
        self.attempts += 1;
        self.set_departure(true);
        if self.attempts > 1 {
            self.route.context.stats.lock().retries += 1;
        }

        let (mut timeouts, this, own_link) = (self.remaining(), &*self, link.clone());
        if self.is_timed_by_caller() && !self.body.has_ended() {
            timeouts.head = Duration::MAX;
        }
        let profile = self.profile;
        let mut attempt = Box::pin(async move {
            let mut response = match early {
                Some(early) => Box::pin(own_link.see_out(early, &head, timeouts)).await?,
                None => own_link.send(&head, profile, body, timeouts).await?,
            };
            untimed::lift_limit(&mut response);
            Ok(response)
        });
        // `may_duplicate` is asked late, since a streamed body may outgrow what is kept of it.
        let leave = async move {
            // The main link is idle during a detour, so its silence limit has yet to start. Sitting out the
            // detour's first would make the request wait for both.
            tokio::select! {
                () = link.abandoned() => {}
                () = async { Box::pin(link.falls_silent()).await }, if this.detour.is_some() => {}
            }
            // A second attempt takes a streamed body from the first. If it is refused, the request can start again
            // here, unless this edge is draining.
            let may_take_over = this.may_repeat() && (!link.is_going_away() || this.detour.is_some());
            if !may_take_over && !this.may_duplicate() {
                Box::pin(this.upload_ends_unheard(link)).await;
            }
        };
        let sent = tokio::select! {
            biased;
            sent = &mut attempt => sent,
            () = async { Box::pin(this.outlasts_a_silence(link)).await }, if this.waiting_since.is_some() => {
                return Err(Failure { error: left_behind(), remedy: Remedy::None });
            }
            way = this.way_round_sickness(link) => {
                self.leave_open(attempt, link, hedges);
                return Err(self.go_round(link, way));
            }
            () = leave => {
                self.leave_open(attempt, link, hedges);
                // Whether it has run is now for `hedges` to say.
                Err(left_behind().with_outcome(Outcome::NotProcessed))
            }
        };
        self.judge(link, sent.map_err(|error| Failure::on(link, error))?).await
    }

    async fn take_number(&mut self, link: &Link) -> Result<(), Failure> {
        debug_assert!(self.order.is_none(), "every attempt of a value has the same number");
        let (route, uri, timeouts) = (self.route.clone(), self.head.uri.clone(), self.remaining());
        let number = async {
            let number = route.numbers.next(link, &uri, timeouts).await;
            number.map_err(|error| Failure::on(link, error.with_outcome(Outcome::NotProcessed)))
        };
        self.order = before_sending(link, number).await?;
        if let Some(number) = self.order {
            Arc::make_mut(&mut self.head).headers.insert(ORDER, number.into());
        }
        Ok(())
    }

    fn leave_open(
        &mut self,
        attempt: BoxFuture<'static, Result<Response<Body>, Error>>,
        link: &Link,
        hedges: &Hedges,
    ) {
        self.past = self.past.max(Past::LeftOpen);
        hedges.keep(attempt, link.clone(), self.terms(true), self.deadline);
    }

    async fn outlasts_a_silence(&self, link: &Link) {
        let Some(since) = self.waiting_since else { return std::future::pending().await };
        // Other requests may have shown the silence while this one paused.
        let since = since.min(link.quiet_since()).max(self.accepted);
        silence::outlasts(link, since, Link::silence_limit(Some(link), &self.route.context)).await;
    }

    /// Waits until a streamed body has ended while `link` is silent, for ever if it cannot be sent again.
    /// Any sooner, a second attempt would take the rest of the body from an edge that may be alive.
    async fn upload_ends_unheard(&self, link: &Link) {
        while !(self.may_duplicate() && link.is_silent()) {
            if !self.may_repeat() {
                return std::future::pending().await;
            }
            sleep(Hearing::PING_TIME).await;
        }
    }

    /// Waits until it is time for the next attempt, or fails if there is to be none.
    async fn recover(&mut self, link: &Link, Failure { error, remedy }: Failure) -> Result<(), Error> {
        if error.outcome() == Outcome::OutcomeUnknown {
            self.past = self.past.max(Past::MayHaveRun);
        }
        if self.has_own_key() && error.kind() == ErrorKind::Rejected {
            self.own_key_is_unchecked = true;
        }
        self.set_departure(self.may_have_run());
        let is_safe = self.may_send_after(self.past());
        // Doubt about a payment is the worst result for its payer, and worth the whole deadline.
        let is_patient = self.handle.is_some() && self.may_have_run();
        let pause = self.policy.pause_for(link.target.address, error.kind(), remedy, is_patient);
        if remedy == Remedy::Shed && is_safe {
            self.was_shed = true;
            if pause.is_none() || self.handle.is_none() && !self.route.budget.spend() {
                return self.wait_out_overload(link).await.then_some(()).ok_or_else(|| self.fail(error));
            }
        }
        let is_refused = !self.may_have_run() && pause != Some(Duration::ZERO);
        let limit = if is_refused { self.last_departure(link) } else { self.deadline };
        let Some(pause) = pause.filter(|pause| is_safe && Instant::now() + *pause < limit) else {
            return Err(self.fail(error));
        };
        tracing::debug!(%error, ?pause, "sending a request again");
        if matches!(remedy, Remedy::BackOff(_) | Remedy::AwaitLedger(_) | Remedy::Shed) {
            // Turns are taken, since the fault may be in either edge.
            let was_on_detour = self.detour.take().is_some();
            if !was_on_detour {
                self.detour = self.route.detour(&link.target);
            } else if remedy != Remedy::Shed {
                self.route.redirect_detour(&link.target);
            }
        } else if error.kind() == ErrorKind::Silent {
            self.detour = None;
        }
        let (failed, resumes) = (Instant::now(), Instant::now() + pause);
        if !pause.is_zero() {
            sleep(pause).await;
        }
        self.waiting_since = (resumes.elapsed() < SUSPENSION).then(|| match remedy {
            Remedy::BackOff(asked_for) | Remedy::AwaitLedger(asked_for) | Remedy::AskAgain(asked_for) => {
                failed + asked_for
            }
            Remedy::Resend | Remedy::Requeue => link.quiet_since(),
            Remedy::Shed | Remedy::None => failed,
        });
        Ok(())
    }

    /// A refused request gives up a little before its deadline, since an attempt that met that would end in doubt.
    fn last_departure(&self, link: &Link) -> Instant {
        self.deadline - DETOUR_TIMEOUT.min(self.timeouts.head / 4).max(2 * link.next_round_trip())
    }

    /// With no quick retry left, waits for its turn, or for those of others to find a better edge.
    async fn wait_out_overload(&mut self, overloaded: &Link) -> bool {
        let was_on_detour = self.detour.take().is_some();
        self.waiting_since = None;
        let chance = async {
            tokio::select! {
                () = self.route.leaves(&overloaded.target), if !was_on_detour => {}
                () = self.route.shed.line(self.profile).turn() => {}
            }
        };
        timeout_at(self.last_departure(overloaded), chance).await.is_ok()
    }

    fn is_timed_by_caller(&self) -> bool {
        self.head.extensions.get::<untimed::UntimedBody>().is_some()
    }

    /// Whether `response` is a ledger's refusal, and no attempt of any call with this handle may have run.
    fn is_refused_for_certain(&self, response: &Response<Body>) -> bool {
        self.safeguard() == Safeguard::Ledger
            && !self.may_have_run()
            && payment::Verdict::from_headers(response.headers()) == Some(payment::Verdict::Invalid)
    }

    fn remaining(&self) -> Timeouts {
        Timeouts { head: self.deadline.saturating_duration_since(Instant::now()), ..self.timeouts }
    }
}

/// Waits for what an attempt needs from `link` before it can leave, unless that link is abandoned first.
async fn before_sending<T>(
    link: &Link,
    need: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        met = need => met,
        () = link.abandoned() => Err(Failure::on(link, left_behind().with_outcome(Outcome::NotProcessed))),
    }
}

/// Turns an attempt's error into the whole request's.
pub(super) fn conclude(error: Error, may_have_run: bool, handle: Option<&Handle>) -> Error {
    let may_have_run = may_have_run && crate::safeguard::Safeguard::LastingDoubt.holds();
    if !may_have_run && error.outcome() == Outcome::NotProcessed {
        return error;
    }
    let error = error.with_outcome(Outcome::OutcomeUnknown);
    match handle {
        Some(handle) => error.with_handle(handle.clone()),
        None => error,
    }
}
