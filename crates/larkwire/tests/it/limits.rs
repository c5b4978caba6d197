//! What one phone, or a crowd, can and cannot take from a server.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response};
use http_body::Frame;
use larkwire::{Body, Connection, ErrorKind, Outcome, Server};
use tokio::time::sleep;

use crate::support::*;

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn connections_are_refused_before_the_budget_is_broken_and_admitted_again_after() {
    let site = Site::with(echo(), |builder| builder.memory_budget(16 * MIB));
    let mut phones = Vec::new();
    let refusal = loop {
        match site.try_connect().await {
            Ok(phone) => phones.push(phone),
            Err(error) => break error,
        }
    };
    assert_eq!((refusal.outcome(), refusal.kind()), (Outcome::NotProcessed, ErrorKind::Rejected));
    assert!(phones.len() >= 16 && site.server.stats().memory_reserved <= 14 * MIB as u64);
    for phone in &phones {
        assert_eq!(fetch(phone, post(vec![1; 200_000])).await.unwrap().len(), 200_000);
    }
    phones.truncate(10);
    sleep(5 * SECOND).await;
    site.connect().await;
}

#[tokio::test(start_paused = true)]
async fn behind_a_slow_backend_one_phones_tiles_are_shed_before_its_rides_or_another_phones() {
    let (service, mut requests) = by_hand();
    let site = Site::with(service, |builder| builder.memory_budget(6 * MIB));
    let (greedy, modest) = (site.connect().await, site.connect().await);
    let tiles: Vec<_> = (0..400).map(|_| tokio::spawn(greedy.send(with_urgency(5)))).collect();
    sleep(SECOND).await;
    let _others = [greedy.send(with_urgency(1)), modest.send(with_urgency(5))].map(tokio::spawn);
    sleep(SECOND).await;
    let stats = site.server.stats();
    assert!(
        stats.shed_bulk > 200 && stats.shed_interactive == 0 && stats.memory_lent < 3 * MIB as u64,
        "{stats:?}"
    );
    assert_eq!(stats.requests + stats.shed_bulk, 402);
    while let Ok((_, answer)) = requests.try_recv() {
        answer.send(Response::default()).unwrap();
    }
    let errors: Vec<_> = join_all(tiles).await.into_iter().filter_map(|tile| tile.unwrap().err()).collect();
    assert_eq!(errors.len() as u64, stats.shed_bulk, "only the greedy phone's tiles were shed");
    assert!(errors.iter().all(|error| error.outcome() == Outcome::NotProcessed));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_stops_holds_back_its_source_and_is_cut_off_in_time() {
    let (service, poured) = firehose();
    let site = Site::new(service);
    let options = site.options();
    let response = site.connect().await.send(get("/")).await.unwrap();
    sleep(20 * SECOND).await;
    assert!(poured.load(Ordering::Relaxed) <= options.protocol.quic.stream_window as usize + 8192);
    sleep(20 * SECOND).await;
    assert_eq!(site.server.stats().memory_lent, 0);
    assert!(response.into_body().bytes(usize::MAX).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn phones_that_acknowledge_nothing_stay_within_the_budget() {
    let (service, poured) = firehose();
    let site = Site::with(service, |builder| builder.memory_budget(16 * MIB));
    let phones = join_all((0..600).map(|_| site.try_connect())).await;
    let phones: Vec<_> = phones.into_iter().flatten().collect();
    assert!((16..600).contains(&phones.len()), "the budget is full");
    let _responses: Vec<_> = phones.iter().map(|phone| tokio::spawn(phone.send(with_urgency(5)))).collect();
    sleep(DELAY / 2).await;
    site.wire.set_cut(true);
    sleep(5 * SECOND).await;
    let (stats, poured) = (site.server.stats(), poured.load(Ordering::Relaxed) as u64);
    assert!(stats.requests > 0 && stats.memory_lent >= poured, "{poured} bytes are held: {stats:?}");
    assert!(stats.memory_reserved + stats.memory_lent <= stats.memory_budget, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn streams_opened_and_reset_at_once_start_bounded_work() {
    let (service, _requests) = by_hand();
    let site = Site::new(service);
    let (resetter, bystander) = (site.connect().await, site.connect().await);
    let began = tokio::time::Instant::now();
    for _ in 0..50 {
        let requests: Vec<_> = (0..200).map(|_| tokio::spawn(resetter.send(get("/")))).collect();
        sleep(3 * DELAY).await;
        requests.iter().for_each(tokio::task::JoinHandle::abort);
    }
    let stats = site.server.stats();
    let allowance = 1000 + 512 + began.elapsed().as_millis() as u64 / 5;
    assert!(stats.requests <= allowance && stats.shed_resetting > 0, "{stats:?}");

    tokio::spawn(bystander.send(get("/")));
    sleep(10 * SECOND).await;
    tokio::spawn(resetter.send(get("/")));
    sleep(SECOND).await;
    assert!(site.server.stats().requests >= stats.requests + 2, "others, and the forgiven, are served");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_handshakes_from_addresses_that_never_answer_meets_retry() {
    let site = Site::with(echo(), |builder| builder.memory_budget(128 * MIB));
    let (resident, options) = (site.connect().await, Arc::new(site.options()));
    for _ in 0..500 {
        let options = options.clone();
        tokio::spawn(async move { Connection::connect(EDGE, NAME, &options).await });
        sleep(Duration::from_millis(1)).await;
        site.wire.unplug(site.wire.newest_phone());
    }
    sleep(SECOND).await;
    let stats = site.server.stats();
    assert!(stats.connections <= 33 && stats.retries >= 460, "{stats:?}");
    for phone in [resident, site.connect().await] {
        assert_eq!(fetch(&phone, post("served")).await.unwrap(), "served");
    }
    sleep(60 * SECOND).await;
    assert_eq!(site.server.stats().connections, 0);
}

#[tokio::test]
async fn a_worker_that_cannot_keep_up_sheds_bulk_requests_as_not_processed() {
    let service = handler(async |_| {
        std::thread::sleep(Duration::from_millis(10));
        Response::default()
    });
    let identity = Identity::new();
    let server =
        Server::builder(identity.server()).workers(1).bind(ANY_PORT).unwrap().serve(service).unwrap();
    let phones = join_all((0..4).map(|_| identity.connect(server.local_addr()))).await;
    let until_shed = phones.iter().cycle().take(1200).map(|phone| {
        Box::pin(async move {
            loop {
                if let Err(error) = fetch(phone.as_ref().unwrap(), with_urgency(5)).await {
                    return error;
                }
            }
        })
    });
    let shed =
        tokio::time::timeout(120 * SECOND, futures_util::future::select_all(until_shed)).await.unwrap().0;
    assert_eq!((shed.outcome(), shed.kind()), (Outcome::NotProcessed, ErrorKind::Rejected));
    assert!(server.stats().shed_bulk > 0);
}

#[tokio::test(start_paused = true)]
async fn phones_that_vanish_keep_no_new_one_out() {
    let site = Site::with(echo(), |builder| builder.memory_budget(768 * MIB));
    let gone = join_all((0..2000).map(|_| site.connect())).await;
    join_all(gone.iter().map(async |phone| fetch(phone, post("once")).await.unwrap())).await;
    site.wire.set_cut(true);
    drop(gone);
    sleep(SECOND).await;
    site.wire.set_cut(false);
    assert_eq!(site.server.stats().connections, 2000);
    assert_eq!(fetch(&site.connect().await, post("served")).await.unwrap(), "served");
}

#[tokio::test(start_paused = true)]
async fn in_a_full_budget_silent_connections_make_way_and_live_ones_stay() {
    let site = Site::with(echo(), |builder| builder.memory_budget(16 * MIB));
    let (live, mut silent) = (site.connect().await, Vec::new());
    while let Ok(phone) = site.try_connect().await {
        site.wire.unplug(site.wire.newest_phone());
        silent.push(phone);
    }
    sleep(20 * SECOND).await;
    fetch(&live, post("still here")).await.unwrap();
    for phone in [site.connect().await, live] {
        assert_eq!(fetch(&phone, post("served")).await.unwrap(), "served");
    }
    assert!((1..silent.len() as u64 / 4).contains(&site.server.stats().evicted_connections));
}

#[tokio::test(start_paused = true)]
async fn when_all_peers_use_all_their_credit_the_largest_are_closed_and_the_budget_holds() {
    let unread = handler(async |request: Request<Body>| match request.uri().path() {
        "/modest" => Response::default(),
        _ => (std::future::pending().await, request).0,
    });
    let site = Site::with(unread, |builder| builder.memory_budget(16 * MIB));
    let (modest, mut greedy) = (site.connect().await, Vec::new());
    while let Ok(phone) = site.try_connect().await {
        greedy.push(phone);
    }
    let (feeds, bodies): (Vec<_>, Vec<_>) = (0..2 * greedy.len()).map(|_| fed_body()).unzip();
    let _uploads: Vec<_> =
        greedy.iter().cycle().zip(bodies).map(|(phone, body)| tokio::spawn(phone.send(post(body)))).collect();
    sleep(SECOND).await;
    for feed in &feeds {
        // The last ones found the budget full, and were rejected.
        feed.try_send(Ok(Frame::data(vec![0; MIB].into()))).ok();
    }
    for _ in 0..3000 {
        sleep(Duration::from_millis(1)).await;
        let stats = site.server.stats();
        assert!(stats.memory_reserved + stats.memory_lent <= stats.memory_budget, "{stats:?}");
    }
    assert!((1..greedy.len() as u64).contains(&site.server.stats().evicted_connections));
    fetch(&modest, get("/modest")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_quiet_event_stream_does_not_count_as_silent() {
    let (service, mut requests) = by_hand();
    let site = Site::with(service, |builder| builder.memory_budget(4 * MIB));
    let listener = site.connect().await;
    let response = tokio::spawn(listener.send(get("/")));
    let (feed, body) = fed_body();
    requests.recv().await.unwrap().1.send(Response::new(body)).unwrap();
    let events = tokio::spawn(response.await.unwrap().unwrap().into_body().bytes(usize::MAX));
    sleep(SECOND).await;
    let mut others = Vec::new();
    while let Ok(phone) = site.try_connect().await {
        others.push(phone);
    }
    for _ in 0..24 {
        sleep(SECOND).await;
        others.extend(site.try_connect().await);
    }
    assert!(site.server.stats().evicted_connections > 0);
    drop(feed);
    events.await.unwrap().unwrap();
}
