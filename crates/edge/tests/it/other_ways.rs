//! A handler has the same protection by every way that reaches it.

use http_body::Frame;
use larkwire::payment::Verdict::{Invalid, Replayed};

use crate::steps::sent;
use crate::support::{
    Mock, PREAMBLE, Site, config, eventually, folder, get, long_channel, one_route, request, with,
};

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
        [[route]]\npath = '/new'\nsettle_path = '/ask'\n\
        [[route]]\npath = '/other'\nsettle_path = '/ask'\nrequest_headers.set.x-tenant = 'other'\n\
        [[route]]\npath = '/eu'\nrewrite_prefix = '/new'\nsettle_path = '/ask'\nrequest_headers.set.x-tenant = 'eu'";
    let (site, mut backend) = Site::with_mock(rules).await;
    for path in ["/v1/old", "/v1/other"] {
        let answer = site.send(pay(path));
        drop(backend.next().await);
        tokio::select! {
            answer = answer => assert_eq!(answer.unwrap().status, 502),
            question = backend.next() => panic!("{:?}", question.lines()),
        }
    }
    for (path, tenant) in [("/v1/new", &[][..]), ("/eu", &["eu"])] {
        let (site, mut backend) = Site::with_mock(rules).await;
        let _paying = site.send(pay(path));
        let mut forward = backend.next().await;
        assert_eq!(sent(&forward, "x-tenant"), tenant);
        forward.body().await;
        drop(forward);
        let question = backend.next().await;
        assert_eq!(question.lines()[0], "POST /ask HTTP/1.1");
        assert_eq!(sent(&question, "x-tenant"), tenant);
    }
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
    for path in [
        "/admin%20HTTP/1.0%0d%0ax:",
        "/admin%0dx",
        "/admin%09x",
        "/admin%1cx",
        "/admin%a0x",
        "/admin%0Ax",
        "/admin%2520x",
        "/%0aadmin%20x",
    ] {
        assert_eq!(site.ask(get(path)).await.gist(), (400, Some(Invalid)), "{path}");
    }
    assert_eq!(site.ask(get("/my%20files/a%20b%0d%0a%3F.txt")).await.status, 200);
}

