//! Elections under Patroni while disks are full, or nearly so.

use std::fs;
use std::time::Instant;

use crate::support::*;

const IS_FULL: &str = "this node's disk is full";

async fn fill_but_for(run: &Run, node: &str, megabytes: u32) {
    const FILL: &str = "
import os, shutil, sys
node, left = map(int, sys.argv[2].split())
disk = f'{sys.argv[1]}/node{node}/disk'
os.posix_fallocate(os.open(f'{disk}/filler', os.O_CREAT | os.O_WRONLY), 0, shutil.disk_usage(disk).free - (left << 20))
";
    run.run_in_rig(FILL, &format!("{node} {megabytes}")).await;
    run.until_logged(node, IS_FULL).await;
}

/// Waits until the node's guard has begun and ended a look at a disk with room.
async fn until_its_disk_is_checked(run: &Run, node: &str) {
    let reserve = run.file(node, "disk/data/.larkwire-reserve");
    for _ in 0..2 {
        fs::remove_file(&reserve).unwrap();
        until("the reserve is back", async || fs::metadata(&reserve).is_ok_and(|it| it.len() == 2 << 20))
            .await;
    }
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_low_primary_keeps_the_lead_until_its_successor_would_have_a_follower() {
    let run = Run::start(&["--disk-mb=300"]).await;
    let [primary, standby, _] = run.roles().await;
    // The payments that follow need no further file.
    run.admin(&primary).await.batch_execute("SELECT pg_switch_wal()").await.unwrap();
    run.until_resumed(Instant::now(), "a new WAL file").await;
    // That is room for one WAL file, and a follower needs two.
    fill_but_for(&run, &standby, 24).await;
    fill_but_for(&run, &primary, 15).await;
    // Its guard looks twice as often as its Patroni logs this.
    let rounds = || run.log_of(&primary).matches("the leader with the lock").count();
    let earlier = rounds();
    until("it has led for five rounds", async || {
        assert!(!run.log_of(&primary).contains("giving the key"), "no node could follow its successor");
        rounds() >= earlier + 5
    })
    .await;
    run.until_resumed(Instant::now(), "the disks filled").await;

    let is_replaced = run.first_to_log("established timeline");
    run.cluster(&["free", &standby]).await;
    assert_ne!(is_replaced.await, primary);
    run.until_resumed(Instant::now(), "the election").await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_can_commit_nothing_gives_way_beside_a_low_standby() {
    let run = Run::start(&["--disk-mb=300"]).await;
    let [primary, low, healthy] = run.roles().await;
    // The payments that follow need no further file, so the primary does not crash.
    run.admin(&primary).await.batch_execute("SELECT pg_switch_wal()").await.unwrap();
    run.until_resumed(Instant::now(), "a new WAL file").await;
    fill_but_for(&run, &low, 38).await;
    let is_replaced = run.first_to_log("established timeline");
    run.cluster(&["fill", &primary]).await;
    assert_eq!(is_replaced.await, healthy);
    assert!(run.log_of(&primary).contains("giving the key"));
    run.until_resumed(Instant::now(), "the election").await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_candidate_whose_disk_fills_spends_its_reserve_and_hands_its_wal_to_a_node_with_room() {
    let run = Run::start(&["--disk-mb=300"]).await;
    let [primary, full, behind] = run.roles().await;
    run.survive(&["cut", &behind]).await;
    let is_held_back = run.first_to_log("no proof yet");
    run.cluster(&["kill", &primary]).await;
    // As if its lease had run out.
    run.cluster(&["forget", "leader"]).await;
    assert_eq!(is_held_back.await, full);

    // The key does not change between the guard's last sight of room and the full disk.
    until_its_disk_is_checked(&run, &full).await;
    // It is short of room by less than its reserve.
    fill_but_for(&run, &full, 39).await;
    let reserve = run.file(&full, "disk/data/.larkwire-full");
    let left = || fs::metadata(&reserve).map(|it| it.len()).ok();
    until("three quarters of the reserve are spent", async || left() == Some(512 << 10)).await;

    let leads = run.first_to_log("larkwire-guard: leading");
    run.cluster(&["reset"]).await;
    assert_eq!(leads.await, behind);
    assert_eq!(left(), Some(0));
    run.survive(&["free", &full]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_its_full_disk_has_crashed_votes_in_the_next_election() {
    let run = Run::start(&["--disk-mb=300"]).await;
    let [primary, full, _] = run.roles().await;
    // PostgreSQL gives a few pages back now and then.
    until("its server stays down", async || {
        run.cluster(&["fill", &full]).await;
        run.log_of(&full).contains(IS_FULL) && !run.file(&full, "disk/data/postmaster.pid").exists()
    })
    .await;
    run.cluster(&["fill", &full]).await;
    run.cluster(&["kill", &primary]).await;
    run.cluster(&["forget", "leader"]).await;
    // It is not trusted, so the election needs all three.
    run.survive(&["start", &primary]).await;
    run.check().await;
}
