//! A phone that changes its network more often than it has connection IDs for, with no contact in between.

use std::time::Duration;

use larkwire::Outcome;
use tokio::time::timeout;

use crate::world::{World, get, pass, post, slowly, unkeyed_post};

#[tokio::test(start_paused = true)]
async fn every_request_ends_and_only_a_write_with_no_key_fails() {
    for changes in [3, 4, 8] {
        let world = World::new(1, slowly);
        let phone = world.connected_phone().await;
        let [read, payment, write] = [get(), post(), unkeyed_post()].map(|request| phone.fetch(request));
        pass(500).await;
        phone.radio.set_in_tunnel(true);
        for _ in 0..changes {
            phone.radio.switch_network();
            phone.client.network_changed();
            pass(300).await;
        }
        phone.radio.set_in_tunnel(false);
        let ended = async |fetch| timeout(Duration::from_secs(5), fetch).await.expect("it hangs");
        for fetch in [read, payment] {
            assert_eq!(ended(fetch).await.unwrap().unwrap(), "ok", "after {changes}");
        }
        let expected = if changes == 3 { Ok("ok".into()) } else { Err(Outcome::OutcomeUnknown) };
        assert_eq!(ended(write).await.unwrap().map_err(|error| error.outcome()), expected, "after {changes}");
        let is_write = |head: &http::request::Parts| {
            head.method == http::Method::POST && !head.headers.contains_key(larkwire::payment::KEY)
        };
        assert_eq!(world.seen().iter().filter(|(_, head)| is_write(head)).count(), 1);
    }
}
