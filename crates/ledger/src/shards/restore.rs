//! Takes stores that have lost commits back into the ledger: restored ones, and empty ones in place of lost ones.
//!
//! Either way the store notes its loss, and a new map gives its place a greater [offset](super::map::Shard::offset).
//! Any other store that held the place has the earlier offset in its own map, and is known by that.

use super::map::Map;
use super::stores::Stores;
use crate::store::Op;
use crate::{Error, clock};

impl Stores {
    /// Takes the stores that are listed as the `restored` shards to be those shards, less some commits.
    pub(crate) async fn take_back(&mut self, restored: &[usize]) -> Result<(), Error> {
        let refuse = |cause: String| Err(Error::Unusable(cause));
        let count = self.sessions.len();
        if let Some(shard) = restored.iter().find(|&&shard| shard >= count) {
            return refuse(format!("it has no shard {shard} among the {count} that are listed"));
        }
        let Some(map) = self.map.clone() else {
            return refuse(
                "no store that is listed is a shard; list every shard, or a ledger of one store alone and without --shard".into(),
            );
        };
        // A restored store's own map may be from before the other shards got any keys.
        map.check_all_listed(count)?;
        self.check_joined_but(restored)?;
        for &shard in restored {
            // Only the first shard had keys before it joined.
            if shard >= map.shards.len()
                || shard > 0 && self.members[shard].is_none() && !self.is_empty(shard).await?
            {
                return refuse(Map::not_joined(shard));
            }
            self.sessions[shard].check_intact()?;
        }
        self.seat(map, restored).await
    }

    /// The same for a whole ledger, which may have only one store.
    pub(crate) async fn take_all_back(&mut self) -> Result<(), Error> {
        if self.map.is_some() {
            return self.take_back(&Vec::from_iter(0..self.sessions.len())).await;
        }
        self.check_joined()?;
        self.sessions[0].check_intact()?;
        self.note_loss(0).await
    }

    /// Has each of `shards` note a loss, and publishes `map` with those stores in their places.
    pub(super) async fn seat(&mut self, mut map: Map, shards: &[usize]) -> Result<(), Error> {
        let (now, retention) = (self.latest().await?, self.retention().await?);
        for &shard in shards {
            self.sessions[shard].keep_at_least(retention).await?;
            self.note_loss(shard).await?;
            let own = self.sessions[shard].commit(&[]).await?.0.clock.now;
            // The step is random, so that two histories that start from one backup do not meet.
            let place = &mut map.shards[shard];
            place.offset = (own - now).max(place.offset + rand::random_range(1..=1000));
        }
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
        let Some(map) = self.map.clone() else { return Ok(()) };
        map.check_all_listed(self.sessions.len())?;
        self.publish().await?;
        let views = self.views().await?;
        match map.shards.iter().zip(views).all(|(shard, view)| shard.identity == view.identity) {
            true => Ok(()),
            false => self.change(map).await,
        }
    }
}
