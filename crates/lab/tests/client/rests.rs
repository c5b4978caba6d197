//! What happened while a phone had nothing to ask costs its next POST neither time nor certainty.

use std::future::pending;
use std::time::Duration;

use http::{Method, Request, Response};
use larkwire::proto::Config;
use larkwire::{Body, ErrorKind, Timeouts};
use larkwire_lab::link::LinkSpec;
use tokio::time::{Instant, advance};

use crate::world::{World, get, ok, pass, trickle, unkeyed_post};

const IDLE_TIMEOUT_MS: u64 = 300_000;

/// One edge, `rtt_ms` away, that never answers a GET.
fn world(rtt_ms: u64) -> World {
    let mut world = World::new(
        1,
        async |_, request: Request<Body>| {
            if request.method() == Method::GET { pending().await } else { ok() }
        },
    );
    world.link = LinkSpec { rtt: Duration::from_millis(rtt_ms), jitter: Duration::ZERO, ..LinkSpec::clean() };
    world
}

#[tokio::test(start_paused = true)]
async fn one_lost_ping_holds_back_no_post() {
    for rtt_ms in [120, 300, 700] {
        for later_ms in (0..3 * rtt_ms).step_by(40) {
            let world = world(rtt_ms);
            let phone = world.connected_phone().await;
            let _poll = phone.fetch(get());
            pass(8000).await;
            let sent = phone.radio.packets_sent();
            phone.radio.set_in_tunnel(true);
            while phone.radio.packets_sent() == sent {
                pass(1).await;
            }
            phone.radio.set_in_tunnel(false);
            pass(later_ms).await;
            let began = Instant::now();
            phone.fetch(unkeyed_post()).await.unwrap().unwrap();
            let slip = began.elapsed() - Duration::from_millis(rtt_ms);
            assert!(slip < Duration::from_millis(25), "{slip:?}, {later_ms} ms later on a path of {rtt_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_post_is_answered_however_near_the_idle_timeout_it_starts() {
    for rest_ms in (IDLE_TIMEOUT_MS - 1000..IDLE_TIMEOUT_MS + 4000).step_by(100) {
        let world = world(300);
        let phone = world.connected_phone().await;
        phone.fetch(unkeyed_post()).await.unwrap().unwrap();
        pass(rest_ms).await;
        let answer = phone.fetch(unkeyed_post()).await.unwrap();
        assert!(answer.is_ok(), "after {rest_ms} ms: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_post_is_answered_however_soon_it_follows_a_suspension_past_the_idle_timeout() {
    for awake_ms in [0, 5, 15, 50] {
        let mut world = world(120);
        let phone = world.connected_phone().await;
        phone.fetch(unkeyed_post()).await.unwrap().unwrap();
        pass(5000).await;
        advance(Duration::from_millis(2 * IDLE_TIMEOUT_MS)).await;
        pass(awake_ms).await;
        // The edge shares the phone's clock, and must not be caught waking too.
        world.kill(0);
        world.start(0);
        let answer = phone.fetch(unkeyed_post()).await.unwrap();
        assert!(answer.is_ok(), "after {awake_ms} ms: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_serves_on_after_any_shorter_rest() {
    let world = world(120);
    let phone = world.connected_phone().await;
    let hellos = phone.radio.hellos_sent();
    for _ in 0..3 {
        pass(IDLE_TIMEOUT_MS - 10_000).await;
        phone.fetch(unkeyed_post()).await.unwrap().unwrap();
    }
    assert_eq!(phone.radio.hellos_sent(), hellos);
}

fn with_idle_timeout(mut world: World, seconds: u64) -> World {
    let mut protocol = Config::server();
    protocol.quic.idle_timeout = Duration::from_secs(seconds);
    world.kill(0);
    world.start_with(0, |builder| builder.protocol(protocol));
    world
}

/// The runtime's clock is paused, so it stands while the thread sleeps, as a phone's does in deep sleep.
#[tokio::test(start_paused = true)]
async fn a_post_is_answered_after_a_sleep_in_which_the_monotonic_clock_stood() {
    let world = with_idle_timeout(world(120), 3);
    let phone = world.connected_phone().await;
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();
    pass(500).await;
    std::thread::sleep(Duration::from_secs(3));
    let _has_forgotten_the_connection = with_idle_timeout(world, 3);
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_only_receives_is_not_idle() {
    let ticks = async |_, request: Request<Body>| match request.method() == Method::GET {
        true => Response::new(trickle(["tick"; 40], 500)),
        false => ok(),
    };
    let world = with_idle_timeout(World::new(1, ticks), 4);
    let phone = world.connected_phone().await;
    let events = phone.fetch(get());
    for rest_ms in [6000, 9000] {
        pass(rest_ms).await;
        phone.fetch(unkeyed_post()).await.unwrap().unwrap();
    }
    events.await.unwrap().unwrap();
    assert_eq!(phone.client.stats().dials, 1);
}

#[tokio::test(start_paused = true)]
async fn an_event_stream_may_pause_for_long_though_the_request_did_not_ask_for_one() {
    let pausing = async |_, request: Request<Body>| {
        let kind = if request.uri().path() == "/events" { "text/event-stream" } else { "text/plain" };
        Response::builder().header("content-type", kind).body(trickle(["a", "b"], 600_000)).unwrap()
    };
    let mut world = World::new(1, pausing);
    let hour = Duration::from_secs(3600);
    let patient = Config { timeouts: Timeouts { head: hour, body_stall: hour }, ..Config::server() };
    world.kill(0);
    world.start_with(0, |builder| builder.protocol(patient));
    let events = || Request::get("https://api.test/events").body(Body::empty()).unwrap();
    let phone = world.connected_phone().await;
    assert_eq!(phone.fetch(events()).await.unwrap().unwrap(), "ab");
    assert_eq!(phone.fetch(get()).await.unwrap().unwrap_err().kind(), ErrorKind::Timeout);

    let mut limited = events();
    limited.extensions_mut().insert(Timeouts { head: hour, body_stall: Duration::from_secs(75) });
    assert_eq!(phone.fetch(limited).await.unwrap().unwrap_err().kind(), ErrorKind::Timeout);
}
