//! Requests of which only the newest matters.

use std::time::Duration;

use futures_util::future::join_all;
use http::Request;
use larkwire::client::SafeToRunLate;
use larkwire::payment::Verdict;
use larkwire::{Body, Error, ErrorKind, Outcome, Timeouts};
use larkwire_lab::link::LinkSpec;

use crate::payments::verdict;
use crate::world::{Phone, Visit, World, ok, pass, post, slowly};

const REPLACED: Result<(), (Outcome, ErrorKind)> = Err((Outcome::NotProcessed, ErrorKind::Replaced));

fn value(phone: &Phone, name: &str, number: usize) -> Request<Body> {
    let request = Request::put(format!("https://api.test/{number}")).extension(phone.client.latest(name));
    request.body("here".into()).unwrap()
}

fn position(phone: &Phone, number: usize) -> Request<Body> {
    value(phone, "position", number)
}

fn numbers_seen(world: &World) -> Vec<usize> {
    world.seen().iter().filter_map(|(_, head)| head.uri.path()[1..].parse().ok()).collect()
}

fn ending<T>(result: Result<T, Error>) -> Result<(), (Outcome, ErrorKind)> {
    result.map(drop).map_err(|error| (error.outcome(), error.kind()))
}

/// Sends each of `requests`, `gap_ms` apart.
async fn endings(
    phone: &Phone,
    requests: impl IntoIterator<Item = Request<Body>>,
    gap_ms: u64,
) -> Vec<Result<(), (Outcome, ErrorKind)>> {
    let mut fetches = Vec::new();
    for request in requests {
        fetches.push(phone.fetch(request));
        pass(gap_ms).await;
    }
    join_all(fetches).await.into_iter().map(|fetched| ending(fetched.unwrap())).collect()
}

#[tokio::test(start_paused = true)]
async fn one_goes_at_a_time_and_a_newer_one_replaces_any_that_waits() {
    let world = World::new(1, slowly);
    let phone = world.connected_phone().await;
    let requests = (0..4).map(|number| position(&phone, number)).chain([value(&phone, "heading", 4)]);
    assert_eq!(endings(&phone, requests, 200).await, [Ok(()), REPLACED, REPLACED, Ok(()), Ok(())]);
    assert_eq!(numbers_seen(&world), [0, 4, 3]);
}

#[tokio::test(start_paused = true)]
async fn no_tunnel_reorders_positions_and_none_that_was_replaced_has_run() {
    for seed in 0..40 {
        let mut world = World::new(3, async |_, _| ok());
        world.link = LinkSpec { seed, ..LinkSpec::city() };
        let phone = world.connected_phone().await;
        let tunnel = async {
            pass(1000 + 37 * seed).await;
            phone.radio.set_in_tunnel(true);
            pass(2000 + 100 * seed).await;
            phone.radio.set_in_tunnel(false);
        };
        let requests = (0..100).map(|number| position(&phone, number));
        let (endings, ()) = tokio::join!(endings(&phone, requests, 100), tunnel);
        let kept: Vec<_> = (0..100).filter(|number| endings[*number] != REPLACED).collect();
        let seen = numbers_seen(&world);
        assert!(seen.is_sorted_by(|a, b| a < b) && seen.iter().all(|it| kept.contains(it)), "{seen:?}");
        assert_eq!((endings[99], seen.last()), (Ok(()), Some(&99)));
    }
}

#[tokio::test(start_paused = true)]
async fn of_those_that_wait_for_a_network_only_the_newest_leaves() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.phone();
    phone.radio.set_in_tunnel(true);
    let tunnel = async {
        pass(3000).await;
        phone.radio.set_in_tunnel(false);
    };
    let (endings, ()) = tokio::join!(endings(&phone, (0..3).map(|it| position(&phone, it)), 500), tunnel);
    assert_eq!((endings, numbers_seen(&world)), (vec![REPLACED, REPLACED, Ok(())], vec![2]));
}

