//! No limit of the transport cuts a message short of what its route allows, or without saying so.

use std::time::Duration;

use http::{HeaderMap, HeaderName, Response};
use http_body::Frame;
use http_body_util::BodyExt;
use larkwire::Timeouts;
use tokio::net::TcpListener;

use crate::support::{Site, get, long_channel, one_route, request};

#[tokio::test]
async fn an_http3_upload_may_be_quiet_for_longer_than_the_default_limit() {
    let (site, mut mock) = Site::with_mock("body_timeout = \"10m\"\nhead_timeout = \"10m\"").await;
    let (feed, body) = long_channel();
    let (mut upload, limit) = (request("PUT", "/import", &[], body), Duration::from_secs(600));
    upload.extensions_mut().insert(Timeouts { head: limit, body_stall: limit });
    let response = site.open(upload);
    tokio::time::sleep(Duration::from_secs(63)).await;
    feed.send(Frame::data("end".into())).unwrap();
    drop(feed);
    assert!(mock.next().await.ok("done").await.ends_with(b"startend"));
    assert_eq!(response.await.unwrap().unwrap().status(), 200);
}

#[tokio::test]
async fn an_http2_backends_trailers_past_the_limit_fail_the_response() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("h2c://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut connection = h2::server::handshake(stream).await.ok()?;
                loop {
                    let (_, mut respond) = connection.accept().await?.ok()?;
                    let fields = [("x-first", 1), ("x-large", 70_000), ("x-checksum", 1)];
                    let field =
                        |(name, length)| (HeaderName::from_static(name), "a".repeat(length).parse().unwrap());
                    let mut stream = respond.send_response(Response::new(()), false).ok()?;
                    if stream.send_trailers(HeaderMap::from_iter(fields.map(field))).is_err() {
                        return Some(());
                    }
                }
            });
        }
    });
    let site = Site::start(&one_route(&[&url], "")).await;
    if let Ok(response) = site.open(get("/")).await.unwrap() {
        assert!(response.status() == 502 || response.collect().await.is_err());
    }
}
