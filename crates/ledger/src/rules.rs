//! What a row, or the lack of one, means to an attempt. These functions do no I/O, and are the same for every store.

use bytes::Bytes;

use crate::charter::Scope;
use crate::claim::Doubt;
use crate::clock::{MAX_LEAD, View};
use crate::key::KeyId;
use crate::record::{self, ClaimRecord, SettledRecord, Stored};
use crate::safeguard::Safeguard;
use crate::seal::{Caller, Fingerprint, Lock, Login, Owner, RecordKey};
use crate::shards::{Memory, Standing};
use crate::store::{ClaimRow, Row};
use crate::{Attempt, Ending, Error, Payment, Question, Response, Stamp, Status};

/// A [`Status`], and with a doubt the means to take it over.
pub(crate) enum Finding {
    Status(Status),
    InDoubt(Box<Doubt>),
}

/// A missing key is new only if the ledger would still remember every attempt at it.
pub(crate) fn judge_absence(is_dated: bool, memory: Memory) -> Status {
    if let Some(loss) = judge_loss(is_dated, memory) {
        return loss;
    }
    if memory.standing == Some(Standing::Expired) {
        return Status::TooOld;
    }
    if memory.is_unnamed && !is_dated {
        return Status::Unnamed;
    }
    Status::Absent
}

/// Why the ledger may lack a commit about the attempt's key, other than by expiry.
pub(crate) fn judge_loss(is_dated: bool, memory: Memory) -> Option<Status> {
    if memory.is_lost && !is_dated && Safeguard::Loss.holds() {
        return Some(Status::MayBeLost);
    }
    (memory.standing == Some(Standing::Lost)).then_some(Status::WrongLedger)
}

/// The earliest date for a result. It then expires only once the horizon has passed its stamp.
pub(crate) fn earliest_date(stamp: Option<Stamp>, now: i64) -> i64 {
    match Safeguard::LateDate.holds() {
        true => stamp.map_or(now, |stamp| stamp.millis().clamp(now, now + MAX_LEAD)),
        false => 0,
    }
}

/// The row at the attempt's own address. Without `payment`, the attempt is only a question. `loss` is from [`judge_loss`].
pub(crate) fn judge_row(
    view: &View,
    id: KeyId,
    scope: Scope,
    row: Row,
    attempt: &Attempt,
    payment: Option<&Payment>,
    loss: Option<Status>,
) -> Result<Finding, Error> {
    let caller = attempt.caller.as_user(attempt.key.named_user());
    let is_own_address = scope == Scope::PerUser;
    let status = match row {
        Row::Kept(_) => Status::Forgotten,
        Row::Claim(row) if record::is_old(&row.record) => Status::Taken,
        Row::Claim(row) => {
            let record = ClaimRecord::read(&row.record)?;
            match admit(&record.terms.lock, &record.terms.fingerprint, id, &caller, payment) {
                Ok(_) if is_running(view, &row) => Status::Running,
                Ok(key) => {
                    let is_shown = is_own_address || record.terms.lock.has_credentials_of(id, &caller);
                    match judge_login(record.owner, &key, attempt, is_shown) {
                        Login::Payer => {
                            return Ok(Finding::InDoubt(Box::new(Doubt { token: row.token, record, key })));
                        }
                        Login::Another => Status::Taken,
                        Login::Unproven => Status::InDoubt,
                    }
                }
                Err(status) => status,
            }
        }
        Row::Settled(row) => {
            let record: SettledRecord = record::read(&row.record)?;
            match admit(&record.lock, &record.fingerprint, id, &caller, payment) {
                Ok(key) => match loss {
                    // Its correction, and a retry that ran, may be among the lost commits.
                    Some(loss) if record.can_be_corrected() => loss,
                    _ => replay(record, &key, id, attempt, payment)?,
                },
                Err(status) => status,
            }
        }
    };
    Ok(Finding::Status(status))
}

/// Opens a record that is the caller's own, and for the same request.
fn admit(
    lock: &Lock,
    fingerprint: &Fingerprint,
    id: KeyId,
    caller: &Caller,
    payment: Option<&Payment>,
) -> Result<RecordKey, Status> {
    // The caller is checked first, or a stranger could test guesses at the request.
    let key = lock.open(id, caller).ok_or(Status::Taken)?;
    match payment {
        Some(payment) if !fingerprint.matches(&Fingerprint::new(&key, payment)) => Err(Status::Mismatch),
        _ => Ok(key),
    }
}

/// Records up to 0.4.0 have no `owner`. Their user `is_shown` only by their address, or by the credentials that made them.
fn judge_login(owner: Option<Owner>, key: &RecordKey, attempt: &Attempt, is_shown: bool) -> Login {
    let Some(user) = attempt.key.named_user() else { return Login::Payer };
    match owner.map_or(Login::Unproven, |owner| owner.compare(Owner::new(key, user))) {
        Login::Unproven if is_shown => Login::Payer,
        login => login,
    }
}

/// The answer to an attempt that has opened a result.
pub(crate) fn replay(
    record: SettledRecord,
    key: &RecordKey,
    id: KeyId,
    attempt: &Attempt,
    payment: Option<&Payment>,
) -> Result<Status, Error> {
    if record.lock.is_anonymous() {
        return Ok(Status::Taken);
    }
    // To refuse an unproven login too would keep the receipt from every payer whose token has been renewed.
    if judge_login(record.owner, key, attempt, false) == Login::Another {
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
        Stored::Sealed { token, data } => {
            Status::Completed(record::decode(key.unseal(token, &mut Vec::from(data)).ok_or(Error::Damaged)?)?)
        }
    })
}

/// This decides only whether to wait. Safety never rests on it.
pub(crate) fn is_running(view: &View, row: &ClaimRow) -> bool {
    !row.abandoned && !view.is_silent(row.last_heard)
}
