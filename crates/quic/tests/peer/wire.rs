//! The peer's own reading of QUIC's formats. It shares no code with the engine, so that a mistake in one shows.

use std::ops::RangeInclusive;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Space {
    Initial,
    Handshake,
    Data,
}

pub(crate) const SPACES: [Space; 3] = [Space::Initial, Space::Handshake, Space::Data];
pub(crate) const MAX_VARINT: u64 = (1 << 62) - 1;
/// The type of each frame that names a path, and of the one that it extends.
const PATH_FORMS: [(u64, u8); 4] = [(0x3e, 2), (0x3f, 3), (0x3e78, 0x18), (0x3e79, 0x19)];

/// The fields are in the order of RFC 9000 section 19. A direction is 0 for both ways, and 1 for one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Frame {
    Padding(usize),
    Ping,
    /// The ranges run from the highest down.
    Ack {
        ranges: Vec<RangeInclusive<u64>>,
        delay: u64,
        ecn: Option<[u64; 3]>,
    },
    ResetStream(u64, u64, u64),
    StopSending(u64, u64),
    Crypto(u64, Vec<u8>),
    NewToken(Vec<u8>),
    Stream {
        id: u64,
        offset: u64,
        data: Vec<u8>,
        fin: bool,
    },
    MaxData(u64),
    MaxStreamData(u64, u64),
    MaxStreams(u64, u64),
    DataBlocked(u64),
    StreamDataBlocked(u64, u64),
    StreamsBlocked(u64, u64),
    NewConnectionId {
        sequence: u64,
        retire_prior_to: u64,
        id: Vec<u8>,
        token: [u8; 16],
    },
    RetireConnectionId(u64),
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    Close(u64, Vec<u8>),
    ApplicationClose(u64, Vec<u8>),
    HandshakeDone,
    ImmediateAck,
    AckFrequency([u64; 4]),
    Parity(Vec<u8>),
    Timestamp(u64),
    /// The form of ACK, NEW_CONNECTION_ID or RETIRE_CONNECTION_ID that names a path (RFC 10069 section 4).
    OnPath(u64, Box<Frame>),
    PathAbandon(u64, u64),
    PathBackup(u64, u64),
    PathAvailable(u64, u64),
    MaxPathId(u64),
    PathsBlocked(u64),
    PathIdsBlocked(u64, u64),
    /// Any bytes. In what is read, the rest of the packet from a frame that made no sense.
    Raw(Vec<u8>),
}

pub(crate) fn varints(values: &[u64]) -> Vec<u8> {
    let mut out = Vec::new();
    for value in values.iter().map(|value| value & MAX_VARINT) {
        let class = [6, 14, 30, 62].iter().position(|bits| value >> bits == 0).unwrap();
        out.extend(&(value | (class as u64) << ((8 << class) - 2)).to_be_bytes()[8 - (1 << class)..]);
    }
    out
}

impl Frame {
    pub(crate) fn ack(ranges: impl IntoIterator<Item = RangeInclusive<u64>>) -> Self {
        Self::Ack { ranges: ranges.into_iter().collect(), delay: 0, ecn: None }
    }

    /// Acknowledges `numbers`, which are in order and not none, or their newest 100 runs.
    pub(crate) fn ack_of(numbers: impl DoubleEndedIterator<Item = u64>) -> Self {
        let mut ranges: Vec<RangeInclusive<u64>> = Vec::new();
        for number in numbers.rev() {
            match ranges.last_mut() {
                Some(range) if *range.start() == number + 1 => *range = number..=*range.end(),
                _ => ranges.push(number..=number),
            }
        }
        Self::ack(ranges.into_iter().take(100))
    }

    pub(crate) fn on_path(self, path: u64) -> Self {
        Self::OnPath(path, self.into())
    }

