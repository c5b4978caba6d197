//! A WebSocket's two directions are independent, and each delivers all that was sent before a close.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::client::TlsStream;

use crate::support::{Site, one_route, soon};
use crate::tcp_clients::dial;

const LATER: Duration = Duration::from_millis(300);

async fn skip_head(stream: &mut (impl AsyncReadExt + Unpin)) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(soon("a head", stream.read_u8()).await.unwrap());
    }
}

/// The edge, the client's end and the backend's end.
async fn open() -> (Site, TlsStream<TcpStream>, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let site = Site::start(&one_route(&[&format!("http://{}", listener.local_addr().unwrap())], "")).await;
    let mut client = dial(&site, b"http/1.1").await;
    client
        .write_all(b"GET / HTTP/1.1\r\nhost: a\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n")
        .await
        .unwrap();
    let (mut backend, _) = soon("a connection", listener.accept()).await.unwrap();
    skip_head(&mut backend).await;
    backend.write_all(b"HTTP/1.1 101 \r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n").await.unwrap();
    skip_head(&mut client).await;
    (site, client, backend)
}

/// Writes until every buffer on the way is full, and returns how much that took.
async fn fill(stream: &mut TcpStream) -> usize {
    let mut written = 0;
    while let Ok(more) = timeout(2 * LATER, stream.write(&[b'.'; 16_384])).await {
        written += more.unwrap();
    }
    written
}

/// All that comes before the end, whether that is a close or a reset.
async fn rest(stream: &mut (impl AsyncReadExt + Unpin)) -> Vec<u8> {
    let mut rest = Vec::new();
    soon("the end", stream.read_to_end(&mut rest)).await.ok();
    rest
}

#[tokio::test]
async fn a_client_that_is_behind_in_reading_can_still_send() {
    let (_site, mut client, mut backend) = open().await;
    fill(&mut backend).await;
    client.write_all(b"!").await.unwrap();
    assert_eq!(soon("the message", backend.read_u8()).await.unwrap(), b'!');
}

#[tokio::test]
async fn a_backend_that_is_behind_in_reading_gets_all_that_came_before_the_clients_close() {
    let (_site, mut client, mut backend) = open().await;
    let send = async {
        client.write_all(&vec![b'u'; 2_000_000]).await.unwrap();
        client.shutdown().await.unwrap();
        rest(&mut client).await
    };
    let receive = async {
        for _ in 0..5 {
            sleep(LATER).await;
            backend.write_all(b".").await.ok();
        }
        let received = rest(&mut backend).await.len();
        backend.write_all(b"bye").await.ok();
        drop(backend);
        received
    };
    assert_eq!(tokio::join!(send, receive), (b".....bye".to_vec(), 2_000_000));
}

#[tokio::test]
async fn a_backend_that_has_closed_its_side_still_gets_what_the_client_sends() {
    let (_site, mut client, mut backend) = open().await;
    backend.shutdown().await.unwrap();
    assert_eq!(rest(&mut client).await, b"");
    client.write_all(b"bye").await.unwrap();
    client.shutdown().await.unwrap();
    assert_eq!(rest(&mut backend).await, b"bye");
}

#[tokio::test]
async fn what_a_backend_sent_before_it_closed_arrives_though_the_client_was_sending() {
    let (_site, mut client, mut backend) = open().await;
    // The close discards what is still in this buffer, which one segment can overfill.
    const UNSENT: usize = 80_000;
    socket2::SockRef::from(&backend).set_send_buffer_size(4096).unwrap();
    let written = fill(&mut backend).await;
    backend.set_zero_linger().unwrap();
    drop(backend);
    client.write_all(b"!").await.unwrap();
    sleep(LATER).await;
    let received = rest(&mut client).await.len();
    assert!(received + UNSENT >= written, "{received} of {written}");
}
