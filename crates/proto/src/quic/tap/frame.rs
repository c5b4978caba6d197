//! Reads the frames of a 1-RTT packet (RFC 9000 section 19), as far as the sender needs them.

use std::ops::{Range, RangeInclusive};

use noq_proto::coding::{Decodable, Encodable};
use noq_proto::{StreamId, VarInt};

pub(in crate::quic) const PADDING: u8 = 0x00;
pub(in crate::quic) const PING: u8 = 0x01;

/// Larkwire's own frame type, sent only to a peer that has asked for it.
pub(in crate::quic) const PARITY: u64 = 0x2c57;

const STREAM: u8 = 0x08;
const STREAM_OFF: u8 = 0x04;
const STREAM_LEN: u8 = 0x02;
const STREAM_FIN: u8 = 0x01;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(in crate::quic) enum Frame<'a> {
    Ack(Ack<'a>),
    Stream(Piece, &'a [u8]),
    MaxData(u64),
    MaxStreamData(StreamId, u64),
    MaxStreams,
    Ping,
    Datagram,
    Parity(&'a [u8]),
    /// PADDING or CONNECTION_CLOSE, which like ACK ask for no acknowledgement.
    Silent,
    Other,
}

/// The part of a stream that one STREAM frame carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Piece {
    /// The stream.
    pub stream: StreamId,
    /// Where the piece starts in it.
    pub offset: u64,
    /// The length of the piece.
    pub len: u16,
    /// Whether the stream ends with this piece.
    pub fin: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(in crate::quic) struct Ack<'a> {
    pub(in crate::quic) largest: u64,
    /// Not yet scaled by the peer's exponent.
    pub(in crate::quic) delay: u64,
    /// The first range, and then pairs of gap and range.
    ranges: &'a [u8],
}

/// The frames of `payload`, each with its place. Ends early at a frame that is unknown or cut short, for
/// which noq closes the connection.
pub(in crate::quic) fn frames(payload: &[u8]) -> impl Iterator<Item = (Range<usize>, Frame<'_>)> {
    let mut rest = Reader(payload);
    std::iter::from_fn(move || {
        let start = payload.len() - rest.0.len();
        let frame = rest.frame()?;
        Some((start..payload.len() - rest.0.len(), frame))
    })
}

impl Frame<'_> {
    pub(in crate::quic) fn is_ack_eliciting(&self) -> bool {
        !matches!(self, Self::Ack(_) | Self::Silent)
    }
}

impl Piece {
    /// The stream offset just past the piece.
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }

    /// The length of the frame that [`Piece::encode`] writes.
    pub(in crate::quic) fn frame_len(&self) -> usize {
        1 + self.header_fields().map(varint_len).sum::<usize>() + usize::from(self.len)
    }

    pub(in crate::quic) fn encode(&self, data: &[u8], out: &mut impl bytes::BufMut) {
        let offset = if self.offset > 0 { STREAM_OFF } else { 0 };
        out.put_u8(STREAM | offset | STREAM_LEN | if self.fin { STREAM_FIN } else { 0 });
        self.header_fields().for_each(|field| put_varint(field, out));
        out.put_slice(data);
    }

    fn header_fields(&self) -> impl Iterator<Item = u64> {
        let offset = (self.offset > 0).then_some(self.offset);
        [Some(self.stream.into()), offset, Some(self.len.into())].into_iter().flatten()
    }
}

impl Ack<'_> {
    /// The acknowledged packet numbers, highest range first.
    pub(in crate::quic) fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let mut rest = Reader(self.ranges);
        let mut end = Some(self.largest);
        std::iter::from_fn(move || {
            let range = end?.checked_sub(rest.varint()?)?..=end?;
            end = rest.varint().and_then(|gap| range.start().checked_sub(gap + 2));
            Some(range)
        })
    }
}

/// Takes the frames at `places`, which are in order, out of a packet. Each leaves a PING, so that the
/// packet is still acknowledged.
pub(in crate::quic) fn cut(payload: &mut bytes::BytesMut, places: &[Range<usize>]) {
    let Some(first) = places.first() else { return };
    let mut len = first.start;
    for (n, place) in places.iter().enumerate() {
        let kept = place.end..places.get(n + 1).map_or(payload.len(), |next| next.start);
        payload[len] = PING;
        payload.copy_within(kept.clone(), len + 1);
        len += 1 + kept.len();
    }
    payload.truncate(len);
}

pub(in crate::quic) fn put_varint(value: u64, out: &mut impl bytes::BufMut) {
    VarInt::from_u64(value).expect("QUIC's numbers stay below 2^62").encode(out);
}

