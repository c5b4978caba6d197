//! Which of many edges a phone uses. Run with `--nocapture` for figures.

use std::time::Duration;

use futures_util::future::join_all;
use larkwire::client::BuildError;
use larkwire_lab::link::LinkSpec;
use tokio::time::Instant;

use crate::world::{Phone, World, address, get, ok, pass, slowly, unkeyed_post};

fn world_at(distances_ms: impl IntoIterator<Item = u64>) -> World {
    let distances = Vec::from_iter(distances_ms);
    let mut world = World::new(distances.len(), async |_, _| ok());
    world.link = LinkSpec::city();
    for (edge, distance) in distances.into_iter().enumerate() {
        world.internet.set_distance(address(edge), Duration::from_millis(distance));
    }
    world
}

/// Has each phone make a request a second, none of which may fail.
async fn use_for(phones: &[Phone], seconds: u32) {
    for _ in 0..seconds {
        let fetches = join_all(phones.iter().map(|phone| phone.fetch(unkeyed_post())));
        let (fetched, ()) = tokio::join!(fetches, pass(1000));
        fetched.into_iter().for_each(|fetched| assert_eq!(fetched.unwrap().unwrap(), "ok"));
    }
}

fn count(phones: &[Phone], is_counted: impl Fn(usize) -> bool) -> usize {
    phones.iter().filter(|phone| is_counted(phone.edge())).count()
}

#[tokio::test(start_paused = true)]
async fn phones_settle_on_the_near_edge_and_repeat_no_request() {
    let world = world_at([20, 150, 300]);
    let phones = Vec::from_iter((0..60).map(|_| world.phone()));
    use_for(&phones, 20).await;
    let split = [0, 1, 2].map(|edge| count(&phones, |own| own == edge));
    println!("edges 20, 150 and 300 ms away: {split:?}");
    assert!(split[0] >= 56);
    assert_eq!(world.seen().len(), 60 * 20);
}

#[tokio::test(start_paused = true)]
async fn among_400_edges_phones_find_the_near_tenth_and_spread_over_it() {
    let world = world_at((0..400).map(|edge| if edge % 10 == 0 { 10 } else { 60 + edge % 7 * 40 }));
    let phones = Vec::from_iter((0..120).map(|_| world.phone()));
    use_for(&phones, 40).await;
    let near = count(&phones, |edge| edge % 10 == 0);
    let busiest = (0..400).map(|edge| count(&phones, |own| own == edge)).max().unwrap();
    println!("400 edges: {near} of 120 phones on the 40 near ones, at most {busiest} on one");
    assert!(near >= 110 && busiest <= 15);
}

#[tokio::test(start_paused = true)]
async fn equal_edges_keep_their_phones() {
    let world = world_at([0; 8]);
    let phones = Vec::from_iter((0..100).map(|_| world.phone()));
    use_for(&phones, 30).await;
    let connections: u64 = phones.iter().map(|phone| phone.client.stats().connections).sum();
    assert!(connections <= 105, "{connections}");
}

#[tokio::test(start_paused = true)]
async fn phones_leave_an_edge_that_is_nearly_full_for_one_with_room() {
    let mut world = World::new(2, async |_, _| ok());
    world.start_with(0, |builder| builder.memory_budget(16 << 20));
    let mut phones = Vec::new();
    while world.server(0).stats().memory_reserved < 10 << 20 {
        phones.push(world.phone_of([0], |builder| builder));
        phones.last().unwrap().client.connect().await.unwrap();
    }
    phones.iter().for_each(|phone| phone.client.set_edges([address(0), address(1)]).unwrap());
    use_for(&phones, 10).await;
    let moved = count(&phones, |edge| edge == 1);
    assert!((phones.len() / 4..phones.len() * 3 / 4).contains(&moved), "{moved} of {}", phones.len());
}

#[tokio::test(start_paused = true)]
async fn phones_whose_zone_is_lost_go_straight_to_another() {
    for has_names in [true, false] {
        let mut world = World::new(24, async |_, _| ok());
        let zone = |edge| if has_names { format!("zone{}=", edge % 3) } else { String::new() };
        let phones = Vec::from_iter((0..90).map(|_| world.phone()));
        for phone in &phones {
            phone.client.set_edges((0..24).map(|edge| format!("{}{}", zone(edge), address(edge)))).unwrap();
        }
        use_for(&phones, 5).await;
        let dials = || phones.iter().map(|phone| phone.client.stats().dials).sum::<u64>();
        let (struck, before) = (count(&phones, |edge| edge % 3 == 0) as u64, dials());
        (0..24).step_by(3).for_each(|edge| world.kill(edge));
        let killed = Instant::now();
        let waits = join_all(phones.iter().map(async |phone| {
            phone.fetch(get()).await.unwrap().unwrap();
            killed.elapsed()
        }));
        let longest = waits.await.into_iter().max().unwrap();
        println!(
            "zones named: {has_names}: {struck} phones made {} dials, in at most {longest:?}",
            dials() - before
        );
        assert!(longest < Duration::from_millis(if has_names { 600 } else { 1300 }));
        assert!(!has_names || dials() - before == struck);
    }
}

#[tokio::test(start_paused = true)]
async fn a_phone_returns_to_its_near_edge_once_that_is_well_again() {
    let mut world = world_at([0, 200]);
    world.link = LinkSpec::clean();
    let phones = [world.phone_at(0).await];
    world.internet.pause(address(0));
    phones[0].fetch(get()).await.unwrap().unwrap();
    world.internet.resume(address(0));
    use_for(&phones, 20).await;
    assert_eq!(phones[0].edge(), 1);
    use_for(&phones, 20).await;
    assert_eq!(phones[0].edge(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_new_list_takes_new_requests_at_once_and_lets_open_ones_finish() {
    let world = World::new(3, slowly);
    let phone = world.phone_of([0], |builder| builder);
    let open = phone.fetch(unkeyed_post());
    pass(500).await;
    phone.client.set_edges([address(0), address(1)]).unwrap();
    assert_eq!(phone.edge(), 0);
    phone.client.set_edges([address(2)]).unwrap();
    assert_eq!(phone.fetch(unkeyed_post()).await.unwrap().unwrap(), "ok");
    assert_eq!(open.await.unwrap().unwrap(), "ok");
    assert_eq!(Vec::from_iter(world.seen().into_iter().map(|(edge, _)| edge)), [0, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_new_list_rescues_requests_that_wait_for_dead_edges() {
    let mut world = World::new(2, async |_, _| ok());
    world.kill(0);
    let phone = world.phone_of([0], |builder| builder);
    let waiting = phone.fetch(get());
    pass(3000).await;
    phone.client.set_edges([address(1)]).unwrap();
    let told = Instant::now();
    assert_eq!(waiting.await.unwrap().unwrap(), "ok");
    assert!(told.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_bad_list_changes_nothing() {
    let world = World::new(1, async |_, _| ok());
    let client = world.connected_phone().await.client;
    assert!(matches!(client.set_edges([""; 0]), Err(BuildError::NoEdges)));
    for bad in ["=127.0.0.1:2", "a=b=c", "https://edge.test"] {
        assert!(
            matches!(client.set_edges(["127.0.0.1:2", bad]), Err(BuildError::Edge(named)) if named == bad)
        );
    }
    client.send(get()).await.unwrap();
    assert_eq!(client.stats().dials, 1);
    let direct = world.phone_of([], |builder| builder).client;
    assert!(matches!(direct.set_edges([address(0)]), Err(BuildError::NoEdges)));
}
