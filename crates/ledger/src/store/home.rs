//! Tells a SQLite ledger from its copies, which must not share its identity.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};

use crate::clock;
use crate::hash::hash;

/// What a copy of the file does not inherit, and a reboot, a new name or another container does not change.
pub(super) struct Home {
    /// The file's birth time in nanoseconds, if its file system keeps one.
    born: Option<i64>,
    /// A hash of the machine's ID, if the file is on the root file system and so is cloned with the machine.
    machine: Option<[u8; 32]>,
}

impl Home {
    pub(super) fn of(path: &Path) -> Self {
        let (file, root) = (fs::metadata(path).ok(), fs::metadata("/").ok());
        let age = file.as_ref().and_then(|file| file.created().ok()?.duration_since(UNIX_EPOCH).ok());
        let is_on_root = file.zip(root).is_some_and(|(file, root)| file.dev() == root.dev());
        let machine = fs::read("/etc/machine-id").ok().filter(|id| is_on_root && !id.is_empty());
        Self {
            born: age.and_then(|age| age.as_nanos().try_into().ok()),
            machine: machine.map(|id| hash("machine", [&id[..]])),
        }
    }

    /// Gives the ledger a new identity if edges have opened it only in other homes, and returns whether it did. A copy
    /// lacks nothing that was there when it was made, so this notes no loss.
    pub(super) fn move_in(&self, db: &mut Connection) -> rusqlite::Result<bool> {
        let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let home = params![self.born, self.machine];
        // What is unknown on either side counts as the same.
        let sql = "SELECT count(*) > 0 AND NOT max(coalesce(born = ?, TRUE) AND coalesce(machine = ?, TRUE)) FROM homes";
        let is_copy = tx.query_row(sql, home, |row| row.get(0))?;
        tx.execute("INSERT INTO homes SELECT ?, ? EXCEPT SELECT * FROM homes", home)?;
        if is_copy {
            let lost_at: Option<i64> =
                tx.query_row("SELECT noticed_at FROM losses", [], |row| row.get(0)).optional()?;
            tx.execute("UPDATE ledger SET identity = ?", [clock::new_identity()])?;
            tx.execute("DELETE FROM losses", [])?;
            tx.execute("INSERT INTO losses SELECT ?1 WHERE ?1 IS NOT NULL", [lost_at])?;
        }
        tx.commit()?;
        Ok(is_copy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cloned_machine_is_a_new_home_and_a_container_on_the_same_file_is_not() {
        let mut db = Connection::open_in_memory().unwrap();
        let tables = [
            include_str!("sqlite.sql"),
            "INSERT INTO ledger VALUES (1, 9, 0, 0);",
            include_str!("sqlite-additions.sql"),
        ];
        db.execute_batch(&(tables.concat() + "INSERT INTO losses VALUES (5)")).unwrap();
        let homes = [(1, Some(1)), (1, Some(1)), (1, Some(2)), (1, Some(2)), (1, None), (2, None), (2, None)];
        let is_copy = homes.map(|(born, machine)| {
            Home { born: Some(born), machine: machine.map(|id| [id; 32]) }.move_in(&mut db).unwrap()
        });
        assert_eq!(is_copy, [false, false, true, false, false, true, false]);
        assert_eq!(db.query_row("SELECT noticed_at FROM losses", [], |row| row.get(0)), Ok(5));
    }
}
