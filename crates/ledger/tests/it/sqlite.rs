//! The file: its format, what it gives away, and what happens when it is full or meddled with.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use larkwire_ledger::{Error, Ledger, Options, Reclaim, Status};
use rusqlite::Connection;

use crate::support::*;

#[tokio::test]
async fn anything_but_a_ledger_of_this_format_is_refused_and_left_as_it_is() {
    let (folder, path) = sqlite_file();
    let refused = async |cause: &str| {
        let before = fs::read(&path).unwrap();
        assert_unusable(&path, cause).await;
        assert!(fs::read(&path).unwrap() == before);
        fs::remove_file(&path).unwrap();
    };
    let write = |sql: &str| Connection::open(&path).unwrap().execute_batch(sql).unwrap();

    write(&format!("{} PRAGMA user_version = 4", include_str!("format-1-sqlite.sql")));
    refused("format 4").await;
    write("CREATE TABLE notes (text)");
    refused("not a Larkwire ledger").await;
    fs::write(&path, "a letter, and no database").unwrap();
    refused("not a database").await;

    assert_unusable(&folder.path().display().to_string(), "unable to open").await;
    let typos =
        ["mysql://db/pay", "postgres:/db/pay", " postgres://db/pay", "host=db dbname=pay", "dbname=pay"];
    for typo in typos.into_iter().chain(["", ":memory:", "~/ledger.db"]) {
        assert_unusable(typo, "postgres://").await;
    }
}

#[tokio::test]
async fn the_files_are_private_and_hold_no_credential_query_or_response() {
    let (folder, path) = sqlite_file();
    let ledger = open(&path).await;
    claim(&ledger, &attempt("a")).await.complete(&receipt("a-session-in-the-body")).await.unwrap();
    leave_in_doubt(&ledger, &attempt("doubtful")).await;

    let mut bytes = Vec::new();
    for file in fs::read_dir(&folder).unwrap().flatten() {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0);
        bytes.extend(fs::read(file.path()).unwrap());
    }
    let holds = |text: &str| bytes.windows(text.len()).any(|window| window == text.as_bytes());
    assert!(holds("doubtful"));
    for secret in [TOKEN, SECRET, "4111111111111111", "amount=12", "set-cookie", "a-session-in-the-body"] {
        assert!(!holds(secret), "{secret}");
    }
}

#[tokio::test]
async fn a_damaged_record_is_an_error_and_its_key_stays_taken() {
    let (_folder, path) = sqlite_file();
    let ledger = open(&path).await;
    pay(&ledger, &stamped("a", &ledger)).await;
    let db = Connection::open(&path).unwrap();
    let mut record: Vec<u8> = db.query_row("SELECT record FROM results", [], |row| row.get(0)).unwrap();
    // The last byte of the sealed response.
    *record.last_mut().unwrap() ^= 1;
    for damaged in [&record[..], &record[..20], &record[1..]] {
        db.execute("UPDATE results SET record = ?", [damaged]).unwrap();
        assert_eq!(
            ledger.claim(&attempt("a"), &payment(), Reclaim::InDoubt).await.err(),
            Some(Error::Damaged)
        );
    }
    for byte in 0..record.len() {
        record[byte] ^= 1;
        db.execute("UPDATE results SET record = ?", [&record]).unwrap();
        let decision = ledger.claim(&attempt("a"), &payment(), Reclaim::InDoubt).await;
        assert!(!matches!(decision, Ok(larkwire_ledger::Decision::Claimed(_))), "byte {byte} freed the key");
    }
}

#[tokio::test]
async fn a_deleted_side_file_stops_claims_and_loses_no_key() {
    for suffix in ["-wal", "-shm"] {
        let (folder, path) = sqlite_file();
        let ledger = open_with(&path, Options { timeout: Duration::from_millis(300), ..options() }).await;
        pay(&ledger, &attempt("paid")).await;
        fs::remove_file(format!("{path}{suffix}")).unwrap();
        until("the cause is named", async || {
            let error = ledger.claim(&attempt("a"), &payment(), Reclaim::Never).await.unwrap_err();
            error.to_string().contains(&format!("{suffix} was removed"))
        })
        .await;

        // What would be left if the edge were killed now.
        let copy = folder.path().join("copy.db").display().to_string();
        fs::copy(&path, &copy).unwrap();
        if suffix != "-wal" {
            fs::copy(format!("{path}-wal"), format!("{copy}-wal")).unwrap();
        }
        assert_eq!(refusal(&open(&copy).await, &attempt("paid")).await, paid());
    }
}

