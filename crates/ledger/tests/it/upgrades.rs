//! Shards of earlier releases, upgraded under load. The module `release` has every release with a crash at every step.

use std::fs;
use std::time::Instant;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::*;

const V0_1_0: &str = "00a40c0";
const V0_2_0: &str = "c16994b";
const V0_3_0: &str = "976cd9b";
const NODES: [&str; 3] = ["0", "1", "2"];

/// What the command or a guard logs at each step.
const PROVED: &str = "by a commit that both standbys have replayed";
const STOPPED: &str = "stopped the earlier release";
const ELECTED: &str = "leading: timeline";
const COPYING: &str = "beside this data folder";
const COPIED: &str = "the copy is whole";
const ESTABLISHED: &str = "established timeline";
const IS_SHUT_OUT: &str = "system ID mismatch";

/// Whatever logs `STEP` waits there. The command leaves its process's ID.
const STALL: &str = "
import logging, os, pathlib, sys, time
home = pathlib.Path(os.environ['HOME'])
if 'upgrade' in sys.argv:
    (home / 'upgrade.id').write_text(str(os.getpid()))
def stall(record):
    if 'STEP' in record.getMessage():
        (home / 'stalled').touch()
        time.sleep(600)
    return True
logging.getLogger('larkwire-guard').addFilter(stall)";

/// What the primary of the earlier release comes back with.
#[derive(Clone, Copy)]
enum Disk {
    Intact,
    Empty,
    /// From before the upgrade.
    Old,
}

/// Saving pauses the node, which on a slow disk costs it the lead. The command rightly refuses a shard in a failover.
async fn save_the_primary(run: &Run) -> String {
    for _ in 0..3 {
        let primary = run.ask("primary").await;
        run.survive(&["save", &primary]).await;
        run.until_healthy().await;
        if run.ask("primary").await == primary {
            return primary;
        }
    }
    panic!("no primary kept the lead while it was saved");
}

/// The command and all three nodes die at that step. The command is then run again.
async fn crash_at(release: &str, step: &str, disk: Disk) {
    let run = Run::on_release(release, &[]).await;
    let primary = save_the_primary(&run).await;
    let stalls = NODES.map(|node| run.prefix_hook(node, "larkwire-guard", &STALL.replace("STEP", step)));
    let crash = async {
        until("it has got there", async || NODES.iter().any(|node| run.file(node, "stalled").exists())).await;
        let command = fs::read_to_string(run.file("0", "upgrade.id")).unwrap();
        // It may have ended by the last step.
        let _ = kill(Pid::from_raw(command.parse().unwrap()), Signal::SIGKILL);
    };
    let _ = tokio::join!(run.try_cluster(&["upgrade"]), crash);
    run.lose(&NODES).await;
    drop(stalls);
    match disk {
        Disk::Intact => {}
        Disk::Empty => drop(run.cluster(&["wipe", &primary]).await),
        Disk::Old => drop(run.cluster(&["restore", &primary]).await),
    }
    for node in NODES {
        run.cluster(&["start", node]).await;
    }
    if step == PROVED {
        run.until_healthy().await;
    }
    finish(run).await;
}

