//! Every route that a request may mean must admit it.

use jsonwebtoken::get_current_timestamp;
use larkwire::payment::Verdict::{Invalid, Replayed};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;

use crate::support::{
    KEY, Mock, PREAMBLE, SECRET, Site, connect, folder, get, one_route, payment, request, with,
};
use crate::users::{claims, public_key, token};

const SIGNED_IN: &str = "cache = true\nuser = { jwks = 'jwks.json', any_audience = true }";
const STAFF: &str = "cache = true\nuser = { jwks = 'jwks.json', audience = 'staff' }";
const KEYED: &str = "require_key = true\nrefused_statuses = []";
const USER: &str = "user = { jwks = 'jwks.json', any_audience = true }";
const TWICE: &str = "rate_limit = { requests = 2, per = '1h', by = 'address' }";
const PREFLIGHT: [(&str, &str); 2] =
    [("origin", "https://app.test"), ("access-control-request-method", "PUT")];

/// An edge whose first route is `/`, and the issuer of its tokens.
async fn site(routes: &str) -> (Site, KeyPair) {
    let issuer = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    let folder = folder();
    let keys = json!({"keys": [public_key(&issuer)]});
    std::fs::write(folder.path().join("jwks.json"), keys.to_string()).unwrap();
    let mut backend = Mock::start();
    backend.always("");
    (Site::start_in(folder, &one_route(&[&backend.url], routes)).await, issuer)
}

fn route(host: &str, path: &str, rules: &str) -> String {
    let host = if host.is_empty() { String::new() } else { format!("host = '{host}'") };
    format!("\n[[route]]\n{host}\npath = '{path}'\n{rules}\n")
}

async fn status(site: &Site, method: &str, target: &str, fields: &[(&str, &str)]) -> u16 {
    site.ask(request(method, target, fields, ())).await.status
}

#[tokio::test]
async fn a_path_that_looks_like_an_uncached_routes_still_needs_its_token() {
    let routes =
        [route("", "/reports", SIGNED_IN), route("", "/maps", SIGNED_IN), route("", "/maps/traffic", "")];
    let (site, issuer) = site(&routes.concat()).await;
    let ann = token(&issuer, &claims("ann"));
    for path in ["/reports.json", "/index.php/reports/7", "/maps/traffic.json", "/a.php/maps/traffic.json"] {
        assert_eq!(status(&site, "GET", path, &[]).await, 401, "{path}");
        assert_eq!(status(&site, "GET", path, &[("authorization", &ann)]).await, 200, "{path}");
    }
    assert_eq!(status(&site, "GET", "/maps/traffic/1.png", &[]).await, 200);
}

#[tokio::test]
async fn a_path_that_may_mean_two_routes_needs_the_token_and_the_allowance_of_both() {
    let (site, issuer) =
        site(&(SIGNED_IN.to_owned() + &route("", "/staff", &format!("{STAFF}\n{TWICE}")))).await;
    let mut staff = claims("bob");
    staff["aud"] = "staff".into();
    for (claims, expected) in [(claims("ann"), 401), (staff.clone(), 200), (staff, 429)] {
        let token = token(&issuer, &claims);
        assert_eq!(status(&site, "GET", "/staff.json", &[("authorization", &token)]).await, expected);
    }
}

