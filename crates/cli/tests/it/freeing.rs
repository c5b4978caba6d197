//! Only a record that says so of that very key frees it.

use std::time::{Duration, Instant, SystemTime};

use bstr::ByteSlice;
use larkwire_ledger::{Ledger, Options, Payment, Reclaim, Response, Status};
use serde_json::{Value, json};

use crate::desk::*;

#[tokio::test]
async fn an_export_with_a_key_that_the_ledger_does_not_hold_frees_nothing() {
    let desk = Desk::with_doubts(&[A]).await;
    let reversed: String = A.chars().rev().collect();
    for cell in [format!("...{}", &A[19..]), format!("{}…{}", &A[..8], &A[28..]), reversed] {
        desk.refuses(
            &json!([{"key": C, "ran": true}, failed(A), {"key": cell, "ran": true}]).to_string(),
            LISTED,
            "does not hold",
        )
        .await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);

    // The ledger does not keep a key that was turned away.
    let export =
        json!([{"key": C, "ran": true}, {"key": B, "ran": true, "status": 401}, failed(B), failed(A)]);
    desk.reconcile(&export.to_string(), LISTED).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn every_record_of_a_long_export_is_looked_up() {
    let desk = Desk::with_doubts(&[A]).await;
    let paid = Vec::from_iter((0..601).map(|n| format!("{C}-{n:03}")));
    for key in &paid {
        desk.pay(&attempt(HOST, key)).await;
    }
    let export = |keys: &[String]| format!("key,ran,failed_at\n{A},f,$NOW\n{},t,\n", keys.join(",t,\n"));
    for place in [0, 255, 256, 600] {
        let mut keys = paid.clone();
        keys[place] = A[1..].into();
        desk.refuses(&export(&keys), &format!("{LISTED} --count 602"), &A[1..]).await;
    }
    desk.reconcile(&export(&paid), &format!("{LISTED} --count 602")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_key_that_the_export_has_made_into_another_is_not_freed() {
    for (sent, exported) in
        [("17.10", "17.1"), ("2027-01-07", "46394"), ("1E3", "1000"), ("17-B", "17"), ("A", "a")]
    {
        let (desk, doubt) = (Desk::with_doubts(&[]).await, of_user("alice", sent));
        desk.pay(&of_user("alice", exported)).await;
        desk.doubt(&doubt).await;
        desk.list("").await;
        let export = json!([{"key": exported, "user": "alice", "ran": true}]).to_string();
        desk.refuses(&export, "--rest-did-not-run doubts.json", "give --list").await;
        desk.reconcile(&export, LISTED).await.unwrap();
        assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::InDoubt));
    }
}

#[tokio::test]
async fn a_search_that_found_nothing_frees_no_key_of_any_form() {
    let forms: [&[u8]; 8] =
        [b"%", br#""%""#, br#""%";v=1"#, b"%;v=1", br#""CORP\\%""#, br#""\"%\"""#, br#"%""#, b"%-\xe9"];
    for sent in forms.map(|form| form.replace("%", A)).into_iter().chain([A.to_uppercase().into()]) {
        let desk = Desk::with_doubts(&[]).await;
        desk.doubt(&attempt(HOST, &sent)).await;
        let listed: Value = desk.list("").await.parse().unwrap();
        desk.refuses(&json!([{"key": listed["key"], "ran": false}]).to_string(), LISTED, "`failed_at`").await;
        assert_eq!(desk.status(&sent).await, Status::InDoubt);
        desk.run_with(["resolve", listed["key"].as_str().unwrap(), "--did-not-run"]).await.unwrap();
        assert_eq!(desk.status(&sent).await, Status::Absent);
    }
}

#[tokio::test]
async fn no_record_frees_a_key_that_was_forwarded_before() {
    for (earlier, is_freed) in [("refused", false), ("freed", false), ("not sent", true)] {
        let desk = Desk::with_doubts(&[]).await;
        let claim = desk.claim(&attempt(HOST, A)).await;
        if earlier != "not sent" {
            claim.tenure().holds().await;
        }
        if earlier == "freed" {
            claim.abandon();
            desk.ledger.flush().await.unwrap();
            desk.run(&format!("resolve {A} --did-not-run")).await.unwrap();
        } else {
            claim.release().await.unwrap();
        }
        desk.doubt(&attempt(HOST, A)).await;
        let id = desk.claim_id().await;
        // A clock that is ahead gives the earlier attempt's failure this date.
        let export = json!([failed(A)]).to_string();
        if is_freed {
            desk.reconcile(&export, LISTED).await.unwrap();
        } else {
            desk.refuses(&export, LISTED, "forwarded before").await;
            desk.refuses(
                &export,
                &format!("{LISTED} --has-every-attempt"),
                "its key was forwarded before, so the failure may be an earlier",
            )
            .await;
            assert_eq!(desk.status(A).await, Status::InDoubt);
            desk.run(&format!("resolve {A} --did-not-run --claim {id}")).await.unwrap();
        }
        assert_eq!(desk.status(A).await, Status::Absent);
    }
}

#[tokio::test]
async fn no_failure_settles_a_key_whose_note_has_expired() {
    let desk = Desk::with_doubts(&[]).await;
    let claim = desk.claim(&attempt(HOST, A)).await;
    claim.tenure().holds().await;
    claim.release().await.unwrap();
    desk.doubt(&attempt(HOST, A)).await;
    expire_responses(&desk).await;
    desk.list("").await;
    let (export, flags) = (json!([failed(A)]).to_string(), format!("{LISTED} --host {HOST}"));
    desk.refuses(&export, &flags, "cannot tell").await;
    desk.refuses(
        &format!("key,status\n{A},402\n"),
        &format!("--final-status 402 --host {HOST}"),
        "cannot tell",
    )
    .await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&export, &format!("{flags} --has-every-attempt")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
#[should_panic(expected = "known bug F1640")]
async fn the_failure_of_a_keys_only_attempt_frees_it_after_other_keys_have_expired() {
    let desk = Desk::with_doubts(&[A]).await;
    expire_responses(&desk).await;
    desk.list("").await;
    let outcome = desk.reconcile(&json!([failed(A)]).to_string(), &format!("{LISTED} --host {HOST}")).await;
    if let Err(output) = outcome {
        assert!(output.contains("cannot tell"), "{output}");
    }
    assert_eq!(desk.status(A).await, Status::Absent, "known bug F1640");
}

#[tokio::test]
async fn only_a_success_settles_a_key_that_was_freed_before() {
    let desk = Desk::with_doubts(&[A]).await;
    desk.run(&format!("resolve {A} --did-not-run")).await.unwrap();
    desk.doubt(&attempt(HOST, A)).await;
    desk.refuses(&format!("key,status\n{A},402\n"), "--final-status 402", "forwarded before").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&format!("key,status\n{A},201\n"), "--final-status 402").await.unwrap();
    assert_eq!(desk.status(A).await, Status::Unstored { status: 201 });
}

#[tokio::test]
async fn only_a_failure_that_was_recorded_since_the_claim_frees_it() {
    let desk = Desk::with_doubts(&[]).await;
    let just_before = now().to_string();
    desk.doubt(&attempt(HOST, A)).await;
    desk.list("").await;
    let flags = format!("{LISTED} --count 1");
    let [earlier, ahead, in_millis] =
        [now() - 600.0, now() + 600.0, now() * 1000.0].map(|time| time.to_string());
    for cell in
        ["", "NULL", r"\N", "0", "-1", "NaN", "inf", "#N/A", "f", &earlier, &just_before, &ahead, &in_millis]
    {
        desk.refuses(&format!("key,ran,failed_at\n{A},f,{cell}\n"), &flags, "`failed_at`").await;
    }
    desk.refuses(
        &format!("key,ran,failed_at\n{A},f,$NOW\n{A},f,\n"),
        &format!("{LISTED} --count 2"),
        "`failed_at`",
    )
    .await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&format!("key,ran,failedAt\n{A},f,$NOW\n"), &flags).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn no_missing_field_says_that_a_payment_ran() {
    let desk = Desk::with_doubts(&[A, B]).await;
    let list = desk.list("").await;
    for flags in ["", LISTED] {
        for export in [
            json!([{"key": A, "ran": true}, {"key": B}]).to_string(),
            json!([{"key": B, "status": 200}, {"key": A, "ran": true}]).to_string(),
            format!("key,exists\n{A},t\n{B},f\n"),
            format!("key,status,body\n{A},201,paid\n{B},,\n"),
            format!("{A}\n{B}\n"),
            list.clone(),
        ] {
            desk.refuses(&export, flags, "`ran`").await;
        }
    }
    desk.refuses(&format!("key,exists,status\n{B},f,201\n"), LISTED, "`ran`").await;
    desk.refuses(&json!([{"key": A, "ran": true}, {"key": B}]).to_string(), "--all-ran", "`ran`").await;
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
    desk.reconcile(&format!("{A}\n"), "--all-ran").await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::Unstored { status: 200 }, Status::InDoubt]);
}

