//! Backups, logical consumers, publications and roles on the ledger's PostgreSQL.

use std::process::{Child, Stdio};
use std::time::Duration;

use larkwire_ledger::{Options, Reclaim};
use tokio_postgres::Client;

use crate::support::*;

const SAFE_FAILOVERS: &str = "larkwire.safe_failovers=on";

/// A program that streams from a server until it is dropped.
struct Stream(Child);

impl Stream {
    async fn start(server: &Postgres, name: &str, program: &str, flags: &str) -> Self {
        let url = format!("{}?application_name={name}", server.url());
        let mut command = server.command(program);
        let child = command.args(["-d", &url]).args(flags.split(' ')).stdout(Stdio::null()).spawn().unwrap();
        let (admin, streams) = (
            server.admin().await,
            "SELECT FROM pg_stat_replication WHERE application_name = $1 AND state = 'streaming'",
        );
        until("it streams", async || !admin.query(streams, &[&name]).await.unwrap().is_empty()).await;
        Self(child)
    }

    async fn backup(server: &Postgres, name: &str) -> Self {
        Self::start(server, name, "pg_basebackup", "-D backup -c fast -r 32k -s 1").await
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The database's owner has no other privilege.
async fn owners_url(server: &Postgres) -> (String, Client) {
    let admin = server.admin().await;
    admin.batch_execute("CREATE ROLE edge LOGIN").await.unwrap();
    admin.batch_execute("CREATE DATABASE ledger OWNER edge").await.unwrap();
    (format!("postgres://edge@{}:{PORT}/ledger", server.host), admin)
}

/// Has an edge use a primary with one standby, which then dies. `start` starts what is left to release its commits.
async fn assert_confirms_nothing(setting: &str, cause: &str, start: impl AsyncFnOnce(&Postgres) -> Stream) {
    let server = Postgres::start(&[SAFE_FAILOVERS]);
    let (url, _) = owners_url(&server).await;
    let standby = server.start_standby();
    server.reload(&format!("synchronous_standby_names = '{setting}'")).await;
    let edge = open_with(&url, Options { timeout: Duration::from_secs(4), ..options() }).await;
    until("it commits", async || edge.flush().await.is_ok()).await;

    drop(standby);
    let _stream = start(&server).await;
    until(&format!("the edge names {cause}"), async || {
        let refusal =
            edge.claim(&attempt("a"), &payment(), Reclaim::Never).await.expect_err("it is on one disk");
        refusal.to_string().contains(cause)
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_base_backup_confirms_nothing_whatever_its_name() {
    for (setting, name) in [("ANY 1 (*)", "pg_basebackup"), ("walreceiver, db2", "db2")] {
        let cause = format!("the backup '{name}'");
        assert_confirms_nothing(setting, &cause, async |server| Stream::backup(server, name).await).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_archiver_with_a_name_of_its_own_does_not_pass_for_any_standby() {
    let archive = async |server: &Postgres| {
        Stream::start(server, "barman", "pg_receivewal", "-D . --synchronous").await
    };
    assert_confirms_nothing("*", "the stream 'barman'", archive).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_server_that_allows_logical_consumers_takes_payments_only_while_it_is_alone() {
    let server = Postgres::start(&["wal_level=logical", SAFE_FAILOVERS]);
    let (url, admin) = owners_url(&server).await;
    let create_slot = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')";
    admin.batch_execute(create_slot).await.unwrap();
    let consumer =
        Stream::start(&server, "db2", "pg_recvlogical", "-S changes --start -f changes -F 1 -s 1").await;
    let edge = open_with(&url, Options { timeout: Duration::from_secs(4), ..options() }).await;
    pay(&edge, &attempt("alone")).await;

    // Whether or not a consumer is in sight, and although a standby would confirm every commit.
    drop(consumer);
    let _standby = server.start_standby();
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver, db2)'").await;
    until("it refuses", async || edge.flush().await.is_err_and(|it| it.to_string().contains("wal_level")))
        .await;
    edge.claim(&attempt("a"), &payment(), Reclaim::Never).await.expect_err("a consumer could confirm it");

    admin.batch_execute("SELECT pg_drop_replication_slot('changes')").await.unwrap();
    server.crash();
    server.run(&[SAFE_FAILOVERS]);
    until("it commits", async || edge.flush().await.is_ok()).await;
    pay(&edge, &attempt("replicated")).await;
    // So no consumer can come and go unseen.
    server.admin().await.batch_execute(create_slot).await.unwrap_err();
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_named_backup_stops_no_payment_with_or_without_a_standby() {
    let server = Postgres::start(&[SAFE_FAILOVERS]);
    let (url, _) = owners_url(&server).await;
    let _backup = Stream::backup(&server, "nightly").await;
    let edge = open(&url).await;
    pay(&edge, &attempt("alone")).await;

    let _standby = server.start_standby();
    server.reload("synchronous_standby_names = 'walreceiver'").await;
    pay(&edge, &attempt("replicated")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_login_that_sets_the_owners_role_pays_directly_and_through_a_gatherer() {
    let server = Postgres::start(&[SAFE_FAILOVERS]);
    let (url, admin) = owners_url(&server).await;
    admin
        .batch_execute("CREATE ROLE rotated LOGIN IN ROLE edge; ALTER ROLE rotated SET role = edge")
        .await
        .unwrap();
    let _standby = server.start_standby();
    server.reload("synchronous_standby_names = 'walreceiver'").await;
    let url = url.replace("edge@", "rotated@");
    let edge = open(&url).await;
    pay(&edge, &attempt("direct")).await;
    let _gatherer = Gathering::start(&url).await;
    pay(&open(&gathered(&url)).await, &attempt("gathered")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn the_clock_runs_on_under_a_publication_of_all_tables() {
    let server = Postgres::start(&["wal_level=logical"]);
    let (url, _) = owners_url(&server).await;
    let edge = open(&url).await;
    let admin = connect(&url.replace("edge@", "postgres@")).await;
    admin.batch_execute("CREATE PUBLICATION changes FOR ALL TABLES").await.unwrap();
    let now =
        async || admin.query_one("SELECT now FROM larkwire.ledger", &[]).await.unwrap().get::<_, i64>(0);
    let published = now().await;
    until("the clock has moved", async || now().await > published + 3000).await;
    pay(&edge, &attempt("a")).await;
    admin
        .batch_execute("UPDATE larkwire.ledger SET identity = 1; UPDATE larkwire.charter SET record = record")
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_clock_that_something_holds_up_is_reported() {
    let server = Postgres::start(&[]);
    let (edge, admin) = (open(&server.url()).await, server.admin().await);
    admin.batch_execute("BEGIN; SELECT FROM larkwire.ledger FOR UPDATE").await.unwrap();
    until("it lags", async || edge.clock_lag() > Duration::from_secs(5)).await;
    admin.batch_execute("COMMIT").await.unwrap();
    until("it runs again", async || edge.clock_lag() < Duration::from_secs(3)).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_archiver_with_a_standbys_name_confirms_nothing_for_a_role_that_cannot_tell_them_apart() {
    let server = Postgres::start(&[SAFE_FAILOVERS]);
    let (url, _) = owners_url(&server).await;
    let standby = server.start_standby();
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver, db2)'").await;
    let _archiver = Stream::start(&server, "db2", "pg_receivewal", "-D . --synchronous").await;
    let edge = open_with(&url, Options { timeout: Duration::from_secs(4), ..options() }).await;
    until("it commits", async || edge.flush().await.is_ok()).await;
    drop(standby);
    edge.claim(&attempt("a"), &payment(), Reclaim::Never).await.expect_err("no standby has it");
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn under_the_guard_only_a_standby_that_is_named_confirms_a_commit() {
    let server = Postgres::start(&["larkwire.guarded=on", "larkwire.guard=2"]);
    let _standby = server.start_standby();
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver)'").await;
    let edge = open_with(&server.url(), Options { timeout: Duration::from_secs(4), ..options() }).await;
    until("it commits", async || edge.flush().await.is_ok()).await;
    server.reload("synchronous_standby_names = 'ANY 1 (*)'").await;
    until("it refuses", async || edge.flush().await.is_err_and(|it| it.to_string().contains("yet to name")))
        .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_is_no_member_of_the_shard_confirms_nothing() {
    let server = Postgres::start(&["larkwire.members=db1,db2,walreceiver", SAFE_FAILOVERS]);
    let _standby = server.start_standby();
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver, db2)'").await;
    let edge = open_with(&server.url(), Options { timeout: Duration::from_secs(4), ..options() }).await;
    until("it commits", async || edge.flush().await.is_ok()).await;
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver, db4)'").await;
    until("it refuses", async || edge.flush().await.is_err_and(|it| it.to_string().contains("'db4'"))).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_gatherer_with_a_login_of_its_own_is_used_by_edges_and_stops_no_dump() {
    let server = Postgres::start(&[]);
    let (url, admin) = owners_url(&server).await;
    let roles = "CREATE ROLE gatherer LOGIN IN ROLE edge; GRANT pg_read_all_stats, pg_signal_backend TO edge";
    admin.batch_execute(roles).await.unwrap();
    larkwire_ledger::init(&url, &[]).await.unwrap();
    for table in ["a new table", "that of 0.4.0"] {
        let _gatherer = Gathering::start(&url.replace("edge@", "gatherer@")).await;
        pay(&open(&gathered(&url)).await, &attempt(table)).await;
        server.call("pg_dump", &["--schema=larkwire", "--exclude-table-data=larkwire.gatherers", &url]);
        let admin = connect(&url.replace("edge@", "postgres@")).await;
        admin.batch_execute("ALTER TABLE larkwire.gatherers OWNER TO gatherer").await.unwrap();
    }
}
