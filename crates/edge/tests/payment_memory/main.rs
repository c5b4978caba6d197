//! What compressed payments and replays can make the edge hold. The count is the whole process's, so this is one test
//! in a binary of its own.

#[path = "../memory/meter.rs"]
mod meter;
#[expect(dead_code, unused_imports)]
#[path = "../it/support/mod.rs"]
mod support;

use std::io::Write;

use flate2::{Compression, GzBuilder};
use futures_util::future::join_all;
use larkwire::payment::Verdict::{self, Replayed, Unavailable};

use crate::support::{Mock, Site, one_route, payment, soon, with};

const BUDGET: usize = 64 << 20;

#[tokio::test]
async fn compression_does_not_take_the_edge_past_its_budget() {
    let peaks = [("requests", dense_requests().await), ("replays", unread_replays().await)];
    println!("{peaks:?}");
    // The lower limit shows that the meter sees the edge.
    assert!(peaks.iter().all(|(_, peak)| (256 << 10..BUDGET).contains(peak)), "{peaks:?}");
}

/// Each body is 8 KiB, and inflates to a form of 130,000 fields.
async fn dense_requests() -> usize {
    let (site, mut backend) = site().await;
    backend.always("paid");
    let body = gzip(&"a&".repeat(130_000), 8000);
    let pay = |n: usize| {
        let kind = ("content-type", "application/x-www-form-urlencoded");
        let headers = [("idempotency-key", &*format!("{n:020}")), ("content-encoding", "gzip"), kind];
        site.ask(with(payment(), &headers).map(|_| body.clone().into()))
    };
    meter::peak_of(async {
        let answers = soon("every answer", join_all((0..60).map(pay))).await;
        assert!(answers.iter().all(|answer| answer.body == "paid"));
    })
    .await
}

/// The phone reads none of them, and each is 4 MiB once decoded.
async fn unread_replays() -> usize {
    let (site, mut backend) = site().await;
    let first = site.open(with(payment(), &[("accept-encoding", "gzip")]));
    let coded = gzip(&"r".repeat(4 << 20), 0);
    let head = format!("HTTP/1.1 200 \r\ncontent-encoding: gzip\r\ncontent-length: {}\r\n\r\n", coded.len());
    backend.next().await.respond([head.as_bytes(), &coded].concat()).await;
    first.await.unwrap().unwrap();
    meter::peak_of(async {
        let heads = soon("every head", join_all((0..60).map(|_| site.phone.send(payment())))).await;
        let verdicts: Vec<_> = heads.iter().flatten().map(|it| Verdict::from_headers(it.headers())).collect();
        assert!(verdicts.contains(&Some(Replayed)));
        assert!(verdicts.iter().all(|verdict| matches!(verdict, Some(Replayed | Unavailable))));
    })
    .await
}

async fn site() -> (Site, Mock) {
    let backend = Mock::start();
    (Site::start(&format!("memory_budget = {BUDGET}\n{}", one_route(&[&backend.url], ""))).await, backend)
}

fn gzip(text: &str, padding: usize) -> Vec<u8> {
    let mut encoder = GzBuilder::new().comment(vec![b'c'; padding]).write(Vec::new(), Compression::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}
