//! The alerts and the dashboard in deploy/, on a real Prometheus that scrapes a real edge.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::get;
use larkwire_lab::stage::{Process, Stage};
use nix::sys::signal::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::{ANY_PORT, stage};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

struct Watched {
    stage: Stage,
    edge: Process,
    url: String,
    _prometheus: Process,
    _folder: TempDir,
}

impl Watched {
    async fn start() -> Self {
        let (folder, stage) = stage();
        let listener = tokio::net::TcpListener::bind(ANY_PORT).await.unwrap();
        let mut command = stage.edge(ANY_PORT, listener.local_addr().unwrap(), stage.file("ledger.db"));
        let backend = axum::Router::new()
            .route("/fine", get("fine"))
            .route("/broken", get(StatusCode::INTERNAL_SERVER_ERROR))
            .route("/slow", get(|| sleep(Duration::from_millis(1100))));
        tokio::spawn(axum::serve(listener, backend).into_future());
        let edge = stage.serve("edge", command.args(["--workers", "1"])).await.unwrap();

        let settings = format!(
            "global: {{scrape_interval: 1s, evaluation_interval: 1s}}\nrule_files: ['{DEPLOY}/alerts.yml']\n\
             scrape_configs: [{{job_name: any, static_configs: [{{targets: ['{}']}}]}}]",
            edge.addresses()[1]
        );
        fs::write(stage.file("prometheus.yml"), settings).unwrap();
        let log = stage.file("prometheus.log");
        let mut command = Command::new("prometheus");
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            "--web.listen-address",
            ANY_PORT,
        ]);
        command.current_dir(folder.path()).stderr(fs::File::create(&log).unwrap());
        let prometheus = Process::start(&mut command).unwrap();
        let url = eventually(async || {
            let log = fs::read_to_string(&log).unwrap();
            let line =
                log.split_once("\"Listening on\" address=").and_then(|(_, rest)| rest.split_once('\n'));
            let line = line.filter(|_| log.contains("ready to receive web requests"));
            line.map(|(address, _)| format!("http://{address}/api/v1")).ok_or(log.clone())
        })
        .await;
        Self { stage, edge, url, _prometheus: prometheus, _folder: folder }
    }

    async fn request(&self, path: &str) {
        let mut command = self.stage.command([
            "request",
            "--http3-only",
            &format!("https://{}{path}", self.edge.address()),
        ]);
        let output = command.arg("--ca").arg(self.stage.root()).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    async fn ask(&self, what: &str, query: &str) -> Value {
        let mut curl = Command::new("curl");
        curl.args(["--noproxy", "*", "-sG", &format!("{}/{what}", self.url)]);
        let output = curl.args(["--data-urlencode", &format!("query={query}")]).output().await.unwrap();
        let mut answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(answer["status"], "success", "{query}: {answer}");
        answer["data"].take()
    }

    async fn until_answered(&self, query: &str) {
        eventually(async || self.ask("query", query).await["result"].get(0).map(drop).ok_or(query.into()))
            .await;
    }

    /// Waits until just these alerts' conditions hold. Those about headers need connections that last.
    async fn until_alerts(&self, expected: &[&str]) {
        let expected = BTreeSet::from_iter(expected.iter().map(|name| format!("Larkwire{name}")));
        eventually(async || {
            let answer = self.ask("rules", "").await;
            let mut active = BTreeSet::new();
            for group in answer["groups"].as_array().unwrap() {
                for rule in group["rules"].as_array().unwrap() {
                    if rule["health"] != "ok" {
                        return Err(rule.to_string());
                    }
                    if rule["state"] != "inactive" && group["name"] != "larkwire-headers" {
                        active.insert(rule["name"].as_str().unwrap().to_owned());
                    }
                }
            }
            if active == expected { Ok(()) } else { Err(format!("{active:?} in place of {expected:?}")) }
        })
        .await;
    }
}

async fn eventually<T>(look: impl AsyncFn() -> Result<T, String>) -> T {
    let start = Instant::now();
    loop {
        match look().await {
            Ok(value) => return value,
            Err(seen) => assert!(start.elapsed() < Duration::from_secs(90), "{seen}"),
        }
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
#[ignore = "needs Prometheus; run .ci/run services"]
async fn every_query_of_the_dashboard_has_an_answer() {
    let watched = Watched::start().await;
    watched.request("/fine").await;
    watched.until_answered("larkwire_response_delivered_seconds_count{class='interactive'} > 0").await;
    let dashboard: Value =
        serde_json::from_slice(&fs::read(format!("{DEPLOY}/dashboard.json")).unwrap()).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    assert!(!panels.is_empty());
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap();
        watched.until_answered(&query.replace("$edge", ".+").replace("$__rate_interval", "1m")).await;
    }
}

/// These need minutes of traffic, so Prometheus's own tool is given the series.
#[tokio::test]
#[ignore = "needs Prometheus; run .ci/run services"]
async fn the_alerts_on_waits_and_rations_fire_for_a_lasting_fault_and_not_for_a_short_one() {
    let mut command = Command::new("promtool");
    command.args(["test", "rules", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/it/alerts.yml")]);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{}{}", crate::text(&output.stdout), crate::text(&output.stderr));
}

#[tokio::test]
#[ignore = "needs Prometheus; run .ci/run services"]
async fn each_fault_raises_its_own_alert_and_no_other() {
    let mut watched = Watched::start().await;
    watched.request("/fine").await;
    watched.until_answered("rate(larkwire_responses_total[1m])").await;
    watched.until_answered("larkwire_start_timestamp_seconds").await;
    watched.until_alerts(&[]).await;
    watched.request("/slow").await;
    watched.until_alerts(&["SlowResponses"]).await;
    watched.request("/broken").await;
    watched.until_alerts(&["SlowResponses", "Errors"]).await;

    // A renewal that has replaced the certificate, and not yet its key.
    let key = rcgen::KeyPair::generate().unwrap();
    let mut certificate = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
    certificate.not_after = (std::time::SystemTime::now() + Duration::from_secs(86_400)).into();
    fs::write(watched.stage.certificate(), certificate.self_signed(&key).unwrap().pem()).unwrap();
    watched.edge.signal(Signal::SIGHUP).unwrap();
    watched.until_alerts(&["SlowResponses", "Errors", "ReloadFailed"]).await;
    fs::write(watched.stage.key(), key.serialize_pem()).unwrap();
    watched.edge.signal(Signal::SIGHUP).unwrap();
    watched.until_alerts(&["SlowResponses", "Errors", "CertificateExpires"]).await;

    watched.edge.kill().await.unwrap();
    watched.until_alerts(&["SlowResponses", "Errors", "EdgeDown", "ManyEdgesDown"]).await;
}
