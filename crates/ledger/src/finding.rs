//! What a key's row means to one attempt. These rules are the same on every store.

use crate::claim::StaleClaim;
use crate::claimant::{Claimant, Presence};
use crate::clock::View;
use crate::key::KeyId;
use crate::record::{self, ClaimRecord, Record, SettledRecord, Stored};
use crate::scope::{Endpoint, Kin};
use crate::seal::{Lock, RecordKey};
use crate::store::{ClaimRow, Row};
use crate::{Attempt, Error, Payment, Response};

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
    /// The same, by 0.2.0, which noted only the first of a request's redirects. So to repeat that one could run the
    /// payment at a second place. It is given only if the caller has used the key up, and is safe if it leads to there.
    RedirectedEarlier(Option<(Response, Endpoint)>),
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
    /// The caller's row for another request.
    Mismatch(Endpoint),
    /// A row of [anyone](Owner::Anyone) that is about another caller or request.
    Foreign,
    /// The [note](crate::Key::note_ids) of a redirect.
    Note {
        status: Status,
        /// The attempt's caller is the one that was redirected.
        is_own: bool,
    },
}

/// Whose row an address holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// The key's, so it bars every other use of the key.
    Key,
    /// That of any key with the same text. It counts unless it shows that it is about another payment.
    Anyone,
    /// The same, but that earlier releases kept the key's own row here.
    Former,
}

impl Finding {
    pub(crate) const ABSENT: Self = Self::Status(Status::Absent);

    pub(crate) fn of_row(
        (view, id, row): (&View, KeyId, Row),
        attempt: &Attempt,
        payment: Option<&Payment>,
        owner: Owner,
    ) -> Result<Self, Error> {
        let admit = |lock: &Lock, status: Option<u16>| {
            // A client follows any redirect but 303 with its key and token, even one that is not yet stored. And a handle
            // is for one payment.
            let may_lead_here = || {
                let may_be_followed =
                    status.is_none_or(|status| (300..400).contains(&status) && status != 303);
                may_be_followed && may_have_token_of(lock, id, attempt)
                    || lock.has_secret_of(id, &attempt.caller)
            };
            let kin = match kin(lock, attempt, owner) {
                Kin::OtherEndpoint if payment.is_some() && may_lead_here() => Kin::Maybe,
                kin => kin,
            };
            admit((lock, id, kin), attempt, payment, owner)
        };
        match row {
            Row::Claim(row) => {
                let ClaimRecord { lock, claimant, key: name, .. } = Record::from_bytes(&row.record)?;
                match admit(&lock, None) {
                    Ok(_) if is_running(view, &row, &claimant) => Ok(Self::Status(Status::Running)),
                    Ok(key) => Ok(Self::InDoubt(Box::new(StaleClaim { token: row.token, lock, key, name }))),
                    // Its outcome will show whether it is a bar.
                    Err(Self::Status(_) | Self::Mismatch(_))
                        if owner != Owner::Key
                            && payment.is_some()
                            && kin(&lock, attempt, owner) == Kin::OtherEndpoint
                            && is_running(view, &row, &claimant) =>
                    {
                        Ok(Self::Status(Status::Running))
                    }
                    // It may be a late copy of the request that was redirected to this one.
                    Err(Self::Mismatch(_))
                        if lock.annex.as_ref().is_some_and(|annex| annex.may_redirect)
                            && is_running(view, &row, &claimant) =>
                    {
                        Ok(Self::Status(Status::Running))
                    }
                    Err(finding) => Ok(finding),
                }
            }
            Row::Settled(bytes) => {
                let settled = SettledRecord::from_bytes(&bytes)?;
                // Callers who share their headers may differ only in the query or the body, which a question lacks.
                let is_sure = payment.is_some()
                    || attempt.key.user().is_some()
                    || settled.lock.has_secret_of(id, &attempt.caller);
                match admit(&settled.lock, Some(settled.status)) {
                    Ok(key) => Ok(Self::Status(match replay(settled, &key)? {
                        Status::Completed(_) if !is_sure => Status::Withheld,
                        status => status,
                    })),
                    Err(finding) => Ok(finding),
                }
            }
        }
    }

