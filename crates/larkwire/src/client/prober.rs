//! Sends [probes](crate::probe) to edges, and hears their answers.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::Instant;

use crate::net::{Network, Socket, Transmit};
use crate::probe::{self, Ids, Load};

/// How many edges one prober listens to at once.
pub(super) const MAX_TARGETS: usize = 17;

/// Its sockets are its own, so an answer also shows that a new socket would work where an old one does not.
pub(super) struct Prober {
    network: Arc<dyn Network>,
    /// The one that was used last is at the back.
    ports: VecDeque<Port>,
    began: Instant,
    echoes: VecDeque<Echo>,
}

struct Port {
    edge: SocketAddr,
    socket: Box<dyn Socket>,
    /// Unguessable to anyone who has not seen a probe.
    id: [u8; 8],
}

/// The answer to a probe.
#[derive(Clone, Copy)]
pub(super) struct Echo {
    pub(super) edge: SocketAddr,
    pub(super) sent: Instant,
    pub(super) rtt: Duration,
    pub(super) load: Option<Load>,
}

impl Prober {
    pub(super) fn new(network: Arc<dyn Network>) -> Self {
        Self { network, ports: VecDeque::new(), began: Instant::now(), echoes: VecDeque::new() }
    }

    /// A probe that cannot be sent is lost.
    pub(super) async fn send(&mut self, edge: SocketAddr) {
        let known = self.ports.iter().position(|port| port.edge == edge);
        let Some(port) = known.and_then(|index| self.ports.remove(index)).or_else(|| self.open(edge)) else {
            return;
        };
        if self.ports.len() == MAX_TARGETS {
            self.ports.pop_front();
        }
        // The answer brings back the time of sending, so nothing is kept for each probe.
        let sent = (self.began.elapsed().as_micros() as u64).to_be_bytes();
        let contents = &probe::request(Ids { client: port.id, server: sent });
        let transmit = Transmit { destination: edge, ecn: None, contents, segment_size: None, src_ip: None };
        self.ports.push_back(port);
        let socket = &mut self.ports.back_mut().expect("it was just added").socket;
        _ = poll_fn(|cx| socket.poll_send(cx, &transmit)).await;
    }

    /// Waits for the next answer. It is safe to cancel.
    pub(super) async fn echo(&mut self) -> Echo {
        poll_fn(|cx| {
            self.read(cx);
            self.echoes.pop_front().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn open(&self, edge: SocketAddr) -> Option<Port> {
        let socket = self.network.open(edge).ok()?;
        let start = socket.tag().unwrap_or_else(rand::random);
        Some(Port {
            edge,
            socket,
            id: (u64::from(start) << 32 | u64::from(rand::random::<u32>())).to_be_bytes(),
        })
    }

    fn read(&mut self, cx: &mut Context<'_>) {
        let (mut datagrams, age) = (Vec::new(), self.began.elapsed());
        for port in &mut self.ports {
            while let Poll::Ready(Ok(())) = port.socket.poll_recv(cx, &mut datagrams) {}
            self.echoes.extend(datagrams.drain(..).filter_map(|datagram| {
                let (ids, load) =
                    probe::read_answer(&datagram.payload).filter(|(ids, _)| ids.client == port.id)?;
                let sent = Duration::from_micros(u64::from_be_bytes(ids.server));
                Some(Echo { edge: port.edge, rtt: age.checked_sub(sent)?, sent: self.began + sent, load })
            }));
        }
    }
}
