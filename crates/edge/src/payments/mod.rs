//! Runs a keyed request at most once: claim the key, forward, store the response, and only then answer.

mod body;
mod canonical;
mod coding;
mod credentials;
mod keyed;
mod stored;
mod streaming;

use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, Response, StatusCode};
use larkwire::Body;
use larkwire::payment::{self, LedgerId, Slots, Stamp, Verdict};
use larkwire_ledger::{Claim, Decision, Error, Ledger, Payment, Reclaim, Status};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

pub(crate) use self::body::read_body;
pub(crate) use self::keyed::{Keyed, Proof};
pub(crate) use self::stored::MAX_STORED_BYTES;
use self::streaming::Reply;
use crate::backend::Delivery;
use crate::buffer::Buffer;
use crate::head::Head;
use crate::metrics::{Metrics, Step};
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;

/// How many requests may wait for the ledger, or for an earlier attempt, at once.
const MAX_CLAIMING: usize = 8192;

type Buffered = Result<Response<Buffer>, Refusal>;

pub(crate) struct Payments {
    pub(crate) ledger: Ledger,
    /// A payment runs as a task of its own, so that it finishes even if the client has gone.
    pub(crate) tasks: TaskTracker,
    claiming: Semaphore,
    metrics: Arc<Metrics>,
}

impl Payments {
    pub(crate) fn new(ledger: Ledger, metrics: Arc<Metrics>) -> Self {
        Self { ledger, tasks: TaskTracker::new(), claiming: Semaphore::new(MAX_CLAIMING), metrics }
    }

    /// The stamp to announce, once the ledger has been reached.
    pub(crate) fn stamp(&self) -> Option<Stamp> {
        let stamp = self.ledger.stamp()?;
        Some(Stamp { ledger: LedgerId::new(stamp.ledger)?, time: stamp.time })
    }

    /// The HTTP/3 settings that announce the ledger.
    pub(crate) fn settings(&self) -> Vec<(u64, u64)> {
        let mut settings = Stamp::to_settings(self.stamp());
        let shards = self.ledger.shards_available().len() as u64;
        settings.extend((shards > 1).then_some((payment::SETTING_LEDGER_SHARDS, shards)));
        settings.extend(self.slots().into_iter().flat_map(Slots::to_settings));
        settings
    }

    /// Tells a client which slots to draw keys from, if the ledger is sharded.
    pub(crate) fn add_slots(&self, response: &mut HeaderMap) {
        response.extend(self.slots().map(|slots| (payment::SLOTS, slots.into())));
    }

    fn slots(&self) -> Option<Slots> {
        self.ledger.preferred_slots().map(Slots::matching)
    }

    /// Says what became of a payment, without running it.
    pub(crate) async fn status(&self, keyed: &Keyed) -> Answer {
        let _place = self.claiming.try_acquire().map_err(|_| Refusal::EDGE_BUSY)?;
        let status = self.ledger.status(&keyed.attempt).await.map_err(|error| ledger_failed(&error))?;
        Ok(answer(status, keyed)?.map(Body::from))
    }

    /// Runs a whole request unless its key has been used. `charge` is dropped once the body has been.
    pub(crate) async fn pay(
        self: Arc<Self>,
        (keyed, head, body): (Box<Keyed>, Head, Buffer),
        route: Arc<Route>,
        charge: impl Sized + 'static,
    ) -> Answer {
        let (client, answer) = oneshot::channel();
        self.tasks.clone().spawn_local(async move {
            let (mut reply, _charge) = (Reply::Waiting(client), charge);
            let answer = self.run(&keyed, head, body, &route, &mut reply).await;
            reply.finish(answer);
        });
        answer.await.unwrap_or(Err(Refusal::IN_DOUBT))
    }

    async fn run(
        &self,
        keyed: &Keyed,
        head: Head,
        body: Buffer,
        route: &Route,
        reply: &mut Reply,
    ) -> Buffered {
        let attempt = &keyed.attempt;
        let payment =
            canonical::payment(&head, &keyed.formats, &body.data).await.ok_or(Refusal::EDGE_BUSY)?;
        let claim = match self.claim(keyed, &payment, route).await? {
            Decision::Claimed(claim) => claim,
            Decision::Refused(Status::Mismatch) => return self.redirect_again(keyed, &payment).await,
            Decision::Refused(status) => return answer(status, keyed),
        };

        let step = self.metrics.at_step(Step::Backend);
        let forwarded = forward(&head, body, route, claim.is_reclaimed(), reply).await;
        drop(step);

        let _step = self.metrics.at_step(Step::Store);
        let answer = match forwarded {
            Forwarded::NotRun(mut answer) => {
                // With no verdict, a backend's refusal would pass for the outcome of every attempt.
                if let Ok(refused) = &mut answer {
                    let verdict = if claim.is_reclaimed() { Verdict::Unknown } else { Verdict::Invalid };
                    refused.headers_mut().insert(payment::VERDICT, verdict.into());
                }
                // If these fail the ledger keeps trying. Either way this attempt did not run.
                if let Some(redirect) = answer.as_ref().ok().and_then(stored::from_redirect) {
                    let _ = self.ledger.note_redirect(attempt, &payment, &redirect).await;
                }
                let _ = claim.release().await;
                return answer;
            }
            Forwarded::Ran(response) => store(claim, response).await,
            Forwarded::Unknown(refusal) => {
                claim.abandon();
                Err(refusal)
            }
        };
        match &answer {
            Ok(_) | Err(Refusal::NOT_STORED) => self.metrics.payments_executed.inc(),
            Err(Refusal { reason, .. }) => {
                self.metrics.payments_left_in_doubt.inc();
                let key = String::from_utf8_lossy(attempt.key.text());
                tracing::error!(host = attempt.key.host(), ?key, reason, "a payment is in doubt");
            }
        }
        answer
    }

