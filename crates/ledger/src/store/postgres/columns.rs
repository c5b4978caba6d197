//! The arguments and results of `larkwire.apply`.

use bytes::Bytes;
use uuid::Uuid;

use crate::clock::{Clock, SILENCE, View};
use crate::key::KeyId;
use crate::store::{ClaimRow, EXPIRY_STEP, KeyOp, MAX_LISTED, Op, Outcome, Row, SESSION_LIFE};
use crate::token::Token;

/// Operations as the arrays that `larkwire.apply` takes.
#[derive(Default)]
pub(super) struct Columns<'a> {
    pub(super) kinds: Vec<&'static str>,
    pub(super) keys: Vec<Option<Uuid>>,
    pub(super) numbers: Vec<i64>,
    pub(super) records: Vec<Option<&'a [u8]>>,
}

impl<'a> Columns<'a> {
    pub(super) fn push(&mut self, op: &'a Op) {
        let (kind, numbers, record): (_, &[i64], _) = match op {
            Op::Key(_, KeyOp::Read) => ("read", &[], None),
            Op::Key(_, KeyOp::Claim { token, record }) => ("claim", &[token.0], Some(record)),
            Op::Key(_, KeyOp::Reclaim { previous, token, record }) => {
                ("reclaim", &[previous.0, token.0], Some(record))
            }
            Op::Key(_, KeyOp::Abandon { token }) => ("abandon", &[token.0], None),
            Op::Key(_, KeyOp::Release { token }) => ("release", &[token.0], None),
            Op::Key(_, KeyOp::Settle { token, record }) => ("settle", &[token.0], Some(record)),
            Op::Tick { previous, next } => {
                ("tick", &[*previous, next.now, next.ticked_at, next.horizon], None)
            }
            Op::Expire => ("expire", &[EXPIRY_STEP, SESSION_LIFE], None),
            Op::CountInDoubt => ("count", &[SILENCE], None),
            Op::SetIdentity(identity) => ("identity", &[*identity], None),
            Op::List(id) => {
                return self.push_row("read", Some(*id.alike().start()), &[0, 0, 0, MAX_LISTED], None);
            }
        };
        self.push_row(kind, key_of(op), numbers, record);
    }

    /// Adds an operation that does nothing.
    pub(super) fn push_blank(&mut self) {
        self.push_row("read", None, &[], None);
    }

    fn push_row(
        &mut self,
        kind: &'static str,
        key: Option<KeyId>,
        numbers: &[i64],
        record: Option<&'a Bytes>,
    ) {
        self.kinds.push(kind);
        self.keys.push(key.map(|id| Uuid::from_bytes(id.0)));
        self.numbers.extend(numbers);
        self.numbers.resize(4 * self.kinds.len(), 0);
        self.records.push(record.map(|record| &record[..]));
    }
}

/// The column with the outcome of an [`Op::List`], if the operation at `index` is one. `larkwire.apply` is shared with
/// earlier releases, so it takes that for a read, and this knows it by its fourth number.
///
/// A statement locks the tables that it names before it runs. `sessions` has to come first, as it does in a restore.
pub(super) fn listed(index: &str) -> String {
    let (limit, first) = (format!("($8::bigint[])[4 * {index}]"), format!("($7::uuid[])[{index}]"));
    let range = format!("id BETWEEN {first} AND (left({first}::text, 18) || repeat('f', 16))::uuid");
    format!(
        "CASE WHEN NOT applied AND {limit} > 0 AND {first} IS NOT NULL THEN ARRAY(
            SELECT NULL::uuid FROM larkwire.sessions WHERE FALSE
            UNION ALL SELECT id FROM larkwire.claims WHERE {range}
            UNION ALL SELECT id FROM larkwire.settled WHERE {range} LIMIT {limit}
        ) END AS listed"
    )
}

/// Every transaction locks keys in this order, and the ledger's row last, so none can deadlock.
pub(super) fn lock_order(op: &Op) -> impl Ord + use<> {
    (key_of(op).is_none(), key_of(op))
}

fn key_of(op: &Op) -> Option<KeyId> {
    if let Op::Key(id, _) = op { Some(*id) } else { None }
}

pub(super) fn outcome(row: &tokio_postgres::Row) -> Option<Outcome> {
    if row.try_get("applied").ok()? {
        return Some(Outcome::Applied);
    }
    if let Some(ids) = row.try_get::<_, Option<Vec<Uuid>>>("listed").ok()? {
        return Some(Outcome::Listed(ids.into_iter().map(|id| KeyId(id.into_bytes())).collect()));
    }
    let results: Option<Vec<Option<i64>>> = row.try_get("results").ok()?;
    let record = row.try_get::<_, Option<Vec<u8>>>("payload").ok()?.map(Bytes::from);
    Some(match (results.as_deref(), record) {
        (None, record) => Outcome::Found(record.map(Row::Settled)),
        (Some(&[Some(token), Some(abandoned), last_heard]), Some(record)) => {
            let claim = ClaimRow { token: Token(token), abandoned: abandoned != 0, last_heard, record };
            Outcome::Found(Some(Row::Claim(claim)))
        }
        (Some(&[_]), None) => Outcome::Count(row.try_get("doubts").ok()?),
        _ => return None,
    })
}

pub(super) fn view(row: &tokio_postgres::Row) -> Option<View> {
    let [identity, now, ticked_at, horizon, wall] =
        row.try_get::<_, Vec<i64>>("results").ok()?.try_into().ok()?;
    Some(View {
        identity,
        clock: Clock { now, ticked_at, horizon },
        wall,
        lost_at: row.try_get("lost_at").ok()?,
        map_version: row.try_get("map_version").ok()?,
    })
}
