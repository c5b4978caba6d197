//! `larkwire outbox`, through a kill or a failing disk at each of its steps. strace brings those about.

use std::fs;
use std::path::Path;
use std::process::Output;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use larkwire_lab::stage::{Process, Stage};
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::{ANY_PORT, SERVER_NAME, stage, text};

/// Each changes the folder, sends or prints.
const STEPS: [&str; 7] = [
    "mkdir,mkdirat",
    "flock",
    "write",
    "fsync",
    "rename,renameat,renameat2",
    "unlink,unlinkat",
    "sendmsg,sendto,sendmmsg",
];

struct Site {
    stage: Stage,
    edge: Process,
    /// The token and body of each payment that has run.
    runs: Arc<Mutex<Vec<String>>>,
    _folder: TempDir,
}

impl Site {
    async fn start() -> Self {
        let (_folder, stage) = stage();
        let backend = TcpListener::bind(ANY_PORT).await.unwrap();
        let mut edge = stage.edge(ANY_PORT, backend.local_addr().unwrap(), stage.file("ledger"));
        let runs = Arc::<Mutex<Vec<String>>>::default();
        tokio::spawn(serve(backend, runs.clone()));
        let edge = stage.serve("edge", edge.args(["--refused-statuses", "400,401"])).await.unwrap();
        Self { stage, edge, runs, _folder }
    }

    /// `fault` is what strace does, at which system calls, and at which of them in a thread.
    async fn outbox(&self, verb: &str, args: &[&str], fault: Option<(&str, &str, usize)>) -> Output {
        let program = env!("CARGO_BIN_EXE_larkwire");
        let mut command = Command::new(if fault.is_some() { "strace" } else { program });
        if let Some((fault, calls, nth)) = fault {
            // Not every processor has every call.
            let calls = format!("?{}", calls.replace(',', ",?"));
            command.args(["-f", "-o"]).arg(self.stage.file("trace"));
            command
                .args([format!("--trace={calls}"), format!("--inject={calls}:{fault}:when={nth}")])
                .arg(program);
        }
        command.args(["outbox", verb]).arg(self.stage.file("outbox")).args(args);
        if verb == "send" {
            command.args(["--edge", &self.edge.address().to_string(), "--server-name", SERVER_NAME]);
            command.arg("--ca").arg(self.stage.certificate());
        }
        command.output().await.expect("strace is installed")
    }

    fn was_struck(&self) -> bool {
        let trace = fs::read_to_string(self.stage.file("trace")).unwrap();
        trace.contains("(INJECTED)") || trace.contains("killed by SIGKILL")
    }

    async fn add(&self, body: &str, args: &[&str]) -> String {
        let added = self.outbox("add", &[&[&*url(), "-d", body], args].concat(), None).await;
        assert!(added.status.success(), "{added:?}");
        text(&added.stdout).trim().to_owned()
    }

    async fn send(&self, args: &[&str]) -> (i32, Vec<Value>) {
        let sent = self.outbox("send", args, None).await;
        (sent.status.code().unwrap(), lines(&sent))
    }

    fn take_runs(&self) -> Vec<String> {
        std::mem::take(&mut self.runs.lock().unwrap())
    }
}

fn url() -> String {
    format!("https://{SERVER_NAME}/pay")
}

fn lines(output: &Output) -> Vec<Value> {
    text(&output.stdout).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn serve(backend: TcpListener, runs: Arc<Mutex<Vec<String>>>) {
    while let Ok((stream, _)) = backend.accept().await {
        let runs = runs.clone();
        let answer = hyper::service::service_fn(move |request: Request<Incoming>| {
            let runs = runs.clone();
            async move {
                let (head, body) = request.into_parts();
                let token = head.headers.get("authorization").map_or("", |token| token.to_str().unwrap());
                let body = body.collect().await?.to_bytes();
                let status = match (token, text(&body)) {
                    _ if head.method.is_safe() => 200,
                    ("stale", _) => 401,
                    (_, "malformed") => 400,
                    (token, body) => {
                        runs.lock().unwrap().push(format!("{token}{body}"));
                        201
                    }
                };
                hyper::Result::Ok(Response::builder().status(status).body(Full::<Bytes>::default()).unwrap())
            }
        });
        tokio::spawn(
            hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(stream), answer),
        );
    }
}

