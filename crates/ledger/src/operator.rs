//! Finding and settling payments in doubt, and changing a restored ledger's identity.

use std::collections::{HashMap, hash_map};
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

pub use crate::claimant::{Claimant, Presence};
use crate::clock::{self, View};
use crate::finding::is_running;
use crate::key::{self, KeyId};
use crate::record::{ClaimRecord, Record, SettledRecord, Stored};
use crate::seal::Lock;
use crate::store::{IfMissing, KeyOp, Op, Outcome, Row, Session, Table, Token};
use crate::{Error, Key, Response, Stamp};

const PAGE: usize = 256;

/// An operator's connection. It never creates a ledger or expires keys. Calls on SQLite block the thread.
pub struct Operator {
    session: Session,
}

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
    },
}

/// A claim with no outcome on record.
#[derive(Debug)]
pub struct Unsettled {
    /// The key, without quotes, and its scope.
    pub key: Key,
    /// The request's method and path.
    pub request: String,
    /// When it was claimed, by the claimant's clock.
    pub claimed_at: SystemTime,
    /// The process that holds it.
    pub claimant: Claimant,
    /// Why it has no outcome.
    pub state: State,
    /// Whether it took over from an earlier claim in doubt.
    pub reclaimed: bool,
    /// One for each spelling of the key that was claimed.
    rows: Vec<HeldRow>,
}

#[derive(Debug)]
struct HeldRow {
    id: KeyId,
    token: Token,
    lock: Lock,
}

/// Why a claim has no outcome. All but the first are in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum State {
    /// Its edge is at work on it.
    Running,
    /// Its edge gave up on the backend, and will send nothing more.
    Abandoned,
    /// Its edge has exited.
    EdgeGone,
    /// Its edge is not heard from. It may be dead, or paused or cut off and still able to send.
    EdgeSilent,
}

/// What the backend's own records say became of a payment.
#[derive(Clone, Debug)]
pub enum Resolution {
    /// It ran. Retries get this response, which is stored unencrypted.
    Ran(Response),
    /// It ran with this status. Retries are told so, and get no response.
    RanUnstored(u16),
    /// It did not run, so a retry may. This needs proof that the claimant can no longer send it.
    DidNotRun {
        /// A machine that the operator has seen destroyed or rebooted since the claim. It stands in for
        /// the proof where no kernel is left to ask.
        destroyed_machine: Option<String>,
    },
}

/// Why a claim was not settled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResolveError {
    /// The claim is not in doubt.
    #[error("its edge is still working on it; wait for the outcome")]
    Running,
    /// The claimant exists.
    #[error("its edge, process {0}, still exists and could wake and send it; kill that process first")]
    EdgeAlive(u32),
    /// This machine cannot tell whether the claimant exists.
    #[error(
        "nothing here proves that its edge, process {} on {}, is gone; run this command there, or name that \
         machine with --destroyed-machine if it has been destroyed or rebooted",
        .0.pid, .0.machine
    )]
    NoProof(Claimant),
    /// More than one edge has held the claim.
    #[error(
        "earlier edges held it too, and may still send it; its backend deduplicates, so a retry settles it"
    )]
    Reclaimed,
    /// The ledger failed, or the claim changed meanwhile.
    #[error(transparent)]
    Ledger(#[from] Error),
}

impl Operator {
    /// Connects to an existing ledger.
    pub async fn open(location: &str) -> Result<Self, Error> {
        let mut session = Session::new(location, IfMissing::Fail)?;
        // A deposed primary may answer first. The second try prefers the other servers.
        match session.commit(&[]).await {
            Err(Error::Unavailable(_)) => session.commit(&[]).await,
            result => result,
        }?;
        Ok(Self { session })
    }

    /// The ledger's identity and clock.
    pub async fn stamp(&mut self) -> Result<Stamp, Error> {
        Ok(self.session.commit(&[]).await?.0.stamp())
    }

