//! What the system's UDP may do or refuse.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use larkwire::net::{Datagram, Network, Socket, Transmit};
use larkwire::{ConnectOptions, Connection, Server};

use crate::support::*;

/// On Linux all of 127/8 is the loopback's, and a reply would by itself leave from 127.0.0.1.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_wildcard_listener_answers_from_the_address_that_was_dialled() {
    let identity = Identity::new();
    let listener =
        Server::builder(identity.server()).workers(2).tcp(false).bind((Ipv4Addr::UNSPECIFIED, 0).into());
    let server = listener.unwrap().serve(echo()).unwrap();
    let connection = identity.connect(([127, 0, 0, 78], server.local_addr().port()).into()).await.unwrap();
    assert_eq!(fetch(&connection, post(vec![7; 100_000])).await.unwrap(), vec![7; 100_000]);
}

/// Fails each send that it `refuses`. After the first it offers no more segments, as a real socket does.
struct Choosy {
    socket: Box<dyn Socket>,
    refuses: fn(&Transmit<'_>) -> bool,
    refusals: Arc<AtomicUsize>,
}

impl Socket for Choosy {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.socket.poll_recv(cx, out)
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if (self.refuses)(transmit) {
            self.refusals.fetch_add(1, Relaxed);
            return Poll::Ready(Err(io::ErrorKind::InvalidInput.into()));
        }
        for contents in transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            assert!(
                self.socket.poll_send(cx, &Transmit { contents, segment_size: None, ..*transmit }).is_ready()
            );
        }
        Poll::Ready(Ok(()))
    }

    fn max_segments(&self) -> NonZeroUsize {
        NonZeroUsize::new(if self.refusals.load(Relaxed) == 0 { 10 } else { 1 }).unwrap()
    }
}

#[derive(Debug)]
struct ChoosyNetwork(Wire, fn(&Transmit<'_>) -> bool, Arc<AtomicUsize>);

impl Network for ChoosyNetwork {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(Choosy { socket: self.0.open(remote)?, refuses: self.1, refusals: self.2.clone() }))
    }
}

async fn survives(refuses: fn(&Transmit<'_>) -> bool) {
    let (site, refusals) = (Site::new(echo()), Arc::new(AtomicUsize::new(0)));
    let mut options = ConnectOptions::new(site.identity.client());
    options.network = Arc::new(ChoosyNetwork(site.wire.clone(), refuses, refusals.clone()));
    let connection = Connection::connect(EDGE, NAME, &options).await.unwrap();
    assert_eq!(fetch(&connection, post(vec![7; 1_000_000])).await.unwrap(), vec![7; 1_000_000]);
    assert!(refusals.load(Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_connection_outlives_a_refusal_of_segments() {
    survives(|transmit| transmit.segment_size.is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn a_connection_outlives_a_refusal_of_ecn() {
    survives(|transmit| transmit.ecn.is_some()).await;
}
