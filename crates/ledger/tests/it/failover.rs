//! Nodes that are killed, paused, cut off or full, under Patroni.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use larkwire_ledger::Options;
use nix::sys::signal::{Signal, kill};

use crate::support::*;

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_killed_primary_is_replaced_and_returns_with_its_clock_hours_ahead() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    run.survive(&["kill", &primary]).await;
    run.cluster(&["start", &primary, "+30h"]).await;
    run.until_healthy().await;

    // With both standbys so far ahead, the next failover is a jump of more than the retention.
    let [successor, standbys @ ..] = run.roles().await;
    let other = standbys.iter().find(|&node| *node != primary).unwrap();
    run.survive(&["kill", other]).await;
    run.cluster(&["start", other, "+30h"]).await;
    run.until_healthy().await;
    run.survive(&["kill", &successor]).await;
    assert_ne!(run.ask("primary").await, successor);
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_paused_primary_is_replaced_and_answers_nothing_when_it_wakes() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    run.survive(&["pause", &primary]).await;
    run.survive(&["resume", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_is_cut_off_is_replaced_and_rejoins() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    run.survive(&["cut", &primary]).await;
    run.survive(&["heal", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

async fn lose_the_primary_with_the_first_of_etcds_hosts(use_proxies: bool) {
    // Without the relay, each node knows all of etcd's hosts.
    let run = Run::start(&["--direct", "--any-etcd"]).await;
    assert_eq!(run.ask("primary").await, "0");
    // The hook before a promotion reads Patroni's settings anew.
    for standby in [1, 2] {
        let file = run.folder.path().join(format!("node{standby}/conf/3-etcd.yml"));
        std::fs::write(file, format!("etcd3: {{use_proxies: {use_proxies}}}")).unwrap();
    }
    kill(run.process("etcd", "0"), Signal::SIGSTOP).unwrap();
    run.survive(&["pause", "0"]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_primary_that_is_lost_with_the_first_of_etcds_hosts_is_replaced() {
    lose_the_primary_with_the_first_of_etcds_hosts(false).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_is_replaced_too_if_patroni_takes_those_hosts_for_proxies() {
    lose_the_primary_with_the_first_of_etcds_hosts(true).await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn it_is_replaced_too_if_each_node_prefers_its_own_etcd_and_the_lost_one_led() {
    const LEADER: &str = "
import pathlib, sys, nodes
cluster = nodes.Cluster.load(pathlib.Path(sys.argv[1]))
def ask(node, call, body='{}'):
    return nodes.fetch(f'http://{node.host}:{nodes.ETCD}/v3/maintenance/{call}', body.encode(), 10)
def hand_over():
    status = ask(cluster.nodes()[int(sys.argv[2])], 'status')
    own = status.get('header', {}).get('member_id')
    if not own or status.get('leader') != own:
        for node in cluster.nodes():
            ask(node, 'transfer-leadership', f'{{\"targetID\": \"{own}\"}}')
        raise nodes.ClusterError('another etcd leads')
nodes.retry(hand_over, 60)
";
    let run = Run::start(&["--direct"]).await;
    let primary = run.ask("primary").await;
    run.run_in_rig(LEADER, &primary).await;
    kill(run.process("etcd", &primary), Signal::SIGSTOP).unwrap();
    run.survive(&["pause", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn standbys_end_a_primarys_lease_only_if_none_of_them_hears_it() {
    const ENDED: &str = "ending the lease";
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    let has_been_ended = || standbys.iter().any(|standby| run.log_of(standby).contains(ENDED));

    // The standbys can reach neither the primary's PostgreSQL nor its Patroni, but WAL still flows.
    let admin = run.admin(&primary).await;
    let file = run.folder.path().join(format!("node{primary}/disk/data/pg_hba.conf"));
    let rules = std::fs::read_to_string(&file).unwrap();
    let set_rules = async |rules: &str| {
        std::fs::write(&file, rules).unwrap();
        admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    };
    set_rules(&format!("host postgres all all reject\n{rules}")).await;
    let patroni = run.process("patroni", &primary);
    kill(patroni, Signal::SIGSTOP).unwrap();
    tokio::time::sleep(Duration::from_secs(8)).await;
    set_rules(&rules).await;
    kill(patroni, Signal::SIGCONT).unwrap();
    assert!(!has_been_ended());

    run.until_healthy().await;
    run.survive(&["cut", &primary]).await;
    assert!(has_been_ended());
    run.survive(&["heal", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_deposed_primary_that_nobody_demotes_is_left_and_answers_nothing() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    let old_url = run.url_of(&primary);
    let loyal = open_with(&old_url, Options::default()).await;

    // With only its Patroni stopped, PostgreSQL goes on as a primary after its successor has taken over.
    kill(run.process("patroni", &primary), Signal::SIGSTOP).unwrap();
    let paused = Instant::now();
    until("it is deposed", async || run.try_cluster(&["primary"]).await.is_ok_and(|new| new != primary))
        .await;
    println!("a successor was promoted {:.1?} after its Patroni stopped", paused.elapsed());
    run.until_resumed(Instant::now(), "the promotion").await;

    let unheard_of = attempt("paid elsewhere");
    let successor = open(&run.url).await;
    pay(&successor, &unheard_of).await;
    assert!(loyal.status(&unheard_of).await.is_err());

    // That error proves something only if the old server still takes itself for the primary.
    let old = connect(&old_url).await;
    assert!(!old.query_one("SELECT pg_is_in_recovery()", &[]).await.unwrap().get::<_, bool>(0));
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_successor_whose_checkpointer_is_held_up_confirms_nothing_until_it_has_a_standby() {
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    let mut pauses = Vec::new();
    for standby in &standbys {
        pauses.push(pause_checkpointer(&run.admin(standby).await).await);
    }
    run.survive(&["kill", &primary]).await;
    let successor = run.ask("primary").await;
    let third = standbys.into_iter().find(|node| *node != successor).unwrap();
    run.cluster(&["kill", &third]).await;

    let alone = Instant::now();
    let (admin, writer) = (run.admin(&successor).await, run.admin(&successor).await);
    let commit = tokio::spawn(async move { writer.batch_execute("CREATE TABLE probe ()").await });
    let waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'CREATE TABLE%'";
    until("a commit waits for a standby", async || !admin.query(waiting, &[]).await.unwrap().is_empty())
        .await;
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert!(!commit.is_finished() && !run.has_confirmed_one_begun_after(alone), "a commit is on one disk");
    drop(pauses);
    run.survive(&["start", &third]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn edges_follow_a_failover_from_one_gatherer_to_the_next() {
    let run = Run::start(&[]).await;
    let urls = ["0", "1", "2"].map(|node| run.url_of(node));
    let _gatherers = join_all(urls.iter().map(|url| Gathering::start(url))).await;
    let until_gathered_at = async |node: &str| {
        let url = format!("{}?application_name=larkwire", run.url_of(node));
        until_gathered(&run.load.edges[0], &url).await;
    };

    let primary = run.ask("primary").await;
    until_gathered_at(&primary).await;
    run.survive(&["pause", &primary]).await;
    until_gathered_at(&run.ask("primary").await).await;
    run.survive(&["resume", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_primary_with_a_full_disk_loses_nothing() {
    let run = Run::start(&["--disk-mb=300"]).await;
    let primary = run.ask("primary").await;
    // Otherwise it would give way before any write had failed.
    let guards = run.end_guards(&primary);
    run.cluster(&["fill", &primary]).await;
    until("payments fail", async || run.load.errors.load(Relaxed) > 0 || !run.load.edges[0].is_available())
        .await;
    drop(guards);
    run.survive(&["free", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_primary_with_a_full_disk_gives_way_and_rejoins_once_it_has_room() {
    let run = Run::start(&["--disk-mb=300"]).await;
    let primary = run.ask("primary").await;
    let is_replaced = run.first_to_log("established timeline");
    run.cluster(&["fill", &primary]).await;
    let filled = Instant::now();
    assert_ne!(is_replaced.await, primary);
    run.until_resumed(Instant::now(), "the election").await;
    assert!(filled.elapsed() < Run::RESUME_WITHIN);
    run.cluster(&["free", &primary]).await;
    run.until_healthy().await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn a_candidate_with_a_full_disk_passes_the_key_on_and_votes() {
    assert_that_a_full_candidate_votes(1).await;
}

#[tokio::test]
#[ignore = "needs Patroni and root; run crates/ledger/cluster/test.sh"]
async fn so_does_one_whose_full_disk_loses_the_room_that_its_guard_has_freed() {
    assert_that_a_full_candidate_votes(2).await;
}

async fn assert_that_a_full_candidate_votes(fills: usize) {
    let run = Run::start(&["--disk-mb=300"]).await;
    let [primary, full, healthy] = run.roles().await;
    // Its disk fills once it has the key. Any sooner, and replay could stop its server.
    let wait = "import os, sys, time
while 'promote' in sys.argv and not os.path.exists(os.path.expanduser('~/go')): time.sleep(0.1)";
    let hook = run.prefix_hook(&full, "larkwire-guard", wait);
    let guards = run.end_guards(&healthy);
    run.cluster(&["kill", &primary]).await;
    run.until_logged(&full, "ending the lease").await;
    drop(guards);
    for _ in 0..fills {
        run.cluster(&["fill", &full]).await;
        // A guard looks at its disk once a second.
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
    let leads = run.first_to_log("larkwire-guard: leading");
    std::fs::write(run.file(&full, "go"), "").unwrap();
    assert_eq!(leads.await, healthy);
    drop(hook);
    run.survive(&["start", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_shard_fails_over_after_more_has_been_written_than_etcd_can_hold() {
    let run = Run::start(&["--etcd=quota-backend-bytes=300000", "--etcd=auto-compaction-retention=0"]).await;
    // As the machine's other shards would, at 5 kB a second.
    const WRITE: &str = "
import pathlib, sys, time, nodes
node = nodes.Cluster.load(pathlib.Path(sys.argv[1])).nodes()[0]
for _ in range(300):
    node.change_etcd('put', key='/service/other/status', value='x' * 1000)
    time.sleep(0.2)
";
    run.run_in_rig(WRITE, "").await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    run.check().await;
}
