//! An operator's lines to every shard. Calls on SQLite block the thread.

use std::ops::RangeInclusive;

use super::map::{Map, Membership};
use super::member::{self, Member};
use crate::Error;
use crate::clock::{Clock, View};
use crate::key::KeyId;
use crate::store::{IfMissing, KeyOp, Op, Row, Session, Table, locations};

/// How many rows one call scans or reads.
pub(crate) const PAGE: usize = 256;

pub(crate) struct Stores {
    pub(crate) sessions: Vec<Session>,
    /// What each said when it was opened, or has been told since.
    pub(super) members: Vec<Option<Membership>>,
    /// The newest of their maps.
    pub(super) map: Option<Map>,
    /// The places that this map does not give to their stores, and why.
    replaced: Vec<(usize, Error)>,
    /// Whether they are all copies, which no map names yet.
    pub(super) are_copies: bool,
}

impl Stores {
    /// Connects to stores that are the shards of one ledger, or are not shards yet.
    pub(crate) async fn open(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let mut sessions = Vec::new();
        for location in locations(location) {
            let mut session = Session::new(location, if_missing)?;
            // A deposed primary may answer first. The second try prefers the other servers.
            match session.commit(&[]).await {
                Err(Error::Unavailable(_)) => session.commit(&[]).await,
                result => result,
            }?;
            sessions.push(session);
        }
        let mut stores =
            Self { sessions, members: Vec::new(), map: None, replaced: Vec::new(), are_copies: false };
        stores.ask(&[]).await?;
        Ok(stores)
    }

    /// Has each shard find out whether it is a copy, as it does when an edge opens it. A copy that learnt so only after
    /// its next map would be refused beside the stores that came with that map. The places that are `lost` get other stores.
    pub(super) async fn move_in(&mut self, lost: &[usize]) -> Result<(), Error> {
        for (session, _) in self.sessions.iter_mut().zip(&self.members).filter(|(_, it)| it.is_some()) {
            session.move_in_if_new_file()?;
        }
        self.ask(lost).await
    }

    /// Reads what each store says of itself.
    async fn ask(&mut self, lost: &[usize]) -> Result<(), Error> {
        let mut said = Vec::new();
        for (shard, session) in self.sessions.iter_mut().enumerate() {
            let mut member = Member::read(session).await?;
            // Such a store is no original either.
            member.is_copy |= member.membership.is_none() && lost.contains(&shard);
            said.push(Some(member));
        }
        let members = Vec::from_iter(said.iter().flatten().map(|member| member.membership.clone()));
        let map = Map::agreed(&members.iter().map(Option::as_ref).collect::<Vec<_>>())?.cloned();
        let cause = |shard| Some((shard, member::check_place(&said, shard, map.as_ref()?).err()?));
        let replaced = (0..members.len()).filter_map(cause).collect();
        let are_copies = map.as_ref().is_some_and(|map| member::are_copies(&said, map));
        (self.members, self.map, self.replaced, self.are_copies) = (members, map, replaced, are_copies);
        Ok(())
    }

    /// Connects to a whole ledger: one store, or every shard that holds keys.
    pub(crate) async fn open_whole(location: &str) -> Result<Self, Error> {
        let stores = Self::open(location, IfMissing::Fail).await?;
        stores.check_joined()?;
        Ok(stores)
    }

    pub(super) fn check_joined(&self) -> Result<(), Error> {
        self.check_joined_but(&[])
    }

    pub(super) fn check_joined_but(&self, excused: &[usize]) -> Result<(), Error> {
        self.check_none_replaced_but(excused)?;
        let mut others =
            (0..self.members.len()).filter(|shard| self.members.len() > 1 && !excused.contains(shard));
        match others.find(|&shard| self.members[shard].is_none()) {
            Some(shard) => Err(Error::Unusable(Map::not_joined(shard))),
            None => Ok(()),
        }
    }

    pub(super) fn check_none_replaced_but(&self, excused: &[usize]) -> Result<(), Error> {
        self.replaced
            .iter()
            .find(|(shard, _)| !excused.contains(shard))
            .map_or(Ok(()), |(_, cause)| Err(cause.clone()))
    }

    pub(super) async fn is_empty(&mut self, shard: usize) -> Result<bool, Error> {
        member::is_empty(&mut self.sessions[shard]).await
    }

    /// The longest retention that any of the stores has on record.
    pub(crate) async fn retention(&mut self) -> Result<i64, Error> {
        let mut longest = 0;
        for session in &mut self.sessions {
            longest = longest.max(session.keep_at_least(0).await?);
        }
        Ok(longest)
    }

