//! Two networks whose round trips, rates and presence change under an open connection.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire_lab::link::{LinkSpec, RateChange, Rates};
use tokio::time::timeout;

use crate::changing_links::upload;
use crate::network::Radio;
use crate::rider::{Rider, tile};
use crate::world::{World, get, pass, slowly, unkeyed_post};

const SECOND: Duration = Duration::from_secs(1);

pub(crate) fn add_delay(radio: &Radio, milliseconds: u64) {
    radio.set_place(move |_| Duration::from_millis(milliseconds));
}

async fn is_on_wi_fi(rider: &Rider) -> bool {
    let metered = rider.phone.client.metered_bytes();
    rider.time(get()).await;
    rider.phone.client.metered_bytes() < metered + 5000
}

#[tokio::test(start_paused = true)]
async fn a_network_that_has_slowed_still_takes_over_from_one_that_is_silent() {
    for delay_ms in [350, 700] {
        let world = World::new(1, async |visit, request: http::Request<larkwire::Body>| {
            _ = request.into_body().bytes(usize::MAX).await;
            tile(visit, get()).await
        });
        let rider = Rider::connected(&world).await;
        add_delay(&rider.cellular, delay_ms);
        rider.phone.radio.set_in_tunnel(true);
        for time in join_all([get(), upload(50_000)].map(|request| rider.time(request))).await {
            assert!(time < 5 * SECOND, "{time:?} with {delay_ms} ms more");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wi_fi_that_returns_with_a_longer_round_trip_gets_its_traffic_back() {
    let world = World::new(1, tile);
    let rider = Rider::connected(&world).await;
    rider.phone.radio.set_in_tunnel(true);
    rider.browse(3).await;
    add_delay(&rider.phone.radio, 160);
    rider.phone.radio.set_in_tunnel(false);
    rider.browse(15).await;
    assert!(is_on_wi_fi(&rider).await);
}

#[tokio::test(start_paused = true)]
async fn wi_fi_is_soon_used_again_however_long_it_was_silent() {
    for dead_seconds in [100, 120, 140, 160, 180] {
        let world = World::new(1, tile);
        let rider = Rider::connected(&world).await;
        rider.phone.radio.set_in_tunnel(true);
        rider.browse(dead_seconds).await;
        rider.phone.radio.set_in_tunnel(false);
        rider.browse(10).await;
        assert!(is_on_wi_fi(&rider).await, "after {dead_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn crawling_wi_fi_is_left_for_a_network_that_once_failed_in_a_tunnel() {
    let mut world = World::new(1, crate::changing_links::swallow);
    let crawl = RateChange { at: 40 * SECOND, rates: Rates { up_kbit: 200, down_kbit: 8000 } };
    world.link.rate_changes = vec![crawl];
    let rider =
        Rider { phone: world.phone(), cellular: Radio::new(&world.internet, &LinkSpec::clean(), 1000) };
    rider.phone.client.set_networks([rider.wi_fi(), rider.cellular()]);
    rider.browse(2).await;
    rider.phone.radio.set_in_tunnel(true);
    let photo = rider.phone.fetch(upload(600_000));
    pass(1500).await;
    rider.cellular.set_in_tunnel(true);
    pass(2000).await;
    rider.phone.radio.set_in_tunnel(false);
    photo.await.unwrap().unwrap();
    rider.cellular.set_in_tunnel(false);
    rider.browse(35).await;
    let time = rider.time(upload(600_000)).await;
    assert!(time < 10 * SECOND, "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn an_open_write_outlives_the_withdrawal_of_a_network_while_the_others_path_opens() {
    for both_ms in [1, 100, 300, 600] {
        let world = World::new(1, slowly);
        let rider = Rider::new(&world);
        let client = &rider.phone.client;
        add_delay(&rider.cellular, 400);
        client.set_networks([rider.wi_fi()]);
        rider.browse(2).await;
        let write = rider.phone.fetch(unkeyed_post());
        pass(200).await;
        client.set_networks([rider.wi_fi(), rider.cellular()]);
        pass(both_ms).await;
        client.set_networks([rider.cellular()]);
        assert_eq!(write.await.unwrap().unwrap(), "ok", "after {both_ms} ms");
        rider.browse(5).await;
        assert_eq!((rider.open_paths(), client.stats().connections), (1, 1));
    }
}

/// Returns just as the client has sent its Finished and a write, which are lost.
async fn lose_the_handshakes_end(rider: &Rider) {
    pass(100).await;
    rider.phone.radio.set_in_tunnel(true);
    pass(60).await;
    assert!(rider.phone.client.connection().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_first_write_outlives_any_change_of_network_just_after_the_handshake() {
    type Change = fn(&Rider);
    let changes: [(bool, Change); 4] = [
        (true, |rider| rider.phone.client.set_networks([rider.cellular()])),
        (true, |rider| rider.phone.client.set_networks([rider.wi_fi(), rider.cellular()])),
        (false, |rider| rider.phone.client.set_networks([rider.cellular()])),
        (false, |rider| {
            rider.phone.radio.switch_network();
            rider.phone.radio.set_in_tunnel(false);
            rider.phone.client.network_changed();
        }),
    ];
    for (number, (has_list, change)) in changes.into_iter().enumerate() {
        for has_arrived in [false, true] {
            let world = World::new(1, slowly);
            let rider = Rider::new(&world);
            rider.phone.client.set_networks(has_list.then(|| rider.wi_fi()));
            let write = rider.phone.fetch(unkeyed_post());
            if has_arrived {
                pass(160).await;
                rider.phone.radio.set_in_tunnel(true);
            } else {
                lose_the_handshakes_end(&rider).await;
            }
            change(&rider);
            let answer = timeout(4 * SECOND, write).await;
            assert!(matches!(answer, Ok(Ok(Ok(_)))), "change {number}, arrived {has_arrived}: {answer:?}");
            assert_eq!(world.seen().len(), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_write_outlives_a_tunnel_from_which_only_one_network_returns() {
    for (tunnel_ms, is_wi_fi_back) in [(8000, false), (15_000, false), (40_000, false), (15_000, true)] {
        let world = World::new(1, slowly);
        let rider = Rider::new(&world);
        rider.cellular.set_in_tunnel(true);
        let write = rider.phone.fetch(unkeyed_post());
        lose_the_handshakes_end(&rider).await;
        pass(tunnel_ms).await;
        if is_wi_fi_back { &rider.phone.radio } else { &rider.cellular }.set_in_tunnel(false);
        let answer = timeout(7 * SECOND, write).await;
        assert!(matches!(answer, Ok(Ok(Ok(_)))), "after {tunnel_ms} ms: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_suspension_is_not_taken_for_the_second_paths_round_trip() {
    for suspended_after_ms in (0..600).step_by(20) {
        let mut world = World::new(2, tile);
        let rider = Rider::new(&world);
        let radios = [&rider.phone.radio, &rider.cellular];
        rider.phone.client.connect().await.unwrap();
        pass(suspended_after_ms).await;
        radios.into_iter().for_each(Radio::suspend_sockets);
        pass(100).await;
        tokio::time::advance(10 * SECOND).await;
        radios.into_iter().for_each(Radio::resume_sockets);
        rider.time(get()).await;

        world.kill(rider.phone.edge());
        rider.phone.client.set_networks([rider.cellular()]);
        let took = rider.time(get()).await;
        assert!(took < 3 * SECOND, "{took:?}, if suspended after {suspended_after_ms} ms");
    }
}
