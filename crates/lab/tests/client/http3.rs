//! What rests on HTTP/3 itself: quick dials, migration, stateless resets, settings and warnings.

use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::payment::{QUERY, STAMP, Stamp, Verdict};
use larkwire::{Body, ErrorKind, Outcome};
use tokio::time::Instant;

use crate::payments::verdict;
use crate::retries::{first_attempts_of_60, hasty_get, rejected};
use crate::suspicion::{during_a_drain, enter_tunnel, pause_edge};
use crate::world::{
    Phone, Visit, World, address, get, ok, pass, post, slowly, stamp, streamed, trickle, unkeyed_post,
};

#[tokio::test(start_paused = true)]
async fn phones_spread_over_the_edges_with_one_handshake_each() {
    let world = World::new(3, slowly);
    let phones = join_all((0..300).map(|_| world.connected_phone())).await;
    for edge in 0..3 {
        // Six standard deviations either way.
        assert!((50..150).contains(&phones.iter().filter(|phone| phone.edge() == edge).count()));
    }
    assert!(phones.iter().all(|phone| phone.client.stats().dials == 1));
}

#[tokio::test(start_paused = true)]
async fn dead_edges_cost_a_first_request_less_than_half_a_second_each() {
    let mut world = World::new(3, async |_, _| ok());
    world.kill(0);
    world.kill(1);
    let started = Instant::now();
    for fetched in join_all((0..20).map(|_| world.phone().fetch(get()))).await {
        assert_eq!(fetched.unwrap().unwrap(), "ok");
    }
    assert!(started.elapsed() < Duration::from_millis(2 * 500 + 300));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_edge_is_noticed_without_waiting_for_silence() {
    let mut world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    pass(5000).await;
    world.kill(0);
    world.start(0);
    let started = Instant::now();
    assert_eq!(phone.fetch(post()).await.unwrap().unwrap(), "ok");
    assert!(started.elapsed() < Duration::from_millis(500), "{:?}", started.elapsed());
    assert_eq!(phone.client.stats().moves, 0);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_address_loses_and_repeats_no_request() {
    for is_told in [false, true] {
        let world = World::new(2, slowly);
        let phone = world.connected_phone().await;
        let (caught, started) = (phone.fetch(unkeyed_post()), Instant::now());
        pass(900).await;
        if is_told {
            phone.radio.switch_network();
            phone.client.network_changed();
        } else {
            phone.radio.expire_nat_mappings();
        }
        assert_eq!(caught.await.unwrap().unwrap(), "ok");
        assert!(started.elapsed() < Duration::from_millis(2500), "{:?}", started.elapsed());
        assert_eq!((phone.client.stats().connections, world.seen().len()), (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_network_that_the_app_does_not_report_loses_no_request() {
    let world = World::new(2, slowly);
    let phone = world.connected_phone().await;
    let caught = [phone.fetch(get()), phone.fetch(unkeyed_post())];
    pass(500).await;
    phone.radio.switch_network();
    for fetched in join_all(caught).await {
        assert_eq!(fetched.unwrap().unwrap(), "ok");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_is_nearly_silent_and_survives_its_nat_mapping() {
    let world = World::new(2, async |_, _| ok());
    let phone = world.connected_phone().await;
    phone.fetch(get()).await.unwrap().unwrap();
    pass(5000).await;
    let sent = phone.radio.packets_sent();
    pass(120_000).await;
    assert!(phone.radio.packets_sent() - sent <= 2);

    phone.radio.expire_nat_mappings();
    let started = Instant::now();
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
    assert!(started.elapsed() < Duration::from_millis(300), "{:?}", started.elapsed());
    assert_eq!(phone.client.stats().dials, 1);
}

/// A sleeping phone's monotonic clock stops, so it wakes with a connection that its edge has long forgotten.
#[tokio::test(start_paused = true)]
async fn a_suspended_app_carries_on_when_it_wakes() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    pass(1000).await;
    phone.radio.set_in_tunnel(true);
    world.server(0).drain(Duration::ZERO).await;
    let mut world = world;
    world.start(0);
    phone.radio.expire_nat_mappings();
    phone.radio.set_in_tunnel(false);

    let started = Instant::now();
    for fetched in join_all([phone.fetch(get()), phone.fetch(post())]).await {
        assert_eq!(fetched.unwrap().unwrap(), "ok");
    }
    assert!(started.elapsed() < Duration::from_millis(500), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_wrong_certificate_fails_without_waiting_for_the_silence_limit() {
    let world = World::new(3, slowly);
    let phone = world.phone_of(0..3, |builder| builder.server_name("other.test"));
    let started = Instant::now();
    let error = phone.fetch(post()).await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::Tls));
    assert!(started.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_app_goes_straight_to_the_edge_that_worked() {
    let mut world = World::new(8, slowly);
    (1..8).for_each(|edge| world.kill(edge));
    let saved = world.connected_phone().await.client.save();
    for _ in 0..5 {
        let phone = world.phone_of(0..8, |builder| builder.restore(saved.clone()));
        phone.client.connect().await.unwrap();
        assert_eq!(phone.client.stats().dials, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_from_an_edge_that_is_still_deaf_does_not_displace_the_second_attempt() {
    let world = World::new(2, async |visit: Visit, _| {
        pass(2000).await;
        let body = if visit.earlier == 0 { streamed(futures_util::stream::pending()) } else { "ok".into() };
        Response::builder().header("x-request-id", visit.earlier).body(body).unwrap()
    });
    let phone = world.connected_phone().await;
    let caught = phone.fetch(get());
    pass(200).await;
    world.internet.deafen(address(phone.edge()));
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
}

#[tokio::test(start_paused = true)]
async fn a_post_without_a_key_gets_its_answer_from_a_draining_edge_after_a_tunnel_or_an_unreported_network() {
    for is_tunnel in [true, false] {
        let world = World::new(2, async |_, _| {
            pass(3000).await;
            ok()
        });
        let phone = world.connected_phone().await;
        let caught = phone.fetch(unkeyed_post());
        pass(300).await;
        let harm = async {
            enter_tunnel(&phone, 900, if is_tunnel { 5000 } else { 0 }).await;
            if !is_tunnel {
                phone.radio.switch_network();
            }
        };
        during_a_drain(&world, &phone, harm).await;
        assert_eq!(caught.await.unwrap().unwrap(), "ok");
        assert_eq!(world.seen().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepared_handle_has_the_ledgers_present_stamp_however_old_the_connection() {
    let world = World::new(1, async |_, _| {
        Response::builder().status(204).header(STAMP, stamp(2)).body(Body::empty()).unwrap()
    });
    let phone = world.connected_phone().await;
    pass(2000).await;
    assert_eq!(phone.client.prepare(&mut post()).await.unwrap().stamp(), Some(stamp(2)));
}

#[tokio::test(start_paused = true)]
async fn an_edge_is_asked_for_its_stamp_if_it_announced_none_and_again_after_an_hour() {
    let world =
        World::new(1, async |visit: Visit, request: Request<Body>| match request.headers().get(QUERY) {
            Some(_) if visit.earlier == 0 => verdict(Verdict::Unavailable),
            Some(_) => Response::builder()
                .status(204)
                .header(STAMP, stamp(visit.earlier as u64))
                .body(().into())
                .unwrap(),
            None => Response::new(request.headers()[STAMP].as_bytes().to_vec().into()),
        });
    world.server(0).set_extra_settings(Stamp::to_settings(None));
    let phone = world.phone();
    let mut stamps = Vec::new();
    for _ in 0..70 {
        stamps.push(phone.fetch(post()).await.unwrap().unwrap());
        pass(60_000).await;
    }
    stamps.dedup();
    assert_eq!((stamps.len(), &stamps[0][..]), (2, stamp(1).to_string().as_bytes()));
}

async fn warned_with_a_ride() -> (World, Phone) {
    let world = World::new(1, |_: Visit, request: Request<Body>| async move {
        let warning = Response::builder().header("larkwire-shedding", "?1").body(Body::empty()).unwrap();
        if request.headers().contains_key("priority") { rejected() } else { warning }
    });
    let phone = world.phone_at(0).await;
    phone.fetch(get()).await.unwrap().unwrap();
    (world, phone)
}

#[tokio::test(start_paused = true)]
async fn a_phone_that_is_warned_with_a_ride_sends_one_tile_of_its_next_burst() {
    let (world, phone) = warned_with_a_ride().await;
    assert_eq!(first_attempts_of_60(&world, &phone, Some("u=5")).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_warned_phone_sends_one_tile_in_all_of_a_burst_that_cannot_wait() {
    let (world, phone) = warned_with_a_ride().await;
    let burst = (0..60).map(|_| {
        let mut request = hasty_get();
        request.headers_mut().insert("priority", "u=5".parse().unwrap());
        phone.fetch(request)
    });
    for fetched in join_all(burst).await {
        assert_eq!(fetched.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
    }
    assert_eq!(world.seen().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn many_event_streams_make_no_more_dials_than_one() {
    for is_killed in [true, false] {
        let mut dials = Vec::new();
        for streams in [1, 60] {
            let mut world = World::new(2, async |_, _| {
                let events = Response::builder().header("content-type", "text/event-stream");
                events.body(trickle(["e"; 30], 1000)).unwrap()
            });
            let phone = world.connected_phone().await;
            let all: Vec<_> = (0..streams).map(|_| phone.fetch(get())).collect();
            pass(2500).await;
            let before = phone.client.stats().dials;
            if is_killed {
                world.kill(phone.edge());
            } else {
                pause_edge(&world, &phone, 1800).await;
            }
            for events in all {
                assert_eq!(events.await.unwrap().is_err(), is_killed);
            }
            dials.push(phone.client.stats().dials - before);
        }
        assert!(dials[1] <= dials[0], "killed: {is_killed}, dials: {dials:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_sends_no_post_to_a_spare_connection_whose_edge_has_crashed_since() {
    let mut world = World::new(2, async |_, _| ok());
    let phone = world.connected_phone().await;
    let (first, caught) = (phone.edge(), phone.fetch(get()));
    // A false alarm leaves a spare connection to the other edge.
    pause_edge(&world, &phone, 170).await;
    caught.await.unwrap().unwrap();
    pass(2000).await;
    assert_eq!((phone.edge(), phone.client.stats().dials), (first, 2));
    world.kill(1 - first);
    world.start(1 - first);
    world.drain(first).await;
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_rejected_as_a_long_stall_ends_is_sent_again() {
    for held_ms in [200, 1000, 5000] {
        let world = World::new(1, async |visit: Visit, _| if visit.earlier == 0 { rejected() } else { ok() });
        let phone = world.phone_of([0], |builder| builder.silence_limit(Duration::from_secs(60)));
        phone.client.connect().await.unwrap();
        pass(1000).await;
        // The link holds the edge's first packets for the whole stall, and loses the rest.
        phone.radio.suspend_sockets();
        let write = phone.fetch(unkeyed_post());
        enter_tunnel(&phone, held_ms, 26_000 - held_ms).await;
        phone.radio.resume_sockets();
        assert_eq!(write.await.unwrap().unwrap(), "ok");
    }
}
