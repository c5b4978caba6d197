//! One shard's loss or outage stays that shard's.

use larkwire_ledger::operator::{Operator, Resolution};
use larkwire_ledger::{Attempt, Growth, Ledger, Status};
use larkwire_runtime::payment::Slots;

use crate::support::*;

on_shards!(
    a_replaced_shard_strands_no_handle_of_another,
    a_restored_shard_strands_none_either_whoever_finds_its_loss,
    a_handle_stays_refused_where_a_later_loss_took_it,
    slots_that_left_a_shard_after_its_rollback_count_as_lost,
    an_operator_settles_the_doubts_of_the_shards_in_reach,
);

/// Of two shards.
fn shard_of(attempt: &Attempt) -> usize {
    Slots::of(attempt.key.text()) / 512
}

fn handles(name: &str, giver: &Ledger) -> Vec<Attempt> {
    many(name)
        .into_iter()
        .map(|it| Attempt { stamp: giver.stamp(), reading: giver.reading(), ..it })
        .collect()
}

async fn assert_only_lost_on(shard: usize, location: &str, used: &[Attempt], unused: &[Attempt]) {
    let edge = open(location).await;
    for handle in used {
        let expected = if shard_of(handle) == shard { Status::WrongLedger } else { paid() };
        assert_eq!(refusal(&edge, handle).await, expected);
    }
    for handle in unused {
        match shard_of(handle) == shard {
            true => assert_eq!(refusal(&edge, handle).await, Status::WrongLedger),
            false => pay(&edge, handle).await,
        }
    }
}

/// The ledger has grown, so every slot was once on the first shard.
async fn a_replaced_shard_strands_no_handle_of_another(store: fn() -> Store) {
    for lost in [0, 1] {
        let mut stores = [store(), store()];
        init(&stores[0].location()).await;
        join_shards(&listed(&stores)).await;
        spread_shards(&listed(&stores)).await;
        let edge = open(&listed(&stores)).await;
        let (used, unused) = (handles("used", &edge), handles("unused", &edge));
        pay_all(&edge, &used).await;
        edge.close().await.unwrap();
        stores[lost] = store();
        Growth::open(&listed(&stores)).await.unwrap().join([lost]).await.unwrap();
        assert_only_lost_on(lost, &listed(&stores), &used, &unused).await;
    }
}

async fn a_restored_shard_strands_none_either_whoever_finds_its_loss(store: fn() -> Store) {
    for (lost, is_announced) in [(0, true), (1, true), (0, false), (1, false)] {
        let stores = [store(), store()];
        let (location, machine) = (listed(&stores), crate::witnesses::Machine::new());
        init(&location).await;
        let edge = machine.start(&location).await;
        let (used, unused) = (handles("used", &edge), handles("unused", &edge));
        stores[lost].back_up();
        pay_all(&edge, &used).await;
        edge.close().await.unwrap();
        stores[lost].restore();
        if is_announced {
            let mut operator = Operator::after_restore(&location, &[lost]).await.unwrap();
            assert_eq!(operator.lost_shards().await, Ok(vec![lost]));
        } else {
            assert!(machine.start(&location).await.has_lost_commits());
            accept_loss(&location).await;
        }
        assert_only_lost_on(lost, &location, &used, &unused).await;
    }
}

async fn a_handle_stays_refused_where_a_later_loss_took_it(store: fn() -> Store) {
    let mut stores = [store(), store()];
    init(&listed(&stores)).await;
    let edge = open(&listed(&stores)).await;
    let used =
        Vec::from_iter(handles("used", &edge).into_iter().map(|it| Attempt { reading: Vec::new(), ..it }));
    pay_all(&edge, &used).await;
    edge.close().await.unwrap();
    for lost in [0, 1] {
        stores[lost] = store();
        Growth::open(&listed(&stores)).await.unwrap().join([lost]).await.unwrap();
    }
    accept_loss(&listed(&stores)).await;
    assert_eq!(replays(&open(&listed(&stores)).await, &used).await, 0);
}

/// The rollback leaves no sign, and is announced only after a spread.
async fn slots_that_left_a_shard_after_its_rollback_count_as_lost(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    init(&stores[0].location()).await;
    join_shards(&location).await;
    let edge = open(&location).await;
    let used = handles("used", &edge);
    pay_all(&edge, &used).await;
    edge.close().await.unwrap();
    stores[0].execute("DELETE FROM results").await.unwrap();
    spread_shards(&location).await;
    Operator::after_restore(&location, &[0]).await.unwrap();
    assert_eq!(replays(&open(&location).await, &used).await, 0);
}

async fn an_operator_settles_the_doubts_of_the_shards_in_reach(store: fn() -> Store) {
    let [first, second, empty] = [store(), store(), store()];
    let location = listed([&first, &second]);
    init(&location).await;
    let edge = open(&location).await;
    let doubts = many("doubt");
    for doubt in &doubts {
        leave_in_doubt(&edge, doubt).await;
    }
    let ids = Vec::from_iter(
        Operator::open(&location).await.unwrap().list().await.unwrap().iter().map(|it| it.id()),
    );

    // Nothing listens on that port.
    let down = "postgres://postgres@127.0.0.1:1/postgres".to_owned();
    for (lost, stores) in [(1, [first.location(), down]), (0, [empty.location(), second.location()])] {
        assert!(Operator::open(&stores.join("\n")).await.is_err());
        let mut operator = Operator::open_in_reach(&stores.join("\n")).await.unwrap();
        assert_eq!(Vec::from_iter(operator.out_of_reach().into_iter().map(|(shard, _)| shard)), [lost]);
        let listed = operator.list().await.unwrap();
        assert_eq!(listed.len(), doubts.iter().filter(|it| shard_of(it) != lost).count());
        for claim in &listed {
            assert!(ids.contains(&claim.id()));
            assert_eq!(operator.find(claim.key.text()).await.unwrap().len(), 1);
            operator.resolve(claim, Resolution::Ran(receipt("paid"))).await.unwrap();
        }
        let elsewhere = doubts.iter().find(|it| shard_of(it) == lost).unwrap();
        assert!(operator.find(elsewhere.key.text()).await.is_err(), "it must not pass for absent");
        assert!(operator.accept_loss().await.is_err() && operator.change_identity().await.is_err());
    }
    assert_eq!(replays(&edge, &doubts).await, doubts.len());
}

/// The old stores hold the same bytes as if they had never been replaced. So on such a route an edge passes no `Absent` on.
#[tokio::test]
async fn an_edge_that_reaches_only_replaced_stores_takes_a_key_that_has_passed_their_loss_for_absent() {
    let [first, second, third, fourth] = [(); 4].map(|()| Store::simulated());
    init(&listed([&first, &second])).await;
    let outdated = open(&listed([&first, &second])).await;
    let location = listed([&fourth, &third]);
    Growth::open(&listed([&first, &third])).await.unwrap().join([1]).await.unwrap();
    Growth::open(&location).await.unwrap().join([0]).await.unwrap();

    let key = many("any").into_iter().find(|it| shard_of(it) == 0).unwrap();
    let (edge, payment) = (open(&location).await, payment().settled_through("pay"));
    let claim = granted(edge.claim(&key, &payment, larkwire_ledger::Reclaim::InDoubt).await.unwrap());
    claim.complete(&receipt("paid")).await.unwrap();
    assert_eq!(outdated.status(&key).await, Ok(Status::Absent));
}
