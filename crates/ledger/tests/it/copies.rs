//! A copy of a ledger, or a ledger that made itself, does not run what another may run too.

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Decision, Ledger, Reclaim, Start, Status};

use crate::support::*;

on_shards!(
    a_copy_refuses_a_stamp_from_after_it_was_made,
    every_edge_honours_a_reading_through_restarts_and_growth,
);

fn with_reading(attempt: Attempt, giver: &Ledger) -> Attempt {
    Attempt { stamp: giver.stamp(), reading: giver.reading(), ..attempt }
}

/// The edge has no witness, so to it the restored store is any copy.
async fn a_copy_refuses_a_stamp_from_after_it_was_made(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    init(&location).await;
    let giver = open(&location).await;
    stores[1].back_up();
    giver.flush().await.unwrap();
    let attempts = Vec::from_iter(many("later").into_iter().map(|it| with_reading(it, &giver)));
    giver.close().await.unwrap();
    stores[1].roll_back();

    let edge = open(&location).await;
    let mut refused = 0;
    for attempt in &attempts {
        match edge.claim(attempt, &payment(), Reclaim::Never).await.unwrap() {
            Decision::Claimed(claim) => claim.complete(&receipt("paid")).await.unwrap(),
            Decision::Refused(status) => {
                assert_eq!(
                    [status, edge.status(attempt).await.unwrap()],
                    [Status::WrongLedger, Status::WrongLedger]
                );
                refused += 1;
            }
        }
    }
    assert_eq!([stores[0].results().await, stores[1].results().await], [attempts.len() - refused, 0]);
    assert!((1..attempts.len()).contains(&refused));
    pay_all(&edge, &Vec::from_iter(many("own").into_iter().map(|it| with_reading(it, &edge)))).await;
}

async fn every_edge_honours_a_reading_through_restarts_and_growth(store: fn() -> Store) {
    let stores = [store(), store()];
    init(&stores[0].location()).await;
    let giver = open(&stores[0].location()).await;
    let [early, late] = ["early", "late"]
        .map(|name| Vec::from_iter(many(name).into_iter().map(|it| with_reading(it, &giver))));
    pay_all(&open(&stores[0].location()).await, &early).await;
    giver.close().await.unwrap();
    join_shards(&listed(&stores)).await;
    spread_shards(&listed(&stores)).await;
    let edge = open(&listed(&stores)).await;
    pay_all(&edge, &late).await;
    // A key that is held is answered, whatever its reading.
    for reading in [vec![u64::MAX; 4], vec![7], vec![7; 200]] {
        assert_eq!(refusal(&edge, &Attempt { reading, ..late[0].clone() }).await, paid());
    }
}

#[tokio::test]
async fn an_edge_that_missed_a_shards_restore_gives_no_reading_of_its_past() {
    let stores = larkwire_ledger::simulation::Simulated::new(2);
    init(&stores.location()).await;
    let ways = stores.from_afar(|_| Default::default(), Default::default());
    let giver = open(&ways.location()).await;
    let _cut = ways.stall(1).await;
    stores.with_database(1, |db| db.execute_batch("DELETE FROM runs")).unwrap();
    let new = Operator::open(&stores.location()).await.unwrap().change_identity_of(1).await.unwrap();
    until("it has heard", async || giver.stamp().unwrap().ledger == new.ledger).await;
    let attempts = Vec::from_iter(many("new").into_iter().map(|it| with_reading(it, &giver)));
    pay_all(&open(&stores.location()).await, &attempts).await;
}

async fn open_unnamed(path: &str) -> Ledger {
    Ledger::open_with(path, options(), &Start { is_unnamed: true, ..Start::default() }).await.unwrap()
}

#[tokio::test]
async fn a_ledger_that_nobody_has_named_takes_no_new_undated_key() {
    let (_folder, path) = sqlite_file();
    let edge = open_unnamed(&path).await;
    for undated in [attempt("undated"), Attempt { key_may_be_older: true, ..stamped("own", &edge) }] {
        assert_eq!(
            [refusal(&edge, &undated).await, edge.status(&undated).await.unwrap()],
            [Status::Unnamed, Status::Unnamed]
        );
        pay(&open(&path).await, &undated).await;
        assert_eq!(refusal(&edge, &undated).await, paid());
    }
    pay(&edge, &stamped("drawn", &edge)).await;
}

#[tokio::test]
async fn a_file_of_an_earlier_release_counts_as_named_and_keeps_its_stamps() {
    let store = Store::sqlite();
    let edge = open(&store.location()).await;
    let earlier = stamped("earlier", &edge);
    edge.close().await.unwrap();
    store.execute("DROP VIEW needs_a_name; DROP TABLE last_home").await.unwrap();
    pay_all(&open_unnamed(&store.location()).await, &[attempt("undated"), earlier]).await;
}
