//! HTTP/2 trailers arrive whole, or their body fails.

use http::Response;
use http_body_util::BodyExt;
use larkwire::Body;
use larkwire::proto::Config;
use larkwire::server::check_http2_sections;
use tokio::io::AsyncWriteExt;

use crate::raw::*;
use crate::support::*;

const LIMIT: usize = 64 * 1024;

#[tokio::test]
async fn a_requests_trailers_past_the_limit_fail_it_and_no_other() {
    let (service, mut requests) = by_hand();
    let mut config = Config::server();
    config.headers.section_bytes = LIMIT;
    let edge = Edge::start(service, |builder| builder.protocol(config));
    let mut client = edge.http2(0).await;
    for (id, count, expected) in [(1, 20, None), (3, 17, Some(17))] {
        send(&mut client, &frame(HEADERS, END_HEADERS, id, POST)).await;
        let (request, answer) = requests.recv().await.unwrap();
        send(&mut client, &frame(HEADERS, END_STREAM | END_HEADERS, id, &large_fields(count, id == 1))).await;
        let body = request.into_body().collect().await;
        assert_eq!(body.ok().map(|body| body.trailers().unwrap().len()), expected);
        _ = answer.send(Response::new(Body::empty()));
    }
}

#[tokio::test]
async fn a_responses_trailers_past_the_limit_fail_it_and_no_other() {
    let (near, mut server) = tokio::io::duplex(MIB);
    let mut builder = h2::client::Builder::new();
    let handshake =
        builder.max_header_list_size(LIMIT as u32).handshake::<_, &[u8]>(check_http2_sections(near, LIMIT));
    let (mut client, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    tokio::io::AsyncReadExt::read_exact(&mut server, &mut [0; PREFACE.len()]).await.unwrap();
    server.write_all(&frame(4, 0, 0, &[])).await.unwrap();
    for (id, count, expected) in [(1, 20, None), (3, 17, Some(17))] {
        let (response, _) = client.send_request(get("/").map(drop), true).unwrap();
        while next_frame(&mut server).await.unwrap().kind != HEADERS {}
        server.write_all(&frame(HEADERS, END_HEADERS, id, b"\x88")).await.unwrap();
        let mut body = response.await.unwrap().into_body();
        let trailers = frame(HEADERS, END_STREAM | END_HEADERS, id, &large_fields(count, id == 1));
        server.write_all(&trailers).await.unwrap();
        assert_eq!(body.trailers().await.ok().map(|trailers| trailers.unwrap().len()), expected);
    }
}

#[tokio::test]
async fn a_control_byte_in_a_response_fails_it_and_no_other() {
    let (near, mut server) = tokio::io::duplex(MIB);
    let (mut client, connection) = h2::client::handshake(check_http2_sections(near, LIMIT)).await.unwrap();
    tokio::spawn(connection);
    tokio::io::AsyncReadExt::read_exact(&mut server, &mut [0; PREFACE.len()]).await.unwrap();
    server.write_all(&frame(4, 0, 0, &[])).await.unwrap();
    let mut responses = Vec::new();
    for _ in 0..2 {
        responses.push(client.send_request(get("/").map(drop), true).unwrap().0);
        while next_frame(&mut server).await.unwrap().kind != HEADERS {}
    }
    for (id, block) in [(1, &b"\x88\0\x01x\x01\x1b"[..]), (3, b"\x88")] {
        server.write_all(&frame(HEADERS, END_STREAM | END_HEADERS, id, block)).await.unwrap();
        assert_eq!(responses.remove(0).await.is_ok(), id == 3);
    }
}
