//! Nothing ages faster than real time: neither a key, nor the refusal of lost ones.

use std::time::{Duration, Instant};

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Growth, Options};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::support::*;

on_new_stores!(
    a_shard_restored_from_an_old_backup_goes_on_refusing_lost_keys,
    a_backup_from_long_before_a_spread_refuses_lost_keys,
    keys_that_a_lagging_shard_took_outlast_its_catching_up,
    a_replacement_whose_clock_is_behind_does_not_move_the_ledgers,
    one_edge_cannot_shorten_the_retention,
    an_upgraded_ledger_keeps_the_retention_that_it_had,
    an_earlier_release_cannot_expire_keys_early_by_its_ticks,
);

async fn a_shard_restored_from_an_old_backup_goes_on_refusing_lost_keys(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("lost"));
    join_shards(&location).await;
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

async fn a_backup_from_long_before_a_spread_refuses_lost_keys(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("lost"));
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

async fn keys_that_a_lagging_shard_took_outlast_its_catching_up(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("paid"));
    join_shards(&location).await;
    let edge = open(&location).await;
    pay_all(&edge, &attempts).await;
    let held = stores[1].number("SELECT count(*) FROM settled").await as usize;
    // As it looks from a shard that has just returned from an outage of three days.
    stores[0].execute(&format!("UPDATE ledger SET now = now + {}", 3 * DAY)).await.unwrap();
    let has_caught_up =
        async || edge.stamp().is_some() && stores[0].now().await - stores[1].now().await < DAY;
    until("it has caught up", has_caught_up).await;
    stores[1].upkeep().await;
    assert!(held > 0);
    assert_eq!(stores[1].number("SELECT count(*) FROM settled").await as usize, held);
}

async fn a_replacement_whose_clock_is_behind_does_not_move_the_ledgers(store: fn() -> Store) {
    let [healthy, lost, spare] = [store(), store(), store()];
    join_shards(&listed([&healthy, &lost])).await;
    let edge = open(&listed([&healthy, &lost])).await;
    pay_all(&edge, &many("paid")).await;
    let (held, before) = (healthy.number("SELECT count(*) FROM settled").await, healthy.now().await);

    let location = listed([&healthy, &spare]);
    let mut growth = Growth::open(&location).await.unwrap();
    spare.execute(&format!("UPDATE ledger SET now = now - {}", 3 * DAY)).await.unwrap();
    growth.join(Some(1)).await.unwrap();
    let identity = Operator::open(&location).await.unwrap().stamp().await.unwrap().ledger;
    until("the edge has the new map", async || edge.stamp().is_some_and(|it| it.ledger == identity)).await;
    healthy.upkeep().await;
    healthy.upkeep().await;
    assert!(healthy.now().await - before < DAY);
    assert_eq!(healthy.number("SELECT count(*) FROM settled").await, held);
}

async fn one_edge_cannot_shorten_the_retention(store: fn() -> Store) {
    let (store, attempts) = (store(), many("paid"));
    pay_all(&open(&store.location()).await, &attempts).await;
    let paid_at = store.now().await;
    let hasty =
        open_with(&store.location(), Options { retention: Duration::from_secs(1), ..options() }).await;
    until("its retention has passed", async || store.now().await > paid_at + 4000).await;
    store.upkeep().await;
    assert_eq!(replays(&hasty, &attempts).await, attempts.len());
}

async fn an_upgraded_ledger_keeps_the_retention_that_it_had(store: fn() -> Store) {
    let store = store();
    let dump = match store {
        Store::Sqlite(..) => include_str!("format-1-sqlite.sql"),
        Store::Postgres(_) => include_str!("format-1-postgres.sql"),
    };
    store.execute(dump).await.unwrap();
    store.execute(&format!("UPDATE ledger SET horizon = now - {DAY} - 2000")).await.unwrap();
    let _hasty =
        open_with(&store.location(), Options { retention: Duration::from_secs(1), ..options() }).await;
    store.upkeep().await;
    assert_eq!(store.number("SELECT now - horizon FROM ledger").await, DAY + 2000);
}

async fn an_earlier_release_cannot_expire_keys_early_by_its_ticks(store: fn() -> Store) {
    let store = store();
    pay(&open(&store.location()).await, &attempt("a")).await;
    let paid_at = store.number("SELECT settled_at FROM settled").await;
    let tick = async |gain: i64, kept: i64| {
        let now = format!("now + 2000 + {gain}");
        let sql =
            format!("UPDATE ledger SET now = {now}, ticked_at = ticked_at + 2000, horizon = {now} - {kept}");
        store.execute(&sql).await.unwrap();
        store.number("SELECT horizon FROM ledger").await
    };
    assert!(tick(0, 1000).await < paid_at - DAY / 2);
    assert!(tick(3 * DAY, DAY).await < paid_at - DAY / 2);

    // Once the horizon has come to a jump, it makes that jump too.
    store.execute(&format!("UPDATE ledger SET horizon = {}", paid_at + DAY)).await.unwrap();
    assert!(tick(0, DAY).await > paid_at + 2 * DAY - 60_000);
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn slow_answers_do_not_make_the_clock_run_fast() {
    let stores = [Store::postgres(), Store::postgres()];
    join_shards(&listed(&stores)).await;
    let relays = [stalling(&stores[0]).await, stalling(&stores[1]).await];
    let edge = open(&format!("{} {}", relays[0].0, relays[1].0)).await;
    // The clock is at most the time of its last tick, less what it has lost.
    let lead = async || stores[0].number("SELECT now - ticked_at FROM ledger").await;
    let announce = async |millis| {
        let end = Instant::now() + Duration::from_millis(millis);
        until("time has passed", async || edge.stamp().is_some() && Instant::now() > end).await;
    };
    for (_, is_open) in relays.iter().cycle().take(10) {
        is_open.send_replace(false);
        announce(2200).await;
        is_open.send_replace(true);
        announce(1200).await;
        assert!(lead().await < 250, "the clock is {} ms ahead", lead().await);
    }
}

/// A URL that leads to `store`, whose answers are held back while the flag is off.
async fn stalling(store: &Store) -> (String, watch::Sender<bool>) {
    let Store::Postgres(server) = store else { unreachable!() };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("postgres://postgres@{}/postgres", listener.local_addr().unwrap());
    let (host, (switch, is_open)) = (server.host.clone(), watch::channel(true));
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (mut questions, mut back) = near.into_split();
            let (mut answers, mut on) = TcpStream::connect((host.as_str(), PORT)).await.unwrap().into_split();
            let (mut is_open, mut data) = (is_open.clone(), vec![0; 1 << 16]);
            tokio::spawn(async move { tokio::io::copy(&mut questions, &mut on).await });
            tokio::spawn(async move {
                while let Ok(length @ 1..) = answers.read(&mut data).await {
                    is_open.wait_for(|is_open| *is_open).await.ok()?;
                    back.write_all(&data[..length]).await.ok()?;
                }
                Some(())
            });
        }
    });
    (url, switch)
}
