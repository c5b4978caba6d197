//! Fetches that several requests share, and bodies on their way into the cache.

use larkwire::Body;
use tokio::task::JoinHandle;

use crate::cache::{CACHED, PUBLIC, Rig, STALE, cache_status, response};
use crate::support::{Answer, Mock, Site, get, next_data, one_route, request};

/// Sends a request for each user, and waits until each has joined the one fetch that is under way.
async fn join(site: &Site, users: &[&str]) -> Vec<JoinHandle<Answer>> {
    let answers = users.iter().map(|user| site.send(as_user(user))).collect();
    site.metric(&format!("larkwire_cache_waiting {}", users.len() + 1)).await;
    answers
}

fn as_user(user: &str) -> http::Request<Body> {
    request("GET", "/t", &[("x-user", user)], ())
}

/// Answers the next request with the name of its user.
async fn echo_user(backend: &mut Mock, fields: &str) {
    let exchange = backend.next().await;
    let user = exchange.lines().iter().find_map(|line| line.strip_prefix("x-user: ").map(String::from));
    exchange.respond(response(200, fields, &user.unwrap())).await;
}

fn chunk(text: &str) -> String {
    format!("{:x}\r\n{text}\r\n", text.len())
}

fn chunked(start: &str) -> String {
    format!("HTTP/1.1 200 OK\r\n{PUBLIC}\r\ntransfer-encoding: chunked\r\n\r\n{}", chunk(start))
}

#[tokio::test]
async fn misses_share_one_fetch_that_its_own_client_cannot_hold_up() {
    let tile = "0123456789".repeat(400_000);
    for leaves in [false, true] {
        let (site, mut backend) = Site::with_mock(CACHED).await;
        let never_read = site.open(get("/t"));
        let exchange = backend.next().await;
        let waiting = join(&site, &["bob", "cat"]).await;
        if leaves {
            never_read.abort();
            site.metric("larkwire_cache_waiting 2").await;
        }
        exchange.respond(response(200, PUBLIC, &tile)).await;
        for answer in waiting {
            let answer = answer.await.unwrap();
            assert!(answer.body == tile && answer.headers.contains_key("age"));
            assert_eq!(cache_status(&answer), "fwd=miss; collapsed");
        }
        assert_eq!(backend.requests(), 1);
    }
}

#[tokio::test]
async fn those_who_wait_get_only_what_a_hit_would_and_otherwise_fetch_side_by_side() {
    for first in [
        response(200, "cache-control: max-age=3600", "ann"),
        response(200, &format!("{PUBLIC}\r\nset-cookie: id=ann"), "ann"),
        response(200, &format!("{PUBLIC}, no-cache\r\netag: \"1\""), "ann"),
        response(200, &format!("{PUBLIC}\r\nvary: x-user"), "ann"),
    ] {
        let (site, mut backend) = Site::with_mock(CACHED).await;
        let ann = site.send(as_user("ann"));
        let exchange = backend.next().await;
        let waiting = join(&site, &["bob", "cat"]).await;
        exchange.respond(&first).await;
        assert_eq!(ann.await.unwrap().body, "ann");
        crate::support::eventually("both fetches", async || backend.requests() == 3).await;
        for _ in 0..2 {
            echo_user(&mut backend, "cache-control: private").await;
        }
        for (answer, user) in waiting.into_iter().zip(["bob", "cat"]) {
            assert_eq!(answer.await.unwrap().body, user, "{first}");
        }
    }
}

#[tokio::test]
async fn after_an_error_that_is_one_callers_alone_one_of_those_who_wait_fetches_for_the_rest() {
    for status in [401, 500, 503] {
        let (site, mut backend) = Site::with_mock(CACHED).await;
        let ann = site.send(as_user("ann"));
        let exchange = backend.next().await;
        let waiting = join(&site, &["bob", "cat", "dan"]).await;
        exchange.respond(response(status, PUBLIC, "ann")).await;
        assert_eq!(ann.await.unwrap().body, "ann");
        let exchange = backend.next().await;
        site.metric("larkwire_cache_waiting 3").await;
        exchange.respond(response(200, PUBLIC, "tile")).await;
        for answer in waiting {
            assert_eq!(answer.await.unwrap().body, "tile");
        }
        assert_eq!(backend.requests(), 2);
    }
}

#[tokio::test]
async fn those_who_waited_for_a_fetch_that_failed_get_the_stale_response_that_allows_it() {
    let mut rig = Rig::start().await;
    rig.miss("/t", &[], "cache-control: public, max-age=1, stale-if-error=9000", "stale").await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let ann = rig.0.send(as_user("ann"));
    let exchange = rig.1.next().await;
    let waiting = join(&rig.0, &["bob", "cat"]).await;
    exchange.respond(response(503, "x: y", "")).await;
    for answer in waiting.into_iter().chain([ann]) {
        assert_eq!(answer.await.unwrap().body, "stale");
    }
    assert_eq!(rig.1.requests(), 2);
}

