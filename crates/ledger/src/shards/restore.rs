//! Takes stores that have lost commits back into the ledger: restored ones, and empty ones in place of lost ones.
//!
//! Either way the store notes its loss, and a new map gives its place a greater [offset](super::map::Shard::offset).
//! Any other store that held the place has the earlier offset in its own map, and is known by that.
//!
//! An edge that is cut off with such a store goes on paying there [for a while](super::Shards::check_confirmed), and those
//! keys are lost too. So the loss is dated at the end of that time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::map::Map;
use super::stores::Stores;
use crate::clock::View;
use crate::store::Op;
use crate::{Error, clock};

/// A thousand years, in milliseconds.
const NO_END: i64 = 365_000 * 86_400_000;

impl Stores {
    /// Takes the stores that are listed as the `restored` shards to be those shards, less some commits. `in_place` is an
    /// operator's word that no edge can pay at the stores that were those shards until now.
    pub(crate) async fn take_back(&mut self, restored: &[usize], in_place: bool) -> Result<(), Error> {
        let refuse = |cause: String| Err(Error::Unusable(cause));
        self.check_are_listed(restored)?;
        let Some(map) = self.map.clone() else {
            return refuse(
                "no store that is listed is a shard; list every shard, or a ledger of one store alone and without --shard".into(),
            );
        };
        // A restored store's own map may be from before the other shards got any keys.
        map.check_all_listed(self.sessions.len())?;
        self.check_joined_but(restored)?;
        for &shard in restored {
            // Only the first shard had keys before it joined.
            if shard >= map.shards.len()
                || shard > 0 && self.members[shard].is_none() && !self.is_empty(shard).await?
            {
                return refuse(Map::not_joined(shard));
            }
            if self.members[shard].is_none()
                && map.spellings_until == Some(i64::MIN)
                && !self.is_empty(shard).await?
            {
                return refuse(format!(
                    "the store that is listed as shard {shard} holds keys, and the others were spread with none, so they are \
                     another ledger; join empty stores to it instead, or use `larkwire ledger join --replace {shard}` with an \
                     empty store if it is a backup whose keys had all expired by then"
                ));
            }
            self.sessions[shard].check_intact()?;
            self.sessions[shard].move_in()?;
        }
        self.move_in(restored).await?;
        let map = self.map.clone().unwrap_or(map);
        self.check_joined_but(restored)?;
        // With no shard left of it, the earlier ledger is another one, as the original of a lone store's backup is.
        let is_whole = (0..map.shards.len()).all(|shard| restored.contains(&shard));
        // A time can lose its end after a backup is made, and no map shows that.
        let in_place = in_place && !self.overlaps().await?.into_values().any(is_endless);
        // A backup from before its shard was last replaced has forgotten that an edge may be at that earlier store.
        let has_forgotten = |&shard: &usize| match &self.members[shard] {
            Some(own) => own.map.shards[shard].offset != map.shards[shard].offset,
            // The first shard joins with no offset. What another had is unknown.
            None => shard > 0 || map.shards[0].offset != 0,
        };
        let has_none = is_whole || in_place && !restored.iter().any(has_forgotten);
        let overlap = if has_none { None } else { Some(self.overlap(&map, restored).await?) };
        self.seat(map, restored, overlap).await
    }

    fn check_are_listed(&self, shards: &[usize]) -> Result<(), Error> {
        let count = self.sessions.len();
        match shards.iter().find(|&&shard| shard >= count) {
            Some(shard) => {
                Err(Error::Unusable(format!("it has no shard {shard} among the {count} that are listed")))
            }
            None => Ok(()),
        }
    }

    /// [Takes back](Self::take_back) a whole ledger, which may have only one store.
    pub(crate) async fn take_all_back(&mut self) -> Result<(), Error> {
        if self.map.is_some() {
            return self.take_back(&Vec::from_iter(0..self.sessions.len()), false).await;
        }
        self.check_joined()?;
        self.sessions[0].check_intact()?;
        self.note_loss(0).await
    }

    /// For how many milliseconds an edge can go on paying at the former stores of `shards`. It needs the word of most
    /// shards, which lasts a retention, unless it is of an earlier release, or those stores are most of them together
    /// with any that were replaced before and may still be in use.
    pub(super) async fn overlap(&mut self, map: &Map, shards: &[usize]) -> Result<i64, Error> {
        // An edge need not list a shard that has no slots.
        let listed = map.slots.iter().map(|slot| slot.home + 1).max().unwrap_or(1);
        let earlier = self.overlaps().await?;
        let is_replaced = |shard: &usize| shards.contains(shard) || earlier.contains_key(shard);
        let mut has_no_end = 2 * (0..map.shards.len()).filter(is_replaced).count() > listed;
        for session in &mut self.sessions {
            has_no_end |= session.gaps().await?.had_earlier_release;
        }
        if has_no_end {
            return Ok(NO_END);
        }
        let retention = self.retention().await?;
        Ok(retention
            .saturating_add(clock::slack(Duration::from_millis(retention.cast_unsigned())))
            .min(NO_END))
    }

