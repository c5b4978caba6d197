//! A freed key is an unused key: it runs once, under a stamp that vouches.

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Ledger, Status};

use crate::support::*;

on_new_stores!(
    a_freed_doubt_runs_once,
    a_freed_handle_whose_stamp_cannot_vouch_is_refused,
    a_restored_doubt_has_a_new_id,
    freeing_excuses_no_lost_reading,
);

async fn with_a_doubt(store: &Store) -> (Ledger, Attempt) {
    init(&store.location()).await;
    let edge = open(&store.location()).await;
    let handle = Attempt { reading: edge.reading(), ..stamped("doubt", &edge) };
    leave_in_doubt(&edge, &handle).await;
    (edge, handle)
}

/// Returns the ID that the doubt went by.
async fn free(store: &Store) -> u64 {
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
    doubt.id()
}

async fn restore(store: &Store) {
    store.restore();
    Operator::after_restore(&store.location(), &[]).await.unwrap();
}

async fn a_freed_doubt_runs_once(store: fn() -> Store) {
    let store = store();
    let (edge, handle) = with_a_doubt(&store).await;
    free(&store).await;
    pay(&edge, &handle).await;
    assert_eq!(refusal(&edge, &handle).await, paid());
}

/// A limit. The ledger is the same as one in which the freed key ran again, and that result then expired or was lost.
async fn a_freed_handle_whose_stamp_cannot_vouch_is_refused(store: fn() -> Store) {
    for refused in [Status::TooOld, Status::WrongLedger] {
        let store = store();
        let (edge, handle) = with_a_doubt(&store).await;
        edge.close().await.unwrap();
        if refused == Status::TooOld {
            store.age(2 * DAY).await;
        } else {
            store.back_up();
            restore(&store).await;
        }
        free(&store).await;
        assert_eq!(refusal(&open(&store.location()).await, &handle).await, refused);
    }
}

async fn a_restored_doubt_has_a_new_id(store: fn() -> Store) {
    let store = store();
    let (edge, _) = with_a_doubt(&store).await;
    edge.close().await.unwrap();
    store.back_up();
    let first = free(&store).await;
    restore(&store).await;
    assert_ne!(first, free(&store).await, "a command from before the restore would free it again");
}

async fn freeing_excuses_no_lost_reading(store: fn() -> Store) {
    let store = store();
    let (edge, handle) = with_a_doubt(&store).await;
    free(&store).await;
    store.back_up();
    pay(&edge, &handle).await;
    let retry = Attempt { reading: edge.reading(), ..handle };
    edge.close().await.unwrap();
    store.roll_back();
    assert_eq!(refusal(&open(&store.location()).await, &retry).await, Status::WrongLedger);
}

#[tokio::test]
async fn freeing_excuses_no_stamp_from_after_the_backup() {
    for has_reading in [true, false] {
        let store = Store::sqlite();
        let (edge, _) = with_a_doubt(&store).await;
        edge.close().await.unwrap();
        free(&store).await;
        store.back_up();
        let edge = open(&store.location()).await;
        // Only a reading tells two moments of one second apart.
        if !has_reading {
            store.upkeep().await;
        }
        let handle = stamped("doubt", &edge);
        let handle = Attempt { reading: if has_reading { edge.reading() } else { Vec::new() }, ..handle };
        pay(&edge, &handle).await;
        edge.close().await.unwrap();
        store.restore();
        assert_eq!(refusal(&open(&store.location()).await, &handle).await, Status::WrongLedger);
    }
}

#[tokio::test]
async fn an_error_that_0_5_0_may_have_corrected_is_no_answer_after_a_loss() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    let [dated, undated, later] = [stamped("dated", &edge), attempt("undated"), stamped("later", &edge)];
    let declined = Status::Unstored { status: 402 };
    for attempt in [&dated, &undated] {
        claim(&edge, attempt).await.complete_unstored(402).await.unwrap();
    }
    // That release ended a result with no owner before its last three fields.
    store.execute("UPDATE results SET record = substr(record, 1, length(record) - 3)").await.unwrap();
    claim(&edge, &later).await.complete_unstored(402).await.unwrap();
    assert_eq!(refusal(&edge, &dated).await, declined);

    Operator::after_restore(&store.location(), &[]).await.unwrap();
    edge.flush().await.unwrap();
    for (attempt, status) in
        [(&dated, Status::WrongLedger), (&undated, Status::MayBeLost), (&later, declined)]
    {
        assert_eq!(edge.status(attempt).await.as_ref(), Ok(&status));
        assert_eq!(refusal(&edge, attempt).await, status);
    }
}

#[tokio::test]
async fn an_import_outranks_an_error_that_0_5_0_may_have_corrected() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    let [freed, declined] = ["freed", "declined"].map(attempt);
    for attempt in [&freed, &declined] {
        claim(&edge, attempt).await.complete_unstored(402).await.unwrap();
    }
    store.execute("UPDATE results SET record = substr(record, 1, length(record) - 3)").await.unwrap();
    let mut operator = Operator::after_restore(&store.location(), &[]).await.unwrap();
    let mut keys = operator.paid_keys().unwrap();
    keys.add(&freed.key).unwrap();
    operator.import(keys).await.unwrap();
    operator.accept_loss().await.unwrap();
    assert_eq!(refusal(&edge, &freed).await, Status::Forgotten);
    assert_eq!(edge.status(&freed).await, Ok(Status::Forgotten));
    assert_eq!(refusal(&edge, &declined).await, Status::Unstored { status: 402 });
}
