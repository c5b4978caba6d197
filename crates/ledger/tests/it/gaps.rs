//! A ledger says which keys it holds, and what it may have forgotten.

use larkwire_ledger::Status;
use larkwire_ledger::operator::Operator;

use crate::support::*;

on_new_stores!(expiry_is_a_gap, a_loss_stays_a_gap_once_it_is_accepted,);

async fn expiry_is_a_gap(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    pay(&ledger, &stamped("a", &ledger)).await;
    store.upkeep().await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    assert_eq!(operator.has_gaps().await, Ok(false));
    store.age(2 * DAY).await;
    until_status(&ledger, &attempt("a"), Status::Absent).await;
    assert_eq!(operator.has_gaps().await, Ok(true));
}

async fn a_loss_stays_a_gap_once_it_is_accepted(store: fn() -> Store) {
    let store = store();
    open(&store.location()).await.close().await.unwrap();
    let mut operator = Operator::after_restore(&store.location(), &[]).await.unwrap();
    assert_eq!(operator.has_gaps().await, Ok(true));
    operator.accept_loss().await.unwrap();
    assert_eq!(operator.has_gaps().await, Ok(true));
}
