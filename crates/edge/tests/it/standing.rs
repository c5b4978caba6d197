//! Which backends get requests while some are new, ejected or removed, and how many places streams may take.

use std::time::Duration;

use larkwire_edge::{Config, Edge};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::discovery::saying;
use crate::support::{
    Mock, PREAMBLE, Site, config, connect, eventually, folder, get, one_route, payment, request, with,
};

/// Takes connections, and says nothing.
fn frozen() -> (std::net::TcpListener, String) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// A URL for `backend` at which each connection begins with a wait.
async fn slowed(backend: &Mock) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let slow = format!("http://{}", listener.local_addr().unwrap());
    let behind = backend.url.replace("http://", "");
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&behind).await.unwrap();
            tokio::spawn(async move {
                sleep(Duration::from_millis(300)).await;
                tokio::io::copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    slow
}

/// The status of a payment that comes just after a reload has added a frozen canary.
async fn pay_beside_a_new_canary(check: &str) -> u16 {
    let stable = saying("stable");
    let (_listener, next) = frozen();
    let before = format!(
        "[pool.main]\nbackends = ['{}']\n[[route]]\npool = 'main'\nhead_timeout = '5s'\n",
        stable.url
    );
    let site = Site::start(&before).await;
    let after = format!(
        "{before}[[route.canary]]\npool = 'next'\npercent = 100\n[pool.next]\nbackends = ['{next}']\n{check}"
    );
    site.edge.reload(&config(site.folder.path(), &after)).unwrap();
    site.ask(payment()).await.status
}

#[tokio::test]
async fn a_new_canary_gets_no_payment_before_it_has_passed_its_health_check() {
    assert_eq!(pay_beside_a_new_canary("health_path = '/health'").await, 200);
}

#[tokio::test]
#[should_panic(expected = "known bug F1043")]
async fn nor_does_a_frozen_one_that_has_no_health_check() {
    assert_eq!(pay_beside_a_new_canary("").await, 200, "known bug F1043");
}

#[tokio::test]
async fn writes_to_a_wholly_new_list_wait_for_the_backend_that_passes_its_health_check() {
    let old = saying("old");
    let (_listener, frozen) = frozen();
    let slow = slowed(&old).await;
    let rules = "pool.health_path = '/health'\nhead_timeout = '20s'";
    let site = Site::start(&one_route(&[&old.url], rules)).await;
    site.edge.reload(&config(site.folder.path(), &one_route(&[&frozen, &slow], rules))).unwrap();
    for answer in [(); 4].map(|()| site.send(request("POST", "/", &[], "here"))) {
        assert_eq!(answer.await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn a_renamed_canary_keeps_its_users() {
    let (stable, canary) = (saying("stable"), saying("canary"));
    let settings = format!(
        "[pool.main]\nbackends = ['{}']\n[pool.next]\nbackends = ['{}']\nhealth_path = '/health'\n\
         [[route]]\npool = 'main'\n[[route.canary]]\npool = 'next'\npercent = 100",
        stable.url,
        slowed(&canary).await
    );
    let site = Site::start(&settings).await;
    let write = || site.ask(request("POST", "/", &[], "here"));
    eventually("its first probe", async || write().await.body == "canary").await;
    site.edge.reload(&config(site.folder.path(), &settings.replace("next", "beta"))).unwrap();
    assert_eq!(write().await.body, "canary");
}

/// How many of four payments end as unknown just after a take-over. The old edge has had `earlier` ones.
async fn doubts_after_a_take_over(backends: &[&str], earlier: usize) -> usize {
    let settings = one_route(backends, "head_timeout = '5s'");
    let folder = folder();
    let old = Edge::take_over(config(folder.path(), &settings), || ()).await.unwrap();
    let address = old.local_addr();
    let numbered = |number| with(payment(), &[("idempotency-key", &format!("the-key-of-payment-{number}"))]);
    for number in 4..4 + earlier {
        connect(address, folder.path()).await.unwrap().send(numbered(number)).await.unwrap();
    }
    let text = PREAMBLE.replace("127.0.0.1:0", &address.to_string()) + &settings;
    let _heir = Edge::take_over(Config::parse(&text, folder.path()).unwrap(), || ()).await.unwrap();
    let phone = connect(address, folder.path()).await.unwrap();
    let mut doubts = 0;
    for number in 0..4 {
        doubts += usize::from(phone.send(numbered(number)).await.unwrap().status() == 504);
    }
    doubts
}

#[tokio::test]
async fn a_new_edge_sends_no_payment_to_a_frozen_backend() {
    let healthy = saying("paid");
    let (_listener, frozen) = frozen();
    assert_eq!(doubts_after_a_take_over(&[&frozen, &healthy.url], 0).await, 0);
}

#[tokio::test]
#[should_panic(expected = "known bug F1042")]
async fn nor_to_one_with_no_peer_and_no_health_check() {
    let (_listener, frozen) = frozen();
    assert_eq!(doubts_after_a_take_over(&[&frozen], 0).await, 0, "known bug F1042");
}

#[tokio::test]
async fn a_new_edge_sends_no_payment_to_a_lone_backend_that_the_old_one_had_taken_out() {
    let (_listener, frozen) = frozen();
    assert_eq!(doubts_after_a_take_over(&[&frozen], 2).await, 0);
}

#[tokio::test]
async fn a_new_edge_sends_no_write_to_a_backend_that_the_old_one_knew_to_be_silent() {
    let (_listener, frozen) = frozen();
    let settings = one_route(&[&frozen], "pool.health_path = '/health'\nhead_timeout = '5s'");
    let folder = folder();
    let old = Edge::take_over(config(folder.path(), &settings), || ()).await.unwrap();
    let address = old.local_addr();
    let write = async || {
        let phone = connect(address, folder.path()).await.unwrap();
        phone.send(request("POST", "/", &[], "here")).await.unwrap().status()
    };
    while write().await != 503 {}
    let text = PREAMBLE.replace("127.0.0.1:0", &address.to_string()) + &settings;
    let _heir = Edge::take_over(Config::parse(&text, folder.path()).unwrap(), || ()).await.unwrap();
    old.next_call().await;
    assert_eq!(write().await, 503);
}

#[tokio::test]
async fn a_canary_is_not_proven_by_a_pool_with_another_server_name() {
    let mut ingress = Mock::start();
    let mut exchanges = ingress.take_exchanges();
    tokio::spawn(async move {
        let mut hung = Vec::new();
        while let Some(exchange) = exchanges.recv().await {
            match String::from_utf8_lossy(&exchange.head).contains("hung.test") {
                true => hung.push(exchange),
                false => drop(exchange.ok("canary").await),
            }
        }
    });
    let stable = saying("stable");
    // The mock would answer `/health` by itself, for any host.
    let settings = format!(
        "[pool.main]\nbackends = ['{}']\n[pool.well]\nbackends = ['{}']\nhealth_path = '/alive'\n\
         server_name = 'well.test'\n[[route]]\npool = 'main'\n[[route.canary]]\npool = 'well'\npercent = 100",
        stable.url, ingress.url
    );
    let site = Site::start(&settings).await;
    let write = || site.ask(request("POST", "/", &[], "here"));
    eventually("its first probe", async || write().await.body == "canary").await;
    site.edge.reload(&config(site.folder.path(), &settings.replace("well", "hung"))).unwrap();
    assert_eq!(site.ask(payment()).await.body, "stable");
}

#[tokio::test]
async fn a_frozen_backend_stays_out_when_its_pool_gets_another_server_name() {
    let play = async |is_reload: bool| {
        let (_listener, frozen) = frozen();
        let settings =
            |name| one_route(&[&frozen], &format!("pool.server_name = '{name}'\nhead_timeout = '5s'"));
        let folder = folder();
        let old = Edge::take_over(config(folder.path(), &settings("a.test")), || ()).await.unwrap();
        let address = old.local_addr();
        let write = async || {
            let phone = connect(address, folder.path()).await.unwrap();
            phone.send(request("POST", "/", &[], "here")).await.unwrap().status()
        };
        while write().await != 503 {}
        let mut _heir = None;
        if is_reload {
            old.reload(&config(folder.path(), &settings("b.test"))).unwrap();
        } else {
            let text = PREAMBLE.replace("127.0.0.1:0", &address.to_string()) + &settings("b.test");
            _heir = Some(Edge::take_over(Config::parse(&text, folder.path()).unwrap(), || ()).await.unwrap());
            old.next_call().await;
        }
        write().await.as_u16()
    };
    assert_eq!(tokio::join!(play(true), play(false)), (503, 503));
}

#[tokio::test]
async fn a_backend_that_another_server_name_cures_comes_back() {
    let mut ingress = Mock::start();
    let mut exchanges = ingress.take_exchanges();
    tokio::spawn(async move {
        let mut hung = Vec::new();
        while let Some(exchange) = exchanges.recv().await {
            match String::from_utf8_lossy(&exchange.head).contains("hung.test") {
                true => hung.push(exchange),
                false => drop(exchange.ok("paid").await),
            }
        }
    });
    let rules = "pool.server_name = 'hung.test'\npool.health_path = '/alive'";
    let settings = one_route(&[&ingress.url], rules);
    let site = Site::start(&settings).await;
    for number in 0.. {
        let key = format!("the-key-of-payment-{number}");
        if site.ask(with(payment(), &[("idempotency-key", &key)])).await.status == 503 {
            break;
        }
    }
    site.edge.reload(&config(site.folder.path(), &settings.replace("hung", "well"))).unwrap();
    eventually("its return", async || site.ask(payment()).await.body == "paid").await;
}

/// The status of a write to a pool that shares its URL with a hung one, and gets this `name` in a take-over.
async fn write_beside_a_hung_pool(name: &str) -> u16 {
    // It answers only `/well`, and so no probe.
    let ingress = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", ingress.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = ingress.accept().await {
            tokio::spawn(async move {
                let mut start = [0; 10];
                stream.read_exact(&mut start).await?;
                if &start == b"POST /well" {
                    stream.write_all(b"HTTP/1.1 200 \r\ncontent-length: 0\r\n\r\n").await?;
                }
                stream.read_to_end(&mut Vec::new()).await
            });
        }
    });
    let settings = format!(
        "[pool.hung]\nbackends = ['{url}']\n[pool.well]\nbackends = ['{url}']\n\
         [[route]]\npath = '/hung'\npool = 'hung'\nhead_timeout = '5s'\n[[route]]\npool = 'well'\n"
    );
    let folder = folder();
    let old = Edge::take_over(config(folder.path(), &settings), || ()).await.unwrap();
    let address = old.local_addr();
    let send =
        async |request| connect(address, folder.path()).await.unwrap().send(request).await.unwrap().status();
    while send(request("POST", "/hung", &[], "here")).await != 503 {}
    let settings = settings.replace("well", name);
    let text = PREAMBLE.replace("127.0.0.1:0", &address.to_string()) + &settings;
    let _heir = Edge::take_over(Config::parse(&text, folder.path()).unwrap(), || ()).await.unwrap();
    old.next_call().await;
    send(request("POST", "/well", &[], "here")).await.as_u16()
}

#[tokio::test]
async fn a_new_edge_does_not_hold_one_pools_failure_against_another_at_the_same_url() {
    assert_eq!(write_beside_a_hung_pool("well").await, 200);
}

#[tokio::test]
async fn nor_against_one_that_is_renamed() {
    assert_eq!(write_beside_a_hung_pool("sound").await, 200);
}

#[tokio::test]
async fn event_streams_leave_a_place_for_a_payment() {
    let (site, mut backend) = Site::with_mock("pool.max_open = 8").await;
    let mut exchanges = backend.take_exchanges();
    tokio::spawn(async move {
        let mut open = Vec::new();
        while let Some(mut exchange) = exchanges.recv().await {
            if exchange.head.starts_with(b"GET") {
                exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n").await;
                open.push(exchange);
            } else {
                exchange.ok("paid").await;
            }
        }
    });
    let mut streams = Vec::new();
    for _ in 0..8 {
        streams.push(site.phone.send(with(get("/"), &[("accept", "text/event-stream")])).await.unwrap());
    }
    assert_eq!(streams.iter().filter(|it| it.status() == 200).count(), 3);
    assert_eq!(site.ask(payment()).await.body, "paid");
}

#[tokio::test]
async fn a_stream_goes_to_the_backend_that_has_a_place_for_it() {
    let (mut one, mut other) = (Mock::start(), Mock::start());
    let site = Site::start(&one_route(&[&one.url, &other.url], "pool.max_open = 8")).await;
    // A long poll makes its backend the second choice.
    let _poll = site.open(request("POST", "/", &[], "any news?"));
    let _polled = tokio::select! { it = one.next() => it, it = other.next() => it };
    let mut open = Vec::new();
    // One connection may have three at each.
    for _ in 0..6 {
        let mut opened = site.open(request("GET", "/", &[("accept", "text/event-stream")], ()));
        let mut exchange = tokio::select! {
            it = one.next() => it,
            it = other.next() => it,
            _ = &mut opened => panic!("refused with {} open", open.len()),
        };
        exchange.write("HTTP/1.1 200 \r\ntransfer-encoding: chunked\r\n\r\n").await;
        open.push((exchange, opened.await.unwrap().unwrap()));
    }
}

#[tokio::test]
async fn a_removed_pools_open_requests_are_counted_until_they_end() {
    let mut old = Mock::start();
    let new = saying("new");
    let site = Site::start(&one_route(&[&old.url], "")).await;
    let download = site.open(request("GET", "/", &[], ()));
    let mut exchange = old.next().await;
    exchange.write("HTTP/1.1 200 \r\ncontent-length: 2\r\n\r\no").await;
    let download = download.await.unwrap().unwrap();
    let moved = format!("[pool.green]\nbackends = ['{}']\n[[route]]\n", new.url);
    site.edge.reload(&config(site.folder.path(), &moved)).unwrap();
    assert_eq!(site.ask(get("/")).await.body, "new");
    let series = |name| format!("larkwire_backend_{name}{{backend=\"{}\",pool=\"main\"}}", old.url);
    eventually("its removal", async || !site.admin("/metrics").await.contains(&series("up"))).await;
    sleep(Duration::from_millis(300)).await;
    assert!(site.admin("/metrics").await.contains(&(series("open") + " 1")));
    exchange.write("k").await;
    assert_eq!(download.into_body().bytes(2).await.unwrap(), "ok");
    eventually("its end", async || !site.admin("/metrics").await.contains(&series("open"))).await;
}

/// Answers one request on each connection, with what `answer` makes of its head. `None` closes the connection.
fn serve(
    listener: TcpListener,
    answer: impl Fn(&str) -> Option<(u16, &'static str)> + Copy + Send + 'static,
) {
    tokio::spawn(async move {
        while let Ok((mut tcp, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut head = String::new();
                while !head.ends_with("\r\n\r\n") {
                    head.push(tcp.read_u8().await.ok()?.into());
                }
                let (status, body) = answer(&head)?;
                let length = body.len();
                let text = format!(
                    "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
                );
                tcp.write_all(text.as_bytes()).await.ok()
            });
        }
    });
}

/// A port that refuses connections until it listens.
fn vacant() -> (tokio::net::TcpSocket, String) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket, url)
}

