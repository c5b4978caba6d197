//! A restore shortens no key's life.

use std::time::Duration;

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Growth, Options, Status};

use crate::support::*;

on_new_stores!(
    an_upgrade_revives_no_loss_that_had_lapsed,
    an_upgrade_lengthens_no_loss_and_shortens_no_later_one,
    a_lost_own_key_is_refused_for_as_long_as_its_proof_would_have_lasted,
    an_edge_that_stays_up_puts_its_retention_on_record_again,
);

async fn a_lost_own_key_is_refused_for_as_long_as_its_proof_would_have_lasted(store: fn() -> Store) {
    for count in [1, 2] {
        let stores = Vec::from_iter((0..count).map(|_| store()));
        let location = listed(&stores);
        if count > 1 {
            join_shards(&location).await;
        }
        let edge = open(&location).await;
        let identity = Operator::after_restore(&location, &[]).await.unwrap().stamp().await.unwrap().ledger;
        until("it knows of the loss", async || edge.stamp().is_some_and(|it| it.ledger == identity)).await;
        for (days, expected) in [(2, Status::MayBeLost), (27, Status::MayBeLost), (3, Status::Absent)] {
            for store in &stores {
                store.age(days * DAY).await;
            }
            let own = || Attempt { stamp: edge.stamp(), key_may_be_older: true, ..attempt("lost") };
            edge.flush().await.unwrap();
            until(&format!("it is {expected:?}"), async || {
                edge.status(&own()).await.as_ref() == Ok(&expected)
            })
            .await;
            assert_eq!(edge.status(&attempt("unstamped")).await, Ok(Status::Absent));
            if count > 1 {
                let spread = Growth::open_joined(&location).await.unwrap().spread().await;
                assert_eq!(spread.is_ok(), expected == Status::Absent, "{spread:?}");
            }
        }
    }
}

async fn an_edge_that_stays_up_puts_its_retention_on_record_again(store: fn() -> Store) {
    let store = store();
    let _hasty =
        open_with(&store.location(), Options { retention: Duration::from_secs(3), ..options() }).await;
    let _edge = open(&store.location()).await;
    // As a restore that breaks no connection leaves it.
    store.execute("UPDATE retention SET millis = 3000; UPDATE sessions SET sequence = 0").await.unwrap();
    until("it is a day again", async || store.number("SELECT millis FROM retention").await == DAY).await;
}

async fn an_upgrade_revives_no_loss_that_had_lapsed(store: fn() -> Store) {
    let store = store();
    open(&store.location()).await.close().await.unwrap();
    Operator::after_restore(&store.location(), &[]).await.unwrap();
    store.age(2 * DAY).await;
    downgrade(&store).await;
    let edge = open(&store.location()).await;
    pay(&edge, &Attempt { key_may_be_older: true, ..stamped("own", &edge) }).await;
}

async fn an_upgrade_lengthens_no_loss_and_shortens_no_later_one(store: fn() -> Store) {
    for (is_restored_again, expected) in [(false, Status::Absent), (true, Status::MayBeLost)] {
        let store = store();
        open(&store.location()).await.close().await.unwrap();
        Operator::after_restore(&store.location(), &[]).await.unwrap();
        downgrade(&store).await;
        if is_restored_again {
            Operator::after_restore(&store.location(), &[]).await.unwrap();
        }
        for (time, expected) in [(DAY / 2, Status::MayBeLost), (DAY, expected)] {
            store.age(time).await;
            let edge = open(&store.location()).await;
            let own = Attempt { key_may_be_older: true, ..stamped("own", &edge) };
            assert_eq!(edge.status(&own).await, Ok(expected));
            edge.close().await.unwrap();
        }
    }
}

/// Takes away what shows that this release has used the store.
async fn downgrade(store: &Store) {
    let downgrade = match store {
        Store::Sqlite(..) => "DROP TRIGGER note_drop",
        Store::Postgres(_) => "DROP FUNCTION count_doubts",
    };
    store.execute(downgrade).await.unwrap();
}
