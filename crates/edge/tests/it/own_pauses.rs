//! Time in which the edge itself did not run is not held against a backend.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::support::{Site, one_route, soon};

#[tokio::test]
async fn a_pause_of_the_edge_fails_no_probe() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let site = Site::start(&one_route(&[&url], "pool.health_path = '/health'")).await;
    let (mut probe, _) = soon("a probe", listener.accept()).await.unwrap();
    probe.read_u8().await.unwrap();
    // Probes run on this thread. Their timers are due before the answer is read.
    std::thread::sleep(Duration::from_secs(4));
    tokio::time::sleep(Duration::from_millis(10)).await;
    _ = probe.write_all(b"HTTP/1.1 200 \r\ncontent-length: 0\r\n\r\n").await;
    let _unanswered = soon("the next probe", listener.accept()).await.unwrap();
    let up = format!("larkwire_backend_up{{backend=\"{url}\",pool=\"main\"}} 1");
    assert!(site.admin("/metrics").await.contains(&up));
}
