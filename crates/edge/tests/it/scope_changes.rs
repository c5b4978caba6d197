//! Edges that share a ledger but scope its keys differently, as after a restart with another `user` or an upgrade.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use larkwire::Body;
use larkwire::payment::Verdict::{self, Invalid, Mismatch, Replayed, Taken, Unknown};
use larkwire_ledger::Release;
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;
use tempfile::TempDir;

use crate::support::{KEY, Mock, PAID, SECRET, Site, folder, one_route, payment, request, with};
use crate::upgrade::{format_1, rewrite_as};
use crate::users::{EDDSA, claims, public_key, signed, token};

pub(crate) const SUB: &str = "user = { jwks = 'JWKS' }";
pub(crate) const EMAIL: &str = "user = { jwks = 'JWKS', claim = 'email' }";
const CHANGES: [(&str, &str); 4] = [("", SUB), (SUB, ""), (SUB, EMAIL), (EMAIL, SUB)];

pub(crate) struct Issuer(KeyPair, TempDir, AtomicUsize);

impl Issuer {
    pub(crate) fn new() -> Self {
        let (key, folder) = (KeyPair::generate_for(&PKCS_ED25519).unwrap(), folder());
        std::fs::write(folder.path().join("jwks"), json!({"keys": [public_key(&key)]}).to_string()).unwrap();
        Self(key, folder, AtomicUsize::new(0))
    }

    pub(crate) fn route(&self, backend: &Mock, rules: &str) -> String {
        one_route(&[&backend.url], &rules.replace("JWKS", self.1.path().join("jwks").to_str().unwrap()))
    }

    /// A payment with a token that no other request has, and these claims besides.
    pub(crate) fn payment_with(&self, more: &[(&str, &str)]) -> http::Request<Body> {
        let mut claims = claims("");
        claims["jti"] = self.2.fetch_add(1, Relaxed).to_string().into();
        more.iter().for_each(|&(name, value)| claims[name] = value.into());
        with(payment(), &[("authorization", &token(&self.0, &claims))])
    }

    pub(crate) fn payment_of(&self, subject: &str) -> http::Request<Body> {
        self.payment_with(&[("sub", subject), ("email", &format!("{subject}@example.com"))])
    }
}

pub(crate) fn paying_backend() -> Mock {
    let mut backend = Mock::start();
    backend.always("paid");
    backend
}

fn written_by_0_2_0() -> TempDir {
    let folder = format_1();
    let ledger = rusqlite::Connection::open(folder.path().join("ledger.db")).unwrap();
    ledger.execute_batch(include_str!("scopes-of-0.2.0.sql")).unwrap();
    folder
}

async fn verdict(site: &Site, request: http::Request<Body>) -> Option<Verdict> {
    site.ask(request).await.verdict
}

#[tokio::test]
async fn a_retry_with_a_fresh_token_and_no_secret_does_not_run_again() {
    for (before, after) in CHANGES {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site = Site::start(&issuer.route(&backend, before)).await;
        let restarted = site.sibling(&issuer.route(&backend, after)).await;
        assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
        assert_eq!(verdict(&restarted, issuer.payment_of("7")).await, Some(Taken), "{before} to {after}");
        let question = question(issuer.payment_of("7"));
        assert_eq!((verdict(&restarted, question).await, backend.requests()), (Some(Taken), 1));
    }
}

#[tokio::test]
async fn a_retry_whose_token_has_lost_the_former_claim_does_not_run_again() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, EMAIL)).await;
    let restarted = site.sibling(&issuer.route(&backend, SUB)).await;
    assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
    assert_eq!(verdict(&restarted, issuer.payment_with(&[("sub", "7")])).await, Some(Taken));
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn another_request_under_the_key_is_still_a_mismatch() {
    for (before, after) in CHANGES {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site = Site::start(&issuer.route(&backend, before)).await;
        let restarted = site.sibling(&issuer.route(&backend, after)).await;
        assert_eq!(verdict(&site, with(issuer.payment_of("7"), &[SECRET])).await, None);
        let other = with(issuer.payment_of("7"), &[SECRET]).map(|_| "11 EUR".into());
        assert_eq!(verdict(&restarted, other).await, Some(Mismatch), "{before} to {after}");
    }
}

