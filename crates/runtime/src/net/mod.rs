//! Where packets go: real UDP and TCP by default, or whatever a test or an emulator puts in its place.

#[cfg(any(target_os = "android", target_os = "linux"))]
mod closed_ports;
#[cfg(any(target_os = "android", target_os = "linux"))]
#[doc(hidden)]
pub mod retransmissions;
mod tcp;
mod udp;

use std::any::Any;
use std::cell::Cell;
use std::fmt::Debug;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::task::{Context, Poll};

use bytes::BytesMut;
use futures_util::future::BoxFuture;
use larkwire_h3::quic;
pub use noq_udp::{EcnCodepoint, Transmit};
use tokio::io::{AsyncRead, AsyncWrite};

#[doc(hidden)]
pub use self::tcp::unacknowledged;
pub use self::udp::{Udp, UdpSocket};

/// Opens the sockets of a client.
pub trait Network: Debug + Send + Sync + 'static {
    /// Opens a socket that can reach `remote`: once for each connection, and again when it rebinds.
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>>;

    /// Opens a connection for the TCP fallback. By default it is a real one.
    fn connect(&self, remote: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { Ok(Box::new(tcp::connect(remote).await?) as _) })
    }

    /// Whether a server on a simulated network would find this address in use.
    #[doc(hidden)]
    fn is_taken(&self, _local: SocketAddr) -> bool {
        false
    }
}

/// A TCP connection, or what stands in for one.
pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static> Stream for T {}

/// Sends and receives datagrams for one task.
pub trait Socket: Send + 'static {
    /// Appends one or more datagrams to `out`, or arranges a wake-up. An error counts as silence.
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>>;

    /// Shows one or more datagrams to `take`, which may overwrite them, or arranges a wake-up.
    ///
    /// This is what a driver calls. A socket that has its own buffer can spare the copy that the default makes.
    fn poll_recv_in_place(
        &mut self,
        cx: &mut Context<'_>,
        take: &mut dyn FnMut(Origin, &mut [u8]),
    ) -> Poll<io::Result<()>> {
        thread_local! {
            static SPARE: Cell<Vec<Datagram>> = const { Cell::new(Vec::new()) };
        }
        let mut datagrams = SPARE.take();
        let received = self.poll_recv(cx, &mut datagrams);
        datagrams.drain(..).for_each(|mut datagram| take(datagram.origin(), &mut datagram.payload));
        SPARE.set(datagrams);
        received
    }

    /// Sends all of `transmit`, or none of it and arranges a wake-up. An error counts as a lost packet.
    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>>;

    /// From now on, has [`poll_send`](Self::poll_send) fail once with [`io::ErrorKind::ConnectionRefused`] after the
    /// remote host itself has said that its port is closed. A socket that cannot tell does nothing.
    fn report_closed_ports(&mut self) {}

    /// How many datagrams one [`Transmit`] may hold.
    fn max_segments(&self) -> NonZeroUsize {
        NonZeroUsize::MIN
    }

    /// A number to put in every connection ID that the client issues, so that many clients can share one
    /// real socket and be told apart by [`tag_of`].
    ///
    /// It lets an observer follow a client from one address to the next, so it is for emulators only.
    fn tag(&self) -> Option<u32> {
        None
    }
}

/// One received datagram.
#[derive(Clone, Debug)]
pub struct Datagram {
    /// Who sent it.
    pub remote: SocketAddr,
    /// Which of our addresses it came to, if known.
    pub local_ip: Option<IpAddr>,
    /// Its congestion marks.
    pub ecn: Option<EcnCodepoint>,
    /// Its bytes.
    pub payload: BytesMut,
}

/// All of a [`Datagram`] but its bytes.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// Who sent it.
    pub remote: SocketAddr,
    /// Which of our addresses it came to, if known.
    pub local_ip: Option<IpAddr>,
    /// Its congestion marks.
    pub ecn: Option<EcnCodepoint>,
}

impl Origin {
    #[doc(hidden)]
    pub fn path(&self) -> quic::FourTuple {
        quic::FourTuple::new(self.remote, self.local_ip)
    }

    #[doc(hidden)]
    pub fn codepoint(&self) -> Option<quic::EcnCodepoint> {
        quic::EcnCodepoint::from_bits(self.ecn? as u8)
    }

    #[doc(hidden)]
    pub fn datagram(self, payload: &[u8]) -> Datagram {
        Datagram { remote: self.remote, local_ip: self.local_ip, ecn: self.ecn, payload: payload.into() }
    }
}

impl Datagram {
    #[doc(hidden)]
    pub fn origin(&self) -> Origin {
        Origin { remote: self.remote, local_ip: self.local_ip, ecn: self.ecn }
    }

    /// An unmarked datagram from `remote`.
    pub fn new(remote: SocketAddr, payload: BytesMut) -> Self {
        Self { remote, local_ip: None, ecn: None, payload }
    }
}

/// The [`Socket::tag`] of the client that a packet is for. In a stateless reset it is random.
pub fn tag_of(packet: &[u8]) -> Option<u32> {
    destination_id(packet)?.first_chunk().copied().map(u32::from_be_bytes)
}

/// Connection IDs that start with a [`Socket::tag`].
#[doc(hidden)]
#[derive(Debug)]
pub struct TaggedIds(pub u32);

impl quic::ConnectionIdGenerator for TaggedIds {
    fn generate(&mut self) -> quic::LocalId {
        (u64::from(self.0) << 32 | u64::from(rand::random::<u32>())).to_be_bytes()
    }
}

/// The bytes of a packet from the start of its destination connection ID (RFC 8999 section 5).
#[doc(hidden)]
pub fn destination_id(packet: &[u8]) -> Option<&[u8]> {
    let long_header = packet.first()? & 0x80 != 0;
    packet.get(if long_header { 6 } else { 1 }..)
}
