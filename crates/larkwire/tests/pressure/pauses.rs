//! Only a request's own time limits apply to it, and they count only stalls.

use std::time::Duration;

use http::Response;
use larkwire::proto::Config;
use larkwire::{Body, Timeouts};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use crate::raw::*;
use crate::support::*;

const LENGTH: usize = 16 * MIB;

/// Asks over HTTP/1.1 for a body of [`LENGTH`], which comes in pieces.
async fn download(silence_limit: Duration, body_stall: Duration) -> (Edge, Stream) {
    let mut config = Config::server();
    config.silence_limit = silence_limit;
    let service = handler(move |_| async move {
        let (feed, body) = fed_body();
        tokio::spawn(async move {
            while feed.send(Ok(http_body::Frame::data(vec![7; 8192].into()))).await.is_ok() {}
        });
        let response = Response::builder().header("content-length", LENGTH);
        response.extension(Timeouts { head: body_stall, body_stall }).body::<Body>(body).unwrap()
    });
    let edge = Edge::start(service, |builder| builder.protocol(config));
    let mut client = edge.http1().await;
    send(&mut client, b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await;
    read_head(&mut client).await;
    (edge, client)
}

#[tokio::test]
async fn a_download_may_pause_for_as_long_as_its_response_allows() {
    let (_edge, mut client) = download(2 * SECOND, 600 * SECOND).await;
    sleep(8 * SECOND).await;
    client.read_exact(&mut vec![0; LENGTH]).await.unwrap();
}

#[tokio::test]
async fn a_download_that_pauses_for_longer_ends() {
    let (edge, _client) = download(600 * SECOND, SECOND).await;
    until("the connection to close", || edge.server.stats().tcp_connections == 0).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_slow_download_is_no_stall() {
    let (_edge, mut client) = download(600 * SECOND, 6 * SECOND).await;
    for _ in 0..100 {
        client.read_exact(&mut [0; 8192]).await.unwrap();
        sleep(SECOND / 10).await;
    }
    client.read_exact(&mut vec![0; LENGTH - 100 * 8192]).await.unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_client_that_vanishes_from_a_ticking_stream_is_dropped_at_the_silence_limit() {
    let mut config = Config::server();
    config.silence_limit = 2 * SECOND;
    let service = handler(|_| async {
        let (feed, body) = fed_body();
        tokio::spawn(async move {
            while feed.send(Ok(http_body::Frame::data("tick".into()))).await.is_ok() {
                sleep(SECOND / 5).await;
            }
        });
        let limits = Timeouts { head: 3600 * SECOND, body_stall: 3600 * SECOND };
        Response::builder().extension(limits).body::<Body>(body).unwrap()
    });
    let edge = Edge::start(service, |builder| builder.protocol(config));
    let mut client = edge.http1().await;
    send(&mut client, b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await;
    read_head(&mut client).await;
    // BPF's "return 0": its kernel drops every segment, and so acknowledges none.
    let drop_all = socket2::SockFilter::new(0x06, 0, 0, 0);
    socket2::SockRef::from(client.get_ref().0).attach_filter(&[drop_all]).unwrap();
    until("the connection to close", || edge.server.stats().tcp_connections == 0).await;
}
