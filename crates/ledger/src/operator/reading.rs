//! Reads keys as an edge does: at their [places](Places), on the shards that hold their slots.
//!
//! A slot that has moved leaves its rows on its former shard. No edge looks at those, so they count for nothing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{Entry, Operator, Unsettled};
use crate::charter::Scope;
use crate::format1::{self, Places};
use crate::key::KeyId;
use crate::store::{KeyOp, Op, Row, Table};
use crate::{Error, Key};

/// A row, and where it is.
pub(super) struct Held {
    pub(super) shard: usize,
    pub(super) id: KeyId,
    pub(super) row: Row,
}

impl Operator {
    /// Every unsettled claim in reach, oldest first. The number of settled keys does not slow it.
    pub async fn list(&mut self) -> Result<Vec<Unsettled>, Error> {
        let (held, _) = self.claims().await?;
        let mut claims = Vec::from_iter(self.entries(held)?.into_iter().filter_map(Entry::into_unsettled));
        claims.sort_by_key(|claim| claim.claimed_at);
        Ok(claims)
    }

    /// The first of the key's [records](Self::records_of).
    pub async fn get(&mut self, key: &Key) -> Result<Option<Entry>, Error> {
        Ok(self.records_of(key).await?.into_iter().next())
    }

    /// What an edge answers `key` from: its own record, or else those from before the migration that bar it.
    pub async fn records_of(&mut self, key: &Key) -> Result<Vec<Entry>, Error> {
        let (id, places) = self.places(key)?;
        let mut rows = self.read(&Table::ALL, |_| vec![id..=id]).await?;
        rows.retain(|held| !format1::is_old(&held.row));
        if rows.is_empty() && self.stores.charter()?.migration.is_some() {
            for held in self.read(&Places::TABLES, |table| places.ranges(table)).await? {
                if places.bars(held.id, &held.row)? {
                    rows.push(held);
                }
            }
        }
        self.entries(rows)
    }

    /// The records of the key with this text, bare or in quotes, under any host and user.
    pub async fn find(&mut self, text: &[u8]) -> Result<Vec<Entry>, Error> {
        let mut entries: Vec<Entry> = Vec::new();
        for range in self.in_any_scope(text)? {
            let rows = self.read(&Table::ALL, |_| vec![range.clone()]).await?;
            let mut found = self.entries(rows)?;
            // A result does not say whose it is, so its other spelling is known by looking alike.
            found.retain(|entry| !entries.iter().any(|known| entry.is_settled_like(known)));
            entries.extend(found);
        }
        Ok(entries)
    }

    /// Whether another host or user has a record of the same key, so that its text alone does not name one payment.
    pub async fn is_used_elsewhere(&mut self, key: &Key) -> Result<bool, Error> {
        let (_, places) = self.places(key)?;
        let ranges = self.in_any_scope(key.text())?;
        let mut rows = self.read(&Table::ALL, |_| ranges.clone()).await?;
        let own = BTreeSet::from_iter(places.own());
        rows.retain(|held| !own.contains(&held.id));
        Ok(!self.entries(rows)?.is_empty())
    }

    /// Removes the claims that a backup has brought back to a shard which their slots have left since. A slot leaves
    /// only once its claims have ended.
    pub(super) async fn drop_left_claims(&mut self) -> Result<(), Error> {
        let (_, left) = self.claims().await?;
        for Held { shard, id, row } in left {
            if let Row::Claim(row) = row {
                self.stores.apply(shard, Op::Key(id, KeyOp::Release { token: row.token })).await?;
            }
        }
        Ok(())
    }

    /// The address that the key has today, and its places in format 1.
    pub(super) fn places(&self, key: &Key) -> Result<(KeyId, Places), Error> {
        let layout = self.stores.layout()?;
        let charter = layout.charter();
        let (scope, key) = match charter.per_user.get(key.host()) {
            Some(host) => (Scope::PerUser, key.clone().named_by(&host.claim)),
            None => (Scope::Shared, key.clone()),
        };
        let places = Places::new(&key, scope, charter.migration, charter.was_per_user(key.host()));
        Ok((scope.apply(&key).bare().id(), places))
    }

    fn in_any_scope(&self, text: &[u8]) -> Result<Vec<RangeInclusive<KeyId>>, Error> {
        let spellings = format1::spellings(self.stores.charter()?.migration, text);
        Ok(spellings.iter().map(|text| KeyId::in_any_scope(text)).collect())
    }

    /// Every row in the `ranges` of each table. No range may span slots.
    pub(super) async fn read(
        &mut self,
        tables: &[Table],
        ranges: impl Fn(Table) -> Vec<RangeInclusive<KeyId>>,
    ) -> Result<Vec<Held>, Error> {
        loop {
            let before = self.stores.layout()?;
            let mut rows = Vec::new();
            for &table in tables {
                for range in ranges(table) {
                    for shard in before.route(range.start().slot()).holders() {
                        let found = self.stores.scan(shard, table, range.clone()).await?;
                        rows.extend(found.into_iter().map(|(id, row)| Held { shard, id, row }));
                    }
                }
            }
            // Otherwise an answer has brought a newer charter.
            if self.stores.in_reach().into_iter().all(|shard| before.covers(shard, &self.stores.view(shard)))
            {
                return Ok(rows);
            }
        }
    }

    /// The claims on shards that hold their slots, and then the others.
    async fn claims(&mut self) -> Result<(Vec<Held>, Vec<Held>), Error> {
        let mut rows = Vec::new();
        for shard in self.stores.in_reach() {
            let found = self.stores.scan(shard, Table::Unsettled, KeyId::ALL).await?;
            rows.extend(found.into_iter().map(|(id, row)| Held { shard, id, row }));
        }
        let layout = self.stores.layout()?;
        Ok(rows
            .into_iter()
            .partition(|held| layout.route(held.id.slot()).holders().any(|it| it == held.shard)))
    }

    /// One for each address, and one for all that have expired, which nothing tells apart.
    fn entries(&self, rows: Vec<Held>) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::new();
        let mut known = BTreeSet::new();
        let era = self.stores.era()?;
        let layout = self.stores.layout()?;
        for Held { shard, id, row } in rows {
            if let Some(entry) =
                Entry::new(layout.charter(), shard, &self.stores.view(shard).caught_up(), era, id, row)?
                && known.insert(id)
            {
                entries.push(entry);
            }
        }
        entries.dedup_by(|a, b| matches!((a, b), (Entry::Forgotten, Entry::Forgotten)));
        Ok(entries)
    }
}
