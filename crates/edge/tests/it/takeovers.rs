//! With `backend_deduplicates`, a retry takes over a payment in doubt.

use larkwire::payment::Verdict::{self, Replayed, Unknown};
use larkwire_ledger::operator::{Operator, Resolution};

use crate::payments::status_query;
use crate::support::{KEY, Mock, PAID, SECRET, Site, Vacancy, eventually, one_route, payment, with};

const DEDUPLICATES: &str = "running_wait = '1h'\nbackend_deduplicates = true";

async fn in_doubt(key: &str) -> (Site, Mock) {
    let (site, mut backend) = Site::with_mock(DEDUPLICATES).await;
    let first = site.send(with(payment(), &[("idempotency-key", key)]));
    drop(backend.next().await);
    assert_eq!(first.await.unwrap().verdict, Some(Unknown));
    (site, backend)
}

#[tokio::test]
async fn every_takeover_spells_the_key_as_the_first_attempt_did() {
    let spellings = [KEY.to_owned(), format!("\"{KEY}\""), format!("\"{KEY}\";try=1")];
    for first in &spellings {
        let (site, mut backend) = in_doubt(first).await;
        for retry in spellings.iter().rev() {
            let answer = site.send(with(payment(), &[("idempotency-key", retry), ("user-agent", "app")]));
            let mut lines = backend.next().await.lines();
            lines.retain(|line| line.starts_with("idempotency-key") || line.starts_with("user-agent"));
            lines.sort();
            assert_eq!(lines, [&format!("idempotency-key: {first}"), "user-agent: app"]);
            assert_eq!(answer.await.unwrap().verdict, Some(Unknown));
        }
    }
}

#[tokio::test]
async fn only_an_answer_about_the_payment_ends_its_doubt() {
    let declined = "HTTP/1.1 402 \r\ncontent-length: 0\r\n\r\n";
    for (outcome, status) in [(PAID, 201), (declined, 402)] {
        let (site, mut backend) = in_doubt(KEY).await;
        let turned_away = [503, 500, 302, 403, 404, 422].map(|it| (it, "content-length: 0\r\n\r\n"));
        let grpc = [
            (200, "grpc-status: 14\r\ncontent-length: 0\r\n\r\n"),
            (200, "transfer-encoding: chunked\r\n\r\n0\r\ngrpc-status: 14\r\n\r\n"),
        ];
        for (status, rest) in turned_away.into_iter().chain(grpc) {
            let retry = site.send(payment());
            backend.next().await.respond(format!("HTTP/1.1 {status} \r\n{rest}")).await;
            assert_eq!(retry.await.unwrap().gist(), (status, Some(Unknown)));
        }
        let retry = site.send(payment());
        backend.next().await.respond(outcome).await;
        assert_eq!(retry.await.unwrap().gist(), (status, None));
        assert_eq!(site.ask(payment()).await.gist(), (status, Some(Replayed)));
    }
}

#[tokio::test]
async fn a_doubt_from_before_the_backend_deduplicated_is_not_taken_over() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(payment());
    drop(backend.next().await);
    first.await.unwrap();
    backend.always("paid");
    let later = site.sibling(&one_route(&[&backend.url], DEDUPLICATES)).await;
    assert_eq!((later.ask(payment()).await.gist(), backend.requests()), ((502, Some(Unknown)), 1));
}

#[tokio::test]
async fn a_takeover_that_reaches_no_backend_is_still_in_doubt() {
    let (site, _backend) = in_doubt(KEY).await;
    let dead = Vacancy::new();
    let other = site.sibling(&one_route(&[&dead.url], DEDUPLICATES)).await;
    assert_eq!(other.ask(payment()).await.gist(), (502, Some(Unknown)));
}

#[tokio::test]
async fn only_a_status_of_zero_ends_a_grpc_doubt() {
    for (kind, failure, success) in [
        (
            "grpc-web+proto",
            &b"\x80\0\0\0\x10grpc-status:14\r\n"[..],
            &b"\0\0\0\0\x01r\x80\0\0\0\x10grpc-status: 0\r\n"[..],
        ),
        ("grpc-web", b"\0\0\0\0\x0fgrpc-status:0\r\n", b"\x80\0\0\0\x0fgrpc-status:0\r\n"),
        ("grpc-web-text", b"gAAAABBncnBjLXN0YXR1czoxNA0K", b"AAAAAAA=gAAAAA9ncnBjLXN0YXR1czowDQo="),
    ] {
        let (site, mut backend) = in_doubt(KEY).await;
        let with_no_status = ("grpc", &b"\0\0\0\0\0"[..], Some(Unknown));
        for (kind, body, verdict) in [with_no_status, (kind, failure, Some(Unknown)), (kind, success, None)] {
            let retry = site.open(payment());
            let head = format!(
                "HTTP/1.1 200 \r\ncontent-type: application/{kind}\r\ncontent-length: {}\r\n\r\n",
                body.len()
            );
            backend.next().await.respond([head.as_bytes(), body].concat()).await;
            assert_eq!(Verdict::from_headers(retry.await.unwrap().unwrap().headers()), verdict, "{kind}");
        }
    }
}

