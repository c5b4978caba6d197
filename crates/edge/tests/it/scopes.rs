//! A host has one scope, which its ledger holds. No setting of an edge makes a key that has run look new.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use http::Request;
use larkwire::Body;
use larkwire::payment::Verdict::{
    self, Absent, Completed, Invalid, Mismatch, Replayed, Running, Taken, Unavailable, Unknown,
};
use larkwire_ledger::operator::{Operator, Resolution};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;
use tempfile::TempDir;

use crate::support::{KEY, Mock, PAID, SECRET, Site, config, folder, one_route, payment, with};
use crate::users::{claims, ledger_in, per_user, public_key, token};

pub(crate) const SUB: &str = "user = { jwks = 'JWKS', any_audience = true }";
pub(crate) const EMAIL: &str = "user = { jwks = 'JWKS', any_audience = true, claim = 'email' }";
const CHANGES: [(&str, &str); 4] = [("", SUB), (SUB, ""), (SUB, EMAIL), (EMAIL, SUB)];
const SHARED_SECRET: (&str, &str) = ("x-api-key", "the-key-of-the-app");

pub(crate) struct Issuer(pub(crate) KeyPair, TempDir, AtomicUsize);

impl Issuer {
    pub(crate) fn new() -> Self {
        let key = KeyPair::generate_for(&PKCS_ED25519).unwrap();
        let folder = TempDir::new().unwrap();
        std::fs::write(folder.path().join("jwks"), json!({"keys": [public_key(&key)]}).to_string()).unwrap();
        Self(key, folder, AtomicUsize::new(0))
    }

    fn rules(&self, rules: &str) -> String {
        rules.replace("JWKS", self.1.path().join("jwks").to_str().unwrap())
    }

    pub(crate) fn route(&self, backend: &Mock, rules: &str) -> String {
        one_route(&[&backend.url], &self.rules(rules))
    }

    /// A payment with a token that no other request has, and these claims besides.
    pub(crate) fn payment_with(&self, more: &[(&str, &str)]) -> Request<Body> {
        let mut claims = claims("");
        claims["jti"] = self.2.fetch_add(1, Relaxed).to_string().into();
        more.iter().for_each(|&(name, value)| claims[name] = value.into());
        with(payment(), &[("authorization", &token(&self.0, &claims))])
    }

    pub(crate) fn payment_of(&self, subject: &str) -> Request<Body> {
        self.payment_with(&[("sub", subject), ("email", &format!("{subject}@example.com"))])
    }
}

pub(crate) fn paying_backend() -> Mock {
    let mut backend = Mock::start();
    backend.always("paid");
    backend
}

pub(crate) async fn verdict(site: &Site, request: Request<Body>) -> Option<Verdict> {
    site.ask(request).await.verdict
}

pub(crate) fn question(request: Request<Body>) -> Request<Body> {
    let mut question = with(request, &[("larkwire-query", "status")]).map(|_| Body::empty());
    *question.method_mut() = http::Method::OPTIONS;
    question
}

pub(crate) fn to(path: &str, mut request: Request<Body>) -> Request<Body> {
    let origin = if path.starts_with('/') { "https://api.test" } else { "" };
    *request.uri_mut() = format!("{origin}{path}").parse().unwrap();
    request
}

