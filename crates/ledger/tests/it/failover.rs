//! Faults in a cluster of three nodes under Patroni, while three edges race on every key.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Decision, Ledger, Options, Reclaim, Stamp, Status};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::support::*;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/cluster/cluster");
/// The promise: payments resume by themselves within this.
const RESUME_WITHIN: Duration = Duration::from_secs(45);

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_killed_primary_is_replaced_and_returns_with_its_clock_hours_ahead() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    run.survive(&["kill", &primary]).await;
    run.cluster(&["start", &primary, "+30h"]).await;
    run.until_healthy().await;

    // Make it the synchronous standby, and then the primary: a jump of more than the retention.
    let standby = run.ask("synchronous").await;
    run.survive(&["kill", &standby]).await;
    run.cluster(&["start", &standby]).await;
    run.until_healthy().await;
    run.survive(&["kill", &run.ask("primary").await]).await;
    assert_eq!(run.ask("primary").await, primary);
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

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_deposed_primary_that_nobody_demotes_is_left_and_answers_nothing() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    let old_url = run.url_of(&primary);
    let loyal = open_with(&old_url, Options::default()).await;

    // With only its Patroni stopped, PostgreSQL goes on as a primary after its successor has taken over.
    let keeper =
        std::fs::read_to_string(run.folder.path().join(format!("node{primary}/patroni.pid"))).unwrap();
    let keeper = keeper.split(' ').next().unwrap();
    let children = std::fs::read_to_string(format!("/proc/{keeper}/task/{keeper}/children")).unwrap();
    kill(Pid::from_raw(children.split(' ').next().unwrap().parse().unwrap()), Signal::SIGSTOP).unwrap();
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
    let (primary, successor) = (run.ask("primary").await, run.ask("synchronous").await);
    let third = ["0", "1", "2"].into_iter().find(|&node| node != primary && node != successor).unwrap();
    let admin = connect(&run.url_of(&successor).replace("//larkwire:", "//postgres:")).await;
    let pause = pause_checkpointer(&admin).await;
    run.cluster(&["kill", third]).await;
    run.cluster(&["kill", &primary]).await;

    let alone = Instant::now();
    let waiting =
        "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'larkwire'";
    until("an edge's commit waits for a standby", async || {
        assert!(run.load.confirmed.lock().iter().all(|&begun| begun <= alone), "a payment is on one disk");
        !admin.query(waiting, &[]).await.unwrap().is_empty()
    })
    .await;
    drop(pause);
    run.survive(&["start", third]).await;
    run.check().await;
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
    run.cluster(&["fill", &primary]).await;
    until("payments fail", async || run.load.errors.load(Relaxed) > 0 || !run.load.edges[0].is_available())
        .await;
    run.survive(&["free", &primary]).await;
    run.check().await;
}

struct Run {
    folder: TempDir,
    url: String,
    load: Arc<Load>,
    tasks: Mutex<JoinSet<()>>,
}

struct Load {
    edges: Vec<Ledger>,
    stamp: Option<Stamp>,
    next_key: AtomicU64,
    errors: AtomicU64,
    stop: AtomicBool,
    /// Each granted claim stands for an execution, and this is its response.
    executed: Mutex<HashMap<u64, String>>,
    /// When the latest payment that each edge confirmed was begun.
    confirmed: Mutex<[Instant; 3]>,
}

impl Run {
    async fn start(flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let owner = format!("--owner={}", std::process::id());
        let url = script(&folder, &[&["up", &owner], flags].concat()).await.unwrap();
        let edges = join_all((0..3).map(|_| open_with(&url, Options::default()))).await;
        let load = Arc::new(Load {
            stamp: edges[0].stamp(),
            edges,
            next_key: 0.into(),
            errors: 0.into(),
            stop: false.into(),
            executed: Mutex::default(),
            confirmed: Mutex::new([Instant::now(); 3]),
        });
        let tasks = Mutex::new((0..8).map(|_| load.clone().pay_until_stopped()).collect());
        let run = Self { folder, url, load, tasks };
        run.until_resumed(Instant::now(), "the start").await;
        run
    }

