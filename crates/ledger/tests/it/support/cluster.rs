//! One shard of three nodes under Patroni, while three edges race on every key.

use std::collections::HashMap;
use std::path::PathBuf;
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
use tokio_postgres::Client;

use super::*;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/cluster/cluster");
const PRELOAD: &str = "stalling_disk.so";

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
    /// The promise: payments resume by themselves within this.
    pub(crate) const RESUME_WITHIN: Duration = Duration::from_secs(45);

    pub(crate) async fn start(flags: &[&str]) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), flags).await
    }

    /// Its nodes have the faults of `stalling_disk.c`.
    pub(crate) async fn with_stalling_disks() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/it/stalling_disk.c");
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", source, "-o"]).arg(folder.path().join(PRELOAD));
        assert!(compile.status().await.unwrap().success());
        Self::start_in(folder, &[]).await
    }

    async fn start_in(folder: TempDir, flags: &[&str]) -> Self {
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

    /// Starts a node 3, with the others' settings and then these.
    pub(crate) async fn add_a_fourth_node(&self, settings: &str) {
        const ADD: &str = "
import dataclasses, pathlib, sys, nodes
old = nodes.Cluster.load(pathlib.Path(sys.argv[1]))
hosts = [*old.settings.hosts[:3], old.settings.hosts[0][:-1] + '3']
new = nodes.Cluster(old.folder, dataclasses.replace(old.settings, hosts=hosts, local=[0, 1, 2, 3]))
new.save()
node = new.nodes()[3]
node.patronis().kill()
node.prepare()
for conf in node.folder.glob('*conf'):
    (conf / '3-etcd.yml').write_text(f'etcd3: {{hosts: [\"{hosts[0]}:{nodes.ETCD}\"]}}')
    (conf / '4-test.yml').write_text(sys.argv[2])
node.start()
";
        self.run_in_rig(ADD, settings).await;
    }

    pub(crate) async fn run_in_rig(&self, program: &str, argument: &str) {
        let mut python = Command::new("python3");
        python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/cluster"));
        python.args(["-B", "-c", program]).arg(self.folder.path()).arg(argument);
        assert!(python.status().await.unwrap().success());
    }

    pub(crate) async fn until_logged(&self, node: &str, text: &str) {
        until(&format!("node {node} logs \"{text}\""), async || self.log_of(node).contains(text)).await;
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

    pub(crate) fn file(&self, node: &str, name: &str) -> PathBuf {
        self.folder.path().join(format!("node{node}/{name}"))
    }

    /// Gives the node's Patroni further settings, in place of those of the last call.
    pub(crate) fn configure(&self, node: &str, settings: &str) {
        std::fs::write(self.file(node, "conf/3-test.yml"), settings).unwrap();
        kill(self.process("patroni", node), Signal::SIGHUP).unwrap();
    }

    /// Has one of the node's hooks begin with `line`, until the result is dropped.
    pub(crate) fn prefix_hook(&self, node: &str, hook: &str, line: &str) -> impl Sized + use<> {
        struct Original(PathBuf, String);
        impl Drop for Original {
            fn drop(&mut self) {
                let draft = self.0.with_extension("new");
                std::fs::copy(&self.0, &draft).unwrap();
                std::fs::write(&draft, &self.1).unwrap();
                std::fs::rename(draft, &self.0).unwrap();
            }
        }
        let path = self.file(node, &format!("bin/{hook}"));
        let program = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, program.replacen('\n', &format!("\n{line}\n"), 1)).unwrap();
        Original(path, program)
    }

    /// Starts a killed node with its hooks as they are. An ordinary start puts fresh ones in place.
    pub(crate) async fn start_with_its_hooks(&self, node: &str) {
        const START: &str = "
import pathlib, sys, nodes
nodes.Cluster.load(pathlib.Path(sys.argv[1])).nodes()[int(sys.argv[2])].members()[0].start()
";
        self.run_in_rig(START, node).await;
    }

    /// Starts a killed node, one of whose hooks begins with `line` from the first.
    pub(crate) async fn start_with_prefixed_hook(&self, node: &str, hook: &str, line: &str) {
        const START: &str = "
import pathlib, sys, nodes
index, hook, line = sys.argv[2].split(' ', 2)
node = nodes.Cluster.load(pathlib.Path(sys.argv[1])).nodes()[int(index)]
path = node.folder / 'bin' / hook
path.write_text(path.read_text().replace('\\n', f'\\n{line}\\n', 1))
node.members()[0].start()
";
        self.run_in_rig(START, &format!("{node} {hook} {line}")).await;
    }

    /// Kills the node's `larkwire-guard follow`. Any other dies as it starts, until the result is dropped.
    pub(crate) fn end_guards(&self, node: &str) -> impl Sized + use<> {
        let hook =
            self.prefix_hook(node, "larkwire-guard", "import sys; 'follow' in sys.argv and sys.exit()");
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.process("patroni", node))).unwrap();
        let children =
            threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("children")).ok());
        for child in children.collect::<String>().split_whitespace() {
            if std::fs::read_to_string(format!("/proc/{child}/cmdline")).is_ok_and(|it| it.contains("follow"))
            {
                let _ = kill(Pid::from_raw(child.parse().unwrap()), Signal::SIGKILL);
            }
        }
        hook
    }

    /// Kills the nodes at one instant, and drops whatever a cut was holding back, as a network would. It ends every cut.
    pub(crate) async fn lose(&self, nodes: &[&str]) {
        if !nodes.is_empty() {
            self.cluster(&[&["lose"], nodes].concat()).await;
        }
        self.cluster(&["reset"]).await;
    }

    /// Returns once payments have resumed.
    pub(crate) async fn lose_the_primary_with_wal_of_its_own(&self) {
        let primary = self.strand_wal().await;
        self.lose(&[&primary]).await;
        self.until_resumed(Instant::now(), "the primary's loss").await;
    }

    /// Cuts both standbys off, and has the primary write 10 MB. Returns the primary.
    pub(crate) async fn strand_wal(&self) -> String {
        let [primary, standbys @ ..] = self.roles().await;
        let admin = self.admin(&primary).await;
        // The end of that WAL is to be in the same file as the fork.
        admin.batch_execute("SELECT pg_switch_wal()").await.unwrap();
        self.until_resumed(Instant::now(), "a new WAL file").await;
        admin.batch_execute("SET synchronous_commit = local").await.unwrap();
        for standby in &standbys {
            self.cluster(&["cut", standby]).await;
        }
        admin
            .batch_execute("SELECT pg_logical_emit_message(true, 'test', repeat('x', 10000000))")
            .await
            .unwrap();
        primary
    }

    /// Waits for the first node to log `text` from now on, and returns it.
    pub(crate) fn first_to_log(&self, text: &'static str) -> impl Future<Output = String> {
        let counts = move || ["0", "1", "2"].map(|node| self.log_of(node).matches(text).count());
        let before = counts();
        async move {
            until(&format!("a node logs \"{text}\""), async || counts() != before).await;
            counts().iter().zip(before).position(|(now, before)| *now != before).unwrap().to_string()
        }
    }

    pub(crate) fn log_of(&self, node: &str) -> String {
        std::fs::read_to_string(self.file(node, "patroni.log")).unwrap()
    }

    pub(crate) async fn survive(&self, fault: &[&str]) {
        self.cluster(fault).await;
        self.until_resumed(Instant::now(), fault[0]).await;
    }

    pub(crate) async fn until_resumed(&self, since: Instant, cause: &str) {
        while self.load.confirmed.lock().iter().any(|&begun| begun <= since) {
            assert!(since.elapsed() < Self::RESUME_WITHIN, "payments did not resume after {cause}");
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
        let mut node = None;
        until("the role is filled", async || {
            node = self.try_cluster(&[role]).await.ok();
            node.is_some()
        })
        .await;
        node.unwrap()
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

/// The environment that gives a cluster's programs their stalling disks, if they have those.
fn preload(folder: &TempDir) -> Option<(&'static str, PathBuf)> {
    Some(("LD_PRELOAD", folder.path().join(PRELOAD))).filter(|(_, library)| library.exists())
}

async fn script(folder: &TempDir, args: &[&str]) -> Result<String, String> {
    let mut command = Command::new(SCRIPT);
    command.envs(preload(folder));
    let output = command.arg(folder.path()).args(args).output().await.unwrap();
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
