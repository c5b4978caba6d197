//! Wi-Fi and cellular on one machine: each reaches an edge through a link of its own.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use larkwire::client::{DeviceNetwork, Metering};
use larkwire::net::{Datagram, Network, Socket, Transmit, Udp};

/// An edge's cellular link has the address of its Wi-Fi link, but for `cellular_port`.
pub(crate) fn both(cellular_port: u16) -> [DeviceNetwork; 2] {
    [
        DeviceNetwork::new("wifi", Metering::Unmetered, Arc::new(Udp)),
        DeviceNetwork::new("cellular", Metering::Metered, Arc::new(Cellular { port: cellular_port })),
    ]
}

#[derive(Debug)]
struct Cellular {
    port: u16,
}

/// Sends to `port` what is meant for `dialled_port`, and hides that from the client.
struct Diverted {
    socket: Box<dyn Socket>,
    dialled_port: u16,
    port: u16,
}

impl Network for Cellular {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(Diverted { socket: Udp.open(remote)?, dialled_port: remote.port(), port: self.port }))
    }
}

impl Socket for Diverted {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        let earlier = out.len();
        let polled = self.socket.poll_recv(cx, out);
        out[earlier..].iter_mut().for_each(|datagram| datagram.remote.set_port(self.dialled_port));
        polled
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        let destination = SocketAddr::new(transmit.destination.ip(), self.port);
        self.socket.poll_send(cx, &Transmit { destination, ..*transmit })
    }
}
