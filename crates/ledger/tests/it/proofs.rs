//! What the ledger still knows of a key after the retention: that it ran, or that an operator freed it.

use std::time::Duration;

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Ledger, Options, Payment, Reclaim, Status};

use crate::support::*;

on_new_stores!(
    an_apps_own_key_does_not_run_again_for_a_month_after_it_expires,
    a_key_with_no_stamp_does_not_run_again_for_a_month_after_it_expires,
    a_proof_moves_with_its_slot_and_outlasts_the_retention_there,
    a_doubt_that_is_freed_after_the_retention_runs_once,
);

const RAN: Status = Status::Unstored { status: 201 };

fn own(attempt: &Attempt, ledger: &Ledger) -> Attempt {
    Attempt { stamp: ledger.stamp(), key_may_be_older: true, ..attempt.clone() }
}

/// Lets `days` pass, and waits until a key that was settled just before has expired.
async fn outlast(store: &Store, days: i64) {
    let now = store.now().await;
    store.age(days * DAY).await;
    let left = format!("SELECT count(*) FROM settled WHERE settled_at <= {now}");
    until("keys have expired", async || store.number(&left).await == 0).await;
    store.upkeep().await;
}

async fn an_apps_own_key_does_not_run_again_for_a_month_after_it_expires(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    let [completed, resolved, drawn] = ["completed", "resolved", "drawn"].map(attempt);
    pay(&ledger, &own(&completed, &ledger)).await;
    pay(&ledger, &stamped("drawn", &ledger)).await;
    leave_in_doubt(&ledger, &own(&resolved, &ledger)).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let doubt = operator.list().await.unwrap().remove(0);
    operator.resolve(&doubt, Resolution::Ran(receipt("paid"))).await.unwrap();
    assert_eq!(refusal(&ledger, &own(&completed, &ledger)).await, paid());

    for days in [2, 27] {
        outlast(&store, days).await;
        for attempt in [&completed, &resolved] {
            assert_eq!(refusal(&ledger, &own(attempt, &ledger)).await, RAN);
            assert_eq!(ledger.status(attempt).await, Ok(RAN));
        }
        assert_eq!(ledger.status(&drawn).await, Ok(Status::Absent));
    }
    let other = Payment::new("POST", "/charges", b"amount=13");
    assert_eq!(refused(ledger.claim(&completed, &other, Reclaim::Never).await.unwrap()), Status::Mismatch);
    assert_eq!(operator.find(completed.key.text()).await.unwrap().len(), 1);

    store.age(3 * DAY).await;
    until_status(&ledger, &completed, Status::Absent).await;
}

async fn a_key_with_no_stamp_does_not_run_again_for_a_month_after_it_expires(store: fn() -> Store) {
    let store = store();
    let ledger = open(&store.location()).await;
    let [completed, taken_over] = ["completed", "taken over"].map(attempt);
    pay(&ledger, &completed).await;
    leave_in_doubt(&ledger, &stamped("taken over", &ledger)).await;
    let claim = granted(ledger.claim(&taken_over, &payment(), Reclaim::InDoubt).await.unwrap());
    claim.complete(&receipt("paid")).await.unwrap();
    for days in [2, 27] {
        outlast(&store, days).await;
        for attempt in [&completed, &taken_over] {
            assert_eq!(refusal(&ledger, attempt).await, RAN);
        }
    }
    let stranger = Attempt { caller: caller("Bearer bob", "bob's secret"), ..completed.clone() };
    assert_eq!(refusal(&ledger, &stranger).await, Status::Taken);

    store.age(3 * DAY).await;
    until_status(&ledger, &completed, Status::Absent).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_upgrade_during_a_vacuum_loses_no_proof() {
    let store = Store::postgres();
    let Store::Postgres(server) = &store else { unreachable!() };
    open(&store.location()).await.close().await.unwrap();
    let vacuum = server.admin().await;
    vacuum.batch_execute("DROP TRIGGER keep_proof ON larkwire.settled").await.unwrap();
    vacuum.batch_execute("BEGIN; LOCK larkwire.settled IN SHARE UPDATE EXCLUSIVE MODE").await.unwrap();

    let (ledger, attempt) = (open(&store.location()).await, attempt("own"));
    pay(&ledger, &own(&attempt, &ledger)).await;
    // Unlike `age`, this leaves the horizon to the edge.
    store.execute(&format!("UPDATE ledger SET now = now + 2 * {DAY}; DELETE FROM gains")).await.unwrap();
    store.upkeep().await;
    assert_eq!(refusal(&ledger, &own(&attempt, &ledger)).await, paid());
    vacuum.batch_execute("COMMIT").await.unwrap();
    until_status(&ledger, &attempt, RAN).await;
    assert_eq!(refusal(&ledger, &own(&attempt, &ledger)).await, RAN);
}

async fn a_proof_moves_with_its_slot_and_outlasts_the_retention_there(store: fn() -> Store) {
    let (stores, attempts) = ([store(), store()], many("own"));
    let alone = open(&stores[0].location()).await;
    pay_all(&alone, &Vec::from_iter(attempts.iter().map(|attempt| own(attempt, &alone)))).await;
    outlast(&stores[0], 2).await;
    join_shards(&listed(&stores)).await;
    spread_shards(&listed(&stores)).await;

    let edge = open(&listed(&stores)).await;
    outlast(&stores[1], 2).await;
    for attempt in &attempts {
        assert_eq!(refusal(&edge, attempt).await, RAN);
    }
}

async fn a_doubt_that_is_freed_after_the_retention_runs_once(store: fn() -> Store) {
    let store = store();
    let ledger =
        open_with(&store.location(), Options { retention: Duration::from_secs(3600), ..options() }).await;
    let [freed, expired] = ["freed", "expired"].map(|name| stamped(name, &ledger));
    pay(&ledger, &expired).await;
    let mut operator = Operator::open(&store.location()).await.unwrap();
    let mut free = async || {
        let doubt = operator.list().await.unwrap().remove(0);
        operator.resolve(&doubt, Resolution::DidNotRun { destroyed_machine: None }).await.unwrap();
    };
    leave_in_doubt(&ledger, &freed).await;
    outlast(&store, 3).await;
    free().await;
    assert_eq!(ledger.status(&freed).await, Ok(Status::Absent));
    assert_eq!(refusal(&ledger, &expired).await, Status::TooOld);

    // It falls into doubt again, and has a whole retention from when it was last freed.
    let pass = async |minutes: i64| {
        store.execute(&format!("UPDATE ledger SET now = now + {minutes} * 60000")).await.unwrap();
        store.execute("UPDATE ledger SET horizon = now - 3602000").await.unwrap();
        store.upkeep().await;
    };
    leave_in_doubt(&ledger, &freed).await;
    pass(40).await;
    free().await;
    pass(40).await;
    pay(&ledger, &freed).await;
    assert_eq!(refusal(&ledger, &freed).await, paid());

    outlast(&store, 3).await;
    assert_eq!(refusal(&ledger, &freed).await, Status::TooOld);
}
