//! Reloads, and take-overs that meet a signal or an outage.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use http::Method;
use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::site::{Site, fetch, payment, request};

/// A site whose edge was started from `edge.toml`, which has the real port.
async fn settled() -> (Site, Process) {
    let (site, mut first) = Site::new("").await;
    let edge = site.take_over("edge", "").await.unwrap();
    first.wait().await.unwrap();
    (site, edge)
}

/// What `--reload` said, if it succeeded. An edge that it starts lives as long as the process.
async fn reload(command: &mut Command) -> Option<(String, Process)> {
    let mut process =
        Process::start(command.arg("--reload").stdout(Stdio::piped()).stderr(Stdio::null())).unwrap();
    let said = process.rest_of_output().await.unwrap();
    process.wait().await.unwrap().success().then_some((said, process))
}

async fn until_alert_is(site: &Site, value: u8) {
    let line = format!("\nlarkwire_reload_failed {value}");
    let wait = async {
        while !site.curl(&[&format!("http://{}/metrics", site.admin)]).await.contains(&line) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(30), wait).await.expect(&line);
}

#[tokio::test]
async fn no_part_of_a_file_applies_unless_all_of_it_does() {
    let (site, mut edge) = settled().await;
    assert!(reload(&mut site.command("edge", "access_log = true\nspool_dir = 'missing'")).await.is_none());
    fetch(&site.connect().await, request(Method::GET, "/logged")).await;
    edge.signal(Signal::SIGHUP).unwrap();
    sleep(Duration::from_millis(500)).await;
    fetch(&site.connect().await, request(Method::GET, "/logged")).await;
    edge.terminate().await.unwrap();
    let log = fs::read_to_string(site.stage.file("edge.log")).unwrap();
    assert!(!log.contains("/logged") && log.contains("spool_dir"), "{log}");
}

#[tokio::test]
async fn every_reload_that_fails_raises_the_alert() {
    let (site, edge) = settled().await;
    for settings in ["cert = 'missing.pem'", "no TOML at all", "listen = 7", "spool_dir = 'missing'"] {
        assert!(reload(&mut site.command("edge", settings)).await.is_none());
        until_alert_is(&site, 1).await;
        reload(&mut site.command("edge", "")).await.unwrap();
        until_alert_is(&site, 0).await;
    }
    site.command("edge", "workers = 3");
    edge.signal(Signal::SIGHUP).unwrap();
    until_alert_is(&site, 1).await;
}

#[tokio::test]
async fn a_certificate_with_a_new_key_changes_in_place() {
    let (site, _edge) = settled().await;
    let (_folder, renewed) = crate::stage();
    for file in [renewed.file("cert.pem"), renewed.file("key.pem"), renewed.root()] {
        fs::copy(&file, site.stage.file(file.file_name().unwrap())).unwrap();
    }
    assert_eq!(reload(&mut site.command("edge", "")).await.unwrap().0, "reloaded\n");
    fetch(&site.connect().await, request(Method::GET, "/")).await;
}

#[tokio::test]
async fn a_variable_that_the_edge_reads_is_one_of_its_settings() {
    for name in ["PGPASSWORD", "SSL_CERT_FILE", "MIMALLOC_ALLOW_THP", "OTEL_SERVICE_NAME"] {
        let (site, mut edge) = settled().await;
        assert_eq!(reload(site.command("edge", "").env("MAINPID", "1")).await.unwrap().0, "reloaded\n");
        let (said, _tether) = reload(site.command("edge", "").env(name, "0")).await.unwrap();
        assert!(said.contains("has taken over"), "{name}: {said}");
        assert!(edge.wait().await.unwrap().success());
    }
}

