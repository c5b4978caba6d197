//! Dead edges, tunnels and changes of address, on a link that loses nothing else.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire::payment::Verdict;
use larkwire::{ErrorKind, Outcome};
use tokio::time::Instant;

use crate::payments::verdict;
use crate::world::{World, address, get, ok, pass, post, slowly, trickle, unkeyed_post};

const SILENCE_LIMIT_AND_A_SECOND: Duration = Duration::from_secs(11);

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
async fn an_event_stream_does_not_hide_that_its_edge_has_gone_deaf() {
    for edges in [1, 2] {
        let world = World::new(edges, async |visit, _| match visit.earlier {
            0 => http::Response::new(trickle(["event"; 600], 100)),
            _ => ok(),
        });
        let phone = world.connected_phone().await;
        let _events = phone.fetch(get());
        pass(1000).await;
        world.internet.deafen(address(phone.edge()));
        let started = Instant::now();
        assert_eq!(phone.fetch(get()).await.unwrap().is_ok(), edges == 2);
        assert!(
            started.elapsed() < if edges == 2 { Duration::from_secs(2) } else { SILENCE_LIMIT_AND_A_SECOND }
        );
    }
}

#[tokio::test(start_paused = true)]
async fn requests_caught_by_a_killed_or_paused_edge_finish_on_another() {
    for is_killed in [true, false] {
        let mut world = World::new(2, slowly);
        let phone = world.connected_phone().await;
        let (first, caught) = (phone.edge(), [phone.fetch(get()), phone.fetch(post())]);
        pass(500).await;
        if is_killed {
            world.kill(first)
        } else {
            world.internet.pause(address(first))
        }

        for fetched in join_all(caught).await {
            assert_eq!(fetched.unwrap().unwrap(), "ok");
        }
        assert_ne!(phone.edge(), first);
        assert_eq!((phone.client.stats().moves, phone.client.stats().retries), (1, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_cannot_move_still_gets_its_answer_if_the_paused_edge_wakes() {
    let world = World::new(2, slowly);
    let phone = world.connected_phone().await;
    let (first, caught) = (phone.edge(), phone.fetch(unkeyed_post()));
    pass(500).await;
    world.internet.pause(address(first));
    pass(5000).await;
    assert_ne!(phone.edge(), first);
    world.internet.resume(address(first));

    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    assert_eq!(world.seen().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_tunnel_is_not_taken_for_a_dead_edge() {
    for tunnel_ms in (700..9000).step_by(230) {
        let world = World::new(3, slowly);
        let phone = world.connected_phone().await;
        let caught = [phone.fetch(get()), phone.fetch(unkeyed_post())];
        pass(500).await;
        phone.radio.set_in_tunnel(true);
        pass(tunnel_ms).await;
        phone.radio.set_in_tunnel(false);

        for fetched in join_all(caught).await {
            assert_eq!(fetched.unwrap().unwrap(), "ok");
        }
        assert_eq!((phone.client.stats().connections, world.seen().len()), (1, 2), "{tunnel_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn with_no_edge_left_every_request_ends_within_the_silence_limit_and_a_second() {
    let mut world = World::new(3, slowly);
    let phone = world.connected_phone().await;
    let caught = [phone.fetch(get()), phone.fetch(post()), phone.fetch(unkeyed_post())];
    pass(500).await;
    (0..3).for_each(|edge| world.kill(edge));
    let killed = Instant::now();
    pass(3000).await;
    let (later, held) = (Instant::now(), phone.fetch(post()));

    for fetched in join_all(caught).await {
        assert_eq!(fetched.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    }
    assert!(killed.elapsed() <= SILENCE_LIMIT_AND_A_SECOND, "{:?}", killed.elapsed());
    // A payment is not sent into a known silence, so nobody need wonder about it.
    assert_eq!(held.await.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
    assert!(later.elapsed() <= SILENCE_LIMIT_AND_A_SECOND, "{:?}", later.elapsed());

    pass(5000).await;
    let sent = phone.radio.packets_sent();
    pass(60_000).await;
    assert_eq!(phone.radio.packets_sent(), sent, "it stops dialling once no request waits");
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
async fn a_rolling_restart_fails_and_repeats_no_request() {
    let mut world = World::new(3, slowly);
    let phone = world.connected_phone().await;
    let load = async {
        let mut fetches = Vec::new();
        for _ in 0..400 {
            fetches.push(phone.fetch(unkeyed_post()));
            pass(20).await;
        }
        join_all(fetches).await
    };
    let restarts = async {
        for _ in 0..3 {
            pass(1000).await;
            let edge = phone.edge();
            world.server(edge).drain(Duration::from_secs(30)).await;
            world.start(edge);
        }
    };
    let (fetched, ()) = tokio::join!(load, restarts);
    fetched.into_iter().for_each(|fetched| assert_eq!(fetched.unwrap().unwrap(), "ok"));
    assert_eq!((world.seen().len(), phone.client.stats().connections), (400, 4));
}

#[tokio::test(start_paused = true)]
async fn requests_leave_a_draining_edge_that_dies() {
    let mut world = World::new(2, slowly);
    let phone = world.connected_phone().await;
    let (first, caught, started) = (phone.edge(), phone.fetch(get()), Instant::now());
    pass(200).await;
    tokio::select! {
        () = world.server(first).drain(Duration::from_secs(30)) => panic!("a request is open"),
        () = pass(400) => {}
    }
    world.kill(first);
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    assert!(started.elapsed() < Duration::from_secs(4), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn requests_at_an_edge_that_was_left_for_its_refusals_still_move_if_it_dies() {
    let mut world = World::new(2, async |visit, request| match (visit.edge, request.method().as_str()) {
        (0, "POST") => verdict(Verdict::Unavailable),
        (0, _) => std::future::pending().await,
        _ => ok(),
    });
    let phone = world.phone_at(0).await;
    let caught = phone.fetch(get());
    phone.fetch(post()).await.unwrap().unwrap();
    assert_eq!(phone.edge(), 1);
    world.kill(0);
    let killed = Instant::now();
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    assert!(killed.elapsed() < Duration::from_secs(2), "{:?}", killed.elapsed());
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

#[tokio::test(start_paused = true)]
async fn the_first_request_after_hours_of_idleness_costs_one_handshake() {
    let world = World::new(2, async |_, _| ok());
    let phone = world.connected_phone().await;
    pass(3 * 3_600_000).await;
    let started = Instant::now();
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
    assert!(started.elapsed() < Duration::from_millis(300), "{:?}", started.elapsed());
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
async fn a_dropped_client_finishes_its_responses_and_then_leaves_no_task() {
    let world = World::new(1, async |_, _| http::Response::new(crate::world::trickle(["a", "b"], 500)));
    let phone = world.phone();
    let tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    pass(1).await;
    let before = tasks();
    let response = phone.client.send(get()).await.unwrap();
    drop(phone.client);
    assert_eq!(response.into_body().bytes(2).await.unwrap(), "ab");
    pass(10_000).await;
    assert_eq!(tasks(), before);
}

#[tokio::test(start_paused = true)]
async fn a_retry_on_a_second_edge_does_not_wait_out_the_silence_limit_twice() {
    let world = World::new(2, async |visit, request| match visit.earlier {
        0 => verdict(Verdict::Unavailable),
        _ => slowly(visit, request).await,
    });
    let phone = world.connected_phone().await;
    let payment = phone.fetch(post());
    while world.seen().len() < 2 {
        pass(10).await;
    }
    phone.radio.set_in_tunnel(true);
    let entered = Instant::now();

    assert_eq!(payment.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(entered.elapsed() <= SILENCE_LIMIT_AND_A_SECOND, "{:?}", entered.elapsed());
}
