//! Ends claims by their backends' word: a request's own, one that is in a retry's way, and those that a sweep finds.

use http::{Response, StatusCode};
use larkwire_ledger::{Author, Belief, Ending, Freed, Inquiry, Question, Standing, Status, Void};
use larkwire_runtime::Body;
use larkwire_runtime::payment::{VERDICT, Verdict};
use tokio::time::{Instant, sleep_until, timeout};

use super::contract::{Asking, Fetched, Heard, Ran};
use super::keyed::Keyed;
use super::pursuit::{Next, OpenClaim, Pursuit};
use super::receipt::STORE_WAIT;
use super::{Buffered, Payments, grpc, handler, stored};
use crate::backend::Source;
use crate::buffer::Buffer;
use crate::metrics::Settling;
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;

/// What ends a claim.
pub(super) enum Finding<'a> {
    Ran(Ran),
    Void(Void<'a>),
    /// Someone else has ended the request's own claim.
    Gone,
}

/// How a request's own attempt has ended.
pub(super) enum End {
    /// The client is to have the rest of the response that was being read.
    Collected(Buffered),
    /// The client is to have this instead.
    Replaced(Answer),
    /// It is void, and the request is to meet the ledger again: another has claimed the key since, or its backend had
    /// stopped answering.
    Again,
    /// The key's fate is in the ledger, and is not this attempt's to tell. Nothing shows that the attempt did not run.
    Lost,
}

impl Payments {
    /// Whether claims on `route` are made under its `settle_path`.
    pub(super) fn settles(&self, route: &Route) -> bool {
        route.rules.payments.settle_path.is_some() && self.ledger.can_settle()
    }

    /// The claim that has given a request the `status` of running or in doubt, and the means to ask about it if the
    /// request's route can.
    pub(super) async fn open_claim(&self, keyed: &Keyed, status: &Status) -> (OpenClaim, Option<Inquiry>) {
        debug_assert!(matches!(status, Status::Running | Status::InDoubt));
        let mut claim = OpenClaim { is_running: *status == Status::Running, askable_age: None };
        if !self.settles(&keyed.route) {
            return (claim, None);
        }
        match self.ledger.inquiry(&keyed.attempt.key).await {
            Ok(Standing::Askable(inquiry)) if inquiry.route() == keyed.route.rules.name() => {
                claim = OpenClaim { is_running: inquiry.is_running(), askable_age: Some(inquiry.age()) };
                (claim, Some(*inquiry))
            }
            Ok(Standing::Askable(_) | Standing::Unaskable) => (claim, None),
            // It may just have settled, which the next look will show.
            Ok(Standing::Gone) | Err(_) => (OpenClaim { is_running: true, ..claim }, None),
        }
    }

    /// Whether a void would free the key. If not, a question could only keep a sound attempt from running.
    pub(super) async fn would_believe_void(&self, inquiry: &Inquiry, route: &Route) -> bool {
        let belief = timeout(STORE_WAIT, inquiry.weigh_void(handler::deployment(route))).await;
        matches!(belief, Ok(Ok(Belief::Void(_) | Belief::IfShared(_))))
    }

    /// Asks once about a claim that is not this request's own, ends it if the answer allows, and says whether it did.
    pub(super) async fn settle(&self, inquiry: &Inquiry, route: &Route, until: Instant) -> bool {
        // After an error the ledger keeps trying.
        match self.hear(inquiry, route, until, None).await {
            Some(Finding::Ran(ran)) => _ = inquiry.store(ran.author, ran.ending).await,
            Some(Finding::Void(void)) => _ = void.free().await,
            Some(Finding::Gone) | None => return false,
        }
        true
    }

