//! One request to a backend whose response may be stored. It is a task of its own, so no client holds it up.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::CONTENT_RANGE;
use http::{HeaderMap, Response, StatusCode};
use http_body_util::BodyExt;
use larkwire::Body;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::entry::{Entry, SharedHead};
use super::fill::{Fill, Filled};
use super::narrow::begins_within;
use super::policy::{Arrival, Policy, shareable_news};
use super::store::{Found, Ticket};
use super::wish::{Extent, narrows};
use crate::backend::{Delivery, Ending, Relayed, Upload};
use crate::head::{Head, Reservation};
use crate::headers;
use crate::refusal::Refusal;
use crate::routes::Route;
use crate::spool::Share;
use crate::whole::Whole;

/// A body that takes longer is passed to the client that asked as it comes.
const WHOLE_BODY_WAIT: Duration = Duration::from_millis(50);
/// The same for a client with a range or a condition. Only a body's end may show its length.
const NARROWED_BODY_WAIT: Duration = Duration::from_secs(1);
/// How long a fetch goes on once nobody waits for it. The next phone often wants the tile that the last one left.
const LINGER: Duration = Duration::from_secs(5);
/// What may be read ahead of a client whose response is not stored.
const READ_AHEAD_BYTES: usize = 40 * 1024;

pub(super) struct Fetch {
    ticket: Ticket,
    /// The head that the backend gets. It has the credentials of the client that asked.
    request: Head,
    route: Arc<Route>,
    /// How much of the response that client wants.
    extent: Extent,
    /// Whether the backend is asked without that client's range and conditions.
    is_widened: bool,
    /// That client's memory.
    share: Share,
}

/// What the client that asked is given.
pub(super) enum Fetched {
    New(Arc<Entry>),
    Confirmed {
        entry: Arc<Entry>,
        /// Those of the 304, which other clients may not all get.
        own_fields: HeaderMap,
    },
    /// The backend's response, as it comes.
    Passed(Response<Body>),
    /// The same, to a request from which the client's range and conditions were taken.
    Widened(Response<Body>),
    /// The edge's own condition has kept the read from running (RFC 9110 section 13.1.2), and the 304 names another response.
    Unfit,
}

/// The client that asked. It is told once, and may have left.
struct Asker(Option<oneshot::Sender<Result<Fetched, Refusal>>>);

impl Fetch {
    pub(super) fn new(ticket: Ticket, head: &Head, extent: Extent, route: Arc<Route>) -> Self {
        // There is no second request, so a client must be able to wait for all that lies before its range.
        let most_bytes = ticket.store().most_body_bytes() as u64;
        let is_widened = match &ticket.found {
            Found::Nothing => begins_within(head, most_bytes, false),
            Found::Response(_) | Found::Storable => begins_within(head, most_bytes, true),
            Found::Unshared => false,
        };
        let mut request = match &ticket.found {
            _ if !is_widened => head.detached(|_| true, None),
            Found::Response(stale) => head.detached(|name| !narrows(name), stale.condition()),
            _ => head.detached(|name| !narrows(name), None),
        };
        request.reservation = Some(Reservation::default());
        Self { ticket, request, share: route.share(head), route, extent, is_widened }
    }

    /// Runs it for a client that waits.
    pub(super) async fn run(mut self, head: &Head) -> Result<Fetched, Refusal> {
        let (sender, fetched) = oneshot::channel();
        let _interest = self.ticket.interest();
        self.request.interim.clone_from(&head.interim);
        tokio::task::spawn_local(async move {
            tokio::select! {
                biased;
                () = self.fetch(Asker(Some(sender))) => {}
                () = self.forsaken() => {}
            }
        });
        fetched.await.unwrap_or(Err(Refusal::BACKEND_FAILED))
    }

    /// Runs it for a client that has its answer already.
    pub(super) fn run_behind(self) {
        let limit = self.route.rules.head_timeout() + *self.route.rules.body_timeout;
        tokio::task::spawn_local(async move { timeout(limit, self.fetch(Asker(None))).await });
    }

    async fn forsaken(&self) {
        loop {
            self.ticket.unwanted().await;
            if !matches!(self.ticket.found, Found::Unshared) {
                sleep(LINGER).await;
            }
            if !self.ticket.is_wanted() {
                return;
            }
        }
    }

    async fn fetch(&self, mut asker: Asker) {
        let _held = self.share.count(self.request.held_bytes());
        let sent = Instant::now();
        let upload = Upload::whole(Whole::default());
        let Relayed { response, ending, .. } =
            match self.route.send(&self.request, upload, Delivery::of(&self.request)).await {
                Ok(relayed) => relayed,
                Err(refusal) => return asker.tell(Err(refusal)),
            };
        let arrival = Arrival { time: SystemTime::now(), delay: sent.elapsed() };
        if response.status() == StatusCode::NOT_MODIFIED
            && self.is_widened
            && let Found::Response(stale) = &self.ticket.found
            && stale.condition().is_some()
        {
            return asker.tell(Ok(self.confirm(stale, &response, arrival)));
        }
        let head = match ending {
            Ending::Framed => self.shared_head(&response, arrival),
            // It would look whole if it were cut short.
            Ending::ByClose => None,
        };
        match head {
            Some(head) => self.fill(head, response, arrival, asker).await,
            None if self.is_part_of_what_can_be_stored(&response, arrival) => {
                self.ticket.put_storable();
                asker.tell(Ok(self.pass(response)));
            }
            None => asker.tell(Ok(self.pass_unshared(response))),
        }
    }

