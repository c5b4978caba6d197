//! One connection to a primary, checked and set up so that a commit that it reports cannot be lost.

use std::collections::HashMap;
use std::error::Error as _;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use futures_util::TryFutureExt;
use futures_util::future::{OptionFuture, join3};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{AsyncMessage, Client, Row, Statement};
use tokio_util::either::Either;

use super::activity::end_stranded_batches;
use super::dial::{Socket, dial};
use super::target::Target;
use super::timeout::with_timeout;
use super::{LOCK_SCHEMA, SCHEMA, failovers, home, senders};
use crate::store::{Batches, Dump, FORMAT, IfMissing, Site, check_format};
use crate::{Error, random};

/// What the ledger relies on, whatever the server's, the database's or the role's defaults are.
const SESSION_SETTINGS: &str = "
    SET default_transaction_isolation = 'read committed';
    SET search_path = pg_catalog;
    -- The only sign of a cancelled wait for the standby is a warning.
    SET client_min_messages = warning;
    -- A batch that waits behind a stalled commit ends, and frees its connection.
    SET lock_timeout = '2s';
    -- The connections of edges that are paused or gone are closed. A live edge is never idle.
    SET idle_session_timeout = '30s';
    SET tcp_user_timeout = '10s';
    SET tcp_keepalives_idle = '4s';
    SET tcp_keepalives_interval = '2s';
    -- `unsettled` can look empty to the planner and yet be full of dead rows. The huge cost that this
    -- puts on the remaining scans would switch compilation on.
    SET enable_seqscan = off;
    SET enable_bitmapscan = off;
    SET jit = off;
    SET plan_cache_mode = force_generic_plan;
";

const WAITS_FOR_STANDBY: &str = "current_setting('synchronous_standby_names') <> ''";

const IS_READ_ONLY: &str = "current_setting('transaction_read_only')::boolean
    OR current_setting('larkwire.on_trial', true) IS NOT DISTINCT FROM 'on'";

const LEDGER_EXISTS: &str =
    "EXISTS (SELECT FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'ledger')";

/// A subscriber takes writes, and has its original's clock and latest batches, so nothing else shows that it is a copy.
const FOLLOWS_ANOTHER: &str = "EXISTS (
    SELECT FROM pg_subscription_rel JOIN pg_subscription ON pg_subscription.oid = srsubid
        JOIN pg_class ON pg_class.oid = srrelid
    WHERE subenabled AND relnamespace = to_regnamespace('larkwire') AND relname IN ('ledger', 'runs')
)";

/// A connection to any server, not yet checked.
pub(super) struct Login {
    server: usize,
    name: String,
    dialled: Option<IpAddr>,
    client: Client,
    warning: Arc<Mutex<Option<String>>>,
    /// Dropping it closes the socket, even in mid-query.
    _socket_task: JoinSet<()>,
}

/// How a server stands at one moment.
pub(super) struct Facts {
    pub(super) is_standby: bool,
    /// As a new primary is until a standby follows it.
    pub(super) is_read_only: bool,
    /// Whether `synchronous_standby_names` is set.
    pub(super) waits_for_standby: bool,
    /// Any one of [`senders::standbys`].
    pub(super) standby: Option<String>,
    pub(super) has_had_a_standby: bool,
    has_unsafe_failovers: bool,
    site: Site,
    version: i32,
    synchronous_commit: String,
}

pub(super) struct Connection {
    /// Its index in [`Target::servers`].
    pub(super) server: usize,
    /// Whether commits waited for a standby when it was opened. Every commit checks that this is still right.
    pub(super) replicated: bool,
    /// Why the server takes no new payment. Every commit checks this too.
    pub(super) objection: Option<Error>,
    /// The server's settings `larkwire.zone` and `larkwire.region`.
    pub(super) site: Site,
    /// The ledger was restored from a dump, and 0.5.0 noticed that.
    is_copy: bool,
    login: Login,
    sweep: Statement,
    /// Whether its last commit succeeded.
    is_flowing: AtomicBool,
    /// It gives that of the streams, which on a lone server is empty, and the time.
    fingerprint: Statement,
    /// The fingerprint of the server's streams when they were last found in order.
    checked_streams: Mutex<String>,
}

