//! The store for a fleet: PostgreSQL 14 or later, alone or with synchronous standbys.

mod activity;
mod columns;
mod connection;
mod dial;
mod failovers;
mod gather;
mod home;
mod lookout;
mod senders;
mod servers;
mod standby;
mod target;
mod timeout;
mod url;
mod watches;

use std::sync::Arc;

use futures_util::FutureExt;
use tokio_postgres::{Row, Statement};
use tokio_util::task::AbortOnDropHandle;

use self::connection::Connection;
pub use self::gather::Gatherer;
use self::gather::{Pipeline, Search};
use self::lookout::Lookout;
use self::servers::Servers;
pub(super) use self::target::{name, url_in};
use super::{Batch, Dump, FORMAT, FORMER_FORMAT, IfMissing, Pending, Site, Upgrade};
use crate::Error;
use crate::clock::{Mark, Moment};

pub(crate) const SCHEMA: &str =
    concat!(include_str!("schema.sql"), include_str!("vacuum.sql"), include_str!("functions.sql"));
/// A vacuum against wraparound keeps these out for as long as it runs. A migration then does without them.
const VACUUM_SETTINGS: &str = include_str!("vacuum.sql");
const FUNCTIONS: &str = include_str!("functions.sql");
/// Processes that make tables take turns. The lock's number spells "larkwire".
pub(crate) const LOCK_SCHEMA: &str = "PERFORM pg_advisory_xact_lock(x'6c61726b77697265'::bigint)";

/// It lasts until the end of the transaction.
const AS_THE_OWNER: &str = "PERFORM set_config('role', tableowner, true) FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'ledger'";

pub(super) struct Postgres {
    servers: Servers,
    /// Any failure ends it, and so starts a new search for the primary.
    route: Option<Route>,
    /// For the primary of that route.
    lookout: Option<Arc<Lookout>>,
    has_used_a_gatherer: bool,
    client: Client,
    dump: Option<Dump>,
    /// A restore can leave a connection open, and only a new one looks for its [sign](home).
    may_be_restored: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Client {
    Edge,
    /// It has no heartbeat, and may be busy with another shard or a file for hours. It uses no gatherer.
    Operator,
}

/// How batches reach the primary.
enum Route {
    Direct { connection: Arc<Connection>, apply: Statement, search: Option<Search> },
    Gathered(Pipeline),
}

impl Postgres {
    pub(super) fn new(url: &str, if_missing: IfMissing, client: Client) -> Result<Self, Error> {
        let mut servers = Servers::new(url, if_missing)?;
        servers.addresses.are_judged = client == Client::Edge;
        Ok(Self {
            servers,
            route: None,
            lookout: None,
            has_used_a_gatherer: false,
            client,
            dump: None,
            may_be_restored: false,
        })
    }

    pub(super) async fn send(&mut self, batch: Batch) -> Result<Pending, Error> {
        let route = match self.route.take() {
            Some(route) if batch.header.follows => route,
            Some(route) if !self.may_be_restored => self.improve(route),
            _ => self.connect(batch.header.run).await?,
        };
        let pending = match &route {
            Route::Direct { connection, apply, .. } => {
                send_directly(connection.clone(), apply.clone(), batch)
            }
            Route::Gathered(pipeline) => pipeline.send(batch),
        };
        self.route = Some(route);
        Ok(match &self.lookout {
            Some(lookout) => lookout.clone().guard(pending),
            None => pending,
        })
    }

    /// One try at [`Session::upgrade`](super::Session::upgrade), which also installs this release's functions. It holds up
    /// batches for as long as one commit takes.
    pub(super) async fn upgrade(&mut self) -> Result<Upgrade, Error> {
        let connection = self.servers.connect_to_primary().await?;
        let pace_vacuums = format!(
            "DO $$ BEGIN {AS_THE_OWNER}; {VACUUM_SETTINGS} EXCEPTION WHEN lock_not_available THEN END $$"
        );
        connection.query(&pace_vacuums).await?;
        let survey =
            format!("SELECT format, ({}) FROM larkwire.ledger", super::last_unnoted("larkwire.runs"));
        let row = connection.query(&survey).await?.pop().ok_or(Error::Damaged)?;
        let was_needed = row.get::<_, i32>(0) == FORMER_FORMAT;
        // Batches lock `runs` first too.
        let sql = format!(
            "DO $upgrade$ BEGIN
                {LOCK_SCHEMA};
                {AS_THE_OWNER};
                LOCK TABLE larkwire.runs IN SHARE ROW EXCLUSIVE MODE;
                UPDATE larkwire.ledger SET format = {FORMAT} WHERE format = {FORMER_FORMAT};
                {FUNCTIONS}
            END $upgrade$"
        );
        connection.query(&sql).await?;
        Ok(Upgrade { was_needed, last_unnoted: row.get(1) })
    }

