//! Adds shards to a ledger and moves slots to them, while edges go on paying.
//!
//! A slot moves in two changes of the map. After the first, its old shard takes no new key, and edges look for a key
//! there before they run it on the new one. Once the old shard holds no claim in the slot, its settled keys are
//! copied, and the second change ends the looking. Each step can be cut short and taken up again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::time::sleep;

use super::map::{MAX_SHARDS, Map, SLOTS, Shard, Slot};
use super::stores::{PAGE, Stores};
use crate::clock::View;
use crate::finding::is_running;
use crate::key::KeyId;
use crate::record::{ClaimRecord, Record};
use crate::store::{Fence, IfMissing, KeyOp, Op, Outcome, Row, Table};
use crate::token::Token;
use crate::{Error, proof};

/// The longest wait for payments that are running.
const RUNNING_LIMIT: Duration = Duration::from_secs(150);
const POLL: Duration = Duration::from_millis(100);
/// How often the map is told of finished slots. Every change has all edges read it again.
const PROGRESS_PERIOD: Duration = Duration::from_secs(60);
/// The most slots that are copied as one piece.
const PIECE: usize = 16;

/// An operator's connection for changing the shards. Calls on SQLite block the thread.
pub struct Growth {
    stores: Stores,
}

/// One shard's part of the [`SLOTS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The slots whose new keys it takes.
    pub slots: usize,
    /// Those of them that still depend on another shard, which holds their earlier keys.
    pub moving: usize,
}

/// A claim as a move sees it.
struct Unsettled {
    id: KeyId,
    token: Token,
    is_running: bool,
    /// Whether the bare key has a claim too, or is this one.
    is_bare: bool,
}

impl Growth {
    /// Connects to a ledger's shards, and to any stores listed after them. Those are made if need be.
    pub async fn open(location: &str) -> Result<Self, Error> {
        Ok(Self { stores: Stores::open(location, IfMissing::Create).await? })
    }

    /// Connects to a ledger whose shards have all joined.
    pub async fn open_joined(location: &str) -> Result<Self, Error> {
        Ok(Self { stores: Stores::open_whole(location).await? })
    }

    /// Each shard's share, in order.
    pub fn shares(&self) -> Vec<Share> {
        let Some(map) = &self.stores.map else { return vec![Share { slots: SLOTS, moving: 0 }] };
        let moving =
            |shard| map.slots.iter().filter(|slot| slot.home == shard && slot.from.is_some()).count();
        map.shares()
            .into_iter()
            .enumerate()
            .map(|(shard, slots)| Share { slots, moving: moving(shard) })
            .collect()
    }

    /// Makes the new stores shards. They get no slot yet, so edges that do not list them go on as before. A ledger that
    /// no edge has ever opened is also [spread](Self::spread).
    ///
    /// `replace` names the shards whose data is lost for good, and whose places empty stores are to take.
    pub async fn join(&mut self, replace: impl IntoIterator<Item = usize>) -> Result<(), Error> {
        let replace = Vec::from_iter(replace);
        let is_unused = self.stores.sessions[0].keep_at_least(0).await? == 0;
        if is_unused && replace.is_empty() && self.stores.map.is_none() && self.stores.is_empty(0).await? {
            return self.set_up().await;
        }
        self.stores.move_in(&replace).await?;
        let (map, has_grown) = self.with_newcomers(&replace).await?;
        match has_grown || !replace.is_empty() {
            true => {
                let overlap = self.stores.overlap(&map, &replace).await?;
                self.stores.seat(map, &replace, Some(overlap)).await
            }
            false => self.stores.publish().await,
        }
    }

    /// Makes a ledger of stores that have no key, and spreads it.
    async fn set_up(&mut self) -> Result<(), Error> {
        let (mut map, _) = self.with_newcomers(&[]).await?;
        // No 0.1.0 edge has a payment to finish, and none has left a key under another spelling.
        self.stores.sessions[0].fence(Fence::Everything).await?;
        map.spellings_until = self.stores.is_empty(0).await?.then_some(i64::MIN);
        self.stores.change(map).await?;
        self.spread().await
    }

