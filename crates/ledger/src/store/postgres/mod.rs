//! The store for a fleet: PostgreSQL 14 or later, alone or with synchronous standbys.

mod activity;
mod columns;
mod connection;
mod gather;
mod retention;
mod senders;
mod servers;
mod standby;
mod target;
mod timeout;
mod upgrade;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::ready;
use tokio::task::JoinSet;
use tokio_postgres::Row;
use tokio_postgres::types::ToSql;
use uuid::Uuid;

use self::columns::{Columns, lock_order, outcome, view};
use self::connection::Connection;
pub use self::gather::Gatherer;
use self::gather::{Batch, Pipeline, Search};
use self::servers::Servers;
pub(super) use self::target::{name, url_in};
use super::{Answer, Fence, Header, IfMissing, Op, Outcome, Pending, SESSION_MARK, Table};
use crate::key::KeyId;
use crate::{Error, clock};

/// Its commit waits for nothing, since the next batch's covers it.
const BOUND_RETENTION: &str = "
    WITH bounded AS (
        UPDATE larkwire.retention SET millis = greatest($1::bigint, least(millis, $2::bigint))
            WHERE id AND millis NOT BETWEEN $1 AND $2
    ) SELECT greatest($1, least(millis, $2)), set_config('synchronous_commit', 'off', true)
        FROM larkwire.retention WHERE id
";

const HAD_EARLIER_RELEASE: &str = "EXISTS (SELECT FROM larkwire.sessions WHERE id & 65535 <> $1)";

pub(super) struct Postgres {
    servers: Servers,
    /// Any failure ends it, and so starts a new search for the primary.
    route: Option<Route>,
    has_used_a_gatherer: bool,
    /// An edge's. An operator has none.
    retention: Option<Duration>,
    url: String,
    upgrade: Option<JoinSet<()>>,
    recording: Option<JoinSet<()>>,
}

/// How batches reach the primary.
enum Route {
    Direct(Arc<Connection>, Option<Search>),
    Gathered(Pipeline),
}

impl Postgres {
    pub(super) fn new(url: &str, if_missing: IfMissing, retention: Option<Duration>) -> Result<Self, Error> {
        Ok(Self {
            servers: Servers::new(url, if_missing)?,
            route: None,
            has_used_a_gatherer: false,
            retention,
            url: url.into(),
            upgrade: None,
            recording: None,
        })
    }

    pub(super) async fn send(&mut self, header: &Header, ops: &[Op]) -> Result<Pending, Error> {
        let route = self.take_route().await?;
        let pending = match &route {
            Route::Direct(connection, _) => ready(Ok(commit_alone(connection, header, ops).await?)).boxed(),
            Route::Gathered(pipeline) => pipeline.send(Batch { header: *header, ops: ops.into() }),
        };
        self.route = Some(route);
        Ok(pending)
    }

    pub(super) fn zone(&self) -> Option<Arc<str>> {
        self.servers.zone.clone()
    }

    pub(super) fn record_retention_again(&mut self) {
        let second = self.retention.and_then(|it| Self::new(&self.url, IfMissing::Fail, Some(it)).ok());
        self.recording = second.map(retention::record_again);
    }

    pub(super) fn disconnect(&mut self) {
        self.route = None;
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
        let rows = self.query(&sql, &[&first, &last, &limit]).await?;
        Ok(rows.iter().map(|row| KeyId(row.get::<_, Uuid>(0).into_bytes())).collect())
    }

    pub(super) async fn holds_any(&mut self, ranges: &[RangeInclusive<KeyId>]) -> Result<Vec<bool>, Error> {
        let sql = "SELECT EXISTS (SELECT FROM larkwire.claims WHERE id BETWEEN low AND high)
                OR EXISTS (SELECT FROM larkwire.settled WHERE id BETWEEN low AND high)
            FROM unnest($1::uuid[], $2::uuid[]) WITH ORDINALITY AS ranges (low, high, place) ORDER BY place";
        let (lows, highs): (Vec<_>, Vec<_>) =
            ranges.iter().map(|it| (Uuid::from_bytes(it.start().0), Uuid::from_bytes(it.end().0))).unzip();
        Ok(self.query(sql, &[&lows, &highs]).await?.iter().map(|row| row.get(0)).collect())
    }

    pub(super) async fn gaps(&mut self) -> Result<(bool, bool), Error> {
        let sql = format!(
            "SELECT swept > 0 OR EXISTS (SELECT FROM larkwire.losses), {HAD_EARLIER_RELEASE} FROM larkwire.ledger"
        );
        let row = self.query(&sql, &[&SESSION_MARK]).await?.pop().ok_or(Error::Damaged)?;
        Ok((row.get(0), row.get(1)))
    }

    /// Unlike a [`query`](Self::query), it leaves the search for a gatherer alone.
    pub(super) async fn had_earlier_release(&self) -> Option<bool> {
        let Some(Route::Direct(connection, _)) = &self.route else { return None };
        let sql = format!("SELECT {HAD_EARLIER_RELEASE}");
        Some(connection.query(&sql, &[&SESSION_MARK]).await.ok()?.pop()?.get(0))
    }

    /// Any `swept` above zero says that keys have been dropped.
    pub(super) async fn accept_loss(&mut self) -> Result<(), Error> {
        let sql =
            "UPDATE larkwire.ledger SET swept = 1 WHERE swept = 0 AND EXISTS (SELECT FROM larkwire.losses)";
        self.query(sql, &[]).await?;
        self.query("DELETE FROM larkwire.losses", &[]).await.map(drop)
    }

