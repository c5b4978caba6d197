//! Finding and settling payments in doubt, and changing a restored ledger's identity.

use std::collections::{BTreeSet, HashMap, hash_map};
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

pub use crate::claimant::{Claimant, Presence};
use crate::clock::{self, View};
use crate::key::{self, KeyId};
use crate::record::{ClaimRecord, Record, SettledRecord, Stored};
use crate::seal::Lock;
use crate::shards::Stores;
pub use crate::store::Gaps;
use crate::store::{self, ClaimRow, IfMissing, KeyOp, Op, Outcome, Row, Table};
use crate::token::Token;
use crate::{Error, Key, Options, Response, Stamp, freed};

/// How long an edge that has exited may take to fall silent, with time for its last heartbeat to commit.
const SILENCE_WAIT: Duration = Duration::from_millis(clock::SILENCE.cast_unsigned() + 3_000);
const SILENCE_POLL: Duration = Duration::from_millis(250);

/// An operator's connection. It never creates a ledger or expires keys. Calls on SQLite block the thread.
pub struct Operator {
    stores: Stores,
    name: String,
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
    shard: usize,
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
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Connects to an existing ledger, and to all of its shards.
    pub async fn open(location: &str) -> Result<Self, Error> {
        Ok(Self { stores: Stores::open_whole(location).await?, name: store::name(location)? })
    }

    /// Connects to a ledger of which `shards` were restored, or all if none is named, and
    /// [changes its identity](Self::change_identity). Unlike [`open`](Self::open), it takes a backup from before the
    /// shard joined or was last replaced.
    pub async fn after_restore(location: &str, shards: &[usize]) -> Result<Self, Error> {
        Self::take_back(location, shards, false).await
    }

    /// The same, with the operator's word that no edge can pay at the stores that were those shards until now. That says
    /// nothing of the stores that [those had replaced](Self::old_stores_stopped).
    pub async fn after_restore_in_place(location: &str, shards: &[usize]) -> Result<Self, Error> {
        Self::take_back(location, shards, true).await
    }

    async fn take_back(location: &str, shards: &[usize], in_place: bool) -> Result<Self, Error> {
        let mut stores = Stores::open(location, IfMissing::Fail).await?;
        match shards {
            [] => stores.take_all_back().await?,
            shards => stores.take_back(shards, in_place).await?,
        }
        Ok(Self { stores, name: store::name(location)? })
    }

    /// Where the ledger is, for a person to read. It holds no password.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The ledger's identity and clock.
    pub async fn stamp(&mut self) -> Result<Stamp, Error> {
        Ok(self.stores.overview().await?.stamp())
    }

    /// Every unsettled claim, oldest first. The number of settled keys does not slow it.
    pub async fn list(&mut self) -> Result<Vec<Unsettled>, Error> {
        let mut open = Vec::new();
        for claim in self.claims().await? {
            if self.outcome_of_leftover(&claim).await?.is_none() {
                open.push(claim);
            }
        }
        Ok(open)
    }

