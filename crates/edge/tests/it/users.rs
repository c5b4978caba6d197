use base64::Engine;
use base64::engine::general_purpose::{URL_SAFE, URL_SAFE_NO_PAD};
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use larkwire::client::outbox::{Fate, Outbox};
use larkwire::payment::Verdict::{Invalid, Replayed};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Mock, PREAMBLE, Site, folder, one_route, payment, with};

pub(crate) fn ledger_in(folder: &TempDir) -> String {
    folder.path().join("ledger.db").display().to_string()
}

/// A folder whose ledger keeps the keys of `api.test` for each `sub`.
pub(crate) async fn per_user() -> TempDir {
    let folder = folder();
    larkwire_ledger::init(&ledger_in(&folder), &[("api.test".into(), "sub".into())]).await.unwrap();
    folder
}

pub(crate) fn public_key(issuer: &KeyPair) -> Value {
    json!({"kty": "OKP", "crv": "Ed25519", "x": URL_SAFE_NO_PAD.encode(issuer.public_key_raw())})
}

async fn site(issuer: &KeyPair) -> (Site, Mock) {
    site_with(&[public_key(issuer)]).await
}

async fn site_with(keys: &[Value]) -> (Site, Mock) {
    let (folder, mut backend) = (per_user().await, Mock::start());
    backend.always("paid");
    std::fs::write(folder.path().join("jwks.json"), json!({"keys": keys}).to_string()).unwrap();
    let rules = "user = { jwks = 'jwks.json', audience = 'pay' }";
    (Site::start_in(folder, &one_route(&[&backend.url], rules)).await, backend)
}

pub(crate) fn claims(user: &str) -> Value {
    json!({"sub": user, "aud": "pay", "exp": get_current_timestamp() + 3600})
}

pub(crate) fn token(signer: &KeyPair, claims: &Value) -> String {
    let key = EncodingKey::from_ed_der(&signer.serialize_der());
    format!("Bearer {}", encode(&Header::new(Algorithm::EdDSA), claims, &key).unwrap())
}

#[tokio::test]
async fn a_key_belongs_to_its_verified_user_across_tokens() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let (site, backend) = site(&issuer).await;
    let mut rotated = claims("ann");
    rotated["jti"] = "2".into();
    for (claims, verdict) in [(claims("ann"), None), (claims("bob"), None), (rotated, Some(Replayed))] {
        let token = token(&issuer, &claims);
        let secret = format!("the-retry-secret-of-{}", claims["sub"]);
        let request = with(payment(), &[("authorization", &token), ("larkwire-secret", &secret)]);
        assert_eq!(site.ask(request).await.gist(), (200, verdict));
    }
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn a_payment_that_names_its_account_runs_for_no_other_user() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let (site, backend) = site(&issuer).await;
    let account = larkwire::payment::account_tag("ann");
    for (user, gist) in [("bob", (403, Some(Invalid))), ("ann", (200, None))] {
        let token = token(&issuer, &claims(user));
        let fields = [("authorization", &*token), ("larkwire-account", account.to_str().unwrap())];
        assert_eq!(site.ask(with(payment(), &fields)).await.gist(), gist);
    }
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn an_outbox_is_paid_only_by_its_own_user() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let (site, backend) = site(&issuer).await;
    let outbox = Outbox::new(site.folder.path().join("outbox"), Some("ann"));
    outbox.enqueue(payment().map(|_| "10 EUR")).await.unwrap();
    let send = async |user| {
        let login = [(http::header::AUTHORIZATION, token(&issuer, &claims(user)).parse().unwrap())];
        outbox.send(&site.client(), login.into_iter().collect()).await.unwrap().next().await
    };
    assert!(send("bob").await.unwrap_err().to_string().contains("wrong_account"));
    assert_eq!(backend.requests(), 0);
    assert!(matches!(send("ann").await.unwrap().unwrap().fate, Fate::Answered(_)));
}

#[tokio::test]
async fn a_short_key_passes_where_it_belongs_to_a_user() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let (site, backend) = site(&issuer).await;
    let [ann, bob] = ["ann", "bob"].map(|user| token(&issuer, &claims(user)));
    for (token, key, gist) in [
        (&ann, "order-1042", (200, None)),
        (&bob, "order-1042", (200, None)),
        (&ann, "\"order-1042\"", (200, Some(Replayed))),
        (&ann, "7", (200, None)),
        (&ann, "", (400, Some(Invalid))),
        (&ann, "\"\"", (400, Some(Invalid))),
    ] {
        let request = with(payment(), &[("authorization", token), ("idempotency-key", key)]);
        assert_eq!(site.ask(request).await.gist(), gist, "{key}");
    }
    assert_eq!(backend.requests(), 3);
}

#[tokio::test]
async fn a_token_that_does_not_verify_names_no_user() {
    let [issuer, stranger] = [(); 2].map(|()| KeyPair::generate_for(&PKCS_ED25519).unwrap());
    let (site, backend) = site(&issuer).await;
    let changed = |name: &str, value: Value| {
        let mut claims = claims("ann");
        claims[name] = value;
        token(&issuer, &claims)
    };
    let public_key_as_secret = EncodingKey::from_secret(issuer.public_key_raw());
    for token in [
        "Bearer ann".into(),
        token(&stranger, &claims("ann")),
        format!("Bearer {}", encode(&Header::default(), &claims("ann"), &public_key_as_secret).unwrap()),
        changed("exp", 1.into()),
        changed("aud", "maps".into()),
        changed("sub", "".into()),
    ] {
        assert_eq!(
            site.ask(with(payment(), &[("authorization", &token)])).await.gist(),
            (401, Some(Invalid))
        );
    }
    assert_eq!(backend.requests(), 0);
}

