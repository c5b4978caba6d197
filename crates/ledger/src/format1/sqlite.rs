//! The [migration](crate::migrate)'s steps on SQLite.
//!
//! The other shards are fenced, and their results are copied into the first file. Then one transaction both fences and
//! opens that.

use std::path::Path;

use rusqlite::{Connection, Result, TransactionBehavior, params};

use super::steps::{Assumed, LOSS_LIFE, Migration, OldMap, Survey, has_quotes};
use crate::charter::{Charter, OldRows};
use crate::store::sqlite::{Sqlite, apply, open_ledger, wall};
use crate::store::{IfMissing, MERGED, check_format};
use crate::{Error, random, record};

/// The tables that 0.1.0 or 0.2.0 did not make.
const LATER_TABLES: &str = "
    CREATE TABLE IF NOT EXISTS losses (noticed_at INTEGER NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS shard (version INTEGER NOT NULL, membership BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS retention (millis INTEGER NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS forebears (identity INTEGER NOT NULL, until INTEGER NOT NULL, heir INTEGER NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS proofs (id BLOB PRIMARY KEY, settled_at INTEGER NOT NULL, record BLOB NOT NULL) STRICT, WITHOUT ROWID;
";
/// Where the other shards' results go, as in `schema.sql`.
const MERGE_TABLES: &str = "
    CREATE TABLE IF NOT EXISTS old (id BLOB NOT NULL UNIQUE, settled_at INTEGER NOT NULL, is_kept INTEGER NOT NULL, record BLOB NOT NULL) STRICT;
    CREATE INDEX IF NOT EXISTS old_by_age ON old (settled_at);
";
/// 0.3.0 ended the record of an undated key with one of these marks.
const IS_MARKED: &str = "substr(record, -8) IN (x'f19c006c776b70e7', x'f19c006c777066e7')";
/// A copy commits after so many rows, which bounds its memory and the file's log.
const COPY_ROWS: usize = 2048;

/// A store as its fence has left it. Its times are the ledger's.
struct Fenced {
    identity: i64,
    now: i64,
    horizon: i64,
    retention: i64,
    is_lost: bool,
    claims: Vec<ClaimColumns>,
}

/// Its address, token and session, whether it is abandoned, and its record.
type ClaimColumns = (Vec<u8>, i64, i64, bool, Vec<u8>);

/// Returns false if there was nothing to do.
pub(super) async fn migrate(paths: &[&str], migration: &Migration) -> Result<bool, Error> {
    let mut files = Vec::new();
    let mut surveys = Vec::new();
    for path in paths {
        let mut file = Sqlite::new(Path::new(path), IfMissing::Ignore)?;
        surveys.push(file.with_connection(|db| survey(db, migration))??);
        files.push(file);
    }
    if surveys[0].format > 1 && surveys[1..].iter().all(|survey| survey.format == MERGED) {
        return Ok(false);
    }
    if surveys.iter().any(|survey| survey.format > 1) {
        return Err(Error::Unusable(
            "one of the files is a whole ledger of a later format already; list it alone".into(),
        ));
    }
    let map = OldMap::agreed(&surveys, migration)?;
    let had_earlier_release = surveys.iter().any(|survey| survey.had_earlier_release);
    let charter = Charter::new(&[random::identity()]).with_per_user(&migration.per_user)?;
    let (first, rest) = files.split_first_mut().ok_or(Error::Damaged)?;
    let mut others = Vec::new();
    for (shard, other) in (1..).zip(rest) {
        let fenced = other.with_connection(|db| {
            let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let fenced = fence(&tx, map.offset(shard), migration)?;
            tx.pragma_update(None, "user_version", MERGED)?;
            tx.commit().map(|()| fenced)
        })?;
        first.with_connection(|first| {
            Ok(other.with_connection(|other| copy(other, first, fenced.now, had_earlier_release)))
        })??;
        others.push(fenced);
    }
    first.with_connection(|db| {
        let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        if format(&tx)? == 1 {
            let all = Vec::from_iter([fence(&tx, map.offset(0), migration)?].into_iter().chain(others));
            open(&tx, &all, &map, charter, had_earlier_release)?;
        }
        tx.commit()
    })?;
    Ok(true)
}

fn survey(db: &Connection, migration: &Migration) -> Result<Result<Survey, Error>> {
    let format = format(db)?;
    if format != 1 && format != MERGED {
        return Ok(check_format(format).map(|()| Survey {
            format,
            membership: None,
            had_earlier_release: false,
        }));
    }
    db.execute_batch(LATER_TABLES)?;
    let had = migration.had_earlier_release().replace("sessions", &table(db, "sessions")?);
    let (membership, had_earlier_release): (Option<Vec<u8>>, _) =
        db.query_row(&format!("SELECT (SELECT membership FROM shard), {had}"), [], |row| row.try_into())?;
    let membership = membership.map(|it| record::decode(&it)).transpose();
    Ok(membership.map(|membership| Survey { format, membership, had_earlier_release }))
}

pub(super) fn assumed(path: &str, migration: &Migration) -> Result<Assumed, Error> {
    Sqlite::new(Path::new(path), IfMissing::Ignore)?.with_connection(|db| {
        if format(db)? != 1 {
            return Ok(Assumed::default());
        }
        let sql = format!("SELECT {}", migration.assumes_earlier_release());
        Ok(Assumed {
            earlier_release: db.query_row(&sql, [], |row| row.get(0))?,
            loss: is_lost(db, migration)?,
        })
    })
}

/// Whether the earlier release still refuses any key for a loss. One from before 0.3.0 was over after a retention.
fn is_lost(db: &Connection, migration: &Migration) -> Result<bool> {
    if migration.accept_loss || !db.table_exists(None, "losses")? {
        return Ok(false);
    }
    let life = match db.table_exists(None, "earlier_losses")? {
        true => format!("iif(noticed_at IN earlier_losses, 0, {LOSS_LIFE})"),
        false => "0".into(),
    };
    db.prepare(&format!("SELECT 1 FROM losses, ledger WHERE noticed_at + {life} >= horizon"))?.exists([])
}

/// Copies the results of a shard that has been fenced, and dates them `now`.
fn copy(other: &Connection, first: &mut Connection, now: i64, keeps_all: bool) -> Result<()> {
    first.execute_batch(MERGE_TABLES)?;
    for table in ["proofs", "old_settled"] {
        // In this order each page of the index is written once.
        let mut query = other
            .prepare(&format!("SELECT id, {keeps_all} OR {IS_MARKED}, record FROM {table} ORDER BY id"))?;
        let mut rows = query.query_map([], |row| <(Vec<u8>, bool, Vec<u8>)>::try_from(row))?.peekable();
        while rows.peek().is_some() {
            let tx = first.transaction_with_behavior(TransactionBehavior::Immediate)?;
            for row in rows.by_ref().take(COPY_ROWS) {
                let (id, is_kept, record) = row?;
                tx.prepare_cached("REPLACE INTO old VALUES (?, ?, ?, ?)")?
                    .execute(params![id, now, is_kept, record])?;
            }
            tx.commit()?;
        }
    }
    Ok(())
}

/// Fences the store, unless that has been done. `offset` is its clock less the ledger's.
fn fence(db: &Connection, offset: i64, migration: &Migration) -> Result<Fenced> {
    if format(db)? == 1 {
        for trigger in names(db, "trigger")? {
            db.execute_batch(&format!("DROP TRIGGER \"{trigger}\""))?;
        }
        for table in ["sessions", "claims", "settled"] {
            db.execute_batch(&format!("ALTER TABLE {table} RENAME TO old_{table}"))?;
        }
    }
    let sql = "SELECT identity, now - ?1, horizon - ?1, coalesce((SELECT millis FROM retention), iif(horizon > 0, now - horizon - 2000, 0))
               FROM ledger";
    let (identity, now, horizon, retention) = db.query_row(sql, [offset], |row| row.try_into())?;
    let is_lost = is_lost(db, migration)?;
    let claims = db
        .prepare("SELECT * FROM old_claims")?
        .query_map([], |row| row.try_into())?
        .collect::<Result<_>>()?;
    Ok(Fenced { identity, now, horizon, retention, is_lost, claims })
}

/// Makes the first file, which has just been fenced, the ledger of `all` the stores.
fn open(db: &Connection, all: &[Fenced], map: &OldMap, mut charter: Charter, keeps_all: bool) -> Result<()> {
    let most = |of: fn(&Fenced) -> i64| all.iter().map(of).max().unwrap_or(0);
    let now = most(|store| store.now);
    let claims = || all.iter().flat_map(|store| &store.claims);
    let old = OldRows { until: now, has_spellings: false, name: 0 };
    let former = map.charter(&Vec::from_iter(all.iter().map(|store| store.identity)), old);
    // The stamps that were given out so far name these as their runs.
    let mut runs = vec![(former.identity(|_| None), now)];
    let mut forebears = db.prepare("SELECT identity, until * 1000 FROM forebears WHERE heir = ?")?;
    runs.extend(
        forebears.query_map([runs[0].0], |row| row.try_into())?.collect::<Result<Vec<(i64, i64)>>>()?,
    );
    drop(forebears);
    for table in names(db, "table")? {
        if !["old", "old_settled", "proofs"].contains(&table.as_str()) {
            db.execute_batch(&format!("DROP TABLE \"{table}\""))?;
        }
    }

    let identity = charter.shards[0].identity;
    apply::create_tables(db, identity, wall())?;
    let is_lost = all.iter().any(|store| store.is_lost);
    db.execute(
        "UPDATE ledger SET now = ?, horizon = ?, retention = ?, is_lost = ?, has_gaps = TRUE",
        params![now, most(|store| store.horizon).max(former.horizon), most(|store| store.retention), is_lost],
    )?;
    for (run, heard) in runs {
        db.execute("INSERT OR IGNORE INTO runs VALUES (?, 0, ?, ?)", [run, heard, identity])?;
    }
    for (id, token, session, abandoned, record) in claims() {
        db.execute(
            "INSERT OR IGNORE INTO unsettled VALUES (?, ?, ?, ?, ?)",
            params![id, token, session, abandoned, record],
        )?;
    }
    let offset = map.offset(0);
    let expired = format!("settled_at < (SELECT horizon FROM ledger) + ({offset})");
    db.execute_batch(&format!(
        "DROP VIEW all_old;
        DROP VIEW expired_old;
        CREATE VIEW all_old AS SELECT * FROM old
            UNION ALL SELECT id, settled_at, TRUE, record FROM old_settled
            UNION ALL SELECT id, settled_at, TRUE, record FROM proofs;
        CREATE VIEW expired_old AS SELECT id, is_kept, record FROM old WHERE settled_at < (SELECT horizon FROM ledger)
            UNION ALL SELECT id, TRUE, record FROM proofs WHERE {expired}
            UNION ALL SELECT id, {keeps_all} OR {IS_MARKED}, record FROM old_settled
                WHERE {expired} AND position IN (SELECT position FROM old_settled ORDER BY position LIMIT 512);
        CREATE TRIGGER remove_old INSTEAD OF DELETE ON all_old BEGIN
            DELETE FROM old WHERE id = OLD.id AND settled_at < (SELECT horizon FROM ledger);
            DELETE FROM old_settled WHERE id = OLD.id AND {expired};
            DELETE FROM proofs WHERE id = OLD.id AND {expired};
        END"
    ))?;
    let has_spellings = keeps_all || has_quotes(claims().map(|(.., record)| &record[..]));
    charter.migration = Some(OldRows { has_spellings, ..old });
    charter.format_3 = former.format_3;
    open_ledger(db, charter)
}

fn format(db: &Connection) -> Result<i32> {
    db.pragma_query_value(None, "user_version", |row| row.get(0))
}

/// The present name of a table that the fence renames.
fn table(db: &Connection, name: &str) -> Result<String> {
    Ok(if format(db)? == 1 { name.into() } else { format!("old_{name}") })
}

fn names(db: &Connection, kind: &str) -> Result<Vec<String>> {
    let sql = "SELECT name FROM sqlite_schema WHERE type = ? AND name NOT LIKE 'sqlite%'";
    db.prepare(sql)?.query_map([kind], |row| row.get(0))?.collect()
}
