//! A redirect is a payment's result, like any other response.

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{Completed, Mismatch, Replayed, Taken, Unknown};

use crate::cache::{PUBLIC, Rig};
use crate::payment_faults::after_a_wait_for_the_ledger;
use crate::payments::status_query;
use crate::support::{Answer, KEY, Mock, Site, eventually, one_route, payment, request, with};

fn at(url: &str) -> Request<Body> {
    request("POST", url, &[("idempotency-key", KEY), ("authorization", "Bearer ann")], "10 EUR")
}

fn redirect(status: u16, to: &str) -> String {
    format!("HTTP/1.1 {status} \r\nlocation: {to}\r\ncontent-length: 0\r\n\r\n")
}

async fn exchange(site: &Site, backend: &mut Mock, request: Request<Body>, response: &str) -> Answer {
    let answer = site.send(request);
    backend.next().await.respond(response).await;
    answer.await.unwrap()
}

#[tokio::test]
async fn a_handler_that_acts_and_then_redirects_runs_once_even_if_the_client_follows() {
    for status in [307, 308] {
        let (site, mut backend) = Site::with_mock("").await;
        let first = exchange(&site, &mut backend, payment(), &redirect(status, "/receipts/1")).await;
        assert_eq!(first.gist(), (status, None));
        backend.always("paid again");
        assert_eq!(site.ask(payment()).await.gist(), (status, Some(Replayed)));
        assert_eq!(site.ask(at("/receipts/1")).await.verdict, Some(Mismatch));
        assert_eq!((site.ask(status_query()).await.verdict, backend.requests()), (Some(Completed), 1));
    }
}

