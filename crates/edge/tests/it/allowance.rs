//! What the limit on a connection's memory must not cost. `tests/memory` measures the limit itself.

use futures_util::future::join_all;
use http_body::Frame;
use larkwire::Outcome;

use crate::support::{KEY, PAID, Site, channel, eventually, get, payment, request, soon, tile};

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
async fn uploads_that_wait_never_take_the_window_from_those_that_run() {
    let (site, mut backend) = Site::with_mock("head_timeout = '1h'").await;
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
    // The last ones write first. They are waiting, and would fill the window many times over.
    for sender in senders.into_iter().rev() {
        // One that has been rejected already takes no body.
        sender.send(Frame::data(vec![b'u'; 20_000].into())).ok();
        tokio::task::yield_now().await;
    }
    let ends = soon("the end of every upload", join_all(responses)).await;
    let errors: Vec<_> = ends.into_iter().filter_map(|end| end.unwrap().err()).collect();
    assert!(errors.len() < 110 && errors.iter().all(|error| error.outcome() == Outcome::NotProcessed));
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
