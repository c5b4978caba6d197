//! Which keys the client swaps when their shard is down, and which have to wait.

use std::collections::BTreeSet;
use std::time::Duration;

use http::{Request, Response};
use larkwire::payment::{
    Drawn, Handle, KEY, QUERY, SETTING_LEDGER_SHARDS, SLOTS, STAMP, Slots, Stamp, Verdict,
};
use larkwire::{Body, Outcome};
use tokio::time::Instant;

use crate::payments::verdict;
use crate::world::{Visit, World, ok, pass, post, slowly, stamp};

const FAILOVER: Duration = Duration::from_secs(24);

/// An edge that takes only keys in `open` until the failover is over.
fn answer(request: &Request<Body>, open: Slots, began: Instant) -> Response<Body> {
    let mut response = match request.headers().get(KEY) {
        None => Response::builder().status(204).header(STAMP, stamp(1)).body(().into()).unwrap(),
        Some(key) if open.take(key) || began.elapsed() > FAILOVER => return ok(),
        Some(_) => verdict(Verdict::Unavailable),
    };
    response.headers_mut().insert(STAMP, stamp(1).into());
    response.headers_mut().insert(SLOTS, open.into());
    response
}

/// So few slots work that no key hits one by chance.
fn one_slot() -> Slots {
    Slots::matching(|slot| slot == 7)
}

/// A key in another slot than that.
fn shut_out(request: &Request<Body>) -> Slots {
    let own = Slots::of(request.headers()[KEY].as_bytes());
    Slots::matching(|slot| slot != own)
}

fn keys_seen(world: &World) -> BTreeSet<Vec<u8>> {
    world.seen().iter().filter_map(|(_, head)| Some(head.headers.get(KEY)?.as_bytes().to_vec())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_key_of_the_clients_own_is_drawn_again_at_once_and_later_ones_avoid_the_shard() {
    let began = Instant::now();
    let world = World::new(1, move |_, request| async move { answer(&request, one_slot(), began) });
    let phone = world.connected_phone().await;
    for _ in 0..5 {
        let started = Instant::now();
        let response = phone.client.send(post()).await.unwrap();
        assert!(started.elapsed() < Duration::from_millis(300));
        assert!(one_slot().take(response.extensions().get::<Handle>().unwrap().key()));
    }
    assert!(world.seen().len() <= 6);
    assert!(
        world.seen().iter().all(|(_, head)| Drawn::from_headers(&head.headers) == Some(Drawn::Steerable))
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1312")]
async fn a_drawn_key_stays_the_same_when_its_shard_turns_out_to_be_down() {
    let world = World::new(1, async |visit: Visit, request| match visit.earlier {
        0 => answer(&request, shut_out(&request), Instant::now()),
        _ => ok(),
    });
    world.connected_phone().await.client.send(post()).await.unwrap();
    assert_eq!(keys_seen(&world).len(), 1, "known bug F1312");
}

#[tokio::test(start_paused = true)]
async fn the_apps_own_key_and_a_stored_one_wait_for_their_shard() {
    for is_stored in [false, true] {
        let began = Instant::now();
        let world =
            World::new(1, move |_, request| async move { answer(&request, shut_out(&request), began) });
        let (client, mut request) = (world.phone().client, post());
        if is_stored {
            client.prepare(&mut request).await.unwrap();
        } else {
            request.headers_mut().insert(KEY, "order-2027-000000017".parse().unwrap());
        }
        assert_eq!(client.send(request).await.unwrap().status(), 200);
        assert!(began.elapsed() > FAILOVER && keys_seen(&world).len() == 1);
        assert!(
            world.seen().iter().all(|(_, head)| Drawn::from_headers(&head.headers) != Some(Drawn::Steerable))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_may_have_run_is_never_drawn_again() {
    let mut world = World::new(2, async |visit: Visit, request| match visit.earlier {
        0 => slowly(visit, request).await,
        _ => answer(&request, shut_out(&request), Instant::now()),
    });
    let phone = world.connected_phone().await;
    let caught = phone.fetch(post());
    pass(500).await;
    world.kill(phone.edge());
    assert_eq!(caught.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(world.seen().len() > 2 && keys_seen(&world).len() == 1);
    assert!(
        world.seen()[1..].iter().all(|(_, head)| Drawn::from_headers(&head.headers) == Some(Drawn::Earlier))
    );
}

#[tokio::test(start_paused = true)]
async fn preparing_asks_a_sharded_ledger_which_slots_work() {
    let began = Instant::now();
    let world = World::new(1, move |_, request| async move { answer(&request, one_slot(), began) });
    let settings = [Stamp::to_settings(Some(stamp(1))), vec![(SETTING_LEDGER_SHARDS, 3)]].concat();
    world.server(0).set_extra_settings(settings);
    let handle = world.phone().client.prepare(&mut post()).await.unwrap();
    assert!(one_slot().take(handle.key()) && world.seen()[0].1.headers.contains_key(QUERY));
}

#[tokio::test(start_paused = true)]
async fn a_payment_caught_at_a_lost_edge_has_a_key_from_the_slots_in_that_edges_settings() {
    let began = Instant::now();
    let mut world = World::new(2, move |visit: Visit, request| async move {
        match visit.earlier {
            0 => slowly(visit, request).await,
            _ => answer(&request, one_slot(), began),
        }
    });
    let settings =
        [Stamp::to_settings(Some(stamp(1))), vec![(SETTING_LEDGER_SHARDS, 3)], one_slot().to_settings()];
    (0..2).for_each(|edge| world.server(edge).set_extra_settings(settings.concat()));
    let phone = world.connected_phone().await;
    pass(120_000).await;
    let caught = phone.fetch(post());
    pass(500).await;
    world.kill(phone.edge());
    caught.await.unwrap().unwrap();
    assert!(world.seen().len() == 2 && keys_seen(&world).len() == 1);
    assert!(one_slot().take(&world.seen()[0].1.headers[KEY]));
}
