//! Runs a keyed request at most once: claim the key, forward, store the response, and only then answer.

mod canonical;
mod contract;
mod credentials;
mod document;
mod grpc;
mod handler;
mod incidental;
mod keyed;
mod marks;
mod name;
mod pursuit;
mod receipt;
mod run;
mod settling;
mod stored;
mod streaming;
mod sweep;
mod target;
mod terms;
mod trip;
mod turns;
mod unfinished;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, Response};
use larkwire_ledger::{Error, Ledger, Origin, Reclaim, Status};
use larkwire_runtime::payment::{self, LedgerId, Reading, Slots, Stamp, Verdict};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

pub(crate) use self::keyed::{Keyed, Proof};
use self::receipt::Bid;
use self::run::Run;
pub(crate) use self::stored::MAX_STORED_BYTES;
use self::streaming::Reply;
pub(crate) use self::terms::Terms;
use self::turns::Turns;
use crate::buffer::Buffer;
use crate::cache::Write;
use crate::config::File;
use crate::head::Head;
use crate::metrics::Metrics;
use crate::refusal::{Answer, Refusal};
use crate::routes::Route;
use crate::whole::Whole;

/// What a payment's task holds besides its head and its bodies.
const TASK_BYTES: usize = 4096;

/// What a client is told to wait for a shard that has long been down. It is past the usual deadlines, so calls end at once.
const STRANDED_WAIT: Duration = Duration::from_secs(120);

const NAME_A_LEDGER: &str = "a third party's key, or an app's own, could run again at another machine's default ledger; set \
    `ledger`, --ledger or LARKWIRE_LEDGER to the one that all edges share, which for one machine can be its default file";

type Buffered = Result<Response<Buffer>, Refusal>;

pub(crate) struct Payments {
    pub(crate) ledger: Ledger,
    pub(crate) terms: Terms,
    /// A payment runs as a task of its own, so that it finishes even if the client has gone.
    tasks: TaskTracker,
    /// Results that the ledger has yet to take, and that no client waits for.
    filings: TaskTracker,
    advised_routes: Mutex<BTreeSet<String>>,
    turns: Turns,
    /// In seconds, if phones must be told.
    stamp_life: Option<u64>,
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
            stamp_life: Stamp::stated_life(*settings.key_retention),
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
        response.extend(self.stamp_life.map(|life| (payment::STAMP_LIFE, life.into())));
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
        settings.extend(self.stamp_life.map(|life| (payment::SETTING_STAMP_LIFE, life)));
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

    /// Whether no payment is running, or waiting for the ledger to take its outcome.
    pub(crate) fn is_idle(&self) -> bool {
        self.tasks.is_empty() && self.filings.is_empty()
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
        // Such a route's payments pass a loss of commits, so one may have run at a store that has replaced this edge's.
        let backend_decides = self.settles(&keyed.route) && keyed.route.rules.payments.backend_deduplicates;
        match self.look_up(keyed).await {
            Err(Refusal::ABSENT) if backend_decides => Err(Refusal::NOT_ON_RECORD),
            answer => answer,
        }
    }

    async fn look_up(&self, keyed: &Keyed) -> Answer {
        self.terms.admit(keyed.attempt.key.host(), &keyed.route.rules)?;
        let place = self.turns.place(keyed.peer)?;
        let mut status =
            self.ledger.status(&keyed.attempt).await.map_err(|error| self.ledger_failed(&error, keyed))?;
        // A question to the backend would void an attempt that may be about to run.
        if status == Status::InDoubt {
            status = self.open_claim(keyed, &status).await.0.status();
        }
        drop(place);
        self.answer(status, keyed).await
    }

    /// Fails unless nothing has run under a payment's key.
    pub(crate) async fn check_unused(&self, keyed: &Keyed) -> Result<(), Refusal> {
        match self.look_up(keyed).await {
            Err(Refusal::ABSENT) => Ok(()),
            Err(refusal) => Err(refusal),
            Ok(_) => Err(Refusal::KEY_IN_USE),
        }
    }

    /// Runs a whole request unless its key has been used.
    pub(crate) async fn pay(
        self: Arc<Self>,
        (keyed, head, body): (Box<Keyed>, Head, Whole),
        route: Arc<Route>,
        write: Write,
    ) -> Answer {
        let mut payment = canonical::payment(&head, &keyed, &body, &self.turns).await?;
        if self.settles(&route) {
            payment = payment.settled_through(handler::of(&head, &keyed, &route));
        }
        let reclaim =
            if route.rules.payments.backend_deduplicates { Reclaim::InDoubt } else { Reclaim::Never };
        let bid = Bid { payment, reclaim };
        // The task outlives a request that is cancelled, and with that the request's own charge.
        let charge = keyed.reserve(TASK_BYTES + head.held_bytes()).await?;
        let (client, answer) = oneshot::channel();
        self.tasks.clone().spawn_local(async move {
            let _charge = charge;
            let reply = Reply::new(client, route.share(&head));
            Run { payments: &self, keyed: &keyed, bid: &bid, route: &route }
                .carry_out(head, body, reply, write)
                .await;
        });
        answer.await.unwrap_or(Err(Refusal::IN_DOUBT))
    }

    /// The ledger warns of the outages that it knows of. Any other cause must not go unseen either.
    fn ledger_failed(&self, error: &Error, keyed: &Keyed) -> Refusal {
        if self.ledger.is_available() {
            self.terms.report(error.to_string());
        }
        if keyed.origin != Origin::Steerable && self.ledger.is_stranded(&keyed.attempt) {
            return Refusal::LEDGER_DOWN.lasting(STRANDED_WAIT);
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
            Status::UnstoredGrpcError(ending) => return stored::unstored(ending, keyed),
            Status::AtBackend(question, ending) => {
                return Box::pin(self.fetch(&question, ending, keyed)).await;
            }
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
