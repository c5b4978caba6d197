//! Finds the [signs] of a copy or an old backup in a SQLite ledger. The tables are no part of the format.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rusqlite::{Connection, OptionalExtension, Result, TransactionBehavior};

use crate::signs::{self, IS_A_COPY, LONGEST_GAP, MAY_BE_A_BACKUP};

const MINUTE: i64 = 60_000;

/// Where a ledger is opened. What the system does not tell is empty.
#[derive(PartialEq, Eq)]
pub(super) struct Home {
    /// The file's birth time. Some file systems give other inodes after a reboot, so the inode only stands in.
    file: String,
    machine: String,
    boot: String,
}

impl Home {
    pub(super) fn of(file: &Metadata) -> Self {
        let id = |path| fs::read_to_string(path).unwrap_or_default().trim().to_owned();
        let file = match file.created().map(|birth| birth.duration_since(UNIX_EPOCH)) {
            Ok(Ok(birth)) if !birth.is_zero() => format!("born {}", birth.as_nanos()),
            _ => format!("inode {}", file.ino()),
        };
        Self { file, machine: id("/etc/machine-id"), boot: id("/proc/sys/kernel/random/boot_id") }
    }

    /// Notes that the ledger is here, and declares what its signs show. `wall` is the machine's time.
    pub(super) fn settle(&self, db: &mut Connection, wall: i64) -> Result<()> {
        let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        tx.execute_batch("CREATE TABLE IF NOT EXISTS last_home (file TEXT, machine TEXT, boot TEXT)")?;
        tx.execute_batch("CREATE TABLE IF NOT EXISTS in_use (mark INTEGER PRIMARY KEY)")?;
        let read =
            |row: &rusqlite::Row| Ok(Self { file: row.get(0)?, machine: row.get(1)?, boot: row.get(2)? });
        let last = tx.query_row("SELECT * FROM last_home", [], read).optional()?;
        let is_a_copy = last.as_ref().is_some_and(|last| self.is_copied_from(last));
        if is_a_copy {
            tx.execute(&format!("UPDATE ledger SET {}", signs::declare_a_copy()), [])?;
        }
        if last.as_ref() != Some(self) {
            tx.execute("DELETE FROM last_home", [])?;
            tx.execute("INSERT INTO last_home VALUES (?, ?, ?)", [&self.file, &self.machine, &self.boot])?;
        }
        let is_same_boot = !self.boot.is_empty() && last.is_some_and(|last| last.boot == self.boot);
        let earliest_origin: Option<i64> =
            tx.query_row("SELECT min(mark) FROM in_use", [], |row| row.get(0))?;
        let mut has_gap = false;
        if let Some(origin) = earliest_origin {
            // Within one boot, this is the time by the slowest clock that an edge has had, however that was set since.
            let now = if is_same_boot { origin * MINUTE + since_boot() } else { wall };
            let ticked_at: i64 = tx.query_row("SELECT ticked_at FROM ledger", [], |row| row.get(0))?;
            has_gap = now - ticked_at > LONGEST_GAP;
            if has_gap {
                tx.execute_batch("UPDATE ledger SET is_lost = TRUE; DELETE FROM in_use")?;
            } else if !is_same_boot {
                tx.execute("DELETE FROM in_use", [])?;
                note_use(&tx, wall)?;
            }
        }
        tx.commit()?;
        if is_a_copy {
            tracing::error!("{IS_A_COPY}");
        } else if has_gap {
            tracing::error!("{MAY_BE_A_BACKUP}");
        }
        Ok(())
    }

    /// Containers that share a volume may differ in their machine IDs, but share their kernel's boot.
    fn is_copied_from(&self, last: &Self) -> bool {
        let differ = |one: &str, other: &str| !one.is_empty() && !other.is_empty() && one != other;
        self.file != last.file || differ(&self.machine, &last.machine) && differ(&self.boot, &last.boot)
    }
}

/// Notes that an edge is at work, by the minute in which its clock says that the machine booted. Only a change is written.
pub(super) fn note_use(db: &Connection, wall: i64) -> Result<()> {
    let origin = (wall - since_boot()).div_euclid(MINUTE);
    if db.prepare_cached("SELECT 1 FROM in_use WHERE mark = ?")?.exists([origin])? {
        return Ok(());
    }
    db.execute("INSERT OR IGNORE INTO in_use VALUES (?)", [origin]).map(drop)
}

/// For an edge that ends cleanly. Any other puts its note back within a heartbeat.
pub(super) fn end_use(db: &Connection) -> Result<()> {
    db.execute("DELETE FROM in_use", []).map(drop)
}

/// Milliseconds by a clock that nobody sets. It counts only where boots have IDs.
fn since_boot() -> i64 {
    #[cfg(target_os = "linux")]
    if let Ok(time) = nix::time::ClockId::CLOCK_BOOTTIME.now() {
        return crate::clock::millis(time.into());
    }
    0
}

/// Marks a new ledger as one that takes undated keys only from an edge that names it.
pub(super) fn require_name(db: &Connection) -> Result<()> {
    db.execute_batch("CREATE VIEW needs_a_name AS SELECT TRUE")
}

/// Releases up to 0.4.0 made no such mark.
pub(super) fn needs_name(db: &Connection) -> Result<bool> {
    db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'needs_a_name'")?.exists([])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_clock_makes_no_gap_within_one_boot() {
        const HOUR: i64 = 60 * MINUTE;
        let now = 1_800_000_000_000;
        let home = |boot: &str| Home { file: "born 1".into(), machine: "a".into(), boot: boot.into() };
        // The clocks of the edge that was killed and of the next, when the first last ticked, and the next one's boot.
        for (killed, next, stopped_for, boot, has_gap) in [
            (now - 5 * HOUR, now, 0, "1", false),
            (now, now + 5 * HOUR, 0, "1", false),
            (now, now - 5 * HOUR, 2 * HOUR, "1", true),
            (now, now + 5 * HOUR, 0, "2", true),
            (now, now, 0, "2", false),
        ] {
            let mut db = Connection::open_in_memory().unwrap();
            super::super::apply::create_tables(&db, 7, killed - stopped_for).unwrap();
            home("1").settle(&mut db, killed).unwrap();
            note_use(&db, killed).unwrap();
            home(boot).settle(&mut db, next).unwrap();
            assert_eq!(db.query_row("SELECT is_lost FROM ledger", [], |row| row.get(0)), Ok(has_gap));
        }
    }

    #[test]
    fn a_copy_of_the_blocks_is_told_from_a_reboot_and_from_another_container() {
        let home = |machine: &str, boot: &str| Home {
            file: "born 1".into(),
            machine: machine.into(),
            boot: boot.into(),
        };
        let last = home("a", "1");
        assert!(home("b", "2").is_copied_from(&last));
        for same in [home("a", "2"), home("b", "1"), home("", "2")] {
            assert!(!same.is_copied_from(&last));
        }
    }
}
