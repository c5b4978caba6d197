//! What is sent again, and what is not.

use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use larkwire::client::{Attempts, Keyed, REPLAY_LIMIT, SafeToRunLate};
use larkwire::payment::{KEY, Verdict};
use larkwire::server::Rejected;
use larkwire::{Body, ErrorKind, Outcome, Timeouts};
use tokio::time::Instant;
use tower::ServiceExt;

use crate::payments::verdict;
use crate::world::{
    Phone, Visit, World, get, ok, pass, post, slowly, streamed, trickle, unkeyed_post, with_a_dial,
    with_a_silence,
};

/// Over HTTP/3 a phone moves to an edge that shows room, and then tries the first request that waits.
const TRY_AFTER_A_MOVE: usize = matches!(crate::WIRE, http::Version::HTTP_3) as usize;

pub(crate) fn rejected() -> Response<Body> {
    Response::builder().extension(Rejected).body(Body::empty()).unwrap()
}

/// Unmarked, many like it would be a burst of bulk requests.
pub(crate) fn interactive(mut request: Request<Body>) -> Request<Body> {
    request.headers_mut().insert("priority", "u=1".parse().unwrap());
    request
}

/// It has no time to wait out an overload.
pub(crate) fn hasty_get() -> Request<Body> {
    let mut request = get();
    request.extensions_mut().insert(Timeouts { head: Duration::from_secs(2), ..Timeouts::default() });
    request
}

