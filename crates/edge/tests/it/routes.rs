use larkwire::payment::Verdict::Invalid;

use crate::support::{Mock, Site, get, request};

/// An edge with one pool for each `(name, route settings)`, whose backend answers with that name.
async fn site(routes: &[(&'static str, &str)]) -> Site {
    let settings = routes.iter().map(|(name, route)| {
        let mut backend = Mock::start();
        backend.always(name);
        format!("[pool.{name}]\nbackends = ['{}']\n[[route]]\npool = '{name}'\n{route}\n", backend.url)
    });
    Site::start(&settings.collect::<String>()).await
}

#[tokio::test]
async fn the_longest_prefix_of_whole_segments_wins() {
    let site = site(&[("root", ""), ("api", "path = '/v2/'"), ("pay", "path = '/v2/pay'")]).await;
    for (path, pool) in [
        ("/", "root"),
        ("/v2", "api"),
        ("/v20", "root"),
        ("/v2/pay", "pay"),
        ("/v2/pay?to=/../x", "pay"),
        ("/v2/pay/7", "pay"),
        ("/v2/payroll", "api"),
        ("/v2/pay/a%2Fb//c;d%2Ff/.e", "pay"),
    ] {
        assert_eq!(site.ask(get(path)).await.body, pool, "{path}");
    }
}

#[tokio::test]
async fn a_named_host_wins_whatever_its_case_port_or_final_dot() {
    let site = site(&[("any", "path = '/a/b'"), ("maps", "host = 'Maps.test'\npath = '/a'")]).await;
    for host in ["maps.test", "MAPS.test:8443", "maps.test."] {
        assert_eq!(site.ask(get(&format!("https://{host}/a/b"))).await.body, "maps");
    }
    assert_eq!(site.ask(get("https://other.test/a/b")).await.body, "any");
    assert_eq!(site.ask(get("https://other.test/a")).await.gist(), (404, Some(Invalid)));
}

#[tokio::test]
async fn no_spelling_of_a_path_escapes_its_routes_rules() {
    let site =
        site(&[("open", ""), ("pay", "path = '/v2/pay'\nrequire_key = true\nrefused_statuses = []")]).await;
    for path in [
        "/v2/pay",
        "/x/../v2/pay",
        "/x/%2e%2E/v2/pay",
        "/x/..;/v2/pay",
        "/x/..%2Fv2/pay",
        "/./v2/pay",
        "//v2/pay",
        "/v2//pay",
        "/v2/%70ay",
        "/v2%2Fpay",
        "/v2%5Cpay",
        "/v2;a=b/pay",
        "/v2/pay;a=b",
        "/v2;a%2Fb/pay",
        "/;a%5Cb/v2/pay",
        "/v2/pay%00",
        "/v2/pay%20",
        "/V2/Pay",
    ] {
        assert_eq!(site.ask(request("POST", path, &[], "x")).await.gist(), (400, Some(Invalid)), "{path}");
    }
    assert_eq!(site.ask(request("POST", "/v2/notes", &[], "x")).await.body, "open");
}

#[tokio::test]
async fn http1_needs_exactly_one_host_and_gets_no_tunnel() {
    let site = site(&[("maps", "host = 'maps.test'")]).await;
    for (head, answer) in [
        ("GET / HTTP/1.1\r\nhost: maps.test", "maps"),
        ("GET https://maps.test/ HTTP/1.1\r\nhost: other.test", "maps"),
        ("GET / HTTP/1.1\r\nhost: maps.test\r\nhost: other.test", "bad_host"),
        ("GET / HTTP/1.1\r\nhost: me@maps.test", "bad_host"),
        ("GET / HTTP/1.1", "bad_host"),
        ("CONNECT maps.test:443 HTTP/1.1\r\nhost: maps.test", "bad_method"),
    ] {
        let response = site.send_http1(&format!("{head}\r\nconnection: close\r\n\r\n")).await.unwrap();
        assert!(response.contains(&format!("\r\n\r\n{answer}")), "{head}: {response}");
    }
}

#[tokio::test]
async fn no_parsers_reading_of_a_path_escapes_its_routes_rules() {
    let site =
        site(&[("open", ""), ("pay", "path = '/pay'\nrequire_key = true\nrefused_statuses = []")]).await;
    for path in [
        "//x/pay",
        "///x/pay/7",
        "/\\x/pay",
        "/pay%A0",
        "/pay%85",
        "/pay%C2%A0",
        "/pay%1F",
        "/pay.json",
        "/index.php/pay",
    ] {
        assert_eq!(site.ask(request("POST", path, &[], "x")).await.gist(), (400, Some(Invalid)), "{path}");
    }
    for (method, path) in
        [("GET", "/pay.js"), ("POST", "/payroll.json"), ("POST", "//x/notes"), ("POST", "/pay%C3%A0")]
    {
        assert_eq!(site.ask(request(method, path, &[], ())).await.body, "open", "{path}");
    }
}

#[tokio::test]
async fn a_format_or_a_script_in_the_path_gets_the_rules_of_the_protected_route_in_its_pool() {
    let (site, mut backend) =
        Site::with_mock("[[route]]\npath = '/pay'\nrequire_key = true\nrefused_statuses = []").await;
    backend.always("paid");
    for (n, path) in
        ["/pay.json", "/pay.json/", "/pay%2Exml", "/app/index.php/pay.json"].into_iter().enumerate()
    {
        assert!(site.ask(request("POST", path, &[], "x")).await.body.starts_with("no_key"), "{path}");
        let key = format!("the-key-of-payment-{n}");
        assert_eq!(site.ask(request("POST", path, &[("idempotency-key", &key)], "x")).await.body, "paid");
    }
}

#[tokio::test]
async fn a_path_that_only_looks_like_a_route_gets_none_of_its_leniency() {
    let lenient = "require_key = true\nbackend_deduplicates = true\nrefused_statuses = [409]";
    let (site, mut backend) = Site::with_mock(&format!("[[route]]\npath = '/pay'\n{lenient}")).await;
    let conflict = "HTTP/1.1 409 \r\ncontent-length: 0\r\n\r\n";
    for (n, (path, is_answered)) in
        [("/pay.php", false), ("/legacy.php/pay", false), ("/pay.php", true)].into_iter().enumerate()
    {
        let key = format!("the-key-of-payment-{n}");
        let pay =
            || request("POST", path, &[("idempotency-key", &key), ("authorization", "Bearer ann")], "x");
        let (first, exchange) = (site.send(pay()), backend.next().await);
        if is_answered {
            exchange.respond(conflict).await;
        } else {
            drop(exchange);
        }
        first.await.unwrap();
        tokio::select! {
            again = site.ask(pay()) => assert_eq!(again.status, if is_answered { 409 } else { 502 }),
            _ = backend.next() => panic!("{path} was forwarded again"),
        }
    }
}

#[tokio::test]
async fn a_script_in_a_pool_of_its_own_is_no_way_into_the_route_that_it_was_carved_from() {
    let (api, mut php) = (Mock::start(), Mock::start());
    php.always("php");
    let pools = format!("pool.api.backends = [{:?}]\npool.php.backends = [{:?}]", api.url, php.url);
    let routes = "{ pool = 'api', require_key = true, refused_statuses = [] }, { path = '/cloud', pool = 'php' }, \
                  { path = '/pay', pool = 'api', require_key = true, refused_statuses = [] }";
    let site = Site::start(&format!("{pools}\nroute = [{routes}]")).await;
    assert_eq!(site.ask(request("POST", "/cloud/index.php/login", &[], "x")).await.body, "php");
    assert!(site.ask(request("POST", "/cloud/index.php/pay", &[], "x")).await.body.starts_with("bad_path"));
}

#[tokio::test]
async fn a_path_that_looks_like_a_stricter_route_keeps_none_of_its_own_routes_leniency() {
    for keys in ["require_key = true", ""] {
        let lenient = "path = '/api'\nrefused_statuses = [409]";
        let routes = format!(
            "[[route]]\n{lenient}\n{keys}\n[[route]]\npath = '/api/pay'\nrefused_statuses = []\n{keys}"
        );
        let (site, mut backend) = Site::with_mock(&routes).await;
        for (path, is_freed) in [
            ("/api/pay.json", false),
            ("/api/index.php/pay", false),
            ("/api/notes.json", true),
            ("/api/index.php/notes", true),
        ] {
            let key = format!("the-key-of-{path}");
            let pay = || request("POST", path, &[("idempotency-key", &key), ("authorization", "ann")], "x");
            let first = site.send(pay());
            backend.next().await.respond("HTTP/1.1 409 \r\ncontent-length: 0\r\n\r\n").await;
            first.await.unwrap();
            tokio::select! {
                again = site.ask(pay()) => assert!(!is_freed && again.status == 409, "{path}"),
                _ = backend.next() => assert!(is_freed, "{path} was forwarded again"),
            }
        }
    }
}

#[tokio::test]
async fn a_script_in_a_folder_gets_the_rules_of_that_folders_protected_route() {
    let (site, mut backend) =
        Site::with_mock("[[route]]\npath = '/shop/pay'\nrequire_key = true\nrefused_statuses = []").await;
    backend.always("ran");
    for path in ["/shop/index.php/pay", "/shop/app.cgi/pay.json", "/index.php/shop/pay"] {
        assert!(site.ask(request("POST", path, &[], "x")).await.body.starts_with("no_key"), "{path}");
    }
    assert_eq!(site.ask(request("POST", "/shop/index.php/notes", &[], "x")).await.body, "ran");
}
