//! Nodes that join a shard again under Patroni: after a copy or a rewind that was cut short, or an upgrade.

use std::fs;
use std::time::Duration;

use tokio::time::sleep;

use crate::support::*;

const RELEASED: &str = concat!("--release=", env!("CARGO_MANIFEST_DIR"), "/tests/it/cluster-0.2.0");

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
async fn a_cluster_of_the_last_release_is_upgraded_one_node_at_a_time() {
    let run = Run::start(&[RELEASED]).await;
    let [primary, first, second] = run.roles().await;
    for node in [&first, &second, &primary] {
        run.survive(&["upgrade", node]).await;
        run.until_healthy().await;
    }
    run.lose_the_primary_with_wal_of_its_own().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn the_lead_can_pass_between_both_releases_in_the_middle_of_an_upgrade() {
    let run = Run::start(&[RELEASED]).await;
    let [old, upgraded, other] = run.roles().await;
    run.survive(&["upgrade", &upgraded]).await;
    for candidate in [&upgraded, &other, &upgraded] {
        run.until_healthy().await;
        run.cluster(&["switchover", candidate]).await;
        until("it leads", async || run.ask("primary").await == *candidate).await;
    }
    run.until_healthy().await;
    run.survive(&["kill", &upgraded]).await;
    run.cluster(&["start", &upgraded]).await;
    for node in [&old, &other] {
        run.until_healthy().await;
        run.survive(&["upgrade", node]).await;
    }
    run.until_healthy().await;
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
