//! The way out through a socket that may be full.

use std::cell::Cell;
use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::{Context, Poll};

use larkwire_h3::quic::{self, ConnectionHandle};

use crate::net::{EcnCodepoint, Socket, Transmit};

/// More would not fit the 64 KiB that one send can carry.
const MAX_SEGMENTS: NonZeroUsize = NonZeroUsize::new(40).unwrap();
const JOINED_BYTES: usize = 48 * 1024;
/// Transmits wait until this much has gathered, or the turn ends. Sends that follow each other closely find the
/// kernel's code in the cache, and whoever takes the packets already awake.
const GATHERED_BYTES: usize = 96 * 1024;

thread_local! {
    /// All of a thread's drivers build their packets in the same memory.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The buffer that packets are built in, and the transmits in it that the socket has yet to take.
pub struct Outbox {
    bytes: Vec<u8>,
    /// Each with the place in `bytes` where it starts, and the connection that it is from.
    unsent: VecDeque<(quic::Transmit, usize, Option<ConnectionHandle>)>,
    /// Where the last transmit ends.
    end: usize,
    blocked: bool,
    max_segments: NonZeroUsize,
}

impl Outbox {
    pub(super) fn new(socket: &dyn Socket) -> Self {
        let (bytes, unsent) = Default::default();
        let max_segments = socket.max_segments().min(MAX_SEGMENTS);
        Self { bytes, unsent, end: 0, blocked: false, max_segments }
    }

    /// The buffer to append the next transmit to.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes = SPARE.take();
        }
        // Whatever was built and never pushed is dropped.
        self.bytes.truncate(self.end);
        &mut self.bytes
    }

    /// Keeps what was appended to the buffer for the next flush. While [blocked](Self::is_blocked) it is dropped
    /// instead.
    pub fn push(&mut self, transmit: quic::Transmit, from: Option<ConnectionHandle>) {
        if self.blocked {
            return;
        }
        let (start, most) = (self.end, self.max_segments.get());
        self.end += transmit.size;
        if !self.unsent.back_mut().is_some_and(|(last, ..)| join(last, &transmit, most)) {
            self.unsent.push_back((transmit, start, from));
        }
    }

    /// Offers the unsent transmits to the socket, and returns the connections for which it panicked.
    pub(super) fn flush(&mut self, socket: &mut dyn Socket, cx: &mut Context<'_>) -> Vec<ConnectionHandle> {
        let mut wrecked = Vec::new();
        let Self { unsent, bytes, .. } = self;
        let mut is_taken = |(transmit, start, from): &mut (_, usize, Option<_>)| {
            let send = || poll_send(socket, cx, transmit, &bytes[*start..]).is_ready();
            catch_unwind(AssertUnwindSafe(send)).inspect_err(|_| wrecked.extend(*from)).unwrap_or(true)
        };
        while unsent.pop_front_if(&mut is_taken).is_some() {}
        self.blocked = !unsent.is_empty();
        if !self.blocked && bytes.capacity() > 0 {
            SPARE.set(std::mem::take(bytes));
            // A device that turns out to refuse segments lowers this.
            (self.end, self.max_segments) = (0, socket.max_segments().min(MAX_SEGMENTS));
        }
        wrecked
    }

    pub(super) fn is_full(&self) -> bool {
        self.end >= GATHERED_BYTES
    }

    pub(super) fn is_blocked(&self) -> bool {
        self.blocked
    }

    pub(super) fn max_segments(&self) -> NonZeroUsize {
        self.max_segments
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
        && last.size + next.size <= JOINED_BYTES;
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
    // A client between networks cannot send for a while. That is loss, which QUIC already handles.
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
        for room in 0..=sizes.len() {
            let mut socket = Narrow(Arc::new(Mutex::new((room, Vec::new()))));
            let mut outbox = Outbox::new(&socket);
            for packet in &packets {
                if outbox.is_full() {
                    outbox.flush(&mut socket, cx);
                }
                if outbox.is_blocked() {
                    socket.0.lock().0 = usize::MAX;
                    outbox.flush(&mut socket, cx);
                }
                outbox.buffer().extend(b"never pushed");
                outbox.buffer().extend(packet);
                let (destination, size) = (([127, 0, 0, 1], 1).into(), packet.len());
                outbox.push(
                    quic::Transmit { destination, size, ecn: None, segment_size: None, src_ip: None },
                    None,
                );
            }
            assert!(socket.0.lock().1.len() < packets.len());
            socket.0.lock().0 = usize::MAX;
            outbox.flush(&mut socket, cx);
            assert!(!outbox.is_blocked() && socket.0.lock().1 == packets, "room: {room}");
        }
    }
}