/// As nginx does with `return 444` in its default server. It finds fault with `/bad` before it looks at the host.
fn serve_one_host(socket: tokio::net::TcpSocket, name: &'static str) {
    serve(socket.listen(128).unwrap(), move |head| match head.starts_with("GET /bad ") {
        true => Some((400, "")),
        false => head.contains("\r\nhost: api.test\r\n").then_some((200, name)),
    });
}

async fn ask_for_host(site: &Site, host: &str, path: &str) {
    site.send_http1(&format!("GET {path} HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n\r\n"))
        .await
        .unwrap();
}

async fn until_answered_by(site: &Site, name: &str) {
    eventually(name, async || site.ask(get("/")).await.body == name).await;
}

#[tokio::test]
async fn a_backend_that_starts_late_is_probed_with_a_host_that_its_peer_serves() {
    let [(early, early_url), (late, late_url)] = [vacant(), vacant()];
    serve_one_host(early, "early");
    let site = Site::start(&one_route(&[&early_url, &late_url], "")).await;
    for _ in 0..2 {
        assert_eq!(site.ask(get("/")).await.body, "early");
    }
    site.backend_is(&late_url, false).await;
    serve_one_host(late, "late");
    until_answered_by(&site, "late").await;
}

#[tokio::test]
async fn a_strangers_host_keeps_no_backend_out() {
    for path in ["/", "/bad"] {
        let [(one, one_url), (other, other_url)] = [vacant(), vacant()];
        serve_one_host(one, "one");
        serve_one_host(other, "other");
        let site = Site::start(&one_route(&[&one_url, &other_url], "")).await;
        for _ in 0..2 {
            ask_for_host(&site, "stranger.test", path).await;
        }
        // With no host served yet, the stranger's is the only guess.
        eventually("two failed probes", async || {
            ask_for_host(&site, "stranger.test", "/").await;
            let metrics = site.admin("/metrics").await;
            metrics.lines().filter(|it| it.starts_with("larkwire_backend_up{") && it.ends_with(" 0")).count()
                == 2
        })
        .await;
        // The first to return takes all requests, so the other has none to learn from.
        let first = if site.ask(get("/")).await.body == "one" { &one_url } else { &other_url };
        site.backend_is(first, true).await;
        until_answered_by(&site, "one").await;
        until_answered_by(&site, "other").await;
    }
}

