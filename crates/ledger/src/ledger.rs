//! What an attempt may do, given its key's record. These rules are the same on every store.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use crate::claimant::{Claimant, Presence};
use crate::clock::{self, View};
use crate::driver::{Driver, IfLate};
use crate::key::KeyId;
use crate::record::{self, ClaimRecord, SettledRecord, Stored};
use crate::seal::{Lock, RecordKey};
use crate::store::{ClaimRow, IfMissing, KeyOp, Op, Outcome, Row, Session, Token};
use crate::{Attempt, Claim, Error, Options, Payment, Response, Stamp};

/// A process's handle on the ledger. Clones share one connection, and work from any Tokio runtime.
#[derive(Clone)]
pub struct Ledger {
    driver: Driver,
}

/// Whether a claim in doubt may be taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reclaim {
    /// No: the backend would run the payment again.
    Never,
    /// Yes: the backend deduplicates by key.
    InDoubt,
}

/// The answer to [`Ledger::claim`].
#[derive(Debug)]
pub enum Decision {
    /// Forward the request.
    Claimed(Claim),
    /// Do not forward it. The status is never [`Status::Absent`].
    Refused(Status),
}

/// What one caller may know about a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// No attempt has run so far.
    Absent,
    /// A live edge holds the claim.
    Running,
    /// The claim's edge gave up, died or fell silent. The payment may have run, or may yet.
    InDoubt,
    /// It ran, with this response.
    Completed(Response),
    /// It ran, but its response was not kept.
    Unstored {
        /// That response's HTTP status.
        status: u16,
    },
    /// The key was used for another method, path, query or body.
    Mismatch,
    /// The key is in use, and this caller has not shown that it is theirs.
    Taken,
    /// The key is not here, but the stamp is another ledger's, which may have run it.
    WrongLedger,
    /// The key is not here, but the stamp is so old that it may have run and expired.
    TooOld,
}

impl Ledger {
    /// Opens a SQLite file or a `postgres://` URL, and creates the ledger there if need be.
    ///
    /// A store that is merely out of reach is no error. An edge has other traffic to serve, and
    /// payments start once the store is back.
    pub async fn open(location: &str, options: Options) -> Result<Self, Error> {
        if options.max_response_bytes > 16 << 20 {
            return Err(Error::Unusable("stored responses cannot be over 16 MiB".into()));
        }
        if options.retention < Duration::from_secs(1) || options.timeout.is_zero() {
            return Err(Error::Unusable(
                "the retention must be 1 s or more, and the timeout above zero".into(),
            ));
        }
        Ok(Self { driver: Driver::start(Session::new(location, IfMissing::Create)?, options).await? })
    }

    /// The stamp to announce, about a second old at most while the store is up. It is `None` until the
    /// store has been reached.
    pub fn stamp(&self) -> Option<Stamp> {
        self.driver.view().map(|view| view.stamp())
    }

    /// Whether the store has been reached, and no commit has been overdue since.
    pub fn is_available(&self) -> bool {
        self.driver.view().is_some() && self.driver.check().is_ok()
    }

    /// Claims the attempt's key for `payment`, or says why not.
    ///
    /// After an error, or if the future is dropped, the attempt holds nothing: a claim that did reach
    /// the store is taken back as soon as the store allows.
    pub async fn claim(
        &self,
        attempt: &Attempt,
        payment: &Payment,
        reclaim: Reclaim,
    ) -> Result<Decision, Error> {
        self.driver.check()?;
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in
        // doubt by a crash.
        let mut known = match self.driver.view().map(|view| judge_absence(&view, attempt)) {
            Some(Status::Absent) => Finding::Status(Status::Absent),
            _ => self.find(attempt, Some(payment)).await?,
        };
        loop {
            let stale = match known {
                Finding::Status(Status::Absent) => None,
                Finding::InDoubt(stale) if reclaim == Reclaim::InDoubt => Some(stale),
                finding => return Ok(Decision::Refused(finding.into_status())),
            };
            let (mut claim, op) = self.draft(attempt, payment, stale);
            let (view, outcome) = self.driver.submit(Op::Key(claim.id, op), IfLate::Drop).await?;
            match outcome {
                Outcome::Applied => {}
                // An earlier try committed, and its answer was lost.
                Outcome::Found(Some(Row::Claim(row))) if row.token == claim.token => {}
                other => {
                    claim.on_drop = None;
                    known = judge(&view, attempt, Some(payment), other.into_row())?;
                    continue;
                }
            }
            // The view is from the claim's own transaction, so this check cannot be out of date.
            let absence = judge_absence(&view, attempt);
            if !claim.reclaimed && absence != Status::Absent {
                return Ok(Decision::Refused(absence));
            }
            claim.on_drop = Some(KeyOp::Abandon { token: claim.token });
            return Ok(Decision::Claimed(claim));
        }
    }

    /// Says what became of a payment, without claiming its key.
    pub async fn status(&self, attempt: &Attempt) -> Result<Status, Error> {
        self.driver.check()?;
        Ok(self.find(attempt, None).await?.into_status())
    }

