//! Reads frames (RFC 9000 section 19).

mod ack;
mod multipath;
mod sent;
mod stream;

pub(crate) use self::ack::Ack;
pub(crate) use self::multipath::{
    AbandonReason, MultipathFrame, PATH_ACK, PATH_ACK_ECN, PATH_NEW_CONNECTION_ID, PATH_RETIRE_CONNECTION_ID,
    PathControl, PathStatus, StripingWish,
};
pub(crate) use self::sent::{Content, Control, Pending, Role, SentFrame, StreamControl};
pub use self::stream::StreamRange;
use crate::cid::{ConnectionId, IssuedId, ResetToken};
use crate::coding::{Reader, VarInt};
use crate::error::{TransportError, TransportErrorCode as Code};
use crate::stream_id::{Dir, StreamId};
use crate::time::Span;

pub(crate) const PADDING: u64 = 0x00;
pub(crate) const PING: u64 = 0x01;
pub(crate) const ACK: u64 = 0x02;
pub(crate) const ACK_ECN: u64 = 0x03;
pub(crate) const RESET_STREAM: u64 = 0x04;
pub(crate) const STOP_SENDING: u64 = 0x05;
pub(crate) const CRYPTO: u64 = 0x06;
pub(crate) const NEW_TOKEN: u64 = 0x07;
pub(crate) const MAX_DATA: u64 = 0x10;
pub(crate) const MAX_STREAM_DATA: u64 = 0x11;
/// For [`Dir::Bi`]. The next type is for [`Dir::Uni`], here and in [`STREAMS_BLOCKED`].
pub(crate) const MAX_STREAMS: u64 = 0x12;
pub(crate) const DATA_BLOCKED: u64 = 0x14;
pub(crate) const STREAM_DATA_BLOCKED: u64 = 0x15;
pub(crate) const STREAMS_BLOCKED: u64 = 0x16;
pub(crate) const NEW_CONNECTION_ID: u64 = 0x18;
pub(crate) const RETIRE_CONNECTION_ID: u64 = 0x19;
pub(crate) const PATH_CHALLENGE: u64 = 0x1a;
pub(crate) const PATH_RESPONSE: u64 = 0x1b;
pub(crate) const CONNECTION_CLOSE: u64 = 0x1c;
pub(crate) const APPLICATION_CLOSE: u64 = 0x1d;
pub(crate) const HANDSHAKE_DONE: u64 = 0x1e;
/// These two are from draft-ietf-quic-ack-frequency.
pub(crate) const IMMEDIATE_ACK: u64 = 0x1f;
pub(crate) const ACK_FREQUENCY: u64 = 0xaf;
/// These three are Larkwire's own, and go only to a peer that has asked for them (docs/reference/protocol.md).
pub(crate) const PARITY: u64 = 0x2c57;
pub(crate) const TIMESTAMP: u64 = 0x2c58;
pub(crate) const STRIPING: u64 = 0x2c59;
/// The unit of a TIMESTAMP frame.
pub(crate) const TIMESTAMP_MICROS: u64 = 128;

