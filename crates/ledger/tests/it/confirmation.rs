//! An edge pays on a store only while it can tell that the store is its shard, and that it is no copy.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::{Attempt, Decision, Growth, Ledger, Options, Reclaim, Status, check_stores};

use crate::support::*;

on_new_stores!(
    a_store_that_was_away_needs_the_others_word_again,
    a_replaced_store_that_is_reached_alone_runs_no_key_twice,
    the_other_shards_word_lasts_one_retention,
    an_edge_that_starts_beside_an_empty_shard_uses_the_others,
);

/// Nothing listens on that port.
const DOWN: &str = "postgres://postgres@127.0.0.1:1/postgres";

/// Claims and releases each, and counts those that would have run.
async fn would_run(edge: &Ledger, attempts: &[Attempt]) -> usize {
    let run = async |attempt| match edge.claim(attempt, &payment(), Reclaim::Never).await {
        Ok(Decision::Claimed(claim)) => claim.release().await.is_ok(),
        _ => false,
    };
    join_all(attempts.iter().map(run)).await.into_iter().filter(|&ran| ran).count()
}

/// Those whose shard takes keys at `edge`.
async fn served(edge: &Ledger, attempts: Vec<Attempt>) -> Vec<Attempt> {
    until("it has a stamp", async || edge.stamp().is_some()).await;
    let drawn = attempts.iter().map(|attempt| Attempt { stamp: edge.stamp(), ..attempt.clone() });
    let runs = join_all(drawn.map(async |attempt| would_run(edge, &[attempt]).await)).await;
    attempts.into_iter().zip(runs).filter(|(_, runs)| *runs == 1).map(|(attempt, _)| attempt).collect()
}

fn hasty() -> Options {
    Options { timeout: Duration::from_secs(5), ..options() }
}

async fn a_replaced_store_that_is_reached_alone_runs_no_key_twice(store: fn() -> Store) {
    let [first, old, new] = [store(), store(), store()];
    let new_list = listed([&first, &new]);
    join_shards(&listed([&first, &old])).await;
    Growth::open(&new_list).await.unwrap().join(Some(1)).await.unwrap();
    accept_loss(&new_list).await;
    pay_all(&open(&new_list).await, &many("paid")).await;

    let outdated = Ledger::open(&format!("{DOWN}\n{}", old.location()), hasty()).await.unwrap();
    let unstamped = served(&outdated, many("paid")).await;
    assert!(!unstamped.is_empty());
    let own =
        |attempt: &Attempt| Attempt { stamp: outdated.stamp(), key_may_be_older: true, ..attempt.clone() };
    assert_eq!(would_run(&outdated, &unstamped).await, 0);
    assert_eq!(would_run(&outdated, &Vec::from_iter(unstamped.iter().map(own))).await, 0);
    let error = outdated.status(&unstamped[0]).await.unwrap_err();
    assert!(error.to_string().contains("too few shards"), "{error}");
    assert_eq!(old.number("SELECT count(*) FROM claims").await, 0);
}

async fn the_other_shards_word_lasts_one_retention(store: fn() -> Store) {
    let stores = [store(), store()];
    join_shards(&listed(&stores)).await;
    // A stamp of this retention is good for longer than the test takes.
    drop(open(&listed(&stores)).await);
    let edge = open_with(&listed(&stores), Options { retention: Duration::from_secs(3), ..hasty() }).await;
    stores[0].execute("ALTER TABLE sessions RENAME TO out_of_reach").await.unwrap();
    let attempts = served(&edge, many("new")).await;
    until("they are refused", async || would_run(&edge, &attempts).await == 0).await;
    assert!(!served(&edge, attempts.clone()).await.is_empty());

    stores[0].execute("ALTER TABLE out_of_reach RENAME TO sessions").await.unwrap();
    until("they run again", async || would_run(&edge, &attempts).await == attempts.len()).await;
}

