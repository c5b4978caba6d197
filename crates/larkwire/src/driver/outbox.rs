//! The way out through a socket that may be full.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::task::{Context, Poll};

use larkwire_proto::quic;

use crate::net::{EcnCodepoint, Socket, Transmit};

/// More would not fit the 64 KiB that one send can carry.
const MAX_SEGMENTS: NonZeroUsize = NonZeroUsize::new(40).unwrap();
/// The most that gathers. A large transmit gains too little to be worth copying.
const GATHERED_BYTES: usize = 32 * 1024;

/// A socket, the buffer that packets are built in, and the transmits that the socket has yet to take.
pub(crate) struct Outbox {
    pub(super) socket: Box<dyn Socket>,
    /// Whether transmits wait for the end of the turn. Sends that follow each other closely find the kernel's
    /// code in the cache, and whoever takes the packets already awake.
    pub(crate) gathers: bool,
    buffer: Vec<u8>,
    /// Each with the place in `bytes` where it starts.
    unsent: VecDeque<(quic::Transmit, usize)>,
    bytes: Vec<u8>,
    blocked: bool,
}

impl Outbox {
    pub(super) fn new(socket: Box<dyn Socket>) -> Self {
        let (buffer, unsent, bytes) = Default::default();
        Self { socket, gathers: false, buffer, unsent, bytes, blocked: false }
    }

    /// An empty buffer for the next transmit.
    pub(crate) fn buffer(&mut self) -> &mut Vec<u8> {
        self.buffer.clear();
        &mut self.buffer
    }

    /// Sends what was built in the buffer, by the next flush. While [blocked](Self::is_blocked) it is dropped
    /// instead.
    pub(crate) fn send(&mut self, cx: &mut Context<'_>, transmit: quic::Transmit) {
        if self.blocked {
            return;
        }
        let waits = self.gathers && self.bytes.len() + transmit.size <= GATHERED_BYTES;
        if !waits && self.flush(cx) {
            if poll_send(&mut *self.socket, cx, &transmit, &self.buffer).is_ready() {
                return;
            }
            self.blocked = true;
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&self.buffer[..transmit.size]);
        let most = self.max_segments().get();
        if !self.unsent.back_mut().is_some_and(|(last, _)| join(last, &transmit, most)) {
            self.unsent.push_back((transmit, start));
        }
    }

    /// Carries on through another socket.
    pub(crate) fn replace_socket(&mut self, socket: Box<dyn Socket>) {
        *self = Self::new(socket);
    }

    /// Offers the unsent transmits to the socket, and says whether the way is now clear.
    pub(super) fn flush(&mut self, cx: &mut Context<'_>) -> bool {
        let Self { socket, unsent, bytes, .. } = self;
        let mut is_taken = |(transmit, start): &mut (_, usize)| {
            poll_send(&mut **socket, cx, transmit, &bytes[*start..]).is_ready()
        };
        while unsent.pop_front_if(&mut is_taken).is_some() {}
        self.blocked = !unsent.is_empty();
        if !self.blocked {
            bytes.clear();
        }
        !self.blocked
    }

    pub(super) fn is_blocked(&self) -> bool {
        self.blocked
    }

    pub(super) fn max_segments(&self) -> NonZeroUsize {
        self.socket.max_segments().min(MAX_SEGMENTS)
    }
}

/// Makes `next` one more segment of the transmit before it, if it can be. Repair sends equal packets in a row.
fn join(last: &mut quic::Transmit, next: &quic::Transmit, max_segments: usize) -> bool {
    let segment = last.segment_size.unwrap_or(last.size);
    let fits = (last.destination, last.ecn, last.src_ip) == (next.destination, next.ecn, next.src_ip)
        && next.segment_size.is_none()
        && next.size <= segment
        && last.size.is_multiple_of(segment)
        && last.size / segment < max_segments
        && last.size + next.size <= GATHERED_BYTES;
    if fits {
        (last.size, last.segment_size) = (last.size + next.size, Some(segment));
    }
    fits
}

