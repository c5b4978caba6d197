//! Runs a keyed request at most once: claim the key, forward, store the response, and only then answer.

mod body;
mod stored;

use std::sync::Arc;
use std::time::Duration;

use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Response};
use larkwire::Body;
use larkwire::payment::{self, LedgerId, Stamp, Verdict};
use larkwire_ledger::{Attempt, Caller, Claim, Decision, Error, Key, Ledger, Payment, Reclaim, Status};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::TaskTracker;

pub(crate) use self::body::read_body;
use crate::backend::Delivery;
use crate::buffer::Buffer;
use crate::config::host_name;
use crate::head::Head;
use crate::headers;
use crate::metrics::{Metrics, Step};
use crate::refusal::Refusal;
use crate::routes::Route;

/// The largest response that can be replayed, headers included.
pub(crate) const MAX_STORED_BYTES: usize = 64 * 1024;
/// How many requests may wait for the ledger, or for an earlier attempt, at once.
const MAX_CLAIMING: usize = 8192;

type Answer = Result<Response<Body>, Refusal>;

pub(crate) struct Payments {
    pub(crate) ledger: Ledger,
    /// A payment runs as a task of its own, so that it finishes even if the phone has gone.
    pub(crate) tasks: TaskTracker,
    claiming: Semaphore,
    metrics: Arc<Metrics>,
}

/// The parts of a phone's handle that cleaning takes out of the request.
pub(crate) struct Proof {
    secret: Option<HeaderValue>,
    stamp: Option<Stamp>,
}

impl Proof {
    pub(crate) fn read(headers: &HeaderMap) -> Result<Self, Refusal> {
        let secret = headers::only(headers, payment::SECRET);
        let fits =
            |secret: &&HeaderValue| (payment::MIN_KEY_BYTES..=payment::MAX_KEY_BYTES).contains(&secret.len());
        let proof = Self { secret: secret.filter(fits).cloned(), stamp: Stamp::from_headers(headers) };
        // Ignoring a stamp that cannot be read would let a forgotten payment run again.
        let whole = proof.secret.is_some() == headers.contains_key(payment::SECRET)
            && proof.stamp.is_some() == headers.contains_key(payment::STAMP);
        whole.then_some(proof).ok_or(Refusal::BAD_HANDLE)
    }

    /// Says which payment a cleaned request is, and who asks.
    pub(crate) fn into_attempt(self, head: &Head, route: &Route) -> Result<Attempt, Refusal> {
        let headers = head.header_map();
        let text = headers::only(&headers, payment::KEY).ok_or(Refusal::BAD_KEY)?;
        let host = host_name(head.uri.authority().ok_or(Refusal::BAD_HOST)?);
        let user = route.users.as_ref().map(|users| users.verify(&headers).ok_or(Refusal::BAD_TOKEN));
        let key = Key::new(host, user.transpose()?.as_deref().map(str::as_bytes), text.as_bytes());
        let credentials = route.rules.credential_headers.iter().flat_map(|name| {
            headers.get_all(&**name).into_iter().map(|value| (name.as_str(), value.as_bytes()))
        });
        Ok(Attempt {
            key: key.map_err(|_| Refusal::BAD_KEY)?,
            caller: Caller::new(credentials, self.secret.as_ref().map(HeaderValue::as_bytes)),
            stamp: self
                .stamp
                .map(|stamp| larkwire_ledger::Stamp { ledger: stamp.ledger.get(), time: stamp.time }),
        })
    }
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

    /// Says what became of a payment, without running it.
    pub(crate) async fn status(&self, attempt: &Attempt) -> Answer {
        let _place = self.claiming.try_acquire().map_err(|_| Refusal::EDGE_BUSY)?;
        answer(self.ledger.status(attempt).await.map_err(|error| ledger_failed(&error))?)
    }

