//! A copied file, and a store that may be an old backup, wait for an operator. An ordinary stop needs none.

use std::fs;
use std::time::Duration;

use larkwire_ledger::{Attempt, Ledger, Status};

use crate::support::*;

on_new_stores!(
    undated_keys_wait_after_an_unclean_end_and_a_long_gap,
    a_clean_end_or_a_short_gap_needs_no_operator,
    an_operator_can_end_the_wait_before_any_edge_starts,
);

const HOUR: i64 = DAY / 24;

/// Leaves a store as a crash or a clean stop does, `gap` milliseconds ago. Returns a handle that has yet to run.
async fn stop(store: &Store, is_clean: bool, gap: i64) -> Attempt {
    let edge = open(&store.location()).await;
    pay(&edge, &attempt("paid")).await;
    let waiting = stamped("waiting", &edge);
    let is_file = matches!(store, Store::Sqlite(..));
    if is_file {
        store.back_up();
    }
    edge.close().await.unwrap();
    if is_file && !is_clean {
        store.restore();
    }
    store.execute(&format!("UPDATE ledger SET ticked_at = ticked_at - {gap}")).await.unwrap();
    if let Store::Postgres(server) = store {
        server.call("pg_ctl", &["stop", "-D", "data", "-m", if is_clean { "fast" } else { "immediate" }]);
        server.run(&[]);
    }
    waiting
}

async fn undated_keys_wait_after_an_unclean_end_and_a_long_gap(store: fn() -> Store) {
    let store = store();
    let waiting = stop(&store, false, HOUR + 60_000).await;
    for _ in 0..2 {
        let edge = open(&store.location()).await;
        assert_eq!(refusal(&edge, &attempt("undated")).await, Status::MayBeLost);
        assert_eq!(refusal(&edge, &attempt("paid")).await, paid());
        edge.close().await.unwrap();
    }
    let edge = open(&store.location()).await;
    pay(&edge, &waiting).await;
    accept_loss(&store.location()).await;
    pay(&edge, &attempt("undated")).await;
}

async fn a_clean_end_or_a_short_gap_needs_no_operator(store: fn() -> Store) {
    for (is_clean, gap) in [(true, 400 * DAY), (false, HOUR - 600_000)] {
        let store = store();
        let waiting = stop(&store, is_clean, gap).await;
        // The second starts before the first has moved the clock.
        let edges = [open(&store.location()).await, open(&store.location()).await];
        pay_all(&edges[1], &[waiting, attempt("undated")]).await;
    }
}

async fn an_operator_can_end_the_wait_before_any_edge_starts(store: fn() -> Store) {
    let store = store();
    stop(&store, false, DAY).await;
    accept_loss(&store.location()).await;
    pay(&open(&store.location()).await, &attempt("undated")).await;
}

#[tokio::test]
async fn one_edges_clean_end_does_not_speak_for_another() {
    let store = Store::sqlite();
    let staying = open(&store.location()).await;
    open(&store.location()).await.close().await.unwrap();
    store.upkeep().await;
    store.back_up();
    staying.close().await.unwrap();
    store.restore();
    store.execute(&format!("UPDATE ledger SET ticked_at = ticked_at - {DAY}")).await.unwrap();
    assert_eq!(refusal(&open(&store.location()).await, &attempt("undated")).await, Status::MayBeLost);
}

/// A ledger that has paid for one handle, and not yet for another.
async fn closed_file(path: &str) -> (Ledger, [Attempt; 2]) {
    let edge = open(path).await;
    let handles = ["ran", "waiting"].map(|name| stamped(name, &edge));
    pay(&edge, &handles[0]).await;
    edge.close().await.unwrap();
    // Birth times are as coarse as the kernel's ticks.
    tokio::time::sleep(Duration::from_millis(20)).await;
    (edge, handles)
}

#[tokio::test]
async fn a_copied_file_fails_closed_until_the_move_is_confirmed_and_a_renamed_one_does_not() {
    let [(_a, original), (_b, copy), (_c, renamed)] = [(); 3].map(|()| sqlite_file());
    let (_, [ran, waiting]) = closed_file(&original).await;
    fs::copy(&original, &copy).unwrap();
    fs::rename(&original, &renamed).unwrap();

    pay_all(&open(&renamed).await, &[waiting.clone(), attempt("undated")]).await;
    let there = open(&copy).await;
    assert_eq!(refusal(&there, &attempt("undated")).await, Status::MayBeLost);
    assert_eq!(refusal(&there, &ran).await, paid());
    let new = ["before", "after"].map(|name| stamped(name, &there));
    pay(&there, &new[0]).await;
    accept_loss(&copy).await;
    pay_all(&open(&copy).await, &[attempt("confirmed"), new[1].clone()]).await;
    assert_eq!(refusal(&there, &waiting).await, Status::WrongLedger);
}

#[tokio::test]
async fn a_copy_that_0_5_0_has_noticed_counts_as_confirmed_and_refuses_earlier_handles() {
    let store = Store::sqlite();
    let (_, [_, waiting]) = closed_file(&store.location()).await;
    let noticed = "DROP TABLE in_use; UPDATE runs SET identity = 0; CREATE TABLE copies AS SELECT 7 AS mark";
    store.execute(noticed).await.unwrap();
    let edge = open(&store.location()).await;
    assert_eq!(refusal(&edge, &waiting).await, Status::WrongLedger);
    pay(&edge, &attempt("undated")).await;
}

/// The gap is the server's alone, as if its clock had jumped forward while it was down.
#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_running_edge_sees_through_a_clock_that_jumps_at_a_crash_unless_its_commits_are_gone() {
    for is_backup in [false, true] {
        let server = Postgres::start(&[]);
        let edge = open(&server.url()).await;
        pay(&edge, &attempt("paid")).await;
        let loss = if is_backup { "UPDATE larkwire.runs SET sequence = 1;" } else { "" };
        let jump = format!("{loss} UPDATE larkwire.ledger SET ticked_at = ticked_at - {}", 2 * HOUR);
        server.crash();
        // The edge does not reach it on this port.
        server.run(&["port=1555"]);
        let aside = connect(&server.url().replace(&PORT.to_string(), "1555")).await;
        aside.batch_execute(&jump).await.unwrap();
        server.crash();
        server.run(&[]);
        edge.flush().await.unwrap();
        assert_eq!(edge.has_lost_commits(), is_backup);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_command_is_not_the_first_to_note_an_address_while_edges_of_0_5_0_may_run() {
    let store = Store::postgres();
    init(&store.location()).await;
    store.execute("DELETE FROM places; UPDATE ledger SET format = 2").await.unwrap();
    larkwire_ledger::operator::Operator::open(&store.location()).await.unwrap();
    assert_eq!(store.number("SELECT count(*) FROM places").await, 0);
    open(&store.location()).await;
    assert_eq!(store.number("SELECT count(*) FROM places").await, 1);
}
