//! Under pressure, the connections that cause it make way, whatever their protocol.

use http::Response;
use larkwire::Body;
use larkwire::server::{Allowance, Protocol};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::phones::PROTOCOLS;
use crate::raw::*;
use crate::support::*;

#[tokio::test]
async fn tcp_load_closes_tcp_connections_and_no_phone() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder.memory_budget(16 * MIB));
    let phone = edge.identity.connect(edge.server.local_addr()).await.unwrap();
    let payment = tokio::spawn(phone.send(post("10 EUR")));
    let (_request, answer) = requests.recv().await.unwrap();
    let mut clients = Vec::new();
    while let Ok(client) = edge.try_dial(b"http/1.1").await {
        clients.push(client);
    }
    let head = format!("POST / HTTP/1.1\r\nhost: a\r\n{}\r\n", "x: 1\r\n".repeat(55));
    for client in &mut clients {
        send(client, head.as_bytes()).await;
    }
    until("an eviction", || edge.server.stats().evicted_connections > 0).await;
    answer.send(Response::new(Body::empty())).unwrap();
    assert_eq!(payment.await.unwrap().unwrap().status(), 200);
    until("a TCP connection to close", || edge.server.stats().tcp_connections < clients.len() as u64).await;
}

#[tokio::test]
async fn silent_connections_make_way_for_new_ones_of_any_protocol() {
    async fn connect(edge: &Edge, alpn: &[u8]) -> Option<Box<dyn Send>> {
        match alpn {
            b"h3" => Some(Box::new(edge.identity.connect(edge.server.local_addr()).await.ok()?)),
            b"h2" => {
                let mut client = edge.try_dial(alpn).await.ok()?;
                send(&mut client, &[PREFACE, &frame(4, 0, 0, &[])].concat()).await;
                Some(Box::new(client))
            }
            _ => Some(Box::new(edge.try_dial(alpn).await.ok()?)),
        }
    }
    let replace = async |old: &[u8], new: &[u8]| {
        let edge = Edge::start(echo(), |builder| builder.memory_budget(4 * MIB));
        let mut kept = Vec::new();
        while let Some(client) = connect(&edge, old).await {
            kept.push(client);
        }
        sleep(12 * SECOND).await;
        for _ in 0..6 {
            kept.push(connect(&edge, new).await.expect("a silent connection makes way"));
        }
    };
    tokio::join!(replace(b"http/1.1", b"h3"), replace(b"h2", b"http/1.1"), replace(b"h3", b"h2"));
}

#[tokio::test]
async fn an_http2_client_that_takes_its_answers_keeps_its_connection_at_no_further_charge() {
    let edge = Edge::start(handler(async |_| Response::new("ride".into())), |builder| builder);
    let mut client = edge.http2(1 << 20).await;
    let reserved = edge.server.stats().memory_reserved;
    for batch in streams(5000).collect::<Vec<_>>().chunks(25) {
        send(&mut client, &batch.iter().copied().flat_map(request).collect::<Vec<_>>()).await;
        let mut open = batch.len();
        while open > 0 {
            let frame = next_frame(&mut client).await.unwrap();
            assert_ne!(frame.kind, GOAWAY);
            open -= usize::from(matches!(frame.kind, DATA | HEADERS) && frame.flags & END_STREAM != 0);
        }
        send(&mut client, &batch.iter().copied().flat_map(cancel).collect::<Vec<_>>()).await;
    }
    assert_eq!(edge.server.stats().memory_reserved, reserved);
}

#[tokio::test]
async fn a_flood_of_unfinished_handshakes_keeps_no_client_out() {
    for start in [&b""[..], b"\x16\x03\x01\x02\0\x01"] {
        let edge = Edge::start(echo(), |builder| builder.memory_budget(16 * MIB));
        let mut flood = Vec::new();
        for protocol in PROTOCOLS {
            for _ in 0..80 {
                let mut stream = TcpStream::connect(edge.server.local_addr()).await.unwrap();
                // It may have been closed already.
                _ = stream.write_all(start).await;
                flood.push(stream);
            }
            until("the flood to arrive", || {
                let stats = edge.server.stats();
                stats.tcp_connections + stats.evicted_connections + stats.refused_connections
                    >= flood.len() as u64
            })
            .await;
            assert_eq!(edge.phone(protocol).await.fetch(post("served")).await.unwrap(), "served");
        }
        assert_eq!(edge.server.stats().refused_connections, 0);
    }
}

#[tokio::test]
async fn an_idle_server_runs_as_many_http2_uploads_as_it_announces() {
    let (service, mut requests) = by_hand();
    let edge = Edge::start(service, |builder| builder.memory_budget(1024 * MIB));
    let (mut client, mut running) = (edge.http2(65_535).await, Vec::new());
    for stream in streams(256) {
        send(&mut client, &frame(HEADERS, END_HEADERS, stream, POST)).await;
        let (request, answer) = tokio::select! {
            call = requests.recv() => call.unwrap(),
            _ = next_of(&mut client, HEADERS) => panic!("it refused the one after {}", running.len()),
        };
        // What a proxy reads ahead from an HTTP/2 backend.
        let hold = request.extensions().get::<Allowance>().unwrap().reserve(32 * 1024).await;
        running.push((hold.expect("there is room"), request, answer));
    }
}

#[tokio::test]
async fn a_flood_of_whole_handshakes_closes_no_idle_phone_and_keeps_none_out() {
    let flood_with = async |request: &[u8]| {
        let edge = Edge::start(echo(), |builder| builder.memory_budget(16 * MIB));
        let (mut phones, mut flood) = (vec![edge.phone(Protocol::Http3).await], Vec::new());
        phones[0].fetch(post("before")).await.unwrap();
        sleep(11 * SECOND).await;
        for _ in 0..80 {
            let Ok(mut stream) = edge.try_dial(b"http/1.1").await else { continue };
            if !request.is_empty() && send(&mut stream, request).await {
                read_head(&mut stream).await;
            }
            flood.push(stream);
        }
        for _ in 0..30 {
            phones.push(edge.phone(Protocol::Http3).await);
        }
        for phone in &mut phones {
            assert_eq!(phone.fetch(post("after")).await, Ok("after".into()));
        }
    };
    tokio::join!(flood_with(b""), flood_with(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n"));
}

#[tokio::test]
#[should_panic(expected = "known bug F1283")]
async fn connections_that_bring_no_request_keep_no_tcp_client_out() {
    let edge = Edge::start(echo(), |builder| builder.memory_budget(4 * MIB));
    let mut idle = Vec::new();
    for _ in 0..200 {
        idle.push(edge.try_dial(b"http/1.1").await.expect("known bug F1283"));
    }
}
