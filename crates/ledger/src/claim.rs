//! The right to forward one payment once.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::claimant::Claimant;
use crate::clock::Moment;
use crate::driver::{Driver, IfLate};
use crate::key::KeyId;
use crate::letter::Recipient;
use crate::record::{self, ClaimRecord, Forward, SettledRecord, Stored, Terms};
use crate::safeguard::Safeguard;
use crate::seal::{Fingerprint, Lock, Owner, RecordKey};
use crate::store::{KeyOp, Op, Outcome, Row, Settled};
use crate::token::Token;
use crate::{Attempt, AttemptId, Ending, Error, Key, Payment, PaymentId, Response, Stamp, clock};

/// Nobody can end a claim until its holder has been [silent](clock::SILENCE), by a clock that may be a step behind.
const UNCONTESTED: Duration = Duration::from_secs(4);
/// How often a claim is read again, if each answer is too old by the time that it comes.
const READINGS: usize = 3;

/// A durable claim on a key. Its holder may forward the request once.
///
/// Dropping it puts the key in doubt and tells operators that this process will send nothing more. So
/// keep it for as long as the request could still leave.
///
/// The methods that end a claim keep trying in the background after [`Error::Unavailable`], until the
/// ledger is back.
#[must_use = "dropping a claim leaves its key in doubt"]
pub struct Claim {
    pub(crate) driver: Arc<Driver>,
    id: KeyId,
    pub(crate) token: Token,
    pub(crate) terms: Box<Terms>,
    key: RecordKey,
    /// The key as the first attempt wrote it, if this claim took over from that one.
    taken_over: Option<Bytes>,
    on_drop: Option<KeyOp>,
    drafted: Moment,
    /// With the key and the route, if it is made under a `settle_path`.
    pub(crate) settling: Option<Box<(Key, Arc<str>, Forward)>>,
}

/// Tells whether a claim still stands, at the last moment before its request leaves.
pub struct Tenure {
    driver: Arc<Driver>,
    id: KeyId,
    token: Token,
    confirmed: Moment,
}

/// Where a result's response is to be found.
#[derive(Clone, Copy, Debug)]
pub enum Kept<'a> {
    /// In the ledger, if that [would keep](Claim::would_keep) it.
    Here(&'a Response),
    /// In the backend's row for this attempt. That counts only for a claim that can be [asked about](crate::Ledger::own_inquiry).
    AtBackend,
    /// Nowhere.
    Nowhere,
}

/// The write that turns a claim into its result.
#[must_use = "dropping it leaves its key in doubt"]
#[derive(Debug)]
pub struct Settlement {
    claim: Claim,
    row: Settled,
    is_preempted: bool,
}

/// A claim in doubt, opened by its own caller.
pub(crate) struct Doubt {
    pub(crate) token: Token,
    pub(crate) record: ClaimRecord,
    pub(crate) key: RecordKey,
}

/// An attempt that is about to claim its key.
pub(crate) struct Bid<'a> {
    /// Its key is dated, and later than any that an operator has imported, so the store need not look among the kept ones.
    pub(crate) is_never_kept: bool,
    pub(crate) attempt: &'a Attempt,
    pub(crate) payment: &'a Payment,
    pub(crate) is_deduplicated: bool,
    /// The attempt's key in its host's scope, and its address.
    pub(crate) key: &'a Key,
    pub(crate) id: KeyId,
    pub(crate) not_before: i64,
    /// The ledger's.
    pub(crate) identity: i64,
    /// The attempt's, as the ledger has judged it.
    pub(crate) stamp: Option<Stamp>,
}

/// A claim that may or may not have been written. Dropping it takes it back.
pub(crate) struct Draft(Claim);

impl Claim {
    /// Stores the response. Answer with it only if this succeeds.
    ///
    /// A response over the size limit still settles the key, as [`Status::Unstored`](crate::Status::Unstored).
    pub async fn complete(self, response: &Response) -> Result<(), Error> {
        self.settlement(response.status.into(), Kept::Here(response)).store().await
    }

    /// Records that the request ran and got `status`, without its response.
    pub async fn complete_unstored(self, status: u16) -> Result<(), Error> {
        self.settlement(status.into(), Kept::Nowhere).store().await
    }

