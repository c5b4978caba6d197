//! What the limit on a connection's memory must not cost. `tests/memory` measures the limit itself.

use futures_util::future::join_all;

use crate::support::{KEY, PAID, Site, payment, request, tile};

#[tokio::test]
async fn a_screen_of_tiles_waits_for_the_backend_only_once() {
    let (site, mut backend) = Site::with_mock("").await;
    let answers: Vec<_> = (0..60).map(|n| site.send(tile(n, "GET", "", ()))).collect();
    let mut exchanges = Vec::new();
    while exchanges.len() < 60 {
        exchanges.push(backend.next().await);
    }
    let text = "t".repeat(7000);
    join_all(exchanges.into_iter().map(|exchange| exchange.ok(&text))).await;
    assert!(join_all(answers).await.into_iter().all(|answer| answer.unwrap().body == text));
}

#[tokio::test]
async fn a_payment_passes_tiles_that_wait_and_those_keep_their_headers() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    let answers: Vec<_> = (0..150).map(|n| site.send(tile(n, "GET", &format!("n{n}"), ()))).collect();
    let mut held = vec![backend.next().await];
    let paid = site.send(payment());
    loop {
        let exchange = backend.next().await;
        if exchange.head.starts_with(b"POST") {
            exchange.respond(PAID).await;
            break;
        }
        held.push(exchange);
    }
    assert_eq!(paid.await.unwrap().body, "paid");
    assert!(backend.requests() < 120, "{} requests ran at once", backend.requests());

    for _ in 0..150 {
        let exchange = if let Some(exchange) = held.pop() { exchange } else { backend.next().await };
        let lines = exchange.lines();
        assert_eq!(lines.len(), 24);
        exchange.ok(&lines[3]).await;
    }
    for (n, answer) in answers.into_iter().enumerate() {
        assert_eq!(answer.await.unwrap().body, format!("x-padding: n{n}"));
    }
}

#[tokio::test]
async fn the_largest_payment_fits() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(request("POST", "/pay", &[("idempotency-key", KEY)], vec![b'p'; 256 * 1024]));
    assert_eq!(backend.next().await.respond(PAID).await.len(), 256 * 1024);
    assert_eq!(answer.await.unwrap().body, "paid");
}
