//! An overload that passes costs time and no request. One that lasts gets few retries.

use std::time::Duration;

use futures_util::future::join_all;
use http::Request;
use larkwire::{Body, ErrorKind, Outcome};
use tokio::time::Instant;

use crate::retries::rejected;
use crate::world::{World, get, ok, post, unkeyed_post};

fn with_priority(priority: &str) -> Request<Body> {
    let mut request = get();
    request.headers_mut().insert("priority", priority.parse().unwrap());
    request
}

fn launch() -> impl Iterator<Item = Request<Body>> {
    (0..60).map(|_| with_priority("u=5")).chain([get(), with_priority("u=1"), post(), unkeyed_post()])
}

#[tokio::test(start_paused = true)]
async fn an_overload_that_passes_fails_no_request() {
    for seconds in [1, 8, 40] {
        let ends = Instant::now() + Duration::from_secs(seconds);
        let world =
            World::new(1, move |_, _| async move { if Instant::now() < ends { rejected() } else { ok() } });
        let phone = world.phone();
        for fetched in join_all(launch().map(|request| phone.fetch(request))).await {
            assert_eq!(fetched.unwrap().unwrap(), "ok", "after {seconds} s");
        }
        assert!(ends.elapsed() < Duration::from_secs(6), "{:?} after {seconds} s", ends.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn an_overload_that_lasts_gets_under_one_retry_a_second_and_nothing_ends_in_doubt() {
    let world = World::new(2, async |_, _| rejected());
    let phone = world.connected_phone().await;
    let began = Instant::now();
    for fetched in join_all(launch().map(|request| phone.fetch(request))).await {
        let error = fetched.unwrap().unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::Rejected));
    }
    assert!((70..75).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    assert!(world.seen().len() < launch().count() + 70, "{}", world.seen().len());
    assert!(phone.client.stats().connections <= 4, "{:?}", phone.client.stats());
}
