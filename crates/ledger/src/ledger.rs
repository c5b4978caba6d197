//! Claims keys, and says what became of them.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::{join, try_join_all};

use crate::claim::Hold;
use crate::clock::View;
use crate::driver::{Driver, IfLate};
use crate::finding::Finding;
use crate::key::KeyId;
use crate::store::{IfMissing, KeyOp, Op, Outcome, Row, Session};
use crate::{Attempt, Claim, Error, Key, Options, Payment, Response, Stamp, Status};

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

/// A row that may hold an attempt's key.
struct Address<'a> {
    driver: &'a Driver,
    key: Key,
    id: KeyId,
    /// Whether a new claim is written here. The others are only read.
    takes_claim: bool,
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
        let addresses = self.addresses(attempt);
        // A stamp that looks stale most likely is, and a claim that is written for nothing would be left in
        // doubt by a crash.
        let mut findings = match self.driver.view().map(|view| judge_absence(&view, attempt)) {
            Some(Status::Absent) => addresses.iter().map(|_| Finding::ABSENT).collect(),
            _ => find(&addresses, attempt, Some(payment)).await?,
        };
        loop {
            let expected = Finding::verdict(&findings);
            if !(expected == Status::Absent || expected == Status::InDoubt && reclaim == Reclaim::InDoubt) {
                return Ok(Decision::Refused(expected));
            }
            let visits =
                addresses.iter().zip(findings).map(|(address, known)| address.hold(attempt, payment, known));
            let visits = try_join_all(visits).await?;
            // What the visits found is from the claim's own transaction, so it cannot be out of date.
            let is_doubt = expected == Status::InDoubt;
            let is_clear = visits.iter().all(|visit| match visit.finding {
                Finding::Status(Status::Absent) => !visit.was_outrun,
                Finding::Status(Status::Completed(_) | Status::Unstored { .. } | Status::Running)
                | Finding::InDoubt(_) => false,
                // It bars a new payment, but not one that has its own record.
                Finding::Status(_) => is_doubt && !visit.was_outrun,
            });
            if is_clear {
                let holds = visits.into_iter().filter_map(|visit| visit.hold).map(Hold::grant).collect();
                return Ok(Decision::Claimed(Claim { holds }));
            }
            findings = visits.into_iter().map(|visit| visit.finding).collect();
            if is_doubt {
                // The doubts that were just taken over and put back are not among those findings.
                findings = find(&addresses, attempt, Some(payment)).await?;
            }
        }
    }

    /// Says what became of a payment, without claiming its key.
    pub async fn status(&self, attempt: &Attempt) -> Result<Status, Error> {
        self.driver.check()?;
        Ok(Finding::verdict(&find(&self.addresses(attempt), attempt, None).await?))
    }

    /// Keeps a redirect that `payment` got. The request that follows it uses up the key, and a retry of this one
    /// has to be sent the same way to find the response.
    pub async fn note_redirect(
        &self,
        attempt: &Attempt,
        payment: &Payment,
        redirect: &Response,
    ) -> Result<(), Error> {
        let Address { driver, key, id, .. } = self.redirect_address(attempt, payment);
        let (hold, claim) = Hold::draft(driver, (id, &key), &attempt.caller, payment, None);
        let claim = driver.submit(Op::Key(id, claim), IfLate::Drop);
        match join(claim, hold.settle(redirect.status, Some(redirect))).await.1 {
            // It was noted before.
            Err(Error::Superseded) => Ok(()),
            result => result,
        }
    }

    /// The redirect that this caller got for `payment`, if any.
    pub async fn redirect(&self, attempt: &Attempt, payment: &Payment) -> Result<Option<Response>, Error> {
        match Finding::verdict(
            &find(&[self.redirect_address(attempt, payment)], attempt, Some(payment)).await?,
        ) {
            Status::Completed(redirect) => Ok(Some(redirect)),
            _ => Ok(None),
        }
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

    /// Every attempt claims the bare key. One in quotes also claims the key as it came, where a 0.1.0 edge looks.
    fn addresses(&self, attempt: &Attempt) -> Vec<Address<'_>> {
        let address = |(index, key): (usize, Key)| Address {
            driver: &self.driver,
            id: key.id(),
            takes_claim: index == 0 || key == attempt.key,
            key,
        };
        let mut addresses: Vec<_> = attempt.key.spellings().enumerate().map(address).collect();
        // If 0.1.0 ran two spellings as two payments, each keeps its own response.
        addresses.sort_by_key(|address| address.key != attempt.key);
        addresses
    }

    fn redirect_address(&self, attempt: &Attempt, payment: &Payment) -> Address<'_> {
        let id = attempt.key.redirect_id(payment);
        Address { driver: &self.driver, key: attempt.key.clone(), id, takes_claim: true }
    }
}

/// What came of one step towards a claim.
struct Visit {
    hold: Option<Hold>,
    /// What the address holds apart from that.
    finding: Finding,
    /// Another attempt changed the row first.
    was_outrun: bool,
}

impl Address<'_> {
    /// Claims the address or takes it over, if what is `known` of it calls for that, and otherwise reads it.
    async fn hold(&self, attempt: &Attempt, payment: &Payment, known: Finding) -> Result<Visit, Error> {
        let stale = match known {
            Finding::InDoubt(stale) => Some(stale),
            Finding::Status(Status::Mismatch | Status::Taken) => {
                return self.read(attempt, Some(payment)).await;
            }
            Finding::Status(_) if self.takes_claim => None,
            Finding::Status(_) => return self.read(attempt, Some(payment)).await,
        };
        let (hold, op) = Hold::draft(self.driver, (self.id, &self.key), &attempt.caller, payment, stale);
        let (view, outcome) = self.driver.submit(Op::Key(self.id, op), IfLate::Drop).await?;
        let hold = hold.if_written(&outcome);
        let row = outcome.into_row().filter(|_| hold.is_none());
        let finding = self.judge(&view, row, attempt, Some(payment))?;
        Ok(Visit { was_outrun: hold.is_none(), hold, finding })
    }

    async fn read(&self, attempt: &Attempt, payment: Option<&Payment>) -> Result<Visit, Error> {
        let (view, outcome) = self.driver.submit(Op::Key(self.id, KeyOp::Read), IfLate::Drop).await?;
        let finding = self.judge(&view, outcome.into_row(), attempt, payment)?;
        Ok(Visit { hold: None, finding, was_outrun: false })
    }

    fn judge(
        &self,
        view: &View,
        row: Option<Row>,
        attempt: &Attempt,
        payment: Option<&Payment>,
    ) -> Result<Finding, Error> {
        match row {
            Some(row) => Finding::of_row((view, self.id, row), &attempt.caller, payment),
            None => Ok(Finding::Status(judge_absence(view, attempt))),
        }
    }
}

async fn find(
    addresses: &[Address<'_>],
    attempt: &Attempt,
    payment: Option<&Payment>,
) -> Result<Vec<Finding>, Error> {
    let visits = try_join_all(addresses.iter().map(|address| address.read(attempt, payment))).await?;
    Ok(visits.into_iter().map(|visit| visit.finding).collect())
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

/// A missing key is new only if this ledger would still remember every attempt since the stamp.
fn judge_absence(view: &View, attempt: &Attempt) -> Status {
    match attempt.stamp {
        Some(stamp) if stamp.ledger != view.stamp().ledger => Status::WrongLedger,
        Some(stamp) if view.may_have_expired(stamp) => Status::TooOld,
        None if view.may_have_lost_keys() => Status::MayBeLost,
        _ => Status::Absent,
    }
}