async fn a_store_that_was_away_needs_the_others_word_again(store: fn() -> Store) {
    let stores = [store(), store()];
    join_shards(&listed(&stores)).await;
    let edge = open_with(&listed(&stores), hasty()).await;
    let attempts = many("new");
    until("they run", async || would_run(&edge, &attempts).await == attempts.len()).await;
    for store in &stores {
        store.execute("ALTER TABLE sessions RENAME TO out_of_reach").await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    stores[1].execute("ALTER TABLE out_of_reach RENAME TO sessions").await.unwrap();
    until("it is back", async || !served(&edge, attempts.clone()).await.is_empty()).await;
    assert_eq!(would_run(&edge, &attempts).await, 0);

    stores[0].execute("ALTER TABLE out_of_reach RENAME TO sessions").await.unwrap();
    until("they run again", async || would_run(&edge, &attempts).await == attempts.len()).await;
}

async fn an_edge_that_starts_beside_an_empty_shard_uses_the_others(store: fn() -> Store) {
    let [first, second, lost, empty] = [(); 4].map(|()| store());
    let (whole, attempts) = (listed([&first, &second, &lost]), many("paid"));
    join_shards(&whole).await;
    pay_all(&open(&whole).await, &attempts).await;

    let edge = Ledger::open(&listed([&first, &second, &empty]), options()).await.unwrap();
    assert_eq!(edge.shards_available(), [true, true, false]);
    let statuses = join_all(attempts.iter().map(|attempt| edge.status(attempt))).await;
    let kept = attempts.len() - lost.number("SELECT count(*) FROM settled").await as usize;
    assert_eq!(Vec::from_iter(statuses.into_iter().flatten()), vec![paid(); kept]);
    assert_eq!(would_run(&edge, &attempts).await, 0);
    assert!(would_run(&edge, &many("new")).await > 0);
    let count_open =
        || edge.open_slots().map_or(0, |is_open| (0..1024).filter(|&slot| is_open(slot)).count());
    until("clients are steered to the two that are left", async || count_open() == 683).await;
}

#[tokio::test]
async fn copies_of_a_file_that_only_earlier_releases_have_opened_are_different_ledgers() {
    let [image, a, b] = [(); 3].map(|()| Store::sqlite());
    let first = open(&image.location()).await;
    let identity = first.stamp().unwrap().ledger;
    first.close().await.unwrap();
    image.execute("DROP TABLE homes").await.unwrap();
    tokio::time::sleep(Duration::from_millis(20)).await;
    for copy in [&a, &b] {
        std::fs::copy(image.location(), copy.location()).unwrap();
    }
    let (a, b) = (open(&a.location()).await, open(&b.location()).await);
    let handle = stamped("after", &a);
    pay(&a, &handle).await;
    assert_eq!(refusal(&b, &handle).await, Status::WrongLedger);
    assert_eq!(open(&image.location()).await.stamp().unwrap().ledger, identity);
}

#[tokio::test]
async fn the_check_refuses_a_list_of_files_with_which_no_edge_starts() {
    let [a, b, c, d] = [(); 4].map(|()| Store::sqlite());
    join_shards(&listed([&a, &b])).await;
    open(&listed([&a, &b])).await.close().await.unwrap();
    // The second ledger's map is still in its logs.
    let _edge = open(&listed([&c, &d])).await;
    until("it is spread", async || d.number("SELECT coalesce(max(version), 0) FROM shard").await > 1).await;
    let wrong = [
        (vec![&b, &a], "order"),
        (vec![&d, &c], "order"),
        (vec![&a], "list them all"),
        (vec![&a, &d], "different"),
    ];
    for (list, cause) in wrong {
        let error = check_stores(&listed(list)).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    for list in [listed([&a, &b]), listed([&c, &d]), format!("{DOWN}\n{}", b.location())] {
        assert_eq!(check_stores(&list), Ok(()));
    }
}
