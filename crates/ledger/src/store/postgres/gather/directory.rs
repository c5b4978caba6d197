//! How edges learn of gatherers: from a table on the primary.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::select_ok;
use tokio::time::sleep;
use tokio_postgres::types::Type;
use tokio_util::task::AbortOnDropHandle;

use super::link::{Credential, Link};
use crate::Error;
use crate::store::postgres::LOCK_SCHEMA;
use crate::store::postgres::activity::ACTIVITY;
use crate::store::postgres::connection::Connection;

/// The table is no part of the ledger's format. Being unlogged keeps its keys out of the WAL, standbys and
/// base backups, and row security keeps them from roles that may read every table. It belongs to the ledger's
/// owner, whichever login made it, or edges and dumps could not read it.
const CREATE: &str = "
    IF NOT EXISTS (SELECT FROM pg_tables WHERE schemaname = 'larkwire' AND tablename = 'gatherers') THEN
        CREATE UNLOGGED TABLE larkwire.gatherers (
            address text, certificate bytea, key bytea, pid integer, backend_start timestamptz
        );
        ALTER TABLE larkwire.gatherers ENABLE ROW LEVEL SECURITY;
    END IF;
    FOR owner IN SELECT ledger.relowner FROM pg_class AS ledger, pg_class AS list
        WHERE ledger.oid = 'larkwire.ledger'::regclass AND list.oid = 'larkwire.gatherers'::regclass
            AND list.relowner <> ledger.relowner AND pg_has_role(ledger.relowner, 'USAGE')
    LOOP
        EXECUTE format('ALTER TABLE larkwire.gatherers OWNER TO %s', owner);
    END LOOP;
    DELETE FROM larkwire.gatherers WHERE pid NOT IN (SELECT pid FROM pg_stat_activity);
";
/// A server that logs statements logs their parameters too, but not what is copied.
const ANNOUNCE: &str = "COPY larkwire.gatherers FROM STDIN (FORMAT binary)";
const TABLE_EXISTS: &str = "SELECT WHERE to_regclass('larkwire.gatherers') IS NOT NULL";
/// The mean time between an edge's looks at the table.
const PERIOD: Duration = Duration::from_secs(4);

/// An edge's search for a gatherer. It runs in the background until it succeeds or is dropped.
pub(in crate::store::postgres) struct Search(AbortOnDropHandle<Link>);

impl Search {
    /// An edge that `has_left_one` pauses first, or a gatherer that kept failing would cost the primary a new
    /// connection for every batch.
    pub(in crate::store::postgres) fn start(primary: Arc<Connection>, has_left_one: bool) -> Self {
        let pause = || sleep(PERIOD.mul_f64(rand::random_range(0.5..1.5)));
        let task = tokio::spawn(async move {
            if has_left_one {
                pause().await;
            }
            let mut last_error = None;
            loop {
                match join(&primary).await {
                    Ok(Some(link)) => return link,
                    Err(error) if last_error.as_ref() != Some(&error) => {
                        tracing::warn!("doing without a gatherer: {}", error.reason().unwrap_or_default());
                        last_error = Some(error);
                    }
                    _ => {}
                }
                pause().await;
            }
        });
        Self(AbortOnDropHandle::new(task))
    }

    pub(in crate::store::postgres) fn is_over(&self) -> bool {
        self.0.is_finished()
    }

    pub(in crate::store::postgres) fn found(&mut self) -> Option<Link> {
        (&mut self.0).now_or_never()?.ok()
    }
}

/// Lists a gatherer for as long as `primary` stays open.
pub(super) async fn announce(
    primary: &Connection,
    address: SocketAddr,
    credential: &Credential,
) -> Result<(), Error> {
    primary.query(&format!("DO $$ DECLARE owner regrole; BEGIN {LOCK_SCHEMA}; {CREATE} END $$")).await?;
    let this = format!("SELECT pid, backend_start FROM {ACTIVITY} WHERE pid = pg_backend_pid()");
    let this = primary.query(&this).await?.pop().ok_or(Error::Damaged)?;
    let (pid, started): (i32, SystemTime) = (this.get("pid"), this.get("backend_start"));
    let types = [Type::TEXT, Type::BYTEA, Type::BYTEA, Type::INT4, Type::TIMESTAMPTZ];
    let Credential { certificate, key } = credential;
    primary.copy_row(ANNOUNCE, &types, &[&address.to_string(), certificate, key, &pid, &started]).await
}

/// Fails if the row that `primary` has [announced](announce) is gone, as after a restore.
pub(super) async fn check_listed(primary: &Connection) -> Result<(), Error> {
    if primary.query("SELECT FROM larkwire.gatherers WHERE pid = pg_backend_pid()").await?.is_empty() {
        return Err(Error::Unavailable(
            "the ledger no longer lists this gatherer, as after a restore".into(),
        ));
    }
    Ok(())
}

/// Connects to whichever of the primary's gatherers answers first, if it has any.
async fn join(primary: &Connection) -> Result<Option<Link>, Error> {
    if primary.query(TABLE_EXISTS).await?.is_empty() {
        return Ok(None);
    }
    // A row counts only while the connection that wrote it is open on this very server. So a restored dump
    // does not lead its edges to the original ledger.
    let list = format!(
        "SELECT address, certificate, key, inet_server_addr() FROM larkwire.gatherers
        WHERE (pid, backend_start) IN (SELECT pid, backend_start FROM {ACTIVITY})"
    );
    let rows = primary.query(&list).await?;
    if rows.is_empty() {
        return Ok(None);
    }
    let attempts = rows.iter().map(|row| {
        Box::pin(async move {
            let address: SocketAddr = row.get::<_, &str>("address").parse().map_err(|_| Error::Damaged)?;
            let credential = Credential { certificate: row.get("certificate"), key: row.get("key") };
            // One that shares its server's address is reached as that was, which may be through NAT.
            if row.get::<_, Option<IpAddr>>("inet_server_addr") == Some(address.ip())
                && let Some(dialled) = primary.dialled()
                && dialled != address.ip()
                && let Ok(link) = Link::connect((dialled, address.port()).into(), &credential).await
            {
                return Ok(link);
            }
            Link::connect(address, &credential).await
        })
    });
    Ok(Some(select_ok(attempts).await?.0))
}
