//! A phone that comes back after its connection has ended.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use larkwire::Client;
use larkwire::client::Keyed;
use larkwire::net::{Datagram, Network, Socket, Transmit, Udp};
use tokio::time::sleep;

use crate::world::*;

/// The relay gives sockets with one tag one IP address, as a carrier does a phone's.
#[derive(Debug)]
struct Tagged<T>(T);

impl Network for Tagged<Udp> {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(Tagged(self.0.open(remote)?)))
    }
}

impl Socket for Tagged<Box<dyn Socket>> {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.0.poll_recv(cx, out)
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        self.0.poll_send(cx, transmit)
    }

    fn tag(&self) -> Option<u32> {
        Some(1)
    }
}

async fn away(world: &World) -> Client {
    let phone = world.phone_on(Arc::new(Tagged(Udp))).await;
    phone.close().await;
    sleep(seconds(10)).await;
    phone
}

#[tokio::test]
async fn a_read_takes_one_round_trip_and_its_backend_is_told_that_it_is_early() {
    let world = World::start(seconds(0), "", "hedge = true").await;
    let phone = away(&world).await;
    for mark in ["1", "none"] {
        let response = takes(ROUND_TRIP, phone.send(request("GET", "/mark", ""))).await;
        assert_eq!(text(response.unwrap()).await, mark);
    }
}

#[tokio::test]
async fn a_route_that_hedges_nothing_holds_the_read_until_the_handshake_ends() {
    let world = World::start(seconds(0), "", "").await;
    let phone = away(&world).await;
    let response = takes(2 * ROUND_TRIP, phone.send(request("GET", "/mark", ""))).await;
    assert_eq!(text(response.unwrap()).await, "none");
}

#[tokio::test]
async fn so_does_one_that_lists_addresses() {
    for list in ["allow_from = ['0.0.0.0/0']", "deny_from = ['192.0.2.1']"] {
        let world = World::start(seconds(0), "", &format!("hedge = true\n{list}")).await;
        let response = away(&world).await.send(request("GET", "/mark", "")).await;
        assert_eq!(text(response.unwrap()).await, "none");
    }
}

#[tokio::test]
async fn no_limit_counts_a_read_against_an_address_that_is_yet_to_be_proved() {
    let rules = "hedge = true\nrate_limit = { requests = 9, per = '1s', by = 'address' }";
    let world = World::start(seconds(0), "", rules).await;
    // Its next socket has another address.
    let phone = world.phone().await;
    phone.close().await;
    sleep(seconds(10)).await;
    assert_eq!(text(phone.send(request("GET", "/mark", "")).await.unwrap()).await, "none");
}

#[tokio::test]
async fn the_edge_asks_again_after_a_425_unless_the_mark_was_an_earlier_hops() {
    let world = World::start(seconds(0), "", "hedge = true").await;
    let phone = away(&world).await;
    let response = takes(2 * ROUND_TRIP, phone.send(request("GET", "/wary", ""))).await.unwrap();
    assert_eq!((gist(&response), world.executions()), ((200, None), 2));

    let mut marked = request("GET", "/wary", "");
    marked.headers_mut().insert("early-data", 1.into());
    let response = away(&world).await.send(marked).await.unwrap();
    // The client, too, asks once more.
    assert_eq!((gist(&response), world.executions()), ((425, None), 4));
}

#[tokio::test]
async fn a_read_that_is_repeated_after_a_425_counts_once() {
    let world = World::start(
        seconds(0),
        "",
        "hedge = true\nrate_limit = { requests = 1, per = '1000h', by = 'connection' }",
    )
    .await;
    let phone = away(&world).await;
    let response = phone.send(request("GET", "/wary", "")).await.unwrap();
    assert_eq!((gist(&response), world.executions()), ((200, None), 2));
}

#[tokio::test]
async fn a_write_and_a_payment_wait_for_the_handshake_and_run_once() {
    let world = World::start(seconds(0), "", "hedge = true").await;
    let mut payment = request("POST", "/work", "12.50");
    payment.extensions_mut().insert(Keyed);
    for write in [request("PUT", "/work", ""), payment] {
        let phone = away(&world).await;
        assert_eq!(text(takes(2 * ROUND_TRIP, phone.send(write)).await.unwrap()).await, RECEIPT);
    }
    assert_eq!(world.executions(), 2);
}