    pub(crate) fn is_eliciting(&self) -> bool {
        if let Self::OnPath(_, frame) = self {
            return frame.is_eliciting();
        }
        use Frame::{Ack, ApplicationClose, Close, Padding, Timestamp};
        !matches!(self, Padding(_) | Ack { .. } | Close(..) | ApplicationClose(..) | Timestamp(_))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let with = |fields: &[u64], data: &[u8]| [&varints(fields), data].concat();
        let counted = |fields: &[u64], data: &[u8]| with(&[fields, &[data.len() as u64]].concat(), data);
        match self {
            Self::Padding(len) => vec![0; *len],
            Self::Ping => vec![1],
            Self::Ack { ranges, delay, ecn } => {
                let width = |range: &RangeInclusive<u64>| range.end() - range.start();
                let kind = 2 + u64::from(ecn.is_some());
                let mut fields =
                    vec![kind, *ranges[0].end(), *delay, ranges.len() as u64 - 1, width(&ranges[0])];
                fields.extend(
                    ranges.windows(2).flat_map(|it| [it[0].start() - it[1].end() - 2, width(&it[1])]),
                );
                fields.extend(ecn.iter().flatten());
                varints(&fields)
            }
            Self::ResetStream(id, code, size) => varints(&[4, *id, *code, *size]),
            Self::StopSending(id, code) => varints(&[5, *id, *code]),
            Self::Crypto(offset, data) => counted(&[6, *offset], data),
            Self::NewToken(token) => counted(&[7], token),
            Self::Stream { id, offset, data, fin } => counted(&[0x0e + u64::from(*fin), *id, *offset], data),
            Self::MaxData(limit) => varints(&[0x10, *limit]),
            Self::MaxStreamData(id, limit) => varints(&[0x11, *id, *limit]),
            Self::MaxStreams(dir, limit) => varints(&[0x12 + dir, *limit]),
            Self::DataBlocked(limit) => varints(&[0x14, *limit]),
            Self::StreamDataBlocked(id, limit) => varints(&[0x15, *id, *limit]),
            Self::StreamsBlocked(dir, limit) => varints(&[0x16 + dir, *limit]),
            Self::NewConnectionId { sequence, retire_prior_to, id, token } => {
                [&counted(&[0x18, *sequence, *retire_prior_to], id), &token[..]].concat()
            }
            Self::RetireConnectionId(sequence) => varints(&[0x19, *sequence]),
            Self::PathChallenge(data) => with(&[0x1a], data),
            Self::PathResponse(data) => with(&[0x1b], data),
            Self::Close(code, reason) => counted(&[0x1c, *code, 0], reason),
            Self::ApplicationClose(code, reason) => counted(&[0x1d, *code], reason),
            Self::HandshakeDone => vec![0x1e],
            Self::ImmediateAck => vec![0x1f],
            Self::AckFrequency(fields) => with(&[0xaf], &varints(fields)),
            Self::Parity(body) => counted(&[0x2c57], body),
            Self::Timestamp(at) => varints(&[0x2c58, *at]),
            Self::OnPath(path, frame) => {
                let plain = frame.encode();
                let (kind, _) = PATH_FORMS.iter().find(|(_, kind)| *kind == plain[0]).unwrap();
                with(&[*kind, *path], &plain[1..])
            }
            Self::PathAbandon(path, code) => varints(&[0x3e75, *path, *code]),
            Self::PathBackup(path, sequence) => varints(&[0x3e76, *path, *sequence]),
            Self::PathAvailable(path, sequence) => varints(&[0x3e77, *path, *sequence]),
            Self::MaxPathId(path) => varints(&[0x3e7a, *path]),
            Self::PathsBlocked(path) => varints(&[0x3e7b, *path]),
            Self::PathIdsBlocked(path, sequence) => varints(&[0x3e7c, *path, *sequence]),
            Self::Raw(bytes) => bytes.clone(),
        }
    }

    pub(crate) fn decode_all(payload: &[u8]) -> Vec<Self> {
        let (mut rest, mut frames) = (Cursor(payload), Vec::new());
        while let before @ [_, ..] = rest.0 {
            frames.push(Self::decode(&mut rest).unwrap_or_else(|| {
                rest.0 = &[];
                Self::Raw(before.to_vec())
            }));
        }
        frames
    }

    fn decode(it: &mut Cursor<'_>) -> Option<Self> {
        Self::decode_fields(it.int()?, it)
    }

    fn decode_fields(kind: u64, it: &mut Cursor<'_>) -> Option<Self> {
        Some(match kind {
            0 => Self::Padding(1 + it.take(it.0.iter().take_while(|byte| **byte == 0).count())?.len()),
            1 => Self::Ping,
            kind @ (2 | 3) => {
                let (largest, delay, count) = (it.int()?, it.int()?, it.int()?);
                let mut ranges = vec![largest.checked_sub(it.int()?)?..=largest];
                for _ in 0..count {
                    let top = ranges.last()?.start().checked_sub(it.int()? + 2)?;
                    ranges.push(top.checked_sub(it.int()?)?..=top);
                }
                let ecn = if kind == 3 { Some([it.int()?, it.int()?, it.int()?]) } else { None };
                Self::Ack { ranges, delay, ecn }
            }
            4 => Self::ResetStream(it.int()?, it.int()?, it.int()?),
            5 => Self::StopSending(it.int()?, it.int()?),
            6 => Self::Crypto(it.int()?, it.counted()?),
            7 => Self::NewToken(it.counted()?),
            kind @ 8..16 => Self::Stream {
                id: it.int()?,
                offset: if kind & 4 != 0 { it.int()? } else { 0 },
                data: if kind & 2 != 0 { it.counted()? } else { it.take(it.0.len())? },
                fin: kind & 1 != 0,
            },
            0x10 => Self::MaxData(it.int()?),
            0x11 => Self::MaxStreamData(it.int()?, it.int()?),
            kind @ (0x12 | 0x13) => Self::MaxStreams(kind & 1, it.int()?),
            0x14 => Self::DataBlocked(it.int()?),
            0x15 => Self::StreamDataBlocked(it.int()?, it.int()?),
            kind @ (0x16 | 0x17) => Self::StreamsBlocked(kind & 1, it.int()?),
            0x18 => Self::NewConnectionId {
                sequence: it.int()?,
                retire_prior_to: it.int()?,
                id: it.id()?,
                token: it.take(16)?.try_into().ok()?,
            },
            0x19 => Self::RetireConnectionId(it.int()?),
            0x1a => Self::PathChallenge(it.take(8)?.try_into().ok()?),
            0x1b => Self::PathResponse(it.take(8)?.try_into().ok()?),
            0x1c => Self::Close(it.int().zip(it.int())?.0, it.counted()?),
            0x1d => Self::ApplicationClose(it.int()?, it.counted()?),
            0x1e => Self::HandshakeDone,
            0x1f => Self::ImmediateAck,
            0xaf => Self::AckFrequency([it.int()?, it.int()?, it.int()?, it.int()?]),
            0x2c57 => Self::Parity(it.counted()?),
            0x2c58 => Self::Timestamp(it.int()?),
            0x3e75 => Self::PathAbandon(it.int()?, it.int()?),
            0x3e76 => Self::PathBackup(it.int()?, it.int()?),
            0x3e77 => Self::PathAvailable(it.int()?, it.int()?),
            0x3e7a => Self::MaxPathId(it.int()?),
            0x3e7b => Self::PathsBlocked(it.int()?),
            0x3e7c => Self::PathIdsBlocked(it.int()?, it.int()?),
            _ => {
                let (_, plain) = PATH_FORMS.iter().find(|(form, _)| *form == kind)?;
                Self::OnPath(it.int()?, Self::decode_fields((*plain).into(), it)?.into())
            }
        })
    }
}

