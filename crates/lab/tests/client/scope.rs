//! A handle stands for one key at one host.

use http::{Request, Response};
use larkwire::payment::{Handle, KEY, STAMP, VERDICT, Verdict};
use larkwire::{Body, ErrorKind, Outcome};

use crate::world::{Visit, World, ok, stamp};

const OWN_KEY: &str = "the-rent-for-january";

fn payment(url: &str, headers: &[(&str, &str)]) -> Request<Body> {
    let head = headers.iter().fold(Request::post(url), |head, (name, value)| head.header(*name, *value));
    head.body("12.50".into()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_handle_goes_with_no_other_key_and_to_no_other_host() {
    let world = World::new(1, async |_, _| ok());
    let client = world.phone().client;
    let stored = client.prepare(&mut payment("https://api.test/pay", &[(KEY.as_str(), OWN_KEY)])).await;
    let handle: Handle = String::from(stored.unwrap()).parse().unwrap();

    let conflicts = || {
        [
            payment("https://api.test/pay", &[(KEY.as_str(), "the-rent-for-february")]),
            payment("https://backup.test/pay", &[]),
            payment("https://api.test/pay", &[("host", "backup.test")]),
        ]
    };
    for (resume, query) in conflicts().into_iter().zip(conflicts()) {
        let errors = [
            client.resume(&handle, resume).await.unwrap_err(),
            client.status(&handle, query).await.unwrap_err(),
        ];
        for error in errors {
            assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::InvalidRequest));
        }
    }
    assert_eq!(world.seen().len(), 0);

    for same in [
        payment("https://api.test/pay", &[(KEY.as_str(), OWN_KEY)]),
        payment("https://API.test.:8443/pay", &[(KEY.as_str(), &format!("\"{OWN_KEY}\""))]),
        payment("https://backup.test/pay", &[("host", "api.test")]),
    ] {
        client.resume(&handle, same).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_redirect_that_freed_the_key_brings_a_handle_for_the_new_host() {
    let world = World::new(1, async |_, request: Request<Body>| {
        let moved = Response::builder().status(307).header("location", "https://new.test/pay");
        let moved = moved.header(VERDICT, Verdict::Invalid).body(Body::empty()).unwrap();
        if request.uri().host() == Some("new.test") { ok() } else { moved }
    });
    let (client, mut request) = (world.phone().client, payment("https://api.test/pay", &[]));
    let first = client.prepare(&mut request).await.unwrap();
    let moved = client.send(request).await.unwrap().extensions().get::<Handle>().cloned().unwrap();
    assert_eq!(moved.key(), first.key());
    assert_eq!(client.resume(&moved, payment("https://new.test/pay", &[])).await.unwrap().status(), 200);
    client.resume(&moved, payment("https://api.test/pay", &[])).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_handle_of_the_first_format_still_resumes() {
    let world = World::new(1, async |_, _| ok());
    let stored = "v1:dGhlLXJlbnQtZm9yLWphbnVhcnk:c2l4dGVlbi1ieXRlcy1vZi1zZWNyZXQ:0000000000000001.1800000000";
    let handle: Handle = String::from(stored.parse::<Handle>().unwrap()).parse().unwrap();
    world.phone().client.resume(&handle, payment("https://api.test/pay", &[])).await.unwrap();
    let headers = &world.seen()[0].1.headers;
    assert_eq!(headers[KEY], OWN_KEY);
    assert_eq!(headers["larkwire-secret"], "sixteen-bytes-of-secret");
    assert_eq!(headers[STAMP], "0000000000000001.1800000000");
}

#[tokio::test(start_paused = true)]
async fn a_refusal_with_no_verdict_is_a_resumed_payments_outcome_only_if_the_ledger_replays_it() {
    for is_the_backends in [true, false] {
        let world = World::new(1, move |visit: Visit, _| async move {
            let mut refusal = Response::builder().status(400).body(Body::empty()).unwrap();
            let is_replay = is_the_backends && visit.earlier > 0;
            refusal.headers_mut().extend(is_replay.then(|| (VERDICT, Verdict::Replayed.into())));
            refusal
        });
        let handle = Handle::new(Some(stamp(1)));
        let resumed = world.phone().client.resume(&handle, payment("https://api.test/pay", &[])).await;
        assert_eq!((resumed.is_ok(), world.seen().len()), (is_the_backends, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_under_a_handle_is_refused_as_its_answer_would_pass_for_the_payments() {
    let world = World::new(1, async |_, _| ok());
    let read = Request::get("https://api.test/pay").body(()).unwrap();
    let error = world.phone().client.resume(&Handle::new(Some(stamp(1))), read).await.unwrap_err();
    assert_eq!((error.outcome(), error.kind()), (Outcome::OutcomeUnknown, ErrorKind::InvalidRequest));
    assert_eq!(world.seen().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_handle_moves_neither_for_a_page_to_look_at_nor_while_another_attempt_may_run() {
    for status in [302, 308] {
        let world = World::new(1, move |_, _| async move {
            let moved = Response::builder().status(status).header("location", "https://new.test/pay");
            moved.header(VERDICT, Verdict::Invalid).body(Body::empty()).unwrap()
        });
        let (client, mut request) = (world.phone().client, payment("https://api.test/pay", &[]));
        let first = client.prepare(&mut request).await.unwrap();
        let response = client.send(request).await.unwrap();
        assert_eq!(response.extensions().get() == Some(&first), status == 302);
        let error = client.resume(&first, payment("https://api.test/pay", &[])).await.unwrap_err();
        assert_eq!((error.status().unwrap().as_u16(), error.handle()), (status, Some(&first)));
    }
}