    /// The ledger's URL with only that node in it.
    fn url_of(&self, node: &str) -> String {
        let (login, hosts) = self.url.split_once('@').unwrap();
        format!("{login}@{}/larkwire", hosts.split([',', '/']).nth(node.parse().unwrap()).unwrap())
    }

    async fn survive(&self, fault: &[&str]) {
        self.cluster(fault).await;
        self.until_resumed(Instant::now(), fault[0]).await;
    }

    async fn until_resumed(&self, since: Instant, cause: &str) {
        while self.load.confirmed.lock().iter().any(|&begun| begun <= since) {
            assert!(since.elapsed() < RESUME_WITHIN, "payments did not resume after {cause}");
            sleep(Duration::from_millis(50)).await;
        }
        println!("every edge confirmed a new payment {:.1?} after {cause}", since.elapsed());
    }

    /// No key ran twice, every one that ran has its response, and none is left in doubt.
    async fn check(self) {
        self.load.stop.store(true, Relaxed);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.join_all().await;
        for edge in &self.load.edges {
            until("its work is durable", async || edge.flush().await.is_ok()).await;
        }
        let (ledger, executed) = (open(&self.url).await, self.load.executed.lock().clone());
        join_all((0..self.load.next_key.load(Relaxed)).map(async |key| {
            let expected = executed.get(&key).map_or(Status::Absent, |body| Status::Completed(receipt(body)));
            assert_eq!(ledger.status(&self.load.attempt(key)).await, Ok(expected), "key {key}");
        }))
        .await;
        assert!(Operator::open(&self.url).await.unwrap().list().await.unwrap().is_empty());
        assert_eq!(ledger.stamp().unwrap().ledger, self.load.stamp.unwrap().ledger, "commits were lost");
        println!("{} payments ran once each", executed.len());
    }

    async fn until_healthy(&self) {
        self.cluster(&["healthy", "--wait=120"]).await;
    }

    /// Patroni takes a moment to publish a new role.
    async fn ask(&self, role: &str) -> String {
        until("the role is filled", async || self.try_cluster(&[role]).await.is_ok()).await;
        self.cluster(&[role]).await
    }

    async fn cluster(&self, args: &[&str]) -> String {
        self.try_cluster(args).await.unwrap()
    }

    async fn try_cluster(&self, args: &[&str]) -> Result<String, String> {
        script(&self.folder, args).await
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _ = std::process::Command::new(SCRIPT).arg(self.folder.path()).arg("down").status();
        // The logs explain a failure.
        self.folder.disable_cleanup(std::thread::panicking());
    }
}

async fn script(folder: &TempDir, args: &[&str]) -> Result<String, String> {
    let output = Command::new(SCRIPT).arg(folder.path()).args(args).output().await.unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

impl Load {
    async fn pay_until_stopped(self: Arc<Self>) {
        while !self.stop.load(Relaxed) {
            let key = self.next_key.fetch_add(1, Relaxed);
            let edges = (0..3).map(|offset| (key as usize + offset) % 3);
            join_all(edges.map(|edge| self.try_to_pay(edge, key))).await;
            sleep(Duration::from_millis(40)).await;
        }
    }

    async fn try_to_pay(&self, edge: usize, key: u64) {
        let begun = Instant::now();
        match self.edges[edge].claim(&self.attempt(key), &payment(), Reclaim::Never).await {
            Ok(Decision::Claimed(claim)) => {
                let body = format!("key {key} on edge {edge}");
                assert_eq!(self.executed.lock().insert(key, body.clone()), None, "key {key} ran twice");
                // The backend's time, so that every fault finds some claims open.
                sleep(Duration::from_millis(20)).await;
                if claim.complete(&receipt(&body)).await.is_ok() {
                    let latest = &mut self.confirmed.lock()[edge];
                    *latest = begun.max(*latest);
                }
            }
            Ok(Decision::Refused(Status::Completed(response))) => {
                assert_eq!(response, receipt(&self.executed.lock()[&key]));
            }
            Ok(Decision::Refused(status)) => {
                assert!(matches!(status, Status::Running | Status::InDoubt), "{status:?}")
            }
            Err(_) => drop(self.errors.fetch_add(1, Relaxed)),
        }
    }

    fn attempt(&self, key: u64) -> Attempt {
        Attempt { stamp: self.stamp, ..attempt(&key.to_string()) }
    }
}
