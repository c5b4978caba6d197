//! The deadlines of requests that have no key, at their defaults.

use std::time::Duration;

use larkwire::payment::Verdict;
use larkwire::{ErrorKind, Outcome};
use tokio::time::sleep;

use crate::world::*;

const MOMENT: Duration = Duration::from_millis(50);

#[tokio::test]
async fn a_request_waits_only_for_its_link_and_its_backend() {
    let world = World::start(seconds(2), "", "").await;
    let phone = world.phone().await;
    for (method, body) in [("GET", ""), ("POST", "a position"), ("PUT", "a position")] {
        let response = takes(seconds(2) + ROUND_TRIP, phone.send(request(method, "/work", body))).await;
        assert_eq!(text(response.unwrap()).await, RECEIPT);
    }
    assert_eq!(world.executions(), 3);
}

#[tokio::test]
async fn a_backend_that_answers_just_within_a_minute_is_heard() {
    let world = World::start(seconds(60) - MOMENT, "", "").await;
    let response = world.phone().await.send(request("POST", "/work", "a position")).await;
    assert_eq!(text(response.unwrap()).await, RECEIPT);
}

#[tokio::test]
async fn a_write_whose_backend_takes_just_over_a_minute_ends_as_unknown_after_that_minute() {
    let world = World::start(seconds(60) + 4 * MOMENT, "", "").await;
    let phone = world.phone().await;
    let error = waits_out(seconds(60) + ROUND_TRIP, phone.send(request("POST", "/work", "a position"))).await;
    assert_eq!(error.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn the_edge_keeps_a_routes_own_head_timeout() {
    let world = World::start(seconds(60), "", "head_timeout = '1500ms'").await;
    let connection = world.connection().await;
    let limit = Duration::from_millis(1500) + ROUND_TRIP;
    let response = waits_out(limit, connection.send(request("POST", "/work", "a position"))).await;
    assert_eq!(gist(&response.unwrap()), (504, Some(Verdict::Unknown)));
}

#[tokio::test]
async fn the_client_gives_up_after_75_seconds_on_an_edge_that_would_wait_longer() {
    let world = World::start(seconds(200), "", "head_timeout = '5m'").await;
    let phone = world.phone().await;
    let error = takes(seconds(75), phone.send(request("POST", "/work", "a position"))).await.unwrap_err();
    assert_eq!((error.kind(), error.outcome()), (ErrorKind::Timeout, Outcome::OutcomeUnknown));
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_response_that_stalls_is_cut_after_a_minute_and_never_passes_for_whole() {
    let world = World::start(seconds(0), "", "").await;
    let response = world.phone().await.send(request("POST", "/stall", "")).await.unwrap();
    let error = waits_out(seconds(60), response.into_body().bytes(1024)).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::OutcomeUnknown);
}

#[tokio::test]
async fn a_drain_lets_a_request_end_just_within_30_seconds() {
    let world = World::start(seconds(31) - ROUND_TRIP - 2 * MOMENT, "", "").await;
    let phone = world.phone().await;
    let drain = async {
        sleep(seconds(1)).await;
        world.edge.drain().await;
    };
    let (response, ()) = tokio::join!(phone.send(request("POST", "/work", "a position")), drain);
    assert_eq!(text(response.unwrap()).await, RECEIPT);
}

#[tokio::test]
async fn a_drain_ends_a_longer_request_as_unknown_after_30_seconds() {
    let world = World::start(seconds(50), "", "").await;
    let phone = world.phone().await;
    let drain = async {
        sleep(seconds(1)).await;
        world.edge.drain().await;
    };
    let sent = takes(seconds(31) + ROUND_TRIP / 2, phone.send(request("POST", "/work", "a position")));
    let (error, ()) = tokio::join!(sent, drain);
    assert_eq!(error.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert_eq!(world.executions(), 1);
}