const STICKY: &str = "pool.sticky = true\npool.sticky_by = 'x-device'";

async fn ask_as(site: &Site, device: usize, path: &str) -> crate::support::Answer {
    site.ask(request("GET", path, &[("x-device", &device.to_string())], ())).await
}

#[tokio::test]
async fn a_sticky_client_stays_with_a_backend_that_closes_a_kept_connection() {
    let (mut one, mut other) = (Mock::start(), Mock::start());
    let site = Site::start(&one_route(&[&one.url, &other.url], STICKY)).await;
    let first = site.send(get("/"));
    let (exchange, is_at_one) =
        tokio::select! { it = one.next() => (it, true), it = other.next() => (it, false) };
    let (mut home, mut away) = if is_at_one { (one, other) } else { (other, one) };
    away.always("away");
    exchange.ok("home").await;
    first.await.unwrap();
    let second = site.send(get("/"));
    drop(home.next().await);
    home.always("home");
    assert_eq!(second.await.unwrap().body, "home");
}

#[tokio::test]
async fn a_sticky_read_goes_elsewhere_once_a_new_connection_has_broken() {
    let (mut one, mut other) = (Mock::start(), Mock::start());
    let site = Site::start(&one_route(&[&one.url, &other.url], STICKY)).await;
    let first = site.send(get("/"));
    let (exchange, is_at_one) =
        tokio::select! { it = one.next() => (it, true), it = other.next() => (it, false) };
    let (mut home, mut away) = if is_at_one { (one, other) } else { (other, one) };
    away.always("away");
    exchange.ok("home").await;
    first.await.unwrap();
    tokio::spawn(async move {
        loop {
            drop(home.next().await);
        }
    });
    // The first meets a kept connection, and the second a new one.
    for _ in 0..2 {
        assert_eq!(site.ask(get("/")).await.body, "away");
    }
}