    /// Runs a whole request unless its key has been used. This future must not be dropped.
    pub(crate) async fn run(&self, attempt: Attempt, head: Head, body: Buffer, route: &Route) -> Answer {
        let target = head.uri.path_and_query().map_or("/", PathAndQuery::as_str);
        let payment = Payment::new(head.method.as_str(), target, &body.data);
        let claim = match self.claim(&attempt, &payment, route).await? {
            Decision::Claimed(claim) => claim,
            Decision::Refused(status) => return answer(status),
        };

        let step = self.metrics.at_step(Step::Backend);
        let forwarded = forward(&head, body, route).await;
        drop(step);

        let _step = self.metrics.at_step(Step::Store);
        let answer = match forwarded {
            Forwarded::NotRun(mut answer) => {
                // With no verdict, a backend's refusal would pass for the outcome of every attempt.
                if let Ok(refused) = &mut answer {
                    let verdict = if claim.is_reclaimed() { Verdict::Unknown } else { Verdict::Invalid };
                    refused.headers_mut().insert(payment::VERDICT, verdict.into());
                }
                // If this fails the ledger keeps trying. Either way this attempt did not run.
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

    /// Claims the key. While an earlier attempt is running, it waits for that one's result.
    async fn claim(&self, attempt: &Attempt, payment: &Payment, route: &Route) -> Result<Decision, Refusal> {
        let _place = self.claiming.try_acquire().map_err(|_| Refusal::EDGE_BUSY)?;
        let _step = self.metrics.at_step(Step::Claim);
        let reclaim = if route.rules.backend_deduplicates { Reclaim::InDoubt } else { Reclaim::Never };
        let deadline = Instant::now() + *route.rules.running_wait;
        let mut pause = Duration::from_millis(20);
        loop {
            let decision = self.ledger.claim(attempt, payment, reclaim).await;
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
    NotRun(Answer),
    Ran(Response<Buffer>),
    Unknown(Refusal),
}

async fn forward(head: &Head, body: Buffer, route: &Route) -> Forwarded {
    let response = match route.pool.send(head, body.into(), Delivery::Keyed, &route.rules).await {
        Ok(response) => response,
        Err(refusal) if refusal.verdict == Verdict::Unavailable => return Forwarded::NotRun(Err(refusal)),
        Err(refusal) => return Forwarded::Unknown(refusal),
    };
    if route.rules.refused_statuses.iter().any(|status| **status == response.status()) {
        return Forwarded::NotRun(Ok(response));
    }
    let mut response = response.map(Buffer::new);
    if headers::is_event_stream(response.headers()) {
        return Forwarded::Ran(response);
    }
    // A head alone proves nothing, since a backend may send it before it commits.
    let deadline = Instant::now() + *route.rules.body_timeout;
    match timeout_at(deadline, response.body_mut().fill(MAX_STORED_BYTES)).await {
        Ok(Ok(())) => Forwarded::Ran(response),
        _ if Instant::now() < deadline => Forwarded::Unknown(Refusal::BACKEND_FAILED),
        _ => Forwarded::Unknown(Refusal::BACKEND_TIMEOUT),
    }
}

/// A phone gets a response only after the ledger has it, so that every later answer agrees.
async fn store(claim: Claim, response: Response<Buffer>) -> Answer {
    let committed = match response.body().is_whole() {
        true => claim.complete(&stored::from_response(&response)).await,
        false => claim.complete_unstored(response.status().as_u16()).await,
    };
    match committed {
        Ok(()) => Ok(response.map(Body::from)),
        // The ledger keeps trying, so a retry will be answered once it is back.
        Err(Error::Unavailable(_) | Error::Unusable(_)) => Err(Refusal::NOT_STORED),
        Err(Error::Superseded | Error::Damaged) => Err(Refusal::IN_DOUBT),
    }
}

/// The answer for a key that this request will not run.
fn answer(status: Status) -> Answer {
    Err(match status {
        Status::Completed(response) => return stored::replay(response).ok_or(Refusal::COMPLETED),
        Status::Unstored { .. } => Refusal::COMPLETED,
        Status::Absent => Refusal::ABSENT,
        Status::Running => Refusal::RUNNING,
        Status::InDoubt => Refusal::IN_DOUBT,
        Status::Mismatch => Refusal::MISMATCH,
        Status::Taken => Refusal::TAKEN,
        Status::WrongLedger => Refusal::WRONG_LEDGER,
        Status::TooOld => Refusal::TOO_OLD,
    })
}

/// The ledger logs its own outages, once each.
fn ledger_failed(error: &Error) -> Refusal {
    tracing::debug!(%error, "the ledger gave no answer");
    Refusal::LEDGER_DOWN
}
