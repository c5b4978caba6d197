//! Tells a SQLite ledger from its copies, which must not share its identity.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};
use rustix::fs::{Dev, major, minor};

use super::Forebears;
use crate::hash::hash;
use crate::{claimant, clock};

/// What a copy of the file does not inherit, and a reboot, a new name or another container does not change.
#[cfg_attr(test, derive(Default))]
pub(super) struct Home {
    /// The file's birth time in nanoseconds. On a file system that keeps none, its inode's number with the sign bit set.
    born: Option<i64>,
    /// A hash of the machine's ID.
    machine: Option<[u8; 32]>,
    /// The kernel's boot ID.
    boot: Option<String>,
    /// When the machine started, in milliseconds.
    booted_at: Option<i64>,
    /// Whether the file is off the root file system, where containers with different machine IDs may share it.
    is_on_volume: bool,
    /// The serial numbers of the file's disk, which a copy of its blocks does not have.
    serials: Vec<String>,
}

impl Home {
    pub(super) fn of(path: &Path) -> Self {
        let (file, root) = (fs::metadata(path).ok(), fs::metadata("/").ok());
        let age = file.as_ref().and_then(|file| file.created().ok()?.duration_since(UNIX_EPOCH).ok());
        let born = age.and_then(|age| age.as_nanos().try_into().ok()).filter(|&born| born > 0);
        let is_on_root = file.as_ref().zip(root).is_some_and(|(file, root)| file.dev() == root.dev());
        let machine = fs::read("/etc/machine-id").ok().filter(|id| !id.is_empty());
        Self {
            serials: file
                .as_ref()
                .map_or_else(Vec::new, |file| serials(Path::new("/sys/dev/block"), file.dev())),
            born: born.or(file.map(|file| (file.ino() | 1 << 63).cast_signed())),
            machine: machine.map(|id| hash("machine", [&id[..]])),
            boot: claimant::boot_id(),
            booted_at: booted_at(),
            is_on_volume: !is_on_root,
        }
    }

