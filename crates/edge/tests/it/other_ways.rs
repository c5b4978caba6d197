//! A handler has the same protection by every way that reaches it.

use larkwire::payment::Verdict::{Invalid, Replayed};

use crate::steps::sent;
use crate::support::{Mock, Site, config, folder, get, one_route, request, with};

const PRIVATE: &str = "allow_from = ['10.0.0.0/8']";
const PUBLIC: &str = "cache = true\ncache_is_public = true\ncache_default_ttl = '1h'";
const ANN: (&str, &str) = ("authorization", "Basic YW5uOnB3");

async fn with_passwords(rules: &str) -> (Site, Mock) {
    let folder = folder();
    std::fs::write(folder.path().join("htpasswd"), "ann:{PLAIN}pw\n").unwrap();
    let mut backend = Mock::start();
    backend.always("");
    (Site::start_in(folder, &one_route(&[&backend.url], rules)).await, backend)
}

fn pay(path: &str) -> http::Request<larkwire::Body> {
    let key = format!("the-key-of-a-payment-at-{path}");
    request("POST", path, &[("idempotency-key", &key), ANN], "x")
}

#[tokio::test]
async fn a_cached_route_stores_nothing_of_a_narrower_route_or_of_a_guarded_twin() {
    let tiles = format!("path = '/tiles'\nrewrite_prefix = '/'\n{PUBLIC}");
    for (first, second, path, fetches) in [
        (&*tiles, "path = '/account'", "/tiles/account", 2),
        (&tiles, "path = '/account'", "/tiles/1", 1),
        (&tiles, "passwords = 'htpasswd'", "/tiles/account", 2),
        (&tiles, "methods = ['GET']", "/tiles/1", 1),
        (PUBLIC, "host = 'own.test'\npath = '/account'", "/account", 2),
        (PUBLIC, "host = 'own.test'\npath = '/account'", "/1", 1),
    ] {
        let (site, backend) = with_passwords(&format!("{first}\n[[route]]\n{second}")).await;
        for _ in 0..2 {
            assert_eq!(site.ask(with(get(path), &[ANN])).await.status, 200);
        }
        assert_eq!(backend.requests(), fetches, "{path} beside {second}");
    }
}

#[tokio::test]
async fn a_rewritten_payment_has_the_terms_of_its_handlers_route() {
    let rules = "path = '/v1'\nrewrite_prefix = '/'\nrefused_statuses = [409]\n\
        [[route]]\npath = '/pay'\nrefused_statuses = [401]\nmax_body = '4B'\n[[route]]";
    let (site, mut backend) = Site::with_mock(rules).await;
    for (path, status, is_freed) in [
        ("/v1/pay/a", 401, true),
        ("/v1/pay/b", 409, false),
        ("/v1/pay.json", 401, false),
        ("/v1/other", 409, true),
    ] {
        let refusal = format!("HTTP/1.1 {status} \r\ncontent-length: 0\r\n\r\n");
        let first = site.send(pay(path));
        backend.next().await.respond(&refusal).await;
        first.await.unwrap();
        let mut again = site.send(pay(path));
        tokio::select! {
            again = &mut again => assert!(!is_freed && again.unwrap().verdict == Some(Replayed), "{path}"),
            exchange = backend.next() => {
                assert!(is_freed, "{path} was forwarded again");
                exchange.respond(&refusal).await;
                again.await.unwrap();
            }
        }
    }
    assert_eq!(site.ask(request("PUT", "/v1/pay", &[], "too long")).await.status, 413);
}

#[tokio::test]
async fn a_rewritten_payment_is_settled_only_if_its_handlers_route_settles() {
    let rules = "path = '/v1'\nrewrite_prefix = '/'\nsettle_path = '/settle'\n\
        [[route]]\npath = '/old'\n\
        [[route]]\npath = '/new'\nsettle_path = '/ask'\nrequest_headers.set.x-tenant = 'new'";
    let (site, mut backend) = Site::with_mock(rules).await;
    let old = site.send(pay("/v1/old"));
    drop(backend.next().await);
    tokio::select! {
        answer = old => assert_eq!(answer.unwrap().status, 502),
        question = backend.next() => panic!("{:?}", question.lines()),
    }
    let _new = site.send(pay("/v1/new"));
    let mut forward = backend.next().await;
    forward.body().await;
    drop(forward);
    let question = backend.next().await;
    assert_eq!(question.lines()[0], "POST /ask HTTP/1.1");
    assert_eq!(sent(&question, "x-tenant"), ["new"]);
}

#[test]
fn the_check_names_each_setting_that_another_route_takes_away() {
    let rules =
        format!("path = '/tiles'\nrewrite_prefix = '/'\n{PUBLIC}\n[[route]]\npath = '/me'\n[[route]]");
    let config = config(folder().path(), &one_route(&["http://127.0.0.1:1"], &rules));
    let lost = "loses `cache`, `cache_default_ttl`, `cache_is_public`";
    assert_eq!(
        config.lost_settings(),
        format!(
            "the route /tiles/ on line 10 {lost} under /tiles/me/, where it leads to the route /me/ on line 16\n"
        )
    );
    assert!(config.explain("https://a.test/tiles/me").unwrap().contains(lost));
}

