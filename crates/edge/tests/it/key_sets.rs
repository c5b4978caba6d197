//! Keys from a URL or a followed file, and the verified claim.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use http::Response;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use larkwire::payment::Verdict::Unavailable;
use larkwire_edge::Edge;
use parking_lot::Mutex;
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::steps::sent;
use crate::support::{
    Answer, Mock, Site, acceptor, config, connect, eventually, folder, get, one_route, payment, with,
};
use crate::users::{per_user, public_key, signed};

struct Signer {
    id: &'static str,
    pair: KeyPair,
}

/// Serves a set, or 503 while it has none.
struct Issuer {
    url: String,
    set: Arc<Mutex<Option<String>>>,
    reads: Arc<AtomicUsize>,
}

impl Signer {
    fn new(id: &'static str) -> Self {
        Self { id, pair: KeyPair::generate_for(&PKCS_ED25519).unwrap() }
    }

    fn token(&self, user: &str) -> String {
        signed(
            &self.pair,
            &json!({"alg": "EdDSA", "kid": self.id}).to_string(),
            &format!(r#""sub":{}"#, json!(user)),
        )
    }

    async fn visit(&self, site: &Site) -> Answer {
        site.ask(with(get("/"), &[("authorization", &self.token("ann"))])).await
    }
}

fn set_of(signers: &[&Signer]) -> String {
    let key = |signer: &&Signer| {
        let mut key = public_key(&signer.pair);
        key["kid"] = signer.id.into();
        key
    };
    json!({"keys": Value::from_iter(signers.iter().map(key))}).to_string()
}

impl Issuer {
    fn start(set: Option<String>) -> Self {
        let mut mock = Mock::start();
        let issuer =
            Self { url: format!("{}/keys", mock.url), set: Arc::new(set.into()), reads: Arc::default() };
        let (set, reads) = (issuer.set.clone(), issuer.reads.clone());
        tokio::spawn(async move {
            let mut exchanges = mock.take_exchanges();
            while let Some(exchange) = exchanges.recv().await {
                reads.fetch_add(1, SeqCst);
                let set = set.lock().clone();
                match set {
                    Some(set) => exchange.ok(&set).await,
                    None => exchange.respond("HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n").await,
                };
            }
        });
        issuer
    }

    /// Returns once the edge has read any set.
    async fn site(&self) -> (Site, String) {
        let mut backend = Mock::start();
        backend.always("");
        let settings =
            one_route(&[&backend.url], &format!("user = {{ jwks = '{}', any_audience = true }}", self.url));
        let site = Site::start(&settings).await;
        if self.set.lock().is_some() {
            site.metric(&format!("larkwire_jwks_keys{{jwks=\"{}\"}} 1", self.url)).await;
        }
        (site, settings)
    }
}

async fn comes_to(status: u16, signer: &Signer, site: &Site) {
    eventually(signer.id, async || signer.visit(site).await.status == status).await;
}

#[tokio::test]
async fn an_unknown_key_has_the_url_read_again_and_a_key_that_has_gone_admits_no_more() {
    let [old, new] = ["old", "new"].map(Signer::new);
    let issuer = Issuer::start(Some(set_of(&[&old])));
    let (site, _) = issuer.site().await;
    let admitted = || with(get("/"), &[("authorization", &old.token("ann"))]);
    let [first, again] = [admitted(), admitted()];
    assert_eq!(site.ask(first).await.status, 200);
    *issuer.set.lock() = Some(set_of(&[&new]));
    comes_to(200, &new, &site).await;
    assert_eq!(site.ask(again).await.status, 401);
}

#[tokio::test]
async fn unknown_keys_cause_few_reads_and_a_bad_set_replaces_no_good_one() {
    let [known, stranger] = ["known", "stranger"].map(Signer::new);
    let issuer = Issuer::start(Some(set_of(&[&known])));
    let began = std::time::Instant::now();
    let (site, settings) = issuer.site().await;
    *issuer.set.lock() = Some(r#"{"keys": [{"kty": "#.into());
    for _ in 0..200 {
        assert_eq!(stranger.visit(&site).await.status, 401);
    }
    site.metric("larkwire_jwks_failing 1").await;
    assert!(issuer.reads.load(SeqCst) as u64 <= 2 + began.elapsed().as_secs() / 2);
    site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
    assert_eq!(known.visit(&site).await.status, 200);
}

#[tokio::test]
async fn an_edge_that_has_no_keys_yet_calls_no_token_bad() {
    let signer = Signer::new("one");
    let issuer = Issuer::start(None);
    let (site, _) = issuer.site().await;
    assert_eq!(signer.visit(&site).await.gist(), (503, Some(Unavailable)));
    assert_eq!(site.ask(get("/")).await.status, 401);
    *issuer.set.lock() = Some(set_of(&[&signer]));
    comes_to(200, &signer, &site).await;
}

#[tokio::test]
async fn an_edge_that_takes_over_while_the_issuer_is_down_has_the_old_ones_keys() {
    let signer = Signer::new("one");
    let issuer = Issuer::start(Some(set_of(&[&signer])));
    let (mut site, settings) = issuer.site().await;
    *issuer.set.lock() = None;
    let address = site.edge.local_addr();
    let text =
        format!("{}{settings}", crate::support::PREAMBLE).replacen("127.0.0.1:0", &address.to_string(), 1);
    let new = Edge::take_over(larkwire_edge::Config::parse(&text, site.folder.path()).unwrap(), || ())
        .await
        .unwrap();
    let _old = std::mem::replace(&mut site.edge, new);
    site.phone = connect(address, site.folder.path()).await.unwrap();
    assert_eq!(signer.visit(&site).await.status, 200);
    site.metric(&format!("larkwire_jwks_keys{{jwks=\"{}\"}} 1", issuer.url)).await;
}

#[tokio::test]
async fn an_https_url_is_believed_only_under_its_roots() {
    let signer = Signer::new("one");
    let issuer = folder();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://localhost:{}/keys", listener.local_addr().unwrap().port());
    let (acceptor, set) = (acceptor(issuer.path(), b"http/1.1"), set_of(&[&signer]));
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            let Ok(tls) = acceptor.accept(tcp).await else { continue };
            let set = set.clone();
            let serve =
                service_fn(move |_| std::future::ready(Ok::<_, Infallible>(Response::new(set.clone()))));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(tls), serve));
        }
    });
    let mut backend = Mock::start();
    backend.always("");
    let trusting = |ca: &str| {
        one_route(&[&backend.url], &format!("user = {{ jwks = '{url}', any_audience = true, ca = '{ca}' }}"))
    };
    let site = Site::start(&trusting("cert.pem")).await;
    site.metric("larkwire_jwks_failing 1").await;
    assert_eq!(signer.visit(&site).await.status, 503);
    let roots = issuer.path().join("cert.pem");
    site.edge.reload(&config(site.folder.path(), &trusting(roots.to_str().unwrap()))).unwrap();
    comes_to(200, &signer, &site).await;
}

