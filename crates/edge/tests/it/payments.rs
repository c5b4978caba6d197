//! The table of key states, row by row.

use std::time::{Duration, Instant};

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{
    Absent, Completed, Invalid, Mismatch, Replayed, Running, Stale, Taken, Unavailable,
};
use larkwire::payment::{Handle, LedgerId, Stamp};

use crate::support::{KEY, Mock, PAID, SECRET, Site, eventually, one_route, payment, request, soon, with};

pub(crate) fn status_query() -> Request<Body> {
    let headers = [("larkwire-query", "status"), ("idempotency-key", KEY), ("authorization", "Bearer ann")];
    request("OPTIONS", "/pay", &headers, ())
}

fn stamp(site: &Site) -> Stamp {
    Stamp::from_settings(|id| site.phone.peer_setting(id)).unwrap()
}

fn under(handle: &Handle, mut request: Request<Body>) -> Request<Body> {
    handle.apply(request.headers_mut());
    request
}

#[tokio::test]
async fn a_new_key_runs_once_and_is_then_replayed_by_any_edge() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    assert!(exchange.lines().contains(&format!("idempotency-key: {KEY}")));
    assert_eq!(exchange.respond(PAID).await, b"10 EUR");
    let first = first.await.unwrap();
    assert_eq!((first.gist(), &*first.body), ((201, None), "paid"));

    let sibling = site.sibling(&one_route(&[&backend.url], "")).await;
    for edge in [&site, &sibling] {
        let mut again = edge.ask(payment()).await;
        assert_eq!((again.gist(), &*again.body), ((201, Some(Replayed)), "paid"));
        again.headers.remove("larkwire-verdict");
        assert_eq!(again.headers, first.headers);
    }
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn an_error_from_the_backend_is_stored_like_any_response_with_its_trailers() {
    let (site, mut backend) = Site::with_mock("backend_is_direct = true").await;
    let first = site.send(payment());
    backend
        .next()
        .await
        .respond("HTTP/1.1 503 \r\ntransfer-encoding: chunked\r\n\r\n0\r\nwhy: 1\r\n\r\n")
        .await;
    let (first, again) = (first.await.unwrap(), site.ask(payment()).await);
    assert_eq!((first.gist(), again.gist()), ((503, None), (503, Some(Replayed))));
    assert!(first.trailers.is_some() && first.trailers == again.trailers);
}

#[tokio::test]
async fn an_answer_that_a_proxy_may_have_made_is_no_result() {
    let grpc = |code| format!("200 \r\ngrpc-status: {code}\r\ncontent-length: 0\r\n\r\n");
    let web =
        "content-type: application/grpc-web-text\r\ncontent-length: 28\r\n\r\ngAAAABBncnBjLXN0YXR1czoxNA0K";
    let in_doubt = (502, Some(larkwire::payment::Verdict::Unknown));
    for (answer, expected) in [
        ("503 \r\ncontent-length: 0\r\n\r\n".into(), in_doubt),
        ("524 \r\ncontent-length: 0\r\n\r\n".into(), in_doubt),
        (grpc(14), in_doubt),
        (grpc(4), in_doubt),
        ("200 \r\ntransfer-encoding: chunked\r\n\r\n0\r\ngrpc-status: 14\r\n\r\n".into(), in_doubt),
        (format!("200 \r\n{web}"), in_doubt),
        (grpc(9), (200, Some(Replayed))),
    ] {
        let (site, mut backend) = Site::with_mock("running_wait = '1h'").await;
        let first = site.send(payment());
        backend.next().await.respond(format!("HTTP/1.1 {answer}")).await;
        first.await.unwrap();
        assert_eq!((site.ask(payment()).await.gist(), backend.requests()), (expected, 1), "{answer}");
    }
}

#[tokio::test]
async fn a_running_key_waits_for_its_result() {
    let (site, mut backend) = Site::with_mock("running_wait = '1h'").await;
    let _first = site.send(payment());
    let exchange = backend.next().await;
    let second = site.send(payment());
    site.metric("larkwire_payments_at_step{step=\"claim\"} 1").await;
    exchange.respond(PAID).await;
    assert_eq!((second.await.unwrap().gist(), backend.requests()), ((201, Some(Replayed)), 1));
}

