//! A ledger says which keys it holds, and what it may have forgotten.

use larkwire_ledger::Status;
use larkwire_ledger::operator::{Gaps, Operator};

use crate::support::*;

on_new_stores!(
    the_keys_of_every_shard_and_state_are_held,
    expiry_and_an_earlier_release_are_gaps,
    a_loss_stays_a_gap_once_it_is_accepted,
);

const DROPPED: Gaps = Gaps { has_dropped_keys: true, had_earlier_release: false };

async fn the_keys_of_every_shard_and_state_are_held(store: fn() -> Store) {
    let (stores, paid) = ([store(), store()], many("paid"));
    join_shards(&listed(&stores)).await;
    let ledger = open(&listed(&stores)).await;
    pay_all(&ledger, &paid).await;
    leave_in_doubt(&ledger, &attempt("doubt")).await;
    let attempts = [attempt("first"), attempt("doubt")].into_iter().chain(paid).chain([attempt("last")]);
    let texts = attempts.map(|attempt| attempt.key.text().to_vec()).collect();
    let strangers = Operator::open(&listed(&stores)).await.unwrap().not_held(texts).await.unwrap();
    assert_eq!(strangers, [key("first").text(), key("last").text()]);
}

async fn expiry_and_an_earlier_release_are_gaps(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    pay(&ledger, &stamped("a", &ledger)).await;
    store.upkeep().await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    assert_eq!(operator.gaps().await, Ok(Gaps::default()));
    store.age(2 * DAY).await;
    until_status(&ledger, &attempt("a"), Status::Absent).await;
    assert_eq!(operator.gaps().await, Ok(DROPPED));
    store.execute("INSERT INTO sessions SELECT -7, 1, now FROM ledger").await.unwrap();
    assert!(operator.gaps().await.unwrap().had_earlier_release);
}

async fn a_loss_stays_a_gap_once_it_is_accepted(store: fn() -> Store) {
    let store = store();
    open(&store.location()).await.close().await.unwrap();
    let mut operator = Operator::after_restore(&store.location(), &[]).await.unwrap();
    assert_eq!(operator.gaps().await, Ok(DROPPED));
    operator.accept_loss().await.unwrap();
    assert_eq!(operator.gaps().await, Ok(DROPPED));
}