    /// Settles the rows that a takeover or a retry has left beside a settled key. They are no doubts, but would hold up a move.
    pub async fn settle_leftovers(&mut self) -> Result<(), Error> {
        for claim in self.claims().await? {
            if let Some(status) = self.outcome_of_leftover(&claim).await?
                && let Err(ResolveError::Ledger(error)) =
                    self.resolve(&claim, Resolution::RanUnstored(status)).await
                && error != Error::Superseded
            {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn claims(&mut self) -> Result<Vec<Unsettled>, Error> {
        let mut entries = Vec::new();
        for shard in self.shards() {
            let ids = self.stores.scan(shard, Table::Claims, KeyId::ALL).await?;
            entries.extend(self.read(shard, &ids, &mut BTreeSet::new()).await?);
        }
        let mut claims: Vec<_> =
            merge_spellings(entries).into_iter().filter_map(Entry::into_unsettled).collect();
        claims.sort_by_key(|claim| claim.claimed_at);
        Ok(claims)
    }

    /// An earlier release that takes a doubt over settles only the key's own row, and leaves its copies behind. An
    /// edge that dies in a retry leaves what it claimed at the key's other addresses. This is the own row's status, if
    /// `claim` is no more than such rows.
    async fn outcome_of_leftover(&mut self, claim: &Unsettled) -> Result<Option<u16>, Error> {
        // 0.1.0, whose rows have no annex, may have sent another spelling as another payment.
        let repeats = |row: &HeldRow| row.lock.annex.is_some() && row.id != claim.key.id();
        if claim.state == State::Running || !claim.rows.iter().all(repeats) {
            return Ok(None);
        }
        for shard in self.shards() {
            if let [(.., Row::Settled(own))] = &self.stores.read(shard, &[claim.key.id()]).await?[..] {
                return Ok(Some(SettledRecord::from_bytes(own)?.status));
            }
        }
        Ok(None)
    }

    /// The record of `key`.
    pub async fn get(&mut self, key: &Key) -> Result<Option<Entry>, Error> {
        let bare = key.bare();
        // A user's claim also has rows at addresses that any user's may have.
        let mut claims = self.find(key.text()).await?.into_iter();
        if let Some(claim) = claims.find(|it| matches!(it, Entry::Unsettled(claim) if claim.key == bare)) {
            return Ok(Some(claim));
        }
        let (ids, mut entries): (Vec<_>, _) = (key.spellings().map(|key| key.id()).collect(), Vec::new());
        for shard in self.shards() {
            entries.extend(self.read(shard, &ids, &mut BTreeSet::new()).await?);
        }
        Ok(entries.into_iter().find(|it| !matches!(it, Entry::Unsettled(claim) if claim.key != bare)))
    }

    /// The records of the key with this text, bare or in quotes, under any host and user.
    pub async fn find(&mut self, text: &[u8]) -> Result<Vec<Entry>, Error> {
        let (mut entries, mut settled) = (Vec::new(), BTreeSet::new());
        for text in key::spellings(text) {
            let mut found = Vec::new();
            for shard in self.shards() {
                // Keys move from claims to settled, so in this order none slips between the two scans.
                let mut ids = self.stores.scan(shard, Table::Claims, KeyId::in_any_scope(&text)).await?;
                ids.extend(self.stores.scan(shard, Table::Settled, KeyId::in_any_scope(&text)).await?);
                ids.sort();
                ids.dedup();
                found.extend(self.read(shard, &ids, &mut settled).await?);
            }
            // A settled key does not say whose it is, so its other spelling is known by looking alike.
            found.retain(|entry| !entries.iter().any(|known| entry.is_settled_like(known)));
            entries.extend(found);
        }
        let mut records = Vec::new();
        for entry in merge_spellings(entries) {
            if !matches!(&entry, Entry::Unsettled(claim) if self.outcome_of_leftover(claim).await?.is_some())
            {
                records.push(entry);
            }
        }
        Ok(records)
    }

    /// Whether another host or user has a record of the same key, so that its text alone does not name one payment.
    pub async fn is_used_elsewhere(&mut self, key: &Key) -> Result<bool, Error> {
        let bare = key.bare();
        let own: Vec<_> = key.spellings().map(|key| key.id()).collect();
        for shard in self.shards() {
            let mut ids = Vec::new();
            for text in key::spellings(key.text()) {
                for table in [Table::Claims, Table::Settled] {
                    ids.extend(self.stores.scan(shard, table, KeyId::in_any_scope(&text)).await?);
                }
            }
            ids.retain(|id| !own.contains(id));
            let entries = self.read(shard, &ids, &mut BTreeSet::new()).await?;
            if entries.iter().any(|entry| !matches!(entry, Entry::Unsettled(claim) if claim.key == bare)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those of `texts` that are the key of no record, under any host or user.
    pub async fn not_held(&mut self, mut texts: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>, Error> {
        // Bare, and then in quotes.
        for spelling in 0..2 {
            for session in &mut self.stores.sessions {
                let range = |text: &Vec<u8>| KeyId::in_any_scope(&key::spellings(text)[spelling]);
                let mut held = session.holds_any(&Vec::from_iter(texts.iter().map(range))).await?.into_iter();
                texts.retain(|_| held.next() != Some(true));
            }
        }
        Ok(texts)
    }

    /// For each of `keys`, whether a payment was made under it in that very scope. A row that only repeats a user's
    /// payment, so that other routes find it, does not count.
    pub async fn are_payments(&mut self, keys: &[Key]) -> Result<Vec<bool>, Error> {
        let ids = |key: &Key| Vec::from_iter(key.spellings().map(|key| key.id()));
        let (all, mut held) = (Vec::from_iter(keys.iter().flat_map(ids)), BTreeSet::new());
        for shard in self.shards() {
            for (_, id, row) in self.stores.read(shard, &all).await? {
                let lock = match row {
                    Row::Claim(row) => ClaimRecord::from_bytes(&row.record)?.lock,
                    Row::Settled(bytes) => SettledRecord::from_bytes(&bytes)?.lock,
                };
                if !lock.annex.is_some_and(|annex| annex.is_copy) {
                    held.insert(id);
                }
            }
        }
        Ok(keys.iter().map(|key| ids(key).iter().any(|id| held.contains(id))).collect())
    }

    /// What may have happened to a key without leaving a record. Ask after reading the key.
    pub async fn gaps(&mut self) -> Result<Gaps, Error> {
        let mut all = Gaps::default();
        for session in &mut self.stores.sessions {
            let gaps = session.gaps().await?;
            all.has_dropped_keys |= gaps.has_dropped_keys;
            all.had_earlier_release |= gaps.had_earlier_release;
        }
        Ok(all)
    }

    /// Whether an operator has freed `key`, or begun to, within the retention.
    pub async fn was_freed(&mut self, key: &Key) -> Result<bool, Error> {
        freed::is_noted(&mut self.stores, key).await
    }

    /// Settles a claim in doubt. Whatever its edge reports later is ignored.
    pub async fn resolve(&mut self, claim: &Unsettled, resolution: Resolution) -> Result<(), ResolveError> {
        claim.allows(&resolution)?;
        let outcome = match resolution {
            Resolution::Ran(response) => Some((response.status, Some(response))),
            Resolution::RanUnstored(status) => Some((status, None)),
            Resolution::DidNotRun { .. } => {
                let HeldRow { shard, id, token, .. } = claim.rows[0];
                freed::note(&mut self.stores, &claim.key, (shard, id, token)).await?;
                None
            }
        };
        let op = |&HeldRow { id, token, ref lock, .. }| match outcome.clone() {
            Some((status, response)) => {
                let settled =
                    SettledRecord { lock: lock.clone(), status, response: Stored::ByOperator(response) };
                Op::Key(id, KeyOp::Settle { token, record: settled.into_row() })
            }
            None => Op::Key(id, KeyOp::Release { token }),
        };
        for (shard, session) in self.stores.sessions.iter_mut().enumerate() {
            let ops: Vec<_> = claim.rows.iter().filter(|row| row.shard == shard).map(op).collect();
            if !ops.is_empty()
                && !session.commit(&ops).await?.1.iter().all(|it| matches!(it, Outcome::Applied))
            {
                return Err(Error::Superseded.into());
            }
        }
        Ok(())
    }

    /// Gives the ledger a new identity, so that no retry of a payment that it may have forgotten can run.
    /// Do this after restoring a backup, before any edge connects.
    pub async fn change_identity(&mut self) -> Result<Stamp, Error> {
        self.stores.take_all_back().await?;
        self.stamp().await
    }

    /// The same for one restored shard. The others go on taking keys that have no stamp.
    pub async fn change_identity_of(&mut self, shard: usize) -> Result<Stamp, Error> {
        self.stores.take_back(&[shard], false).await?;
        self.stamp().await
    }

    /// Fails while an edge that is cut off may be paying at a store whose place another has taken. The refusal of lost
    /// keys is counted from the end of that time.
    pub async fn check_old_stores(&mut self) -> Result<(), Error> {
        self.stores.check_no_overlap().await
    }

    /// Ends that time, on the operator's word that those stores, or all edges that list them, have stopped for good.
    /// The word is for the former stores of `shards`, or of all if none is named.
    pub async fn old_stores_stopped(&mut self, shards: &[usize]) -> Result<(), Error> {
        self.stores.end_overlap(shards).await
    }

    /// Lets an app's own keys and keys with no stamp run again after commits were lost, although a retry of a lost one then runs twice.
    /// It fails while [more may be lost](Self::check_old_stores).
    pub async fn accept_loss(&mut self) -> Result<Stamp, Error> {
        self.check_old_stores().await?;
        for session in &mut self.stores.sessions {
            session.accept_loss().await?;
        }
        self.stamp().await
    }

    /// How long settled keys are kept: the longest retention that an edge has had since it was last shortened.
    pub async fn retention(&mut self) -> Result<Duration, Error> {
        Ok(Duration::from_millis(self.stores.retention().await?.cast_unsigned()))
    }

    /// Lets keys expire after `retention`, even those that are stored already. An edge with a longer one raises it
    /// again when it connects.
    pub async fn shorten_retention(&mut self, retention: Duration) -> Result<(), Error> {
        Options { retention, ..Options::default() }.check()?;
        for session in &mut self.stores.sessions {
            session.bound_retention(0, clock::millis(retention)).await?;
            session.commit(&[]).await?;
        }
        Ok(())
    }

    fn shards(&self) -> std::ops::Range<usize> {
        0..self.stores.sessions.len()
    }

    /// A key whose slot has moved stays on its old shard too until it expires, so those in `settled` are left out.
    async fn read(
        &mut self,
        shard: usize,
        ids: &[KeyId],
        settled: &mut BTreeSet<KeyId>,
    ) -> Result<Vec<Entry>, Error> {
        let mut rows = self.read_once_silent(shard, ids).await?;
        rows.retain(|(_, id, row)| matches!(row, Row::Claim(_)) || settled.insert(*id));
        let is_copy = |record: SettledRecord| record.lock.annex.is_some_and(|annex| annex.is_copy);
        rows.retain(
            |(.., row)| !matches!(row, Row::Settled(it) if Record::from_bytes(it).is_ok_and(is_copy)),
        );
        rows.into_iter().map(|(view, id, row)| self.entry(shard, view.caught_up(), id, row)).collect()
    }

    /// A snapshot of a running edge makes two of it, and only one may have exited. So the kernel's word that an edge is
    /// gone counts only once the ledger no longer hears from it, and this waits for that.
    async fn read_once_silent(
        &mut self,
        shard: usize,
        ids: &[KeyId],
    ) -> Result<Vec<(View, KeyId, Row)>, Error> {
        let deadline = Instant::now() + SILENCE_WAIT;
        loop {
            let rows = self.stores.read(shard, ids).await?;
            let is_gone = |row: &ClaimRow| {
                ClaimRecord::from_bytes(&row.record)
                    .is_ok_and(|it| self.seems_gone(shard, &it.claimant, it.claimed_at))
            };
            let is_unconfirmed = rows.iter().any(|(view, _, row)| {
                matches!(row, Row::Claim(row) if !row.abandoned && !view.caught_up().is_silent(row.last_heard) && is_gone(row))
            });
            if !is_unconfirmed || Instant::now() > deadline {
                return Ok(rows);
            }
            sleep(SILENCE_POLL).await;
        }
    }

    fn seems_gone(&self, shard: usize, claimant: &Claimant, claimed_at: u64) -> bool {
        claimant.presence_since(claimed_at) == Presence::Gone
            || self.stores.sessions[shard].is_local() && claimant.has_ended_here()
    }

    fn entry(&self, shard: usize, view: View, id: KeyId, row: Row) -> Result<Entry, Error> {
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
        let ClaimRecord { lock, key, summary, claimant, claimed_at, reclaimed } =
            Record::from_bytes(&row.record)?;
        let state = if row.abandoned {
            State::Abandoned
        } else if !view.is_silent(row.last_heard) {
            State::Running
        } else if self.seems_gone(shard, &claimant, claimed_at) {
            State::EdgeGone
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
            rows: vec![HeldRow { shard, id, token: row.token, lock }],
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
    /// Tells this claim from an earlier or later one on the same key.
    pub fn id(&self) -> u64 {
        // Each row has a token of its own, and their order depends on how they were found.
        self.rows.iter().map(|row| row.token.0.cast_unsigned()).fold(u64::MAX, u64::min)
    }

    /// Whether [`Operator::resolve`] would take `resolution`.
    pub fn allows(&self, resolution: &Resolution) -> Result<(), ResolveError> {
        match resolution {
            _ if self.state == State::Running => Err(ResolveError::Running),
            Resolution::DidNotRun { destroyed_machine } => {
                self.prove_unsendable(destroyed_machine.as_deref())
            }
            Resolution::Ran(_) | Resolution::RanUnstored(_) => Ok(()),
        }
    }

    fn prove_unsendable(&self, destroyed_machine: Option<&str>) -> Result<(), ResolveError> {
        let claimed_at = self.claimed_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        match (self.state, self.claimant.presence_since(claimed_at.as_secs())) {
            _ if self.reclaimed => Err(ResolveError::Reclaimed),
            (State::Abandoned | State::EdgeGone, _) | (_, Presence::Gone) => Ok(()),
            (_, Presence::Alive) => Err(ResolveError::EdgeAlive(self.claimant.pid)),
            _ if destroyed_machine == Some(&self.claimant.machine) => Ok(()),
            _ => Err(ResolveError::NoProof(self.claimant.clone())),
        }
    }
}