#[tokio::test]
async fn on_a_shared_host_no_change_of_user_lets_a_key_run_again() {
    for (before, after) in CHANGES {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site = Site::start(&issuer.route(&backend, before)).await;
        let restarted = site.sibling(&issuer.route(&backend, after)).await;
        let first = issuer.payment_of("7");
        let token = first.headers()["authorization"].to_str().unwrap().to_owned();
        assert_eq!(verdict(&site, with(first, &[SECRET])).await, None);
        site.edge.reload(&config(site.folder.path(), &issuer.route(&backend, after))).unwrap();

        let only_claim = if after == EMAIL { "email" } else { "sub" };
        for site in [&site, &restarted] {
            for (retry, expected) in [
                (with(payment(), &[("authorization", &token)]), Replayed),
                (question(to("/elsewhere", with(payment(), &[("authorization", &token), SECRET]))), Replayed),
                // The record names its user another way, so nothing tells a renewed token from another user's.
                (with(issuer.payment_of("7"), &[SECRET]), Completed),
                (with(issuer.payment_of("8"), &[SECRET]), Completed),
                (question(with(issuer.payment_of("8"), &[SECRET])), Completed),
                (with(issuer.payment_of("7"), &[SECRET]).map(|_| "11 EUR".into()), Mismatch),
                (to("/v2", with(issuer.payment_of("7"), &[SECRET])), Mismatch),
                (issuer.payment_of("7"), Taken),
                (question(issuer.payment_of("7")), Taken),
                (issuer.payment_with(&[(only_claim, "a new name")]), Taken),
                (to("/v2", issuer.payment_of("8")), Taken),
            ] {
                let head = format!("{} {} {:?}", retry.method(), retry.uri(), retry.headers());
                assert_eq!(verdict(site, retry).await, Some(expected), "{before} to {after}: {head}");
            }
        }
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn headers_that_users_share_open_no_other_users_response() {
    for (before, after) in CHANGES.into_iter().chain([(SUB, SUB)]) {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let route = |user| issuer.route(&backend, &format!("{user}\ncaller_headers = ['x-api-key']"));
        let site = Site::start(&route(before)).await;
        let restarted = site.sibling(&route(after)).await;
        let of = |subject| with(issuer.payment_of(subject), &[SHARED_SECRET]);
        assert_eq!(verdict(&site, of("7")).await, None);
        assert_eq!(verdict(&restarted, of("8")).await, Some(Taken), "{before} to {after}");
        assert_eq!(verdict(&restarted, question(of("8"))).await, Some(Taken), "{before} to {after}");
        assert_eq!((verdict(&site, of("7")).await, backend.requests()), (Some(Replayed), 1));
    }
}

#[tokio::test]
async fn another_issuers_user_of_the_same_name_gets_no_receipt() {
    for names in [[&[("iss", "riders")][..], &[("iss", "drivers")]], [&[], &[]]] {
        for folder in [folder(), per_user().await] {
            let (riders, drivers, backend) = (Issuer::new(), Issuer::new(), paying_backend());
            let rules = format!("{SUB}\nignored_headers = ['authorization']");
            let site = Site::start_in(folder, &riders.route(&backend, &rules)).await;
            let other = site.sibling(&drivers.route(&backend, &rules)).await;
            let [rider, driver] = [(&riders, names[0]), (&drivers, names[1])].map(|(issuer, name)| {
                move || with(issuer.payment_with(&[&[("sub", "17")], name].concat()), &[SHARED_SECRET])
            });
            assert_eq!(verdict(&site, rider()).await, None);
            for request in [driver(), question(driver()), question(to("/payout", driver()))] {
                assert_eq!(verdict(&other, request).await, Some(Taken));
            }
            assert_eq!(verdict(&site, rider()).await, Some(Replayed));
        }
    }
}

#[tokio::test]
async fn a_shared_host_takes_no_short_key_even_from_a_verified_user() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, SUB)).await;
    let refusal = site.ask(with(issuer.payment_of("7"), &[("idempotency-key", "17")])).await;
    assert_eq!((refusal.gist(), backend.requests()), ((400, Some(Invalid)), 0));
    assert!(refusal.body.contains("keeps keys for each user"), "{}", refusal.body);
}