/// RFC 9000 section 4.6.
pub(crate) const MAX_STREAM_COUNT: u64 = 1 << 60;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Frame<'a> {
    /// A whole run of them.
    Padding,
    Ping,
    Ack(Ack<'a>),
    ResetStream {
        id: StreamId,
        code: VarInt,
        final_size: u64,
    },
    StopSending {
        id: StreamId,
        code: VarInt,
    },
    Crypto {
        offset: u64,
        data: &'a [u8],
    },
    NewToken(&'a [u8]),
    Stream(StreamRange, &'a [u8]),
    MaxData(u64),
    MaxStreamData(StreamId, u64),
    MaxStreams(Dir, u64),
    DataBlocked(u64),
    StreamDataBlocked(StreamId, u64),
    StreamsBlocked(Dir, u64),
    NewConnectionId {
        issued: IssuedId,
        retire_prior_to: u64,
    },
    RetireConnectionId(u64),
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    ConnectionClose {
        code: Code,
        reason: &'a [u8],
    },
    ApplicationClose {
        code: VarInt,
        reason: &'a [u8],
    },
    HandshakeDone,
    ImmediateAck,
    AckFrequency(AckFrequency),
    Parity(&'a [u8]),
    /// When the largest packet of the next ACK frame arrived, by the peer's clock.
    Timestamp(Span),
    Striping(StripingWish),
    /// With the path ID that it names.
    Multipath(u64, MultipathFrame<'a>),
}

/// How seldom the peer may acknowledge.
#[derive(Debug, Clone, Copy)]
pub(crate) struct AckFrequency {
    pub(crate) sequence: u64,
    /// How many ack-eliciting packets may wait.
    pub(crate) threshold: u64,
    pub(crate) max_delay_micros: u64,
    /// How far behind the newest packet a gap must be, to be reported at once.
    pub(crate) reordering: u64,
}

/// The frames of a packet, up to the first that cannot be read.
pub(crate) struct Frames<'a>(Reader<'a>);

impl<'a> Frames<'a> {
    pub(crate) fn new(payload: &'a [u8]) -> Self {
        Self(Reader(payload))
    }

    #[inline]
    fn read(&mut self) -> Option<Frame<'a>> {
        let rest = &mut self.0;
        let kind = rest.varint()?;
        let dir = if kind & 1 == 0 { Dir::Bi } else { Dir::Uni };
        Some(match kind {
            0x08..=0x0f => {
                let (range, data) = StreamRange::read(kind as u8, rest)?;
                Frame::Stream(range, data)
            }
            ACK | ACK_ECN => Frame::Ack(Ack::read(kind == ACK_ECN, rest)?),
            PADDING => {
                rest.bytes(rest.0.iter().take_while(|byte| **byte == 0).count())?;
                Frame::Padding
            }
            PING => Frame::Ping,
            RESET_STREAM => Frame::ResetStream {
                id: StreamId(rest.varint()?),
                code: VarInt(rest.varint()?),
                final_size: rest.varint()?,
            },
            STOP_SENDING => Frame::StopSending { id: StreamId(rest.varint()?), code: VarInt(rest.varint()?) },
            CRYPTO => {
                let (offset, data) = (rest.varint()?, rest.counted()?);
                VarInt::from_u64(offset + data.len() as u64)?;
                Frame::Crypto { offset, data }
            }
            NEW_TOKEN => Frame::NewToken(rest.counted().filter(|token| !token.is_empty())?),
            MAX_DATA => Frame::MaxData(rest.varint()?),
            MAX_STREAM_DATA => Frame::MaxStreamData(StreamId(rest.varint()?), rest.varint()?),
            0x12 | 0x13 => Frame::MaxStreams(dir, rest.varint().filter(|count| *count <= MAX_STREAM_COUNT)?),
            DATA_BLOCKED => Frame::DataBlocked(rest.varint()?),
            STREAM_DATA_BLOCKED => Frame::StreamDataBlocked(StreamId(rest.varint()?), rest.varint()?),
            0x16 | 0x17 => {
                Frame::StreamsBlocked(dir, rest.varint().filter(|count| *count <= MAX_STREAM_COUNT)?)
            }
            NEW_CONNECTION_ID => {
                let (issued, retire_prior_to) = read_issued_id(rest)?;
                Frame::NewConnectionId { issued, retire_prior_to }
            }
            RETIRE_CONNECTION_ID => Frame::RetireConnectionId(rest.varint()?),
            PATH_CHALLENGE => Frame::PathChallenge(rest.array()?),
            PATH_RESPONSE => Frame::PathResponse(rest.array()?),
            CONNECTION_CLOSE => {
                let (code, _frame_type) = (Code(rest.varint()?), rest.varint()?);
                Frame::ConnectionClose { code, reason: rest.counted()? }
            }
            APPLICATION_CLOSE => {
                Frame::ApplicationClose { code: VarInt(rest.varint()?), reason: rest.counted()? }
            }
            HANDSHAKE_DONE => Frame::HandshakeDone,
            IMMEDIATE_ACK => Frame::ImmediateAck,
            ACK_FREQUENCY => Frame::AckFrequency(AckFrequency {
                sequence: rest.varint()?,
                threshold: rest.varint()?,
                max_delay_micros: rest.varint()?,
                reordering: rest.varint()?,
            }),
            PARITY => Frame::Parity(rest.counted()?),
            TIMESTAMP => Frame::Timestamp(Span::from_micros(TIMESTAMP_MICROS) * rest.varint()?),
            STRIPING => Frame::Striping(StripingWish(rest.varint()?)),
            _ => Frame::Multipath(rest.varint()?, MultipathFrame::read(kind, rest)?),
        })
    }
}

/// The fields of a NEW_CONNECTION_ID frame: the ID, and Retire Prior To.
fn read_issued_id(rest: &mut Reader<'_>) -> Option<(IssuedId, u64)> {
    let sequence = rest.varint()?;
    let retire_prior_to = rest.varint().filter(|prior| *prior <= sequence)?;
    let id = ConnectionId::new(rest.short_counted().filter(|id| !id.is_empty())?)?;
    Some((IssuedId { sequence, id, reset_token: ResetToken(rest.array()?) }, retire_prior_to))
}

impl<'a> Iterator for Frames<'a> {
    type Item = Result<Frame<'a>, TransportError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.0.is_empty() {
            return None;
        }
        // RFC 9000 section 12.4.
        Some(self.read().ok_or_else(|| {
            self.0.rest();
            Code::FRAME_ENCODING_ERROR.because("a frame is malformed, or of an unknown type")
        }))
    }
}

impl Frame<'_> {
    /// RFC 9000 section 1.2.
    pub(crate) fn is_ack_eliciting(&self) -> bool {
        !matches!(
            self,
            Self::Padding
                | Self::Ack(_)
                | Self::Multipath(_, MultipathFrame::Ack(_))
                | Self::Timestamp(_)
                | Self::ConnectionClose { .. }
                | Self::ApplicationClose { .. }
        )
    }

    /// RFC 9000 section 9.1.
    pub(crate) fn is_probing(&self) -> bool {
        matches!(
            self,
            Self::Padding
                | Self::PathChallenge(_)
                | Self::PathResponse(_)
                | Self::NewConnectionId { .. }
                | Self::Multipath(_, MultipathFrame::NewConnectionId { .. })
        )
    }
}