    /// The ledger's time. Each clock is read by its store's own map, and a store with none takes no part.
    pub(super) async fn latest(&mut self) -> Result<i64, Error> {
        let views = self.views().await?;
        let time = |(view, member): (&View, &Option<Membership>)| {
            member.as_ref().map(|member| view.clock.now - member.map.shards[member.index].offset)
        };
        Ok(views.iter().zip(&self.members).filter_map(time).max().unwrap_or(views[0].clock.now))
    }

    /// The shard that takes new keys at `id`, and the ledger's time by its clock.
    pub(crate) async fn home_and_time(&mut self, id: KeyId) -> Result<(usize, i64), Error> {
        let home = self.map.as_ref().map_or(0, |map| map.slots[id.slot()].home);
        let offset = self.map.as_ref().map_or(0, |map| map.shards[home].offset);
        Ok((home, self.sessions[home].commit(&[]).await?.0.clock.now - offset))
    }

    /// Moves a shard's clock on to `now`. If an edge ticks first, it is keeping the clock in step already.
    pub(super) async fn set_clock(&mut self, shard: usize, now: i64) -> Result<(), Error> {
        let (view, _) = self.sessions[shard].commit(&[]).await?;
        let next = Clock { now, ticked_at: view.wall, ..view.clock };
        self.sessions[shard].commit(&[Op::Tick { previous: view.clock.ticked_at, next }]).await.map(drop)
    }

    pub(crate) async fn views(&mut self) -> Result<Vec<View>, Error> {
        let mut views = Vec::new();
        for session in &mut self.sessions {
            views.push(session.commit(&[]).await?.0);
        }
        Ok(views)
    }

    /// The first shard's view, with the whole ledger's identity and time.
    pub(crate) async fn overview(&mut self) -> Result<View, Error> {
        let views = self.views().await?;
        let mut view = views[0];
        if let Some(map) = &self.map {
            view.identity = map.identity(|shard| Some(views.get(shard)?.identity));
            view.clock.now = map.latest(&views);
        }
        Ok(view)
    }

    /// Makes `map` the next version, on every shard.
    pub(super) async fn change(&mut self, mut map: Map) -> Result<(), Error> {
        for (shard, view) in map.shards.iter_mut().zip(self.views().await?) {
            shard.identity = view.identity;
        }
        map.version += 1;
        self.map = Some(map);
        self.publish().await?;
        (self.replaced, self.are_copies) = (Vec::new(), false);
        Ok(())
    }

    /// Gives the newest map to each shard that lacks it. The first shard has it first, so of two operators who
    /// change the map at once, one fails before any other shard has heard of it.
    pub(super) async fn publish(&mut self) -> Result<(), Error> {
        let Some(map) = &self.map else { return Ok(()) };
        for (index, (session, member)) in self.sessions.iter_mut().zip(&mut self.members).enumerate() {
            let previous = member.as_ref().map_or(0, |member| member.map.version);
            if previous < map.version && index < map.shards.len() {
                let membership = Membership { index, map: map.clone() };
                if !membership.write(session, previous).await? && index == 0 {
                    return Err(Error::Unavailable(
                        "another process is changing the shard map; try again".into(),
                    ));
                }
                // The write counts only once a batch after it is durable.
                if session.commit(&[]).await?.0.map_version < map.version {
                    return Err(Error::Unavailable(format!("shard {index} has lost the new map; try again")));
                }
                *member = Some(membership);
            }
        }
        Ok(())
    }

    /// Every address in `range` at which `shard` has a row of `table`.
    pub(crate) async fn scan(
        &mut self,
        shard: usize,
        table: Table,
        range: RangeInclusive<KeyId>,
    ) -> Result<Vec<KeyId>, Error> {
        let mut ids = Vec::new();
        loop {
            // Each page starts with the last address of the one before.
            let from = ids.pop().unwrap_or(*range.start());
            let page = self.sessions[shard].scan(table, from..=*range.end(), PAGE as i64).await?;
            ids.extend(&page);
            if page.len() < PAGE {
                return Ok(ids);
            }
        }
    }

    /// The rows at those of `ids` that have one.
    pub(crate) async fn read(
        &mut self,
        shard: usize,
        ids: &[KeyId],
    ) -> Result<Vec<(View, KeyId, Row)>, Error> {
        let mut rows = Vec::new();
        for page in ids.chunks(PAGE) {
            let reads: Vec<Op> = page.iter().map(|&id| Op::Key(id, KeyOp::Read)).collect();
            let (view, outcomes) = self.sessions[shard].commit(&reads).await?;
            rows.extend(
                page.iter().zip(outcomes).filter_map(|(&id, outcome)| Some((view, id, outcome.into_row()?))),
            );
        }
        Ok(rows)
    }
}
