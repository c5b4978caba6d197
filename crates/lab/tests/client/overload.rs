//! What a phone does about an edge that is full: how it tells its requests apart, how often it retries, and when it moves.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::{Request, Response};
use larkwire::payment::Verdict;
use larkwire::server::Allowance;
use larkwire::{Body, Error, Outcome, Timeouts};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::refusals::refusal;
use crate::retries::{interactive, rejected};
use crate::world::{Phone, Visit, World, get, ok, pass, unkeyed_post};

fn at(path: &str) -> Request<Body> {
    let mut request = get();
    *request.uri_mut() = format!("https://{}{path}", request.uri().authority().unwrap()).parse().unwrap();
    request
}

fn bulk(mut request: Request<Body>) -> Request<Body> {
    request.headers_mut().insert("priority", "u=5".parse().unwrap());
    request
}

fn unmarked_pan() -> impl Iterator<Item = Request<Body>> {
    (0..40).map(|number| at(&format!("/tiles/{number}")))
}

/// Whether the edge took each request that it has seen for bulk, with its path.
fn classes(world: &World) -> Vec<(String, bool)> {
    let is_bulk =
        |head: &http::request::Parts| !head.extensions.get::<Allowance>().unwrap().profile().is_interactive();
    world.seen().iter().map(|(_, head)| (head.uri.path().to_owned(), is_bulk(head))).collect()
}

/// The fourth of a pan shows that it is one.
fn follows_the_first_three(path: &str) -> bool {
    path.strip_prefix("/tiles/").is_some_and(|number| number.parse::<usize>().unwrap() >= 3)
}