/// RFC 9000 section 16.
pub(in crate::quic) fn varint_len(value: u64) -> usize {
    match value {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    }
}

/// Takes QUIC's fields off the front of a slice. Each method gives `None` if the slice is too short.
pub(in crate::quic) struct Reader<'a>(pub(in crate::quic) &'a [u8]);

impl<'a> Reader<'a> {
    pub(in crate::quic) fn varint(&mut self) -> Option<u64> {
        VarInt::decode(&mut self.0).ok().map(VarInt::into_inner)
    }

    pub(in crate::quic) fn bytes(&mut self, len: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(len).ok()?)
    }

    /// Bytes that follow their length as a variable-length integer.
    pub(in crate::quic) fn counted(&mut self) -> Option<&'a [u8]> {
        let len = self.varint()?;
        self.bytes(len)
    }

    /// Bytes that follow their length as one byte.
    pub(in crate::quic) fn connection_id(&mut self) -> Option<&'a [u8]> {
        let len = self.bytes(1)?[0];
        self.bytes(len.into())
    }

    fn skip_varints(&mut self, count: u64) -> Option<&mut Self> {
        for _ in 0..count {
            self.varint()?;
        }
        Some(self)
    }

    fn stream_id(&mut self) -> Option<StreamId> {
        VarInt::decode(&mut self.0).ok().map(StreamId::from)
    }

    fn frame(&mut self) -> Option<Frame<'a>> {
        let kind = match self.varint()? {
            PARITY => return self.counted().map(Frame::Parity),
            kind => u8::try_from(kind).ok()?,
        };
        match kind {
            PADDING => {
                self.0 = &self.0[self.0.iter().take_while(|&&byte| byte == PADDING).count()..];
                Some(Frame::Silent)
            }
            PING => Some(Frame::Ping),
            0x02 | 0x03 => self.ack(kind == 0x03),
            0x08..=0x0f => self.stream(kind),
            0x10 => self.varint().map(Frame::MaxData),
            0x11 => Some(Frame::MaxStreamData(self.stream_id()?, self.varint()?)),
            0x12 | 0x13 => self.varint().map(|_| Frame::MaxStreams),
            0x1c => self.skip_varints(2)?.counted().map(|_| Frame::Silent),
            0x1d => self.skip_varints(1)?.counted().map(|_| Frame::Silent),
            0x31 => self.counted().map(|_| Frame::Datagram),
            _ => self.skip_other(kind).map(|()| Frame::Other),
        }
    }

    fn skip_other(&mut self, kind: u8) -> Option<()> {
        match kind {
            // HANDSHAKE_DONE, IMMEDIATE_ACK
            0x1e | 0x1f => Some(()),
            // DATA_BLOCKED, STREAMS_BLOCKED, RETIRE_CONNECTION_ID
            0x14 | 0x16 | 0x17 | 0x19 => self.skip_varints(1).map(drop),
            // STOP_SENDING, STREAM_DATA_BLOCKED
            0x05 | 0x15 => self.skip_varints(2).map(drop),
            // RESET_STREAM
            0x04 => self.skip_varints(3).map(drop),
            // ACK_FREQUENCY
            0xaf => self.skip_varints(4).map(drop),
            // CRYPTO
            0x06 => self.skip_varints(1)?.counted().map(drop),
            // NEW_TOKEN
            0x07 => self.counted().map(drop),
            // NEW_CONNECTION_ID
            0x18 => self.skip_varints(2)?.connection_id().and_then(|_| self.bytes(16)).map(drop),
            // PATH_CHALLENGE, PATH_RESPONSE
            0x1a | 0x1b => self.bytes(8).map(drop),
            _ => None,
        }
    }

    fn ack(&mut self, with_ecn: bool) -> Option<Frame<'a>> {
        let (largest, delay, gaps) = (self.varint()?, self.varint()?, self.varint()?);
        let start = self.0;
        self.skip_varints(1 + 2 * gaps)?;
        let ranges = &start[..start.len() - self.0.len()];
        self.skip_varints(if with_ecn { 3 } else { 0 })?;
        Some(Frame::Ack(Ack { largest, delay, ranges }))
    }

    fn stream(&mut self, kind: u8) -> Option<Frame<'a>> {
        let stream = self.stream_id()?;
        let offset = if kind & STREAM_OFF != 0 { self.varint()? } else { 0 };
        let data = if kind & STREAM_LEN != 0 { self.counted()? } else { std::mem::take(&mut self.0) };
        let len = u16::try_from(data.len()).ok()?;
        Some(Frame::Stream(Piece { stream, offset, len, fin: kind & STREAM_FIN != 0 }, data))
    }
}