    /// Either of those, as a write that can be tried again.
    pub fn settlement(self, ending: Ending, kept: Kept<'_>) -> Settlement {
        let stored = match kept {
            Kept::Here(response) if self.would_keep(response) => Stored::Sealed {
                token: self.token,
                data: self.key.seal(self.token, record::encode(response)).into(),
            },
            Kept::AtBackend if self.settling.is_some() => Stored::AtBackend { token: self.token },
            Kept::Here(_) | Kept::AtBackend | Kept::Nowhere => Stored::Nothing,
        };
        Settlement { row: Settled::new(&self.terms, ending, stored), claim: self, is_preempted: false }
    }

    /// The backend's name for the payment.
    pub fn payment(&self) -> PaymentId {
        PaymentId::new(self.id)
    }

    /// The backend's name for this attempt.
    pub fn attempt(&self) -> AttemptId {
        AttemptId::new(self.id, self.token)
    }

    /// For whoever sends the request.
    pub fn tenure(&self) -> Tenure {
        Tenure { driver: self.driver.clone(), id: self.id, token: self.token, confirmed: self.drafted }
    }

    /// Whether [`complete`](Self::complete) would keep `response` for retries.
    pub fn would_keep(&self, response: &Response) -> bool {
        response.size() <= self.driver.options.max_response_bytes && !self.terms.lock.is_anonymous()
    }

    /// The key as the first attempt wrote it, if this claim took over from that one. A backend may know no other.
    pub fn first_spelling(&self) -> Option<&[u8]> {
        self.taken_over.as_deref()
    }

    /// Frees the key. Call it only if this attempt provably did not run.
    ///
    /// A claim that was taken over goes back into doubt instead, since an earlier attempt may have run.
    pub async fn release(mut self) -> Result<(), Error> {
        self.on_drop = None;
        self.driver.submit(Op::Key(self.id, self.undo()), IfLate::Persist).await.map(drop)
    }

    /// Puts the key in doubt, as dropping the claim does.
    pub fn abandon(self) {}

    /// Whether this claim took over from one in doubt, which may have run.
    pub fn is_reclaimed(&self) -> bool {
        self.taken_over.is_some()
    }

    fn undo(&self) -> KeyOp {
        if self.is_reclaimed() && Safeguard::Takeover.holds() {
            KeyOp::Abandon { token: self.token }
        } else {
            KeyOp::Release { token: self.token }
        }
    }
}

impl Tenure {
    /// Whether the request may leave now. A claim that has grown old is read again, since an operator may have taken this
    /// process for dead.
    pub async fn holds(&mut self) -> bool {
        for _ in 0..READINGS {
            if self.confirmed.age() < UNCONTESTED {
                break;
            }
            let asked = Moment::now();
            match Box::pin(self.driver.submit(Op::Key(self.id, KeyOp::Read), IfLate::Drop)).await {
                Ok((_, Outcome::Found(Some(Row::Claim(row))))) if row.token == self.token => {
                    self.confirmed = asked
                }
                _ => return false,
            }
        }
        self.confirmed.age() < UNCONTESTED
    }
}

impl fmt::Debug for Tenure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tenure").finish_non_exhaustive()
    }
}

impl Settlement {
    /// Stores the result. After [`Error::Unavailable`] that goes on in the background, and another call tells how it ended.
    pub async fn store(&mut self) -> Result<(), Error> {
        let Self { claim, row, is_preempted } = self;
        let if_late = if claim.on_drop.take().is_some() { IfLate::Persist } else { IfLate::Drop };
        let op = KeyOp::Settle { token: claim.token, row: row.clone() };
        match claim.driver.submit(Op::Key(claim.id, op), if_late).await?.1 {
            Outcome::Applied => Ok(()),
            // An earlier try committed, and its answer was lost.
            Outcome::Found(Some(Row::Settled(stored))) if stored.record == row.record => Ok(()),
            Outcome::Found(Some(Row::Settled(stored))) => match record::read(&stored.record) {
                // Someone has asked the backend, and stored this attempt's result first.
                Ok(SettledRecord { response: Stored::AtBackend { token }, .. }) if token == claim.token => {
                    Ok(())
                }
                record => {
                    *is_preempted = record.is_ok_and(|record| record.lock == claim.terms.lock);
                    Err(Error::Superseded)
                }
            },
            _ => Err(Error::Superseded),
        }
    }

    /// After [`Error::Superseded`], whether an operator or a takeover has given this very claim its result. The key was
    /// then never free to run again.
    pub fn is_preempted(&self) -> bool {
        self.is_preempted
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(op) = self.on_drop.take() {
            self.driver.send(Op::Key(self.id, op));
        }
    }
}

impl fmt::Debug for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Claim").field("reclaimed", &self.is_reclaimed()).finish_non_exhaustive()
    }
}

