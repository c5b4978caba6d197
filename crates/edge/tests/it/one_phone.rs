//! What one phone can have open at once. `tests/memory` measures the limits on it.

use futures_util::future::join_all;
use http_body::Frame;
use larkwire::Outcome;

use crate::support::{
    KEY, Mock, PAID, Site, channel, eventually, get, one_route, payment, request, soon, tile,
};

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
async fn three_hundred_tiles_and_a_payment_are_at_the_backend_at_once() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    let answers: Vec<_> = (0..300).map(|n| site.send(tile(n, "GET", &format!("n{n}"), ()))).collect();
    let mut held = Vec::new();
    while held.len() < 300 {
        held.push(backend.next().await);
    }
    let paid = site.send(payment());
    backend.next().await.respond(PAID).await;
    assert_eq!(paid.await.unwrap().body, "paid");

    for exchange in held {
        let lines = exchange.lines();
        assert_eq!(lines.len(), 24);
        exchange.ok(&lines[3]).await;
    }
    for (n, answer) in answers.into_iter().enumerate() {
        assert_eq!(answer.await.unwrap().body, format!("x-padding: n{n}"));
    }
}

#[tokio::test]
async fn eight_large_payments_are_at_the_backend_at_once() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
    let pay = |n| request("POST", "/pay", &[("idempotency-key", &format!("{KEY}{n}"))], vec![b'p'; 200_000]);
    let answers: Vec<_> = (0..8).map(|n| site.send(pay(n))).collect();
    let mut held = Vec::new();
    while held.len() < 8 {
        held.push(backend.next().await);
    }
    assert!(join_all(held.into_iter().map(|it| it.respond(PAID))).await.iter().all(|it| it.len() == 200_000));
    assert!(join_all(answers).await.into_iter().all(|answer| answer.unwrap().body == "paid"));
}

#[tokio::test]
async fn the_largest_payment_fits_after_the_phone_has_been_given_all_of_its_streams() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("");
    for _ in 0..3 {
        join_all((0..400).map(|_| site.open(get("/")))).await;
    }
    let answer = site.send(request("POST", "/pay", &[("idempotency-key", KEY)], vec![b'p'; 256 * 1024]));
    assert_eq!(answer.await.unwrap().gist(), (200, None));
}

#[tokio::test]
async fn many_uploads_that_send_in_any_order_are_all_served() {
    assert_eq!(rejected_of_170_uploads("").await, 0);
}

#[tokio::test]
async fn with_the_least_memory_uploads_in_any_order_are_served_or_rejected_and_none_hangs() {
    let rejected = rejected_of_170_uploads("[http3]\nconnection_memory = '2MiB'\n").await;
    // Half of the limit is for bulk requests, and holds more than 60 of these.
    assert!(rejected < 110, "{rejected} were rejected");
}

/// The last ones write first.
async fn rejected_of_170_uploads(settings: &str) -> usize {
    let mut backend = Mock::start();
    let site = Site::start(&format!("{settings}{}", one_route(&[&backend.url], "head_timeout = '1h'"))).await;
    backend.always("");
    let (senders, responses): (Vec<_>, Vec<_>) = (0..170)
        .map(|_| {
            let (sender, body) = channel();
            (
                sender,
                site.open(request("PUT", "/", &[("priority", "u=5"), ("content-length", "20000")], body)),
            )
        })
        .unzip();
    for sender in senders.into_iter().rev() {
        // One that has been rejected already takes no body.
        sender.send(Frame::data(vec![b'u'; 20_000].into())).ok();
        tokio::task::yield_now().await;
    }
    let mut rejected = 0;
    for end in soon("the end of every upload", join_all(responses)).await {
        match end.unwrap() {
            Ok(response) => assert_eq!(response.status(), 200),
            Err(error) => {
                assert_eq!(error.outcome(), Outcome::NotProcessed);
                rejected += 1;
            }
        }
    }
    rejected
}

#[tokio::test]
async fn a_ride_passes_stalled_responses_that_cost_more_than_their_short_heads() {
    let (site, mut backend) = Site::with_mock("body_timeout = '1h'").await;
    let mut responses: Vec<_> =
        (0..300).map(|_| site.open(request("GET", "/t", &[("priority", "u=5")], ()))).collect();
    let mut held = Vec::new();
    loop {
        let mut exchange = backend.next().await;
        if exchange.head.starts_with(b"GET /ride") {
            break;
        }
        exchange.write("HTTP/1.1 200 \r\ncontent-length: 9\r\n\r\nhalf").await;
        held.push(exchange);
        if held.len() == 40 {
            responses.push(site.open(request("GET", "/ride", &[("priority", "u=1")], ())));
        }
    }
    // No tile had to be turned away to make room for it.
    let metrics = site.admin("/metrics").await;
    assert!(
        metrics.contains("larkwire_shed_interactive_total 0")
            && metrics.contains("larkwire_shed_bulk_total 0")
    );
    eventually("every tile open", async || site.phone.open_requests() > 250).await;
}
