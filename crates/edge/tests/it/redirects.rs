//! What a redirect does to a payment's key.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{Completed, Invalid, Mismatch, Replayed, Running, Taken, Unknown};

use crate::payments::status_query;
use crate::scope_changes::{Issuer, SUB};
use crate::support::{Answer, KEY, Mock, PAID, SECRET, Site, eventually, one_route, payment, request, with};

const NAMED: &str = "refused_statuses = [307, 308, 429]";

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

async fn assert_redirected(site: &Site, from: &str, to: &str) {
    let retry = site.ask(at(from)).await;
    assert_eq!(retry.gist(), (307, Some(Invalid)));
    assert_eq!(retry.headers["location"], to);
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
    let (site, mut backend) = Site::with_mock(NAMED).await;
    let to = "https://other.test/pay";
    exchange(&site, &mut backend, payment(), &redirect(307, to)).await;
    backend.always("paid");
    assert_eq!(site.ask(at(to)).await.gist(), (200, None));
    assert_redirected(&site, "/pay", to).await;
    assert_eq!((site.ask(status_query()).await.verdict, backend.requests()), (Some(Unknown), 2));
}

#[tokio::test]
async fn every_retry_goes_the_way_of_the_first_attempt() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    exchange(&site, &mut backend, payment(), &redirect(307, "/spare")).await;
    exchange(&site, &mut backend, at("/spare"), "HTTP/1.1 429 \r\ncontent-length: 0\r\n\r\n").await;
    let mut exchanges = backend.take_exchanges();
    tokio::spawn(async move {
        while let Some(exchange) = exchanges.recv().await {
            let has_arrived = exchange.head.starts_with(b"POST /v2 ");
            exchange.respond(if has_arrived { PAID.into() } else { redirect(307, "/v2") }).await;
        }
    });
    for verdict in [None, Some(Replayed)] {
        assert_redirected(&site, "/pay", "/spare").await;
        assert_redirected(&site, "/spare", "/v2").await;
        assert_eq!(site.ask(at("/v2")).await.gist(), (201, verdict));
    }
    assert_eq!((site.ask(status_query()).await.verdict, backend.requests()), (Some(Completed), 4));
}

