//! No change of the routes makes a key that has run look new.

use larkwire::payment::Verdict::{Replayed, Unknown};
use larkwire_ledger::Key;
use larkwire_ledger::operator::{Operator, Resolution};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;
use tempfile::TempDir;

use crate::support::{KEY, Mock, PAID, Site, config, folder, one_route, payment, with};
use crate::users::{claims, public_key, token};

const SUB: &str = "user = { jwks = 'jwks.json' }";
const EMAIL: &str = "user = { jwks = 'jwks.json', claim = 'email' }";

fn changes() -> [(&'static str, String); 5] {
    [
        ("", SUB.into()),
        (SUB, String::new()),
        (SUB, EMAIL.into()),
        (SUB, format!("{SUB}\n[[route]]\npath = '/pay'")),
        (SUB, format!("{SUB}\n[[route]]\nhost = 'api.test'")),
    ]
}

/// A folder with `jwks.json`, and two tokens of one user.
fn issuer() -> (TempDir, [String; 2]) {
    let (folder, issuer) = (folder(), KeyPair::generate_for(&PKCS_ED25519).unwrap());
    std::fs::write(folder.path().join("jwks.json"), json!({"keys": [public_key(&issuer)]}).to_string())
        .unwrap();
    let tokens = ["1", "2"].map(|id| {
        let mut claims = claims("7");
        (claims["email"], claims["jti"]) = ("ann@example.com".into(), id.into());
        token(&issuer, &claims)
    });
    (folder, tokens)
}

#[tokio::test]
async fn a_reload_that_would_move_keys_to_another_scope_is_refused() {
    for (before, after) in changes() {
        let ((folder, [token, _]), mut backend) = (issuer(), Mock::start());
        backend.always("paid");
        let site = Site::start_in(folder, &one_route(&[&backend.url], before)).await;
        let pay = async || site.ask(with(payment(), &[("authorization", &token)])).await.gist();
        assert_eq!(pay().await, (200, None));
        let reload =
            |rules| site.edge.reload(&config(site.folder.path(), &one_route(&[&backend.url], rules)));
        let refusal = format!("{:?}", reload(&after));
        assert!(refusal.contains("`user`"), "{after}: {refusal}");
        assert_eq!(pay().await, (200, Some(Replayed)));

        let elsewhere = format!("path = '/other'\n{before}");
        assert_eq!(format!("{:?}", reload(&elsewhere)), "Ok([])");
        assert!(format!("{:?}", reload(&after)).contains("`user`"), "in two steps: {after}");
    }
}

#[tokio::test]
async fn an_edge_that_starts_with_another_scope_still_finds_the_payment() {
    for (before, after) in changes() {
        let ((folder, [token, fresh_token]), mut backend) = (issuer(), Mock::start());
        backend.always("paid");
        let jwks = folder.path().join("jwks.json").display().to_string();
        let site = Site::start_in(folder, &one_route(&[&backend.url], before)).await;
        let restarted = site.sibling(&one_route(&[&backend.url], &after.replace("jwks.json", &jwks))).await;
        let by = |token, secret| with(payment(), &[("authorization", token), ("larkwire-secret", secret)]);
        assert_eq!(site.ask(by(&token, "the-secret-of-ann")).await.gist(), (200, None));
        for retry in [by(&fresh_token, "the-secret-of-ann"), by(&token, "some-other-secret")] {
            assert_eq!(restarted.ask(retry).await.gist(), (200, Some(Replayed)), "{after}");
        }
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn an_operator_frees_a_users_key_as_one() {
    let ((folder, [token, _]), mut backend) = (issuer(), Mock::start());
    let rules = format!("{SUB}\nrunning_wait = '1h'");
    let site = Site::start_in(folder, &one_route(&[&backend.url], &rules)).await;
    let mut operator = Operator::open(site.folder.path().join("ledger.db").to_str().unwrap()).await.unwrap();
    let pay = |path: &str| {
        let mut request = with(payment(), &[("authorization", &token)]);
        *request.uri_mut() = format!("https://api.test{path}").parse().unwrap();
        site.send(request)
    };
    let followed = pay("/v2");
    drop(backend.next().await);
    followed.await.unwrap();
    assert_eq!(pay("/v2").await.unwrap().verdict, Some(Unknown));

    assert_eq!(operator.list().await.unwrap().len(), 1);
    let key = Key::new("api.test", Some(b"7"), KEY.as_bytes()).unwrap();
    let claim = operator.get(&key).await.unwrap().unwrap().into_unsettled().unwrap();
    operator.resolve(&claim, Resolution::DidNotRun { destroyed_machine: None }).await.unwrap();
    assert!(operator.list().await.unwrap().is_empty());
    let again = pay("/v2");
    backend.next().await.respond(PAID).await;
    assert_eq!(again.await.unwrap().gist(), (201, None));
}

#[tokio::test]
async fn two_users_share_no_payment_even_if_nothing_else_tells_them_apart() {
    let (folder, issuer, mut backend) =
        (folder(), KeyPair::generate_for(&PKCS_ED25519).unwrap(), Mock::start());
    std::fs::write(folder.path().join("jwks.json"), json!({"keys": [public_key(&issuer)]}).to_string())
        .unwrap();
    backend.always("paid");
    let rules = format!("{SUB}\ncredential_headers = ['x-api-key']\nignored_headers = ['authorization']");
    let site = Site::start_in(folder, &one_route(&[&backend.url], &rules)).await;
    for verdict in [None, Some(Replayed)] {
        for user in ["ann", "bob"] {
            let token = token(&issuer, &claims(user));
            let shared = [("x-api-key", "the-key-of-the-app"), ("larkwire-secret", "the-secret-of-the-app")];
            let request = with(with(payment(), &shared), &[("authorization", &token)]);
            assert_eq!(site.ask(request).await.gist(), (200, verdict), "{user}");
        }
    }
    assert_eq!(backend.requests(), 2);
}
