//! `expect: 100-continue`, as proof that a payment has not run.

use std::time::Duration;

use http::{HeaderMap, Request};
use http_body::Frame;
use larkwire::Body;
use larkwire::payment::Verdict::{Invalid, Unknown};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::support::{Exchange, Mock, PAID, Site, acceptor, channel, folder, one_route, request, with};

const CONTINUE: &str = "HTTP/1.1 100 Continue\r\n\r\n";
const FAILED: &str = "HTTP/1.1 417 \r\ncontent-length: 0\r\n\r\n";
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

/// An edge that has seen its backend ask for a body.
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
        // The mock closes after the probe that follows a body, so a read must leave the connection.
        let read = site.send(request("GET", "/", &[], ()));
        backend.next().await.ok("").await;
        read.await.unwrap();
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
        let (site, mut backend) = Site::with_mock("").await;
        let (answer, exchange) = (site.send(pay("/rides/2/pay", 1)), backend.next().await);
        if closes {
            backend.stop_listening();
        }
        exchange.reset();
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 1));
    }
}

#[tokio::test]
async fn otherwise_a_write_expects_nothing_and_takes_no_connection_whose_probe_has_ended_it() {
    for (site, mut backend) in [Site::with_mock("").await, with_tls_mock().await] {
        for request in
            [pay("/pay", 0), pay("/pay", 1), request("POST", "/", &[], "x"), request("PUT", "/", &[], "x")]
        {
            let (answer, exchange) = (site.send(request), backend.next().await);
            assert!(!exchange.reused && !expects(&exchange));
            exchange.respond(PAID).await;
            assert_eq!(answer.await.unwrap().gist(), (201, None));
        }
    }
}

/// The backend's idle timeout may be near.
#[tokio::test]
async fn a_payment_takes_no_connection_that_has_been_idle_for_a_second() {
    let (site, mut backend) = taught(NEEDS_BODY).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let _answer = site.send(pay("/pay", 1));
    assert!(!backend.next().await.reused);
}

/// A handler may have acted on the head, and crashed.
#[tokio::test]
async fn otherwise_a_close_after_the_head_was_read_leaves_doubt() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(pay("/rides/2/pay", 1));
    backend.next().await.shut_down().await;
    assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 1));
}

#[tokio::test]
async fn a_handlers_417_is_passed_on_and_the_request_is_not_sent_again() {
    let keyless = request("POST", "/", &[], "10 EUR");
    let sites = [
        (with_tls_mock().await, keyless),
        (Site::with_mock("refused_statuses = [401]").await, pay("/pay", 0)),
    ];
    for ((site, mut backend), request) in sites {
        let answer = site.send(request);
        let exchange = backend.next().await;
        backend.always("again");
        assert_eq!(exchange.respond(FAILED).await, b"10 EUR");
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((417, None), 1));
    }
}

#[tokio::test]
async fn a_417_proves_nothing_once_the_wait_has_run_out() {
    let (site, mut backend) = Site::with_mock(&format!("{NEEDS_BODY}\nrefused_statuses = [401]")).await;
    let (answer, exchange) = (site.send(pay("/pay", 0)), backend.next().await);
    backend.always("again");
    assert_eq!(exchange.respond(FAILED).await, b"10 EUR");
    assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((417, None), 1));
}

#[tokio::test]
async fn an_empty_body_with_trailers_reaches_no_http1_backend() {
    let (site, mut backend) = taught(NEEDS_BODY).await;
    let (upload, body) = channel();
    upload.send(Frame::trailers(HeaderMap::from_iter([("x-sum".parse().unwrap(), 0.into())]))).unwrap();
    drop(upload);
    let answer = site.send(with(pay("/rides/2/pay", 1), &[("content-length", "0")]).map(|_| body));
    backend.always("run");
    assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((501, Some(Invalid)), 1));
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

#[tokio::test]
async fn a_body_is_held_whatever_its_path_and_with_or_without_a_key() {
    for request in [pay("/users/ann/pay", 1), request("PUT", "/users/bob", &[], "10 EUR")] {
        let (site, mut backend) = taught(NEEDS_BODY).await;
        let answer = site.send(request);
        assert_eq!(backend.next().await.shut_down().await, b"");
        invite_and_pay(backend.next().await).await;
        assert_eq!(answer.await.unwrap().gist(), (201, None));
    }
}

#[tokio::test]
async fn a_backend_that_succeeds_without_asking_gets_its_body_and_is_not_trusted_again() {
    let (site, mut backend) = taught(NEEDS_BODY).await;
    let (answer, mut exchange) = (site.send(pay("/rides/2/pay", 1)), backend.next().await);
    exchange.write(PAID).await;
    assert_eq!(exchange.body().await, b"10 EUR");
    assert_eq!(answer.await.unwrap().gist(), (201, None));

    let (answer, mut exchange) = (site.send(pay("/rides/3/pay", 2)), backend.next().await);
    assert!(!exchange.reused);
    assert_eq!(exchange.body().await, b"10 EUR");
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
    let (site, mut backend) = taught(NEEDS_BODY).await;
    let (answer, mut refusing) = (site.send(pay("/pay", 1)), backend.next().await);
    refusing.write(FAILED).await;
    assert_eq!(refusing.rest().await, b"");
    let again = backend.next().await;
    assert!(!expects(&again));
    again.respond(PAID).await;
    assert_eq!(answer.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn a_pool_can_turn_it_off() {
    let (site, mut backend) = Site::with_mock(&format!("{NEEDS_BODY}\npool.expect_continue = false")).await;
    let _answer = site.send(pay("/pay", 0));
    assert!(!expects(&backend.next().await));
}
