//! The histograms of what phones wait for.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkwire_edge::Config;
use tokio::net::UdpSocket;
use tokio::time::sleep;

use crate::support::{
    Mock, PREAMBLE, Site, config, connect, eventually, folder, get, one_route, payment, request,
};

const COUNT: &str = "larkwire_response_delivered_seconds_count";
const INTERACTIVE: &str = "class=\"interactive\",route=\"/\"";

/// Holds each packet for `delay` on its way to the phone.
async fn distant(edge: SocketAddr, delay: Duration) -> SocketAddr {
    let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let address = socket.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut room, mut phone) = (vec![0; 65_536], edge);
        while let Ok((length, from)) = socket.recv_from(&mut room).await {
            let (packet, socket) = (room[..length].to_vec(), socket.clone());
            if from == edge {
                tokio::spawn(async move { (sleep(delay).await, socket.send_to(&packet, phone).await) });
            } else {
                phone = from;
                _ = socket.send_to(&packet, edge).await;
            }
        }
    });
    address
}

#[tokio::test]
async fn a_slow_link_shows_in_the_wait_and_the_round_trip_of_each_class() {
    let (mut site, mut backend) = Site::with_mock("").await;
    backend.always("fine");
    let link = distant(site.edge.local_addr(), Duration::from_millis(300)).await;
    site.phone = connect(link, site.folder.path()).await.unwrap();
    site.ask(get("/ride")).await;
    for _ in 0..2 {
        site.ask(request("GET", "/tile", &[("priority", "u=5")], ())).await;
    }
    for name in ["larkwire_response_delivered_seconds", "larkwire_round_trip_seconds"] {
        for (class, count) in [("interactive", 1), ("bulk", 2)] {
            let labels = format!("class=\"{class}\",route=\"/\"");
            site.metric(&format!("{name}_count{{{labels}}} {count}")).await;
            site.metric(&format!("{name}_bucket{{{labels},le=\"0.15\"}} 0")).await;
        }
    }
}

#[tokio::test]
async fn a_request_that_is_given_up_counts_apart_and_an_event_stream_not_at_all() {
    let (site, mut backend) = Site::with_mock("").await;
    let (response, mut stream) = (site.open(get("/offers")), backend.next().await);
    stream.write("HTTP/1.1 200 \r\ncontent-type: text/event-stream\r\n\r\n").await;
    drop(response.await.unwrap());
    stream.closed().await;

    let (unanswered, exchange) = (site.open(get("/")), backend.next().await);
    unanswered.abort();
    exchange.closed().await;
    let (response, mut half) = (site.open(get("/")), backend.next().await);
    half.write("HTTP/1.1 200 \r\ncontent-length: 8\r\n\r\nhalf").await;
    drop(response.await.unwrap());
    half.closed().await;

    backend.always("fine");
    site.ask(get("/")).await;
    site.metric(&format!("{COUNT}{{{INTERACTIVE}}} 1")).await;
    site.metric(&format!("larkwire_responses_undelivered_total{{{INTERACTIVE}}} 2")).await;
}

#[tokio::test]
async fn counts_outlast_reloads_and_a_payment_times_the_ledger() {
    let mut backend = Mock::start();
    backend.always("fine");
    let settings = one_route(&[&backend.url], "");
    let site = Site::start(&settings).await;
    for count in 1..=4 {
        site.ask(if count == 1 { payment() } else { get("/") }).await;
        site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
        site.metric(&format!("{COUNT}{{{INTERACTIVE}}} {count}")).await;
    }
    site.metric("larkwire_ledger_seconds_count{step=\"claim\"} 1").await;
    site.metric("larkwire_ledger_seconds_count{step=\"store\"} 1").await;
}

#[tokio::test]
async fn the_operators_header_has_few_values_and_a_new_release_gets_one_after_a_flood_of_junk() {
    let mut backend = Mock::start();
    backend.always("fine");
    let settings = one_route(&[&backend.url], "");
    let site = Site::start(&format!("metrics_header = 'X-App-Version'\n{settings}")).await;
    let ask = async |version: &str| site.ask(request("GET", "/", &[("x-app-version", version)], ())).await;
    let line = |value| format!("{COUNT}{{class=\"interactive\",header=\"{value}\",route=\"/\"}}");
    site.ask(get("/")).await;
    ask("7.1 \"beta\" \\").await;
    ask(&"long".repeat(20)).await;
    for value in ["none", r#"7.1 \"beta\" \\"#, "other"] {
        site.metric(&format!("{} 1", line(value))).await;
    }

    for junk in 0..50 {
        ask(&junk.to_string()).await;
    }
    eventually("a label for the release", async || {
        futures_util::future::join_all((0..400).map(|_| ask("8.0"))).await;
        site.admin("/metrics").await.contains(&line("8.0"))
    })
    .await;
    let metrics = site.admin("/metrics").await;
    assert_eq!(metrics.matches(&format!("{COUNT}{{class=\"interactive\"")).count(), 14, "{metrics}");
}

#[tokio::test]
async fn a_route_that_removes_the_headers_of_the_log_and_the_trace_has_the_last_word() {
    let mut backend = Mock::start();
    let plain = one_route(&[&backend.url], "request_headers.remove = ['x-request-id', 'traceparent']");
    let collector = crate::support::Vacancy::new();
    let settings = format!(
        "send_request_id = true\notlp.endpoint = '{}'\n{plain}[[route]]\npath = '/traced'",
        collector.url
    );
    let site = Site::start(&settings).await;
    for (path, expected) in [("/traced", 2), ("/", 0)] {
        let (answer, exchange) = (site.send(get(path)), backend.next().await);
        let is_added = |line: &&String| line.starts_with("x-request-id:") || line.starts_with("traceparent:");
        assert_eq!(exchange.lines().iter().filter(is_added).count(), expected, "{path}");
        exchange.ok("").await;
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn the_access_log_changes_nothing_that_a_backend_gets() {
    let mut backend = Mock::start();
    let mut heads = Vec::new();
    for top in ["", "access_log = true\nmetrics_header = 'x-app-version'"] {
        let site = Site::start(&format!("{top}\n{}", one_route(&[&backend.url], ""))).await;
        let (answer, exchange) = (site.send(get("/")), backend.next().await);
        heads.push(exchange.lines());
        exchange.ok("").await;
        answer.await.unwrap();
    }
    assert_eq!(heads[0], heads[1]);
}

#[test]
fn a_bad_setting_for_metrics_or_spans_is_refused_with_its_line() {
    let folder = folder();
    for (setting, expected) in [
        ("metrics_header = 'Authorization'", "would show credentials"),
        ("metrics_header = 'app version'", "app version"),
        ("otlp = { endpoint = 'collector:4318' }", "write the collector's URL"),
        ("otlp = { endpoint = 'grpc://collector:4317' }", "write the collector's URL"),
        ("otlp = { endpoint = 'http://a.test', percent = 101 }", "from 0 to 100"),
        ("otlp = { percent = 1 }", "missing field `endpoint`"),
    ] {
        let text = format!("{PREAMBLE}{setting}\n{}", one_route(&["http://127.0.0.1:1"], ""));
        let error = Config::parse(&text, folder.path()).err().unwrap().to_string();
        assert!(error.contains("line 6:") && error.contains(expected), "{error}");
    }
}