    /// The map with the stores that are listed after its own, and whether there are any.
    async fn with_newcomers(&mut self, replace: &[usize]) -> Result<(Map, bool), Error> {
        let views = self.stores.views().await?;
        let mut map = self.stores.map.clone().unwrap_or_else(|| Map::alone(&views[0]));
        self.check_listing(&map, &views, replace).await?;
        let (known, now, retention) =
            (map.shards.len(), self.stores.latest().await?, self.stores.retention().await?);
        for (view, session) in views.iter().zip(&mut self.stores.sessions).skip(known) {
            session.keep_at_least(retention).await?;
            map.salt ^= view.identity;
            map.shards.push(Shard { identity: view.identity, offset: view.clock.now - now });
        }
        Ok((map, views.len() > known))
    }

    /// Each store must be the shard that `map` knows, or else be empty and either new or named in `replace`.
    async fn check_listing(&mut self, map: &Map, views: &[View], replace: &[usize]) -> Result<(), Error> {
        let refuse = |cause: String| Err(Error::Unusable(cause));
        if !(2..=MAX_SHARDS).contains(&views.len()) {
            return refuse(format!("list 2 to {MAX_SHARDS} shards, those that it has first"));
        }
        if views.iter().map(|view| view.identity).collect::<BTreeSet<_>>().len() < views.len() {
            return refuse("a store is listed twice, or is a copy of another".into());
        }
        if let Some(shard) = replace.iter().find(|&&shard| shard >= views.len()) {
            return refuse(format!("it has no shard {shard} to replace"));
        }
        // With no map left, the first shard gets every slot, so it has to know that keys are lost.
        if self.stores.map.is_none()
            && !replace.is_empty()
            && !replace.contains(&0)
            && !views[0].may_have_lost_keys()
        {
            return refuse(
                "no store that is listed is a shard; if the first was restored, run `larkwire ledger identity --change` \
                 on it alone, and if it is lost, add --replace 0"
                    .into(),
            );
        }
        if !replace.is_empty() {
            map.check_all_listed(views.len())?;
        }
        self.stores.check_none_replaced_but(replace)?;
        let shares = map.shares();
        for (shard, view) in views.iter().enumerate() {
            let is_member = self.stores.members[shard].is_some() || self.stores.map.is_none() && shard == 0;
            // An earlier try may have put it in the map, and been cut short. One that has slots was restored instead.
            let was_joining =
                map.shards.get(shard).is_some_and(|it| it.identity == view.identity && shares[shard] == 0);
            if (is_member || was_joining) && !replace.contains(&shard) {
                continue;
            }
            match (self.stores.is_empty(shard).await?, shard < map.shards.len()) {
                (false, false) => {
                    return refuse(format!("shard {shard} holds keys of its own; only the first may"));
                }
                (false, true) => {
                    return refuse(format!(
                        "shard {shard} holds keys, so it replaces nothing; if it was restored, run \
                         `larkwire ledger identity --change --shard {shard}`"
                    ));
                }
                (true, true) if !replace.contains(&shard) => {
                    return refuse(format!(
                        "shard {shard} is empty; check its location, or add --replace {shard} if it is lost"
                    ));
                }
                (true, _) => {}
            }
        }
        Ok(())
    }

    /// Gives every shard an even share of the slots. Edges that do not list them all take no more payments, and nor
    /// do those of 0.1.0. A slot with a payment in doubt stays [moving](Share::moving) until this is called again.
    pub async fn spread(&mut self) -> Result<(), Error> {
        self.stores.check_joined()?;
        let count = self.stores.sessions.len();
        let Some(mut map) = self.stores.map.clone().filter(|map| map.shards.len() == count) else {
            return Err(Error::Unusable(
                "list all of its shards, once `larkwire ledger join` has added them".into(),
            ));
        };
        self.stores.publish().await?;
        self.check_no_loss().await?;
        if map.spellings_until.is_none() {
            self.let_old_edges_finish().await?;
        }
        self.stores.sessions[0].fence(Fence::Everything).await?;
        let spellings_until = match map.spellings_until {
            None | Some(i64::MAX) => Some(self.last_other_spelling(&map).await?),
            known => known,
        };
        let has_changed = std::mem::replace(&mut map.spellings_until, spellings_until) != spellings_until;
        if map.even_out() {
            self.bring_clocks_in_step(&map).await?;
            map.moving_since = map.version + 1;
            self.stores.change(map).await?;
        } else if has_changed {
            self.stores.change(map).await?;
        }
        self.finish_moves().await
    }

