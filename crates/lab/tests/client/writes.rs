//! A write with no key that may have run is not sent again, as a late copy could undo a later write.

use std::time::Duration;

use http::{Request, Response};
use larkwire::client::SafeToRunLate;
use larkwire::payment::Verdict;
use larkwire::{Body, ErrorKind, Outcome, Timeouts};
use tokio::time::Instant;

use crate::payments::verdict;
use crate::world::{Visit, World, ok, pass, slowly, trickle};

fn write(method: &str) -> Request<Body> {
    Request::builder().method(method).uri("https://api.test/card").body("first".into()).unwrap()
}

fn marked(method: &str) -> Request<Body> {
    let mut request = write(method);
    request.extensions_mut().insert(SafeToRunLate);
    request
}

/// Sends `request`, and kills its edge after `after_ms`.
async fn through_a_kill(
    world: &mut World,
    request: Request<Body>,
    after_ms: u64,
) -> Result<bytes::Bytes, larkwire::Error> {
    let phone = world.connected_phone().await;
    let caught = phone.fetch(request);
    pass(after_ms).await;
    world.kill(phone.edge());
    caught.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_put_or_delete_that_may_have_run_ends_as_unknown() {
    for method in ["PUT", "DELETE"] {
        let mut world = World::new(2, slowly);
        let error = through_a_kill(&mut world, write(method), 500).await.unwrap_err();
        assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 1));

        let world = World::new(2, async |_, _| verdict(Verdict::Unknown));
        let error = world.phone().fetch(write(method)).await.unwrap().unwrap_err();
        assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_at_a_paused_edge_waits_for_it_and_has_no_copy() {
    let world = World::new(2, slowly);
    let phone = world.connected_phone().await;
    let caught = phone.fetch(write("PUT"));
    pass(300).await;
    crate::suspicion::pause_edge(&world, &phone, 3000).await;
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    pass(10_000).await;
    assert_eq!(world.seen().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_has_been_answered_is_not_fetched_again() {
    for request in [write("PUT"), write("DELETE"), marked("PUT"), marked("DELETE")] {
        let mut world = World::new(2, async |_, _| Response::new(trickle(["ab", "cd", "ef"], 1000)));
        let error = through_a_kill(&mut world, request, 1500).await.unwrap_err();
        assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_the_first_attempt_may_have_caused_is_not_the_answer() {
    for (request, status) in [(write("PUT"), 412), (marked("PUT"), 412), (marked("DELETE"), 404)] {
        let mut world = World::new(2, move |visit: Visit, request| async move {
            let refusal = Response::builder().status(status).body(Body::empty()).unwrap();
            if visit.earlier == 0 { slowly(visit, request).await } else { refusal }
        });
        let error = through_a_kill(&mut world, request, 500).await.unwrap_err();
        assert_eq!(error.outcome(), Outcome::OutcomeUnknown);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_was_not_processed_is_sent_again() {
    let world = World::new(
        2,
        async |visit: Visit, _| if visit.earlier == 0 { verdict(Verdict::Unavailable) } else { ok() },
    );
    assert_eq!(world.phone().fetch(write("PUT")).await.unwrap().unwrap(), "ok");
}

#[tokio::test(start_paused = true)]
async fn the_mark_lets_a_put_or_delete_fail_over_and_no_post() {
    for (method, fails_over) in [("PUT", true), ("DELETE", true), ("POST", false), ("PATCH", false)] {
        let mut world = World::new(2, slowly);
        let fetched = through_a_kill(&mut world, marked(method), 500).await;
        assert_eq!(
            (fetched.is_ok(), world.seen().len()),
            (fails_over, 1 + usize::from(fails_over)),
            "{method}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_stream_counts_towards_the_deadline() {
    let world = World::new(1, async |_, _| std::future::pending().await);
    let phone = world.connected_phone().await;
    let within = |seconds| {
        let mut request = write("PUT");
        let head = Duration::from_secs(seconds);
        request.extensions_mut().insert(Timeouts { head, ..Timeouts::default() });
        phone.fetch(request)
    };
    let _holding_every_stream = Vec::from_iter((0..1100).map(|_| within(5)));
    pass(100).await;
    let began = Instant::now();
    assert_eq!(within(8).await.unwrap().unwrap_err().kind(), ErrorKind::Timeout);
    assert!(began.elapsed() < Duration::from_millis(8100), "{:?}", began.elapsed());
}
