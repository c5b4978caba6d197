//! Every request leaves one record, however it ends.

use std::time::Duration;

use futures_util::FutureExt;
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use larkwire::client::{AttemptResult, Ending, Record, Recorder, Records};
use larkwire::payment::Verdict;
use larkwire::{Body, ErrorKind, Outcome, Timeouts};
use tokio::time::timeout;

use crate::WIRE;
use crate::payments::verdict;
use crate::world::{Visit, World, address, get, ok, pass, slowly, streamed, trickle, unkeyed_post};

fn only(records: &mut Records) -> Record {
    let record = records.next().now_or_never().flatten().expect("the request has left a record");
    assert!(records.next().now_or_never().is_none(), "it has left two");
    record
}

#[tokio::test(start_paused = true)]
async fn a_record_has_each_attempt_with_its_edge_and_its_times() {
    let world = World::new(2, async |visit: Visit, request| {
        if visit.earlier == 0 { verdict(Verdict::Unavailable) } else { slowly(visit, request).await }
    });
    let phone = world.phone();
    let mut records = phone.client.records();
    phone.fetch(unkeyed_post()).await.unwrap().unwrap();

    let record = only(&mut records);
    assert_eq!((record.ending, record.status), (Some(Ending::Complete), Some(StatusCode::OK)));
    assert_eq!((record.request_body_bytes, record.response_body_bytes), (5, 2));
    assert_eq!((record.uri.path(), record.answered_by), ("/payments", Some(1)));
    let [first, second] = record.attempts[..] else { panic!("{record:?}") };
    assert_eq!(first.result, Some(AttemptResult::Answered(StatusCode::SERVICE_UNAVAILABLE)));
    for (attempt, (edge, _)) in record.attempts.iter().zip(world.seen()) {
        assert_eq!((attempt.edge, attempt.protocol), (address(edge), WIRE));
        assert!(
            (world.link.rtt / 2..world.link.rtt * 2).contains(&attempt.round_trip.unwrap()),
            "{attempt:?}"
        );
    }
    assert!(first.connected >= world.link.rtt && !first.reused_connection);
    assert!(second.ended.unwrap() - second.sent >= Duration::from_secs(1));
    let times = [first.began, first.connected, first.sent, first.ended.unwrap(), second.began, second.sent];
    assert!(times.into_iter().chain([record.head.unwrap(), record.ended.unwrap()]).is_sorted());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_fails_or_is_dropped_has_its_record_too() {
    let world = World::new(1, async |_, request: Request<Body>| match request.uri().path() {
        "/long" => Response::new(trickle(["ab", "cd"], 1000)),
        "/broken" => Response::new(streamed(futures_util::StreamExt::then(
            futures_util::stream::iter([Ok("ab".into()), Err(std::io::ErrorKind::Other.into())]),
            |piece| pass(100).map(|()| piece),
        ))),
        "/quick" => ok(),
        _ => std::future::pending().await,
    });
    let client = world.connected_phone().await.client;
    let mut records = client.records();
    let at = |path: &str| Request::get(format!("https://api.test{path}")).body(Body::empty()).unwrap();

    let recorder = Recorder::default();
    let mut late = unkeyed_post();
    late.extensions_mut().insert(recorder.clone());
    late.extensions_mut().insert(Timeouts { head: Duration::from_secs(2), ..Timeouts::default() });
    client.send(late).await.unwrap_err();
    let record = only(&mut records);
    assert_eq!(record.ending, Some(Ending::Failed(Outcome::OutcomeUnknown, ErrorKind::Timeout)));
    assert_eq!(record.attempts[0].result, Some(AttemptResult::Failed(ErrorKind::Timeout)));
    assert!(record.ended >= Some(Duration::from_secs(2)) && record.head.is_none());
    assert_eq!(recorder.read(), Some(record));

    client.send(Request::get("http://api.test/").body(()).unwrap()).await.unwrap_err();
    let record = only(&mut records);
    assert_eq!(record.ending, Some(Ending::Failed(Outcome::NotProcessed, ErrorKind::InvalidRequest)));
    assert!(record.attempts.is_empty());

    timeout(Duration::from_secs(1), client.send(get())).await.unwrap_err();
    let record = only(&mut records);
    assert_eq!((record.ending, record.attempts[0].result), (Some(Ending::Cancelled), None));

    let mut body = client.send(at("/long")).await.unwrap().into_body();
    body.frame().await.unwrap().unwrap();
    assert!(records.next().now_or_never().is_none());
    drop(body);
    let record = only(&mut records);
    assert_eq!((record.ending, record.response_body_bytes), (Some(Ending::Cancelled), 2));

    client.send(at("/broken")).await.unwrap().into_body().bytes(100).await.unwrap_err();
    assert_eq!(only(&mut records).ending, Some(Ending::Failed(Outcome::OutcomeUnknown, ErrorKind::Reset)));

    // A reader that knows the length need not ask for the end.
    client.send(at("/quick")).await.unwrap().into_body().frame().await.unwrap().unwrap();
    assert_eq!(only(&mut records).ending, Some(Ending::Complete));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_behind_misses_the_oldest_records_and_holds_up_nothing() {
    let client = World::new(1, slowly).phone().client;
    let mut records = client.records();
    for number in 0..5000 {
        client.send(Request::get(format!("http://api.test/{number}")).body(()).unwrap()).await.unwrap_err();
    }
    assert_eq!(records.next().await.unwrap().uri.path(), "/904");
    assert_eq!(records.missed(), 904);
}
