//! With `backend_deduplicates`, a retry takes over a payment in doubt.

use larkwire::payment::Verdict::{Replayed, Unknown};

use crate::support::{KEY, Mock, PAID, Site, payment, with};

async fn in_doubt(key: &str) -> (Site, Mock) {
    let (site, mut backend) = Site::with_mock("running_wait = '1h'\nbackend_deduplicates = true").await;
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
