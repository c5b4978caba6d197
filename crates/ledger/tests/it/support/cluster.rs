//! One shard of three nodes under Patroni, while three edges race on every key.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use larkwire_ledger::operator::Operator;
use larkwire_ledger::{Attempt, Decision, Ledger, Options, Reclaim, Stamp, Status};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::*;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/cluster/cluster");
/// The promise: payments resume by themselves within this.
const RESUME_WITHIN: Duration = Duration::from_secs(45);

pub(crate) struct Run {
    pub(crate) folder: TempDir,
    pub(crate) url: String,
    pub(crate) load: Arc<Load>,
    tasks: Mutex<JoinSet<()>>,
}

pub(crate) struct Load {
    pub(crate) edges: Vec<Ledger>,
    stamp: Option<Stamp>,
    next_key: AtomicU64,
    pub(crate) errors: AtomicU64,
    stop: AtomicBool,
    /// Each granted claim stands for an execution, and this is its response.
    executed: Mutex<HashMap<u64, String>>,
    /// When the latest payment that each edge confirmed was begun.
    confirmed: Mutex<[Instant; 3]>,
}

impl Run {
    pub(crate) async fn start(flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let owner = format!("--owner={}", std::process::id());
        let url = script(&folder, &[&["up", "--shards=1", &owner], flags].concat()).await.unwrap();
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
    pub(crate) fn url_of(&self, node: &str) -> String {
        let (login, hosts) = self.url.split_once('@').unwrap();
        format!("{login}@{}/larkwire", hosts.split([',', '/']).nth(node.parse().unwrap()).unwrap())
    }

    pub(crate) async fn admin(&self, node: &str) -> Client {
        connect(&self.url_of(node).replace("//larkwire:", "//postgres:")).await
    }

    /// The primary, and then its two standbys.
    pub(crate) async fn roles(&self) -> [String; 3] {
        let primary: u32 = self.ask("primary").await.parse().unwrap();
        [0, 1, 2].map(|offset| ((primary + offset) % 3).to_string())
    }

    pub(crate) fn has_confirmed_one_begun_after(&self, time: Instant) -> bool {
        self.load.confirmed.lock().iter().any(|&begun| begun > time)
    }

    /// The process of `patroni` or `etcd` on a node.
    pub(crate) fn process(&self, service: &str, node: &str) -> Pid {
        let keeper =
            std::fs::read_to_string(self.folder.path().join(format!("node{node}/{service}.pid"))).unwrap();
        let keeper = keeper.split(' ').next().unwrap();
        let children = std::fs::read_to_string(format!("/proc/{keeper}/task/{keeper}/children")).unwrap();
        Pid::from_raw(children.split(' ').next().unwrap().parse().unwrap())
    }

    pub(crate) fn log_of(&self, node: &str) -> String {
        std::fs::read_to_string(self.folder.path().join(format!("node{node}/patroni.log"))).unwrap()
    }

    pub(crate) async fn survive(&self, fault: &[&str]) {
        self.cluster(fault).await;
        self.until_resumed(Instant::now(), fault[0]).await;
    }

    pub(crate) async fn until_resumed(&self, since: Instant, cause: &str) {
        while self.load.confirmed.lock().iter().any(|&begun| begun <= since) {
            assert!(since.elapsed() < RESUME_WITHIN, "payments did not resume after {cause}");
            sleep(Duration::from_millis(50)).await;
        }
        println!("every edge confirmed a new payment {:.1?} after {cause}", since.elapsed());
    }

    /// Returns one of the edges.
    pub(crate) async fn stop_paying(&self) -> Ledger {
        self.load.stop.store(true, Relaxed);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.join_all().await;
        self.load.edges[0].clone()
    }

    /// No key ran twice, every one that ran has its response, and none is left in doubt.
    pub(crate) async fn check(self) {
        self.stop_paying().await;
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

    pub(crate) async fn until_healthy(&self) {
        self.cluster(&["healthy", "--wait=120"]).await;
    }

    /// Patroni takes a moment to publish a new role.
    pub(crate) async fn ask(&self, role: &str) -> String {
        until("the role is filled", async || self.try_cluster(&[role]).await.is_ok()).await;
        self.cluster(&[role]).await
    }

    pub(crate) async fn cluster(&self, args: &[&str]) -> String {
        self.try_cluster(args).await.unwrap()
    }

    pub(crate) async fn try_cluster(&self, args: &[&str]) -> Result<String, String> {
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