    /// Gives the ledger a new identity if edges have opened it only in other homes, and returns whether they have. A copy
    /// lacks nothing that was there when it was made, so this notes no loss. A reboot changes the identity too, but
    /// keeps [the former one](Forebears) good.
    pub(super) fn move_in(&self, db: &mut Connection) -> rusqlite::Result<bool> {
        self.wait_for_a_tick(db)?;
        let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let home = params![self.born, self.machine];
        // What is unknown on either side counts as the same. Earlier releases note no home, but the ledger's clock starts
        // at the time of its making, so a file that was born after a reading of it is a copy.
        let sql = "SELECT coalesce(
            (SELECT NOT max(coalesce(born = ?1, TRUE) AND (coalesce(machine = ?2, TRUE) OR EXISTS (SELECT 1 FROM boots WHERE id = ?3)))
                FROM homes),
            ?1 / 1000000 > (SELECT min(at) FROM (SELECT now AS at FROM ledger UNION ALL SELECT heard FROM sessions)),
            FALSE)";
        let boot = self.boot.as_ref().filter(|_| self.is_on_volume);
        let is_new: bool = tx.query_row(sql, params![self.born, self.machine, boot], |row| row.get(0))?;
        let is_copy = self.move_to_disk(&tx)? || is_new;
        // A copy that an earlier release has gone on using has taken its original's place already. One that was made
        // before it became a shard has inherited no place.
        let mark = "INSERT OR IGNORE INTO copied SELECT 1 FROM ledger
            WHERE ?1 AND (EXISTS (SELECT 1 FROM homes) OR ?2 / 1000000 > ticked_at)
                AND NOT EXISTS (SELECT 1 FROM (SELECT born FROM joined EXCEPT SELECT born FROM homes) WHERE born = ?2)";
        tx.execute(mark, params![is_copy, self.born])?;
        tx.execute("INSERT INTO homes SELECT ?, ? EXCEPT SELECT * FROM homes", home)?;
        let is_rebooted = self.move_to_boot(&tx)?;
        if is_copy || is_rebooted {
            let identity = clock::new_identity();
            if !is_copy {
                Forebears::hand_on(&tx, identity)?;
            }
            let lost_at: Option<i64> =
                tx.query_row("SELECT noticed_at FROM losses", [], |row| row.get(0)).optional()?;
            tx.execute("UPDATE ledger SET identity = ?", [identity])?;
            tx.execute("DELETE FROM losses", [])?;
            tx.execute("INSERT INTO losses SELECT ?1 WHERE ?1 IS NOT NULL", [lost_at])?;
        }
        tx.commit()?;
        Ok(is_copy)
    }

    /// Whether the file is a copy by its birth time alone, which is the same from inside a container and outside. An inode's
    /// number is not compared with a time.
    pub(super) fn is_new_file(&self, db: &Connection) -> rusqlite::Result<bool> {
        let sql = "SELECT coalesce((SELECT min(born <> ?1 AND (born < 0) = (?1 < 0)) FROM homes), ?1 / 1000000 > ticked_at, FALSE)
            FROM ledger";
        db.query_row(sql, [self.born], |row| row.get(0))
    }

    /// Notes that this very file becomes a shard, though no edge may have opened it yet.
    pub(super) fn note_joining(&self, db: &Connection) -> rusqlite::Result<()> {
        db.execute("INSERT INTO joined SELECT ? WHERE NOT EXISTS (SELECT 1 FROM shard)", [self.born])
            .map(drop)
    }

    /// The last tick of a ledger that is no shard, if it has not been used since the machine started. The boot ID alone would
    /// not show that: earlier releases note none, and a container may have its own.
    fn tick_before_boot(&self, db: &Connection) -> rusqlite::Result<Option<i64>> {
        let sql = "SELECT ticked_at FROM ledger WHERE ticked_at < ?1 AND NOT EXISTS (SELECT 1 FROM shard)
            AND ?2 IS NOT NULL AND NOT EXISTS (SELECT 1 FROM boots WHERE id = ?2)";
        db.query_row(sql, params![self.booted_at, self.boot], |row| row.get(0)).optional()
    }

    /// A container with an uptime of its own may start between two ticks of a running edge. Only the next tick tells that from
    /// a clone that starts as soon after its image was made.
    fn wait_for_a_tick(&self, db: &Connection) -> rusqlite::Result<()> {
        let Some(ticked_at) = self.tick_before_boot(db)? else { return Ok(()) };
        let left = ticked_at + 4 * clock::millis(clock::HEARTBEAT) - clock::millis(clock::unix_time());
        let deadline = Instant::now() + Duration::from_millis(left.max(0).cast_unsigned());
        while Instant::now() < deadline && self.tick_before_boot(db)?.is_some() {
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    /// Whether the ledger has been used only before this boot.
    fn move_to_boot(&self, db: &Connection) -> rusqlite::Result<bool> {
        let is_rebooted = self.tick_before_boot(db)?.is_some();
        db.execute("INSERT OR IGNORE INTO boots VALUES (?)", [&self.boot])?;
        Ok(is_rebooted)
    }

    /// Whether the ledger has been only on other disks. Another kernel may show more serial numbers, so one that is known will do.
    fn move_to_disk(&self, db: &Connection) -> rusqlite::Result<bool> {
        let has_any: bool = db.query_row("SELECT EXISTS (SELECT 1 FROM disks)", [], |row| row.get(0))?;
        let mut is_new = has_any && !self.serials.is_empty();
        for serial in &self.serials {
            is_new &= db.execute("INSERT OR IGNORE INTO disks VALUES (?)", [serial])? > 0;
        }
        Ok(is_new)
    }
}

fn booted_at() -> Option<i64> {
    let uptime = fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
    clock::unix_time().checked_sub(Duration::try_from_secs_f64(uptime).ok()?).map(clock::millis)
}

/// What Linux shows in `devices` of a disk, or of a partition's disk. It shows nothing for LVM, RAID, btrfs or an overlay.
fn serials(devices: &Path, device: u64) -> Vec<String> {
    let mut disk = devices.join(format!("{}:{}", major(device as Dev), minor(device as Dev)));
    if disk.join("partition").exists() {
        disk.push("..");
    }
    let read =
        |name| Some(fs::read_to_string(disk.join(name)).ok()?.trim().to_owned()).filter(|it| !it.is_empty());
    let serials =
        BTreeSet::from_iter(["wwid", "serial", "device/wwid", "device/serial"].into_iter().filter_map(read));
    serials.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ledger() -> Connection {
        let db = Connection::open_in_memory().unwrap();
        let tables = [
            include_str!("sqlite.sql"),
            "INSERT INTO ledger VALUES (1, 9, 0, 0);",
            include_str!("sqlite-additions.sql"),
        ];
        db.execute_batch(&(tables.concat() + "INSERT INTO losses VALUES (5)")).unwrap();
        db
    }

    #[test]
    fn a_cloned_machine_is_a_new_home_and_a_container_on_the_same_file_is_not() {
        let mut db = ledger();
        let homes = [(1, Some(1)), (1, Some(1)), (1, Some(2)), (1, Some(2)), (1, None), (2, None), (2, None)];
        let is_copy = homes.map(|(born, machine)| {
            Home { born: Some(born), machine: machine.map(|id| [id; 32]), ..Home::default() }
                .move_in(&mut db)
                .unwrap()
        });
        assert_eq!(is_copy, [false, false, true, false, false, true, false]);
        assert_eq!(db.query_row("SELECT noticed_at FROM losses", [], |row| row.get(0)), Ok(5));

        // A volume: two containers, a reboot, and then a copy of its blocks on another machine.
        let is_copy = [(3, "a"), (4, "a"), (4, "b"), (5, "c")].map(|(machine, boot)| {
            Home {
                born: Some(3),
                machine: Some([machine; 32]),
                boot: Some(boot.into()),
                is_on_volume: true,
                ..Home::default()
            }
            .move_in(&mut db)
            .unwrap()
        });
        assert_eq!(is_copy, [true, false, false, true]);
    }

    #[test]
    fn a_boot_just_after_a_tick_is_a_reboot_only_if_no_other_tick_follows() {
        for is_in_use in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("ledger");
            ledger().execute("VACUUM INTO ?", [path.to_str()]).unwrap();
            let [mut db, edge] = [(); 2].map(|()| Connection::open(&path).unwrap());
            let tick = move |at: i64| edge.execute("UPDATE ledger SET ticked_at = ?", [at]).unwrap();
            // A date ahead leaves the other thread any time that it needs.
            let booted_at = clock::millis(clock::unix_time()) + if is_in_use { 600_000 } else { 0 };
            tick(booted_at - 1);
            let edge = std::thread::spawn(move || {
                std::thread::sleep(Duration::from_millis(300));
                is_in_use.then(|| tick(booted_at + 1))
            });
            let home = Home { boot: Some("new".into()), booted_at: Some(booted_at), ..Home::default() };
            assert_eq!(home.move_in(&mut db), Ok(false));
            edge.join().unwrap();
            assert_eq!(db.query_row("SELECT identity = 1 FROM ledger", [], |row| row.get(0)), Ok(is_in_use));
        }
    }

    #[test]
    fn a_copy_of_the_blocks_on_another_disk_is_a_new_home_whatever_the_machine_is_called() {
        let (mut db, sys) = (ledger(), tempfile::tempdir().unwrap());
        let disk = sys.path().join("vda");
        fs::create_dir_all(disk.join("vda1")).unwrap();
        fs::write(disk.join("vda1/partition"), "1\n").unwrap();
        std::os::unix::fs::symlink(disk.join("vda1"), sys.path().join("0:1")).unwrap();
        // A reboot, a kernel that shows more, one that shows nothing, and then a clone.
        let is_copy =
            [("a", ""), ("a", ""), ("a", "x"), ("", ""), ("b", "y"), ("b", "y")].map(|(serial, wwid)| {
                fs::write(disk.join("serial"), format!("{serial}\n")).unwrap();
                fs::write(disk.join("wwid"), wwid).unwrap();
                Home { born: Some(1), serials: serials(sys.path(), 1), ..Home::default() }
                    .move_in(&mut db)
                    .unwrap()
            });
        assert_eq!(is_copy, [false, false, false, false, true, false]);
    }
}
