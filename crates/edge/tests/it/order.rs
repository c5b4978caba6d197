//! The numbers of latest values, as a backend that compares them sees them.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use http::Request;
use larkwire::{Body, Client, Outcome};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::support::{Exchange, Site, acceptor, client_tls, one_route, request, with};

/// A backend's row, which it updates as the manual says.
#[derive(Default)]
struct Row {
    order: u64,
    value: String,
}

impl Row {
    async fn store(&mut self, mut exchange: Exchange) {
        let order = order_in(exchange.lines().iter().map(String::as_str));
        let value = String::from_utf8(exchange.body().await).unwrap();
        let status = if order >= self.order { 204 } else { 409 };
        if status == 204 {
            *self = Self { order, value };
        }
        exchange
            .try_write(format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\nconnection: close\r\n\r\n"))
            .await;
    }
}

fn order_in<'a>(mut lines: impl Iterator<Item = &'a str>) -> u64 {
    lines.find_map(|line| line.strip_prefix("larkwire-order: ")).expect("a number").parse().unwrap()
}

fn position(client: &Client, value: &str) -> Request<Body> {
    let mut request = request("PUT", "/position", &[], value.to_owned());
    request.extensions_mut().insert(client.latest("position"));
    request
}

#[tokio::test]
async fn an_older_value_that_runs_late_is_dropped_also_after_a_restart_at_another_edge() {
    let (site, mut backend) = Site::with_mock("").await;
    let other = site.sibling(&one_route(&[&backend.url], "")).await;
    let mut row = Row::default();
    for is_restarted in [false, true] {
        let client = site.client();
        let mut older = position(&client, "older");
        older
            .extensions_mut()
            .insert(larkwire::Timeouts { head: Duration::from_secs(3), ..Default::default() });
        let (ended, late) = tokio::join!(client.send(older), backend.next());
        assert_eq!(ended.unwrap_err().outcome(), Outcome::OutcomeUnknown);

        let client = if is_restarted { other.client() } else { client };
        let (newer, ()) = tokio::join!(client.send(position(&client, "newer")), async {
            row.store(backend.next().await).await
        });
        assert_eq!(newer.unwrap().status(), 204);
        row.store(late).await;
        assert_eq!(row.value, "newer");
    }
}

#[tokio::test]
async fn numbers_rise_through_restarts_that_store_nothing_however_quick_they_are() {
    let (site, mut backend) = Site::with_mock("").await;
    let mut row = Row::default();
    for run in 0..20 {
        let client = site.client();
        for value in (0..10).map(|value| format!("{run}.{value}")) {
            let before = row.order;
            let sent = client.send(position(&client, &value));
            _ = tokio::join!(sent, async { row.store(backend.next().await).await });
            assert!(row.value == value && row.order > before, "{value}");
        }
    }
}

#[tokio::test]
async fn a_third_partys_number_reaches_the_backend_under_its_own_name_only() {
    let (site, mut backend) = Site::with_mock("").await;
    let sent =
        with(request("PUT", "/position", &[], "1"), &[("larkwire-order", "7"), ("larkwire_order", "9")]);
    let _answer = site.send(sent);
    let lines = backend.next().await.lines();
    assert_eq!(
        Vec::from_iter(lines.iter().filter(|line| line.starts_with("larkwire"))),
        ["larkwire-order: 7"]
    );
}

/// Sends one value from each of three new clients to a plain server, and gives their numbers. Its clock is `offset`
/// seconds from the device's, by the count of values that it has had.
async fn numbers_at_a_plain_server(offset: fn(usize) -> i64) -> Vec<u64> {
    let folder = crate::support::folder();
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let (address, tls) = (listener.local_addr().unwrap(), acceptor(folder.path(), b"http/1.1"));
    let numbers = Arc::new(Mutex::new(Vec::new()));
    let seen = numbers.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (stream, seen) = (tls.accept(stream), seen.clone());
            tokio::spawn(async move {
                let (mut stream, mut head) = (stream.await.ok()?, String::new());
                loop {
                    head.push(stream.read_u8().await.ok()?.into());
                    if head.ends_with("\r\n\r\n") {
                        if head.starts_with("PUT") {
                            seen.lock().push(order_in(head.lines()));
                        }
                        head.clear();
                        let seconds = UNIX_EPOCH.elapsed().unwrap().as_secs();
                        let seconds = seconds.saturating_add_signed(offset(seen.lock().len()));
                        let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(seconds));
                        let answer = format!("HTTP/1.1 204 \r\ndate: {date}\r\n\r\n");
                        if stream.write_all(answer.as_bytes()).await.is_err() {
                            return Some(());
                        }
                    }
                }
            });
        }
    });
    for _ in 0..3 {
        let client =
            Client::builder().server_name("localhost").tls(client_tls(folder.path())).build().unwrap();
        let mut value = position(&client, "");
        *value.uri_mut() = format!("https://{address}/position").parse().unwrap();
        assert_eq!(client.send(value).await.unwrap().status(), 204);
    }
    numbers.lock().clone()
}

#[tokio::test]
async fn a_plain_servers_date_orders_values_and_the_devices_clock_takes_no_part() {
    const YEAR: i64 = 365 * 86_400;
    let numbers = numbers_at_a_plain_server(|_| -YEAR).await;
    assert!(numbers.len() == 3 && numbers.is_sorted_by(|a, b| a < b), "{numbers:?}");
    let behind =
        UNIX_EPOCH.elapsed().unwrap().as_secs().cast_signed() - (numbers[2] / 1_000_000).cast_signed();
    assert!((YEAR..YEAR + 60).contains(&behind), "{behind}");
}

/// A limit. An app that stores nothing cannot tell a server whose clock went back from one at an earlier time.
#[tokio::test]
async fn numbers_fall_if_the_servers_clock_is_set_back_between_two_runs_of_the_app() {
    let numbers = numbers_at_a_plain_server(|values| if values == 0 { 3600 } else { 0 }).await;
    assert!(numbers[1] < numbers[0], "{numbers:?}");
}
