//! A write that follows a rest never goes into a connection that its edge has lost meanwhile, on either wire.

use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::Body;
use tokio::time::{Instant, advance};

use crate::world::{Phone, World, get, ok, pass, post, stamp, trickle, unkeyed_post};

async fn world_and_phone() -> (World, Phone) {
    let world = World::new(1, async |_, request: Request<Body>| match request.uri().path() {
        "/events" => Response::new(trickle(["e"; 1000], 200)),
        _ => ok(),
    });
    let phone = world.connected_phone().await;
    phone.fetch(get()).await.unwrap().unwrap();
    (world, phone)
}

fn restart(world: &mut World) {
    world.kill(0);
    world.start(0);
}

#[tokio::test(start_paused = true)]
async fn a_write_after_a_rest_waits_one_round_trip_and_outlives_a_restart() {
    let (mut world, phone) = world_and_phone().await;
    pass(20_000).await;
    for round_trips in [2, 1] {
        let began = Instant::now();
        phone.fetch(unkeyed_post()).await.unwrap().unwrap();
        assert_eq!(began.elapsed().as_millis() / world.link.rtt.as_millis(), round_trips);
    }
    pass(20_000).await;
    restart(&mut world);
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_just_before_the_write_does_not_hide_the_rest() {
    for rest_ms in [7000, 15_000] {
        let (mut world, phone) = world_and_phone().await;
        pass(rest_ms).await;
        restart(&mut world);
        for fetched in join_all([get(), unkeyed_post()].map(|request| phone.fetch(request))).await {
            assert_eq!(fetched.unwrap().unwrap(), "ok", "after {rest_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_do_packets_that_lay_in_a_suspended_apps_socket() {
    let (mut world, phone) = world_and_phone().await;
    let _events = phone.fetch(Request::get("https://api.test/events").body(Body::empty()).unwrap());
    pass(5000).await;
    phone.radio.suspend_sockets();
    pass(280).await;
    advance(Duration::from_secs(15)).await;
    phone.radio.resume_sockets();
    pass(60).await;
    restart(&mut world);
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_short_break_in_a_steady_pace_of_writes_is_a_rest() {
    for (gap_ms, rest_ms) in [(1000, 5500), (1000, 7000), (4000, 9000)] {
        let (mut world, phone) = world_and_phone().await;
        for _ in 0..5 {
            pass(gap_ms).await;
            phone.fetch(unkeyed_post()).await.unwrap().unwrap();
        }
        pass(rest_ms).await;
        restart(&mut world);
        let answer = phone.fetch(unkeyed_post()).await.unwrap();
        assert!(answer.is_ok(), "{rest_ms} ms after gaps of {gap_ms}: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_payment_after_a_rest_takes_its_stamp_from_an_edge_that_is_there() {
    let (mut world, phone) = world_and_phone().await;
    phone.fetch(post()).await.unwrap().unwrap();
    pass(20_000).await;
    restart(&mut world);
    world.set_ledger(0, 2);
    phone.fetch(post()).await.unwrap().unwrap();
    let (_, payment) = world.seen().pop().unwrap();
    assert_eq!(payment.headers[larkwire::payment::STAMP], stamp(2).to_string());
}
