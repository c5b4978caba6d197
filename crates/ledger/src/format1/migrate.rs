//! Turns a ledger of format 1 into one of format 2, in a time that does not depend on its size.
//!
//! 1. New claims stop for a while, so that running payments can end.
//! 2. The *fence*: every store loses the tables that an edge of format 1 writes to. A higher format's number alone would
//!    not stop those that are connected. The old results are only renamed.
//! 3. Once all are fenced, they get a charter, and edges of format 2 start paying.
//!
//! Each step is one transaction on one store, so the whole can be cut short and run again.

use std::time::Duration;

use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::{OldClaim, postgres, sqlite};
use crate::key::KeyId;
use crate::shards::{Charter, OldRows, Slot, Stores};
use crate::store::{self, KeyOp, Op, Row, Table};
use crate::{Error, record};

/// The milliseconds for which 0.3.0 refused an app's own keys after a loss had passed the horizon.
pub(super) const LOSS_LIFE: i64 = 30 * 86_400_000;
/// Whether 0.1.0 or 0.2.0 may have written a row, as SQL. 0.3.0 marked its sessions, and those were dropped after 30 days.
pub(super) const HAD_EARLIER_RELEASE: &str = "(EXISTS (SELECT 1 FROM sessions WHERE id & 65535 <> 19507)
    OR EXISTS (SELECT 1 FROM ledger WHERE horizon > 0 AND now - horizon > 2500000000))";
const DRAIN_POLL: Duration = Duration::from_millis(20);

/// How to [`migrate`].
#[derive(Clone, Debug)]
pub struct Migration {
    /// The hosts whose keys belong to users, each with the claim that names those. All others are shared.
    pub per_user: Vec<(String, String)>,
    /// How long running payments get to end, once new ones have stopped: 10 s by default. The rest are left in doubt.
    pub drain: Duration,
}

/// What [`migrate`] has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Migrated {
    /// False if an earlier run had finished.
    pub was_needed: bool,
    /// For how long this run kept every edge from claiming keys.
    pub stopped_for: Duration,
    /// The payments in doubt that are of format 1, with those that the fence has caught.
    pub doubts: usize,
    /// Whether undated keys are refused until an operator accepts a loss.
    pub has_lost_commits: bool,
    /// The one file to list from now on, if there were several.
    pub merged_into: Option<String>,
}

/// What one store says before, or after, its fence.
pub(super) struct Survey {
    pub(super) format: i32,
    pub(super) membership: Option<OldMembership>,
    pub(super) had_earlier_release: bool,
}

#[derive(Deserialize)]
pub(super) struct OldMembership {
    index: usize,
    map: OldMap,
}

#[derive(Clone, Deserialize)]
pub(super) struct OldMap {
    name: i64,
    version: i64,
    /// Each one's identity, and its clock less the ledger's.
    shards: Vec<(i64, i64)>,
    slots: Vec<Slot>,
    salt: i64,
    _moving_since: i64,
    horizon: i64,
    _spellings_until: Option<i64>,
}

impl Default for Migration {
    fn default() -> Self {
        Self { per_user: Vec::new(), drain: Duration::from_secs(10) }
    }
}

/// Shuts every edge of format 1 out of the ledger at `location`, running ones too, and opens it to this release.
/// SQLite shards are merged into the first. Calls on SQLite block the thread.
pub async fn migrate(location: &str, migration: &Migration) -> Result<Migrated, Error> {
    store::check_location(location)?;
    Charter::new(&[1]).with_per_user(&migration.per_user)?;
    let locations = store::locations(location);
    let files = locations.iter().filter(|location| store::is_file(location)).count();
    let (location, stopped_at) = match files {
        0 => (location, postgres::migrate(location, migration).await?),
        _ if files == locations.len() => (locations[0], sqlite::migrate(&locations, migration).await?),
        _ => {
            return Err(Error::Unusable(
                "its shards must be all SQLite files, or all PostgreSQL databases".into(),
            ));
        }
    };
    let stopped_for = stopped_at.map(|at| at.elapsed()).unwrap_or_default();

    let mut stores = Stores::open_whole(location).await?;
    for (host, claim) in &migration.per_user {
        stores.make_per_user(host, claim).await?;
    }
    Ok(Migrated {
        was_needed: stopped_at.is_some(),
        stopped_for,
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

/// Waits until `running` counts no payment, or for the `limit`.
pub(super) async fn drain(
    limit: Duration,
    mut running: impl AsyncFnMut() -> Result<i64, Error>,
) -> Result<(), Error> {
    let start = Instant::now();
    while running().await? > 0 && start.elapsed() < limit {
        sleep(DRAIN_POLL).await;
    }
    Ok(())
}

/// The Unix second at which claims go on, should the fence never come.
pub(super) fn end_of_pause(migration: &Migration) -> u64 {
    (crate::clock::unix_time() + migration.drain.min(Duration::from_secs(86_400))).as_secs() + 30
}

impl OldMap {
    /// The newest map of the stores, if they are all of its shards, in their order. A lone store gets one too.
    pub(super) fn agreed(surveys: &[Survey]) -> Result<Self, Error> {
        let refuse = |cause: String| {
            Err(Error::Unusable(format!("{cause}; list every shard as the edges do, in their order")))
        };
        let maps = surveys.iter().filter_map(|survey| Some(&survey.membership.as_ref()?.map));
        let Some(map) = maps.max_by_key(|map| map.version) else {
            if surveys.len() > 1 {
                return refuse("no store that is listed is a shard".into());
            }
            let slots = vec![Slot::default(); crate::SLOTS];
            let shards = vec![(0, 0)];
            return Ok(Self {
                name: 0,
                version: 0,
                shards,
                slots,
                salt: 0,
                _moving_since: 0,
                horizon: 0,
                _spellings_until: None,
            });
        };
        if map.shards.len() != surveys.len() {
            return refuse(format!("it has {} shards, and {} are listed", map.shards.len(), surveys.len()));
        }
        for (shard, survey) in surveys.iter().enumerate() {
            match &survey.membership {
                Some(own) if own.map.name != map.name => {
                    return refuse("the stores belong to different ledgers".into());
                }
                Some(own) if own.index != shard => {
                    return refuse(format!("shard {} is listed as shard {shard}", own.index));
                }
                Some(own) if own.map.offset(shard) == map.offset(shard) => {}
                _ => {
                    return refuse(format!(
                        "the store that is listed as shard {shard} has not joined, or has been replaced"
                    ));
                }
            }
        }
        Ok(map.clone())
    }

    pub(super) fn offset(&self, shard: usize) -> i64 {
        self.shards.get(shard).map_or(0, |&(_, offset)| offset)
    }

    /// The charter that goes on from this map, under the same identity. `now` is the latest of the shards' times.
    pub(super) fn charter(&self, identities: &[i64], now: i64, has_spellings: bool) -> Charter {
        let mut charter = Charter::new(identities);
        charter.slots.clone_from(&self.slots);
        charter.note_homes();
        charter.salt = self.salt;
        charter.horizon = self.horizon;
        charter.migration = Some(OldRows { until: now, has_spellings });
        charter
    }
}

/// Whether any of these claims' records has its key in quotes. A doubt outlives all other signs of its release.
pub(super) fn has_quotes<'a>(mut records: impl Iterator<Item = &'a [u8]>) -> bool {
    records.any(|record| {
        OldClaim::read(record).is_ok_and(|it| it.key != it.key.bare() && !it.lock.is_of_last_release())
    })
}

impl OldMembership {
    pub(super) fn offset(&self) -> i64 {
        self.map.offset(self.index)
    }
}
