//! What ties a handle to a user on a per-user host, and what is left of that once its notes are gone.

use futures_util::future::join_all;
use larkwire_ledger::operator::{Entry, Operator, Resolution};
use larkwire_ledger::{Attempt, Ledger, Reclaim, Status};

use crate::logins::{Handle, at_0_4_0, per_user};
use crate::support::*;

on_new_stores!(
    a_freeing_revives_only_the_handle_whose_row_was_freed,
    a_freeing_revives_any_handle_for_a_key_that_no_other_user_has,
    a_freeing_does_not_excuse_the_loss_of_another_users_payment,
    a_freed_stray_claim_does_not_revive_a_handle_that_paid_for_another_user,
    a_dead_edges_claim_that_is_freed_in_time_outlasts_its_stamp,
    a_freed_error_of_0_4_0_does_not_revive_a_handle_that_paid_for_another_user,
    an_error_that_is_freed_in_time_outlasts_its_stamp,
    an_expired_handle_gets_nothing_from_another_users_row,
    a_refused_attempt_does_not_tie_its_handle_to_a_later_payment,
    retries_write_no_note_again,
    handles_of_any_age_share_the_search_of_a_crowded_key,
);

async fn expire(store: &Store, edge: &Ledger) {
    store.age(30 * DAY).await;
    until("expiry", async || store.results().await == 0).await;
    edge.flush().await.unwrap();
}

async fn free(store: &Store) {
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    let dead_edge = Some(doubt.claimant.id());
    operator.resolve(&doubt, Resolution::DidNotRun { dead_edge }).await.unwrap();
}

async fn a_freeing_revives_only_the_handle_whose_row_was_freed(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let [guests, members] = [0, 1].map(|number| Handle::prepare(&edge, 1, number));
    pay(&edge, &guests.under(0)).await;
    leave_in_doubt(&edge, &members.under(1)).await;
    expire(&store, &edge).await;
    free(&store).await;
    assert_eq!(edge.status(&guests.under(1)).await, Ok(Status::TooOld));
    assert_eq!(refusal(&edge, &guests.under(1)).await, Status::TooOld);
    pay(&edge, &members.under(1)).await;
}

async fn a_freeing_revives_any_handle_for_a_key_that_no_other_user_has(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let [first, second] = [0, 1].map(|number| Handle::prepare(&edge, 1, number));
    leave_in_doubt(&edge, &first.under(0)).await;
    expire(&store, &edge).await;
    free(&store).await;
    pay(&edge, &second.under(0)).await;
}

async fn a_freeing_does_not_excuse_the_loss_of_another_users_payment(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let [guests, members] = [0, 1].map(|number| Handle::prepare(&edge, 1, number));
    leave_in_doubt(&edge, &members.under(1)).await;
    store.back_up();
    pay(&edge, &guests.under(0)).await;
    edge.close().await.unwrap();
    store.restore();
    Operator::after_restore(&store.location(), &[]).await.unwrap();
    accept_loss(&store.location()).await;
    let edge = open(&store.location()).await;
    let retry = edge.claim(&guests.under(1), &payment(), Reclaim::InDoubt).await;
    assert_eq!(refused(retry.unwrap()), Status::WrongLedger);
    free(&store).await;
    assert_eq!(refusal(&edge, &guests.under(1)).await, Status::WrongLedger);
    pay(&edge, &members.under(1)).await;
}

/// Leaves the claim of an edge that was killed.
async fn leave_silent(store: &Store, edge: &Ledger, attempt: &Attempt) {
    leave_in_doubt(edge, attempt).await;
    store.execute("UPDATE unsettled SET abandoned = FALSE, run = 7").await.unwrap();
}

/// Ages the ledger until the stamps from before `free` are too old, but not that of the freeing.
async fn free_halfway(store: &Store, edge: &Ledger) {
    halfway(store, edge, free(store)).await;
}

