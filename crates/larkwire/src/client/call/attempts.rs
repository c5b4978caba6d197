//! Tells a call's machine what becomes of its attempts, and holds what the machine only names.

use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use http::Response;
use http_body::Body as _;
use tokio::time::{Instant, timeout_at};

use super::failure::{Failure, edge_error, edge_of};
use super::machine::{Action, Answer, AttemptId, Event, Facts, Finish, Machine, Pause, Ruling, Wait};
use super::outgoing::{Exchange, Outgoing};
use crate::client::backoff::jitter;
use crate::client::latest::Departure;
use crate::client::link::Link;
use crate::client::peer_kind::PeerKind;
use crate::client::prepared::Prepared;
use crate::client::record::{AttemptResult, Log};
use crate::client::route::Route;
use crate::client::upload::Upload;
use crate::payment::Verdict;
use crate::{Body, Error, ErrorKind, Outcome};

/// A response, and the link that its body is on.
pub(in crate::client) type Reply = (Response<Body>, Link);

pub(super) struct Attempts {
    pub(super) machine: Machine,
    left_open: Vec<LeftOpen>,
    /// The one that the machine has delivered, or yet may.
    pub(super) reply: Option<Reply>,
    /// The latest attempt's, or else what has kept the next from leaving.
    pub(super) error: Option<Error>,
    /// A latest value's.
    pub(super) departure: Option<Departure>,
    route: Arc<Route>,
    body: Upload,
    prepared: Option<Prepared>,
    log: Log,
}

struct LeftOpen {
    id: AttemptId,
    link: Link,
    exchange: Exchange,
}

impl Attempts {
    pub(super) fn new(machine: Machine, request: &Outgoing) -> Self {
        Self {
            machine,
            left_open: Vec::new(),
            reply: None,
            error: None,
            departure: request.options.latest.is_some().then(Departure::default),
            route: request.route.clone(),
            body: request.body.clone(),
            prepared: request.options.prepared.clone(),
            log: request.log.clone(),
        }
    }

    pub(super) fn tell(&mut self, event: Event) -> Action {
        let facts = Facts {
            now: Instant::now(),
            body: self.body.state(),
            has_other_calls: self.has_other_calls(),
            budget: *self.route.budget.lock(),
            jitter: jitter(&mut rand::rng()),
        };
        let action = self.machine.handle(event, facts);
        if let Action::Wait(Wait::Pause(Pause { is_charged: true, .. })) = action {
            self.route.budget.lock().spend();
        }
        if let Some(departure) = &self.departure {
            departure.set(self.machine.may_have_run());
        }
        self.left_open.retain(|attempt| self.machine.awaits(attempt.id));
        action
    }

    pub(super) fn has_other_calls(&self) -> bool {
        self.prepared.as_ref().is_some_and(Prepared::has_other_calls)
    }

    /// Tells of a failure, and keeps its error in case it is the last.
    pub(super) fn fail(&mut self, event: Event, error: Error) -> Action {
        let action = self.tell(event);
        if let Action::Wait(Wait::Pause(pause)) = action {
            tracing::debug!(%error, pause = ?pause.until.duration_since(Instant::now()), "sending a request again");
        }
        // The deadline falls in a pause or in an attempt by chance, so that must not decide whether the app sees the status.
        let is_late = error.kind() == ErrorKind::Timeout || Instant::now() >= self.machine.deadline();
        self.error = Some(match self.error.as_ref().and_then(Error::status) {
            Some(status) if is_late && error.status().is_none() => error.with_status(status),
            _ => error,
        });
        action
    }

    /// The event for an attempt that has ended with no response.
    pub(super) fn end_of(&self, id: AttemptId, link: &Link, failure: &Failure) -> Event {
        let setback = failure.setback(link);
        self.log.end_attempt(id.0, AttemptResult::Failed(setback.kind), setback.edge.round_trip);
        match failure.error.outcome() {
            Outcome::NotProcessed => Event::Refused(id, setback),
            Outcome::OutcomeUnknown => Event::Broken(id, setback),
        }
    }

