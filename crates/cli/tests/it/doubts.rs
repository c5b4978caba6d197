//! A doubt is settled only on evidence about that very attempt.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use larkwire_ledger::{Response, Status};
use serde_json::{Value, json};

use crate::desk::*;

#[tokio::test]
async fn the_manuals_commands_work_as_printed() {
    let manual = include_str!("../../../../docs/runbooks/doubts.md");
    let commands: Vec<_> = manual.lines().filter(|line| line.starts_with("    larkwire ")).collect();
    let (single, many) = commands.split_at(5);
    let expected = [Status::InDoubt, Status::InDoubt, receipt("{}", true), Status::Unstored { status: 200 }];
    for (command, expected) in single.iter().zip(expected.into_iter().chain([Status::Absent])) {
        let desk = Desk::with_doubts(&[A]).await;
        desk.write("receipt.json", "{}");
        desk.shell(&command.replace("KEY", A).replace("ID", &desk.shown(A, "claim").await)).await;
        assert_eq!(desk.status(A).await, expected, "{command}");
    }
    let desk = Desk::with_doubts(&[A, B]).await;
    for command in many {
        desk.write(
            "records.csv",
            format!("key,status,ran,attempt\n{A},201,t,\n{B},,f,{}\n", desk.shown(B, "attempt").await),
        );
        assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt]);
        desk.shell(&command.replace("HOST", HOST)).await;
    }
    assert_eq!(desk.statuses([A, B]).await, [RAN, Status::Absent]);
}

#[tokio::test]
async fn the_csv_and_json_of_databases_and_spreadsheets_are_read() {
    for export in [
        format!("idempotency_key,status\n{A},201\n"),
        format!("[{{\"idempotencyKey\":\"{A}\",\"status\":201}}]"),
        format!("\"key\"\t\"status\"\r\n\"{A}\"\t\"201\"\r\n"),
        format!("\u{feff};;\rKey;amount, EUR;Status\r{A} ;7,40;201\r;;\r"),
        format!("key,status,cents\r\n{C},201,5\r\nkey,status,cents\r\n{A},201,740"),
    ] {
        let desk = Desk::with_doubts(&[A, B]).await;
        desk.reconcile(&export, AT_HOST).await.unwrap();
        assert_eq!(desk.statuses([A, B]).await, [RAN, Status::InDoubt], "{export}");
    }
}

#[tokio::test]
async fn rows_that_cannot_be_split_change_nothing() {
    let desk = Desk::with_doubts(&[A, B]).await;
    for (export, cause) in [
        (format!("Payments of 7 January\r\nkey;status\r\n{A};201\r\n"), "line 1: it is not one key"),
        (format!("key status\n{A} 201\n"), "begins with its heading"),
        ("ERROR:  relation \"payments\" does not exist\n".into(), "it is not one key"),
        (format!("key,status,status\n{A},201,500\n"), "`status` twice"),
        (format!("{{\"key\":\"{A}\",\"key\":\"{B}\"}}\n"), "`key` twice"),
        (format!(" key | ran \n-----+------\n {A} | t\n(1 row)\n"), "psql --csv"),
        (format!("key|status\n{A}|201\n"), "sqlite3 -csv -header"),
        (format!("key\tran\tbody\n{A}\tt\tpaid\\nin full\n"), "escaped"),
        (format!("key,ran,attempt\n{A},f,2\n"), "`larkwire-attempt`"),
    ] {
        desk.refuses(&export, AT_HOST, cause).await;
        assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt], "{export}");
    }
}

#[tokio::test]
async fn a_stray_quote_hides_no_row() {
    let desk = Desk::with_doubts(&[A]).await;
    let export = format!("key,status,note\n{C},201,\"Airport run\n{A},201,home\n");
    desk.refuses(&export, "", "line 2: a field's quotes").await;
    desk.reconcile(&export.replace(',', "\t"), AT_HOST).await.unwrap();
    assert_eq!(desk.status(A).await, RAN);
}

#[tokio::test]
async fn an_export_that_is_cut_anywhere_stores_no_half_and_settles_no_other_key() {
    let longer = format!("{A}-7");
    let desk = Desk::with_doubts(&[A, B]).await;
    let whole = format!("key,status,body\n{B},201,paid 740\n");
    for export in [
        whole.clone(),
        format!("key,status,body\n{B},201,\"paid,\n740\"\n"),
        format!("ran,key\nt,{longer}\n"),
    ] {
        for end in export.len() - 12..export.len() {
            let _ = desk.reconcile(&export[..end], AT_HOST).await;
            assert_eq!(desk.statuses([A, B]).await, [Status::InDoubt, Status::InDoubt], "{}", &export[..end]);
        }
    }
    desk.reconcile(&whole, AT_HOST).await.unwrap();
    assert_eq!(desk.status(B).await, receipt("paid 740", false));
}

#[tokio::test]
async fn a_record_with_another_host_keeps_its_key_in_doubt() {
    let desk = Desk::with_doubts(&[A]).await;
    let export = json!([{"key": A, "host": "pay-3.internal", "ran": true}]).to_string();
    desk.refuses(&export, "", "another `host`").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
}

