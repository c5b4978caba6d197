use std::collections::HashSet;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use super::*;
use crate::link::Rates;

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
}

fn relay(server: SocketAddr, rtt: Duration) -> Relay {
    let spec = LinkSpec { rtt, jitter: Duration::ZERO, ..LinkSpec::clean() };
    Relay::start("127.0.0.1:0".parse().unwrap(), server, spec, NonZeroUsize::new(2).unwrap()).unwrap()
}

/// Has `server` echo one datagram, and gives the address that it came from.
fn echo(server: &UdpSocket) -> SocketAddr {
    let mut buffer = [0; 2000];
    let (length, client) = server.recv_from(&mut buffer).unwrap();
    server.send_to(&buffer[..length], client).unwrap();
    client
}

#[test]
fn each_client_has_its_own_address_and_gets_its_own_answers() {
    let server = socket();
    let relay = relay(server.local_addr().unwrap(), Duration::from_millis(40));
    let clients: Vec<_> = (0..50).map(|_| socket()).collect();
    let start = Instant::now();
    for (n, client) in (0u8..).zip(&clients) {
        client.send_to(&[n; 10], relay.local_addr()).unwrap();
    }
    assert_eq!(clients.iter().map(|_| echo(&server)).collect::<HashSet<_>>().len(), 50);
    for (n, client) in (0u8..).zip(&clients) {
        let mut answer = [0; 10];
        assert_eq!(client.recv_from(&mut answer).unwrap(), (10, relay.local_addr()));
        assert!(answer == [n; 10] && start.elapsed() >= Duration::from_millis(40));
    }
    let stats = relay.stop();
    assert_eq!((stats.clients, stats.up.bytes, stats.down.bytes), (50, 500, 500));
}

#[test]
fn a_datagram_larger_than_the_mtu_is_dropped() {
    let (server, client) = (socket(), socket());
    let relay = relay(server.local_addr().unwrap(), Duration::ZERO);
    client.send_to(&[0; 1473], relay.local_addr()).unwrap();
    client.send_to(&[0; 1472], relay.local_addr()).unwrap();
    assert_eq!(server.recv(&mut [0; 2000]).unwrap(), 1472);
    assert_eq!(relay.stop().oversized, 1);
}

#[test]
fn a_port_in_use_by_another_relay_is_refused() {
    let server = socket();
    let server = server.local_addr().unwrap();
    let first = relay(server, Duration::ZERO);
    let second = Relay::start(first.local_addr(), server, LinkSpec::clean(), NonZeroUsize::new(2).unwrap());
    assert_eq!(second.unwrap_err().kind(), io::ErrorKind::AddrInUse);
}

#[test]
fn the_sockets_of_one_phone_share_its_queue() {
    let server = socket();
    let rates = Rates { up_kbit: 80, down_kbit: 80 };
    let spec = LinkSpec { rates, queue_bytes: Some(100_000), ..LinkSpec::clean() };
    let (listen, threads) = ("127.0.0.1:0".parse().unwrap(), NonZeroUsize::new(4).unwrap());
    let relay = Relay::start(listen, server.local_addr().unwrap(), spec, threads).unwrap();
    let mut hello = vec![0xc0, 0, 0, 0, 1, 1, 9, 4, 0, 0, 0, 7];
    hello.resize(1000, 0);
    let (sockets, start) = ([(); 8].map(|()| socket()), Instant::now());
    sockets.iter().for_each(|socket| _ = socket.send_to(&hello, relay.local_addr()).unwrap());
    sockets.iter().for_each(|_| _ = server.recv(&mut [0; 2000]).unwrap());
    assert!(start.elapsed() >= Duration::from_millis(800), "each takes 100 ms of the one uplink");
    assert_eq!(phones::sender_of(&hello), Some(7));
    hello[8] = 0x5a;
    assert_eq!(phones::sender_of(&hello), None, "a random ID names no phone");
}

#[test]
fn a_phone_keeps_its_ip_address_while_it_has_ports_and_each_socket_gets_its_own_answers() {
    let server = socket();
    let spec = LinkSpec { rtt: Duration::ZERO, ..LinkSpec::clean() };
    let listen = "127.0.0.1:0".parse().unwrap();
    let relay = Relay::start(listen, server.local_addr().unwrap(), spec, NonZeroUsize::MIN).unwrap();
    let sockets = [(); 9].map(|()| socket());
    let seen = Vec::from_iter((0u8..).zip(&sockets).map(|(n, socket)| {
        socket.send_to(&[0xc0, 0, 0, 0, 1, 1, 9, 4, 0, 0, 0, 7, n], relay.local_addr()).unwrap();
        let seen = echo(&server);
        let mut answer = [0; 13];
        socket.recv(&mut answer).unwrap();
        assert_eq!(answer[12], n);
        seen
    }));
    assert_eq!(HashSet::<_>::from_iter(&seen).len(), 9);
    assert!(seen[..8].iter().all(|address| address.ip() == seen[0].ip()), "{seen:?}");
}
