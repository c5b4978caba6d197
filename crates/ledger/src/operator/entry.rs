//! A key's row as an operator sees it, and what an operator may do about a doubt.

use std::time::{Duration, SystemTime};

use crate::charter::Charter;
use crate::claimant::Claimant;
use crate::clock::{MAX_LEAD, View};
use crate::format1::{OldClaim, OldLock, OldResult};
use crate::key::KeyId;
use crate::letter::Recipient;
use crate::record::{self, ClaimRecord, SettledRecord, Stored, Terms};
use crate::safeguard::Safeguard;
use crate::store::{ClaimRow, KeyOp, Row, Settled};
use crate::token::Token;
use crate::{AttemptId, Error, Key, PaymentId, Response};

/// A key's record, as far as it can be read without the caller's credentials.
#[derive(Debug)]
pub enum Entry {
    /// It is running or in doubt.
    Unsettled(Box<Unsettled>),
    /// It ran.
    Settled {
        /// The response's HTTP status.
        status: u16,
        /// Whether the response itself was kept.
        replayable: bool,
        /// Whether an operator settled it.
        by_operator: bool,
        /// Its address.
        payment: PaymentId,
    },
    /// It was used, and all but its address has expired.
    Forgotten,
}

/// A claim with no outcome on record.
#[derive(Debug)]
pub struct Unsettled {
    /// The key, without quotes, and its scope. On a shared host it has no user.
    pub key: Key,
    /// The request's method and path.
    pub request: String,
    /// When it was claimed, by the claimant's clock. For 0.4.0 and earlier, it is the end of that second.
    pub claimed_at: SystemTime,
    /// The process that holds it.
    pub claimant: Claimant,
    /// Why it has no outcome.
    pub state: State,
    /// Whether it took over from an earlier claim in doubt.
    pub reclaimed: bool,
    /// Whether it is from before the migration, so that no retry takes it over.
    pub is_old: bool,
    /// Whether its backend keeps a row for each attempt, under `settle_path`.
    pub has_a_row: bool,
    /// Whether it may have come back with a backup, and so may have ended since.
    may_be_restored: bool,
    /// Whether the ledger's format can hold an operator's response.
    takes_a_response: bool,
    pub(super) shard: usize,
    pub(super) address: KeyId,
    pub(super) token: Token,
    pub(super) era: u64,
    recipient: Option<Recipient>,
    heritage: Heritage,
}

/// What a claim hands on to its result.
#[derive(Debug)]
enum Heritage {
    Terms(Terms),
    Old(OldLock),
}

/// Why a claim has no outcome. All but the first are in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum State {
    /// Its edge is at work on it.
    Running,
    /// Its edge gave up on the backend, and will send nothing more.
    Abandoned,
    /// Its edge is not heard from. It may be dead, or paused or cut off and still able to send.
    EdgeSilent,
}

/// What the backend's own records say became of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It ran. Retries get this response, which is stored so that only its payer can read it.
    Ran(Response),
    /// It ran with this status. Retries get one from 400 up with no body, and are otherwise only told that it ran.
    RanUnstored(u16),
    /// It did not run, so a retry may. The claimant must be unable to send it.
    DidNotRun {
        /// The [ID](Claimant::id) of an edge that the operator has seen dead. A silent edge's claim needs it.
        /// So does one that was taken over, and there it stands for every edge that has held the claim.
        dead_edge: Option<u64>,
    },
}

