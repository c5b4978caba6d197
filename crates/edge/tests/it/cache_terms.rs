//! The settings by which a route caches an origin that was not made for it.

use larkwire_edge::Config;

use crate::cache::{PUBLIC, Rig, response};
use crate::support::{PREAMBLE, Site, config, folder, get, one_route, request};

const UNMARKED: &str = "content-type: image/png";
const ANN: &[(&str, &str)] = &[("authorization", "Bearer ann")];
const BY_TOKEN: &str = "cache_is_public = true\ncache_ignores_query = ['access_token', 'sku']";

async fn rig(rules: &str) -> Rig {
    let (site, backend) = Site::with_mock(&format!("cache = true\n{rules}")).await;
    Rig(site, backend)
}

#[tokio::test]
async fn an_ignored_parameter_reaches_the_backend_and_no_key() {
    let mut rig = rig(BY_TOKEN).await;
    let reply = response(200, PUBLIC, "dark");
    let (_, lines) = rig.forward(get("/t?access_token=ann&style=dark&sku=1"), &reply).await;
    assert_eq!(lines[0], "GET /t?access_token=ann&style=dark&sku=1 HTTP/1.1");
    for same in ["/t?style=dark", "/t?style=dark&access_token=bob", "/t?sku&style=dark&sku=2"] {
        assert_eq!(rig.hit(same, &[]).await.body, "dark");
    }
    let others = [
        "/t?access_token=ann",
        "/t?access_token=ann&style=light",
        "/t?style=dark&access_token=1;style=light",
        "/t?style=dark&my_access_token=1",
        "/t?style=dark&",
        "/t?",
    ];
    for other in others {
        rig.miss(other, &[], PUBLIC, other).await;
    }
    rig.forward(request("PUT", "/t?style=dark&access%5Ftoken=bob", &[], "new"), &response(200, UNMARKED, ""))
        .await;
    rig.miss("/t?style=dark&access_token=ann", &[], PUBLIC, "written").await;
    assert!(rig.0.admin_with("POST", "/purge?prefix=/t%3Fstyle=dark").await.ends_with("purged 1\n"));
}

#[tokio::test]
async fn a_response_that_repeats_an_ignored_token_is_its_callers_alone() {
    let mut rig = rig(BY_TOKEN).await;
    for token in ["token-of-ann", "token-of-bob"] {
        rig.miss(&format!("/style?access_token={token}"), &[], PUBLIC, &format!("/t?access_token={token}"))
            .await;
        rig.miss(&format!("/plain?access_token=%2F{token}"), &[], PUBLIC, &format!("/{token}")).await;
        rig.miss(&format!("/link?access_token={token}"), &[], &format!("{PUBLIC}\r\nlink: <{token}>"), "")
            .await;
    }
}

#[tokio::test]
async fn with_a_default_lifetime_only_requests_with_no_credentials_share_what_is_unmarked() {
    let mut rig = rig("cache_default_ttl = '1h'\nignored_headers = ['x-app']").await;
    for (path, fields) in [("/a", UNMARKED), ("/b", "cache-control: max-age=60"), ("/c", "age: 3500")] {
        for credentials in
            [ANN, &[("cookie", "id=1")], &[("x-api-key", "1")], &[("x-rider", "1")], &[("dpop", "1")]]
        {
            rig.miss(path, credentials, fields, "own").await;
        }
        rig.miss(path, &[], fields, "anyone's").await;
        rig.miss(path, ANN, fields, "own").await;
        assert_eq!(rig.hit(path, &[("user-agent", "maps/1"), ("x-app", "2")]).await.body, "anyone's");
    }
    rig.miss("/d", ANN, "cache-control: public", "marked").await;
    assert_eq!(rig.hit("/d", &[("authorization", "Bearer bob")]).await.body, "marked");
}

#[tokio::test]
async fn no_setting_overrides_what_the_origin_forbids_or_stores_its_errors() {
    let mut rig = rig("cache_default_ttl = '1h'\ncache_is_public = true\ncache_ignores_client = true").await;
    let cases = [
        (200, "cache-control: private"),
        (200, "cache-control: no-store"),
        (200, "cache-control: no-cache"),
        (200, "cache-control: max-age=0"),
        (200, "cache-control: max-age=10\r\nage: 20"),
        (200, "age: 3601"),
        (200, "expires: 0"),
        (200, "pragma: no-cache"),
        (200, "set-cookie: id=1"),
        (302, "location: /login"),
        (401, "cache-control: max-age=60"),
        (404, UNMARKED),
        (500, UNMARKED),
    ];
    for (number, (status, fields)) in cases.into_iter().enumerate() {
        for body in ["first", "second"] {
            let (answer, _) = rig.forward(get(&format!("/{number}")), &response(status, fields, body)).await;
            assert_eq!(answer.body, body);
        }
    }
    rig.miss("/tile", ANN, UNMARKED, "tile").await;
    for control in ["no-cache", "no-store", "max-age=0", "min-fresh=9999"] {
        assert_eq!(rig.hit("/tile", &[("cache-control", control)]).await.body, "tile");
    }
}

#[tokio::test]
async fn a_statement_that_is_withdrawn_takes_its_responses_with_it() {
    let mut rig = rig(BY_TOKEN).await;
    rig.miss("/t?access_token=ann", ANN, "cache-control: max-age=60", "tile").await;
    rig.hit("/t", &[]).await;
    rig.0.edge.reload(&config(rig.0.folder.path(), &one_route(&[&rig.1.url], "cache = true"))).unwrap();
    rig.miss("/t", &[], UNMARKED, "checked").await;
}

#[test]
fn a_setting_that_is_unsafe_or_idle_is_refused_with_its_line() {
    let cases = [
        ("cache = true\ncache_ignores_query = ['key']", "line 10", "`user`"),
        ("cache_default_ttl = '1h'", "line 10", "add `cache = true`"),
        ("cache = true\ncache_default_ttl = 60", "line 12", "its unit"),
        ("cache = true\ncache_ignores_query = ['utm_*']", "line 12", "one parameter"),
    ];
    for (rules, line, cause) in cases {
        let text = format!("{PREAMBLE}{}", one_route(&["http://127.0.0.1:1"], rules));
        let error = Config::parse(&text, folder().path()).err().unwrap().to_string();
        assert!(error.contains(line) && error.contains(cause), "{error}");
    }
}