    /// Tells of the latest attempt's response.
    pub(super) async fn answer(&mut self, id: AttemptId, reply: Reply, ruling: Option<Ruling>) -> Action {
        let (action, refusal) = self.hear(id, reply, ruling);
        if let Some((refusal, _)) = refusal {
            let status = refusal.status();
            self.error = Some(if ruling.is_some() {
                Box::pin(edge_error(Outcome::OutcomeUnknown, refusal)).await
            } else {
                let cause = format!("this attempt was answered {status}, but the request may have run");
                Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, cause).with_status(status)
            });
        }
        action
    }

    /// Gives `reply` back unless it is, or yet may be, for the app.
    fn hear(&mut self, id: AttemptId, reply: Reply, ruling: Option<Ruling>) -> (Action, Option<Reply>) {
        let answer = Answer { edge: edge_of(&reply.1), status: reply.0.status(), ruling };
        self.log.end_attempt(id.0, AttemptResult::Answered(answer.status), answer.edge.round_trip);
        let action = self.tell(Event::Answered(id, answer));
        let is_delivered =
            matches!(action, Action::Finish(Finish::Deliver(delivery)) if delivery.attempt == id);
        if is_delivered || self.machine.withheld() == Some(id) {
            self.reply = Some(reply);
            return (action, None);
        }
        (action, Some(reply))
    }

    /// Takes over the latest attempt. It wakes nobody: the same task must go on to [`meanwhile`](Self::meanwhile).
    pub(super) fn leave_open(&mut self, id: AttemptId, link: &Link, exchange: Exchange) {
        let deadline = self.machine.deadline();
        let own_link = link.clone();
        let exchange = Box::pin(async move {
            let response = exchange.await?;
            let verdict = Verdict::from_headers(response.headers());
            let may_be_for_the_app = matches!(verdict, None | Some(Verdict::Replayed | Verdict::Invalid));
            if may_be_for_the_app && !response.body().is_end_stream() {
                // A deaf edge can send a head, but may never finish the body.
                _ = timeout_at(deadline, own_link.silence_ends()).await;
            }
            Ok(response)
        });
        self.left_open.push(LeftOpen { id, link: link.clone(), exchange });
    }

    /// Does `work`, unless an attempt that was left open finishes the call first.
    pub(super) fn meanwhile<F: Future>(
        &mut self,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = Result<F::Output, Finish>> {
        poll_fn(move |cx| match work.as_mut().poll(cx) {
            Poll::Ready(done) => Poll::Ready(Ok(done)),
            Poll::Pending => self.poll_left_open(cx).map(Err),
        })
    }

    pub(super) async fn hear_out(&mut self) -> Finish {
        let Err(finish) = self.meanwhile(pin!(pending::<std::convert::Infallible>())).await;
        finish
    }

    fn poll_left_open(&mut self, cx: &mut Context<'_>) -> Poll<Finish> {
        loop {
            let mut open = self.left_open.iter_mut().enumerate();
            let ended = open.find_map(|(index, attempt)| match attempt.exchange.poll_unpin(cx) {
                Poll::Ready(result) => Some((index, result)),
                Poll::Pending => None,
            });
            let Some((index, result)) = ended else { return Poll::Pending };
            let LeftOpen { id, link, .. } = self.left_open.remove(index);
            if let Action::Finish(finish) = self.hear_late(id, link, result) {
                return Poll::Ready(finish);
            }
        }
    }

    fn hear_late(&mut self, id: AttemptId, link: Link, result: Result<Response<Body>, Error>) -> Action {
        let error = match result {
            Ok(response) => match Ruling::of(&response) {
                Some(_) if link.kind == PeerKind::Plain => return self.hear(id, (response, link), None).0,
                // A link that has been left is asked no question.
                Some(ruling) if ruling.verdict != Verdict::Replayed && !link.speaks_for_itself() => {
                    Error::new(Outcome::OutcomeUnknown, ErrorKind::Rejected, "the verdict may be another's")
                }
                ruling => return self.hear(id, (response, link), ruling).0,
            },
            Err(error) => error,
        };
        let event = self.end_of(id, &link, &Failure::lasting(error));
        self.tell(event)
    }
}