    /// A note bars its request whoever sends it, since a retry may have fresh credentials. But the backend may have
    /// chosen the redirect for its caller, so a stranger is not given it.
    pub(crate) fn of_note(
        (view, id, row): (&View, KeyId, Row),
        attempt: &Attempt,
        payment: Option<&Payment>,
        owner: Owner,
    ) -> Result<Self, Error> {
        let is_foreign = |lock: &Lock| is_foreign(kin(lock, attempt, owner), payment, owner);
        let settled = match row {
            Row::Settled(bytes) => SettledRecord::from_bytes(&bytes)?,
            Row::Claim(row) => {
                let ClaimRecord { lock, claimant, .. } = Record::from_bytes(&row.record)?;
                let status = if is_running(view, &row, &claimant) {
                    Status::Running
                } else {
                    Status::Redirected(None)
                };
                return Ok(if is_foreign(&lock) {
                    Self::Foreign
                } else {
                    Self::Note { status, is_own: false }
                });
            }
        };
        let lock = &settled.lock;
        if is_foreign(lock) {
            return Ok(Self::Foreign);
        }
        let is_earlier = lock.annex.is_none();
        let by_proof = match kin(lock, attempt, owner) {
            Kin::Same => lock.open(id, &attempt.caller),
            _ => lock.open(id, &attempt.caller.in_person()),
        };
        let by_request =
            payment.and_then(|payment| lock.open_redirect((id, &attempt.key), &attempt.caller, payment));
        let is_own =
            lock.is_redirect() && (by_proof.is_some() || by_request.is_some() && attempt.caller.is_guest());
        let key = by_proof.or(by_request);
        if key.is_none() && payment.is_some() && !is_earlier {
            return Ok(Self::Note { status: Status::Taken, is_own });
        }
        let key = key.filter(|key| payment.is_some_and(|payment| lock.is_for(key, payment)));
        let redirect = match key.map(|key| replay(settled, &key)).transpose()? {
            Some(Status::Completed(redirect)) => Some(redirect),
            _ => None,
        };
        let status = match is_earlier {
            true => Status::RedirectedEarlier(redirect.map(|redirect| (redirect, Endpoint::ANY))),
            false => Status::Redirected(redirect),
        };
        Ok(Self::Note { status, is_own })
    }

    /// A row with the key's text, at an address that the attempt cannot name. An earlier release's says nothing of its host
    /// or user, and may be of any number of honest others. So only the handle's secret makes its payment a bar.
    pub(crate) fn of_stray(
        (view, id, row): (&View, KeyId, Row),
        attempt: &Attempt,
        payment: Option<&Payment>,
        is_note: bool,
    ) -> Result<Self, Error> {
        let lock = lock_of(&row)?;
        let has_secret = lock.has_secret_of(id, &attempt.caller);
        // The address of such a note does not show that it is this request's. This release leaves one where all look.
        let is_own_old_note = |payment| {
            let key = lock.open(id, &attempt.caller).filter(|_| has_secret && lock.annex.is_none());
            key.is_some_and(|key| lock.is_for(&key, payment))
        };
        match kin(&lock, attempt, Owner::Anyone) {
            Kin::Same => Ok(Self::Foreign),
            _ if is_note && !payment.is_none_or(is_own_old_note) => Ok(Self::Foreign),
            Kin::OtherEndpoint if payment.is_some() && !has_secret => Ok(Self::Foreign),
            _ if is_note => Self::of_note((view, id, row), attempt, payment, Owner::Anyone),
            _ if lock.annex.is_some() => Self::of_row((view, id, row), attempt, payment, Owner::Anyone),
            _ => Ok(if has_secret { Self::Status(Status::Taken) } else { Self::Foreign }),
        }
    }