/// The upgraded shard has to survive the loss of its primary.
async fn finish(run: Run) {
    let upgrade = tokio::time::timeout(PATIENT * 2, run.cluster(&["upgrade"]));
    assert!(upgrade.await.expect("the upgrade did not end").contains("The shard is upgraded"));
    run.until_resumed(Instant::now(), "the upgrade").await;
    run.until_healthy().await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn every_node_may_crash_and_the_primary_lose_its_disk_while_the_standbys_copy_it() {
    crash_at(V0_3_0, COPYING, Disk::Empty).await;
}

/// A copy that stalls stands for that of a large shard.
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
#[tokio::test]
#[should_panic(expected = "known bug J17")]
async fn payments_go_on_while_the_standbys_of_an_upgraded_shard_copy_it() {
    let run = Run::on_release(V0_3_0, &[]).await;
    let stalls = NODES.map(|node| run.prefix_hook(node, "larkwire-guard", &STALL.replace("STEP", COPYING)));
    let pay_during_the_copy = async {
        until("a copy begins", async || NODES.iter().any(|node| run.file(node, "stalled").exists())).await;
        let resumed = run.until_resumed(Instant::now(), "the copy began");
        let is_paying = tokio::time::timeout(Run::RESUME_WITHIN / 3, resumed).await.is_ok();
        let command = fs::read_to_string(run.file("0", "upgrade.id")).unwrap();
        let _ = kill(Pid::from_raw(command.parse().unwrap()), Signal::SIGKILL);
        is_paying
    };
    let (_, is_paying) = tokio::join!(run.try_cluster(&["upgrade"]), pay_during_the_copy);
    run.lose(&NODES).await;
    // A run that ends in a panic keeps its folder.
    drop(stalls);
    drop(run);
    assert!(is_paying, "known bug J17");
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_shard_of_another_shape_goes_on_as_it_was_until_that_is_mended() {
    let run = Run::on_release(V0_2_0, &["--direct"]).await;
    let standby = run.ask("synchronous").await;
    run.add_a_fourth_node(
        "tags: {nosync: true}\npostgresql: {recovery_conf: {recovery_min_apply_delay: 1h}}",
    )
    .await;
    run.until_logged("3", "ready to accept read-only").await;
    let refusal = run.try_cluster(&["upgrade"]).await.unwrap_err();
    assert!(refusal.contains("node3 is not in `larkwire.members`, so stop its Patroni"), "{refusal}");
    run.remove_the_fourth_node().await;

    let admin = run.admin(&standby).await;
    let startup = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'";
    let replay = pause(admin.query_one(startup, &[]).await.unwrap().get(0));
    let refusal = run.try_cluster(&["upgrade"]).await.unwrap_err();
    assert!(refusal.contains(&format!("node{standby} has not replayed a commit")), "{refusal}");
    drop(replay);
    run.until_resumed(Instant::now(), "the refusals").await;
    finish(run).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn no_patroni_stays_in_a_shard_of_another_release() {
    let run = Run::on_release(V0_2_0, &[]).await;
    let standby = run.ask("synchronous").await;
    let earlier = run.file(&standby, "earlier-conf");
    let aside = run.file(&standby, "aside");
    let has_exited = async |shut_out: usize| {
        let server = run.file(&standby, "disk/data/postmaster.pid");
        until("it exits", async || run.log_of(&standby).matches(IS_SHUT_OUT).count() > shut_out).await;
        run.cluster(&["kill", &standby]).await;
        let _ = fs::remove_file(server);
    };

    // As in a rolling upgrade.
    run.survive(&["kill", &standby]).await;
    fs::rename(&earlier, &aside).unwrap();
    run.cluster(&["start", &standby]).await;
    run.until_logged(&standby, "run 'larkwire-guard upgrade'").await;
    has_exited(1).await;
    fs::create_dir(&earlier).unwrap();
    for file in fs::read_dir(&aside).unwrap().map(Result::unwrap) {
        fs::hard_link(file.path(), earlier.join(file.file_name())).unwrap();
    }
    run.cluster(&["start", &standby]).await;
    run.until_healthy().await;

    run.cluster(&["upgrade"]).await;
    run.until_resumed(Instant::now(), "the upgrade").await;
    assert!(NODES.iter().all(|node| run.log_of(node).contains(&format!("CRITICAL: {IS_SHUT_OUT}"))));
    run.survive(&["kill", &standby]).await;
    let shut_out = run.log_of(&standby).matches(IS_SHUT_OUT).count();
    fs::rename(&aside, &earlier).unwrap();
    run.cluster(&["start", &standby]).await;
    has_exited(shut_out).await;
    run.check().await;
}

/// Upgrades a shard. The second node's saved disk has other WAL under the live timeline's number.
async fn upgrade_with_a_twin_timeline() -> (Run, [String; 3]) {
    let run = Run::on_release(V0_2_0, &[]).await;
    let [primary, unheard, third] = run.roles().await;
    // It is promoted, and crashes before any other node hears of that.
    let admin = run.admin(&unheard).await;
    kill(run.process("patroni", &unheard), Signal::SIGSTOP).unwrap();
    admin.batch_execute("SELECT pg_promote(); SET synchronous_commit = local").await.unwrap();
    for _ in 0..12 {
        admin
            .batch_execute("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
            .await
            .unwrap();
    }
    for verb in ["kill", "save", "wipe", "start"] {
        run.cluster(&[verb, &unheard]).await;
    }
    run.until_healthy().await;
    run.cluster(&["upgrade"]).await;
    run.until_resumed(Instant::now(), "the upgrade").await;
    for node in [&primary, &unheard] {
        assert!(run.log_of(node).contains("selected new timeline ID: 2"));
    }
    (run, [primary, unheard, third])
}

/// Stops that shard, and gives the second node its saved disk.
async fn stop_with_a_twin_timeline() -> (Run, [String; 3]) {
    let (run, [primary, unheard, third]) = upgrade_with_a_twin_timeline().await;
    run.lose(&NODES).await;
    run.cluster(&["restore", &unheard]).await;
    (run, [primary, unheard, third])
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_running_standby_keeps_its_wal_when_a_candidate_has_an_abandoned_timeline() {
    const WAL_FILE: usize = 16 << 20;
    let (run, [primary, unheard, third]) = upgrade_with_a_twin_timeline().await;
    run.until_healthy().await;
    // From here on, only the third node can confirm a commit.
    run.survive(&["kill", &unheard]).await;

    // Its Patroni misses the race for the key. Its server runs on, with the gate open.
    let patroni = pause(run.process("patroni", &third).as_raw());
    run.lose(&[&primary]).await;
    run.cluster(&["restore", &unheard]).await;
    let candidate = run.first_to_log("counts as none");
    run.cluster(&["start", &unheard]).await;
    assert_eq!(candidate.await, unheard);

    let last_byte = "SELECT (pg_last_wal_replay_lsn() - '0/1')::int8";
    let last_byte: i64 = run.admin(&third).await.query_one(last_byte, &[]).await.unwrap().get(0);
    let (number, offset) = (last_byte as usize / WAL_FILE, last_byte as usize % WAL_FILE);
    let file = run.file(&third, &format!("disk/data/pg_wal/00000002{number:016X}"));
    let replayed = || fs::read(&file).unwrap()[..=offset].to_vec();
    let before = replayed();

    let refusals = || run.log_of(&third).matches("server is in hot standby mode").count();
    let earlier = refusals();
    drop(patroni);
    until("it has thrice declined to stream", async || {
        assert!(replayed() == before, "WAL that the standby had replayed has been overwritten");
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        refusals() >= earlier + 3
    })
    .await;
    run.survive(&["start", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_starting_node_streams_nothing_from_a_candidate_with_an_abandoned_timeline() {
    let (run, [primary, unheard, third]) = stop_with_a_twin_timeline().await;
    let streams = || run.log_of(&third).matches("started streaming").count();
    let before = streams();
    run.cluster(&["start", &unheard]).await;
    run.until_logged(&unheard, "counts as none").await;
    run.cluster(&["start", &third]).await;
    run.until_logged(&unheard, &format!("['node{third}'] hold more")).await;
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    assert_eq!(streams(), before, "its WAL has been overwritten");
    run.survive(&["start", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_disk_with_a_timeline_that_the_earlier_release_abandoned_wins_nothing_and_is_replaced() {
    let (run, [primary, unheard, third]) = stop_with_a_twin_timeline().await;
    run.cluster(&["start", &unheard]).await;
    run.cluster(&["start", &third]).await;
    run.survive(&["start", &primary]).await;
    run.until_healthy().await;
    assert_eq!(run.log_of(&unheard).matches(COPIED).count(), 2);
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn servers_that_outlive_the_earlier_releases_patronis_are_started_again_under_the_guard() {
    let run = Run::on_release(V0_1_0, &[]).await;
    // `down` ends every service in that folder.
    let orphans = run.folder.path().join("edges");
    fs::create_dir(&orphans).unwrap();
    for node in NODES {
        kill(run.process("patroni", node), Signal::SIGKILL).unwrap();
        fs::rename(run.file(node, "patroni.pid"), orphans.join(format!("{node}.pid"))).unwrap();
    }
    run.cluster(&["upgrade"]).await;
    for node in NODES {
        assert!(run.log_of(node).contains("stopping a server that was started without this guard"));
    }
    finish(run).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_backup_from_before_the_upgrade_leads_only_if_an_operator_forces_it() {
    let run = Run::on_release(V0_1_0, &[]).await;
    let [restored, others @ ..] = run.roles().await;
    run.survive(&["save", &restored]).await;
    run.cluster(&["upgrade"]).await;
    run.until_resumed(Instant::now(), "the upgrade").await;
    let edge = run.stop_paying().await;
    run.lose(&NODES).await;
    run.cluster(&["restore", &restored]).await;
    for node in &others {
        run.cluster(&["wipe", node]).await;
    }
    run.cluster(&["start", &restored]).await;
    run.until_logged(&restored, "is from before `larkwire-guard upgrade`, and counts as none").await;
    fs::write(run.file(&restored, "disk/data/larkwire.force"), "").unwrap();
    run.until_logged(&restored, "leading without proof").await;
    for node in &others {
        run.cluster(&["start", node]).await;
    }
    run.until_healthy().await;
    until_status(&edge, &attempt("from a third-party client"), larkwire_ledger::Status::MayBeLost).await;
}

mod release {
    use super::*;

    macro_rules! crashes {
        ($($name:ident: $release:ident, $step:ident, $disk:ident;)*) => {
            $(#[tokio::test]
            #[ignore = "needs Patroni; run `.ci/run upgrades`"]
            async fn $name() {
                crash_at($release, $step, Disk::$disk).await;
            })*
        };
    }

    crashes! {
        of_0_1_0_crashes_once_proved: V0_1_0, PROVED, Intact;
        of_0_1_0_crashes_once_stopped: V0_1_0, STOPPED, Intact;
        of_0_1_0_crashes_once_elected: V0_1_0, ELECTED, Intact;
        of_0_1_0_crashes_once_copying: V0_1_0, COPYING, Intact;
        of_0_1_0_crashes_once_copied: V0_1_0, COPIED, Intact;
        of_0_1_0_crashes_once_established: V0_1_0, ESTABLISHED, Intact;
        of_0_2_0_crashes_once_proved: V0_2_0, PROVED, Intact;
        of_0_2_0_crashes_once_stopped: V0_2_0, STOPPED, Intact;
        of_0_2_0_crashes_once_elected: V0_2_0, ELECTED, Intact;
        of_0_2_0_crashes_once_copying: V0_2_0, COPYING, Intact;
        of_0_2_0_crashes_once_copied: V0_2_0, COPIED, Intact;
        of_0_2_0_crashes_once_established: V0_2_0, ESTABLISHED, Intact;
        of_0_3_0_crashes_once_proved: V0_3_0, PROVED, Intact;
        of_0_3_0_crashes_once_stopped: V0_3_0, STOPPED, Intact;
        of_0_3_0_crashes_once_elected: V0_3_0, ELECTED, Intact;
        of_0_3_0_crashes_once_copying: V0_3_0, COPYING, Intact;
        of_0_3_0_crashes_once_copied: V0_3_0, COPIED, Intact;
        of_0_3_0_crashes_once_established: V0_3_0, ESTABLISHED, Intact;
        of_0_1_0_loses_the_primarys_disk_once_stopped: V0_1_0, STOPPED, Empty;
        of_0_1_0_gets_an_old_disk_once_established: V0_1_0, ESTABLISHED, Old;
        of_0_2_0_gets_an_old_disk_once_stopped: V0_2_0, STOPPED, Old;
        of_0_2_0_loses_the_primarys_disk_once_copied: V0_2_0, COPIED, Empty;
        of_0_3_0_gets_an_old_disk_once_elected: V0_3_0, ELECTED, Old;
        of_0_3_0_loses_the_primarys_disk_once_established: V0_3_0, ESTABLISHED, Empty;
    }
}
