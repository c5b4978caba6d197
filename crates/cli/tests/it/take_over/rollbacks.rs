//! Take-overs to and from an edge of 0.4.0, which says nothing of itself.

use std::time::Duration;

use larkwire_lab::stage::Process;
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use super::hangs::read;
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

/// An edge of 0.4.0 that serves alone, and has a payment to `/tiles/held` under way.
async fn paying_edge_of_0_4_0() -> (Site, Process) {
    let (site, mut first) = Site::new("").await;
    let old = roll_back(&site).await;
    first.wait().await.unwrap();
    site.hold(payment("/tiles/held")).await.1.abort();
    (site, old)
}

/// Wakes the `old` edge, which ends its payment after `heir` has read the tile.
async fn assert_no_old_body_stays(site: &Site, mut old: Process, heir: &str) {
    old.signal(Signal::SIGCONT).unwrap();
    site.logged("old", "draining").await;
    // The tie may close before the edge exits.
    sleep(Duration::from_secs(2)).await;
    let before = read(site, "/tiles/held").await;
    site.backend.release.cancel();
    timeout(SOON, old.wait()).await.unwrap().unwrap();
    assert_ne!(read(site, "/tiles/held").await, before);
    site.logged(heir, "from caching has exited").await;
    assert_eq!(read(site, "/tiles/held").await, read(site, "/tiles/held").await);
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn nothing_is_cached_while_an_edge_of_0_4_0_that_was_left_behind_lives() {
    let (site, old) = paying_edge_of_0_4_0().await;
    let _second = site.take_over("second", "").await.unwrap();
    assert_eq!(read(&site, "/tiles/held").await, read(&site, "/tiles/held").await);
    old.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    assert_no_old_body_stays(&site, old, "second").await;
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn nor_after_another_take_over() {
    let (site, old) = paying_edge_of_0_4_0().await;
    let _second = site.take_over("second", "").await.unwrap();
    old.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    let _third = site.take_over("third", "").await.unwrap();
    site.logged("third", "goes on without it").await;
    assert_no_old_body_stays(&site, old, "third").await;
}

/// Whether a tile that nobody writes is fetched only once in two seconds of reading.
async fn stays_cached(site: &Site) -> bool {
    let first = read(site, "/tiles/0").await;
    for _ in 0..20 {
        sleep(Duration::from_millis(100)).await;
        if read(site, "/tiles/0").await != first {
            return false;
        }
    }
    true
}

#[ignore = "needs the program of 0.4.0"]
#[tokio::test]
#[should_panic(expected = "known bug F1642")]
async fn a_new_edge_keeps_its_cache_when_one_of_0_4_0_hangs() {
    let (site, old) = paying_edge_of_0_4_0().await;
    read(&site, "/tiles/0").await;
    let _second = site.take_over("second", "").await.unwrap();
    assert!(stays_cached(&site).await);
    old.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    assert!(stays_cached(&site).await, "known bug F1642");
}

#[ignore = "needs the program of 0.4.0"]
#[tokio::test]
#[should_panic(expected = "known bug F1642")]
async fn a_new_edge_caches_while_one_of_0_4_0_is_two_take_overs_back() {
    let (site, _old) = paying_edge_of_0_4_0().await;
    read(&site, "/tiles/0").await;
    let _second = site.take_over("second", "").await.unwrap();
    assert!(stays_cached(&site).await);
    let _third = site.take_over("third", "").await.unwrap();
    assert!(stays_cached(&site).await, "known bug F1642");
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn nor_after_one_that_follows_its_waking() {
    let (site, mut first) = Site::new("").await;
    // Past this time it closes the tie as soon as it wakes.
    let mut command = site.command("old", "drain_timeout = '8s'");
    command.arg("--take-over");
    let old = start_0_4_0(&site, "old", &command).await;
    first.wait().await.unwrap();
    site.hold(payment("/tiles/held")).await.1.abort();
    let mut second = site.take_over("second", "").await.unwrap();
    old.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    old.signal(Signal::SIGCONT).unwrap();
    site.logged("old", "draining").await;
    // Nothing shows when the tie closes.
    sleep(Duration::from_secs(2)).await;
    let _third = site.take_over("third", "").await.unwrap();
    second.wait().await.unwrap();
    assert_no_old_body_stays(&site, old, "third").await;
}

/// Whether the tile is new after an edge that an heir of 0.4.0 with these `settings` had left behind has written it.
async fn is_new_after_a_rollback(settings: &str) -> bool {
    let (site, mut first) = Site::new("").await;
    site.hold(payment("/tiles/held")).await.1.abort();
    let mut command = site.command("old", settings);
    command.arg("--take-over");
    let _old = start_0_4_0(&site, "old", &command).await;
    first.signal(Signal::SIGSTOP).unwrap();
    site.logged("old", "goes on without it").await;
    let before = read(&site, "/tiles/held").await;
    first.signal(Signal::SIGCONT).unwrap();
    site.backend.release.cancel();
    assert!(timeout(SOON, first.wait()).await.unwrap().unwrap().success());
    read(&site, "/tiles/held").await != before
}

#[tokio::test]
#[ignore = "needs the program of 0.4.0"]
async fn an_edge_that_was_left_behind_purges_an_heir_of_0_4_0() {
    assert!(is_new_after_a_rollback("").await);
}

#[ignore = "needs the program of 0.4.0"]
#[tokio::test]
#[should_panic(expected = "known bug F1378")]
async fn also_one_that_has_another_admin_address() {
    assert!(is_new_after_a_rollback("admin = '127.0.0.2:0'").await, "known bug F1378");
}
