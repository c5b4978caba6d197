//! One connection's sockets on several networks, which its driver sees as one.
//!
//! QUIC tells paths apart by their local addresses. A network's real address can change, and a socket that is bound to
//! the network has none of its own, so each socket gets a label in the form of one.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;

use super::{DeviceNetwork, Metering, Networks};
use crate::net::{Datagram, Network, Origin, Socket, Transmit};

/// How many networks a connection uses at once.
const USED_NETWORKS: usize = 2;
/// Labels come from the prefix for discarding (RFC 6666), and never reach a socket.
const FIRST_LABEL: Ipv6Addr = Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1);

/// Clones share the sockets.
#[derive(Clone)]
pub(crate) struct Sockets(Arc<Mutex<Ports>>);

struct Ports {
    remote: SocketAddr,
    networks: Arc<Networks>,
    /// What to use once the app's list is empty.
    system: DeviceNetwork,
    /// The preferred one first.
    open: Vec<Port>,
    /// Those that were just withdrawn. Each may send the packet that abandons its path.
    leaving: Vec<Port>,
    next_label: u128,
}

struct Port {
    label: IpAddr,
    network: DeviceNetwork,
    socket: Box<dyn Socket>,
}

impl Sockets {
    /// It has none until it is [refreshed](Self::refresh).
    pub(crate) fn new(remote: SocketAddr, networks: Arc<Networks>, system: Arc<dyn Network>) -> Self {
        Self(Arc::new(Mutex::new(Ports {
            remote,
            networks,
            system: DeviceNetwork::new("that the system chooses", Metering::Unmetered, system),
            open: Vec::new(),
            leaving: Vec::new(),
            next_label: FIRST_LABEL.into(),
        })))
    }

    /// Keeps or opens a socket on each of the first usable networks that give one, and returns their labels.
    pub(crate) fn refresh(&self, on_left_out: impl Fn(&io::Error)) -> io::Result<Vec<IpAddr>> {
        let ports = &mut *self.0.lock();
        let wanted = ports.wanted();
        let mut old = std::mem::take(&mut ports.open);
        let mut failure = None;
        for network in wanted {
            let port = match old.iter().position(|port| port.network.name == network.name) {
                Some(index) => Ok(Port { network, ..old.remove(index) }),
                None => ports.open_port(network),
            };
            match port {
                Ok(port) => ports.open.push(port),
                Err(error) => {
                    on_left_out(&error);
                    failure.get_or_insert(error);
                }
            }
            if ports.open.len() == USED_NETWORKS {
                break;
            }
        }
        ports.leaving = old;
        match failure {
            Some(error) if ports.open.is_empty() => Err(error),
            _ => Ok(ports.open.iter().map(|port| port.label).collect()),
        }
    }

    /// An ID that a probe's answer can be addressed to, and that nobody can guess.
    pub(crate) fn draw_probe_id(&self) -> [u8; 8] {
        let start = self.tag().unwrap_or_else(rand::random);
        (u64::from(start) << 32 | u64::from(rand::random::<u32>())).to_be_bytes()
    }

    /// Whether any of them is on a network that is still usable.
    pub(crate) fn keeps_a_network(&self) -> bool {
        let ports = self.0.lock();
        ports.wanted().iter().any(|network| ports.open.iter().any(|port| port.network.name == network.name))
    }

    /// Replaces each socket with a new one on the same network. If none can be had, the old one is the best there is.
    pub(crate) fn reopen(&self) {
        let ports = &mut *self.0.lock();
        for port in &mut ports.open {
            if let Ok(socket) = port.network.sockets.open(ports.remote) {
                port.socket = socket;
            }
        }
    }
}

impl Ports {
    fn wanted(&self) -> Vec<DeviceNetwork> {
        let usable = self.networks.usable();
        if usable.is_empty() { vec![self.system.clone()] } else { usable }
    }

    fn open_port(&mut self, network: DeviceNetwork) -> io::Result<Port> {
        let socket = network.sockets.open(self.remote).map_err(|error| {
            let name = &network.name;
            io::Error::new(
                error.kind(),
                format!("the network {name} gives no socket ({error}); check the list of networks"),
            )
        })?;
        let label = Ipv6Addr::from(self.next_label).into();
        self.next_label += 1;
        Ok(Port { label, network, socket })
    }
}

impl Port {
    fn meter(&self, networks: &Networks, bytes: usize) {
        if self.network.metering == Metering::Metered && bytes > 0 {
            networks.on_metered(bytes);
        }
    }
}

impl Socket for Sockets {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.poll_recv_in_place(cx, &mut |origin, payload| out.push(origin.datagram(payload)))
    }

    fn poll_recv_in_place(
        &mut self,
        cx: &mut Context<'_>,
        take: &mut dyn FnMut(Origin, &mut [u8]),
    ) -> Poll<io::Result<()>> {
        let Ports { open, networks, .. } = &mut *self.0.lock();
        let mut result = Poll::Pending;
        for port in open {
            let mut bytes = 0;
            let received = port.socket.poll_recv_in_place(cx, &mut |origin, payload| {
                bytes += payload.len();
                take(Origin { local_ip: Some(port.label), ..origin }, payload);
            });
            port.meter(networks, bytes);
            if received.is_ready() && !matches!(result, Poll::Ready(Ok(()))) {
                result = received;
            }
        }
        result
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        let Ports { open, leaving, networks, .. } = &mut *self.0.lock();
        let is_alone = open.len() == 1;
        let is_it = |port: &Port| Some(port.label) == transmit.src_ip;
        let mut last_use = leaving.iter().position(is_it).map(|index| leaving.remove(index));
        let may_wait = is_alone && last_use.is_none();
        let Some(port) = open.iter_mut().chain(&mut last_use).find(|port| is_it(port)) else {
            return Poll::Ready(Err(io::ErrorKind::NetworkDown.into()));
        };
        match port.socket.poll_send(cx, &Transmit { src_ip: None, ..*transmit }) {
            Poll::Ready(Ok(())) => {
                port.meter(networks, transmit.contents.len());
                Poll::Ready(Ok(()))
            }
            // A dying network fills its socket, and must not hold up the other's packets.
            Poll::Pending if !may_wait => Poll::Ready(Err(io::ErrorKind::WouldBlock.into())),
            result => result,
        }
    }

    fn report_closed_ports(&mut self) {
        self.0.lock().open.iter_mut().for_each(|port| port.socket.report_closed_ports());
    }

    fn max_segments(&self) -> NonZeroUsize {
        self.0.lock().open.iter().map(|port| port.socket.max_segments()).min().unwrap_or(NonZeroUsize::MIN)
    }

    fn tag(&self) -> Option<u32> {
        self.0.lock().open.first()?.socket.tag()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;
    use crate::net::Udp;

    #[tokio::test]
    async fn real_sockets_send_as_soon_as_they_are_open() {
        let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let destination = peer.local_addr().unwrap();
        let networks = Arc::new(Networks::default());
        networks.set(["a", "b"].map(|name| DeviceNetwork::bound_by(name, Metering::Unmetered, |_| Ok(()))));
        let mut sockets = Sockets::new(destination, networks, Arc::new(Udp));
        for src_ip in sockets.refresh(|_| {}).unwrap().into_iter().map(Some) {
            let transmit = Transmit { destination, ecn: None, contents: b"hi", segment_size: None, src_ip };
            poll_fn(|cx| sockets.poll_send(cx, &transmit)).await.unwrap();
            assert_eq!(peer.recv(&mut [0; 8]).unwrap(), 2);
        }
    }
}
