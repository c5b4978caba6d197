//! The store for one machine: a file that any number of its processes share.
//!
//! Calls block. A ledger makes them from a thread of its own.

pub(crate) mod apply;
mod file;
mod home;

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior, params};

use self::file::{check_has_one_name, check_is_within_reach, takes_no_new_file};
use self::home::Home;
use super::{Answer, FORMAT, Header, IfMissing, KNOWS_FORMAT_3, Op, RUN_MARK, Upgrade};
use crate::charter::{Charter, Membership};
use crate::{Error, clock, random, record};

/// "LARK", in the file's header.
const APPLICATION_ID: i32 = 0x4c41_524b;
const LOCK_RETRY: Duration = Duration::from_micros(500);
const LOCK_RETRIES: i32 = 4000;
/// A checkpoint keeps writers out while it waits for readers, and a backup reads for minutes.
const CHECKPOINT_RETRIES: i32 = 100;

pub(crate) struct Sqlite {
    path: PathBuf,
    if_missing: IfMissing,
    open: Option<Box<Open>>,
}

struct Open {
    connection: Connection,
    /// The database, its write-ahead log, and the log's index, which holds the locks.
    files: [Known; 3],
    /// Whether the disk has failed a call since the log was last emptied.
    log_is_suspect: bool,
    needs_name: bool,
}

/// A file as it was when SQLite opened it.
struct Known {
    path: PathBuf,
    inode: u64,
}

impl Sqlite {
    pub(crate) fn new(path: &Path, if_missing: IfMissing) -> Result<Self, Error> {
        // SQLite reads some relative names, such as ":memory:", as requests for a database that is not kept.
        let path = std::path::absolute(path).map_err(|error| file_error(path, &error))?;
        Ok(Self { path, if_missing, open: None })
    }

    pub(super) fn is_missing(&self) -> bool {
        !fs::metadata(&self.path).is_ok_and(|file| file.len() > 0)
    }

    pub(super) fn needs_name(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.needs_name)
    }

    /// The next call opens whichever file is there by then.
    pub(super) fn close(&mut self) {
        self.open = None;
    }

    /// Writes nothing, and holds up no edge.
    pub(super) fn check_file(&self) -> Result<(), Error> {
        check_is_within_reach(&self.path).map_err(|error| file_error(&self.path, &error))?;
        if self.is_missing() {
            return Ok(());
        }
        // The two marks are written before the file gets a log.
        let name = percent_encode(self.path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let file = Connection::open_with_flags(format!("file:{name}?immutable=1"), flags);
        // In a checkpoint the file is shorter than its header says, and the log has the rest. With `writable_schema`,
        // SQLite takes such a file. Reading the header without SQLite would drop this process's locks on it.
        let has_log = fs::canonicalize(&self.path).is_ok_and(|mut log| {
            log.as_mut_os_string().push("-wal");
            log.exists()
        });
        let marks = file.and_then(|file| {
            file.pragma_update(None, "writable_schema", has_log)?;
            marks(&file)
        });
        let marks = marks.map_err(|error| sqlite_error(&self.path, &error))?;
        match check_application(&self.path, marks).and_then(super::check_format) {
            // An edge starts, and waits for that.
            Err(Error::NeedsMigration) => Ok(()),
            result => result,
        }
    }

    pub(super) fn commit(&mut self, header: &Header, ops: &[Op]) -> Result<Answer, Error> {
        let answer = self.with_connection(|db| apply::commit(db, header, ops, wall))?;
        answer.ok_or_else(|| Error::Unavailable("another process reports under this one's name".into()))
    }

    pub(super) fn check_intact(&mut self) -> Result<(), Error> {
        let check = |db: &mut Connection| db.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0));
        let verdict: String = self.with_connection(check)?;
        if verdict == "ok" {
            return Ok(());
        }
        let path = self.path.display();
        Err(Error::Unusable(format!(
            "{path} is damaged, as when a backup is copied over a file that has a log; stop the edges, move the file \
             and its -wal and -shm aside, and restore it again"
        )))
    }

    pub(super) fn note_use(&mut self) {
        // The next heartbeat tries again.
        let _ = self.with_connection(|db| home::note_use(db, wall()));
    }

    pub(super) fn end_use(&mut self) {
        // A log that stays is whole, and the next process reads it.
        let _ = self.with_connection(|db| home::end_use(db).and_then(|()| empty_log(db)));
    }

    pub(crate) fn with_connection<T>(
        &mut self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T>,
    ) -> Result<T, Error> {
        let open = match &mut self.open {
            Some(open) => open,
            closed => closed.insert(Box::new(Open::new(&self.path, self.if_missing)?)),
        };
        open.check_files()?;
        let failed = |error| sqlite_error(&self.path, &error);
        if open.log_is_suspect && !empty_log(&mut open.connection).map_err(failed)? {
            let path = self.path.display();
            return Err(Error::Unavailable(format!(
                "{path}: after a disk error, a reader keeps the log in use"
            )));
        }
        let result = work(&mut open.connection);
        open.log_is_suspect =
            result.as_ref().is_err_and(|error| error.sqlite_error_code() == Some(ErrorCode::SystemIoFailure));
        let result = result.map_err(failed)?;
        open.check_files()?;
        Ok(result)
    }
}