#[tokio::test]
async fn a_stored_error_that_is_confirmed_keeps_its_response_and_is_final() {
    let desk = Desk::with_doubts(&[]).await;
    let declined = Response { status: 402, headers: vec![], body: "declined".into() };
    let attempts = [(A, attempt(HOST, A)), (B, of_user("ann", B))];
    for (_, attempt) in &attempts {
        desk.claim(attempt).await.complete(&declined).await.unwrap();
    }
    desk.run("identity --change").await.unwrap();
    for (key, attempt) in &attempts {
        assert_eq!(desk.ledger.status(attempt).await, Ok(Status::MayBeLost));
        let shown: Value = desk.run(&format!("show {key} --json")).await.unwrap().parse().unwrap();
        let resolve = format!("resolve {key} --claim {}", shown["claim"].as_str().unwrap());
        assert!(desk.run(&format!("{resolve} --ran")).await.unwrap_err().contains("--status"));
        desk.run(&format!("{resolve} --ran --status 402")).await.unwrap();
        assert_eq!(desk.ledger.status(attempt).await, Ok(Status::Completed(declined.clone())));
        assert!(desk.run(&format!("{resolve} --did-not-run")).await.unwrap_err().contains("already settled"));
    }
}

#[tokio::test]
async fn records_that_contradict_each_other_settle_nothing() {
    let desk = Desk::with_doubts(&[A]).await;
    for (ran, flags) in [(true, ""), (false, LISTED)] {
        let export = json!([{"key": A, "ran": ran}, {"key": A, "ran": !ran}]).to_string();
        desk.refuses(&export, flags, "say both").await;
        desk.refuses(&export, flags, "use `resolve`").await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);
}

