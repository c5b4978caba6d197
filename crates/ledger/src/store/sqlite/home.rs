//! What a SQLite ledger knows about its own file. The tables are no part of the format, and 0.4.0 ignores them.
//!
//! A sign of a copy can be wrong, so all that it does is to end the stamps from before it. The identity stays, keys that
//! the ledger holds are answered, and new payments run.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rusqlite::{Connection, OptionalExtension, Result, TransactionBehavior};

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

    /// Notes that the ledger is here. If it was elsewhere, its original may yet run the keys of its stamps.
    pub(super) fn settle(&self, db: &mut Connection) -> Result<()> {
        let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        tx.execute_batch("CREATE TABLE IF NOT EXISTS last_home (file TEXT, machine TEXT, boot TEXT)")?;
        tx.execute_batch("CREATE TABLE IF NOT EXISTS copies (mark INTEGER)")?;
        let read =
            |row: &rusqlite::Row| Ok(Self { file: row.get(0)?, machine: row.get(1)?, boot: row.get(2)? });
        let last = tx.query_row("SELECT * FROM last_home", [], read).optional()?;
        if last.as_ref() == Some(self) {
            return tx.commit();
        }
        if last.is_some_and(|last| self.is_copied_from(&last)) {
            tracing::warn!(
                "the ledger's file is a copy, so it refuses earlier handles that it has no record of"
            );
            tx.execute("UPDATE runs SET identity = 0", [])?;
            tx.execute("INSERT INTO copies VALUES (?)", [crate::random::identity()])?;
        }
        tx.execute("DELETE FROM last_home", [])?;
        tx.execute("INSERT INTO last_home VALUES (?, ?, ?)", [&self.file, &self.machine, &self.boot])?;
        tx.commit()
    }

    /// Containers that share a volume may differ in their machine IDs, but share their kernel's boot.
    fn is_copied_from(&self, last: &Self) -> bool {
        let differ = |one: &str, other: &str| !one.is_empty() && !other.is_empty() && one != other;
        self.file != last.file || differ(&self.machine, &last.machine) && differ(&self.boot, &last.boot)
    }
}

/// What tells a copy from its original, and from other copies.
pub(super) fn copy_mark(db: &Connection) -> Result<Option<i64>> {
    db.query_row("SELECT mark FROM copies ORDER BY rowid DESC LIMIT 1", [], |row| row.get(0)).optional()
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
