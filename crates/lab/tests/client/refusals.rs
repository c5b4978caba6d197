//! Whether a refusal has the client wait, move or stop.

use std::time::Duration;

use http::Response;
use larkwire::payment::{Drawn, KEY, QUERY, REASON, STAMP, Stamp, VERDICT, Verdict};
use larkwire::{Body, ErrorKind, Outcome, Timeouts};
use tokio::time::Instant;

use crate::world::{Visit, World, address, get, ok, pass, post, slowly, stamp, trickle, unkeyed_post};

const OUTAGE: Duration = Duration::from_secs(30);

pub(crate) fn refusal(status: u16, verdict: Verdict, reason: &str) -> Response<Body> {
    let head = Response::builder().status(status).header(VERDICT, verdict).header("retry-after", "1");
    head.header(REASON, reason).body(format!("{reason}: as the test wants.").into()).unwrap()
}

/// Two edges that refuse everything until the outage is over.
fn unavailable(status: u16, reason: &'static str) -> World {
    let began = Instant::now();
    World::new(2, move |_, request| async move {
        if began.elapsed() < OUTAGE {
            refusal(status, Verdict::Unavailable, reason)
        } else if request.headers().contains_key(QUERY) {
            Response::builder().status(204).header(STAMP, stamp(1)).body(Body::empty()).unwrap()
        } else {
            ok()
        }
    })
}

#[tokio::test(start_paused = true)]
async fn a_rate_limit_is_waited_out_at_the_same_edge() {
    for request in [get(), post(), unkeyed_post()] {
        let world = unavailable(429, "rate_limited");
        let phone = world.connected_phone().await;
        let edge = phone.edge();
        assert_eq!(phone.fetch(request).await.unwrap().unwrap(), "ok");
        assert!(world.seen().len() <= 31 && world.seen().iter().all(|(at, _)| *at == edge));
    }
}

#[tokio::test(start_paused = true)]
async fn a_payment_waits_for_a_ledger_of_one_shard_and_tries_other_edges_meanwhile() {
    let world = unavailable(503, "ledger_down");
    assert_eq!(world.phone().fetch(post()).await.unwrap().unwrap(), "ok");
    assert_ne!(world.seen()[0].0, world.seen()[1].0);
    assert!(world.seen().len() < 20);
}

#[tokio::test(start_paused = true)]
async fn so_does_the_question_for_a_stamp() {
    for is_prepared in [false, true] {
        let world = unavailable(503, "ledger_down");
        (0..2).for_each(|edge| world.server(edge).set_extra_settings(Stamp::to_settings(None)));
        let (phone, mut payment) = (world.phone(), post());
        if is_prepared {
            assert_eq!(phone.client.prepare(&mut payment).await.unwrap().stamp(), Some(stamp(1)));
        }
        assert_eq!(phone.fetch(payment).await.unwrap().unwrap(), "ok");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_payment_has_its_status_although_its_deadline_falls_in_a_later_attempt() {
    let world = World::new(1, async |visit: Visit, _| {
        if visit.earlier > 0 {
            pass(60_000).await;
        }
        refusal(503, Verdict::Unavailable, "ledger_down")
    });
    let mut payment = post();
    payment.extensions_mut().insert(Timeouts { head: Duration::from_secs(8), ..Timeouts::default() });
    let error = world.phone().client.send(payment).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::Timeout));
    assert_eq!((error.status().map(u16::from), world.seen().len()), (Some(503), 2));
}