#[tokio::test]
async fn a_grpc_status_from_an_operator_follows_its_messages() {
    let (site, _backend) = in_doubt(KEY).await;
    let mut operator = Operator::open(site.folder.path().join("ledger.db").to_str().unwrap()).await.unwrap();
    let headers =
        vec![("content-type".into(), "application/grpc".into()), ("grpc-status".into(), "0".into())];
    let reply = Resolution::Ran(larkwire_ledger::Response { status: 200, headers, body: vec![0; 5].into() });
    eventually("the doubt is settled", async || {
        let doubt = operator.list().await.unwrap().remove(0);
        operator.resolve(&doubt, reply.clone()).await.is_ok()
    })
    .await;
    let replay = site.ask(payment()).await;
    assert!(!replay.headers.contains_key("grpc-status"));
    assert_eq!(replay.trailers.unwrap()["grpc-status"], "0");
}

#[tokio::test]
async fn a_retry_can_tell_a_decline_from_a_success_when_a_doubt_is_settled_with_no_body() {
    let retry_after_settling = async |status| {
        let (site, mut backend) = Site::with_mock("").await;
        let first = site.send(payment());
        backend.next().await.respond("nonsense\r\n\r\n").await;
        first.await.unwrap();
        let mut operator =
            Operator::open(site.folder.path().join("ledger.db").to_str().unwrap()).await.unwrap();
        eventually("the doubt is settled", async || {
            let doubt = operator.list().await.unwrap().remove(0);
            operator.resolve(&doubt, Resolution::RanUnstored(status)).await.is_ok()
        })
        .await;
        site.ask(payment()).await.gist()
    };
    let paid = retry_after_settling(200).await;
    assert_eq!(paid, (410, Some(larkwire::payment::Verdict::Completed)));
    assert_eq!(retry_after_settling(402).await, (402, Some(Replayed)));
}

#[tokio::test]
async fn a_retry_can_tell_a_decline_from_a_success_when_the_response_is_too_large_to_store() {
    let retry_after = async |status, bytes| {
        let (site, mut backend) = Site::with_mock("").await;
        let first = site.send(payment());
        backend.next().await.respond(crate::cache::response(status, "x: y", &"x".repeat(bytes))).await;
        assert_eq!(first.await.unwrap().gist(), (status, None));
        eventually("the result", async || site.ask(payment()).await.verdict != Some(Verdict::Running)).await;
        site.ask(payment()).await.gist()
    };
    assert_eq!(retry_after(402, 1000).await, (402, Some(Replayed)));
    assert_eq!(retry_after(200, 100_000).await, (410, Some(Verdict::Completed)));
    for error in [402, 422] {
        assert_eq!(retry_after(error, 100_000).await, (error, Some(Verdict::Completed)));
    }
}

#[tokio::test]
async fn a_question_learns_an_unstored_errors_status_only_with_the_retry_secret() {
    let (site, mut backend) = Site::with_mock("").await;
    let first = site.send(with(payment(), &[SECRET]));
    backend.next().await.respond(crate::cache::response(402, "x: y", &"x".repeat(100_000))).await;
    first.await.unwrap();
    eventually("the result", async || site.ask(status_query()).await.verdict != Some(Verdict::Running)).await;
    assert_eq!(site.ask(status_query()).await.gist(), (410, Some(Verdict::Completed)));
    assert_eq!(site.ask(with(status_query(), &[SECRET])).await.gist(), (402, Some(Verdict::Completed)));
}

#[tokio::test]
async fn a_retry_can_tell_a_failed_grpc_call_from_a_success_when_the_response_is_too_large_to_store() {
    let retry_after = async |code, bytes| {
        let (site, mut backend) = Site::with_mock("").await;
        let first = site.send(payment());
        let headers = format!("content-type: application/grpc-web\r\ngrpc-status: {code}");
        backend.next().await.respond(crate::cache::response(200, &headers, &"x".repeat(bytes))).await;
        assert_eq!(first.await.unwrap().gist(), (200, None));
        eventually("the result", async || site.ask(payment()).await.verdict != Some(Verdict::Running)).await;
        let retry = site.ask(payment()).await;
        (retry.gist(), retry.headers.get("grpc-status").cloned(), retry.body)
    };
    assert!(retry_after(9, 1000).await != retry_after(0, 1000).await);
    assert_eq!(retry_after(9, 100_000).await, ((200, Some(Replayed)), Some(9.into()), String::new()));
    assert_eq!(retry_after(0, 100_000).await.0, (410, Some(Verdict::Completed)));
}
