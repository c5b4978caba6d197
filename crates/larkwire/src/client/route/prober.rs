//! Sends [probes](crate::probe) to edges, and hears their answers.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::Instant;

use crate::ConnectOptions;
use crate::client::navigator::{Echo, Event};
use crate::net::{Network, Socket, Transmit};
use crate::networks::{Networks, Sockets};
use crate::probe::{self, Ids};

/// How many edges one prober listens to at once: a survey's, and a few more.
const MAX_PORTS: usize = 64;

/// Its sockets are its own, so an answer also shows that a new socket would work where an old one does not.
///
/// Like a handshake, probes take the app's second network too once the first has had its head start.
pub(super) struct Prober {
    system: Arc<dyn Network>,
    networks: Arc<Networks>,
    head_start: Duration,
    /// When the first probe left since the last answer by the preferred network.
    unanswered_since: Option<Instant>,
    /// The one that was used last is at the back.
    ports: VecDeque<Port>,
    unsent: VecDeque<SocketAddr>,
    began: Instant,
    news: VecDeque<Event>,
}

struct Port {
    edge: SocketAddr,
    sockets: Sockets,
    /// One for each network, the preferred one first.
    labels: Vec<IpAddr>,
    /// The version of the app's networks that those are in line with.
    version: u64,
    /// Unguessable to anyone who has not seen a probe.
    id: [u8; 8],
}

impl Prober {
    pub(super) fn new(options: &ConnectOptions) -> Self {
        Self {
            system: options.network.clone(),
            networks: options.networks.clone(),
            head_start: options.protocol.quic.second_path.head_start(),
            unanswered_since: None,
            ports: VecDeque::new(),
            unsent: VecDeque::new(),
            began: Instant::now(),
            news: VecDeque::new(),
        }
    }

    /// The probe leaves while [`hear`](Self::hear) is awaited. One that cannot be sent is lost.
    pub(super) fn send(&mut self, edge: SocketAddr) {
        if self.unsent.len() < MAX_PORTS {
            self.unsent.push_back(edge);
        }
    }

    /// Closes every socket.
    pub(super) fn close(&mut self) {
        self.unanswered_since = None;
        self.ports = VecDeque::new();
        self.unsent = VecDeque::new();
        self.news = VecDeque::new();
    }

    /// Waits for the next answer, or for word of a closed port. It is safe to cancel.
    pub(super) async fn hear(&mut self) -> Event {
        poll_fn(|cx| {
            while let Some(edge) = self.unsent.front().copied()
                && self.poll_send(cx, edge).is_ready()
            {
                self.unsent.pop_front();
            }
            self.read(cx);
            self.news.pop_front().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, edge: SocketAddr) -> Poll<()> {
        let known = self.ports.iter().position(|port| port.edge == edge);
        let Some(mut port) = known.and_then(|index| self.ports.remove(index)).or_else(|| self.open(edge))
        else {
            return Poll::Ready(());
        };
        let version = self.networks.version();
        if port.version != version {
            port.version = version;
            port.labels = port.sockets.refresh(|_| {}).unwrap_or_default();
        }
        port.sockets.report_closed_ports();
        // The answer brings back the time of sending, so nothing is kept for each probe.
        let sent = (self.began.elapsed().as_micros() as u64).to_be_bytes();
        let contents = &probe::request(Ids { client: port.id, server: sent });
        let mut send = |src_ip| {
            let transmit = Transmit { destination: edge, ecn: None, contents, segment_size: None, src_ip };
            let polled = port.sockets.poll_send(cx, &transmit);
            if !matches!(&polled, Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
            {
                return polled;
            }
            // That was said of an earlier probe.
            self.news.push_back(Event::PortClosed(edge));
            port.sockets.poll_send(cx, &transmit)
        };
        let mut polled = send(port.labels.first().copied());
        let is_late = self.unanswered_since.get_or_insert_with(Instant::now).elapsed() >= self.head_start;
        if is_late && let Some(&second) = port.labels.get(1) {
            polled = send(Some(second)).map(|second| match polled {
                Poll::Ready(Ok(())) => Ok(()),
                Poll::Ready(Err(_)) | Poll::Pending => second,
            });
        }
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
        let version = self.networks.version();
        let sockets = Sockets::new(edge, self.networks.clone(), self.system.clone());
        let labels = sockets.refresh(|_| {}).ok()?;
        Some(Port { edge, id: sockets.draw_probe_id(), sockets, labels, version })
    }

    fn read(&mut self, cx: &mut Context<'_>) {
        let mut datagrams = Vec::new();
        let age = self.began.elapsed();
        for port in &mut self.ports {
            while let Poll::Ready(Ok(())) = port.sockets.poll_recv(cx, &mut datagrams) {}
            self.news.extend(datagrams.drain(..).filter_map(|datagram| {
                let (ids, load) =
                    probe::read_answer(&datagram.payload).filter(|(ids, _)| ids.client == port.id)?;
                if datagram.local_ip == port.labels.first().copied() {
                    self.unanswered_since = None;
                }
                let sent = Duration::from_micros(u64::from_be_bytes(ids.server));
                let rtt = age.checked_sub(sent)?;
                Some(Event::Echo(Echo { edge: port.edge, rtt, sent: (self.began + sent).into_std(), load }))
            }));
        }
    }
}
