//! Offers reach a waiting driver once, in order and soon. Run with `--nocapture` for figures.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, Request, Response, StatusCode, Version};
use http_body_util::BodyExt;
use larkwire::client::{FreshHeaders, StreamState, Subscription};
use larkwire::{Body, ErrorKind, MaxSilence};
use larkwire_lab::link::LinkSpec;
use tokio::time::{Instant, sleep_until, timeout};

use crate::WIRE;
use crate::world::{Phone, Visit, World, address, get, ok, pass, streamed, trickle};

/// The offers of every driver, as times from the start. A stream begins after its `last-event-id`.
struct Mailbox {
    epoch: Instant,
    times: fn(driver: u64, offer: u64) -> Duration,
    open: Arc<()>,
}

impl Mailbox {
    fn new(times: fn(u64, u64) -> Duration) -> Self {
        Self { epoch: Instant::now(), times, open: Arc::default() }
    }

    fn empty() -> Self {
        Self::new(|_, _| Duration::from_secs(86_400))
    }

    fn world(&self, edges: usize) -> World {
        let open = Arc::downgrade(&self.open);
        let Self { epoch, times, .. } = *self;
        World::new(edges, move |_, request: Request<Body>| {
            let open = open.upgrade();
            async move {
                let Some(driver) = request.uri().path().strip_prefix("/offers/") else { return ok() };
                let driver = driver.parse().unwrap();
                let last =
                    request.headers().get("last-event-id").map(|id| id.to_str().unwrap().parse().unwrap());
                let offers = stream::iter(last.map_or(0, |last: u64| last + 1)..).then(move |offer| {
                    let open = open.clone();
                    async move {
                        sleep_until(epoch + times(driver, offer)).await;
                        drop(open);
                        Ok(Bytes::from(format!("id: {offer}\nevent: offer\ndata: {driver}\n\n")))
                    }
                });
                events(streamed(offers))
            }
        })
    }

    /// Each stream that waits has two holds on it.
    fn open_streams(&self) -> usize {
        (Arc::strong_count(&self.open) - 1) / 2
    }
}

fn events(body: Body) -> Response<Body> {
    Response::builder().header("content-type", "text/event-stream; charset=utf-8").body(body).unwrap()
}

fn status(code: u16) -> Response<Body> {
    Response::builder().status(code).body(Body::empty()).unwrap()
}

fn offers(driver: u64) -> Request<()> {
    Request::get(format!("https://api.test/offers/{driver}")).body(()).unwrap()
}

async fn opened(phone: &Phone, request: Request<()>) -> Subscription {
    let subscription = phone.client.subscribe(request);
    subscription.state().wait_for(|state| matches!(state, StreamState::Open(_))).await.unwrap();
    subscription
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Freeze,
    NewAddress,
    Drain,
}

/// Each driver has an offer every 15 s, and the fault comes at 20 s. Gives the waits of those in the next 15 s.
async fn waits_through(fault: Fault, drivers: u64) -> Vec<Duration> {
    let mailbox =
        Mailbox::new(|driver, offer| Duration::from_millis(5000 + driver * 7919 % 15_000 + offer * 15_000));
    let mut world = mailbox.world(3);
    world.link = LinkSpec::city();
    let phones = Vec::from_iter((0..drivers).map(|_| world.phone()));
    let (epoch, times) = (mailbox.epoch, mailbox.times);
    let waits = join_all(phones.iter().zip(0..).map(|(phone, driver)| {
        let client = phone.client.clone();
        tokio::spawn(async move {
            pass(driver * 631 % 3000).await;
            let mut subscription = client.subscribe(offers(driver));
            let mut waits = Vec::new();
            for offer in 0..4 {
                let event = subscription.next().await.unwrap().unwrap();
                assert_eq!((event.id, event.data), (offer.to_string(), driver.to_string()));
                waits.push((epoch + times(driver, offer)).elapsed());
            }
            waits[1]
        })
    }));
    pass(20_000).await;
    let is_hit = Vec::from_iter(phones.iter().map(|it| matches!(fault, Fault::NewAddress) || it.edge() == 0));
    match fault {
        Fault::Kill => world.kill(0),
        Fault::Freeze => world.internet.pause(address(0)),
        Fault::NewAddress => phones.iter().for_each(|phone| phone.radio.switch_network()),
        Fault::Drain => world.drain(0).await,
    }
    let waits = timeout(Duration::from_secs(120), waits).await.unwrap().into_iter().zip(is_hit);
    let mut waits = Vec::from_iter(waits.filter_map(|(wait, is_hit)| is_hit.then_some(wait.unwrap())));
    waits.sort();
    waits
}

