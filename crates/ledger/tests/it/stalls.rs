//! Ordinary set-ups and faults in which an election or a trial has to come to an end.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Command;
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

/// Its copy stalls if the run has stalling disks.
async fn add_a_fourth_node(run: &Run, settings: &str) {
    const ADD: &str = "
import dataclasses, pathlib, sys, nodes
old = nodes.Cluster.load(pathlib.Path(sys.argv[1]))
hosts = [*old.settings.hosts, old.settings.hosts[0][:-1] + '3']
new = nodes.Cluster(old.folder, dataclasses.replace(old.settings, hosts=hosts, local=[0, 1, 2, 3]))
new.save()
node = new.nodes()[3]
node.prepare()
(node.folder / 'conf/3-etcd.yml').write_text(f'etcd3: {{hosts: [\"{hosts[0]}:{nodes.ETCD}\"]}}')
(node.folder / 'conf/4-test.yml').write_text(sys.argv[2])
(node.folder / 'stall').touch()
node.start()
";
    let mut add = Command::new("python3");
    add.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/cluster")).envs(preload(&run.folder));
    assert!(
        add.args(["-B", "-c", ADD]).arg(run.folder.path()).arg(settings).status().await.unwrap().success()
    );
}

const BYSTANDER: &str = "tags: {nosync: true, nofailover: true, failover_priority: 0}";
const DELAYED: &str = "postgresql: {recovery_conf: {recovery_min_apply_delay: 1h}}";

/// The reset adds it to the relay. A Patroni that is just starting exits if etcd refuses it then.
async fn connect_the_fourth_node(run: &Run) {
    until("it has its copy", async || run.log_of("3").contains("ready to accept read-only")).await;
    run.survive(&["reset"]).await;
}

/// Returns whether it streams meanwhile.
async fn until_the_fourth_node_holds_a_commit_back(run: &Run) -> bool {
    let (login, hosts) = run.url.split_once('@').unwrap();
    let network = hosts.split(':').next().unwrap().strip_suffix('0').unwrap();
    let url = format!("{}@{network}3:{PORT}/postgres", login.replace("//larkwire:", "//postgres:"));
    let admin = connect(&url).await;
    let waits = "SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay'";
    until("it holds one back", async || !admin.query(waits, &[]).await.unwrap().is_empty()).await;
    !admin.query("SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'", &[]).await.unwrap().is_empty()
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_fourth_node_that_no_commit_waits_for_may_replay_an_hour_late() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    // With the delay from the start, a commit in the last WAL of its copy would keep it from streaming for an hour.
    add_a_fourth_node(&run, BYSTANDER).await;
    connect_the_fourth_node(&run).await;
    let is_streaming =
        "SELECT FROM pg_stat_replication WHERE application_name = 'node3' AND state = 'streaming'";
    let admin = run.admin(&primary).await;
    until("it streams", async || !admin.query(is_streaming, &[]).await.unwrap().is_empty()).await;
    run.configure("3", DELAYED);
    assert!(until_the_fourth_node_holds_a_commit_back(&run).await);
    sleep(Duration::from_secs(2)).await;
    run.survive(&["kill", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn such_a_node_may_also_start_with_an_hours_wait_before_it() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    add_a_fourth_node(&run, &format!("{BYSTANDER}\n{DELAYED}")).await;
    connect_the_fourth_node(&run).await;
    until_the_fourth_node_holds_a_commit_back(&run).await;
    kill_server(&run, "3");
    until("it is back", async || run.log_of("3").matches("ready to accept read-only").count() > 1).await;
    until("it may stream", async || run.file("3", "disk/data/pg_service.conf").exists()).await;
    until_the_fourth_node_holds_a_commit_back(&run).await;
    sleep(Duration::from_secs(2)).await;
    run.survive(&["kill", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn such_a_node_passes_the_key_on_if_it_gets_it() {
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    add_a_fourth_node(&run, &format!("tags: {{nosync: true}}\n{DELAYED}")).await;
    connect_the_fourth_node(&run).await;
    until_the_fourth_node_holds_a_commit_back(&run).await;
    // Its guard is then the one that ends the lease.
    let guards = standbys.each_ref().map(|node| run.end_guards(node));
    run.cluster(&["kill", &primary]).await;
    let lost = Instant::now();
    until("it has the key", async || run.log_of("3").contains("ending the lease")).await;
    drop(guards);
    run.until_resumed(lost, "the primary's loss").await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_fourth_node_that_would_hold_up_a_failover_is_kept_out_until_it_is_tagged() {
    for (settings, cause) in
        [(DELAYED, "recovery_min_apply_delay"), ("tags: {replicatefrom: node1}", "replicatefrom")]
    {
        let run = Run::start(&[]).await;
        let primary = run.ask("primary").await;
        add_a_fourth_node(&run, settings).await;
        let (refusal, copy) = (format!("`{cause}` would hold up failovers"), "ready to accept read-only");
        until("it has tried", async || [&refusal, copy].iter().any(|it| run.log_of("3").contains(it))).await;
        run.survive(&["reset"]).await;
        sleep(Duration::from_secs(2)).await;
        run.survive(&["kill", &primary]).await;
        assert!(run.log_of("3").contains(&refusal));
        run.configure("3", BYSTANDER);
        until("it has its copy", async || run.log_of("3").contains(copy)).await;
        run.check().await;
    }
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_fourth_node_counts_only_once_it_has_its_copy() {
    let run = Run::with_stalling_disks().await;
    let primary = run.ask("primary").await;
    add_a_fourth_node(&run, "tags: {nofailover: true, failover_priority: 0}").await;
    until("it is halfway", async || run.file("3", "stalled").exists()).await;
    run.survive(&["reset"]).await;
    sleep(Duration::from_secs(2)).await;
    run.survive(&["kill", &primary]).await;

    fs::remove_file(run.file("3", "stall")).unwrap();
    until("it has joined", async || run.log_of("3").contains("started streaming WAL")).await;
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
