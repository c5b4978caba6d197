//! There is one ledger, whichever of its shards are restored or replaced.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::simulation::Simulated;
use larkwire_ledger::{Attempt, Decision, Error, Growth, Key, Ledger, Options, Origin, Reclaim, Status};
use larkwire_runtime::payment::Slots;

use crate::support::*;

on_shards!(
    a_backup_from_before_a_spread_loses_no_earlier_key,
    a_loss_that_was_spread_before_anyone_knew_counts_on_every_shard,
    a_host_whose_scope_may_be_lost_takes_no_key_until_it_is_declared_again,
    a_store_that_was_replaced_takes_no_payment,
    a_restored_shard_does_not_pass_for_an_empty_replacement,
    an_identity_changes_only_with_every_shard_listed,
    an_edge_that_was_shut_out_for_its_short_list_stays_out_after_a_restore,
    a_backup_from_before_the_join_comes_back_only_with_its_loss,
    a_spread_that_stops_between_two_shards_closes_no_slot,
    a_shard_that_comes_back_empty_stops_only_its_own_keys,
    an_edge_learns_a_restored_shards_identity_from_the_others,
    joining_leaves_the_edges_of_a_quiet_ledger_paying,
);

/// A ledger that has been in use, with more shards joined and no slot moved yet.
async fn joined(stores: &[Store]) -> String {
    init(&stores[0].location()).await;
    pay(&open(&stores[0].location()).await, &attempt("first")).await;
    join_shards(&listed(stores)).await;
    listed(stores)
}

async fn a_backup_from_before_a_spread_loses_no_earlier_key(store: fn() -> Store) {
    for is_announced in [true, false] {
        let (stores, earlier) = ([store(), store()], many("earlier"));
        let location = joined(&stores).await;
        let edge = open(&location).await;
        pay_all(&edge, &earlier).await;
        edge.close().await.unwrap();
        stores[1].back_up();
        spread_shards(&location).await;
        stores[1].restore();
        if is_announced {
            Operator::after_restore(&location, &[1]).await.unwrap();
        }
        accept_loss(&location).await;
        let edge = open(&location).await;
        assert_eq!(replays(&edge, &earlier).await, earlier.len());
        spread_shards(&location).await;
        assert_eq!(Operator::open(&location).await.unwrap().moving_slots(), 0);
        assert_eq!(replays(&edge, &earlier).await, earlier.len());
    }
}

async fn a_loss_that_was_spread_before_anyone_knew_counts_on_every_shard(store: fn() -> Store) {
    let (stores, lost) = ([store(), store()], many("lost"));
    let location = joined(&stores).await;
    stores[0].back_up();
    let edge = open(&location).await;
    pay_all(&edge, &lost).await;
    edge.close().await.unwrap();
    stores[0].roll_back();
    spread_shards(&location).await;
    Operator::after_restore(&location, &[0]).await.unwrap();
    let edge = open(&location).await;
    for attempt in &lost {
        assert_eq!(refusal(&edge, attempt).await, Status::MayBeLost);
    }
}

async fn a_host_whose_scope_may_be_lost_takes_no_key_until_it_is_declared_again(store: fn() -> Store) {
    let store = store();
    let location = store.location();
    init(&location).await;
    let at = |host, name: &str, edge: &Ledger| {
        let key = Key::new(host, Some(b"ann"), key(name).text()).unwrap().named_by("sub");
        Attempt { key, ..stamped(name, edge) }
    };
    let edge = open(&location).await;
    pay(&edge, &at("shared.example", "first", &edge)).await;
    edge.close().await.unwrap();
    store.back_up();
    Operator::open(&location).await.unwrap().make_per_user("users.example", "sub").await.unwrap();
    store.restore();
    let mut operator = Operator::after_restore(&location, &[]).await.unwrap();

    let edge = open(&location).await;
    pay(&edge, &at("shared.example", "second", &edge)).await;
    let new = at("users.example", "third", &edge);
    let error = edge.claim(&new, &payment(), Reclaim::Never).await.unwrap_err();
    assert!(error.to_string().contains("ledger scope"), "{error}");
    operator.make_per_user("users.example", "sub").await.unwrap();
    edge.flush().await.unwrap();
    pay(&edge, &at("users.example", "fourth", &edge)).await;
}

