//! An undated key leaves its address when it expires, and a freed doubt outlasts its stamp.

use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use larkwire_ledger::operator::{Entry, Operator, Resolution};
use larkwire_ledger::{Attempt, Status};

use crate::support::*;

on_new_stores!(
    an_imported_key_is_dated_by_the_expiry_of_its_response,
    an_undated_key_never_runs_again_until_an_operator_forgets_it,
    a_takeover_without_a_stamp_keeps_the_address,
);

/// Lets `days` pass, and waits until every result has expired.
async fn outlast(store: &Store, days: i64) {
    store.age(days * DAY).await;
    until("every result has expired", async || store.results().await == 0).await;
}

async fn an_undated_key_never_runs_again_until_an_operator_forgets_it(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    let own = Attempt { key_may_be_older: true, ..stamped("own", &ledger) };
    let drawn = stamped("drawn", &ledger);
    // Enough to fill many of PostgreSQL's rows, and several steps of forgetting on both stores.
    let undated = Vec::from_iter((0..20_000).map(|n| attempt(&n.to_string())));
    for some in undated.chunks(1000).chain([&[own.clone(), drawn.clone()][..]]) {
        pay_all(&ledger, some).await;
    }
    outlast(&store, 3650).await;
    ledger.flush().await.unwrap();

    let own = Attempt { stamp: ledger.stamp(), ..own };
    for some in undated.chunks(1000).chain([&[own.clone()][..]]) {
        assert!(
            join_all(some.iter().map(|it| refusal(&ledger, it)))
                .await
                .iter()
                .all(|it| *it == Status::Forgotten)
        );
    }
    assert_eq!(ledger.status(&own).await, Ok(Status::Forgotten));
    assert_eq!(refusal(&ledger, &drawn).await, Status::TooOld);
    assert_eq!(ledger.status(&attempt("new")).await, Ok(Status::Absent));

    let mut operator = Operator::open(&store.location()).await.unwrap();
    assert!(matches!(operator.find(own.key.text()).await.unwrap()[..], [Entry::Forgotten]));
    let kept = operator.kept().await.unwrap();
    assert!(kept.addresses == 20_001 && kept.bytes > 16 * kept.addresses, "{kept:?}");
    // The machine's clock is ten years behind the ledger's, and dates no key.
    let in_days = |days: u64| SystemTime::now() + Duration::from_secs(days * 86_400);
    assert_eq!(operator.forget(in_days(3649)).await, Ok(0));
    assert_eq!(refusal(&ledger, &own).await, Status::Forgotten);
    assert_eq!(operator.forget(in_days(3652)).await, Ok(20_001));
    assert_eq!(operator.kept().await.unwrap().addresses, 0);
    pay_all(&ledger, &undated[..200]).await;
    outlast(&store, 2).await;
    assert_eq!(refusal(&ledger, &undated[0]).await, Status::Forgotten);
    // The host's note is no key's address.
    assert!(operator.make_per_user("pay.example", "sub").await.is_err());
}

async fn an_imported_key_is_dated_by_the_expiry_of_its_response(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    pay(&ledger, &attempt("paid")).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let mut keys = operator.paid_keys().unwrap();
    keys.add(&key("paid")).unwrap();
    operator.import(keys).await.unwrap();
    outlast(&store, 10).await;
    let in_days = |days: u64| SystemTime::now() + Duration::from_secs(days * 86_400);
    assert_eq!(operator.forget(in_days(7)).await, Ok(0));
    assert_eq!(operator.forget(in_days(12)).await, Ok(1));
}

async fn a_takeover_without_a_stamp_keeps_the_address(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    leave_in_doubt(&ledger, &stamped("taken", &ledger)).await;
    let takeover = ledger.claim(&attempt("taken"), &payment(), larkwire_ledger::Reclaim::InDoubt).await;
    granted(takeover.unwrap()).complete(&receipt("paid")).await.unwrap();
    leave_in_doubt(&ledger, &attempt("resolved")).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::RanUnstored(200)).await.unwrap();
    outlast(&store, 2).await;
    for name in ["taken", "resolved"] {
        assert_eq!(refusal(&ledger, &attempt(name)).await, Status::Forgotten);
    }
}
