//! `api_keys` and `passwords`.

use base64::prelude::{BASE64_STANDARD, Engine};
use larkwire::payment::Verdict::{Replayed, Taken};
use larkwire_edge::Config;

use crate::support::{Mock, PREAMBLE, Site, config, folder, get, one_route, request, with};

async fn site(file: &str, rules: &str) -> (Site, Mock) {
    let (folder, mut backend) = (folder(), Mock::start());
    backend.always("");
    std::fs::write(folder.path().join("list"), file).unwrap();
    let rules = format!("path = '/in'\n{rules}\n[[route]]\npath = '/round'\nrewrite_prefix = '/'");
    (Site::start_in(folder, &one_route(&[&backend.url], &rules)).await, backend)
}

#[tokio::test]
async fn every_api_key_that_a_request_shows_must_be_listed() {
    let file = "\u{feff}# Partners\r\n\r\n  one+1  # Ann\r\ntwo";
    let (site, backend) = site(file, "api_keys = { file = 'list', query = 'key' }").await;
    for (target, keys, status) in [
        ("/in", &["one+1"][..], 200),
        ("/in?a=b&key=one%2B1", &[], 200),
        ("/round/in", &["two"], 200),
        ("/in", &[], 401),
        ("/in", &[""], 401),
        ("/in", &["# Partners"], 401),
        ("/in", &["two", "three"], 401),
        ("/in?%6bey=three", &["two"], 401),
        ("/in?key=two&a;key=three", &[], 401),
        ("/round/in", &[], 401),
    ] {
        let headers = Vec::from_iter(keys.iter().map(|key| ("x-api-key", *key)));
        assert_eq!(site.ask(request("GET", target, &headers, ())).await.status, status, "{target} {keys:?}");
    }
    assert_eq!(backend.requests(), 3);
}

#[tokio::test]
async fn a_payments_retry_is_proved_by_its_api_key_and_the_last_key_can_be_revoked() {
    let rules = "api_keys = { file = 'list', header = 'x-p', query = 'p' }";
    let (site, backend) = site("one\ntwo", rules).await;
    for (target, shown) in [("/in", "x-p"), ("/round/in", "x-p"), ("/in?p=one", "x-a")] {
        let key = format!("a-key-of-16-bytes-{target}");
        let pay =
            |value| site.ask(request("POST", target, &[("idempotency-key", &key), (shown, value)], "1"));
        assert_eq!(pay("one").await.gist(), (200, None), "{target}");
        assert_eq!(pay("one").await.gist(), (200, Some(Replayed)), "{target}");
        assert_eq!(pay("two").await.gist(), (403, Some(Taken)), "{target}");
    }
    std::fs::write(site.folder.path().join("list"), "# Nobody\n").unwrap();
    site.edge.reload(&config(site.folder.path(), &one_route(&[&backend.url], rules))).unwrap();
    assert_eq!(site.ask(get("/in?p=one")).await.status, 401);
}

#[tokio::test]
async fn a_backend_is_told_a_keys_owner_and_never_the_clients_word_for_it() {
    let (folder, mut backend) = (folder(), Mock::start());
    std::fs::write(folder.path().join("list"), "one ann").unwrap();
    let rules = "api_keys = { file = 'list', owner_header = 'x-owner' }";
    let site = Site::start_in(folder, &one_route(&[&backend.url], rules)).await;
    assert_eq!(site.ask(with(get("/"), &[("x-api-key", "one"), ("x_api_key", "two")])).await.status, 401);
    let _answer = site.send(with(get("/"), &[("x-api-key", "one"), ("x-owner", "bob")]));
    assert_eq!(crate::steps::sent(&backend.next().await, "x-owner"), ["ann"]);
}

#[tokio::test]
async fn a_password_is_checked_against_its_users_line() {
    let hash = |text: &str| ring::digest::digest(&ring::digest::SHA1_FOR_LEGACY_USE_ONLY, text.as_bytes());
    let plain = BASE64_STANDARD.encode(hash("a:b"));
    let salted = BASE64_STANDARD.encode([hash("cösalt").as_ref(), b"salt"].concat());
    let file =
        format!("ann:{{SHA}}{plain}\nbob:{{SSHA}}{salted}:a comment\ncy:{{PLAIN}}d\nann:{{PLAIN}}later");
    let (site, _backend) = site(&file, "passwords = 'list'").await;
    for (pair, status) in [
        ("ann:a:b", 200),
        ("bob:cö", 200),
        ("cy:d", 200),
        ("ann:d", 401),
        ("ann:later", 401),
        ("dan:", 401),
        ("cy", 401),
    ] {
        let credentials = format!("Basic {}", BASE64_STANDARD.encode(pair));
        assert_eq!(
            site.ask(with(get("/in"), &[("authorization", &credentials)])).await.status,
            status,
            "{pair}"
        );
    }
    let challenge = site.ask(get("/round/in")).await.headers["www-authenticate"].clone();
    assert!(challenge.as_bytes().starts_with(b"Basic realm="));
}

#[test]
fn a_bad_file_is_refused_without_its_secrets() {
    let folder = folder();
    for (setting, file, cause) in [
        ("api_keys = { file = 'list' }", "a\nsecret b", "its line 2"),
        ("api_keys = { file = 'list', owner_header = 'x-owner' }", "secret", "one word"),
        ("passwords = 'list'", "ann:$2y$05$secret", "htpasswd -s"),
        ("passwords = 'list'", "ann:{SHA}c2VjcmV0", "its line 1"),
        ("user = { jwks = 'ftp://a.test/keys' }", "", "write a URL"),
        ("user = { jwks = 'http://a.test/keys', ca = 'list' }", "", "only for"),
    ] {
        std::fs::write(folder.path().join("list"), file).unwrap();
        let text = format!("{PREAMBLE}{}", one_route(&["http://127.0.0.1:1"], setting));
        let error = Config::parse(&text, folder.path()).err().expect(setting).to_string();
        assert!(error.contains("line 11") && error.contains(cause) && !error.contains("secret"), "{error}");
    }
}

#[tokio::test]
async fn a_preflight_gets_no_answer_that_a_guard_keeps_from_strangers() {
    let asks = [("origin", "https://a.test"), ("access-control-request-method", "GET")];
    let answer = "respond = { status = 302, body = 'secret', headers = { location = '/secret' } }";
    for (guard, file) in [("api_keys = { file = 'list' }", "one"), ("passwords = 'list'", "ann:{PLAIN}one")] {
        for (cors, status) in [("", 401), ("cors = { origins = ['*'] }", 204)] {
            let (site, _backend) = site(file, &format!("{guard}\n{answer}\n{cors}")).await;
            let answer = site.ask(request("OPTIONS", "/in", &asks, ())).await;
            assert_eq!(answer.status, status, "{guard} {cors}");
            assert!(answer.body != "secret" && !answer.headers.contains_key("location"));
        }
    }
}
