//! The relay's sockets.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use larkwire::net::{Datagram, Socket, Transmit, UdpSocket};
use parking_lot::Mutex;
use socket2::{Domain, Type};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// Asked of the kernel, so that a busy relay adds no loss of its own.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;

/// A socket, and a task that passes on whatever it receives.
pub(super) struct Port {
    socket: Arc<Mutex<UdpSocket>>,
    _reader: AbortOnDropHandle<()>,
}

/// Whose datagrams a port receives.
#[derive(Clone, Copy)]
pub(super) enum Facing {
    /// Every client's.
    Clients,
    /// The server's, for any client: the loopback address that they come to, and this port's number, say which.
    ServerForAll(u8),
    /// The server's, for the client with this number.
    ServerFor(u32),
}

/// Datagrams that a port received together, and when.
pub(super) type Batch = (Facing, Instant, Vec<Datagram>);

impl Port {
    pub(super) fn new(
        socket: std::net::UdpSocket,
        facing: Facing,
        to: mpsc::Sender<Batch>,
    ) -> io::Result<Self> {
        let socket = Arc::new(Mutex::new(UdpSocket::new(socket)?));
        let shared = Arc::clone(&socket);
        let reader = tokio::spawn(async move {
            loop {
                let mut datagrams = Vec::new();
                // An error is an ICMP message about an earlier packet, which is simply lost.
                let received = poll_fn(|cx| shared.lock().poll_recv(cx, &mut datagrams)).await;
                if received.is_ok() && to.send((facing, Instant::now(), datagrams)).await.is_err() {
                    return;
                }
            }
        });
        Ok(Self { socket, _reader: AbortOnDropHandle::new(reader) })
    }

    pub(super) async fn send(&self, src_ip: Option<IpAddr>, destination: SocketAddr, contents: &[u8]) {
        let transmit = Transmit { destination, contents, src_ip, ecn: None, segment_size: None };
        if let Err(error) = poll_fn(|cx| self.socket.lock().poll_send(cx, &transmit)).await {
            tracing::debug!(%destination, %error, "cannot send");
        }
    }
}

/// Binds a socket. If `shared`, the kernel spreads clients over all the sockets bound to `address`.
pub(super) fn bind(address: SocketAddr, shared: bool) -> io::Result<std::net::UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(shared)?;
    // Linux cuts the size down to its limit. Other systems refuse it, and keep their default.
    let _ = socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
    socket.bind(&address.into())?;
    Ok(socket.into())
}