#[tokio::test]
async fn only_a_file_that_is_newer_than_the_list_frees_a_key() {
    let desk = Desk::with_doubts(&[A]).await;
    let export = json!([failed(A)]).to_string();
    desk.write("records", &export);
    tokio::time::sleep(Duration::from_millis(50)).await;
    desk.list("").await;
    assert!(
        desk.run(&format!("reconcile records {LISTED}")).await.unwrap_err().contains("older than the list")
    );
    for (piped, words) in
        [("records", format!("- {LISTED}")), ("doubts.json", "records --list /dev/stdin".into())]
    {
        desk.shell(&format!("cat {piped} | larkwire ledger reconcile {words} | grep pipe")).await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&export, LISTED).await.unwrap();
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
    let export = json!([{"key": A, "ran": true, "status": 201}]).to_string();
    desk.refuses(&export, "", "--host").await;
    desk.reconcile(&export, &format!("{LISTED} --host food.example")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&export, &format!("--host {HOST}:443")).await.unwrap();
    assert_eq!(desk.status(A).await, RAN);
}

#[tokio::test]
async fn on_a_shared_host_a_key_is_one_payment_whichever_user_its_records_name() {
    let desk = Desk::with_doubts(&[A, B]).await;
    let of = |key, user| json!({"key": key, "host": HOST, "user": user, "status": 201});
    expire_all(&desk).await;
    desk.reconcile(&json!([of(A, "bob")]).to_string(), "").await.unwrap();
    assert_eq!(desk.status(B).await, Status::InDoubt);
    assert!(matches!(desk.status(A).await, RAN | Status::Forgotten));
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
    let listed: Value = desk.list("").await.lines().next().unwrap().parse().unwrap();
    let [machine, edge] = ["machine", "edge"].map(|name| listed[name].as_str().unwrap());
    let export = json!([failed(B)]).to_string();
    let by_machine = format!("--destroyed-machine {machine}");
    desk.refuses(&export, &format!("{LISTED} {by_machine}"), "--dead-edge").await;
    // The machine's earlier edge says nothing of this one.
    for flags in ["", "--dead-edge 7"] {
        desk.refuses(&export, &format!("{LISTED} {flags}"), "--dead-edge").await;
    }
    for flags in ["", "--dead-edge 7", &by_machine] {
        let refusal = desk.run(&format!("resolve {A} --did-not-run {flags}")).await.unwrap_err();
        assert!(refusal.contains("--dead-edge"), "{refusal}");
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
    desk.run(&format!("resolve {A} --did-not-run --dead-edge {edge}")).await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::Absent, Status::InDoubt]);
    desk.reconcile(&export, &format!("{LISTED} --dead-edge {edge}")).await.unwrap();
    assert_eq!(desk.status(B).await, Status::Absent);
}

