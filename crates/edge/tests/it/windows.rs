//! HTTP/2 windows grow to a long path, in both directions.

use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use h2::SendStream;
use http::Response;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;

use crate::http2::Backend;
use crate::support::{Site, client_tls, get, one_route, request, soon};

/// More than the largest window, past which credit is given in another way.
fn long_body() -> Bytes {
    (0..9_000_000_u32).map(|at| b'a' + (at % 23) as u8).collect()
}

/// Gives an address from which `to` is 50 ms away.
async fn far(to: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let near = near.into_split();
            let far = TcpStream::connect(&to).await.unwrap().into_split();
            tokio::spawn(delay(near.0, far.1));
            tokio::spawn(delay(far.0, near.1));
        }
    });
    address
}

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
    let (line, mut arrivals) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, bytes)) = arrivals.recv().await {
            sleep_until(due).await;
            to.write_all(&bytes).await.ok();
        }
    });
    let mut buffer = vec![0; 64 * 1024];
    while let Ok(read @ 1..) = from.read(&mut buffer).await {
        line.send((Instant::now() + Duration::from_millis(50), buffer[..read].to_vec())).ok();
    }
}

/// Returns the most credit that the stream ever had.
async fn send(stream: &mut SendStream<Bytes>, mut body: Bytes) -> usize {
    let mut most = 0;
    while !body.is_empty() {
        stream.reserve_capacity(body.len());
        let credit = soon("credit", poll_fn(|cx| stream.poll_capacity(cx))).await.unwrap().unwrap();
        most = most.max(credit);
        stream.send_data(body.split_to(credit.min(body.len())), body.is_empty()).unwrap();
    }
    most
}

#[tokio::test]
async fn a_far_backend_gets_a_larger_window() {
    let mut backend = Backend::start(None, 100).await;
    let url = format!("h2c://{}", far(backend.url.replace("h2c://", "")).await);
    let site = Site::start(&one_route(&[&url], "")).await;
    let answer = site.send(get("/area"));
    let mut stream = backend.next().await.1.send_response(Response::new(()), false).unwrap();
    assert!(send(&mut stream, long_body()).await > 32 * 1024);
    assert!(answer.await.unwrap().body == long_body());
}

#[tokio::test]
async fn a_far_client_gets_a_larger_window() {
    let (site, mut backend) = Site::with_mock("").await;
    let tcp = TcpStream::connect(far(site.edge.local_addr().to_string()).await).await.unwrap();
    let tls = TlsConnector::from(client_tls(site.folder.path()).config(&[b"h2"]));
    let tls = tls.connect("localhost".try_into().unwrap(), tcp).await.unwrap();
    let (mut phone, connection) = h2::client::handshake(tls).await.unwrap();
    tokio::spawn(connection);
    let (response, mut stream) = phone.send_request(request("PUT", "/", &[], ()).map(drop), false).unwrap();
    assert!(send(&mut stream, long_body()).await > 96 * 1024);
    assert!(backend.next().await.ok("").await == long_body());
    assert_eq!(response.await.unwrap().status(), 200);
}
