//! A key is freed only by a word about the very attempt that is in doubt.

use std::time::{Duration, Instant, SystemTime};

use larkwire_ledger::{Ledger, Options, Payment, Reclaim, Response, Status};
use serde_json::{Value, json};

use crate::desk::*;

/// The backend's record that the attempt which is now in doubt has failed for good.
async fn failed(desk: &Desk, key: &str) -> Value {
    json!({"attempt": desk.shown(key, "attempt").await, "ran": false})
}

#[tokio::test]
async fn a_record_frees_the_attempt_that_it_names_and_no_later_one() {
    let desk = Desk::with_doubts(&[A, B]).await;
    let first = failed(&desk, A).await.to_string();
    desk.reconcile(&first, "").await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::Absent, Status::InDoubt]);
    desk.doubt(&attempt(HOST, A)).await;
    desk.reconcile(&first, "").await.unwrap();
    assert_eq!(desk.status(A).await, Status::InDoubt);

    // A column of type `uuid` gives it with hyphens.
    let own = desk.shown(A, "attempt").await.to_uppercase();
    let as_uuid = [&own[..8], &own[8..12], &own[12..16], &own[16..20], &own[20..]].join("-");
    desk.reconcile(&format!("Larkwire-Attempt,ran\n{as_uuid},f\n"), "").await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_failure_that_names_no_attempt_settles_nothing() {
    let desk = Desk::with_doubts(&[A]).await;
    for export in [format!("key,ran,failed_at\n{A},f,1800000000\n"), format!("key,status\n{A},402\n")] {
        desk.refuses(&export, AT_HOST, "`larkwire-attempt`").await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);
    let own = desk.shown(A, "attempt").await;
    desk.refuses(&format!("attempt,status\n{own},401\n"), "", "asks for another attempt").await;
    desk.reconcile(&format!("attempt,status\n{own},402\n"), "").await.unwrap();
    assert_eq!(
        desk.status(A).await,
        Status::Completed(Response { status: 402, headers: vec![], body: "".into() })
    );
}

#[tokio::test]
async fn any_sign_of_a_run_keeps_a_key_from_being_freed() {
    let desk = Desk::with_doubts(&[A]).await;
    let failure = failed(&desk, A).await;
    for (other, cause) in [
        (json!({"attempt": failure["attempt"], "ran": true}), "say both"),
        (json!({"key": A, "host": HOST, "ran": true}), "say both"),
        (json!({"key": A, "ran": true}), "not whose it was"),
        (json!({"key": A, "host": HOST, "attempt": "7".repeat(32), "ran": true}), "another attempt"),
        (json!({"key": B, "attempt": failure["attempt"], "ran": false}), "another key"),
    ] {
        desk.refuses(&json!([failure, other]).to_string(), "", cause).await;
        desk.refuses(&json!([other, failure]).to_string(), "", cause).await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);
}

