//! A batch, as one SQLite transaction.

use rusqlite::{Connection, OptionalExtension, Params, Result, TransactionBehavior, params};

use crate::clock::{Clock, RUN_LIFE, SILENCE, View};
use crate::key::KeyId;
use crate::safeguard::Safeguard;
use crate::store::{
    Answer, ClaimRow, Day, EXPIRY_STEP, Header, KeyOp, Op, Outcome, Page, Row, Settled, Table,
};
use crate::token::Token;

/// What an address takes in `kept`, as measured on a million.
const KEPT_BYTES: i64 = 26;
/// How many addresses one [`Op::Forget`] looks at.
const FORGET_STEP: i64 = 4096;

/// Makes the tables in an empty database.
pub(crate) fn create_tables(db: &Connection, identity: i64, wall: i64) -> Result<()> {
    db.execute_batch(include_str!("schema.sql"))?;
    db.execute("INSERT INTO ledger (identity, now, ticked_at) VALUES (?1, ?2, ?2)", [identity, wall])
        .map(drop)
}

/// Gives nothing for a batch that is out of its turn. `wall` reads the machine's clock.
pub(crate) fn commit(
    db: &mut Connection,
    header: &Header,
    ops: &[Op],
    wall: impl FnOnce() -> i64,
) -> Result<Option<Answer>> {
    let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let wall = wall();
    let last = last_batch(&tx, header.run)?.unwrap_or(0);
    if last >= header.sequence && Safeguard::Sequence.holds() {
        return Ok(None);
    }
    if header.follows && last < header.sequence - 1 && Safeguard::Chain.holds() {
        return Ok(None);
    }
    if last < header.confirmed && Safeguard::Witness.holds() {
        declare_loss(&tx, header.spare_identity)?;
    }
    let outcomes = ops.iter().map(|op| apply(&tx, header.run, op, wall)).collect::<Result<_>>()?;
    // This comes after any tick, since the answer's time may go out in a stamp. A run that has had an answer may have
    // given stamps out, so it never takes a later identity.
    let report = "INSERT INTO runs SELECT ?1, ?2, now, iif(?3 = 0, identity, 0) FROM ledger WHERE TRUE
        ON CONFLICT DO UPDATE SET sequence = max(sequence, ?2), heard = excluded.heard,
            identity = iif(?3 = 0, excluded.identity, identity)";
    changes(&tx, report, [header.run, header.sequence, header.confirmed])?;
    let view = view(&tx, wall)?;
    let mut charter: Option<Vec<u8>> = None;
    if view.version != header.version {
        charter = tx.query_row("SELECT record FROM charter", [], |row| row.get(0))?;
    }
    tx.commit()?;
    Ok(Some(Answer { view, charter: charter.map(Into::into), outcomes }))
}

fn apply(db: &Connection, run: i64, op: &Op, wall: i64) -> Result<Outcome> {
    let applied = match op {
        Op::Key(id, op) if write_key(db, run, *id, op)? => true,
        Op::Key(id, _) => return read_key(db, *id).map(Outcome::Found),
        Op::Read(page) => return read_page(db, page).map(Outcome::Rows),
        Op::Tick { previous, next } => {
            let sql = "UPDATE ledger SET now = ?, ticked_at = ?, horizon = max(horizon, ?)
                       WHERE ticked_at = ? AND (now <= ?1 OR (SELECT version FROM charter) = 0)";
            changes(db, sql, [next.now, next.ticked_at, next.horizon, *previous])? > 0
        }
        Op::Expire => expire(db, Day::at(wall.max(view(db, wall)?.clock.now)))?,
        Op::CountInDoubt => {
            let sql = "SELECT count(*) FROM unsettled WHERE abandoned OR run NOT IN
                       (SELECT id FROM runs WHERE heard >= (SELECT now FROM ledger) - ?)";
            return Ok(Outcome::Numbers(Vec::from_iter(number(db, sql, [SILENCE])?)));
        }
        Op::LastHeard(run) => {
            let sql = "SELECT heard FROM runs WHERE id = ? AND identity = (SELECT identity FROM ledger)";
            return Ok(Outcome::Numbers(Vec::from_iter(number(db, sql, [run])?)));
        }
        Op::LastBatch(run) => return Ok(Outcome::Numbers(Vec::from_iter(last_batch(db, *run)?))),
        Op::BoundRetention { least, most } => {
            changes(db, "UPDATE ledger SET retention = max(?, min(retention, ?))", [least, most])? > 0
        }
        Op::DeclareLoss { identity } => declare_loss(db, *identity)? > 0,
        Op::AcceptLoss => changes(db, "UPDATE ledger SET is_lost = FALSE", [])? > 0,
        Op::WriteCharter { previous, version, record } => {
            let sql = "UPDATE charter SET version = ?, record = ? WHERE version = ?";
            changes(db, sql, params![version, &record[..], previous])? > 0
        }
        Op::Forget { day, from } => return forget(db, *day, *from),
        Op::WeighKept => {
            let count = number(db, "SELECT kept FROM ledger", [])?.unwrap_or(0);
            return Ok(Outcome::Numbers(vec![count, count * KEPT_BYTES]));
        }
    };
    Ok(if applied { Outcome::Applied } else { Outcome::Found(None) })
}

