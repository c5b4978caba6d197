//! A former primary that holds one of the two copies of a commit, with a second fault aimed at each step of its return.

use std::fs;

use crate::support::*;

/// Has payments confirmed while one standby cannot stream, and loses the primary with WAL of its own.
/// Returns that, its successor, which stays on trial, and the standby that lags.
async fn promote_the_only_other_holder(run: &Run) -> [String; 3] {
    let [old, successor, lagging] = run.roles().await;
    run.configure(&lagging, "postgresql: {authentication: {replication: {password: wrong}}}");
    let (admin, name) = (run.admin(&old).await, format!("node{lagging}"));
    let end_stream = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE application_name = $1";
    until("it cannot stream", async || {
        admin.execute(end_stream, &[&name]).await.unwrap();
        // A try also fails while Patroni rewrites its file of passwords, and the next one succeeds.
        let is_refusal =
            |line: &str| line.contains("to the primary server") && line.contains("authentication failed");
        run.log_of(&lagging).lines().any(is_refusal)
    })
    .await;
    let is_on_trial = run.first_to_log("taking no commit until");
    run.strand_wal().await;
    run.lose(&[&old]).await;
    assert_eq!(is_on_trial.await, successor);
    [old, successor, lagging]
}

async fn lose_the_successors_disk(stall: &str, with_a_crash: bool) {
    let run = Run::with_stalling_disks().await;
    let [old, successor, lagging] = promote_the_only_other_holder(&run).await;
    fs::write(run.file(&old, stall), "").unwrap();
    run.cluster(&["start", &old]).await;
    until("it is halfway", async || run.file(&old, "stalled").exists()).await;
    run.cluster(&["kill", &successor]).await;
    run.cluster(&["wipe", &successor]).await;
    if with_a_crash {
        run.cluster(&["kill", &old]).await;
    }
    fs::remove_file(run.file(&old, stall)).unwrap();
    run.configure(&lagging, "{}");
    run.cluster(&["start", &old]).await;
    run.survive(&["start", &successor]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_keeps_its_commits_if_the_source_is_lost_while_it_copies() {
    lose_the_successors_disk("stall", false).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_keeps_them_if_it_crashes_at_that_moment_too() {
    lose_the_successors_disk("stall", true).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_keeps_them_if_both_happen_while_it_puts_the_copy_in_place() {
    lose_the_successors_disk("stall-move", true).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_and_its_successor_go_on_without_the_third_node_and_then_without_the_successors_disk() {
    let run = Run::start(&[]).await;
    let [old, successor, lagging] = promote_the_only_other_holder(&run).await;
    run.cluster(&["kill", &lagging]).await;
    run.survive(&["start", &old]).await;

    run.cluster(&["kill", &successor]).await;
    run.cluster(&["wipe", &successor]).await;
    fs::remove_file(run.file(&lagging, "conf/3-test.yml")).unwrap();
    run.cluster(&["start", &lagging]).await;
    run.survive(&["start", &successor]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn once_rewound_it_needs_nothing_more_from_its_source() {
    let run = Run::with_stalling_disks().await;
    let old = run.ask("primary").await;
    run.lose_the_primary_with_wal_of_its_own().await;
    let source = run.ask("primary").await;
    let third = ["0", "1", "2"].into_iter().find(|node| *node != old && *node != source).unwrap();
    fs::write(run.file(&old, "stall"), "").unwrap();
    run.cluster(&["start", &old]).await;
    until("it is halfway", async || run.file(&old, "stalled").exists()).await;
    // Only the source gets this WAL, which is in a file that the rewind has not listed.
    run.cluster(&["cut", third]).await;
    let write =
        "SET synchronous_commit = local; SELECT pg_switch_wal(), pg_logical_emit_message(true, 'test', '')";
    run.admin(&source).await.batch_execute(write).await.unwrap();
    let stays_down =
        run.prefix_hook(&old, "larkwire-postgres", r#"[ "$1" = -D ] && [ "$3" != -C ] && exit 1"#);
    let is_rewound = run.first_to_log("pg_rewind exit code=0");
    fs::remove_file(run.file(&old, "stall")).unwrap();
    is_rewound.await;

    run.lose(&[&source]).await;
    run.cluster(&["wipe", &source]).await;
    drop(stays_down);
    run.survive(&["start", &source]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn an_empty_node_that_dies_while_it_puts_its_copy_in_place_joins() {
    let run = Run::with_stalling_disks().await;
    let standby = run.ask("synchronous").await;
    fs::write(run.file(&standby, "stall-move"), "").unwrap();
    for verb in ["kill", "wipe", "start"] {
        run.cluster(&[verb, &standby]).await;
    }
    until("it has begun", async || run.file(&standby, "stalled").exists()).await;
    run.cluster(&["kill", &standby]).await;
    fs::remove_file(run.file(&standby, "stall-move")).unwrap();
    run.cluster(&["start", &standby]).await;
    run.until_healthy().await;
    run.check().await;
}