#[tokio::test(start_paused = true)]
async fn one_that_was_turned_away_is_replaced_and_not_sent_again() {
    let world = World::new(1, async |visit: Visit, _| {
        pass(500).await;
        if visit.earlier == 0 { verdict(Verdict::Unavailable) } else { ok() }
    });
    let phone = world.connected_phone().await;
    assert_eq!(endings(&phone, (0..2).map(|it| position(&phone, it)), 400).await, [REPLACED, Ok(())]);
    assert_eq!(numbers_seen(&world), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn an_older_value_whose_task_runs_late_is_never_sent() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    let [older, newer] = [0, 1].map(|number| position(&phone, number));
    assert_eq!(endings(&phone, [newer, older], 2000).await, [Ok(()), REPLACED]);
    assert_eq!(numbers_seen(&world), [1]);
}

#[tokio::test(start_paused = true)]
async fn requests_with_clones_of_one_extension_are_ordered_as_they_are_sent() {
    let world = World::new(1, slowly);
    let phone = world.connected_phone().await;
    let shared = phone.client.latest("position");
    let requests = (0..3).map(|number| {
        let mut request = value(&phone, "another", number);
        request.extensions_mut().insert(shared.clone());
        request
    });
    assert_eq!(endings(&phone, requests, 300).await, [Ok(()), REPLACED, Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_the_turn_counts_towards_the_deadline_and_a_cancel_frees_the_turn() {
    let world = World::new(1, async |visit: Visit, _| {
        pass(if visit.earlier == 0 { 3_600_000 } else { 0 }).await;
        ok()
    });
    let phone = world.connected_phone().await;
    let hasty = |number| {
        let mut request = position(&phone, number);
        request.extensions_mut().insert(Timeouts { head: Duration::from_secs(2), ..Timeouts::default() });
        phone.fetch(request)
    };
    let stuck = phone.fetch(position(&phone, 0));
    pass(1000).await;
    assert_eq!(ending(hasty(1).await.unwrap()), Err((Outcome::NotProcessed, ErrorKind::Timeout)));
    let next = hasty(2);
    pass(500).await;
    stuck.abort();
    assert_eq!((ending(next.await.unwrap()), numbers_seen(&world)), (Ok(()), vec![0, 2]));
}

#[tokio::test(start_paused = true)]
async fn one_that_a_dead_edge_may_have_run_is_never_called_replaced() {
    for is_marked in [false, true] {
        let mut world = World::new(2, slowly);
        let phone = world.phone_at(0).await;
        let mut caught = position(&phone, 0);
        if is_marked {
            caught.extensions_mut().insert(SafeToRunLate);
        }
        let caught = phone.fetch(caught);
        pass(500).await;
        world.kill(0);
        let next = phone.fetch(position(&phone, 1));
        let outcome = caught.await.unwrap().err().map(|error| error.outcome());
        assert_eq!(outcome, (!is_marked).then_some(Outcome::OutcomeUnknown));
        next.await.unwrap().unwrap();
        assert_eq!(numbers_seen(&world), if is_marked { vec![0, 0, 1] } else { vec![0, 1] });
    }
}

#[tokio::test(start_paused = true)]
async fn a_payment_with_a_name_is_refused_and_replaces_nothing() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    let earlier = position(&phone, 0);
    let payment = || {
        let mut payment = post();
        payment.extensions_mut().insert(phone.client.latest("position"));
        payment
    };
    let refused = phone.client.send(payment()).await;
    assert_eq!(ending(refused), Err((Outcome::NotProcessed, ErrorKind::InvalidRequest)));
    let handle = phone.client.prepare(&mut post()).await.unwrap();
    let resumed = phone.client.resume(&handle, payment()).await;
    assert_eq!(ending(resumed), Err((Outcome::OutcomeUnknown, ErrorKind::InvalidRequest)));
    phone.client.send(earlier).await.unwrap();
    assert_eq!(world.seen().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn one_that_waits_has_the_client_find_an_edge_as_any_other_request_does() {
    let mut world = World::new(1, async |_, _| ok()).on_both_wires();
    let phone = world.phone_of([0], |builder| builder.silence_limit(Duration::from_secs(300)));
    phone.client.send(position(&phone, 0)).await.unwrap();
    phone.radio.set_firewall(Some(|_| false));
    let _caught = phone.fetch(position(&phone, 1));
    pass(100).await;
    let next = phone.fetch(position(&phone, 2));
    // The link over TCP, which nothing uses yet, is closed.
    pass(7000).await;
    _ = tokio::time::timeout(Duration::from_secs(1), world.drain(0)).await;
    world.start(0);
    tokio::time::timeout(Duration::from_secs(30), next).await.expect("it still waits").unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_name_is_held_until_the_end_of_its_response() {
    for status in [200, 500] {
        let world = World::new(1, move |_, _| async move {
            let head = http::Response::builder().status(status).header("larkwire-upload", "over");
            head.body(crate::world::trickle(["saved"], 5000)).unwrap()
        });
        let phone = world.connected_phone().await;
        let older = phone.fetch(position(&phone, 1));
        pass(1000).await;
        let newer = phone.fetch(position(&phone, 2));
        pass(3000).await;
        assert_eq!(numbers_seen(&world), [1]);
        for value in [older, newer] {
            assert_eq!(value.await.unwrap().unwrap(), "saved");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_whose_route_declares_a_stream_gets_its_head_at_once() {
    let world = World::new(1, async |_, _| {
        let head = http::Response::builder().header("larkwire-stream", "?1");
        head.body(crate::world::trickle(["line"; 8], 1000)).unwrap()
    });
    let phone = world.connected_phone().await;
    let sent = tokio::time::timeout(Duration::from_secs(4), phone.client.send(position(&phone, 1)));
    let response = sent.await.expect("the head is held").unwrap();
    assert_eq!(response.into_body().bytes(100).await.unwrap().len(), 32);
}

#[tokio::test(start_paused = true)]
async fn values_that_come_faster_than_a_round_trip_still_leave() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    for number in 0..200 {
        drop(phone.fetch(position(&phone, number)));
        pass(10).await;
    }
    assert!(numbers_seen(&world).len() > 5, "{:?}", numbers_seen(&world));
}

#[tokio::test(start_paused = true)]
async fn a_value_waits_for_anothers_question_only_until_its_own_deadline() {
    let mut world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    world.kill(0);
    let _first = phone.fetch(position(&phone, 0));
    pass(10).await;
    let limit = Duration::from_millis(300);
    let mut second = value(&phone, "status", 1);
    second.extensions_mut().insert(Timeouts { head: limit, body_stall: limit });
    let began = tokio::time::Instant::now();
    assert_eq!(ending(phone.client.send(second).await), Err((Outcome::NotProcessed, ErrorKind::Timeout)));
    assert!(began.elapsed() < limit + Duration::from_millis(50), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn numbers_go_above_the_one_that_a_backend_names_in_its_refusal() {
    const STORED: u64 = 4_000_000_000_000_000;
    let world = World::new(1, async |_, request: Request<Body>| {
        let order: u64 = request.headers()["larkwire-order"].to_str().unwrap().parse().unwrap();
        let refusal = http::Response::builder().status(409).header("larkwire-order", STORED);
        if order > STORED { ok() } else { refusal.body(Body::empty()).unwrap() }
    });
    let phone = world.connected_phone().await;
    for status in [409, 200, 200] {
        assert_eq!(phone.client.send(position(&phone, 0)).await.unwrap().status(), status);
    }
}
