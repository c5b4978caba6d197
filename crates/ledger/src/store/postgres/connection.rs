//! One connection to a primary, checked and set up so that a commit that it reports cannot be lost.

use std::error::Error as _;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::{TcpStream, UnixStream};
use tokio::task::JoinSet;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::config::Host;
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{AsyncMessage, Client, Row, Statement};
use tokio_util::either::Either;

use super::patiently;
use super::target::{Server, Target};
use crate::store::{FORMAT, IfMissing, check_format};
use crate::{Error, clock};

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
    -- `claims` can look empty to the planner and yet be full of dead rows. The huge cost that this
    -- puts on the remaining scans would switch compilation on.
    SET enable_seqscan = off;
    SET enable_bitmapscan = off;
    SET jit = off;
    SET plan_cache_mode = force_generic_plan;
";

/// Backups and logical subscribers stream WAL too, but nobody fails over to them.
const SERVER_FACTS: &str = "
    SELECT pg_is_in_recovery() AS standby,
        current_setting('server_version_num')::integer AS version,
        current_setting('synchronous_commit') AS synchronous_commit,
        current_setting('synchronous_standby_names') <> ''
            OR EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity AS sender USING (pid)
                       WHERE datid IS NULL AND sender.application_name NOT IN ('pg_basebackup', 'pg_receivewal'))
            OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary AND NOT active)
            AS replicated
";

const LEDGER_EXISTS: &str =
    "EXISTS (SELECT FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'ledger')";

pub(super) struct Connection {
    /// Its index in [`Target::servers`].
    pub(super) server: usize,
    /// Whether the server shows any sign of having standbys.
    pub(super) replicated: bool,
    /// The call of `larkwire.apply` on one batch.
    pub(super) apply: Statement,
    name: String,
    client: Client,
    warning: Arc<Mutex<Option<String>>>,
    /// Dropping it closes the socket, even in mid-query.
    _socket_task: JoinSet<()>,
}

impl Connection {
    pub(super) async fn open(target: &Target, server: usize, if_missing: IfMissing) -> Result<Self, Error> {
        let address = &target.servers[server];
        let socket = dial(address).await.map_err(|error| Error::Unavailable(error.to_string()))?;
        let tls = MakeTlsConnect::<Socket>::make_tls_connect(&mut target.tls.clone(), address.tls_name())
            .map_err(|error| Error::Unusable(error.to_string()))?;
        let (client, mut socket) = target.config.connect_raw(socket, tls).await.map_err(login_error)?;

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

        let replicated = check_server(&client, target.servers.len() > 1).await?;
        client.batch_execute(SESSION_SETTINGS).await.map_err(query_error)?;
        check_ledger(&client, if_missing).await?;
        let apply = client.prepare("SELECT * FROM larkwire.apply($1, $2, $3, $4, $5, $6, $7, $8, $9)");
        let apply = apply.await.map_err(query_error)?;
        // Warnings so far were about logging in or creating tables. The first batch's commit covers those.
        warning.lock().take();
        Ok(Self {
            server,
            replicated,
            apply,
            name: address.to_string(),
            client,
            warning,
            _socket_task: socket_task,
        })
    }

    /// Runs and commits a write. The rows arrive before the commit, but the client returns only after it.
    pub(super) async fn commit(
        &self,
        statement: &Statement,
        arguments: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, Error> {
        let commit = async {
            let rows = self.client.query(statement, arguments).await.map_err(query_error)?;
            // That warning has no code of its own and its text is translated, so every warning counts.
            match self.warning.lock().take() {
                Some(warning) => {
                    Err(Error::Unavailable(format!("a commit may not be replicated: {warning}")))
                }
                None => Ok(rows),
            }
        };
        patiently(&self.name, commit).await
    }

    pub(super) async fn prepare(&self, sql: &str) -> Result<Statement, Error> {
        patiently(&self.name, async { self.client.prepare(sql).await.map_err(query_error) }).await
    }

    pub(super) async fn query(
        &self,
        sql: &str,
        arguments: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, Error> {
        patiently(&self.name, async { self.client.query(sql, arguments).await.map_err(query_error) }).await
    }

    /// Feeds one row to a binary `COPY FROM STDIN`.
    pub(super) async fn copy_row(
        &self,
        sql: &str,
        types: &[Type],
        row: &[&(dyn ToSql + Sync)],
    ) -> Result<(), Error> {
        let copy = async {
            let mut writer = pin!(BinaryCopyInWriter::new(self.client.copy_in(sql).await?, types));
            writer.as_mut().write(row).await?;
            writer.finish().await.map(drop)
        };
        patiently(&self.name, async { copy.await.map_err(query_error) }).await
    }
}

type Socket = Either<TcpStream, UnixStream>;

async fn dial(server: &Server) -> io::Result<Socket> {
    Ok(match &server.host {
        Host::Tcp(name) => {
            let socket = TcpStream::connect((name.as_str(), server.port)).await?;
            socket.set_nodelay(true)?;
            Either::Left(socket)
        }
        Host::Unix(folder) => {
            Either::Right(UnixStream::connect(folder.join(format!(".s.PGSQL.{}", server.port))).await?)
        }
    })
}

/// Returns whether the server is replicated. `larkwire.apply` checks the settings that can change later.
async fn check_server(client: &Client, has_peers: bool) -> Result<bool, Error> {
    let facts = client.query_one(SERVER_FACTS, &[]).await.map_err(query_error)?;
    if facts.get("standby") {
        return Err(Error::Unavailable("it is a standby".into()));
    }
    if facts.get::<_, i32>("version") < 140_000 {
        return Err(Error::Unusable("the ledger needs PostgreSQL 14 or later".into()));
    }
    let replicated = has_peers || facts.get("replicated");
    // Setting the level for the session keeps a reload from lowering it.
    let pin = match facts.get("synchronous_commit") {
        "remote_apply" => "SET synchronous_commit = remote_apply",
        "on" => "SET synchronous_commit = on",
        "local" | "remote_write" if !replicated => "SET synchronous_commit = on",
        level => {
            return Err(Error::Unusable(format!(
                "synchronous_commit is {level}, which can lose payments; set it to on"
            )));
        }
    };
    client.batch_execute(pin).await.map_err(query_error)?;
    Ok(replicated)
}

async fn check_ledger(client: &Client, if_missing: IfMissing) -> Result<(), Error> {
    let exists: bool =
        client.query_one(&format!("SELECT {LEDGER_EXISTS}"), &[]).await.map_err(query_error)?.get(0);
    if !exists && if_missing == IfMissing::Fail {
        return Err(Error::Unusable("this database holds no Larkwire ledger".into()));
    }
    if !exists && if_missing == IfMissing::Wait {
        return Err(Error::Unavailable("no edge has created the ledger yet".into()));
    }
    if !exists {
        // Edges that start together take turns. The lock's number spells "larkwire".
        let create = format!(
            "DO $create$ BEGIN
                PERFORM pg_advisory_xact_lock(x'6c61726b77697265'::bigint);
                IF NOT {LEDGER_EXISTS} THEN
                    {schema}
                    INSERT INTO larkwire.ledger VALUES ({FORMAT}, {identity}, larkwire.wall(), larkwire.wall(), 0, 0);
                END IF;
            END $create$",
            schema = include_str!("schema.sql"),
            identity = clock::new_identity(),
        );
        client.batch_execute(&create).await.map_err(query_error)?;
    }
    let format = client.query_one("SELECT format FROM larkwire.ledger", &[]).await.map_err(query_error)?;
    check_format(format.try_get(0).map_err(|_| Error::Damaged)?)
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
