//! A request as its attempts carry it, and its way to a link.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::BoxFuture;
use http::request::Parts;
use http::{Method, Response};
use http_body::Body as _;
use larkwire_h3::{Guess, Profile};
use tokio::time::Instant;

use super::failure::{Failure, left_behind};
use super::head;
use super::machine::{Plan, Way};
use super::options::{LeaveBefore, Options};
use crate::client::announcement::LastReading;
use crate::client::authority;
use crate::client::link::Link;
use crate::client::navigator::Target;
use crate::client::oversight::{self, Peer};
use crate::client::record::Log;
use crate::client::route::{Class, Detour, Need, Rank, Route, Routes};
use crate::client::timeouts;
use crate::client::upload::Upload;
use crate::connection::EarlyRequest;
use crate::deadline::Deadline;
use crate::order::ORDER;
use crate::payment::{Handle, KEY};
use crate::whole_writes::{FLAG, STREAM};
use crate::{Body, Error, ErrorKind, Outcome, Timeouts, untimed};

/// How long a refused request waits for another edge before it asks the first again.
const DETOUR_TIMEOUT: Duration = Duration::from_millis(1500);

/// An attempt that has left. Dropping it cancels it.
pub(super) type Exchange = BoxFuture<'static, Result<Response<Body>, Error>>;

pub(super) struct Outgoing {
    pub(super) route: Arc<Route>,
    pub(super) head: Arc<Parts>,
    pub(super) body: Upload,
    pub(super) options: Options,
    pub(super) profile: Profile,
    pub(super) timeouts: Timeouts,
    pub(super) log: Log,
    pub(super) handle: Option<Handle>,
    /// That of the link whose stamp the handle has.
    pub(super) last_reading: Option<LastReading>,
    /// It is a latest value, and lacks the number that all of its attempts carry.
    pub(super) needs_number: bool,
    /// The way to another edge, after a refusal.
    pub(super) detour: Option<Arc<Detour>>,
    /// Those at which an attempt waits, and which have said that it may be in vain.
    pub(super) sick_edges: Vec<SocketAddr>,
}

impl Outgoing {
    /// It has neither its body nor its handle yet.
    pub(super) fn new(
        routes: &Routes,
        mut head: Parts,
        mut options: Options,
        log: Log,
    ) -> Result<Self, Error> {
        // The URI as the app wrote it says which machine to dial.
        let route = routes.select(&head.uri)?;
        head::settle(&mut head)?;
        if options.is_streaming {
            head.headers.insert(STREAM, FLAG);
        }
        let has_key = options.is_keyed || options.prepared.is_some() || head.headers.contains_key(KEY);
        let timeouts = options.timeouts.or(routes.context().timeouts).unwrap_or_else(|| {
            options.controls.stream_limit = Some(timeouts::STREAM);
            timeouts::default_for(&head.headers, has_key)
        });
        if routes.context().has_edges && (head.method.is_safe() || has_key) {
            options.controls.sick_notice = Some(Arc::default());
        }
        let (profile, guess) = route.classify(log.accepted(), &head);
        options.controls.guess = guess;
        Ok(Self {
            route,
            profile,
            needs_number: options.latest.is_some() && !profile.is_read(),
            head: Arc::new(head),
            body: Upload::default(),
            options,
            timeouts,
            log,
            handle: None,
            last_reading: None,
            detour: None,
            sick_edges: Vec::new(),
        })
    }

    /// A link to a server that speaks for the request's host.
    pub(super) async fn link(&mut self, plan: Plan) -> Result<Link, Error> {
        let link = self.any_link(plan).await?;
        let Err(foreign) = self.check_authority(&link) else { return Ok(link) };
        if !authority::is_worth_a_handshake(&link, &self.route.context) {
            return Err(foreign);
        }
        self.route.forget(&Peer::of(&link, &self.route.context));
        let link = Box::pin(self.any_link(plan)).await?;
        self.check_authority(&link)?;
        Ok(link)
    }

    fn check_authority(&self, link: &Link) -> Result<(), Error> {
        if self.options.is_edge_host {
            return Ok(());
        }
        authority::check(&self.head.uri, &link.target, || link.certificates(), &self.route.context)
    }

    pub(super) fn need(&self, plan: Plan) -> Need {
        let rank = Rank { class: Class::of(self.profile), since: self.log.accepted() };
        Need { rank, deadline: plan.deadline, caution: plan.caution }
    }

    async fn any_link(&mut self, plan: Plan) -> Result<Link, Error> {
        let need = self.need(plan);
        if let Some(detour) = &self.detour {
            let deadline = plan.deadline.min(Instant::now() + DETOUR_TIMEOUT);
            match detour.link(Need { deadline, ..need }).await {
                Ok(link) => return Ok(link),
                Err(_) => self.detour = None,
            }
        }
        self.route.link(need).await.map_err(|error| error.with_outcome(Outcome::NotProcessed))
    }