#[tokio::test]
async fn only_resolve_frees_or_replaces_a_stored_error_and_only_the_one_that_was_looked_into() {
    let desk = Desk::with_doubts(&[]).await;
    let fail = async || desk.claim(&attempt(HOST, A)).await.complete_unstored(503).await.unwrap();
    let id = async || {
        let shown: Value = desk.run(&format!("show {A} --json")).await.unwrap().parse().unwrap();
        shown["claim"].as_str().unwrap_or_default().to_owned()
    };
    fail().await;
    desk.reconcile(&json!([failed(A)]).to_string(), LISTED).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Unstored { status: 503 });
    let (free, first) = (format!("resolve {A} --did-not-run"), id().await);
    for unnamed in [&format!("resolve {A} --ran"), &free] {
        assert!(desk.run(unnamed).await.unwrap_err().contains("--claim"));
    }
    desk.run(&format!("{free} --claim {first} --dead-edge 7")).await.unwrap_err();
    assert_eq!(desk.status(A).await, Status::Unstored { status: 503 });
    desk.run(&format!("{free} --claim {first}")).await.unwrap();

    fail().await;
    assert!(desk.run(&free).await.unwrap_err().contains("--claim"));
    assert!(desk.run(&format!("{free} --claim {first}")).await.unwrap_err().contains("another attempt"));
    desk.write("receipt", "paid");
    desk.run(&format!("resolve {A} --ran --status 201 --body receipt --claim {}", id().await)).await.unwrap();
    assert!(desk.run(&free).await.unwrap_err().contains("already settled"));
    assert_eq!(desk.status(A).await, receipt("paid", false));

    desk.claim(&attempt("food.example", C)).await.complete_unstored(401).await.unwrap();
    assert!(desk.run(&format!("resolve {C} --did-not-run")).await.unwrap_err().contains("--claim"));
    let shown: Value =
        desk.run(&format!("show {C} --host food.example --json")).await.unwrap().parse().unwrap();
    desk.run(&format!("resolve {C} --did-not-run --claim {}", shown["claim"].as_str().unwrap()))
        .await
        .unwrap();
    assert_eq!(desk.status(C).await, RAN);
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

/// Leaves no trace of what is settled by now.
async fn expire_all(desk: &Desk) {
    expire_responses(desk).await;
    forget_all(desk).await;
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
async fn a_key_is_not_freed_if_the_ledger_lacks_its_run_for_another_user() {
    for key in [A, "17"] {
        let (desk, doubt) = (Desk::with_doubts(&[]).await, of_user("guest", key));
        desk.doubt(&doubt).await;
        desk.pay(&of_user("ann", key)).await;
        desk.list("").await;
        let flags = format!("{LISTED} --count 3 --host {USERS_HOST}");
        let export =
            |end| format!("key,user,ran,failed_at\n{key},guest,f,$NOW\n{key},ann,t,\n{key},member,{end}\n");
        for end in ["t,", "f,"] {
            desk.refuses(&export(end), &flags, "another login").await;
        }
        assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::InDoubt));
        desk.reconcile(&export("f,$NOW"), &flags).await.unwrap();
        assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::Absent));
    }
}

#[tokio::test]
async fn a_key_is_not_freed_if_the_ledger_holds_only_a_later_run_for_another_user() {
    let (desk, doubt) = (Desk::with_doubts(&[]).await, of_user("guest", "17"));
    desk.doubt(&doubt).await;
    // A restore has lost the member's first run, which was of the guest's handle.
    desk.run("identity --change").await.unwrap();
    desk.run("identity --accept-loss").await.unwrap();
    desk.ledger.flush().await.unwrap();
    desk.pay(&of_user("member", "17")).await;
    desk.list("").await;
    let export = "key,user,ran,failed_at\n17,guest,f,$NOW\n17,member,t,\n17,member,t,\n";
    let flags = format!("{LISTED} --count 3 --host {USERS_HOST}");
    desk.refuses(export, &flags, "cannot tell").await;
    let flags = format!("{flags} --has-every-attempt");
    // The member's later payment need not have run, so to count the runs would not do.
    for later in ["t,", "f,$NOW"] {
        let export = format!("key,user,ran,failed_at\n17,guest,f,$NOW\n17,member,t,\n17,member,{later}\n");
        desk.refuses(&export, &flags, "another login").await;
    }
    assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::InDoubt));
    desk.reconcile(&export.replace("t,\n", "f,$NOW\n"), &flags).await.unwrap();
    assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::Absent));
}

#[tokio::test]
async fn another_users_row_that_asks_for_another_attempt_may_be_of_a_run() {
    let (desk, doubt) = (Desk::with_doubts(&[]).await, of_user("guest", "17"));
    desk.doubt(&doubt).await;
    desk.run("identity --change").await.unwrap();
    desk.run("identity --accept-loss").await.unwrap();
    desk.ledger.flush().await.unwrap();
    desk.pay(&of_user("held", "17")).await;
    desk.list("").await;
    let flags = format!("{LISTED} --count 2 --host {USERS_HOST} --has-every-attempt");
    let export = |row: &str| format!("key,user,ran,status,failed_at\n17,guest,f,,$NOW\n17,{row}\n");
    for row in ["lost,t,429,", "lost,t,307,", "lost,t,401,$NOW", "held,t,429,"] {
        desk.refuses(&export(row), &flags, "another login").await;
    }
    assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::InDoubt));
    desk.reconcile(&export("lost,f,429,$NOW"), &flags).await.unwrap();
    assert_eq!(desk.ledger.status(&doubt).await, Ok(Status::Absent));
}