/// A token with exactly this text.
pub(crate) fn signed(signer: &KeyPair, header: &str, more_claims: &str) -> String {
    let claims = format!(r#"{{"aud":"pay","exp":{},{more_claims}}}"#, get_current_timestamp() + 3600);
    let text = [header, &claims].map(|part| URL_SAFE_NO_PAD.encode(part)).join(".");
    let key = EncodingKey::from_ed_der(&signer.serialize_der());
    format!("Bearer {text}.{}", jsonwebtoken::crypto::sign(text.as_bytes(), &key, Algorithm::EdDSA).unwrap())
}

pub(crate) const EDDSA: &str = r#"{"alg":"EdDSA"}"#;

#[tokio::test]
async fn every_digit_of_a_numeric_subject_counts() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let (site, backend) = site(&issuer).await;
    for verdict in [None, Some(Replayed)] {
        for subject in ["110169484474386276334", "110169484474386276335"] {
            let token = signed(&issuer, EDDSA, &format!(r#""sub": {subject}"#));
            let request = with(payment(), &[("authorization", &token), ("larkwire-secret", subject)]);
            assert_eq!(site.ask(request).await.gist(), (200, verdict), "{subject}");
        }
    }
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn a_token_that_the_rfcs_rule_out_names_no_user() {
    let signers = [(); 4].map(|()| KeyPair::generate_for(&PKCS_ED25519).unwrap());
    let mut keys = signers.each_ref().map(public_key);
    (keys[0]["use"], keys[0]["alg"], keys[0]["key_ops"]) = ("sig".into(), "EdDSA".into(), json!(["verify"]));
    (keys[1]["use"], keys[2]["key_ops"], keys[3]["alg"]) = ("enc".into(), json!(["encrypt"]), "ES256".into());
    let (site, backend) = site_with(&keys).await;
    let (issuer, ann) = (&signers[0], r#""sub":"ann""#);
    let mut tokens: Vec<_> = signers[1..].iter().map(|signer| signed(signer, EDDSA, ann)).collect();
    tokens.push(signed(issuer, r#"{"alg":"EdDSA","crit":["x"],"x":1}"#, ann));
    for claim in [r#""nbf":"99999999999""#, r#""nbf":null"#, r#""nbf":1e30"#, r#""iss":["a","b"]"#] {
        tokens.push(signed(issuer, EDDSA, &format!("{ann},{claim}")));
    }
    for (index, token) in tokens.iter().enumerate() {
        let answer = site.ask(with(payment(), &[("authorization", token)])).await;
        assert_eq!(answer.gist(), (401, Some(Invalid)), "token {index}");
    }
    assert_eq!(backend.requests(), 0);
    let valid = signed(issuer, EDDSA, &format!(r#"{ann},"nbf":1.5"#));
    assert_eq!(site.ask(with(payment(), &[("authorization", &valid)])).await.gist(), (200, None));
}

#[tokio::test]
async fn a_key_that_can_verify_nothing_is_skipped_and_a_set_of_only_such_is_refused() {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let number = |bytes| URL_SAFE_NO_PAD.encode(vec![0xc1; bytes]);
    for useless in [
        json!({"kty": "RSA", "n": number(128), "e": "AQAB"}),
        json!({"kty": "RSA", "n": number(256), "e": "AQ"}),
        json!({"kty": "RSA", "n": number(256), "e": "AQAB", "alg": "ES256"}),
        json!({"kty": "EC", "crv": "P-256", "x": number(32), "y": number(32)}),
        json!({"kty": "EC", "crv": "secp256k1", "x": number(32), "y": number(32)}),
        json!({"kty": "OKP", "crv": "X25519", "x": number(32)}),
        json!({"kty": "OKP", "crv": "Ed25519", "x": number(31)}),
        Value::Null,
    ] {
        let (site, backend) = site_with(&[useless.clone(), public_key(&issuer)]).await;
        let paid = site.ask(with(payment(), &[("authorization", &token(&issuer, &claims("ann")))])).await;
        assert_eq!(paid.status, 200, "{useless}");
        std::fs::write(site.folder.path().join("jwks.json"), json!({"keys": [useless]}).to_string()).unwrap();
        let settings = PREAMBLE.to_owned()
            + &one_route(&[&backend.url], "user = { jwks = 'jwks.json', any_audience = true }");
        assert!(larkwire_edge::Config::parse(&settings, site.folder.path()).is_err(), "{useless}");
    }
}

#[tokio::test]
async fn a_keys_numbers_may_have_leading_zeros_and_padding() {
    let issuer = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let written = |number: &[u8]| URL_SAFE.encode([&[0, 0], number].concat());
    let (x, y) = issuer.public_key_raw()[1..].split_at(32);
    let (site, _backend) =
        site_with(&[json!({"kty": "EC", "crv": "P-256", "x": written(x), "y": written(y)})]).await;
    let key = EncodingKey::from_ec_der(&issuer.serialize_der());
    let token = format!("Bearer {}", encode(&Header::new(Algorithm::ES256), &claims("ann"), &key).unwrap());
    assert_eq!(site.ask(with(payment(), &[("authorization", &token)])).await.status, 200);
}
