//! A SQLite shard and its copy never both take payments beside the other shards.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Decision, Error, Growth, Ledger, Reclaim, Status};

use crate::support::*;

/// Two shards that hold `many("before")`, and a copy of each.
async fn copied() -> [Store; 4] {
    let stores = [(); 4].map(|()| Store::sqlite());
    join_shards(&listed(&stores[..2])).await;
    let edge = open(&listed(&stores[..2])).await;
    pay_all(&edge, &many("before")).await;
    edge.close().await.unwrap();
    // Birth times are coarse.
    tokio::time::sleep(Duration::from_millis(20)).await;
    for shard in 0..2 {
        stores[shard].execute(&format!("VACUUM INTO '{}'", stores[shard + 2].location())).await.unwrap();
    }
    stores
}

/// Retries paid keys at an edge with this list. None may run, and some are refused for `cause`.
async fn is_shut_out(stores: [&Store; 2], name: &str, cause: &str) -> Ledger {
    let edge = Ledger::open(&listed(stores), options()).await.unwrap();
    let mut refused = 0;
    for attempt in many(name) {
        match edge.claim(&attempt, &payment(), Reclaim::Never).await {
            Ok(Decision::Refused(status)) if status == paid() => {}
            Err(Error::Unusable(error)) if error.contains(cause) => refused += 1,
            other => panic!("{other:?}"),
        }
    }
    assert!(refused > 0);
    assert!(Operator::open(&listed(stores)).await.is_err());
    edge
}

#[tokio::test]
async fn a_stray_edge_on_a_copy_neither_pays_there_nor_shuts_out_the_live_shard() {
    let [first, live, _, copy] = &copied().await;
    pay_all(&open(&listed([first, live])).await, &many("paid")).await;
    let version = async || first.number("SELECT version FROM shard").await;
    let (before, stray) = (version().await, is_shut_out([first, copy], "paid", "is a copy").await);
    // An edge mends the map within 4 s.
    for _ in 0..3 {
        first.upkeep().await;
        stray.stamp();
    }
    assert_eq!(version().await, before);
    pay_all(&open(&listed([first, live])).await, &many("later")).await;
}

#[tokio::test]
async fn a_copy_takes_the_place_on_an_operators_word_and_shuts_out_its_original() {
    for has_been_opened in [false, true] {
        let [first, original, _, copy] = &copied().await;
        let moved = listed([first, copy]);
        if has_been_opened {
            is_shut_out([first, copy], "before", "is a copy").await.close().await.unwrap();
        }
        Operator::after_restore(&moved, &[1]).await.unwrap();
        let edge = open(&moved).await;
        let statuses = join_all(many("new").iter().map(|attempt| edge.status(attempt))).await;
        assert!(statuses.contains(&Ok(Status::MayBeLost)), "{statuses:?}");
        accept_loss(&moved).await;
        edge.flush().await.unwrap();
        assert_eq!(replays(&edge, &many("before")).await, many("before").len());
        pay_all(&edge, &many("paid")).await;
        is_shut_out([first, original], "paid", "replaced").await;
    }
}

#[tokio::test]
async fn copies_of_all_shards_are_a_ledger_that_does_not_mix_with_its_original() {
    let [first, second, first_copy, second_copy] = &copied().await;
    let version = async |store: &Store| store.number("SELECT version FROM shard").await;
    let edge = open(&listed([first_copy, second_copy])).await;
    assert_eq!(replays(&edge, &many("before")).await, many("before").len());
    until("they have a map of their own", async || {
        edge.stamp().is_some() && version(second_copy).await > version(second).await
    })
    .await;
    pay_all(&edge, &many("paid")).await;
    is_shut_out([first, second_copy], "paid", "replaced").await;
    is_shut_out([first_copy, second], "paid", "replaced").await;
    pay_all(&open(&listed([first, second])).await, &many("elsewhere")).await;
}