    /// Every unsettled claim, oldest first. The number of settled keys does not slow it.
    pub async fn list(&mut self) -> Result<Vec<Unsettled>, Error> {
        let ids = self.scan(Table::Claims, KeyId::ALL).await?;
        let entries = self.read(&ids).await?;
        let mut claims: Vec<_> = entries.into_iter().filter_map(Entry::into_unsettled).collect();
        claims.sort_by_key(|claim| claim.claimed_at);
        Ok(claims)
    }

    /// The record of `key`.
    pub async fn get(&mut self, key: &Key) -> Result<Option<Entry>, Error> {
        let ids: Vec<_> = key.spellings().map(|key| key.id()).collect();
        Ok(self.read(&ids).await?.into_iter().min_by_key(|entry| matches!(entry, Entry::Settled { .. })))
    }

    /// The records of the key with this text, bare or in quotes, under any host and user.
    pub async fn find(&mut self, text: &[u8]) -> Result<Vec<Entry>, Error> {
        // Keys move from claims to settled, so in this order none slips between the two scans.
        let mut entries = Vec::new();
        for text in key::spellings(text) {
            let mut ids = self.scan(Table::Claims, KeyId::near(&text)).await?;
            ids.extend(self.scan(Table::Settled, KeyId::in_any_scope(&text)).await?);
            ids.sort();
            ids.dedup();
            let mut found = self.read(&ids).await?;
            // A settled key does not say whose it is, so its other spelling is known by looking alike.
            found.retain(|entry| !entries.iter().any(|known| entry.is_settled_like(known)));
            entries.extend(found);
        }
        Ok(merge_spellings(entries))
    }

    /// Settles a claim in doubt. Whatever its edge reports later is ignored.
    pub async fn resolve(&mut self, claim: &Unsettled, resolution: Resolution) -> Result<(), ResolveError> {
        let outcome = match resolution {
            _ if claim.state == State::Running => return Err(ResolveError::Running),
            Resolution::Ran(response) => Some((response.status, Some(response))),
            Resolution::RanUnstored(status) => Some((status, None)),
            Resolution::DidNotRun { destroyed_machine } => {
                claim.prove_unsendable(destroyed_machine.as_deref())?;
                None
            }
        };
        let op = |&HeldRow { id, token, ref lock }| match outcome.clone() {
            Some((status, response)) => {
                let settled =
                    SettledRecord { lock: lock.clone(), status, response: Stored::ByOperator(response) };
                Op::Key(id, KeyOp::Settle { token, record: settled.into_bytes() })
            }
            None => Op::Key(id, KeyOp::Release { token }),
        };
        let (_, outcomes) = self.session.commit(&claim.rows.iter().map(op).collect::<Vec<_>>()).await?;
        match outcomes.iter().all(|outcome| matches!(outcome, Outcome::Applied)) {
            true => Ok(()),
            false => Err(Error::Superseded.into()),
        }
    }

    /// Gives the ledger a new identity, so that no retry of a payment that it may have forgotten can run.
    /// Do this after restoring a backup, before any edge connects.
    pub async fn change_identity(&mut self) -> Result<Stamp, Error> {
        Ok(self.session.commit(&[Op::SetIdentity(clock::new_identity())]).await?.0.stamp())
    }

    /// Lets keys with no stamp run again after commits were lost, although a retry of a lost one then runs twice.
    pub async fn accept_loss(&mut self) -> Result<Stamp, Error> {
        self.session.accept_loss().await?;
        self.stamp().await
    }

    async fn scan(&mut self, table: Table, range: RangeInclusive<KeyId>) -> Result<Vec<KeyId>, Error> {
        let mut ids = Vec::new();
        loop {
            // Each page starts with the last address of the one before.
            let from = ids.pop().unwrap_or(*range.start());
            let page = self.session.scan(table, from..=*range.end(), PAGE as i64).await?;
            ids.extend(&page);
            if page.len() < PAGE {
                return Ok(ids);
            }
        }
    }

