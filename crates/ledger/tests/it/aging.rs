//! Nothing ages faster than real time: neither a key, nor the refusal of lost ones.

use std::time::Duration;

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Growth, Ledger, Options};
use larkwire_runtime::payment::Slots;

use crate::support::*;

on_shards!(
    a_shard_that_is_behind_takes_the_stamps_of_one_that_is_out_of_reach,
    a_shard_restored_from_an_old_backup_goes_on_refusing_lost_keys,
    a_backup_from_long_before_a_spread_refuses_lost_keys,
    a_shard_that_has_been_down_keeps_its_keys_and_takes_the_others_stamps,
    a_replacement_whose_clock_is_behind_does_not_move_the_ledgers,
    one_edge_cannot_shorten_the_retention,
    an_edge_that_stays_up_puts_its_retention_on_record_again,
);

async fn a_shard_restored_from_an_old_backup_goes_on_refusing_lost_keys(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("lost"));
    init(&location).await;
    stores[1].back_up();
    for store in &stores {
        store.age(3 * DAY).await;
    }
    pay_all(&open(&location).await, &attempts).await;
    stores[1].restore();
    Operator::open(&location).await.unwrap().change_identity_of(1).await.unwrap();

    let edge = open(&location).await;
    until("it has caught up", async || stores[0].now().await - stores[1].now().await < DAY).await;
    stores[1].upkeep().await;
    assert!((1..attempts.len()).contains(&replays(&edge, &attempts).await));
}

async fn a_shard_that_is_behind_takes_the_stamps_of_one_that_is_out_of_reach(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    init(&location).await;
    stores[0].execute(&format!("UPDATE ledger SET now = now - {}", 3 * DAY)).await.unwrap();
    let edge = open(&location).await;
    let stamp = edge.stamp();
    edge.close().await.unwrap();
    let nowhere =
        larkwire_ledger::join_locations([stores[0].location(), "postgres://nobody@127.0.0.1:1/down".into()])
            .unwrap();
    let edge = Ledger::open(&nowhere, options()).await.unwrap();
    until("one shard answers", async || edge.shards_available() == [true, false]).await;
    let handle = many("stored").into_iter().find(|it| Slots::of(it.key.text()) < 512).unwrap();
    pay(&edge, &Attempt { stamp, ..handle }).await;
    let date = stores[0].number("SELECT settled_at FROM results").await;
    assert!(date / 1000 >= stamp.unwrap().time.cast_signed(), "it would expire before its stamp does");
}

async fn a_backup_from_long_before_a_spread_refuses_lost_keys(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("lost"));
    init(&stores[0].location()).await;
    pay(&open(&stores[0].location()).await, &attempt("first")).await;
    join_shards(&location).await;
    stores[0].back_up();
    stores[0].age(3 * DAY).await;
    spread_shards(&location).await;
    pay_all(&open(&location).await, &attempts).await;
    stores[0].restore();
    Operator::open(&location).await.unwrap().change_identity_of(0).await.unwrap();
    assert!((1..attempts.len()).contains(&replays(&open(&location).await, &attempts).await));
}

async fn a_shard_that_has_been_down_keeps_its_keys_and_takes_the_others_stamps(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("paid"));
    init(&location).await;
    let edge = open(&location).await;
    pay_all(&edge, &attempts).await;
    let held = stores[1].number("SELECT count(*) FROM results").await as usize;
    // As it looks from a shard that has just returned from an outage of three days.
    stores[0].execute(&format!("UPDATE ledger SET now = now + {}", 3 * DAY)).await.unwrap();
    edge.flush().await.unwrap();
    stores[1].upkeep().await;
    assert!(held > 0);
    assert_eq!(stores[1].results().await, held);

    // Its results are dated by the later clock, or they would expire while their stamps were still good.
    let dated = Vec::from_iter(many("dated").into_iter().map(|it| Attempt { stamp: edge.stamp(), ..it }));
    pay_all(&edge, &dated).await;
    stores[1].age(2 * DAY).await;
    stores[1].upkeep().await;
    assert_eq!(replays(&edge, &dated).await, dated.len());

    edge.close().await.unwrap();
    Operator::open(&location).await.unwrap().shorten_retention(Duration::from_secs(86_400)).await.unwrap();
    assert_eq!(stores[0].now().await, stores[1].now().await);
}

async fn a_replacement_whose_clock_is_behind_does_not_move_the_ledgers(store: fn() -> Store) {
    let [healthy, lost, spare] = [store(), store(), store()];
    init(&listed([&healthy, &lost])).await;
    let edge = open(&listed([&healthy, &lost])).await;
    pay_all(&edge, &many("paid")).await;
    let (held, before) = (healthy.number("SELECT count(*) FROM results").await, healthy.now().await);

    let location = listed([&healthy, &spare]);
    let mut growth = Growth::open(&location).await.unwrap();
    spare.execute(&format!("UPDATE ledger SET now = now - {}", 3 * DAY)).await.unwrap();
    growth.join(Some(1)).await.unwrap();
    let identity = Operator::open(&location).await.unwrap().stamp().await.unwrap().ledger;
    until("the edge has the new map", async || edge.stamp().is_some_and(|it| it.ledger == identity)).await;
    healthy.upkeep().await;
    healthy.upkeep().await;
    assert!(healthy.now().await - before < DAY);
    assert_eq!(healthy.number("SELECT count(*) FROM results").await, held);
}

async fn one_edge_cannot_shorten_the_retention(store: fn() -> Store) {
    let (store, attempts) = (store(), many("paid"));
    init(&store.location()).await;
    pay_all(&open(&store.location()).await, &attempts).await;
    let paid_at = store.now().await;
    let hasty =
        open_with(&store.location(), Options { retention: Duration::from_secs(1), ..options() }).await;
    until("its retention has passed", async || store.now().await > paid_at + 4000).await;
    store.upkeep().await;
    assert_eq!(replays(&hasty, &attempts).await, attempts.len());
}

async fn an_edge_that_stays_up_puts_its_retention_on_record_again(store: fn() -> Store) {
    let store = store();
    init(&store.location()).await;
    let _edge = open(&store.location()).await;
    // As a restore that breaks no connection leaves it.
    store.execute("UPDATE runs SET sequence = 0; UPDATE ledger SET retention = 3000").await.unwrap();
    until("it is a day again", async || store.number("SELECT retention FROM ledger").await == DAY).await;
}
