//! Sends [probes](crate::probe) to edges, and hears their answers.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::Instant;

use crate::client::navigator::Echo;
use crate::net::{Network, Socket, Transmit};
use crate::probe::{self, Ids};

/// How many edges one prober listens to at once: a survey's, and a few more.
const MAX_PORTS: usize = 24;

/// Its sockets are its own, so an answer also shows that a new socket would work where an old one does not.
pub(super) struct Prober {
    network: Arc<dyn Network>,
    /// The one that was used last is at the back.
    ports: VecDeque<Port>,
    unsent: VecDeque<SocketAddr>,
    began: Instant,
    echoes: VecDeque<Echo>,
}

struct Port {
    edge: SocketAddr,
    socket: Box<dyn Socket>,
    /// Unguessable to anyone who has not seen a probe.
    id: [u8; 8],
}

impl Prober {
    pub(super) fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            ports: VecDeque::new(),
            unsent: VecDeque::new(),
            began: Instant::now(),
            echoes: VecDeque::new(),
        }
    }

    /// The probe leaves while [`echo`](Self::echo) is awaited. One that cannot be sent is lost.
    pub(super) fn send(&mut self, edge: SocketAddr) {
        if self.unsent.len() < MAX_PORTS {
            self.unsent.push_back(edge);
        }
    }

    /// Closes every socket.
    pub(super) fn close(&mut self) {
        self.ports = VecDeque::new();
        self.unsent = VecDeque::new();
        self.echoes = VecDeque::new();
    }

    /// Waits for the next answer. It is safe to cancel.
    pub(super) async fn echo(&mut self) -> Echo {
        poll_fn(|cx| {
            while let Some(edge) = self.unsent.front().copied()
                && self.poll_send(cx, edge).is_ready()
            {
                self.unsent.pop_front();
            }
            self.read(cx);
            self.echoes.pop_front().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, edge: SocketAddr) -> Poll<()> {
        let known = self.ports.iter().position(|port| port.edge == edge);
        let Some(mut port) = known.and_then(|index| self.ports.remove(index)).or_else(|| self.open(edge))
        else {
            return Poll::Ready(());
        };
        // The answer brings back the time of sending, so nothing is kept for each probe.
        let sent = (self.began.elapsed().as_micros() as u64).to_be_bytes();
        let contents = &probe::request(Ids { client: port.id, server: sent });
        let transmit = Transmit { destination: edge, ecn: None, contents, segment_size: None, src_ip: None };
        let polled = port.socket.poll_send(cx, &transmit);
        // A socket that fails may belong to a network that is gone.
        if !matches!(polled, Poll::Ready(Err(_))) {
            if self.ports.len() == MAX_PORTS {
                self.ports.pop_front();
            }
            self.ports.push_back(port);
        }
        polled.map(drop)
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
        let mut datagrams = Vec::new();
        let age = self.began.elapsed();
        for port in &mut self.ports {
            while let Poll::Ready(Ok(())) = port.socket.poll_recv(cx, &mut datagrams) {}
            self.echoes.extend(datagrams.drain(..).filter_map(|datagram| {
                let (ids, load) =
                    probe::read_answer(&datagram.payload).filter(|(ids, _)| ids.client == port.id)?;
                let sent = Duration::from_micros(u64::from_be_bytes(ids.server));
                let rtt = age.checked_sub(sent)?;
                Some(Echo { edge: port.edge, rtt, sent: (self.began + sent).into_std(), load })
            }));
        }
    }
}