fn poll_send(
    socket: &mut dyn Socket,
    cx: &mut Context<'_>,
    transmit: &quic::Transmit,
    bytes: &[u8],
) -> Poll<()> {
    let transmit = Transmit {
        destination: transmit.destination,
        ecn: transmit.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8)),
        contents: &bytes[..transmit.size],
        segment_size: transmit.segment_size,
        src_ip: transmit.src_ip,
    };
    // A phone between networks cannot send for a while. That is loss, which QUIC already handles.
    socket.poll_send(cx, &transmit).map(|result| {
        if let Err(error) = result {
            tracing::debug!(%error, to = %transmit.destination, "a packet was not sent");
        }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Waker;
    use std::{io, iter};

    use parking_lot::Mutex;

    use super::*;
    use crate::net::Datagram;

    /// Takes so many transmits and no more, and keeps them.
    #[derive(Clone, Default)]
    struct Narrow(Arc<Mutex<(usize, Vec<Vec<u8>>)>>);

    impl Socket for Narrow {
        fn poll_recv(&mut self, _: &mut Context<'_>, _: &mut Vec<Datagram>) -> Poll<io::Result<()>> {
            Poll::Pending
        }

        fn poll_send(&mut self, _: &mut Context<'_>, transmit: &Transmit<'_>) -> Poll<io::Result<()>> {
            let (room, sent) = &mut *self.0.lock();
            if sent.len() == *room {
                return Poll::Pending;
            }
            sent.push(transmit.contents.to_vec());
            Poll::Ready(Ok(()))
        }
    }

    #[test]
    fn packets_join_while_they_go_to_one_place_and_only_the_last_is_shorter() {
        let transmit = |port, size| {
            let destination = ([127, 0, 0, 1], port).into();
            quic::Transmit { destination, size, ecn: None, segment_size: None, src_ip: None }
        };
        let joined = |packets: &[(u16, usize)]| {
            let mut last = transmit(1, 100);
            let count =
                packets.iter().filter(|(port, size)| join(&mut last, &transmit(*port, *size), 4)).count();
            (count, last.size, last.segment_size)
        };
        assert_eq!(joined(&[(1, 100); 5]), (3, 400, Some(100)));
        assert_eq!(joined(&[(1, 60), (1, 40)]), (1, 160, Some(100)));
        assert_eq!(joined(&[(2, 100), (1, 101)]), (0, 100, None));
    }

    #[test]
    fn what_is_sent_while_the_way_is_clear_leaves_whole_and_in_order_wherever_the_socket_fills() {
        let cx = &mut Context::from_waker(Waker::noop());
        let sizes = [30, 1200, GATHERED_BYTES, 50, GATHERED_BYTES - 50, 1, 2 * GATHERED_BYTES, 7];
        let packets: Vec<_> = iter::zip(0.., sizes).map(|(byte, size)| vec![byte; size]).collect();
        for (gathers, room) in (0..=sizes.len()).flat_map(|room| [(false, room), (true, room)]) {
            let socket = Narrow(Arc::new(Mutex::new((room, Vec::new()))));
            let mut outbox = Outbox { gathers, ..Outbox::new(Box::new(socket.clone())) };
            for packet in &packets {
                if outbox.is_blocked() {
                    assert!(!outbox.flush(cx));
                    socket.0.lock().0 = usize::MAX;
                    assert!(outbox.flush(cx));
                }
                outbox.buffer().extend(packet);
                let (destination, size) = (([127, 0, 0, 1], 1).into(), packet.len());
                outbox.send(
                    cx,
                    quic::Transmit { destination, size, ecn: None, segment_size: None, src_ip: None },
                );
            }
            assert!(socket.0.lock().1.len() < packets.len() || !gathers);
            socket.0.lock().0 = usize::MAX;
            assert!(outbox.flush(cx));
            assert!(socket.0.lock().1 == packets, "gathers: {gathers}, room: {room}");
        }
    }
}
