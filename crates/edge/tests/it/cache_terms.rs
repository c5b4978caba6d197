//! The settings by which a route caches an origin that was not made for it.

use std::io::Write;

use flate2::write::GzEncoder;
use larkwire_edge::Config;

use crate::cache::{PUBLIC, Rig, cache_status, response};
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
    for same in ["/t?style=dark", "/t?style=dark&access_token=bob", "/t?sku&style=dark&access_token=2"] {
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

#[tokio::test]
async fn a_response_is_found_only_under_the_statement_that_let_it_be_stored() {
    const TTL: &str = "cache_default_ttl = '1h'";
    let rider = &[("x-rider", "ann")];
    for (before, after, asked) in [
        ("cache_is_public = true", "", rider),
        ("ignored_headers = ['x-rider']", "", rider),
        ("", "credential_headers = ['x-request-id']", &[("x-request-id", "ann")]),
    ] {
        let mut rig = rig(&format!("{TTL}\n{before}")).await;
        rig.miss("/home", asked, UNMARKED, "Ann's").await;
        rig.hit("/home", &[]).await;
        rig.reload(&format!("cache = true\n{TTL}\n{after}"));
        rig.miss("/home", &[], UNMARKED, "sign in").await;
    }
}

#[tokio::test]
async fn a_request_that_repeats_an_ignored_parameter_neither_gets_nor_leaves_a_stored_response() {
    let mut rig = rig(BY_TOKEN).await;
    for target in ["/t?sku=1&sku=2&x=7", "/t?sku&access_token=1&x=7&%73ku"] {
        let (answer, _) = rig.forward(get(target), &response(200, PUBLIC, "x was not read")).await;
        assert_eq!(cache_status(&answer), "fwd=bypass");
    }
    rig.miss("/t?x=7", &[], PUBLIC, "tile").await;
}

#[tokio::test]
async fn a_token_is_found_in_a_body_that_is_escaped_or_compressed() {
    let mut rig = rig(BY_TOKEN).await;
    for (token, body) in [
        ("ann%2Fsecret%3D", r"ann\/secret\u003d"),
        ("ann/secret=", "ann%2fsecret%3d"),
        ("ann.secret", "ann&#46;secret"),
        ("a1", "/t?access_token=a1"),
    ] {
        rig.miss(&format!("/style?access_token={token}"), &[], PUBLIC, body).await;
    }
    rig.miss("/style", &[], PUBLIC, "with no token").await;
    rig.miss("/dated?sku=2026.10.20", &[], PUBLIC, "Tue, 20 Oct 2026 10:20:00 GMT").await;
    rig.hit("/dated", &[]).await;

    for (path, coding, text, is_shared) in [
        ("/a", "gzip", "/t?access_token=anns-secret", false),
        ("/b", "gzip", "a tile", true),
        ("/c", "br", "not what it says", false),
        ("/d", "unheard-of", "a tile", false),
    ] {
        let mut gzip = GzEncoder::new(Vec::new(), flate2::Compression::default());
        gzip.write_all(text.as_bytes()).unwrap();
        let body = gzip.finish().unwrap();
        let head = format!(
            "HTTP/1.1 200 \r\n{PUBLIC}\r\ncontent-encoding: {coding}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let anns = rig.0.open(get(&format!("{path}?access_token=anns-secret")));
        rig.1.next().await.respond([head.as_bytes(), &body].concat()).await;
        assert_eq!(anns.await.unwrap().unwrap().into_body().bytes(1000).await.unwrap(), body);
        if is_shared {
            let hit = rig.0.open(get(path)).await.unwrap().unwrap();
            assert_eq!(hit.headers()["cache-status"], "larkwire; hit");
        } else {
            rig.miss(path, &[], PUBLIC, "with no token").await;
        }
    }
}

#[tokio::test]
async fn a_guessed_lifetime_is_capped_and_never_given_to_what_may_not_have_one() {
    const OLD: &str = "last-modified: Sat, 01 Jan 2000 00:00:00 GMT";
    for (rules, status, fields, is_hit) in [
        ("cache_default_ttl = '1h'", 404, "age: 3000", true),
        ("cache_default_ttl = '1h'", 404, "age: 3601", false),
        ("cache_default_ttl = '1h'", 200, "pragma: no-cache", false),
        ("cache_default_ttl = '1h'", 302, "location: /maintenance", false),
        ("cache_is_public = true", 307, "location: /maintenance", false),
        ("", 302, "cache-control: public", true),
        ("", 200, "cache-control: public\r\nage: 80000", true),
        ("", 200, "cache-control: public\r\nage: 90000", false),
    ] {
        let mut rig = rig(rules).await;
        rig.forward(get("/t"), &response(status, &format!("{OLD}\r\n{fields}"), "old")).await;
        if is_hit {
            rig.hit("/t", &[]).await;
        } else {
            rig.miss("/t", &[], PUBLIC, "new").await;
        }
    }
}

#[tokio::test]
async fn a_write_reaches_its_url_under_every_list_of_ignored_parameters_that_a_reload_brings() {
    let cached = format!("cache = true\n{BY_TOKEN}");
    let write = || request("PUT", "/t?access_token=editor", &[], "new");
    let done = response(200, UNMARKED, "");
    for meanwhile in ["", "cache = true"] {
        let mut rig = rig(BY_TOKEN).await;
        rig.miss("/t", &[], PUBLIC, "old").await;
        rig.reload(meanwhile);
        rig.forward(write(), &done).await;
        let open = rig.0.send(write());
        let exchange = rig.1.next().await;
        rig.reload(&cached);
        rig.miss("/t", &[], PUBLIC, "new").await;
        rig.reload(&cached);
        rig.hit("/t", &[]).await;
        exchange.respond(&done).await;
        open.await.unwrap();
        rig.miss("/t", &[], PUBLIC, "newer").await;
    }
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
