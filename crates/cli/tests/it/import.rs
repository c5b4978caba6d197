//! `ledger import` keeps paid keys used, from files as people save them.

use larkwire_ledger::{Decision, Payment, Reclaim, Status};

use crate::desk::*;

async fn import(desk: &Desk, content: &str, flags: &str) -> Result<String, String> {
    desk.write("paid", content);
    desk.run(&format!("import paid {flags}")).await
}

#[tokio::test]
async fn the_manuals_steps_let_new_keys_run_and_no_lost_one() {
    let manual = include_str!("../../../../docs/runbooks/backups.md");
    let desk = Desk::with_doubts(&[]).await;
    desk.pay(&of_user("ann", C)).await;
    desk.run("identity --change").await.unwrap();
    desk.write("paid.csv", format!("key,user\n{A},ann\n{C},ann\n"));
    let commands = manual.lines().map(str::trim).filter(|line| line.starts_with("larkwire "));
    for command in commands.skip_while(|line| !line.starts_with("larkwire ledger import")).take(2) {
        let hosts: &[&str] = if command.contains("HOST") { &[HOST, USERS_HOST] } else { &[""] };
        for host in hosts {
            assert_eq!(desk.status(B).await, Status::MayBeLost);
            desk.shell(&command.replace("HOST", host)).await;
        }
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Absent]);
    assert_eq!(desk.status(C).await, RAN);
}

#[tokio::test]
async fn lists_csv_and_json_give_the_same_keys() {
    for (content, flags) in [
        (A.to_owned(), AT_HOST),
        (format!("\u{feff}\r\n \"{A}\" \r\n\r\n"), AT_HOST),
        (format!("Idempotency-Key;Amount, EUR;Host\r\n{A};7,40;Rides.Example:443\r\n;;\r\n"), ""),
        (format!("key\thost\tuser\n{A}\tNULL\tNULL\n"), AT_HOST),
        (format!("ran\tkey\nt\t{A}\nf\t{B}"), AT_HOST),
        (format!("{{\"key\":\"{A}\",\"host\":\"{HOST}\",\"user\":\"ann\"}}"), AT_HOST),
        (format!("\"\"\"{A}\"\"\"\n"), AT_HOST),
        (format!("key,note\n{A},attempt\n\"key\",\"note\"\n"), AT_HOST),
    ] {
        let desk = Desk::with_doubts(&[]).await;
        import(&desk, &content, &format!("{flags} --dry-run")).await.unwrap();
        assert_eq!(desk.status(A).await, Status::Absent);
        assert_eq!(
            import(&desk, &content, flags).await.unwrap(),
            format!("Keys that were imported: 1 (1 of {HOST}). The ledger held 0 of them already.\n")
        );
        assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Absent], "{content}");
    }
}

#[tokio::test]
async fn a_key_of_a_per_user_host_stays_used_only_for_its_user() {
    let desk = Desk::with_doubts(&[]).await;
    import(&desk, "key,user\n17,ann\n", &format!("--host {USERS_HOST}")).await.unwrap();
    assert_eq!(desk.ledger.status(&of_user("ann", "17")).await, Ok(Status::Forgotten));
    assert_eq!(desk.ledger.status(&of_user("bob", "17")).await, Ok(Status::Absent));
    // A token can name its user with spaces, as from a column of fixed width.
    import(&desk, "key,user\n18,cy  \n", &format!("--host {USERS_HOST}")).await.unwrap();
    for user in ["cy", "cy  "] {
        assert_eq!(desk.ledger.status(&of_user(user, "18")).await, Ok(Status::Forgotten), "{user:?}");
    }
}

