//! A client whose app has handed it Wi-Fi and cellular.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::Response;
use larkwire::Outcome;
use larkwire::client::{DeviceNetwork, Metering};
use larkwire::net::{Network, Socket};

use crate::network::Radio;
use crate::rider::{Rider, tile};
use crate::world::{World, get, pass, slowly, unkeyed_post};

#[tokio::test(start_paused = true)]
async fn a_dead_path_is_no_dead_edge() {
    let world = World::new(3, slowly);
    let rider = Rider::connected(&world).await;
    let before = rider.phone.client.stats();
    let write = rider.phone.fetch(unkeyed_post());
    pass(500).await;
    rider.phone.radio.set_in_tunnel(true);
    assert_eq!(write.await.unwrap().unwrap(), "ok");
    for pause in [0, 100, 3000, 30_000] {
        pass(pause).await;
        assert!(rider.time(unkeyed_post()).await < Duration::from_millis(1800));
        assert!(!rider.phone.client.is_offline());
    }
    let after = rider.phone.client.stats();
    assert_eq!((after.dials, after.moves, after.retries), (before.dials, 0, 0));
    assert_eq!(world.seen().len(), 5);
}

#[tokio::test(start_paused = true)]
async fn the_handshake_takes_whichever_network_works_and_tiles_then_find_the_preferred_one() {
    let world = World::new(1, tile);
    let rider = Rider::new(&world);
    rider.phone.radio.set_in_tunnel(true);
    assert!(rider.time(get()).await < Duration::from_millis(700));
    rider.phone.radio.set_in_tunnel(false);
    for _ in 0..20 {
        rider.time(get()).await;
    }
    let metered = rider.phone.client.metered_bytes();
    rider.time(get()).await;
    assert!(metered > 20_000 && rider.phone.client.metered_bytes() == metered);
    assert_eq!(rider.phone.client.stats().connections, 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_sends_nothing_on_either_network_even_if_one_is_dead() {
    for is_dead in [false, true] {
        let world = World::new(1, tile);
        let rider = Rider::connected(&world).await;
        rider.phone.radio.set_in_tunnel(is_dead);
        rider.time(get()).await;
        pass(10_000).await;
        let sent = || (rider.phone.radio.packets_sent(), rider.phone.client.metered_bytes());
        let before = sent();
        pass(200_000).await;
        assert_eq!(sent(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn the_cap_ends_the_use_of_a_metered_network_until_it_is_raised() {
    let world = World::new(1, async |_, _| Response::new(vec![7; 2_000_000].into()));
    let rider = Rider::connected(&world).await;
    let client = &rider.phone.client;
    client.set_metered_cap(Some(300_000));
    rider.phone.radio.set_in_tunnel(true);
    let download = rider.phone.fetch(get());
    pass(3000).await;
    let crossed = || rider.cellular.packets();
    let before = crossed();
    pass(4000).await;
    assert!((300_000..330_000).contains(&client.metered_bytes()), "{}", client.metered_bytes());
    assert!(crossed() == before && !download.is_finished());
    client.set_metered_cap(None);
    assert_eq!(download.await.unwrap().unwrap().len(), 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn bulk_takes_both_networks_only_while_the_app_allows_it_and_leaves_a_quarter_of_the_cap() {
    let world = World::new(1, async |_, _| Response::new(vec![7; 2_000_000].into()));
    let rider = Rider::connected(&world).await;
    let client = &rider.phone.client;
    let download = async || {
        let before = client.metered_bytes();
        let took = rider.time(get()).await;
        pass(1000).await;
        (took, client.metered_bytes() - before)
    };
    let (alone, metered) = download().await;
    assert!(metered < 10_000, "{metered}");
    client.set_bulk_on_both_networks(true);
    let (shared, metered) = download().await;
    assert!(shared < alone.mul_f64(0.7) && metered > 700_000, "{shared:?} against {alone:?}, {metered}");
    client.set_bulk_on_both_networks(false);
    assert!(download().await.1 < 10_000);

    client.set_bulk_on_both_networks(true);
    client.set_metered_cap(Some(2_000_000));
    for _ in 0..3 {
        download().await;
    }
    assert!((1_500_000..1_750_000).contains(&client.metered_bytes()), "{}", client.metered_bytes());
    assert_eq!(rider.open_paths(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_short_response_leaves_the_second_radio_asleep_although_bulk_may_take_it() {
    let world = World::new(1, tile);
    let rider = Rider::connected(&world).await;
    rider.phone.client.set_bulk_on_both_networks(true);
    let before = rider.cellular.packets();
    rider.browse(10).await;
    assert_eq!(rider.cellular.packets(), before);
}

#[tokio::test(start_paused = true)]
async fn the_cap_never_takes_the_only_network() {
    let world = World::new(1, tile);
    let rider = Rider::new(&world);
    rider.phone.client.set_metered_cap(Some(0));
    rider.time(get()).await;
    assert_eq!((rider.phone.client.metered_bytes(), rider.cellular.packets_sent()), (0, 0));
    rider.phone.radio.set_in_tunnel(true);
    rider.phone.client.set_networks([rider.cellular()]);
    assert!(rider.time(get()).await < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn an_open_write_outlives_every_change_of_the_list() {
    let world = World::new(1, slowly);
    let rider = Rider::new(&world);
    let client = &rider.phone.client;
    client.set_networks([]);
    client.connect().await.unwrap();
    let [wi_fi, cellular] = [rider.wi_fi(), rider.cellular()];
    let lists = [vec![], vec![&wi_fi], vec![&cellular], vec![&wi_fi, &cellular], vec![&cellular, &wi_fi]];
    let changes = lists.iter().flat_map(|from| lists.iter().flat_map(move |to| [from, to]));
    for list in changes {
        let write = rider.phone.fetch(unkeyed_post());
        pass(500).await;
        client.set_networks(list.iter().copied().cloned());
        assert_eq!(write.await.unwrap().unwrap(), "ok");
        pass(500).await;
        assert_eq!(rider.open_paths(), list.len().max(1), "{list:?}");
    }
    assert_eq!((client.stats().connections, world.seen().len()), (1, 50));
}

#[tokio::test(start_paused = true)]
async fn a_network_that_gives_no_socket_is_passed_over_or_named() {
    let world = World::new(1, tile);
    let rider = Rider::new(&world);
    let missing = DeviceNetwork::interface("no-such-if0", Metering::Unmetered);
    rider.phone.client.set_networks([missing.clone()]);
    let error = rider.phone.fetch(unkeyed_post()).await.unwrap().unwrap_err();
    assert!(error.outcome() == Outcome::NotProcessed && error.to_string().contains("no-such-if0"), "{error}");
    rider.phone.client.set_networks([missing, rider.cellular()]);
    assert!(rider.time(get()).await < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn a_lost_edge_is_replaced_while_the_preferred_network_is_silent() {
    for edges in [1, 3, 8] {
        let mut world = World::new(edges, tile);
        let rider = Rider::connected(&world).await;
        rider.phone.radio.set_in_tunnel(true);
        for _ in 0..4 {
            rider.time(get()).await;
            let lost = rider.phone.edge();
            (0..edges).for_each(|edge| world.kill(edge));
            world.start((lost + 1) % edges);
            assert!(rider.time(get()).await < Duration::from_secs(4), "{edges} edges");
            pass(2000).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_for_an_edge_keeps_to_the_cap() {
    let mut world = World::new(1, tile);
    let rider = Rider::connected(&world).await;
    rider.phone.client.set_metered_cap(Some(0));
    pass(2000).await;
    let before = rider.cellular.packets_sent();
    world.kill(0);
    rider.phone.fetch(get()).await.unwrap().unwrap_err();
    assert_eq!(rider.cellular.packets_sent(), before);
}

#[tokio::test(start_paused = true)]
async fn a_network_that_was_dead_for_long_takes_over_as_soon_as_it_is_needed() {
    for dead_seconds in [10, 40, 70, 100, 130, 160] {
        let world = World::new(1, tile);
        let rider = Rider::new(&world);
        rider.cellular.set_in_tunnel(true);
        rider.browse(dead_seconds).await;
        rider.cellular.set_in_tunnel(false);
        rider.phone.radio.set_in_tunnel(true);
        assert!(rider.time(unkeyed_post()).await < Duration::from_secs(2), "after {dead_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn tiles_soon_find_a_preferred_network_that_was_dead_for_long() {
    for dead_seconds in [100, 130, 160] {
        let world = World::new(1, tile);
        let rider = Rider::new(&world);
        rider.phone.radio.set_in_tunnel(true);
        rider.browse(dead_seconds).await;
        rider.phone.radio.set_in_tunnel(false);
        rider.browse(16).await;
        let metered = rider.phone.client.metered_bytes();
        rider.time(get()).await;
        assert_eq!(rider.phone.client.metered_bytes(), metered, "after {dead_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_write_outlives_a_tunnel_in_which_a_network_is_handed_over_anew() {
    let world = World::new(1, slowly);
    let rider = Rider::connected(&world).await;
    let write = rider.phone.fetch(unkeyed_post());
    pass(200).await;
    rider.phone.radio.set_in_tunnel(true);
    rider.cellular.set_in_tunnel(true);
    rider.phone.client.set_networks([rider.wi_fi()]);
    pass(100).await;
    rider.phone.client.set_networks([rider.wi_fi(), rider.cellular()]);
    pass(7500).await;
    rider.cellular.set_in_tunnel(false);
    pass(2000).await;
    assert!(write.is_finished());
    assert_eq!(write.await.unwrap().unwrap(), "ok");
}

/// An interface that gives no socket until it has a radio.
#[derive(Debug, Default)]
struct Modem(OnceLock<Radio>);

impl Network for Modem {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        self.0.get().ok_or(io::ErrorKind::NetworkDown)?.open(remote)
    }
}

#[tokio::test(start_paused = true)]
async fn a_network_that_gave_no_socket_is_tried_again_when_the_app_says_so() {
    for names_the_list in [true, false] {
        let world = World::new(1, tile);
        let rider = Rider::new(&world);
        let client = &rider.phone.client;
        let modem = Arc::new(Modem::default());
        let list = [rider.wi_fi(), DeviceNetwork::new("modem", Metering::Metered, modem.clone())];
        client.set_networks(list.clone());
        rider.browse(2).await;
        pass(10_000).await;
        let sent = rider.phone.radio.packets_sent();
        client.set_networks(list.clone());
        pass(2000).await;
        assert_eq!((rider.open_paths(), rider.phone.radio.packets_sent()), (1, sent));

        modem.0.set(rider.cellular.clone()).unwrap();
        if names_the_list {
            client.set_networks(list)
        } else {
            client.network_changed()
        }
        rider.browse(2).await;
        assert_eq!(rider.open_paths(), 2);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug F1289")]
async fn no_connection_id_shows_on_both_networks_if_one_dies_as_the_handshake_ends() {
    for dies_ms in (50..400).step_by(10) {
        let world = World::new(1, tile);
        let rider = Rider::new(&world);
        let [wi_fi, cellular] = [&rider.phone.radio, &rider.cellular].map(|radio| {
            let (seen, ids) = std::sync::mpsc::channel();
            radio.set_tap(move |_, datagram| {
                if datagram[0] < 0x80 {
                    _ = seen.send(datagram[1..9].to_vec());
                }
            });
            ids
        });
        let fetch = rider.phone.fetch(get());
        pass(dies_ms).await;
        rider.phone.radio.set_in_tunnel(true);
        fetch.await.unwrap().unwrap();
        let wi_fi = Vec::from_iter(wi_fi.try_iter());
        assert!(!cellular.try_iter().any(|id| wi_fi.contains(&id)), "known bug F1289: at {dies_ms} ms");
    }
}