async fn a_store_that_was_replaced_takes_no_payment(store: fn() -> Store) {
    let [first, old, new] = [store(), store(), store()];
    let (old_list, new_list, attempts) = (listed([&first, &old]), listed([&first, &new]), many("paid"));
    init(&old_list).await;
    Growth::open(&new_list).await.unwrap().join(Some(1)).await.unwrap();
    accept_loss(&new_list).await;
    pay_all(&open(&new_list).await, &attempts).await;

    let outdated = Ledger::open(&old_list, options()).await.unwrap();
    let mut refused = 0;
    for attempt in &attempts {
        match outdated.claim(attempt, &payment(), Reclaim::Never).await {
            Ok(Decision::Refused(status)) if status == paid() => {}
            Err(Error::Unusable(cause)) if cause.contains("replaced") => refused += 1,
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(refused, new.number("SELECT count(*) FROM results").await);
    assert_eq!(outdated.shards_available(), [true, false]);
    assert!(Operator::open(&old_list).await.is_err());
    assert!(Growth::open(&old_list).await.unwrap().join(None).await.is_err());
}

async fn a_restored_shard_does_not_pass_for_an_empty_replacement(store: fn() -> Store) {
    for earlier in [many("kept"), vec![]] {
        let stores = [store(), store()];
        let (location, attempts) = (listed(&stores), many("lost"));
        init(&location).await;
        pay_all(&open(&location).await, &earlier).await;
        stores[1].back_up();
        pay_all(&open(&location).await, &attempts).await;
        stores[1].restore();
        match Growth::open(&location).await.unwrap().join(Some(1)).await {
            Ok(()) => assert!(replays(&open(&location).await, &attempts).await > 0 && earlier.is_empty()),
            Err(error) => assert!(error.to_string().contains("--change --shard 1") && !earlier.is_empty()),
        }
    }
}

async fn an_identity_changes_only_with_every_shard_listed(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = joined(&stores).await;
    stores[0].back_up();
    spread_shards(&location).await;
    stores[0].restore();
    let mut operator = Operator::open(&stores[0].location()).await.unwrap();
    let before = operator.stamp().await.unwrap().ledger;
    assert!(operator.change_identity_of(0).await.unwrap_err().to_string().contains("list them all"));
    assert!(operator.change_identity().await.is_err());
    assert_eq!(operator.stamp().await.unwrap().ledger, before);
}

async fn an_edge_that_was_shut_out_for_its_short_list_stays_out_after_a_restore(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = joined(&stores).await;
    let short = open(&stores[0].location()).await;
    stores[0].back_up();
    spread_shards(&location).await;
    until("it is shut out", async || matches!(short.status(&attempt("a")).await, Err(Error::Unusable(_))))
        .await;
    stores[0].restore();
    for _ in 0..2 {
        stores[0].upkeep().await;
        assert!(short.status(&attempt("a")).await.is_err());
    }
}

async fn a_backup_from_before_the_join_comes_back_only_with_its_loss(store: fn() -> Store) {
    let (stores, attempts) = ([store(), store()], many("lost"));
    init(&stores[0].location()).await;
    pay(&open(&stores[0].location()).await, &attempt("first")).await;
    stores[0].back_up();
    let location = listed(&stores);
    join_shards(&location).await;
    spread_shards(&location).await;
    pay_all(&open(&location).await, &attempts).await;
    stores[0].restore();

    Operator::after_restore(&location, &[0]).await.unwrap();
    let edge = open(&location).await;
    assert!((1..attempts.len()).contains(&replays(&edge, &attempts).await));
    assert_eq!(refusal(&edge, &attempt("first")).await, paid());
}

async fn a_spread_that_stops_between_two_shards_closes_no_slot(store: fn() -> Store) {
    let stores = [store(), store(), store()];
    let location = listed(&stores);
    init(&listed(&stores[..2])).await;
    pay(&open(&listed(&stores[..2])).await, &attempt("first")).await;
    join_shards(&location).await;
    // The spread fails at its write to the second shard.
    let resume = stores[1].refuse("UPDATE", "charter").await;
    Growth::open_joined(&location).await.unwrap().spread().await.unwrap_err();
    let edge = open(&location).await;
    assert!((0..1024).all(edge.open_slots().unwrap()));
    pay_all(&edge, &many("new")).await;
    stores[1].execute(&resume).await.unwrap();
    spread_shards(&location).await;
    assert_eq!(replays(&edge, &many("new")).await, many("new").len());
}

async fn a_shard_that_comes_back_empty_stops_only_its_own_keys(store: fn() -> Store) {
    let stores = [store(), store()];
    let (location, attempts) = (listed(&stores), many("paid"));
    // It makes the tables, and no ledger.
    Growth::open(&location).await.err().unwrap();
    stores[1].back_up();
    init(&location).await;
    let edge = open(&location).await;
    pay_all(&edge, &attempts).await;
    stores[1].restore();

    let statuses = async || join_all(attempts.iter().map(|attempt| edge.status(attempt))).await;
    let names_the_cause =
        |status: &Result<_, Error>| status.as_ref().is_err_and(|it| it.to_string().contains("not joined"));
    until("it is found empty", async || statuses().await.iter().any(names_the_cause)).await;
    let answered = Vec::from_iter(statuses().await.into_iter().flatten());
    assert_eq!(answered, vec![paid(); stores[0].number("SELECT count(*) FROM results").await as usize]);

    Growth::open(&location).await.unwrap().join(Some(1)).await.unwrap();
    until("it is replaced", async || statuses().await.contains(&Ok(Status::MayBeLost))).await;
}

async fn an_edge_learns_a_restored_shards_identity_from_the_others(store: fn() -> Store) {
    let stores = [store(), store()];
    let location = listed(&stores);
    init(&location).await;
    // The second shard is out of reach, as nothing listens on that port.
    let partial = format!("{}\npostgres://postgres@127.0.0.1:1/postgres", stores[0].location());
    let identity_in_an_outage = async || {
        let edge = Ledger::open(&partial, options()).await.unwrap();
        edge.stamp().map(|stamp| stamp.ledger)
    };
    let changed = Operator::open(&location).await.unwrap().change_identity_of(1).await.unwrap();
    assert_eq!(identity_in_an_outage().await, Some(changed.ledger));
}

async fn joining_leaves_the_edges_of_a_quiet_ledger_paying(store: fn() -> Store) {
    let stores = [store(), store()];
    init(&stores[0].location()).await;
    let edge = open(&stores[0].location()).await;
    join_shards(&listed(&stores)).await;
    pay_all(&edge, &many("new")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn a_ledger_that_pg_restore_has_not_finished_is_not_used() {
    let (server, attempts) = (Postgres::start(&[]), many("lost"));
    let url = server.url();
    let edge = open_with(&url, Options { timeout: Duration::from_secs(3), ..options() }).await;
    server.call("pg_dump", &["-Fc", "-f", "backup", &url]);
    pay_all(&edge, &attempts).await;

    // The state in which pg_restore has made all but the last keys. The edge's connection outlasts it.
    let steps = "pg_restore -l backup > all && grep 'CONSTRAINT.*unsettled' all > last && grep -vxFf last all > first";
    server.call("sh", &["-c", steps]);
    let sql = "pg_restore -f - -L first backup > first.sql";
    server.call("sh", &["-c", sql]);
    let drop = "LOCK larkwire.runs; DROP SCHEMA larkwire CASCADE";
    server.call("psql", &["-1", "-v", "ON_ERROR_STOP=1", "-c", drop, "-f", "first.sql", &url]);
    for _ in 0..2 {
        let statuses = join_all(attempts.iter().map(|attempt| edge.status(attempt))).await;
        assert!(statuses.iter().all(Result::is_err), "{statuses:?}");
    }
    server.call("pg_restore", &["-L", "last", "-d", &url, "backup"]);
    until_status(&edge, &attempts[0], Status::MayBeLost).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL; run crates/ledger/cluster/test.sh"]
async fn an_operators_connections_outlast_a_long_wait() {
    let stores = [Store::postgres(), Store::postgres()];
    let mut growth = Growth::open_joined(&joined(&stores).await).await.unwrap();
    // Edges' connections end after 30 s of silence.
    tokio::time::sleep(Duration::from_secs(32)).await;
    growth.spread().await.unwrap();
}

/// The identity that an edge announces while it cannot reach the second shard, and an operator's. That shard has changed
/// its own, as when an edge finds its last commit missing.
async fn identities_after_an_unannounced_rollback(is_accepted: bool) -> [u64; 2] {
    let stores = [Store::simulated(), Store::simulated()];
    let location = listed(&stores);
    init(&location).await;
    stores[1].execute("UPDATE ledger SET identity = 7, is_lost = TRUE").await.unwrap();
    if is_accepted {
        accept_loss(&location).await;
    }
    let partial = format!("{}\npostgres://postgres@127.0.0.1:1/postgres", stores[0].location());
    let announced = Ledger::open(&partial, options()).await.unwrap().stamp().unwrap();
    [announced.ledger, Operator::open(&location).await.unwrap().stamp().await.unwrap().ledger]
}

#[tokio::test]
async fn every_edge_learns_of_an_unannounced_rollback_once_its_loss_is_accepted() {
    let [announced, actual] = identities_after_an_unannounced_rollback(true).await;
    assert_eq!(announced, actual);
}

#[tokio::test]
async fn edges_and_operators_agree_on_the_identity_before_that_too() {
    let [announced, actual] = identities_after_an_unannounced_rollback(false).await;
    assert_eq!(announced, actual);
}

#[tokio::test(start_paused = true)]
async fn edges_honour_each_others_stamps_whether_or_not_they_reach_a_shard_that_was_rolled_back() {
    let stores = Simulated::new(2);
    init(&stores.location()).await;
    let knowing = open(&stores.location()).await;
    stores.with_database(1, |db| db.execute_batch("DELETE FROM runs")).unwrap();
    knowing.flush().await.unwrap();
    let ways = stores.from_afar(|_| Duration::ZERO, Duration::ZERO);
    let _cut = ways.stall(1).await;
    let unaware = Ledger::open(&ways.location(), Options::default()).await.unwrap();

    let is_intact = knowing.preferred_slots().unwrap();
    assert!(knowing.has_lost_commits() && is_intact(0) && !is_intact(1023));
    for (name, giver, taker) in [("there", &knowing, &unaware), ("back", &unaware, &knowing)] {
        for attempt in many(name).into_iter().map(|attempt| Attempt { stamp: giver.stamp(), ..attempt }) {
            if is_intact(Slots::of(attempt.key.text())) {
                drop(granted(
                    taker.claim_from(Origin::Drawn, &attempt, &payment(), Reclaim::Never).await.unwrap(),
                ));
            } else {
                assert_eq!(refusal(&knowing, &attempt).await, Status::WrongLedger);
                let own = Attempt { key_may_be_older: true, ..attempt };
                assert_eq!(refusal(&knowing, &own).await, Status::MayBeLost);
            }
        }
    }
}

#[tokio::test]
async fn a_returning_edge_declares_no_loss_that_was_announced_after_its_last_commit() {
    for is_announced in [true, false] {
        let store = Store::sqlite();
        let location = store.location();
        init(&location).await;
        store.back_up();
        let edge = open(&location).await;
        pay(&edge, &attempt("lost")).await;
        let run = edge.reading()[0];
        let shut = format!(
            "CREATE TRIGGER away BEFORE INSERT ON runs WHEN NEW.id = {run} BEGIN SELECT RAISE(ABORT, 'away'); END"
        );
        store.execute(&shut).await.unwrap();
        rusqlite::Connection::open(store.backup_file()).unwrap().execute_batch(&shut).unwrap();
        store.restore();
        if is_announced {
            Operator::after_restore(&location, &[]).await.unwrap().accept_loss().await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(4)).await;
        store.execute("DROP TRIGGER away").await.unwrap();
        let expected = if is_announced { Status::Absent } else { Status::MayBeLost };
        assert_eq!(edge.status(&attempt("new")).await, Ok(expected));
    }
}