pub(crate) struct Cursor<'a>(pub(crate) &'a [u8]);

impl Cursor<'_> {
    pub(crate) fn take(&mut self, len: usize) -> Option<Vec<u8>> {
        Some(self.0.split_off(..len)?.to_vec())
    }

    pub(crate) fn int(&mut self) -> Option<u64> {
        let (first, rest) = self.0.split_off(..1 << (self.0.first()? >> 6))?.split_first()?;
        Some(rest.iter().fold(u64::from(first & 0x3f), |value, byte| value << 8 | u64::from(*byte)))
    }

    pub(crate) fn counted(&mut self) -> Option<Vec<u8>> {
        let len = self.int()?;
        self.take(len as usize)
    }

    pub(crate) fn id(&mut self) -> Option<Vec<u8>> {
        let len = self.take(1)?[0];
        self.take(len.into())
    }
}

/// What every long header starts with.
pub(crate) fn long_header(first: u8, version: u32, destination: &[u8], source: &[u8]) -> Vec<u8> {
    let lens = [destination.len() as u8, source.len() as u8];
    [&[first], &version.to_be_bytes()[..], &lens[..1], destination, &lens[1..], source].concat()
}

/// A Retry packet that answers an Initial packet for `original` (RFC 9001 section 5.8).
pub(crate) fn retry(original: &[u8], destination: &[u8], source: &[u8], token: &[u8]) -> Vec<u8> {
    use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
    let key = UnboundKey::new(&AES_128_GCM, &0xbe0c690b9f66575a1d766b54e368c84e_u128.to_be_bytes()).unwrap();
    let nonce =
        Nonce::try_assume_unique_for_key(&0x461599d35d632bf2239825bb_u128.to_be_bytes()[4..]).unwrap();
    let packet = [&long_header(0xf5, 1, destination, source), token].concat();
    let covered = Aad::from([&[original.len() as u8], original, &packet].concat());
    let tag = LessSafeKey::new(key).seal_in_place_separate_tag(nonce, covered, &mut []).unwrap();
    [&packet, tag.as_ref()].concat()
}

/// Transport parameters, as identifiers and values.
#[derive(Debug, Clone, Default)]
pub(crate) struct Parameters(pub(crate) Vec<(u64, Vec<u8>)>);

impl Parameters {
    pub(crate) fn remove(&mut self, id: u64) {
        self.0.retain(|(other, _)| *other != id);
    }

    pub(crate) fn set_bytes(&mut self, id: u64, value: &[u8]) {
        self.remove(id);
        self.0.push((id, value.to_vec()));
    }

    pub(crate) fn set(&mut self, id: u64, value: u64) {
        self.set_bytes(id, &varints(&[value]));
    }

    pub(crate) fn bytes(&self, id: u64) -> Option<&[u8]> {
        self.0.iter().find(|(other, _)| *other == id).map(|(_, value)| &value[..])
    }

    pub(crate) fn get(&self, id: u64) -> Option<u64> {
        Cursor(self.bytes(id)?).int()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        self.0
            .iter()
            .flat_map(|(id, value)| [varints(&[*id, value.len() as u64]), value.clone()].concat())
            .collect()
    }

    pub(crate) fn decode(encoded: &[u8]) -> Self {
        let mut rest = Cursor(encoded);
        Self(std::iter::from_fn(|| rest.int().zip(rest.counted())).collect())
    }
}