#[tokio::test]
async fn a_ledger_that_is_moved_and_then_grows_before_an_edge_opens_it_takes_payments() {
    let [original, moved, second] = [(); 3].map(|()| Store::sqlite());
    let edge = open(&original.location()).await;
    pay_all(&edge, &many("before")).await;
    edge.close().await.unwrap();
    tokio::time::sleep(Duration::from_millis(20)).await;
    original.execute(&format!("VACUUM INTO '{}'", moved.location())).await.unwrap();
    join_shards(&listed([&moved, &second])).await;
    spread_shards(&listed([&moved, &second])).await;
    let edge = Ledger::open(&listed([&moved, &second]), options()).await.unwrap();
    assert_eq!(replays(&edge, &many("before")).await, many("before").len());
    pay_all(&edge, &many("new")).await;
}

#[tokio::test]
async fn shards_that_are_all_moved_and_then_grow_before_an_edge_opens_them_take_payments() {
    let ([_, second, first_copy, second_copy], third) = (&copied().await, Store::sqlite());
    let grown = listed([first_copy, second_copy, &third]);
    join_shards(&grown).await;
    let edge = Ledger::open(&grown, options()).await.unwrap();
    spread_shards(&grown).await;
    assert_eq!(replays(&edge, &many("before")).await, many("before").len());
    pay_all(&edge, &many("new")).await;
    let error = Operator::open(&listed([first_copy, second, &third])).await.err().unwrap();
    assert!(error.to_string().contains("replaced"), "{error}");
}

#[tokio::test]
async fn so_do_they_if_one_is_replaced_or_restored() {
    for is_restored in [false, true] {
        let ([first, _, first_copy, second_copy], empty) = (&copied().await, Store::sqlite());
        let second = if is_restored { second_copy } else { &empty };
        let moved = listed([first_copy, second]);
        match is_restored {
            true => drop(Operator::after_restore(&moved, &[1]).await.unwrap()),
            false => Growth::open(&moved).await.unwrap().join(Some(1)).await.unwrap(),
        }
        assert!(Operator::open(&moved).await.unwrap().accept_loss().await.is_err());
        accept_loss(&moved).await;
        pay_all(&Ledger::open(&moved, options()).await.unwrap(), &many("new")).await;
        assert!(Operator::open(&listed([first, second])).await.is_err());
    }
}

#[tokio::test]
async fn a_copy_beside_a_replaced_or_restored_shard_may_lack_keys_too() {
    for is_restored in [false, true] {
        let ([first, second, backup, _], empty) = (&copied().await, Store::sqlite());
        let edge = open(&listed([first, second])).await;
        pay_all(&edge, &many("paid")).await;
        edge.close().await.unwrap();
        let left = listed([backup, &empty]);
        let mut growth = Growth::open(&left).await.unwrap();
        match is_restored {
            true => drop(Operator::after_restore(&left, &[1]).await.unwrap()),
            false => growth.join(Some(1)).await.unwrap(),
        }
        let edge = open(&left).await;
        for attempt in many("paid") {
            assert_eq!(edge.status(&attempt).await, Ok(Status::MayBeLost));
        }
    }
}

#[tokio::test]
async fn a_join_does_not_let_a_copy_in_beside_an_original() {
    let ([first, _, _, copy], third) = (&copied().await, Store::sqlite());
    let error = Growth::open(&listed([first, copy, &third])).await.unwrap().join(None).await.unwrap_err();
    assert!(error.to_string().contains("is a copy"), "{error}");
}

#[tokio::test]
async fn a_join_from_outside_the_edges_container_takes_no_live_shard_for_a_copy() {
    let ([first, second, ..], third) = (&copied().await, Store::sqlite());
    let edge = open(&listed([first, second])).await;
    // What an edge with another machine ID notes, and one that is shown no birth time.
    first.execute("UPDATE homes SET born = -7").await.unwrap();
    second
        .execute(
            "UPDATE homes SET machine = x'07'; DELETE FROM boots; UPDATE disks SET serial = 'x' || serial",
        )
        .await
        .unwrap();
    let identity = edge.stamp().unwrap().ledger;
    join_shards(&listed([first, second, &third])).await;
    assert_eq!(
        Operator::open(&listed([first, second])).await.unwrap().stamp().await.unwrap().ledger,
        identity
    );
    for store in [first, second] {
        assert_eq!(store.number("SELECT count(*) FROM homes").await, 1);
    }
    pay_all(&edge, &many("new")).await;
}
