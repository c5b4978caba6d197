//! The arguments and results of `larkwire.apply_batches`.

use std::collections::{HashMap, HashSet};
use std::time::SystemTime;

use bytes::Bytes;
use tokio_postgres::Statement;
use tokio_postgres::types::ToSql;
use uuid::Uuid;

use super::connection::Connection;
use crate::Error;
use crate::clock::{Clock, RUN_LIFE, SILENCE, View};
use crate::key::KeyId;
use crate::store::{
    Answer, Batch, Batches, ClaimRow, Day, EXPIRY_STEP, Header, KeyOp, Op, Outcome, Row, Settled,
};
use crate::token::Token;

/// Operations as the arrays that the function takes.
#[derive(Default)]
struct Columns<'a> {
    kinds: Vec<&'static str>,
    keys: Vec<Option<Uuid>>,
    last_keys: Vec<Option<Uuid>>,
    tokens: Vec<Option<i64>>,
    numbers: Vec<i64>,
    records: Vec<Option<&'a [u8]>>,
}

/// Commits `batches` in one transaction.
pub(super) async fn commit(
    connection: &Connection,
    apply: &Statement,
    batches: &[&Batch],
) -> Result<Vec<Answer>, Error> {
    let mut headers = Vec::from_iter(batches.iter().map(|batch| &batch.header));
    headers.sort_by_key(|header| (header.run, header.sequence));
    let follow = Vec::from_iter(headers.iter().map(|header| header.follows));
    let numbers = |it: &Header| [it.run, it.sequence, it.confirmed, it.spare_identity, it.version];
    let headers = Vec::from_iter(headers.into_iter().flat_map(numbers));

    let order = lock_order(batches);
    let mut columns = Columns::default();
    for &(batch, index) in &order {
        let Batch { header, ops } = batches[batch];
        columns.push(header.run, &ops[index]);
    }

    let Columns { kinds, keys, last_keys, tokens, numbers, records } = &columns;
    let arguments: [&(dyn ToSql + Sync); _] =
        [&connection.replicated, &headers, &follow, kinds, keys, last_keys, tokens, numbers, records];
    let ticks = batches.iter().flat_map(|batch| &batch.ops).any(|op| matches!(op, Op::Tick { .. }));
    let (rows, ended) = connection.commit(apply, ticks, &arguments).await?;
    let last_batches = last_batches(connection, batches).await?;
    answers(batches, &order, &rows, ended, &last_batches).ok_or(Error::Damaged)
}

/// Format 2's function reads no run. What was confirmed before it began is there after it too.
async fn last_batches(connection: &Connection, batches: &[&Batch]) -> Result<HashMap<i64, Batches>, Error> {
    let runs = batches.iter().flat_map(|batch| batch.runs_to_read());
    connection.last_batches(&Vec::from_iter(runs)).await
}

/// Each operation's batch and its place there. Every transaction locks runs, then new claims, then other keys, and the
/// ledger's row last, so they do not deadlock. Operations on one key stay in order.
fn lock_order(batches: &[&Batch]) -> Vec<(usize, usize)> {
    let mut touched = HashSet::new();
    let mut ranked = Vec::new();
    for (batch, Batch { header, ops }) in batches.iter().enumerate() {
        for (index, op) in ops.iter().enumerate() {
            let rank = match op {
                Op::Key(_, KeyOp::Keep(_)) => (2, None),
                Op::Key(id, KeyOp::Claim { .. }) if !touched.contains(&(header.run, id.0)) => (0, Some(id)),
                Op::Key(id, _) => {
                    touched.insert((header.run, id.0));
                    (1, Some(id))
                }
                _ => (2, None),
            };
            ranked.push((rank, (batch, index)));
        }
    }
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, place)| place).collect()
}