fn last_batch(db: &Connection, run: i64) -> Result<Option<i64>> {
    number(db, "SELECT sequence FROM runs WHERE id = ?", [run])
}

fn declare_loss(db: &Connection, identity: i64) -> Result<i64> {
    changes(db, "UPDATE ledger SET identity = ?, is_lost = TRUE, has_gaps = TRUE", [identity])
}

fn write_key(db: &Connection, run: i64, KeyId(id): KeyId, op: &KeyOp) -> Result<bool> {
    let release = |token: &Token| {
        let sql = "DELETE FROM unsettled WHERE id = ? AND (token = ? OR ?)";
        changes(db, sql, params![id, token.0, !Safeguard::Token.holds()])
    };
    let changed = match op {
        KeyOp::Read => 0,
        KeyOp::Claim { token, record, version, is_dated } => changes(
            db,
            "INSERT INTO unsettled SELECT ?1, ?2, ?3, FALSE, ?4 FROM charter WHERE (version = ?5 OR ?7)
                AND NOT EXISTS (SELECT 1 FROM results WHERE id = ?1)
                AND (?6 OR NOT EXISTS (SELECT 1 FROM kept WHERE id = ?1))
             ON CONFLICT DO NOTHING",
            params![id, token.0, run, &record[..], version, is_dated, !Safeguard::CharterVersion.holds()],
        )?,
        KeyOp::Reclaim { previous, token, record } => changes(
            db,
            "UPDATE unsettled SET token = ?, run = ?, abandoned = FALSE, record = ? WHERE id = ? AND token = ?",
            params![token.0, run, &record[..], id, previous.0],
        )?,
        KeyOp::Abandon { token } => changes(
            db,
            "UPDATE unsettled SET abandoned = TRUE WHERE id = ? AND token = ?",
            params![id, token.0],
        )?,
        KeyOp::Release { token } => release(token)?,
        KeyOp::Settle { token, .. } if release(token)? == 0 => 0,
        KeyOp::Settle { row, .. } | KeyOp::Put(row) => {
            let sql = match row.is_old {
                true => "REPLACE INTO old SELECT ?, max(now, ?), ?, ? FROM ledger",
                false => "REPLACE INTO results SELECT NULL, ?, max(now, ?), ?, ? FROM ledger",
            };
            changes(db, sql, params![id, row.at, row.is_kept, &row.record[..]])?
        }
        KeyOp::Pin { record, stamp, version, identity } => changes(
            db,
            "INSERT INTO results SELECT NULL, ?1, max(now, ?2), FALSE, ?3 FROM ledger, charter
                WHERE horizon <= ?2 AND version = ?4 AND (identity = ?5 OR ?6)
             ON CONFLICT DO NOTHING",
            params![id, stamp, &record[..], version, identity, !Safeguard::PinIdentity.holds()],
        )?,
        KeyOp::Keep(day) => keep(db, id, *day).map(|()| 1)?,
    };
    Ok(changed > 0)
}

fn keep(db: &Connection, id: [u8; 16], day: Day) -> Result<()> {
    if changes(db, "INSERT OR IGNORE INTO kept VALUES (?, ?)", params![id, day.0])? > 0
        && day != Day::FOR_GOOD
    {
        changes(db, "UPDATE ledger SET kept = kept + 1", [])?;
    }
    Ok(())
}

/// The third column says that the record has a user. One with none has four flags, 12 bytes and a zero before 0.3.0's mark.
const EXPIRED_OLD: &str = "
    SELECT id, is_kept, tail GLOB '*F19C006C777066E7*'
        AND tail NOT GLOB '*0[01]0[01]0[01]0[01]????????????????????????00F19C006C777066E7*'
    FROM (SELECT id, is_kept, hex(substr(record, -41)) AS tail FROM expired_old LIMIT ?)";

