//! What edges do once they find that the store has lost commits.

use larkwire_ledger::operator::{Operator, State};
use larkwire_ledger::{Attempt, Status};

use crate::support::*;

on_both_stores!(
    no_edge_runs_an_undated_key_until_an_operator_accepts_the_loss,
    a_claim_that_a_rollback_brings_back_is_listed_as_in_doubt,
);

async fn no_edge_runs_an_undated_key_until_an_operator_accepts_the_loss(location: &str) {
    let ledger = open(location).await;
    pay(&ledger, &attempt("lost")).await;
    roll_back(location, "DELETE FROM results").await;
    assert_eq!(refusal(&ledger, &attempt("lost")).await, Status::MayBeLost);
    // The claim that found the loss is taken back in the background.
    ledger.flush().await.unwrap();

    let later = open(location).await;
    assert_eq!(refusal(&later, &attempt("lost")).await, Status::MayBeLost);
    assert_eq!(later.status(&attempt("lost")).await, Ok(Status::MayBeLost));
    pay(&later, &stamped("new", &later)).await;

    // No length of time ends that.
    execute(location, &format!("UPDATE ledger SET now = now + 400 * {DAY}.0, horizon = now + 398 * {DAY}.0"))
        .await;
    later.flush().await.unwrap();
    let own = Attempt { key_may_be_older: true, ..stamped("lost", &later) };
    assert_eq!(
        [refusal(&later, &attempt("lost")).await, refusal(&later, &own).await],
        [Status::MayBeLost, Status::MayBeLost]
    );
    assert!(later.has_lost_commits());
    accept_loss(location).await;
    assert_eq!(later.status(&own).await, Ok(Status::Absent));
    assert!(!later.has_lost_commits());
}

async fn a_claim_that_a_rollback_brings_back_is_listed_as_in_doubt(location: &str) {
    let ledger = open(location).await;
    let claim = claim(&ledger, &attempt("a")).await;
    execute(location, "CREATE TABLE backup AS SELECT * FROM unsettled").await;
    claim.complete(&receipt("paid")).await.unwrap();
    roll_back(location, "DELETE FROM results; INSERT INTO unsettled SELECT * FROM backup").await;

    until_status(&ledger, &attempt("a"), Status::InDoubt).await;
    assert_eq!(Operator::open(location).await.unwrap().list().await.unwrap()[0].state, State::EdgeSilent);
}

async fn roll_back(location: &str, changes: &str) {
    execute(location, &format!("UPDATE runs SET sequence = 0; {changes}")).await;
}

async fn execute(location: &str, sql: &str) {
    if location.starts_with("postgres://") {
        let sql = format!("SET search_path = larkwire; {sql}");
        connect(location.split('?').next().unwrap()).await.batch_execute(&sql).await.unwrap();
    } else {
        let db = rusqlite::Connection::open(location).unwrap();
        db.busy_timeout(PATIENT).unwrap();
        db.execute_batch(&format!("BEGIN IMMEDIATE; {sql}; COMMIT")).unwrap();
    }
}

mod sharded {
    use larkwire_ledger::{Origin, Reclaim};
    use larkwire_runtime::payment::Slots;

    use super::*;

    on_shards!(a_noticed_loss_counts_on_every_shard_until_it_is_accepted);

    /// Slots leave the shard before any edge has found that it was rolled back.
    async fn a_noticed_loss_counts_on_every_shard_until_it_is_accepted(store: fn() -> Store) {
        let (stores, machine) = ([store(), store()], crate::witnesses::Machine::new());
        let location = listed(&stores);
        init(&stores[0].location()).await;
        join_shards(&location).await;
        stores[0].back_up();
        let edge = machine.start(&location).await;
        let dated =
            |name| Vec::from_iter(many(name).into_iter().map(|it| Attempt { stamp: edge.stamp(), ..it }));
        let (lost, new) = ([many("undated"), dated("dated")].concat(), dated("new"));
        pay_all(&edge, &lost).await;
        edge.close().await.unwrap();
        stores[0].roll_back();
        spread_shards(&location).await;

        let edge = machine.start(&location).await;
        assert_eq!(replays(&edge, &lost).await, 0);
        let is_intact = edge.preferred_slots().unwrap();
        let mut new = new.iter().filter(|it| is_intact(Slots::of(it.key.text())));
        for origin in [Origin::Drawn, Origin::Steerable] {
            drop(granted(
                edge.claim_from(origin, new.next().unwrap(), &payment(), Reclaim::Never).await.unwrap(),
            ));
        }

        let mut operator = Operator::open(&location).await.unwrap();
        operator.make_per_user("users.example", "sub").await.unwrap();
        assert_eq!(replays(&open(&location).await, &lost).await, 0);
        operator.change_identity_of(0).await.unwrap();
        assert_eq!(replays(&open(&location).await, &lost).await, 0);
        operator.accept_loss().await.unwrap();
        pay_all(&edge, &many("afterwards")).await;
    }
}