impl<'a> Columns<'a> {
    fn push(&mut self, run: i64, op: &'a Op) {
        let settled = |row: &Settled| [row.at, row.is_kept.into(), row.is_old.into()];
        let (kind, numbers, record): (_, &[i64], _) = match op {
            Op::Key(_, KeyOp::Read) => ("read", &[], None),
            Op::Key(_, KeyOp::Claim { record, version, is_dated, .. }) => {
                ("claim", &[run, *version, (*is_dated).into()], Some(record))
            }
            Op::Key(_, KeyOp::Reclaim { previous, record, .. }) => {
                ("reclaim", &[run, previous.0], Some(record))
            }
            Op::Key(_, KeyOp::Abandon { .. }) => ("abandon", &[], None),
            Op::Key(_, KeyOp::Release { .. }) => ("release", &[], None),
            Op::Key(_, KeyOp::Settle { row, .. }) if !row.is_old => {
                ("settle", &settled(row), Some(&row.record))
            }
            Op::Key(_, KeyOp::Settle { row, .. } | KeyOp::Put(row)) => {
                ("put", &settled(row), Some(&row.record))
            }
            Op::Key(_, KeyOp::Pin { record, stamp, version, identity }) => {
                ("pin", &[*stamp, *version, *identity], Some(record))
            }
            Op::Key(_, KeyOp::Keep(day)) => ("keep", &[day.0.into()], None),
            Op::Read(page) => ("page", &[page.table as i64, page.rows as i64, page.bytes as i64], None),
            Op::Tick { next, .. } => ("tick", &[next.now, next.ticked_at, next.horizon], None),
            Op::Expire => ("expire", &[EXPIRY_STEP, RUN_LIFE], None),
            Op::CountInDoubt => ("count", &[SILENCE], None),
            Op::LastHeard(_) => unreachable!("only a file's stamps name runs"),
            Op::LastBatch(_) => ("read", &[], None),
            Op::BoundRetention { least, most } => ("retention", &[*least, *most], None),
            Op::DeclareLoss { identity } => ("lose", &[*identity], None),
            Op::AcceptLoss => ("accept", &[], None),
            Op::WriteCharter { previous, version, record } => {
                ("charter", &[*previous, *version], Some(record))
            }
            Op::Forget { day, .. } => ("forget", &[(*day).into()], None),
            Op::WeighKept => ("weigh", &[], None),
        };
        let [key, last_key] = match op {
            Op::Key(id, _) | Op::Forget { from: id, .. } => [Some(id), None],
            Op::Read(page) => [Some(page.range.start()), Some(page.range.end())],
            _ => [None, None],
        };
        self.kinds.push(kind);
        self.keys.push(key.map(|id| Uuid::from_bytes(id.0)));
        self.last_keys.push(last_key.map(|id| Uuid::from_bytes(id.0)));
        self.tokens.push(match op {
            Op::Key(_, op) => op.token().map(|token| token.0),
            Op::Tick { previous, .. } => Some(*previous),
            _ => None,
        });
        debug_assert!(numbers.len() <= 3);
        self.numbers.extend(numbers);
        self.numbers.resize(3 * self.kinds.len(), 0);
        self.records.push(record.map(|record| &record[..]));
    }
}

fn answers(
    batches: &[&Batch],
    order: &[(usize, usize)],
    rows: &[tokio_postgres::Row],
    ended: SystemTime,
    last_batches: &HashMap<i64, Batches>,
) -> Option<Vec<Answer>> {
    let (state, rows) = rows.split_last()?;
    let view = view(state, ended)?;
    let charter = payload(state)?;
    let unanswered =
        |op: &Op| if let Op::Read(_) = op { Outcome::Rows(Vec::new()) } else { Outcome::Applied };
    let mut answers = Vec::from_iter(batches.iter().map(|Batch { header, ops }| Answer {
        view,
        charter: if header.version == view.version { None } else { charter.clone() },
        outcomes: ops.iter().map(unanswered).collect(),
    }));
    for row in rows {
        let step = usize::try_from(row.try_get::<_, i32>("step").ok()?).ok()?;
        let &(batch, index) = order.get(step.checked_sub(1)?)?;
        let address = row.try_get::<_, Option<Uuid>>("address").ok()?.map(|id| KeyId(id.into_bytes()));
        let numbers = || row.try_get::<_, Vec<i64>>("said").ok();
        match (&batches[batch].ops[index], &mut answers[batch].outcomes[index]) {
            (_, Outcome::Rows(rows)) => rows.push((address?, key_row(row)??)),
            (Op::CountInDoubt | Op::WeighKept, outcome) => *outcome = Outcome::Numbers(numbers()?),
            (Op::LastBatch(run), outcome) => {
                *outcome = Outcome::Numbers(
                    last_batches.get(run).map_or_else(Vec::new, |it| vec![it.copied, it.last]),
                );
            }
            (Op::Forget { .. }, outcome) => {
                *outcome = Outcome::Forgot { count: *numbers()?.first()?, next: address }
            }
            (_, outcome) => *outcome = Outcome::Found(key_row(row)?),
        }
    }
    Some(answers)
}

/// The first number is the row's [`Table`](crate::store::Table).
fn key_row(row: &tokio_postgres::Row) -> Option<Option<Row>> {
    let Some(numbers) = row.try_get::<_, Option<Vec<Option<i64>>>>("said").ok()? else { return Some(None) };
    Some(Some(match (&numbers[..], payload(row)?) {
        (&[Some(0), Some(token), Some(abandoned), last_heard], Some(record)) => {
            Row::Claim(ClaimRow { token: Token(token), abandoned: abandoned != 0, last_heard, record })
        }
        (&[Some(table @ (1 | 2)), Some(at), Some(is_kept)], Some(record)) => {
            Row::Settled(Settled { record, at, is_kept: is_kept != 0, is_old: table == 2 })
        }
        (&[Some(3), Some(day)], None) => Row::Kept(Day(day.try_into().ok()?)),
        _ => return None,
    }))
}

fn payload(row: &tokio_postgres::Row) -> Option<Option<Bytes>> {
    Some(row.try_get::<_, Option<Vec<u8>>>("payload").ok()?.map(Bytes::from))
}

fn view(row: &tokio_postgres::Row, ended: SystemTime) -> Option<View> {
    let [identity, now, ticked_at, horizon, wall, retention, is_lost, has_gaps, version] =
        row.try_get::<_, Vec<i64>>("said").ok()?.try_into().ok()?;
    let clock = Clock { now, ticked_at, horizon };
    let spent = ended.duration_since(row.try_get("began").ok()?).unwrap_or_default();
    Some(View {
        identity,
        clock,
        wall,
        retention,
        is_lost: is_lost != 0,
        has_gaps: has_gaps != 0,
        version,
        spent,
    })
}
