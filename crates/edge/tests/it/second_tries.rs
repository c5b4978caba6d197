//! Which requests go to a second backend, to which one, and whose answer counts.

use std::time::Duration;

use futures_util::future::join_all;
use http::Response;
use larkwire::payment::Verdict::{Unavailable, Unknown};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::http2::Backend;
use crate::support::{KEY, Mock, Site, config, get, one_route, payment, request, soon, with};

/// The first request goes to the first backend.
async fn two_backends(rules: &str) -> (Site, Mock, Mock) {
    let (first, second) = (Mock::start(), Mock::start());
    (Site::start(&one_route(&[&first.url, &second.url], rules)).await, first, second)
}

#[tokio::test]
async fn a_write_or_a_keyed_read_whose_connection_breaks_is_not_sent_again() {
    let keyed_read = with(get("/"), &[("idempotency-key", KEY)]);
    for request in [request("PUT", "/", &[], "v1"), request("DELETE", "/", &[], ()), keyed_read] {
        let (site, mut backend) = Site::with_mock("").await;
        let (method, answer) = (request.method().clone(), site.send(request));
        let mut exchange = backend.next().await;
        exchange.body().await;
        backend.always("again");
        drop(exchange);
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), 1), "{method}");
    }
}

#[tokio::test]
async fn a_broken_read_goes_to_another_backend_even_if_that_is_busier() {
    let (site, mut first, mut second) = two_backends("hedge = false").await;
    let (answer, broken) = (site.send(get("/")), first.next().await);
    let _busy = (site.open(get("/")), second.next().await);
    first.always("first");
    second.always("second");
    drop(broken);
    assert_eq!(answer.await.unwrap().body, "second");
}

#[tokio::test]
async fn a_hedge_replaces_no_answer_with_a_worse_one() {
    let case = async |(first_status, hedge_status, kept): (u16, u16, u16)| {
        let (site, mut first, mut second) = two_backends("hedge = true").await;
        let response = |status| format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n");
        let (answer, mut held) = (site.send(get("/")), first.next().await);
        second.next().await.respond(response(hedge_status)).await;
        sleep(Duration::from_millis(300)).await;
        held.write(response(first_status)).await;
        assert_eq!(answer.await.unwrap().status, kept, "{first_status} and {hedge_status}");
    };
    join_all([(200, 500, 200), (200, 504, 200), (200, 429, 200), (200, 404, 200), (503, 404, 404)].map(case))
        .await;
}

#[tokio::test]
async fn a_backend_that_fails_its_probe_is_still_tried_with_writes_that_have_no_key() {
    let (site, mut backend) = Site::with_mock("pool.health_path = '/health'").await;
    backend.set_healthy(false);
    backend.always("done");
    site.backend_is(&backend.url, false).await;
    assert_eq!(site.ask(request("POST", "/", &[], "x")).await.body, "done");
}

#[tokio::test]
async fn a_probe_names_a_host_that_the_backend_is_meant_to_serve() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let site = Site::start(&one_route(&[&format!("http://{}", listener.local_addr().unwrap())], "")).await;
    let _slow = (site.open(get("/")), listener.accept().await.unwrap());
    let ((mut probe, _), mut head) = (soon("a probe", listener.accept()).await.unwrap(), String::new());
    while !head.ends_with("\r\n\r\n") {
        head.push(probe.read_u8().await.unwrap().into());
    }
    assert!(head.starts_with("OPTIONS / ") && head.contains("host: api.test\r\n"), "{head}");
}

#[tokio::test]
async fn a_reload_lets_no_payment_through_to_a_failing_backend() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.set_healthy(false);
    let _held = (site.open(get("/")), backend.next().await);
    site.backend_is(&backend.url, false).await;
    backend.always("paid");
    let _ = site.edge.reload(&config(site.folder.path(), &one_route(&[&backend.url], "")));
    assert_eq!(site.ask(payment()).await.gist(), (503, Some(Unavailable)));
    backend.set_healthy(true);
    site.backend_is(&backend.url, true).await;
}

#[tokio::test]
async fn probes_by_the_old_settings_do_not_count_after_a_reload() {
    let (site, mut backend) = Site::with_mock("pool.health_path = '/health'").await;
    // It keeps the old pool in use.
    let _held = (site.open(get("/")), backend.next().await);
    backend.set_healthy(false);
    site.backend_is(&backend.url, false).await;
    backend.always("paid");
    let _ = site
        .edge
        .reload(&config(site.folder.path(), &one_route(&[&backend.url], "pool.health_path = '/up'")));
    site.backend_is(&backend.url, true).await;
    for n in 0..100 {
        let key = format!("the-key-of-payment-{n}");
        assert_eq!(site.ask(with(payment(), &[("idempotency-key", &key)])).await.body, "paid");
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_payment_takes_no_open_connection_to_an_http2_backend_that_has_frozen() {
    let mut backend = Backend::start(None, 100).await;
    let (front, address) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), backend.url.replace("h2c://", ""));
    let (url, (freeze, frozen)) = (format!("h2c://{}", front.local_addr().unwrap()), watch::channel(false));
    tokio::spawn(async move {
        while let Ok((mut edge, _)) = front.accept().await {
            let (mut backend, mut frozen) = (TcpStream::connect(&address).await.unwrap(), frozen.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = async { frozen.wait_for(|&it| it).await.is_ok() } => std::future::pending().await,
                    _ = tokio::io::copy_bidirectional(&mut edge, &mut backend) => edge.shutdown().await,
                }
            });
        }
    });
    let settings = one_route(&[&url], "head_timeout = '30s'").replace("'1m'", "'4s'");
    let site = Site::start(&settings).await;
    let (paid, (_request, mut respond)) = (site.send(payment()), backend.next().await);
    respond.send_response(Response::new(()), true).unwrap();
    assert_eq!(paid.await.unwrap().status, 200);

    freeze.send(true).unwrap();
    let _waiting = site.open(get("/"));
    site.backend_is(&url, false).await;
    let next = with(payment(), &[("idempotency-key", "the-key-of-the-next-payment")]);
    assert_eq!(site.ask(next).await.gist(), (503, Some(Unavailable)));
}

#[tokio::test]
async fn a_backend_that_answers_nothing_gets_no_write_until_it_answers_again() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let site = Site::start(&one_route(&[&url], "")).await;
    let _waiting = site.open(get("/"));
    site.backend_is(&url, false).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let refused = site.ask(request("POST", "/", &[], "x")).await;
    assert!(refused.body.starts_with("backend_down"), "{}", refused.body);

    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || "done")).into_future());
    site.backend_is(&url, true).await;
    assert_eq!(site.ask(request("POST", "/", &[], "x")).await.body, "done");
}
