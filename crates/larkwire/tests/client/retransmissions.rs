//! What the kernel does with a TCP connection in a tunnel.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response};
use larkwire::{Body, Server};
use socket2::{SockFilter, SockRef};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::{Firewall, Site};

/// Waits for the fifth timeout of the socket that sends to `receiver`, and gives its next wait in hundredths of a second.
/// With no cap that is at least 6.4 s.
async fn wait_after_five_timeouts(receiver: &TcpStream) -> u32 {
    let ends = [receiver.peer_addr(), receiver.local_addr()];
    let ends = ends.map(|end| format!("0100007F:{:04X}", end.as_ref().map(SocketAddr::port).unwrap()));
    loop {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        if let Some(row) = rows.find(|row| row[1..3] == ends && u32::from_str_radix(row[6], 16).unwrap() >= 5)
        {
            return row[12].parse().unwrap();
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn neither_end_waits_over_five_seconds_to_send_again() {
    if !std::fs::exists("/proc/sys/net/ipv4/tcp_rto_max_ms").unwrap() {
        return eprintln!("skipped: it needs Linux 6.15");
    }
    let site = Site::new();
    let [arrived, in_tunnel] = [(); 2].map(|()| Arc::new(Notify::new()));
    let signals = [arrived.clone(), in_tunnel.clone()];
    let service = tower::service_fn(move |_: Request<Body>| {
        let [arrived, in_tunnel] = signals.clone();
        async move {
            arrived.notify_one();
            in_tunnel.notified().await;
            Ok::<_, std::convert::Infallible>(Response::new(Body::from("ok")))
        }
    });
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    let server =
        Server::builder(site.tls()).workers(1).tcp(true).bind(any_port).unwrap().serve(service).unwrap();
    let relay = TcpListener::bind(any_port).await.unwrap();
    let client = site.client_behind(&Firewall::blocking(), &[relay.local_addr().unwrap()]);
    tokio::spawn(async move { client.send(Request::post("https://api.test/").body("x").unwrap()).await });

    let (mut near, _) = relay.accept().await.unwrap();
    let mut far = TcpStream::connect(server.local_addr()).await.unwrap();
    tokio::select! {
        ended = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("{ended:?}"),
        () = arrived.notified() => {}
    }
    for side in [&near, &far] {
        // BPF's `ret #0` drops every packet.
        SockRef::from(side).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    }
    in_tunnel.notify_one();
    let waits = async { tokio::join!(wait_after_five_timeouts(&near), wait_after_five_timeouts(&far)) };
    let (phone, edge) = tokio::time::timeout(Duration::from_secs(70), waits).await.unwrap();
    assert!(phone <= 500 && edge <= 500, "{phone} and {edge}");
}
