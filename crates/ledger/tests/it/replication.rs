//! Standbys and slots that come and go under an open connection, with one host in the URL.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::{Decision, Error, Ledger, Options, Reclaim, Status};

use crate::support::*;

const FORGET: &str = "DROP SCHEMA larkwire_standby";

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn payments_stop_while_a_standby_streams_that_commits_do_not_wait_for() {
    let server = Postgres::start(&["larkwire.safe_failovers=on"]);
    let (edges, _gatherer) = direct_and_gathered(&server).await;
    let standby = server.start_standby();
    until_refused(&edges, "is streaming").await;

    server.reload("synchronous_standby_names = '*'").await;
    until_paid(&edges, "with a standby").await;
    server.reload("synchronous_standby_names = ''").await;
    until_refused(&edges, "is streaming").await;

    drop(standby);
    until_refused(&edges, FORGET).await;
    forget_standbys(&server).await;
    until_paid(&edges, "alone again").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_has_left_bars_new_payments_at_every_edge_until_an_operator_forgets_it() {
    // A role with no privileges cannot tell the second from an archiver.
    for (name, was_waited_for) in [("walreceiver", false), ("db2", false), ("db2", true)] {
        let server = Postgres::start(&["larkwire.safe_failovers=on"]);
        let standby = server.start_standby();
        standby.crash();
        until_alone(&server).await;
        let (edges, _gatherer) = direct_and_gathered(&server).await;
        until_paid(&edges, "before").await;
        if was_waited_for {
            server.reload("synchronous_standby_names = db2").await;
        }
        standby.run(&[&format!("cluster_name={name}")]);
        if was_waited_for {
            until_paid(&edges, "replicated").await;
        } else {
            until_refused(&edges, "is streaming").await;
        }
        standby.crash();
        until_alone(&server).await;
        server.reload("synchronous_standby_names = ''").await;

        let url = format!("postgres://edge@{}:{PORT}/direct", server.host);
        let newcomer = [Ledger::open(&url, options()).await.unwrap()];
        until_refused(&newcomer, FORGET).await;
        until_refused(&edges, FORGET).await;
        assert_eq!(refusal(&newcomer[0], &attempt("before")).await, paid());
        forget_standbys(&server).await;
        until_paid(&edges, "after").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn without_the_guard_a_server_with_a_standby_takes_new_payments_only_on_its_operators_word() {
    const STATEMENT: &str = "larkwire.safe_failovers";
    let server = Postgres::create();
    server.write(
        "postgresql.auto.conf",
        &format!("{STATEMENT} = on\nsynchronous_standby_names = walreceiver\n"),
    );
    server.run(&[]);
    let _standby = server.start_standby();
    let (edges, _gatherer) = direct_and_gathered(&server).await;
    let running = join_all(edges.iter().map(async |edge| claim(edge, &attempt("running")).await)).await;

    server.reload(&format!("{STATEMENT} = off")).await;
    until_refused(&edges, STATEMENT).await;
    for (edge, claim) in edges.iter().zip(running) {
        // An heir goes by these two.
        assert!(!edge.is_available() && edge.refutation(0).is_some());
        claim.complete(&receipt("paid")).await.unwrap();
        assert_eq!(refusal(edge, &attempt("running")).await, paid());
        edge.claim(&attempt("new"), &payment(), Reclaim::Never).await.unwrap_err();
        assert_eq!(edge.status(&attempt("new")).await, Ok(Status::Absent));
    }

    // A managed service may take no setting that it does not know.
    let url = format!("postgres://edge@{}:{PORT}/direct?options=-c{STATEMENT}%3Don", server.host);
    pay(&open(&url).await, &attempt("stated in the URL")).await;
    server.reload(&format!("{STATEMENT} = on")).await;
    until_paid(&edges, "new").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_idle_slot_stops_payments_only_until_it_is_dropped() {
    let server = Postgres::start(&[]);
    let (edges, _gatherer) = direct_and_gathered(&server).await;
    let admin = server.admin().await;
    admin.batch_execute("SELECT pg_create_physical_replication_slot('forgotten')").await.unwrap();
    until_refused(&edges, "the slot 'forgotten'").await;
    admin.batch_execute("SELECT pg_drop_replication_slot('forgotten')").await.unwrap();
    until_paid(&edges, "a").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_is_named_under_an_open_connection_counts_only_once_commits_wait() {
    let server = Postgres::start(&[]);
    let (edges, _gatherer) = direct_and_gathered(&server).await;
    let _pause = pause_checkpointer(&server.admin().await).await;
    server.reload("synchronous_standby_names = 'absent'").await;
    until_refused(&edges, "do not wait for a standby").await;
}

/// Their role owns the database and has no other privilege.
async fn direct_and_gathered(server: &Postgres) -> ([Ledger; 2], Gathering) {
    let admin = server.admin().await;
    admin.batch_execute("CREATE ROLE edge LOGIN").await.unwrap();
    let (options, mut urls) = (Options { timeout: Duration::from_secs(3), ..options() }, Vec::new());
    for database in ["direct", "gathered"] {
        admin.batch_execute(&format!("CREATE DATABASE {database} OWNER edge")).await.unwrap();
        urls.push(format!("postgres://edge@{}:{PORT}/{database}", server.host));
    }
    let gatherer = Gathering::start(&urls[1]).await;
    ([open_with(&urls[0], options).await, open_with(&gathered(&urls[1]), options).await], gatherer)
}

async fn until_alone(server: &Postgres) {
    let admin = server.admin().await;
    let is_alone = async || admin.query("TABLE pg_stat_replication", &[]).await.unwrap().is_empty();
    until("nothing streams", is_alone).await;
}

async fn forget_standbys(server: &Postgres) {
    for database in ["direct", "gathered"] {
        let owner = connect(&format!("postgres://edge@{}:{PORT}/{database}", server.host)).await;
        owner.batch_execute(FORGET).await.unwrap();
    }
}

async fn claim_a_new_key(edge: &Ledger) -> Result<Decision, Error> {
    edge.claim(&attempt(&rand::random::<u64>().to_string()), &payment(), Reclaim::Never).await
}

async fn until_refused(edges: &[Ledger], cause: &str) {
    for edge in edges {
        until(&format!("a claim fails with \"{cause}\""), async || {
            claim_a_new_key(edge).await.is_err_and(|error| error.to_string().contains(cause))
        })
        .await;
    }
}

async fn until_paid(edges: &[Ledger], key: &str) {
    for edge in edges {
        until("it takes payments", async || claim_a_new_key(edge).await.is_ok()).await;
        pay(edge, &attempt(key)).await;
    }
}