/// Why a claim was not settled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResolveError {
    /// The claim is not in doubt.
    #[error("its edge is still working on it; wait for the outcome")]
    Running,
    /// The claimant is silent, and has not been named as dead.
    #[error(
        "its edge, process {} on {}, may only be paused or cut off, and could yet send it; once you have seen that process \
         end, and any copy of it from a snapshot, say so with --dead-edge {:016x}",
        .0.pid, .0.machine, .0.id()
    )]
    NoProof(Claimant),
    /// The claim was taken over, and its last edge, which has this ID, has not been named as dead.
    #[error(
        "several edges held it, and may still send it; a retry may settle it, or else restart every edge that was running \
         then, and once you have seen them all end, say so with `resolve --dead-edge {0:016x}`"
    )]
    Reclaimed(u64),
    /// The ledger is in format 2.
    #[error(
        "until `larkwire ledger migrate`, an edge of 0.5.0 must be able to read every result, and it cannot read an \
         encrypted response from an operator; settle it after the migration, or now without a body"
    )]
    NeedsMigration,
    /// The key's slot is on two shards.
    #[error("its slot is moving; settle what is in doubt, and run `larkwire ledger spread` to its end first")]
    Moving,
    /// The ledger failed, or the claim changed meanwhile.
    #[error(transparent)]
    Ledger(#[from] Error),
}

impl Entry {
    /// Gives nothing for a result that only repeats another.
    pub(super) fn new(
        charter: &Charter,
        shard: usize,
        view: &View,
        era: u64,
        id: KeyId,
        row: Row,
    ) -> Result<Option<Self>, Error> {
        let row = match row {
            Row::Claim(row) => {
                return Ok(Some(Self::Unsettled(Box::new(Unsettled::new(
                    charter, shard, view, era, id, &row,
                )?))));
            }
            Row::Kept(_) => return Ok(Some(Self::Forgotten)),
            Row::Settled(_) if is_copy(&row)? => return Ok(None),
            Row::Settled(row) => row,
        };
        let result: SettledRecord =
            if row.is_old { OldResult::read(&row.record)?.record } else { record::read(&row.record)? };
        let by_operator = result.is_by_operator();
        let SettledRecord { status, response, .. } = result;
        let replayable = matches!(
            response,
            Stored::Sealed { .. }
                | Stored::AtBackend { .. }
                | Stored::ByOperator(Some(_))
                | Stored::Letter(_)
        );
        Ok(Some(Self::Settled { status, replayable, by_operator, payment: PaymentId::new(id) }))
    }

    pub(super) fn is_settled_like(&self, other: &Self) -> bool {
        let gist = |entry: &Self| match *entry {
            Self::Settled { status, replayable, by_operator, .. } => Some((status, replayable, by_operator)),
            Self::Unsettled(_) | Self::Forgotten => None,
        };
        gist(self).is_some() && gist(self) == gist(other)
    }

    /// The claim, unless the key is settled.
    pub fn into_unsettled(self) -> Option<Unsettled> {
        if let Self::Unsettled(claim) = self { Some(*claim) } else { None }
    }
}

/// Whether it is a result of format 1 that only repeats a user's.
pub(super) fn is_copy(row: &Row) -> Result<bool, Error> {
    match row {
        Row::Settled(row) if row.is_old => Ok(OldResult::read(&row.record)?.lock.is_copy()),
        _ => Ok(false),
    }
}

