//! A payment's response that moves, however slowly, has not stalled.

use std::sync::Arc;
use std::time::Duration;

use http_body_util::BodyExt;
use larkwire::{ConnectOptions, Connection};
use tokio::time::sleep;

use crate::support::{Site, client_tls, next_data, payment, soon};

const BYTES: usize = 200_000;

#[tokio::test]
async fn a_phone_that_takes_a_little_at_a_time_gets_all_of_a_response_that_is_too_large_to_store() {
    let (site, mut backend) = Site::with_mock("body_timeout = '3s'").await;
    let mut options = ConnectOptions::new(client_tls(site.folder.path()));
    Arc::make_mut(&mut options.protocol).quic.stream_window = 1000;
    let phone = Connection::connect(site.edge.local_addr(), "localhost", &options).await.unwrap();
    let site = Site { phone, ..site };
    let response = site.open(payment());
    let mut exchange = backend.next().await;
    exchange.body().await;
    tokio::spawn(async move {
        exchange
            .write(format!("HTTP/1.1 200 \r\ncontent-length: {BYTES}\r\n\r\n{}", "r".repeat(BYTES)))
            .await;
        exchange
    });
    let (mut body, mut read) = (response.await.unwrap().unwrap().into_body(), 0);
    for _ in 0..16 {
        read += next_data(&mut body).await.len();
        sleep(Duration::from_millis(500)).await;
    }
    assert_eq!(read + soon("the rest", body.collect()).await.unwrap().to_bytes().len(), BYTES);
}
