//! Workers and their real sockets.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::rc::Rc;
use std::time::Duration;

use http::Response;
use larkwire::{Body, Server};

use crate::support::*;

/// Each worker answers with its number, from a service that is not `Send`.
fn numbered(identity: &Identity, addr: std::net::SocketAddr) -> Server {
    let service = |worker: usize| {
        let number = Rc::new(worker.to_string());
        tower::service_fn(move |_| {
            std::future::ready(Ok::<_, larkwire::Error>(Response::new(Body::from(String::clone(&number)))))
        })
    };
    Server::builder(identity.server()).workers(4).bind(addr).unwrap().serve_each(service).unwrap()
}

#[tokio::test]
async fn phones_spread_over_the_workers_and_keep_theirs_when_their_address_changes() {
    let identity = Identity::new();
    let server = numbered(&identity, ANY_PORT);
    let mut workers = HashSet::new();
    while workers.len() < 4 {
        let connection = identity.connect(server.local_addr()).await.unwrap();
        let worker = fetch(&connection, get("/")).await.unwrap();
        // A client may move only once the server has confirmed the handshake (RFC 9000 section 9).
        until("an answer to every packet", || connection.silent_for().is_zero()).await;
        for _ in 0..3 {
            connection.rebind().unwrap();
            assert_eq!(fetch(&connection, get("/")).await.unwrap(), worker);
        }
        workers.insert(worker);
    }
    if cfg!(target_os = "linux") {
        assert_eq!(server.stats().stray_packets, 0, "the kernel and the workers steer alike");
    }
}

#[tokio::test]
async fn a_second_server_cannot_join_a_port_but_can_have_it_after_the_first() {
    let identity = Identity::new();
    // No other test's socket can take this address's port in between.
    let first =
        numbered(&identity, if cfg!(target_os = "linux") { ([127, 0, 0, 77], 0).into() } else { ANY_PORT });
    let addr = first.local_addr();
    let error = Server::builder(identity.server()).workers(4).bind(addr).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AddrInUse);
    drop(first);
    let _second = numbered(&identity, addr);
    fetch(&identity.connect(addr).await.unwrap(), get("/")).await.unwrap();
}

#[tokio::test]
async fn garbage_datagrams_do_no_harm() {
    let identity = Identity::new();
    let server = numbered(&identity, ANY_PORT);
    let connection = identity.connect(server.local_addr()).await.unwrap();
    let socket = std::net::UdpSocket::bind(ANY_PORT).unwrap();
    for length in (0..40).chain([1199, 1200, 9000]) {
        for first in [0x00, 0x40, 0x80, 0xc0, 0xff] {
            let packet: Vec<u8> = [first, 0, 0, 0, 1, 8]
                .into_iter()
                .chain(std::iter::repeat_with(rand::random))
                .take(length)
                .collect();
            socket.send_to(&packet, server.local_addr()).unwrap();
        }
    }
    fetch(&connection, get("/")).await.unwrap();
    assert_eq!(server.stats().handshakes, 1);
}

#[tokio::test]
async fn a_services_own_tasks_outlive_a_drain() {
    let (go, (done, mut finished)) =
        (tokio_util::sync::CancellationToken::new(), tokio::sync::mpsc::unbounded_channel());
    let wait = go.clone();
    let service = handler(move |_| {
        let (wait, done) = (wait.clone(), done.clone());
        tokio::spawn(async move {
            wait.cancelled().await;
            done.send(())
        });
        async { Response::default() }
    });
    let identity = Identity::new();
    let server =
        Server::builder(identity.server()).workers(2).bind(ANY_PORT).unwrap().serve(service).unwrap();
    fetch(&identity.connect(server.local_addr()).await.unwrap(), get("/")).await.unwrap();
    server.drain(Duration::from_secs(60)).await;
    go.cancel();
    assert_eq!(finished.recv().await, Some(()));
}
