//! A route's steps: `methods`, `allow_from`, `cors`, `respond`, `rewrite_prefix`, and headers both ways.

use http::HeaderMap;
use http_body::Frame;
use larkwire::payment::Verdict::{Invalid, Replayed, Unavailable, Unknown};
use larkwire_edge::Config;

use crate::payments::status_query;
use crate::support::{
    Answer, Exchange, Mock, PAID, PREAMBLE, SECRET, Site, channel, config, folder, get, one_route, payment,
    request, with,
};

const PAGE: (&str, &str) = ("origin", "https://app.example.com");
const SHAREABLE: &str = "HTTP/1.1 200 OK\r\ncache-control: public, max-age=3600\r\ncontent-length: 4\r\n";

fn values<'a>(answer: &'a Answer, name: &str) -> Vec<&'a str> {
    answer.headers.get_all(name).iter().map(|value| value.to_str().unwrap()).collect()
}

fn reason(answer: &Answer) -> (u16, &str) {
    (answer.status, values(answer, "larkwire-reason").pop().unwrap_or_default())
}

pub(crate) fn sent(exchange: &Exchange, name: &str) -> Vec<String> {
    exchange.lines().iter().filter_map(|line| Some(line.strip_prefix(&format!("{name}: "))?.into())).collect()
}

/// The request line that `target` makes at the backend.
async fn line_of(site: &Site, backend: &mut Mock, target: &str) -> String {
    let answer = site.send(get(target));
    let exchange = backend.next().await;
    let line = exchange.lines().remove(0);
    exchange.ok("").await;
    assert_eq!(answer.await.unwrap().status, 200);
    line
}

fn reload(site: &Site, backend: &Mock, rules: &str) {
    let config = config(site.folder.path(), &one_route(&[&backend.url], rules));
    assert!(site.edge.reload(&config).unwrap().is_empty());
}

#[tokio::test]
async fn methods_refuse_any_other_and_any_override_but_spare_larkwires_queries() {
    let (site, mut backend) = Site::with_mock("methods = ['get', 'POST']").await;
    backend.always("");
    for (method, target, headers, status) in [
        ("GET", "/", &[][..], 200),
        ("HEAD", "/", &[], 200),
        ("POST", "/", &[("x-http-method-override", "get")], 200),
        ("DELETE", "/", &[], 405),
        ("post", "/", &[], 405),
        ("OPTIONS", "/a", &[], 405),
        ("POST", "/", &[("x-http-method-override", "DELETE")], 405),
        ("POST", "/?_method=put", &[], 405),
    ] {
        let answer = site.ask(request(method, target, headers, ())).await;
        assert_eq!(answer.status, status, "{method} {target} {headers:?}");
        if status == 405 {
            assert_eq!((answer.verdict, values(&answer, "allow")), (Some(Invalid), vec!["GET, HEAD, POST"]));
        }
    }
    assert_eq!(site.ask(with(payment(), &[SECRET])).await.gist(), (200, None));
    assert_eq!(site.ask(with(status_query(), &[SECRET])).await.gist(), (200, Some(Replayed)));
    assert_eq!(site.ask(request("OPTIONS", "/", &[("larkwire-query", "stamp")], ())).await.status, 204);
    assert_eq!(backend.requests(), 4);
}

