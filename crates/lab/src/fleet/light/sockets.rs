//! The real sockets of one thread's light phones. They are polled, so an edge's packet wakes nobody.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use noq_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::fleet::tower::RECEIVE_BUFFER_BYTES;

const BATCH: usize = 8;
/// The most that one receive can return, when the kernel joins datagrams.
const SLOT_BYTES: usize = 1 << 16;
/// Phones take their addresses from 127.1.0.0 up.
const FIRST_LOOPBACK: u32 = 0x7f01_0000;
const LOOPBACK_ADDRESSES: u32 = 1 << 23;

pub(super) struct Sockets {
    sockets: Vec<(UdpSocket, UdpSocketState)>,
    slots: Vec<u8>,
}

impl Sockets {
    pub(super) fn open(count: usize, edge: SocketAddr) -> io::Result<Self> {
        let any: IpAddr =
            if edge.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let open = |_| {
            let socket = UdpSocket::bind((any, 0))?;
            socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
            let state = UdpSocketState::new((&socket).into())?;
            Ok((socket, state))
        };
        Ok(Self {
            sockets: (0..count).map(open).collect::<io::Result<_>>()?,
            slots: vec![0; BATCH * SLOT_BYTES],
        })
    }

    /// On loopback each phone has an address of its own, so that an edge spreads them over its workers.
    pub(super) fn send(&self, phone: u32, destination: SocketAddr, contents: &[u8]) {
        let is_local = destination.is_ipv4() && destination.ip().is_loopback();
        let src_ip = is_local.then(|| Ipv4Addr::from(FIRST_LOOPBACK + phone % LOOPBACK_ADDRESSES).into());
        let (socket, state) =
            &self.sockets[phone.wrapping_mul(0x9e37_79b9) as usize / 256 % self.sockets.len()];
        // An error is a lost packet.
        let _ = state.try_send(
            socket.into(),
            &Transmit { destination, ecn: None, contents, segment_size: None, src_ip },
        );
    }

    /// Shows `take` one batch from each socket, in runs of packets that came together. Says whether more may wait.
    pub(super) fn receive(&mut self, mut take: impl FnMut(&mut dyn Iterator<Item = &mut [u8]>)) -> bool {
        let mut has_more = false;
        for (socket, state) in &self.sockets {
            let mut chunks = self.slots.chunks_mut(SLOT_BYTES);
            let mut slots: [_; BATCH] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let mut metas = [RecvMeta::default(); BATCH];
            let filled = state.recv(socket.into(), &mut slots, &mut metas).unwrap_or(0);
            for (slot, meta) in slots.iter_mut().zip(&metas).take(filled) {
                take(&mut slot[..meta.len].chunks_mut(meta.stride.max(1)));
            }
            has_more |= filled == BATCH;
        }
        has_more
    }
}