#[tokio::test(start_paused = true)]
async fn a_shed_ride_does_not_wait_behind_its_phones_unmarked_tiles() {
    let storm_ends = Instant::now() + Duration::from_secs(4);
    let world = World::new(1, move |_, request| async move {
        let is_shed = Instant::now() < storm_ends || follows_the_first_three(request.uri().path());
        if is_shed { rejected() } else { ok() }
    });
    let phone = world.connected_phone().await;
    let _tiles = Vec::from_iter(unmarked_pan().map(|tile| phone.fetch(tile)));
    pass(1000).await;
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
    assert!(storm_ends.elapsed() < Duration::from_secs(5), "{:?}", storm_ends.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_edge_takes_an_unmarked_tile_for_bulk_also_when_its_retry_comes_alone() {
    let world = World::new(1, async |_, _| rejected());
    let phone = world.connected_phone().await;
    let _tiles = Vec::from_iter(unmarked_pan().map(|tile| phone.fetch(tile)));
    pass(20_000).await;
    let mut followers = classes(&world);
    followers.retain(|(path, _)| follows_the_first_three(path));
    assert!(followers.len() > 40 && followers.iter().all(|(_, is_bulk)| *is_bulk), "{followers:?}");
}

#[tokio::test(start_paused = true)]
async fn an_edge_takes_lone_reads_for_interactive_although_they_reach_it_together() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.connected_phone().await;
    phone.radio.set_in_tunnel(true);
    let mut reads = Vec::new();
    for number in 0..6 {
        reads.push(phone.fetch(at(&format!("/rides/{number}"))));
        pass(100).await;
    }
    phone.radio.set_in_tunnel(false);
    assert!(join_all(reads).await.into_iter().all(|read| read.unwrap().is_ok()));
    assert!(classes(&world).iter().all(|(_, is_bulk)| !is_bulk), "{:?}", classes(&world));
}

#[tokio::test(start_paused = true)]
async fn refusals_with_a_reason_spend_from_the_same_budget() {
    let world = World::new(2, async |_, _| refusal(503, Verdict::Unavailable, "backend_busy"));
    let phone = world.connected_phone().await;
    let began = Instant::now();
    for fetched in join_all(unmarked_pan().map(|tile| phone.fetch(tile))).await {
        assert_eq!(fetched.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
    }
    assert!(world.seen().len() <= 40 + 15, "{}", world.seen().len());
    assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_phone_with_no_budget_left_still_leaves_an_edge_whose_backends_are_down() {
    let both_fail_until = Instant::now() + Duration::from_secs(30);
    let world = World::new(2, move |visit: Visit, _| async move {
        let is_down = visit.edge == 0 || Instant::now() < both_fail_until;
        if is_down { refusal(503, Verdict::Unavailable, "backend_down") } else { ok() }
    });
    let phone = world.phone_at(0).await;
    join_all(unmarked_pan().map(|tile| phone.fetch(tile))).await;
    tokio::time::sleep_until(both_fail_until).await;
    for fetched in join_all(unmarked_pan().map(|tile| phone.fetch(tile))).await {
        assert_eq!(fetched.unwrap().unwrap(), "ok");
    }
}

/// Two edges, of which the first says that it is full. A request for `/fill` makes one tell a load of 85%.
fn world_with_a_full_edge() -> World {
    const BUDGET: usize = 1 << 30;
    let mut world = World::new(2, async |visit: Visit, request: Request<Body>| {
        if request.uri().path() == "/fill" {
            std::mem::forget(request.extensions().get::<Allowance>().unwrap().count(BUDGET / 100 * 83));
        }
        let head = Response::builder();
        if visit.edge == 0 { head.header("larkwire-full", "?1") } else { head }.body("ok".into()).unwrap()
    });
    for edge in 0..2 {
        world.kill(edge);
        world.start_with(edge, |builder| builder.memory_budget(BUDGET));
    }
    world
}

#[tokio::test(start_paused = true)]
async fn phones_leave_a_full_edge_only_for_one_that_shows_room_and_not_all_at_once() {
    for other_has_room in [true, false] {
        let world = world_with_a_full_edge();
        let other = world.phone_at(1).await;
        let phones = join_all((0..40).map(|_| world.phone_at(0))).await;
        let dials = || phones.iter().map(|phone| phone.client.stats().dials).sum::<u64>();
        let dials_before = dials();
        if !other_has_room {
            other.fetch(at("/fill")).await.unwrap().unwrap();
        }
        phones[0].fetch(at("/fill")).await.unwrap().unwrap();
        let mut moved = Vec::new();
        for _ in 0..15 {
            join_all(phones.iter().map(|phone| phone.fetch(unkeyed_post()))).await;
            pass(1000).await;
            moved.push(phones.iter().filter(|phone| phone.edge() == 1).count());
        }
        if other_has_room {
            assert!((8..=32).contains(&moved[0]) && moved[14] >= 32, "{moved:?}");
        } else {
            assert_eq!((moved[14], dials()), (0, dials_before));
        }
    }
}

/// How an edge names a ration. One of 0.5.0 gives a percentage.
const RATIONS: [&str; 2] = ["?1", "25"];

/// An edge that names a ration until so many seconds from now, and meanwhile takes 2 s for each answer.
async fn rationed_phone(seconds: u64) -> (World, Phone) {
    phone_under(RATIONS[0], seconds).await
}

async fn phone_under(ration: &'static str, seconds: u64) -> (World, Phone) {
    let ends = Instant::now() + Duration::from_secs(seconds);
    let world = World::new(1, move |_, _| async move {
        if Instant::now() >= ends {
            return ok();
        }
        pass(2000).await;
        Response::builder().header("larkwire-shedding", ration).body(Body::empty()).unwrap()
    });
    let phone = world.connected_phone().await;
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();
    (world, phone)
}

/// Waits for the ends of `fetches`, and gives how many were answered. No other may have reached the edge, or end in doubt.
async fn answered_of(world: &World, fetches: Vec<JoinHandle<Result<Bytes, Error>>>) -> usize {
    let mut answered = 0;
    for fetched in join_all(fetches).await {
        match fetched.unwrap() {
            Ok(_) => answered += 1,
            Err(error) => assert_eq!(error.outcome(), Outcome::NotProcessed),
        }
    }
    pass(10_000).await;
    assert_eq!(world.seen().len() - 1, answered);
    answered
}

#[tokio::test(start_paused = true)]
async fn under_a_ration_requests_leave_as_others_are_answered_and_the_rest_end_as_not_processed() {
    let kinds: [fn() -> Request<Body>; 3] = [unkeyed_post, || interactive(get()), || bulk(unkeyed_post())];
    for (ration, request) in RATIONS.into_iter().flat_map(|ration| kinds.map(|kind| (ration, kind))) {
        let (world, phone) = phone_under(ration, 1000).await;
        let fetches = Vec::from_iter((0..100).map(|_| phone.fetch(request())));
        pass(1900).await;
        assert_eq!(world.seen().len() - 1, 4);
        let answered = answered_of(&world, fetches).await;
        assert!((30..45).contains(&answered), "one for each 2 s of their deadline, and not {answered}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_has_no_time_to_wait_for_a_ration_ends_as_not_processed_and_never_arrives() {
    for ration in RATIONS {
        let (world, phone) = phone_under(ration, 1000).await;
        let mut fetches = Vec::new();
        for _ in 0..100 {
            let mut read = get();
            read.extensions_mut().insert(Timeouts { head: Duration::from_secs(5), ..Timeouts::default() });
            fetches.push(phone.fetch(read));
            pass(500).await;
        }
        let answered = answered_of(&world, fetches).await;
        assert!((25..35).contains(&answered), "one for each 2 s, and not {answered}");
    }
}

/// The phone has seen no burst before, so it takes the first three for interactive.
#[tokio::test(start_paused = true)]
async fn a_first_burst_with_no_priority_keeps_within_a_ration_too() {
    for ration in RATIONS {
        let (world, phone) = phone_under(ration, 1000).await;
        let fetches = Vec::from_iter((0..100).map(|_| phone.fetch(get())));
        pass(1900).await;
        assert!(world.seen().len() - 1 <= 4, "{}", world.seen().len());
        assert_eq!(answered_of(&world, fetches).await, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn most_of_a_burst_with_no_priority_never_reaches_an_edge_that_has_no_time_for_bulk() {
    for ration in RATIONS {
        let world = World::new(1, move |_, request: Request<Body>| async move {
            if !request.extensions().get::<Allowance>().unwrap().profile().is_interactive() {
                return rejected();
            }
            Response::builder().header("larkwire-shedding", ration).body(Body::empty()).unwrap()
        });
        let phone = world.connected_phone().await;
        phone.fetch(get()).await.unwrap().unwrap();
        join_all((0..100).map(|_| phone.fetch(get()))).await;
        assert!(world.seen().len() < 35, "{}", world.seen().len());
    }
}

#[tokio::test(start_paused = true)]
async fn rides_that_were_held_back_follow_as_soon_as_a_ration_ends() {
    let (_world, phone) = rationed_phone(8).await;
    let held = Vec::from_iter((0..40).map(|_| phone.fetch(unkeyed_post())));
    pass(10_000).await;
    assert!(held.iter().all(|ride| ride.is_finished()));
    assert!(join_all(held).await.into_iter().all(|ride| ride.unwrap().is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_warned_phone_sends_one_tile_of_an_unmarked_pan_and_that_as_bulk() {
    let (world, phone) = rationed_phone(1000).await;
    join_all(unmarked_pan().map(|tile| phone.fetch(tile))).await;
    let before = world.seen().len();
    pass(1000).await;
    let _tiles = Vec::from_iter(unmarked_pan().map(|tile| phone.fetch(tile)));
    pass(1900).await;
    let sent = &classes(&world)[before..];
    assert!(matches!(sent, [(_, true)]), "{sent:?}");
}

#[tokio::test(start_paused = true)]
async fn no_ration_holds_back_a_payment_whose_key_the_client_draws() {
    let (world, phone) = rationed_phone(1000).await;
    let payments = Vec::from_iter((0..10).map(|_| {
        let mut payment = unkeyed_post();
        payment.extensions_mut().insert(larkwire::client::Keyed);
        phone.fetch(payment)
    }));
    pass(1000).await;
    assert_eq!(world.seen().len(), 1 + payments.len());
}
