use larkwire::payment::Verdict::{Unavailable, Unknown};

use crate::support::{Mock, Site, Vacancy, get, one_route, payment, request, soon};

#[tokio::test]
async fn a_dead_backend_costs_no_request_and_returns_by_itself() {
    let (dead, mut alive) = (Vacancy::new(), Mock::start());
    alive.always("alive");
    let site = Site::start(&one_route(&[&dead.url, &alive.url], "")).await;
    assert_eq!(site.ask(payment()).await.body, "alive");
    assert_eq!(site.ask(get("/")).await.body, "alive");
    site.backend_is(&dead.url, false).await;

    let mut back = dead.listen();
    back.always("back");
    site.backend_is(&back.url, true).await;
    let mut bodies = [site.ask(get("/")).await.body, site.ask(get("/")).await.body];
    bodies.sort();
    assert_eq!(bodies, ["alive", "back"]);
}

#[tokio::test]
async fn a_backend_that_fails_its_health_path_gets_no_requests() {
    let (sick, mut well) = (Mock::start(), Mock::start());
    sick.set_healthy(false);
    well.always("well");
    let site = Site::start(&one_route(&[&sick.url, &well.url], "pool.health_path = '/health'")).await;
    site.backend_is(&sick.url, false).await;
    site.backend_is(&well.url, true).await;
    for _ in 0..4 {
        assert_eq!(site.ask(get("/")).await.body, "well");
    }
    sick.set_healthy(true);
    site.backend_is(&sick.url, true).await;
}

#[tokio::test]
async fn a_paused_backend_is_found_out_before_any_timeout_and_gets_no_payments() {
    let (site, paused) = Site::with_mock("head_timeout = '1h'").await;
    paused.set_healthy(false);
    let _held = site.open(get("/"));
    site.backend_is(&paused.url, false).await;
    assert_eq!(site.ask(payment()).await.gist(), (503, Some(Unavailable)));
}

#[tokio::test]
async fn a_backend_that_ignores_probes_is_back_once_it_answers_a_request() {
    let (site, mut backend) = Site::with_mock("").await;
    backend.set_healthy(false);
    let (_answer, exchange) = (site.send(get("/")), backend.next().await);
    site.backend_is(&backend.url, false).await;
    exchange.ok("late").await;
    site.backend_is(&backend.url, true).await;
}

#[tokio::test]
async fn a_read_survives_a_connection_that_closes_under_it() {
    let (site, mut backend) = Site::with_mock("").await;
    let answer = site.send(get("/"));
    backend.next().await.ok("").await;
    answer.await.unwrap();

    let answer = site.send(request("GET", "/position", &[], "here"));
    assert!(backend.next().await.reused);
    assert_eq!(backend.next().await.ok("saved").await, b"here");
    assert_eq!(answer.await.unwrap().body, "saved");
}

#[tokio::test]
async fn a_request_that_kills_backends_is_tried_twice_and_an_unkeyed_post_once() {
    for (method, tries) in [("GET", 2), ("POST", 1)] {
        let (site, mut backend) = Site::with_mock("").await;
        let answer = site.send(request(method, "/", &[], ()));
        for _ in 0..tries {
            drop(backend.next().await);
        }
        assert_eq!((answer.await.unwrap().gist(), backend.requests()), ((502, Some(Unknown)), tries));
    }
}

#[tokio::test]
async fn a_slow_backend_sheds_background_requests_first_and_takes_no_others_share() {
    let (mut slow, mut other) = (Mock::start(), Mock::start());
    other.always("other");
    let more =
        format!("[pool.other]\nbackends = ['{}']\n[[route]]\npath = '/other'\npool = 'other'", other.url);
    let site = Site::start(&(one_route(&[&slow.url], "pool.max_waiting = 4\npool = 'main'") + &more)).await;
    let tile = || request("GET", "/tile", &[("priority", "u=5, i")], ());

    let mut held = Vec::new();
    for _ in 0..3 {
        held.push((site.send(tile()), slow.next().await));
    }
    assert_eq!(site.ask(tile()).await.gist(), (503, Some(Unavailable)));
    held.push((site.send(get("/ride")), slow.next().await));
    assert_eq!(site.ask(get("/ride")).await.gist(), (503, Some(Unavailable)));
    assert_eq!(site.ask(get("/other")).await.body, "other");

    for (answer, exchange) in held {
        exchange.ok("late").await;
        assert_eq!(answer.await.unwrap().body, "late");
    }
    slow.always("well");
    assert_eq!(site.ask(tile()).await.body, "well");
}

