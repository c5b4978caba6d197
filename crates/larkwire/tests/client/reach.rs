//! Every edge that the app names can be reached, and only those.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use http::{Request, Response, Version};
use larkwire::client::Builder;
use larkwire::server::Interim;
use larkwire::{Body, ErrorKind, Server};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::wires::{PATIENCE, fetch, post};
use crate::{Firewall, Site};

fn named(site: &Site, name: &'static str) -> Server {
    site.serve_with(move |_| async move { Response::new(name.into()) })
}

fn by_name(address: SocketAddr) -> String {
    format!("localhost:{}", address.port())
}

#[tokio::test]
async fn one_live_edge_is_found_among_many_dead_names() {
    let site = Site::new();
    let (live, dead) = (named(&site, "live"), [(); 15].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap()));
    let edges = dead.iter().map(|socket| socket.local_addr().unwrap()).chain([live.local_addr()]);
    let edges: Vec<_> = edges.map(by_name).collect();
    let clients = (0..12).map(async |_| {
        let client = edges.iter().fold(site.client().tcp_fallback(false), Builder::edge).build().unwrap();
        fetch(&client, post("/", "")).await.unwrap()
    });
    assert_eq!(join_all(clients).await, ["live"; 12]);
}

#[tokio::test]
async fn a_new_list_of_names_counts_at_once_in_an_outage() {
    let over = async |wire| {
        let site = Site::new();
        let (live, dead) = (named(&site, "live"), UdpSocket::bind("127.0.0.1:0").unwrap());
        let client = site.over(wire, dead.local_addr().unwrap()).build().unwrap();
        let replace = async {
            sleep(Duration::from_secs(1)).await;
            client.set_edges([by_name(live.local_addr())]).unwrap();
        };
        let fetched = timeout(Duration::from_secs(8), fetch(&client, post("/", "")));
        assert_eq!(tokio::join!(fetched, replace).0.expect("the new list was not tried").unwrap(), "live");
    };
    join_all([Version::HTTP_3, Version::HTTP_2].map(over)).await;
}

#[tokio::test]
async fn an_edge_that_is_removed_while_it_is_on_trial_gets_no_request() {
    let (site, firewall) = (Site::new(), Firewall::blocking());
    let (kept, removed) = (named(&site, "kept"), named(&site, "removed"));
    // Only TCP reaches the edge that is kept, so the return to QUIC tries the other.
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, behind) = (relay.local_addr().unwrap(), kept.local_addr());
    tokio::spawn(async move {
        while let Ok((mut phone, _)) = relay.accept().await {
            let mut edge = tokio::net::TcpStream::connect(behind).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut phone, &mut edge).await });
        }
    });
    let client = site.client_behind(&firewall, &[address]);
    client.connect().await.unwrap();
    client.set_edges([address, removed.local_addr()]).unwrap();
    firewall.blocks.store(false, Relaxed);
    while removed.stats().connections == 0 {
        fetch(&client, post("/", "")).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    sleep(Duration::from_millis(300)).await;
    client.set_edges([address]).unwrap();
    for _ in 0..60 {
        assert_eq!(fetch(&client, post("/", "")).await.unwrap(), "kept");
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_wrong_certificate_on_udp_leaves_tcp_to_be_tried() {
    let (site, stranger) = (Site::new(), Site::new());
    let (listener, _on_udp) = loop {
        let on_udp = stranger.serve_on_udp_alone();
        if let Ok(listener) = TcpListener::bind(on_udp.local_addr()).await {
            break (listener, on_udp);
        }
    };
    let address = site.serve_http1_on(listener, site.acceptor(&[]), async |_| Response::new("right".into()));
    let client = site.client().edge(address).may_name_plain_servers().build().unwrap();
    assert_eq!(fetch(&client, post("/", "")).await.unwrap(), "right");

    for wrong in [stranger.serve_on_udp_alone(), named(&stranger, "wrong")] {
        let client = site.client().edge(wrong.local_addr()).build().unwrap();
        let refused = timeout(Duration::from_secs(8), fetch(&client, post("/", ""))).await;
        assert_eq!(refused.expect("it waited for the silence limit").unwrap_err().kind(), ErrorKind::Tls);
    }
}

#[tokio::test]
async fn a_server_whose_only_key_exchange_is_p384_is_reached() {
    let site = Site::new();
    let provider =
        CryptoProvider { kx_groups: vec![kx_group::SECP384R1], ..(*larkwire::tls::provider()).clone() };
    let (listener, acceptor) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), site.acceptor_with(Arc::new(provider), &[]));
    let address = site.serve_http1_on(listener, acceptor, async |_| Response::new("right".into()));
    assert_eq!(
        fetch(&site.over(Version::HTTP_11, address).build().unwrap(), post("/", "")).await.unwrap(),
        "right"
    );
}

