//! The tests of `limits` and `lifecycle` that do not depend on QUIC, on real sockets and over each protocol.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, select_all};
use http::{Request, Response};
use http_body::Frame;
use larkwire::Body;
use larkwire::proto::Config;
use larkwire::server::Protocol;
use tokio::time::{sleep, timeout};

use crate::phones::{Failure, Phone};
use crate::raw::{Edge, MIB, SECOND};
use crate::support::*;

macro_rules! over {
    ($($module:ident: $protocol:ident),* => $tests:tt) => { $(over!($module, $protocol, $tests);)* };
    ($module:ident, $protocol:ident, [$($test:ident,)*]) => {
        mod $module {
            $(#[tokio::test]
            async fn $test() {
                tokio::time::timeout(150 * super::SECOND, super::$test(super::Protocol::$protocol)).await.unwrap();
            })*
        }
    };
}

over!(http3: Http3, http2: Http2, http1: Http1 => [
    connections_are_refused_before_the_budget_is_broken_and_admitted_again_after,
    behind_a_slow_backend_tiles_are_shed_before_rides,
    a_reader_that_stops_holds_back_its_source_and_is_cut_off_in_time,
    a_worker_that_cannot_keep_up_sheds_bulk_requests_as_not_processed,
    in_a_full_budget_silent_connections_make_way_and_a_quiet_event_stream_stays,
    uploads_that_nobody_reads_stay_within_the_budget,
    uploads_that_arrive_together_pass_the_budget_at_no_moment,
    a_connection_that_has_closed_holds_nothing,
    a_drain_under_load_fails_no_request_that_was_sent,
    a_drain_closes_what_outlasts_its_grace,
    dropping_a_server_fails_open_requests_at_once,
    a_service_that_panics_fails_that_request_and_no_other,
]);

over!(http3_streams: Http3, http2_streams: Http2 => [
    one_phones_tiles_are_shed_before_its_rides_or_another_phones,
    streams_opened_and_reset_at_once_start_bounded_work,
]);

fn used(edge: &Edge) -> u64 {
    let stats = edge.server.stats();
    stats.memory_reserved + stats.memory_lent
}

/// Connects until the server refuses one, or closes one to make way.
async fn fill(edge: &Edge, protocol: Protocol) -> Vec<Phone> {
    let mut phones = Vec::new();
    while edge.server.stats().evicted_connections == 0
        && let Ok(phone) = edge.try_phone(protocol).await
    {
        phones.push(phone);
    }
    phones
}

/// Waits until each of so many requests has reached the service or been shed.
async fn all_judged(edge: &Edge, count: u64) {
    until("every request to be judged", || {
        let stats = edge.server.stats();
        stats.requests + stats.shed_bulk + stats.shed_interactive >= count
    })
    .await;
}

async fn connections_are_refused_before_the_budget_is_broken_and_admitted_again_after(protocol: Protocol) {
    let edge = Edge::start(echo(), |builder| builder.memory_budget(4 * MIB));
    let mut phones = fill(&edge, protocol).await;
    let stats = edge.server.stats();
    assert!(phones.len() >= 8 && stats.memory_reserved <= 3 * MIB as u64, "{stats:?}");
    for phone in phones.iter_mut().rev().take(4) {
        assert_eq!(phone.fetch(post(vec![1; 200_000])).await.unwrap().len(), 200_000);
    }
    drop(phones);
    until("their memory to return", || used(&edge) < MIB as u64).await;
    assert_eq!(edge.phone(protocol).await.fetch(post("served")).await.unwrap(), "served");
}

