//! How many doubts an operator is told of.

use std::time::Duration;

use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Key, Ledger, Options};

use crate::support::*;

on_both_stores!(a_payment_of_a_user_or_in_quotes_is_one_doubt, a_slow_count_gives_the_one_before);

async fn a_payment_of_a_user_or_in_quotes_is_one_doubt(location: &str) {
    let ledger = open(location).await;
    let under = |key| Attempt { key, ..attempt("") };
    let anns = Key::new("pay.example", Some(b"ann"), b"anns-first-order").unwrap().named_by("sub");
    let quoted = Key::new("pay.example", None, b"\"a-key-in-quotes-1\"").unwrap();
    for key in [anns, quoted] {
        leave_in_doubt(&ledger, &under(key)).await;
    }
    assert_eq!(ledger.count_in_doubt().await, Ok(2));

    let mut operator = Operator::open(location).await.unwrap();
    assert_eq!(operator.list().await.unwrap().len(), 2);
}

async fn a_slow_count_gives_the_one_before(location: &str) {
    let ledger = open(location).await;
    leave_in_doubt(&ledger, &attempt("a")).await;
    until("a count has ended", async || ledger.latest_count_in_doubt(Duration::ZERO).await == Some(1)).await;
    leave_in_doubt(&ledger, &attempt("b")).await;
    assert!(matches!(ledger.latest_count_in_doubt(Duration::ZERO).await, Some(1 | 2)));
    assert_eq!(ledger.latest_count_in_doubt(PATIENT).await, Some(2));
}

#[tokio::test]
async fn a_shard_that_is_down_hides_no_doubt_of_the_others() {
    let stores = [Store::simulated(), Store::simulated()];
    init(&listed(&stores)).await;
    let ledger = open(&listed(&stores)).await;
    for attempt in many("doubt") {
        leave_in_doubt(&ledger, &attempt).await;
    }
    let partial = format!("{}\npostgres://postgres@127.0.0.1:1/postgres", stores[0].location());
    let edge = Ledger::open(&partial, Options::default()).await.unwrap();
    let held = stores[0].number("SELECT count(*) FROM unsettled").await.cast_unsigned();
    until("they are counted", async || edge.latest_count_in_doubt(PATIENT).await == Some(held)).await;
}

#[tokio::test]
async fn a_retry_in_quotes_writes_no_claim_that_a_kill_could_leave_behind() {
    let store = Store::sqlite();
    let ledger = open(&store.location()).await;
    let bare = attempt("a-key-of-16-bytes");
    pay(&ledger, &bare).await;
    let watch = "CREATE TABLE written (id BLOB);
        CREATE TRIGGER watch AFTER INSERT ON unsettled BEGIN INSERT INTO written VALUES (NEW.id); END";
    store.execute(watch).await.unwrap();
    assert_eq!(refusal(&ledger, &Attempt { key: key("\"a-key-of-16-bytes\""), ..bare }).await, paid());
    assert_eq!(store.number("SELECT count(*) FROM written").await, 0);
}
