//! An old edge whose heir is of 0.4.0, and so says nothing of itself.

use std::time::Duration;

use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use tokio::time::timeout;

use super::ledgers::start_0_4_0;
use super::open_work::{SOON, begin_payment, stall_ledger};
use super::site::{Site, payment};

async fn roll_back(site: &Site) -> Process {
    let mut command = site.command("old", "");
    command.arg("--take-over");
    start_0_4_0(site, "old", &command).await
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn an_edge_that_follows_a_rollback_is_not_killed() {
    let (site, _first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let _old = roll_back(&site).await;
    let _held = site.hold(payment("/also-held")).await;
    let mut third = site.take_over("third", "").await.unwrap();
    timeout(Duration::from_secs(20), third.wait()).await.expect_err("it lives");
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn an_old_edge_keeps_a_response_through_an_outage_after_a_rollback() {
    let (site, mut first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    // Its word that the ledger is up must not outlast it.
    let mut second = site.take_over("second", "").await.unwrap();
    let _old = roll_back(&site).await;
    second.wait().await.unwrap();
    let stall = stall_ledger(&site);
    site.backend.release.cancel();
    site.logged("first", "draining").await;
    timeout(Duration::from_secs(80), first.wait()).await.expect_err("it stays");
    drop(stall);
    assert!(first.wait().await.unwrap().success());
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn an_old_edge_that_was_left_behind_after_a_rollback_exits() {
    let (site, mut first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut second = site.take_over("second", "").await.unwrap();
    let _old = roll_back(&site).await;
    second.wait().await.unwrap();
    first.signal(Signal::SIGSTOP).unwrap();
    site.logged("old", "goes on without it").await;
    first.signal(Signal::SIGCONT).unwrap();
    site.logged("first", "has gone on without it").await;
    site.backend.release.cancel();
    assert!(timeout(SOON, first.wait()).await.expect("it exits").unwrap().success());
}