async fn behind_a_slow_backend_tiles_are_shed_before_rides(protocol: Protocol) {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder.memory_budget(8 * MIB));
    let (rider, mut tiles) = (edge.phone(protocol).await, Vec::new());
    let heavy = || {
        let mut tile = with_urgency(5);
        tile.headers_mut().insert("x-padding", "p".repeat(20_000).parse().unwrap());
        tile
    };
    for phone in fill(&edge, protocol).await {
        tiles.push(phone.spawn(heavy()));
    }
    all_judged(&edge, tiles.len() as u64).await;
    let ride = rider.spawn(with_urgency(1));
    all_judged(&edge, tiles.len() as u64 + 1).await;
    let stats = edge.server.stats();
    assert!(stats.shed_bulk > 0 && stats.shed_interactive == 0, "{stats:?}");
    for _ in 0..stats.requests {
        requests.recv().await.unwrap().1.send(Response::default()).unwrap();
    }
    ride.await.unwrap().unwrap();
    assert_all_shed(join_all(tiles).await.into_iter().filter_map(|it| it.unwrap().err()), stats.shed_bulk);
}

fn assert_all_shed(failures: impl Iterator<Item = Failure>, count: u64) {
    assert_eq!(failures.inspect(|failure| assert_eq!(*failure, Failure::NotProcessed)).count() as u64, count);
}

async fn one_phones_tiles_are_shed_before_its_rides_or_another_phones(protocol: Protocol) {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder.memory_budget(6 * MIB));
    let (greedy, modest) = (edge.phone(protocol).await, edge.phone(protocol).await);
    let tiles: Vec<_> = (0..400).map(|_| greedy.share().unwrap().spawn(with_urgency(5))).collect();
    all_judged(&edge, 400).await;
    let others = [greedy.share().unwrap().spawn(with_urgency(1)), modest.spawn(with_urgency(5))];
    all_judged(&edge, 402).await;
    let stats = edge.server.stats();
    assert!(stats.shed_bulk > 200 && stats.memory_lent < 3 * MIB as u64, "{stats:?}");
    for _ in 0..stats.requests {
        requests.recv().await.unwrap().1.send(Response::default()).unwrap();
    }
    assert!(join_all(others).await.into_iter().all(|other| other.unwrap().is_ok()));
    assert_all_shed(join_all(tiles).await.into_iter().filter_map(|it| it.unwrap().err()), stats.shed_bulk);
}

async fn a_reader_that_stops_holds_back_its_source_and_is_cut_off_in_time(protocol: Protocol) {
    let ((service, poured), mut config) = (firehose(), Config::server());
    config.timeouts.body_stall = 3 * SECOND;
    let edge = Edge::start(service, |builder| builder.protocol(config));
    let mut phone = edge.phone(protocol).await;
    let response = phone.send(get("/")).await.unwrap();
    timeout(50 * SECOND, until("its memory to return", || edge.server.stats().memory_lent == 0))
        .await
        .unwrap();
    // The largest window of the three clients, and what lies in buffers on the way.
    let window = (Config::client().quic.stream_window as usize).max(2 * MIB);
    assert!(poured.load(Relaxed) <= window + MIB / 2, "{poured:?}");
    assert!(response.into_body().bytes(usize::MAX).await.is_err());
}

async fn streams_opened_and_reset_at_once_start_bounded_work(protocol: Protocol) {
    let service = handler(async |request: Request<Body>| match request.uri().path() {
        "/ride" => Response::default(),
        _ => std::future::pending().await,
    });
    let edge = Edge::start(service, |builder| builder);
    let (resetter, mut bystander) = (edge.phone(protocol).await, edge.phone(protocol).await);
    let (began, mut sent) = (Instant::now(), 0);
    // A machine that is too busy to pass the allowance shows only the bound.
    while edge.server.stats().shed_resetting == 0 && sent < 5000 {
        let requests: Vec<_> = (0..200).map(|_| resetter.share().unwrap().spawn(with_urgency(1))).collect();
        sent += 200;
        until("them to arrive", || {
            let stats = edge.server.stats();
            stats.requests + stats.shed_interactive + stats.shed_resetting >= sent
        })
        .await;
        requests.iter().for_each(tokio::task::JoinHandle::abort);
    }
    let stats = edge.server.stats();
    assert!(stats.requests <= 1000 + 512 + began.elapsed().as_millis() as u64 / 5, "{stats:?}");
    bystander.fetch(get("/ride")).await.unwrap();
}

