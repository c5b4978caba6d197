//! Runs a keyed request at most once: claim the key, forward, store the response, and only then answer.

mod canonical;
pub(crate) mod coding;
mod credentials;
mod grpc;
mod incidental;
mod keyed;
mod name;
mod receipt;
mod stored;
mod streaming;
mod target;
mod terms;
mod trip;
mod turns;
mod unfinished;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, Response, StatusCode};
use larkwire::payment::{self, LedgerId, Reading, Slots, Stamp, Verdict};
use larkwire_ledger::{Claim, Decision, Error, Ledger, Reclaim, Status};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::task::TaskTracker;

pub(crate) use self::keyed::{Keyed, Proof};
use self::receipt::{Bid, Filing, Receipt};
pub(crate) use self::stored::MAX_STORED_BYTES;
use self::streaming::{Ended, Reply};
pub(crate) use self::terms::Terms;
use self::trip::Trip;
use self::turns::Turns;
use self::unfinished::{Unfinished, log_doubt};
use crate::buffer::Buffer;
use crate::cache::Write;
use crate::config::{File, RouteSettings, STATE_REFUSALS};
use crate::head::Head;
use crate::metrics::{Metrics, Step};
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;
use crate::whole::Whole;

/// What a payment's task holds besides its head and its bodies.
const TASK_BYTES: usize = 4096;
/// The shortest and the longest pause between a retry's looks at a running payment.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];

const NAME_A_LEDGER: &str = "a third party's key, or an app's own, could run again at another machine's default ledger; set \
    `ledger`, --ledger or LARKWIRE_LEDGER to the one that all edges share, which for one machine can be its default file";

type Buffered = Result<Response<Buffer>, Refusal>;

pub(crate) struct Payments {
    pub(crate) ledger: Ledger,
    pub(crate) terms: Terms,
    /// A payment runs as a task of its own, so that it finishes even if the client has gone.
    tasks: TaskTracker,
    /// Results that the ledger has yet to take, though their clients have been answered.
    filings: TaskTracker,
    advised_routes: Mutex<BTreeSet<String>>,
    turns: Turns,
    metrics: Arc<Metrics>,
}

impl Payments {
    pub(crate) fn new(ledger: Ledger, terms: Terms, settings: &File, metrics: Arc<Metrics>) -> Self {
        let turns = Turns::new(settings.worker_count(), settings.memory_budget());
        Self {
            ledger,
            terms,
            tasks: TaskTracker::new(),
            filings: TaskTracker::new(),
            advised_routes: Mutex::default(),
            turns,
            metrics,
        }
    }

    /// The stamp to announce, once the ledger has been reached.
    fn stamp(&self) -> Option<Stamp> {
        let stamp = self.ledger.stamp()?;
        Some(Stamp { ledger: LedgerId::new(stamp.ledger)?, time: stamp.time })
    }

    /// Gives a client the stamp and its reading, unless the ledger has yet to be reached.
    pub(crate) fn add_stamp(&self, response: &mut HeaderMap) -> Result<(), Refusal> {
        response.insert(payment::STAMP, self.stamp().ok_or(Refusal::LEDGER_DOWN)?.into());
        response.extend(self.reading().map(|reading| (payment::READING, (&reading).into())));
        Ok(())
    }

    fn reading(&self) -> Option<Reading> {
        Reading::new(self.ledger.reading())
    }

    /// The HTTP/3 settings that announce the ledger, with the edge's `others`.
    pub(crate) fn settings(&self, others: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let mut settings = Stamp::to_settings(self.stamp());
        let shards = self.ledger.shards_available().len() as u64;
        settings.extend((shards > 1).then_some((payment::SETTING_LEDGER_SHARDS, shards)));
        settings.extend(self.slots().into_iter().flat_map(Slots::to_settings));
        settings.extend(others);
        if let Some(reading) = self.reading() {
            settings.extend(reading.to_settings(&settings));
        }
        settings
    }

    /// Tells a client which slots to draw keys from, if the ledger is sharded.
    pub(crate) fn add_slots(&self, response: &mut HeaderMap) {
        response.extend(self.slots().map(|slots| (payment::SLOTS, slots.into())));
    }

    fn slots(&self) -> Option<Slots> {
        self.ledger.preferred_slots().map(Slots::matching)
    }

