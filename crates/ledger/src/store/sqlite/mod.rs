//! The store for one machine: a file that any number of its processes share.
//!
//! Calls block. A ledger makes them from a thread of its own.

use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Params, TransactionBehavior, params};

use super::file::{check_has_one_name, check_is_within_reach};
use super::home::Home;
use super::{
    ClaimRow, EXPIRY_STEP, FORMAT, Fence, Forebears, Header, IfMissing, KeyOp, MAX_LISTED, Op, Outcome, Row,
    SESSION_LIFE, SESSION_MARK, Table,
};
use crate::Error;
use crate::clock::{self, Clock, SILENCE, View};
use crate::key::KeyId;
use crate::token::Token;

/// "LARK", in the file's header.
const APPLICATION_ID: i32 = 0x4c41_524b;
/// A function that a fence calls. A program that lacks it fails with its name.
const FENCE_FUNCTION: &str = "upgrade_larkwire_to_use_this_sharded_ledger";
const LOCK_RETRY: Duration = Duration::from_micros(500);
const LOCK_RETRIES: i32 = 4000;

pub(super) struct Sqlite {
    path: PathBuf,
    if_missing: IfMissing,
    /// An edge's.
    retention: Option<Duration>,
    is_retention_due: bool,
    open: Option<Box<Open>>,
    pub(super) forebears: Forebears,
}

struct Open {
    connection: Connection,
    /// The database, its write-ahead log, and the log's index, which holds the locks.
    files: [Known; 3],
    /// Whether the disk has failed a call since the log was last emptied.
    log_is_suspect: bool,
}

/// A file as it was when SQLite opened it.
struct Known {
    path: PathBuf,
    inode: u64,
}

impl Sqlite {
    pub(super) fn new(
        path: &Path,
        if_missing: IfMissing,
        retention: Option<Duration>,
    ) -> Result<Self, Error> {
        // SQLite reads some relative names, such as ":memory:", as requests for a database that is not kept.
        let path = std::path::absolute(path).map_err(|error| file_error(path, &error))?;
        Ok(Self {
            path,
            if_missing,
            retention,
            is_retention_due: false,
            open: None,
            forebears: Forebears::default(),
        })
    }