impl Login {
    pub(super) async fn new(target: &Target, server: usize) -> Result<Self, Error> {
        let address = &target.servers[server];
        let (socket, trial) = dial(&address.host, address.port, &address.turn)
            .await
            .map_err(|error| Error::Unavailable(error.to_string()))?;
        let dialled =
            if let Either::Left(tcp) = &socket { tcp.peer_addr().ok().map(|peer| peer.ip()) } else { None };
        let tls = MakeTlsConnect::<Socket>::make_tls_connect(&mut target.tls()?, address.tls_name())
            .map_err(|error| Error::Unusable(error.to_string()))?;
        let (client, mut socket) = target.config.connect_raw(socket, tls).await.map_err(login_error)?;
        trial.passed();

        let warning = Arc::new(Mutex::new(None));
        let mut socket_task = JoinSet::new();
        let heard = warning.clone();
        // A notice is handed over before any message that follows it, so before the query's end.
        socket_task.spawn(async move {
            while let Some(Ok(message)) = poll_fn(|cx| socket.poll_message(cx)).await {
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                {
                    *heard.lock() = Some(notice.message().to_owned());
                }
            }
        });

        Ok(Self { server, name: address.to_string(), dialled, client, warning, _socket_task: socket_task })
    }

    /// It takes one round trip.
    pub(super) async fn query(&self, sql: &str) -> Result<Vec<Row>, Error> {
        self.client.query_typed(sql, &[]).await.map_err(query_error)
    }

    /// How many sessions the server has, if it still takes no writes. This costs it far less than its [`Facts`].
    pub(super) async fn sessions_while_read_only(&self) -> Result<Option<u32>, Error> {
        let sql = format!("SELECT {IS_READ_ONLY}, count(*)::integer FROM pg_stat_get_backend_idset()");
        let row = ask(&self.client, &sql).await?;
        Ok(if row.get(0) { Some(row.get::<_, i32>(1).cast_unsigned()) } else { None })
    }

    /// That on which the server takes commits. Each promotion begins a later one.
    pub(super) async fn timeline(&self) -> Result<i64, Error> {
        let sql = format!(
            "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint WHERE NOT ({IS_READ_ONLY})"
        );
        Ok(ask(&self.client, &sql).await?.get(0))
    }

    pub(super) async fn facts(&self) -> Result<Facts, Error> {
        let sql = format!(
            "SELECT pg_is_in_recovery(), {WAITS_FOR_STANDBY}, ({} LIMIT 1),
                current_setting('server_version_num')::integer, current_setting('synchronous_commit'),
                current_setting('larkwire.zone', true),
                {IS_READ_ONLY}, current_setting('larkwire.region', true), {}, {}",
            senders::standbys(),
            failovers::HAS_HAD_A_STANDBY,
            failovers::are_unsafe(),
        );
        let row = ask(&self.client, &sql).await?;
        let name = |column: usize| row.get::<_, Option<&str>>(column).map(Arc::from);
        Ok(Facts {
            is_standby: row.get(0),
            waits_for_standby: row.get(1),
            standby: row.get(2),
            version: row.get(3),
            synchronous_commit: row.get(4),
            site: Site { zone: name(5), region: name(7) },
            is_read_only: row.get(6),
            has_had_a_standby: row.get(8),
            has_unsafe_failovers: row.get(9),
        })
    }