async fn a_worker_that_cannot_keep_up_sheds_bulk_requests_as_not_processed(protocol: Protocol) {
    let service = handler(async |_| {
        std::thread::sleep(Duration::from_millis(10));
        Response::default()
    });
    let edge = Edge::start(service, |builder| builder.memory_budget(1024 * MIB));
    let mut phones: Vec<Phone> = Vec::new();
    for count in 0..400 {
        let shared = phones.last().and_then(Phone::share).filter(|_| count % 100 != 0);
        phones.push(match shared {
            Some(phone) => phone,
            None => edge.phone(protocol).await,
        });
    }
    let until_shed = phones.iter_mut().map(|phone| {
        Box::pin(async move {
            loop {
                if let Err(failure) = phone.fetch(with_urgency(5)).await {
                    return failure;
                }
            }
        })
    });
    assert_eq!(select_all(until_shed).await.0, Failure::NotProcessed);
    assert!(edge.server.stats().shed_bulk > 0);
}

async fn in_a_full_budget_silent_connections_make_way_and_a_quiet_event_stream_stays(protocol: Protocol) {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder.memory_budget(4 * MIB));
    let events = edge.phone(protocol).await.spawn(get("/"));
    let (feed, body) = fed_body();
    requests.recv().await.unwrap().1.send(Response::new(body)).unwrap();
    let mut others = fill(&edge, protocol).await;
    sleep(12 * SECOND).await;
    for _ in 0..6 {
        others.push(edge.phone(protocol).await);
    }
    assert!(edge.server.stats().evicted_connections > 0);
    feed.send(Ok(Frame::data("arrived".into()))).await.unwrap();
    drop(feed);
    assert_eq!(events.await.unwrap().unwrap(), "arrived");
}

async fn uploads_that_nobody_reads_stay_within_the_budget(protocol: Protocol) {
    let unread = handler(async |request: Request<Body>| match request.uri().path() {
        "/modest" => Response::default(),
        _ => (std::future::pending().await, request).0,
    });
    let edge = Edge::start(unread, |builder| builder.memory_budget(8 * MIB));
    let (mut modest, greedy) = (edge.phone(protocol).await, fill(&edge, protocol).await);
    modest.fetch(get("/modest")).await.unwrap();
    let body = bytes::Bytes::from(vec![0; 4 * MIB]);
    let _uploads: Vec<_> = greedy.into_iter().map(|phone| phone.spawn(post(body.clone()))).collect();
    for _ in 0..300 {
        sleep(Duration::from_millis(5)).await;
        assert!(used(&edge) <= 8 * MIB as u64, "{:?}", edge.server.stats());
    }
    let mut ride = with_urgency(1);
    *ride.uri_mut() = get("/modest").uri().clone();
    modest.fetch(ride).await.unwrap();
}

async fn uploads_that_arrive_together_pass_the_budget_at_no_moment(protocol: Protocol) {
    for budget in [MIB, 2 * MIB, 4 * MIB, 8 * MIB] {
        let unread = handler(async |request: Request<Body>| (std::future::pending().await, request).0);
        let edge = Arc::new(Edge::start(unread, |builder| builder.memory_budget(budget)));
        let greedy = fill(&edge, protocol).await;
        let watched = edge.clone();
        // A breach lasts for less than a worker's turn, so this never sleeps.
        let peak = tokio::task::spawn_blocking(move || {
            let began = Instant::now();
            std::iter::repeat_with(|| used(&watched)).take_while(|_| began.elapsed() < SECOND).max()
        });
        let body = bytes::Bytes::from(vec![0; 4 * MIB]);
        let _uploads: Vec<_> = greedy.into_iter().map(|phone| phone.spawn(post(body.clone()))).collect();
        let peak = peak.await.unwrap();
        assert!(peak <= Some(budget as u64), "{peak:?} of {budget}");
    }
}