    /// What an edge does that finds several stores and no map. It leaves a ledger that has keys to an operator.
    pub(super) async fn join_if_new(&mut self) -> Result<(), Error> {
        for shard in 0..self.stores.sessions.len() {
            if self.stores.map.is_some() || !self.stores.is_empty(shard).await? {
                return Ok(());
            }
        }
        self.set_up().await
    }

    /// Another shard would not know to refuse the keys that may have been lost.
    async fn check_no_loss(&mut self) -> Result<(), Error> {
        match self.stores.views().await?.iter().position(|view| view.may_have_lost_proofs()) {
            Some(shard) => Err(Error::Unusable(format!(
                "shard {shard} has lost commits; wait out the retention and 30 days more, or run `larkwire ledger identity --accept-loss`"
            ))),
            None => Ok(()),
        }
    }

    /// 0.1.0 knows of no map, so the store has to refuse it. It may first finish the payments that it has begun.
    async fn let_old_edges_finish(&mut self) -> Result<(), Error> {
        self.stores.sessions[0].fence(Fence::Claims).await?;
        let (began, mut earlier) = (Instant::now(), None);
        loop {
            let running = self.claims(0, KeyId::ALL).await?.into_iter().filter(|claim| claim.is_running);
            let running: BTreeSet<_> = running.map(|claim| claim.token.0).collect();
            if earlier.get_or_insert_with(|| running.clone()).is_disjoint(&running)
                || began.elapsed() > RUNNING_LIMIT
            {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    /// A shard's clock stands still from when it joins until an edge lists it.
    async fn bring_clocks_in_step(&mut self, map: &Map) -> Result<(), Error> {
        let latest = self.stores.latest().await?;
        let has_keys = |shard| map.slots.iter().any(|slot| slot.from.unwrap_or(slot.home) == shard);
        for shard in (0..map.shards.len()).filter(|&shard| !has_keys(shard)) {
            self.stores.set_clock(shard, latest + map.shards[shard].offset).await?;
        }
        Ok(())
    }

    /// A claim under another spelling may be settled at any later time.
    async fn last_other_spelling(&mut self, map: &Map) -> Result<i64, Error> {
        let mut is_empty = true;
        for shard in 0..self.stores.sessions.len() {
            if self.claims(shard, KeyId::ALL).await?.iter().any(|claim| !claim.is_bare) {
                return Ok(i64::MAX);
            }
            is_empty &= self.stores.is_empty(shard).await?;
        }
        Ok(if is_empty { i64::MIN } else { map.latest(&self.stores.views().await?) })
    }

    async fn finish_moves(&mut self) -> Result<(), Error> {
        let (mut finished, mut told, mut waiting_since) = (Vec::new(), Instant::now(), None);
        loop {
            let mut is_worth_waiting = false;
            for (slots, from, home) in self.pieces(&finished) {
                // Claims come first: one that is settled after this is then among the keys that are copied.
                let claims = self.claims(from, KeyId::in_slots(&slots)).await?;
                let mut held: BTreeSet<_> = claims.iter().map(|claim| claim.id.slot()).collect();
                is_worth_waiting |= claims.iter().any(|claim| claim.is_running);
                for id in self.copy(&slots, &held, from, home).await? {
                    held.insert(id.slot());
                    is_worth_waiting |=
                        self.claims(home, id..=id).await?.iter().all(|claim| claim.is_running);
                }
                finished.extend(slots.filter(|slot| !held.contains(slot)));
                if told.elapsed() > PROGRESS_PERIOD {
                    self.end_moves(std::mem::take(&mut finished)).await?;
                    told = Instant::now();
                }
            }
            if !is_worth_waiting || waiting_since.get_or_insert_with(Instant::now).elapsed() > RUNNING_LIMIT {
                return self.end_moves(finished).await;
            }
            sleep(POLL).await;
        }
    }

    /// Runs of moving slots, each with the shard that they leave and the one that they go to.
    fn pieces(&self, finished: &[usize]) -> Vec<(RangeInclusive<usize>, usize, usize)> {
        let slots = self.stores.map.iter().flat_map(|map| map.slots.iter().enumerate());
        let moving: Vec<_> = slots.filter(|(index, _)| !finished.contains(index)).collect();
        let runs = moving.chunk_by(|a, b| a.0 + 1 == b.0 && a.1 == b.1).flat_map(|run| run.chunks(PIECE));
        let piece =
            |run: &[(usize, &Slot)]| Some((run[0].0..=run[run.len() - 1].0, run[0].1.from?, run[0].1.home));
        runs.filter_map(piece).collect()
    }

    /// Copies the settled keys of `slots`, less those that are `held`. Returns the addresses at which a claim was in
    /// the way: an edge claims a key on its new shard while it looks on the old one, and then takes that back.
    async fn copy(
        &mut self,
        slots: &RangeInclusive<usize>,
        held: &BTreeSet<usize>,
        from: usize,
        home: usize,
    ) -> Result<Vec<KeyId>, Error> {
        let free: Vec<_> = slots.clone().filter(|slot| !held.contains(slot)).collect();
        let mut blocked = Vec::new();
        for run in free.chunk_by(|a, b| a + 1 == *b) {
            let ids = self
                .stores
                .scan(from, Table::Settled, KeyId::in_slots(&(run[0]..=run[run.len() - 1])))
                .await?;
            for page in ids.chunks(PAGE) {
                let mut writes = Vec::new();
                for (_, id, row) in self.stores.read(from, page).await? {
                    let (Row::Settled(record), token) = (row, Token::random()) else { continue };
                    writes.push(Op::Key(id, KeyOp::Claim { token, record: Bytes::new() }));
                    writes.push(Op::Key(id, KeyOp::Settle { token, record: proof::renew(record) }));
                }
                let (_, outcomes) = self.stores.sessions[home].commit(&writes).await?;
                blocked.extend(writes.iter().zip(outcomes).filter_map(|write| match write {
                    (_, Outcome::Applied | Outcome::Found(Some(Row::Settled(_)))) => None,
                    (Op::Key(id, KeyOp::Settle { .. }), _) => Some(*id),
                    _ => None,
                }));
            }
        }
        Ok(blocked)
    }

    async fn end_moves(&mut self, slots: Vec<usize>) -> Result<(), Error> {
        let Some(mut map) = self.stores.map.clone().filter(|_| !slots.is_empty()) else { return Ok(()) };
        self.check_no_loss().await?;
        for (shard, view) in map.shards.iter().zip(self.stores.views().await?) {
            map.horizon = map.horizon.max(view.clock.horizon - shard.offset);
        }
        slots.into_iter().for_each(|slot| map.slots[slot].from = None);
        self.stores.change(map).await
    }

    async fn claims(&mut self, shard: usize, range: RangeInclusive<KeyId>) -> Result<Vec<Unsettled>, Error> {
        let ids = self.stores.scan(shard, Table::Claims, range).await?;
        let mut claims = Vec::new();
        for (view, id, row) in self.stores.read(shard, &ids).await? {
            let Row::Claim(row) = row else { continue };
            let ClaimRecord { key, claimant, lock, .. } = Record::from_bytes(&row.record)?;
            let is_running = is_running(&view.caught_up(), &row, &claimant);
            // Only 0.1.0 claims another spelling alone.
            let is_bare = key == key.bare() || lock.meaning.is_some();
            claims.push(Unsettled { id, token: row.token, is_running, is_bare });
        }
        Ok(claims)
    }
}
