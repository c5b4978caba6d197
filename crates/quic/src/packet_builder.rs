//! Writes one packet, in place in the caller's buffer (RFC 9000 section 17).

use std::collections::VecDeque;

use rustls::quic::{HeaderProtectionKey, PacketKey};

use crate::coding::put_varint;
use crate::frame::{self, Content, Role, SentFrame};
use crate::keys;
use crate::packet::{self, FIXED_BIT, KEY_PHASE, LONG_FORM, SpaceId, TAG_BYTES, VERSION};
use crate::path_id::PathId;

/// With the packet number, enough for a header-protection sample (RFC 9001 section 5.4.2), and for a stateless
/// reset to be shorter (RFC 9000 section 10.3).
const MIN_PAYLOAD_BYTES: usize = 4;

/// The fields of a header, apart from the packet number.
#[derive(Clone, Copy)]
pub(crate) enum HeaderFields<'a> {
    Long { space: SpaceId, destination: &'a [u8], source: &'a [u8], token: &'a [u8] },
    Short { destination: &'a [u8], key_phase: bool },
}

pub(crate) struct PacketBuilder<'a> {
    pub(crate) out: &'a mut Vec<u8>,
    /// Where the frames that must be acknowledged are recorded.
    record: &'a mut VecDeque<SentFrame>,
    draft: Draft,
    /// The length of `out` that the frames must not pass.
    end: usize,
    /// A frame had to be left for another packet.
    pub(crate) overflowed: bool,
}

/// A packet that is written but not yet protected, so that it can still be padded.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Draft {
    pub(crate) space: SpaceId,
    pub(crate) number: u64,
    pub(crate) eliciting: bool,
    /// How many frames it added to the record.
    pub(crate) recorded: u16,
    start: usize,
    number_at: usize,
    payload_at: usize,
    /// Its length, with the tag.
    pub(crate) size: usize,
}

impl<'a> PacketBuilder<'a> {
    /// Starts a packet of at most `room` bytes, unless not even its header fits.
    #[inline]
    pub(crate) fn new(
        out: &'a mut Vec<u8>,
        record: &'a mut VecDeque<SentFrame>,
        header: HeaderFields<'_>,
        (number, largest_acked): (u64, Option<u64>),
        room: usize,
    ) -> Option<Self> {
        let (start, number_len) = (out.len(), packet::number_len(number, largest_acked));
        out.reserve(room);
        let low_bits = number_len as u8 - 1;
        let space = match header {
            HeaderFields::Short { destination, key_phase } => {
                out.push(FIXED_BIT | if key_phase { KEY_PHASE } else { 0 } | low_bits);
                out.extend_from_slice(destination);
                SpaceId::Data
            }
            HeaderFields::Long { space, destination, source, token } => {
                let kind = match space {
                    SpaceId::Initial => 0x00,
                    SpaceId::Data => 0x10,
                    SpaceId::Handshake => 0x20,
                };
                packet::put_long_header(kind | low_bits, VERSION, destination, source, out);
                if space == SpaceId::Initial {
                    put_varint(token.len() as u64, out);
                    out.extend_from_slice(token);
                }
                // The length, which is filled in last.
                out.extend_from_slice(&[0; 2]);
                space
            }
        };
        let number_at = out.len();
        out.extend_from_slice(&((number as u32) << (8 * (4 - number_len))).to_be_bytes());
        out.truncate(number_at + number_len);
        let payload_at = out.len();
        if payload_at + MIN_PAYLOAD_BYTES + TAG_BYTES > start + room {
            out.truncate(start);
            return None;
        }
        let draft =
            Draft { space, number, eliciting: false, recorded: 0, start, number_at, payload_at, size: 0 };
        Some(Self { out, record, draft, end: start + room - TAG_BYTES, overflowed: false })
    }

    /// How many more bytes of frames fit.
    pub(crate) fn room(&self) -> usize {
        self.end - self.out.len()
    }

    /// How many fit in all.
    pub(crate) fn capacity(&self) -> usize {
        self.end - self.draft.payload_at
    }

    pub(crate) fn fits(&mut self, len: usize) -> bool {
        self.overflowed |= len > self.room();
        len <= self.room()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.out.len() == self.draft.payload_at
    }

    pub(crate) fn is_eliciting(&self) -> bool {
        self.draft.eliciting
    }

    /// Notes a frame that was just written, and that is sent again if it is lost.
    #[inline]
    pub(crate) fn record(&mut self, content: Content, role: Role) {
        self.record.push_back(SentFrame { content, role });
        (self.draft.eliciting, self.draft.recorded) = (true, self.draft.recorded + 1);
    }

    /// Writes an ack-eliciting frame that is never sent again.
    pub(crate) fn put_unreliable(&mut self, frame: &[u8]) {
        self.out.extend_from_slice(frame);
        self.draft.eliciting = true;
    }

    pub(crate) fn put_ping(&mut self) {
        self.put_unreliable(&[frame::PING as u8]);
    }

    pub(crate) fn pad(&mut self) {
        self.out.resize(self.end, frame::PADDING as u8);
    }

    /// Takes back a packet in which nothing was recorded.
    pub(crate) fn abandon(self) {
        self.out.truncate(self.draft.start);
    }

    #[inline]
    pub(crate) fn finish(self) -> Draft {
        if self.out.len() < self.draft.payload_at + MIN_PAYLOAD_BYTES {
            self.out.resize(self.draft.payload_at + MIN_PAYLOAD_BYTES, frame::PADDING as u8);
        }
        self.out.extend_from_slice(&[0; TAG_BYTES]);
        Draft { size: self.out.len() - self.draft.start, ..self.draft }
    }
}

impl Draft {
    /// Pads the last packet of `out` until that is `len` long. The room for the tag is zeros, as PADDING is.
    pub(crate) fn pad_to(&mut self, len: usize, out: &mut Vec<u8>) {
        out.resize(len.max(out.len()), frame::PADDING as u8);
        self.size = out.len() - self.start;
    }

    /// The frames, until it is sealed.
    pub(crate) fn payload<'a>(&self, out: &'a [u8]) -> &'a [u8] {
        &out[self.payload_at..self.start + self.size - TAG_BYTES]
    }

    #[inline]
    pub(crate) fn seal(&self, keys: (&dyn HeaderProtectionKey, &dyn PacketKey), out: &mut [u8]) {
        self.seal_on(PathId::FIRST, keys, out);
    }

    #[inline]
    pub(crate) fn seal_on(
        &self,
        path: PathId,
        keys: (&dyn HeaderProtectionKey, &dyn PacketKey),
        out: &mut [u8],
    ) {
        let end = self.start + self.size;
        if out[self.start] & LONG_FORM != 0 {
            let length = (end - self.number_at) as u16 | 0x4000;
            out[self.number_at - 2..self.number_at].copy_from_slice(&length.to_be_bytes());
        }
        keys::seal(keys, (path, self.number), self.number_at - self.start, &mut out[self.start..end]);
    }
}