impl Open {
    fn new(path: &Path, if_missing: IfMissing) -> Result<Self, Error> {
        if if_missing == IfMissing::Create {
            create_file(path).map_err(|error| file_error(path, &error))?;
        }
        check_has_one_name(path).map_err(|error| file_error(path, &error))?;
        let database = Known::new(path.into())?;
        let failed = |error| sqlite_error(path, &error);
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let mut connection = Connection::open_with_flags(path, flags).map_err(failed)?;
        connection.busy_handler(Some(wait_for_lock::<LOCK_RETRIES>)).map_err(failed)?;
        let format = check_application(path, create_ledger(&mut connection, if_missing).map_err(failed)?)?;
        if if_missing != IfMissing::Ignore {
            super::check_format(format)?;
        }
        connection.set_prepared_statement_cache_capacity(64);
        // A commit then costs one sync. `fullfsync` is what makes that sync real on macOS.
        // Heartbeats are synced too: recovery stops at the first frame that a failed sync left unwritten.
        let settings = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
            PRAGMA journal_size_limit = 67108864";
        connection.execute_batch(settings).map_err(failed)?;
        // The first process to open the file takes the log as the page cache shows it, a commit whose sync failed
        // included. A reader that prevents this shows that another process was first.
        empty_log(&mut connection).map_err(failed)?;
        // The side files are made by the first read, beside the file that any links lead to.
        connection.query_row("SELECT count(*) FROM sqlite_schema", [], |_| Ok(())).map_err(failed)?;
        if if_missing != IfMissing::Ignore {
            let file = fs::metadata(path).map_err(|error| file_error(path, &error))?;
            Home::of(&file).settle(&mut connection, wall()).map_err(failed)?;
        }
        let needs_name = home::needs_name(&connection).map_err(failed)?;
        let real = fs::canonicalize(path).map_err(|error| file_error(path, &error))?;
        let side = |suffix: &str| {
            let mut name = real.clone().into_os_string();
            name.push(suffix);
            Known::new(name.into())
        };
        Ok(Self {
            connection,
            files: [database, side("-wal")?, side("-shm")?],
            log_is_suspect: false,
            needs_name,
        })
    }

    /// SQLite goes on using a deleted file, where no other edge would see a claim or a lock.
    fn check_files(&mut self) -> Result<(), Error> {
        let Some(gone) = self.files.iter().find(|file| !file.is_in_place()) else { return Ok(()) };
        let [database, log, index] = &self.files;
        if database.is_in_place() && index.is_in_place() && !log.path.exists() {
            // The latest commits are now only in this process's descriptor. If this fails, the next call tries again.
            let _ = empty_log(&mut self.connection);
        }
        let path = gone.path.display();
        Err(Error::Unusable(format!("{path} was removed or replaced while in use; restart the edge")))
    }
}

impl Known {
    fn new(path: PathBuf) -> Result<Self, Error> {
        let inode = fs::metadata(&path).map_err(|error| file_error(&path, &error))?.ino();
        Ok(Self { path, inode })
    }

    fn is_in_place(&self) -> bool {
        fs::metadata(&self.path).is_ok_and(|file| file.ino() == self.inode)
    }
}

/// Writes the log's content into the database, and starts a new log. Returns false if a reader is in the way.
///
/// After a failed sync, Linux goes on showing the pages and never writes them. Only writing them again helps.
fn empty_log(db: &mut Connection) -> rusqlite::Result<bool> {
    db.busy_handler(Some(wait_for_lock::<CHECKPOINT_RETRIES>))?;
    let is_busy: rusqlite::Result<bool> =
        db.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0));
    db.busy_handler(Some(wait_for_lock::<LOCK_RETRIES>))?;
    Ok(!is_busy?)
}