#[tokio::test]
async fn a_sticky_pool_ejects_a_backend_for_many_clients_errors_and_not_for_one_clients() {
    let [(one, one_url), (other, other_url)] = [vacant(), vacant()];
    for (socket, name) in [(one, "one"), (other, "other")] {
        serve(socket.listen(128).unwrap(), move |head| {
            let fails = head.starts_with("GET /bug ") || head.starts_with(&format!("GET /{name} "));
            Some((if fails { 500 } else { 200 }, name))
        });
    }
    let site = Site::start(&one_route(&[&one_url, &other_url], STICKY)).await;
    // A busy machine may have a backend ejected for a moment, but errors would keep it out.
    let both_serve = async || {
        let mut homes = std::collections::BTreeSet::new();
        for device in 1..40 {
            for _ in 0..3 {
                assert_eq!(ask_as(&site, 0, "/bug").await.status, 500);
            }
            homes.insert(ask_as(&site, device, "/").await.body);
            sleep(Duration::from_millis(5)).await;
        }
        homes.len() == 2
    };
    let home = ask_as(&site, 0, "/").await.body;
    both_serve().await;
    let mut calm_rounds = 0;
    eventually("a pool that stays whole", async || {
        let is_calm = both_serve().await && ask_as(&site, 0, "/bug").await.body == home;
        calm_rounds = if is_calm { calm_rounds + 1 } else { 0 };
        calm_rounds == 5
    })
    .await;
    eventually("an ejection", async || {
        let mut statuses = Vec::new();
        for device in 1..40 {
            statuses.push(ask_as(&site, device, "/one").await.status);
        }
        !statuses.contains(&500)
    })
    .await;
}

#[tokio::test]
async fn a_take_over_needs_only_the_pools_that_the_old_edge_reaches() {
    let play = async |is_old_backend_up: bool, rules: &str| {
        let [(old_backend, old_url), (_nothing, wrong_url)] = [vacant(), vacant()];
        if is_old_backend_up {
            serve(old_backend.listen(128).unwrap(), |_| Some((200, "")));
        }
        let site = Site::start(&one_route(&[&old_url], rules)).await;
        assert_eq!(site.ask(get("/")).await.status == 200, is_old_backend_up);
        let address = site.edge.local_addr().to_string();
        let text = PREAMBLE.replace("127.0.0.1:0", &address) + &one_route(&[&wrong_url], rules);
        let heir = Edge::take_over(Config::parse(&text, site.folder.path()).unwrap(), || ()).await;
        if is_old_backend_up {
            let error = format!("{:?}", heir.err().expect("it took over"));
            assert!(error.contains("pool `main`"), "{error}");
            assert_eq!(site.ask(get("/")).await.status, 200);
        } else {
            heir.unwrap();
        }
    };
    let checked = "pool.health_path = '/health'";
    tokio::join!(play(true, ""), play(true, checked), play(false, ""), play(false, checked));
}