async fn halfway(store: &Store, edge: &Ledger, freeing: impl Future<Output = ()>) {
    let retention = store.number("SELECT retention FROM ledger").await;
    store.age(retention * 2 / 3).await;
    freeing.await;
    let freed_at = store.now().await;
    store.age(retention * 2 / 3).await;
    let stale = format!("SELECT count(*) FROM results WHERE settled_at < {}", freed_at - retention / 2);
    until("expiry", async || {
        store.number("SELECT horizon FROM ledger").await > freed_at - retention / 2
            && store.number(&stale).await == 0
    })
    .await;
    edge.flush().await.unwrap();
}

async fn a_freed_stray_claim_does_not_revive_a_handle_that_paid_for_another_user(store: fn() -> Store) {
    for (key_may_be_older, is_freed_late) in [(true, false), (true, true), (false, false), (false, true)] {
        let store = store();
        let edge = per_user(&store.location()).await;
        let handle = Handle::prepare(&edge, 1, 0);
        let [guest, member] = [0, 1].map(|user| Attempt { key_may_be_older, ..handle.under(user) });
        // The member's claim is as an edge leaves it that dies before it has looked under the guest.
        leave_silent(&store, &edge, &member).await;
        store.execute("CREATE TABLE aside AS SELECT * FROM unsettled; DELETE FROM unsettled").await.unwrap();
        pay(&edge, &guest).await;
        store.execute("INSERT INTO unsettled SELECT * FROM aside").await.unwrap();
        if is_freed_late {
            expire(&store, &edge).await;
            free(&store).await;
        } else {
            free_halfway(&store, &edge).await;
        }
        assert_eq!(refusal(&edge, &member).await, Status::TooOld);
    }
}

async fn a_dead_edges_claim_that_is_freed_in_time_outlasts_its_stamp(store: fn() -> Store) {
    for key_may_be_older in [true, false] {
        let store = store();
        let edge = per_user(&store.location()).await;
        let attempt = Attempt { key_may_be_older, ..Handle::prepare(&edge, 1, 0).under(0) };
        leave_silent(&store, &edge, &attempt).await;
        free_halfway(&store, &edge).await;
        pay(&edge, &attempt).await;
    }
}