#[tokio::test]
async fn a_renewal_that_finds_no_room_leaves_the_stale_response() {
    let backend = Mock::start();
    let settings = format!("cache_budget = '1MiB'\n{}", one_route(&[&backend.url], CACHED));
    let mut rig = Rig(Site::start(&settings).await, backend);
    let tile = "t".repeat(60_000);
    rig.miss("/t", &[], &format!("{STALE}, stale-if-error=9000"), &tile).await;
    let mut arriving = Vec::new();
    for number in 0..20 {
        let answer = rig.0.open(get(&format!("/large/{number}")));
        let mut exchange = rig.1.next().await;
        exchange.write(format!("HTTP/1.1 200 \r\n{PUBLIC}\r\ncontent-length: 60000\r\n\r\n.")).await;
        arriving.push((answer.await.unwrap().unwrap(), exchange));
    }
    rig.miss("/t", &[], PUBLIC, &tile).await;
    let (answer, _) = rig.forward(get("/t"), &response(503, "x: y", "")).await;
    assert!(answer.status == 200 && answer.body == tile);
}

#[tokio::test]
async fn those_who_want_another_variant_share_a_second_fetch() {
    let (site, mut backend) = Site::with_mock(CACHED).await;
    let fields = format!("{PUBLIC}\r\nvary: x-user");
    let _ann = site.send(as_user("ann"));
    let exchange = backend.next().await;
    let users = ["bob", "ann", "bob", "bob"];
    let waiting = join(&site, &users).await;
    exchange.respond(response(200, &fields, "ann")).await;
    echo_user(&mut backend, &fields).await;
    for (answer, user) in waiting.into_iter().zip(users) {
        assert_eq!(answer.await.unwrap().body, user);
    }
    assert_eq!(backend.requests(), 2);
}

#[tokio::test]
async fn a_request_does_not_wait_for_ever_behind_anothers_and_a_fetch_that_all_have_left_ends() {
    let (site, mut backend) = Site::with_mock(CACHED).await;
    let left = site.open(get("/left"));
    let forsaken = backend.next().await;
    left.abort();
    let _long_poll = site.open(as_user("ann"));
    let _held = backend.next().await;
    let bob = site.send(as_user("bob"));
    echo_user(&mut backend, "cache-control: private").await;
    assert_eq!(bob.await.unwrap().body, "bob");
    forsaken.closed().await;
}

#[tokio::test]
async fn a_body_that_may_have_been_cut_is_never_stored() {
    let framed = format!("HTTP/1.1 200 OK\r\n{PUBLIC}\r\ncontent-length: 9\r\n\r\nstart");
    let unframed = format!("HTTP/1.1 200 OK\r\n{PUBLIC}\r\n\r\nstart");
    for (start, is_framed) in [(framed, true), (chunked("start"), true), (unframed, false)] {
        let (site, mut backend) = Site::with_mock(CACHED).await;
        let ann = site.open(as_user("ann"));
        let mut exchange = backend.next().await;
        let bob = join(&site, &["bob"]).await.remove(0);
        exchange.write(start).await;
        let mut body = ann.await.unwrap().unwrap().into_body();
        assert_eq!(next_data(&mut body).await, "start");
        drop(exchange);
        assert_eq!(body.bytes(99).await.is_err(), is_framed);
        echo_user(&mut backend, PUBLIC).await;
        assert_eq!(bob.await.unwrap().body, "bob");
    }
}

#[tokio::test]
async fn a_slow_body_reaches_its_client_as_it_comes_and_is_stored_unless_it_outgrows_the_limit_or_has_trailers()
 {
    let mut backend = Mock::start();
    let site = Site::start(&format!("cache_budget = '1MiB'\n{}", one_route(&[&backend.url], CACHED))).await;
    let long = "0123456789".repeat(7000);
    for (rest, trailers) in [(&*long, ""), ("end", "x-sum: 7\r\n"), ("end", "")] {
        let opened = site.open(get("/t"));
        let mut exchange = backend.next().await;
        exchange.write(chunked("start")).await;
        let mut opened = opened.await.unwrap().unwrap();
        assert_eq!(next_data(opened.body_mut()).await, "start");
        let answer = tokio::spawn(Answer::read(opened));
        exchange.respond(format!("{}0\r\n{trailers}\r\n", chunk(rest))).await;
        let answer = answer.await.unwrap();
        assert!(answer.body == rest && answer.trailers.is_none() == trailers.is_empty());
    }
    let hit = site.ask(get("/t")).await;
    assert!(hit.body == "startend" && hit.headers["content-length"] == "8");
}

#[tokio::test]
async fn a_scan_of_ten_times_the_budget_stays_within_it_and_leaves_the_popular_tiles() {
    let mut backend = Mock::start();
    let site = Site::start(&format!("cache_budget = '1MiB'\n{}", one_route(&[&backend.url], CACHED))).await;
    let mut exchanges = backend.take_exchanges();
    tokio::spawn(async move {
        while let Some(exchange) = exchanges.recv().await {
            exchange.respond(response(200, PUBLIC, &"x".repeat(20_000))).await;
        }
    });
    let popular = || (0..10).map(|tile| get(&format!("/popular/{tile}")));
    for request in popular().chain(popular()).chain((0..500).map(|tile| get(&format!("/scan/{tile}")))) {
        assert_eq!(site.ask(request).await.body.len(), 20_000);
    }
    for request in popular() {
        assert_eq!(cache_status(&site.ask(request).await), "hit");
    }
    let metrics = site.admin("/metrics").await;
    let bytes = metrics.lines().find_map(|line| line.strip_prefix("larkwire_cache_bytes ")?.parse().ok());
    assert!((700_000..=1 << 20).contains(&bytes.unwrap_or(0u64)), "{bytes:?}");
}
