//! The way out through a socket that may be full.

use std::num::NonZeroUsize;
use std::task::{Context, Poll};

use larkwire_proto::quic;

use crate::net::{EcnCodepoint, Socket, Transmit};

/// More would not fit the 64 KiB that one send can carry.
const MAX_SEGMENTS: NonZeroUsize = NonZeroUsize::new(40).unwrap();

/// A socket, the buffer that packets are built in, and at most one transmit that the socket has yet to take.
pub(crate) struct Outbox {
    pub(super) socket: Box<dyn Socket>,
    buffer: Vec<u8>,
    unsent: Option<(quic::Transmit, Vec<u8>)>,
}

impl Outbox {
    pub(super) fn new(socket: Box<dyn Socket>) -> Self {
        Self { socket, buffer: Vec::new(), unsent: None }
    }

    /// An empty buffer for the next transmit.
    pub(crate) fn buffer(&mut self) -> &mut Vec<u8> {
        self.buffer.clear();
        &mut self.buffer
    }

    /// Sends what was built in the buffer. While [blocked](Self::is_blocked) it is dropped instead.
    pub(crate) fn send(&mut self, cx: &mut Context<'_>, transmit: quic::Transmit) {
        if !self.is_blocked() && poll_send(&mut *self.socket, cx, &transmit, &self.buffer).is_pending() {
            self.unsent = Some((transmit, std::mem::take(&mut self.buffer)));
        }
    }

    /// Carries on through another socket.
    pub(crate) fn replace_socket(&mut self, socket: Box<dyn Socket>) {
        *self = Self::new(socket);
    }

    /// Offers the unsent transmit again, and says whether the way is now clear.
    pub(super) fn flush(&mut self, cx: &mut Context<'_>) -> bool {
        self.unsent.take_if(|(transmit, bytes)| poll_send(&mut *self.socket, cx, transmit, bytes).is_ready());
        !self.is_blocked()
    }

    pub(super) fn is_blocked(&self) -> bool {
        self.unsent.is_some()
    }

    pub(super) fn max_segments(&self) -> NonZeroUsize {
        self.socket.max_segments().min(MAX_SEGMENTS)
    }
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
