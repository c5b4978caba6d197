//! A doubt is settled only on evidence about that very attempt.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use larkwire_ledger::{Response, Status};
use serde_json::{Value, json};

use crate::desk::*;

#[tokio::test]
async fn the_manuals_commands_work_as_printed() {
    let manual = include_str!("../../../../docs/doubts.md");
    let commands: Vec<_> = manual.lines().filter(|line| line.starts_with("    larkwire ")).collect();
    let (single, many) = commands.split_at(5);
    let expected = [Status::InDoubt, Status::InDoubt, receipt("{}", true), Status::Unstored { status: 200 }];
    for (command, expected) in single.iter().zip(expected.into_iter().chain([Status::Absent])) {
        let desk = Desk::with_doubts(&[A]).await;
        desk.write("receipt.json", "{}");
        desk.shell(&command.replace("KEY", A).replace("ID", &desk.claim_id().await)).await;
        assert_eq!(desk.status(A).await, expected, "{command}");
    }
    let desk = Desk::with_doubts(&[A, B]).await;
    for command in many {
        desk.write("records.csv", format!("key,status,ran,failed_at\n{A},201,t,\n{B},,f,$NOW\n"));
        assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
        desk.shell(&command.replace("COUNT", "2").replace("HOST", HOST)).await;
    }
    assert_eq!(desk.statuses([A, B]).await, [RAN, Status::Absent]);
}

#[tokio::test]
async fn the_plain_output_of_databases_is_read() {
    let rule = "-".repeat(38);
    for (export, count) in [
        (
            format!(
                "           idempotency_key            | status \n{rule}+--------\n {A} |    201\n(1 row)\n\n"
            ),
            "",
        ),
        (format!("idempotency_key|status\n{A}|201\n(1 row)\n"), ""),
        (format!("[{{\"idempotencyKey\":\"{A}\",\"status\":201}}]"), ""),
        (format!("idempotency_key|status\n{A}|201\n"), "--count 1"),
        (
            format!(
                "+{rule}+--------+\n| key | status |\n+{rule}+--------+\n| {A} | 201    |\n+{rule}+--------+\n"
            ),
            "--count 1",
        ),
        (format!("\"key\"\t\"status\"\r\n\"{A}\"\t\"201\"\r\n"), "--count 1"),
        (format!("key;amount, EUR;status\r{A};7,40;201\r"), "--count 1"),
        (format!("key,status,cents\r\n{C},201,5\r\nkey,status,cents\r\n{A},201,740"), "--count 2"),
    ] {
        let desk = Desk::with_doubts(&[A, B]).await;
        desk.reconcile(&export, count).await.unwrap();
        assert_eq!(desk.statuses([A, B]).await, [RAN, Status::InDoubt], "{export}");
        let export =
            match ["\":", "\"\t\"", "|", ";", ","].into_iter().find(|it| export.contains(it)).unwrap() {
                "\":" => export.replace("status\":201", "ran\":0,\"failed_at\":$NOW"),
                gap => export
                    .replace("status", &format!("ran{gap}failed_at"))
                    .replace("201", &format!("0{gap}$NOW")),
            };
        let export = export.replace(A, B);
        desk.reconcile(&export, &format!("{LISTED} {count}")).await.unwrap();
        assert_eq!(desk.statuses([A, B]).await, [RAN, Status::Absent], "{export}");
    }
}

#[tokio::test]
async fn rows_that_cannot_be_split_change_nothing() {
    let desk = Desk::with_doubts(&[A, B]).await;
    for (export, cause) in [
        (format!("Payments of 7 January\r\nkey;status\r\n{A};201\r\n"), "line 1: it is not one key"),
        (format!("Payments\r\nkey\r\n{A}\r\n"), "line 2: it is not one key"),
        (format!("{A}|201\n"), "begin the file with a heading"),
        (format!("key status\n{A} 201\n"), "begin the file with a heading"),
        ("ERROR:  relation \"payments\" does not exist\n".into(), "it is not one key"),
        (format!("key,status,status\n{A},201,500\n"), "`status` twice"),
        (format!("{{\"key\":\"{A}\",\"key\":\"{B}\"}}\n"), "`key` twice"),
        (format!(" key | body \n-----+------\n {A} | paid\n(1 row)\n"), "padded"),
        (format!("key\tbody\n{A}\tpaid\\nin full\n"), "escaped"),
        (format!("key|status\n{A}|201\n(2 rows)\n"), "counts 2 rows"),
    ] {
        desk.refuses(&export, "--all-ran", cause).await;
        assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt], "{export}");
    }
}

