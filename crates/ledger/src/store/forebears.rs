//! A lone SQLite ledger has an identity for each boot, since the start of a clone may look like a reboot in every way.
//!
//! Its former identities stay good for the stamps that this very file has given out. So a reboot refuses nothing, and a clone
//! refuses what its original and the other clones have given out since they parted.

use std::sync::Arc;

use rusqlite::Connection;

use crate::Stamp;

/// The former identities, as they were when the store last had a new one.
#[derive(Clone, Default)]
pub(crate) struct Forebears {
    heir: i64,
    /// The last stamp of each.
    ends: Arc<[Stamp]>,
}

impl Forebears {
    /// Notes that `heir` is about to follow the ledger's identity. Any other change of identity leaves it without forebears.
    pub(super) fn hand_on(db: &Connection, heir: i64) -> rusqlite::Result<()> {
        db.execute("UPDATE forebears SET heir = ? WHERE heir = (SELECT identity FROM ledger)", [heir])?;
        db.execute("INSERT INTO forebears SELECT identity, now / 1000, ? FROM ledger", [heir]).map(drop)
    }

    /// Reads them again, if the store's `identity` is another one by now.
    pub(super) fn follow(&mut self, db: &Connection, identity: i64) -> rusqlite::Result<()> {
        if self.heir != identity {
            let mut query = db.prepare("SELECT identity, until FROM forebears WHERE heir = ?")?;
            let ends = query.query_map([identity], |row| {
                let (ledger, time): (i64, i64) = row.try_into()?;
                Ok(Stamp { ledger: ledger.cast_unsigned(), time: time.cast_unsigned() })
            })?;
            *self = Self { heir: identity, ends: ends.collect::<Result<_, _>>()? };
        }
        Ok(())
    }

    /// `stamp` under the present identity, if it is from an earlier boot of this ledger.
    pub(crate) fn rename(&self, stamp: Stamp) -> Stamp {
        match self.ends.iter().any(|end| end.ledger == stamp.ledger && stamp.time <= end.time) {
            true => Stamp { ledger: self.heir.cast_unsigned(), ..stamp },
            false => stamp,
        }
    }
}
