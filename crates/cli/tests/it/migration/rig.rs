//! Two edges of 0.5.0 on their ledger, with backends and phones.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use larkwire_lab::stage::{Process, Stage};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::held::HeldBackend;
use crate::postgres::Postgres;
use crate::{ANY_PORT, SERVER_NAME, databases, text};

const PER_USER: &str = "localhost";
const PHONES: u32 = 10;
const LOAD_MS: u32 = 40_000;
/// Each phone pays and loads a tile this often.
const GAP_MS: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stores {
    Sqlite,
    Postgres,
    /// The first has a gatherer of 0.5.0.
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
    Declined,
    Replayed,
    /// The handle is another user's.
    Taken,
    /// As not processed, or as unknown.
    Failed,
}

/// One handle, as it is sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    /// It names the handle's file, and the path.
    name: &'static str,
    path: &'static str,
    host: &'static str,
    /// The app's own, unless the client draws one.
    key: Option<&'static str>,
    login: &'static str,
}

impl Order {
    pub(super) const fn shared(name: &'static str) -> Self {
        Self { name, path: name, host: SERVER_NAME, key: None, login: "payer" }
    }

    pub(super) const fn with_key(self, key: &'static str) -> Self {
        Self { key: Some(key), ..self }
    }

    pub(super) const fn per_user(name: &'static str, key: Option<&'static str>) -> Self {
        Self { host: PER_USER, key, ..Self::shared(name) }
    }

    /// The same request, with a handle of that `name`.
    pub(super) const fn prepared_again(self, name: &'static str) -> Self {
        Self { name, ..self }
    }

    pub(super) const fn under_another_login(self) -> Self {
        Self { login: "other", ..self }
    }
}

pub(super) struct Rig {
    pub(super) held: HeldBackend,
    old: Stage,
    new: Stage,
    pub(super) stores: Vec<String>,
    /// The edges keep their addresses when they restart.
    addresses: [String; 2],
    edges: [Option<Process>; 2],
    backend: Process,
    gatherer: Option<Process>,
    _server: Option<Postgres>,
    _folder: TempDir,
}

impl Rig {
    pub(super) async fn start(kind: Stores) -> Self {
        let folder = TempDir::new().unwrap();
        let program = std::env::var_os("LARKWIRE_0_5_0").expect("LARKWIRE_0_5_0 names no program");
        let [old, new] = [program.into(), env!("CARGO_BIN_EXE_larkwire").into()]
            .map(|program| Stage::new(program, folder.path().into(), SERVER_NAME).unwrap());
        let server = (kind != Stores::Sqlite).then(|| Postgres::start(&[]));
        let mut stores = match &server {
            Some(server) => Vec::from(databases(server, ["a", "b", "c"]).await),
            None => vec![new.file("ledger.db").display().to_string()],
        };
        if kind == Stores::Postgres {
            stores.truncate(1);
        }
        let mut command = new.command(["backend", "--listen", ANY_PORT, "--threads", "1", "--history"]);
        let backend = new.serve("backend", command.arg(new.file("backend.history"))).await.unwrap();
        let [a, b] = [(); 2].map(|()| rand::random_range(20..250));
        let mut rig = Self {
            held: HeldBackend::start().await,
            addresses: [1, 2].map(|edge| format!("127.{a}.{b}.{edge}:14433")),
            edges: [None, None],
            old,
            new,
            stores,
            backend,
            gatherer: None,
            _server: server,
            _folder: folder,
        };
        rig.operate(Program::Old, &format!("init --per-user {PER_USER}=sub")).await;
        if kind == Stores::PostgresShards {
            let words = format!("ledger gather --listen {ANY_PORT} --ledger {}", rig.stores[0]);
            rig.gatherer =
                Some(rig.old.serve("gatherer", &mut rig.in_folder(Program::Old, &words)).await.unwrap());
        }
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
        let audience = if program == Program::Old { "" } else { ", any_audience = true" };
        let held = "pool = 'held'\npath = '/held'\nrequire_key = true\nrefused_statuses = []";
        let settings = format!(
            "listen = '{}'\ncert = 'cert.pem'\nkey = 'key.pem'\nworkers = 1\ndrain_timeout = '3s'\nledger = {}\n\
             pool.load.backends = ['http://{}']\npool.held.backends = ['http://{}']\n\
             [[route]]\npool = 'load'\n\
             [[route]]\n{held}\n\
             [[route]]\n{held}\nhost = '{PER_USER}'\nuser = {{ jwks = {}, claim = 'sub'{audience} }}",
            self.addresses[edge],
            json!(self.stores),
            self.backend.address(),
            self.held.address,
            json!(fixture("keys.json")),
        );
        let name = format!("edge-{edge}");
        std::fs::write(self.new.file(&name), settings).unwrap();
        self.stage(program).serve(&name, &mut self.in_folder(program, &format!("edge --config {name}"))).await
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

    /// Sends the order, or resumes it from its stored handle.
    pub(super) fn payment(&self, program: Program, edge: usize, order: Order) -> Command {
        let Order { name, path, host, key, login } = order;
        let words = format!(
            "request https://{host}/held/{path} --edge {} --server-name {host} --ca cert.pem -i -d 10 --handle {name}.handle",
            self.addresses[edge]
        );
        let tokens: Value = serde_json::from_slice(&std::fs::read(fixture("tokens.json")).unwrap()).unwrap();
        let mut command = self.in_folder(program, &words);
        command.args(["-H", &format!("authorization: Bearer {}", tokens[login].as_str().unwrap())]);
        if let Some(key) = key {
            command.args(["-H", &format!("idempotency-key: {key}")]);
        }
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// The same, to its end.
    pub(super) async fn pay(&self, program: Program, edge: usize, order: Order) -> Ended {
        Self::end(&mut self.payment(program, edge, order)).await
    }

    /// For one that no edge may take. Its client would go on trying until its deadline.
    pub(super) async fn try_briefly(&self, program: Program, edge: usize, order: Order) -> Ended {
        Self::end(self.payment(program, edge, order).args(["--timeout", "2"])).await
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
            Some(0) if text(&output.stdout).ends_with("owed") => Ended::Declined,
            Some(0) if text(&output.stdout).contains("larkwire-verdict: taken") => Ended::Taken,
            Some(3 | 4) if text(&output.stderr).contains("taken") => Ended::Taken,
            Some(3 | 4) => Ended::Failed,
            _ => panic!("{output:?}"),
        }
    }

    /// `larkwire ledger`.
    pub(super) fn command(&self, program: Program, words: &str) -> Command {
        let mut command = self.in_folder(program, &format!("ledger {words}"));
        command.args(self.stores.iter().map(|store| format!("--ledger={store}"))).stdout(Stdio::piped());
        command
    }

    pub(super) async fn operate(&self, program: Program, words: &str) -> String {
        let output = self.command(program, words).output().await.unwrap();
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

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/0.5.0").join(name)
}
