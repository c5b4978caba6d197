//! The order in which waiting requests are sent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use http::Request;
use larkwire::{Body, Outcome, Timeouts, UrgencyHandle};

use crate::world::{World, get, ok, pass, slowly};

fn numbered(number: u32, priority: &str) -> Request<Body> {
    Request::get(format!("https://api.test/{number}"))
        .header("priority", priority)
        .body(Body::empty())
        .unwrap()
}

fn numbers_seen(world: &World) -> Vec<u32> {
    world.seen().iter().filter_map(|(_, head)| head.uri.path()[1..].parse().ok()).collect()
}

#[tokio::test(start_paused = true)]
async fn what_waited_out_an_outage_is_sent_rides_first_and_then_the_newest_tiles() {
    for is_connected in [false, true] {
        let mut world = World::new(1, async |_, _| ok());
        let phone = if is_connected { world.connected_phone().await } else { world.phone() };
        world.kill(0);
        if is_connected {
            // The connection lasts until the middle of the wait.
            drop(phone.fetch(get()));
            pass(6000).await;
        }
        let mut fetches = Vec::new();
        for number in 0..400 {
            fetches.push(phone.fetch(numbered(number, if number % 10 == 9 { "u=1" } else { "u=5" })));
            pass(20).await;
        }
        world.start(0);
        join_all(fetches).await.into_iter().for_each(|fetched| assert_eq!(fetched.unwrap().unwrap(), "ok"));

        let order = numbers_seen(&world);
        assert!(
            order.is_sorted_by_key(|number| if number % 10 == 9 { (0, *number) } else { (1, 400 - number) }),
            "{order:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn requests_get_their_streams_in_order_though_the_oldest_are_not_being_polled() {
    let world = World::new(1, async |_, _| ok());
    let connection = world.connected_phone().await.client.connection().unwrap();
    let mut early: Vec<_> =
        (0..1000).map(|number| Box::pin(connection.send(numbered(number, "u=1")))).collect();
    early.iter_mut().for_each(|send| assert!(send.now_or_never().is_none()));
    pass(500).await;

    connection.send(numbered(1000, "u=1")).await.unwrap();
    assert_eq!(numbers_seen(&world), Vec::from_iter(0..=1000));
    assert!(join_all(early).await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_gives_up_waiting_for_a_stream_is_never_sent() {
    let mut world = World::new(1, slowly);
    let mut config = larkwire::proto::Config::server();
    config.quic.bidi_streams = 512;
    world.start_with(0, |builder| builder.protocol(config));
    let connection = world.connected_phone().await.client.connection().unwrap();
    let ahead: Vec<_> =
        (0..600).map(|number| tokio::spawn(connection.send(numbered(number, "u=1")))).collect();
    pass(1).await;
    assert!(connection.send(numbered(600, "u=1")).now_or_never().is_none());
    let mut hasty = numbered(601, "u=1");
    hasty.extensions_mut().insert(Timeouts { head: Duration::from_millis(50), ..Timeouts::default() });
    assert_eq!(connection.send(hasty).await.unwrap_err().outcome(), Outcome::NotProcessed);

    join_all(ahead).await.into_iter().for_each(|sent| drop(sent.unwrap().unwrap()));
    pass(2000).await;
    assert_eq!(world.seen().len(), 600);
}

fn sized(bytes: usize) -> http::Response<Body> {
    static ZEROS: [u8; 400_000] = [0; 400_000];
    http::Response::new(bytes::Bytes::from_static(&ZEROS[..bytes]).into())
}

#[tokio::test(start_paused = true)]
async fn a_pan_overtakes_the_last_one_once_that_is_made_less_urgent() {
    let world = World::new(1, async |_, _| sized(100_000));
    let client = world.phone().client;
    let pan = |numbers: std::ops::Range<u32>, urgency: &UrgencyHandle| {
        join_all(numbers.map(|number| {
            let mut tile = numbered(number, "u=5");
            tile.extensions_mut().insert(urgency.clone());
            let client = client.clone();
            tokio::spawn(async move {
                let response = client.send(tile);
                assert_eq!(
                    response.await.unwrap().into_body().bytes(usize::MAX).await.unwrap().len(),
                    100_000
                );
                tokio::time::Instant::now()
            })
        }))
    };
    let stale = UrgencyHandle::default();
    let old = pan(0..100, &stale);
    while world.seen().len() < 100 {
        pass(1).await;
    }
    pass(60).await;
    let new = pan(100..105, &UrgencyHandle::default());
    stale.set(7);

    let shown = new.await.into_iter().map(Result::unwrap).max().unwrap();
    let overtaken = old.await.into_iter().filter(|ended| *ended.as_ref().unwrap() > shown).count();
    assert!(overtaken > 50, "{overtaken}");
}

#[tokio::test(start_paused = true)]
async fn unmarked_reads_pass_a_flood_of_unread_responses_whose_paths_are_not_alike() {
    let world = World::new(
        1,
        async |_, request: Request<Body>| {
            if request.uri().path().starts_with("/maps") { sized(135_000) } else { ok() }
        },
    );
    let connection = world.connected_phone().await.client.connection().unwrap();
    let download = |number: u32| {
        let name: String = number.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect();
        let request = Request::get(format!("https://api.test/maps/{name}")).body(Body::empty()).unwrap();
        tokio::spawn(connection.send(request))
    };
    let unread: Vec<_> = (0..1200).map(download).collect();
    pass(5000).await;
    for _ in 0..50 {
        tokio::time::timeout(Duration::from_secs(1), connection.send(get())).await.unwrap().unwrap();
    }
    assert!(!unread[1199].is_finished(), "the flood had streams to spare");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug R37")]
async fn an_unmarked_read_passes_unread_responses_that_were_asked_for_one_at_a_time() {
    let mut world = World::new(1, async |_, request: Request<Body>| match request.uri().path() {
        "/tiles/1" | "/0" => ok(),
        _ => sized(135_000),
    });
    let mut config = larkwire::proto::Config::server();
    config.quic.bidi_streams = 100;
    world.start_with(0, |builder| builder.protocol(config));
    let connection = world.connected_phone().await.client.connection().unwrap();
    let mut unread = Vec::new();
    for length in 1..=120 {
        let request = Request::get(format!("https://api.test/maps/{}", "a".repeat(length)));
        unread.push(tokio::spawn(connection.send(request.body(Body::empty()).unwrap())));
        pass(200).await;
    }
    let soon = |request| tokio::time::timeout(Duration::from_secs(5), connection.send(request));
    soon(numbered(0, "u=1")).await.expect("a marked read passes").unwrap();
    assert!(soon(get()).await.is_ok(), "known bug R37");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1281")]
async fn unread_responses_bring_a_phone_little_over_32_mib() {
    let world = World::new(1, async |_, _| sized(300_000));
    let phone = world.connected_phone().await;
    let bytes = Arc::new(AtomicUsize::new(0));
    let counted = bytes.clone();
    phone.radio.set_tap(move |_, datagram| _ = counted.fetch_add(datagram.len(), Ordering::Relaxed));
    let mut unread = Vec::new();
    for number in 0..600 {
        unread.push(phone.client.send(numbered(number, "u=5")).await.unwrap());
    }
    pass(60_000).await;
    let mib = bytes.load(Ordering::Relaxed) >> 20;
    assert!(mib < 40, "known bug F1281: {mib} MiB");
}

#[tokio::test(start_paused = true)]
async fn a_small_unmarked_response_passes_large_ones_whatever_its_path() {
    for path in ["/ride", "/tiles/99"] {
        let world = World::new(1, move |_, request: Request<Body>| async move {
            if request.uri().path() == path { ok() } else { sized(100_000) }
        });
        let phone = world.connected_phone().await;
        let fetch = |path: &str| {
            phone.fetch(Request::get(format!("https://api.test{path}")).body(Body::empty()).unwrap())
        };
        let large = Vec::from_iter((10..70).map(|number| fetch(&format!("/tiles/{number}"))));
        for _ in 0..2 {
            let small = tokio::time::timeout(Duration::from_millis(200), fetch(path)).await;
            assert_eq!(small.expect(path).unwrap().unwrap(), "ok");
            assert!(!large.iter().any(|fetch| fetch.is_finished()), "{path}");
            pass(500).await;
        }
    }
}