    async fn read(&mut self, ids: &[KeyId]) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::new();
        for page in ids.chunks(PAGE) {
            let reads: Vec<Op> = page.iter().map(|&id| Op::Key(id, KeyOp::Read)).collect();
            let (view, outcomes) = self.session.commit(&reads).await?;
            for (&id, outcome) in page.iter().zip(outcomes) {
                entries.extend(outcome.into_row().map(|row| self.entry(view, id, row)).transpose()?);
            }
        }
        Ok(merge_spellings(entries))
    }

    fn entry(&self, mut view: View, id: KeyId, row: Row) -> Result<Entry, Error> {
        let row = match row {
            Row::Claim(row) => row,
            Row::Settled(bytes) => {
                let SettledRecord { status, response, .. } = Record::from_bytes(&bytes)?;
                let replayable = matches!(response, Stored::Sealed { .. } | Stored::ByOperator(Some(_)));
                return Ok(Entry::Settled {
                    status,
                    replayable,
                    by_operator: matches!(response, Stored::ByOperator(_)),
                });
            }
        };
        // With no edge left to tick it, the ledger's clock stands still, and nobody would fall silent.
        view.clock.now += (view.wall - view.clock.ticked_at).abs();
        let ClaimRecord { lock, key, summary, claimant, claimed_at, reclaimed } =
            Record::from_bytes(&row.record)?;
        let rebooted = self.session.is_local() && claimant.ran_before_reboot();
        let state = if row.abandoned {
            State::Abandoned
        } else if rebooted || claimant.presence() == Presence::Gone {
            State::EdgeGone
        } else if is_running(&view, &row, &claimant) {
            State::Running
        } else {
            State::EdgeSilent
        };
        let claimed_at = SystemTime::UNIX_EPOCH + Duration::from_secs(claimed_at);
        let claim = Unsettled {
            key: key.bare(),
            request: summary,
            claimed_at,
            claimant,
            state,
            reclaimed,
            rows: vec![HeldRow { id, token: row.token, lock }],
        };
        Ok(Entry::Unsettled(Box::new(claim)))
    }
}

/// Makes one entry of the rows that one process holds for a key.
fn merge_spellings(entries: Vec<Entry>) -> Vec<Entry> {
    let (mut merged, mut places) = (Vec::new(), HashMap::new());
    for entry in entries {
        let Entry::Unsettled(claim) = entry else {
            merged.push(entry);
            continue;
        };
        match places.entry((claim.key.clone(), claim.claimant.clone(), claim.state)) {
            hash_map::Entry::Vacant(place) => {
                place.insert(merged.len());
                merged.push(Entry::Unsettled(claim));
            }
            hash_map::Entry::Occupied(place) => {
                if let Entry::Unsettled(first) = &mut merged[*place.get()] {
                    first.reclaimed |= claim.reclaimed;
                    first.rows.extend(claim.rows);
                }
            }
        }
    }
    merged
}

impl Entry {
    fn is_settled_like(&self, other: &Self) -> bool {
        let gist = |entry: &Self| match *entry {
            Self::Settled { status, replayable, by_operator } => Some((status, replayable, by_operator)),
            Self::Unsettled(_) => None,
        };
        gist(self).is_some() && gist(self) == gist(other)
    }

    /// The claim, unless the key is settled.
    pub fn into_unsettled(self) -> Option<Unsettled> {
        match self {
            Self::Unsettled(claim) => Some(*claim),
            Self::Settled { .. } => None,
        }
    }
}

impl Unsettled {
    fn prove_unsendable(&self, destroyed_machine: Option<&str>) -> Result<(), ResolveError> {
        match (self.state, self.claimant.presence()) {
            _ if self.reclaimed => Err(ResolveError::Reclaimed),
            (State::Abandoned | State::EdgeGone, _) | (_, Presence::Gone) => Ok(()),
            (_, Presence::Alive) => Err(ResolveError::EdgeAlive(self.claimant.pid)),
            _ if destroyed_machine == Some(&self.claimant.machine) => Ok(()),
            _ => Err(ResolveError::NoProof(self.claimant.clone())),
        }
    }
}
