//! An operator's lines to every shard. Calls on SQLite block the thread.

use std::ops::RangeInclusive;

use super::map::{Map, Membership};
use crate::Error;
use crate::clock::View;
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
}

impl Stores {
    /// Connects to stores that are the shards of one ledger, or are not shards yet.
    pub(super) async fn open(location: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let (mut sessions, mut members) = (Vec::new(), Vec::new());
        for location in locations(location) {
            let mut session = Session::new(location, if_missing)?;
            // A deposed primary may answer first. The second try prefers the other servers.
            match session.commit(&[]).await {
                Err(Error::Unavailable(_)) => session.commit(&[]).await,
                result => result,
            }?;
            members.push(Membership::read(&mut session).await?.1);
            sessions.push(session);
        }
        let map = Map::agreed(&members.iter().map(Option::as_ref).collect::<Vec<_>>())?.cloned();
        Ok(Self { sessions, members, map })
    }

    /// Connects to a whole ledger: one store, or every shard that holds keys.
    pub(crate) async fn open_whole(location: &str) -> Result<Self, Error> {
        let stores = Self::open(location, IfMissing::Fail).await?;
        stores.check_joined()?;
        Ok(stores)
    }

    pub(super) fn check_joined(&self) -> Result<(), Error> {
        match self.members.iter().position(Option::is_none).filter(|_| self.members.len() > 1) {
            Some(shard) => Err(Error::Unusable(Map::not_joined(shard))),
            None => Ok(()),
        }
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

    /// Gives the newest map to each shard that lacks it. The first shard has it first, so of two operators who
    /// change the map at once, one fails before any other shard has heard of it.
    pub(crate) async fn publish(&mut self) -> Result<(), Error> {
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
