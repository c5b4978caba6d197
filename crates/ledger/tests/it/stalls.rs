//! Ordinary set-ups and faults in which an election or a trial has to come to an end.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::sleep;

use crate::support::*;

fn kill_server(run: &Run, node: &str) {
    let pid = fs::read_to_string(run.file(node, "disk/data/postmaster.pid")).unwrap();
    kill(Pid::from_raw(pid.lines().next().unwrap().parse().unwrap()), Signal::SIGKILL).unwrap();
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_standby_that_may_not_lead_hands_its_wal_to_the_one_that_may() {
    let run = Run::start(&[]).await;
    let [primary, heir, tagged] = run.roles().await;
    let is_no_voter = run.first_to_log("quorum to 0 of 1");
    run.configure(&tagged, "tags: {nofailover: true, failover_priority: 0}");
    is_no_voter.await;
    let (admin, ahead) = (run.admin(&primary).await, run.admin(&tagged).await);
    run.cluster(&["cut", &heir]).await;
    let write = "SET synchronous_commit = local; SELECT pg_switch_wal(); CREATE TABLE unconfirmed ()";
    admin.batch_execute(write).await.unwrap();
    until("it is ahead", async || ahead.batch_execute("TABLE unconfirmed").await.is_ok()).await;
    run.lose(&[&primary]).await;
    run.until_resumed(Instant::now(), "the primary's loss").await;
    assert_eq!(run.ask("primary").await, heir);
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_candidate_whose_server_dies_gives_up_its_election() {
    let run = Run::start(&[]).await;
    let [primary, candidate, third] = run.roles().await;
    let is_held_back = run.first_to_log("no proof yet");
    run.lose(&[&third, &primary]).await;
    assert_eq!(is_held_back.await, candidate);
    kill_server(&run, &candidate);
    run.cluster(&["start", &third]).await;
    run.survive(&["start", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_guard_that_dies_during_a_trial_is_started_again() {
    let run = Run::start(&[]).await;
    let [_, candidate, _] = run.roles().await;
    let guards = run.end_guards(&candidate);
    run.cluster(&["switchover", &candidate]).await;
    until("it leads", async || run.ask("primary").await == candidate).await;
    // By then Patroni has no change of its own left to make.
    sleep(Duration::from_secs(8)).await;
    assert!(run.try_cluster(&["healthy"]).await.is_err());
    drop(guards);
    run.until_resumed(Instant::now(), "the guard's death").await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_guard_that_dies_as_it_inherits_trust_leaves_that_to_the_next() {
    const DIE_THEN: &str = "
import os, pathlib
def write_text(path, text, write=pathlib.Path.write_text):
    if path.name.startswith('larkwire.') and path.with_name('standby.signal').exists():
        os._exit(os.write(2, b'the guard has died'))
    return write(path, text)
pathlib.Path.write_text = write_text";
    let run = Run::start(&[]).await;
    let [primary, candidate, down] = run.roles().await;
    run.survive(&["kill", &down]).await;
    drop(run.end_guards(&primary));
    let dying = run.prefix_hook(&primary, "larkwire-guard", DIE_THEN);
    let has_died = run.first_to_log("the guard has died");
    run.cluster(&["switchover", &candidate]).await;
    assert_eq!(has_died.await, primary);
    drop(dying);
    run.until_resumed(Instant::now(), "the guard's death").await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn two_nodes_go_on_after_a_long_outage_of_etcd() {
    let run = Run::start(&[]).await;
    let [primary, standby, down] = run.roles().await;
    run.survive(&["kill", &down]).await;
    let is_restarted = run.first_to_log("entering standby mode");
    let etcds = [&standby, &down].map(|node| run.process("etcd", node));
    etcds.iter().for_each(|&etcd| kill(etcd, Signal::SIGSTOP).unwrap());
    assert_eq!(is_restarted.await, primary);
    // Longer than a server may stay stopped and still be trusted.
    sleep(Duration::from_secs(61)).await;
    etcds.iter().for_each(|&etcd| kill(etcd, Signal::SIGCONT).unwrap());
    run.until_resumed(Instant::now(), "etcd's return").await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_shard_goes_on_once_a_lost_etcd_is_founded_anew_as_the_manual_says() {
    const START: &str = "
import pathlib, sys, nodes
cluster = nodes.Cluster.load(pathlib.Path(sys.argv[1]))
cluster.settings.etcd_flags['initial-cluster-token'] = 'second'
for node in cluster.nodes():
    node.etcd.kill()
    nodes.remove(node.folder / 'etcd')
    node.start_etcd()
for node in cluster.nodes():
    nodes.retry(node.check_etcd, 60)
";
    // Behind the relay, Patroni would keep to the API that etcd names in its first seconds.
    let run = Run::start(&["--direct"]).await;
    let [_, second, _] = run.roles().await;
    run.cluster(&["switchover", &second]).await;
    run.until_logged(&second, "established timeline 2").await;
    run.until_healthy().await;
    let is_demoted = run.first_to_log("entering standby mode");
    for node in ["0", "1", "2"] {
        kill(run.process("etcd", node), Signal::SIGKILL).unwrap();
    }
    is_demoted.await;
    run.run_in_rig(START, "").await;
    run.until_resumed(Instant::now(), "etcd's return").await;
    run.until_healthy().await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}
