//! The store for a fleet: PostgreSQL 14 or later, alone or with synchronous standbys.

mod connection;
mod target;

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tokio_postgres::types::ToSql;
use uuid::Uuid;

use self::connection::Connection;
use self::target::Target;
use super::{ClaimRow, EXPIRY_STEP, Header, IfMissing, KeyOp, Op, Outcome, Row, SESSION_LIFE, Table, Token};
use crate::Error;
use crate::clock::{Clock, SILENCE, View};
use crate::key::KeyId;

/// How long a server may take to accept a connection or commit a batch before the others are tried.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long the other servers get to answer first, after one has failed a batch. A deposed primary may
/// well go on accepting connections.
const HEAD_START: Duration = Duration::from_millis(500);

pub(super) struct Postgres {
    target: Target,
    if_missing: IfMissing,
    connection: Option<Connection>,
    last_server: Option<usize>,
    /// Once there is any sign of a replica, no commit counts unless it waits for one.
    needs_standby: bool,
}

impl Postgres {
    pub(super) fn new(url: &str, if_missing: IfMissing) -> Result<Self, Error> {
        let target = Target::parse(url)?;
        Ok(Self {
            needs_standby: target.servers.len() > 1,
            target,
            if_missing,
            connection: None,
            last_server: None,
        })
    }

    pub(super) async fn commit(
        &mut self,
        header: &Header,
        ops: &[Op],
    ) -> Result<(View, Vec<Outcome>), Error> {
        // Every batch locks keys in the same order, and the ledger's row last, so none can deadlock.
        let mut order: Vec<usize> = (0..ops.len()).collect();
        order.sort_by_key(|&index| key_of(&ops[index]).map_or((1, None), |id| (0, Some(id))));
        let mut columns = Columns::default();
        order.iter().for_each(|&index| columns.push(&ops[index]));

        let connection = self.take_connection().await?;
        let arguments: [&(dyn ToSql + Sync); _] = [
            &header.session,
            &header.sequence,
            &header.confirmed,
            &header.spare_identity,
            &self.needs_standby,
            &columns.kinds,
            &columns.keys,
            &columns.numbers,
            &columns.records,
        ];
        let rows = self.patiently(connection.server, connection.apply(&arguments)).await?;
        self.connection = Some(connection);

        let (state, rows) =
            rows.split_last().filter(|(_, rows)| rows.len() == ops.len()).ok_or(Error::Damaged)?;
        let mut outcomes = vec![Outcome::Applied; ops.len()];
        for (&index, row) in order.iter().zip(rows) {
            outcomes[index] = outcome(row).ok_or(Error::Damaged)?;
        }
        Ok((view(state).ok_or(Error::Damaged)?, outcomes))
    }

    pub(super) async fn scan(
        &mut self,
        table: Table,
        range: RangeInclusive<KeyId>,
        limit: i64,
    ) -> Result<Vec<KeyId>, Error> {
        let sql = format!(
            "SELECT id FROM larkwire.{} WHERE id BETWEEN $1 AND $2 ORDER BY id LIMIT $3",
            table.name()
        );
        let [first, last] = [range.start(), range.end()].map(|id| Uuid::from_bytes(id.0));
        let connection = self.take_connection().await?;
        let rows =
            self.patiently(connection.server, connection.query(&sql, &[&first, &last, &limit])).await?;
        self.connection = Some(connection);
        Ok(rows.iter().map(|row| KeyId(row.get::<_, Uuid>(0).into_bytes())).collect())
    }

    /// The caller puts the connection back only after a success, so any failure starts a new search.
    async fn take_connection(&mut self) -> Result<Connection, Error> {
        if let Some(connection) = self.connection.take() {
            return Ok(connection);
        }
        let connection = self.find_primary().await?;
        self.last_server = Some(connection.server);
        self.needs_standby |= connection.replicated;
        Ok(connection)
    }

    /// Asks all servers at once, so that a silent one delays nothing.
    async fn find_primary(&self) -> Result<Connection, Error> {
        let servers = self.target.servers.len();
        let attempt = async |server| {
            if servers > 1 && self.last_server == Some(server) {
                sleep(HEAD_START).await;
            }
            self.patiently(server, Connection::open(&self.target, server, self.if_missing)).await
        };
        let mut attempts: FuturesUnordered<_> = (0..servers).map(attempt).collect();
        let mut reasons = Vec::new();
        while let Some(result) = attempts.next().await {
            match result {
                Ok(connection) => return Ok(connection),
                Err(error) => reasons.push(error),
            }
        }
        if let Some(error) = reasons.iter().find(|error| !matches!(error, Error::Unavailable(_))) {
            return Err(error.clone());
        }
        let mut reasons: Vec<&str> = reasons.iter().filter_map(Error::reason).collect();
        reasons.sort_unstable();
        Err(Error::Unavailable(reasons.join("; ")))
    }

    /// Bounds the wait for `work`, and names the server in its errors.
    async fn patiently<T>(
        &self,
        server: usize,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let server = &self.target.servers[server];
        match timeout(PATIENCE, work).await {
            Ok(Err(Error::Unavailable(reason))) => Err(Error::Unavailable(format!("{server}: {reason}"))),
            Ok(Err(Error::Unusable(reason))) => Err(Error::Unusable(format!("{server}: {reason}"))),
            Ok(result) => result,
            Err(_) => Err(Error::Unavailable(format!("{server}: no answer within {PATIENCE:?}"))),
        }
    }
}

/// A batch as the arrays that `larkwire.apply` takes.
#[derive(Default)]
struct Columns<'a> {
    kinds: Vec<&'static str>,
    keys: Vec<Option<Uuid>>,
    numbers: Vec<i64>,
    records: Vec<Option<&'a [u8]>>,
}

impl<'a> Columns<'a> {
    fn push(&mut self, op: &'a Op) {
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
        };
        self.kinds.push(kind);
        self.keys.push(key_of(op).map(|id| Uuid::from_bytes(id.0)));
        self.numbers.extend(numbers);
        self.numbers.resize(4 * self.kinds.len(), 0);
        self.records.push(record.map(|record| &record[..]));
    }
}

fn key_of(op: &Op) -> Option<KeyId> {
    if let Op::Key(id, _) = op { Some(*id) } else { None }
}

fn outcome(row: &tokio_postgres::Row) -> Option<Outcome> {
    if row.try_get("applied").ok()? {
        return Some(Outcome::Applied);
    }
    let results: Option<Vec<Option<i64>>> = row.try_get("results").ok()?;
    let record = row.try_get::<_, Option<Vec<u8>>>("payload").ok()?.map(Bytes::from);
    Some(match (results.as_deref(), record) {
        (None, record) => Outcome::Found(record.map(Row::Settled)),
        (Some(&[Some(token), Some(abandoned), last_heard]), Some(record)) => {
            let claim = ClaimRow { token: Token(token), abandoned: abandoned != 0, last_heard, record };
            Outcome::Found(Some(Row::Claim(claim)))
        }
        (Some(&[Some(count)]), None) => Outcome::Count(count),
        _ => return None,
    })
}

fn view(row: &tokio_postgres::Row) -> Option<View> {
    let [identity, now, ticked_at, horizon, wall] =
        row.try_get::<_, Vec<i64>>("results").ok()?.try_into().ok()?;
    Some(View { identity, clock: Clock { now, ticked_at, horizon }, wall })
}
