//! Reads the frames of a 1-RTT packet (RFC 9000 section 19), as far as the sender needs them.

use std::ops::{Range, RangeInclusive};

use noq_proto::coding::{Decodable, Encodable};
use noq_proto::{Dir, StreamId, VarInt};

pub(in crate::quic) const PADDING: u8 = 0x00;
pub(in crate::quic) const PING: u8 = 0x01;
/// A frame type that nothing defines, at which noq closes the connection (RFC 9000 section 12.4).
pub(in crate::quic) const UNKNOWN: u8 = 0x21;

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
    MaxStreams(Dir, u64),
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

/// The frames of `payload`, each with its place. Ends early at a frame that is unknown or cut short.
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

pub(crate) fn put_varint(value: u64, out: &mut impl bytes::BufMut) {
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
            0x12 => self.varint().map(|limit| Frame::MaxStreams(Dir::Bi, limit)),
            0x13 => self.varint().map(|limit| Frame::MaxStreams(Dir::Uni, limit)),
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// One frame of each type that has no fields of interest (RFC 9000 section 19, and ACK frequency).
    const OTHERS: [&[u8]; 15] = [
        &[0x04, 4, 0x41, 0x0c, 9],
        &[0x05, 4, 0x41, 0x0c],
        &[0x06, 0, 2, 7, 7],
        &[0x07, 3, 7, 7, 7],
        &[0x14, 0x80, 1, 0, 0],
        &[0x15, 4, 0x44, 0],
        &[0x16, 9],
        &[0x17, 9],
        &[0x18, 2, 1, 3, 7, 7, 7, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
        &[0x19, 1],
        &[0x1a, 1, 2, 3, 4, 5, 6, 7, 8],
        &[0x1b, 1, 2, 3, 4, 5, 6, 7, 8],
        &[0x1e],
        &[0x1f],
        &[0x40, 0xaf, 0, 7, 0x80, 0, 0x61, 0xa8, 3],
    ];

    fn stream(id: u32) -> StreamId {
        VarInt::from_u32(id).into()
    }

    fn parse(payload: &[u8]) -> Vec<Frame<'_>> {
        frames(payload).map(|(_, frame)| frame).collect()
    }

    #[test]
    fn each_frame_is_read_to_its_end_and_not_at_all_if_cut_short() {
        let piece = Piece { stream: stream(4), offset: 256, len: 2, fin: true };
        let known: [(&[u8], Frame<'_>); 10] = [
            (&[0x00, 0, 0], Frame::Silent),
            (&[0x03, 9, 5, 0, 2, 1, 0, 0], Frame::Ack(Ack { largest: 9, delay: 5, ranges: &[2] })),
            (&[0x0f, 4, 0x41, 0, 2, 7, 8], Frame::Stream(piece, &[7, 8])),
            (&[0x10, 0x44, 0], Frame::MaxData(1024)),
            (&[0x11, 4, 0x44, 0], Frame::MaxStreamData(stream(4), 1024)),
            (&[0x13, 9], Frame::MaxStreams(Dir::Uni, 9)),
            (&[0x1c, 10, 8, 1, 7], Frame::Silent),
            (&[0x1d, 0x41, 0, 0], Frame::Silent),
            (&[0x31, 2, 0, 0], Frame::Datagram),
            (&[0x6c, 0x57, 2, 7, 8], Frame::Parity(&[7, 8])),
        ];
        for (bytes, frame) in known.into_iter().chain(OTHERS.map(|bytes| (bytes, Frame::Other))) {
            let (payload, end) = ([bytes, &[PING]].concat(), bytes.len());
            assert_eq!(frames(&payload).collect::<Vec<_>>(), [(0..end, frame), (end..end + 1, Frame::Ping)]);
            for len in (0..end).filter(|_| bytes[0] != PADDING) {
                assert_eq!(parse(&bytes[..len]), [], "{bytes:x?} cut to {len}");
            }
        }
    }

    #[test]
    fn a_stream_frame_without_a_length_takes_the_rest_of_the_packet() {
        let piece = Piece { stream: stream(8), offset: 0, len: 2, fin: false };
        assert_eq!(parse(&[PING, 0x08, 8, PING, 0]), [Frame::Ping, Frame::Stream(piece, &[PING, 0])]);
    }

    #[test]
    fn nothing_is_read_past_an_unknown_frame() {
        assert_eq!(parse(&[PING, 0x21, PING]), [Frame::Ping]);
    }

    #[test]
    fn an_acks_ranges_count_down_and_end_before_they_would_pass_zero() {
        for (last, expected) in [(3, &[18..=20, 15..=15, 0..=3][..]), (4, &[18..=20, 15..=15])] {
            let payload = [0x02, 20, 0, 2, 2, 1, 0, 10, last];
            let [Frame::Ack(ack)] = &parse(&payload)[..] else { panic!("not one ACK frame") };
            assert_eq!(ack.ranges().collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn a_frame_that_is_cut_out_leaves_a_ping() {
        let mut payload = bytes::BytesMut::from(&[0x10, 9, 0x13, 9, 0x19, 1, 0x10, 8][..]);
        cut(&mut payload, &[0..2, 4..6]);
        assert_eq!(payload[..], [PING, 0x13, 9, PING, 0x10, 8]);
    }

    proptest! {
        #[test]
        fn a_piece_is_read_back_as_it_was_written(
            id: u32,
            offset in prop_oneof![0..2u64, 0..1u64 << 20, 0..1u64 << 61],
            fin: bool,
            data: Vec<u8>,
        ) {
            let piece = Piece { stream: stream(id), offset, len: data.len() as u16, fin };
            let mut payload = Vec::new();
            piece.encode(&data, &mut payload);
            prop_assert_eq!(payload.len(), piece.frame_len());
            prop_assert_eq!(parse(&payload), [Frame::Stream(piece, &data)]);
        }

        #[test]
        fn any_bytes_are_read_as_adjoining_frames(
            payload in prop::collection::vec(prop_oneof![0..0x20u8, any::<u8>()], 0..200),
        ) {
            let mut end = 0;
            for (place, frame) in frames(&payload) {
                prop_assert!(place.start == end && place.end > end);
                end = place.end;
                if let Frame::Ack(ack) = frame {
                    prop_assert!(ack.ranges().is_sorted_by(|higher, lower| higher.start() > lower.end()));
                }
            }
        }
    }
}