    /// The functions of format 3 serve format 2 as well.
    pub(super) async fn admit_format_2(&mut self) -> Result<(), Error> {
        let sql = format!(
            "DO $admit$ BEGIN
                {LOCK_SCHEMA};
                {AS_THE_OWNER};
                DROP TRIGGER IF EXISTS format_3 ON larkwire.runs;
                UPDATE larkwire.ledger SET format = {FORMER_FORMAT};
            END $admit$"
        );
        self.servers.connect_to_primary().await?.query(&sql).await.map(drop)
    }

    pub(super) async fn query_row(&mut self, sql: &str) -> Result<Row, Error> {
        self.servers.connect_to_primary().await?.query(sql).await?.pop().ok_or(Error::Damaged)
    }

    pub(super) fn site(&self) -> Site {
        self.servers.site.clone()
    }

    /// Why the primary takes no new payment. No gatherer works for such a one.
    pub(super) fn objection(&self) -> Option<Error> {
        match &self.route {
            Some(Route::Direct { connection, .. }) => connection.objection.clone(),
            Some(Route::Gathered(_)) | None => None,
        }
    }

    pub(super) fn has_found_a_gatherer(&self) -> bool {
        matches!(&self.route, Some(Route::Direct { search: Some(search), .. }) if search.is_over())
    }

    pub(super) fn judge_address(&mut self) {
        self.servers.addresses.are_judged = true;
        self.disconnect();
    }

    pub(super) fn note_commit(&mut self, batch: Mark, sent: Moment) {
        self.servers.addresses.last_commit = Some((batch, sent));
    }

    pub(super) fn disconnect(&mut self) {
        self.route = None;
    }

    pub(super) fn dump(&self) -> Option<Dump> {
        self.dump
    }

    pub(super) fn note_loss(&mut self) {
        self.may_be_restored = true;
    }

    fn improve(&mut self, mut route: Route) -> Route {
        if let Route::Direct { search: Some(search), .. } = &mut route
            && let Some(link) = search.found()
        {
            // The loss of a gatherer says nothing against its server.
            self.servers.suspect = None;
            self.has_used_a_gatherer = true;
            route = Route::Gathered(Pipeline::new(link));
        }
        route
    }

    async fn connect(&mut self, run: i64) -> Result<Route, Error> {
        let connection = Arc::new(self.servers.connect_to_primary().await?);
        let (apply, lookout) =
            tokio::try_join!(connection.prepare_apply(), self.servers.lookout(&connection))?;
        self.lookout = lookout;
        self.dump = connection.dump(run).await?;
        self.may_be_restored = false;
        let search = match self.client {
            // No gatherer works for such a primary.
            Client::Edge if connection.objection.is_some() => None,
            Client::Edge => Some(Search::start(connection.clone(), self.has_used_a_gatherer)),
            Client::Operator => connection.query("SET idle_session_timeout = 0").await.map(|_| None)?,
        };
        Ok(Route::Direct { connection, apply, search })
    }
}

/// The batch goes behind those in flight on the connection. Its time runs only from when its answer is waited for.
fn send_directly(connection: Arc<Connection>, apply: Statement, batch: Batch) -> Pending {
    let own = connection.clone();
    let commit = async move { columns::commit(&own, &apply, &[&batch]).await };
    let task = AbortOnDropHandle::new(tokio::spawn(commit));
    let answer = async { task.await.map_err(|_| Error::Damaged)??.pop().ok_or(Error::Damaged) };
    async move { connection.within_timeout(answer).await }.boxed()
}

/// A line to a ledger of any format, for statements that may be run twice. What they write is durable once a later
/// batch is.
pub(crate) struct Statements {
    servers: Servers,
    connection: Option<Connection>,
}

impl Statements {
    const TRIES: usize = 4;

    pub(crate) fn new(url: &str) -> Result<Self, Error> {
        Ok(Self { servers: Servers::new(url, IfMissing::Ignore)?, connection: None })
    }

    pub(crate) async fn query(&mut self, sql: &str) -> Result<Vec<Row>, Error> {
        for _ in 1..Self::TRIES {
            match self.try_query(sql).await {
                Err(Error::Unavailable(_)) => {}
                result => return result,
            }
        }
        self.try_query(sql).await
    }

    async fn try_query(&mut self, sql: &str) -> Result<Vec<Row>, Error> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.servers.connect_to_primary().await?,
        };
        let rows = connection.query(sql).await?;
        self.connection = Some(connection);
        Ok(rows)
    }
}