#[tokio::test]
async fn a_stray_quote_hides_no_row() {
    let desk = Desk::with_doubts(&[A]).await;
    let export = format!("key,status,note\n{C},201,\"Airport run\n{A},201,home\n");
    desk.refuses(&export, "", "line 2: a field's quotes").await;
    let closed_by_chance = format!("{export}{B},201,a screen of 5\"\n");
    desk.refuses(&closed_by_chance, "--count 3", "and not 3").await;
    desk.reconcile(&export.replace(',', "\t"), "").await.unwrap();
    assert_eq!(desk.status(A).await, RAN);
}

#[tokio::test]
async fn an_export_that_is_cut_anywhere_frees_nothing_and_stores_no_half() {
    let desk = Desk::with_doubts(&[A, B]).await;
    for (export, flags) in [
        (format!("key,status,body\n{A},201,\"paid,\n740\"\n{B},201,paid 740\n"), ""),
        (format!("{A}\n{B}\n"), "--all-ran"),
        (format!("key,failed_at,ran\n{B},{},false\n{B},,true\n", now()), LISTED),
        (format!("{{\"key\":\"{A}\"}}\n{{\"key\":\"{B}\"}}"), "--all-ran"),
    ] {
        // Cuts inside a key are all alike, so only those near its ends are tried.
        let in_a_key =
            |end: usize| [A, B].iter().any(|key| (2..35).any(|at| export[..end].ends_with(&key[..at])));
        for end in (0..export.len()).filter(|&end| !in_a_key(end)) {
            let output = desk
                .reconcile(&export[..end], &format!("{flags} --dry-run"))
                .await
                .unwrap_or_else(|output| output);
            assert!(!output.contains("  did not run") && !output.contains(&format!("{B}  ran")), "{output}");
            desk.reconcile(&export[..end], &format!("{flags} --count 2")).await.unwrap_err();
        }
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
    desk.reconcile("", &format!("{LISTED} --count 0")).await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
}

#[tokio::test]
async fn a_record_with_another_host_keeps_its_key_in_doubt() {
    let desk = Desk::with_doubts(&[A]).await;
    let export = json!([{"key": A, "host": "pay-3.internal", "ran": true}]).to_string();
    desk.refuses(&export, LISTED, "another `host`").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
}

#[tokio::test]
async fn json_is_taken_as_it_is_written() {
    let (number, body) = ("2027010705210012345678", r#"{"receipt":123456789012345678901234,"fee":0.10}"#);
    let desk = Desk::with_doubts(&[number]).await;
    desk.refuses(r#"[{"key":2.027010705210012e+21}]"#, LISTED, "rounded").await;
    desk.refuses("key;status\n2,02701E+21;201\n", LISTED, "rounded").await;
    desk.reconcile(&format!(r#"[{{"key":{number},"status":201,"body":{body}}}]"#), "").await.unwrap();
    assert_eq!(desk.status(number).await, receipt(body, true));
}

#[tokio::test]
async fn a_key_that_is_a_typed_value_is_refused() {
    let desk = Desk::with_doubts(&[A]).await;
    for key in [json!({"S": A}), json!({"$uuid": A}), json!([A])] {
        desk.refuses(&json!([{"key": key}]).to_string(), LISTED, "plain string").await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);
}

#[tokio::test]
async fn a_repeated_reconcile_leaves_a_later_attempt_alone() {
    let (desk, export) = (Desk::with_doubts(&[A]).await, format!("key,ran,failed_at\n{A},false,$NOW\n"));
    desk.reconcile(&export, &format!("{LISTED} --count 1")).await.unwrap();
    desk.doubt(&attempt(HOST, A)).await;
    desk.refuses(&export, LISTED, "list and export again").await;
    desk.refuses(&export, "", "give --list").await;

    desk.list("").await;
    let records = std::fs::File::open(desk.stage.file("records")).unwrap();
    records.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    assert!(desk.run("reconcile records --list doubts.json").await.unwrap_err().contains("older than"));
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.refuses(&export, "--list doubts.json --count 1", "forwarded before").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.run(&format!("resolve {A} --did-not-run --claim {}", desk.claim_id().await)).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_repeated_resolve_leaves_a_later_attempt_alone() {
    let desk = Desk::with_doubts(&[A]).await;
    let (free, first) = (format!("resolve {A} --did-not-run"), desk.claim_id().await);
    desk.run(&free).await.unwrap();
    desk.doubt(&attempt(HOST, A)).await;
    assert!(desk.run(&free).await.unwrap_err().contains("--claim"));
    assert!(desk.run(&format!("{free} --claim {first}")).await.unwrap_err().contains("another attempt"));
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.run(&format!("{free} --claim {}", desk.claim_id().await)).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn a_key_in_quotes_is_resolved_by_the_id_that_was_listed() {
    let keys: Vec<_> = (0..20).map(|n| format!("\"{A}-{n}\"")).collect();
    let desk = Desk::with_doubts(&Vec::from_iter(keys.iter().map(String::as_str))).await;
    for line in desk.list("").await.lines() {
        let listed: Value = line.parse().unwrap();
        let [key, id] = ["key", "claim"].map(|name| listed[name].as_str().unwrap());
        assert!(desk.run(&format!("show {key} --json")).await.unwrap().contains(id));
        desk.run(&format!("resolve {key} --did-not-run --claim {id}")).await.unwrap();
    }
    for key in keys {
        assert_eq!(desk.status(key).await, Status::Absent);
    }
}

#[tokio::test]
async fn an_earlier_attempts_row_frees_nothing_in_an_export_that_may_be_cut() {
    let (desk, cut) = (Desk::with_doubts(&[A]).await, format!("key,ran,failed_at\n{A},false,$NOW\n"));
    desk.refuses(&cut, LISTED, "--count").await;
    desk.refuses(&cut, &format!("{LISTED} --count 2"), "export it again").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.refuses(&format!("{cut}{A},true,\n"), &format!("{LISTED} --count 2"), "say both").await;
    desk.reconcile(&format!("key,ran\n{A},true\n"), LISTED).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Unstored { status: 200 });
}

#[tokio::test]
async fn a_status_that_a_route_may_refuse_with_is_stored_only_if_it_is_called_final() {
    let (desk, export) = (Desk::with_doubts(&[A, B]).await, format!("key,status\n{A},503\n{B},402\n"));
    desk.refuses(&export, "", "--final-status").await;
    desk.refuses(&format!("key,status,body\n{A},503,busy\n"), "", "--final-status").await;
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
    desk.refuses(&export, "--final-status 402,422", "--final-status").await;
    let declined = larkwire_ledger::Response { status: 402, headers: Vec::new(), body: "".into() };
    assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::Completed(declined)]);
}

#[tokio::test]
async fn an_edge_that_acted_after_the_listing_was_not_dead() {
    let desk = Desk::with_doubts(&[]).await;
    let claim = desk.claim(&attempt(HOST, A)).await;
    let mut listed: Value = desk.list("--all").await.parse().unwrap();
    claim.abandon();
    desk.ledger.flush().await.unwrap();
    let flags = format!("{LISTED} --dead-edge {}", listed["edge"].as_str().unwrap());
    for state in ["running", "edge-silent"] {
        listed["state"] = state.into();
        desk.write("doubts.json", listed.to_string());
        desk.refuses(&json!([failed(A)]).to_string(), &flags, "had not ended").await;
        assert_eq!(desk.status(A).await, Status::InDoubt, "{state}");
    }
}

#[tokio::test]
async fn another_hosts_payment_says_nothing_of_a_doubt() {
    let desk = Desk::with_doubts(&[A]).await;
    let anns = Response { status: 201, headers: vec![], body: "ann paid".into() };
    desk.claim(&attempt("food.example", A)).await.complete(&anns).await.unwrap();
    desk.refuses(&format!("key,status,body\n{A},201,ann paid\n"), "", "add `host`").await;
    desk.refuses(
        &format!("key,ran,failed_at\n{A},false,$NOW\n"),
        &format!("{LISTED} --count 1"),
        "add `host`",
    )
    .await;
    assert!(desk.run(&format!("resolve {A} --ran")).await.unwrap_err().contains("--host"));
    assert_eq!(desk.status(A).await, Status::InDoubt);
    let export = format!("key,host,ran,failed_at\n{A},food.example,true,\n{A},{HOST}:443,false,$NOW\n");
    desk.reconcile(&export, &format!("{LISTED} --count 2")).await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn an_earlier_attempts_record_is_not_stored() {
    let desk = Desk::with_doubts(&[A]).await;
    let (turned_away, paid) = (format!("key,status,body\n{A},401,log in\n"), format!("{A},201,paid\n"));
    desk.refuses(&turned_away, "", "asks for another attempt").await;
    desk.refuses(&format!("key,status,body\n{A},400,try again\n{paid}"), "", "different responses").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&format!("{turned_away}{paid}{paid}"), "").await.unwrap();
    assert_eq!(desk.status(A).await, receipt("paid", false));
}

#[tokio::test]
async fn a_key_that_is_not_utf8_is_taken_as_it_was_sent_and_as_it_is_printed() {
    let key = b"caf\xe9's-order-2027-000123";
    for way in 0..4 {
        let desk = Desk::with_doubts(&[]).await;
        desk.doubt(&attempt(HOST, key)).await;
        let (text, listed) = (desk.run("list").await.unwrap(), desk.list("").await.parse::<Value>().unwrap());
        let resolve = async |key: &[u8]| {
            let args = [&b"resolve"[..], key, b"--ran", b"--status=201"];
            desk.run_with(args.map(OsStr::from_bytes)).await
        };
        match way {
            0 => resolve(key).await,
            1 => resolve(text.split(' ').next().unwrap().as_bytes()).await,
            2 => desk.reconcile(&json!({"key": listed["key"], "status": 201}).to_string(), "").await,
            _ => {
                desk.write("records", [&b"key,status\n"[..], key, b",201\n"].concat());
                desk.run("reconcile records").await
            }
        }
        .unwrap();
        assert_eq!(desk.status(key).await, RAN, "way {way}");
    }
}

#[tokio::test]
async fn show_never_calls_a_stored_key_absent() {
    let desk = Desk::with_doubts(&[A]).await;
    for host in ["rides.example:8443", "Rides.Example."] {
        assert!(desk.run(&format!("show {A} --host {host}")).await.unwrap().contains("in doubt"));
    }
    desk.doubt(&of_user("ann", "7")).await;
    for words in [format!("show {A} --host food.example"), format!("show 7 --host {USERS_HOST}")] {
        assert!(desk.run(&words).await.unwrap_err().contains("under another host or user"));
    }
}

#[tokio::test]
async fn list_and_show_name_the_ledger_that_they_read() {
    let desk = Desk::with_doubts(&[]).await;
    let path = desk.stage.file("ledger.db").display().to_string();
    let (_, said) = desk.output(["list"]).await;
    assert!(said.contains(&path), "{said}");
    assert!(desk.run(&format!("show {A}")).await.unwrap_err().contains(&path));
    desk.doubt(&attempt(HOST, A)).await;
    assert!(desk.output(["show", A]).await.1.contains(&path));
    assert_eq!(desk.list("").await.parse::<Value>().unwrap()["ledger"], path);
}

#[tokio::test]
async fn neither_a_null_nor_encoded_bytes_become_a_receipt() {
    let desk = Desk::with_doubts(&[A, B]).await;
    for (cells, cause) in [
        (",NULL", "a null"),
        (r",\N", "a null"),
        ("NULL,paid", "no media type"),
        (r",\x7b7d", "encoded"),
        (",\"0x7B7D\"", "encoded"),
        ("application/json,e30=", "encoded"),
    ] {
        desk.refuses(&format!("key,content_type,body\n{A},{cells}\n"), "--all-ran", cause).await;
    }
    for body in [json!(r"\x7b7d"), json!({"$binary": {"base64": "e30="}})] {
        desk.refuses(&json!({"key": A, "body": body}).to_string(), "--all-ran", "encoded").await;
    }
    let export = format!("key,ran,failed_at,status,body\n{A},t,,201,\"NULL\"\n{B},f,$NOW,,NULL\n");
    desk.reconcile(&export, &format!("{LISTED} --count 2")).await.unwrap();
    assert_eq!(desk.statuses([A, B]).await, [receipt("NULL", false), Status::Absent]);
}

#[tokio::test]
async fn the_flag_names_the_host_of_a_users_record() {
    let desk = Desk::with_doubts(&[]).await;
    desk.pay(&of_user("ann", "17")).await;
    desk.doubt(&of_user("bob", "17")).await;
    desk.reconcile("key,user,status\n17,ann,200\n17,bob,201\n", &format!("--host {USERS_HOST}"))
        .await
        .unwrap();
    assert_eq!(desk.ledger.status(&of_user("bob", "17")).await, Ok(RAN));
}

#[tokio::test]
async fn a_response_that_is_known_to_be_empty_is_replayed() {
    let desk = Desk::with_doubts(&[A, B]).await;
    desk.reconcile(&json!({"key": A, "status": 201, "body": ""}).to_string(), "").await.unwrap();
    desk.reconcile(&format!("key,status,body\n{B},204,\n"), "").await.unwrap();
    let no_content = Status::Completed(Response { status: 204, headers: vec![], body: "".into() });
    assert_eq!(desk.statuses([A, B]).await, [receipt("", false), no_content]);
}
