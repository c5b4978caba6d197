//! What a key's row means to one attempt. These rules are the same on every store.

use crate::claim::StaleClaim;
use crate::claimant::{Claimant, Presence};
use crate::clock::View;
use crate::key::KeyId;
use crate::record::{self, ClaimRecord, Record, SettledRecord, Stored};
use crate::scope::Kin;
use crate::seal::{Lock, RecordKey};
use crate::store::{ClaimRow, Row};
use crate::{Attempt, Caller, Error, Payment, Response};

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
    /// It ran. The caller asked without the request, and has not shown enough to be given the response.
    Withheld,
    /// It did not run here, and was sent to another URL. A retry of that request gets the redirect again.
    Redirected(Option<Response>),
    /// 0.2.0 sent this request to another URL, where it may have run. That release kept only the first of a request's
    /// redirects, so to repeat that one could run it at a second place.
    RedirectedEarlier,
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
    InDoubt(Box<StaleClaim>),
    /// A row of [anyone](Owner::Anyone) that is about another caller or request.
    Foreign,
    /// The key's [trail](crate::Key::trail_id) has a row, so its payment is at some hop. With a doubt come the means to
    /// take that row over too.
    Trail(Option<Box<StaleClaim>>),
}

/// Whose row an address holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// The key's, so it bars every other use of the key.
    Key,
    /// That of any key with the same text. It counts unless it shows that it is about another payment.
    Anyone,
    /// Nobody's: a row here is 0.2.0's [note](crate::Key::note_id) of a redirect.
    Note,
}

impl Finding {
    pub(crate) const ABSENT: Self = Self::Status(Status::Absent);

    pub(crate) fn of_row(
        (view, id, row): (&View, KeyId, Row),
        attempt: &Attempt,
        payment: Option<&Payment>,
        owner: Owner,
    ) -> Result<Self, Error> {
        if owner == Owner::Note {
            return Ok(Self::Status(Status::RedirectedEarlier));
        }
        let admit = |lock: &Lock| admit(lock, id, attempt, payment, owner);
        let refused = |status: Option<Status>| Ok(status.map_or(Self::Foreign, Self::Status));
        match row {
            Row::Claim(row) => {
                let ClaimRecord { lock, claimant, key: name, .. } = Record::from_bytes(&row.record)?;
                match admit(&lock) {
                    Ok(_) if is_running(view, &row, &claimant) => Ok(Self::Status(Status::Running)),
                    Ok(key) => Ok(Self::InDoubt(Box::new(StaleClaim { token: row.token, lock, key, name }))),
                    Err(status) => refused(status),
                }
            }
            Row::Settled(bytes) => {
                let settled = SettledRecord::from_bytes(&bytes)?;
                // Callers who share their headers may differ only in the query or the body, which a question lacks.
                let is_sure = payment.is_some()
                    || attempt.key.user().is_some()
                    || settled.lock.has_secret_of(id, &attempt.caller);
                let is_redirect = settled.lock.is_redirect();
                match admit(&settled.lock) {
                    Ok(key) => Ok(Self::Status(match replay(settled, &key)? {
                        _ if is_redirect && payment.is_none() => Status::Redirected(None),
                        Status::Completed(redirect) if is_redirect => Status::Redirected(Some(redirect)),
                        Status::Completed(_) if !is_sure => Status::Withheld,
                        status => status,
                    })),
                    Err(status) => refused(status),
                }
            }
        }
    }

    /// What a row means at a key's trail. Unless it is a stranger's, the answer is the hop's to give.
    pub(crate) fn at_trail(self) -> Self {
        match self {
            Self::Status(Status::Taken) | Self::Foreign | Self::Trail(_) => self,
            Self::Status(_) => Self::Trail(None),
            Self::InDoubt(stale) => Self::Trail(Some(stale)),
        }
    }

    /// Of the findings at a key's addresses, the one that says most about this caller's payment.
    pub(crate) fn verdict(findings: &[Self]) -> Status {
        let status = |finding: &Self| match finding {
            Self::Status(status) => status.clone(),
            Self::InDoubt(_) => Status::InDoubt,
            Self::Foreign => Status::Absent,
            Self::Trail(_) => Status::Redirected(None),
        };
        let rank = |status: &Status| match status {
            Status::Completed(_) => 0,
            Status::Unstored { .. } | Status::Withheld => 1,
            Status::Running => 2,
            Status::InDoubt => 3,
            Status::Mismatch => 4,
            Status::Taken => 5,
            Status::RedirectedEarlier => 6,
            Status::Redirected(Some(_)) => 7,
            Status::Redirected(None) => 8,
            Status::Absent => u8::MAX,
            _ => 9,
        };
        findings.iter().map(status).min_by_key(rank).expect("a key has an address")
    }
}

/// Opens a row that is the attempt's own. Otherwise it gives the refusal, or none if the row is no bar.
fn admit(
    lock: &Lock,
    id: KeyId,
    attempt: &Attempt,
    payment: Option<&Payment>,
    owner: Owner,
) -> Result<RecordKey, Option<Status>> {
    let kin = match &lock.annex {
        Some(annex) => annex.scope.kin(&attempt.key, attempt.caller.aliases(), payment),
        None if owner == Owner::Key => Kin::Same,
        None => Kin::Maybe,
    };
    // The caller is checked first, or a stranger could test guesses at the request.
    let key = match kin {
        Kin::OtherUser | Kin::OtherEndpoint if owner == Owner::Anyone => return Err(None),
        Kin::OtherUser => None,
        Kin::Maybe if owner == Owner::Anyone && lock.is_anonymous() => None,
        Kin::Same => lock.open(id, &attempt.caller),
        // Within a scope the address keeps users apart. Here only the proof can.
        Kin::Maybe | Kin::OtherEndpoint => lock.open(id, &attempt.caller.in_person()),
    };
    let sent = payment.filter(|_| lock.is_redirect());
    match key.or_else(|| lock.open(id, &Caller::of_request(sent?))) {
        Some(key) if payment.is_none_or(|payment| lock.is_for(&key, payment)) => Ok(key),
        // It only repeats the key's own row.
        _ if owner == Owner::Anyone && kin == Kin::Same => Err(None),
        _ if lock.is_redirect() => Err(Some(Status::Redirected(None))),
        None => Err(Some(Status::Taken)),
        Some(_) => Err(Some(Status::Mismatch)),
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
