//! What a cut-off edge pays at a replaced store is lost too, and is refused for as long as any lost key.

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Growth, Status};

use crate::support::*;

on_new_stores!(
    lost_keys_are_refused_for_a_retention_after_a_cut_off_edge_must_have_stopped,
    the_loss_of_most_shards_lasts_until_their_stores_are_said_to_have_stopped,
    so_does_it_if_they_are_replaced_one_by_one,
    so_does_any_loss_where_an_earlier_release_has_been_at_work,
    so_does_that_of_the_first_shard_before_a_spread,
    a_restore_in_place_adds_no_time_and_ends_none,
    nor_does_one_from_a_backup_that_is_older_than_the_join,
    nor_does_one_from_before_a_time_lost_its_end,
);

const HOUR: i64 = DAY / 24;

/// Lets `millis` pass, and says whether a key with no stamp is then refused on some shard.
async fn is_refused_after<const N: usize>(millis: i64, stores: [&Store; N]) -> bool {
    for store in stores {
        store.age(millis).await;
    }
    let (edge, attempts) = (open(&listed(stores)).await, many("lost"));
    let statuses = join_all(attempts.iter().map(async |attempt| edge.status(attempt).await.unwrap())).await;
    edge.close().await.unwrap();
    statuses.contains(&Status::MayBeLost)
}

async fn lost_keys_are_refused_for_a_retention_after_a_cut_off_edge_must_have_stopped(store: fn() -> Store) {
    for is_restored in [false, true] {
        let [first, old, new] = [store(), store(), store()];
        join_shards(&listed([&first, &old])).await;
        open(&listed([&first, &old])).await.close().await.unwrap();
        let stores = [&first, if is_restored { &old } else { &new }];
        match is_restored {
            true => drop(Operator::after_restore(&listed(stores), &[1]).await.unwrap()),
            false => Growth::open(&listed(stores)).await.unwrap().join(Some(1)).await.unwrap(),
        }
        // A rollback that an edge notices does not bring the date forward.
        stores[1].execute("UPDATE ledger SET identity = 7").await.unwrap();

        // Such an edge has the first shard's word for a day, and what it pays last is retried for another.
        assert!(is_refused_after(23 * HOUR, stores).await);
        let error = Operator::open(&listed(stores)).await.unwrap().accept_loss().await.unwrap_err();
        assert!(error.to_string().contains("--old-stores-stopped"), "{error}");
        assert!(is_refused_after(DAY, stores).await);
        assert!(!is_refused_after(2 * HOUR, stores).await);
        Operator::open(&listed(stores)).await.unwrap().accept_loss().await.unwrap();
    }
}

async fn the_loss_of_most_shards_lasts_until_their_stores_are_said_to_have_stopped(store: fn() -> Store) {
    let [first, second, third, new_second, new_third] = [(); 5].map(|()| store());
    join_shards(&listed([&first, &second, &third])).await;
    open(&listed([&first, &second, &third])).await.close().await.unwrap();
    let stores = [&first, &new_second, &new_third];
    Growth::open(&listed(stores)).await.unwrap().join([1, 2]).await.unwrap();
    assert!(is_refused_after(400 * DAY, stores).await);

    let mut operator = Operator::open(&listed(stores)).await.unwrap();
    assert!(operator.accept_loss().await.unwrap_err().to_string().contains("for any time"));
    operator.old_stores_stopped(&[]).await.unwrap();
    assert!(is_refused_after(23 * HOUR, stores).await);
    assert!(!is_refused_after(2 * HOUR, stores).await);
}

async fn so_does_any_loss_where_an_earlier_release_has_been_at_work(store: fn() -> Store) {
    let [first, old, new] = [store(), store(), store()];
    join_shards(&listed([&first, &old])).await;
    let earlier = "UPDATE sessions SET id = 1 WHERE id = (SELECT min(id) FROM sessions)";
    let past_the_fence = if let Store::Postgres(_) = first { "SET larkwire.reads_maps = on;" } else { "" };
    first.execute(&format!("{past_the_fence} {earlier}")).await.unwrap();
    Growth::open(&listed([&first, &new])).await.unwrap().join(Some(1)).await.unwrap();
    assert!(is_refused_after(400 * DAY, [&first, &new]).await);
}

async fn so_does_it_if_they_are_replaced_one_by_one(store: fn() -> Store) {
    let [first, second, third, new_first] = [(); 4].map(|()| store());
    join_shards(&listed([&first, &second, &third])).await;
    open(&listed([&first, &second, &third])).await.close().await.unwrap();
    let stores = [&new_first, &second, &third];
    Growth::open(&listed(stores)).await.unwrap().join(Some(0)).await.unwrap();
    let mut operator = Operator::after_restore(&listed(stores), &[1]).await.unwrap();
    assert!(is_refused_after(400 * DAY, stores).await);
    let error = operator.check_old_stores().await.unwrap_err().to_string();
    for shard in 0..2 {
        assert!(error.contains(&format!("shard {shard}'s former store for any time")), "{error}");
    }
}

async fn a_restore_in_place_adds_no_time_and_ends_none(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    join_shards(&location).await;
    open(&location).await.close().await.unwrap();
    let restore = async || {
        stores[1].restore();
        Operator::after_restore_in_place(&location, &[1]).await.unwrap().check_old_stores().await
    };
    stores[1].back_up();
    assert_eq!(restore().await, Ok(()));
    for is_backup_older in [false, true] {
        stores[1].back_up();
        // As for a new server, whose predecessor may still be in use.
        let mut operator = Operator::after_restore(&location, &[1]).await.unwrap();
        if !is_backup_older {
            stores[1].back_up();
        }
        assert!(restore().await.is_err());
        operator.old_stores_stopped(&[1]).await.unwrap();
    }
}

async fn so_does_that_of_the_first_shard_before_a_spread(store: fn() -> Store) {
    let stores = [store(), store()];
    pay_all(&open(&stores[0].location()).await, &many("paid")).await;
    join_shards(&listed(&stores)).await;
    // An edge that lists only the first shard's former store never hears of this.
    let mut operator = Operator::after_restore(&listed(&stores), &[0]).await.unwrap();
    assert!(operator.accept_loss().await.unwrap_err().to_string().contains("for any time"));
}

async fn nor_does_one_from_a_backup_that_is_older_than_the_join(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    pay_all(&open(&stores[0].location()).await, &many("paid")).await;
    stores[0].back_up();
    join_shards(&location).await;
    spread_shards(&location).await;
    let restore = async || {
        stores[0].restore();
        Operator::after_restore_in_place(&location, &[0]).await.unwrap().check_old_stores().await
    };
    assert_eq!(restore().await, Ok(()));
    // As for a new server, whose predecessor may still be in use.
    Operator::after_restore(&location, &[0]).await.unwrap();
    assert!(restore().await.is_err());
}

async fn nor_does_one_from_before_a_time_lost_its_end(store: fn() -> Store) {
    let stores = [store(), store(), store()];
    let location = listed(&stores);
    join_shards(&location).await;
    open(&location).await.close().await.unwrap();
    Operator::after_restore(&location, &[0]).await.unwrap();
    stores[0].back_up();
    Operator::after_restore(&location, &[1]).await.unwrap();
    stores[0].restore();
    let mut operator = Operator::after_restore_in_place(&location, &[0]).await.unwrap();
    let error = operator.check_old_stores().await.unwrap_err().to_string();
    assert!(error.contains("shard 0's former store for any time"), "{error}");
}