    pub(super) async fn date_loss(&mut self, at: i64) -> Result<(), Error> {
        let keep_the_later =
            "CREATE OR REPLACE FUNCTION larkwire.note_loss() RETURNS trigger LANGUAGE plpgsql AS $note$
            BEGIN
                DELETE FROM larkwire.losses WHERE noticed_at < NEW.now;
                INSERT INTO larkwire.losses SELECT NEW.now WHERE NOT EXISTS (SELECT FROM larkwire.losses);
                RETURN NULL;
            END $note$";
        self.query(keep_the_later, &[]).await?;
        self.query("UPDATE larkwire.losses SET noticed_at = $1", &[&at]).await.map(drop)
    }

    pub(super) async fn bound_retention(&mut self, least: i64, most: i64) -> Result<i64, Error> {
        self.query(BOUND_RETENTION, &[&least, &most]).await?.pop().map(|row| row.get(0)).ok_or(Error::Damaged)
    }

    pub(super) async fn read_map(&mut self) -> Result<(i64, Option<Vec<u8>>), Error> {
        let sql = "SELECT identity, (SELECT membership FROM larkwire.shard) FROM larkwire.ledger";
        self.query(sql, &[]).await?.pop().map(|row| (row.get(0), row.get(1))).ok_or(Error::Damaged)
    }

    pub(super) async fn write_map(
        &mut self,
        previous: i64,
        version: i64,
        record: &[u8],
    ) -> Result<bool, Error> {
        let rows =
            self.query("SELECT larkwire.write_map($1, $2, $3)", &[&previous, &version, &record]).await?;
        Ok(rows.first().is_some_and(|row| row.get(0)))
    }

    pub(super) async fn fence(&mut self, fence: Fence) -> Result<(), Error> {
        let event = match fence {
            Fence::Claims => "INSERT OR UPDATE OF token ON larkwire.claims",
            Fence::Everything => "INSERT OR UPDATE ON larkwire.sessions",
        };
        let sql = format!(
            "CREATE OR REPLACE TRIGGER fence BEFORE {event}
                WHEN (current_setting('larkwire.reads_maps', true) IS DISTINCT FROM 'on')
                EXECUTE FUNCTION larkwire.refuse()"
        );
        self.query(&sql, &[]).await.map(drop)
    }

    /// A gatherer takes only batches, so a session that does more stays direct.
    async fn query(&mut self, sql: &str, arguments: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>, Error> {
        let connection = match self.route.take() {
            Some(Route::Direct(connection, _)) => connection,
            _ => self.connect().await?,
        };
        let rows = connection.query(sql, arguments).await?;
        self.route = Some(Route::Direct(connection, None));
        Ok(rows)
    }

    async fn connect(&mut self) -> Result<Arc<Connection>, Error> {
        let connection = self.servers.connect_to_primary().await?;
        match self.retention {
            Some(retention) => {
                let rows = connection.query(BOUND_RETENTION, &[&clock::millis(retention), &i64::MAX]).await?;
                super::warn_if_outlasted(retention, rows.first().ok_or(Error::Damaged)?.get(0));
                self.upgrade = match connection.keeps_proofs {
                    true => None,
                    false => Some(upgrade::finish_later(Servers::new(&self.url, IfMissing::Fail)?)),
                };
            }
            // An operator's command has no heartbeat, and may be busy with another shard or a file for hours.
            None => _ = connection.query("SET idle_session_timeout = 0", &[]).await?,
        }
        Ok(Arc::new(connection))
    }

    async fn take_route(&mut self) -> Result<Route, Error> {
        let Some(mut route) = self.route.take() else {
            let connection = self.connect().await?;
            let search = Search::start(connection.clone(), self.has_used_a_gatherer);
            return Ok(Route::Direct(connection, Some(search)));
        };
        if let Route::Direct(_, Some(search)) = &mut route
            && let Some(link) = search.found()
        {
            // The loss of a gatherer says nothing against its server.
            self.servers.suspect = None;
            self.has_used_a_gatherer = true;
            route = Route::Gathered(Pipeline::new(link));
        }
        Ok(route)
    }
}

/// Commits a batch in a transaction of its own.
async fn commit_alone(connection: &Connection, header: &Header, ops: &[Op]) -> Result<Answer, Error> {
    let mut order: Vec<usize> = (0..ops.len()).collect();
    order.sort_by_key(|&index| lock_order(&ops[index]));
    let mut columns = Columns::default();
    order.iter().for_each(|&index| columns.push(&ops[index]));

    let arguments: [&(dyn ToSql + Sync); _] = [
        &header.session,
        &header.sequence,
        &header.confirmed,
        &header.spare_identity,
        &connection.replicated,
        &columns.kinds,
        &columns.keys,
        &columns.numbers,
        &columns.records,
    ];
    let rows = connection.commit(&connection.apply, &arguments).await?;

    let (state, rows) =
        rows.split_last().filter(|(_, rows)| rows.len() == ops.len()).ok_or(Error::Damaged)?;
    let mut outcomes = vec![Outcome::Applied; ops.len()];
    for (&index, row) in order.iter().zip(rows) {
        outcomes[index] = outcome(row).ok_or(Error::Damaged)?;
    }
    Ok((view(state).ok_or(Error::Damaged)?, outcomes))
}