#[tokio::test]
async fn a_null_or_a_stray_mark_hides_no_record_that_says_a_key_ran() {
    let desk = Desk::with_doubts(&[A]).await;
    let failure = format!("key,host,ran,attempt\n{A},{HOST},f,{}\n", desk.shown(A, "attempt").await);
    for (success, cause) in [
        (format!("{A},NULL"), "not whose it was"),
        (format!("\u{feff}{A},{HOST}"), "U+FEFF"),
        (format!("'{A}',{HOST}"), "quotation mark"),
    ] {
        desk.refuses(&format!("{failure}{success},t,\n"), "", cause).await;
        assert_eq!(desk.status(A).await, Status::InDoubt, "{success}");
    }
}

#[tokio::test]
async fn a_user_as_an_edge_spells_it_hides_no_record_that_says_a_key_ran() {
    let desk = Desk::with_doubts(&[]).await;
    let key = of_user("Zoë Doe", "17");
    desk.doubt(&key).await;
    let failure = format!("key,user,ran,attempt\n17,,f,{}\n", desk.shown("17", "attempt").await);
    for user in ["Zo%C3%AB%20Doe", "NULL"] {
        let export = format!("{failure}17,{user},t,\n");
        desk.refuses(&export, &format!("--host {USERS_HOST}"), "not whose it was").await;
        assert_eq!(desk.ledger.status(&key).await, Ok(Status::InDoubt), "{user}");
    }
}

#[tokio::test]
async fn json_is_taken_as_it_is_written() {
    let (number, body) = ("2027010705210012345678", r#"{"receipt":123456789012345678901234,"fee":0.10}"#);
    let desk = Desk::with_doubts(&[number]).await;
    desk.refuses(r#"[{"key":2.027010705210012e+21}]"#, "", "rounded").await;
    desk.refuses("key;status\n2,02701E+21;201\n", "", "rounded").await;
    desk.reconcile(&format!(r#"[{{"key":{number},"status":201,"body":{body}}}]"#), AT_HOST).await.unwrap();
    assert_eq!(desk.status(number).await, receipt(body, true));
}

#[tokio::test]
async fn a_key_that_is_a_typed_value_is_refused() {
    let desk = Desk::with_doubts(&[A]).await;
    for key in [json!({"S": A}), json!({"$uuid": A}), json!([A])] {
        desk.refuses(&json!([{"key": key}]).to_string(), "", "plain string").await;
    }
    assert_eq!(desk.status(A).await, Status::InDoubt);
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
async fn another_hosts_payment_says_nothing_of_a_doubt() {
    let desk = Desk::with_doubts(&[A]).await;
    let anns = Response { status: 201, headers: vec![], body: "ann paid".into() };
    desk.claim(&attempt("food.example", A)).await.complete(&anns).await.unwrap();
    desk.refuses(&format!("key,status,body\n{A},201,ann paid\n"), "", "--host").await;
    assert!(desk.run(&format!("resolve {A} --ran")).await.unwrap_err().contains("--host"));
    assert_eq!(desk.status(A).await, Status::InDoubt);
    let own = desk.shown(A, "attempt").await;
    let export = format!("key,host,ran,attempt\n{A},food.example,true,\n{A},{HOST}:443,false,{own}\n");
    desk.reconcile(&export, "").await.unwrap();
    assert_eq!(desk.status(A).await, Status::Absent);
}

#[tokio::test]
async fn an_earlier_attempts_record_is_not_stored() {
    let desk = Desk::with_doubts(&[A]).await;
    let (turned_away, paid) = (format!("key,status,body\n{A},401,log in\n"), format!("{A},201,paid\n"));
    desk.refuses(&turned_away, AT_HOST, "an earlier one's").await;
    desk.refuses(&format!("key,status,body\n{A},202,accepted\n{paid}"), AT_HOST, "different responses").await;
    assert_eq!(desk.status(A).await, Status::InDoubt);
    desk.reconcile(&format!("{turned_away}{paid}{paid}"), AT_HOST).await.unwrap();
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
            2 => desk.reconcile(&json!({"key": listed["key"], "status": 201}).to_string(), AT_HOST).await,
            _ => {
                desk.write("records", [&b"key,status\n"[..], key, b",201\n"].concat());
                desk.run(&format!("reconcile records {AT_HOST}")).await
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
        desk.refuses(&format!("key,ran,content_type,body\n{A},t,{cells}\n"), AT_HOST, cause).await;
    }
    for body in [json!(r"\x7b7d"), json!({"$binary": {"base64": "e30="}})] {
        desk.refuses(&json!({"key": A, "ran": true, "body": body}).to_string(), AT_HOST, "encoded").await;
    }
    let own = desk.shown(B, "attempt").await;
    let export = format!("key,ran,attempt,status,body\n{A},t,,201,\"NULL\"\n{B},f,{own},,NULL\n");
    desk.reconcile(&export, AT_HOST).await.unwrap();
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
    desk.reconcile(&json!({"key": A, "status": 201, "body": ""}).to_string(), AT_HOST).await.unwrap();
    desk.reconcile(&format!("key,status,body\n{B},204,\n"), AT_HOST).await.unwrap();
    let no_content = Status::Completed(Response { status: 204, headers: vec![], body: "".into() });
    assert_eq!(desk.statuses([A, B]).await, [receipt("", false), no_content]);
}
