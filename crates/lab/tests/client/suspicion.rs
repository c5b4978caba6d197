//! An edge that the client takes for dead, and that turns out to be alive.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use http::{Request, Response};
use http_body_util::BodyExt;
use larkwire::client::SafeToRunLate;
use larkwire::payment::Verdict;
use larkwire::{Body, Outcome};
use tokio::time::{Instant, timeout};

use crate::payments::verdict;
use crate::world::{Phone, Visit, World, address, get, ok, pass, post, slowly, streamed, trickle};

/// A response that no second fetch can match.
async fn stamped(visit: Visit, _: Request<Body>) -> Response<Body> {
    Response::builder().header("x-request-id", visit.earlier).body(trickle(["ab", "cd", "ef"], 1000)).unwrap()
}

/// Drains the phone's edge while `meanwhile` runs.
pub(crate) async fn during_a_drain<T>(world: &World, phone: &Phone, meanwhile: impl Future<Output = T>) -> T {
    tokio::join!(world.drain(phone.edge()), meanwhile).1
}

pub(crate) async fn enter_tunnel(phone: &Phone, after_ms: u64, for_ms: u64) {
    pass(after_ms).await;
    phone.radio.set_in_tunnel(true);
    pass(for_ms).await;
    phone.radio.set_in_tunnel(false);
}

pub(crate) async fn pause_edge(world: &World, phone: &Phone, for_ms: u64) {
    let edge = address(phone.edge());
    world.internet.pause(edge);
    pass(for_ms).await;
    world.internet.resume(edge);
}

#[tokio::test(start_paused = true)]
async fn a_request_at_a_draining_edge_outlasts_a_silence_whether_or_not_its_response_has_begun() {
    for (edges, wait_ms) in [(1, 0), (1, 2000), (2, 0), (2, 2000)] {
        for tunnel_ms in [1000, 3000, 8000] {
            let world = World::new(edges, move |visit, request| async move {
                pass(wait_ms).await;
                stamped(visit, request).await
            });
            let phone = world.connected_phone().await;
            let caught = phone.fetch(get());
            pass(300).await;
            during_a_drain(&world, &phone, enter_tunnel(&phone, 900, tunnel_ms)).await;
            assert_eq!(caught.await.unwrap().unwrap(), "abcdef", "{edges}, {wait_ms}, {tunnel_ms}");
        }
    }
}