#[tokio::test]
async fn a_file_is_followed_with_no_reload() {
    let [old, new] = ["old", "new"].map(Signer::new);
    let (folder, mut backend) = (folder(), Mock::start());
    backend.always("");
    let file = folder.path().join("keys.json");
    std::fs::write(&file, set_of(&[&old])).unwrap();
    let site = Site::start_in(
        folder,
        &one_route(&[&backend.url], "user = { jwks = 'keys.json', any_audience = true }"),
    )
    .await;
    std::fs::write(&file, &set_of(&[&new])[..20]).unwrap();
    site.metric("larkwire_jwks_failing 1").await;
    assert_eq!(old.visit(&site).await.status, 200);
    std::fs::write(&file, set_of(&[&new])).unwrap();
    comes_to(401, &old, &site).await;
    assert_eq!(new.visit(&site).await.status, 200);
}

async fn with_file(signer: &Signer) -> (Site, String) {
    let (folder, mut backend) = (folder(), Mock::start());
    backend.always("");
    std::fs::write(folder.path().join("keys.json"), set_of(&[signer])).unwrap();
    let settings = one_route(&[&backend.url], "user = { jwks = 'keys.json', any_audience = true }");
    (Site::start_in(folder, &settings).await, settings)
}

#[tokio::test]
async fn an_empty_set_admits_nobody() {
    let last = Signer::new("last");
    let (site, settings) = with_file(&last).await;
    assert_eq!(last.visit(&site).await.status, 200);
    std::fs::write(site.folder.path().join("keys.json"), r#"{"keys": []}"#).unwrap();
    site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
    assert_eq!(last.visit(&site).await.status, 401);
    site.metric("larkwire_jwks_failing 0").await;
}

#[tokio::test]
async fn the_last_signing_key_can_be_revoked_beside_keys_of_other_kinds() {
    for other in [json!({"kty": "RSA", "use": "enc"}), json!({"kty": "EC", "crv": "P-521"})] {
        let last = Signer::new("last");
        let (site, _) = with_file(&last).await;
        std::fs::write(site.folder.path().join("keys.json"), json!({"keys": [other]}).to_string()).unwrap();
        comes_to(401, &last, &site).await;
    }
}

/// A renewal installs the settings of the last reload again, as this does.
#[tokio::test]
async fn settings_that_were_read_before_a_key_was_revoked_do_not_bring_it_back() {
    let [old, new] = ["old", "new"].map(Signer::new);
    let (site, settings) = with_file(&old).await;
    let earlier = config(site.folder.path(), &settings);
    let file = site.folder.path().join("keys.json");
    std::fs::write(&file, set_of(&[&new])).unwrap();
    comes_to(401, &old, &site).await;
    std::fs::remove_file(file).unwrap();
    site.edge.reload(&earlier).unwrap();
    assert_eq!([old.visit(&site).await.status, new.visit(&site).await.status], [401, 200]);
}

#[test]
fn settings_that_would_admit_strangers_are_refused() {
    let folder = folder();
    let error = |user: &str| {
        let settings = one_route(&["http://127.0.0.1:1"], &format!("user = {{ {user} }}"));
        let text = format!("{}{settings}", crate::support::PREAMBLE);
        larkwire_edge::Config::parse(&text, folder.path()).err().map(|it| it.to_string()).unwrap_or_default()
    };
    assert!(error("jwks = 'https://a.test/keys'").contains("add `audience = "));
    assert!(error("jwks = 'https://a.test/keys', audience = 'a', any_audience = true").contains("only one"));
    for host in ["a.test", "10.0.0.1", "localhost.a.test"] {
        assert!(error(&format!("jwks = 'http://{host}/', audience = 'a'")).contains("https URL"), "{host}");
    }
    for host in ["localhost:81", "127.0.0.2", "[::1]"] {
        assert_eq!(error(&format!("jwks = 'http://{host}/', audience = 'a'")), "");
    }
}

#[tokio::test]
async fn a_set_that_keeps_its_etag_is_still_read() {
    let [old, new] = ["old", "new"].map(Signer::new);
    let (mut issuer, mut backend) = (Mock::start(), Mock::start());
    backend.always("");
    let rules = format!("user = {{ jwks = '{}/keys', any_audience = true }}", issuer.url);
    let (set, latest) = tokio::sync::watch::channel(set_of(&[&old]));
    let mut exchanges = issuer.take_exchanges();
    tokio::spawn(async move {
        while let Some(exchange) = exchanges.recv().await {
            let set = latest.borrow().clone();
            let reply = match sent(&exchange, "if-none-match").is_empty() {
                true => format!("HTTP/1.1 200 \r\netag: \"1\"\r\ncontent-length: {}\r\n\r\n{set}", set.len()),
                false => "HTTP/1.1 304 \r\n\r\n".into(),
            };
            exchange.respond(reply).await;
        }
    });
    let site = Site::start(&one_route(&[&backend.url], &rules)).await;
    comes_to(200, &old, &site).await;
    set.send(set_of(&[&new])).unwrap();
    comes_to(200, &new, &site).await;
    assert_eq!(old.visit(&site).await.status, 401);
}

#[tokio::test]
async fn an_ed25519_key_and_its_tokens_may_have_either_name() {
    let signer = Signer::new("one");
    for stated in ["EdDSA", "Ed25519"] {
        let mut key = public_key(&signer.pair);
        key["alg"] = stated.into();
        let (site, _) = Issuer::start(Some(json!({"keys": [key]}).to_string())).site().await;
        for (name, status) in
            [("EdDSA", 200), ("Ed25519", 200), ("Ed448", 401), ("none", 401), ("HS256", 401)]
        {
            let token = signed(&signer.pair, &json!({"alg": name}).to_string(), r#""sub":"ann""#);
            assert_eq!(
                site.ask(with(get("/"), &[("authorization", &token)])).await.status,
                status,
                "{stated} {name}"
            );
        }
    }
}

#[tokio::test]
async fn only_a_verified_claim_reaches_a_backend_under_its_header_on_any_route() {
    let signer = Signer::new("one");
    let (folder, mut backend) = (per_user().await, Mock::start());
    std::fs::write(folder.path().join("keys.json"), set_of(&[&signer])).unwrap();
    let rules = "path = '/pay'\nuser = { jwks = 'keys.json', any_audience = true, header = 'X-User-Id' }\nsettle_path = '/settle'\n\
        [[route]]\npath = '/old'\nrewrite_prefix = '/pay'\n[[route]]";
    let site = Site::start_in(folder, &one_route(&[&backend.url], rules)).await;
    let token = signer.token("ann é\r\nx: 1%");
    let spelt = ["ann%20%C3%A9%0D%0Ax:%201%25"];
    let forged = [("authorization", &*token), ("x-user-id", "bob"), ("x_user_id", "bob")];
    let asks = [("origin", "https://a.test"), ("access-control-request-method", "GET")];
    let preflight = crate::support::request("OPTIONS", "/pay", &asks, ());
    for (request, claims) in
        [(get("/pay"), &spelt[..]), (get("/old"), &spelt), (get("/open"), &[]), (preflight, &[])]
    {
        let answer = site.send(with(request, &forged));
        let exchange = backend.next().await;
        assert_eq!(sent(&exchange, "x-user-id"), claims, "{:?}", exchange.lines());
        assert!(sent(&exchange, "x_user_id").is_empty());
        exchange.ok("").await;
        answer.await.unwrap();
    }
    let _paying = site.send(with(payment(), &forged));
    let mut forward = backend.next().await;
    assert_eq!(sent(&forward, "x-user-id"), spelt);
    forward.body().await;
    drop(forward);
    assert_eq!(sent(&backend.next().await, "x-user-id"), spelt, "in the question about it");
}