#[tokio::test]
async fn methods_apply_to_the_method_that_a_body_names() {
    let (site, backend) = with_passwords("methods = ['GET', 'POST', 'PUT']").await;
    let long = "a".repeat(400_000);
    for (method, status) in [("DELETE", 405), ("put", 200)] {
        let part =
            format!("--b\r\ncontent-disposition: form-data; name=\"_method\"\r\n\r\n{method}\r\n--b--\r\n");
        for (media_type, body) in [
            ("application/x-www-form-urlencoded", format!("tip=2&_method={method}")),
            ("application/x-www-form-urlencoded", format!("note={long}&_method={method}")),
            ("multipart/form-data; boundary=b", part),
            ("application/json", format!(r#"{{"_method": "{method}"}}"#)),
        ] {
            let key = format!("the-key-of-{method}-{}", body.len());
            for key in [None, Some(("idempotency-key", &*key))] {
                let headers = Vec::from_iter([("content-type", media_type), ANN].into_iter().chain(key));
                let answer = site.ask(request("POST", "/", &headers, body.clone())).await;
                assert_eq!(answer.status, status, "{media_type} {key:?}");
            }
        }
    }
    let packed = [("content-type", "application/x-www-form-urlencoded"), ("content-encoding", "br")];
    assert_eq!(site.ask(request("POST", "/", &packed, "packed")).await.gist(), (415, Some(Invalid)));
    assert_eq!(backend.requests(), 8);
}

#[tokio::test]
async fn a_body_with_a_coding_is_judged_both_as_it_is_and_unpacked() {
    let gzip = |text: &str| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        std::io::Write::write_all(&mut encoder, text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    };
    let (site, _backend) = with_passwords("methods = ['POST']").await;
    let (form, json) = ("application/x-www-form-urlencoded", "application/json");
    let numbers = String::from_iter((0..20_000).map(|number| format!("a={number}&")));
    for (media_type, body, status) in [
        (form, gzip(&numbers), 200),
        (form, gzip(&format!("{numbers}_method=DELETE")), 405),
        (form, [gzip("tip=2&_me"), gzip("thod=DELETE")].concat(), 405),
        (form, [gzip("_method=DELETE"), b"and what is no gzip".into()].concat(), 405),
        (form, gzip(&"a".repeat(4 << 20)), 415),
        (json, gzip(r#"{"_method":"DELETE"}"#), 405),
        (json, r#"{"_method":"DELETE"}"#.into(), 405),
    ] {
        let headers = [("content-type", media_type), ("content-encoding", "gzip")];
        let length = body.len();
        let answer = site.ask(request("POST", "/", &headers, bytes::Bytes::from(body))).await;
        assert_eq!(answer.status, status, "{media_type} of {length} bytes");
    }
}

#[tokio::test]
async fn a_streamed_form_breaks_off_before_a_method_that_is_not_allowed() {
    let (site, mut backend) = Site::with_mock("methods = ['POST']\nstreaming = true").await;
    let (sender, body) = long_channel();
    let answer = site.open(request("POST", "/", &[("content-length", "4116")], body));
    let mut exchange = backend.next().await;
    exchange.read_until("start").await;
    sender.send(Frame::data("&_method=DELETE".into())).unwrap();
    drop(sender);
    tokio::select! {
        rest = exchange.rest() => assert_eq!(rest, b""),
        () = tokio::time::sleep(std::time::Duration::from_secs(30)) => panic!("the backend has the whole form"),
    }
    assert!(!answer.await.unwrap().is_ok_and(|response| response.status().is_success()));
}

#[test]
fn a_guarded_folder_that_another_route_would_serve_is_refused() {
    let folder = folder();
    let place = |name| folder.path().join(name);
    std::fs::create_dir_all(place("public/reports/open")).unwrap();
    std::fs::create_dir(place("linked")).unwrap();
    std::fs::write(place("public/reports/open/a b.csv"), "").unwrap();
    std::os::unix::fs::symlink(place("public/reports"), place("linked/all")).unwrap();
    for (other, exposed) in [
        ("path = '/static'\nfiles = 'public'", Some("/static/reports/open/a%20b.csv")),
        ("path = '/static'\nfiles = 'linked'", Some("/static/all/open/a%20b.csv")),
        ("path = '/static'\nfiles = 'public/reports'", Some("/static/open/a%20b.csv")),
        ("path = '/static'\nfiles = 'public'\nallow_from = ['11.0.0.0/8']", Some("/static/reports")),
        ("host = 'a.test'\nfiles = 'public'", Some("/reports/open")),
        ("files = 'public'", None),
        ("path = '/static'\nfiles = 'public/reports/open'", None),
        (&format!("path = '/static'\nfiles = 'public'\n{PRIVATE}"), None),
    ] {
        let rules = format!("path = '/reports'\nfiles = 'public/reports'\n{PRIVATE}\n[[route]]\n{other}");
        let text = format!("{PREAMBLE}{}", one_route(&["http://127.0.0.1:1"], &rules));
        match (larkwire_edge::Config::parse(&text, folder.path()).err(), exposed) {
            (Some(error), Some(path)) => assert!(error.to_string().contains(path), "{error}"),
            (error, exposed) => assert!(error.is_none() && exposed.is_none(), "{other}: {error:?}"),
        }
    }
}

/// A renewal installs the settings of the last reload again, as this does.
#[tokio::test]
async fn settings_that_were_read_before_a_backend_was_removed_do_not_bring_it_back() {
    let (folder, mut old, mut new) = (folder(), Mock::start(), Mock::start());
    old.always("old");
    new.always("new");
    let file = folder.path().join("backends");
    std::fs::write(&file, format!("{}\n", old.url)).unwrap();
    let settings = "[pool.main]\nbackends_file = 'backends'\n[[route]]";
    let site = Site::start_in(folder, settings).await;
    let earlier = config(site.folder.path(), settings);
    std::fs::write(&file, format!("{}\n", new.url)).unwrap();
    let has_gone = async || {
        !site.admin("/metrics").await.contains(&format!("larkwire_backend_up{{backend=\"{}\"", old.url))
    };
    eventually("the old backend gone", has_gone).await;
    std::fs::remove_file(file).unwrap();
    site.edge.reload(&earlier).unwrap();
    assert!(has_gone().await);
    assert_eq!(site.ask(get("/")).await.body, "new");
}
