//! What the ledger cannot account for frees no key.

use std::time::{Duration, Instant};

use larkwire_ledger::{Attempt, Key, Ledger, Options, Status};
use serde_json::{Value, json};

use crate::desk::*;

#[tokio::test]
async fn an_export_with_a_key_that_the_ledger_does_not_hold_frees_nothing() {
    let desk = Desk::with_doubts(&[A]).await;
    let reversed: String = A.chars().rev().collect();
    for cell in [format!("...{}", &A[19..]), format!("{}…{}", &A[..8], &A[28..]), reversed] {
        desk.refuses(&json!([{"key": C}, {"key": cell}]).to_string(), FREE_THE_REST, "does not hold").await;
    }
    // The line of the doubt's key is cut off, and the heading makes up the count.
    desk.refuses(&format!("id\n{C}\n"), &format!("{FREE_THE_REST} --count 2"), "does not hold id").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);

    // The ledger does not keep a key that was turned away.
    let export = json!([{"key": C}, {"key": B, "status": 401}, {"key": B, "ran": false}]);
    desk.reconcile(&export.to_string(), FREE_THE_REST).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn every_record_of_a_long_export_is_looked_up() {
    let desk = Desk::with_doubts(&[A]).await;
    let paid = Vec::from_iter((0..601).map(|n| format!("{C}-{n:03}")));
    for key in &paid {
        desk.pay(&attempt(HOST, key)).await;
    }
    for place in [0, 255, 256, 600] {
        let mut keys = paid.clone();
        keys[place] = A[1..].into();
        desk.refuses(&(keys.join("\n") + "\n"), &format!("{FREE_THE_REST} --count 601"), &A[1..]).await;
    }
    desk.reconcile(&(paid.join("\n") + "\n"), &format!("{FREE_THE_REST} --count 601")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_key_that_may_be_cut_to_another_payments_is_not_freed() {
    let [start, end] = [format!("{C}2"), format!("2{C}")];
    let desk = Desk::with_doubts(&[&start, &end, A]).await;
    desk.refuses(&json!([{"key": C}]).to_string(), FREE_THE_REST, "may have been cut").await;
    assert_eq!(desk.statuses([&start, &end]).await, [Status::InDoubt, Status::InDoubt]);
    assert_eq!(desk.status(A).await, Status::Absent);
    desk.reconcile(&json!([{"key": C}, {"key": end}]).to_string(), FREE_THE_REST).await.unwrap();
    assert_eq!(desk.status(start).await, Status::Absent);
}

#[tokio::test]
async fn a_key_that_may_be_folded_onto_another_payments_is_not_freed() {
    let [upper, marked] = [C.to_uppercase(), format!("00-{}", C.replace('-', "_"))];
    let desk = Desk::with_doubts(&[&upper, &marked]).await;
    desk.refuses(&json!([{"key": C}]).to_string(), FREE_THE_REST, "in another case").await;
    assert_eq!(desk.statuses([upper.as_str(), &marked]).await, [Status::InDoubt, Status::InDoubt]);
}

/// As an edge makes it on a route with `user`, so that it has a row under no user too.
fn of_user(user: &str, key: &str) -> Attempt {
    let key = Key::new(HOST, Some(user.as_bytes()), key.as_bytes()).unwrap().named_by("sub");
    Attempt { key, ..attempt(HOST, C) }
}

#[tokio::test]
async fn a_key_that_became_another_users_is_not_freed() {
    for (sent, exported) in [("17.10", "17.1"), ("2027-01-07", "46394"), ("1e20", "100000000000000000000")] {
        let (desk, doubt) = (Desk::with_doubts(&[]).await, of_user("alice", sent));
        desk.pay(&of_user("bob", exported)).await;
        desk.doubt(&doubt).await;
        desk.list("").await;
        let bobs = json!({"key": exported, "user": "bob"});
        for changed in [json!({"key": exported, "user": "alice"}), json!({"key": exported})] {
            for export in [json!([{"key": C}, bobs, changed]), json!([{"key": C}, changed])] {
                desk.refuses(&export.to_string(), FREE_THE_REST, "another host or user").await;
            }
        }
        assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::InDoubt));
        // A backend may know the user of a payment whose route names none.
        desk.reconcile(&json!([{"key": C, "user": "carol"}, bobs]).to_string(), FREE_THE_REST).await.unwrap();
        assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::Absent));
    }
}