#[tokio::test]
async fn entries_run_in_order_and_only_under_their_account() {
    let site = Site::start().await;
    let ann = ["--account", "ann"];
    let first = site.add("1", &["--account", "ann", "-H", "authorization: old "]).await;
    site.add("2", &["--account", "Ann"]).await;
    site.add("3", &[]).await;
    site.add("malformed", &ann).await;
    site.add("late", &["--account", "ann", "--expires-in", "0.001"]).await;
    let removed = site.add("unwanted", &ann).await;
    site.add("4", &ann).await;
    assert_eq!(
        lines(&site.outbox("remove", &[&removed, ann[0], ann[1]], None).await)[0]["may_have_run"],
        false
    );

    assert_eq!(site.send(&["--account", "ann", "-H", "authorization: stale"]).await, (3, vec![]));
    let sent = site.outbox("send", &["--account", "ann", "-H", "authorization: ann:"], None).await;
    assert!(
        sent.status.success()
            && text(&sent.stdout).starts_with(&format!("{{\"id\": \"{first}\", \"status\": 201}}\n"))
    );
    let outcomes =
        Vec::from_iter(lines(&sent).iter().map(|line| format!("{} {}", line["status"], line["outcome"])));
    assert_eq!(outcomes, ["201 null", "400 \"refused\"", "null \"expired\"", "201 null"]);
    assert_eq!(site.send(&ann).await, (0, vec![]));
    assert_eq!(site.send(&[]).await.0, 0);
    assert_eq!(site.take_runs(), ["ann:1", "ann:4", "3"]);
    assert_eq!(lines(&site.outbox("list", &["--account", "Ann"], None).await).len(), 1);
}

async fn strike_each_step_of_sending(fault: &str, steps: &[&str]) {
    let site = Site::start().await;
    for calls in steps {
        for nth in 1.. {
            let mut ids = vec![site.add("1", &[]).await, site.add("2", &[]).await];
            let mut reports = lines(&site.outbox("send", &[], Some((fault, calls, nth))).await);
            let (code, rest) = site.send(&[]).await;
            reports.extend(rest);
            reports.dedup();
            let case = format!("{fault} at {calls} {nth}: {reports:?}");
            assert_eq!((code, site.take_runs()), (0, vec!["1".into(), "2".into()]), "{case}");
            ids.retain(|id| !reports.iter().any(|report| report["id"] == **id && report["status"] == 201));
            assert!(ids.is_empty() && reports.len() == 2, "{case}");
            if !site.was_struck() {
                assert!(nth > 1, "{calls} is no step");
                break;
            }
        }
    }
}

#[tokio::test]
async fn a_sender_that_is_killed_at_any_step_runs_and_reports_each_entry_once() {
    strike_each_step_of_sending("signal=KILL", &STEPS).await;
}

#[tokio::test]
async fn so_does_one_whose_disk_fails_at_any_step() {
    strike_each_step_of_sending("error=ENOSPC", &STEPS[3..6]).await;
}

#[tokio::test]
async fn an_entry_is_stored_whole_or_not_at_all_and_always_if_its_id_was_printed() {
    let site = Site::start().await;
    for (fault, steps) in [("signal=KILL", &STEPS[..5]), ("error=ENOSPC", &STEPS[3..5])] {
        for calls in steps {
            for nth in 1.. {
                site.add("1", &[]).await;
                let added = site.outbox("add", &[&url(), "-d", "2"], Some((fault, calls, nth))).await;
                site.add("3", &[]).await;
                assert_eq!(site.send(&[]).await.0, 0);
                let runs = site.take_runs().concat();
                match added.status.code() {
                    _ if !added.stdout.is_empty() => assert_eq!(runs, "123"),
                    Some(code) => assert!(
                        code == 1 && runs == "13" && text(&added.stderr).contains("No space left"),
                        "{added:?}"
                    ),
                    None => assert!(runs == "13" || runs == "123", "{runs}"),
                }
                if !site.was_struck() {
                    assert!(nth > 1, "{calls} is no step");
                    break;
                }
            }
        }
    }
}