#[tokio::test(start_paused = true)]
async fn no_offer_is_lost_repeated_or_long_delayed_by_a_fault() {
    for (fault, limit_ms) in
        [(Fault::Kill, 4000), (Fault::Freeze, 4000), (Fault::NewAddress, 4000), (Fault::Drain, 600)]
    {
        let drivers = match (WIRE, fault) {
            // With no fault, `city` holds an offer now and then for longer than this limit. So it takes a thousand
            // to measure a p99, and the next test holds every offer to a limit where no loss can excuse it.
            (Version::HTTP_3, Fault::Drain) => 3300,
            (Version::HTTP_3, _) => 300,
            _ => 60,
        };
        let waits = waits_through(fault, drivers).await;
        let [p50, p99] = [50, 99].map(|rank| waits[waits.len() * rank / 100]);
        println!("{fault:?}: {} offers, p50 {p50:?}, p99 {p99:?}, longest {:?}", waits.len(), waits.last());
        // TCP repairs no loss ahead of time, and its dial takes three round trips.
        let limit = Duration::from_millis(limit_ms + if WIRE == Version::HTTP_3 { 0 } else { 4000 });
        assert!(p99 <= limit, "{fault:?}");
        if matches!(fault, Fault::Drain) {
            // With no fault the slowest of 7,500 offers has taken 1.3 s.
            assert!(waits.iter().all(|wait| *wait <= limit.max(Duration::from_millis(1500))));
        }
    }
}