#[tokio::test]
async fn addresses_are_judged_before_the_cache_and_only_a_balancer_can_name_one() {
    let mut backend = Mock::start();
    let rules = "allow_from = ['10.0.0.0/8', '2001:db8::/32']\ndeny_from = ['10.9.0.0/16']\ncache = true";
    let settings = one_route(&[&backend.url], rules);
    let direct = Site::start(&settings).await;
    let site = Site::start(&format!("forwarded_for_from = ['127.0.0.1']\n{settings}")).await;
    let from = |address| with(get("/a"), &[("x-forwarded-for", address)]);
    let first = site.send(from("10.1.2.3"));
    backend.next().await.respond(format!("{SHAREABLE}\r\ntile")).await;
    assert_eq!(first.await.unwrap().body, "tile");
    for address in ["::ffff:10.1.2.3", "2001:db8::7"] {
        assert_eq!(site.ask(from(address)).await.body, "tile");
    }
    for address in ["11.0.0.1", "10.9.0.1", "10.1.2.3, 11.0.0.1"] {
        assert_eq!(reason(&site.ask(from(address)).await), (403, "bad_address"), "{address}");
    }
    assert_eq!(direct.ask(from("10.1.2.3")).await.gist(), (403, Some(Invalid)));
    assert_eq!(direct.ask(with(status_query(), &[SECRET])).await.gist(), (403, Some(Invalid)));
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn the_edge_answers_preflights_for_listed_origins_only() {
    let rules =
        "methods = ['PUT']\ncors = { origins = ['https://APP.example.com:443/', 'https://*.example.org'] }";
    let (site, backend) = Site::with_mock(rules).await;
    let asks =
        [("access-control-request-method", "PUT"), ("access-control-request-headers", "authorization,x-a")];
    let preflight = |origin| site.ask(with(request("OPTIONS", "/a", &asks, ()), &[("origin", origin)]));
    for origin in [PAGE.1, "https://a.b.example.org"] {
        let answer = preflight(origin).await;
        assert_eq!((answer.status, values(&answer, "access-control-allow-origin")), (204, vec![origin]));
        assert_eq!(values(&answer, "access-control-allow-methods"), ["PUT"]);
        assert_eq!(values(&answer, "access-control-allow-headers"), ["authorization,x-a"]);
        assert!(values(&answer, "access-control-allow-credentials").is_empty());
    }
    for origin in [
        "null",
        "http://app.example.com",
        "https://app.example.com:8443",
        "https://app.example.com.evil.test",
        "https://example.org",
        "https://evilexample.org",
        "https://evil.test/.example.org",
    ] {
        let answer = preflight(origin).await;
        assert_eq!(reason(&answer), (403, "bad_origin"), "{origin}");
        assert!(values(&answer, "access-control-allow-origin").is_empty());
    }
    assert_eq!(backend.requests(), 0);
}

#[tokio::test]
async fn one_stored_response_serves_each_origin_with_its_own_grant_and_so_does_a_refusal() {
    let rules = "cache = true\nmethods = ['GET']\n\
        cors = { origins = ['https://app.example.com', 'https://b.test'], credentials = true, expose = ['etag'] }";
    let (site, mut backend) = Site::with_mock(rules).await;
    let first = site.send(with(get("/a"), &[PAGE]));
    backend.next().await.respond(format!("{SHAREABLE}access-control-allow-origin: *\r\n\r\ntile")).await;
    assert_eq!(values(&first.await.unwrap(), "access-control-allow-origin"), [PAGE.1]);
    for (headers, granted) in [
        (&[("origin", "https://b.test")][..], &["https://b.test"][..]),
        (&[("origin", "https://c.test")], &[]),
        (&[], &[]),
    ] {
        let hit = site.ask(request("GET", "/a", headers, ())).await;
        assert_eq!((&*hit.body, &*values(&hit, "access-control-allow-origin")), ("tile", granted));
        assert_eq!(values(&hit, "vary"), ["origin"]);
    }
    let refused = site.ask(request("PUT", "/a", &[PAGE], ())).await;
    assert_eq!((refused.status, values(&refused, "access-control-allow-credentials")), (405, vec!["true"]));
    assert!(values(&refused, "access-control-expose-headers")[0].starts_with("etag, larkwire-verdict"));
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_route_answers_by_itself_over_every_protocol_and_needs_no_pool() {
    let site = Site::start(
        "[pool.a]\nbackends = ['http://127.0.0.1:1']\n[pool.b]\nbackends = ['http://127.0.0.1:1']\n\
         [[route]]\nexact_path = '/ping'\nrespond = { status = 200, body = 'pong' }\n\
         [[route]]\npath = '/old'\nrespond = { status = 308, headers = { location = '${rest}${query}' } }\n\
         [[route]]\nrespond = { status = 503, body = '{}', headers = { Content-Type = 'application/json' } }\n",
    )
    .await;
    let pong = site.ask(get("/ping?a")).await;
    assert_eq!((pong.gist(), &*pong.body), ((200, Some(Invalid)), "pong"));
    assert_eq!(site.client().send(get("/ping")).await.unwrap().status(), 200);
    assert_eq!(site.client().send(request("POST", "/ping", &[], "a")).await.unwrap().status(), 200);
    assert_eq!(site.ask(request("HEAD", "/ping", &[], ())).await.body, "");
    let over_tcp =
        site.send_http1("GET /ping HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n").await.unwrap();
    assert!(over_tcp.starts_with("HTTP/1.1 200") && over_tcp.ends_with("\r\n\r\npong"), "{over_tcp}");
    for path in ["/ping/", "/ping/a"] {
        let closed = site.ask(get(path)).await;
        assert_eq!(
            (closed.gist(), values(&closed, "content-type")),
            ((503, Some(Unavailable)), vec!["application/json"])
        );
    }
    for (target, location) in [("/old/a?b=${host}", "/a?b=${host}"), ("/old//evil.test", "/evil.test")] {
        assert_eq!(values(&site.ask(get(target)).await, "location"), [location]);
    }
}

#[tokio::test]
async fn a_payment_that_has_run_is_not_redirected_to_run_again_elsewhere() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.always("paid");
    assert_eq!(site.ask(with(payment(), &[SECRET])).await.gist(), (200, None));
    reload(
        &site,
        &backend,
        "respond = { status = 308, headers = { location = 'https://new.test${target}' } }",
    );
    assert_eq!(site.ask(with(payment(), &[SECRET])).await.gist(), (409, Some(Unknown)));
    assert_eq!(site.ask(with(status_query(), &[SECRET])).await.body, "paid");
    let fresh = site.ask(with(payment(), &[("idempotency-key", "another-key-of-16-bytes")])).await;
    assert_eq!(
        (fresh.gist(), values(&fresh, "location")),
        ((308, Some(Invalid)), vec!["https://new.test/pay"])
    );
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn a_rewrite_changes_the_prefix_and_no_other_byte() {
    let rules = "path = '/api'\nrewrite_prefix = '/v2/'\n[[route]]\npath = '/root'\nrewrite_prefix = '/'\n\
        [[route]]\nrewrite_prefix = '/site'";
    let (site, mut backend) = Site::with_mock(rules).await;
    for (target, sent) in [
        ("/api", "/v2"),
        ("/api/", "/v2/"),
        ("/api?a=/api", "/v2?a=/api"),
        ("/api/a%2Fb//c;d?e=%20", "/v2/a%2Fb//c;d?e=%20"),
        ("/root", "/"),
        ("/root?a", "/?a"),
        ("/root/a", "/a"),
        ("/", "/site/"),
        ("/apis", "/site/apis"),
    ] {
        assert_eq!(line_of(&site, &mut backend, target).await, format!("GET {sent} HTTP/1.1"));
    }
    let raw = site.send_http1("GET /api/<a>?\" HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n");
    let exchange = backend.next().await;
    assert_eq!(exchange.lines()[0], "GET /v2/<a>?\" HTTP/1.1");
    exchange.ok("").await;
    raw.await.unwrap();
    for target in [
        "/api/../a",
        "/api/%2e%2e/a",
        "/api/..;/a",
        "/api/%252e%252e/a",
        "/api/..%5ca",
        "/api/%2520../a",
        "/api%2520",
        "/root//evil.test/a",
    ] {
        assert_eq!(reason(&site.ask(get(target)).await), (400, "bad_path"), "{target}");
    }
}

#[tokio::test]
async fn an_http2_backend_gets_the_rewritten_path_too() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("h2c://{}", listener.local_addr().unwrap());
    let echo = axum::Router::new().fallback(async |uri: http::Uri| uri.path_and_query().unwrap().to_string());
    tokio::spawn(async { axum::serve(listener, echo).await });
    let site = Site::start(&one_route(&[&url], "path = '/api'\nrewrite_prefix = '/v2'")).await;
    assert_eq!(site.ask(get("/api/é?a")).await.body, "/v2/%C3%A9?a");
    let raw = site.send_http1("GET /api/<a> HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n").await.unwrap();
    assert!(raw.contains("/v2/%3Ca%3E"), "{raw}");
}

#[tokio::test]
async fn a_rewritten_path_meets_the_guards_of_its_owners_in_that_pool() {
    let (mut backend, mut other) = (Mock::start(), Mock::start());
    let site = Site::start(&format!(
        "[pool.a]\nbackends = ['{}']\n[pool.b]\nbackends = ['{}']\n\
         [[route]]\npath = '/open'\npool = 'a'\nrewrite_prefix = '/'\n\
         [[route]]\npath = '/elsewhere'\npool = 'b'\nrewrite_prefix = '/'\n\
         [[route]]\npath = '/admin'\npool = 'a'\nallow_from = ['10.0.0.0/8']\n\
         [[route]]\npath = '/admin/docs'\npool = 'a'\n\
         [[route]]\npath = '/staff'\npool = 'a'\nrewrite_prefix = '/hidden'\nmethods = ['PUT']\n\
         [[route]]\npath = '/pay'\npool = 'a'\nrequire_key = true\nrefused_statuses = []\nsettle_path = '/settle'\n\
         [[route]]\npath = '/debug'\npool = 'a'\nrespond = {{ status = 404 }}\n\
         [[route]]\npool = 'a'\nrespond = {{ status = 404 }}\n",
        backend.url, other.url
    ))
    .await;
    backend.always("a");
    other.always("b");
    for (method, path, expected) in [
        ("GET", "/a", (200, "")),
        ("GET", "/admin/docs", (200, "")),
        ("GET", "/admin/a", (403, "bad_address")),
        ("GET", "/admin.json", (403, "bad_address")),
        ("GET", "/%61dmin", (400, "bad_path")),
        ("GET", "/admin%252f%20/docs", (400, "bad_path")),
        ("GET", "/;a%2fb/%2561dmin", (400, "bad_path")),
        ("GET", "/%3ba%252fb/%2561dmin", (400, "bad_path")),
        ("GET", "/admin/DOCS", (400, "bad_path")),
        ("GET", "/hidden/a", (405, "wrong_method")),
        ("POST", "/pay", (400, "no_key")),
        ("POST", "/settle", (404, "settle_path")),
        ("GET", "/debug/a", (403, "closed_path")),
        ("GET", "/Debug.json", (403, "closed_path")),
    ] {
        let answer = site.ask(request(method, &format!("/open{path}"), &[], ())).await;
        assert_eq!(reason(&answer), expected, "{path}");
        assert_eq!(
            site.ask(request(method, &format!("/elsewhere{path}"), &[], ())).await.body,
            "b",
            "{path}"
        );
    }
    assert_eq!(reason(&site.ask(get("/open/index.php/hidden")).await), (405, "wrong_method"));
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn the_path_that_a_guarded_route_rewrites_to_is_guarded_until_it_has_a_route_of_its_own() {
    let rules = "path = '/secret'\nrewrite_prefix = '/v2/secret'\ndeny_from = ['::ffff:127.0.0.0/104']\n\
        [[route]]\npath = '/v2/secret/docs'\n[[route]]";
    let (site, mut backend) = Site::with_mock(rules).await;
    backend.always("");
    for (path, status) in [("/secret", 403), ("/v2/secret/a", 403), ("/v2/secret/docs", 200), ("/v2/a", 200)]
    {
        assert_eq!(site.ask(get(path)).await.status, status, "{path}");
    }
}

#[tokio::test]
async fn a_path_that_is_closed_under_a_rewrite_is_closed_by_every_way_to_it() {
    let rules = "[[route]]\npath = '/api'\nrewrite_prefix = '/v2'\n\
        [[route]]\npath = '/api/internal'\nrespond = { status = 404 }\n\
        [[route]]\nexact_path = '/api/stats'\nrespond = { status = 404 }\n\
        [[route]]\npath = '/mobile'\nrewrite_prefix = '/v2'\n\
        [[route]]\npath = '/v2/internal/docs'\n\
        [[route]]\npath = '/staff'\nrewrite_prefix = '/v2/internal'";
    let (site, mut backend) = Site::with_mock(rules).await;
    backend.always("");
    for path in ["/v2/internal", "/v2/Internal/a", "/mobile/%69nternal.json", "/v2/stats", "/mobile/stats/"] {
        assert_eq!(reason(&site.ask(get(path)).await), (403, "closed_path"), "{path}");
    }
    for path in ["/v2/a", "/internal", "/v2/stats/a", "/mobile/internal/docs", "/staff/a", "/api/v2/internal"]
    {
        assert_eq!(site.ask(get(path)).await.status, 200, "{path}");
    }
}

#[tokio::test]
async fn an_exact_path_that_is_closed_is_closed_in_every_spelling() {
    let (mut backend, mut other) = (Mock::start(), Mock::start());
    let site = Site::start(&format!(
        "[pool.a]\nbackends = ['{}']\n[pool.b]\nbackends = ['{}']\n\
         [[route]]\npool = 'a'\n\
         [[route]]\npath = '/b'\npool = 'b'\n\
         [[route]]\npath = '/open'\npool = 'a'\nrewrite_prefix = '/'\n\
         [[route]]\npath = '/stats'\npool = 'a'\nrewrite_prefix = '/metrics'\n\
         [[route]]\nexact_path = '/'\nrespond = {{ status = 404 }}\n\
         [[route]]\nexact_path = '/metrics'\nrespond = {{ status = 404 }}\n\
         [[route]]\nexact_path = '/b/metrics'\nrespond = {{ status = 404 }}\n",
        backend.url, other.url
    ))
    .await;
    backend.always("");
    other.always("");
    for path in [
        "/%6detrics",
        "//metrics",
        "/Metrics/",
        "/metrics;a",
        "/metrics.json",
        "/index.php/metrics",
        "/open/metrics",
        "/b/%256detrics",
        "/%2f",
    ] {
        assert_eq!(reason(&site.ask(get(path)).await), (403, "closed_path"), "{path}");
    }
    for path in ["/metrics/a", "/metrics.d/a", "/metricsa", "/.well-known", "/open", "/stats", "/b"] {
        assert_eq!(site.ask(get(path)).await.status, 200, "{path}");
    }
}

#[tokio::test]
async fn a_file_that_is_closed_is_closed_by_each_of_its_names() {
    let public = folder();
    for name in ["secret.txt", "secret.txt.sig", "a/index.html", "b/index.html", "c/index.html"] {
        let path = public.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, name).unwrap();
    }
    let rules = format!(
        "[[route]]\npath = '/f'\nfiles = '{}'\n\
         [[route]]\nexact_path = '/f/secret.txt'\nrespond = {{ status = 404 }}\n\
         [[route]]\nexact_path = '/f/a/index.html'\nrespond = {{ status = 404 }}\n\
         [[route]]\npath = '/f/b/index.html'\nrespond = {{ status = 404 }}",
        public.path().display()
    );
    let (site, _backend) = Site::with_mock(&rules).await;
    for path in ["/f/%73ecret.txt", "/f/a", "/f/%61/", "/f/a%2findex.html", "/f/b/"] {
        assert_eq!(reason(&site.ask(get(path)).await), (403, "closed_path"), "{path}");
    }
    assert_eq!(site.ask(get("/f/secret.txt.sig")).await.body, "secret.txt.sig");
    assert_eq!(site.ask(get("/f/c")).await.body, "c/index.html");
}

#[tokio::test]
async fn a_payments_retry_matches_whatever_has_become_of_the_steps() {
    let steps = |n: u8| {
        format!(
            "rewrite_prefix = '/v{n}'\nresponse_headers = {{ set = {{ x-v = '{n}' }}, remove = ['x-receipt'] }}\n\
             request_headers = {{ set = {{ x-api-key = 'secret-of-version-{n}' }}, remove = ['authorization'] }}"
        )
    };
    let (site, mut backend) = Site::with_mock(&steps(1)).await;
    let first = site.send(payment());
    let exchange = backend.next().await;
    assert_eq!((&*exchange.lines()[0], sent(&exchange, "authorization")), ("POST /v1/pay HTTP/1.1", vec![]));
    exchange.respond(PAID).await;
    assert_eq!(values(&first.await.unwrap(), "x-v"), ["1"]);
    reload(&site, &backend, &steps(2));
    let retry = site.ask(payment()).await;
    assert_eq!((retry.gist(), values(&retry, "x-v")), ((201, Some(Replayed)), vec!["2"]));
    assert!(values(&retry, "x-receipt").is_empty());
    // The key that every request is given proves nothing of its sender.
    assert_eq!(site.ask(with(payment(), &[("authorization", "Bearer bob")])).await.status, 403);
    assert_eq!(backend.requests(), 1);
}

#[tokio::test]
async fn the_edges_own_requests_for_a_payment_have_the_routes_steps() {
    let rules = "rewrite_prefix = '/v2'\nrefused_statuses = [308]\nsettle_path = '/settle'\nrunning_wait = '1h'\n\
        request_headers.set = { x-api-key = 'k', x-real-ip = '${client_ip}' }";
    let (site, mut backend) = Site::with_mock(rules).await;
    let answer = site.send(payment());
    backend.next().await.respond("HTTP/1.1 308 \r\nlocation: /v2/pay/\r\ncontent-length: 0\r\n\r\n").await;
    let mut second = backend.next().await;
    assert_eq!(
        (&*second.lines()[0], sent(&second, "x-api-key")),
        ("POST /v2/pay/ HTTP/1.1", vec!["k".into()])
    );
    let attempt = sent(&second, "larkwire-attempt").remove(0);
    second.body().await;
    drop(second);
    let question = backend.next().await;
    assert_eq!(question.lines()[0], "POST /settle HTTP/1.1");
    assert_eq!((sent(&question, "x-api-key"), sent(&question, "x-real-ip")), (vec!["k".into()], vec![]));
    question
        .respond(format!("HTTP/1.1 201 \r\nlarkwire-result: {attempt}\r\ncontent-length: 0\r\n\r\n"))
        .await;
    assert_eq!(answer.await.unwrap().status, 201);
}

#[tokio::test]
async fn the_cache_varies_by_what_the_backend_gets_and_forgets_what_other_steps_fetched() {
    let rules =
        |prefix| format!("cache = true\nrewrite_prefix = '{prefix}'\nrequest_headers.set.x-lang = 'en'");
    let (site, mut backend) = Site::with_mock(&rules("/v1")).await;
    for (prefix, body) in [("/v1", "old!"), ("/v2", "new!")] {
        reload(&site, &backend, &rules(prefix));
        let first = site.send(with(get("/a"), &[("x-lang", "fr")]));
        let exchange = backend.next().await;
        assert_eq!(exchange.lines()[0], format!("GET {prefix}/a HTTP/1.1"));
        exchange.respond(format!("{SHAREABLE}vary: x-lang\r\n\r\n{body}")).await;
        assert_eq!(first.await.unwrap().body, body);
        assert_eq!(site.ask(with(get("/a"), &[("x-lang", "de")])).await.body, body);
    }
    assert!(site.admin_with("POST", "/purge?prefix=/a").await.starts_with("HTTP/1.1 200"));
    assert_eq!(line_of(&site, &mut backend, "/a").await, "GET /v2/a HTTP/1.1");
}

#[tokio::test]
async fn a_client_can_supply_no_spelling_of_a_header_that_the_route_decides() {
    let rules = "path = '/a'\n[route.request_headers]\nremove = ['x-debug', 'x-token']\nadd = { x-list = 'edge' }\n\
        default = { x-lang = 'en', x-zone = 'a' }\n\
        set = { X-Tenant = 'one', x-moved = 'of ${header.x-token}', x-none = 'a ${header.x-absent}', x-no-more = 'a ${query.d}', \
        x-from = '${client_ip} ${host}:${port} ${path} ${prefix}+${rest} ${query.c} ${target} $${host} $host' }";
    let (site, mut backend) = Site::with_mock(rules).await;
    let forged = ["x-tenant", "x_tenant", "x.debug", "x-debug", "x-none", "x-list", "x-lang"]
        .map(|name| (name, "mine"));
    let answer = site.send(with(
        request("GET", "https://API.test:8443/a/b?cc=1&c=%0A", &forged, ()),
        &[("x-token", "${host}")],
    ));
    let exchange = backend.next().await;
    let mut lines = exchange.lines();
    lines.retain(|line| {
        line.starts_with('x') && !line.starts_with("x-forwarded-") && !line.starts_with("x-request-id")
    });
    let from = "x-from: 127.0.0.1 api.test:8443 /a/b /a+/b %0A /a/b?cc=1&c=%0A ${host} $host";
    assert_eq!(
        lines,
        [
            "x-list: mine",
            "x-lang: mine",
            "x-tenant: one",
            from,
            "x-moved: of ${host}",
            "x-list: edge",
            "x-zone: a"
        ]
    );
    exchange.ok("").await;
    answer.await.unwrap();
}

#[tokio::test]
async fn nor_can_it_by_another_way_to_the_same_path() {
    let rules = "path = '/h'\nrequest_headers.set.x-tenant = 'one'\n[[route]]\npath = '/in'\nrewrite_prefix = '/'\n[[route]]";
    let (site, mut backend) = Site::with_mock(rules).await;
    for (path, tenants) in
        [("/in/h/a", &[][..]), ("/h.json", &[]), ("/index.php/h", &[]), ("/other", &["mine"])]
    {
        let answer = site.send(with(get(path), &[("x-tenant", "mine")]));
        let exchange = backend.next().await;
        assert_eq!(sent(&exchange, "x-tenant"), tenants, "{path}");
        exchange.ok("").await;
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn nor_can_it_in_trailers() {
    let (site, mut backend) =
        Site::with_mock("pool.reads_chunks = true\nstreaming = true\nrequest_headers.set.x-tenant = 'one'")
            .await;
    let (frames, body) = channel();
    frames.send(Frame::data(vec![b'.'; 100_000].into())).unwrap();
    let answer = site.send(request("POST", "/", &[], body));
    let mut exchange = backend.next().await;
    let trailers = ["x_tenant", "x-sum"].map(|name| (name.parse().unwrap(), "mine".parse().unwrap()));
    frames.send(Frame::trailers(HeaderMap::from_iter(trailers))).unwrap();
    drop(frames);
    exchange.read_until("\r\n0\r\n").await;
    assert_eq!(exchange.read_until("\r\n\r\n").await, "x-sum: mine\r\n\r\n");
    exchange.ok("").await;
    answer.await.unwrap();
}

#[tokio::test]
async fn every_answer_gets_the_response_headers_but_no_error_becomes_cacheable() {
    let rules = "cache = true\nmethods = ['GET']\n[route.response_headers]\nremove = ['server']\nadd.link = '<b>'\n\
        set = { x-frame-options = 'DENY', retry-after = '9', x-asked = '${path}' }\n\
        set_on_success.cache-control = 'max-age=99'\ndefault.content-language = 'en'";
    let (site, mut backend) = Site::with_mock(rules).await;
    let first = site.send(get("/a"));
    let own = "server: old\r\nx-frame-options: ALLOW\r\nlink: <a>\r\ncontent-language: fr";
    backend.next().await.respond(format!("{SHAREABLE}{own}\r\n\r\ntile")).await;
    for answer in [first.await.unwrap(), site.ask(get("/a")).await] {
        let names = ["server", "x-frame-options", "link", "content-language", "cache-control", "x-asked"];
        assert_eq!(
            names.map(|name| values(&answer, name).join("|")),
            ["", "DENY", "<a>|<b>", "fr", "max-age=99", "/a"]
        );
    }
    let missing = site.send(get("/b"));
    backend.next().await.respond("HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n").await;
    let names = ["x-frame-options", "cache-control", "content-language"];
    let missing = missing.await.unwrap();
    assert_eq!(names.map(|name| values(&missing, name).join("|")), ["DENY", "", "en"]);
    reload(
        &site,
        &backend,
        "methods = ['GET']\nresponse_headers.set = { x-frame-options = 'DENY', cache-control = 'max-age=9' }",
    );
    let refused = site.ask(request("PUT", "/a", &[], ())).await;
    assert_eq!(names.map(|name| values(&refused, name).join("|")), ["DENY", "no-store", ""]);
}

#[tokio::test]
async fn a_redirect_below_the_new_prefix_gets_the_public_one() {
    let (site, mut backend) =
        Site::with_mock("path = '/api'\nrewrite_prefix = '/v2'\nrewrite_redirects = true").await;
    let own_port = backend.url.replace("http://127.0.0.1", "https://api.test") + "/v2/a";
    for (made, seen) in [
        (&*own_port, "/api/a"),
        ("https://api.test:443/v2/a", "/api/a"),
        ("https://api.test:444/v2/a", "https://api.test:444/v2/a"),
        ("/v2/a/?b#c", "/api/a/?b#c"),
        ("/v2#c", "/api#c"),
        ("http://API.test:8080/v2/a", "/api/a"),
        ("/v22", "/v22"),
        ("a/v2", "a/v2"),
        ("https://other.test/v2/a", "https://other.test/v2/a"),
    ] {
        let answer = site.send(get("/api/a"));
        backend
            .next()
            .await
            .respond(format!("HTTP/1.1 302 \r\nlocation: {made}\r\ncontent-length: 0\r\n\r\n"))
            .await;
        assert_eq!(values(&answer.await.unwrap(), "location"), [seen]);
    }
}

#[tokio::test]
async fn a_route_has_what_its_presets_state_and_it_does_not() {
    let rules = "presets = ['reads']\n[[route]]\npath = '/both'\npresets = ['reads', 'writes']\n\
        [[route]]\npath = '/own'\npresets = ['reads']\nmethods = ['PATCH']\n\
        [preset.reads]\nmethods = ['GET']\nresponse_headers.set.x-a = '1'\n[preset.writes]\nmethods = ['PUT']";
    let (site, _backend) = Site::with_mock(rules).await;
    for (path, allowed) in [("/", "GET, HEAD"), ("/both", "PUT"), ("/own", "PATCH")] {
        let refused = site.ask(request("DELETE", path, &[], ())).await;
        assert_eq!([values(&refused, "allow"), values(&refused, "x-a")], [[allowed], ["1"]]);
    }
}

#[tokio::test]
async fn a_folders_files_are_served_and_nothing_else_is() {
    let folder = folder();
    for (name, text) in
        [("index.html", "home"), ("a b/app.JS", "0123456789"), (".env", "secret"), (".well-known/a", "")]
    {
        let path = folder.path().join("public").join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    let site =
        Site::start_in(folder, &one_route(&["http://127.0.0.1:1"], "path = '/s'\nfiles = 'public'")).await;
    for (path, status) in [
        ("", 200),
        ("/", 200),
        ("/.well-known/a", 200),
        ("/.env", 404),
        ("/a%20b", 404),
        ("/%2e%2e/key.pem", 400),
    ] {
        assert_eq!(site.ask(get(&format!("/s{path}"))).await.status, status, "{path}");
    }
    let script = |method, headers| site.ask(request(method, "/s/a%20b/app.JS?v=1", headers, ()));
    let whole = script("GET", &[]).await;
    assert_eq!((&*whole.body, values(&whole, "content-type")), ("0123456789", vec!["text/javascript"]));
    let has_it = [("if-none-match", values(&whole, "etag")[0])];
    assert_eq!(script("GET", &has_it).await.status, 304);
    assert_eq!(script("GET", &[("range", "bytes=2-4")]).await.body, "234");
    assert_eq!(values(&script("HEAD", &[]).await, "content-length"), ["10"]);
    assert_eq!(script("PUT", &[]).await.status, 405);
    assert_eq!(site.client().send(get("/s")).await.unwrap().into_body().bytes(9).await.unwrap(), "home");
}

#[tokio::test]
async fn a_file_is_judged_by_its_own_tag_and_by_no_clients_clock() {
    let public = folder();
    let (site, _backend) = Site::with_mock(&format!("files = '{}'", public.path().display())).await;
    let tag = values(&site.ask(get("/cert.pem")).await, "etag")[0].to_owned();
    let (past, future) = ("Sat, 01 Jan 2000 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT");
    for (condition, status) in [
        (("if-match", &*format!("\"other\", {tag}")), 206),
        (("if-match", "*"), 206),
        (("if-match", "\"other\""), 412),
        (("if-match", &format!("W/{tag}")), 412),
        (("if-unmodified-since", past), 412),
        (("if-unmodified-since", future), 206),
        (("if-modified-since", future), 206),
        (("if-none-match", &tag), 304),
    ] {
        let answer = site.ask(with(get("/cert.pem"), &[("range", "bytes=5-"), condition])).await;
        assert_eq!(answer.status, status, "{condition:?}");
    }
}

#[tokio::test]
async fn a_star_exposes_every_header_to_a_page_with_credentials() {
    let rules = "cors = { origins = ['https://app.example.com'], credentials = true, expose = ['*'] }";
    let (site, mut backend) = Site::with_mock(rules).await;
    let answer = site.send(with(get("/"), &[PAGE]));
    backend.next().await.respond("HTTP/1.1 200 \r\nx-total: 7\r\ncontent-length: 0\r\n\r\n").await;
    let exposed = values(&answer.await.unwrap(), "access-control-expose-headers").join(", ");
    assert!(exposed.split(", ").any(|name| name == "x-total"), "{exposed}");
}

const BASE: &str = "[pool.api]\nbackends = ['http://127.0.0.1:1']\n[[route]]\nhedge = true\n";

#[test]
fn a_bad_step_is_refused_with_its_line_and_cause() {
    let folder = folder();
    for (setting, cause) in [
        ("methods = []", "empty"),
        ("methods = ['GET, POST']", "not one method"),
        ("allow_from = ['10.0.0.0/33']", "not an address"),
        ("rewrite_prefix = 'v2'", "not a plain path prefix"),
        ("rewrite_prefix = '/a/../b'", "not a plain path prefix"),
        ("rewrite_redirects = true", "needs a `rewrite_prefix`"),
        ("presets = ['web']", "no `[preset.web]`"),
        ("files = 'missing'", "cannot read"),
        ("exact_path = '/a'", "needs `respond`"),
        ("respond = { status = 101 }", "200 to 599"),
        ("respond = { status = 308 }", "location"),
        ("respond = { status = 204, body = 'a' }", "no `body`"),
        ("respond = { status = 200, headers = { larkwire-verdict = 'replayed' } }", "edge's own"),
        ("cors = { origins = [] }", "at least one"),
        ("cors = { origins = ['app.example.com'] }", "not an origin"),
        ("cors = { origins = ['https://a.test/b'] }", "not an origin"),
        ("cors = { origins = ['https://*a.test'] }", "not an origin"),
        ("cors = { origins = ['*'], credentials = true }", "every site"),
        ("request_headers = { remove = ['Idempotency_Key'] }", "edge's own"),
        ("request_headers = { set = { larkwire-attempt = '1' } }", "edge's own"),
        ("request_headers = { set = { content-length = '1' } }", "edge's own"),
        ("request_headers = { set = { host = 'a' } }", "its pool"),
        ("request_headers = { set = { a = \"b\\r\\nc: d\" } }", "line break"),
        ("request_headers = { set = { a = '${remote_addr}' } }", "no variable"),
        ("request_headers = { set = { a = '${header.X-Real-IP}' } }", "takes out of every request"),
        ("request_headers = { set = { a = '${header.via}' } }", "or adds to it"),
        ("request_headers = { set = { a = '1', A = '2' } }", "twice"),
        ("request_headers = { set_on_success = { a = '1' } }", "only a response"),
        ("response_headers = { remove = ['larkwire-verdict'] }", "edge's own"),
        ("response_headers = { set = { vary = 'a' } }\ncompress = true", "only be added to"),
        ("response_headers = { remove = ['content-encoding'] }", "no client could read"),
        ("response_headers = { delete = ['a'] }", "unknown field `delete`"),
    ] {
        let error = Config::parse(&format!("{PREAMBLE}{BASE}{setting}"), folder.path())
            .err()
            .expect(setting)
            .to_string();
        let name = setting.split(' ').next().unwrap();
        assert!(error.contains(&format!("line 10: `{name}`")) && error.contains(cause), "{setting}: {error}");
    }
}

#[test]
fn the_check_says_where_a_url_goes() {
    let routes =
        "allow_from = ['10.0.0.0/8']\n[[route]]\npath = '/a'\nrewrite_prefix = '/v2'\nmethods = ['GET']";
    let config = config(folder().path(), &format!("{BASE}{routes}"));
    let expected = "https://x.test/a/b?c takes the route /a/ on line 11\n  the pool `api` gets /v2/b?c\n  \
        it must pass `methods` of the route /a/ on line 11\n  it must pass `allow_from` of the route / on line 8\n";
    assert_eq!(config.explain("https://x.test/a/b?c").unwrap(), expected);
    assert!(config.explain("https://x.test/%61").unwrap_err().to_string().contains("400 bad_path"));
    assert!(config.explain("/a").unwrap_err().to_string().contains("not a URL"));
}
