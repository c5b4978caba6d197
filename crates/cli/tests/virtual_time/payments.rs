//! The deadlines of payments, at their defaults. Whichever passes, a payment runs at most once.

use std::ops::Range;
use std::time::{Duration, Instant};

use http::Request;
use larkwire::client::Status;
use larkwire::payment::{Handle, Verdict};
use larkwire::{Body, Client, Outcome};
use tokio::time::sleep;

use crate::world::*;

fn payment() -> Request<Body> {
    request("POST", "/work", "12.50")
}

async fn prepared(phone: &Client) -> (Handle, Request<Body>) {
    let mut request = payment();
    (phone.prepare(&mut request).await.unwrap(), request)
}

/// As a third-party client sends it.
fn keyed_by_the_app() -> Request<Body> {
    let mut request = payment();
    let headers = request.headers_mut();
    headers.insert("idempotency-key", "5b0e7c1e-52a4-4c57-9d39-6f0a1d8e2b11".parse().unwrap());
    headers.insert("authorization", "Bearer ann".parse().unwrap());
    request
}

/// A retry looks at a running attempt after random pauses of up to 250 ms.
fn polled(wait: Duration) -> Range<Duration> {
    wait..wait + Duration::from_millis(250) + ROUNDING
}

#[tokio::test]
async fn a_payment_waits_for_no_timer_and_its_replay_takes_one_round_trip() {
    let world = World::start(seconds(2), "", "").await;
    let phone = world.phone().await;
    let (handle, request) = prepared(&phone).await;
    let response = takes(seconds(2) + ROUND_TRIP, phone.send(request)).await.unwrap();
    assert_eq!(gist(&response), (200, None));
    let replay = takes(ROUND_TRIP, phone.resume(&handle, payment())).await.unwrap();
    assert_eq!(gist(&replay), (200, Some(Verdict::Replayed)));
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_payment_whose_backend_takes_over_a_minute_is_in_doubt_and_stays_so() {
    let world = World::start(seconds(61), "", "").await;
    let phone = world.phone().await;
    let (handle, request) = prepared(&phone).await;
    let error = waits_out(seconds(60) + ROUND_TRIP, phone.send(request)).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::OutcomeUnknown);

    sleep(seconds(120)).await;
    assert_eq!(phone.resume(&handle, payment()).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(matches!(phone.status(&handle, payment()).await.unwrap(), Status::Unknown));
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_payment_that_outlasts_the_phones_deadline_is_finished_and_kept_for_it() {
    let world = World::start(seconds(100), "", "head_timeout = '5m'").await;
    let phone = world.phone().await;
    let (handle, request) = prepared(&phone).await;
    let error = takes(seconds(75), phone.send(request)).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::OutcomeUnknown);

    sleep(seconds(26)).await;
    let replay = takes(ROUND_TRIP, phone.resume(&handle, payment())).await.unwrap();
    assert_eq!(text(replay).await, RECEIPT);
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_retry_waits_5_seconds_for_a_running_attempt_or_until_that_ends() {
    let world = World::start(seconds(9), "", "").await;
    let connection = world.connection().await;
    let began = Instant::now();
    let first = tokio::spawn(connection.send(keyed_by_the_app()));
    sleep(seconds(1)).await;

    let early =
        takes_between(polled(seconds(5) + ROUND_TRIP), connection.send(keyed_by_the_app())).await.unwrap();
    assert_eq!(gist(&early), (409, Some(Verdict::Running)));
    let left = seconds(9) + ROUND_TRIP - began.elapsed();
    let late = takes_between(polled(left), connection.send(keyed_by_the_app())).await.unwrap();
    assert_eq!(gist(&late), (200, Some(Verdict::Replayed)));
    assert_eq!(gist(&first.await.unwrap().unwrap()), (200, None));
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_stalled_ledger_refuses_a_payment_after_5_seconds_and_delays_nothing_else() {
    let world = World::start(seconds(0), "", "").await;
    let connection = world.connection().await;
    let lock = world.lock_ledger();
    let (refusal, other) = tokio::join!(
        waits_out(seconds(5) + ROUND_TRIP, connection.send(keyed_by_the_app())),
        takes(ROUND_TRIP, connection.send(request("GET", "/work", ""))),
    );
    assert_eq!(gist(&refusal.unwrap()), (503, Some(Verdict::Unavailable)));
    assert_eq!(gist(&other.unwrap()), (200, None));
    assert_eq!(world.executions(), 1);

    drop(lock);
    sleep(seconds(2)).await;
    assert_eq!(gist(&connection.send(keyed_by_the_app()).await.unwrap()), (200, None));
    assert_eq!(world.executions(), 2);
}

#[tokio::test]
async fn a_phone_pays_through_a_ledgers_stall_that_outlasts_its_first_attempt() {
    let world = World::start(seconds(0), "", "").await;
    let phone = world.phone().await;
    let (_, request) = prepared(&phone).await;
    let lock = world.lock_ledger();
    let stall = async {
        sleep(seconds(6)).await;
        assert_eq!(world.executions(), 0);
        drop(lock);
    };
    let (response, ()) = tokio::join!(phone.send(request), stall);
    assert_eq!(text(response.unwrap()).await, RECEIPT);
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_drain_waits_past_its_timeout_for_a_payment_to_be_stored() {
    let world = World::start(seconds(50), "", "").await;
    let phone = world.phone().await;
    let (_, request) = prepared(&phone).await;
    let _sent = tokio::spawn(async move { phone.send(request).await });
    sleep(seconds(1) + ROUND_TRIP / 2).await;
    takes(seconds(49), world.edge.drain()).await;
    assert_eq!(world.executions(), 1);
}

#[tokio::test]
async fn a_payment_is_replayed_for_all_of_the_retention_and_never_runs_after_it() {
    let world = World::start(seconds(0), "key_retention = '5m'", "").await;
    let phone = world.phone().await;
    let connection = world.connection().await;
    let (handle, request) = prepared(&phone).await;
    phone.send(request).await.unwrap();
    connection.send(keyed_by_the_app()).await.unwrap();

    sleep(seconds(299) - Duration::from_millis(500)).await;
    assert_eq!(text(phone.resume(&handle, payment()).await.unwrap()).await, RECEIPT);
    sleep(seconds(120)).await;
    assert_eq!(phone.resume(&handle, payment()).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    let late = world.connection().await.send(keyed_by_the_app()).await.unwrap();
    assert_eq!(gist(&late), (410, Some(Verdict::Unknown)));
    assert_eq!(world.executions(), 2);
}

/// A payment that may have run can take no other stamp, so its first must be one that the ledger accepts.
#[tokio::test]
async fn no_payment_starts_with_a_stamp_that_the_ledger_has_outlived() {
    let world = World::start(seconds(0), "key_retention = '1m'", "").await;
    let phone = world.phone().await;
    // The first stamp comes with the handshake, and the second with an answer.
    for _ in 0..2 {
        for _ in 0..20 {
            sleep(seconds(10)).await;
            phone.send(Request::get(payment().uri()).body(()).unwrap()).await.unwrap();
        }
        let mut request = payment();
        request.extensions_mut().insert(larkwire::client::Keyed);
        let response = phone.send(request).await.unwrap();
        assert_eq!(response.extensions().get(), Some(&larkwire::client::Attempts(1)));
        assert_eq!(text(response).await, RECEIPT);
    }
    assert_eq!(phone.stats().connections, 1);
}