#[tokio::test]
async fn a_payment_is_found_though_another_user_had_its_key_first() {
    for after in ["", EMAIL] {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let site = Site::start(&issuer.route(&backend, &format!("{SUB}\nrefused_statuses = [401]"))).await;
        let restarted = site.sibling(&issuer.route(&backend, after)).await;
        let (bob, refused) = (site.send(issuer.payment_of("8")), backend.next().await);
        let ann = site.send(with(issuer.payment_of("7"), &[SECRET]));
        backend.next().await.respond(PAID).await;
        assert_eq!(ann.await.unwrap().gist(), (201, None));
        refused.respond("HTTP/1.1 401 \r\ncontent-length: 0\r\n\r\n").await;
        assert_eq!(bob.await.unwrap().verdict, Some(Invalid));

        backend.always("paid again");
        assert_eq!(verdict(&restarted, with(issuer.payment_of("7"), &[SECRET])).await, Some(Replayed));
        assert_eq!((verdict(&restarted, issuer.payment_of("7")).await, backend.requests()), (Some(Taken), 2));
    }
}

#[tokio::test]
async fn a_payment_that_0_2_0_ran_is_found_under_another_scope() {
    for (key, after) in [("paid-with-no-user", SUB), ("paid-by-subject-7", ""), ("paid-by-subject-7", EMAIL)]
    {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site = Site::start_in(written_by_0_2_0(), &issuer.route(&backend, after)).await;
        let retry = || with(issuer.payment_of("7"), &[("idempotency-key", key)]);
        assert_eq!(verdict(&site, retry()).await, Some(Taken), "{key} {after}");
        assert_eq!((verdict(&site, with(retry(), &[SECRET])).await, backend.requests()), (Some(Replayed), 0));
    }
}

#[tokio::test]
async fn a_request_that_0_2_0_redirected_is_not_forwarded_again() {
    let backend = paying_backend();
    let site = Site::start_in(written_by_0_2_0(), &one_route(&[&backend.url], "")).await;
    let key = ("idempotency-key", "sent-to-another-host");
    for token in ["Bearer ann", "Bearer fresh"] {
        let answer = site.ask(with(payment(), &[key, ("authorization", token)])).await;
        assert_eq!((answer.gist(), backend.requests()), ((502, Some(Unknown)), 0));
    }
    let follows = request("POST", "/v2/pay", &[key, ("authorization", "Bearer ann")], "10 EUR");
    assert_eq!(site.ask(follows).await.gist(), (200, None));
}

#[tokio::test]
async fn headers_that_users_share_open_no_payment_of_another_scope() {
    for (before, after) in CHANGES {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let route = |user| issuer.route(&backend, &format!("{user}\nignored_headers = ['authorization']"));
        let site = Site::start(&route(before)).await;
        let restarted = site.sibling(&route(after)).await;
        let of = |subject| with(issuer.payment_of(subject), &[("x-api-key", "the-key-of-the-app")]);
        assert_eq!(verdict(&site, of("7")).await, None);
        // Bob pays where both routes name him. Otherwise the edge cannot tell him from Ann.
        let expected = (before.is_empty() || after.is_empty()).then_some(Taken);
        assert_eq!(verdict(&restarted, of("8")).await, expected, "{before} to {after}");
        assert_eq!(verdict(&site, of("7")).await, Some(Replayed));
    }
}

#[tokio::test]
async fn routes_that_keep_their_scopes_refuse_no_user_for_anothers_key() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, &format!("{SUB}\n[[route]]\npath = '/guest'"))).await;
    assert_eq!(verdict(&site, request("POST", "/guest", &[("idempotency-key", KEY)], "10 EUR")).await, None);
    assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
    assert_eq!(verdict(&site, issuer.payment_with(&[("sub", "8"), ("team", "7")])).await, None);
}

#[tokio::test]
async fn a_key_in_quotes_that_0_1_0_ran_is_found_under_another_scope() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start_in(format_1(), &issuer.route(&backend, SUB)).await;
    let retry = with(issuer.payment_of("7"), &[("idempotency-key", "\"settled-in-quotes\"")]);
    assert_eq!((verdict(&site, retry).await, backend.requests()), (Some(Taken), 0));
}

#[tokio::test]
async fn a_numeric_user_whom_an_earlier_release_rounded_is_not_charged_again() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start_in(written_by_0_2_0(), &issuer.route(&backend, SUB)).await;
    let token = signed(&issuer.0, EDDSA, r#""sub":112233445566778899001"#);
    for key in ["paid-by-a-number", "\"quoted-by-a-number\"", "quoted-by-a-number"] {
        let retry = with(payment(), &[("idempotency-key", key), ("authorization", &token)]);
        assert_eq!((verdict(&site, retry).await, backend.requests()), (Some(Taken), 0), "{key}");
    }
}

