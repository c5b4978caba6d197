//! What a store says of itself, and whether that makes it the shard in whose place it is listed.

use super::map::{Map, Membership};
use crate::clock::View;
use crate::key::KeyId;
use crate::store::{Session, Table};
use crate::{Error, record};

/// What a store said of itself when it was last asked.
#[derive(Clone)]
pub(super) struct Member {
    pub(super) identity: i64,
    pub(super) membership: Option<Membership>,
    /// Its map is only inherited from the file that it is a copy of.
    pub(super) is_copy: bool,
    /// It has keys and no map, as a ledger of one store does.
    pub(super) is_lone: bool,
}

impl Member {
    pub(super) async fn read(session: &mut Session) -> Result<Self, Error> {
        loop {
            let (is_copy, (identity, bytes)) = (session.is_copy()?, session.read_map().await?);
            if session.is_copy()? == is_copy {
                return Ok(Self {
                    identity,
                    is_lone: bytes.is_none() && !is_empty(session).await?,
                    membership: bytes.map(|it| record::decode(&it)).transpose()?,
                    is_copy,
                });
            }
        }
    }

    pub(super) fn version(&self) -> i64 {
        self.membership.as_ref().map_or(0, |membership| membership.map.version)
    }

    /// Another identity may mean another database, so it has to be asked again too.
    pub(super) fn is_as_in(&self, view: &View) -> bool {
        (self.identity, self.version()) == (view.identity, view.map_version)
    }
}

pub(super) async fn is_empty(session: &mut Session) -> Result<bool, Error> {
    Ok(session.scan(Table::Claims, KeyId::ALL, 1).await?.is_empty()
        && session.scan(Table::Settled, KeyId::ALL, 1).await?.is_empty())
}

/// Fails if the `newest` map does not give the store that is listed as `shard` that place.
pub(super) fn check_place(listed: &[Option<Member>], shard: usize, newest: &Map) -> Result<(), Error> {
    let Some(Member { identity, membership: Some(own), is_copy, .. }) = &listed[shard] else { return Ok(()) };
    let Some((former, place)) = own.map.shards.get(shard).zip(newest.shards.get(shard)) else {
        return Ok(());
    };
    let cause = match () {
        // The store that takes a place has the map's identity before it has the map.
        () if *identity == place.identity => return Ok(()),
        () if former.offset != place.offset => "has been replaced; list the one that took its place",
        // Nothing shows that it lacks no key, or that no edge uses its original.
        () if *is_copy && !are_copies(listed, newest) => "is a copy; list its original",
        () => return Ok(()),
    };
    Err(Error::Unusable(format!(
        "the store that is listed as shard {shard} {cause}, or run `larkwire ledger identity --change --shard {shard}` \
         if it was restored or moved"
    )))
}

/// Whether every shard that is listed is a copy. Together they are another ledger, as a lone store's copy is.
pub(super) fn are_copies(listed: &[Option<Member>], map: &Map) -> bool {
    listed.iter().take(map.shards.len()).all(|member| member.as_ref().is_some_and(|it| it.is_copy))
}
