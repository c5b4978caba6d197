//! One request to a backend whose response may be stored.
//!
//! It is a record that its holder polls, when its waker says so and at its deadline. No client holds it up.

use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use http::StatusCode;
use http_body_util::BodyExt;
use larkwire_h3::Field;
use larkwire_runtime::Body;
use larkwire_server::{Hold, ResponseHead};

use super::entry::{Entry, SharedHead};
use super::fill::{Fill, Filled};
use super::policy::{Arrival, Policy, Terms, shareable_news};
use super::rights;
use super::room::{Full, Room};
use super::store::{Found, Ticket};
use super::terms::terms;
use super::wish::{Extent, narrows};
use crate::backend::{Call, Delivery, Ending, Reply, ReplyBody, Upload};
use crate::fields::Fields;
use crate::head::{Head, Reservation};
use crate::narrow::begins_within;
use crate::outgoing::Outgoing;
use crate::refusal::Refusal;
use crate::routes::Route;
use crate::spool::Share;
use crate::whole::Whole;

/// A body that takes longer is passed to the client that asked as it comes.
const WHOLE_BODY_WAIT: Duration = Duration::from_millis(50);
/// The same for a client with a range or a condition. Only a body's end may show its length.
const NARROWED_BODY_WAIT: Duration = Duration::from_secs(1);
/// What may be read ahead of a client whose response is not stored.
const READ_AHEAD_BYTES: usize = 40 * 1024;
/// For a fill that has no deadline of its own.
const NO_HURRY: Duration = Duration::from_secs(3600);

pub(super) struct Fetch {
    ticket: Ticket,
    /// The head that the backend gets. It has the credentials of the client that asked.
    request: Head,
    route: Arc<Route>,
    /// How much of the response that client wants.
    extent: Extent,
    /// Whether the backend is asked without that client's range and conditions.
    is_widened: bool,
    /// Whether that client waits to be told. It is told once.
    is_attended: bool,
    /// That client's memory.
    share: Share,
    _held: Option<Hold>,
    stage: Stage,
}

#[expect(clippy::large_enum_variant, reason = "most fetches never leave the first")]
enum Stage {
    Unsent,
    Calling { call: Call, sent: Instant },
    Filling(Box<Filling>),
    Ended,
}

/// A response that may be stored, and whose body did not come with its head.
struct Filling {
    shared: SharedHead,
    /// For the client that asked, until that is given it.
    own: Option<ResponseHead>,
    fill: Fill,
    /// When that client stops waiting for all of it.
    pass_at: Instant,
}

/// What the client that asked is given.
pub(super) enum Fetched {
    New(Arc<Entry>),
    Confirmed {
        entry: Arc<Entry>,
        /// Those of the 304, which other clients may not all get.
        own_fields: Vec<Field>,
    },
    /// The backend's response, as it comes.
    Passed(Outgoing),
    /// The same, to a request from which the client's range and conditions were taken.
    Widened(Outgoing),
    /// The edge's own condition has kept the read from running (RFC 9110 section 13.1.2), and the 304 names another response.
    Unfit,
}

type Outcome = Result<Fetched, Refusal>;

impl Fetch {
    /// Nothing is sent until it is polled.
    pub(super) fn new(ticket: Ticket, head: &Head, extent: Extent, route: Arc<Route>) -> Self {
        let is_widened = may_widen(&ticket, head);
        let mut request = match &ticket.found {
            _ if !is_widened => head.detached(|_| true, None),
            Found::Response(stale) => head.detached(|name| !narrows(name), stale.condition()),
            _ => head.detached(|name| !narrows(name), None),
        };
        request.reservation = Some(Reservation::default());
        let share = route.share(head);
        let _held = share.count(request.held_bytes());
        Self {
            ticket,
            request,
            route,
            extent,
            is_widened,
            is_attended: false,
            share,
            _held,
            stage: Stage::Unsent,
        }
    }

    /// The client whose `head` it was made from waits for it.
    pub(super) fn attend(&mut self, head: &Head) {
        self.request.interim.clone_from(&head.interim);
        self.is_attended = true;
    }

    pub(super) fn leave_unattended(&mut self) {
        self.is_attended = false;
    }