    /// Asks about the request's own attempt until something is found, or for as long as `pursuit` allows.
    pub(super) async fn pursue_own<'a>(
        &self,
        inquiry: &'a Inquiry,
        route: &Route,
        client: Option<&Keyed>,
        mut pursuit: Pursuit,
    ) -> Option<Finding<'a>> {
        loop {
            match pursuit.on_no_result(Instant::now()) {
                Next::Ask { until } => {
                    if let Some(finding) = self.hear(inquiry, route, until, client).await {
                        return Some(finding);
                    }
                    if timeout(STORE_WAIT, inquiry.stands()).await == Ok(Ok(false)) {
                        return Some(Finding::Gone);
                    }
                }
                Next::Wait(time) => sleep_until(time).await,
                Next::Tell(_) => return None,
            }
        }
    }

    /// Gives a backend's objection the verdict that it is to have if its attempt proves void.
    ///
    /// A backend that is starting gives 404 to every request. So a 404 speaks of this one only if its `source` can
    /// answer a question at once.
    pub(super) async fn weigh_objection(
        &self,
        mut objection: Response<Buffer>,
        source: Option<Source>,
        inquiry: &Inquiry,
        route: &Route,
    ) -> Response<Buffer> {
        let asking = Asking::new(inquiry.question(), route, Instant::now() + STORE_WAIT, None, &self.turns);
        let is_lasting =
            objection.status() != StatusCode::NOT_FOUND || matches!(asking.ask_at(source).await, Heard::Void);
        let verdict = if is_lasting { Verdict::Invalid } else { Verdict::Unavailable };
        objection.headers_mut().insert(VERDICT, verdict.into());
        objection
    }

    /// Ends the request's own claim. `objection` is the backend's response, if it found fault with the request. It has
    /// been [weighed](Self::weigh_objection).
    pub(super) async fn end_own(
        &self,
        inquiry: &Inquiry,
        finding: Finding<'_>,
        objection: Option<Response<Buffer>>,
        keyed: &Keyed,
    ) -> End {
        match finding {
            Finding::Ran(Ran { author, ending, response }) => {
                // The ledger keeps trying, and the backend keeps the result.
                if timeout(STORE_WAIT, inquiry.store(author, ending)).await != Ok(Ok(false)) {
                    self.metrics.payments_executed.inc();
                }
                match (author, response) {
                    (Author::This, Fetched::Given(response)) => {
                        End::Replaced(Ok(grpc::in_form_of(&keyed.formats, response)))
                    }
                    (Author::This, Fetched::NotNow | Fetched::Never) => End::Replaced(Err(Refusal::RUNNING)),
                    (Author::Another, _) => End::Lost,
                }
            }
            Finding::Void(void) => match (timeout(STORE_WAIT, void.free()).await, objection) {
                (Ok(Ok(Freed::Succeeded)), _) => End::Again,
                (_, Some(refusal)) => End::Replaced(Ok(refusal.map(Body::from))),
                (_, None) => End::Replaced(Err(Refusal::VOIDED)),
            },
            Finding::Gone => End::Lost,
        }
    }

    /// The replay of a result whose response only the backend has.
    pub(super) async fn fetch(&self, question: &Question, ending: Ending, keyed: &Keyed) -> Answer {
        let route = &keyed.route;
        let mut pursuit = Pursuit::new(Instant::now(), *route.rules.payments.running_wait);
        while route.rules.payments.settle_path.is_some() {
            match pursuit.on_no_result(Instant::now()) {
                Next::Ask { until } => {
                    match Asking::new(question, route, until, Some(keyed), &self.turns).ask().await {
                        Heard::Ran(Ran { response: Fetched::Given(response), .. }) => {
                            return stored::replay_fetched(response, keyed, &self.turns).await;
                        }
                        Heard::Ran(Ran { response: Fetched::NotNow, .. }) | Heard::Nothing => {}
                        // The backend no longer has the row, or cannot frame its response.
                        Heard::Ran(Ran { response: Fetched::Never, .. }) | Heard::Void => break,
                    }
                }
                Next::Wait(time) => sleep_until(time).await,
                Next::Tell(_) => return Err(Refusal::RUNNING),
            }
        }
        stored::unstored(ending, keyed)
    }

    /// A success that names no attempt shows a handler that keeps no row.
    pub(super) fn bar_voids(&self, route: &Route) {
        let name = route.rules.name();
        if !self.ledger.are_voids_barred(&name) {
            tracing::error!(
                route = name,
                "a payment succeeded with no larkwire-result, so no edge believes this route's voids. Mend its handlers, \
                 and then run `larkwire ledger voids --allow {name}`"
            );
        }
        self.filings.spawn_local(self.ledger.bar_voids(&name));
    }

    async fn hear<'a>(
        &self,
        inquiry: &'a Inquiry,
        route: &Route,
        until: Instant,
        client: Option<&Keyed>,
    ) -> Option<Finding<'a>> {
        debug_assert_eq!(inquiry.route(), route.rules.name());
        let (answer, finding) =
            match Asking::new(inquiry.question(), route, until, client, &self.turns).ask().await {
                Heard::Ran(ran) => (Settling::Result, Some(Finding::Ran(ran))),
                Heard::Void => match self.believe_void(inquiry, route).await {
                    Ok(void) => (Settling::Void, Some(Finding::Void(void))),
                    Err(answer) => (answer, None),
                },
                Heard::Nothing => (Settling::Nothing, None),
            };
        self.metrics.asked(answer);
        finding
    }

    /// For a void that the backends of `route` have given.
    async fn believe_void<'a>(&self, inquiry: &'a Inquiry, route: &Route) -> Result<Void<'a>, Settling> {
        let Ok(Ok(belief)) = timeout(STORE_WAIT, inquiry.weigh_void(handler::deployment(route))).await else {
            return Err(Settling::Nothing);
        };
        match belief {
            Belief::Void(void) => Ok(void),
            Belief::IfShared(sample) => {
                let asking = Asking {
                    key: &sample.key(),
                    payment: sample.payment(),
                    attempt: sample.attempt(),
                    route,
                    until: Instant::now() + *route.rules.payments.running_wait + STORE_WAIT,
                    client: None,
                    turns: &self.turns,
                };
                let word = asking.ask().await.word();
                sample.confirm(word).ok_or(Settling::UnprovenVoid)
            }
            Belief::Barred => Err(Settling::BarredVoid),
            Belief::Unproven => Err(Settling::UnprovenVoid),
            Belief::TooLate => Err(Settling::LateVoid),
        }
    }
}