    /// Waits for every payment to end, and then up to `limit` for the ledger to have their outcomes. It bars no new one.
    pub(crate) async fn finish(&self, limit: Duration) {
        self.tasks.close();
        self.tasks.wait().await;
        self.filings.close();
        _ = tokio::join!(self.ledger.store_outcomes(limit), timeout(limit, self.filings.wait()));
    }

    /// Says what became of a payment, without running it.
    pub(crate) async fn status(&self, keyed: &Keyed) -> Answer {
        self.terms.admit(keyed.attempt.key.host(), &keyed.route.rules)?;
        let place = self.turns.place(keyed.peer)?;
        let status = self.ledger.status(&keyed.attempt).await.map_err(|error| self.ledger_failed(&error))?;
        drop(place);
        self.answer(status, keyed).await
    }

    /// Runs a whole request unless its key has been used.
    pub(crate) async fn pay(
        self: Arc<Self>,
        (keyed, head, body): (Box<Keyed>, Head, Whole),
        route: Arc<Route>,
        write: Write,
    ) -> Answer {
        let payment = canonical::payment(&head, &keyed, &body, &self.turns).await?;
        let reclaim = if route.rules.backend_deduplicates { Reclaim::InDoubt } else { Reclaim::Never };
        let bid = Bid { payment, reclaim };
        // The task outlives a request that is cancelled, and with that the request's own charge.
        let charge = keyed.reserve(TASK_BYTES + head.held_bytes()).await?;
        let (client, answer) = oneshot::channel();
        self.tasks.clone().spawn_local(async move {
            let _charge = charge;
            match self.claim(&keyed, &bid, &route, &client).await {
                Ok(Decision::Claimed(claim)) => {
                    let mut reply = Reply::new(client, route.share(&head));
                    let unfinished = Unfinished::new(&keyed.attempt.key);
                    let answer = self.run(claim, &keyed, &bid, (head, body), &route, &mut reply).await;
                    unfinished.finish();
                    write.finish(&answer).await;
                    reply.finish(answer);
                }
                Ok(Decision::Refused(status)) => {
                    _ = client.send(write.end(self.answer(status, &keyed).await).await)
                }
                Err(refusal) => _ = client.send(write.end(Err(refusal)).await),
            }
        });
        answer.await.unwrap_or(Err(Refusal::IN_DOUBT))
    }

    /// Claims the key. While an earlier attempt is running and the `client` stays, it waits for that one's result.
    async fn claim(
        &self,
        keyed: &Keyed,
        bid: &Bid,
        route: &Route,
        client: &oneshot::Sender<Answer>,
    ) -> Result<Decision, Refusal> {
        self.terms.admit(keyed.attempt.key.host(), &route.rules)?;
        let place = self.turns.place(keyed.peer)?;
        let _step = self.metrics.at_step(Step::Claim);
        let deadline = Instant::now() + *route.rules.running_wait;
        let ask = || self.ledger.claim_from(keyed.origin, &keyed.attempt, &bid.payment, bid.reclaim);
        let mut decision = ask().await;
        drop(place);
        let [mut pause, longest] = PAUSES;
        while matches!(decision, Ok(Decision::Refused(Status::Running)))
            && Instant::now() < deadline
            && !client.is_closed()
        {
            sleep_until(deadline.min(Instant::now() + pause)).await;
            pause = (pause * 2).min(longest);
            let Ok(_place) = timeout_at(deadline, self.turns.poll()).await else { break };
            decision = ask().await;
        }
        decision.map_err(|error| self.ledger_failed(&error))
    }

    /// Forwards the request once, and ends the claim by what is then known.
    async fn run(
        &self,
        claim: Claim,
        keyed: &Keyed,
        bid: &Bid,
        (mut head, body): (Head, Whole),
        route: &Route,
        reply: &mut Reply,
    ) -> Buffered {
        if let Some(key) = claim.first_spelling() {
            head.replace(&payment::KEY, key);
        }
        let step = self.metrics.at_step(Step::Backend);
        let lane = self.turns.lane(keyed.peer);
        // This claim may have been the first to reach the ledger, and to learn its terms.
        let trip = match self.terms.admit(keyed.attempt.key.host(), &route.rules) {
            Ok(()) => trip::forward(&claim, (&mut head, body), route, reply, lane).await,
            Err(refusal) => Trip::NotRun(Err(refusal)),
        };
        drop(step);

        let _step = self.metrics.at_step(Step::Store);
        let answer = match trip {
            Trip::NotRun(answer) => return trip::release(claim, answer).await,
            Trip::Answered(ended) => {
                self.advise(&route.rules, ended.response.status());
                self.store(claim, ended, keyed, bid).await
            }
            Trip::Unknown(refusal) => {
                claim.abandon();
                Err(refusal)
            }
        };
        match &answer {
            Ok(_) | Err(Refusal::NOT_STORED) => self.metrics.payments_executed.inc(),
            Err(Refusal { reason, .. }) => {
                self.metrics.payments_left_in_doubt.inc();
                log_doubt(&keyed.attempt.key, reason);
            }
        }
        answer
    }