pub(crate) fn question(request: http::Request<Body>) -> http::Request<Body> {
    let mut question = with(request, &[("larkwire-query", "status")]).map(|_| Body::empty());
    *question.method_mut() = http::Method::OPTIONS;
    question
}

pub(crate) fn to(path: &str, mut request: http::Request<Body>) -> http::Request<Body> {
    *request.uri_mut() = format!("https://api.test{path}").parse().unwrap();
    request
}

#[tokio::test]
async fn a_question_is_not_answered_from_another_routes_payment() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, &format!("[[route]]\npath = '/rides'\n{SUB}"))).await;
    let claims = claims("7");
    let as_ann = |path| to(path, with(payment(), &[("authorization", &token(&issuer.0, &claims))]));
    assert_eq!(verdict(&site, as_ann("/orders")).await, None);
    assert_eq!(verdict(&site, question(as_ann("/rides"))).await, Some(Taken));
    assert_eq!(site.ask(as_ann("/rides")).await.gist(), (200, None));
}

#[tokio::test]
async fn a_key_that_a_colleague_used_on_another_route_is_free() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let rules = format!("{SUB}\n[[route]]\npath = '/invoices'\nuser = {{ jwks = 'JWKS', claim = 'org' }}");
    let site = Site::start(&issuer.route(&backend, &rules)).await;
    for (path, subject) in [("/invoices", "7"), ("/rides", "8")] {
        let request = to(path, issuer.payment_with(&[("sub", subject), ("org", "acme")]));
        assert_eq!(site.ask(request).await.gist(), (200, None), "{path}");
    }
}

#[tokio::test]
async fn the_follower_of_a_stored_redirect_does_not_run_in_another_scope() {
    for (first, next) in CHANGES {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let site =
            Site::start(&issuer.route(&backend, &format!("{first}\n[[route]]\npath = '/v2'\n{next}"))).await;
        let paid = site.send(with(issuer.payment_of("7"), &[SECRET]));
        backend.next().await.respond("HTTP/1.1 307 \r\nlocation: /v2\r\ncontent-length: 0\r\n\r\n").await;
        assert_eq!(paid.await.unwrap().gist(), (307, None));
        backend.always("paid again");
        for (secret, refusal) in [(&[][..], Taken), (&[SECRET], Mismatch)] {
            let follower = to("/v2", with(issuer.payment_of("7"), secret));
            assert_eq!(verdict(&site, follower).await, Some(refusal), "{first} to {next}");
        }
    }
}

#[tokio::test]
async fn a_question_with_the_secret_finds_its_payment_from_any_path() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, "")).await;
    let restarted = site.sibling(&issuer.route(&backend, SUB)).await;
    assert_eq!(verdict(&site, to("/pay/ride-1", with(issuer.payment_of("7"), &[SECRET]))).await, None);
    assert_eq!(verdict(&restarted, question(with(issuer.payment_of("7"), &[SECRET]))).await, Some(Replayed));
}

#[tokio::test]
async fn an_old_record_does_not_go_to_whom_another_claim_gives_its_users_name() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let rules = "credential_headers = ['x-api-key']\nignored_headers = ['authorization']";
    let site = Site::start(&issuer.route(&backend, &format!("{SUB}\n{rules}"))).await;
    let restarted = site.sibling(&issuer.route(&backend, &format!("{EMAIL}\n{rules}"))).await;
    let of = |claims| with(issuer.payment_with(claims), &[("x-api-key", "the-key-of-the-app")]);
    let (ann, bob) = ([("sub", "7"), ("email", "9")], [("sub", "8"), ("email", "7")]);
    assert_eq!(verdict(&site, with(of(&ann), &[SECRET])).await, None);
    rewrite_as(Release::Second, &site, |row| !row.is_copy);
    assert_eq!(verdict(&restarted, of(&bob)).await, Some(Taken));
    assert_eq!(verdict(&restarted, question(of(&bob))).await, Some(Taken));
    assert_eq!(verdict(&site, with(of(&ann), &[SECRET])).await, Some(Replayed));
}

