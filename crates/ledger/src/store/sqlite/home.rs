//! Finds the [signs] of a copy or an old backup in a SQLite ledger. The tables are no part of the format.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rusqlite::{Connection, OptionalExtension, Result, TransactionBehavior};

use crate::signs::{self, IS_A_COPY, LONGEST_GAP, MAY_BE_A_BACKUP};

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
        let has_gap = tx.execute(
            "DELETE FROM in_use WHERE ? - (SELECT ticked_at FROM ledger) > ?",
            [wall, LONGEST_GAP],
        )? > 0;
        if has_gap {
            tx.execute("UPDATE ledger SET is_lost = TRUE", [])?;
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

/// Notes whether an edge is at work. One that ends cleanly takes the note away, and any other puts it back within a
/// heartbeat. Only a change is written.
pub(super) fn note_use(db: &Connection, is_in_use: bool) -> Result<()> {
    if db.prepare_cached("SELECT 1 FROM in_use")?.exists([])? == is_in_use {
        return Ok(());
    }
    db.execute(if is_in_use { "INSERT OR IGNORE INTO in_use VALUES (1)" } else { "DELETE FROM in_use" }, [])
        .map(drop)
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