#[tokio::test]
async fn a_redirect_is_withheld_until_the_ledger_has_it() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    let lock = site.lock_ledger();
    exchange.respond(redirect(307, "/v2")).await;
    assert_eq!(first.await.unwrap().gist(), (409, Some(Running)));
    drop(lock);
    eventually("the redirect", async || site.ask(payment()).await.gist() == (307, Some(Invalid))).await;
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_named_redirect_to_the_same_url_frees_the_key() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    let payment = || at("/a%2Db?to=bob&eur=10");
    for to in [
        "/a%2Db?to=bob&eur=10",
        "https://api.test/a%2Db?to=bob&eur=10",
        "/a-b?eur=10&to=bob#top",
        "https://API.test:8443/a-b?to=bob&eur=10",
        "//api.test/a-b?to=bob&eur=10",
        "a-b?to=bob&eur=10",
        "?eur=10&to=bob",
    ] {
        let answer = exchange(&site, &mut backend, payment(), &redirect(307, to)).await;
        assert_eq!(answer.gist(), (307, Some(Invalid)));
    }
    assert_eq!(exchange(&site, &mut backend, payment(), PAID).await.gist(), (201, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_follow_redirects_at_once_all_get_the_receipt() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    let sibling = site.sibling(&one_route(&[&backend.url], NAMED)).await;
    let (mut exchanges, charges) = (backend.take_exchanges(), Arc::new(AtomicUsize::new(0)));
    let charged = charges.clone();
    tokio::spawn(async move {
        while let Some(exchange) = exchanges.recv().await {
            let response = match &exchange.head[..8] {
                b"POST /0 " => redirect(307, "/1"),
                b"POST /1 " => redirect(307, "/2"),
                _ => {
                    charged.fetch_add(1, Relaxed);
                    PAID.into()
                }
            };
            tokio::spawn(exchange.respond(response));
        }
    });
    let follow = async |site: &Site, key: &str| {
        for (path, status) in [("/0", 307), ("/1", 307), ("/2", 201)] {
            let ask = async || site.ask(with(at(path), &[("idempotency-key", key)])).await;
            let mut answer = ask().await;
            while answer.verdict == Some(Running) {
                answer = ask().await;
            }
            assert_eq!(answer.gist().0, status, "{key} at {path}");
        }
    };
    let pay = async |lane: usize| {
        for round in 0..25 {
            let key = format!("{KEY}-{lane}-{round}");
            join_all([&site, &sibling, &site, &sibling].map(|site| follow(site, &key))).await;
        }
    };
    join_all((0..8).map(pay)).await;
    assert_eq!(charges.load(Relaxed), 200);
}

/// Earlier releases take any settled row at the key's own address for a payment that ran.
#[tokio::test]
async fn a_redirect_leaves_the_keys_own_address_to_the_payment() {
    let ids = |site: &Site| -> Vec<Vec<u8>> {
        let ledger = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
        let mut ids = ledger.prepare("SELECT id FROM settled").unwrap();
        ids.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };
    let quoted = |path| with(at(path), &[("idempotency-key", &format!("\"{KEY}\""))]);
    let (plain, mut backend) = Site::with_mock("").await;
    exchange(&plain, &mut backend, quoted("/v2"), PAID).await;

    let (site, mut backend) = Site::with_mock(NAMED).await;
    exchange(&site, &mut backend, quoted("/pay"), &redirect(307, "/v2")).await;
    assert!(ids(&plain).iter().all(|id| !ids(&site).contains(id)));
    exchange(&site, &mut backend, quoted("/v2"), PAID).await;
    assert!(ids(&plain).iter().all(|id| ids(&site).contains(id)));
}

/// Sends the payment through `redirects` redirects to `/last`, where it is answered or left in doubt. Then the records
/// of the redirects go, as the oldest do, with the one that says that the key has had any.
async fn outlive_redirects(site: &Site, backend: &mut Mock, redirects: usize, response: &str) {
    for hop in 0..redirects {
        let to = if hop + 1 == redirects { "/last".into() } else { format!("/{}", hop + 1) };
        exchange(site, backend, at(&format!("/{hop}")), &redirect(307, &to)).await;
    }
    let ledger = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    ledger.execute("CREATE TEMP TABLE oldest AS SELECT id FROM settled", []).unwrap();
    exchange(site, backend, at("/last"), response).await;
    assert_eq!(ledger.execute("DELETE FROM settled WHERE id IN oldest", []), Ok(2 * redirects + 1));
    ledger.execute("DELETE FROM proofs", []).unwrap();
    backend.always("paid again");
}

#[tokio::test]
async fn a_payment_is_found_after_the_redirects_that_led_to_it_have_expired() {
    for redirects in [1, 3] {
        for (response, retry, status) in [(PAID, Replayed, Completed), ("nonsense\r\n\r\n", Unknown, Unknown)]
        {
            let (site, mut backend) = Site::with_mock(&format!("{NAMED}\nrunning_wait = '1h'")).await;
            outlive_redirects(&site, &mut backend, redirects, response).await;
            assert_eq!(site.ask(at("/last")).await.verdict, Some(retry));
            assert_eq!(site.ask(at("/0")).await.verdict, Some(Mismatch));
            assert_eq!(site.ask(status_query()).await.verdict, Some(status));
            assert_eq!(backend.requests(), redirects + 1);
        }
    }
}

#[tokio::test]
async fn a_doubt_that_has_outlived_its_redirects_is_taken_over_whole() {
    let rules = format!("{NAMED}\nrunning_wait = '1h'\nbackend_deduplicates = true");
    let (site, mut backend) = Site::with_mock(&rules).await;
    outlive_redirects(&site, &mut backend, 2, "nonsense\r\n\r\n").await;
    for verdict in [None, Some(Replayed)] {
        assert_eq!(site.ask(at("/last")).await.gist(), (200, verdict));
    }
    let ledger = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    let claims = || ledger.query_row("SELECT count(*) FROM claims", [], |row| row.get(0));
    eventually("no claim is left", async || claims() == Ok(0)).await;
}

fn by(path: &str, headers: &[(&'static str, &str)]) -> Request<Body> {
    with(request("POST", path, &[("idempotency-key", KEY)], "10 EUR"), headers)
}

#[tokio::test]
async fn a_redirect_does_not_tie_the_key_to_the_credentials_of_its_moment() {
    let [stale, fresh] = ["Bearer stale", "Bearer fresh"].map(|token| ("authorization", token));
    let app = ("x-app", "7");
    for (first, second, to) in [
        (&[stale][..], &[fresh][..], "/pay/"),
        (&[stale], &[fresh], "https://api.test/pay/"),
        (&[stale, SECRET], &[fresh, SECRET], "/v2"),
        (&[], &[], "/v2"),
        (&[], &[fresh], "/v2"),
        (&[app], &[app, fresh], "/v2"),
        (&[SECRET], &[], "/v2"),
    ] {
        let (site, mut backend) = Site::with_mock(NAMED).await;
        exchange(&site, &mut backend, by("/pay", first), &redirect(307, to)).await;
        exchange(&site, &mut backend, by(to, first), "HTTP/1.1 429 \r\ncontent-length: 0\r\n\r\n").await;
        backend.always("paid");
        let again = site.ask(by("/pay", second)).await;
        assert_eq!(again.gist(), (307, Some(Invalid)), "{second:?}");
        assert_eq!(again.headers["location"], to);
        assert_eq!(site.ask(by(to, second)).await.gist(), (200, None));
        let bobs = site.ask(by(to, &[("authorization", "Bearer bob")])).await;
        assert_eq!((bobs.verdict, backend.requests()), (Some(Taken), 3));
    }
}

#[tokio::test]
async fn a_named_redirect_goes_only_to_its_caller() {
    for (name, ann, bob) in [("authorization", "Bearer ann", "Bearer bob"), ("kunde", "ann", "bob")] {
        for to in ["/pay/ann", "/pay/?for=ann", "/pay/#ann", "//ann@api.test/pay/", "https://ann.test/pay/"] {
            let (site, mut backend) = Site::with_mock(NAMED).await;
            exchange(&site, &mut backend, by("/pay", &[(name, ann)]), &redirect(307, to)).await;
            backend.always("paid");
            let assert_withheld = async || {
                for stranger in [&[(name, bob)][..], &[]] {
                    let answer = site.ask(by("/pay", stranger)).await;
                    assert_eq!((answer.gist(), answer.headers.get("location")), ((403, Some(Taken)), None));
                }
            };
            assert_withheld().await;
            assert_eq!(site.ask(by("/pay", &[(name, ann)])).await.headers["location"], to);
            // To use the key up is no proof either.
            assert_eq!(site.ask(by("/other", &[(name, bob)])).await.gist(), (200, None));
            assert_withheld().await;
            assert_eq!(backend.requests(), 2);
        }
    }
}

#[tokio::test]
async fn a_named_redirect_goes_to_its_verified_user_whatever_the_token() {
    for rules in [NAMED.into(), format!("{NAMED}\nignored_headers = ['authorization']")] {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let site = Site::start(&issuer.route(&backend, &format!("{SUB}\n{rules}"))).await;
        let without_users = site.sibling(&issuer.route(&backend, &rules)).await;
        let of = |user| with(issuer.payment_of(user), &[("x-api-key", "the-key-of-the-app")]);
        for user in ["ann", "bob"] {
            exchange(&site, &mut backend, of(user), &redirect(307, &format!("/pay/{user}"))).await;
        }
        for user in ["ann", "bob"] {
            assert_eq!(site.ask(of(user)).await.headers["location"], format!("/pay/{user}"));
        }
        let guest = without_users.ask(by("/pay", &[("x-api-key", "the-key-of-the-app")])).await;
        assert_eq!((guest.gist(), backend.requests()), ((403, Some(Taken)), 2));
    }
}

#[tokio::test]
async fn the_same_bytes_are_redirected_again_under_another_content_type() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    let typed = |kind| with(payment(), &[("content-type", kind)]).map(|_| "b=2&a=1".into());
    let form = typed("application/x-www-form-urlencoded");
    exchange(&site, &mut backend, form, &redirect(307, "https://other.test/pay")).await;
    backend.always("paid again");
    assert_eq!((site.ask(typed("text/plain")).await.gist(), backend.requests()), ((307, Some(Invalid)), 1));
}

/// A crash would leave such a claim in doubt.
#[tokio::test]
async fn a_retry_that_is_only_redirected_again_claims_nothing() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    exchange(&site, &mut backend, payment(), &redirect(307, "/v2")).await;
    let ledger = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    let count = "CREATE TABLE seen (n); CREATE TRIGGER see AFTER INSERT ON claims BEGIN INSERT INTO seen VALUES (1); END";
    ledger.execute_batch(count).unwrap();
    assert_redirected(&site, "/pay", "/v2").await;
    assert_eq!(ledger.query_row("SELECT count(*) FROM seen", [], |row| row.get::<_, i64>(0)).unwrap(), 0);
}

#[tokio::test]
async fn a_retry_is_redirected_again_though_its_follower_had_other_cookies() {
    for login in [&[("authorization", "Bearer ann")][..], &[]] {
        let (site, mut backend) = Site::with_mock(NAMED).await;
        let at = |path| with(request("POST", path, &[("idempotency-key", KEY)], "10 EUR"), login);
        let follower = || with(at("/v2"), &[("cookie", "sessionid=ann")]);
        exchange(&site, &mut backend, at("/pay"), &redirect(307, "/v2")).await;
        exchange(&site, &mut backend, follower(), PAID).await;
        assert_eq!(site.ask(at("/pay")).await.gist(), (307, Some(Invalid)), "{login:?}");
        assert_eq!(site.ask(follower()).await.gist(), (201, Some(Replayed)));
        assert_eq!(site.ask(with(at("/pay"), &[("authorization", "Bearer bob")])).await.verdict, Some(Taken));
    }
}

/// 0.2.0 takes such a body for plain bytes, and looks for a note under that meaning alone.
#[tokio::test]
async fn a_multipart_redirect_is_also_noted_where_0_2_0_looks() {
    let (site, mut backend) = Site::with_mock(NAMED).await;
    let typed =
        |kind, path| with(at(path), &[("content-type", kind)]).map(|_| "--b\r\n\r\n1\r\n--b--\r\n".into());
    let first = typed("multipart/mixed; boundary=b", "/pay?a&b");
    exchange(&site, &mut backend, first, &redirect(307, "https://other.test/pay")).await;
    backend.always("paid again");
    assert_eq!(
        (site.ask(typed("text/plain", "/pay?b&a")).await.verdict, backend.requests()),
        (Some(Unknown), 1)
    );
}
