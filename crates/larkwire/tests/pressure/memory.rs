//! Memory and processor time, as the kernel counts them.

use std::future::pending;
use std::process::Command;
use std::time::Duration;

use http::Response;
use larkwire::Body;
use larkwire::proto::Config;
use tokio::time::sleep;

use crate::raw::*;
use crate::support::*;

const BUDGET: usize = 32 * MIB;

/// Runs the calling test again in a process of its own, and `test` only there.
fn alone(test: impl Future<Output = ()>) {
    const ALONE: &str = "LARKWIRE_TEST_IS_ALONE";
    if std::env::var_os(ALONE).is_some() {
        return tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--exact", std::thread::current().name().unwrap()]).env(ALONE, "").output();
    let said = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
}

/// The most memory that was ever resident, less the program's own pages.
fn peak() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let bytes = |name| {
        let value = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        value.trim_end_matches("kB").trim().parse::<usize>().unwrap() * 1024
    };
    bytes("VmHWM:").saturating_sub(bytes("RssFile:"))
}

fn processor_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
    Duration::from_millis(10 * ticks.map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
}

fn assert_grew_less(before: usize, limit: usize) {
    let grown = peak().saturating_sub(before);
    assert!(grown < limit, "it grew by {} MiB", grown / MIB);
}

/// It takes sections of 64 KiB, and keeps each request without an answer.
fn holding() -> Edge {
    let mut config = Config::server();
    config.headers.section_bytes = 64 * 1024;
    let service = handler(async |request| {
        let _request = request;
        pending().await
    });
    Edge::start(service, |builder| builder.protocol(config).memory_budget(BUDGET))
}

fn tiles(length: usize) -> Handler {
    handler(move |_| async move { Response::new(Body::from(vec![7; length])) })
}

/// Returns once the server has read all that was sent, or has closed the connection.
async fn catch_up(client: &mut Stream) {
    send(client, &frame(PING, 0, 0, &[0; 8])).await;
    while next_of(client, PING).await.is_some_and(|ping| ping.flags == 0) {}
}

/// Each client sends `burst` at the same time.
async fn crowd(edge: &Edge, count: usize, burst: &[u8]) -> Vec<Stream> {
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(edge.http2(1 << 20).await);
    }
    for client in &mut clients {
        send(client, burst).await;
    }
    clients
}

#[test]
fn heads_that_expand_from_the_table_stay_within_the_budget() {
    alone(async {
        let edge = holding();
        let head =
            |id| frame(HEADERS, END_STREAM | END_HEADERS, id, &[GET, &large_fields(16, id == 1)].concat());
        let before = peak();
        for client in &mut crowd(&edge, 20, &streams(250).flat_map(head).collect::<Vec<_>>()).await {
            catch_up(client).await;
        }
        until("a request", || edge.server.stats().requests > 0).await;
        assert_grew_less(before, BUDGET);
    });
}

#[test]
fn trailers_that_expand_from_the_table_stay_within_the_budget() {
    alone(async {
        let edge = holding();
        let fields = |id| {
            (0..400)
                .flat_map(move |at| [0, 3, b'a' + at as u8 % 26, b'a' + (at / 26) as u8, b'x', 0])
                .chain(large_fields(13, id == 1))
        };
        let post = |id| {
            let head = frame(HEADERS, END_HEADERS, id, &[POST, b"\x0f\x0d\x011"].concat());
            let trailers = frame(HEADERS, END_STREAM | END_HEADERS, id, &fields(id).collect::<Vec<_>>());
            [head, frame(DATA, 0, id, b"x"), trailers].concat()
        };
        let (burst, mut clients) =
            (streams(25).flat_map(post).collect::<Vec<_>>(), crowd(&edge, 30, &[]).await);
        let before = peak();
        for client in &mut clients {
            send(client, &burst).await;
            catch_up(client).await;
        }
        until("a request", || edge.server.stats().requests > 0).await;
        assert_grew_less(before, BUDGET);
    });
}

#[test]
fn credit_that_comes_a_byte_at_a_time_takes_no_memory() {
    alone(async {
        let edge = Edge::start(tiles(20_000), |builder| builder.memory_budget(4 * BUDGET));
        let mut client = edge.http2(0).await;
        send(&mut client, &streams(120).flat_map(request).chain(credit(0, 1 << 30)).collect::<Vec<_>>())
            .await;
        until("the requests", || edge.server.stats().requests == 120).await;
        let (before, round) = (peak(), streams(120).flat_map(|id| credit(id, 1)).collect::<Vec<_>>());
        for _ in 0..5000 {
            assert!(send(&mut client, &round).await);
        }
        send(&mut client, &request(999)).await;
        until("the last request", || edge.server.stats().requests == 121).await;
        assert_grew_less(before, 8 * MIB);
    });
}

/// The streams wait for the socket if the connection has `credit`, and otherwise for that.
async fn reset_answered_requests(has_credit: bool) {
    let edge = Edge::start(tiles(1000), |builder| builder.memory_budget(16 * BUDGET));
    let mut client = edge.http2(1 << 20).await;
    if has_credit {
        send(&mut client, &credit(0, 1 << 30)).await;
    }
    let before = peak();
    let ids: Vec<_> = streams(60_000).collect();
    for (batch, count) in ids.chunks(100).zip((100..).step_by(100)) {
        send(&mut client, &batch.iter().copied().flat_map(request).collect::<Vec<_>>()).await;
        let is_open = || edge.server.stats().tcp_connections == 1;
        let patience = tokio::time::timeout(
            5 * SECOND,
            until("answers", || edge.server.stats().requests == count || !is_open()),
        );
        if patience.await.is_err() || !is_open() {
            break;
        }
        send(&mut client, &batch.iter().copied().flat_map(cancel).collect::<Vec<_>>()).await;
        if !has_credit {
            catch_up(&mut client).await;
        }
    }
    assert!(edge.server.stats().requests >= 1000);
    assert_grew_less(before, 8 * MIB);
}

#[test]
fn a_client_that_resets_answers_and_reads_nothing_takes_bounded_memory() {
    alone(reset_answered_requests(true));
}

#[test]
fn a_client_that_resets_answers_and_gives_no_credit_takes_bounded_memory() {
    alone(reset_answered_requests(false));
}

#[test]
fn responses_that_wait_for_slow_clients_stay_within_the_budget() {
    alone(async {
        let edge = Edge::start(tiles(30_000), |builder| builder.memory_budget(BUDGET));
        let before = peak();
        let mut clients = crowd(&edge, 25, &credit(0, 1 << 30)).await;
        for batch in streams(250).collect::<Vec<_>>().chunks(5) {
            for client in &mut clients {
                send(client, &batch.iter().copied().flat_map(request).collect::<Vec<_>>()).await;
            }
            sleep(SECOND / 20).await;
        }
        assert!(edge.server.stats().requests > 100);
        assert_grew_less(before, BUDGET);
    });
}

#[test]
fn empty_lines_before_a_request_cost_next_to_no_time() {
    alone(async {
        let edge = Edge::start(tiles(0), |builder| builder);
        let before = processor_time();
        for _ in 0..10 {
            let mut client = edge.http1().await;
            send(&mut client, &[&[b'\n'; 30_000][..], b"GET / HTTP/1.1\r\nhost: a\r\n\r\n"].concat()).await;
            assert!(read_head(&mut client).await.starts_with("HTTP/1.1 200"));
        }
        let spent = processor_time() - before;
        assert!(spent < SECOND / 2, "{spent:?}");
    });
}
