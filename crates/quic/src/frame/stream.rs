//! The STREAM frame (RFC 9000 section 19.8).

use std::ops::Range;

use crate::coding::{Reader, VarInt, put_varint, varint_len};
use crate::stream_id::StreamId;

const STREAM: u8 = 0x08;
const OFF: u8 = 0x04;
const LEN: u8 = 0x02;
const FIN: u8 = 0x01;

/// The part of a stream that one STREAM frame carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StreamRange {
    /// The stream.
    pub stream: StreamId,
    /// Where the part starts in it.
    pub offset: u64,
    /// The part's length.
    pub len: u16,
    /// Whether the stream ends with it.
    pub fin: bool,
}

impl StreamRange {
    /// The offset just past the data.
    pub(crate) fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }

    /// Its offsets, where the stream's end counts as one more byte.
    pub(crate) fn span(&self) -> Range<u64> {
        self.offset..self.end() + u64::from(self.fin)
    }

    /// The length of the frame's type, stream ID and offset.
    pub(crate) fn header_len(stream: StreamId, offset: u64) -> usize {
        1 + varint_len(stream.0) + if offset > 0 { varint_len(offset) } else { 0 }
    }

    /// The length of the whole frame, with a Length field.
    pub(crate) fn frame_len(&self) -> usize {
        Self::header_len(self.stream, self.offset) + varint_len(self.len.into()) + usize::from(self.len)
    }

    /// Writes the frame up to its data. One that runs to the end of its packet needs no length.
    #[inline]
    pub(crate) fn put_header(&self, with_len: bool, out: &mut Vec<u8>) {
        let bit = |bit, is_set| if is_set { bit } else { 0 };
        out.push(STREAM | bit(OFF, self.offset > 0) | bit(LEN, with_len) | bit(FIN, self.fin));
        put_varint(self.stream.0, out);
        if self.offset > 0 {
            put_varint(self.offset, out);
        }
        if with_len {
            put_varint(self.len.into(), out);
        }
    }

    #[inline]
    pub(super) fn read<'a>(kind: u8, rest: &mut Reader<'a>) -> Option<(Self, &'a [u8])> {
        let stream = StreamId(rest.varint()?);
        let offset = if kind & OFF != 0 { rest.varint()? } else { 0 };
        let data = if kind & LEN != 0 { rest.counted()? } else { rest.rest() };
        let range = Self { stream, offset, len: data.len().try_into().ok()?, fin: kind & FIN != 0 };
        VarInt::from_u64(range.end()).map(|_| (range, data))
    }
}