/// Each driver has ten offers a second, so some are made at every step of his move.
#[tokio::test(start_paused = true)]
async fn a_drain_delays_no_offer_on_a_link_that_loses_nothing() {
    let mailbox = Mailbox::new(|driver, offer| Duration::from_millis(5000 + driver * 37 % 100 + offer * 100));
    let world = mailbox.world(2);
    let (epoch, times) = (mailbox.epoch, mailbox.times);
    let drivers = (0..50).map(async |driver| {
        let phone = world.phone_of([0], |builder| builder);
        let mut subscription = opened(&phone, offers(driver)).await;
        phone.client.set_edges([0, 1].map(address)).unwrap();
        for offer in 0..200 {
            assert_eq!(subscription.next().await.unwrap().unwrap().id, offer.to_string());
            let wait = (epoch + times(driver, offer)).elapsed();
            assert!(wait <= LinkSpec::clean().rtt, "offer {offer} of driver {driver} took {wait:?}");
        }
        assert!(matches!(*subscription.state().borrow(), StreamState::Open(edge) if edge == address(1)));
    });
    tokio::join!(join_all(drivers), async {
        pass(10_000).await;
        world.drain(0).await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_subscription_outlasts_a_tunnel_of_any_length() {
    for seconds in [2, 12, 100, 1000] {
        let mailbox = Mailbox::new(|_, offer| Duration::from_secs(5 + offer));
        let world = mailbox.world(2);
        let phone = world.phone();
        let mut subscription = opened(&phone, offers(0)).await;
        phone.radio.set_in_tunnel(true);
        pass(seconds * 1000).await;
        phone.radio.set_in_tunnel(false);
        let left = Instant::now();
        for offer in 0..seconds {
            assert_eq!(subscription.next().await.unwrap().unwrap().id, offer.to_string());
        }
        assert!(left.elapsed() < Duration::from_secs(10), "{seconds}: {:?}", left.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_follows_its_phone_to_another_edge_and_closes_only_after_that() {
    let mailbox = Mailbox::empty();
    let world = mailbox.world(2);
    let phone = world.phone_at(0).await;
    let subscription = opened(&phone, offers(0)).await;
    phone.client.set_edges([address(1)]).unwrap();
    let mut counts = Vec::new();
    for _ in 0..3000 {
        pass(1).await;
        counts.push(mailbox.open_streams());
    }
    counts.dedup();
    assert_eq!(counts, [1, 2, 1]);
    assert!(matches!(*subscription.state().borrow(), StreamState::Open(edge) if edge == address(1)));
    drop(subscription);
    pass(1000).await;
    assert_eq!(mailbox.open_streams(), 0);
}

#[tokio::test(start_paused = true)]
async fn pings_follow_the_stated_silence_and_end_with_the_subscription() {
    let mailbox = Mailbox::empty();
    let mut world = mailbox.world(2);
    let phone = world.phone();
    let subscription = opened(&phone, offers(0)).await;
    let packets_a_minute = async || {
        pass(10_000).await;
        let before = phone.radio.packets();
        pass(300_000).await;
        (phone.radio.packets() - before) / 5
    };
    let usual = packets_a_minute().await;
    subscription.max_silence().set(Duration::from_secs(60));
    let background = packets_a_minute().await;
    println!("packets a minute: {usual} by default, and {background} at 60 s");
    // The radio counts no TCP.
    assert!(usual < 70 && background < 10 && phone.client.stats().connections == 1);

    subscription.max_silence().set(MaxSilence::DEFAULT);
    let dead = phone.edge();
    world.kill(dead);
    let mut state = subscription.state();
    let moved = state.wait_for(|state| matches!(state, StreamState::Open(edge) if *edge != address(dead)));
    timeout(Duration::from_secs(5), moved).await.unwrap().unwrap();

    drop(subscription);
    pass(200_000).await;
    assert_eq!(packets_a_minute().await, 0);
}

#[tokio::test(start_paused = true)]
async fn few_waiting_phones_move_on_a_lossy_link_and_none_leaves_its_stream_behind() {
    for position_gap_ms in [None, Some(4000)] {
        let mailbox = Mailbox::empty();
        let mut world = mailbox.world(3);
        world.link = LinkSpec::city();
        let phones = join_all((0..100).map(async |driver| {
            let phone = world.phone();
            let subscription = opened(&phone, offers(driver)).await;
            let before = phone.radio.packets();
            for _ in 0..120_000 / position_gap_ms.unwrap_or(120_000) {
                let _position = position_gap_ms.map(|_| phone.fetch(get()));
                pass(position_gap_ms.unwrap_or(120_000)).await;
            }
            let moves = phone.client.stats().connections - 1;
            let packets = phone.radio.packets() - before;
            let mut state = subscription.state();
            let is_there =
                state.wait_for(|it| matches!(it, StreamState::Open(edge) if *edge == address(phone.edge())));
            timeout(Duration::from_secs(10), is_there).await.unwrap().unwrap();
            (moves, packets)
        }))
        .await;
        let moved = phones.iter().filter(|(moves, _)| *moves > 0).count();
        let packets = phones.iter().map(|(_, packets)| packets).sum::<u64>() / 200;
        println!("a request every {position_gap_ms:?} ms: {moved} of 100 moved, {packets} packets a minute");
        assert!(moved <= 10);
    }
}

#[tokio::test(start_paused = true)]
async fn another_stream_fails_at_its_stated_silence_and_otherwise_outlasts_a_tunnel() {
    let world = World::new(1, async |_, _| Response::new(trickle(["late"], 30_000)));
    let phone = world.connected_phone().await;
    let patient = phone.fetch(get());
    let mut request =
        Request::post("https://api.test/chat").header("larkwire-stream", "?1").body(()).unwrap();
    request.extensions_mut().insert(MaxSilence::new(Duration::from_secs(4)));
    let mut body = phone.client.send(request).await.unwrap().into_body();
    assert!(
        timeout(Duration::from_secs(10), body.frame()).await.is_err(),
        "a quiet stream is not a silent one"
    );
    phone.radio.set_in_tunnel(true);
    let entered = Instant::now();
    assert_eq!(body.frame().await.unwrap().unwrap_err().kind(), ErrorKind::Silent);
    assert!((1900..4200).contains(&entered.elapsed().as_millis()), "{:?}", entered.elapsed());
    phone.radio.set_in_tunnel(false);
    assert_eq!(patient.await.unwrap().unwrap(), "late");
}

#[tokio::test(start_paused = true)]
async fn passing_refusals_are_tried_again_and_a_204_is_the_end() {
    let world = World::new(1, async |visit: Visit, _| match visit.earlier {
        0 => status(503),
        1 => events("id: a\ndata: 1\n\nid: b\ndata: cut".into()),
        2 => Response::builder().status(429).header("retry-after", 20).body(Body::empty()).unwrap(),
        3 => events("data: 2\n\n".into()),
        _ => status(204),
    });
    let began = Instant::now();
    let request = Request::get("https://api.test/").header("last-event-id", "start").body(()).unwrap();
    let given =
        world.phone().client.subscribe(request).map(|event| event.unwrap().data).collect::<Vec<_>>().await;
    assert_eq!(given, ["1", "2"]);
    assert!((20..30).contains(&began.elapsed().as_secs()));
    let asked =
        Vec::from_iter(world.seen().into_iter().map(|(_, head)| head.headers["last-event-id"].clone()));
    assert_eq!(asked, ["start", "start", "a", "a", "a"]);
}

#[tokio::test(start_paused = true)]
async fn what_no_second_try_would_mend_ends_it_with_an_error() {
    let world = World::new(1, async |_, request: Request<Body>| match request.uri().path() {
        "/page" => ok(),
        "/endless" => events(vec![b'x'; larkwire::client::MAX_EVENT_BYTES + 1].into()),
        "/odd-id" => events("id: \x01\n\n".into()),
        path => status(path[1..].parse().unwrap()),
    });
    let client = world.phone().client;
    for (method, path, kind, code) in [
        ("GET", "/401", ErrorKind::Rejected, Some(401)),
        ("GET", "/404", ErrorKind::Rejected, Some(404)),
        ("GET", "/page", ErrorKind::Protocol, Some(200)),
        ("GET", "/endless", ErrorKind::TooLarge, None),
        ("GET", "/odd-id", ErrorKind::InvalidRequest, None),
        ("POST", "/200", ErrorKind::InvalidRequest, None),
    ] {
        let request = Request::builder().method(method).uri(format!("https://api.test{path}"));
        let mut subscription = client.subscribe(request.body(()).unwrap());
        let error = subscription.next().await.unwrap().unwrap_err();
        assert_eq!((error.kind(), error.status().as_ref().map(StatusCode::as_u16)), (kind, code), "{path}");
        assert!(subscription.next().await.is_none());
    }
    assert_eq!(world.seen().len(), 5);
}

#[tokio::test(start_paused = true)]
async fn each_stream_has_fresh_headers_and_a_401_asks_for_a_new_token() {
    let world = World::new(1, async |visit: Visit, request: Request<Body>| {
        match (visit.earlier, request.headers()["authorization"].to_str().unwrap()) {
            (0, "0") | (2, "1") => events(format!("data: {}\n\n", visit.earlier).into()),
            _ => status(401),
        }
    });
    let asked = Arc::new(AtomicUsize::new(0));
    let token = Arc::new(AtomicUsize::new(0));
    let mut request = Request::get("https://api.test/").header("authorization", "stale").body(()).unwrap();
    request.extensions_mut().insert(FreshHeaders::new(move |reopening| {
        let is_offline = asked.fetch_add(1, SeqCst) == 1;
        token.fetch_max(reopening.was_unauthorized.into(), SeqCst);
        let headers = HeaderMap::from_iter([(http::header::AUTHORIZATION, token.load(SeqCst).into())]);
        async move { if is_offline { Err("the login service is out of reach".into()) } else { Ok(headers) } }
    }));
    let given =
        world.phone().client.subscribe(request).map(|it| it.map(|it| it.data).map_err(|it| it.status()));
    let unauthorized = Err(Some(StatusCode::UNAUTHORIZED));
    assert_eq!(given.collect::<Vec<_>>().await, [Ok("0".into()), Ok("2".into()), unauthorized]);
    assert_eq!(world.seen().len(), 4);
}
