//! What edges write while keys move between shards, and what is left of it afterwards.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_ledger::{Attempt, Growth, Key, Ledger, Options, Reclaim};

use crate::support::*;

#[tokio::test]
async fn a_retry_claims_nothing_on_the_new_shard_while_the_old_one_is_silent() {
    let stores = [Store::sqlite(), Store::sqlite()];
    let (location, attempts) = (listed(&stores), many("paid"));
    pay_all(&open(&stores[0].location()).await, &attempts).await;
    join_shards(&location).await;
    // The spread fails as it copies, which leaves the slots moving.
    let stop = "CREATE TRIGGER stop BEFORE INSERT ON settled BEGIN SELECT RAISE(ABORT, 'stop'); END";
    stores[1].execute(stop).await.unwrap();
    Growth::open_joined(&location).await.unwrap().spread().await.unwrap_err();
    let watch = "CREATE TABLE seen (id); CREATE TRIGGER watch AFTER INSERT ON claims BEGIN INSERT INTO seen VALUES (1); END";
    stores[1].execute(watch).await.unwrap();

    let edge = open(&location).await;
    let lock = rusqlite::Connection::open(stores[0].location()).unwrap();
    lock.busy_timeout(PATIENT).unwrap();
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    let release = async {
        stores[1].upkeep().await;
        drop(lock);
    };
    assert_eq!(tokio::join!(replays(&edge, &attempts), release).0, attempts.len());
    assert_eq!(stores[1].number("SELECT count(*) FROM seen").await, 0);
}

#[tokio::test]
async fn a_quoted_key_that_is_claimed_during_a_spread_ties_no_shards_together_for_good() {
    let stores = [Store::sqlite(), Store::sqlite()];
    let location = listed(&stores);
    let quoted =
        Attempt { key: Key::new("pay.example", None, b"\"a-key-in-quotes\"").unwrap(), ..attempt("") };
    let alone = open(&stores[0].location()).await;
    // The spread moves the key's slot or not. Either way it finds the claim.
    leave_in_doubt(&alone, &quoted).await;
    join_shards(&location).await;
    spread_shards(&location).await;
    for store in &stores {
        store.age(3 * DAY).await;
    }

    let edge =
        Ledger::open(&location, Options { timeout: Duration::from_secs(5), ..options() }).await.unwrap();
    let (attempts, request) = (many("new"), payment());
    pay_all(&edge, &attempts).await;
    let lock = rusqlite::Connection::open(stores[1].location()).unwrap();
    lock.busy_timeout(PATIENT).unwrap();
    let on_first = attempts.len() - stores[1].number("SELECT count(*) FROM settled").await as usize;
    lock.execute_batch("BEGIN IMMEDIATE").unwrap();
    let retries =
        join_all(attempts.iter().map(|attempt| edge.claim(attempt, &request, Reclaim::Never))).await;
    assert_eq!(retries.iter().filter(|retry| retry.is_ok()).count(), on_first);
}