async fn free_error(store: &Store, attempt: &Attempt) {
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let Ok(Some(Entry::Settled { error: Some(error), .. })) = operator.get(&attempt.key).await else {
        panic!("no stored error")
    };
    operator.correct(&error, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
}

async fn a_freed_error_of_0_4_0_does_not_revive_a_handle_that_paid_for_another_user(store: fn() -> Store) {
    for key_may_be_older in [true, false] {
        let store = store();
        let edge = per_user(&store.location()).await;
        let handle = Handle::prepare(&edge, 1, 0);
        let [guest, member] = [0, 1].map(|user| Attempt { key_may_be_older, ..handle.under(user) });
        // The member's error is as an edge leaves it that does not look under the guest.
        at_0_4_0(&store, async { claim(&edge, &member).await.complete_unstored(403).await.unwrap() }).await;
        store.execute("CREATE TABLE aside AS SELECT * FROM results; DELETE FROM results").await.unwrap();
        pay(&edge, &guest).await;
        let (columns, rows) = match store {
            Store::Postgres(_) => ("", "*"),
            _ => ("(id, settled_at, is_kept, record)", "id, settled_at, is_kept, record"),
        };
        store.execute(&format!("INSERT INTO results {columns} SELECT {rows} FROM aside")).await.unwrap();
        halfway(&store, &edge, free_error(&store, &member)).await;
        assert_eq!(refusal(&edge, &member).await, Status::TooOld);
    }
}

async fn an_error_that_is_freed_in_time_outlasts_its_stamp(store: fn() -> Store) {
    for key_may_be_older in [true, false] {
        let store = store();
        let edge = per_user(&store.location()).await;
        let attempt = Attempt { key_may_be_older, ..Handle::prepare(&edge, 1, 0).under(0) };
        claim(&edge, &attempt).await.complete_unstored(403).await.unwrap();
        halfway(&store, &edge, free_error(&store, &attempt)).await;
        pay(&edge, &attempt).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known bug F1560")]
async fn a_dead_edges_claim_that_is_freed_after_the_retention_can_run() {
    let store = Store::sqlite();
    let edge = per_user(&store.location()).await;
    let attempt = Attempt { key_may_be_older: false, ..Handle::prepare(&edge, 1, 0).under(0) };
    leave_silent(&store, &edge, &attempt).await;
    expire(&store, &edge).await;
    free(&store).await;
    assert_eq!(edge.status(&attempt).await, Ok(Status::Absent), "known bug F1560");
}

async fn an_expired_handle_gets_nothing_from_another_users_row(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let guests = Handle::prepare(&edge, 1, 0);
    // This claim is as an edge leaves it that dies before it has looked under the guest.
    leave_in_doubt(&edge, &guests.under(3)).await;
    store.execute("CREATE TABLE aside AS SELECT * FROM unsettled; DELETE FROM unsettled").await.unwrap();
    pay(&edge, &guests.under(0)).await;
    expire(&store, &edge).await;
    pay(&edge, &Handle::prepare(&edge, 1, 1).under(1)).await;
    leave_in_doubt(&edge, &Handle::prepare(&edge, 1, 2).under(2)).await;
    let retry =
        async |user| refused(edge.claim(&guests.under(user), &payment(), Reclaim::InDoubt).await.unwrap());
    assert_eq!(retry(1).await, Status::TooOld);
    assert_eq!(retry(2).await, Status::TooOld);
    store.execute("INSERT INTO unsettled SELECT * FROM aside").await.unwrap();
    assert_eq!(retry(3).await, Status::InDoubt);
}

async fn a_refused_attempt_does_not_tie_its_handle_to_a_later_payment(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let [anns, bobs] = [0, 1].map(|number| Handle::prepare(&edge, 1, number));
    claim(&edge, &anns.under(1)).await.release().await.unwrap();
    pay(&edge, &bobs.under(1)).await;
    assert_eq!(edge.status(&anns.under(0)).await, Ok(Status::Absent));
    pay(&edge, &anns.under(0)).await;
}

async fn retries_write_no_note_again(store: fn() -> Store) {
    let store = store();
    let edge = per_user(&store.location()).await;
    let attempts = [0, 1].map(|number| Handle::prepare(&edge, 1, number).under(0));
    let running = claim(&edge, &attempts[0]).await;
    assert_eq!(refusal(&edge, &attempts[1]).await, Status::Running);
    let mark = store.now().await + DAY;
    store.execute(&format!("UPDATE results SET settled_at = {mark}")).await.unwrap();
    for attempt in &attempts {
        assert_eq!(refusal(&edge, attempt).await, Status::Running);
    }
    running.complete(&receipt("done")).await.unwrap();
    for attempt in &attempts {
        assert_eq!(refusal(&edge, attempt).await, Status::Completed(receipt("done")));
    }
    assert_eq!(store.number(&format!("SELECT count(*) FROM results WHERE settled_at = {mark}")).await, 2);
}

async fn handles_of_any_age_share_the_search_of_a_crowded_key(store: fn() -> Store) {
    // More than one page holds.
    const USERS: usize = 1100;
    let store = store();
    let edge = per_user(&store.location()).await;
    let paid = Vec::from_iter((0..USERS).map(|user| Handle::prepare(&edge, 1, user)));
    let attempts = Vec::from_iter(paid.iter().enumerate().map(|(user, handle)| handle.under(user)));
    pay_all(&edge, &attempts).await;
    store.execute("DELETE FROM results WHERE length(record) < 32").await.unwrap();
    at_0_4_0(&store, store.age(DAY / 2)).await;
    edge.flush().await.unwrap();

    let batches = async || store.number("SELECT max(sequence) FROM runs").await;
    let before = batches().await;
    let ask = async |(number, handle): (usize, &Handle)| {
        let fresh = Handle::prepare(&edge, 1, USERS + number).under(USERS);
        let resumed = handle.under(USERS);
        let answers = tokio::join!(edge.status(&fresh), edge.status(&resumed));
        assert_eq!(answers, (Ok(Status::Absent), Ok(Status::Taken)));
    };
    join_all(paid.iter().enumerate().map(ask)).await;
    let spent = batches().await - before;
    assert!(spent < USERS as i64, "{spent} batches");
}