#[tokio::test]
async fn a_dial_of_the_same_edge_is_dropped_when_the_stall_that_caused_it_ends() {
    let (site, firewall) = (Site::new(), Firewall::default());
    let (listener, edge) = loop {
        let edge = site.serve_on_udp_alone();
        if let Ok(listener) = TcpListener::bind(edge.local_addr()).await {
            break (listener, edge);
        }
    };
    let client = site.client_behind(&firewall, &[edge.local_addr()]);
    fetch(&client, post("/", "")).await.unwrap();
    // A slow first handshake has had its own dial.
    while timeout(Duration::from_millis(100), listener.accept()).await.is_ok() {}
    firewall.blocks.store(true, Relaxed);
    let stall = async {
        let (dialled, _) = timeout(PATIENCE, listener.accept()).await.expect("no dial came").unwrap();
        firewall.blocks.store(false, Relaxed);
        dialled
    };
    let (answer, mut dialled) = tokio::join!(fetch(&client, post("/", "")), stall);
    answer.unwrap();
    // Left alone, it would wait 10 s for the server's hello.
    let closed = timeout(Duration::from_secs(5), dialled.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(closed, "the handshake went on");
}

#[tokio::test]
async fn over_http1_a_write_takes_no_connection_that_has_rested() {
    let site = Site::new();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let behind = site.serve_http1_on(listener, site.acceptor(&[]), async |_| Response::new("right".into()));
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = site.over(Version::HTTP_11, relay.local_addr().unwrap()).build().unwrap();
    // A connection that has rested is closed, and the client finds out only when it writes.
    tokio::spawn(async move {
        while let Ok((mut phone, _)) = relay.accept().await {
            let mut server = tokio::net::TcpStream::connect(behind).await.unwrap();
            tokio::spawn(async move {
                _ = timeout(Duration::from_secs(3), tokio::io::copy_bidirectional(&mut phone, &mut server))
                    .await;
                _ = phone.read(&mut [0]).await;
            });
        }
    });
    assert_eq!(fetch(&client, post("/", "")).await.unwrap(), "right");
    sleep(Duration::from_millis(3200)).await;
    assert_eq!(fetch(&client, post("/", "")).await.unwrap(), "right");
}

#[tokio::test]
async fn a_read_goes_round_a_sick_edge_over_either_wire() {
    for wire in [Version::HTTP_3, Version::HTTP_2] {
        let site = Site::new();
        let sick_one = Arc::new(OnceLock::new());
        let servers = [0, 1].map(|number| {
            let sick_one = sick_one.clone();
            site.serve_with(move |request| {
                let is_sick = *sick_one.get_or_init(|| number) == number;
                async move {
                    if is_sick {
                        request.extensions().get::<Interim>().unwrap().say_sick();
                        std::future::pending::<()>().await;
                    }
                    Response::new("well".into())
                }
            })
        });
        let client = site.over(wire, servers[0].local_addr()).edge(servers[1].local_addr()).build().unwrap();
        let read = fetch(&client, Request::get("https://api.test/").body(Body::empty()).unwrap());
        assert_eq!(timeout(PATIENCE, read).await.expect("the read stayed").unwrap(), "well", "{wire:?}");
    }
}