#[tokio::test]
async fn a_wildcard_passes_the_guards_of_every_other_host_in_its_pool() {
    for host in ["host = 'shop.test'", "host = 'other.example'", "host = '*.other.test'", ""] {
        let rules = format!(
            "host = '*.shop.test'\n[[route]]\n{host}\n\
             [[route]]\n{host}\npath = '/admin'\n{PRIVATE}\n\
             [[route]]\n{host}\npath = '/staff'\nrewrite_prefix = '/hidden'\n{PRIVATE}\n\
             [[route]]\n{host}\npath = '/metrics'\nrespond = {{ status = 404 }}\n\
             [[route]]\n{host}\nexact_path = '/stats'\nrespond = {{ status = 404 }}"
        );
        let (site, _backend) = with_passwords(&rules).await;
        for (path, status) in
            [("/admin", 403), ("/hidden", 403), ("/metrics", 403), ("/Stats", 403), ("/a", 200)]
        {
            assert_eq!(
                site.ask(get(&format!("https://a.shop.test{path}"))).await.status,
                status,
                "{host}{path}"
            );
        }
    }
    let (site, _backend) = with_passwords(&format!("host = '*.shop.test'\n[[route]]\n{PRIVATE}")).await;
    assert_eq!(site.ask(get("https://a.shop.test/")).await.status, 200, "it was carved out of that route");
}

#[tokio::test]
async fn a_host_is_a_name_or_an_address_and_nothing_else() {
    let (site, _backend) = with_passwords("").await;
    let status = async |host: &str| {
        let text = format!("GET / HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n\r\n");
        site.send_http1(&text).await.unwrap()[9..12].to_owned()
    };
    for host in ["admin.test,a.test", "[admin.test]", "admin.test;a.test", "admin.test..a", ".a.test", "*.a"]
    {
        assert_eq!(status(host).await, "400", "{host}");
    }
    for host in ["a_b.Test.:8443", "xn--e1afmkfd.test", "[::1]:443", "10.0.0.1"] {
        assert_eq!(status(host).await, "200", "{host}");
    }
}

#[tokio::test]
async fn a_closed_path_with_no_pool_is_closed_in_all() {
    let mut backend = Mock::start();
    backend.always("");
    let pool = |name| {
        let route = format!("[[route]]\npath = '/{name}'\npool = '{name}'\nrewrite_prefix = '/'");
        format!("[pool.{name}]\nbackends = ['{}']\n{route}\n", backend.url)
    };
    let closed = "[[route]]\npath = '/metrics'\nrespond = { status = 404 }";
    let site = Site::start(&format!("{}{}{closed}", pool("a"), pool("b"))).await;
    for (path, status) in [("/a/metrics", 403), ("/b/metrics", 403), ("/b/other", 200)] {
        assert_eq!(site.ask(get(path)).await.status, status, "{path}");
    }
}

#[tokio::test]
async fn routes_that_ask_no_backend_need_no_pool() {
    let site = Site::start("[[route]]\nrespond = { status = 200, body = 'pong' }").await;
    assert_eq!(site.ask(get("/")).await.body, "pong");
    assert_eq!(site.ask(pay("/")).await.body, "pong");
    assert!(site.admin("/ready").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn another_routes_edits_leave_the_edges_own_headers() {
    let rules = "path = '/admin'\nrequest_headers = { set = { x-forwarded-for = '${client_ip}' }, \
        remove = ['via', 'x-forwarded-proto', 'x-forwarded-host'] }\n\
        [[route]]\npath = '/in'\nrewrite_prefix = '/'\n[[route]]";
    let (site, mut backend) = Site::with_mock(rules).await;
    for path in ["/admin.json", "/in/admin"] {
        let answer = site.send(with(get(path), &[("via", "1.1 mine"), ("x-forwarded-for", "10.0.0.1")]));
        let exchange = backend.next().await;
        let names = ["x-forwarded-for", "x-forwarded-proto", "x-forwarded-host", "via"];
        assert_eq!(
            names.map(|name| sent(&exchange, name)),
            [["127.0.0.1"], ["https"], ["api.test"], ["3 larkwire"]]
        );
        exchange.ok("").await;
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn a_path_that_is_another_routes_if_it_ends_at_a_space_or_a_line_break_is_refused() {
    let (site, _backend) = with_passwords(&format!("[[route]]\npath = '/admin'\n{PRIVATE}")).await;
    for path in ["/admin%20HTTP/1.0%0d%0ax:", "/admin%0dx", "/admin%0Ax", "/admin%2520x", "/%0aadmin%20x"] {
        assert_eq!(site.ask(get(path)).await.gist(), (400, Some(Invalid)), "{path}");
    }
    assert_eq!(site.ask(get("/my%20files/a%20b%0d%0a%3F.txt")).await.status, 200);
}
