//! Take-overs under a service manager, in a container, and beside the last release.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use http::Method;
use larkwire::Client;
use larkwire_lab::stage::Process;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::net::UnixDatagram;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use super::assert_serves;
use super::open_work::{SOON, begin_payment};
use super::site::{Site, payment, request, until};
use crate::text;

/// Runs `command` by other words than its program's name.
fn run_as(words: &[&str], command: &Command) -> Command {
    let mut wrapped = Command::new(words[0]);
    wrapped.args(&words[1..]).args(command.as_std().get_args());
    wrapped.envs(command.as_std().get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapped.env_remove("RUST_LOG").env_remove("LARKWIRE_LEDGER").kill_on_drop(true);
    wrapped
}

#[tokio::test]
async fn the_watchdog_hears_only_from_the_edge_that_serves() {
    let (site, mut first) = Site::new("").await;
    let manager = UnixDatagram::bind(site.stage.file("notify")).unwrap();
    let take_over = async |name| {
        let mut command = site.command(name, "");
        command.arg("--take-over").env("NOTIFY_SOCKET", site.stage.file("notify"));
        site.stage.serve(name, &mut command).await.unwrap()
    };
    let hear = async |words: String| {
        let mut note = [0; 200];
        loop {
            let length = manager.recv(&mut note).await.unwrap();
            if text(&note[..length]).contains(&words) {
                return;
            }
        }
    };
    let old = take_over("old").await;
    timeout(SOON, hear(format!("MAINPID={}\nREADY=1", old.id().unwrap()))).await.unwrap();
    let (exit, _call, _) = tokio::join!(first.wait(), begin_payment(&site), hear("WATCHDOG=1".into()));
    assert!(exit.unwrap().success());
    while manager.try_recv(&mut [0; 200]).is_ok() {}
    let new = take_over("new").await;
    new.signal(Signal::SIGSTOP).unwrap();
    timeout(SOON, hear(format!("MAINPID={}\nWATCHDOG=1", new.id().unwrap()))).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    while manager.try_recv(&mut [0; 200]).is_ok() {}
    timeout(Duration::from_secs(3), hear(String::new())).await.expect_err("the old edge does not stand in");
}

#[tokio::test]
#[ignore = "needs root, to make a process namespace"]
async fn a_container_whose_first_process_is_the_edge_outlives_reloads_and_a_crash_and_stops_gently() {
    let (site, mut first) = Site::new("").await;
    first.terminate().await.unwrap();
    let program = env!("CARGO_BIN_EXE_larkwire");
    let settings = |workers| site.command("edge", &format!("workers = {workers}\nadmin = '{}'", site.admin));
    let mut command =
        run_as(&["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", program], &settings(1));
    let mut container = site.stage.serve("container", &mut command).await.unwrap();
    let children = |id: String| {
        let list = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
        Vec::from_iter(list.split_whitespace().map(String::from))
    };
    let init = children(container.id().unwrap().to_string()).remove(0);
    let signal = |id: &str, signal| kill(Pid::from_raw(id.parse().unwrap()), signal).unwrap();
    let reload = async |workers| {
        let mut command =
            run_as(&["nsenter", "--target", &init, "--pid", "--mount", program], &settings(workers));
        let mut reload =
            Process::start(command.arg("--reload").stdout(Stdio::null()).stderr(Stdio::null())).unwrap();
        assert!(reload.wait().await.unwrap().success());
        reload
    };

    let _tether = reload(2).await;
    until("the first edge's exit", || children(init.clone()).len() == 1).await;
    assert_serves(&site).await;

    let (_connection, answer) = site.hold(payment("/held")).await;
    let old = children(init.clone()).remove(0);
    let _tether = reload(3).await;
    signal(&children(init.clone()).into_iter().find(|id| *id != old).unwrap(), Signal::SIGKILL);
    timeout(SOON, site.connect()).await.expect("a new edge is started");
    assert_serves(&site).await;

    signal(&init, Signal::SIGTERM);
    timeout(Duration::from_secs(2), container.wait()).await.expect_err("it waits for the payment");
    site.backend.release.cancel();
    assert_eq!(answer.await.unwrap(), "1");
    assert!(timeout(SOON, container.wait()).await.unwrap().unwrap().success());
}

#[tokio::test]
#[ignore = "needs the program of 0.5.0"]
async fn an_edge_of_0_5_0_is_left_running_and_a_rolling_restart_replaces_it_with_no_failure() {
    let released = std::env::var("LARKWIRE_0_5_0").expect("LARKWIRE_0_5_0");
    let mut fleet: Vec<(Site, String, Process)> = Vec::new();
    for _ in 0..2 {
        let (site, mut edge) = Site::new("").await;
        edge.terminate().await.unwrap();
        let settings = format!("admin = '{}'\nledger = 'released.db'\ndrain_timeout = '30s'", site.admin);
        if let Some((other, ..)) = fleet.first() {
            for file in ["cert.pem", "key.pem", "root.pem"] {
                fs::copy(other.stage.file(file), site.stage.file(file)).unwrap();
            }
        }
        let old = site
            .stage
            .serve("old", &mut run_as(&[&released], &site.command("old", &settings)))
            .await
            .unwrap();
        let error = site.take_over("refused", &settings).await.unwrap_err().to_string();
        assert!(error.contains("Restart it instead"), "{error}");
        assert_serves(&site).await;
        fleet.push((site, settings, old));
    }
    let builder =
        Client::builder().server_name("localhost").root_pem(fs::read(fleet[0].0.stage.root()).unwrap());
    let phone = fleet.iter().fold(builder, |builder, (site, ..)| builder.edge(site.address)).build().unwrap();
    let is_over = std::cell::Cell::new(false);
    let writes = async {
        for number in (0..).take_while(|_| !is_over.get()) {
            let response = phone.send(request(Method::POST, &format!("/ride/{number}"))).await.unwrap();
            assert_eq!(response.into_body().bytes(1024).await.unwrap(), "1");
            sleep(Duration::from_millis(5)).await;
        }
    };
    let restarts = async {
        for (site, settings, edge) in &mut fleet {
            sleep(Duration::from_secs(1)).await;
            assert!(edge.terminate().await.unwrap().success());
            *edge = site.take_over("new", settings).await.unwrap();
            assert_serves(site).await;
        }
        is_over.set(true);
    };
    tokio::join!(writes, restarts);
    let runs = fleet.iter().flat_map(|(site, ..)| site.backend.counts.lock().unwrap().clone());
    let mut rides = Vec::from_iter(runs.map(|(path, _)| path).filter(|path| path.starts_with("/ride/")));
    rides.sort();
    assert!(rides.len() > 10 && rides.windows(2).all(|pair| pair[0] != pair[1]));
}
