//! What happened while a phone had nothing to ask costs its next POST neither time nor certainty.

use std::future::pending;
use std::time::Duration;

use http::{Method, Request};
use larkwire::Body;
use larkwire_lab::link::LinkSpec;
use tokio::time::{Instant, advance};

use crate::world::{World, get, ok, pass, unkeyed_post};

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