    pub(super) fn ticket(&self) -> &Ticket {
        &self.ticket
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    /// The most that it should take if nobody ever waits for it.
    pub(super) fn time_limit(&self) -> Duration {
        self.route.rules.head_timeout() + *self.route.rules.body_timeout
    }

    /// When to poll it again if it has not been woken.
    pub(super) fn deadline(&self, now: Instant) -> Instant {
        match &self.stage {
            Stage::Calling { call, .. } => call.deadline(),
            Stage::Filling(filling) => {
                let stalled = filling.fill.deadline().unwrap_or(now + NO_HURRY);
                if self.is_attended { stalled.min(filling.pass_at) } else { stalled }
            }
            Stage::Unsent | Stage::Ended => now,
        }
    }

    /// Ready when it has ended, or sooner with a slow body for a client that waits. That client is always told something.
    pub(super) fn poll(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Option<Outcome>> {
        loop {
            match &mut self.stage {
                Stage::Unsent => {
                    let call = Call::new(Upload::whole(Whole::default()), Delivery::of(&self.request), now);
                    self.stage = Stage::Calling { call, sent: now };
                }
                Stage::Calling { call, sent } => {
                    let reply = ready!(call.poll(cx, now, &self.request, &*self.route));
                    let arrival = Arrival { time: SystemTime::now(), delay: now - *sent };
                    self.stage = Stage::Ended;
                    if reply.as_ref().map_or(true, |reply| is_failure(reply.status)) {
                        self.ticket.end_as(rights::Ending::Failed);
                    }
                    let outcome = match reply {
                        Ok(reply) => self.take(reply, arrival, now),
                        Err(refusal) => Some(Err(refusal)),
                    };
                    if outcome.is_some() {
                        return Poll::Ready(outcome);
                    }
                }
                Stage::Filling(filling) => {
                    let Poll::Ready(filled) = filling.fill.poll(cx, now) else {
                        if !self.is_attended || now < filling.pass_at {
                            return Poll::Pending;
                        }
                        let response = filling.follow(&self.ticket);
                        return Poll::Ready(Some(Ok(self.pass(response))));
                    };
                    let Stage::Filling(filling) = mem::replace(&mut self.stage, Stage::Ended) else {
                        unreachable!()
                    };
                    return Poll::Ready(self.end_fill(*filling, filled));
                }
                Stage::Ended => unreachable!("a fetch is not polled after its end"),
            }
        }
    }

    /// `None` if it has begun a fill.
    fn take(&mut self, reply: Reply, arrival: Arrival, now: Instant) -> Option<Outcome> {
        if reply.status == StatusCode::NOT_MODIFIED
            && self.is_widened
            && let Found::Response(stale) = &self.ticket.found
            && stale.condition().is_some()
        {
            return Some(self.confirm(stale, &reply.fields, arrival));
        }
        let policy = match reply.ending {
            Ending::Framed => Policy::of(reply.status, &reply.fields, arrival, self.terms()),
            // It would look whole if it were cut short.
            Ending::ByClose => None,
        };
        match policy {
            Some(policy) => match SharedHead::new(reply.status, &reply.fields, policy, self.room()) {
                Ok(shared) => self.store(shared, reply, arrival, now),
                Err(Full) => Some(Ok(self.pass(reply.into()))),
            },
            None if self.is_part_of_what_can_be_stored(&reply, arrival) => {
                self.ticket.put_storable();
                Some(Ok(self.pass(reply.into())))
            }
            None => Some(Ok(self.pass_unshared(reply.into()))),
        }
    }

    fn is_part_of_what_can_be_stored(&self, reply: &Reply, arrival: Arrival) -> bool {
        let whole_length = || {
            let range = str::from_utf8(reply.fields.only("content-range")?).ok()?;
            range.rsplit_once('/')?.1.parse::<usize>().ok()
        };
        reply.status == StatusCode::PARTIAL_CONTENT
            && whole_length().is_some_and(|length| length <= self.ticket.store().most_body_bytes())
            && Policy::of(StatusCode::OK, &reply.fields, arrival, self.terms()).is_some()
    }

    fn confirm(&self, stale: &Entry, confirmation: &[Field], arrival: Arrival) -> Outcome {
        let Some(own_fields) = stale.news_in(confirmation) else {
            self.ticket.put_unshared();
            return Ok(Fetched::Unfit);
        };
        let status = stale.status();
        let own = stale.updated(&own_fields);
        let shared = stale.updated(&shareable_news(&own_fields, self.terms()));
        let is_shareable = Policy::of(status, &own, arrival, self.terms()).is_some();
        let unstored = || Outgoing::new(ResponseHead::new(status, own), stale.body().clone());
        let policy = match Policy::of(status, &shared, arrival, self.terms()) {
            Some(policy) if is_shareable => policy,
            _ => return Ok(self.pass_unshared(unstored())),
        };
        let Ok(head) = SharedHead::new(status, &shared, policy, self.room()) else {
            return Ok(self.pass(unstored()));
        };
        let entry = head.with_body(stale.body().clone(), None).ok_or(Refusal::BACKEND_FAILED)?;
        Ok(Fetched::Confirmed { entry: self.put_entry(entry.succeeding(stale)), own_fields })
    }

    /// A body that came with its head becomes the entry as it is. `None` if it has begun a fill.
    fn store(&mut self, shared: SharedHead, reply: Reply, arrival: Arrival, now: Instant) -> Option<Outcome> {
        let most_bytes = self.ticket.store().most_body_bytes();
        let room = self.room();
        let length = reply.fields.content_length();
        let mut own = ResponseHead::new(reply.status, reply.fields);
        let download = match reply.body {
            ReplyBody::Coming(download) => download,
            ReplyBody::Whole(body) if body.len() > most_bytes => {
                return Some(Ok(self.pass_unshared(Outgoing::new(own, body))));
            }
            ReplyBody::Whole(body) => {
                return Some(match room.adopt(body) {
                    Ok(body) => self.put(shared, body).map(Fetched::New),
                    Err(body) => Ok(self.pass(Outgoing::new(own, body))),
                });
            }
        };
        own.timeouts = Some(download.timeouts());
        if length.is_some_and(|length| length > most_bytes as u64) {
            return Some(Ok(self.pass_unshared(Outgoing::new(own, download.into_body()))));
        }
        let Ok(kept) = room.keep(length.unwrap_or(0) as usize) else {
            return Some(Ok(self.pass(Outgoing::new(own, download.into_body()))));
        };
        if length.is_some()
            && let Some(reservation) = &self.request.reservation
        {
            reservation.make();
        }
        let wait = match self.extent {
            Extent::Whole => WHOLE_BODY_WAIT,
            Extent::IfChanged | Extent::Range => NARROWED_BODY_WAIT,
        };
        let pass_at = now + wait.min(self.route.rules.head_timeout().saturating_sub(arrival.delay));
        let fill = Fill::new(download, kept, most_bytes);
        self.stage = Stage::Filling(Box::new(Filling { shared, own: Some(own), fill, pass_at }));
        None
    }

    fn end_fill(&self, mut filling: Filling, filled: Filled) -> Option<Outcome> {
        match filled {
            Filled::Whole(body) => Some(self.put(filling.shared, body).map(Fetched::New)),
            Filled::Broken => {
                self.ticket.end_as(rights::Ending::Failed);
                Some(Err(Refusal::BACKEND_FAILED))
            }
            Filled::Unfit | Filled::NoRoom => {
                if matches!(filled, Filled::Unfit) {
                    self.ticket.put_unshared();
                }
                self.is_attended.then(|| Ok(self.pass(filling.follow(&self.ticket))))
            }
        }
    }

    fn terms(&self) -> Terms {
        terms(&self.request, &self.route.rules.caching)
    }

    fn room(&self) -> &Arc<Room> {
        self.ticket.store().room()
    }

    fn put(&self, head: SharedHead, body: Bytes) -> Result<Arc<Entry>, Refusal> {
        Ok(self.put_entry(head.with_body(body, Some(self.ticket.began)).ok_or(Refusal::BACKEND_FAILED)?))
    }

    fn put_entry(&self, entry: Entry) -> Arc<Entry> {
        self.ticket.put(&self.request, &self.route, entry)
    }

    fn pass_unshared(&self, response: Outgoing) -> Fetched {
        // Other errors are the backend's or this caller's, and say nothing of the resource.
        if matches!(response.head.status().as_u16(), ..400 | 404 | 410) {
            self.ticket.put_unshared();
        }
        self.pass(response)
    }

    fn pass(&self, response: Outgoing) -> Fetched {
        let was_sent_as_it_came = self.extent == Extent::Whole || !self.is_widened;
        let fetched = if was_sent_as_it_came { Fetched::Passed } else { Fetched::Widened };
        if response.body.as_bytes().is_some() {
            return fetched(response);
        }
        let held = self.share.count(READ_AHEAD_BYTES);
        let hold = move |error| {
            let _until_the_body_is_dropped = &held;
            error
        };
        fetched(response.map_body(|body| Body::new(body.map_err(hold))))
    }
}

/// RFC 5861 section 4.
pub(super) fn is_failure(status: StatusCode) -> bool {
    matches!(status.as_u16(), 500 | 502..=504)
}

/// Whether the whole response is to be asked for, without the client's range and conditions.
pub(super) fn may_widen(ticket: &Ticket, head: &Head) -> bool {
    // There is no second request, so a client must be able to wait for all that lies before its range.
    let most_bytes = ticket.store().most_body_bytes() as u64;
    match &ticket.found {
        Found::Nothing => begins_within(head, most_bytes, false),
        Found::Response(_) | Found::Storable => begins_within(head, most_bytes, true),
        Found::Unshared => false,
    }
}

impl Filling {
    /// The response, with its body from the start and then as it comes.
    fn follow(&mut self, ticket: &Ticket) -> Outgoing {
        Outgoing::new(self.own.take().expect("a client is told once"), self.fill.reader(ticket.interest()))
    }
}