    /// Sets up a login at a primary.
    pub(super) async fn into_connection(
        self,
        facts: &Facts,
        if_missing: IfMissing,
        addresses: &home::Addresses,
    ) -> Result<Connection, Error> {
        let settings = format!("{SESSION_SETTINGS} SET synchronous_commit = {}", commit_level(facts)?);
        let replicated = facts.waits_for_standby;
        let client = &self.client;
        let sweep = end_stranded_batches();
        let streams = if replicated { senders::FINGERPRINT } else { "SELECT ''" };
        let fingerprint = format!("{streams}, clock_timestamp()");
        // These leave together and in this order, since the server may be far away.
        let ((), is_copy, sweep, fingerprint, checked_streams) = tokio::try_join!(
            biased;
            client.batch_execute(&settings).map_err(query_error),
            check_ledger(client, if_missing, addresses),
            client.prepare(&sweep).map_err(query_error),
            client.prepare(&fingerprint).map_err(query_error),
            async { if replicated { check_streams(client).await } else { Ok(String::new()) } },
        )?;
        // Warnings so far were about logging in or creating tables. The first batch's commit covers those.
        self.warning.lock().take();
        Ok(Connection {
            server: self.server,
            replicated,
            objection: facts.has_unsafe_failovers.then(|| failovers::objection(&self.name, replicated)),
            site: facts.site.clone(),
            is_copy,
            login: self,
            sweep,
            is_flowing: false.into(),
            fingerprint,
            checked_streams: checked_streams.into(),
        })
    }
}

impl Connection {
    /// The statement for [`commit`](Self::commit). Its first argument is [`replicated`](Self::replicated). On a lone
    /// server, each commit looks for a standby that has joined since.
    pub(super) async fn prepare_apply(&self) -> Result<Statement, Error> {
        let needs_standby =
            if self.replicated { "$1".into() } else { format!("$1 OR EXISTS ({})", senders::standbys()) };
        // `activity.rs` knows a batch by the function's name, and the server shows only the start of a statement.
        let sql = format!(
            "SELECT *, {}, now() AS began
            FROM larkwire.apply_batches({needs_standby}, $2, $3, $4, $5, $6, $7, $8, $9)",
            replication()
        );
        self.within_timeout(async { self.login.client.prepare(&sql).await.map_err(query_error) }).await
    }

    /// Fails if the connection is lost, or was opened for another kind of replication than the server has now.
    /// Call it only between commits: it forgets the warning that failed one.
    pub(super) async fn check(&self) -> Result<(), Error> {
        self.check_replication(&self.query(&format!("SELECT {}", replication())).await?)?;
        if self.replicated {
            self.within_timeout(check_streams(&self.login.client)).await?;
        }
        self.login.warning.lock().take();
        Ok(())
    }

    /// Only a new connection finds out whether a changed setting has taken effect.
    fn check_replication(&self, rows: &[Row]) -> Result<(), Error> {
        if rows.last().is_some_and(|row| row.get::<_, bool>("replicated") != self.replicated) {
            return Err(Error::Unavailable("synchronous_standby_names has changed".into()));
        }
        if rows.last().is_some_and(|row| row.get::<_, bool>("is_unsafe") != self.objection.is_some()) {
            return Err(Error::Unavailable("what is known of its failovers has changed".into()));
        }
        Ok(())
    }