#[tokio::test]
async fn requests_go_around_a_backend_that_holds_one() {
    let (mut slow, mut quick) = (Mock::start(), Mock::start());
    quick.always("quick");
    let site = Site::start(&one_route(&[&slow.url, &quick.url], "")).await;
    let _held = (site.send(get("/")), slow.next().await);
    for _ in 0..4 {
        assert_eq!(site.ask(get("/")).await.body, "quick");
    }
}

#[tokio::test]
async fn a_requests_urgency_is_read_as_a_structured_field() {
    let (site, mut backend) = Site::with_mock("pool.max_waiting = 4").await;
    let mut held = Vec::new();
    for _ in 0..3 {
        held.push((site.open(get("/")), backend.next().await));
    }
    backend.always("");
    for (lines, status) in [(&["u=5;x"][..], 503), (&["u=5", "u=1"], 200), (&["x=\"a,u=5,b\""], 200)] {
        let headers: Vec<_> = lines.iter().map(|line| ("priority", *line)).collect();
        assert_eq!(site.ask(request("GET", "/", &headers, ())).await.status, status, "{lines:?}");
    }
}

#[tokio::test]
async fn every_kind_of_probe_has_the_forwarding_headers_of_a_request() {
    use axum::extract::Request;
    use tokio::sync::mpsc;

    for (scheme, check, probe) in [
        ("http", "pool.health_path = '/up'", "GET /up"),
        ("h2c", "pool.health_path = '/up'", "GET /up"),
        ("h2c", "pool.grpc_health = ''", "POST /grpc.health.v1.Health/Check"),
        // This one follows a request's body.
        ("http", "", "OPTIONS /"),
    ] {
        let (sender, mut seen) = mpsc::unbounded_channel();
        let app = axum::Router::new().fallback(async move |request: Request| {
            let (head, body) = request.into_parts();
            axum::body::to_bytes(body, 100).await.unwrap();
            _ = sender.send(head);
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.2:0").await.unwrap();
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, app).into_future());
        let site = Site::start(&one_route(&[&url], &format!("{check}\npool.host = 'inner.test:8080'"))).await;
        let _answer = site.open(request("POST", "/note", &[], "7"));
        let (mut forwarded, mut probed) = (None, None);
        while forwarded.is_none() || probed.is_none() {
            let head = soon("a request and a probe", seen.recv()).await.unwrap();
            let place = if format!("{} {}", head.method, head.uri.path()) == probe {
                &mut probed
            } else {
                &mut forwarded
            };
            *place = Some(head);
        }
        let [forwarded, probed] = [forwarded.unwrap(), probed.unwrap()];
        assert_eq!(forwarded.headers["x-forwarded-host"], "api.test");
        for name in forwarded
            .headers
            .keys()
            .filter(|name| name.as_str().starts_with("x-forwarded-") || *name == "via")
        {
            assert!(probed.headers.contains_key(name), "{probe} lacks {name}");
        }
        assert_eq!(probed.headers["x-forwarded-proto"], "https");
        // The edge's end of the connection.
        assert_eq!(probed.headers["x-forwarded-for"], "127.0.0.1");
        for head in [forwarded, probed] {
            let named = head.headers.get("host").map(|host| host.to_str().unwrap());
            assert_eq!(head.uri.authority().map(|it| it.as_str()).or(named), Some("inner.test:8080"));
        }
    }
}
