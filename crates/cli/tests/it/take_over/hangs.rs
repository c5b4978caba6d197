//! Which edge goes on when one of them is paused after a take-over.

use std::io::{Read, Write};
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use http::Method;
use larkwire::tls::ClientTls;
use larkwire::tls::rustls::{ClientConnection, StreamOwned};
use nix::sys::signal::Signal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::assert_serves;
use super::open_work::{SOON, begin_payment};
use super::site::{Site, fetch, payment, request};

/// A connection to the admin address, which stays with the edge that accepted it.
struct Admin(BufReader<TcpStream>);

impl Admin {
    async fn connect(site: &Site) -> Self {
        let mut admin = Self(BufReader::new(TcpStream::connect(site.admin).await.unwrap()));
        admin.ask("GET /health", "alive").await;
        admin
    }

    async fn purge(&mut self) {
        self.ask("POST /purge?prefix=/tiles", "purged").await;
    }

    async fn ask(&mut self, line: &str, answer: &str) {
        self.0.write_all(format!("{line} HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await.unwrap();
        let mut lines = (&mut self.0).lines();
        while !lines.next_line().await.unwrap().unwrap().starts_with(answer) {}
    }
}

pub(super) async fn read(site: &Site, path: &str) -> String {
    fetch(&site.connect().await, request(Method::GET, path)).await
}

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

#[tokio::test]
async fn a_middle_edge_that_exits_confirms_no_purge_for_a_paused_heir() {
    let (site, _first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut admins = join_all((0..16).map(|_| Admin::connect(&site))).await;
    let mut second = site.take_over("second", "").await.unwrap();
    let (_connection, held) = site.hold(request(Method::GET, "/also-held")).await;
    let mut third = site.take_over("third", "").await.unwrap();
    third.signal(Signal::SIGSTOP).unwrap();
    sleep(Duration::from_millis(500)).await;
    let mut any_purge = select_all(admins.iter_mut().map(|admin| Box::pin(admin.purge())));
    assert!(timeout(Duration::from_millis(500), &mut any_purge).await.is_err());
    held.abort();
    second.wait().await.unwrap();
    any_purge.await;
    _ = third.signal(Signal::SIGCONT);
    timeout(SOON, third.wait()).await.expect("a purge was answered before the heir had been killed").unwrap();
}

#[tokio::test]
async fn nor_does_one_that_was_left_behind() {
    let (site, first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut admin = Admin::connect(&site).await;
    let second = site.take_over("second", "").await.unwrap();
    site.hold(payment("/also-held")).await.1.abort();
    let third = site.take_over("third", "").await.unwrap();
    // It then kills no heir.
    first.signal(Signal::SIGTERM).unwrap();
    second.signal(Signal::SIGSTOP).unwrap();
    site.logged("third", "goes on without it").await;
    second.signal(Signal::SIGCONT).unwrap();
    site.logged("second", "has gone on without it").await;
    assert_eq!(read(&site, "/tiles/1").await, "1");

    third.signal(Signal::SIGSTOP).unwrap();
    sleep(Duration::from_millis(500)).await;
    let mut purge = pin!(admin.purge());
    timeout(Duration::from_millis(1500), &mut purge).await.expect_err("it waits for the heir");
    third.signal(Signal::SIGCONT).unwrap();
    timeout(SOON, purge).await.unwrap();
    assert_eq!(read(&site, "/tiles/1").await, "2");
}

#[tokio::test]
async fn a_write_that_ends_at_an_edge_that_was_left_behind_removes_at_its_heir() {
    let (site, mut first) = Site::new("").await;
    site.hold(payment("/tiles/held")).await.1.abort();
    let _second = site.take_over("second", "").await.unwrap();
    first.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    // The heir stores the URL again once it has stopped waiting for that write.
    let stored = timeout(3 * SOON, async {
        loop {
            let body = read(&site, "/tiles/held").await;
            if read(&site, "/tiles/held").await == body {
                break body.parse::<usize>().unwrap();
            }
            tokio::time::sleep(SOON / 40).await;
        }
    });
    let stored = stored.await.unwrap();
    first.signal(Signal::SIGCONT).unwrap();
    site.logged("first", "has gone on without it").await;
    site.backend.release.cancel();
    assert!(timeout(SOON, first.wait()).await.unwrap().unwrap().success());
    assert_eq!(read(&site, "/tiles/held").await, (stored + 1).to_string());
}

#[tokio::test]
async fn an_old_edge_that_wakes_serves_nothing_that_was_replaced_while_it_slept() {
    const READ: &[u8] = b"GET /tiles/1 HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let (site, first) = Site::new("workers = 8").await;
    assert_eq!(read(&site, "/tiles/1").await, "1");
    let tls = ClientTls::from_pem_file(site.stage.root()).unwrap().config(&[b"http/1.1"]);
    let connect = |_| {
        let session = ClientConnection::new(tls.clone(), "localhost".try_into().unwrap()).unwrap();
        let mut stream = StreamOwned::new(session, std::net::TcpStream::connect(site.address).unwrap());
        stream.write_all(READ).unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n1") {
            let mut byte = [0];
            stream.read_exact(&mut byte).unwrap();
            answer.extend(byte);
        }
        stream
    };
    let mut kept: Vec<_> = (0..40).map(connect).collect();
    let _call = begin_payment(&site).await;
    let _second = site.take_over("second", "").await.unwrap();
    first.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    site.curl(&["-XPUT", "-Hhost: localhost", &format!("https://{}/tiles/1", site.address)]).await;
    kept.retain_mut(|stream| stream.write_all(READ).is_ok());
    first.signal(Signal::SIGCONT).unwrap();
    let check = move || {
        for mut stream in kept {
            let mut answer = Vec::new();
            let _may_be_cut = stream.read_to_end(&mut answer);
            assert!(!answer.ends_with(b"\r\n\r\n1"));
        }
    };
    tokio::task::spawn_blocking(check).await.unwrap();
}

/// The backend may act on the write at any time, so every read must reach it.
async fn assert_stops_storing(site: &Site, path: &str) {
    let is_forgotten = async { while read(site, path).await == "2" {} };
    timeout(SOON, is_forgotten).await.expect("the old body is removed");
    assert_ne!(read(site, path).await, read(site, path).await);
    assert_eq!(read(site, "/tiles/other").await, read(site, "/tiles/other").await);
}

#[tokio::test]
async fn a_write_that_outlasts_the_old_edge_keeps_its_url_out_of_the_cache() {
    let (site, mut first) = Site::new("drain_timeout = '1s'").await;
    site.hold(request(Method::PUT, "/tiles/held")).await.1.abort();
    let _second = site.take_over("second", "").await.unwrap();
    assert!(first.wait().await.unwrap().success());
    assert_ne!(read(&site, "/tiles/held").await, read(&site, "/tiles/held").await);
}

#[tokio::test]
async fn so_does_one_that_is_open_when_the_old_edge_is_killed() {
    let (site, mut first) = Site::new("").await;
    site.hold(payment("/tiles/held")).await.1.abort();
    let _second = site.take_over("second", "").await.unwrap();
    site.logged("first", "draining").await;
    assert_eq!(read(&site, "/tiles/held").await, "2");
    first.kill().await.unwrap();
    assert_stops_storing(&site, "/tiles/held").await;
}

#[tokio::test]
async fn one_that_ends_in_time_does_not() {
    let (site, mut first) = Site::new("").await;
    site.hold(payment("/tiles/held")).await.1.abort();
    let _second = site.take_over("second", "").await.unwrap();
    site.logged("first", "draining").await;
    site.backend.release.cancel();
    assert!(first.wait().await.unwrap().success());
    for _ in 0..3 {
        assert_eq!(read(&site, "/tiles/held").await, "2");
    }
}

#[tokio::test]
async fn a_write_that_is_open_at_a_hung_elder_keeps_its_url_out_of_the_cache() {
    let (site, first) = Site::new("").await;
    site.hold(payment("/tiles/held")).await.1.abort();
    let mut admin = Admin::connect(&site).await;
    let _second = site.take_over("second", "").await.unwrap();
    site.logged("first", "draining").await;
    assert_eq!(read(&site, "/tiles/held").await, "2");
    first.signal(Signal::SIGSTOP).unwrap();
    site.logged("second", "goes on without it").await;
    assert_stops_storing(&site, "/tiles/held").await;

    // What it removes once it wakes still reaches its heir.
    let stored = read(&site, "/tiles/other").await;
    first.signal(Signal::SIGCONT).unwrap();
    site.logged("first", "has gone on without it").await;
    admin.purge().await;
    assert_ne!(read(&site, "/tiles/other").await, stored);
}

#[tokio::test]
async fn a_write_that_is_open_at_a_dead_heir_keeps_its_url_out_of_this_cache_and_the_next() {
    let (site, _first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut second = site.take_over("second", "").await.unwrap();
    site.logged("first", "another edge has taken over").await;
    site.hold(request(Method::PUT, "/tiles/held")).await.1.abort();
    second.kill().await.unwrap();
    site.logged("first", "takes new connections again").await;
    assert_ne!(read(&site, "/tiles/held").await, read(&site, "/tiles/held").await);
    let _third = site.take_over("third", "").await.unwrap();
    assert_ne!(read(&site, "/tiles/held").await, read(&site, "/tiles/held").await);
}

#[tokio::test]
async fn a_middle_edge_that_was_left_behind_judges_its_elder_no_more() {
    let (site, first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let second = site.take_over("second", "").await.unwrap();
    site.hold(payment("/also-held")).await.1.abort();
    let _third = site.take_over("third", "").await.unwrap();
    second.signal(Signal::SIGSTOP).unwrap();
    site.logged("third", "goes on without it").await;
    second.signal(Signal::SIGCONT).unwrap();
    site.logged("second", "has gone on without it").await;
    first.signal(Signal::SIGSTOP).unwrap();
    let verdict = site.logged("second", "the earlier edge hangs");
    timeout(Duration::from_secs(15), verdict).await.expect_err("it leaves that to its heir");
}

#[tokio::test]
async fn an_elder_is_heard_behind_an_edge_that_an_earlier_heir_left_behind() {
    let (site, _first) = Site::new("").await;
    let _call = begin_payment(&site).await;
    let mut admin = Admin::connect(&site).await;
    let mut later_admin = Admin::connect(&site).await;
    let second = site.take_over("second", "").await.unwrap();
    site.hold(payment("/also-held")).await.1.abort();
    let mut third = site.take_over("third", "").await.unwrap();
    second.signal(Signal::SIGSTOP).unwrap();
    site.logged("third", "goes on without it").await;
    second.signal(Signal::SIGCONT).unwrap();
    site.logged("second", "has gone on without it").await;
    let mut fourth = site.take_over("fourth", "").await.unwrap();
    third.wait().await.unwrap();
    assert_eq!(read(&site, "/tiles/1").await, "1");
    timeout(SOON, admin.purge()).await.unwrap();
    assert_eq!(read(&site, "/tiles/1").await, "2");
    fourth.kill().await.unwrap();
    timeout(SOON, later_admin.purge()).await.expect("the edge that was left behind reads the tie again");
}