#[tokio::test]
async fn one_payment_accounts_for_only_one_record() {
    let (desk, doubt) = (Desk::with_doubts(&[A]).await, of_user("alice", "17.10"));
    for user in ["alice", "bob"] {
        desk.pay(&of_user(user, "17.1")).await;
    }
    desk.doubt(&doubt).await;
    desk.list("").await;
    let (named, bare) = (json!({"key": "17.1", "user": "alice"}), json!({"key": "17.1"}));
    for export in [json!([{"key": C}, named, named]), json!([{"key": C}, bare, bare, bare])] {
        desk.refuses(&export.to_string(), FREE_THE_REST, "more runs of 17.1").await;
        assert_eq!(
            [desk.ledger.status(&doubt).await.unwrap(), desk.status(A).await],
            [const { Status::InDoubt }; 2]
        );
    }
    // Records that name no user are enough for a doubt that has none.
    desk.refuses(&json!([{"key": C}, bare, bare]).to_string(), FREE_THE_REST, "another host or user").await;
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_repeated_resolve_leaves_a_later_attempt_alone_after_the_retention() {
    let desk = Desk::with_doubts(&[A]).await;
    let free = format!("resolve {A} --did-not-run");
    desk.run(&free).await.unwrap();
    desk.doubt(&attempt(HOST, A)).await;
    expire_all(&desk).await;
    assert!(desk.run(&free).await.unwrap_err().contains("--claim"));
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.run(&format!("{free} --claim {}", desk.claim_id().await)).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn the_record_of_another_hosts_expired_payment_settles_nothing() {
    let desk = Desk::with_doubts(&[A]).await;
    desk.pay(&attempt("food.example", A)).await;
    expire_all(&desk).await;
    let export = json!([{"key": A, "status": 201}]).to_string();
    desk.refuses(&export, "", "--host").await;
    desk.reconcile(&export, &format!("{FREE_THE_REST} --host food.example")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&export, &format!("--host {HOST}:443")).await.unwrap();
    assert_eq!(desk.status(A).await, RAN);
}

#[tokio::test]
async fn nor_does_a_users_record_settle_a_doubt_that_has_no_user() {
    let desk = Desk::with_doubts(&[A]).await;
    desk.pay(&attempt(HOST, "an-expired-payment")).await;
    expire_all(&desk).await;
    let (export, flags) =
        (json!([{"key": A, "host": HOST, "user": "bob", "status": 201}]), format!("--host {HOST}"));
    desk.refuses(&export.to_string(), &flags, "`user`").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&json!([{"key": A, "status": 201}]).to_string(), &flags).await.unwrap();
    assert_eq!(desk.status(A).await, RAN);
}

#[tokio::test]
async fn a_destroyed_edge_is_named_by_its_id_and_not_by_its_machine() {
    let desk = Desk::with_doubts(&[]).await;
    let _claim = desk.claim(&attempt(HOST, A)).await;
    desk.ledger.close().await.unwrap();
    let listed: Value = loop {
        match desk.list("").await.parse() {
            Ok(silent) => break silent,
            Err(_) => tokio::time::sleep(Duration::from_millis(500)).await,
        }
    };
    let [machine, edge] = ["machine", "edge"].map(|name| listed[name].as_str().unwrap());
    let export = json!([{"key": C}]).to_string();
    desk.refuses(&export, &format!("{FREE_THE_REST} --destroyed-machine {machine}"), "--destroyed-edge")
        .await;
    // The machine's earlier edge says nothing of this one.
    assert_eq!(desk.reconcile(&export, &format!("{FREE_THE_REST} --destroyed-edge 7")).await, Ok("".into()));
    desk.refuses(&export, &format!("{FREE_THE_REST} --destroyed-edge {edge}"), "still exists").await;
}

/// Waits until everything that is settled by now has expired, and takes its proof away as 30 more days would.
async fn expire_all(desk: &Desk) {
    let last = attempt(HOST, "the-last-key-to-expire");
    desk.pay(&last).await;
    let options = Options { retention: Duration::from_secs(1), ..Options::default() };
    let _edge = Ledger::open(&desk.stage.file("ledger.db").display().to_string(), options).await.unwrap();
    desk.run("retention --shorten 1s").await.unwrap();
    let (start, db) = (Instant::now(), rusqlite::Connection::open(desk.stage.file("ledger.db")).unwrap());
    db.busy_timeout(Duration::from_secs(120)).unwrap();
    while desk.ledger.status(&last).await != Ok(Status::Absent) {
        db.execute("DELETE FROM proofs", []).unwrap();
        assert!(start.elapsed() < Duration::from_secs(120), "the keys do not expire");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
