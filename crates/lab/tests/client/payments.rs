//! The client's half of payments, against edges that give whatever verdict a test needs.

use std::time::Duration;

use http::{Request, Response};
use larkwire::client::Status;
use larkwire::payment::{Handle, KEY, QUERY, SECRET, STAMP, Stamp, VERDICT, Verdict};
use larkwire::{Body, Outcome};
use tokio::time::Instant;

use crate::world::{Visit, World, ok, pass, post, slowly, stamp, trickle};

pub(crate) fn verdict(verdict: Verdict) -> Response<Body> {
    let response = Response::builder().status(if verdict == Verdict::Replayed { 200 } else { 503 });
    response.header(VERDICT, verdict).header(STAMP, stamp(2)).body("because of the test".into()).unwrap()
}

/// An edge whose ledger has become number 2 since it announced number 1.
async fn wiped(_: Visit, request: Request<Body>) -> Response<Body> {
    if Stamp::from_headers(request.headers()) == Some(stamp(2)) { ok() } else { verdict(Verdict::Stale) }
}

fn stamps_seen(world: &World) -> Vec<u64> {
    world.seen().iter().map(|(_, head)| Stamp::from_headers(&head.headers).unwrap().ledger.get()).collect()
}

/// Loses the first attempt with its edge, and meets `then` at the other.
async fn after_an_unknown_attempt(
    then: fn(Visit) -> Response<Body>,
    set_up_other: impl FnOnce(&World, usize),
) -> (World, Result<bytes::Bytes, larkwire::Error>) {
    let mut world = World::new(2, move |visit: Visit, request| async move {
        if visit.earlier == 0 { slowly(visit, request).await } else { then(visit) }
    });
    let phone = world.connected_phone().await;
    set_up_other(&world, 1 - phone.edge());
    let caught = phone.fetch(post());
    pass(500).await;
    world.kill(phone.edge());
    (world, caught.await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn every_attempt_carries_the_first_key_secret_and_stamp() {
    let announce_another = |world: &World, edge| world.set_ledger(edge, 2);
    let (world, paid) = after_an_unknown_attempt(|_| ok(), announce_another).await;
    paid.unwrap();
    let [(_, first), (_, second)] = &world.seen()[..] else { panic!("two attempts") };
    for name in [KEY, SECRET, STAMP] {
        assert_eq!(first.headers[&name], second.headers[&name]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unknown_post_to_a_server_without_a_ledger_is_never_sent_again() {
    let mut world = World::new(2, slowly);
    (0..2).for_each(|edge| world.remove_ledger(edge));
    let phone = world.connected_phone().await;
    let caught = phone.fetch(post());
    pass(500).await;
    world.kill(phone.edge());
    let error = caught.await.unwrap().unwrap_err();
    let handle = error.handle().unwrap();

    assert_eq!(phone.client.resume(handle, post()).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(matches!(phone.client.status(handle, post()).await, Ok(Status::Unknown)));
    let [(_, only)] = &world.seen()[..] else { panic!("one attempt") };
    assert!(only.headers[KEY] == handle.key() && !only.headers.contains_key(SECRET));
}

#[tokio::test(start_paused = true)]
async fn a_payment_in_doubt_never_goes_to_a_server_without_a_ledger() {
    let (world, paid) = after_an_unknown_attempt(|_| ok(), World::remove_ledger).await;
    assert_eq!((paid.unwrap_err().outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 1));
}

#[tokio::test(start_paused = true)]
async fn no_later_refusal_clears_the_doubt_about_a_payment() {
    let refusals: [fn(Visit) -> Response<Body>; 7] = [
        |_| verdict(Verdict::Mismatch),
        |_| verdict(Verdict::Taken),
        |_| verdict(Verdict::Completed),
        |_| verdict(Verdict::Stale),
        |_| verdict(Verdict::Invalid),
        |_| verdict(Verdict::Unavailable),
        |_| verdict(Verdict::Unknown),
    ];
    for refusal in refusals {
        let (world, paid) = after_an_unknown_attempt(refusal, |_, _| {}).await;
        let error = paid.unwrap_err();
        assert_eq!(error.outcome(), Outcome::OutcomeUnknown);
        assert_eq!(error.handle().unwrap().key(), world.seen()[0].1.headers[KEY]);
        assert!(stamps_seen(&world).iter().all(|ledger| *ledger == 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_payment_in_doubt_outwaits_a_ledger_failover() {
    let back_later =
        |visit: Visit| verdict(if visit.earlier < 9 { Verdict::Unavailable } else { Verdict::Replayed });
    after_an_unknown_attempt(back_later, |_, _| {}).await.1.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_running_payment_is_asked_for_again_as_told_until_the_deadline() {
    let world = World::new(1, async |_, _| {
        let mut running = verdict(Verdict::Running);
        running.headers_mut().insert("retry-after", 7.into());
        running
    });
    let started = Instant::now();
    let phone = world.phone_of([0], |builder| builder.timeouts(larkwire::Timeouts::default()));
    let error = phone.fetch(post()).await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 5));
    assert!(started.elapsed() <= Duration::from_secs(30));

    // With no limit from the app, the deadline is 75 s.
    let started = Instant::now();
    let error = world.phone().fetch(post()).await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 5 + 11));
    assert!(started.elapsed() <= Duration::from_secs(75));
}

#[tokio::test(start_paused = true)]
async fn a_first_attempt_that_meets_a_new_ledger_takes_its_stamp() {
    let world = World::new(1, wiped);
    let phone = world.phone();
    for _ in 0..2 {
        assert_eq!(phone.fetch(post()).await.unwrap().unwrap(), "ok");
    }
    assert_eq!(stamps_seen(&world), [1, 2, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_handle_that_the_app_holds_keeps_its_stamp_and_only_its_first_send_can_be_not_processed() {
    let world = World::new(1, wiped);
    let client = world.phone().client;
    let mut request = Request::post("https://api.test/payments").body("12.50").unwrap();
    let handle = client.prepare(&mut request).await.unwrap();
    assert_eq!(client.prepare(&mut request).await.unwrap(), handle);

    assert_eq!(client.send(request.clone()).await.unwrap_err().outcome(), Outcome::NotProcessed);
    assert_eq!(client.send(request).await.unwrap_err().handle(), Some(&handle));
    assert_eq!(client.resume(&handle, post()).await.unwrap_err().handle(), Some(&handle));
    assert!(stamps_seen(&world).iter().all(|ledger| *ledger == 1));
}

#[tokio::test(start_paused = true)]
async fn a_first_send_is_not_called_unprocessed_once_another_call_has_taken_its_handle() {
    for is_stored in [false, true] {
        // The first send is refused slowly, and the other call runs the payment meanwhile.
        let world = World::new(1, async |visit: Visit, _| match visit.earlier {
            1 => ok(),
            _ => {
                pass(1000).await;
                verdict(Verdict::Stale)
            }
        });
        let phone = world.connected_phone().await;
        let mut request = Request::post("https://api.test/payments").body("12.50").unwrap();
        let stored = String::from(phone.client.prepare(&mut request).await.unwrap());
        let (handle, copy) = (stored.parse::<Handle>().unwrap(), request.clone());
        let other = async {
            pass(500).await;
            if is_stored { phone.client.resume(&handle, post()).await } else { phone.client.send(copy).await }
        };
        let (first, other) = tokio::join!(phone.client.send(request), other);
        assert_eq!(other.unwrap().status(), 200);
        assert_eq!(first.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_that_follows_a_resume_of_its_handle_is_no_first_send() {
    let world = World::new(1, async |visit: Visit, _| match visit.earlier {
        0 => ok(),
        _ => verdict(Verdict::Stale),
    });
    let client = world.phone().client;
    let mut request = post();
    let handle = client.prepare(&mut request).await.unwrap();
    client.resume(&handle, post()).await.unwrap();
    assert_eq!(client.send(request).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn a_stored_handle_resumes_in_another_process_under_the_apps_own_key() {
    let world = World::new(2, async |_, _| ok());
    let mut request = post();
    request.headers_mut().insert(KEY, "order-2027-000000017".parse().unwrap());
    let first = world.phone().client;
    let stored = String::from(first.prepare(&mut request).await.unwrap());
    assert!(world.seen().is_empty());
    first.send(request).await.unwrap();

    world.phone().client.resume(&stored.parse().unwrap(), post()).await.unwrap();
    let [(_, sent), (_, resumed)] = &world.seen()[..] else { panic!("two attempts") };
    assert_eq!(sent.headers[KEY], "order-2027-000000017");
    assert_eq!(sent.headers, resumed.headers);
}

#[tokio::test(start_paused = true)]
async fn asking_for_a_status_sends_nothing_that_could_run() {
    let world = World::new(1, async |visit: Visit, _| {
        verdict(
            [Verdict::Absent, Verdict::Running, Verdict::Stale, Verdict::Unavailable, Verdict::Replayed]
                [visit.earlier],
        )
    });
    let (client, handle) = (world.phone().client, Handle::new(Some(stamp(1))));
    assert!(matches!(client.status(&handle, post()).await, Ok(Status::Absent)));
    assert!(matches!(client.status(&handle, post()).await, Ok(Status::Running)));
    assert!(matches!(client.status(&handle, post()).await, Ok(Status::Unknown)));
    assert!(matches!(client.status(&handle, post()).await, Ok(Status::Answered(_))));
    for (_, head) in world.seen() {
        assert!(
            head.method == "OPTIONS" && head.headers[QUERY] == "status" && head.headers[KEY] == handle.key()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_is_cut_short_does_not_send_the_payment_again() {
    let mut world =
        World::new(2, async |_, _| verdict(Verdict::Invalid).map(|_| trickle(["too ", "many"], 400)));
    let phone = world.connected_phone().await;
    let caught = phone.fetch(post());
    pass(600).await;
    world.kill(phone.edge());
    assert!(caught.await.unwrap().is_err());
    assert_eq!(world.seen().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_handle_applied_by_hand_is_refused_rather_than_replaced() {
    let world = World::new(1, slowly);
    let mut request = post();
    Handle::new(Some(stamp(2))).apply(request.headers_mut());
    let error = world.phone().client.send(request).await.unwrap_err();
    assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 0));
}

#[tokio::test(start_paused = true)]
async fn a_payment_with_two_keys_is_refused_rather_than_sent_under_one() {
    let world = World::new(1, slowly);
    let phone = world.phone();
    let twice_keyed = || {
        let mut request = post();
        for key in ["aaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbb"] {
            request.headers_mut().append(KEY, key.parse().unwrap());
        }
        request
    };
    assert_eq!(phone.client.send(twice_keyed()).await.unwrap_err().outcome(), Outcome::NotProcessed);
    let resumed = phone.client.resume(&Handle::new(Some(stamp(1))), twice_keyed()).await;
    assert_eq!(resumed.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(world.seen().is_empty());
}