#[tokio::test]
async fn every_request_needs_its_routes_token() {
    let forged = token(&KeyPair::generate_for(&PKCS_ED25519).unwrap(), &claims("ann"));
    let kinds: [&[_]; 6] = [
        &[],
        &[("content-type", "application/grpc")],
        &[("accept", "text/event-stream")],
        &[("larkwire-stream", "?1")],
        &[("x-http-method-override", "OPTIONS"), PREFLIGHT[0], PREFLIGHT[1]],
        &[("origin", "https://app.test")],
    ];
    for rules in [USER, SIGNED_IN] {
        let (site, issuer) = site(rules).await;
        let ann = token(&issuer, &claims("ann"));
        for method in
            ["GET", "get", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE", "QUERY", "MOVE"]
        {
            for kind in kinds {
                assert_eq!(status(&site, method, "/t", kind).await, 401, "{method} {kind:?}");
                let fields = [kind, &[("authorization", &forged)]].concat();
                assert_eq!(status(&site, method, "/t", &fields).await, 401, "{method} {kind:?}");
            }
            assert_eq!(status(&site, method, "/t", &[("authorization", &ann)]).await, 200, "{method}");
        }
        let upgrade =
            "GET /t HTTP/1.1\r\nhost: api.test\r\nupgrade: websocket\r\nconnection: upgrade, close\r\n\r\n";
        assert!(site.send_http1(upgrade).await.unwrap().starts_with("HTTP/1.1 401"));
    }
}

#[tokio::test]
async fn only_a_preflight_as_a_browser_sends_it_needs_no_token() {
    let (site, _) = site(USER).await;
    assert_eq!(status(&site, "OPTIONS", "/t", &PREFLIGHT).await, 200);
    // The edge answers this by itself, and it says nothing of any route.
    assert_eq!(status(&site, "OPTIONS", "/t", &[("larkwire-query", "stamp")]).await, 204);
    let status_query = [("larkwire-query", "status"), ("idempotency-key", KEY), PREFLIGHT[0], PREFLIGHT[1]];
    for other in [
        request("OPTIONS", "/t", &PREFLIGHT[..1], ()),
        request("OPTIONS", "/t", &PREFLIGHT[1..], ()),
        request("OPTIONS", "/t", &PREFLIGHT, "_method=DELETE"),
        request("OPTIONS", "/t?_method=DELETE", &PREFLIGHT, ()),
        request("OPTIONS", "/t", &status_query, ()),
        request("options", "/t", &PREFLIGHT, ()),
        request("GET", "/t", &PREFLIGHT, ()),
    ] {
        let text = format!("{other:?}");
        assert_eq!(site.ask(other).await.gist(), (401, Some(Invalid)), "{text}");
    }
}

#[tokio::test]
async fn a_payment_whose_token_has_expired_is_replayed_under_the_next_token() {
    let (site, issuer) = site(USER).await;
    let mut expired = claims("ann");
    expired["exp"] = (get_current_timestamp() - 1).into();
    let mut renewed = claims("ann");
    renewed["jti"] = "2".into();
    for (claims, gist) in
        [(claims("ann"), (200, None)), (expired, (401, Some(Invalid))), (renewed, (200, Some(Replayed)))]
    {
        let attempt = with(payment(), &[("authorization", &token(&issuer, &claims)), SECRET]);
        assert_eq!(site.ask(attempt).await.gist(), gist);
    }
}

#[tokio::test]
async fn a_method_in_the_query_counts_as_one_in_a_header_does() {
    let (site, _) = site(KEYED).await;
    for query in ["_method=POST", "a=1&_method=post", "%5Fmethod=%50OST", "_method=PUT&_method=POST"] {
        assert_eq!(status(&site, "PUT", &format!("/t?{query}"), &[]).await, 400, "{query}");
    }
    for query in ["payment_method=POST", "next=_method%3DPOST", "_method=PUT"] {
        assert_eq!(status(&site, "PUT", &format!("/t?{query}"), &[]).await, 200, "{query}");
    }
}

#[tokio::test]
async fn a_parameter_that_a_backend_may_read_as_the_method_counts_as_that() {
    let (site, _) = site(KEYED).await;
    for name in [".method", "+_method", "%20%20.method", "_method%00x", "_method[]", "a=1;_method"] {
        assert_eq!(status(&site, "PUT", &format!("/t?{name}=POST"), &[]).await, 400, "{name}");
    }
    for name in ["method", "%20method", "payment.method", "payment[_method]", "_methods"] {
        assert_eq!(status(&site, "PUT", &format!("/t?{name}=POST"), &[]).await, 200, "{name}");
    }
}

#[tokio::test]
async fn a_path_that_is_another_routes_once_it_is_decoded_twice_is_refused() {
    let (site, _) = site(&route("", "/pay", KEYED)).await;
    for path in ["/%2570ay", "/pay%252F7", "/%252570ay", "/x/%252e%252e/pay"] {
        assert_eq!(status(&site, "POST", path, &[]).await, 400, "{path}");
    }
    for path in ["/sale/50%25", "/go/https%253A%252F%252Fa.test%252Fpay", "/%25ff"] {
        assert_eq!(status(&site, "POST", path, &[]).await, 200, "{path}");
    }
}

#[tokio::test]
async fn a_path_that_any_chain_of_servers_may_read_as_another_routes_is_refused() {
    let (site, _) = site(&route("", "/pay", KEYED)).await;
    for path in [
        // Decoded two or three times, stripped of its parameters, and decoded again.
        "/%253ba%25252fb/%252570ay",
        "/%25253ba%2525252fb/%25252570ay",
        "/;a%252fb\\%2570ay",
        // Decoded, and then parsed as a URL.
        "/pay%3Fa",
        "/pay%2523a",
        "/%2Fhost/pay",
        // It has too many readings to follow.
        &format!("/t/%{}61", "25".repeat(40)),
    ] {
        assert_eq!(status(&site, "POST", path, &[]).await, 400, "{path}");
    }
    for path in ["/t;v=1/https%253A%252F%252Fa.test%252Fpay%253Fa%253Bb", "/t/why%3F", "/t/%25252525252561"] {
        assert_eq!(status(&site, "POST", path, &[]).await, 200, "{path}");
    }
}

#[tokio::test]
async fn the_challenge_for_a_token_has_the_parameter_that_its_scheme_demands() {
    let (site, _) = site(SIGNED_IN).await;
    assert_eq!(site.ask(get("/t")).await.headers["www-authenticate"], r#"Bearer realm="larkwire""#);
}

#[tokio::test]
async fn whatever_may_run_as_a_write_counts_as_one() {
    let (site, _) =
        site("rate_limit = { requests = 1, per = '1h', writes_only = true, by = 'address' }").await;
    for (method, expected) in [("POST", 200), ("GET", 200), ("QUERY", 429)] {
        assert_eq!(status(&site, method, "/login", &[]).await, expected, "{method}");
    }
    assert_eq!(status(&site, "GET", "/login", &[("x-http-method", "POST")]).await, 429);
}

#[tokio::test]
async fn a_client_does_not_escape_a_rate_limit_by_dialling_again() {
    for rules in [TWICE, &format!("{USER}\nrate_limit = {{ requests = 2, per = '1h' }}")] {
        let (mut site, issuer) = site(rules).await;
        for expected in [200, 200, 429, 429] {
            site.phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
            let ann = token(&issuer, &claims("ann"));
            assert_eq!(
                status(&site, "POST", "/login", &[("authorization", &ann)]).await,
                expected,
                "{rules}"
            );
        }
    }
}

#[tokio::test]
async fn preflights_have_a_limit_too_and_use_up_no_users() {
    let (mut site, issuer) = site(&format!("{USER}\nrate_limit = {{ requests = 2, per = '1h' }}")).await;
    for expected in [200, 200, 429] {
        site.phone = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        assert_eq!(status(&site, "OPTIONS", "/t", &PREFLIGHT).await, expected);
    }
    assert_eq!(status(&site, "PUT", "/t", &[("authorization", &token(&issuer, &claims("ann")))]).await, 200);
}

#[test]
fn a_rate_limit_that_names_nobody_to_count_is_refused() {
    let settings = one_route(&["http://127.0.0.1:1"], "rate_limit = { requests = 2, per = '1h' }");
    let error =
        larkwire_edge::Config::parse(&format!("{PREAMBLE}{settings}"), folder().path()).err().unwrap();
    assert!(error.to_string().contains("by = \"address\""), "{error}");
}

#[tokio::test]
async fn another_host_sheds_no_rule_of_the_pool_unless_it_has_a_route_of_its_own() {
    let routes = [
        route("api.a.test", "/pay", KEYED),
        route("api.a.test", "/pay/quote", ""),
        route("*.maps.a.test", "/tiles", SIGNED_IN),
        route("api.a.test", "/login", TWICE),
        route("*.a.test", "/", ""),
        route("img.test", "/img", ""),
        route("www.a.test", "/", ""),
    ];
    let (site, _) = site(&routes.concat()).await;
    for (host, login) in [("other.test", 200), ("x.a.test", 200), ("img.test", 429)] {
        for (method, path, expected) in [
            ("POST", "/pay", 400),
            ("POST", "/%70AY.json", 400),
            ("POST", "/pay/quote", 200),
            ("GET", "/tiles/1", 401),
            ("POST", "/login", login),
        ] {
            assert_eq!(
                status(&site, method, &format!("https://{host}{path}"), &[]).await,
                expected,
                "{host}{path}"
            );
            assert_eq!(status(&site, method, &format!("https://www.a.test{path}"), &[]).await, 200, "{path}");
        }
    }
}

#[tokio::test]
async fn no_spelling_of_a_request_is_admitted_more_easily_than_its_plain_form() {
    const PATHS: [&str; 4] = ["/a", "/a/b", "/a/b/c", "/b"];
    let mut refused = 0;
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut routes = String::new();
        for (host, path) in ["", "*.test", "api.test"].iter().flat_map(|host| PATHS.map(|path| (host, path)))
        {
            if random.random_bool(0.4) {
                routes += &route(
                    host,
                    path,
                    ["", "cache = true", SIGNED_IN, STAFF, KEYED].choose(&mut random).unwrap(),
                );
            }
        }
        let (site, issuer) = site(&routes).await;
        let ann = token(&issuer, &claims("ann"));
        for _ in 0..150 {
            let mut pick = |choices: &[&str]| (*choices.choose(&mut random).unwrap()).to_owned();
            let method = pick(&["GET", "HEAD", "POST", "PATCH"]);
            let path = pick(&PATHS) + &pick(&["", "/7"]);
            let fields = [("authorization", &*pick(&["none", &ann]))];
            if status(&site, &method, &path, &fields).await == 200 {
                continue;
            }
            refused += 1;
            let target = [
                "https://",
                &pick(&["api.test", "API.test.:443", "other.test", "elsewhere"]),
                &pick(&["", "", "/index.php", "/b/app.cgi", "/", "//x"]),
                &pick(&[
                    &path,
                    &path,
                    &path.to_uppercase(),
                    &path.replace('b', "%62"),
                    &path.replace("a/", "a;x/"),
                ]),
                &pick(&["", ".json", "%2Exml", "/", ";x", "?x"]),
            ]
            .concat();
            let spelt = pick(&[&method, &method.to_lowercase()]);
            let answer = site.ask(request(&spelt, &target, &fields, ())).await;
            assert_eq!(answer.verdict, Some(Invalid), "{spelt} {target} under {routes}");
        }
    }
    assert!(refused > 200, "{refused}");
}

#[tokio::test]
async fn no_field_sets_a_variable_of_cgi() {
    let (site, mut backend) = Site::with_mock("").await;
    let fields =
        ["script_name", "path_info", "remote_user", "api_key", "remote-user"].map(|name| (name, "/x"));
    let _answer = site.open(request("GET", "/x/pay", &fields, ()));
    let mut lines = backend.next().await.lines();
    lines.retain(|line| line.ends_with(": /x"));
    assert_eq!(lines, ["api_key: /x", "remote-user: /x"]);
}

#[tokio::test]
async fn a_payment_that_has_missed_its_client_is_refused() {
    let (site, _) = site("").await;
    let answer = site.ask(request("POST", "/pay", &[("larkwire-handle", "AQID")], "10 EUR")).await;
    assert_eq!(answer.gist(), (400, Some(Invalid)));
    let text = "POST /pay HTTP/1.1\r\nhost: api.test\r\nLarkwire-Handle: AQID\r\nconnection: close\r\n\r\n";
    assert!(site.send_http1(text).await.unwrap().contains("stray_handle"));
    assert_eq!(site.ask(get("/pay")).await.status, 200);
}

#[tokio::test]
async fn a_token_may_come_a_little_early_but_never_late() {
    let (site, issuer) = site(SIGNED_IN).await;
    let now = get_current_timestamp();
    for (claim, time, expected) in [("exp", now - 1, 401), ("nbf", now + 30, 200), ("nbf", now + 600, 401)] {
        let mut claims = claims("ann");
        claims[claim] = time.into();
        let token = token(&issuer, &claims);
        assert_eq!(status(&site, "GET", "/t", &[("authorization", &token)]).await, expected, "{claim}");
    }
}

#[tokio::test]
async fn each_item_of_any_override_may_be_the_method() {
    let (site, _) = site(&route("", "/pay", KEYED)).await;
    for name in ["x-http-method-override", "x.http.method", "x-override-method", "x-app-method-override"] {
        for list in ["#, x", "x,\t#", ",#"] {
            let write = list.replace('#', "post");
            assert_eq!(status(&site, "PUT", "/pay", &[(name, &write)]).await, 400, "{name}: {write}");
        }
    }
}