#[tokio::test]
async fn a_payment_that_was_sent_to_another_host_is_never_forwarded_at_the_first_again() {
    let (site, mut backend) = Site::with_mock("refused_statuses = [401, 429]").await;
    let to = "https://other.test/pay";
    exchange(&site, &mut backend, payment(), &redirect(307, to)).await;
    backend.always("paid");
    assert_eq!(site.ask(at(to)).await.gist(), (200, None));
    let retry = site.ask(payment()).await;
    assert_eq!((retry.gist(), retry.headers["location"].to_str().unwrap()), ((307, Some(Replayed)), to));
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn no_follower_runs_on_the_same_host_wherever_it_is_sent() {
    for to in ["/pay", "/pay/", "/pay?a", "/v2", "https://API.test:8443/v2"] {
        let (site, mut backend) = Site::with_mock("[[route]]\npath = '/v2'").await;
        let sibling = site.sibling(&one_route(&[&backend.url], "backend_deduplicates = true")).await;
        exchange(&site, &mut backend, payment(), &redirect(307, to)).await;
        backend.always("paid again");
        for site in [&site, &sibling] {
            let expected = if to == "/pay" { Replayed } else { Mismatch };
            assert_eq!(site.ask(at(to)).await.verdict, Some(expected), "{to}");
        }
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn a_redirect_waits_for_the_ledger_as_any_result_does() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    let lock = site.lock_ledger();
    exchange.respond(redirect(307, "/v2")).await;
    assert_eq!(
        after_a_wait_for_the_ledger(first).await.gist(),
        (409, Some(larkwire::payment::Verdict::Running))
    );
    drop(lock);
    eventually("the redirect", async || site.ask(payment()).await.gist() == (307, Some(Replayed))).await;
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_redirect_goes_only_to_its_caller() {
    let (site, mut backend) = Site::with_mock("").await;
    exchange(&site, &mut backend, payment(), &redirect(307, "/pay/ann")).await;
    for stranger in [("authorization", "Bearer bob"), ("kunde", "bob")] {
        let answer = site.ask(with(payment(), &[stranger])).await;
        assert_eq!((answer.gist(), answer.headers.get("location")), ((403, Some(Taken)), None));
    }
}

#[tokio::test]
async fn a_redirect_of_a_takeover_leaves_the_doubt() {
    let (site, mut backend) = Site::with_mock("backend_deduplicates = true\nrunning_wait = '1h'").await;
    exchange(&site, &mut backend, payment(), "nonsense\r\n\r\n").await;
    let second = exchange(&site, &mut backend, payment(), &redirect(307, "/v2")).await;
    assert_eq!(second.gist(), (307, Some(Unknown)));
    backend.always("paid again");
    assert_eq!((site.ask(at("/v2")).await.verdict, backend.requests()), (Some(Mismatch), 2));
}

#[tokio::test]
async fn a_listed_redirect_for_a_final_slash_is_followed_once_under_the_same_claim() {
    for (from, to) in [("/pay", "/pay/"), ("/pay/?a=1", "/pay?a=1"), ("/pay", "http://API.test:8080/pay/")] {
        let (site, mut backend) = Site::with_mock("refused_statuses = [308]").await;
        let answer = site.send(at(from));
        backend.next().await.respond(redirect(308, to)).await;
        let second = backend.next().await;
        assert!(
            second.lines()[0]
                .starts_with(&format!("POST {} ", to.trim_start_matches("http://API.test:8080")))
        );
        assert_eq!(second.respond("HTTP/1.1 201 \r\ncontent-length: 0\r\n\r\n").await, b"10 EUR");
        assert_eq!(answer.await.unwrap().gist(), (201, None));
        backend.always("paid again");
        assert_eq!(site.ask(at(from)).await.gist(), (201, Some(Replayed)));
        assert_eq!(backend.requests(), 2);
    }
}

#[tokio::test]
async fn it_is_followed_in_the_clients_spelling_if_the_backend_has_another() {
    for (from, to, sent) in [
        ("/u/ann%40x.test/pay", "/u/ann@x.test/pay/", "/u/ann%40x.test/pay/"),
        ("/caf%c3%a9/", "/caf%C3%A9", "/caf%c3%a9"),
        ("/pay?a[]=1", "/pay/?a%5B%5D=1", "/pay/?a[]=1"),
        ("/v1/pay", "pay/", "/v1/pay/"),
        ("/v1/pay", "./pay/", "/v1/pay/"),
        ("/v1/pay/?to=/a", "../pay?to=/a", "/v1/pay?to=/a"),
        ("/pay", "//api.test/pay/", "/pay/"),
        ("/pay?a=%22x%22", "/pay/?a=\"x\"", "/pay/?a=%22x%22"),
    ] {
        let (site, mut backend) = Site::with_mock("refused_statuses = [308]").await;
        let answer = site.send(at(from));
        backend.next().await.respond(redirect(308, to)).await;
        let second = backend.next().await;
        assert_eq!(second.lines()[0], format!("POST {sent} HTTP/1.1"));
        second.respond("HTTP/1.1 201 \r\ncontent-length: 0\r\n\r\n").await;
        assert_eq!(answer.await.unwrap().gist(), (201, None));
    }
}

/// A payment to a backend that wants a final slash, from a client that follows a redirect.
async fn pay_without_the_slash(rules: &str) -> Answer {
    let (site, mut backend) = Site::with_mock(rules).await;
    let answer = site.send(payment());
    let first = backend.next().await;
    backend.always("paid");
    first.respond(redirect(308, "/pay/")).await;
    let answer = answer.await.unwrap();
    if answer.status == 308 { site.ask(at("/pay/")).await } else { answer }
}

#[tokio::test]
async fn a_payment_that_is_redirected_for_a_final_slash_runs_on_a_route_with_a_cache() {
    assert_eq!(pay_without_the_slash("refused_statuses = [308]").await.gist(), (200, None));
    let answer = pay_without_the_slash("refused_statuses = [308]\ncache = true").await;
    assert_eq!(answer.gist(), (200, None));
}

#[tokio::test]
async fn a_payment_that_is_followed_to_the_other_path_removes_that_from_the_cache() {
    for (from, to) in [("/pay", "/pay/"), ("/pay/?a=1", "/pay?a=1")] {
        let (site, backend) = Site::with_mock("refused_statuses = [308]\ncache = true").await;
        let mut rig = Rig(site, backend);
        rig.miss(to, &[], PUBLIC, "unpaid").await;
        rig.hit(to, &[]).await;
        let answer = rig.0.send(at(from));
        rig.1.next().await.respond(redirect(308, to)).await;
        rig.1.next().await.ok("receipt").await;
        assert_eq!(answer.await.unwrap().gist(), (200, None));
        rig.miss(to, &[], PUBLIC, "paid").await;
    }
}

/// A fix must tell this backend from one that acts and then redirects.
#[tokio::test]
#[should_panic(expected = "known bug F965")]
async fn a_payment_that_is_redirected_for_a_final_slash_runs_though_the_status_is_not_listed() {
    assert_eq!(pay_without_the_slash("").await.gist(), (200, None), "known bug F965");
}

#[tokio::test]
async fn any_other_redirect_is_stored_even_if_it_is_listed() {
    for hops in [&["/v2"][..], &["/pay"], &["/pay/?a"], &["https://other.test/pay/"], &["/pay/", "/pay"]] {
        let (site, mut backend) = Site::with_mock("refused_statuses = [308]").await;
        let answer = site.send(payment());
        for to in hops {
            backend.next().await.respond(redirect(308, to)).await;
        }
        backend.always("paid");
        assert_eq!(answer.await.unwrap().gist(), (308, None));
        assert_eq!(site.ask(payment()).await.gist(), (308, Some(Replayed)));
        assert_eq!(backend.requests(), hops.len());
    }
}

#[tokio::test]
async fn a_relative_redirect_to_another_place_is_not_followed() {
    for to in ["../pay/", "v1/pay/", "//other.test/v1/pay/", "pay", ".", "?a=1"] {
        let (site, mut backend) = Site::with_mock("refused_statuses = [308]").await;
        let answer = site.send(at("/v1/pay"));
        backend.next().await.respond(redirect(308, to)).await;
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((308, None), 1), "{to}");
    }
}
