//! What becomes of the work that is open at the old edge.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use http::Method;
use http_body_util::BodyExt;
use tokio::time::{Instant, sleep, timeout};

use super::assert_serves;
use super::open_work::{SOON, begin_payment, stall_ledger};
use super::site::{DOWNLOAD_BYTES, Http1, Site, fetch, payment, request, until};
use crate::text;

/// `drain_timeout` passes many times over.
#[tokio::test]
async fn under_load_no_write_download_or_stream_fails_and_nothing_runs_twice() {
    let (site, mut first) = Site::new("drain_timeout = '3s'").await;
    let site = &site;
    let url = |path: &str| format!("https://{}{path}", site.address);
    let yielded = Cell::new(None);
    let is_over = Cell::new(false);

    let slow_posts = async {
        // On a connection that it has used before, curl repeats a request that gets no answer.
        let curls = ["--http1.1", "--http2"].map(async |protocol| {
            let root = site.stage.root().display().to_string();
            let [ping, order] = [url("/ping"), url(&format!("/held/{protocol}"))];
            let words = [
                protocol,
                "-o/dev/null",
                &ping,
                "--next",
                protocol,
                "-f",
                "--cacert",
                &root,
                "--noproxy",
                "*",
                "-dx",
                &order,
            ];
            assert_eq!(site.curl(&words).await, "1");
        });
        let phones = (0..20).map(async |number| {
            let path = format!("/held/{number}");
            let write = if number % 2 == 0 { payment(&path) } else { request(Method::POST, &path) };
            assert_eq!(fetch(&site.connect().await, write).await, "1");
        });
        tokio::join!(join_all(curls), join_all(phones));
    };
    let downloads = async {
        let curls = ["--http1.1", "--http2"]
            .map(async |protocol| site.curl(&[protocol, &url("/download")]).await.len());
        let phone = async {
            let response = site.connect().await.send(request(Method::GET, "/download")).await.unwrap();
            response.into_body().bytes(usize::MAX).await.unwrap().len()
        };
        assert_eq!(tokio::join!(join_all(curls), phone), (vec![DOWNLOAD_BYTES; 2], DOWNLOAD_BYTES));
    };
    let streams = join_all((0..100).map(async |_| {
        let connection = site.connect().await;
        let mut subscription = request(Method::GET, "/events");
        subscription.headers_mut().insert("accept", "text/event-stream".parse().unwrap());
        let events = connection.send(subscription).await.unwrap().into_body();
        let events = events.collect().await.unwrap().to_bytes();
        assert!(text(&events).split_inclusive("\n\n").all(|event| event == "data: offer\n\n"));
        timeout(Duration::ZERO, connection.going_away()).await.expect("its connection was told first");
        Instant::now() - yielded.get().unwrap()
    }));
    let quick_writes = join_all(["--http1.1", "--http2"].map(async |protocol| {
        for round in (0..).take_while(|_| !is_over.get()) {
            let writes = url(&format!("/tiles/{protocol}/{round}/[1-20]"));
            assert_eq!(site.curl(&[protocol, "-dx", &writes]).await, "1".repeat(20));
        }
    }));
    let release = async {
        let count = |start| {
            site.backend
                .counts
                .lock()
                .unwrap()
                .iter()
                .filter(|it| it.0.starts_with(start))
                .map(|it| it.1)
                .sum::<usize>()
        };
        until("the work", || {
            count("/held") == 22 && count("/download") == 3 && count("/events") == 100 && count("/tiles") > 0
        })
        .await;
        let second = site.take_over("second", "").await.unwrap();
        yielded.set(Some(Instant::now()));
        sleep(Duration::from_secs(15)).await;
        site.backend.release.cancel();
        assert!(first.wait().await.unwrap().success());
        is_over.set(true);
        assert_eq!([count("/held"), count("/download")], [22, 3]);
        second
    };
    let (.., mut moves, _second) = tokio::join!(slow_posts, downloads, quick_writes, streams, release);
    moves.sort();
    assert!(moves[89] - moves[10] > Duration::from_secs(5), "{moves:?}");
}

#[tokio::test]
async fn an_event_stream_that_nobody_asked_for_does_not_pass_for_whole() {
    let (site, _first) = Site::new("").await;
    let events = site.connect().await.send(request(Method::GET, "/events")).await.unwrap().into_body();
    let _second = site.take_over("second", "").await.unwrap();
    timeout(SOON, events.collect()).await.unwrap().unwrap_err();
}

#[tokio::test]
async fn a_websocket_is_closed_as_going_away() {
    let (site, mut first) = Site::new("").await;
    let mut client = Http1::connect(&site).await;
    let fields = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\nsec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==";
    let request = format!("GET /socket HTTP/1.1\r\nhost: localhost\r\n{fields}\r\n\r\n");
    let (answer, _second) = tokio::join!(client.exchange(request), async {
        until("the upgrade", || site.backend.count("/socket") == 1).await;
        site.take_over("second", "").await.unwrap()
    });
    assert!(
        answer.starts_with(b"HTTP/1.1 101") && answer.ends_with(b"\r\n\r\n\x88\x02\x03\xe9"),
        "{answer:?}"
    );
    drop(client);
    assert!(first.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_further_take_over_or_a_stop_answers_what_it_cuts() {
    for is_stop in [false, true] {
        let (site, mut first) = Site::new("drain_timeout = '1s'").await;
        let mut client = Http1::connect(&site).await;
        let (answer, ()) = tokio::join!(client.ask("POST /held"), async {
            until("the write", || site.backend.count("/held") == 1).await;
            let mut second = site.take_over("second", "").await.unwrap();
            if is_stop {
                assert!(second.terminate().await.unwrap().success());
            } else {
                let _third = site.take_over("third", "").await.unwrap();
                assert_serves(&site).await;
            }
            assert!(timeout(Duration::from_secs(5), first.wait()).await.unwrap().unwrap().success());
        });
        assert!(answer.contains("larkwire-verdict: unknown"), "{answer}");
    }
}

#[tokio::test]
async fn a_further_take_over_waits_for_unstored_receipts_longer_than_a_stop_would() {
    let (site, mut first) = Site::new("drain_timeout = '1s'").await;
    let call = begin_payment(&site).await;
    let stall = stall_ledger(&site);
    site.backend.release.cancel();
    assert_eq!(call.await.unwrap(), Some(409));
    let _second = site.take_over("second", "").await.unwrap();
    let mut third = std::pin::pin!(site.take_over("third", ""));
    timeout(Duration::from_secs(70), &mut third).await.expect_err("it waits");
    assert!(first.status().unwrap().is_none());
    assert_serves(&site).await;
    drop(stall);
    let _third = third.await.unwrap();
    assert!(first.wait().await.unwrap().success());
    let connection = site.connect().await;
    let recovered = async {
        while connection.send(payment("/held")).await.unwrap().status() == 503 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(SOON, recovered).await.unwrap();
    assert_eq!(fetch(&connection, payment("/held")).await, "1");
}

#[tokio::test]
async fn a_new_edge_that_cannot_start_ends_no_work_of_the_oldest() {
    let (site, _first) = Site::new("drain_timeout = '1s'").await;
    let (_connection, answer) = site.hold(request(Method::POST, "/held")).await;
    let _second = site.take_over("second", "").await.unwrap();
    site.take_over("third", "ledger = 'another.db'").await.unwrap_err();
    sleep(Duration::from_secs(3)).await;
    site.backend.release.cancel();
    assert_eq!(answer.await.unwrap(), "1");
}