#[tokio::test]
async fn a_numeric_user_can_ask_about_a_payment_that_an_earlier_release_filed_rounded() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, SUB)).await;
    let [ann, bob] =
        ["1", "2"].map(|n| signed(&issuer.0, EDDSA, &format!(r#""sub":11223344556677889900{n}"#)));
    let by = |token| with(payment(), &[("authorization", token)]);
    assert_eq!(verdict(&site, by(&ann)).await, None);
    // The rows are written in this order: the exact user's, the rounded one's, and that of no user.
    rewrite_as(Release::Second, &site, |row| row.position == 2);
    assert_eq!(verdict(&site, question(by(&ann))).await, Some(Replayed));
    assert_eq!(verdict(&site, question(by(&bob))).await, Some(Taken));
}

#[tokio::test]
async fn a_handle_that_is_resumed_at_another_path_does_not_run_in_another_scope() {
    for (first, next) in CHANGES {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site =
            Site::start(&issuer.route(&backend, &format!("{first}\n[[route]]\npath = '/v2'\n{next}"))).await;
        let at = |path| to(path, with(issuer.payment_of("7"), &[SECRET]));
        assert_eq!(verdict(&site, at("/pay")).await, None);
        assert_eq!(verdict(&site, at("/v2/pay")).await, Some(Mismatch), "{first} to {next}");
    }
}

#[tokio::test]
async fn no_redirects_follower_runs_in_another_scope_though_the_redirect_still_flows_or_is_cut() {
    const STREAM: &str =
        "content-type: application/x-ndjson\r\ntransfer-encoding: chunked\r\nconnection: close\r\n";
    for (status, end) in
        [(301, "0\r\n\r\n"), (302, "0\r\n\r\n"), (307, ""), (200, "0\r\n\r\n"), (303, "0\r\n\r\n")]
    {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let rules = |wait| format!("[[route]]\npath = '/v2'\n{SUB}\nrunning_wait = '{wait}'");
        let site = Site::start(&issuer.route(&backend, &rules("1ms"))).await;
        let patient = site.sibling(&issuer.route(&backend, &rules("1h"))).await;
        let first = site.open(issuer.payment_of("7"));
        let mut exchange = backend.next().await;
        let head = format!("HTTP/1.1 {status} \r\nlocation: /v2\r\n{STREAM}\r\n1\r\n.\r\n");
        exchange.body().await;
        exchange.write(head).await;
        let _flowing = first.await.unwrap().unwrap();
        backend.always("paid again");
        let follower = || to("/v2", issuer.payment_of("7"));
        assert_eq!(verdict(&site, follower()).await, Some(Verdict::Running));
        exchange.write(end).await;
        drop(exchange);
        assert_eq!(
            verdict(&patient, follower()).await,
            (![200, 303].contains(&status)).then_some(Taken),
            "{status}"
        );
    }
}

/// The triggers play an edge with no `user`, which gets the address without one just after Ann has found it taken.
#[tokio::test]
async fn an_attempt_that_lost_the_shared_address_looks_there_again() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let ledger = |site: &Site| rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    let elsewhere = Site::start(&issuer.route(&backend, "")).await;
    assert_eq!(verdict(&elsewhere, with(issuer.payment_of("7"), &[SECRET])).await, None);
    let first_row = "SELECT hex(id), hex(record) FROM settled ORDER BY position LIMIT 1";
    let (id, anns): (String, String) =
        ledger(&elsewhere).query_row(first_row, [], |row| row.try_into()).unwrap();

    let mut backend = Mock::start();
    let site = Site::start(&issuer.route(&backend, SUB)).await;
    let _bobs = (site.send(issuer.payment_of("8")), backend.next().await);
    backend.always("paid again");
    let race = format!(
        "CREATE TABLE tried (n);
         CREATE TRIGGER try BEFORE INSERT ON claims BEGIN INSERT INTO tried VALUES (1); END;
         CREATE TRIGGER win BEFORE INSERT ON sessions WHEN EXISTS (SELECT 1 FROM tried)
         BEGIN
             DELETE FROM tried;
             DELETE FROM claims WHERE id = X'{id}';
             INSERT INTO settled SELECT NULL, X'{id}', now, X'{anns}' FROM ledger;
         END"
    );
    ledger(&site).execute_batch(&race).unwrap();
    assert_eq!(verdict(&site, with(issuer.payment_of("7"), &[SECRET])).await, Some(Replayed));
}

#[tokio::test]
async fn another_issuers_user_of_the_same_name_gets_no_receipt() {
    for names in [[&[("iss", "riders")][..], &[("iss", "drivers")]], [&[], &[]]] {
        let (riders, drivers, backend) = (Issuer::new(), Issuer::new(), paying_backend());
        let rules = format!("{SUB}\nignored_headers = ['authorization']");
        let site = Site::start(&riders.route(&backend, &rules)).await;
        let other = site.sibling(&drivers.route(&backend, &rules)).await;
        let [rider, driver] = [(&riders, names[0]), (&drivers, names[1])].map(|(issuer, name)| {
            move || {
                with(
                    issuer.payment_with(&[&[("sub", "17")], name].concat()),
                    &[("x-api-key", "the-key-of-the-app")],
                )
            }
        });
        assert_eq!(verdict(&site, rider()).await, None);
        for request in [driver(), question(driver()), question(to("/payout", driver()))] {
            assert_eq!(verdict(&other, request).await, Some(Taken));
        }
        assert_eq!(verdict(&site, question(rider())).await, Some(Replayed));
    }
}

#[tokio::test]
async fn a_question_about_a_request_that_0_2_0_sent_to_another_host_is_not_told_absent() {
    let backend = paying_backend();
    let site = Site::start_in(written_by_0_2_0(), &one_route(&[&backend.url], "")).await;
    for token in ["Bearer ann", "Bearer fresh"] {
        let asked = with(payment(), &[("idempotency-key", "sent-to-another-host"), ("authorization", token)]);
        assert_eq!(verdict(&site, question(asked)).await, Some(Unknown));
    }
    assert_eq!(verdict(&site, question(payment())).await, Some(Verdict::Absent));
}

#[tokio::test]
async fn a_handle_that_0_2_0_ran_does_not_run_again_though_its_token_has_lost_the_former_claim() {
    for after in ["", EMAIL] {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site = Site::start_in(written_by_0_2_0(), &issuer.route(&backend, after)).await;
        let of = |secret| {
            let headers = [("idempotency-key", "paid-by-subject-7"), (SECRET.0, secret)];
            with(issuer.payment_with(&[("email", "ann@example.com")]), &headers)
        };
        assert_eq!(verdict(&site, question(of(SECRET.1))).await, Some(Taken), "{after}");
        assert_eq!((verdict(&site, of(SECRET.1)).await, backend.requests()), (Some(Taken), 0));
        assert_eq!(verdict(&site, of("the-secret-of-another")).await, None);
    }
}

#[tokio::test]
async fn a_redirect_at_another_route_bars_no_user_whose_token_lacks_that_routes_claim() {
    let (issuer, mut backend) = (Issuer::new(), Mock::start());
    let site =
        Site::start(&issuer.route(&backend, &format!("{EMAIL}\n[[route]]\npath = '/v2'\n{SUB}"))).await;
    let paid = site.send(issuer.payment_of("7"));
    backend.next().await.respond("HTTP/1.1 302 \r\nlocation: /receipt\r\ncontent-length: 0\r\n\r\n").await;
    assert_eq!(paid.await.unwrap().gist(), (302, None));
    backend.always("paid");
    assert_eq!(verdict(&site, to("/v2", issuer.payment_with(&[("sub", "8")]))).await, None);
}

#[tokio::test]
async fn a_key_that_0_1_0_ran_in_quotes_is_found_in_either_spelling_under_a_former_user() {
    let issuer = Issuer::new();
    let (backend, folder) = (paying_backend(), format_1());
    let site = Site::start_in(folder, &issuer.route(&backend, SUB)).await;
    let restarted = site.sibling(&issuer.route(&backend, EMAIL)).await;
    let ledger = rusqlite::Connection::open(site.folder.path().join("ledger.db")).unwrap();
    ledger.execute("DELETE FROM settled", []).unwrap();
    let (quoted, email) = (format!("\"{KEY}\""), [("email", "ann@example.com")]);
    assert_eq!(
        verdict(&site, with(issuer.payment_of("7"), &[SECRET, ("idempotency-key", &quoted)])).await,
        None
    );
    // The key as it came is written first.
    rewrite_as(Release::First, &site, |row| row.position == 1);
    for key in [KEY, &quoted] {
        for retry in [issuer.payment_of("7"), with(issuer.payment_with(&email), &[SECRET])] {
            assert_eq!(
                verdict(&restarted, with(retry, &[("idempotency-key", key)])).await,
                Some(Taken),
                "{key}"
            );
        }
    }
}

#[tokio::test]
async fn keys_that_0_1_0_ran_in_quotes_are_looked_for_on_shards_that_joined_later() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = crate::shards::sharded_with(format_1(), &issuer.route(&backend, SUB)).await;
    for key in ["settled-in-quotes", "doubted-in-quotes"] {
        let retry = with(issuer.payment_of("7"), &[("idempotency-key", key)]);
        assert_eq!(verdict(&site, retry).await, Some(Taken), "{key}");
    }
}
