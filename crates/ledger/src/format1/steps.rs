//! What the migration's steps have in common on both stores.

use serde::Deserialize;

use super::records::OldClaim;
use crate::Error;
use crate::charter::{Charter, Format3, OldRows, Slot};

/// The milliseconds for which 0.3.0 refused an app's own keys after a loss had passed the horizon.
pub(super) const LOSS_LIFE: i64 = 30 * 86_400_000;
/// Whether 0.1.0 or 0.2.0 is known to have used a store, as SQL. 0.3.0 marked its sessions.
const HAS_EARLIER_SESSIONS: &str = "EXISTS (SELECT 1 FROM sessions WHERE id & 65535 <> 19507)";
/// Sessions were dropped after 30 days, so rows that are kept about as long may have outlived theirs.
const OUTLASTS_SESSIONS: &str =
    "EXISTS (SELECT 1 FROM ledger WHERE horizon > 0 AND now - horizon > 2500000000)";

/// How to [`migrate`](crate::migrate). A ledger of format 2 needs none of this.
#[derive(Clone, Debug, Default)]
pub struct Migration {
    /// The hosts whose keys belong to users, each with the claim that names those. All others are shared.
    ///
    /// It is the operator's word that every payment at such a host has had a user by that claim, for as long as the ledger
    /// has records. Without that word, a key from before the migration stays barred for all of a host's users.
    pub per_user: Vec<(String, String)>,
    /// The operator's word that the first store is this ledger's own backup, from before it had shards. Nothing in
    /// such a store tells it from another ledger.
    pub first_is_backup: bool,
    /// The operator's word that no record is left of 0.1.0 or 0.2.0. A session of theirs outranks it.
    pub no_earlier_release: bool,
    /// The operator's word that no payment which the ledger has lost will be retried.
    pub accept_loss: bool,
}

/// What the migration takes for true, since a store cannot tell. Each is the safe reading.
#[derive(Clone, Copy, Default)]
pub(super) struct Assumed {
    pub(super) earlier_release: bool,
    pub(super) loss: bool,
}

impl Migration {
    /// Whether 0.1.0 or 0.2.0 may have written a row, as SQL.
    pub(super) fn had_earlier_release(&self) -> String {
        format!("({HAS_EARLIER_SESSIONS} OR {})", self.assumes_earlier_release())
    }

    /// Whether that is only assumed.
    pub(super) fn assumes_earlier_release(&self) -> String {
        format!("({} AND {OUTLASTS_SESSIONS} AND NOT {HAS_EARLIER_SESSIONS})", !self.no_earlier_release)
    }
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
    pub(super) name: i64,
    version: i64,
    /// Each one's identity, and its clock less the ledger's.
    shards: Vec<(i64, i64)>,
    slots: Vec<Slot>,
    salt: i64,
    _moving_since: i64,
    horizon: i64,
    _spellings_until: Option<i64>,
}

pub(super) fn not_that_shard(shard: usize) -> Error {
    Error::Unusable(format!(
        "the store that is listed as shard {shard} does not show that it was that shard, so nothing was changed; check \
         its location; if the first store is this ledger's backup from before it had shards, add --first-is-backup"
    ))
}

impl OldMap {
    /// The newest map of the stores, if they are all of its shards, in their order. A lone store gets one too.
    pub(super) fn agreed(surveys: &[Survey], migration: &Migration) -> Result<Self, Error> {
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
                None if shard == 0 && migration.first_is_backup => {}
                None if shard == 0 => return Err(not_that_shard(0)),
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

    /// The charter that goes on from this map, under the same identity.
    pub(super) fn charter(&self, identities: &[i64], old: OldRows) -> Charter {
        let mut charter = Charter::new(identities);
        // A ledger that is migrated again after a restore must know its own backups.
        charter.name = old.name;
        charter.slots.clone_from(&self.slots);
        charter.note_homes();
        charter.salt = self.salt;
        charter.horizon = self.horizon;
        charter.migration = Some(old);
        charter.format_3 = Some(Format3 { unpinned_until: old.until, unnoted_until: old.until });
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
    /// Its ledger's name, and its place in that.
    pub(super) fn seat(&self) -> (i64, usize) {
        (self.map.name, self.index)
    }

    pub(super) fn offset(&self) -> i64 {
        self.map.offset(self.index)
    }
}
