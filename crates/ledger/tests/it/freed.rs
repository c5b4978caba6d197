//! A freed doubt runs once, whatever became of the ledger before it was freed.

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Decision, Ledger, Reclaim, Stamp, Status};

use crate::logins::at_0_4_0;
use crate::support::*;

on_new_stores!(
    a_doubt_that_is_freed_after_a_restore_runs_once,
    freeing_excuses_no_lost_reading,
    notes_are_whole_only_since_the_last_expiry_loss_or_earlier_release,
    a_doubt_that_outlasts_the_run_in_its_reading_can_be_freed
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

async fn a_doubt_that_is_freed_after_a_restore_runs_once(store: fn() -> Store) {
    let store = store();
    let (edge, handle) = with_a_doubt(&store).await;
    edge.close().await.unwrap();
    store.back_up();
    let first = free(&store).await;
    restore(&store).await;
    let second = free(&store).await;

    store.back_up();
    let edge = open(&store.location()).await;
    pay(&edge, &handle).await;
    assert_ne!(first, second, "a command from before the restore would free it again");
    assert_eq!(refusal(&edge, &handle).await, paid());
    assert_eq!(refusal(&edge, &Attempt { key: key("lost"), ..handle.clone() }).await, Status::WrongLedger);
    edge.close().await.unwrap();
    restore(&store).await;
    assert_eq!(refusal(&open(&store.location()).await, &handle).await, Status::WrongLedger);
}

/// The first letters of the doubts' keys for which the ledger vouches that it has every note.
async fn with_every_note(store: &Store) -> String {
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let mut letters = Vec::new();
    for doubt in operator.list().await.unwrap() {
        if operator.has_every_note(&doubt).await.unwrap() {
            letters.push(char::from(doubt.key.text()[0]));
        }
    }
    letters.sort_unstable();
    String::from_iter(letters)
}

async fn notes_are_whole_only_since_the_last_expiry_loss_or_earlier_release(store: fn() -> Store) {
    for gap in ["expiry", "loss", "earlier release"] {
        let store = store();
        init(&store.location()).await;
        let mut edge = open(&store.location()).await;
        pay(&edge, &stamped("paid", &edge)).await;
        leave_in_doubt(&edge, &stamped("a", &edge)).await;
        leave_in_doubt(&edge, &attempt("b")).await;
        assert_eq!(with_every_note(&store).await, "ab");
        match gap {
            "expiry" => {
                store.age(30 * DAY).await;
                until("expiry", async || store.results().await == 0).await;
            }
            "loss" => {
                edge.close().await.unwrap();
                store.back_up();
                restore(&store).await;
                accept_loss(&store.location()).await;
                edge = open(&store.location()).await;
            }
            _ => at_0_4_0(&store, async {}).await,
        }
        store.age(DAY / 2).await;
        edge.flush().await.unwrap();
        leave_in_doubt(&edge, &stamped("c", &edge)).await;
        leave_in_doubt(&edge, &Attempt { key_may_be_older: true, ..stamped("d", &edge) }).await;
        assert_eq!(with_every_note(&store).await, "c", "{gap}");
    }
}

async fn freeing_excuses_no_lost_reading(store: fn() -> Store) {
    let store = store();
    let (edge, handle) = with_a_doubt(&store).await;
    free(&store).await;
    store.back_up();
    pay(&edge, &handle).await;
    let retry = Attempt { reading: edge.reading(), ..handle };
    edge.close().await.unwrap();
    store.restore();
    assert_eq!(refusal(&open(&store.location()).await, &retry).await, Status::WrongLedger);
}

async fn a_doubt_that_outlasts_the_run_in_its_reading_can_be_freed(store: fn() -> Store) {
    let store = store();
    let (edge, handle) = with_a_doubt(&store).await;
    edge.close().await.unwrap();
    let edge = open(&store.location()).await;
    store.age(20 * DAY).await;
    store.upkeep().await;
    store.age(20 * DAY).await;
    until("the run has expired", async || store.number("SELECT count(*) FROM runs").await == 1).await;
    free(&store).await;
    pay(&edge, &handle).await;
}

#[tokio::test]
async fn a_doubt_that_is_freed_after_a_move_runs_once() {
    let [original, moved, copy] = [(); 3].map(|()| Store::sqlite());
    let (_edge, handle) = with_a_doubt(&original).await;
    original.execute(&format!("VACUUM INTO '{}'", moved.location())).await.unwrap();
    let ids = [free(&original).await, free(&moved).await];
    moved.execute(&format!("VACUUM INTO '{}'", copy.location())).await.unwrap();

    pay(&open(&moved.location()).await, &handle).await;
    assert_ne!(ids[0], ids[1], "a command for the original would free it at a copy");
    assert!(Operator::open(&moved.location()).await.unwrap().has_gaps().await.unwrap());
    assert_eq!(refusal(&open(&copy.location()).await, &handle).await, Status::WrongLedger);
}

/// The operator frees whatever is listed again, and the handle is then retried.
async fn assert_can_run(store: &Store, handle: &Attempt) {
    if !Operator::open(&store.location()).await.unwrap().list().await.unwrap().is_empty() {
        free(store).await;
    }
    let edge = open(&store.location()).await;
    if let Decision::Refused(status) = edge.claim(handle, &payment(), Reclaim::Never).await.unwrap() {
        assert_eq!(status, Status::WrongLedger);
        panic!("known bug F1195");
    }
}

#[tokio::test]
#[should_panic(expected = "known bug F1195")]
async fn a_doubt_that_was_freed_before_a_restore_can_run() {
    let store = Store::sqlite();
    let (edge, handle) = with_a_doubt(&store).await;
    edge.close().await.unwrap();
    free(&store).await;
    store.back_up();
    restore(&store).await;
    assert_can_run(&store, &handle).await;
}

#[tokio::test]
#[should_panic(expected = "known bug F1195")]
async fn a_doubt_that_was_freed_before_a_move_can_run() {
    let [original, moved] = [(); 2].map(|()| Store::sqlite());
    let (_edge, handle) = with_a_doubt(&original).await;
    free(&original).await;
    original.execute(&format!("VACUUM INTO '{}'", moved.location())).await.unwrap();
    assert_can_run(&moved, &handle).await;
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
async fn in_its_own_second_a_freeing_excuses_only_the_handle_that_made_the_row() {
    let store = Store::sqlite();
    let (edge, handle) = with_a_doubt(&store).await;
    edge.close().await.unwrap();
    free(&store).await;
    let time = Operator::open(&store.location()).await.unwrap().stamp().await.unwrap().time;
    store.back_up();
    let edge = open(&store.location()).await;
    let stamp = edge.stamp().map(|stamp| Stamp { time, ..stamp });
    let later = Attempt { stamp, caller: caller("a token", "a later secret"), ..attempt("doubt") };
    pay(&edge, &later).await;
    edge.close().await.unwrap();
    store.restore();
    let edge = open(&store.location()).await;
    assert_eq!(refusal(&edge, &later).await, Status::WrongLedger);
    assert_eq!(edge.status(&Attempt { stamp, reading: Vec::new(), ..handle }).await, Ok(Status::Absent));
}

#[tokio::test]
#[should_panic(expected = "known bug F1562")]
async fn a_freed_handle_with_no_reading_runs_though_a_shards_clock_is_ahead() {
    let stores = [(); 2].map(|()| Store::simulated());
    let location = listed(&stores);
    init(&stores[0].location()).await;
    join_shards(&location).await;
    stores[0].age(600_000).await;
    let edge = open(&location).await;
    let handle = stamped("doubt", &edge);
    leave_in_doubt(&edge, &handle).await;
    edge.close().await.unwrap();
    let mut operator = Operator::after_restore(&location, &[0]).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
    let status = open(&location).await.status(&handle).await.unwrap();
    assert!(matches!(status, Status::Absent | Status::WrongLedger), "{status:?}");
    assert_eq!(status, Status::Absent, "known bug F1562");
}