    /// A retry starts at the first URL, though the key was used at the one that it was redirected to.
    async fn redirect_again(&self, keyed: &Keyed, payment: &Payment) -> Buffered {
        let redirect =
            self.ledger.redirect(&keyed.attempt, payment).await.map_err(|error| ledger_failed(&error))?;
        let mut redirect =
            redirect.and_then(|it| stored::replay(it, &keyed.formats)).ok_or(Refusal::MISMATCH)?;
        redirect.headers_mut().insert(payment::VERDICT, Verdict::Invalid.into());
        Ok(redirect)
    }

    /// Claims the key. While an earlier attempt is running, it waits for that one's result.
    async fn claim(&self, keyed: &Keyed, payment: &Payment, route: &Route) -> Result<Decision, Refusal> {
        let _place = self.claiming.try_acquire().map_err(|_| Refusal::EDGE_BUSY)?;
        let _step = self.metrics.at_step(Step::Claim);
        let reclaim = if route.rules.backend_deduplicates { Reclaim::InDoubt } else { Reclaim::Never };
        let deadline = Instant::now() + *route.rules.running_wait;
        let mut pause = Duration::from_millis(20);
        loop {
            let decision = self.ledger.claim_from(keyed.origin, &keyed.attempt, payment, reclaim).await;
            match decision.map_err(|error| ledger_failed(&error))? {
                Decision::Refused(Status::Running) if Instant::now() < deadline => sleep(pause).await,
                decision => return Ok(decision),
            }
            pause = (pause * 2).min(Duration::from_millis(250));
        }
    }
}

/// What is known of one trip to the backend.
enum Forwarded {
    NotRun(Buffered),
    Ran(Response<Buffer>),
    Unknown(Refusal),
}

async fn forward(head: &Head, body: Buffer, route: &Route, is_repeat: bool, reply: &mut Reply) -> Forwarded {
    let response = match route.pool.send(head, body.into(), Delivery::Keyed, &route.rules).await {
        Ok(response) => response,
        Err(refusal) if refusal.verdict == Verdict::Unavailable => return Forwarded::NotRun(Err(refusal)),
        Err(refusal) => return Forwarded::Unknown(refusal),
    };
    // A backend that deduplicates answers 409 while it is still at work on the earlier attempt.
    let is_busy = is_repeat && response.status() == StatusCode::CONFLICT;
    if is_busy || route.rules.refused_statuses.iter().any(|status| **status == response.status()) {
        return Forwarded::NotRun(Ok(response.map(Buffer::new)));
    }
    reply.collect(response, *route.rules.body_timeout).await.map_or_else(Forwarded::Unknown, Forwarded::Ran)
}

/// A client gets a response only after the ledger has it, so that every later answer agrees.
async fn store(claim: Claim, response: Response<Buffer>) -> Buffered {
    let committed = match response.body().is_whole() {
        true => claim.complete(&stored::from_response(&response)).await,
        false => claim.complete_unstored(response.status().as_u16()).await,
    };
    match committed {
        Ok(()) => Ok(response),
        // The ledger keeps trying, so a retry will be answered once it is back.
        Err(Error::Unavailable(_) | Error::Unusable(_)) => Err(Refusal::NOT_STORED),
        Err(Error::Superseded | Error::Damaged) => Err(Refusal::IN_DOUBT),
    }
}

/// The answer for a key that this request will not run.
fn answer(status: Status, keyed: &Keyed) -> Buffered {
    Err(match status {
        Status::Completed(response) => {
            return stored::replay(response, &keyed.formats).ok_or(Refusal::COMPLETED);
        }
        Status::Unstored { .. } => Refusal::COMPLETED,
        Status::Absent => Refusal::ABSENT,
        Status::Running => Refusal::RUNNING,
        Status::InDoubt => Refusal::IN_DOUBT,
        Status::Mismatch => Refusal::MISMATCH,
        Status::Taken => Refusal::TAKEN,
        Status::WrongLedger => Refusal::WRONG_LEDGER,
        Status::MayBeLost => Refusal::MAY_BE_LOST,
        Status::TooOld => Refusal::TOO_OLD,
    })
}

/// The ledger logs its own outages, once each.
fn ledger_failed(error: &Error) -> Refusal {
    tracing::debug!(%error, "the ledger gave no answer");
    Refusal::LEDGER_DOWN
}
