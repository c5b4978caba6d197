//! Two edges of an earlier release on their ledger, with backends and phones.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use larkwire_lab::stage::{Process, Stage};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::held::HeldBackend;
use crate::postgres::Postgres;
use crate::{ANY_PORT, SERVER_NAME, databases, text};

const PHONES: u32 = 10;
const LOAD_MS: u32 = 40_000;
/// Each phone pays and loads a tile this often.
const GAP_MS: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stores {
    Sqlite,
    SqliteShards,
    Postgres,
    PostgresShards,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Program {
    Old,
    New,
}

#[derive(Debug, PartialEq)]
pub(super) enum Ended {
    Paid,
    Replayed,
    /// As not processed, or as unknown.
    Failed,
}

pub(super) struct Rig {
    pub(super) held: HeldBackend,
    old: Stage,
    new: Stage,
    /// What edges of the earlier release list, and what new ones do.
    old_stores: Vec<String>,
    new_stores: Vec<String>,
    /// The edges keep their addresses when they restart.
    addresses: [String; 2],
    edges: [Option<Process>; 2],
    backend: Process,
    _server: Option<Postgres>,
    _folder: TempDir,
}

impl Rig {
    pub(super) async fn start(release: &str, kind: Stores) -> Self {
        let folder = TempDir::new().unwrap();
        let program = std::env::var_os(release).unwrap_or_else(|| panic!("{release} names no program"));
        let [old, new] = [program.into(), env!("CARGO_BIN_EXE_larkwire").into()]
            .map(|program| Stage::new(program, folder.path().into(), SERVER_NAME).unwrap());
        let server = matches!(kind, Stores::Postgres | Stores::PostgresShards).then(|| Postgres::start(&[]));
        let mut old_stores = Vec::from(match &server {
            Some(server) => databases(server, ["a", "b", "c"]).await,
            None => ["a.db", "b.db", "c.db"].map(|name| new.file(name).display().to_string()),
        });
        if matches!(kind, Stores::Sqlite | Stores::Postgres) {
            old_stores.truncate(1);
        }
        // The migration merges SQLite's shards into the first.
        let new_stores = if server.is_some() { old_stores.clone() } else { old_stores[..1].into() };
        let mut command = new.command(["backend", "--listen", ANY_PORT, "--threads", "1", "--history"]);
        let backend = new.serve("backend", command.arg(new.file("backend.history"))).await.unwrap();
        let [a, b] = [(); 2].map(|()| rand::random_range(20..250));
        let mut rig = Self {
            held: HeldBackend::start().await,
            addresses: [1, 2].map(|edge| format!("127.{a}.{b}.{edge}:14433")),
            edges: [None, None],
            old,
            new,
            old_stores,
            new_stores,
            backend,
            _server: server,
            _folder: folder,
        };
        for edge in 0..2 {
            rig.restart(edge, Program::Old).await;
        }
        rig
    }

    /// Drains the edge, if it is running, and starts `program` in its place.
    pub(super) async fn restart(&mut self, edge: usize, program: Program) {
        if let Some(mut process) = self.edges[edge].take() {
            process.terminate().await.unwrap();
        }
        self.edges[edge] = Some(self.start_edge(edge, program).await.unwrap());
    }

    /// Tells whether the new process started at all.
    pub(super) async fn kill_and_start_old(&mut self, edge: usize) -> bool {
        self.edges[edge].take().unwrap().kill().await.unwrap();
        self.edges[edge] = self.start_edge(edge, Program::Old).await.ok();
        self.edges[edge].is_some()
    }

    async fn start_edge(&self, edge: usize, program: Program) -> anyhow::Result<Process> {
        let stores = if program == Program::Old { &self.old_stores } else { &self.new_stores };
        let ledger = if let [only] = &stores[..] { json!(only) } else { json!(stores) };
        let settings = format!(
            "listen = '{}'\ncert = 'cert.pem'\nkey = 'key.pem'\nworkers = 1\ndrain_timeout = '3s'\nledger = {ledger}\n\
             pool.load.backends = ['http://{}']\npool.held.backends = ['http://{}']\n\
             [[route]]\npool = 'load'\nrefused_statuses = [401]\n\
             [[route]]\npool = 'held'\npath = '/held'\nrefused_statuses = [401]\nrequire_key = true\n\
             backend_deduplicates = true",
            self.addresses[edge],
            self.backend.address(),
            self.held.address
        );
        let name = format!("edge-{edge}");
        std::fs::write(self.new.file(&name), settings).unwrap();
        self.stage(program).serve(&name, &mut self.in_folder(program, &format!("edge --config {name}"))).await
    }

    /// Checks that the migration asks for no other list of stores than the new edges have.
    pub(super) fn follow(&self, migrated: &Value) {
        if let Some(file) = migrated["merged_into"].as_str() {
            assert_eq!(self.new_stores, [file]);
        }
    }

    /// Phones that pay and load tiles at both edges, and at the end resume every payment from its handle. Old ones use
    /// the app's keys, and new ones draw theirs.
    pub(super) fn start_fleet(&self, program: Program) -> Child {
        let first = if program == Program::Old { 0 } else { PHONES };
        let mut workload = String::new();
        for at in (0..LOAD_MS).step_by(GAP_MS) {
            for phone in first..first + PHONES {
                let mut headers = vec![json!(["authorization", format!("Bearer of-phone-{phone}")])];
                let mut line = |method: &str, class: &str, headers: &[Value], request_bytes: u32| {
                    let path = format!("/{class}/{phone}/{at}");
                    let line = json!({"phone": phone, "at_ms": at + phone * 17, "method": method, "headers": headers,
                        "request_bytes": request_bytes, "response_bytes": path.len(), "path": path, "class": class});
                    workload += &format!("{line}\n");
                };
                line("GET", "tile", &headers, 0);
                if program == Program::Old {
                    headers.push(json!(["idempotency-key", format!("the-key-of-{phone:03}-{at:06}")]));
                }
                line("POST", "payment", &headers, 100);
            }
        }
        std::fs::write(self.new.file(format!("{program:?}.workload")), workload).unwrap();
        let words = format!(
            "fleet --edge {} --ca cert.pem --server-name {SERVER_NAME} --workload {program:?}.workload --cold --json \
             --threads 1 --audit --history {program:?}.history",
            self.addresses.join(",")
        );
        let mut fleet = self.in_folder(program, &words);
        if program == Program::New {
            fleet.args(["--client-keys", "--waits", "waits"]);
        }
        fleet.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    pub(super) async fn wait_for_load(&self) {
        let start = Instant::now();
        let history = || std::fs::read_to_string(self.new.file("backend.history")).unwrap_or_default();
        while history().lines().count() < 200 {
            assert!(start.elapsed() < Duration::from_secs(60), "the phones do not pay");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// The lines of the new phones' payments that were due after `time`, and got no response.
    pub(super) fn unpaid_since(&self, time: SystemTime) -> Vec<String> {
        let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis();
        let is_unpaid = |line: &&str| {
            let fields = Vec::from_iter(line.split(','));
            fields[0].parse::<u128>().unwrap() > since && fields[3] != "true"
        };
        let waits = std::fs::read_to_string(self.new.file("waits")).unwrap();
        waits.lines().filter(is_unpaid).map(String::from).collect()
    }

    pub(super) async fn histories(&mut self) -> [PathBuf; 3] {
        self.backend.terminate().await.unwrap();
        ["backend", "Old", "New"].map(|name| self.new.file(format!("{name}.history")))
    }

    /// Sends the payment `name`, or resumes it from its stored handle.
    pub(super) fn payment(&self, program: Program, edge: usize, name: &str) -> Command {
        let words = format!(
            "request https://localhost/held/{name} --edge {} --server-name localhost --ca cert.pem -i -d 10 \
             -H authorization:ann --handle {name}.handle",
            self.addresses[edge]
        );
        let mut command = self.in_folder(program, &words);
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// The same, to its end.
    pub(super) async fn pay(&self, program: Program, edge: usize, name: &str) -> Ended {
        Self::end(&mut self.payment(program, edge, name)).await
    }

    /// For one that no edge should take. Its client would go on trying until its deadline.
    pub(super) async fn try_briefly(&self, program: Program, edge: usize, name: &str) -> Ended {
        Self::end(self.payment(program, edge, name).args(["--timeout", "3"])).await
    }

    async fn end(payment: &mut Command) -> Ended {
        let start = Instant::now();
        let output = payment.output().await.unwrap();
        eprintln!(
            "{:?} after {:?}: {}",
            payment.as_std().get_args().nth(1),
            start.elapsed(),
            text(&output.stderr)
        );
        match output.status.code() {
            Some(0) if text(&output.stdout).contains("larkwire-verdict: replayed") => Ended::Replayed,
            Some(0) if text(&output.stdout).ends_with("paid") => Ended::Paid,
            Some(3 | 4) => Ended::Failed,
            _ => panic!("{output:?}"),
        }
    }

    /// Today's `larkwire ledger`. Only the migration is given the former list of stores.
    pub(super) fn command(&self, words: &str) -> Command {
        let stores = if words.starts_with("migrate") { &self.old_stores } else { &self.new_stores };
        let mut command = self.in_folder(Program::New, &format!("ledger {words}"));
        command.args(stores.iter().map(|store| format!("--ledger={store}"))).stdout(Stdio::piped());
        command
    }

    pub(super) async fn operate(&self, words: &str) -> String {
        let output = self.command(words).output().await.unwrap();
        assert!(output.status.success(), "{words}: {}", text(&output.stderr));
        text(&output.stdout).into()
    }

    fn in_folder(&self, program: Program, words: &str) -> Command {
        let mut command = self.stage(program).command(words.split_whitespace());
        command.current_dir(self.new.file("")).env_remove("LARKWIRE_LEDGER");
        command
    }

    fn stage(&self, program: Program) -> &Stage {
        if program == Program::Old { &self.old } else { &self.new }
    }
}