#[tokio::test]
async fn no_missing_field_says_that_a_payment_ran() {
    let desk = Desk::with_doubts(&[A, B]).await;
    for export in [
        json!([{"key": A, "ran": true}, {"key": B}]).to_string(),
        json!([{"key": B, "status": 200}, {"key": A, "ran": true}]).to_string(),
        format!("key,exists\n{A},t\n{B},f\n"),
        format!("key,status,body\n{A},201,paid\n{B},,\n"),
        format!("{A}\n{B}\n"),
        desk.list("").await,
    ] {
        desk.refuses(&export, AT_HOST, "`ran`").await;
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
}

#[tokio::test]
async fn each_flag_of_an_inference_names_what_has_taken_its_place() {
    let desk = Desk::with_doubts(&[A]).await;
    let export = failed(&desk, A).await.to_string();
    for flags in ["--list doubts.json", "--count 1", "--has-every-attempt", "--final-status 402,422"] {
        desk.refuses(&export, flags, "`larkwire-attempt`").await;
    }
    desk.refuses(&export, "--all-ran", "ledger import").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
}

#[tokio::test]
async fn a_repeated_resolve_leaves_a_later_attempt_alone() {
    let desk = Desk::with_doubts(&[]).await;
    let free = format!("resolve {A} --did-not-run");
    let mut earlier = None;
    for name in ["claim", "attempt", "claim"] {
        desk.doubt(&attempt(HOST, A)).await;
        assert!(desk.run(&free).await.unwrap_err().contains("--claim"));
        if let Some(id) = earlier {
            assert!(desk.run(&format!("{free} --claim {id}")).await.unwrap_err().contains("another attempt"));
        }
        assert_eq!(desk.status(A).await, Status::InDoubt);
        let id = desk.shown(A, name).await;
        desk.run(&format!("{free} --claim {id}")).await.unwrap();
        assert_eq!(desk.status(A).await, Status::Absent);
        earlier = Some(id);
    }
}

#[tokio::test]
async fn a_payment_keeps_its_address_from_its_doubt_to_its_result() {
    let desk = Desk::with_doubts(&[A]).await;
    let [attempt, payment] = [desk.shown(A, "attempt").await, desk.shown(A, "payment").await];
    assert!(desk.run("list").await.unwrap().contains(&format!("attempt {attempt} at payment {payment}")));
    desk.run(&format!("resolve {A} --ran")).await.unwrap();
    assert!(desk.run(&format!("show {A}")).await.unwrap().contains(&payment));
}

#[tokio::test]
async fn on_a_shared_host_a_key_is_one_payment_whichever_user_its_records_name() {
    let desk = Desk::with_doubts(&[A, B]).await;
    desk.reconcile(&json!([{"key": A, "host": HOST, "user": "bob", "status": 201}]).to_string(), "")
        .await
        .unwrap();
    assert_eq!(desk.statuses([A, B]).await, [RAN, Status::InDoubt]);
}

#[tokio::test]
async fn on_a_per_user_host_a_record_settles_only_its_own_users_doubt() {
    let desk = Desk::with_doubts(&[]).await;
    desk.doubt(&of_user("bob", "17")).await;
    let at_host = format!("--host {USERS_HOST}");
    desk.refuses("key,status\n17,201\n", &at_host, "`user`").await;
    desk.refuses("key,user,status\n17,ann,201\n", &at_host, "`user`").await;
    assert_eq!(desk.ledger.status(&of_user("bob", "17")).await, Ok(Status::InDoubt));
}

#[tokio::test]
async fn a_silent_edges_claim_is_freed_only_if_the_operator_names_that_edge_as_dead() {
    let desk = Desk::with_doubts(&[]).await;
    let file = desk.stage.file("ledger.db").display().to_string();
    let edge = Ledger::open(&file, Options::default()).await.unwrap();
    let mut claims = Vec::new();
    for key in [A, B] {
        let payment = Payment::new("POST", "/charges", b"");
        claims.push(edge.claim(&attempt(HOST, key), &payment, Reclaim::Never).await.unwrap());
    }
    edge.close().await.unwrap();
    while desk.status(A).await == Status::Running {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let [machine, edge] = [desk.shown(A, "machine").await, desk.shown(A, "edge").await];
    let export = failed(&desk, B).await.to_string();
    let free = format!("resolve {A} --did-not-run --claim {}", desk.shown(A, "claim").await);
    // The machine's earlier edge says nothing of this one.
    for flags in ["", "--dead-edge 7", &format!("--destroyed-machine {machine}")] {
        desk.refuses(&export, flags, "--dead-edge").await;
        let refusal = desk.run(&format!("{free} {flags}")).await.unwrap_err();
        assert!(refusal.contains("--dead-edge"), "{refusal}");
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
    desk.run(&format!("{free} --dead-edge {edge}")).await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::Absent, Status::InDoubt]);
    desk.reconcile(&export, &format!("--dead-edge {edge}")).await.unwrap();
    assert_eq!(desk.status(B).await, Status::Absent);
}

#[tokio::test]
async fn a_stored_error_is_final() {
    let desk = Desk::with_doubts(&[]).await;
    desk.claim(&attempt(HOST, A)).await.complete_unstored(402).await.unwrap();
    for words in ["--did-not-run --claim 7", "--ran --status 201"] {
        assert!(desk.run(&format!("resolve {A} {words}")).await.unwrap_err().contains("`refused_statuses`"));
    }
    assert_eq!(desk.status(A).await, Status::Unstored { status: 402 });
}

#[tokio::test]
async fn expired_keys_stay_used_until_an_operator_forgets_them() {
    let desk = Desk::with_doubts(&[]).await;
    expire_responses(&desk).await;
    assert!(desk.run(&format!("show {C}")).await.unwrap().contains("stays used"));
    let kept =
        async |flags| desk.run(&format!("kept --json {flags}")).await.unwrap().parse::<Value>().unwrap();
    assert!(kept("").await["addresses"] == 2 && kept("").await["bytes"].as_u64() > Some(0));
    assert_eq!(kept("--forget-before 2020-01-01").await["forgotten"], 0);
    for date in ["2999-01-01", "2020-02-30", "yesterday"] {
        desk.run(&format!("kept --forget-before {date}")).await.unwrap_err();
    }
    assert_eq!(desk.status(C).await, Status::Forgotten);
    forget_all(&desk).await;
    assert_eq!(desk.status(C).await, Status::Absent);
}

async fn expire_responses(desk: &Desk) {
    let last = attempt(HOST, "the-last-key-to-expire");
    desk.pay(&last).await;
    desk.run("retention --shorten 1s").await.unwrap();
    let start = Instant::now();
    while desk.ledger.status(&last).await != Ok(Status::Forgotten) {
        assert!(start.elapsed() < Duration::from_secs(120), "the keys do not expire");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn forget_all(desk: &Desk) {
    let tomorrow = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(86_400)).to_string();
    desk.run(&format!("kept --forget-before {}", &tomorrow[..10])).await.unwrap();
}

#[tokio::test]
async fn the_error_of_a_retry_that_took_a_claim_over_is_no_result() {
    use larkwire_ledger::{Decision, Payment, Reclaim};
    let desk = Desk::with_doubts(&[]).await;
    for _ in 0..2 {
        let payment = Payment::new("POST", "/charges", b"");
        let decision = desk.ledger.claim(&attempt(HOST, A), &payment, Reclaim::InDoubt).await;
        let Ok(Decision::Claimed(claim)) = decision else { panic!("{decision:?}") };
        claim.abandon();
        desk.ledger.flush().await.unwrap();
    }
    let retry = desk.shown(A, "attempt").await;
    desk.refuses(&format!("attempt,status\n{retry},409\n"), "", "an earlier attempt may have run").await;
    desk.reconcile(&format!("attempt,status\n{retry},201\n"), "").await.unwrap();
    assert_eq!(desk.status(A).await, RAN);
}