/// Returns whether more may be left.
fn expire(db: &Connection, today: Day) -> Result<bool> {
    changes(db, "DELETE FROM runs WHERE heard < (SELECT horizon FROM ledger) - ?", [RUN_LIFE])?;
    let results =
        "SELECT id, is_kept, FALSE FROM (SELECT id, is_kept, settled_at FROM results ORDER BY position LIMIT ?)
                   WHERE settled_at < (SELECT horizon FROM ledger)";
    let tables = [
        (results, "DELETE FROM results WHERE id = ?", today),
        (EXPIRED_OLD, "DELETE FROM all_old WHERE id = ?", Day(-today.0)),
    ];
    let mut most = 0;
    for (find, remove, day) in tables {
        let mut find = db.prepare_cached(find)?;
        let rows: Vec<([u8; 16], bool, bool)> =
            find.query_map([EXPIRY_STEP], |row| row.try_into())?.collect::<Result<_>>()?;
        most = most.max(rows.len() as i64);
        for (id, is_kept, is_of_old_user) in rows {
            changes(db, remove, [id])?;
            if is_kept {
                let address = if is_of_old_user { KeyId(id).of_old_user().0 } else { id };
                // An import may have kept it while it had its result.
                changes(
                    db,
                    "UPDATE kept SET day = ?2 WHERE id = ?1 AND day BETWEEN 1 AND ?2",
                    params![address, today.0],
                )?;
                keep(db, address, day)?;
            }
        }
    }
    if most > 0 {
        changes(db, "UPDATE ledger SET has_gaps = TRUE", [])?;
    }
    Ok(most == EXPIRY_STEP)
}

fn forget(db: &Connection, day: i16, from: KeyId) -> Result<Outcome> {
    let sql = "SELECT id FROM kept WHERE id >= ? ORDER BY id LIMIT 1 OFFSET ?";
    let next = db.query_row(sql, params![from.0, FORGET_STEP], |row| row.get(0).map(KeyId)).optional()?;
    let sql = "DELETE FROM kept WHERE id BETWEEN ? AND ? AND abs(day) < ?";
    let count = changes(db, sql, params![from.0, next.unwrap_or(*KeyId::ALL.end()).0, day])?;
    changes(db, "UPDATE ledger SET kept = kept - ?", [count])?;
    Ok(Outcome::Forgot { count, next })
}

fn read_key(db: &Connection, id: KeyId) -> Result<Option<Row>> {
    for table in [Table::Unsettled, Table::Results, Table::Kept] {
        if let Some((_, row)) = read_page(db, &Page::new(table, id..=id))?.pop() {
            return Ok(Some(row));
        }
    }
    Ok(None)
}

fn read_page(db: &Connection, page: &Page) -> Result<Vec<(KeyId, Row)>> {
    let mut query = db.prepare_cached(match page.table {
        Table::Unsettled => {
            "SELECT id, record, token, abandoned, (SELECT heard FROM runs WHERE id = run) FROM unsettled
             WHERE id BETWEEN ? AND ? ORDER BY id"
        }
        Table::Results => {
            "SELECT id, record, settled_at, is_kept FROM results WHERE id BETWEEN ? AND ? ORDER BY id"
        }
        Table::Old => {
            "SELECT id, record, settled_at, is_kept FROM all_old WHERE id BETWEEN ? AND ? ORDER BY id"
        }
        Table::Kept => "SELECT id, day FROM kept WHERE id BETWEEN ? AND ? ORDER BY id",
    })?;
    let mut found = query.query([page.range.start().0, page.range.end().0])?;
    let mut rows = Vec::new();
    let mut bytes = 0;
    while rows.len() < page.rows
        && bytes < page.bytes
        && let Some(columns) = found.next()?
    {
        let record = || columns.get::<_, Vec<u8>>(1).map(Into::into);
        let row = match page.table {
            Table::Unsettled => Row::Claim(ClaimRow {
                record: record()?,
                token: Token(columns.get(2)?),
                abandoned: columns.get(3)?,
                last_heard: columns.get(4)?,
            }),
            Table::Results | Table::Old => Row::Settled(Settled {
                record: record()?,
                at: columns.get(2)?,
                is_kept: columns.get(3)?,
                is_old: page.table == Table::Old,
            }),
            Table::Kept => Row::Kept(Day(columns.get(1)?)),
        };
        bytes += row.bytes();
        rows.push((KeyId(columns.get(0)?), row));
    }
    Ok(rows)
}

fn view(db: &Connection, wall: i64) -> Result<View> {
    let sql = "SELECT identity, now, ticked_at, horizon, retention, is_lost, has_gaps, version FROM ledger, charter";
    db.prepare_cached(sql)?.query_row([], |row| {
        Ok(View {
            identity: row.get(0)?,
            clock: Clock { now: row.get(1)?, ticked_at: row.get(2)?, horizon: row.get(3)? },
            wall,
            retention: row.get(4)?,
            is_lost: row.get(5)?,
            has_gaps: row.get(6)?,
            version: row.get(7)?,
            ..View::default()
        })
    })
}

fn number(db: &Connection, sql: &str, params: impl Params) -> Result<Option<i64>> {
    db.prepare_cached(sql)?.query_row(params, |row| row.get(0)).optional()
}

fn changes(db: &Connection, sql: &str, params: impl Params) -> Result<i64> {
    Ok(db.prepare_cached(sql)?.execute(params)? as i64)
}