#[tokio::test]
async fn a_deleted_file_takes_no_more_claims() {
    let (_folder, path) = sqlite_file();
    let ledger = open_with(&path, Options { timeout: Duration::from_millis(300), ..options() }).await;
    fs::remove_file(&path).unwrap();
    until("the cause is named", async || {
        let error = ledger.claim(&attempt("a"), &payment(), Reclaim::Never).await.unwrap_err();
        error.to_string().contains("removed")
    })
    .await;
}

#[tokio::test]
async fn a_backup_restored_under_a_running_edge_changes_the_identity() {
    let (_folder, path) = sqlite_file();
    let ledger = open(&path).await;
    let db = Connection::open(&path).unwrap();
    db.execute_batch("CREATE TEMP TABLE backup AS SELECT * FROM runs").unwrap();
    let lost = stamped("lost", &ledger);
    pay(&ledger, &lost).await;
    let restore = "BEGIN IMMEDIATE; DELETE FROM results; REPLACE INTO runs SELECT * FROM backup; COMMIT";
    db.execute_batch(restore).unwrap();
    assert_eq!(refusal(&ledger, &lost).await, Status::WrongLedger);
}

#[tokio::test]
#[ignore = "needs a small file system of its own; run crates/ledger/cluster/test.sh"]
async fn a_full_disk_refuses_claims_and_stores_the_response_once_there_is_room() {
    let disk = std::env::var("LARKWIRE_TEST_SMALL_DISK").expect("run crates/ledger/cluster/test.sh");
    let disk = Path::new(&disk);
    let path = disk.join("ledger.db").display().to_string();
    let ledger = open_with(&path, Options { timeout: Duration::from_secs(3), ..options() }).await;
    let running = claim(&ledger, &attempt("running")).await;

    let mut filler = fs::File::create(disk.join("filler")).unwrap();
    assert!((0..1024).any(|_| filler.write_all(&[0; 1 << 16]).is_err()), "the disk is not small");
    let error = running.complete(&receipt("paid")).await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(reason) if reason.contains("full")), "{error}");
    assert!(ledger.claim(&attempt("new"), &payment(), Reclaim::Never).await.is_err());
    assert!(!ledger.is_available());

    filler.set_len(0).unwrap();
    until_status(&ledger, &attempt("running"), paid()).await;
    pay(&ledger, &attempt("new")).await;
}

#[tokio::test]
#[ignore = "needs root; run crates/ledger/cluster/test.sh"]
async fn a_disk_with_no_inodes_left_stops_only_payments() {
    let (folder, path) = sqlite_file();
    let run = |words: &[&str]| {
        assert!(
            std::process::Command::new(words[0])
                .args(&words[1..])
                .arg(folder.path())
                .status()
                .unwrap()
                .success()
        );
    };
    run(&["mount", "-t", "tmpfs", "-o", "size=8m,nr_inodes=30", "tmpfs"]);
    open(&path).await.close().await.unwrap();
    let fillers =
        (0..).take_while(|n| fs::write(folder.path().join(format!("filler-{n}")), "").is_ok()).count();
    let opened = Ledger::open(&path, options()).await;
    let was_available = opened.as_ref().is_ok_and(Ledger::is_available);
    (0..fillers).for_each(|n| fs::remove_file(folder.path().join(format!("filler-{n}"))).unwrap());
    if let Ok(ledger) = &opened {
        pay(ledger, &attempt("new")).await;
    }
    run(&["umount", "--lazy"]);
    assert!(opened.is_ok() && !was_available, "{opened:?}");
}

pub(crate) async fn assert_unusable(location: &str, cause: &str) {
    let error = Ledger::open(location, options()).await.unwrap_err();
    assert!(matches!(&error, Error::Unusable(reason) if reason.contains(cause)), "{location}: {error}");
}
