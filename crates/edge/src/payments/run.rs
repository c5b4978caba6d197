//! One payment's task: it claims the key, forwards the request, and ends the claim by what is then known.

use std::ops::ControlFlow;
use std::sync::Arc;

use http::{Response, StatusCode};
use larkwire_ledger::{Claim, Decision, Inquiry, Origin, Status};
use larkwire_runtime::payment::{KEY, Verdict};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::keyed::Keyed;
use super::pursuit::{Next, Pursuit};
use super::receipt::{Bid, Filing, Receipt, STORE_WAIT};
use super::settling::{End, Finding};
use super::streaming::{Ended, Reply};
use super::trip::{self, Arrival, Trip};
use super::unfinished::{Unfinished, log_doubt};
use super::{Payments, contract, grpc};
use crate::cache::Write;
use crate::config::STATE_REFUSALS;
use crate::head::Head;
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;
use crate::trail::{Step, Trail};
use crate::whole::Whole;

pub(super) struct Run<'a> {
    pub(super) payments: &'a Payments,
    pub(super) keyed: &'a Keyed,
    pub(super) bid: &'a Bid,
    pub(super) route: &'a Route,
}

impl Run<'_> {
    pub(super) async fn carry_out(&self, mut head: Head, body: Whole, mut reply: Reply, write: Write) {
        let rules = &self.route.rules;
        let mut pursuit = Pursuit::new(Instant::now(), *rules.payments.running_wait);
        let mut is_first = true;
        let answer = loop {
            // Once the key has been used, no other will do.
            let origin = if is_first { self.keyed.origin } else { Origin::Caller };
            let claim = match self.claim(origin, pursuit, &reply, head.trail.as_ref()).await {
                Ok(Decision::Claimed(claim)) => claim,
                Ok(Decision::Refused(status)) => break self.payments.answer(status, self.keyed).await,
                Err(refusal) => break Err(refusal),
            };
            let unfinished = Unfinished::new(&self.keyed.attempt.key);
            let end = self.attempt(claim, &mut head, body.clone(), &mut reply, is_first).await;
            is_first = false;
            unfinished.finish();
            match end {
                End::Collected(answer) => {
                    write.end_with(answer.as_ref().map(Response::status));
                    return reply.finish(answer);
                }
                End::Replaced(answer) => {
                    write.end_with(answer.as_ref().map(Response::status));
                    return reply.replace(answer);
                }
                End::Again if reply.is_awaited() => {
                    pursuit = Pursuit::voided(Instant::now(), rules.head_timeout());
                }
                End::Again => break Err(Refusal::VOIDED),
                End::Lost => break Box::pin(self.answer_as_a_retry(&reply, head.trail.as_ref())).await,
            }
        };
        reply.replace(write.end(answer));
    }

    /// What the ledger has for this caller. The request is not forwarded again, and is never said not to have run.
    async fn answer_as_a_retry(&self, reply: &Reply, trail: Option<&Trail>) -> Answer {
        if !reply.is_awaited() {
            return Err(Refusal::RUNNING);
        }
        let pursuit = Pursuit::voided(Instant::now(), self.route.rules.head_timeout());
        let answer = match self.claim(Origin::Caller, pursuit, reply, trail).await {
            Ok(Decision::Refused(status)) => self.payments.answer(status, self.keyed).await,
            Ok(Decision::Claimed(claim)) => {
                // If this fails the ledger keeps trying.
                _ = claim.release().await;
                Err(Refusal::RUNNING)
            }
            Err(refusal) => Err(refusal),
        };
        answer.map_err(|refusal| match refusal.verdict {
            // To a client that has just begun, this would mean that nothing has run.
            Verdict::Stale => Refusal::IN_DOUBT,
            _ if refusal.says_unprocessed() => Refusal::RUNNING,
            _ => refusal,
        })
    }

    /// Claims the key. While another attempt's claim is in the way and the client stays, it waits for that to end.
    async fn claim(
        &self,
        origin: Origin,
        mut pursuit: Pursuit,
        reply: &Reply,
        trail: Option<&Trail>,
    ) -> Result<Decision, Refusal> {
        let Self { payments, keyed, bid, route } = *self;
        payments.terms.admit(keyed.attempt.key.host(), &route.rules)?;
        let place = payments.turns.place(keyed.peer)?;
        let _step = payments.metrics.at_step(Step::Claim, trail);
        let look = || payments.ledger.claim_from(origin, &keyed.attempt, &bid.payment, bid.reclaim);
        let timer = payments.metrics.time_ledger(Step::Claim);
        let mut decision = look().await;
        drop(timer);
        drop(place);
        while let Ok(Decision::Refused(status @ (Status::Running | Status::InDoubt))) = &decision {
            let status = match Box::pin(self.wait_for_claim(status, &mut pursuit)).await {
                ControlFlow::Continue(status) if reply.is_awaited() => status,
                ControlFlow::Continue(status) | ControlFlow::Break(status) => {
                    return Ok(Decision::Refused(status));
                }
            };
            let Ok(_place) = timeout_at(pursuit.deadline(), payments.turns.poll()).await else {
                return Ok(Decision::Refused(status));
            };
            decision = look().await;
        }
        decision.map_err(|error| payments.ledger_failed(&error, keyed))
    }

    /// Says whether to look again, and what the client is to be told if there is no further look.
    async fn wait_for_claim(&self, status: &Status, pursuit: &mut Pursuit) -> ControlFlow<Status, Status> {
        let (claim, inquiry) = self.payments.open_claim(self.keyed, status).await;
        match pursuit.on_claim(Instant::now(), claim) {
            Next::Ask { until } => {
                let inquiry = inquiry.expect("only a claim that can be asked about has an age");
                if !claim.is_running || self.payments.would_believe_void(&inquiry, self.route).await {
                    self.payments.settle(&inquiry, self.route, until).await;
                }
            }
            Next::Wait(time) => sleep_until(time).await,
            Next::Tell(status) => return ControlFlow::Break(status),
        }
        ControlFlow::Continue(claim.status())
    }

    async fn attempt(
        &self,
        claim: Claim,
        head: &mut Head,
        body: Whole,
        reply: &mut Reply,
        is_first: bool,
    ) -> End {
        let Self { payments, keyed, route, .. } = *self;
        // This claim may have been the first to reach the ledger, and to learn its terms.
        if let Err(refusal) = payments.terms.admit(keyed.attempt.key.host(), &route.rules) {
            return End::Collected(trip::release(claim, Err(refusal)).await);
        }
        if let Some(key) = claim.first_spelling() {
            head.replace(&KEY, key);
        }
        contract::name_forward(head, claim.payment(), claim.attempt());
        let inquiry = payments.ledger.own_inquiry(&claim);
        let step = payments.metrics.at_step(Step::Backend, head.trail.as_ref());
        let stall = inquiry.is_some().then(Arc::<Notify>::default);
        let sent = tokio::select! {
            biased;
            sent = trip::send(&claim, head, body, route, stall.as_ref()) => sent,
            Some((inquiry, finding)) = self.outwait_stall(inquiry.as_ref(), stall.as_deref()) => {
                return match Box::pin(payments.end_own(inquiry, finding, None, keyed)).await {
                    // This edge knows which backend to avoid, and the next that the phone would try may not.
                    End::Replaced(Err(Refusal::VOIDED)) if is_first => End::Again,
                    end => end,
                };
            }
        };
        let arrival = Arrival {
            claim: &claim,
            head,
            is_grpc_call: grpc::Framing::of(&keyed.formats).is_some(),
            route,
            reply,
            lane: payments.turns.lane(keyed.peer),
        };
        let source = sent.as_ref().ok().and_then(|relayed| relayed.source.clone());
        let trip = match (sent, &inquiry) {
            (Err(refusal), _) => Trip::failed(refusal),
            (Ok(relayed), Some(_)) => arrival.judge_by_contract(relayed, || payments.bar_voids(route)).await,
            (Ok(relayed), None) => arrival.judge_by_status(relayed).await,
        };
        drop(step);

        let _step = payments.metrics.at_step(Step::Store, head.trail.as_ref());
        let cause = match (trip, &inquiry) {
            (Trip::NotRun(answer), _) => return End::Collected(trip::release(claim, answer).await),
            (Trip::Answered { ended, is_named }, _) => {
                // Many backends mark their errors, and keep no rows.
                if let Some(inquiry) = &inquiry
                    && is_named
                    && !ended.ending().is_error()
                {
                    inquiry.prove();
                }
                return self.store(claim, ended, is_named).await;
            }
            (Trip::Unknown { cause, .. }, None) => return self.leave_in_doubt(cause, cause),
            (Trip::Unknown { cause, objection }, Some(inquiry)) => {
                let objection = match objection {
                    Some(it) => Some(Box::pin(payments.weigh_objection(it, source, inquiry, route)).await),
                    None => None,
                };
                let pursuit = Pursuit::new(Instant::now(), *route.rules.payments.running_wait);
                let client = reply.is_awaited().then_some(keyed);
                match Box::pin(payments.pursue_own(inquiry, route, client, pursuit)).await {
                    Some(finding) => {
                        return Box::pin(payments.end_own(inquiry, finding, objection, keyed)).await;
                    }
                    None => cause,
                }
            }
        };
        // Retries and sweeps go on asking.
        self.leave_in_doubt(cause, Refusal::RUNNING)
    }

    /// Asks another backend once the call's own has stopped answering. The call stays open meanwhile.
    async fn outwait_stall<'i>(
        &self,
        inquiry: Option<&'i Inquiry>,
        stall: Option<&Notify>,
    ) -> Option<(&'i Inquiry, Finding<'i>)> {
        let inquiry = inquiry?;
        stall?.notified().await;
        let pursuit = Pursuit::new(Instant::now(), self.route.rules.head_timeout());
        let finding =
            Box::pin(self.payments.pursue_own(inquiry, self.route, Some(self.keyed), pursuit)).await?;
        Some((inquiry, finding))
    }

    /// The claim is abandoned as it is dropped.
    fn leave_in_doubt(&self, cause: Refusal, answer: Refusal) -> End {
        debug_assert!(
            matches!(answer.verdict, Verdict::Unknown | Verdict::Running),
            "{answer:?} denies a run"
        );
        self.payments.metrics.payments_left_in_doubt.inc();
        log_doubt(&self.keyed.attempt.key, cause.reason);
        End::Collected(Err(answer))
    }

    /// A client gets a response's end only once that would outlast this edge: the ledger has it, or it `is_named`, and so
    /// in the backend's row. One that no retry can get never would, so withholding it could only lose it.
    async fn store(&self, claim: Claim, ended: Ended, is_named: bool) -> End {
        let Self { payments, keyed, bid, route } = *self;
        self.advise(ended.response.status());
        let mut receipt = Receipt::new(claim, &ended, is_named, keyed);
        let _timer = payments.metrics.time_ledger(Step::Store);
        let needs_the_ledger = !is_named && receipt.has_response();
        let patience =
            if needs_the_ledger { STORE_WAIT.max(*route.rules.payments.running_wait) } else { STORE_WAIT };
        let may_end = match timeout(patience, receipt.file(&payments.ledger, &keyed.attempt, bid)).await {
            Ok(Filing::Done) => true,
            Ok(Filing::Displaced) => return End::Lost,
            Err(_) => {
                let filing = receipt.file_later(payments.ledger.clone(), keyed.attempt.clone(), bid.clone());
                payments.filings.spawn_local(filing);
                !needs_the_ledger
            }
        };
        payments.metrics.payments_executed.inc();
        End::Collected(if may_end { Ok(ended.response) } else { Err(Refusal::RUNNING) })
    }

    /// A stored 401 keeps its key from ever paying, which an operator who has stated nothing may not expect.
    fn advise(&self, stored: StatusCode) {
        let rules = &self.route.rules;
        if stored == StatusCode::UNAUTHORIZED
            && rules.payments.refused_statuses.is_none()
            && self.payments.advised_routes.lock().insert(rules.name())
        {
            tracing::warn!(
                route = rules.name(),
                "a 401 was stored as a payment's result, so that key can never pay. State the route's {STATE_REFUSALS}. \
                 The flag is --refused-statuses"
            );
        }
    }
}
