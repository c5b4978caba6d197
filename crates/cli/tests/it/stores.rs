//! The commands that look after a ledger's stores, and the state in which an edge leaves them.

use larkwire_ledger::{Ledger, Options};

use crate::{stage, text};

#[tokio::test]
async fn two_lost_shards_are_replaced_together() {
    let (_folder, stage) = stage();
    let run = async |shards: [&str; 3], args: &[&str]| {
        let list = shards.map(|name| format!("--ledger={}", stage.file(name).display()));
        let output = stage.command(["ledger"]).args(args).args(list).output().await.unwrap();
        if output.status.success() { Ok(()) } else { Err(text(&output.stderr).to_owned()) }
    };
    run(["a.db", "b.db", "c.db"], &["join"]).await.unwrap();
    let new = ["a.db", "d.db", "e.db"];
    assert!(run(new, &["join", "--replace", "1"]).await.unwrap_err().contains("add --replace 2"));
    run(new, &["join", "--replace", "1", "--replace", "2"]).await.unwrap();
    run(new, &["shards"]).await.unwrap();
    assert!(run(new, &["identity", "--accept-loss"]).await.unwrap_err().contains("--old-stores-stopped"));
    run(new, &["identity", "--accept-loss", "--old-stores-stopped"]).await.unwrap();
    assert!(run(["a.db", "d.db", "c.db"], &["shards"]).await.unwrap_err().contains("replaced"));
}

#[tokio::test]
async fn only_an_operator_shortens_the_retention() {
    let (_folder, stage) = stage();
    let path = stage.file("ledger.db").display().to_string();
    Ledger::open(&path, Options::default()).await.unwrap().close().await.unwrap();
    let run = async |args: &[&str]| {
        let mut command = stage.command(["ledger", "retention", "--json", "--ledger", &path]);
        text(&command.args(args).output().await.unwrap().stdout).trim().to_owned()
    };
    assert_eq!(run(&["--shorten", "0s"]).await, "");
    assert_eq!(run(&["--shorten", "48h"]).await, r#"{"seconds":86400}"#);
    assert_eq!(run(&["--shorten", "1h"]).await, r#"{"seconds":3600}"#);
}

#[tokio::test]
async fn the_word_on_one_shards_old_store_says_nothing_of_anothers() {
    let (_folder, stage) = stage();
    let run = async |shards: [&str; 2], args: &[&str]| {
        let list = shards.map(|name| format!("--ledger={}", stage.file(name).display()));
        let output = stage.command(["ledger"]).args(args).args(list).output().await.unwrap();
        (output.status.success(), text(&output.stderr).contains("shard 1's former store"))
    };
    assert_eq!(run(["a.db", "b.db"], &["join"]).await, (true, false));
    let new = ["a.db", "c.db"];
    let restore = |shard| ["identity", "--change", "--shard", shard, "--old-stores-stopped"];
    assert_eq!(run(new, &["join", "--replace", "1"]).await, (true, true));
    assert_eq!(run(new, &restore("0")).await, (true, true));
    assert_eq!(run(new, &["identity", "--accept-loss"]).await, (false, true));
    // Nor does a restore in place speak of the store that this one has replaced.
    assert_eq!(run(new, &restore("1")).await, (true, true));
    let stopped = |shard| ["identity", "--old-stores-stopped", "--shard", shard];
    assert_eq!(run(new, &stopped("0")).await, (true, true));
    assert_eq!(run(new, &stopped("2")).await, (false, false));
    assert_eq!(run(new, &["identity", "--accept-loss"]).await, (false, true));
    assert_eq!(run(new, &stopped("1")).await, (true, false));
    assert_eq!(run(new, &["identity", "--accept-loss"]).await, (true, false));
}
