//! Payments that a backend answers, and whose bodies it never takes.

use http::Response;
use larkwire::Body;
use larkwire::payment::Verdict::{Replayed, Unknown};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::http2::Backend;
use crate::support::{Site, one_route, payment, soon, with};

fn large_payment() -> http::Request<Body> {
    payment().map(|_| vec![b'u'; 250_000].into())
}

#[tokio::test]
async fn a_whole_answer_stands_only_if_the_backend_declines_the_rest() {
    for declines in [true, false] {
        let (site, mut backend) = Backend::with_site("body_timeout = '5s'").await;
        let (answer, (unread, mut respond)) = (site.send(large_payment()), backend.next().await);
        respond.send_response(Response::new(()), false).unwrap().send_data("paid".into(), true).unwrap();
        // With its last handle gone, h2 resets an answered stream with NO_ERROR.
        let _kept = (!declines).then_some((unread, respond));
        let (answer, retry) = (answer.await.unwrap(), site.ask(large_payment()).await);
        if declines {
            assert_eq!((answer.gist(), retry.gist()), ((200, None), (200, Some(Replayed))));
            assert_eq!(retry.body, "paid");
        } else {
            assert_eq!((answer.gist(), retry.gist()), ((504, Some(Unknown)), (502, Some(Unknown))));
        }
    }
}

#[tokio::test]
async fn a_connection_that_ends_during_the_upload_leaves_a_doubt_whatever_was_answered() {
    for flags in [4, 5] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let site = Site::start(&one_route(&[&format!("h2c://{}", listener.local_addr().unwrap())], "")).await;
        let answer = site.send(large_payment());
        let (mut tcp, _) = soon("a connection", listener.accept()).await.unwrap();
        tcp.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
        tcp.read_exact(&mut vec![0; 65_535]).await.unwrap();
        // HEADERS with status 200.
        tcp.write_all(&[0, 0, 1, 1, flags, 0, 0, 0, 1, 0x88]).await.unwrap();
        tcp.shutdown().await.unwrap();
        assert_eq!(answer.await.unwrap().gist(), (502, Some(Unknown)));
    }
}

#[tokio::test]
async fn a_reset_for_a_fault_or_a_response_that_never_ends_leaves_a_doubt() {
    for (is_reset, status) in [(true, 502), (false, 504)] {
        let (site, mut backend) = Backend::with_site("body_timeout = '3s'").await;
        let (answer, (_unread, mut respond)) = (site.send(large_payment()), backend.next().await);
        let mut body = respond.send_response(Response::new(()), is_reset).unwrap();
        if is_reset {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            body.send_reset(h2::Reason::INTERNAL_ERROR);
        }
        assert_eq!(answer.await.unwrap().gist(), (status, Some(Unknown)));
    }
}

/// Hypercorn ends a connection over the body of a request that it has refused.
#[tokio::test]
async fn a_payment_has_its_connection_to_itself_and_leaves_it_to_no_other_after_a_refusal() {
    let (site, mut backend) = Backend::with_site("").await;
    let pay =
        |number| site.send(with(payment(), &[("idempotency-key", &format!("the-key-of-payment-{number}"))]));
    let refused = pay(0);
    let (_unread, mut respond) = backend.next().await;
    let _beside = pay(1);
    let running = backend.next().await;
    assert_eq!(running.1.stream_id().as_u32(), 1);
    respond.send_response(Response::builder().status(401).body(()).unwrap(), true).unwrap();
    assert_eq!(refused.await.unwrap().status, 401);
    let _after = pay(2);
    assert_eq!(backend.next().await.1.stream_id().as_u32(), 1);
}

/// The backend ends a connection over `/fatal`, as Hypercorn does over the body of a request that it has refused.
#[tokio::test]
#[should_panic(expected = "known bug F936")]
async fn a_write_with_no_key_survives_another_that_costs_its_connection() {
    let (site, mut backend) = Backend::with_site("").await;
    let write = |path| site.send(crate::support::request("POST", path, &[], "here"));
    let innocent = write("/position");
    let (_request, mut respond) = backend.next().await;
    assert_eq!(write("/fatal").await.unwrap().status, 502);
    _ = respond.send_response(Response::new(()), true);
    assert_eq!(innocent.await.unwrap().status, 200, "known bug F936");
}