    /// Bounds the wait for `work`, and names the server in its errors.
    pub(super) async fn within_timeout<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        with_timeout(&self.login.name, work).await
    }

    /// Runs and commits a write, behind any others that are in flight. Gives its rows, and the server's time after it.
    ///
    /// A look for stranded batches reads every session. So it is made only for a write that `ticks`, as few edges' do, and
    /// where one may be in the way.
    pub(super) async fn commit(
        &self,
        statement: &Statement,
        ticks: bool,
        arguments: &[&(dyn ToSql + Sync)],
    ) -> Result<(Vec<Row>, SystemTime), Error> {
        let sweeps = ticks || !self.is_flowing.load(Relaxed);
        // All three are sent at once, in this order. Whoever released the commit shows only after it.
        let client = &self.login.client;
        let (_, rows, after) = join3(
            OptionFuture::from(sweeps.then(|| client.execute(&self.sweep, &[]))),
            client.query(statement, arguments),
            client.query_one(&self.fingerprint, &[]),
        )
        .await;
        self.is_flowing.store(rows.is_ok(), Relaxed);
        let rows = rows.map_err(query_error)?;
        let after = after.map_err(query_error)?;
        if *self.checked_streams.lock() != after.get::<_, &str>(0) {
            self.commit_among_checked_streams().await?;
        }
        // That warning has no code of its own and its text is translated, so every warning counts. Nothing shows which
        // of the commits in flight it is about, so it fails them all.
        if let Some(warning) = &*self.login.warning.lock() {
            return Err(Error::Unavailable(format!("a commit may not be replicated: {warning}")));
        }
        self.check_replication(&rows)?;
        Ok((rows, after.get(1)))
    }

    /// After a change of the streams, nothing shows who released a commit. So another follows it.
    async fn commit_among_checked_streams(&self) -> Result<(), Error> {
        let client = &self.login.client;
        loop {
            let checked = check_streams(client).await?;
            client.batch_execute(senders::COMMIT_AGAIN).await.map_err(query_error)?;
            let after: String = client.query_one(&self.fingerprint, &[]).await.map_err(query_error)?.get(0);
            if checked == after {
                *self.checked_streams.lock() = checked;
                return Ok(());
            }
        }
    }

    pub(super) async fn query(&self, sql: &str) -> Result<Vec<Row>, Error> {
        self.within_timeout(self.login.query(sql)).await
    }

    pub(super) async fn timeline(&self) -> Result<i64, Error> {
        self.within_timeout(self.login.timeline()).await
    }

    /// The dump that the store was restored from, as it concerns `run`.
    pub(super) async fn dump(&self, run: i64) -> Result<Option<Dump>, Error> {
        if !self.is_copy {
            return Ok(None);
        }
        let sql = format!(
            "SELECT coalesce({}, 0), coalesce({}, 0) FROM (SELECT {run} AS id) AS runs",
            home::COPIED,
            home::COPIED_AT
        );
        let row = self.query(&sql).await?.pop().ok_or(Error::Damaged)?;
        Ok(Some(Dump { last_batch: row.get(0), noticed_at: row.get(1) }))
    }

    /// What the store has of each of these runs that it knows.
    pub(super) async fn last_batches(&self, runs: &[i64]) -> Result<HashMap<i64, Batches>, Error> {
        if runs.is_empty() {
            return Ok(HashMap::new());
        }
        let runs = Vec::from_iter(runs.iter().map(i64::to_string)).join(",");
        let copied = if self.is_copy { home::COPIED } else { "NULL::bigint" };
        let sql =
            format!("SELECT id, coalesce({copied}, 0), sequence FROM larkwire.runs WHERE id IN ({runs})");
        let rows = self.query(&sql).await?;
        Ok(rows.iter().map(|row| (row.get(0), Batches { copied: row.get(1), last: row.get(2) })).collect())
    }

    /// The address at which the server was dialled, unless that was a Unix socket.
    pub(super) fn dialled(&self) -> Option<IpAddr> {
        self.login.dialled
    }

    /// Feeds one row to a binary `COPY FROM STDIN`.
    pub(super) async fn copy_row(
        &self,
        sql: &str,
        types: &[Type],
        row: &[&(dyn ToSql + Sync)],
    ) -> Result<(), Error> {
        let copy = async {
            let mut writer = pin!(BinaryCopyInWriter::new(self.login.client.copy_in(sql).await?, types));
            writer.as_mut().write(row).await?;
            writer.finish().await.map(drop)
        };
        self.within_timeout(async { copy.await.map_err(query_error) }).await
    }
}

/// The columns for [`Connection::check_replication`].
fn replication() -> String {
    format!("{WAITS_FOR_STANDBY} AS replicated, {} AS is_unsafe", failovers::are_unsafe())
}

async fn check_streams(client: &Client) -> Result<String, Error> {
    senders::check(&ask(client, &senders::survey()).await?)
}

async fn ask(client: &Client, sql: &str) -> Result<Row, Error> {
    client.query_typed_one(sql, &[]).await.map_err(query_error)
}