    /// The shards at whose former stores an edge may be paying, and for how many milliseconds more.
    async fn overlaps(&mut self) -> Result<BTreeMap<usize, i64>, Error> {
        let left = |(shard, view): (usize, &View)| Some((shard, view.lost_at? - view.clock.now));
        Ok(self.views().await?.iter().enumerate().filter_map(left).filter(|&(_, left)| left > 0).collect())
    }

    /// Fails while there are any.
    pub(crate) async fn check_no_overlap(&mut self) -> Result<(), Error> {
        let name = |(shard, left)| match is_endless(left) {
            true => format!("shard {shard}'s former store for any time"),
            false => format!("shard {shard}'s former store for {} s more", left / 1000 + 1),
        };
        let stores = Vec::from_iter(self.overlaps().await?.into_iter().map(name));
        if stores.is_empty() {
            return Ok(());
        }
        Err(Error::Unusable(format!(
            "an edge that is cut off may be paying at {}, and those keys are lost too; for each shard N that has only been \
             restored in place, or whose former stores or every edge that lists them have stopped for good, run \
             `larkwire ledger identity --old-stores-stopped --shard N`",
            stores.join(" and at ")
        )))
    }

    /// Takes an operator's word that no edge is, at those of `shards`, or of any shard if none is named.
    pub(crate) async fn end_overlap(&mut self, shards: &[usize]) -> Result<(), Error> {
        self.check_are_listed(shards)?;
        for (shard, (view, session)) in self.views().await?.into_iter().zip(&mut self.sessions).enumerate() {
            if (shards.is_empty() || shards.contains(&shard)) && view.lost_at > Some(view.clock.now) {
                session.date_loss(view.clock.now).await?;
                session.commit(&[]).await?;
            }
        }
        Ok(())
    }

    /// Has each of `shards` note a loss that lasts through the `overlap`, and publishes `map` with those stores in their places.
    pub(super) async fn seat(
        &mut self,
        mut map: Map,
        shards: &[usize],
        overlap: Option<i64>,
    ) -> Result<(), Error> {
        let (now, retention) = (self.latest().await?, self.retention().await?);
        if overlap == Some(NO_END) && !shards.is_empty() {
            // Their former stores are among those that can vouch for each other.
            for shard in self.overlaps().await?.into_keys() {
                self.sessions[shard].date_loss(now + NO_END).await?;
            }
        }
        let copies = Vec::from_iter(
            (0..map.shards.len())
                .filter(|&it| self.are_copies && self.members[it].is_some() && !shards.contains(&it)),
        );
        let moved = [shards, &copies].concat();
        // Copies that come with a loss are no ledger that was moved whole, so they may be backups.
        let (lacking, whole) = if shards.is_empty() { (&[][..], &copies[..]) } else { (&moved[..], &[][..]) };
        for &shard in lacking {
            self.sessions[shard].keep_at_least(retention).await?;
            self.note_loss(shard).await?;
            let (own, _) = self.sessions[shard].commit(&[]).await?;
            let place = &mut map.shards[shard];
            place.offset = (own.clock.now - now).max(place.offset + step());
            let end = overlap.map(|overlap| now + place.offset + overlap);
            if let Some(end) = end.filter(|_| end > own.lost_at) {
                self.sessions[shard].date_loss(end).await?;
            }
        }
        for &shard in whole {
            // From now on, no original can be listed among them.
            map.shards[shard].offset += step();
        }
        self.change_offsets(map, &moved, now).await
    }

    /// Publishes `map`, in which `shards` have new offsets, and sets their clocks to the ledger's time by those.
    async fn change_offsets(&mut self, map: Map, shards: &[usize], now: i64) -> Result<(), Error> {
        self.change(map.clone()).await?;
        for &shard in shards {
            self.set_clock(shard, now + map.shards[shard].offset).await?;
        }
        Ok(())
    }

    async fn note_loss(&mut self, shard: usize) -> Result<(), Error> {
        self.sessions[shard].commit(&[Op::SetIdentity(clock::new_identity())]).await.map(drop)
    }

    /// Gives every shard the newest map, and has that name each shard's identity as it is now. Any edge may do this,
    /// after an operator was cut short or an edge has found commits missing.
    pub(super) async fn mend(&mut self) -> Result<(), Error> {
        let Some(mut map) = self.map.clone() else { return Ok(()) };
        map.check_all_listed(self.sessions.len())?;
        if self.are_copies {
            // From now on, no original can be listed among them.
            map.shards.iter_mut().for_each(|place| place.offset += step());
            let (all, now) = (Vec::from_iter(0..map.shards.len()), self.latest().await?);
            return self.change_offsets(map, &all, now).await;
        }
        self.publish().await?;
        let views = self.views().await?;
        match map.shards.iter().zip(views).all(|(shard, view)| shard.identity == view.identity) {
            true => Ok(()),
            false => self.change(map).await,
        }
    }
}

fn is_endless(left: i64) -> bool {
    left > NO_END / 2
}

/// What an offset grows by. It is random, so that two histories that start from one backup do not meet.
fn step() -> i64 {
    rand::random_range(1..=1000)
}
