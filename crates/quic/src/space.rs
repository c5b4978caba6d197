//! A packet number space of the handshake, and a stream of TLS messages (RFC 9000 sections 12.3 and 19.6).

use crate::ack::ReceivedPackets;
use crate::coding::{put_varints, varint_len};
use crate::frame::{self, Content, Role};
use crate::packet_builder::PacketBuilder;
use crate::recovery::SentPackets;
use crate::scheduler::Care;
use crate::stream::{Assembler, SendBuffer};
use crate::time::Span;

#[derive(Debug)]
pub(crate) struct Space {
    pub(crate) sent: SentPackets,
    pub(crate) received: ReceivedPackets,
    pub(crate) crypto: CryptoStream,
}

impl Space {
    pub(crate) fn new() -> Self {
        Self {
            sent: SentPackets::default(),
            // RFC 9000 section 13.2.1.
            received: ReceivedPackets::new(Span::ZERO),
            crypto: CryptoStream::default(),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct CryptoStream {
    /// Something may have to be sent. Nearly every packet of a connection's life needs to read only this.
    is_due: bool,
    buffers: Box<(SendBuffer, Assembler)>,
}

impl CryptoStream {
    pub(crate) fn assembler(&mut self) -> &mut Assembler {
        &mut self.buffers.1
    }

    pub(crate) fn write(&mut self, messages: Vec<u8>) {
        self.is_due |= !messages.is_empty();
        self.buffers.0.push(messages.into());
    }

    pub(crate) fn is_due(&self) -> bool {
        self.is_due
    }

    /// Has all that is not acknowledged sent again. A flight is a few packets, so this is all the repair it needs.
    pub(crate) fn rewind(&mut self) {
        self.buffers.0.sent = 0;
        self.refresh();
    }

    pub(crate) fn on_acked(&mut self, offset: u64, len: u16) {
        self.buffers.0.on_acked(offset..offset + u64::from(len));
        self.refresh();
    }

    pub(crate) fn fill(&mut self, packet: &mut PacketBuilder<'_>) {
        let buffer = &mut self.buffers.0;
        while let Some(span) = buffer.unacked_in(buffer.unsent())
            && let header = 1 + varint_len(span.start) + 2
            && packet.fits(header + 1)
        {
            let len = (span.end - span.start).min((packet.room() - header) as u64);
            put_varints(&[frame::CRYPTO, span.start, len], packet.out);
            buffer.copy_to(span.start, len as usize, packet.out);
            packet.record(Content::Crypto { offset: span.start, len: len as u16 }, Role::First(Care::Bulk));
            buffer.sent = span.start + len;
        }
        self.refresh();
    }

    fn refresh(&mut self) {
        self.is_due = self.buffers.0.unacked_in(self.buffers.0.unsent()).is_some();
    }
}