/// Sends a burst that is shed until its default deadline. Gives how many attempts came before any could have waited
/// its turn. From then on, at most one may come in each turn.
pub(crate) async fn first_attempts_of_60(world: &World, phone: &Phone, priority: Option<&str>) -> usize {
    const SHORTEST_TURN_MS: u64 = 2250;
    let before = world.seen().len();
    let fetches = Vec::from_iter((0..60).map(|_| {
        let mut request = get();
        if let Some(priority) = priority {
            request.headers_mut().insert("priority", priority.parse().unwrap());
        }
        phone.fetch(request)
    }));
    pass(SHORTEST_TURN_MS - 50).await;
    let first = world.seen().len();
    let mut turns = 0;
    while !fetches.iter().all(|fetch| fetch.is_finished()) {
        pass(SHORTEST_TURN_MS).await;
        turns += 1;
        assert!(world.seen().len() <= first + turns, "{} in {turns} turns", world.seen().len() - first);
    }
    for fetched in join_all(fetches).await {
        assert_eq!(fetched.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
    }
    first - before
}

async fn echo_slowly(_: Visit, request: Request<Body>) -> Response<Body> {
    let body = request.into_body().bytes(usize::MAX).await.unwrap_or_default();
    pass(1000).await;
    Response::new(body.into())
}

/// Sends `request`, kills its edge after `after_ms`, and reads the whole response.
async fn fetch_through_a_kill(
    world: &mut World,
    request: Request<Body>,
    after_ms: u64,
) -> Result<Bytes, larkwire::Error> {
    let phone = world.connected_phone().await;
    let caught = phone.fetch(request);
    pass(after_ms).await;
    world.kill(phone.edge());
    caught.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn what_was_not_processed_is_sent_again_whatever_its_method() {
    let world = World::new(1, async |visit: Visit, _| match visit.earlier {
        0 => rejected(),
        1 => verdict(Verdict::Unavailable),
        _ => ok(),
    });
    let request = unkeyed_post();
    let response = world.phone().client.send(request).await.unwrap();
    assert_eq!(response.extensions().get(), Some(&Attempts(3)));
}

#[tokio::test(start_paused = true)]
async fn a_backends_own_503_is_a_response() {
    let world = World::new(2, async |_, _| Response::builder().status(503).body(Body::empty()).unwrap());
    assert_eq!(world.phone().client.send(get()).await.unwrap().status(), 503);
    assert_eq!(world.seen().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_phone_leaves_an_edge_that_turns_it_away_only_for_one_that_serves_it() {
    let refusal = || {
        let mut refusal = verdict(Verdict::Unavailable);
        refusal.headers_mut().insert(larkwire::payment::REASON, "backend_down".parse().unwrap());
        refusal
    };
    let world = World::new(2, move |visit: Visit, request: Request<Body>| async move {
        if visit.edge == 0 || request.method() == "POST" { refusal() } else { ok() }
    });
    let phone = world.phone_at(0).await;
    let error = phone.fetch(post()).await.unwrap().unwrap_err();
    assert_eq!((error.outcome(), error.handle(), phone.edge()), (Outcome::NotProcessed, None, 0));
    assert!(error.to_string().contains("because of the test"), "{error}");
    assert_eq!(world.seen().iter().map(|(edge, _)| *edge).collect::<Vec<_>>(), [0, 1, 0, 1, 0]);

    assert_eq!(phone.fetch(get()).await.unwrap().unwrap(), "ok");
    assert_eq!(phone.edge(), 1);
}

#[tokio::test(start_paused = true)]
async fn once_an_attempt_is_unknown_the_request_never_ends_as_not_processed() {
    let mut world = World::new(2, async |visit: Visit, request| match visit.earlier {
        0 => slowly(visit, request).await,
        _ => rejected(),
    });
    let error = fetch_through_a_kill(&mut world, get(), 500).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::Rejected));
}

#[tokio::test(start_paused = true)]
async fn a_post_without_a_key_is_never_repeated_once_it_may_have_run() {
    let mut world = World::new(2, slowly);
    let request = unkeyed_post();
    let error = fetch_through_a_kill(&mut world, request, 500).await.unwrap_err();
    assert_eq!((error.outcome(), world.seen().len()), (Outcome::OutcomeUnknown, 1));
}

#[tokio::test(start_paused = true)]
async fn all_attempts_share_one_deadline() {
    let mut world = World::new(2, async |_, _| std::future::pending().await);
    let mut request = get();
    request.extensions_mut().insert(Timeouts { head: Duration::from_secs(5), body_stall: Duration::MAX });
    let started = Instant::now();
    let error = fetch_through_a_kill(&mut world, request, 500).await.unwrap_err();
    assert_eq!((error.kind(), world.seen().len()), (ErrorKind::Timeout, 2));
    assert!(started.elapsed() < with_a_dial(Duration::from_millis(5200)), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_streamed_upload_is_sent_again_from_its_start_up_to_the_limit() {
    for (length, is_replayed) in [(REPLAY_LIMIT, true), (REPLAY_LIMIT + 1, false)] {
        let mut world = World::new(2, echo_slowly);
        let content: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
        let chunks = [content.slice(..10), content.slice(10..20), content.slice(20..)];
        // The edge dies between the chunks of the short body, and after those of the long one.
        let body = trickle(chunks, if is_replayed { 1500 } else { 10 });
        let request = Request::put("https://api.test/photo").extension(SafeToRunLate).body(body).unwrap();
        match fetch_through_a_kill(&mut world, request, 1600).await {
            Ok(echoed) => assert!(is_replayed && echoed == content),
            Err(error) => assert!(!is_replayed && error.outcome() == Outcome::OutcomeUnknown, "{error}"),
        }
        assert_eq!(world.seen().len(), 1 + usize::from(is_replayed));
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_source_fails_is_not_sent_again() {
    let world = World::new(2, echo_slowly);
    let chunks = futures_util::stream::iter([Ok("half".into()), Err(std::io::Error::other("disk"))]);
    let request =
        Request::put("https://api.test/photo").extension(SafeToRunLate).body(streamed(chunks)).unwrap();
    assert_eq!(world.phone().fetch(request).await.unwrap().unwrap_err().kind(), ErrorKind::Body);
    assert!(world.seen().len() <= 1);
}

#[tokio::test(start_paused = true)]
async fn a_response_cut_by_a_dead_edge_is_finished_by_another() {
    let mut world = World::new(2, async |visit: Visit, _| {
        // The second edge cuts the same bytes in other places.
        Response::new(trickle(if visit.earlier == 0 { ["ab", "cd", "ef"] } else { ["a", "bcde", "f"] }, 1000))
    });
    assert_eq!(fetch_through_a_kill(&mut world, get(), 2500).await.unwrap(), "abcdef");
}

#[tokio::test(start_paused = true)]
async fn a_response_that_differs_when_fetched_again_is_an_error_and_never_a_splice() {
    for (second, etag) in [(["ab", "cX", "ef"], "1"), (["ab", "c", ""], "1"), (["ab", "cd", "ef"], "2")] {
        let mut world = World::new(2, move |visit: Visit, _| async move {
            let (chunks, etag) = if visit.earlier == 0 { (["ab", "cd", "ef"], "1") } else { (second, etag) };
            Response::builder().header("etag", etag).body(trickle(chunks, 1000)).unwrap()
        });
        let error = fetch_through_a_kill(&mut world, get(), 2500).await.unwrap_err();
        assert!(error.to_string().contains("different"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_executions_head_never_goes_with_the_body_of_another() {
    for (name, may_differ) in [("set-cookie", false), ("x-signature", false), ("date", true), ("age", true)] {
        let mut world = World::new(2, move |visit: Visit, _| async move {
            let response = Response::builder().header("etag", "\"1\"").header(name, visit.earlier);
            response.body(trickle(["ab", "cd", "ef"], 1000)).unwrap()
        });
        match fetch_through_a_kill(&mut world, get(), 2500).await {
            Ok(body) => assert!(may_differ && body == "abcdef", "{name}"),
            Err(error) => assert!(!may_differ && error.to_string().contains("different"), "{name}: {error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_event_stream_fails_as_soon_as_its_edge_is_left_and_keeps_failing() {
    let mut world = World::new(2, async |_, _| {
        let events = futures_util::stream::once(async { Ok("data: 1\n\n".into()) });
        let body = streamed(events.chain(futures_util::stream::pending()));
        Response::builder().header("content-type", "text/event-stream").body(body).unwrap()
    });
    let phone = world.connected_phone().await;
    let mut events = phone.client.send(get()).await.unwrap().into_body();
    events.frame().await.unwrap().unwrap();
    world.kill(phone.edge());
    let killed = Instant::now();
    assert!(events.frame().await.unwrap().is_err() && events.frame().await.unwrap().is_err());
    assert!(killed.elapsed() < with_a_silence(Duration::from_secs(3)));
    assert_eq!(world.seen().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn only_a_request_that_is_marked_as_a_payment_is_given_a_key() {
    let world = World::new(1, async |_, request: Request<Body>| {
        Response::new(request.headers().contains_key(KEY).to_string().into())
    });
    let client = world.phone().client;
    let request = |method, kind, body| {
        Request::builder()
            .method(method)
            .uri("https://api.test/")
            .header("content-type", kind)
            .body(body)
            .unwrap()
    };
    let marked = |mut request: Request<Body>| {
        request.extensions_mut().insert(Keyed);
        request
    };
    for (request, is_keyed) in [
        (marked(request("POST", "text/plain", Body::empty())), true),
        (
            marked(request("PATCH", "text/plain", Body::new(Full::new(Bytes::from("foreign body type"))))),
            true,
        ),
        (marked(request("GET", "text/plain", Body::empty())), false),
        (request("POST", "text/plain", Body::empty()), false),
        (request("PATCH", "text/plain", "x".into()), false),
        (request("PUT", "text/plain", "x".into()), false),
        (request("POST", "application/grpc+proto", "x".into()), false),
        (request("POST", "text/plain", trickle(["x"], 0)), false),
        (request("POST", "text/plain", vec![0; REPLAY_LIMIT + 1].into()), false),
    ] {
        let response = client.clone().oneshot(request).await.unwrap();
        assert_eq!(response.into_body().bytes(5).await.unwrap(), is_keyed.to_string());
    }
}

#[tokio::test(start_paused = true)]
async fn a_uri_that_is_not_absolute_https_is_refused_unsent() {
    let world = World::new(1, slowly);
    let phone = world.phone();
    for uri in ["/tiles", "http://api.test/", "api.test:443", "https://me:secret@api.test/"] {
        let error = phone.client.send(Request::get(uri).body(()).unwrap()).await.unwrap_err();
        assert_eq!((error.outcome(), error.kind()), (Outcome::NotProcessed, ErrorKind::InvalidRequest));
    }
    assert_eq!(phone.radio.packets_sent(), 0);
}

#[tokio::test(start_paused = true)]
async fn fetching_a_body_again_does_not_stretch_the_limit_on_a_stall() {
    let mut world = World::new(2, async |visit: Visit, _| {
        Response::new(trickle(["a", "b", "c", "d"], if visit.earlier == 0 { 1000 } else { 4000 }))
    });
    let mut request = get();
    request.extensions_mut().insert(Timeouts { head: Duration::MAX, body_stall: Duration::from_secs(5) });
    let started = Instant::now();
    let error = fetch_through_a_kill(&mut world, request, 3500).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Timeout);
    assert!(started.elapsed() < with_a_dial(Duration::from_millis(3400 + 5000)), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_shed_burst_is_not_repeated_at_an_overloaded_fleet_but_follows_to_an_edge_with_room() {
    let world = World::new(2, async |_, _| rejected());
    assert_eq!(
        first_attempts_of_60(&world, &world.phone_at(0).await, Some("u=1")).await,
        65 + TRY_AFTER_A_MOVE
    );
    assert!(world.seen().len() <= 100, "{}", world.seen().len());

    let world = World::new(2, async |visit: Visit, _| if visit.edge == 1 { ok() } else { rejected() });
    let phone = world.phone_at(0).await;
    let fetches = Vec::from_iter((0..60).map(|_| phone.fetch(interactive(get()))));
    pass(2200).await;
    let seen_at = |edge| world.seen().iter().filter(|(at, _)| *at == edge).count();
    // Where probes look for room, the five prompt retries stay at the first edge.
    let expected = [60 + 5 * TRY_AFTER_A_MOVE, 60];
    assert_eq!([seen_at(0), seen_at(1)], expected);
    assert!(join_all(fetches).await.into_iter().all(|fetched| fetched.unwrap().is_ok()));
    assert_eq!([seen_at(0), seen_at(1)], expected);
}

#[tokio::test(start_paused = true)]
async fn a_shed_burst_that_cannot_wait_gets_five_prompt_retries_and_one_after_a_move() {
    let world = World::new(2, async |_, _| rejected());
    let phone = world.phone_at(0).await;
    let fetched = join_all((0..60).map(|_| phone.fetch(interactive(hasty_get())))).await;
    assert!(fetched.into_iter().all(|fetched| fetched.unwrap().is_err()));
    pass(80_000).await;
    assert_eq!(world.seen().len(), 65 + TRY_AFTER_A_MOVE);
}

#[tokio::test(start_paused = true)]
async fn a_shed_burst_with_no_priority_adds_no_more_load_and_follows_too() {
    let world = World::new(2, async |_, _| rejected());
    assert!(first_attempts_of_60(&world, &world.phone_at(0).await, None).await <= 65);
    assert!(world.seen().len() <= 100, "{}", world.seen().len());

    let world = World::new(2, async |_, _| rejected());
    let phone = world.phone_at(0).await;
    join_all((0..60).map(|_| phone.fetch(hasty_get()))).await;
    pass(80_000).await;
    assert!(world.seen().len() <= 65, "{}", world.seen().len());

    let world = World::new(2, async |visit: Visit, _| if visit.edge == 1 { ok() } else { rejected() });
    let phone = world.phone_at(0).await;
    let fetches = Vec::from_iter((0..60).map(|_| phone.fetch(get())));
    pass(2200).await;
    assert_eq!(world.seen().iter().filter(|(edge, _)| *edge == 1).count(), 60);
    assert!(join_all(fetches).await.into_iter().all(|fetched| fetched.unwrap().is_ok()));
}

#[tokio::test(start_paused = true)]
async fn tiles_are_kept_back_and_rides_are_not_at_the_default_deadline_too() {
    let world = World::new(1, async |_, _| rejected());
    let phone = world.phone_at(0).await;
    assert!(first_attempts_of_60(&world, &phone, Some("u=5")).await >= 60);
    assert_eq!(first_attempts_of_60(&world, &phone, Some("u=5")).await, 1);
    assert_eq!(first_attempts_of_60(&world, &phone, Some("u=1")).await, 60);
}

#[tokio::test(start_paused = true)]
async fn after_its_tiles_are_shed_a_phone_keeps_most_of_the_next_burst_to_itself_but_no_ride() {
    let world = World::new(1, |_: Visit, _| async { rejected() });
    let phone = world.phone_at(0).await;
    let sent_of_60 = async |priority: &str| {
        let before = world.seen().len();
        let burst = (0..60).map(|_| {
            let mut request = hasty_get();
            request.headers_mut().insert("priority", priority.parse().unwrap());
            phone.fetch(request)
        });
        for fetched in join_all(burst).await {
            assert_eq!(fetched.unwrap().unwrap_err().outcome(), Outcome::NotProcessed);
        }
        world.seen().len() - before
    };
    assert!(sent_of_60("u=5").await >= 60);
    assert_eq!(sent_of_60("u=5").await, 1);
    assert_eq!(sent_of_60("u=1").await, 60);
}

/// An edge adds the length of a response that it has read whole, so two fetches of the same one can differ in that.
#[tokio::test(start_paused = true)]
async fn a_response_goes_on_from_a_fetch_that_differs_only_in_stating_its_length() {
    for (lengths, last, is_whole) in [
        ([Some(6), None], "ef", true),
        ([None, Some(6)], "ef", true),
        ([Some(6), None], "e", false),
        ([Some(6), None], "efg", false),
        ([Some(6), Some(7)], "efg", false),
    ] {
        let mut world = World::new(2, move |visit: Visit, _| async move {
            let is_first = visit.earlier == 0;
            let mut response = Response::new(trickle(["ab", "cd", if is_first { "ef" } else { last }], 1000));
            let length = lengths[usize::from(!is_first)]
                .map(|length: u64| (http::header::CONTENT_LENGTH, length.into()));
            response.headers_mut().extend(length);
            response
        });
        match fetch_through_a_kill(&mut world, get(), 2500).await {
            Ok(body) => assert!(is_whole && body == "abcdef", "{lengths:?}, {last}"),
            Err(error) => {
                assert!(!is_whole && error.to_string().contains("different"), "{lengths:?}: {error}")
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_response_goes_on_from_a_fetch_that_states_no_length_and_is_held_to_the_first() {
    let piece: &str = "a".repeat(100_000).leak();
    for (last, is_whole) in [("bc", true), ("b", false), ("bcd", false)] {
        let mut world = World::new(2, move |visit: Visit, _| async move {
            let is_first = visit.earlier == 0;
            let mut response =
                Response::new(trickle([piece, piece, piece, if is_first { "bc" } else { last }], 1000));
            response.headers_mut().extend(is_first.then(|| (http::header::CONTENT_LENGTH, 300_002.into())));
            response
        });
        match fetch_through_a_kill(&mut world, get(), 1900).await {
            Ok(body) => assert!(is_whole && body == piece.repeat(3) + "bc", "{last}"),
            Err(error) => assert!(!is_whole && error.to_string().contains("different"), "{last}: {error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn by_default_a_long_poll_a_slow_payment_and_a_stream_that_begins_late_all_succeed() {
    let world = World::new(1, async |_, request: Request<Body>| {
        let wait_ms = if request.headers().contains_key("accept") { 600_000 } else { 59_000 };
        pass(wait_ms).await;
        Response::new(trickle(["one", "two"], wait_ms))
    });
    let mut stream = get();
    stream.headers_mut().insert("accept", "text/event-stream".parse().unwrap());
    let phone = world.connected_phone().await;
    for body in join_all([get(), post(), stream].map(|request| phone.fetch(request))).await {
        assert_eq!(body.unwrap().unwrap(), "onetwo");
    }
}

#[tokio::test(start_paused = true)]
async fn whoever_feeds_a_repeatable_stream_hears_of_its_end_though_the_response_is_unread() {
    let mut world = World::new(2, async |_, request: Request<Body>| Response::new(request.into_body()));
    let phone = world.connected_phone().await;
    let (writer, mut pieces) = tokio::sync::mpsc::channel(1);
    let body = streamed(futures_util::stream::poll_fn(move |cx| pieces.poll_recv(cx)));
    writer.send(Ok("first".into())).await.unwrap();
    let unread = phone.client.send(get().map(|_| body)).await.unwrap();
    world.kill(phone.edge());
    writer.send(Ok("second".into())).await.unwrap();
    tokio::time::timeout(crate::world::longest_wait(), writer.closed()).await.expect("the writer would hang");
    assert_eq!(unread.into_body().bytes(100).await.unwrap_err().outcome(), Outcome::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn a_payment_whose_upload_has_moved_past_its_timeout_is_still_sent_again() {
    let in_memory = (Body::from(vec![7; 4_000_000]), 4_000_000);
    for (body, length) in [in_memory, (trickle(["12.50"; 20], 1000), 100)] {
        let mut world = World::new(2, async |_, request: Request<Body>| {
            Response::new(
                request.into_body().bytes(usize::MAX).await.unwrap_or_default().len().to_string().into(),
            )
        });
        let mut payment = post().map(|_| body);
        let limit = Duration::from_secs(10);
        payment.extensions_mut().insert(Timeouts { head: limit, body_stall: limit });
        assert_eq!(fetch_through_a_kill(&mut world, payment, 15_000).await.unwrap(), length.to_string());
    }
}

#[tokio::test(start_paused = true)]
async fn a_secret_of_the_apps_own_is_refused_and_not_replaced() {
    let world = World::new(1, slowly);
    let mut payment = post();
    payment.headers_mut().insert(larkwire::payment::SECRET, "the-secret-of-the-app".parse().unwrap());
    let error = world.phone().fetch(payment).await.unwrap().unwrap_err();
    assert_eq!(
        (error.outcome(), error.kind(), world.seen().len()),
        (Outcome::NotProcessed, ErrorKind::InvalidRequest, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_stated_silence_ends_a_read_a_payment_and_a_download() {
    for (mut request, has_head) in [(get(), false), (post(), false), (get(), true)] {
        let mut world = World::new(1, move |_, _| async move {
            if !has_head {
                pass(60_000).await;
            }
            Response::new(trickle(["a"; 100], 300))
        });
        let phone = world.connected_phone().await;
        request.extensions_mut().insert(larkwire::MaxSilence::new(Duration::from_secs(4)));
        let fetch = phone.fetch(request);
        pass(1000).await;
        world.kill(0);
        let began = Instant::now();
        assert_eq!(fetch.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
        assert!((2..5).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_grpc_payment_has_a_payments_deadline_whoever_draws_its_key() {
    let world = World::new(1, |_, _| std::future::pending());
    let mut request = unkeyed_post();
    request.headers_mut().insert("content-type", "application/grpc".parse().unwrap());
    request.extensions_mut().insert(larkwire::client::Keyed);
    let began = Instant::now();
    world.phone().client.send(request).await.unwrap_err();
    assert!((75..80).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}