    /// Writes nothing, and holds up no edge. Returns its membership, if it has one.
    pub(super) fn check_file(&self) -> Result<Option<Vec<u8>>, Error> {
        check_is_within_reach(&self.path).map_err(|error| file_error(&self.path, &error))?;
        if !fs::metadata(&self.path).is_ok_and(|file| file.len() > 0) {
            return Ok(None);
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
        check_marks(&self.path, marks.map_err(|error| sqlite_error(&self.path, &error))?)?;
        // The map may be in the log. A file that has none must not get one, which would be this user's.
        let file =
            Connection::open_with_flags(format!("file:{name}?immutable={}", u8::from(!has_log)), flags);
        Ok(file.and_then(|file| file.query_row("SELECT membership FROM shard", [], |row| row.get(0))).ok())
    }

    pub(super) fn commit(&mut self, header: &Header, ops: &[Op]) -> Result<(View, Vec<Outcome>), Error> {
        if let Some(retention) = self.retention.filter(|_| self.is_retention_due) {
            self.bound_retention(clock::millis(retention), i64::MAX)?;
            self.is_retention_due = false;
        }
        let mut forebears = self.forebears.clone();
        let answer = self.with_connection(|db| {
            let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
            report_in(&tx, header)?;
            let outcomes = ops.iter().map(|op| apply(&tx, header, op)).collect::<Result<_, _>>()?;
            let view = view(&tx)?;
            forebears.follow(&tx, view.identity)?;
            tx.commit()?;
            Ok((view, outcomes))
        })?;
        self.forebears = forebears;
        Ok(answer)
    }

    pub(super) fn scan(
        &mut self,
        table: Table,
        range: RangeInclusive<KeyId>,
        limit: i64,
    ) -> Result<Vec<KeyId>, Error> {
        let select = |table| format!("SELECT id FROM {table} WHERE id BETWEEN ?1 AND ?2");
        let sql = match table {
            Table::Claims => format!("{} ORDER BY id LIMIT ?3", select(table.name())),
            Table::Settled => {
                format!("{} UNION {} ORDER BY id LIMIT ?3", select(table.name()), select("proofs"))
            }
        };
        let bounds = params![range.start().0, range.end().0, limit];
        self.with_connection(|db| db.prepare(&sql)?.query_map(bounds, |row| row.get(0).map(KeyId))?.collect())
    }

    pub(super) fn holds_any(&mut self, ranges: &[RangeInclusive<KeyId>]) -> Result<Vec<bool>, Error> {
        let holds = |table| format!("EXISTS (SELECT 1 FROM {table} WHERE id BETWEEN ?1 AND ?2)");
        let sql = format!("SELECT {}", ["claims", "settled", "proofs"].map(holds).join(" OR "));
        self.with_connection(|db| {
            let mut query = db.prepare_cached(&sql)?;
            ranges.iter().map(|it| query.query_row([it.start().0, it.end().0], |row| row.get(0))).collect()
        })
    }

    pub(super) fn gaps(&mut self) -> Result<(bool, bool), Error> {
        let sql = "SELECT EXISTS (SELECT 1 FROM dropped UNION ALL SELECT 1 FROM losses),
                   EXISTS (SELECT 1 FROM sessions WHERE id & 65535 <> ?)";
        self.with_connection(|db| db.query_row(sql, [SESSION_MARK], |row| row.try_into()))
    }

    pub(super) fn accept_loss(&mut self) -> Result<(), Error> {
        self.with_connection(|db| {
            db.execute_batch("INSERT OR IGNORE INTO dropped SELECT 1 FROM losses; DELETE FROM losses")
        })
    }

    pub(super) fn date_loss(&mut self, at: i64) -> Result<(), Error> {
        let keep_the_later = "DROP TRIGGER note_loss;
            CREATE TRIGGER note_loss AFTER UPDATE OF identity ON ledger BEGIN
                DELETE FROM losses WHERE noticed_at < NEW.now;
                INSERT INTO losses SELECT NEW.now WHERE NOT EXISTS (SELECT 1 FROM losses);
            END";
        self.with_connection(|db| {
            let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
            tx.execute_batch(keep_the_later)?;
            tx.execute("UPDATE losses SET noticed_at = ?", [at])?;
            tx.commit()
        })
    }

    pub(super) fn bound_retention(&mut self, least: i64, most: i64) -> Result<i64, Error> {
        self.with_connection(|db| bound_retention(db, least, most))
    }

    pub(super) fn record_retention_again(&mut self) {
        self.is_retention_due = true;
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

    pub(super) fn empty_log(&mut self) {
        // A log that stays is whole, and the next process reads it.
        let _ = self.with_connection(|db| empty_log(db));
    }

    pub(super) fn read_map(&mut self) -> Result<(i64, Option<Vec<u8>>), Error> {
        let sql = "SELECT identity, (SELECT membership FROM shard) FROM ledger";
        self.with_connection(|db| db.query_row(sql, [], |row| row.try_into()))
    }

    pub(super) fn is_copy(&mut self) -> Result<bool, Error> {
        self.with_connection(|db| db.query_row("SELECT EXISTS (SELECT 1 FROM copied)", [], |row| row.get(0)))
    }

    pub(super) fn is_new_file(&mut self) -> Result<bool, Error> {
        let home = Home::of(&self.path);
        self.with_connection(|db| home.is_new_file(db))
    }

    pub(super) fn move_in(&mut self) -> Result<(), Error> {
        let home = Home::of(&self.path);
        self.with_connection(|db| home.move_in(db).map(drop))
    }

    pub(super) fn write_map(&mut self, previous: i64, version: i64, record: &[u8]) -> Result<bool, Error> {
        let sql = "REPLACE INTO shard (rowid, version, membership) SELECT 1, ?, ?
                   WHERE ? = coalesce((SELECT version FROM shard), 0)";
        let home = Home::of(&self.path);
        self.with_connection(|db| {
            home.note_joining(db)?;
            Ok(changes(db, sql, params![version, record, previous])? > 0)
        })
    }

    pub(super) fn fence(&mut self, fence: Fence) -> Result<(), Error> {
        let events: &[_] = match fence {
            Fence::Claims => &[("claim", "INSERT ON claims"), ("reclaim", "UPDATE OF token ON claims")],
            Fence::Everything => &[("batch", "INSERT ON sessions")],
        };
        let trigger = |(name, event): &(&str, &str)| {
            format!(
                "CREATE TRIGGER IF NOT EXISTS fence_{name} BEFORE {event} BEGIN SELECT {FENCE_FUNCTION}(); END;"
            )
        };
        self.with_connection(|db| db.execute_batch(&events.iter().map(trigger).collect::<String>()))
    }

    fn with_connection<T>(
        &mut self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T>,
    ) -> Result<T, Error> {
        let open = match &mut self.open {
            Some(open) => open,
            closed => closed.insert(Box::new(Open::new(&self.path, self.if_missing, self.retention)?)),
        };
        open.check_files()?;
        let failed = |error| sqlite_error(&self.path, &error);
        if open.log_is_suspect && !empty_log(&open.connection).map_err(failed)? {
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
    fn new(path: &Path, if_missing: IfMissing, retention: Option<Duration>) -> Result<Self, Error> {
        if if_missing == IfMissing::Create {
            create_file(path).map_err(|error| file_error(path, &error))?;
        }
        check_has_one_name(path).map_err(|error| file_error(path, &error))?;
        let database = Known::new(path.into())?;
        let failed = |error| sqlite_error(path, &error);
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let mut connection = Connection::open_with_flags(path, flags).map_err(failed)?;
        connection.busy_handler(Some(wait_for_lock)).map_err(failed)?;
        check_marks(path, create_tables(&mut connection, if_missing).map_err(failed)?)?;
        // A commit then costs one sync. `fullfsync` is what makes that sync real on macOS.
        // Heartbeats are synced too: recovery stops at the first frame that a failed sync left unwritten.
        let settings = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
            PRAGMA journal_size_limit = 67108864";
        connection.execute_batch(settings).map_err(failed)?;
        // The first process to open the file takes the log as the page cache shows it, a commit whose sync failed
        // included. A reader that prevents this shows that another process was first.
        empty_log(&connection).map_err(failed)?;
        connection.execute_batch(include_str!("sqlite-additions.sql")).map_err(failed)?;
        if let Some(retention) = retention {
            let on_record =
                bound_retention(&connection, clock::millis(retention), i64::MAX).map_err(failed)?;
            super::warn_if_outlasted(retention, on_record);
            if Home::of(path).move_in(&mut connection).map_err(failed)? {
                tracing::warn!(
                    "{} is a copy, or has moved, so it has a new identity; if it is a backup, run \
                     `larkwire ledger identity --change`",
                    path.display()
                );
            }
        }
        connection
            .create_scalar_function(FENCE_FUNCTION, 0, FunctionFlags::SQLITE_INNOCUOUS, |_| Ok(true))
            .map_err(failed)?;
        // The side files are made by the first read, beside the file that any links lead to.
        connection.query_row("SELECT count(*) FROM sqlite_schema", [], |_| Ok(())).map_err(failed)?;
        let real = fs::canonicalize(path).map_err(|error| file_error(path, &error))?;
        let side = |suffix: &str| {
            let mut name = real.clone().into_os_string();
            name.push(suffix);
            Known::new(name.into())
        };
        Ok(Self { connection, files: [database, side("-wal")?, side("-shm")?], log_is_suspect: false })
    }

    /// SQLite goes on using a deleted file, where no other edge would see a claim or a lock.
    fn check_files(&self) -> Result<(), Error> {
        let Some(gone) = self.files.iter().find(|file| !file.is_in_place()) else { return Ok(()) };
        let [database, log, index] = &self.files;
        if database.is_in_place() && index.is_in_place() && !log.path.exists() {
            // The latest commits are now only in this process's descriptor. If this fails, the next call tries again.
            let _ = empty_log(&self.connection);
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
fn empty_log(db: &Connection) -> rusqlite::Result<bool> {
    db.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0).map(|busy: bool| !busy))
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
fn create_tables(db: &mut Connection, if_missing: IfMissing) -> rusqlite::Result<(i32, i32)> {
    let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let tables: i64 = tx.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    if tables == 0 && if_missing == IfMissing::Create {
        tx.execute_batch(include_str!("sqlite.sql"))?;
        let now = clock::millis(clock::unix_time());
        tx.execute("INSERT INTO ledger VALUES (?1, ?2, ?2, 0)", [clock::new_identity(), now])?;
        tx.pragma_update(None, "application_id", APPLICATION_ID)?;
        tx.pragma_update(None, "user_version", FORMAT)?;
    }
    let found = marks(&tx)?;
    tx.commit()?;
    Ok(found)
}

/// The file's application ID and format.
fn marks(db: &Connection) -> rusqlite::Result<(i32, i32)> {
    let read = |name| db.pragma_query_value(None, name, |row| row.get(0));
    Ok((read("application_id")?, read("user_version")?))
}

fn check_marks(path: &Path, (application, format): (i32, i32)) -> Result<(), Error> {
    if application != APPLICATION_ID {
        return Err(Error::Unusable(format!("{} is not a Larkwire ledger", path.display())));
    }
    super::check_format(format)
}

fn bound_retention(db: &Connection, least: i64, most: i64) -> rusqlite::Result<i64> {
    let sql = "UPDATE retention SET millis = max(?1, min(millis, ?2)) WHERE millis NOT BETWEEN ?1 AND ?2";
    changes(db, sql, [least, most])?;
    db.query_row("SELECT millis FROM retention", [], |row| row.get(0))
}

/// SQLite's own handler backs off to 100 ms, which lets one busy edge starve the others.
fn wait_for_lock(tries: i32) -> bool {
    std::thread::sleep(LOCK_RETRY);
    tries < LOCK_RETRIES
}

/// No batch is ever left in flight here, so the sequence number only has to witness a rollback.
fn report_in(db: &Connection, header: &Header) -> rusqlite::Result<()> {
    changes(
        db,
        "UPDATE ledger SET identity = ? WHERE ? > coalesce((SELECT sequence FROM sessions WHERE id = ?), 0)",
        [header.spare_identity, header.confirmed, header.session],
    )?;
    changes(db, "REPLACE INTO sessions SELECT ?, ?, now FROM ledger", [header.session, header.sequence])?;
    Ok(())
}

fn apply(db: &Connection, header: &Header, op: &Op) -> rusqlite::Result<Outcome> {
    let applied = match op {
        Op::Key(id, op) if write_key(db, header.session, *id, op)? => true,
        Op::Key(id, _) => return read_key(db, *id).map(Outcome::Found),
        Op::Tick { previous, next } => {
            let sql =
                "UPDATE ledger SET now = ?, ticked_at = ?, horizon = ? WHERE ticked_at = ? AND now <= ?1";
            changes(db, sql, [next.now, next.ticked_at, next.horizon, *previous])? > 0
        }
        Op::Expire => {
            changes(db, "DELETE FROM sessions WHERE heard < (SELECT now FROM ledger) - ?", [SESSION_LIFE])?;
            let sql = "DELETE FROM settled WHERE settled_at < (SELECT horizon FROM ledger)
                       AND position IN (SELECT position FROM settled ORDER BY position LIMIT ?)";
            let proofs = "DELETE FROM proofs WHERE id IN
                          (SELECT id FROM proofs WHERE settled_at < (SELECT horizon FROM ledger) LIMIT ?)";
            changes(db, sql, [EXPIRY_STEP])?.max(changes(db, proofs, [EXPIRY_STEP])?) == EXPIRY_STEP
        }
        Op::CountInDoubt => {
            let sql = "SELECT count(*) FROM claims WHERE token & ? <> ? AND (abandoned OR session NOT IN
                       (SELECT id FROM sessions WHERE heard >= (SELECT now FROM ledger) - ?))";
            return db.query_row(sql, [Token::MASK, Token::REPEATS, SILENCE], |row| {
                row.get(0).map(Outcome::Count)
            });
        }
        Op::List(id) => {
            let sql = "SELECT id FROM claims WHERE id BETWEEN ?1 AND ?2
                       UNION ALL SELECT id FROM settled WHERE id BETWEEN ?1 AND ?2
                       UNION ALL SELECT id FROM proofs WHERE id BETWEEN ?1 AND ?2 LIMIT ?3";
            let (mut query, (first, last)) = (db.prepare_cached(sql)?, id.alike().into_inner());
            let ids = query.query_map(params![first.0, last.0, MAX_LISTED], |row| row.get(0).map(KeyId))?;
            return ids.collect::<Result<_, _>>().map(Outcome::Listed);
        }
        Op::SetIdentity(identity) => changes(db, "UPDATE ledger SET identity = ?", [identity])? > 0,
    };
    Ok(if applied { Outcome::Applied } else { Outcome::Found(None) })
}

fn write_key(db: &Connection, session: i64, KeyId(id): KeyId, op: &KeyOp) -> rusqlite::Result<bool> {
    let release =
        |token: &Token| changes(db, "DELETE FROM claims WHERE id = ? AND token = ?", params![id, token.0]);
    let changed = match op {
        KeyOp::Read => 0,
        KeyOp::Claim { token, record } => changes(
            db,
            "INSERT INTO claims SELECT ?1, ?, ?, FALSE, ?
             WHERE NOT EXISTS (SELECT 1 FROM settled WHERE id = ?1 UNION ALL SELECT 1 FROM proofs WHERE id = ?1)
             ON CONFLICT DO NOTHING",
            params![id, token.0, session, &record[..]],
        )?,
        KeyOp::Reclaim { previous, token, record } => changes(
            db,
            "UPDATE claims SET token = ?, session = ?, abandoned = FALSE, record = ? WHERE id = ? AND token = ?",
            params![token.0, session, &record[..], id, previous.0],
        )?,
        KeyOp::Abandon { token } => changes(
            db,
            "UPDATE claims SET abandoned = TRUE WHERE id = ? AND token = ?",
            params![id, token.0],
        )?,
        KeyOp::Release { token } => release(token)?,
        KeyOp::Settle { token, .. } if release(token)? == 0 => 0,
        KeyOp::Settle { record, .. } => {
            changes(db, "INSERT INTO settled SELECT NULL, ?, now, ? FROM ledger", params![id, &record[..]])?
        }
    };
    Ok(changed > 0)
}

fn read_key(db: &Connection, KeyId(id): KeyId) -> rusqlite::Result<Option<Row>> {
    let sql = "SELECT record, token, abandoned, (SELECT heard FROM sessions WHERE id = session)
               FROM claims WHERE id = ?1
               UNION ALL SELECT record, NULL, NULL, NULL FROM settled WHERE id = ?1
               UNION ALL SELECT record, NULL, NULL, NULL FROM proofs WHERE id = ?1";
    let to_row = |row: &rusqlite::Row<'_>| {
        let record = row.get::<_, Vec<u8>>(0)?.into();
        Ok(match row.get::<_, Option<i64>>(1)?.map(Token) {
            Some(token) => {
                Row::Claim(ClaimRow { token, abandoned: row.get(2)?, last_heard: row.get(3)?, record })
            }
            None => Row::Settled(record),
        })
    };
    db.prepare_cached(sql)?.query_row([id], to_row).optional()
}

fn view(db: &Connection) -> rusqlite::Result<View> {
    let sql = "SELECT identity, now, ticked_at, horizon,
               (SELECT noticed_at FROM losses WHERE noticed_at >= horizon OR noticed_at NOT IN earlier_losses),
               coalesce((SELECT version FROM shard), 0) FROM ledger";
    db.prepare_cached(sql)?.query_row([], |row| {
        let clock = Clock { now: row.get(1)?, ticked_at: row.get(2)?, horizon: row.get(3)? };
        Ok(View {
            identity: row.get(0)?,
            clock,
            wall: clock::millis(clock::unix_time()),
            lost_at: row.get(4)?,
            map_version: row.get(5)?,
        })
    })
}

fn changes(db: &Connection, sql: &str, params: impl Params) -> rusqlite::Result<i64> {
    Ok(db.prepare_cached(sql)?.execute(params)? as i64)
}

fn sqlite_error(path: &Path, error: &rusqlite::Error) -> Error {
    use ErrorCode::{CannotOpen, DatabaseCorrupt, NotADatabase, PermissionDenied, ReadOnly};
    let message = format!("{}: {error}", path.display());
    match error.sqlite_error_code() {
        Some(CannotOpen | DatabaseCorrupt | NotADatabase | PermissionDenied | ReadOnly) => {
            Error::Unusable(message)
        }
        _ => Error::Unavailable(message),
    }
}

fn file_error(path: &Path, error: &io::Error) -> Error {
    let message = format!("{}: {error}", path.display());
    if error.kind() == io::ErrorKind::StorageFull {
        Error::Unavailable(message)
    } else {
        Error::Unusable(message)
    }
}
