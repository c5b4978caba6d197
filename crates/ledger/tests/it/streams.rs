//! Backups, logical consumers, publications and roles on the ledger's PostgreSQL.

use std::process::{Child, Stdio};
use std::time::Duration;

use larkwire_ledger::{Options, Reclaim};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Client;

use crate::support::*;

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
    let server = Postgres::start(&["wal_level=logical"]);
    let (url, admin) = owners_url(&server).await;
    admin
        .batch_execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')")
        .await
        .unwrap();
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
async fn a_logical_consumer_confirms_nothing_whatever_its_name() {
    let consume = async |server: &Postgres| {
        Stream::start(server, "db2", "pg_recvlogical", "-S changes --start -f changes -F 1 -s 1").await
    };
    for setting in ["*", "ANY 1 (walreceiver, db2)"] {
        assert_confirms_nothing(setting, "the logical consumer 'db2'", consume).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_named_backup_stops_no_payment_with_or_without_a_standby() {
    let server = Postgres::start(&[]);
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
    let server = Postgres::start(&[]);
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
    // That records a loss, in another table with no key.
    admin.batch_execute("UPDATE larkwire.ledger SET identity = 1; DELETE FROM larkwire.shard").await.unwrap();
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
    let server = Postgres::start(&[]);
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
async fn a_subscriber_that_comes_and_goes_within_one_commit_confirms_nothing() {
    let (server, other) = (Postgres::start(&["wal_level=logical"]), Postgres::start(&[]));
    let (admin, subscriber) = (server.admin().await, other.admin().await);
    admin.batch_execute("CREATE PUBLICATION nothing").await.unwrap();
    let subscribe = format!(
        "CREATE SUBSCRIPTION db2 CONNECTION '{}' PUBLICATION nothing WITH (enabled = false)",
        server.url()
    );
    subscriber.batch_execute(&subscribe).await.unwrap();
    let standby = server.start_standby();
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver, db2)'").await;
    let edge = open_with(&server.url(), Options { timeout: Duration::from_secs(8), ..options() }).await;
    pay(&edge, &attempt("replicated")).await;

    // The standby stays connected, and receives nothing more. The commit's session looks again only afterwards.
    let receiver =
        standby.admin().await.query_one("SELECT pid FROM pg_stat_wal_receiver", &[]).await.unwrap();
    let _receiver = pause(receiver.get(0));
    let come_and_go = async {
        let waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        until("it waits", async || !admin.query(waiting, &[]).await.unwrap().is_empty()).await;
        let _session = pause(admin.query(waiting, &[]).await.unwrap()[0].get(0));
        let end: String =
            admin.query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await.unwrap().get(0);
        let is_past = format!(
            "SELECT FROM pg_stat_replication WHERE replay_lsn >= '{end}' AND application_name = 'db2'"
        );
        subscriber.batch_execute("ALTER SUBSCRIPTION db2 ENABLE").await.unwrap();
        until("it has answered", async || !admin.query(&is_past, &[]).await.unwrap().is_empty()).await;
        subscriber.batch_execute("ALTER SUBSCRIPTION db2 DISABLE").await.unwrap();
        let streams = "SELECT FROM pg_stat_replication WHERE application_name = 'db2'";
        until("it is gone", async || admin.query(streams, &[]).await.unwrap().is_empty()).await;
    };
    let (attempt, payment) = (attempt("a"), payment());
    let (claim, ()) = tokio::join!(edge.claim(&attempt, &payment, Reclaim::Never), come_and_go);
    claim.expect_err("no standby has it");
}

/// A consumer of the slot `changes` connects as `db2`, and reports all WAL as applied. It reports none as flushed, so
/// its slot stays as it was. The server has seen it leave when this returns.
async fn acknowledge_without_a_trace(server: &Postgres, admin: &Client) {
    let message = |tag: &[u8], body: &[u8]| [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat();
    let mut socket = TcpStream::connect((server.host.as_str(), PORT)).await.unwrap();
    let login = b"\0\x03\0\0user\0postgres\0replication\0database\0application_name\0db2\0\0";
    let start = message(b"Q", b"START_REPLICATION SLOT changes LOGICAL 0/0\0");
    socket.write_all(&[message(b"", login), start].concat()).await.unwrap();
    let is_there = async |condition: &str| {
        let streams =
            format!("SELECT FROM pg_stat_replication WHERE application_name = 'db2' AND {condition}");
        !admin.query(&streams, &[]).await.unwrap().is_empty()
    };
    until("it streams", async || is_there("state = 'streaming'").await).await;
    let positions =
        "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint, (confirmed_flush_lsn - '0/0')::bigint
        FROM pg_replication_slots WHERE slot_name = 'changes'";
    let positions = admin.query_one(positions, &[]).await.unwrap();
    let (end, flushed): (i64, i64) = (positions.get(0), positions.get(1));
    let report = [&b"r"[..], &[end, flushed, end, 0].map(i64::to_be_bytes).concat(), &[0]].concat();
    socket.write_all(&[message(b"d", &report), message(b"X", b"")].concat()).await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.unwrap();
    until("it is gone", async || !is_there("true").await).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_consumer_that_leaves_no_trace_confirms_nothing_if_the_standbys_position_can_be_seen() {
    for has_slot in [true, false] {
        let server = Postgres::start(&["wal_level=logical"]);
        let ((url, admin), standby) = (owners_url(&server).await, server.start_standby());
        let consumers_slot = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')";
        admin.batch_execute(consumers_slot).await.unwrap();
        if has_slot {
            admin.batch_execute("SELECT pg_create_physical_replication_slot('standby')").await.unwrap();
            standby.reload("primary_slot_name = 'standby'").await;
            let in_use = "SELECT FROM pg_replication_slots WHERE active";
            until("it uses that", async || !admin.query(in_use, &[]).await.unwrap().is_empty()).await;
        } else {
            admin.batch_execute("GRANT pg_read_all_stats TO edge").await.unwrap();
        }
        server.reload("synchronous_standby_names = 'ANY 1 (walreceiver, db2)'").await;
        let edge = open_with(&url, Options { timeout: Duration::from_secs(8), ..options() }).await;
        until("it commits", async || edge.flush().await.is_ok()).await;

        let receiver =
            standby.admin().await.query_one("SELECT pid FROM pg_stat_wal_receiver", &[]).await.unwrap();
        let receiver = pause(receiver.get(0));
        let release_every_commit = async {
            loop {
                let waiting =
                    "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'edge'";
                if let Some(session) = admin.query(waiting, &[]).await.unwrap().first() {
                    let _session = pause(session.get(0));
                    acknowledge_without_a_trace(&server, &admin).await;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let (attempt, payment) = (attempt("a"), payment());
        tokio::select! {
            claim = edge.claim(&attempt, &payment, Reclaim::Never) => drop(claim.expect_err("no standby has it")),
            () = release_every_commit => (),
        }
        drop(receiver);
        until("it commits again", async || edge.flush().await.is_ok()).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_slot_that_is_read_without_a_pause_stops_no_payment() {
    let server = Postgres::start(&["wal_level=logical"]);
    let (admin, standby) = (server.admin().await, server.start_standby());
    // Each commit then lasts for many reads.
    standby.reload("recovery_min_apply_delay = '100ms'").await;
    server.reload("synchronous_standby_names = 'walreceiver'").await;
    admin
        .batch_execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')")
        .await
        .unwrap();
    let read = "SELECT pg_logical_slot_get_changes('changes', NULL, NULL)";
    let read_for_ever = async {
        loop {
            admin.batch_execute(read).await.unwrap();
        }
    };
    let pay_some = async {
        let edge = open(&server.url()).await;
        for key in 0..5 {
            pay(&edge, &attempt(&key.to_string())).await;
        }
    };
    tokio::select! { () = read_for_ever => (), () = pay_some => () }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn under_the_guard_only_a_standby_that_is_named_confirms_a_commit() {
    let server = Postgres::start(&["larkwire.guarded=on"]);
    let _standby = server.start_standby();
    server.reload("synchronous_standby_names = 'ANY 1 (walreceiver)'").await;
    let edge = open_with(&server.url(), Options { timeout: Duration::from_secs(4), ..options() }).await;
    until("it commits", async || edge.flush().await.is_ok()).await;
    server.reload("synchronous_standby_names = 'ANY 1 (*)'").await;
    until("it refuses", async || edge.flush().await.is_err_and(|it| it.to_string().contains("yet to name")))
        .await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_shard_that_allows_logical_consumers_outlives_a_silent_standby_and_its_primary() {
    let run = Run::start(&["--set=wal_level=logical"]).await;
    let [primary, standby, _] = run.roles().await;
    run.survive(&["pause", &standby]).await;
    run.cluster(&["resume", &standby]).await;
    run.until_healthy().await;
    run.survive(&["kill", &primary]).await;
    run.check().await;
}