#[tokio::test]
async fn a_user_with_an_odd_name_can_be_imported() {
    let desk = Desk::with_doubts(&[]).await;
    for (content, user) in [
        (r#"{"key": "17", "user": "'ann\u00a0"}"#, "'ann\u{a0}"),
        ("key,user\n17,\"Nan\"\n", "Nan"),
        ("key,user\n17,Ren%C3%A9%20Doe\n", "René Doe"),
        ("key,user\n17,50%25\n", "50%25"),
        ("key,user\n17,Zoë O'Neil\n", "Zoë O'Neil"),
        ("key\tuser\n17\tstaff\\\\ann\n", r"staff\ann"),
    ] {
        import(&desk, content, &format!("--host {USERS_HOST}")).await.unwrap();
        assert_eq!(desk.ledger.status(&of_user(user, "17")).await, Ok(Status::Forgotten), "{content}");
    }
}

#[tokio::test]
async fn a_file_with_a_bad_line_changes_nothing() {
    let desk = Desk::with_doubts(&[]).await;
    for (content, flags, cause) in [
        (format!("{A}\n"), "", "--host"),
        (format!("{A}\n"), "--host https://rides.example/", "not a host"),
        (format!("{A}\n17\n"), AT_HOST, "line 2: its key 17 is under 16 bytes"),
        (format!("{A},740\n"), AT_HOST, "begins with its heading"),
        (
            format!("key,host\n{A},{HOST}\n{B},{USERS_HOST}\n"),
            "",
            "line 3: the keys of wallet.example belong to users",
        ),
        (format!("key,user\n{A},ann\n,bob\n"), AT_HOST, "line 3: it has no `key`"),
        (format!("key\n{A}\n2.02701E+21\n"), AT_HOST, "rounded"),
        (
            format!("\u{feff}{A}\n\u{feff}{B}\n"),
            AT_HOST,
            "line 2: its `key` has the invisible character U+FEFF",
        ),
        (format!("{A}\u{a0}\n"), AT_HOST, "U+00A0"),
        (format!("key,user\n{A},\u{200b}ann\n"), AT_HOST, "its `user` has the invisible character U+200B"),
        (format!("'{A}'\n"), AT_HOST, "quotation mark"),
        (format!("b'{A}'\n"), AT_HOST, "quotation mark"),
        (format!("=\"{A}\"\n"), AT_HOST, "quotation mark"),
        (format!("key,host\n{A},'{HOST}'\n"), "", "quotation mark"),
        (format!("key\tuser\n{A}\t\"ann\"\n"), AT_HOST, "quotation mark"),
        (format!("key\thost\n{A}\tNULL\n"), "", "it has no `host`"),
        (format!("key\thost\tuser\n{A}\t{USERS_HOST}\t\\N\n"), "", "belong to users"),
        (format!("key\tuser\n\"\"\"{A}\"\"\"\tann\n"), AT_HOST, "quotation mark"),
        (format!("key,user\n{A},1.08437E+20\n"), AT_HOST, "its `user` 1.08437E+20 may be a rounded number"),
        (format!("key,user\n{A},17.0\n"), AT_HOST, "rounded"),
        (format!(r#"{{"key": "{A}", "user": 1.08e20}}"#), AT_HOST, "rounded"),
        (format!("key,user\n{A},jos\u{fffd}\n"), AT_HOST, "U+FFFD"),
        ("key\n\\x3062396636633165\n".into(), AT_HOST, "encoded bytes"),
        (r#"{"key": "\\x3062396636633165"}"#.into(), AT_HOST, "encoded bytes"),
        (format!("key,user\n{A},ann\nuser,key\nbob,{B}\n"), AT_HOST, "line 3: it looks like a heading"),
        (format!("key\n{A}\nidempotency_key;amount\n{B};7\n"), AT_HOST, "line 3: it looks like a heading"),
        (format!("key,host\n{A},api.internal\n"), AT_HOST, "its `host` is api.internal, and --host is"),
        (format!("key,host\n{A},api.internal\n"), "", "has had no key of api.internal"),
        (String::new(), AT_HOST, "holds no paid key"),
    ] {
        let said = import(&desk, &content, flags).await.unwrap_err();
        assert!(said.contains(cause), "{content}: {said}");
    }
    desk.write("paid", [b"key,user\n", A.as_bytes(), b",jos\xe9\n"].concat());
    assert!(desk.run(&format!("import paid {AT_HOST}")).await.unwrap_err().contains("not UTF-8"));
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_uuid_stays_used_in_both_letter_cases() {
    let desk = Desk::with_doubts(&[]).await;
    import(&desk, &format!("{A}\n{}\n", B.to_uppercase()), AT_HOST).await.unwrap();
    assert_eq!(desk.statuses([&A.to_uppercase(), B]).await, [Status::Forgotten, Status::Forgotten]);
}

#[tokio::test]
async fn a_uuid_stays_used_with_dashes_without_them_and_in_braces() {
    let forms = [A.to_owned(), A.replace('-', ""), format!("{{{}}}", A.to_uppercase())];
    for exported in &forms {
        let desk = Desk::with_doubts(&[]).await;
        import(&desk, &format!("key\n{exported}\n"), AT_HOST).await.unwrap();
        for sent in &forms {
            assert_eq!(desk.status(sent).await, Status::Forgotten, "{sent} after {exported}");
        }
    }
}

#[tokio::test]
async fn numbers_get_their_leading_zeros_back_unless_the_file_has_kept_them() {
    for (rows, expected) in [("1017,104217", Status::Forgotten), ("0042,000031\n1017,104217", Status::Absent)]
    {
        let desk = Desk::with_doubts(&[]).await;
        import(&desk, &format!("key,user\n17,4217\n{rows}\n"), &format!("--host {USERS_HOST}"))
            .await
            .unwrap();
        assert_eq!(desk.ledger.status(&of_user("4217", "17")).await, Ok(Status::Forgotten));
        for (user, key) in [("004217", "17"), ("4217", "0017"), ("004217", "0017")] {
            assert_eq!(desk.ledger.status(&of_user(user, key)).await.unwrap(), expected, "{user} {key}");
        }
    }
}

#[tokio::test]
async fn a_row_is_no_heading_whatever_its_other_columns_say() {
    let desk = Desk::with_doubts(&[]).await;
    let export = format!("idempotency_key,item,note\n{A},Key,\n{B},note,Item\n");
    import(&desk, &export, AT_HOST).await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Forgotten]);
    let joined = format!("key,user\n{A},ann\naddress1,key\n");
    assert!(import(&desk, &joined, AT_HOST).await.unwrap_err().contains("looks like a heading"));
}

#[tokio::test]
async fn a_host_that_the_backup_lacks_needs_an_import_once_it_has_been_refused() {
    let desk = Desk::with_doubts(&[]).await;
    desk.run("identity --change").await.unwrap();
    // An edge that has yet to hear of the loss would note the hosts as shared.
    assert_eq!(desk.status(A).await, Status::MayBeLost);
    let payment = Payment::new("POST", "/charges", b"");
    for host in ["new.example", "users.example"] {
        let decision = desk.ledger.claim(&attempt(host, A), &payment, Reclaim::Never).await.unwrap();
        assert!(matches!(decision, Decision::Refused(Status::MayBeLost)));
    }
    import(&desk, C, AT_HOST).await.unwrap();
    // A refusal leaves the host's scope open.
    desk.run("scope --per-user users.example=sub").await.unwrap();
    let accept = format!("identity --accept-loss --no-import {USERS_HOST} --no-import users.example");
    let said = desk.run(&accept).await.unwrap_err();
    assert!(said.contains("1 of the hosts"), "{said}");
    import(&desk, A, "--host new.example --no-overlap").await.unwrap();
    desk.run(&accept).await.unwrap();
}

#[tokio::test]
async fn an_edge_that_is_away_during_a_quick_recovery_declares_no_new_loss() {
    let desk = Desk::with_doubts(&[]).await;
    let file = rusqlite::Connection::open(desk.stage.file("ledger.db")).unwrap();
    let run = desk.ledger.reading()[0];
    // The file loses the edge's batches, and takes no more of them.
    let shut = format!(
        "BEGIN IMMEDIATE; UPDATE runs SET sequence = 1 WHERE id = {run};
         CREATE TRIGGER away BEFORE INSERT ON runs WHEN NEW.id = {run} BEGIN SELECT RAISE(ABORT, 'away'); END; COMMIT"
    );
    file.execute_batch(&shut).unwrap();
    desk.run("identity --change").await.unwrap();
    desk.run("identity --accept-loss --no-import *").await.unwrap();
    file.execute_batch("DROP TRIGGER away").unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_doubt_from_after_a_recovery_gets_a_response_by_its_key() {
    let desk = Desk::with_doubts(&[A]).await;
    desk.run("identity --change").await.unwrap();
    desk.run("identity --accept-loss --no-import *").await.unwrap();
    desk.doubt(&attempt(HOST, B)).await;
    let record = |key| format!("key,ran,status,body\n{key},t,201,ann\n");
    desk.refuses(&record(A), AT_HOST, "come back with a backup").await;
    desk.reconcile(&record(B), AT_HOST).await.unwrap();
    assert_eq!(desk.status(B).await, receipt("ann", false));
}

#[tokio::test]
async fn after_a_loss_a_file_must_overlap_with_the_ledger() {
    let desk = Desk::with_doubts(&[]).await;
    desk.run("identity --change").await.unwrap();
    assert!(import(&desk, A, AT_HOST).await.unwrap_err().contains("holds none of these keys"));
    assert!(
        import(&desk, C, "--host ride.example").await.unwrap_err().contains("has had no key of ride.example")
    );
    assert_eq!(desk.status(A).await, Status::MayBeLost);
    assert!(import(&desk, &format!("{A}\n{C}\n"), AT_HOST).await.unwrap().contains("held 1 of them"));
    import(&desk, B, &format!("{AT_HOST} --no-overlap")).await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Forgotten]);
}

#[tokio::test]
async fn a_loss_is_accepted_only_once_each_host_is_imported_or_waived() {
    let desk = Desk::with_doubts(&[]).await;
    let accept = async |flags: &str| desk.run(&format!("identity --accept-loss {flags}")).await;
    // Each loss needs an import of its own.
    for _ in 0..2 {
        desk.run("identity --change").await.unwrap();
        let said = accept("").await.unwrap_err();
        assert!(said.contains(USERS_HOST) && said.contains("1 of the hosts with shared keys"), "{said}");
        import(&desk, C, AT_HOST).await.unwrap();
        assert!(!accept("").await.unwrap_err().contains("shared keys"));
        assert_eq!(desk.status(A).await, Status::MayBeLost);
    }
    accept(&format!("--no-import {USERS_HOST}")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
    desk.run("identity --change").await.unwrap();
    accept("--no-import *").await.unwrap();
    accept("").await.unwrap();
}

#[tokio::test]
async fn a_restored_claim_gets_a_response_only_from_its_own_attempt() {
    let desk = Desk::with_doubts(&[A, B]).await;
    desk.run("identity --change").await.unwrap();
    for export in [format!("key,ran,status,body\n{A},t,201,ann\n"), format!("key,ran,user\n{A},t,ann\n")] {
        desk.refuses(&export, AT_HOST, "come back with a backup").await;
    }
    desk.write("body", "ann");
    let resolve = format!("resolve {B} --ran --status 201 --body body");
    assert!(desk.run(&resolve).await.unwrap_err().contains("--attempt"));

    desk.run(&format!("{resolve} --attempt {}", desk.shown(B, "attempt").await)).await.unwrap();
    let attempt = desk.shown(A, "attempt").await;
    desk.reconcile(&format!("attempt,ran,status,body\n{attempt},t,201,ann\n"), "").await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [receipt("ann", false), receipt("ann", false)]);
}

#[tokio::test]
async fn an_imported_key_is_not_reported_as_freed() {
    let desk = Desk::with_doubts(&[A]).await;
    import(&desk, A, AT_HOST).await.unwrap();
    let attempt = desk.shown(A, "attempt").await;
    desk.refuses(&format!("attempt,ran\n{attempt},false\n"), "", "imported").await;
    let refusal = desk.run(&format!("resolve {A} --did-not-run --attempt {attempt}")).await.unwrap_err();
    assert!(refusal.contains("imported"), "{refusal}");
}

#[tokio::test]
async fn the_steps_for_differing_ledgers_never_let_a_strays_key_run() {
    let manual = include_str!("../../../../docs/runbooks/alerts.md");
    let steps = manual.split("### LarkwireLedgersDiffer").nth(1).unwrap().split("\n#").next().unwrap();
    let desk = Desk::with_doubts(&[]).await;
    desk.pay(&of_user("ann", C)).await;
    for step in steps.lines().skip_while(|line| !line.starts_with("2.")) {
        if step.contains("[Import]") {
            for host in [HOST, USERS_HOST] {
                import(&desk, &format!("key,user\n{A},ann\n{C},ann\n"), &format!("--host {host}"))
                    .await
                    .unwrap();
            }
        }
        for command in step.split('`').filter(|words| words.starts_with("larkwire ledger")) {
            desk.shell(command).await;
        }
        assert_ne!(desk.status(A).await, Status::Absent, "after {step}");
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Absent]);
}
