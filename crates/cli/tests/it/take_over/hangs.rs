//! Which edge goes on when one of them is paused after a take-over.

use std::time::Duration;

use futures_util::future::join_all;
use http::Method;
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use super::assert_serves;
use super::open_work::{SOON, begin_payment};
use super::site::{Site, request};

#[tokio::test]
async fn an_old_edge_that_slept_through_many_writes_learns_that_it_was_left_behind() {
    let (site, first) = Site::new("").await;
    let read = async || site.curl(&[&format!("https://{}/tiles/0", site.address)]).await;
    assert_eq!(read().await, "1");
    let _call = begin_payment(&site).await;
    let mut second = site.take_over("second", "").await.unwrap();
    // The old edge has stopped accepting by then, so every write goes to the new one.
    sleep(Duration::from_secs(1)).await;
    first.signal(Signal::SIGSTOP).unwrap();
    let write =
        async |tile| site.curl(&["-X", "PUT", &format!("https://{}/tiles/{tile}", site.address)]).await;
    join_all((0..100).map(write)).await;
    site.logged("second", "goes on without it").await;
    first.signal(Signal::SIGCONT).unwrap();
    timeout(Duration::from_secs(20), second.wait()).await.expect_err("it lives");
    timeout(SOON, site.logged("first", "has gone on without it")).await.unwrap();
    assert_eq!(read().await, "3");
}

#[tokio::test]
async fn an_old_edge_that_is_stopping_spares_a_paused_heir() {
    let (site, first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut second = site.take_over("second", "").await.unwrap();
    first.signal(Signal::SIGTERM).unwrap();
    second.signal(Signal::SIGSTOP).unwrap();
    timeout(Duration::from_secs(20), second.wait()).await.expect_err("it lives");
    second.signal(Signal::SIGCONT).unwrap();
    assert_serves(&site).await;
}

#[tokio::test]
async fn a_second_heir_that_hangs_before_the_first_has_gone_is_killed() {
    let (site, _first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut second = site.take_over("second", "").await.unwrap();
    let (_connection, held) = site.hold(request(Method::GET, "/also-held")).await;
    let mut third = site.take_over("third", "").await.unwrap();
    third.signal(Signal::SIGSTOP).unwrap();
    held.abort();
    second.kill().await.unwrap();
    assert!(!timeout(SOON, third.wait()).await.expect("it is killed").unwrap().success());
    site.logged("first", "takes new connections again").await;
    assert_serves(&site).await;
}