    /// Sets the way of the next attempt, after one has failed at `last`.
    pub(super) fn turn(&mut self, way: Way, last: &Target) {
        match way {
            Way::Same => {}
            Way::Main => self.detour = None,
            Way::Other { shuns_edge } => {
                let was_on_detour = self.detour.take().is_some();
                if !was_on_detour {
                    self.detour = self.route.detour(last);
                } else if shuns_edge {
                    self.route.redirect_detour(last);
                }
            }
        }
    }

    /// A burst shows only with its fourth request. If the first three have to wait, they do so with the rest.
    pub(super) fn join_burst(&mut self) {
        let guess = &mut self.options.controls.guess;
        if *guess == Some(Guess::Interactive) && self.route.has_led_a_burst(self.log.accepted(), &self.head) {
            *guess = Some(Guess::Bulk);
            self.profile = self.profile.or_bulk();
        }
    }

    /// At a full edge, the first three of each burst would otherwise take the time of interactive requests.
    async fn await_siblings(&mut self) {
        if let Some(until) = self.route.may_lead_until(self.log.accepted(), &self.head) {
            tokio::time::sleep_until(until).await;
            self.join_burst();
        }
    }

    /// `link` has served the request. If a detour led to it, it becomes the main one.
    pub(super) fn keep_detour(&mut self, link: &Link) {
        if let Some(detour) = self.detour.take() {
            detour.promote(link);
        }
    }

    /// Does all that must be done on `link` before an attempt can leave, and gives that attempt's body.
    pub(super) async fn make_ready(&mut self, link: &Link, plan: Plan) -> Result<Body, Failure> {
        let peer = || Peer::of(link, &self.route.context);
        oversight::check(self.options.check_peer.as_ref(), peer, plan.deadline)
            .await
            .map_err(Failure::lasting)?;
        if self.options.controls.guess == Some(Guess::Interactive) && link.sends_scouts() {
            Box::pin(self.await_siblings()).await;
        }
        if self.handle.is_some() {
            Box::pin(self.fit_handle(link, plan)).await?;
        }
        if self.needs_number {
            Box::pin(self.take_number(link, plan)).await?;
        }
        // A read may have left already as early data, and its answer may be there.
        let is_overdue = Instant::now() >= plan.deadline && !self.profile.is_read();
        if is_overdue || self.options.leave_before.is_some_and(|LeaveBefore(time)| SystemTime::now() >= time)
        {
            return Err(too_late());
        }
        self.body.replay(&self.log).map_err(Failure::lasting)
    }

    async fn take_number(&mut self, link: &Link, plan: Plan) -> Result<(), Failure> {
        let number = async {
            let number = self.route.numbers.next(link, &self.head.uri, self.timeouts_until(plan.deadline));
            let number = Deadline::at(plan.deadline).bound(number).await.ok_or_else(too_late)?;
            number.map_err(|error| Failure::on(link, error.with_outcome(Outcome::NotProcessed)))
        };
        if let Some(number) = before_sending(link, number).await? {
            self.needs_number = false;
            Arc::make_mut(&mut self.head).headers.insert(ORDER, number.into());
        }
        Ok(())
    }

    /// Sends `head` on `link` when it is first polled, unless it has left as early data.
    pub(super) fn exchange(
        &self,
        link: &Link,
        head: Arc<Parts>,
        body: Body,
        early: Option<EarlyRequest>,
        Plan { deadline, .. }: Plan,
    ) -> Exchange {
        if self.route.context.tcp.is_some() && head.method == Method::GET && body.is_end_stream() {
            link.on_read(&self.head);
        }
        let mut timeouts = self.timeouts_until(deadline);
        if self.options.controls.is_untimed && !self.body.has_ended() {
            timeouts.head = Duration::MAX;
        }
        let link = link.clone();
        let profile = self.profile;
        let controls = self.options.controls.clone();
        Box::pin(async move {
            let mut response = match early {
                Some(early) => Box::pin(link.see_out(early, &head, &controls, timeouts)).await?,
                None => link.send(&head, &controls, profile, body, timeouts).await?,
            };
            untimed::lift_limit(&mut response);
            Ok(response)
        })
    }

    pub(super) fn timeouts_until(&self, deadline: Instant) -> Timeouts {
        Timeouts { head: deadline.saturating_duration_since(Instant::now()), ..self.timeouts }
    }
}

fn too_late() -> Failure {
    let cause = "the request's time ran out before it could leave";
    Failure::lasting(Error::new(Outcome::NotProcessed, ErrorKind::Timeout, cause))
}

/// Waits for what an attempt needs from `link` before it can leave, unless that link is abandoned first.
pub(super) async fn before_sending<T>(
    link: &Link,
    need: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        met = need => met,
        () = link.abandoned() => Err(Failure::on(link, left_behind().with_outcome(Outcome::NotProcessed))),
    }
}
