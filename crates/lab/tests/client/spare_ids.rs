//! A phone that changes its network more often than it has connection IDs for, with no contact in between.

use std::sync::Arc;
use std::time::Duration;

use larkwire::client::{DeviceNetwork, Metering};
use tokio::time::timeout;

use crate::world::{World, get, pass, post, slowly, unkeyed_post};

#[tokio::test(start_paused = true)]
async fn every_request_is_answered_and_a_write_runs_once() {
    for (changes, is_named) in
        [2, 3, 4, 8].into_iter().flat_map(|changes| [(changes, false), (changes, true)])
    {
        let world = World::new(1, slowly);
        let phone = world.connected_phone().await;
        let [read, payment, write] = [get(), post(), unkeyed_post()].map(|request| phone.fetch(request));
        pass(500).await;
        phone.radio.set_in_tunnel(true);
        for change in 0..changes {
            phone.radio.switch_network();
            if is_named {
                let sockets = Arc::new(phone.radio.clone());
                phone.client.set_networks([DeviceNetwork::new(
                    &format!("{change}"),
                    Metering::Unmetered,
                    sockets,
                )]);
            } else {
                phone.client.network_changed();
            }
            pass(300).await;
        }
        phone.radio.set_in_tunnel(false);
        let ended = async |fetch| timeout(Duration::from_secs(5), fetch).await.expect("it hangs");
        for fetch in [read, payment, write] {
            assert_eq!(
                ended(fetch).await.unwrap().ok(),
                Some("ok".into()),
                "after {changes}, named: {is_named}"
            );
        }
        let is_write = |head: &http::request::Parts| {
            head.method == http::Method::POST && !head.headers.contains_key(larkwire::payment::KEY)
        };
        assert_eq!(world.seen().iter().filter(|(_, head)| is_write(head)).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_id_is_spent_too_where_no_probe_passes() {
    let world = World::new(1, slowly);
    let phone = world.connected_phone().await;
    let write = phone.fetch(unkeyed_post());
    pass(500).await;
    phone.radio.set_firewall(Some(|packet| !(packet.is_upward && packet.is_handshake && packet.bytes == 56)));
    phone.radio.set_in_tunnel(true);
    for _ in 0..3 {
        phone.radio.switch_network();
        phone.client.network_changed();
        pass(300).await;
    }
    phone.radio.set_in_tunnel(false);
    assert_eq!(write.await.unwrap().unwrap(), "ok");
}