#[tokio::test]
async fn no_follower_of_a_redirect_runs_at_a_route_with_another_user() {
    const FLOWING: &str = "HTTP/1.1 307 \r\nlocation: /v2\r\ncontent-type: application/x-ndjson\r\n\
                           transfer-encoding: chunked\r\nconnection: close\r\n\r\n1\r\n.\r\n";
    for ((first, next), end) in CHANGES.into_iter().zip(["0\r\n\r\n", ""].into_iter().cycle()) {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let rules = |wait| format!("{first}\n[[route]]\npath = '/v2'\n{next}\nrunning_wait = '{wait}'");
        let site = Site::start(&issuer.route(&backend, &rules("1ms"))).await;
        let patient = site.sibling(&issuer.route(&backend, &rules("1h"))).await;
        let paid = site.open(with(issuer.payment_of("7"), &[SECRET]));
        let mut exchange = backend.next().await;
        exchange.body().await;
        exchange.write(FLOWING).await;
        let _flowing = paid.await.unwrap().unwrap();
        backend.always("paid again");
        let follower = |secret| to("/v2", with(issuer.payment_of("7"), secret));
        assert!(matches!(verdict(&site, follower(&[])).await, Some(Running | Taken)));
        exchange.write(end).await;
        drop(exchange);
        assert_eq!(verdict(&patient, follower(&[])).await, Some(Taken), "{first} to {next}");
        assert_eq!(verdict(&patient, follower(&[SECRET])).await, Some(Mismatch), "{first} to {next}");
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn two_users_of_a_per_user_host_share_no_payment_even_if_nothing_else_tells_them_apart() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let rules = format!("{SUB}\ncaller_headers = ['x-api-key']");
    let site = Site::start_in(per_user().await, &issuer.route(&backend, &rules)).await;
    let of = |user| with(issuer.payment_of(user), &[SHARED_SECRET, SECRET]);
    for expected in [None, Some(Replayed)] {
        for user in ["ann", "bob"] {
            assert_eq!(site.ask(of(user)).await.gist(), (200, expected), "{user}");
        }
    }
    assert_eq!((verdict(&site, question(of("carol"))).await, backend.requests()), (Some(Absent), 2));
}

#[tokio::test]
async fn an_edge_that_disagrees_with_a_per_user_host_takes_no_payment_there_and_shows_it() {
    for rules in ["", EMAIL] {
        let (issuer, backend) = (Issuer::new(), paying_backend());
        let site = Site::start_in(per_user().await, &issuer.route(&backend, SUB)).await;
        assert_eq!(verdict(&site, with(issuer.payment_of("7"), &[SECRET])).await, None);
        let other = site.sibling(&issuer.route(&backend, rules)).await;
        other.metric("larkwire_ledger_up 0").await;
        for key in [KEY, "a-key-that-is-quite-new"] {
            let request = || with(issuer.payment_of("7"), &[("idempotency-key", key)]);
            let refusal = other.ask(request()).await;
            assert!(
                refusal.gist() == (503, Some(Unavailable)) && refusal.body.starts_with("ledger_settings")
            );
            assert_eq!(verdict(&other, question(request())).await, Some(Unavailable));
        }
        assert_eq!(backend.requests(), 1);
        assert_eq!(verdict(&other, to("https://other.test/pay", issuer.payment_of("7"))).await, None);
        site.metric("larkwire_ledger_up 1").await;

        other.edge.reload(&config(other.folder.path(), &issuer.route(&backend, SUB))).unwrap();
        assert_eq!(verdict(&other, with(issuer.payment_of("7"), &[SECRET])).await, Some(Replayed));
        other.metric("larkwire_ledger_up 1").await;
    }
}

#[tokio::test]
async fn a_route_for_other_traffic_takes_no_payment_and_a_key_sent_there_raises_no_alarm() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let routes = issuer.route(&backend, &format!("[[route]]\npath = '/pay'\n{SUB}"));
    let site = Site::start_in(per_user().await, &routes).await;
    assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
    assert_eq!(verdict(&site, to("/guest", issuer.payment_of("7"))).await, Some(Unavailable));
    assert!(
        site.ask(question(to("/guest", issuer.payment_of("7")))).await.body.starts_with("ledger_settings")
    );
    assert!(site.admin("/metrics").await.contains("larkwire_ledger_up 1"));
}

#[tokio::test]
async fn a_reload_that_would_disagree_with_a_per_user_host_is_refused() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start_in(per_user().await, &issuer.route(&backend, SUB)).await;
    let reload = |rules: &str| site.edge.reload(&config(site.folder.path(), &issuer.route(&backend, rules)));
    let keyed = format!("{SUB}\n[[route]]\npath = '/pay'\nrequire_key = true\nrefused_statuses = []");
    for rules in ["", EMAIL, &keyed, &format!("{SUB}\n[[route]]\nhost = 'api.test'")] {
        let refusal = reload(rules).unwrap_err().to_string();
        assert!(
            refusal.contains("disagrees with the ledger") && refusal.contains("sub"),
            "{rules}: {refusal}"
        );
    }
    assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
    // The host's own route covers the one that has no host.
    reload(&format!("{EMAIL}\n[[route]]\nhost = 'api.test'\n{SUB}")).unwrap();
}

