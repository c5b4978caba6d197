//! What edges do once they find that the store has lost commits.

use std::time::Duration;

use larkwire_ledger::operator::{Operator, State};
use larkwire_ledger::{Options, Status};

use crate::support::*;

on_both_stores!(
    no_edge_runs_a_key_with_no_stamp_until_every_lost_one_would_have_expired,
    a_claim_that_a_rollback_brings_back_is_listed_as_in_doubt,
);

async fn no_edge_runs_a_key_with_no_stamp_until_every_lost_one_would_have_expired(location: &str) {
    let ledger = open(location).await;
    pay(&ledger, &attempt("lost")).await;
    roll_back(location, &unsettle("TRUE")).await;
    assert_eq!(refusal(&ledger, &attempt("lost")).await, Status::MayBeLost);
    // The claim that found the loss is taken back in the background.
    ledger.flush().await.unwrap();

    let later = open(location).await;
    assert_eq!(refusal(&later, &attempt("lost")).await, Status::MayBeLost);
    assert_eq!(later.status(&attempt("lost")).await, Ok(Status::MayBeLost));
    pay(&later, &stamped("new", &later)).await;

    let _expiring = open_with(location, Options { retention: Duration::from_secs(1), ..options() }).await;
    shorten_retention(location).await;
    until_status(&later, &attempt("lost"), Status::Absent).await;
}

async fn a_claim_that_a_rollback_brings_back_is_listed_as_in_doubt(location: &str) {
    let ledger = open(location).await;
    let claim = claim(&ledger, &attempt("a")).await;
    execute(location, "CREATE TABLE backup AS SELECT * FROM claims").await;
    claim.complete(&receipt("paid")).await.unwrap();
    roll_back(location, &(unsettle("TRUE") + "; INSERT INTO claims SELECT * FROM backup")).await;

    until_status(&ledger, &attempt("a"), Status::InDoubt).await;
    assert_eq!(Operator::open(location).await.unwrap().list().await.unwrap()[0].state, State::EdgeSilent);
}

async fn roll_back(location: &str, changes: &str) {
    execute(location, &format!("UPDATE sessions SET sequence = 0; {changes}")).await;
}

async fn execute(location: &str, sql: &str) {
    if location.starts_with("postgres://") {
        let sql = format!("SET search_path = larkwire; {sql}");
        connect(location.split('?').next().unwrap()).await.batch_execute(&sql).await.unwrap();
    } else {
        let db = rusqlite::Connection::open(location).unwrap();
        db.busy_timeout(PATIENT).unwrap();
        db.execute_batch(&format!("BEGIN IMMEDIATE; {sql}; COMMIT")).unwrap();
    }
}