#[tokio::test]
async fn a_key_that_runs_past_the_wait_gets_409_with_retry_after() {
    let (site, mut backend) = Site::with_mock("running_wait = '50ms'").await;
    let _first = (site.send(payment()), backend.next().await);
    let second = site.ask(payment()).await;
    assert_eq!((second.gist(), backend.requests()), ((409, Some(Running)), 1));
    assert!(second.headers.contains_key("retry-after"));
}

#[tokio::test]
async fn two_edges_racing_on_each_key_run_it_once() {
    let (site, mut backend) = Site::with_mock("running_wait = '1h'").await;
    let sibling = site.sibling(&one_route(&[&backend.url], "running_wait = '1h'")).await;
    backend.always("paid");
    let attempts: Vec<_> = (0..40)
        .map(|n| {
            [&site, &sibling][n % 2].send(with(payment(), &[("idempotency-key", &format!("{KEY}{}", n / 4))]))
        })
        .collect();
    for attempt in attempts {
        assert_eq!(attempt.await.unwrap().body, "paid");
    }
    assert_eq!(backend.requests(), 10);
}

#[tokio::test]
async fn a_key_used_for_another_method_path_query_or_body_gets_422() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    site.ask(payment()).await;
    for (method, path, body) in [
        ("PUT", "/pay", "10 EUR"),
        ("POST", "/tip", "10 EUR"),
        ("POST", "/pay?x", "10 EUR"),
        ("POST", "/pay", "11 EUR"),
    ] {
        let other = request(method, path, &[("idempotency-key", KEY), ("authorization", "Bearer ann")], body);
        assert_eq!(site.ask(other).await.gist(), (422, Some(Mismatch)), "{method} {path} {body}");
    }
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_missing_short_long_or_doubled_key_gets_400() {
    let (site, backend) = Site::with_mock("require_key = true\nrefused_statuses = []").await;
    let long = "k".repeat(256);
    for keys in [&[][..], &[""], &["123456789012345"], &[&long], &[KEY, KEY]] {
        let headers: Vec<_> = keys.iter().map(|key| ("idempotency-key", *key)).collect();
        for method in ["POST", "PATCH", "post"] {
            assert_eq!(
                site.ask(request(method, "/pay", &headers, "x")).await.gist(),
                (400, Some(Invalid)),
                "{keys:?}"
            );
        }
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn by_default_a_post_needs_no_key_but_one_is_honoured_and_a_get_ignores_one() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("done");
    for _ in 0..2 {
        site.ask(request("POST", "/", &[], "x")).await;
        site.ask(request("GET", "/", &[("idempotency-key", KEY)], ())).await;
        site.ask(payment()).await;
    }
    assert_eq!(backend.requests(), 5);
}

#[tokio::test]
async fn a_listed_refusal_frees_the_key_and_an_unlisted_one_does_not() {
    for (status, verdict, requests) in [(400, Some(Invalid), 2), (401, None, 1)] {
        let (site, mut backend) = Site::with_mock("refused_statuses = [400]").await;
        let first = site.send(payment());
        backend.next().await.respond(format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n")).await;
        assert_eq!(first.await.unwrap().gist(), (status, verdict));
        backend.always("paid");
        site.ask(payment()).await;
        assert_eq!(backend.requests(), requests);
    }
}

#[tokio::test]
async fn by_default_no_status_frees_the_key() {
    assert_no_status_frees_the_key("", &Vec::from_iter((500..=511).chain([404]))).await;
}

#[tokio::test]
async fn nor_does_any_from_a_direct_backend() {
    assert_no_status_frees_the_key("backend_is_direct = true", &[502, 504]).await;
}

async fn assert_no_status_frees_the_key(route: &str, in_doubt: &[u16]) {
    let (site, mut backend) = Site::with_mock(route).await;
    for status in [301, 302, 303, 307, 308].into_iter().chain(400..=431).chain(500..=511) {
        let keyed = || with(payment(), &[("idempotency-key", &format!("{KEY}-{status}"))]);
        let first = site.send(keyed());
        backend.next().await.respond(format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n")).await;
        let expected = match in_doubt.contains(&status) {
            true => [(502, Some(larkwire::payment::Verdict::Unknown)); 2],
            false => [(status, None), (status, Some(Replayed))],
        };
        assert_eq!([first.await.unwrap().gist(), site.ask(keyed()).await.gist()], expected);
    }
}

#[tokio::test]
async fn a_stored_response_goes_only_to_the_same_credentials_or_the_same_secret() {
    let (site, mut backend) = Site::with_mock("").await;
    let handle = Handle::with_key(KEY.parse().unwrap(), Some(stamp(&site)));
    let first = site.send(under(&handle, payment()));
    let exchange = backend.next().await;
    let lines = exchange.lines();
    let own = lines.iter().filter_map(|line| Some(line.strip_prefix("larkwire-")?.split_once(':')?.0));
    assert_eq!(Vec::from_iter(own), ["payment", "attempt"]);
    exchange.respond(PAID).await;
    first.await.unwrap();

    let new_token = || with(payment(), &[("authorization", "Bearer other")]);
    assert_eq!(site.ask(payment()).await.body, "paid");
    assert_eq!(site.ask(under(&handle, new_token())).await.body, "paid");
    let guess = Handle::with_key(KEY.parse().unwrap(), handle.stamp());
    let other_body = new_token().map(|_| "11 EUR".into());
    let query = with(status_query(), &[("authorization", "")]);
    for stranger in [new_token(), under(&guess, new_token()), other_body, query] {
        assert_eq!(site.ask(stranger).await.gist(), (403, Some(Taken)));
    }
}

#[tokio::test]
async fn a_route_names_its_own_credential_headers_and_empty_ones_prove_nothing() {
    let (site, mut backend) =
        Site::with_mock("credential_headers = ['x-api-key']\nignored_headers = ['authorization']").await;
    backend.always("paid");
    site.ask(with(payment(), &[("x-api-key", "a")])).await;
    assert_eq!(site.ask(with(payment(), &[("x-api-key", "b")])).await.verdict, Some(Taken));
    let new_token = with(payment(), &[("x-api-key", "a"), ("authorization", "new")]);
    assert_eq!(site.ask(new_token).await.body, "paid");

    let anonymous = || with(payment(), &[("x-api-key", ""), ("idempotency-key", "another-key-0123456789")]);
    let first = site.ask(anonymous()).await;
    assert_eq!((first.gist(), &*first.body), ((200, None), "paid"));
    let query = with(status_query(), &[("x-api-key", ""), ("idempotency-key", "another-key-0123456789")]);
    for later in [anonymous(), with(anonymous(), &[("x-api-key", "a")]), query] {
        let answer = site.ask(later).await;
        assert_eq!((answer.gist(), backend.requests()), ((403, Some(Taken)), 2));
        assert!(!answer.body.contains("paid"));
    }
}

#[tokio::test]
async fn a_caller_is_known_by_its_cookies_however_they_are_split() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    site.ask(request("POST", "/pay", &[("idempotency-key", KEY), ("cookie", "sessionid=one; sid=two")], ()))
        .await;
    let head = format!("POST /pay HTTP/1.1\r\nhost: api.test\r\nconnection: close\r\nidempotency-key: {KEY}");
    let response = site
        .send_http1(&format!("{head}\r\ncookie: sessionid=one\r\ncookie: sid=two\r\n\r\n"))
        .await
        .unwrap();
    assert!(response.ends_with("paid"), "{response}");
}

#[tokio::test]
async fn a_key_belongs_to_its_host_however_that_is_spelled() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    for (host, verdict) in [("api.test", None), ("API.test.:8443", Some(Replayed)), ("other.test", None)] {
        let mut request = payment();
        *request.uri_mut() = format!("https://{host}/pay").parse().unwrap();
        assert_eq!(site.ask(request).await.verdict, verdict, "{host}");
    }
}

#[tokio::test]
async fn a_retry_whose_key_has_expired_is_refused_and_a_new_payment_is_not() {
    let mut backend = Mock::start();
    backend.always("paid");
    let site = Site::start(&format!("key_retention = '2s'\n{}", one_route(&[&backend.url], ""))).await;
    let fresh_handle = async || {
        let answer = site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await;
        Handle::new(Some(Stamp::from_headers(&answer.headers).unwrap()))
    };
    // On a loaded machine a stamp can age past so short a retention before it is used.
    let pay_anew = async || {
        loop {
            let (sent, handle) = (Instant::now(), fresh_handle().await);
            match site.ask(under(&handle, payment())).await.gist() {
                (200, None) => return (sent, handle),
                (412, Some(Stale)) | (503, Some(Unavailable)) => {}
                other => panic!("a new payment got {other:?}"),
            }
        }
    };
    let (sent, old) = soon("a payment", pay_anew()).await;
    let has_expired = async || match site.ask(under(&old, payment())).await.gist() {
        (200, Some(Replayed)) | (503, Some(Unavailable)) => false,
        (412, Some(Stale)) => true,
        other => panic!("a retry got {other:?}"),
    };
    eventually("expiry", has_expired).await;
    assert!(sent.elapsed() >= Duration::from_secs(2), "the key fell short of its retention");
    assert_eq!(site.ask(under(&old, status_query())).await.gist(), (412, Some(Stale)));
    assert_eq!(backend.requests(), 1);
    soon("a later payment", pay_anew()).await;
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn a_stamp_of_another_ledger_or_a_garbled_one_runs_nothing() {
    let (site, backend) = Site::with_mock("").await;
    let ours = stamp(&site);
    let foreign = Stamp { ledger: LedgerId::new(ours.ledger.get() ^ 2).unwrap(), ..ours };
    let answer = site.ask(under(&Handle::new(Some(foreign)), payment())).await;
    assert_eq!(answer.gist(), (412, Some(Stale)));
    assert_eq!(Stamp::from_headers(&answer.headers).unwrap().ledger, ours.ledger);
    for garbled in [("larkwire-stamp", "yesterday"), ("larkwire-secret", "short")] {
        assert_eq!(site.ask(with(payment(), &[garbled])).await.gist(), (400, Some(Invalid)));
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn tcp_learns_the_stamp_at_any_path_and_shares_the_ledger() {
    let (site, mut backend) = Site::with_mock("path = '/pay'").await;
    backend.always("paid");
    let common = "HTTP/1.1\r\nhost: api.test\r\nconnection: close";
    let response =
        site.send_http1(&format!("OPTIONS / {common}\r\nlarkwire-query: stamp\r\n\r\n")).await.unwrap();
    assert!(response.contains(&format!("larkwire-stamp: {}.", stamp(&site).ledger)), "{response}");

    site.ask(payment()).await;
    let headers = format!("idempotency-key: {KEY}\r\nauthorization: Bearer ann\r\ncontent-length: 6");
    let response = site.send_http1(&format!("POST /pay {common}\r\n{headers}\r\n\r\n10 EUR")).await.unwrap();
    assert!(response.contains("larkwire-verdict: replayed") && response.ends_with("paid"), "{response}");
}

#[tokio::test]
async fn a_status_query_follows_a_payment_and_never_runs_it() {
    let (site, mut backend) = Site::with_mock("").await;
    assert_eq!(site.ask(status_query()).await.gist(), (404, Some(Absent)));
    let first = site.send(with(payment(), &[SECRET]));
    let exchange = backend.next().await;
    assert_eq!(site.ask(status_query()).await.gist(), (409, Some(Running)));
    exchange.respond(PAID).await;
    first.await.unwrap();
    assert_eq!((&*site.ask(with(status_query(), &[SECRET])).await.body, backend.requests()), ("paid", 1));
}

#[tokio::test]
async fn a_response_too_large_to_store_is_delivered_once_and_never_run_again() {
    for size in [64 * 1024 - 5, 500_000] {
        let (site, mut backend) = Site::with_mock("").await;
        let first = site.send(payment());
        backend.next().await.ok(&"r".repeat(size)).await;
        assert_eq!(first.await.unwrap().body.len(), size);
        assert_eq!((site.ask(payment()).await.gist(), backend.requests()), ((410, Some(Completed)), 1));
    }
}

#[tokio::test]
async fn a_request_over_the_limit_gets_413_and_leaves_its_key_free() {
    let (site, mut backend) = Site::with_mock("max_body = '256KiB'").await;
    backend.always("paid");
    let of_size = |size| payment().map(|_| vec![b'x'; size].into());
    assert_eq!(site.ask(of_size(256 * 1024 + 1)).await.gist(), (413, Some(Invalid)));
    // More than one connection's budget in all, so each must have given its share back.
    for verdict in [None, Some(Replayed), Some(Replayed)] {
        assert_eq!(site.ask(of_size(256 * 1024)).await.gist(), (200, verdict));
    }
}