#[tokio::test]
async fn a_wildcard_route_is_held_to_the_scope_of_each_host_that_it_takes() {
    let (riders, drivers, backend) = (Issuer::new(), Issuer::new(), paying_backend());
    let wildcard = format!("host = '*.test'\n{SUB}");
    let site = Site::start_in(per_user().await, &riders.route(&backend, &wildcard)).await;
    let reload = |rules: &str| site.edge.reload(&config(site.folder.path(), &riders.route(&backend, rules)));
    let two_issuers =
        format!("{wildcard}\n[[route]]\nhost = 'api.test'\npath = '/payout'\n{}", drivers.rules(SUB));
    for rules in ["host = '*.test'", &format!("host = '*.test'\n{EMAIL}"), &two_issuers] {
        reload(rules).expect_err(rules);
    }
    // The wildcard covers the route that has no host.
    reload(&format!("{EMAIL}\n[[route]]\n{wildcard}")).unwrap();
    for user in ["7", "8"] {
        assert_eq!(verdict(&site, riders.payment_of(user)).await, None);
    }
}

#[tokio::test]
async fn a_per_user_host_has_one_issuer_and_a_shared_one_any_number() {
    for (folder, expected) in [(folder(), None), (per_user().await, Some(Unavailable))] {
        let (riders, drivers, backend) = (Issuer::new(), Issuer::new(), paying_backend());
        let routes =
            riders.route(&backend, &format!("{SUB}\n[[route]]\npath = '/payout'\n{}", drivers.rules(SUB)));
        let site = Site::start_in(folder, &routes).await;
        assert_eq!(verdict(&site, riders.payment_of("17")).await, expected);
        let payout = with(drivers.payment_of("17"), &[("idempotency-key", "the-key-of-a-payout")]);
        assert_eq!(verdict(&site, to("/payout", payout)).await, expected);
        site.metric(&format!("larkwire_ledger_up {}", u8::from(expected.is_none()))).await;
    }
}

#[tokio::test]
async fn a_host_that_has_had_a_key_stays_shared() {
    let (issuer, backend) = (Issuer::new(), paying_backend());
    let site = Site::start(&issuer.route(&backend, SUB)).await;
    assert_eq!(verdict(&site, issuer.payment_of("7")).await, None);
    let mut operator = Operator::open(&ledger_in(&site.folder)).await.unwrap();
    operator.make_per_user("api.test", "sub").await.unwrap_err();
    assert_eq!(verdict(&site, issuer.payment_of("8")).await, Some(Taken));

    // A running edge follows at once for a host that has had none.
    operator.make_per_user("new.test", "sub").await.unwrap();
    for user in ["7", "8"] {
        let pay = || to("https://new.test/pay", issuer.payment_of(user));
        assert_eq!(site.ask(pay()).await.gist(), (200, None));
        assert_eq!(verdict(&site, pay()).await, Some(Taken));
    }
}

#[tokio::test]
async fn an_operator_frees_a_users_key_in_either_scope() {
    for (folder, user) in [(folder(), None), (per_user().await, Some(&b"7"[..]))] {
        let (issuer, mut backend) = (Issuer::new(), Mock::start());
        let site =
            Site::start_in(folder, &issuer.route(&backend, &format!("{SUB}\nrunning_wait = '1h'"))).await;
        let pay = || site.send(with(issuer.payment_of("7"), &[SECRET]));
        let first = pay();
        drop(backend.next().await);
        first.await.unwrap();
        assert_eq!(pay().await.unwrap().verdict, Some(Unknown));

        let mut operator = Operator::open(&ledger_in(&site.folder)).await.unwrap();
        let [claim] = operator.list().await.unwrap().try_into().unwrap();
        assert_eq!(claim.key.user(), user);
        operator.resolve(&claim, Resolution::DidNotRun { dead_edge: None }).await.unwrap();
        let again = pay();
        backend.next().await.respond(PAID).await;
        assert_eq!(again.await.unwrap().gist(), (201, None));
    }
}
