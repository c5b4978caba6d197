//! What a key's row means to one attempt. These rules are the same on every store.

use crate::claim::StaleClaim;
use crate::claimant::{Claimant, Presence};
use crate::clock::View;
use crate::key::KeyId;
use crate::record::{self, ClaimRecord, Record, SettledRecord, Stored};
use crate::seal::{Lock, RecordKey};
use crate::store::{ClaimRow, Row};
use crate::{Caller, Error, Payment, Response};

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
    /// The key is not here, but the ledger has lost commits, and no stamp shows that the key is newer.
    MayBeLost,
}

/// A [`Status`], and with a doubt the means to take it over.
pub(crate) enum Finding {
    Status(Status),
    InDoubt(StaleClaim),
}

impl Finding {
    pub(crate) const ABSENT: Self = Self::Status(Status::Absent);

    pub(crate) fn of_row(
        (view, id, row): (&View, KeyId, Row),
        caller: &Caller,
        payment: Option<&Payment>,
    ) -> Result<Self, Error> {
        // The caller is checked first, or a stranger could test guesses at the request.
        let admit = |lock: &Lock| match lock.open(id, caller) {
            None => Err(Status::Taken),
            Some(key) if payment.is_some_and(|payment| !lock.is_for(&key, payment)) => Err(Status::Mismatch),
            Some(key) => Ok(key),
        };
        Ok(Self::Status(match row {
            Row::Claim(row) => {
                let ClaimRecord { lock, claimant, .. } = Record::from_bytes(&row.record)?;
                match admit(&lock) {
                    Ok(_) if is_running(view, &row, &claimant) => Status::Running,
                    Ok(key) => return Ok(Self::InDoubt(StaleClaim { token: row.token, lock, key })),
                    Err(refusal) => refusal,
                }
            }
            Row::Settled(bytes) => {
                let settled = SettledRecord::from_bytes(&bytes)?;
                match admit(&settled.lock) {
                    Ok(key) => replay(settled, &key)?,
                    Err(refusal) => refusal,
                }
            }
        }))
    }

    /// Of the findings at a key's addresses, the one that says most about this caller's payment.
    pub(crate) fn verdict(findings: &[Self]) -> Status {
        let status = |finding: &Self| match finding {
            Self::Status(status) => status.clone(),
            Self::InDoubt(_) => Status::InDoubt,
        };
        let rank = |status: &Status| match status {
            Status::Completed(_) => 0,
            Status::Unstored { .. } => 1,
            Status::Running => 2,
            Status::InDoubt => 3,
            Status::Mismatch => 4,
            Status::Taken => 5,
            Status::Absent => u8::MAX,
            _ => 6,
        };
        findings.iter().map(status).min_by_key(rank).expect("a key has an address")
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