/// The `synchronous_commit` for a session. Setting it there keeps a reload from lowering it.
pub(super) fn commit_level(facts: &Facts) -> Result<&str, Error> {
    if facts.version < 140_000 {
        return Err(Error::Unusable("the ledger needs PostgreSQL 14 or later".into()));
    }
    match facts.synchronous_commit.as_str() {
        // Only a standby replays. A backup or an archiver reports that it has flushed.
        "on" | "remote_apply" if facts.waits_for_standby => Ok("remote_apply"),
        "on" | "remote_apply" | "local" | "remote_write" if !facts.waits_for_standby => Ok("on"),
        level => Err(Error::Unusable(format!(
            "synchronous_commit is {level}, which can lose payments; set it to on"
        ))),
    }
}

/// Returns whether the ledger is a dump that 0.5.0 [noticed](home::settle).
async fn check_ledger(
    client: &Client,
    if_missing: IfMissing,
    addresses: &home::Addresses,
) -> Result<bool, Error> {
    let row = ask(client, &format!("SELECT {LEDGER_EXISTS}, {FOLLOWS_ANOTHER}")).await?;
    let exists: bool = row.get(0);
    if row.get(1) {
        return Err(Error::Unusable(
            "it follows another ledger by logical replication, so a payment could run on both; name that one, or \
             to move here, stop every edge, let this copy catch up and drop its subscription"
                .into(),
        ));
    }
    match (exists, if_missing) {
        (true, IfMissing::Ignore) => return Ok(false),
        (true, _) => {}
        (false, IfMissing::Fail | IfMissing::Ignore) => {
            return Err(Error::Unavailable(
                "this database holds no Larkwire ledger; check the URL, and for a new ledger run `larkwire ledger init`".into(),
            ));
        }
        (false, IfMissing::Create) => {
            let create = format!(
                "DO $create$ BEGIN
                    {LOCK_SCHEMA};
                    IF NOT {LEDGER_EXISTS} THEN
                        {SCHEMA}
                        INSERT INTO larkwire.ledger VALUES ({FORMAT}, {}, larkwire.wall(), larkwire.wall());
                    END IF;
                END $create$",
                random::identity(),
            );
            client.batch_execute(&create).await.map_err(query_error)?;
        }
    }
    let (format, is_copy) = tokio::try_join!(
        biased;
        ask(client, "SELECT format FROM larkwire.ledger"),
        home::settle(client, addresses).map_err(query_error),
    )?;
    check_format(format.try_get(0).map_err(|_| Error::Damaged)?)?;
    Ok(is_copy)
}

/// A login fails for good unless the network failed or the server asked for a later try.
fn login_error(error: tokio_postgres::Error) -> Error {
    let io_error = error.source().and_then(|source| source.downcast_ref::<io::Error>());
    // tokio-rustls reports a bad certificate as invalid data.
    let network_failed =
        error.is_closed() || io_error.is_some_and(|io| io.kind() != io::ErrorKind::InvalidData);
    match error.source() {
        Some(cause) if error.code().is_none() && !network_failed => Error::Unusable(format!(
            "{error}: {cause}; the URL takes sslrootcert=FILE for a private CA, and sslmode=disable for no TLS"
        )),
        _ => query_error(error),
    }
}

fn query_error(error: tokio_postgres::Error) -> Error {
    const NEEDS_A_PERSON: [SqlState; 5] = [
        SqlState::CONFIG_FILE_ERROR,
        SqlState::INSUFFICIENT_PRIVILEGE,
        SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
        SqlState::INVALID_CATALOG_NAME,
        SqlState::INVALID_PASSWORD,
    ];
    match (error.as_db_error(), error.source()) {
        (Some(error), _) if NEEDS_A_PERSON.contains(error.code()) => Error::Unusable(error.message().into()),
        (Some(error), _) => Error::Unavailable(error.message().into()),
        (None, Some(cause)) => Error::Unavailable(format!("{error}: {cause}")),
        (None, None) => Error::Unavailable(error.to_string()),
    }
}
