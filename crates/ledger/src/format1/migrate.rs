//! Brings a ledger of any release to format 3. One of format 2 takes [other steps](crate::format2).
//!
//! Format 1 migrates offline. An edge that was left running is shut out, and its payments fall into doubt.
//!
//! 1. The *fence*: every store loses the tables that an edge of format 1 writes to. The old results are only renamed.
//! 2. Once all are fenced, they get a charter, and this release's edges start paying.
//!
//! Each step is one transaction on one store, so the whole can be cut short and run again.

use std::collections::BTreeSet;

use super::steps::Migration;
use super::{OldClaim, postgres, sqlite};
use crate::charter::Charter;
use crate::key::KeyId;
use crate::shards::Stores;
use crate::store::{self, KeyOp, Op, Row, Table};
use crate::{Error, format2, record};

/// What [`migrate`] has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Migrated {
    /// False if an earlier run had finished.
    pub was_needed: bool,
    /// Whether the ledger has ever had format 1. Its releases forgot undated keys without a trace, so a key that one of
    /// them had forgotten runs again.
    pub may_have_forgotten_keys: bool,
    /// The payments in doubt that are of format 1, with those that the fence has caught.
    pub doubts: usize,
    /// Whether undated keys are refused until an operator accepts a loss.
    pub has_lost_commits: bool,
    /// The one file to list from now on, if there were several.
    pub merged_into: Option<String>,
}

const EARLIER_RELEASE: &str = "With so long a retention, the ledger cannot show that no record is of 0.1.0 or 0.2.0, so some are assumed to be. \
    Every key that it holds then stays used for good, and on a per-user host for all users. If none is, state that with --no-earlier-release.";
const LOSS: &str = "The ledger has lost commits, and lost payments are assumed still to be retried. So new keys of third-party clients, and those \
    that apps choose, will be refused until `larkwire ledger identity --accept-loss`. If none is retried any more, state that with --accept-loss.";

impl Migration {
    /// What [`migrate`] would take for true because the ledger cannot tell, for a person to read. It changes nothing.
    pub async fn assumptions(&self, location: &str) -> Result<Vec<&'static str>, Error> {
        store::check_location(location)?;
        let mut all = BTreeSet::new();
        for location in store::locations(location) {
            let assumed = match store::is_file(location) {
                true => sqlite::assumed(location, self)?,
                false => postgres::assumed(location, self).await?,
            };
            all.extend(assumed.earlier_release.then_some(EARLIER_RELEASE));
            all.extend(assumed.loss.then_some(LOSS));
        }
        Ok(all.into_iter().collect())
    }
}

/// Brings the ledger at `location` to format 3, and shuts every program of an earlier release out, running ones too.
/// SQLite shards are merged into the first. Calls on SQLite block the thread.
pub async fn migrate(location: &str, migration: &Migration) -> Result<Migrated, Error> {
    store::check_location(location)?;
    Charter::new(&[1]).with_per_user(&migration.per_user)?;
    let locations = store::locations(location);
    let files = locations.iter().filter(|location| store::is_file(location)).count();
    let (location, had_format_1) = match files {
        0 => (location, postgres::migrate(location, migration).await?),
        _ if files == locations.len() => (locations[0], sqlite::migrate(&locations, migration).await?),
        _ => {
            return Err(Error::Unusable(
                "its shards must be all SQLite files, or all PostgreSQL databases".into(),
            ));
        }
    };

    let mut stores = Stores::open_whole(location).await?;
    let had_format_2 = format2::upgrade(&mut stores).await?;
    format2::outlast_earlier_stamps(&mut stores).await?;
    for (host, claim) in &migration.per_user {
        stores.make_per_user(host, claim, true).await?;
    }
    Ok(Migrated {
        was_needed: had_format_1 || had_format_2,
        may_have_forgotten_keys: stores.charter()?.migration.is_some(),
        doubts: leave_one_row_for_each_doubt(&mut stores).await?,
        has_lost_commits: !stores.layout()?.lost_shards().is_empty(),
        merged_into: (files > 1).then(|| location.into()),
    })
}

/// Returns the number of doubts.
async fn leave_one_row_for_each_doubt(stores: &mut Stores) -> Result<usize, Error> {
    let mut claims = Vec::new();
    let mut places = Vec::new();
    for shard in stores.shards() {
        for (id, row) in stores.scan(shard, Table::Unsettled, KeyId::ALL).await? {
            if let Row::Claim(row) = row
                && record::is_old(&row.record)
            {
                claims.push((id, OldClaim::read(&row.record)?));
                places.push((shard, row.token));
            }
        }
    }
    let mut doubts = claims.len();
    for ((id, claim), (shard, token)) in claims.iter().zip(places) {
        if claim.repeats(*id, &claims) {
            stores.apply(shard, Op::Key(*id, KeyOp::Release { token })).await?;
            doubts -= 1;
        }
    }
    Ok(doubts)
}