async fn a_connection_that_has_closed_holds_nothing(protocol: Protocol) {
    let edge = Edge::start(echo(), |builder| builder);
    let (feed, body) = fed_body();
    let response = edge.phone(protocol).await.spawn(post(body));
    until("the request", || edge.server.stats().requests == 1).await;
    feed.send(Ok(Frame::data("last".into()))).await.unwrap();
    drop(feed);
    assert_eq!(response.await.unwrap().unwrap(), "last");
    until("all to be given back", || {
        let stats = edge.server.stats();
        stats.connections + stats.tcp_connections + used(&edge) == 0
    })
    .await;
}

async fn a_drain_under_load_fails_no_request_that_was_sent(protocol: Protocol) {
    let service = handler(async |request: Request<Body>| {
        request.into_body().bytes(10).await.unwrap();
        sleep(SECOND / 10).await;
        Response::new(vec![7; 20_000].into())
    });
    let (edge, answered) = (Edge::start(service, |builder| builder), Arc::new(AtomicUsize::new(0)));
    let mut load = Vec::new();
    for _ in 0..4 {
        let phone = edge.phone(protocol).await;
        let shared: Vec<_> = (0..8).filter_map(|_| phone.share()).collect();
        for (mut phone, answered) in shared.into_iter().chain([phone]).map(|it| (it, answered.clone())) {
            load.push(tokio::spawn(async move {
                loop {
                    match phone.fetch(post("10 EUR")).await {
                        Ok(body) => assert_eq!(body.len(), 20_000),
                        Err(failure) => return failure,
                    }
                    answered.fetch_add(1, Relaxed);
                }
            }));
        }
    }
    until("some load", || answered.load(Relaxed) > 40).await;
    timeout(50 * SECOND, edge.server.drain(1000 * SECOND)).await.expect("it ends with its last request");
    assert!(edge.try_phone(protocol).await.is_err());
    let requests = edge.server.stats().requests;
    drop(edge);
    for failure in join_all(load).await {
        assert_eq!(failure.unwrap(), Failure::NotProcessed);
    }
    assert_eq!(answered.load(Relaxed) as u64, requests);
}

async fn a_drain_closes_what_outlasts_its_grace(protocol: Protocol) {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let response = edge.phone(protocol).await.spawn(get("/"));
    let (_request, mut answer) = requests.recv().await.unwrap();
    let began = Instant::now();
    edge.server.drain(2 * SECOND).await;
    assert_eq!(response.await.unwrap(), Err(Failure::Unknown));
    answer.closed().await;
    assert!((2..20).contains(&began.elapsed().as_secs()));
}

async fn dropping_a_server_fails_open_requests_at_once(protocol: Protocol) {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder);
    let response = edge.phone(protocol).await.spawn(get("/"));
    let _call = requests.recv().await.unwrap();
    drop(edge);
    assert_eq!(timeout(9 * SECOND, response).await.unwrap().unwrap(), Err(Failure::Unknown));
}

async fn a_service_that_panics_fails_that_request_and_no_other(protocol: Protocol) {
    for path in ["/in-the-call", "/in-the-future"] {
        let service = handler(|request: Request<Body>| {
            assert_ne!(request.uri().path(), "/in-the-call", "a panic on purpose");
            async move {
                assert_ne!(request.uri().path(), "/in-the-future", "a panic on purpose");
                Response::new(request.into_body())
            }
        });
        let edge = Edge::start(service, |builder| builder);
        let (bystander, mut victim) = (edge.phone(protocol).await, edge.phone(protocol).await);
        let neighbour = victim.share();
        assert_eq!(timeout(20 * SECOND, victim.fetch(get(path))).await.unwrap(), Err(Failure::Unknown));
        for mut phone in [bystander, edge.phone(protocol).await].into_iter().chain(neighbour) {
            assert_eq!(phone.fetch(post("served")).await.unwrap(), "served");
        }
        until("its memory to return", || edge.server.stats().memory_lent == 0).await;
    }
}
