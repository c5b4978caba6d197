//! Every packet wakes a phone's radio, so a connection that only waits must be nearly silent.

use std::time::Duration;

use http::Response;
use http_body_util::BodyExt;
use tokio::time::Instant;

use crate::world::{Visit, World, get, ok, pass, trickle};

fn world_of_streams(kind: &'static str, gap_ms: u64) -> World {
    World::new(2, move |visit: Visit, _| async move {
        match visit.earlier {
            0 => Response::builder()
                .header("content-type", kind)
                .body(trickle(["data: 1\n\n"; 100], gap_ms))
                .unwrap(),
            _ => ok(),
        }
    })
}

#[tokio::test(start_paused = true)]
async fn a_stream_with_an_event_every_15_s_costs_under_30_packets_in_100_s() {
    for kind in ["text/event-stream", "application/x-ndjson"] {
        let world = world_of_streams(kind, 15_000);
        let phone = world.connected_phone().await;
        pass(5000).await;
        let before = phone.radio.packets();
        let events = phone.fetch(get());
        pass(100_000).await;
        let packets = phone.radio.packets() - before;
        println!("{kind}: {packets} packets in 100 s");
        assert!(packets < 30 && !events.is_finished());
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_sends_and_is_sent_nothing() {
    let world = World::new(40, async |_, _| ok());
    let phone = world.connected_phone().await;
    phone.fetch(get()).await.unwrap().unwrap();
    pass(5000).await;
    let before = phone.radio.packets();
    pass(3_600_000).await;
    assert_eq!(phone.radio.packets(), before);
}

#[tokio::test(start_paused = true)]
async fn a_request_beside_a_quiet_stream_leaves_a_dead_edge_at_once() {
    let mut world = world_of_streams("text/event-stream", 15_000);
    let phone = world.connected_phone().await;
    let events = phone.fetch(get());
    pass(50_000).await;
    world.kill(phone.edge());
    let killed = Instant::now();
    phone.fetch(get()).await.unwrap().unwrap();
    assert!(killed.elapsed() < Duration::from_millis(600), "{:?}", killed.elapsed());
    assert!(events.await.unwrap().is_err() && killed.elapsed() < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_stream_notices_its_dead_edge_soon_after_an_event_is_overdue() {
    for gap_ms in [1000, 5000, 15_000] {
        let mut world = world_of_streams("text/event-stream", gap_ms);
        let phone = world.connected_phone().await;
        let mut events = phone.client.send(get()).await.unwrap().into_body();
        for _ in 0..3 {
            events.frame().await.unwrap().unwrap();
        }
        pass(300).await;
        world.kill(phone.edge());
        let killed = Instant::now();
        assert!(events.frame().await.unwrap().is_err());
        assert!(killed.elapsed() < Duration::from_millis(gap_ms * 5 / 4 + 3000), "{:?}", killed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_is_pinged_ever_less_often_and_still_leaves_a_dead_edge() {
    let mut world = World::new(2, async |visit: Visit, _| match visit.earlier {
        0 => std::future::pending().await,
        _ => ok(),
    });
    let phone = world.connected_phone().await;
    pass(5000).await;
    let (before, poll) = (phone.radio.packets_sent(), phone.fetch(get()));
    pass(20_000).await;
    assert!(phone.radio.packets_sent() - before < 20, "{}", phone.radio.packets_sent() - before);
    world.kill(phone.edge());
    let killed = Instant::now();
    assert_eq!(poll.await.unwrap().unwrap(), "ok");
    assert!(killed.elapsed() < Duration::from_secs(6), "{:?}", killed.elapsed());
}