/// The backend hands each poll its next message, so the one that a repeat displaces is lost.
#[tokio::test(start_paused = true)]
async fn a_tunnel_repeats_no_long_poll_on_a_link_that_takes_no_more_requests() {
    for (edges, tunnel_ms) in [(1, 1000), (1, 4000), (2, 1000), (2, 4000)] {
        for drains in [false, true] {
            let polls = Arc::new(AtomicUsize::new(0));
            let counted = polls.clone();
            let world = World::new(edges, move |_, _| {
                counted.fetch_add(1, Relaxed);
                async {
                    pass(8000).await;
                    Response::new("a message".into())
                }
            });
            let phone = world.connected_phone().await;
            let poll = phone.fetch(get());
            pass(300).await;
            let tunnel = enter_tunnel(&phone, 900, tunnel_ms);
            if drains {
                during_a_drain(&world, &phone, tunnel).await;
            } else {
                phone.client.forget_peer(&phone.client.peer(&get()).await.unwrap());
                tunnel.await;
            }
            assert_eq!(poll.await.unwrap().unwrap(), "a message");
            assert_eq!(polls.load(Relaxed), 1, "{edges}, {tunnel_ms}, {drains}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_begun_response_goes_on_at_a_paused_edge_if_no_other_can_finish_it() {
    let seconds: [fn() -> Response<Body>; 4] = [
        || Response::builder().header("etag", "2").body("abcdef".into()).unwrap(),
        || Response::new("aXcdef".into()),
        || Response::new("a".into()),
        || verdict(Verdict::Unavailable),
    ];
    for second in seconds {
        let world = World::new(2, move |visit: Visit, _| async move {
            if visit.earlier == 0 { Response::new(trickle(["ab", "cd", "ef"], 1000)) } else { second() }
        });
        let phone = world.connected_phone().await;
        let caught = phone.fetch(get());
        pass(1500).await;
        pause_edge(&world, &phone, 8000).await;
        assert_eq!(caught.await.unwrap().unwrap(), "abcdef");
        assert_eq!(phone.client.stats().moves, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_of_another_length_that_it_does_not_state_leaves_the_response_to_a_paused_edge() {
    for second in [["ab", "X"], ["abX", "YZ12"]] {
        let world = World::new(2, move |visit: Visit, _| async move {
            if visit.earlier > 0 {
                return Response::new(trickle(second, 100));
            }
            Response::builder().header("content-length", 6).body(trickle(["ab", "cd", "ef"], 1000)).unwrap()
        });
        let phone = world.connected_phone().await;
        let caught = phone.fetch(get());
        pass(1500).await;
        pause_edge(&world, &phone, 8000).await;
        assert_eq!(caught.await.unwrap().unwrap(), "abcdef");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_fetch_must_also_match_what_the_first_edge_delivered_meanwhile() {
    for (second, matches) in [("abcdef", true), ("abcXef", false)] {
        let mut world = World::new(2, move |visit: Visit, _| async move {
            let never = futures_util::stream::pending();
            let first = futures_util::stream::iter(["ab", "cd"]).then(async |chunk| {
                pass(1000).await;
                Ok(chunk.into())
            });
            Response::new(if visit.earlier == 0 {
                streamed(first.chain(never))
            } else {
                trickle([second], 6000)
            })
        });
        let phone = world.connected_phone().await;
        let (first, caught) = (phone.edge(), phone.fetch(get()));
        pass(1500).await;
        pause_edge(&world, &phone, 3000).await;
        pass(2000).await;
        world.kill(first);
        match caught.await.unwrap() {
            Ok(body) => assert!(matches && body == "abcdef"),
            Err(error) => assert!(!matches && error.to_string().contains("different"), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_that_cannot_be_finished_fails_within_the_silence_limit_and_a_second() {
    let mut world = World::new(2, stamped);
    let phone = world.connected_phone().await;
    let caught = phone.fetch(get());
    pass(1500).await;
    world.kill(phone.edge());
    let killed = Instant::now();
    assert_eq!(caught.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(killed.elapsed() <= Duration::from_secs(11), "{:?}", killed.elapsed());
    assert_eq!(world.seen().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_payment_gets_the_answer_of_a_paused_edge_that_no_other_can_replay() {
    let world = World::new(2, async |visit: Visit, request| match visit.earlier {
        0 => slowly(visit, request).await,
        _ => verdict(Verdict::Completed),
    });
    let phone = world.connected_phone().await;
    let caught = phone.fetch(post());
    pass(500).await;
    pause_edge(&world, &phone, 5000).await;
    assert_eq!(caught.await.unwrap().unwrap(), "ok");
    assert_eq!(world.seen().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn an_event_stream_at_a_draining_edge_outlasts_a_tunnel() {
    for (tunnel_ms, has_moved) in (700..9000).step_by(830).flat_map(|ms| [(ms, false), (ms, true)]) {
        let world = World::new(2, async |visit: Visit, _| match visit.earlier {
            0 => {
                let events = Response::builder().header("content-type", "text/event-stream");
                events.body(trickle(["e"; 12], 1000)).unwrap()
            }
            _ => ok(),
        });
        let phone = world.connected_phone().await;
        let events = phone.fetch(get());
        pass(300).await;
        let harm = async {
            pass(500).await;
            if has_moved {
                phone.fetch(get()).await.unwrap().unwrap();
            }
            enter_tunnel(&phone, 400, tunnel_ms).await;
        };
        during_a_drain(&world, &phone, harm).await;
        assert_eq!(events.await.unwrap().unwrap().len(), 12, "{tunnel_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_streamed_upload_at_a_draining_edge_outlasts_a_tunnel_though_the_other_edge_refuses() {
    let world = World::new(2, async |visit: Visit, request: Request<Body>| match visit.earlier {
        0 => Response::new(request.into_body().bytes(usize::MAX).await.unwrap_or_default().into()),
        _ => verdict(Verdict::Unavailable),
    });
    let phone = world.connected_phone().await;
    let caught = phone.fetch(
        Request::put("https://api.test/photo")
            .extension(SafeToRunLate)
            .body(trickle(["a"; 8], 1000))
            .unwrap(),
    );
    pass(300).await;
    during_a_drain(&world, &phone, enter_tunnel(&phone, 900, 3000)).await;
    assert_eq!(caught.await.unwrap().unwrap(), "aaaaaaaa");
}

#[tokio::test(start_paused = true)]
async fn a_streamed_upload_leaves_a_dead_edge_before_it_outgrows_what_is_kept() {
    let mut world = World::new(2, async |_, request: Request<Body>| {
        Response::new(
            request.into_body().bytes(usize::MAX).await.unwrap_or_default().len().to_string().into(),
        )
    });
    let phone = world.connected_phone().await;
    let piece: &str = "a".repeat(40_000).leak();
    let caught = phone.fetch(
        Request::put("https://api.test/photo")
            .extension(SafeToRunLate)
            .body(trickle([piece; 12], 1000))
            .unwrap(),
    );
    pass(300).await;
    world.kill(phone.edge());
    assert_eq!(caught.await.unwrap().unwrap(), "480000");
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_has_lost_a_streamed_upload_to_another_cannot_answer_it() {
    let world = World::new(2, async |_, request: Request<Body>| {
        let (mut body, mut length) = (request.into_body(), 0);
        loop {
            match timeout(Duration::from_secs(8), body.frame()).await {
                Ok(Some(Ok(frame))) => length += frame.data_ref().map_or(0, |data| data.len()),
                Ok(None) => return Response::new(length.to_string().into()),
                _ => return Response::builder().status(408).body("the body stalled".into()).unwrap(),
            }
        }
    });
    let phone = world.connected_phone().await;
    let caught = phone.fetch(
        Request::put("https://api.test/photo")
            .extension(SafeToRunLate)
            .body(trickle(["a"; 20], 1000))
            .unwrap(),
    );
    pass(300).await;
    pause_edge(&world, &phone, 3000).await;
    assert_eq!(caught.await.unwrap().unwrap(), "20");
}

#[tokio::test(start_paused = true)]
async fn an_early_head_from_an_edge_that_has_lost_a_streamed_upload_does_not_displace_the_second_attempt() {
    let world = World::new(2, async |_, request: Request<Body>| {
        pass(8000).await;
        Response::new(request.into_body())
    });
    let phone = world.connected_phone().await;
    let caught = phone.fetch(
        Request::put("https://api.test/photo")
            .extension(SafeToRunLate)
            .body(trickle(["a"; 20], 1000))
            .unwrap(),
    );
    pass(300).await;
    pause_edge(&world, &phone, 3000).await;
    assert_eq!(caught.await.unwrap().unwrap().len(), 20);
}