    fn is_part_of_what_can_be_stored(&self, response: &Response<Body>, arrival: Arrival) -> bool {
        let whole_length = || {
            let range = headers::only(response.headers(), CONTENT_RANGE)?.to_str().ok()?;
            range.rsplit_once('/')?.1.parse::<usize>().ok()
        };
        response.status() == StatusCode::PARTIAL_CONTENT
            && whole_length().is_some_and(|length| length <= self.ticket.store().most_body_bytes())
            && Policy::of(StatusCode::OK, response.headers(), arrival).is_some()
    }

    fn confirm(&self, stale: &Entry, confirmation: &Response<Body>, arrival: Arrival) -> Fetched {
        let Some(own_fields) = stale.news_in(confirmation.headers()) else {
            self.ticket.put_unshared();
            return Fetched::Unfit;
        };
        let own = stale.updated(own_fields.clone());
        let shared = stale.updated(shareable_news(own_fields.clone()));
        if Policy::of(own.status(), own.headers(), arrival).is_some()
            && let Some(head) = self.shared_head(&shared, arrival)
        {
            return Fetched::Confirmed { entry: self.put(head, shared.into_body()), own_fields };
        }
        self.pass_unshared(own.map(Body::from))
    }

    async fn fill(&self, head: SharedHead, response: Response<Body>, arrival: Arrival, mut asker: Asker) {
        let most_bytes = self.ticket.store().most_body_bytes();
        let length = headers::content_length(response.headers());
        let kept = match usize::try_from(length.unwrap_or(0)) {
            Ok(length) if length <= most_bytes => self.ticket.store().room().keep(length).ok(),
            _ => None,
        };
        let Some(kept) = kept else { return asker.tell(Ok(self.pass_unshared(response))) };
        if length.is_some()
            && let Some(reservation) = &self.request.reservation
        {
            reservation.make();
        }
        let (parts, source) = response.into_parts();
        let mut fill = Fill::new(source, kept, most_bytes);
        let pass =
            |fill: &Fill| self.pass(Response::from_parts(parts.clone(), fill.reader(self.ticket.interest())));
        let wait = match self.extent {
            Extent::Whole => WHOLE_BODY_WAIT,
            Extent::IfChanged | Extent::Range => NARROWED_BODY_WAIT,
        };
        let time_left = self.route.rules.head_timeout().saturating_sub(arrival.delay);
        let filled = match timeout(wait.min(time_left), fill.run()).await {
            Ok(filled) => filled,
            Err(_) => {
                if asker.is_waiting() {
                    asker.tell(Ok(pass(&fill)));
                }
                fill.run().await
            }
        };
        match filled {
            Filled::Whole(body) if length.is_none_or(|length| length == body.len() as u64) => {
                asker.tell(Ok(Fetched::New(self.put(head, body))));
            }
            Filled::Whole(_) | Filled::Broken => asker.tell(Err(Refusal::BACKEND_FAILED)),
            Filled::Unkept => {
                self.ticket.put_unshared();
                if asker.is_waiting() {
                    asker.tell(Ok(pass(&fill)));
                }
            }
        }
    }

    fn shared_head<B>(&self, response: &Response<B>, arrival: Arrival) -> Option<SharedHead> {
        let policy = Policy::of(response.status(), response.headers(), arrival)?;
        SharedHead::new(response.status(), response.headers(), policy, self.ticket.store().room()).ok()
    }

    fn put(&self, head: SharedHead, body: Bytes) -> Arc<Entry> {
        let entry = Arc::new(head.with_body(body));
        self.ticket.put(&self.request, entry.clone());
        entry
    }

    fn pass_unshared(&self, response: Response<Body>) -> Fetched {
        // Other errors are the backend's or this caller's, and say nothing of the resource.
        if matches!(response.status().as_u16(), ..400 | 404 | 410) {
            self.ticket.put_unshared();
        }
        self.pass(response)
    }

    fn pass(&self, response: Response<Body>) -> Fetched {
        let was_sent_as_it_came = self.extent == Extent::Whole || !self.is_widened;
        let fetched = if was_sent_as_it_came { Fetched::Passed } else { Fetched::Widened };
        if response.body().as_bytes().is_some() {
            return fetched(response);
        }
        let held = self.share.count(READ_AHEAD_BYTES);
        let hold = move |error| {
            let _until_the_body_is_dropped = &held;
            error
        };
        fetched(response.map(|body| Body::new(body.map_err(hold))))
    }
}

impl Asker {
    fn is_waiting(&self) -> bool {
        self.0.is_some()
    }

    fn tell(&mut self, fetched: Result<Fetched, Refusal>) {
        if let Some(sender) = self.0.take() {
            let _has_left = sender.send(fetched);
        }
    }
}
