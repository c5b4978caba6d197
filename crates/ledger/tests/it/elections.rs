//! Each step of a failover under Patroni, with a second fault aimed at it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use larkwire_ledger::{Ledger, Options};
use nix::sys::signal::{Signal, kill};
use tokio::time::sleep;

use crate::support::*;

const NO_PROOF: &str = "no proof yet";
/// What a node logs at each step of its way to the lead.
const HAS_THE_KEY: &str = "promoted self to leader";
const IS_APPROVED: &str = "larkwire-guard: leading";
const IS_PROMOTED: &str = "selected new timeline ID";
const LEADS: &str = "the leader with the lock";

/// Returns once another node leads. The paused Patroni is to take the vacant key as it wakes. It would step down by
/// itself, and leave the guard untested, if a call to etcd had timed out or its watch still held the successor's key.
async fn pause_and_keep_uninformed(run: &Run, primary: &str) {
    run.first_to_log(LEADS).await;
    kill(run.process("patroni", primary), Signal::SIGSTOP).unwrap();
    run.cluster(&["pause", primary]).await;
    let paused = Instant::now();
    run.cluster(&["cut", primary]).await;
    run.until_resumed(paused, "the pause").await;
}

async fn wake_uninformed(run: &Run, node: &str) {
    run.lose(&[]).await;
    run.cluster(&["resume", node]).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_lagging_standby_that_has_become_the_only_voter_waits_for_the_others() {
    // It stays a voter however long the machine takes over these steps.
    let run = Run::start(&["--set=wal_sender_timeout=60s"]).await;
    let [primary, behind, ahead] = run.roles().await;
    run.survive(&["cut", &behind]).await;
    let is_only_voter = run.first_to_log("quorum to 0 of 1");
    run.cluster(&["kill", &ahead]).await;
    is_only_voter.await;
    let is_held_back = run.first_to_log(NO_PROOF);
    run.lose(&[&primary]).await;
    assert_eq!(is_held_back.await, behind);
    assert!(run.log_of(&behind).contains(&format!("'node{ahead}'")), "it does not say for whom it waits");

    run.cluster(&["start", &ahead]).await;
    run.survive(&["start", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_wakes_to_a_vacant_key_gives_way_to_its_successors_commits() {
    let run = Run::start(&[]).await;
    let [old, standbys @ ..] = run.roles().await;
    pause_and_keep_uninformed(&run, &old).await;
    let new = run.ask("primary").await;
    let third = standbys.iter().find(|node| **node != new).unwrap();
    run.cluster(&["pause", third]).await;
    run.cluster(&["kill", &new]).await;
    // As if the successor had died before Patroni recorded the promotion, and both leases had run out.
    for key in ["history", "leader"] {
        run.cluster(&["forget", key]).await;
    }
    let stops = run.first_to_log("larkwire-guard: stopping");
    wake_uninformed(&run, &old).await;
    assert_eq!(stops.await, old);

    run.cluster(&["resume", third]).await;
    run.survive(&["start", &new]).await;
    run.until_healthy().await;
    run.check().await;
}

/// It is not cut off, so either its Patroni or its guard may be the first to notice.
async fn wake_to_a_vacant_key_from_a_pause_alone(beside_an_old_disk: bool) {
    let run = Run::start(&[]).await;
    let [old, standbys @ ..] = run.roles().await;
    for standby in &standbys {
        run.survive(&["save", standby]).await;
    }
    run.survive(&["pause", &old]).await;
    let new = run.ask("primary").await;
    let third = standbys.iter().find(|node| **node != new).unwrap();
    let faults: &[&str] = if beside_an_old_disk { &["kill", "restore"] } else { &["pause"] };
    for fault in faults {
        run.cluster(&[fault, third]).await;
    }
    for fault in [["kill", &new], ["forget", "history"], ["forget", "leader"]] {
        run.cluster(&fault).await;
    }
    let woken = Instant::now();
    run.cluster(&["resume", &old]).await;
    if beside_an_old_disk {
        run.cluster(&["start", third]).await;
    }
    run.until_logged(&old, "entering standby mode").await;
    assert!(!run.has_confirmed_one_begun_after(woken), "a replaced primary has confirmed a payment");

    run.cluster(&["resume", third]).await;
    run.survive(&["start", &new]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_was_only_paused_gives_way_too() {
    wake_to_a_vacant_key_from_a_pause_alone(false).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_was_only_paused_gives_way_beside_an_old_disk_too() {
    wake_to_a_vacant_key_from_a_pause_alone(true).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_former_primary_that_streams_before_its_rewind_releases_no_commit() {
    let run = Run::start(&[]).await;
    let [old, standbys @ ..] = run.roles().await;
    run.lose_the_primary_with_wal_of_its_own().await;
    let new = run.ask("primary").await;
    let third = standbys.iter().find(|node| **node != new).unwrap();
    let takes_any_name = run.first_to_log("ANY 1 (*)");
    run.cluster(&["kill", third]).await;
    takes_any_name.await;
    run.survive(&["start", &old]).await;
    run.cluster(&["start", third]).await;
    run.until_healthy().await;

    for standby in [&old, third] {
        run.cluster(&["pause", standby]).await;
    }
    let alone = Instant::now();
    sleep(Duration::from_secs(3)).await;
    assert!(!run.has_confirmed_one_begun_after(alone), "a payment is on one disk");
    run.cluster(&["resume", &old]).await;
    run.survive(&["resume", third]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_force_file_from_before_an_election_waives_nothing() {
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    fs::write(run.file(&primary, "disk/data/larkwire.force"), "").unwrap();
    run.survive(&["save", &primary]).await;
    run.lose(&[&primary, &standbys[0], &standbys[1]]).await;
    run.cluster(&["restore", &primary]).await;
    let is_held_back = run.first_to_log(NO_PROOF);
    run.cluster(&["start", &primary]).await;
    is_held_back.await;

    run.cluster(&["start", &standbys[0]]).await;
    run.survive(&["start", &standbys[1]]).await;
    run.until_healthy().await;
    run.check().await;
}

/// The other two nodes have to go on without the candidate, although one of them has just been restarted.
async fn lose_the_candidate_of_a_switchover(step: &'static str) {
    let run = Run::start(&[]).await;
    let [_, candidate, _] = run.roles().await;
    let has_got_there = run.first_to_log(step);
    run.cluster(&["switchover", &candidate]).await;
    assert_eq!(has_got_there.await, candidate);
    run.survive(&["kill", &candidate]).await;
    run.cluster(&["start", &candidate]).await;
    run.until_healthy().await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_switchover_survives_the_loss_of_its_candidate_once_that_has_the_key() {
    lose_the_candidate_of_a_switchover(HAS_THE_KEY).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_switchover_survives_the_loss_of_its_candidate_once_that_is_approved() {
    lose_the_candidate_of_a_switchover(IS_APPROVED).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_timeline_that_no_standby_followed_is_given_up_and_its_number_is_not_used_again() {
    let run = Run::start(&[]).await;
    let [primary, candidate, third] = run.roles().await;
    // Nobody can stream from the candidate, so its promotion stays on its own disk.
    let rules = run.file(&candidate, "disk/data/pg_hba.conf");
    fs::write(
        &rules,
        format!("host replication all 0.0.0.0/0 reject\n{}", fs::read_to_string(&rules).unwrap()),
    )
    .unwrap();
    let admin = run.admin(&candidate).await;
    admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    let is_promoted = run.first_to_log(IS_PROMOTED);
    run.cluster(&["switchover", &candidate]).await;
    assert_eq!(is_promoted.await, candidate);
    // Not even the login that Patroni needs for rewinds gets a commit out of it.
    let superuser =
        run.url_of(&candidate).replace("//larkwire:", "//postgres:").replace("/larkwire", "/postgres");
    let edge = Ledger::open(&superuser, Options::default()).await.unwrap();
    until("it is exempt", async || run.log_of(&candidate).contains("taking no commit until")).await;
    assert!(edge.flush().await.unwrap_err().to_string().contains("read-only"));
    run.survive(&["kill", &candidate]).await;
    assert!([&primary, &third].iter().any(|node| run.log_of(node).contains("selected new timeline ID: 3")));

    run.cluster(&["start", &candidate]).await;
    run.until_healthy().await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_successor_that_dies_as_it_is_promoted_loses_nothing() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    let is_promoted = run.first_to_log(IS_PROMOTED);
    run.cluster(&["pause", &primary]).await;
    let successor = is_promoted.await;
    run.cluster(&["kill", &successor]).await;
    run.cluster(&["resume", &primary]).await;
    run.survive(&["start", &successor]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_reaches_etcd_but_no_standby_is_replaced() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    let admin = run.admin(&primary).await;
    let rules = run.file(&primary, "disk/data/pg_hba.conf");
    fs::write(&rules, format!("host replication all all reject\n{}", fs::read_to_string(&rules).unwrap()))
        .unwrap();
    admin.batch_execute("SELECT pg_reload_conf(), pg_sleep(0.5)").await.unwrap();
    admin.batch_execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication").await.unwrap();
    run.until_resumed(Instant::now(), "the cut").await;
    assert_ne!(run.ask("primary").await, primary);
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_whose_disk_hangs_is_replaced_and_rejoins() {
    let run = Run::with_stalling_disks().await;
    let primary = run.ask("primary").await;
    fs::write(run.file(&primary, "hung"), "").unwrap();
    run.until_resumed(Instant::now(), "the hang").await;
    assert_ne!(run.ask("primary").await, primary);
    fs::remove_file(run.file(&primary, "hung")).unwrap();
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_has_followed_a_successor_on_trial_keeps_its_disk_when_that_dies() {
    let run = Run::start(&[]).await;
    let [old, standbys @ ..] = run.roles().await;
    // With no hook on the successor, its trial lasts.
    let hooks = standbys.each_ref().map(|node| run.file(node, "bin/larkwire-guard"));
    let program = fs::read_to_string(&hooks[0]).unwrap();
    let idle = program.replace("\nimport sys\n", "\nimport sys\nif 'primary' in sys.argv: sys.exit()\n");
    hooks.iter().for_each(|hook| fs::write(hook, &idle).unwrap());
    let follows = run.first_to_log("new target timeline is 2");
    run.strand_wal().await;
    run.cluster(&["pause", &old]).await;
    run.lose(&[]).await;
    let follower = follows.await;
    let successor = standbys.iter().find(|node| **node != follower).unwrap();
    let (admin, streams) =
        (run.admin(&follower).await, "SELECT FROM pg_stat_wal_receiver WHERE received_tli = 2");
    until("it streams", async || !admin.query(streams, &[]).await.unwrap().is_empty()).await;
    run.cluster(&["kill", successor]).await;
    hooks.iter().for_each(|hook| fs::write(hook, &program).unwrap());

    // The former primary has more of the old timeline than either.
    run.cluster(&["resume", &old]).await;
    run.survive(&["start", successor]).await;
    run.until_healthy().await;
    assert!(!run.log_of(&follower).contains("afresh"));
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn an_old_disk_confirms_nothing_for_a_replaced_primary_that_has_yet_to_stop() {
    let run = Run::start(&[]).await;
    let [old, standbys @ ..] = run.roles().await;
    for standby in &standbys {
        run.survive(&["save", standby]).await;
    }
    // However long its guard takes to notice.
    let guards = run.end_guards(&old);
    pause_and_keep_uninformed(&run, &old).await;
    let new = run.ask("primary").await;
    let third = standbys.iter().find(|node| **node != new).unwrap();
    for fault in
        [["kill", third], ["kill", &new], ["restore", third], ["forget", "history"], ["forget", "leader"]]
    {
        run.cluster(&fault).await;
    }
    let (woken, leads) = (Instant::now(), run.first_to_log(LEADS));
    wake_uninformed(&run, &old).await;
    assert_eq!(leads.await, old);
    let follows = run.first_to_log("and following a leader");
    run.cluster(&["start", third]).await;
    follows.await;
    sleep(Duration::from_secs(10)).await;
    assert!(!run.has_confirmed_one_begun_after(woken), "a replaced primary has confirmed a payment");

    let stops = run.first_to_log("larkwire-guard: stopping");
    drop(guards);
    stops.await;
    run.survive(&["start", &new]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_winner_that_is_promoted_after_the_next_election_begins_the_timeline_that_it_reserved() {
    let run = Run::start(&[]).await;
    let [_, late, _] = run.roles().await;
    let pg_ctl = run.file(&late, "bin/pg_ctl");
    let real = fs::read_link(&pg_ctl).unwrap();
    let wait = r#"[ $1 = promote ] && touch "$HOME/stalled" && until [ -e "$HOME/go" ]; do sleep 0.05; done"#;
    fs::remove_file(&pg_ctl).unwrap();
    fs::write(&pg_ctl, format!("#!/bin/sh\n{wait}\nexec {} \"$@\"\n", real.display())).unwrap();
    fs::set_permissions(&pg_ctl, fs::Permissions::from_mode(0o755)).unwrap();
    run.cluster(&["switchover", &late]).await;
    until("it is about to be promoted", async || run.file(&late, "stalled").exists()).await;

    // Its server and its guard run on.
    let patroni = run.process("patroni", &late);
    kill(patroni, Signal::SIGSTOP).unwrap();
    run.until_resumed(Instant::now(), "its Patroni's pause").await;
    sleep(Duration::from_secs(5)).await;
    fs::write(run.file(&late, "go"), "").unwrap();
    run.until_logged(&late, IS_PROMOTED).await;
    assert!(run.log_of(&late).contains(&format!("{IS_PROMOTED}: 2")));
    kill(patroni, Signal::SIGCONT).unwrap();
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_shard_whose_record_etcd_has_lost_writes_it_again_and_fails_over() {
    let run = Run::start(&[]).await;
    let [_, second, _] = run.roles().await;
    run.cluster(&["switchover", &second]).await;
    run.until_logged(&second, "established timeline 2").await;
    run.until_healthy().await;
    let is_recorded = run.first_to_log("established timeline 2");
    run.survive(&["forget", "larkwire"]).await;
    assert_eq!(is_recorded.await, second);
    run.survive(&["kill", &second]).await;
    run.check().await;
}