impl Unsettled {
    fn new(
        charter: &Charter,
        shard: usize,
        view: &View,
        era: u64,
        address: KeyId,
        row: &ClaimRow,
    ) -> Result<Self, Error> {
        let is_old = record::is_old(&row.record);
        let latest = |seconds, nanos: Option<u32>| Duration::new(seconds, nanos.unwrap_or(999_999_999));
        let mut recipient = None;
        let mut has_a_row = false;
        let mut identity = None;
        let (heritage, key, request, claimant, claimed_at, reclaimed) = if is_old {
            let OldClaim { lock, key, summary, claimant, claimed_at, reclaimed } =
                OldClaim::read(&row.record)?;
            (Heritage::Old(lock), key, summary, claimant, latest(claimed_at, None), reclaimed)
        } else {
            let record = ClaimRecord::read(&row.record)?;
            recipient = record.recipient;
            identity = record.identity;
            has_a_row = record.settle_route.is_some();
            let ClaimRecord { terms, key, summary, claimant, claimed_at, nanos, reclaimed, .. } = record;
            (Heritage::Terms(terms), key, summary, claimant, latest(claimed_at, nanos), reclaimed)
        };
        let state = match (row.abandoned, view.is_silent(row.last_heard)) {
            (true, _) => State::Abandoned,
            (false, true) => State::EdgeSilent,
            (false, false) => State::Running,
        };
        let is_from_before_a_loss = match (identity, &heritage) {
            (Some(identity), _) => !charter.has_lost_nothing_since(identity, address.slot()),
            // A claim of 0.6.0 has only its date, which may be from another shard's clock, and so be ahead.
            (None, Heritage::Terms(terms)) => terms.not_before - MAX_LEAD < charter.recovery.lost_at,
            (None, Heritage::Old(_)) => charter.recovery.lost_at > 0,
        };
        let may_be_restored = is_from_before_a_loss || !charter.seats(shard, view.identity);
        Ok(Self {
            may_be_restored,
            takes_a_response: charter.format_3.is_some(),
            key: key.bare(),
            request,
            claimed_at: SystemTime::UNIX_EPOCH + claimed_at,
            claimant,
            state,
            reclaimed,
            is_old,
            has_a_row,
            shard,
            address,
            token: row.token,
            era,
            recipient,
            heritage,
        })
    }

    /// Tells this claim from an earlier or later one on the same key. A restored or copied claim has another ID, since
    /// the original may have been freed, and a retry may have run.
    pub fn id(&self) -> u64 {
        self.token.0.cast_unsigned() ^ self.era
    }

    /// What the backend was told in `larkwire-attempt`. Edges of 0.5.0 and earlier told it nothing.
    pub fn attempt(&self) -> AttemptId {
        AttemptId::new(self.address, self.token)
    }

    /// The same for `larkwire-payment`.
    pub fn payment(&self) -> PaymentId {
        PaymentId::new(self.address)
    }

    /// Whether a run of its key may be another caller's, since it may have come back with a backup. A record is then its
    /// own only if it names its [attempt](Self::attempt).
    pub fn may_be_anothers(&self) -> bool {
        self.may_be_restored && self.key.user().is_none()
    }

    /// Whether [`Operator::resolve`](super::Operator::resolve) would take `resolution`.
    pub fn allows(&self, resolution: &Resolution) -> Result<(), ResolveError> {
        match (self.state, resolution) {
            (State::Running, _) => Err(ResolveError::Running),
            (_, Resolution::Ran(_)) if !self.takes_a_response => Err(ResolveError::NeedsMigration),
            (_, Resolution::Ran(_) | Resolution::RanUnstored(_)) => Ok(()),
            (_, Resolution::DidNotRun { dead_edge })
                if self.reclaimed && *dead_edge != Some(self.claimant.id()) =>
            {
                Err(ResolveError::Reclaimed(self.claimant.id()))
            }
            (State::EdgeSilent, Resolution::DidNotRun { dead_edge })
                if *dead_edge != Some(self.claimant.id()) && Safeguard::DeadEdge.holds() =>
            {
                Err(ResolveError::NoProof(self.claimant.clone()))
            }
            (_, Resolution::DidNotRun { .. }) => Ok(()),
        }
    }

    pub(super) fn settle(&self, status: u16, response: Option<&Response>) -> KeyOp {
        let lock = match &self.heritage {
            Heritage::Terms(terms) => &terms.lock,
            Heritage::Old(old) => &old.lock,
        };
        let stored = match response {
            // A caller with no proof is never given a response, and anyone could open one.
            Some(response) if !lock.is_anonymous() => {
                let recipient = self.recipient.unwrap_or_else(|| Recipient::of_text(self.address, &self.key));
                Stored::Letter(recipient.seal(&self.key, response))
            }
            _ => Stored::ByOperator(None),
        };
        let row = match &self.heritage {
            Heritage::Terms(terms) => Settled::new(terms, status, stored),
            Heritage::Old(lock) => lock.settle(status, stored),
        };
        KeyOp::Settle { token: self.token, row }
    }
}