/// A kill loses nothing that was written, but a power cut loses all that was not synced.
#[tokio::test]
async fn an_entry_is_synced_before_its_name_and_that_before_its_id_is_printed() {
    let site = Site::start().await;
    site.add("1", &[]).await;
    site.outbox("add", &[&url()], Some(("signal=KILL", "write,fsync,rename,renameat,renameat2", 999))).await;
    let trace = fs::read_to_string(site.stage.file("trace")).unwrap();
    let step = |line: &str| {
        ["larkwire-", "fsync(", "rename", "write(1,"].into_iter().position(|it| line.contains(it))
    };
    assert_eq!(
        Vec::from_iter(trace.lines().filter(|line| !line.contains("resumed>")).filter_map(step)),
        [1, 2, 1, 3],
        "{trace}"
    );
}

#[tokio::test]
async fn processes_that_add_and_send_at_once_lose_nothing_and_repeat_nothing() {
    let site = Site::start().await;
    let work = (0..6).map(async |process| {
        for entry in 0..5 {
            site.add(&format!("{process}{entry}"), &[]).await;
            let sent = site.outbox("send", &[], None).await;
            assert!(sent.status.success() || text(&sent.stderr).contains("another process"), "{sent:?}");
        }
    });
    futures_util::future::join_all(work).await;
    let mut runs = site.take_runs();
    runs.sort_by_key(|run| run.as_bytes()[0]);
    assert_eq!(runs, Vec::from_iter((0..30).map(|run| format!("{}{}", run / 5, run % 5))));
}

/// The fixture has an entry at each stage. It never changes.
#[tokio::test]
async fn an_outbox_of_format_1_opens_whole() {
    let site = Site::start().await;
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/outbox-1");
    assert!(
        Command::new("cp")
            .arg("-R")
            .arg(fixture)
            .arg(site.stage.file("outbox"))
            .status()
            .await
            .unwrap()
            .success()
    );
    let account = ["--account", "Zoë"];
    let listed = lines(&site.outbox("list", &account, None).await);
    assert_eq!(
        Vec::from_iter(listed.iter().map(|entry| entry["may_have_run"] == true)),
        [false, false, true, false, false]
    );
    let (code, reports) = site.send(&account).await;
    let outcomes =
        Vec::from_iter(reports.iter().map(|line| format!("{} {}", line["status"], line["outcome"])));
    // The handle is another ledger's.
    assert_eq!(
        outcomes,
        ["400 \"refused\"", "null \"expired\"", "null \"unknown\"", "null \"expired\"", "201 null"]
    );
    assert_eq!((code, site.take_runs()), (4, vec!["café\n12.50".into()]));
}

#[tokio::test]
async fn a_restored_outbox_pays_nothing_and_says_so_although_a_later_entry_stays() {
    let site = Site::start().await;
    site.add("1", &[]).await;
    let [outbox, backup] = ["outbox", "backup"].map(|name| site.stage.file(name));
    assert!(Command::new("cp").arg("-a").arg(&outbox).arg(&backup).status().await.unwrap().success());
    assert_eq!(site.send(&[]).await.0, 0);
    fs::remove_dir_all(&outbox).unwrap();
    fs::rename(backup, outbox).unwrap();
    site.add("2", &[]).await;
    let (code, reports) = site.send(&["-H", "authorization: stale"]).await;
    assert_eq!((code, reports.len(), &reports[0]["outcome"]), (4, 1, &"unknown".into()));
    assert_eq!((site.send(&[]).await.0, site.take_runs()), (0, vec!["1".into(), "2".into()]));
}
