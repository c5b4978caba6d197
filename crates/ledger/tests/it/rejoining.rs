//! Nodes that join a shard again under Patroni: after a copy or a rewind that was cut short.

use std::fs;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::support::*;

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_that_dies_while_it_takes_a_copy_takes_another() {
    let run = Run::with_stalling_disks().await;
    let standby = run.ask("synchronous").await;
    run.survive(&["kill", &standby]).await;
    run.cluster(&["wipe", &standby]).await;
    die_halfway_and_rejoin(run, &standby).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_that_dies_while_it_is_rewound_takes_a_copy() {
    let run = Run::with_stalling_disks().await;
    let primary = run.ask("primary").await;
    run.lose_the_primary_with_wal_of_its_own().await;
    die_halfway_and_rejoin(run, &primary).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_that_has_heard_of_the_new_timeline_is_rewound_although_the_first_try_was_put_off() {
    const HISTORY: &str = "disk/data/pg_wal/00000002.history";
    let run = Run::start(&[]).await;
    let old = run.ask("primary").await;
    run.lose_the_primary_with_wal_of_its_own().await;
    // A stream leaves that file. The rewind then ends as one does that has no room for a second copy.
    let history = run.file(&run.ask("primary").await, HISTORY);
    let put_off = format!(
        r#"[ "$1" != --help ] && mkdir "$HOME/tried" && cp {} "$HOME/{HISTORY}" && exit 1"#,
        history.display()
    );
    run.start_with_prefixed_hook(&old, "larkwire-rewind", &put_off).await;
    run.until_healthy().await;
    assert!(run.log_of(&old).contains("Failed to rewind from healthy primary"));
    run.check().await;
}

async fn die_halfway_and_rejoin(run: Run, node: &str) {
    fs::write(run.file(node, "stall"), "").unwrap();
    run.cluster(&["start", node]).await;
    until("it is halfway", async || run.file(node, "stalled").exists()).await;
    run.cluster(&["kill", node]).await;
    fs::remove_file(run.file(node, "stall")).unwrap();
    run.cluster(&["start", node]).await;
    run.until_healthy().await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_whose_source_dies_just_after_its_rewind_holds_up_no_election() {
    let run = Run::start(&[]).await;
    let [rewound, standbys @ ..] = run.roles().await;
    run.lose_the_primary_with_wal_of_its_own().await;
    let source = run.ask("primary").await;
    let third = standbys.iter().find(|node| **node != source).unwrap();
    // Only the source has the WAL that makes the rewound folder consistent.
    run.cluster(&["cut", third]).await;
    let admin = run.admin(&source).await;
    let write =
        "SET synchronous_commit = off; SELECT pg_logical_emit_message(true, 'test', repeat('x', 9000))";
    tokio::spawn(async move {
        while admin.batch_execute(write).await.is_ok() {
            sleep(Duration::from_millis(10)).await
        }
    });
    let is_rewound = run.first_to_log("pg_rewind exit code=0");
    run.cluster(&["start", &rewound]).await;
    is_rewound.await;
    let is_held_back = run.first_to_log("no proof yet");
    run.lose(&[&rewound, &source]).await;
    assert_eq!(is_held_back.await, *third);
    let starts = run.first_to_log("entering standby mode");
    run.cluster(&["start", &rewound]).await;
    starts.await;
    run.survive(&["start", &source]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_takes_no_connections_without_more_wal_gets_it_before_and_after_a_failover() {
    let run = Run::start(&[]).await;
    for misses_a_failover in [false, true] {
        let [primary, standby, third] = run.roles().await;
        kill_when_it_needs_more_wal(&run, &primary, &standby).await;
        if misses_a_failover {
            run.survive(&["switchover", &third]).await;
            until("it leads", async || run.ask("primary").await == third).await;
            run.until_resumed(Instant::now(), "the switchover").await;
        }
        run.cluster(&["start", &standby]).await;
        run.until_healthy().await;
    }
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn such_a_standby_gets_it_from_a_candidate_that_needs_its_word() {
    let run = Run::start(&[]).await;
    let [primary, standby, _] = run.roles().await;
    kill_when_it_needs_more_wal(&run, &primary, &standby).await;
    run.until_resumed(Instant::now(), "the checkpoint").await;
    run.cluster(&["kill", &primary]).await;
    // As if its lease had run out.
    run.cluster(&["forget", "leader"]).await;
    run.cluster(&["start", &standby]).await;
    run.survive(&["start", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn such_a_standby_takes_a_copy_if_that_wal_is_gone() {
    let run = Run::start(&[]).await;
    let [primary, standby, third] = run.roles().await;
    kill_when_it_needs_more_wal(&run, &primary, &standby).await;
    // The file in which its WAL ends, and then the next.
    drop_the_wal_so_far(&run).await;
    drop_the_wal_so_far(&run).await;
    run.cluster(&["start", &standby]).await;
    run.until_healthy().await;
    run.survive(&["kill", &third]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn such_a_standby_takes_one_copy_and_never_asks_an_archive_for_that_wal() {
    let run = Run::start(&[]).await;
    let [primary, standby, _] = run.roles().await;
    kill_when_it_needs_more_wal(&run, &primary, &standby).await;
    drop_the_wal_so_far(&run).await;
    drop_the_wal_so_far(&run).await;
    let asked = run.file(&standby, "asked");
    let slow_archive = format!("touch {}; sleep 20; false", asked.display());
    let settings = format!("postgresql: {{recovery_conf: {{restore_command: '{slow_archive}'}}}}");
    fs::write(run.file(&standby, "conf/3.yml"), settings).unwrap();
    run.cluster(&["start", &standby]).await;
    run.until_healthy().await;
    until("it says what to change", async || run.log_of(&standby).contains("`restore_command` is ignored"))
        .await;
    assert_eq!(run.log_of(&standby).matches("copying the primary afresh").count(), 1);
    assert!(!asked.exists());
    run.check().await;
}

async fn kill_when_it_needs_more_wal(run: &Run, primary: &str, standby: &str) {
    // No snapshot can be made from a checkpoint during a transaction with so many savepoints.
    let (job, admin) = (run.admin(primary).await, run.admin(standby).await);
    let savepoints = "SAVEPOINT a; INSERT INTO imported DEFAULT VALUES;".repeat(100);
    job.batch_execute(&format!("BEGIN; CREATE TEMP TABLE imported (); {savepoints}")).await.unwrap();
    let checkpointer = run.admin(primary).await;
    checkpointer.batch_execute("CHECKPOINT").await.unwrap();
    let end = checkpointer.query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await.unwrap();
    let has_it = format!("SELECT WHERE pg_last_wal_replay_lsn() >= '{}'", end.get::<_, &str>(0));
    until("it has that", async || !admin.query(&has_it, &[]).await.unwrap().is_empty()).await;
    admin.batch_execute("CHECKPOINT").await.unwrap();
    run.cluster(&["kill", standby]).await;
    job.batch_execute("ROLLBACK").await.unwrap();
    checkpointer.batch_execute("CHECKPOINT").await.unwrap();
}

async fn drop_the_wal_so_far(run: &Run) {
    let admin = run.admin(&run.ask("primary").await).await;
    for setting in ["wal_keep_size = 0", "max_slot_wal_keep_size = '64MB'"] {
        admin.batch_execute(&format!("ALTER SYSTEM SET {setting}")).await.unwrap();
    }
    admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    let current = admin.query_one("SELECT pg_walfile_name(pg_current_wal_lsn())", &[]).await.unwrap();
    let (current, is_kept): (String, _) = (current.get(0), "SELECT FROM pg_ls_waldir() WHERE name = $1");
    until("that WAL is gone", async || {
        run.until_resumed(Instant::now(), "a checkpoint").await;
        admin.batch_execute("SELECT pg_switch_wal(); CHECKPOINT").await.unwrap();
        admin.query(is_kept, &[&current]).await.unwrap().is_empty()
    })
    .await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_former_primary_takes_a_copy_if_the_wal_that_its_rewind_needs_is_gone() {
    let run = Run::start(&[]).await;
    let old = run.ask("primary").await;
    run.lose_the_primary_with_wal_of_its_own().await;
    drop_the_wal_so_far(&run).await;
    let has_ended = run.first_to_log("pg_rewind: Done!");
    // Its guard could otherwise notice that before the rewind begins, as could the one that a slow start launches.
    let ends_both = "import sys; sys.argv[1] in ('follow', 'launch') and sys.exit()";
    let guards = run.prefix_hook(&old, "larkwire-guard", ends_both);
    run.start_with_its_hooks(&old).await;
    has_ended.await;
    drop(guards);
    run.until_healthy().await;
    run.check().await;
}
