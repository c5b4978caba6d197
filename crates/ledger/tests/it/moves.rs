//! What edges write while keys move between shards, and what moves.

use std::time::Duration;

use larkwire_ledger::{Growth, Status};

use crate::support::*;

on_shards!(a_retry_claims_nothing_on_the_new_shard, a_kept_address_moves_with_its_slot);

async fn a_retry_claims_nothing_on_the_new_shard(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("paid"));
    init(&stores[0].location()).await;
    pay_all(&open(&stores[0].location()).await, &attempts).await;
    join_shards(&location).await;
    // The spread fails as it copies, which leaves the slots moving.
    let resume = stores[1].refuse("INSERT", "results").await;
    Growth::open_joined(&location).await.unwrap().spread().await.unwrap_err();
    stores[1].execute(&resume).await.unwrap();
    stores[1].refuse("INSERT", "unsettled").await;
    assert_eq!(replays(&open(&location).await, &attempts).await, attempts.len());
}

async fn a_kept_address_moves_with_its_slot(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    init(&stores[0].location()).await;
    let alone = open(&stores[0].location()).await;
    pay_all(&alone, &many("expired")).await;
    stores[0].age(2 * DAY).await;
    until("they have expired", async || stores[0].results().await == 0).await;
    pay_all(&alone, &many("paid")).await;
    join_shards(&location).await;
    spread_shards(&location).await;

    let edge = open(&location).await;
    assert!(stores[1].results().await > 0);
    for store in &stores {
        store.age(2 * DAY).await;
        until("they have expired", async || store.results().await == 0).await;
    }
    for attempt in many("expired").iter().chain(&many("paid")) {
        assert_eq!(refusal(&edge, attempt).await, Status::Forgotten);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_spread_needs_no_new_connection_of_an_edge() {
    let stores = [Store::postgres(), Store::postgres()];
    for store in &stores {
        let grant =
            "CREATE ROLE edge LOGIN IN ROLE pg_read_all_stats; GRANT CREATE ON DATABASE postgres TO edge";
        store.execute(grant).await.unwrap();
    }
    let as_edge = listed(&stores).replace("//postgres@", "//edge@");
    init(as_edge.lines().next().unwrap()).await;
    join_shards(&as_edge).await;
    let options = larkwire_ledger::Options { timeout: Duration::from_secs(10), ..options() };
    let edge = open_with(&as_edge, options).await;
    for store in &stores {
        store.execute("ALTER ROLE edge CONNECTION LIMIT 0").await.unwrap();
    }
    spread_shards(&listed(&stores)).await;
    pay_all(&edge, &many("new")).await;
    assert!(stores[1].results().await > 0);
}
