//! Either edge is killed or paused during a take-over, or after it.

use std::time::Duration;

use http::Method;
use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use super::assert_serves;
use super::cache::{is_stored, read, until_stored};
use super::open_work::{SOON, begin_payment};
use super::site::{Site, fetch, payment, request};

#[tokio::test]
async fn an_old_edge_never_serves_again_and_gives_its_port_to_a_restart() {
    let (site, mut first) = Site::new("").await;
    let (_connection, answer) = site.hold(payment("/held")).await;
    site.take_over("second", "workers = 4").await.unwrap().kill().await.unwrap();
    site.logged("first", "the new edge has gone").await;
    timeout(Duration::from_secs(2), site.connect()).await.expect_err("no edge serves");
    std::net::TcpStream::connect(site.address).unwrap_err();

    let settings = format!("workers = 3\nadmin = '{}'", site.admin);
    let _restarted = site.stage.serve("restarted", &mut site.command("restarted", &settings)).await.unwrap();
    assert_serves(&site).await;
    let error = site.stage.serve("stray", &mut site.command("stray", "")).await.unwrap_err().to_string();
    assert!(error.contains("cannot listen"), "{error}");
    site.backend.release.cancel();
    assert_eq!(answer.await.unwrap(), "1");
    assert!(first.wait().await.unwrap().success());
    assert_serves(&site).await;
}

#[tokio::test]
async fn a_new_edge_goes_on_when_the_old_one_is_killed() {
    let (site, mut first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let _second = site.take_over("second", "").await.unwrap();
    first.kill().await.unwrap();
    assert_serves(&site).await;
}

#[tokio::test]
async fn an_old_edge_finishes_its_work_while_the_new_one_is_paused() {
    let (site, mut first) = Site::new("").await;
    let (_connection, write) = site.hold(request(Method::PUT, "/tiles/held")).await;
    let second = site.take_over("second", "").await.unwrap();
    second.signal(Signal::SIGSTOP).unwrap();
    site.backend.release.cancel();
    assert_eq!(timeout(SOON, write).await.unwrap().unwrap(), "1");
    assert!(first.wait().await.unwrap().success());
    second.signal(Signal::SIGCONT).unwrap();
    assert_serves(&site).await;
}

#[tokio::test]
async fn an_old_edge_that_hangs_is_left_behind_and_its_write_still_counts() {
    let (site, mut first) = Site::new("").await;
    site.hold(payment("/tiles/held")).await.1.abort();
    let _second = site.take_over("second", "").await.unwrap();
    first.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    assert_serves(&site).await;
    assert!(!is_stored(&site, "/tiles/held").await);
    assert!(is_stored(&site, "/maps/1").await);
    first.signal(Signal::SIGCONT).unwrap();
    site.logged("first", "has gone on without it").await;
    assert!(!is_stored(&site, "/tiles/held").await);
    site.backend.release.cancel();
    assert!(first.wait().await.unwrap().success());
    until_stored(&site, "/tiles/held").await;
    assert_serves(&site).await;
}

#[tokio::test]
async fn a_further_take_over_kills_a_hung_edge_only_if_that_has_no_payment() {
    let play = async |has_payment| {
        let (site, mut first) = Site::new("").await;
        site.hold(if has_payment { payment("/held") } else { request(Method::POST, "/held") })
            .await
            .1
            .abort();
        let mut second = site.take_over("second", "").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        first.signal(Signal::SIGSTOP).unwrap();
        let third = site.take_over("third", "").await;
        if has_payment {
            assert!(third.unwrap_err().to_string().contains("may hold receipts"));
            assert!(first.status().unwrap().is_none());
            assert_serves(&site).await;
            assert!(second.terminate().await.unwrap().success(), "a stop kills it");
        } else {
            let _third = third.unwrap();
            assert_serves(&site).await;
        }
        assert!(!first.wait().await.unwrap().success());
    };
    tokio::join!(play(true), play(false));
}

/// The step at which the fault strikes moves through the take-over from round to round.
#[tokio::test]
async fn no_fault_at_any_moment_runs_a_payment_twice_or_keeps_a_purged_body() {
    let play = async |signal, strikes_old: bool| {
        for delay in (0..12).map(|step| Duration::from_millis(step * step * 2)) {
            let (site, first) = Site::new("drain_timeout = '1s'").await;
            let admin = format!("drain_timeout = '1s'\nadmin = '{}'", site.admin);
            assert_eq!(read(&site, "/maps/1").await, "1");
            let call = begin_payment(&site).await;
            let mut command = site.command("second", &admin);
            command
                .arg("--take-over")
                .stdout(std::process::Stdio::null())
                .stderr(std::process::Stdio::null());
            let second = Process::start(&mut command).unwrap();
            let victim = if strikes_old { &first } else { &second };
            sleep(delay).await;
            victim.signal(signal).unwrap();
            let wake = async {
                sleep(Duration::from_millis(300)).await;
                victim.signal(Signal::SIGCONT).unwrap();
            };
            let mut purge = tokio::process::Command::new("curl");
            purge.args([
                "-sf",
                "-m1",
                "--noproxy",
                "*",
                "-XPOST",
                &format!("http://{}/purge?prefix=/", site.admin),
            ]);
            let (purge, ()) = tokio::join!(purge.output(), wake);
            site.backend.release.cancel();
            // It may meet an edge that is starting over.
            let _last = match site.take_over("last", &admin).await {
                Ok(last) => last,
                Err(error) => {
                    assert!(error.to_string().contains("Address already in use"), "{error}");
                    site.take_over("last", &admin).await.unwrap()
                }
            };
            if purge.unwrap().status.success() {
                assert_eq!(read(&site, "/maps/1").await, "2", "{signal} {strikes_old} {delay:?}");
            }
            if signal == Signal::SIGSTOP || !strikes_old {
                assert_eq!(call.await.unwrap(), Some(200), "{signal} {strikes_old} {delay:?}");
                assert_eq!(fetch(&site.connect().await, payment("/held")).await, "1");
            } else {
                let retry = site.connect().await.send(payment("/held")).await.unwrap();
                let verdict = retry.headers()["larkwire-verdict"].to_str().unwrap();
                assert!(["replayed", "unknown", "running"].contains(&verdict), "{retry:?}");
            }
            assert_eq!(site.backend.count("/held"), 1);
        }
    };
    let [kill, pause] = [Signal::SIGKILL, Signal::SIGSTOP];
    tokio::join!(play(kill, true), play(kill, false), play(pause, true), play(pause, false));
}
