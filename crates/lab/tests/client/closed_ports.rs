//! A dead edge whose machine says that its port is closed.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use larkwire::Outcome;
use larkwire::client::{DeviceNetwork, Metering};
use larkwire::net::{Datagram, Network, Socket, Stream, Transmit};
use tokio::time::Instant;

use crate::network::Radio;
use crate::world::{World, pass, slowly, unkeyed_post};

/// A radio that brings ICMP errors back once the port is closed.
#[derive(Debug)]
struct Reporting {
    radio: Radio,
    is_closed: Arc<AtomicBool>,
}

struct ReportingSocket {
    socket: Box<dyn Socket>,
    is_closed: Arc<AtomicBool>,
    has_error: bool,
}

impl Network for Reporting {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(ReportingSocket {
            socket: self.radio.open(remote)?,
            is_closed: self.is_closed.clone(),
            has_error: false,
        }))
    }

    fn connect(&self, remote: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.radio.connect(remote)
    }
}

impl Socket for ReportingSocket {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.socket.poll_recv(cx, out)
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.has_error) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()));
        }
        self.has_error = self.is_closed.load(Ordering::Relaxed);
        self.socket.poll_send(cx, transmit)
    }
}

/// How long a write goes on after its only edge has died.
async fn wait_of_a_write(networks: &[(&str, Metering)]) -> Duration {
    let mut world = World::new(1, slowly);
    let is_closed = Arc::new(AtomicBool::new(false));
    let phone = world.phone();
    phone.client.set_networks(networks.iter().map(|&(name, metering)| {
        let network = Reporting { radio: world.phone().radio, is_closed: is_closed.clone() };
        DeviceNetwork::new(name, metering, Arc::new(network))
    }));
    phone.client.connect().await.unwrap();
    pass(2000).await;
    let write = phone.fetch(unkeyed_post());
    pass(500).await;
    world.kill(0);
    is_closed.store(true, Ordering::Relaxed);
    let closed = Instant::now();
    assert_eq!(write.await.unwrap().unwrap_err().outcome(), Outcome::OutcomeUnknown);
    closed.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_port_that_both_networks_find_closed_ends_a_write_early() {
    let networks = [("wi-fi", Metering::Unmetered), ("cellular", Metering::Metered)];
    let with_one = wait_of_a_write(&networks[..1]).await;
    let with_two = wait_of_a_write(&networks).await;
    assert!(with_one < Duration::from_secs(30), "{with_one:?}");
    assert!(with_two < Duration::from_secs(30), "{with_two:?}, against {with_one:?}");
}