/// Makes an empty file that only its owner can read. SQLite gives its side files the same mode.
fn create_file(path: &Path) -> io::Result<()> {
    // Closing any descriptor of a file drops all of this process's locks on it, SQLite's too.
    static CREATING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _alone = CREATING.lock();
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    match fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

/// Returns the file's [`marks`]. Only an empty database is written to.
fn create_ledger(db: &mut Connection, if_missing: IfMissing) -> rusqlite::Result<(i32, i32)> {
    let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let tables: i64 = tx.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    if tables == 0 && if_missing == IfMissing::Create {
        let identity = random::identity();
        apply::create_tables(&tx, identity, wall())?;
        open_ledger(&tx, Charter::new(&[identity]))?;
        home::require_name(&tx)?;
    }
    let found = marks(&tx)?;
    tx.commit()?;
    Ok(found)
}

/// Makes a ledger of a file that has its tables.
pub(crate) fn open_ledger(db: &Connection, charter: Charter) -> rusqlite::Result<()> {
    let membership = Membership { index: 0, charter: Charter { version: wall(), ..charter } };
    let values = params![membership.charter.version, &record::write(&membership)[..]];
    db.execute("UPDATE charter SET version = ?, record = ?", values)?;
    db.pragma_update(None, "application_id", APPLICATION_ID)?;
    shut_out_format_2(db)
}

/// One try at [`Session::upgrade`](super::Session::upgrade).
pub(crate) fn upgrade(db: &mut Connection) -> rusqlite::Result<Upgrade> {
    let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let (_, format) = marks(&tx)?;
    let was_needed = format < FORMAT;
    if was_needed {
        shut_out_format_2(&tx)?;
    }
    let last_unnoted = tx.query_row(&super::last_unnoted("runs"), [], |row| row.get(0))?;
    tx.commit()?;
    Ok(Upgrade { was_needed, last_unnoted })
}

/// The number stops the programs that open the file. The trigger stops those that have it open, since every batch writes its run.
fn shut_out_format_2(db: &Connection) -> rusqlite::Result<()> {
    db.execute_batch(&format!(
        "CREATE TRIGGER format_3 BEFORE INSERT ON runs WHEN NEW.id & {RUN_MARK} <> {KNOWS_FORMAT_3} BEGIN
            SELECT RAISE(ABORT, 'it is in format 3; upgrade larkwire');
        END"
    ))?;
    db.pragma_update(None, "user_version", FORMAT)
}

pub(crate) fn wall() -> i64 {
    clock::millis(clock::unix_time())
}

/// The file's application ID and format.
fn marks(db: &Connection) -> rusqlite::Result<(i32, i32)> {
    let read = |name| db.pragma_query_value(None, name, |row| row.get(0));
    Ok((read("application_id")?, read("user_version")?))
}

/// Returns the format.
fn check_application(path: &Path, (application, format): (i32, i32)) -> Result<i32, Error> {
    if application != APPLICATION_ID {
        return Err(Error::Unusable(format!("{} is not a Larkwire ledger", path.display())));
    }
    Ok(format)
}

/// SQLite's own handler backs off to 100 ms, which lets one busy edge starve the others.
fn wait_for_lock<const RETRIES: i32>(tries: i32) -> bool {
    #[cfg(test)]
    tests::WAITS.set(tests::WAITS.get() + 1);
    std::thread::sleep(LOCK_RETRY);
    tries < RETRIES
}

fn sqlite_error(path: &Path, error: &rusqlite::Error) -> Error {
    use ErrorCode::{CannotOpen, DatabaseCorrupt, NotADatabase, PermissionDenied, ReadOnly};
    let message = format!("{}: {error}", path.display());
    match error.sqlite_error_code() {
        Some(CannotOpen | ReadOnly) if takes_no_new_file(path) => Error::Unavailable(message),
        Some(CannotOpen | DatabaseCorrupt | NotADatabase | PermissionDenied | ReadOnly) => {
            Error::Unusable(message)
        }
        _ => Error::Unavailable(message),
    }
}

fn file_error(path: &Path, error: &io::Error) -> Error {
    let message = format!("{}: {error}", path.display());
    if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
        Error::Unavailable(message)
    } else {
        Error::Unusable(message)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        /// How often this thread has waited for a lock.
        pub(super) static WAITS: Cell<i32> = const { Cell::new(0) };
    }

    #[test]
    fn opening_the_file_does_not_wait_for_a_backup() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ledger.db");
        let edge = Open::new(&path, IfMissing::Create).unwrap();
        let backup = Connection::open(&path).unwrap();
        backup.execute_batch("BEGIN; CREATE TEMP TABLE copy AS SELECT * FROM ledger").unwrap();
        edge.connection.execute("UPDATE ledger SET now = now + 1", []).unwrap();
        Open::new(&path, IfMissing::Fail).unwrap();
        assert!((1..LOCK_RETRIES / 10).contains(&WAITS.get()), "{}", WAITS.get());
    }
}
