//! Nodes that return with an old or an empty disk, under Patroni.

use std::time::Instant;

use crate::support::*;

/// What `larkwire-guard` logs when it keeps the winner of an election from leading.
const NO_PROOF: &str = "no proof yet";

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_returns_within_its_lease_with_an_old_or_an_empty_disk_follows() {
    return_at_once(&[]).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_follows_too_if_no_standby_ends_that_lease_early() {
    return_at_once(&["--tag=larkwire_primary_timeout=60"]).await;
}

async fn return_at_once(flags: &[&str]) {
    let run = Run::start(flags).await;
    for fault in ["restore", "wipe"] {
        let primary = run.ask("primary").await;
        spoil(&run, &primary, fault).await;
        run.survive(&["start", &primary]).await;
        assert_ne!(run.ask("primary").await, primary);
        run.until_healthy().await;
    }
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_returns_after_its_successor_with_an_old_or_an_empty_disk_follows() {
    let run = Run::start(&[]).await;
    for fault in ["restore", "wipe"] {
        let primary = run.ask("primary").await;
        spoil(&run, &primary, fault).await;
        run.until_resumed(Instant::now(), "the primary's loss").await;
        run.cluster(&["start", &primary]).await;
        run.until_healthy().await;
    }
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn nothing_is_lost_if_the_standbys_stop_during_a_failover_and_an_old_primary_is_first_back() {
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    run.survive(&["save", &primary]).await;
    for node in [&primary, &standbys[0], &standbys[1]] {
        run.cluster(&["kill", node]).await;
    }
    run.cluster(&["restore", &primary]).await;
    run.cluster(&["start", &primary]).await;
    run.cluster(&["start", &standbys[0]]).await;
    run.survive(&["start", &standbys[1]]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn an_old_primary_that_is_first_back_after_every_node_has_stopped_does_not_lead() {
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    run.survive(&["save", &primary]).await;
    run.lose(&[&primary, &standbys[0], &standbys[1]]).await;
    run.cluster(&["restore", &primary]).await;
    run.cluster(&["start", &primary]).await;
    until("it is held back", async || run.log_of(&primary).contains(NO_PROOF)).await;
    run.cluster(&["start", &standbys[0]]).await;
    run.survive(&["start", &standbys[1]]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_has_lost_what_it_alone_acknowledged_elects_nobody() {
    let run = Run::start(&[]).await;
    let [primary, _] = lose_all_but_the_primarys_copy(&run).await;
    run.survive(&["start", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn an_operator_can_do_without_the_only_full_copy_and_edges_notice_what_is_lost() {
    let run = Run::start(&[]).await;
    let [_, candidate] = lose_all_but_the_primarys_copy(&run).await;
    let edge = run.stop_paying().await;
    std::fs::write(run.folder.path().join(format!("node{candidate}/disk/data/larkwire.force")), "").unwrap();
    until_status(&edge, &attempt("from a third-party client"), larkwire_ledger::Status::MayBeLost).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_forced_election_declares_its_loss_before_any_edge_can_pay() {
    let run = Run::start(&[]).await;
    let [left, lost @ ..] = run.roles().await;
    // No edge is left that could miss a commit.
    run.stop_paying().await;
    for edge in &run.load.edges {
        edge.close().await.unwrap();
    }
    run.lose(&[&left, &lost[0], &lost[1]]).await;
    let is_held_back = run.first_to_log("no proof yet");
    run.cluster(&["start", &left]).await;
    is_held_back.await;
    let leads = run.first_to_log("leading without proof");
    std::fs::write(run.file(&left, "disk/data/larkwire.force"), "").unwrap();
    leads.await;
    run.cluster(&["wipe", &lost[0]]).await;
    run.cluster(&["start", &lost[0]]).await;
    let edge = open(&run.url).await;
    assert_eq!(
        refusal(&edge, &attempt("from a third-party client")).await,
        larkwire_ledger::Status::MayBeLost
    );
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn standbys_that_return_with_an_old_or_an_empty_disk_catch_up_and_can_take_over() {
    let run = Run::start(&[]).await;
    for fault in ["restore", "wipe"] {
        let standby = run.ask("synchronous").await;
        run.survive(&["save", &standby]).await;
        run.survive(&["kill", &standby]).await;
        run.cluster(&[fault, &standby]).await;
        run.cluster(&["start", &standby]).await;
        run.until_healthy().await;
    }
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_standby_whose_disk_is_older_than_the_primarys_wal_takes_a_fresh_copy() {
    let run = Run::start(&[]).await;
    let [primary, standby, _] = run.roles().await;
    run.survive(&["save", &standby]).await;
    let admin = run.admin(&primary).await;
    admin.batch_execute("ALTER SYSTEM SET wal_keep_size = 0").await.unwrap();
    admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    let current = admin.query_one("SELECT pg_walfile_name(pg_current_wal_lsn())", &[]).await.unwrap();
    let (current, is_kept): (String, _) = (current.get(0), "SELECT FROM pg_ls_waldir() WHERE name = $1");
    until("that WAL is gone", async || {
        run.until_resumed(Instant::now(), "a checkpoint").await;
        admin.batch_execute("SELECT pg_switch_wal(); CHECKPOINT").await.unwrap();
        admin.query(is_kept, &[&current]).await.unwrap().is_empty()
    })
    .await;

    for verb in ["kill", "restore", "start"] {
        run.cluster(&[verb, &standby]).await;
    }
    run.until_healthy().await;
    assert!(run.log_of(&standby).contains("copying the primary afresh"));
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn nodes_that_are_all_behind_what_etcd_knows_elect_nobody_until_an_operator_forces_it() {
    let run = Run::start(&[]).await;
    let [primary, standby, absent] = run.roles().await;
    for fault in [["save", &primary], ["save", &standby], ["kill", &absent]] {
        run.survive(&fault).await;
    }
    // The primary's guard looks twice as often as its Patroni logs this.
    for _ in 0..5 {
        run.first_to_log("the leader with the lock").await;
    }
    let edge = run.stop_paying().await;
    run.lose(&[&primary, &standby]).await;
    for node in [&primary, &standby] {
        run.cluster(&["restore", node]).await;
    }
    let is_held_back = run.first_to_log("['node0', 'node1', 'node2'] lack WAL that a standby had replayed");
    let leads = run.first_to_log("larkwire-guard: leading");
    for node in [&absent, &standby, &primary] {
        run.cluster(&["start", node]).await;
    }
    let candidate = tokio::select! {
        candidate = is_held_back => candidate,
        node = leads => panic!("node {node} leads without the latest payments"),
    };
    std::fs::write(run.file(&candidate, "disk/data/larkwire.force"), "").unwrap();
    until_status(&edge, &attempt("from a third-party client"), larkwire_ledger::Status::MayBeLost).await;

    // What was given up holds up no later failover.
    run.until_healthy().await;
    let leads = run.first_to_log("larkwire-guard: leading:");
    run.cluster(&["kill", &candidate]).await;
    leads.await;
}

/// Kills the node, and gives it a disk that lacks confirmed payments.
async fn spoil(run: &Run, node: &str, fault: &str) {
    run.survive(&["save", node]).await;
    run.cluster(&["kill", node]).await;
    run.cluster(&[fault, node]).await;
}

/// Has payments confirmed while one standby is cut off. The primary then dies, and the other returns with an old disk.
/// Returns the primary, and the standby that won the election and is held back.
async fn lose_all_but_the_primarys_copy(run: &Run) -> [String; 2] {
    let [primary, forgetful, lagging] = run.roles().await;
    run.survive(&["save", &forgetful]).await;
    run.survive(&["cut", &lagging]).await;
    for fault in [["kill", &primary], ["kill", &forgetful], ["restore", &forgetful], ["start", &forgetful]] {
        run.cluster(&fault).await;
    }
    // A cut only delays what was sent, and a restart loses it.
    for verb in ["kill", "heal", "start"] {
        run.cluster(&[verb, &lagging]).await;
    }
    let since = Instant::now();
    let held_back = || [&forgetful, &lagging].into_iter().find(|node| run.log_of(node).contains(NO_PROOF));
    until("the election's winner is held back", async || {
        assert!(!run.has_confirmed_one_begun_after(since), "a node leads without the latest payments");
        held_back().is_some()
    })
    .await;
    [primary, held_back().unwrap().clone()]
}
