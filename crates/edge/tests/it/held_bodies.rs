//! `expect: 100-continue`, as proof that a payment has not run.

use std::time::Duration;

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::Unknown;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::support::{Exchange, Mock, PAID, Site, acceptor, folder, one_route, request};

const CONTINUE: &str = "HTTP/1.1 100 Continue\r\n\r\n";
const NEEDS_BODY: &str = "backend_reads_body_first = true";

fn pay(path: &str, n: u32) -> Request<Body> {
    request("POST", path, &[("idempotency-key", &format!("the-key-of-payment-{n}"))], "10 EUR")
}

fn expects(exchange: &Exchange) -> bool {
    exchange.lines().iter().any(|line| line == "expect: 100-continue")
}

async fn invite_and_pay(mut exchange: Exchange) {
    assert!(expects(&exchange));
    exchange.write(CONTINUE).await;
    assert_eq!(exchange.respond(PAID).await, b"10 EUR");
}

/// An edge that has seen `/rides/N/pay` ask for its body.
async fn taught(rules: &str) -> (Site, Mock) {
    let (site, mut backend) = Site::with_mock(rules).await;
    let answer = site.send(pay("/rides/1/pay", 0));
    invite_and_pay(backend.next().await).await;
    assert_eq!(answer.await.unwrap().gist(), (201, None));
    (site, backend)
}

async fn with_tls_mock() -> (Site, Mock) {
    let (folder, backend) = (folder(), Mock::start());
    let (tls, plain) = (acceptor(folder.path(), b"http/1.1"), backend.url.replace("http://", ""));
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", front.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((tcp, _)) = front.accept().await {
            let (mut edge, mut backend) =
                (tls.accept(tcp).await.unwrap(), TcpStream::connect(&plain).await.unwrap());
            tokio::spawn(async move { copy_bidirectional(&mut edge, &mut backend).await });
        }
    });
    let rules = "pool.ca = 'cert.pem'\npool.server_name = 'localhost'";
    (Site::start_in(folder, &one_route(&[&url], rules)).await, backend)
}

#[tokio::test]
async fn where_handlers_need_the_body_a_payment_reuses_a_connection_and_survives_its_end() {
    for end in [Exchange::reset, drop] {
        let (site, mut backend) = taught(NEEDS_BODY).await;
        let (answer, closing) = (site.send(pay("/rides/2/pay", 1)), backend.next().await);
        assert!(closing.reused);
        end(closing);
        invite_and_pay(backend.next().await).await;
        assert_eq!(answer.await.unwrap().gist(), (201, None));
    }
}

/// It may be a firewall's, sent after the head has reached a handler that needs no body.
#[tokio::test]
async fn otherwise_a_reset_leaves_doubt_even_if_the_port_has_closed() {
    for closes in [false, true] {
        let (site, mut backend) = taught("").await;
        let (answer, exchange) = (site.send(pay("/rides/2/pay", 1)), backend.next().await);
        if closes {
            backend.stop_listening();
        }
        exchange.reset();
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 2));
    }
}

#[tokio::test]
async fn otherwise_a_payment_takes_a_used_connection_only_to_save_a_tls_handshake() {
    let (site, mut backend) = taught("").await;
    let _answer = site.send(pay("/rides/2/pay", 1));
    assert!(!backend.next().await.reused);

    let (site, mut backend) = with_tls_mock().await;
    let mut reused = Vec::new();
    for n in 0..10 {
        let (answer, exchange) = (site.send(pay("/pay", n)), backend.next().await);
        reused.push(exchange.reused);
        invite_and_pay(exchange).await;
        assert_eq!(answer.await.unwrap().gist(), (201, None));
    }
    assert!(reused.contains(&true));

    // The backend's idle timeout may be near.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let _answer = site.send(pay("/pay", 10));
    assert!(!backend.next().await.reused);
}

/// A handler that reads its body only sometimes may have acted on the head, and crashed.
#[tokio::test]
async fn a_close_after_the_head_was_read_leaves_doubt_though_the_body_was_never_sent() {
    let (site, mut backend) = taught("").await;
    let answer = site.send(pay("/rides/2/pay", 1));
    let exchange = backend.next().await;
    assert_eq!(exchange.shut_down().await, b"");
    assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 2));
}

#[tokio::test]
async fn once_the_backend_has_said_anything_a_close_leaves_doubt() {
    for said in [CONTINUE, "H"] {
        let (site, mut backend) = taught(NEEDS_BODY).await;
        let answer = site.send(pay("/rides/2/pay", 1));
        let mut exchange = backend.next().await;
        exchange.write(said).await;
        exchange.reset();
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 2));
    }
}

/// Its body has gone with the head.
#[tokio::test]
async fn a_close_proves_nothing_at_an_endpoint_that_was_never_seen_to_ask() {
    let (site, mut backend) = taught(NEEDS_BODY).await;
    let answer = site.send(pay("/rides/2/refund", 1));
    let exchange = backend.next().await;
    assert!(!exchange.reused);
    exchange.reset();
    assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 2));
}

#[tokio::test]
async fn an_endpoint_that_succeeds_without_asking_gets_its_body_and_is_not_trusted_again() {
    let (site, mut backend) = taught(NEEDS_BODY).await;
    let (answer, mut exchange) = (site.send(pay("/rides/2/pay", 1)), backend.next().await);
    exchange.write(PAID).await;
    assert_eq!(exchange.body().await, b"10 EUR");
    assert_eq!(answer.await.unwrap().gist(), (201, None));

    let (answer, exchange) = (site.send(pay("/rides/3/pay", 2)), backend.next().await);
    assert!(!exchange.reused && !expects(&exchange));
    drop(exchange);
    assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn a_backend_that_stops_asking_gets_the_body_anyway_and_a_close_then_leaves_doubt() {
    let (site, mut backend) = taught(&format!("{NEEDS_BODY}\nhead_timeout = '15s'")).await;
    let answer = site.send(pay("/rides/2/pay", 1));
    assert_eq!(backend.next().await.body().await, b"10 EUR");
    assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 2));
}

#[tokio::test]
async fn a_backend_that_refuses_the_expectation_gets_the_request_without_it() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(pay("/pay", 0));
    backend.next().await.respond("HTTP/1.1 417 \r\ncontent-length: 0\r\n\r\n").await;
    let again = backend.next().await;
    assert!(!expects(&again));
    again.respond(PAID).await;
    assert_eq!(answer.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn a_pool_can_turn_it_off() {
    let (site, mut backend) = Site::with_mock("pool.expect_continue = false").await;
    let _answer = site.send(pay("/pay", 0));
    assert!(!expects(&backend.next().await));
}