#[tokio::test(start_paused = true)]
async fn dead_backends_are_not_polled() {
    for request in [get(), post()] {
        let world = unavailable(503, "backend_down");
        let error = world.phone().fetch(request).await.unwrap().unwrap_err();
        assert_eq!((error.outcome(), world.seen().len()), (Outcome::NotProcessed, 5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_payment_whose_body_may_be_too_long_to_send_again_is_not_steerable() {
    let world = World::new(1, slowly);
    world.phone().fetch(post().map(|_| trickle(["12", ".50"], 10))).await.unwrap().unwrap();
    assert_eq!(Drawn::from_headers(&world.seen()[0].1.headers), Some(Drawn::Fixed));
}

#[tokio::test(start_paused = true)]
async fn a_get_with_a_key_or_another_method_is_not_sent_again_once_it_may_have_run() {
    for (name, runs) in [
        ("idempotency-key", 1),
        ("x-http-method-override", 1),
        ("x_http_method", 1),
        ("x-override-method", 1),
        ("x-payment-method", 5),
    ] {
        let world = World::new(2, async |_, _| refusal(502, Verdict::Unknown, "backend_failed"));
        let read = http::Request::get("https://api.test/").header(name, "DELETE").body(Body::empty());
        let error = world.phone().fetch(read.unwrap()).await.unwrap().unwrap_err();
        assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, runs), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_get_whose_query_names_a_method_is_not_sent_again_once_it_may_have_run() {
    for (name, runs) in [("_method", 1), ("payment_method", 5)] {
        let world = World::new(2, async |_, _| refusal(502, Verdict::Unknown, "backend_failed"));
        let read = http::Request::get(format!("https://api.test/?{name}=DELETE")).body(Body::empty());
        world.phone().fetch(read.unwrap()).await.unwrap().unwrap_err();
        assert_eq!(world.seen().len(), runs, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_stands_once_the_attempt_that_was_left_open_is_refused_too() {
    for (status, verdict, expected) in [
        (401, Verdict::Invalid, Ok(401)),
        (503, Verdict::Unavailable, Err(Outcome::NotProcessed)),
        (502, Verdict::Unknown, Err(Outcome::OutcomeUnknown)),
        (409, Verdict::Running, Err(Outcome::OutcomeUnknown)),
    ] {
        let world = World::new(2, move |visit: Visit, _| async move {
            if visit.edge == 0 {
                refusal(status, verdict, "late")
            } else {
                refusal(401, Verdict::Invalid, "bad_token")
            }
        });
        let phone = world.phone_at(0).await;
        world.internet.pause(address(0));
        let (result, ()) = tokio::join!(phone.client.send(post()), async {
            pass(4000).await;
            world.internet.resume(address(0));
        });
        assert_eq!(result.map(|it| it.status().as_u16()).map_err(|it| it.outcome()), expected);
        assert_eq!(world.seen().len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn close_also_ends_a_connection_that_takes_no_new_requests() {
    let world = World::new(2, async |_, _| {
        pass(60_000).await;
        ok()
    });
    let phone = world.phone_at(0).await;
    let open = phone.fetch(unkeyed_post());
    pass(1000).await;
    phone.client.set_edges([address(1)]).unwrap();
    pass(3000).await;
    phone.client.close().await;
    assert_eq!(open.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_only_ever_refused_is_not_processed_wherever_its_deadline_falls() {
    for (status, reason) in [(429, "rate_limited"), (503, "ledger_down")] {
        let mut world = unavailable(status, reason);
        world.link.rtt = Duration::from_millis(300);
        let phone = world.connected_phone().await;
        let calls = (0..60).map(|n| {
            let mut request = if n % 2 == 0 { post() } else { unkeyed_post() };
            let head = Duration::from_millis(12_000 + 70 * n);
            request.extensions_mut().insert(larkwire::Timeouts { head, ..Default::default() });
            phone.fetch(request)
        });
        for ended in futures_util::future::join_all(calls).await {
            assert_eq!(ended.unwrap().unwrap_err().outcome(), Outcome::NotProcessed, "{reason}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_key_is_unknown_if_it_is_the_apps_own_and_not_processed_if_it_was_drawn() {
    for (status, verdict, reason) in [
        (412, Verdict::Stale, "wrong_ledger"),
        (412, Verdict::Stale, "too_old"),
        (429, Verdict::Unavailable, "rate_limited"),
        (503, Verdict::Unavailable, "ledger_down"),
        (503, Verdict::Unavailable, "backend_down"),
    ] {
        let world = World::new(2, move |_, _| async move { refusal(status, verdict, reason) });
        let mut own = unkeyed_post();
        own.headers_mut().insert(KEY, "order-0123456789abcdef".parse().unwrap());
        for (payment, outcome) in [(own, Outcome::OutcomeUnknown), (post(), Outcome::NotProcessed)] {
            let error = world.phone().fetch(payment).await.unwrap().unwrap_err();
            assert_eq!(
                (error.outcome(), error.handle().is_some()),
                (outcome, outcome != Outcome::NotProcessed)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drawn_key_that_is_stale_is_tried_again() {
    let world = World::new(1, async |_, _| refusal(412, Verdict::Stale, "too_old"));
    let error = world.phone().fetch(post()).await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), world.seen().len()), (Outcome::NotProcessed, 5));
}

#[tokio::test(start_paused = true)]
async fn a_payment_waits_unless_it_knows_that_the_ledger_is_not_the_reason() {
    for (reason, is_payment, waits) in [
        ("ledger_down", true, true),
        ("of_a_later_edge", true, true),
        ("of_a_later_edge", false, false),
        ("backend_down", true, false),
        ("backend_down", false, false),
    ] {
        let world = unavailable(503, reason);
        let ended = world.phone().fetch(if is_payment { post() } else { get() }).await.unwrap();
        assert_eq!(ended.is_ok(), waits, "{reason} {is_payment}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_own_key_that_met_no_stamp_is_unknown_with_no_handle_and_can_be_sent_again() {
    let world = unavailable(503, "ledger_down");
    (0..2).for_each(|edge| world.server(edge).set_extra_settings(Stamp::to_settings(None)));
    let own = || {
        let mut payment = unkeyed_post();
        payment.headers_mut().insert(KEY, "order-0123456789abcdef".parse().unwrap());
        payment.extensions_mut().insert(larkwire::Timeouts { head: OUTAGE / 3, ..Default::default() });
        payment
    };
    let phone = world.phone();
    assert_eq!(phone.client.prepare(&mut own()).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
    let error = phone.fetch(own()).await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), error.handle()), (Outcome::OutcomeUnknown, None));
    tokio::time::sleep(OUTAGE).await;
    assert_eq!(phone.fetch(own()).await.unwrap().unwrap(), "ok");
}
