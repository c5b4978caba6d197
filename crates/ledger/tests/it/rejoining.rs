//! Nodes that join a shard again under Patroni: after a copy or a rewind that was cut short, or an upgrade.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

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
async fn such_a_standby_keeps_its_disk_while_a_slow_archive_has_that_wal() {
    let folder = tempfile::tempdir().unwrap();
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
    let archive = folder.path().display();
    let store = format!("--set=archive_command=cp %p {archive}/%f.part && mv {archive}/%f.part {archive}/%f");
    let run = Run::start(&["--set=archive_mode=on", &store]).await;
    let [primary, standby, _] = run.roles().await;
    let fetch = format!("mkdir {archive}/asked 2>/dev/null && sleep 20; cp {archive}/%f %p");
    kill_when_it_needs_more_wal(&run, &primary, &standby).await;
    drop_the_wal_so_far(&run).await;
    drop_the_wal_so_far(&run).await;
    let settings = format!("postgresql: {{recovery_conf: {{restore_command: '{fetch}'}}}}");
    fs::write(run.file(&standby, "conf/3.yml"), settings).unwrap();
    let earlier = run.log_of(&standby).len();
    let until_it_serves =
        || Some(run.log_of(&standby)[earlier..].split_once("ready to accept read")?.0.to_owned());
    run.cluster(&["start", &standby]).await;
    until("it takes connections", async || until_it_serves().is_some()).await;
    let log = until_it_serves().unwrap();
    assert!(!log.contains("giving up this disk") && log.contains("restored log file"), "{log}");
    run.until_healthy().await;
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
    run.cluster(&["start", &old]).await;
    // Its guard could otherwise notice that before the rewind begins. The start has put fresh hooks in place.
    let guards = run.prefix_hook(&old, "larkwire-guard", "import sys; 'follow' in sys.argv and sys.exit()");
    has_ended.await;
    drop(guards);
    run.until_healthy().await;
    run.check().await;
}

/// The one upgraded node crashes once it has reserved a timeline. Returns it, and then the other
/// two, of which one has the key.
async fn leave_a_reservation_to_the_last_release(run: &Run) -> [String; 3] {
    let [old, upgraded, other] = run.roles().await;
    run.survive(&["upgrade", &upgraded]).await;
    run.until_healthy().await;
    let pg_ctl = run.file(&upgraded, "bin/pg_ctl");
    let real = fs::read_link(&pg_ctl).unwrap();
    fs::remove_file(&pg_ctl).unwrap();
    let program = format!("#!/bin/sh\n[ $1 = promote ] && sleep 600\nexec {} \"$@\"\n", real.display());
    fs::write(&pg_ctl, program).unwrap();
    fs::set_permissions(&pg_ctl, fs::Permissions::from_mode(0o755)).unwrap();
    let has_reserved = run.first_to_log("larkwire-guard: leading");
    run.cluster(&["switchover", &upgraded]).await;
    assert_eq!(has_reserved.await, upgraded);
    let has_the_key = run.first_to_log("promoted self to leader by acquiring");
    run.cluster(&["kill", &upgraded]).await;
    assert_ne!(has_the_key.await, upgraded);
    [upgraded, old, other]
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn an_upgraded_node_catches_up_on_a_reserved_timeline_that_the_last_release_began() {
    let run = Run::start(&[RELEASED]).await;
    let [upgraded, ..] = leave_a_reservation_to_the_last_release(&run).await;
    run.survive(&["start", &upgraded]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn an_election_keeps_such_a_timeline_although_no_upgraded_node_has_seen_it() {
    let run = Run::start(&[RELEASED]).await;
    let [upgraded, old, other] = leave_a_reservation_to_the_last_release(&run).await;
    // It reports to their election, and then has no guard.
    run.cluster(&["start", &upgraded]).await;
    let guards =
        run.prefix_hook(&upgraded, "larkwire-guard", "import sys; 'follow' in sys.argv and sys.exit()");
    run.until_resumed(Instant::now(), "its return").await;
    run.lose(&[&upgraded, &old, &other]).await;
    drop(guards);
    let is_held_back = run.first_to_log("no proof yet");
    run.cluster(&["start", &upgraded]).await;
    is_held_back.await;
    run.cluster(&["start", &old]).await;
    run.survive(&["start", &other]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_of_the_last_release_can_lead_with_data_that_it_got_during_a_trial() {
    let run = Run::start(&[RELEASED]).await;
    let [_, upgraded, other] = run.roles().await;
    run.survive(&["upgrade", &upgraded]).await;
    // What a rewind or a copy from a primary on trial brings along.
    let admin = run.admin(&other).await;
    admin.batch_execute("SET larkwire.on_trial = off").await.unwrap();
    for setting in ["default_transaction_read_only", "larkwire.on_trial"] {
        admin.batch_execute(&format!("ALTER SYSTEM SET {setting} = on")).await.unwrap();
    }
    run.until_healthy().await;
    run.cluster(&["switchover", &other]).await;
    until("it leads", async || run.ask("primary").await == other).await;
    run.until_resumed(Instant::now(), "the switchover").await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_gives_up_its_trial_if_the_last_release_has_begun_a_twin_of_that_timeline() {
    let run = Run::start(&[RELEASED]).await;
    let [old, upgraded, other] = run.roles().await;
    run.survive(&["upgrade", &upgraded]).await;
    run.until_healthy().await;
    // Its Patroni never hears that the promotion is over, and so tells nobody.
    let (pg_ctl, go) = (run.file(&upgraded, "bin/pg_ctl"), run.file(&upgraded, "go"));
    let (real, signal) = (fs::read_link(&pg_ctl).unwrap(), go.display());
    let program = format!(
        "#!/bin/sh\n[ $1 = promote ] || exec {0} \"$@\"\nuntil [ -e {signal} ]; do sleep 0.05; done\n{0} \"$@\" && sleep 600\n",
        real.display()
    );
    fs::remove_file(&pg_ctl).unwrap();
    fs::write(&pg_ctl, program).unwrap();
    fs::set_permissions(&pg_ctl, fs::Permissions::from_mode(0o755)).unwrap();
    let set_tags = async |node: &str, tags: &str| {
        let reloads = run.first_to_log("Reloading PostgreSQL configuration");
        run.configure(node, &format!("tags: {{{tags}}}"));
        reloads.await;
    };
    set_tags(&other, "nofailover: true, failover_priority: 0").await;
    let has_reserved = run.first_to_log("larkwire-guard: leading");
    run.cluster(&["pause", &old]).await;
    assert_eq!(has_reserved.await, upgraded);
    run.cluster(&["pause", &other]).await;
    let is_promoted = run.first_to_log("taking no commit until");
    fs::write(go, "").unwrap();
    is_promoted.await;
    run.cluster(&["kill", &upgraded]).await;
    run.cluster(&["forget", "leader"]).await;
    let leads_again = run.first_to_log("the leader with the lock");
    run.cluster(&["resume", &old]).await;
    leads_again.await;
    run.survive(&["resume", &other]).await;
    set_tags(&other, "failover_priority: 3").await;
    until("it leads", async || {
        let _ = run.try_cluster(&["switchover", &other]).await;
        run.ask("primary").await == other
    })
    .await;
    run.until_resumed(Instant::now(), "the switchover").await;
    for node in [&upgraded, &other] {
        assert!(run.log_of(node).contains("selected new timeline ID: 2"));
    }

    run.cluster(&["start", &upgraded]).await;
    run.until_healthy().await;
    run.survive(&["kill", &old]).await;
    run.check().await;
}
