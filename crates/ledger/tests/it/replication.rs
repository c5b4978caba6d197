//! Standbys and slots that come and go under an open connection, with one host in the URL.

use std::time::Duration;

use larkwire_ledger::{Ledger, Options, Reclaim};

use crate::support::*;

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn payments_stop_while_a_standby_streams_that_commits_do_not_wait_for() {
    let server = Postgres::start(&[]);
    let (edges, _gatherer) = direct_and_gathered(&server).await;
    let standby = server.start_standby();
    until_refused(&edges, "is streaming").await;

    server.reload("synchronous_standby_names = '*'").await;
    until_paid(&edges, "with a standby").await;
    server.reload("synchronous_standby_names = ''").await;
    until_refused(&edges, "is streaming").await;

    drop(standby);
    until_paid(&edges, "alone again").await;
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

async fn until_refused(edges: &[Ledger], cause: &str) {
    for edge in edges {
        until(&format!("a claim fails with \"{cause}\""), async || {
            let claim = edge.claim(&attempt("refused"), &payment(), Reclaim::Never).await;
            claim.is_err_and(|error| error.to_string().contains(cause))
        })
        .await;
    }
}

async fn until_paid(edges: &[Ledger], key: &str) {
    for edge in edges {
        until("it commits", async || edge.flush().await.is_ok()).await;
        pay(edge, &attempt(key)).await;
    }
}