    /// A client gets a response only after the ledger has it, so that every later answer agrees.
    async fn store(&self, claim: Claim, ended: Ended, keyed: &Keyed, bid: &Bid) -> Buffered {
        let mut receipt = Receipt::new(claim, &ended, keyed);
        match receipt.file(&self.ledger, &keyed.attempt, bid).await {
            Filing::Done => Ok(ended.response),
            Filing::Displaced => Err(Refusal::IN_DOUBT),
            Filing::Pending => {
                let is_replayable = receipt.is_replayable();
                self.filings.spawn_local(receipt.file_later(
                    self.ledger.clone(),
                    keyed.attempt.clone(),
                    bid.clone(),
                ));
                // A response that no retry can get must not be lost to a stall. The claim still bars a second run.
                if is_replayable { Err(Refusal::NOT_STORED) } else { Ok(ended.response) }
            }
        }
    }

    /// A stored 401 keeps its key from ever paying, which an operator who has stated nothing may not expect.
    fn advise(&self, rules: &RouteSettings, stored: StatusCode) {
        if stored == StatusCode::UNAUTHORIZED
            && rules.refused_statuses.is_none()
            && self.advised_routes.lock().insert(rules.name())
        {
            tracing::warn!(
                route = rules.name(),
                "a 401 was stored as a payment's result, so that key can never pay. State the route's {STATE_REFUSALS}. \
                 The flag is --refused-statuses"
            );
        }
    }

    /// The ledger warns of the outages that it knows of. Any other cause must not go unseen either.
    fn ledger_failed(&self, error: &Error) -> Refusal {
        if self.ledger.is_available() {
            self.terms.report(error.to_string());
        }
        Refusal::LEDGER_DOWN
    }

    /// The answer for a key that this request will not run.
    async fn answer(&self, status: Status, keyed: &Keyed) -> Answer {
        Err(match status {
            Status::Completed(response) => return stored::replay(response, keyed, &self.turns).await,
            Status::Redirected(Some(redirect)) => {
                // An earlier release freed the key for the request that follows.
                let mut redirect = stored::replay(redirect, keyed, &self.turns).await?;
                redirect.headers_mut().insert(payment::VERDICT, Verdict::Invalid.into());
                return Ok(redirect);
            }
            Status::Redirected(None) => Refusal::REDIRECTED,
            Status::Remote => Refusal::DRAW_AGAIN,
            Status::Forgotten => Refusal::FORGOTTEN,
            Status::ShortKey => Refusal::BAD_KEY,
            Status::Unstored { status } => Refusal::unstored(status),
            Status::RanForAnother => Refusal::COMPLETED,
            Status::Withheld => Refusal::WITHHELD,
            Status::Absent => Refusal::ABSENT,
            Status::Running => Refusal::RUNNING,
            Status::InDoubt => Refusal::IN_DOUBT,
            Status::Mismatch => Refusal::MISMATCH,
            Status::Taken => Refusal::TAKEN,
            Status::WrongLedger => Refusal::WRONG_LEDGER,
            Status::MayBeLost => Refusal::MAY_BE_LOST,
            Status::Unnamed => {
                self.terms.warn(NAME_A_LEDGER.into());
                Refusal::LEDGER_UNNAMED
            }
            Status::TooOld => Refusal::TOO_OLD,
            Status::DrawnTooLongAgo => {
                // To a client that has just begun, `stale` would mean that nothing has run.
                let mut refusal = Refusal::TOO_OLD;
                refusal.verdict = Verdict::Unknown;
                refusal
            }
        })
    }
}
