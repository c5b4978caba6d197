//! Dead edges, tunnels and changes of address, on a link that loses nothing else.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire::Outcome;
use larkwire::payment::Verdict;
use tokio::time::Instant;

use crate::payments::verdict;
use crate::world::{
    World, address, get, longest_wait, ok, pass, post, slowly, trickle, unkeyed_post, with_a_silence,
};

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
            started.elapsed()
                < if edges == 2 { with_a_silence(Duration::from_secs(2)) } else { longest_wait() }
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
    assert!(killed.elapsed() <= longest_wait(), "{:?}", killed.elapsed());
    // A payment is not sent into a known silence, so nobody need wonder about it.
    assert_eq!(held.await.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
    assert!(later.elapsed() <= longest_wait(), "{:?}", later.elapsed());

    pass(5000).await;
    let sent = phone.radio.packets_sent();
    pass(60_000).await;
    assert_eq!(phone.radio.packets_sent(), sent, "it stops dialling once no request waits");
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
            world.drain(edge).await;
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
        () = world.drain(first) => panic!("a request is open"),
        () = pass(400) => {}
    }
    world.kill(first);
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    assert!(started.elapsed() < with_a_silence(Duration::from_secs(4)), "{:?}", started.elapsed());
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
async fn the_first_request_after_hours_of_idleness_costs_one_handshake() {
    let world = World::new(2, async |_, _| ok());
    let phone = world.connected_phone().await;
    pass(3 * 3_600_000).await;
    let started = Instant::now();
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
    assert!(started.elapsed() < Duration::from_millis(300), "{:?}", started.elapsed());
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
    assert!(entered.elapsed() <= longest_wait(), "{:?}", entered.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_leaves_during_a_silence_gets_only_the_rest_of_the_limit() {
    let world = World::new(1, async |visit, request| {
        if visit.earlier > 0 {
            return slowly(visit, request).await;
        }
        let mut refusal = verdict(Verdict::Unavailable);
        refusal.headers_mut().insert(http::header::RETRY_AFTER, 6.into());
        refusal
    });
    let phone = world.connected_phone().await;
    let refused = phone.fetch(get());
    pass(500).await;
    phone.radio.set_in_tunnel(true);
    let (entered, _shows_the_silence) = (Instant::now(), phone.fetch(get()));

    assert!(refused.await.unwrap().is_err());
    assert!(entered.elapsed() <= longest_wait(), "{:?}", entered.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_the_edge_asked_for_is_no_part_of_a_silence() {
    let world = World::new(1, async |visit, _| {
        let mut refusal = verdict(Verdict::Unavailable);
        refusal.headers_mut().insert(http::header::RETRY_AFTER, 15.into());
        if visit.earlier == 0 { refusal } else { ok() }
    });
    let phone = world.connected_phone().await;
    let refused = phone.fetch(get());
    pass(14_000).await;
    phone.radio.set_in_tunnel(true);
    pass(6000).await;
    phone.radio.set_in_tunnel(false);
    refused.await.unwrap().unwrap();
}
