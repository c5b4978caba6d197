//! Ends claims by their backends' word: a request's own, one that is in a retry's way, and those that a sweep finds.

use http::Response;
use larkwire_ledger::{Author, Ending, Freed, Inquiry, Question, Standing, Status, Void};
use larkwire_runtime::Body;
use larkwire_runtime::payment::{VERDICT, Verdict};
use tokio::time::{Instant, sleep_until, timeout};

use super::contract::{Asking, Heard, Ran};
use super::keyed::Keyed;
use super::pursuit::{Next, OpenClaim, Pursuit};
use super::receipt::STORE_WAIT;
use super::{Buffered, Payments, stored};
use crate::buffer::Buffer;
use crate::metrics::Settling;
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;

/// A backend's word that can end a claim.
pub(super) enum Finding<'a> {
    Ran(Ran),
    Void(Void<'a>),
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

    /// Asks once about a claim that is not this request's own, and ends it if the answer allows.
    pub(super) async fn settle(&self, inquiry: &Inquiry, route: &Route, until: Instant) {
        // After an error the ledger keeps trying.
        match self.hear(inquiry, route, until, None).await {
            Some(Finding::Ran(ran)) => _ = inquiry.store(ran.author, ran.ending).await,
            Some(Finding::Void(void)) => _ = void.free().await,
            None => {}
        }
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
                }
                Next::Wait(time) => sleep_until(time).await,
                Next::Tell(_) => return None,
            }
        }
    }

    /// Ends the request's own claim. `objection` is the backend's response, if it found fault with the request.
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
                _ = timeout(STORE_WAIT, inquiry.store(author, ending)).await;
                self.metrics.payments_executed.inc();
                End::Replaced(match (author, response) {
                    (Author::This, Some(response)) => Ok(response),
                    (Author::This, None) => Err(Refusal::RUNNING),
                    (Author::Another, _) => stored::unstored(ending, keyed),
                })
            }
            Finding::Void(void) => match (timeout(STORE_WAIT, void.free()).await, objection) {
                (Ok(Ok(Freed::Succeeded)), _) => End::Again,
                (_, Some(mut refusal)) => {
                    refusal.headers_mut().insert(VERDICT, Verdict::Invalid.into());
                    End::Replaced(Ok(refusal.map(Body::from)))
                }
                (_, None) => End::Replaced(Err(Refusal::VOIDED)),
            },
        }
    }

    /// The replay of a result whose response only the backend has.
    pub(super) async fn fetch(&self, question: &Question, ending: Ending, keyed: &Keyed) -> Answer {
        let route = &keyed.route;
        let mut pursuit = Pursuit::new(Instant::now(), *route.rules.payments.running_wait);
        while route.rules.payments.settle_path.is_some() {
            match pursuit.on_no_result(Instant::now()) {
                Next::Ask { until } => {
                    let asking = Asking { question, route, until, client: Some(keyed), turns: &self.turns };
                    match asking.ask().await {
                        Heard::Ran(Ran { response: Some(mut response), .. }) => {
                            response.headers_mut().insert(VERDICT, Verdict::Replayed.into());
                            return Ok(response);
                        }
                        Heard::Ran(Ran { author: Author::This, .. }) | Heard::Nothing => {}
                        // The backend no longer has the row.
                        Heard::Ran(_) | Heard::Void => break,
                    }
                }
                Next::Wait(time) => sleep_until(time).await,
                Next::Tell(_) => break,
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
        let asking = Asking { question: inquiry.question(), route, until, client, turns: &self.turns };
        let (answer, finding) = match asking.ask().await {
            Heard::Ran(ran) => (Settling::Result, Some(Finding::Ran(ran))),
            Heard::Void => match timeout(STORE_WAIT, inquiry.believe_void()).await {
                Ok(Ok(Some(void))) => (Settling::Void, Some(Finding::Void(void))),
                Ok(Ok(None)) => (Settling::BarredVoid, None),
                Ok(Err(_)) | Err(_) => (Settling::Nothing, None),
            },
            Heard::Nothing => (Settling::Nothing, None),
        };
        self.metrics.asked(answer);
        finding
    }
}
