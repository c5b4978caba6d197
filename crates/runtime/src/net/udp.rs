//! Real UDP, with batched receives, segmented sends and ECN where the system has them.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::task::{Context, Poll, ready};

use noq_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use tokio::io::Interest;

use super::{Datagram, Network, Origin, Socket, Transmit};

/// The most that one receive can return, when the kernel joins datagrams.
const SLOT_BYTES: usize = 1 << 16;
/// About two hellos, as the kernel counts them.
const MOST_UNSENT_HELLO_BYTES: usize = 6000;
/// So many hellos may leave close together. Later ones are for those that were lost.
const FIRST_HELLOS: u8 = 4;

thread_local! {
    /// One buffer serves all of a thread's sockets. Pages that no datagram reaches stay unmapped.
    static SLOTS: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * SLOT_BYTES]);
}

/// The real network: a fresh UDP socket for each connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Udp;

/// A real UDP socket.
#[derive(Debug)]
pub struct UdpSocket {
    io: tokio::net::UdpSocket,
    state: UdpSocketState,
    /// How many slots one batch may fill.
    batch: usize,
    /// How many more hellos may queue behind others. `None` once anything has been received.
    room_for_hellos: Option<u8>,
    #[cfg(any(target_os = "android", target_os = "linux"))]
    reports_closed_ports: bool,
}

impl Network for Udp {
    fn open(&self, remote: SocketAddr) -> io::Result<Box<dyn Socket>> {
        let any = if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        Ok(Box::new(UdpSocket::new(std::net::UdpSocket::bind(SocketAddr::new(any, 0))?)?))
    }
}

impl UdpSocket {
    /// No batch can be held to less, since the kernel may have joined so much.
    pub const LEAST_BATCH_BYTES: usize = SLOT_BYTES;

    /// Registers a bound socket with the current tokio runtime.
    pub fn new(socket: std::net::UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self {
            io: tokio::net::UdpSocket::from_std(socket)?,
            state,
            batch: BATCH_SIZE,
            room_for_hellos: Some(FIRST_HELLOS),
            #[cfg(any(target_os = "android", target_os = "linux"))]
            reports_closed_ports: false,
        })
    }

    /// Receives at most `bytes` at a time, and leaves the rest with the kernel.
    #[must_use]
    pub fn with_batches_of(self, bytes: usize) -> Self {
        Self { batch: (bytes / SLOT_BYTES).clamp(1, BATCH_SIZE), ..self }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.io.local_addr()
    }

    /// A hello that has yet to leave the device is not lost, and copies would only hold up TCP's dial behind them. So
    /// after the first few, or once those have piled up, each must have left before the next.
    fn is_surplus_hello(&mut self, packet: &[u8]) -> bool {
        let Some(room) = &mut self.room_for_hellos else { return false };
        if !is_initial(packet) {
            return false;
        }
        let most_unsent = if *room > 0 { MOST_UNSENT_HELLO_BYTES } else { 0 };
        let is_surplus = super::unacknowledged(&self.io) > most_unsent;
        *room = if is_surplus { 0 } else { room.saturating_sub(1) };
        is_surplus
    }

    /// Takes one batch from the kernel, and says how many slots it filled.
    fn recv_batch(&self, slots: &mut [u8], take: &mut dyn FnMut(Origin, &mut [u8])) -> io::Result<usize> {
        let mut chunks = slots.chunks_mut(SLOT_BYTES);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let filled =
            self.state.recv((&self.io).into(), &mut slots[..self.batch], &mut metas[..self.batch])?;
        for (slot, meta) in slots.iter_mut().zip(&metas).take(filled) {
            let origin = Origin { remote: meta.addr, local_ip: meta.dst_ip, ecn: meta.ecn };
            slot[..meta.len].chunks_mut(meta.stride.max(1)).for_each(|payload| take(origin, payload));
        }
        Ok(filled)
    }
}

impl Socket for UdpSocket {
    fn poll_recv(&mut self, cx: &mut Context<'_>, out: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
        self.poll_recv_in_place(cx, &mut |origin, payload| out.push(origin.datagram(payload)))
    }

    fn poll_recv_in_place(
        &mut self,
        cx: &mut Context<'_>,
        take: &mut dyn FnMut(Origin, &mut [u8]),
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.io.poll_recv_ready(cx))?;
            let mut any = false;
            // `WouldBlock` tells tokio to wait for the next packet.
            let _ = self.io.try_io(Interest::READABLE, || {
                let filled = SLOTS.with_borrow_mut(|slots| self.recv_batch(slots, take));
                any = matches!(filled, Ok(1..));
                match filled {
                    // A short `recvmmsg` has emptied the socket, so no further call need find that out.
                    Ok(filled) if filled == self.batch || !cfg!(target_os = "linux") => return Ok(()),
                    Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                        // One that fails for good is a silent one, which ends its connection or prompts a rebind.
                        tracing::debug!(%error, "the socket cannot be read");
                    }
                    _ => {}
                }
                Err(io::ErrorKind::WouldBlock.into())
            });
            if any {
                self.room_for_hellos = None;
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn poll_send(&mut self, cx: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
        if self.is_surplus_hello(transmit.contents) {
            return Poll::Ready(Ok(()));
        }
        #[cfg(any(target_os = "android", target_os = "linux"))]
        if self.reports_closed_ports && super::closed_ports::take(&self.io) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()));
        }
        let send = || self.state.try_send((&self.io).into(), transmit);
        // tokio takes a new socket for full until its reactor has turned, so the system is asked first.
        let mut result = send();
        while result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            ready!(self.io.poll_send_ready(cx))?;
            result = self.io.try_io(Interest::WRITABLE, send);
        }
        // The system passes on a report whoever has sent it.
        Poll::Ready(result.map_err(|error| match error.kind() {
            io::ErrorKind::ConnectionRefused => io::Error::other(error),
            _ => error,
        }))
    }

    #[cfg(any(target_os = "android", target_os = "linux"))]
    fn report_closed_ports(&mut self) {
        if !self.reports_closed_ports {
            let asked =
                self.local_addr().and_then(|local| super::closed_ports::ask_for(&self.io, local.is_ipv4()));
            self.reports_closed_ports = asked.is_ok();
        }
    }

    fn max_segments(&self) -> NonZeroUsize {
        self.state.max_gso_segments()
    }
}

/// RFC 9000 section 17.2.2.
fn is_initial(packet: &[u8]) -> bool {
    matches!(packet, [first, 0, 0, 0, 1, ..] if first & 0xb0 == 0x80)
}
