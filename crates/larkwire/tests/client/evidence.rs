//! What the kernel knows of a silent server: that its port is closed, or that it still takes an upload.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use http::{Method, Request, StatusCode};
use larkwire::Outcome;
use larkwire::net::{Network, Socket, Stream, Transmit, Udp};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::{Firewall, Site, SocketAddr};

/// Carries UDP between `server` and whoever sent last.
async fn relay(front: UdpSocket, server: SocketAddr) {
    let mut phone = server;
    let mut buffer = vec![0; 1 << 16];
    while let Ok((length, from)) = front.recv_from(&mut buffer).await {
        if from != server {
            phone = from;
        }
        _ = front.send_to(&buffer[..length], if from == server { phone } else { server }).await;
    }
}

/// Closes the edge's port under a request that it will never answer. Gives that port, and the status to come.
async fn close_the_port_under(
    site: &mut Site,
    method: Method,
) -> (SocketAddr, JoinHandle<Result<StatusCode, larkwire::Error>>) {
    let server = site.serve(false);
    // No other test's socket can take the port while it is closed.
    let host = if method == Method::GET { "127.0.79.1" } else { "127.0.79.2" };
    let front = UdpSocket::bind((host, 0)).await.unwrap();
    let address = front.local_addr().unwrap();
    let relay = tokio::spawn(relay(front, server.local_addr()));
    let client = site.client().edge(address).server_name("api.test").build().unwrap();
    client.connect().await.unwrap();
    let request = Request::builder().method(method).uri("https://api.test/first-hangs").body(()).unwrap();
    let answer = tokio::spawn(async move { Ok(client.send(request).await?.status()) });
    site.arrivals.recv().await;
    relay.abort();
    _ = relay.await;
    (address, answer)
}

#[tokio::test]
async fn a_closed_port_ends_a_write_early_and_a_read_waits_for_it_to_open() {
    let mut site = Site::new();
    // The client counts from its first unanswered packet, which can leave before the port has closed.
    let began = Instant::now();
    let (_, write) = close_the_port_under(&mut site, Method::POST).await;
    let ended = timeout(Duration::from_secs(30), write).await.expect("it waits for its deadline");
    assert_eq!(ended.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    assert!(began.elapsed() >= Duration::from_secs(20));
}

#[tokio::test]
async fn a_read_waits_at_a_closed_port_until_its_edge_has_restarted() {
    let mut site = Site::new();
    let (address, read) = close_the_port_under(&mut site, Method::GET).await;
    sleep(Duration::from_secs(32)).await;
    assert!(!read.is_finished());
    let restarted = site.serve(false);
    tokio::spawn(relay(UdpSocket::bind(address).await.unwrap(), restarted.local_addr()));
    assert_eq!(read.await.unwrap().unwrap(), 200);
}

#[tokio::test]
async fn a_server_is_suspected_only_once_its_tcp_stops_taking_an_upload() {
    take_an_upload_slowly(Firewall::blocking(), "it dialled again while its upload moved").await;
}

/// Blocks UDP, and hides its TCP sockets, whose backlog then reads as 0, as on Apple's systems.
#[derive(Debug)]
struct Opaque;

impl Network for Opaque {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Firewall::blocking().open(remote)
    }

    fn connect(&self, remote: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { Ok(Box::new(BufReader::new(Udp.connect(remote).await?)) as _) })
    }
}

#[tokio::test]
#[should_panic(expected = "known bug F1074")]
async fn nor_is_it_suspected_sooner_where_a_socket_cannot_report_its_backlog() {
    take_an_upload_slowly(Opaque, "known bug F1074").await;
}

async fn take_an_upload_slowly(network: impl Network, if_suspected: &str) {
    let site = Site::new();
    let server = site.serve(false);
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(8).unwrap();
    let builder = site.client().network(Arc::new(network)).tcp_fallback(true);
    let client = builder.edge(listener.local_addr().unwrap()).build().unwrap();
    let (connected, mut is_connected) = watch::channel(false);
    tokio::spawn(async move {
        client.connect().await.unwrap();
        sleep(Duration::from_millis(300)).await;
        connected.send_replace(true);
        // The kernel takes all of it at once.
        client.send(Request::post("https://api.test/").body(vec![0; 14_000]).unwrap()).await
    });
    let (mut phone, _) = listener.accept().await.unwrap();
    let mut edge = TcpStream::connect(server.local_addr()).await.unwrap();
    let mut piece = [0; 512];
    let mut answer = [0; 4096];
    loop {
        tokio::select! {
            Ok(length) = edge.read(&mut answer) => phone.write_all(&answer[..length]).await.unwrap(),
            Ok(length) = phone.read(&mut piece) => {
                if *is_connected.borrow_and_update() && length == piece.len() {
                    break;
                }
                edge.write_all(&piece[..length]).await.unwrap();
            }
        }
    }
    let trickle = async {
        for _ in 0..20 {
            sleep(Duration::from_millis(250)).await;
            phone.read_exact(&mut piece).await.unwrap();
        }
    };
    tokio::select! {
        () = trickle => {}
        _ = listener.accept() => panic!("{if_suspected}"),
    }
    timeout(Duration::from_secs(8), listener.accept()).await.expect("it never dials again").unwrap();
}

#[tokio::test]
async fn no_hello_joins_those_that_have_yet_to_leave_the_device() {
    use nix::{libc, setsockopt_impl, sockopt_impl};
    sockopt_impl!(Cork, SetOnly, libc::IPPROTO_UDP, libc::UDP_CORK, bool);

    let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let destination = peer.local_addr().unwrap();
    for (first_byte, expected) in [(0xc0, 2..=5), (0x40, 20..=20)] {
        // A cork keeps what is sent in the kernel, as a slow link does.
        let device = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        nix::sys::socket::setsockopt(&device, Cork, &true).unwrap();
        let mut socket = larkwire::net::UdpSocket::new(device.try_clone().unwrap()).unwrap();
        let contents = &[&[first_byte, 0, 0, 0, 1][..], &[0; 1195]].concat();
        let transmit = Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None };
        for _ in 0..20 {
            std::future::poll_fn(|cx| socket.poll_send(cx, &transmit)).await.unwrap();
        }
        nix::sys::socket::setsockopt(&device, Cork, &false).unwrap();
        let sent = peer.recv(&mut vec![0; 1 << 16]).unwrap() / 1200;
        assert!(expected.contains(&sent), "{sent}");
    }
}
