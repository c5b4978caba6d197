//! What a row, or the lack of one, means to an attempt. [`Ask::judge`] decides that. It does no I/O, and is the same for
//! every store. A freed key is an unused key: nothing tells the two apart.

use bytes::Bytes;
use larkwire_runtime::payment::drawn_at;

use crate::charter::Scope;
use crate::claim::Doubt;
use crate::clock::View;
use crate::key::KeyId;
use crate::pin::Pin;
use crate::record::{self, ClaimRecord, SettledRecord, Stored};
use crate::safeguard::Safeguard;
use crate::seal::{Fingerprint, Lock, Login, Owner, RecordKey};
use crate::shards::{Memory, Standing};
use crate::store::{ClaimRow, Row};
use crate::{Attempt, Ending, Error, Payment, Question, Reclaim, Response, Stamp, Status};

/// An attempt, with all that is known of it before its address is read.
pub(crate) struct Ask<'a> {
    pub(crate) attempt: &'a Attempt,
    pub(crate) purpose: Purpose<'a>,
    pub(crate) scope: Scope,
    /// The address of its key in that scope.
    pub(crate) id: KeyId,
    pub(crate) pin: Pin,
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    /// It only asks what became of its payment, and has no request to compare.
    Question,
    Payment(&'a Payment, Reclaim),
}

/// What one shard holds at the attempt's address.
pub(crate) enum Found<'a> {
    Row(&'a View, Row, Memory),
    Nothing(Memory),
}

pub(crate) enum Finding {
    /// A payment claims its key if this is [`Status::Absent`].
    Status(Status),
    /// The payment may take this doubt over.
    TakeOver(Box<Doubt>),
}

impl Ask<'_> {
    pub(crate) fn judge(&self, found: Found<'_>) -> Result<Finding, Error> {
        let status = match found {
            _ if matches!(self.pin, Pin::Another) => Status::Taken,
            Found::Nothing(memory) => self.judge_absence(memory),
            Found::Row(_, Row::Kept(_), _) => Status::Forgotten,
            Found::Row(_, Row::Claim(row), _) if record::is_old(&row.record) => Status::Taken,
            Found::Row(view, Row::Claim(row), _) => return self.judge_claim(view, &row),
            Found::Row(_, Row::Settled(row), memory) => {
                let record: SettledRecord = record::read(&row.record)?;
                match self.open(&record.lock, &record.fingerprint) {
                    // Its correction, and a retry that ran, may be among the lost commits.
                    Ok(_)
                        if record.may_have_been_corrected() && memory.is_lost && !self.attempt.is_dated() =>
                    {
                        Status::MayBeLost
                    }
                    Ok(_) if record.may_have_been_corrected() && memory.standing == Some(Standing::Lost) => {
                        Status::WrongLedger
                    }
                    Ok(key) => {
                        let login = self.judge_login(&record.lock, record.owner, &key);
                        replay(record, &key, self.id, self.attempt, self.purpose.payment(), login)?
                    }
                    Err(status) => status,
                }
            }
        };
        Ok(Finding::Status(status))
    }

    /// A missing key is new only if the ledger would still remember every attempt at it.
    fn judge_absence(&self, memory: Memory) -> Status {
        let is_dated = self.attempt.is_dated();
        if !self.purpose.passes_a_loss() {
            if memory.is_lost && !is_dated && Safeguard::Loss.holds() {
                return Status::MayBeLost;
            }
            if memory.standing == Some(Standing::Lost) {
                return Status::WrongLedger;
            }
        }
        if let Pin::Missing(status) = &self.pin
            && *status != Status::Absent
        {
            return status.clone();
        }
        // A stamp that is lost may be expired too.
        if self.attempt.stamp.is_some_and(|stamp| stamp.millis() < memory.horizon)
            && Safeguard::Horizon.holds()
        {
            return Status::TooOld;
        }
        if is_dated {
            return Status::Absent;
        }
        if memory.is_unnamed {
            return Status::Unnamed;
        }
        match drawn_at(self.attempt.key.bare().text()) {
            Some(time) if Stamp { ledger: 0, time }.millis() < memory.horizon => Status::DrawnTooLongAgo,
            _ => Status::Absent,
        }
    }

    fn judge_claim(&self, view: &View, row: &ClaimRow) -> Result<Finding, Error> {
        let record = ClaimRecord::read(&row.record)?;
        let key = match self.open(&record.terms.lock, &record.terms.fingerprint) {
            Ok(key) => key,
            Err(status) => return Ok(Finding::Status(status)),
        };
        if row.is_running(view) {
            return Ok(Finding::Status(Status::Running));
        }
        // 0.4.0 did not note its terms, but took a claim over on no others.
        let is_deduplicated = record.is_deduplicated || record.reclaimed;
        // A handle outlasts its pin. A claim that was taken over had one then, and no operator may free it.
        let is_for_this_user = self.pin.allows_a_claim() || record.reclaimed;
        let may_take_over = matches!(self.purpose, Purpose::Payment(_, Reclaim::InDoubt))
            && is_deduplicated
            && is_for_this_user;
        Ok(match self.judge_login(&record.terms.lock, record.owner, &key) {
            Login::Payer if may_take_over => {
                Finding::TakeOver(Box::new(Doubt { token: row.token, record, key }))
            }
            Login::Payer | Login::Unproven => Finding::Status(Status::InDoubt),
            Login::Another => Finding::Status(Status::Taken),
        })
    }

    /// Opens a record that is the caller's own, and for the same request.
    fn open(&self, lock: &Lock, fingerprint: &Fingerprint) -> Result<RecordKey, Status> {
        // The caller is checked first, or a stranger could test guesses at the request.
        let caller = self.attempt.caller.as_user(self.attempt.key.named_user());
        let key = lock.open(self.id, &caller).ok_or(Status::Taken)?;
        match self.request_for(lock, self.id)? {
            Some(request) if !fingerprint.matches(&Fingerprint::new(&key, request)) => Err(self.mismatch()),
            _ => Ok(key),
        }
    }

    /// The request that the record with this `lock`, at `id`, must be for. A handle's credentials show who is signed in
    /// now, and not whom it was prepared for. So a record that it did not make is its own only by its pin.
    pub(crate) fn request_for(&self, lock: &Lock, id: KeyId) -> Result<Option<&Payment>, Status> {
        match (&self.pin, self.purpose) {
            (Pin::Needless, purpose) => Ok(purpose.payment()),
            (Pin::Another, _) => Err(Status::Taken),
            // Nobody else has a key that was drawn.
            (_, purpose) if self.attempt.is_dated() || lock.is_of_handle(id, &self.attempt.caller) => {
                Ok(purpose.payment())
            }
            (Pin::Own(_), Purpose::Payment(payment, _)) => Ok(Some(payment)),
            (Pin::Own(Some(first)), Purpose::Question) => Ok(Some(first)),
            (Pin::Missing(status), Purpose::Payment(..)) => Err(status.clone()),
            (Pin::Own(None) | Pin::Missing(_), Purpose::Question) => Err(Status::Taken),
        }
    }

    /// The answer if a record is for another [request](Self::request_for).
    pub(crate) fn mismatch(&self) -> Status {
        match self.purpose {
            Purpose::Question => Status::Taken,
            Purpose::Payment(..) => Status::Mismatch,
        }
    }

    /// A record may name no user, or name one under another claim or issuer than the attempt's route does. Only its
    /// address, or the credentials that made it, then show who paid.
    fn judge_login(&self, lock: &Lock, owner: Option<Owner>, key: &RecordKey) -> Login {
        let user = self.attempt.key.named_user();
        let login = match (owner, user) {
            (None, None) => Login::Payer,
            (Some(owner), Some(user)) => owner.compare(Owner::new(key, user)),
            (None, Some(_)) | (Some(_), None) => Login::Unproven,
        };
        match login {
            Login::Unproven if self.scope == Scope::PerUser => Login::Payer,
            Login::Unproven if lock.has_credentials_of(self.id, &self.attempt.caller.as_user(user)) => {
                Login::Payer
            }
            login => login,
        }
    }
}