#[tokio::test]
async fn an_edge_that_was_taken_over_stops_at_once_only_at_its_second_signal() {
    for signals in [1, 2] {
        let (site, mut first) = Site::new("").await;
        let (connection, answer) = site.hold(payment("/held")).await;
        answer.abort();
        _ = answer.await;
        fetch(&connection, request(Method::GET, "/after-the-cancellation")).await;
        let _second = site.take_over("second", "").await.unwrap();
        site.logged("first", "draining").await;
        for _ in 0..signals {
            first.signal(Signal::SIGTERM).unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        if signals == 2 {
            assert!(!first.wait().await.unwrap().success());
        } else {
            site.backend.release.cancel();
            assert!(first.wait().await.unwrap().success());
            assert_eq!(fetch(&site.connect().await, payment("/held")).await, "1");
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_new_edge_need_not_reach_a_shard_that_the_old_one_has_lost_since_the_offer() {
    let server = crate::postgres::Postgres::start(&[]);
    let (_folder, stage) = crate::stage();
    assert!(stage.command(["ledger", "init", "--ledger", &server.url()]).status().await.unwrap().success());
    let settings = format!("ledger = '{}'", server.url());
    let (site, _first) = Site::new(&settings).await;
    fetch(&site.connect().await, payment("/fares")).await;
    server.crash();
    let _second = site.take_over("second", &settings).await.unwrap();
    fetch(&site.connect().await, request(Method::GET, "/")).await;
}

#[tokio::test]
async fn a_new_edge_that_cannot_match_the_old_one_goes_on_when_that_dies() {
    let (site, mut first) = Site::new("").await;
    let silent = std::net::TcpListener::bind(crate::ANY_PORT).unwrap();
    let settings = format!("ledger = 'postgres://ann@{}/ledger'", silent.local_addr().unwrap());
    let (second, _dial) = tokio::join!(site.take_over("second", &settings), async {
        // It dials its ledger once it has the offer.
        let dial = tokio::task::spawn_blocking(move || silent.accept()).await;
        first.kill().await.unwrap();
        dial
    });
    let _second = second.unwrap();
    fetch(&site.connect().await, request(Method::GET, "/")).await;
}

#[tokio::test]
async fn a_relative_path_names_the_file_in_the_folder_of_the_reload() {
    let (site, _first) = settled().await;
    let files = ["cert = '../cert.pem'", "key = '../key.pem'", "ledger = '../ledger.db'"].join("\n");
    site.command("release", &files);
    let in_release = |name: &str| {
        let folder = site.stage.file(name);
        fs::create_dir_all(&folder).unwrap();
        fs::copy(site.stage.file("release.toml"), folder.join("edge.toml")).unwrap();
        let mut command = site.stage.command(["edge", "--config", "edge.toml"]);
        command.current_dir(folder).env_remove("LARKWIRE_LEDGER");
        command
    };
    let elsewhere = reload(site.command("edge", "").current_dir("/")).await.unwrap();
    assert_eq!(elsewhere.0, "reloaded\n", "a whole path is the same in any folder");
    let _second = site.stage.serve("second", in_release("1").arg("--take-over")).await.unwrap();
    assert_eq!(reload(&mut in_release("1")).await.unwrap().0, "reloaded\n");
    let (said, _tether) = reload(&mut in_release("2")).await.unwrap();
    assert!(said.contains("has taken over"), "{said}");
}

/// Only the unit has the variables of `edge.env`, so no check outside it can judge the settings.
#[tokio::test]
async fn the_package_leaves_the_check_of_the_settings_to_the_units_reload() {
    use std::os::unix::fs::PermissionsExt;

    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().to_str().unwrap();
    for (name, script) in
        [("larkwire", "exit 1"), ("systemctl", "echo 7"), ("deb-systemd-invoke", "echo \"$@\"")]
    {
        fs::write(folder.path().join(name), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(folder.path().join(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let script = include_str!("../../../../../deploy/debian/postinst")
        .replace("/etc/larkwire", path)
        .replace("/run/systemd/system", path);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", &script, "postinst", "configure", "0.6.0"]).env("PATH", path);
    let said = String::from_utf8(command.output().await.unwrap().stdout).unwrap();
    assert!(said.contains("reload larkwire-edge.service"), "{said}");
}
