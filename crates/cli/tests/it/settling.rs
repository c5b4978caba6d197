//! Payments settle themselves among real edges and backends that are killed.

use std::fs;
use std::process::{Output, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use larkwire_lab::stage::{Process, Stage};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use crate::{ANY_PORT, stage, text};

const KEY: &str = "5b0e7c1e-52a4-4c57-9d39-6f0a1d8e2b11";
const EARLIER_KEY: &str = "the-key-of-an-earlier-ride";

struct Site {
    stage: Stage,
    _folder: TempDir,
}

impl Site {
    fn new() -> Self {
        let (_folder, stage) = stage();
        Self { stage, _folder }
    }

    /// It executes a payment after half of that time.
    async fn backend(&self, name: &str, payment_ms: u32) -> Process {
        let mut command = self.stage.command(["backend", "--listen", ANY_PORT, "--attempts"]);
        command.arg(self.stage.file("attempts")).arg(format!("--payment-ms={payment_ms}"));
        self.stage.serve(name, &mut command).await.unwrap()
    }

    async fn edge(&self, name: &str, backend: &Process) -> Process {
        let mut command = self.stage.edge(ANY_PORT, backend.address(), self.stage.file("ledger.db"));
        command
            .args(["--workers=1", "--refused-statuses=none", "--settle-path=/settle"])
            .env_remove("RUST_LOG");
        self.stage.serve(name, &mut command).await.unwrap()
    }

    fn pay(&self, edge: &Process) -> Child {
        self.payment(edge).spawn().unwrap()
    }

    fn payment(&self, edge: &Process) -> Command {
        self.payment_with(edge, KEY)
    }

    fn payment_with(&self, edge: &Process, key: &str) -> Command {
        let url = format!("https://{}/pay", edge.address());
        let mut command =
            self.stage.command(["request", &url, "-d", "10 EUR", "-H", "authorization: Bearer ann"]);
        command.arg("-H").arg(format!("idempotency-key: {key}")).arg("--ca").arg(self.stage.certificate());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    async fn pay_and_check(&self, edge: &Process, backend: &Process) {
        let output = self.pay(edge).wait_with_output().await.unwrap();
        assert_eq!(text(&output.stdout), "/pay", "{output:?}");
        assert_eq!(executions(backend).await, json!({ KEY: 1 }));
    }

    /// Has the handler name an attempt in a result, at other backends than any that a test slows down.
    async fn prove_handler(&self) {
        let backend = self.backend("first-backend", 0).await;
        let edge = self.edge("first-edge", &backend).await;
        assert!(self.payment_with(&edge, EARLIER_KEY).output().await.unwrap().status.success());
    }

    async fn ledger(&self, words: &str) -> Output {
        let mut command = self.stage.command(["ledger", "--ledger"]);
        command.arg(self.stage.file("ledger.db")).args(words.split(' ')).output().await.unwrap()
    }

    async fn has_claim(&self) -> bool {
        !self.ledger("list --all --json").await.stdout.is_empty()
    }

    /// Kills an edge and its client in mid-payment, just after the backend has acted or long before it would.
    async fn lose_edge(&self, has_run: bool) {
        self.prove_handler().await;
        let slow = self.backend("slow", if has_run { 4000 } else { 600_000 }).await;
        let mut edge = self.edge("doomed", &slow).await;
        let _phone = self.pay(&edge);
        eventually(async || self.has_claim().await && (!has_run || executions(&slow).await[KEY] == 1)).await;
        edge.kill().await.unwrap();
    }
}

async fn get(address: std::net::SocketAddr, path: &str) -> String {
    let mut tcp = TcpStream::connect(address).await.unwrap();
    tcp.write_all(format!("GET {path} HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    tcp.read_to_string(&mut response).await.unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

async fn executions(backend: &Process) -> Value {
    let mut counts: Value =
        serde_json::from_str(&get(backend.address(), "/_backend/executions").await).unwrap();
    counts.as_object_mut().unwrap().remove(EARLIER_KEY);
    counts
}

pub(crate) async fn until_metric(edge: &Process, line: &str) {
    eventually(async || get(edge.addresses()[1], "/metrics").await.lines().any(|it| it == line)).await;
}

async fn eventually(holds: impl AsyncFn() -> bool) {
    let limit = Instant::now() + Duration::from_secs(60);
    while !holds().await {
        assert!(Instant::now() < limit);
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_retry_after_its_edge_was_killed_gets_the_receipt_of_one_execution() {
    for has_run in [true, false] {
        let site = Site::new();
        site.lose_edge(has_run).await;
        let backend = site.backend("backend", 0).await;
        site.pay_and_check(&site.edge("edge", &backend).await, &backend).await;
    }
}

#[tokio::test]
async fn a_killed_edges_claim_settles_with_no_phone_and_no_operator() {
    let settle = async |has_run, state| {
        let site = Site::new();
        site.lose_edge(has_run).await;
        let backend = site.backend("backend", 0).await;
        let edge = site.edge("edge", &backend).await;
        eventually(async || !site.has_claim().await).await;
        let shown = site.ledger(&format!("show {KEY} --json")).await;
        assert_eq!(text(&shown.stdout).contains("\"completed\""), has_run, "{state}: {shown:?}");
        site.pay_and_check(&edge, &backend).await;
    };
    tokio::join!(settle(true, "it ran"), settle(false, "it never will"));
}

#[tokio::test]
async fn an_operator_lifts_the_bar_that_a_careless_handler_has_raised() {
    let site = Site::new();
    let mut command = site.stage.command(["backend", "--listen", ANY_PORT, "--plain"]);
    let backend = site.stage.serve("backend", &mut command).await.unwrap();
    let edge = site.edge("edge", &backend).await;
    let bystander = site.edge("bystander", &backend).await;
    site.pay_and_check(&edge, &backend).await;
    until_metric(&bystander, "larkwire_voids_barred{route=\"/\"} 1").await;
    assert!(text(&site.ledger("voids").await.stdout).contains("barred: 1"));

    let misspelt = site.ledger("voids --allow /pay").await;
    assert!(!misspelt.status.success() && text(&misspelt.stderr).contains("larkwire_voids_barred"));
    assert!(text(&site.ledger("voids --allow /").await.stdout).contains("No route's voids are barred"));
    until_metric(&bystander, "larkwire_voids_barred{route=\"/\"} 0").await;
}

#[tokio::test]
async fn on_format_2_the_setting_is_ignored_visibly_until_the_migration() {
    let site = Site::new();
    let file = site.stage.file("ledger.db");
    fs::copy(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/0.5.0/sqlite.db"), &file).unwrap();
    // Otherwise the file would pass for a copy.
    let born = fs::metadata(&file).unwrap().created().unwrap().duration_since(UNIX_EPOCH).unwrap();
    let home = format!("born {}", born.as_nanos());
    rusqlite::Connection::open(&file).unwrap().execute("UPDATE last_home SET file = ?", [home]).unwrap();

    let mut command = site.stage.command(["backend", "--listen", ANY_PORT, "--plain"]);
    let backend = site.stage.serve("backend", &mut command).await.unwrap();
    let edge = site.edge("edge", &backend).await;
    until_metric(&edge, "larkwire_settle_path_ignored{route=\"/\"} 1").await;
    eventually(async || fs::read_to_string(site.stage.file("edge.log")).unwrap().contains("is ignored"))
        .await;
    site.pay_and_check(&edge, &backend).await;

    assert!(site.ledger("migrate").await.status.success());
    until_metric(&edge, "larkwire_settle_path_ignored{route=\"/\"} 0").await;
    // The success that named no attempt came before the setting counted.
    assert!(text(&site.ledger("voids").await.stdout).contains("No route's"));
}

#[tokio::test]
async fn a_payment_at_an_edge_that_has_lost_all_its_backends_is_settled_by_another() {
    let settle = async |has_run: bool| {
        let site = Site::new();
        site.prove_handler().await;
        let lost = site.backend("lost", if has_run { 4000 } else { 600_000 }).await;
        let backend = site.backend("backend", 0).await;
        let cut_off = site.edge("cut-off", &lost).await;
        let other = site.edge("other", &backend).await;
        other.signal(Signal::SIGSTOP).unwrap();
        // The first edge's own limit is twice as long.
        let edges = [&cut_off, &other].map(|edge| format!("--edge={}", edge.address()));
        let phone = site.payment(&cut_off).args(edges).arg("--timeout=30").spawn().unwrap();
        eventually(async || site.has_claim().await && (!has_run || executions(&lost).await[KEY] == 1)).await;
        lost.signal(Signal::SIGSTOP).unwrap();
        other.signal(Signal::SIGCONT).unwrap();

        let output = phone.wait_with_output().await.unwrap();
        assert_eq!(text(&output.stdout), "/pay", "{output:?}");
        assert_eq!(executions(&backend).await, json!({ KEY: 1 }));
    };
    tokio::join!(settle(true), settle(false));
}