impl<'a> Purpose<'a> {
    pub(crate) fn payment(self) -> Option<&'a Payment> {
        match self {
            Self::Question => None,
            Self::Payment(payment, _) => Some(payment),
        }
    }

    /// Whether the backend's own table decides if the key has run, so that a commit which the ledger has lost bars nothing.
    fn passes_a_loss(self) -> bool {
        match self {
            Self::Payment(payment, Reclaim::InDoubt) => {
                payment.settle_route.is_some() || !Safeguard::PassedLoss.holds()
            }
            Self::Payment(_, Reclaim::Never) | Self::Question => false,
        }
    }
}

impl Finding {
    pub(crate) fn into_status(self) -> Status {
        match self {
            Self::Status(status) => status,
            Self::TakeOver(_) => Status::InDoubt,
        }
    }
}

/// The earliest date for a result. It then expires only once the horizon has passed its stamp.
pub(crate) fn earliest_date(stamp: Option<Stamp>, now: i64, latest_stamp: i64) -> i64 {
    match Safeguard::LateDate.holds() {
        true => stamp.map_or(now, |stamp| stamp.millis().clamp(now, latest_stamp)),
        false => 0,
    }
}

/// The answer to an attempt that has opened a result.
pub(crate) fn replay(
    record: SettledRecord,
    key: &RecordKey,
    id: KeyId,
    attempt: &Attempt,
    payment: Option<&Payment>,
    login: Login,
) -> Result<Status, Error> {
    if record.lock.is_anonymous() {
        return Ok(Status::Taken);
    }
    if login != Login::Payer && Safeguard::Owner.holds() {
        return Ok(Status::RanForAnother);
    }
    // Callers who share their headers may differ only in the query or the body, which a question lacks.
    let is_sure = payment.is_some()
        || attempt.key.user().is_some()
        || record.lock.open(id, &attempt.caller.by_secret()).is_some();
    let ending = Ending { status: record.status, grpc_status: record.grpc_status };
    Ok(match record.response {
        Stored::Nothing | Stored::ByOperator(None) if !ending.is_error() => {
            Status::Unstored { status: record.status }
        }
        _ if !is_sure => Status::Withheld,
        Stored::Nothing if ending.grpc_error().is_some() => Status::UnstoredGrpcError(ending),
        Stored::Nothing => Status::Unstored { status: record.status },
        Stored::AtBackend { token } => {
            Status::AtBackend(Question::at(id, &attempt.key, token).into(), ending)
        }
        // To be told only that it ran would pass for a success.
        Stored::ByOperator(None) => {
            Status::Completed(Response { status: record.status, headers: Vec::new(), body: Bytes::new() })
        }
        Stored::ByOperator(Some(response)) => Status::Completed(response),
        Stored::Letter(letter) => Status::Completed(letter.open(key, id, &attempt.key)?),
        Stored::Sealed { token, data } => {
            Status::Completed(record::decode(key.unseal(token, &mut Vec::from(data)).ok_or(Error::Damaged)?)?)
        }
    })
}