    /// Of the findings at a key's addresses, the one that says most about this caller's payment.
    pub(crate) fn verdict(findings: &[Self]) -> Status {
        let status = |finding: &Self| match finding {
            Self::Status(status) | Self::Note { status, .. } => status.clone(),
            Self::Mismatch(_) => Status::Mismatch,
            Self::InDoubt(_) => Status::InDoubt,
            Self::Foreign => Status::Absent,
        };
        let rank = |finding: &&Self| match status(finding) {
            // Another note of the request may be the caller's own.
            Status::Taken if matches!(finding, Self::Note { .. }) => 8,
            Status::Completed(_) => 0,
            Status::Unstored { .. } | Status::Withheld => 1,
            Status::Running => 2,
            Status::InDoubt => 3,
            Status::Mismatch => 4,
            Status::Taken => 5,
            Status::Redirected(Some(_)) => 6,
            Status::RedirectedEarlier(_) => 7,
            Status::Redirected(None) => 9,
            Status::Absent => u8::MAX,
            _ => 10,
        };
        let best = findings.iter().min_by_key(rank).expect("a key has an address");
        // The key may have gone to the request that followed the redirect, and that may have had other cookies.
        let explains_best = |finding: &&Self| match (best, finding) {
            (Self::Mismatch(_), Self::Note { .. }) => true,
            (Self::Status(Status::Taken), Self::Note { is_own, .. }) => *is_own,
            _ => false,
        };
        let note = findings.iter().filter(explains_best).min_by_key(rank).map(status);
        match (note.unwrap_or_else(|| status(best)), best) {
            (Status::RedirectedEarlier(Some((redirect, _))), Self::Mismatch(endpoint)) => {
                Status::RedirectedEarlier(Some((redirect, *endpoint)))
            }
            (Status::RedirectedEarlier(_), _) => Status::RedirectedEarlier(None),
            (status, _) => status,
        }
    }
}

pub(crate) fn lock_of(row: &Row) -> Result<Lock, Error> {
    Ok(match row {
        Row::Claim(row) => ClaimRecord::from_bytes(&row.record)?.lock,
        Row::Settled(bytes) => SettledRecord::from_bytes(bytes)?.lock,
    })
}

/// Whether this release wrote the row in the attempt's scope. Its writer ran nothing unless it held the key's own row too.
pub(crate) fn follows_own_row(lock: &Lock, attempt: &Attempt) -> bool {
    lock.annex.is_some() && kin(lock, attempt, Owner::Anyone) == Kin::Same
}

fn kin(lock: &Lock, attempt: &Attempt, owner: Owner) -> Kin {
    match &lock.annex {
        Some(annex) => annex.scope.kin(&attempt.key, attempt.caller.aliases()),
        // An earlier release's row does not say what named its user, and another naming may give somebody else that name.
        None if owner == Owner::Key && attempt.key.named_user().is_none() => Kin::Same,
        None => Kin::Maybe,
    }
}

/// The token of a row's request had the claim that names its user.
fn may_have_token_of(lock: &Lock, id: KeyId, attempt: &Attempt) -> bool {
    lock.annex.as_ref().is_none_or(|annex| annex.scope.shares_naming(&attempt.key, attempt.caller.aliases()))
        || !lock.is_anonymous() && lock.open(id, &attempt.caller.in_person()).is_some()
}

/// Whether a row shows that it is about another payment. A question may come at any path, so that shows nothing.
fn is_foreign(kin: Kin, payment: Option<&Payment>, owner: Owner) -> bool {
    owner != Owner::Key && (kin == Kin::OtherUser || kin == Kin::OtherEndpoint && payment.is_some())
}

/// Opens a row that is the attempt's own. Otherwise it says what the row means to the attempt.
fn admit(
    (lock, id, kin): (&Lock, KeyId, Kin),
    attempt: &Attempt,
    payment: Option<&Payment>,
    owner: Owner,
) -> Result<RecordKey, Finding> {
    if is_foreign(kin, payment, owner) {
        return Err(Finding::Foreign);
    }
    let may_be_another_routes = kin == Kin::OtherEndpoint || lock.annex.is_none() && owner == Owner::Anyone;
    // The caller is checked first, or a stranger could test guesses at the request.
    let key = match kin {
        Kin::OtherUser => None,
        // A question has no request to compare, but a handle's secret names one payment.
        _ if may_be_another_routes && payment.is_none() && !lock.has_secret_of(id, &attempt.caller) => None,
        Kin::Maybe if owner != Owner::Key && lock.is_anonymous() => None,
        Kin::Same => lock.open(id, &attempt.caller),
        // Within a scope the address keeps users apart. Here only the proof can.
        Kin::Maybe | Kin::OtherEndpoint => lock.open(id, &attempt.caller.in_person()),
    };
    match key {
        Some(key) if payment.is_none_or(|payment| lock.is_for(&key, payment)) => Ok(key),
        // It only repeats the key's own row.
        _ if owner != Owner::Key && kin == Kin::Same => Err(Finding::Foreign),
        None => Err(Finding::Status(Status::Taken)),
        Some(_) => Err(Finding::Mismatch(lock.endpoint())),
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