    /// The number of claims in doubt in the whole ledger. It reads every unsettled claim, so ask at most
    /// every few seconds.
    pub async fn count_in_doubt(&self) -> Result<u64, Error> {
        self.driver.check()?;
        match self.driver.submit(Op::CountInDoubt, IfLate::Drop).await? {
            (_, Outcome::Count(count)) => Ok(count.cast_unsigned()),
            _ => Err(Error::Damaged),
        }
    }

    /// Waits until everything submitted so far is durable. Call it before the process exits.
    pub async fn flush(&self) -> Result<(), Error> {
        self.driver.submit(Op::Key(*KeyId::ALL.start(), KeyOp::Read), IfLate::Drop).await.map(drop)
    }

    async fn find(&self, attempt: &Attempt, payment: Option<&Payment>) -> Result<Finding, Error> {
        let (view, outcome) =
            self.driver.submit(Op::Key(attempt.key.id(), KeyOp::Read), IfLate::Drop).await?;
        judge(&view, attempt, payment, outcome.into_row())
    }

    /// A claim that takes itself back when dropped, and the write that would make it real.
    fn draft(&self, attempt: &Attempt, payment: &Payment, stale: Option<StaleClaim>) -> (Claim, KeyOp) {
        let (id, token) = (attempt.key.id(), Token::random());
        let previous = stale.as_ref().map(|stale| stale.token);
        let (lock, key) =
            stale.map_or_else(|| Lock::new(id, &attempt.caller, payment), |stale| (stale.lock, stale.key));
        let reclaimed = previous.is_some();
        let record = record::encode(&ClaimRecord {
            lock: lock.clone(),
            key: attempt.key.clone(),
            summary: payment.summary.clone(),
            claimant: Claimant::this_process(),
            claimed_at: clock::unix_time().as_secs(),
            reclaimed,
        })
        .into();
        let op = match previous {
            None => KeyOp::Claim { token, record },
            Some(previous) => KeyOp::Reclaim { previous, token, record },
        };
        let mut claim = Claim { driver: self.driver.clone(), id, token, lock, key, reclaimed, on_drop: None };
        claim.on_drop = Some(claim.undo());
        (claim, op)
    }
}

impl fmt::Debug for Ledger {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ledger").field("stamp", &self.stamp()).finish_non_exhaustive()
    }
}

/// Where the ledger is kept unless a location is given: `larkwire/ledger.db` in the user's state folder.
pub fn default_path() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("larkwire/ledger.db"))
}

enum Finding {
    Status(Status),
    InDoubt(StaleClaim),
}

/// What it takes to take over a claim in doubt.
struct StaleClaim {
    token: Token,
    lock: Lock,
    key: RecordKey,
}

impl Finding {
    fn into_status(self) -> Status {
        match self {
            Self::Status(status) => status,
            Self::InDoubt(_) => Status::InDoubt,
        }
    }
}

fn judge(
    view: &View,
    attempt: &Attempt,
    payment: Option<&Payment>,
    row: Option<Row>,
) -> Result<Finding, Error> {
    // The caller is checked first, or a stranger could test guesses at the request.
    let admit = |lock: &Lock| match lock.open(attempt.key.id(), &attempt.caller) {
        None => Err(Status::Taken),
        Some(key) if payment.is_some_and(|payment| !lock.is_for(&key, payment)) => Err(Status::Mismatch),
        Some(key) => Ok(key),
    };
    let status = match row {
        None => judge_absence(view, attempt),
        Some(Row::Claim(row)) => {
            let ClaimRecord { lock, claimant, .. } = record::decode(&row.record)?;
            match admit(&lock) {
                Ok(_) if is_running(view, &row, &claimant) => Status::Running,
                Ok(key) => return Ok(Finding::InDoubt(StaleClaim { token: row.token, lock, key })),
                Err(refusal) => refusal,
            }
        }
        Some(Row::Settled(bytes)) => {
            let settled: SettledRecord = record::decode(&bytes)?;
            match admit(&settled.lock) {
                Ok(key) => replay(settled, &key)?,
                Err(refusal) => refusal,
            }
        }
    };
    Ok(Finding::Status(status))
}

/// A missing key is new only if this ledger would still remember every attempt since the stamp.
fn judge_absence(view: &View, attempt: &Attempt) -> Status {
    match attempt.stamp {
        Some(stamp) if stamp.ledger != view.stamp().ledger => Status::WrongLedger,
        Some(stamp) if view.may_have_expired(stamp) => Status::TooOld,
        _ => Status::Absent,
    }
}

/// This decides only whether a retry should wait. Safety never rests on it.
pub(crate) fn is_running(view: &View, row: &ClaimRow, claimant: &Claimant) -> bool {
    !row.abandoned && !view.is_silent(row.last_heard) && claimant.presence() != Presence::Gone
}

fn replay(settled: SettledRecord, key: &RecordKey) -> Result<Status, Error> {
    Ok(match settled.response {
        _ if settled.lock.is_anonymous() => Status::Taken,
        Stored::Nothing | Stored::ByOperator(None) => Status::Unstored { status: settled.status },
        Stored::ByOperator(Some(response)) => Status::Completed(response),
        Stored::Sealed { token, data } => {
            Status::Completed(record::decode(key.unseal(token, &mut Vec::from(data)).ok_or(Error::Damaged)?)?)
        }
    })
}
