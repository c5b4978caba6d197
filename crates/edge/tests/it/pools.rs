//! A route's share of its pool, and the other kinds of backend and of host.

use axum::routing::any;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use larkwire::payment::Verdict::Unavailable;
use tokio::net::{TcpListener, UnixListener};
use tonic_health::ServingStatus;

use crate::discovery::saying;
use crate::support::{Mock, Site, config, connect, folder, get, one_route, payment, request};

#[tokio::test]
async fn a_slow_route_leaves_room_for_another_routes_tiles() {
    let mut backend = Mock::start();
    let site =
        Site::start(&(one_route(&[&backend.url], "pool.max_waiting = 16") + "[[route]]\npath = '/slow'"))
            .await;
    let mut held = Vec::new();
    for _ in 0..8 {
        held.push((site.send(get("/slow")), backend.next().await));
    }
    backend.always("tile");
    assert_eq!(site.ask(get("/slow")).await.gist(), (503, Some(Unavailable)));
    assert_eq!(site.ask(request("GET", "/tile", &[("priority", "u=5")], ())).await.body, "tile");
}

#[tokio::test]
async fn one_phones_slow_requests_leave_room_for_anothers_on_their_route() {
    for other_routes in ["", "[[route]]\npath = '/other'"] {
        let mut backend = Mock::start();
        let site = Site::start(&(one_route(&[&backend.url], "pool.max_waiting = 400") + other_routes)).await;
        let mut answers: FuturesUnordered<_> =
            (0..420).map(|_| site.send(request("GET", "/slow", &[("priority", "u=1")], ()))).collect();
        let mut held = Vec::new();
        while held.len() < answers.len() {
            tokio::select! {
                exchange = backend.next() => held.push(exchange),
                Some(answer) = answers.next() => assert_eq!(answer.unwrap().gist(), (503, Some(Unavailable))),
            }
        }
        assert!(held.len() >= 125, "{}", held.len());
        backend.always("tile");
        let other = connect(site.edge.local_addr(), site.folder.path()).await.unwrap();
        let tile = other.send(request("GET", "/tile", &[("priority", "u=5")], ()));
        assert_eq!(tile.await.unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_unix_socket_carries_both_protocols() {
    for (scheme, version) in [("http", "HTTP/1.1"), ("h2c", "HTTP/2.0")] {
        let folder = folder();
        let path = folder.path().join("app.sock");
        let echo = any(async |version: http::Version, body: String| format!("{version:?} {}", body.len()));
        tokio::spawn(axum::serve(UnixListener::bind(&path).unwrap(), echo).into_future());
        let site =
            Site::start_in(folder, &one_route(&[&format!("{scheme}+unix://{}", path.display())], "")).await;
        for (request, length) in
            [(get("/"), 0), (payment(), 6), (request("PUT", "/", &[], "u".repeat(1 << 20)), 1 << 20)]
        {
            assert_eq!(site.ask(request).await.body, format!("{version} {length}"));
        }
    }
}

#[tokio::test]
async fn a_grpc_backend_is_in_its_pool_while_its_service_says_that_it_is_serving() {
    let (reporter, service) = tonic_health::server::health_reporter();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("h2c://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, tonic::service::Routes::new(service).into_axum_router()).into_future(),
    );
    let site = Site::start(&one_route(&[&url], "pool.grpc_health = 'rides.Rides'")).await;
    site.backend_is(&url, false).await;
    for (status, is_up) in [(ServingStatus::Serving, true), (ServingStatus::NotServing, false)] {
        reporter.set_service_status("rides.Rides", status).await;
        site.backend_is(&url, is_up).await;
    }
}

#[tokio::test]
async fn the_narrowest_host_wins_whatever_the_prefixes() {
    let routes = [
        ("any", "path = '/a/b'"),
        ("wide", "host = '*.Shop.test'\npath = '/a'"),
        ("narrow", "host = '*.eu.shop.test.'"),
        ("exact", "host = 'x.shop.test'"),
    ];
    let backends = routes.map(|(name, _)| saying(name));
    let settings = routes.iter().zip(&backends).map(|((name, rules), backend)| {
        format!("[pool.{name}]\nbackends = ['{}']\n[[route]]\npool = '{name}'\n{rules}\n", backend.url)
    });
    let site = Site::start(&settings.collect::<String>()).await;
    for (host, route) in [
        ("shop.test", "any"),
        ("myshop.test", "any"),
        ("eu.shop.test", "wide"),
        ("a.b.SHOP.test.:8443", "wide"),
        ("a.eu.shop.test", "narrow"),
        ("x.shop.test", "exact"),
    ] {
        assert_eq!(site.ask(get(&format!("https://{host}/a/b"))).await.body, route, "{host}");
    }
}

#[tokio::test]
async fn a_payment_keeps_its_key_when_its_host_moves_to_a_wildcard() {
    let backend = saying("paid");
    let site = Site::start(&one_route(&[&backend.url], "")).await;
    for (hosts, spelling) in [("api.test", "api.test"), ("*.test", "api.test"), ("*.test", "API.test.:443")] {
        let settings = one_route(&[&backend.url], &format!("host = '{hosts}'"));
        site.edge.reload(&config(site.folder.path(), &settings)).unwrap();
        let mut retry = payment();
        *retry.uri_mut() = format!("https://{spelling}/pay").parse().unwrap();
        assert_eq!((&*site.ask(retry).await.body, backend.requests()), ("paid", 1));
    }
}