impl Bid<'_> {
    /// A first claim, and the write that makes it real at a store whose charter has that `version`.
    pub(crate) fn draft(&self, driver: &Driver, version: i64) -> (Draft, KeyOp) {
        let (lock, key) = Lock::new(self.id, &self.attempt.caller.as_user(self.attempt.key.named_user()));
        let fingerprint = Fingerprint::new(&key, self.payment);
        let is_kept = !self.attempt.is_dated() && Safeguard::KeptAddress.holds();
        let owner = self.attempt.key.named_user().map(|user| Owner::new(&key, user));
        let terms = Terms { lock, fingerprint, not_before: self.not_before, is_kept, owner };
        let (draft, record) = self.hold(driver, terms, key, None, Some(self.identity));
        let op = KeyOp::Claim { token: draft.0.token, record, version, is_dated: self.is_never_kept };
        (draft, op)
    }

    /// The same for a claim that takes over from `doubt`.
    pub(crate) fn take_over(&self, driver: &Driver, doubt: Doubt) -> (Draft, KeyOp) {
        let ClaimRecord { mut terms, key: first, identity, .. } = doubt.record;
        terms.not_before = terms.not_before.max(self.not_before);
        terms.is_kept |= !self.attempt.is_dated();
        let (draft, record) = self.hold(driver, terms, doubt.key, Some(first), identity);
        let op = KeyOp::Reclaim { previous: doubt.token, token: draft.0.token, record };
        (draft, op)
    }

    fn hold(
        &self,
        driver: &Driver,
        terms: Terms,
        key: RecordKey,
        taken_over: Option<Key>,
        identity: Option<i64>,
    ) -> (Draft, Bytes) {
        let now = clock::unix_time();
        // The attempt that is taken over may have gone to a handler that kept no row.
        let handler = if taken_over.is_some() { None } else { self.payment.settle_route.as_ref() };
        let settling = handler.map(|handler| {
            let view = driver.seen().map(|seen| seen.view).unwrap_or_default();
            let forward = Forward {
                handler: handler.name,
                deployment: handler.deployment,
                retention: clock::millis(driver.options.retention),
                clock: view.clock.now,
                wall: view.wall,
            };
            Box::new((self.key.clone(), handler.route.clone(), forward))
        });
        // The backend would turn a takeover away, and the attempt that it could answer for would be forgotten.
        let may_be_taken_over = handler.is_none() || !Safeguard::NoTakeover.holds();
        // Anyone can open an anonymous lock, so its record has no payer to write to.
        let recipient = (!terms.lock.is_anonymous()).then(|| Recipient::new(&key));
        let record = record::write(&ClaimRecord {
            terms: terms.clone(),
            key: taken_over.as_ref().unwrap_or(self.key).clone(),
            summary: self.payment.summary.clone(),
            claimant: Claimant::this_process(),
            claimed_at: now.as_secs(),
            nanos: Some(now.subsec_nanos()),
            reclaimed: taken_over.is_some(),
            is_deduplicated: self.is_deduplicated && may_be_taken_over,
            owner: terms.owner,
            recipient,
            identity,
            settle_route: handler.map(|handler| handler.route.to_string()),
            forward: settling.as_deref().map(|(_, _, forward)| *forward),
            stamp: if terms.is_kept { None } else { self.stamp.map(|stamp| (stamp.ledger, stamp.time)) },
        });
        let token = Token::random();
        let terms = Box::new(terms);
        let taken_over = taken_over.map(|first| Bytes::copy_from_slice(first.text()));
        let mut claim = Claim {
            driver: Arc::new(driver.clone()),
            id: self.id,
            token,
            terms,
            key,
            taken_over,
            on_drop: None,
            drafted: Moment::now(),
            settling,
        };
        claim.on_drop = Some(claim.undo());
        (Draft(claim), record)
    }
}

impl Draft {
    /// Keeps the draft only if its write took effect.
    pub(crate) fn if_written(mut self, outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Applied => Some(self),
            // An earlier try committed, and its answer was lost.
            Outcome::Found(Some(Row::Claim(row))) if row.token == self.0.token => Some(self),
            _ => {
                self.0.on_drop = None;
                None
            }
        }
    }

    /// From now on the request may leave, so dropping the claim puts its key in doubt.
    pub(crate) fn grant(mut self) -> Claim {
        self.0.on_drop = Some(KeyOp::Abandon { token: self.0.token });
        self.0
    }
}
