//! HTTP/3 frames (RFC 9114 section 7), read from a stream in whatever pieces it arrives.

use std::mem;

use bytes::{BufMut, Bytes};

use crate::burst::Guess;
use crate::error::{Code, ConnectionError};
use crate::quic::{Quic, ReadError, Reader, StreamId, put_varint};

pub(crate) const DATA: u64 = 0x00;
pub(crate) const HEADERS: u64 = 0x01;
pub(crate) const CANCEL_PUSH: u64 = 0x03;
pub(crate) const SETTINGS: u64 = 0x04;
pub(crate) const PUSH_PROMISE: u64 = 0x05;
pub(crate) const GOAWAY: u64 = 0x07;
pub(crate) const MAX_PUSH_ID: u64 = 0x0d;
/// RFC 9218 section 7.2.
pub(crate) const PRIORITY_UPDATE: u64 = 0xf0700;
pub(crate) const PRIORITY_UPDATE_PUSH: u64 = 0xf0701;
/// Ours: the server will go away, and another serves its address already.
pub(crate) const REDIAL: u64 = 0x4c5721;
/// Ours: whether the server is so short of time that its client is to keep to a ration.
pub(crate) const RATION: u64 = 0x4c5722;
/// Ours, before a request's HEADERS and empty: the client's [`Guess`]. A server that does not know them skips them.
const SEEMS_INTERACTIVE: u64 = 0x1c55;
const SEEMS_BULK: u64 = 0x1c56;

// Stream types (RFC 9114 section 6.2, RFC 9204 section 4.2).
pub(crate) const CONTROL_STREAM: u8 = 0x00;
pub(crate) const PUSH_STREAM: u8 = 0x01;
pub(crate) const ENCODER_STREAM: u8 = 0x02;
pub(crate) const DECODER_STREAM: u8 = 0x03;

/// The most that is read at once. What has been read no longer counts against the window, so a reader that then
/// stalls must not be left holding all of it.
const PIECE_BYTES: u64 = 16 * 1024;

/// Whether a frame type has a meaning, or is one of HTTP/2's that section 7.2.8 bans. Others are skipped.
fn is_defined(kind: u64) -> bool {
    matches!(kind, 0x00..=0x09 | MAX_PUSH_ID | PRIORITY_UPDATE | PRIORITY_UPDATE_PUSH | REDIAL | RATION)
}

pub(crate) fn put_header(out: &mut impl BufMut, kind: u64, length: usize) {
    put_varint(kind, out);
    put_varint(length as u64, out);
}

/// A frame's header, and so much of its payload, in memory of just their size.
pub(crate) fn start(kind: u64, length: usize, payload: &[u8]) -> Bytes {
    let mut header = [0; 16];
    let mut rest = &mut header[..];
    put_header(&mut rest, kind, length);
    let end = 16 - rest.len();
    [&header[..end], payload].concat().into()
}

/// The frame that tells a server of `guess`.
pub(crate) fn of_guess(guess: Guess) -> &'static [u8] {
    const fn empty(kind: u64) -> [u8; 3] {
        [0x40 | (kind >> 8) as u8, kind as u8, 0]
    }
    match guess {
        Guess::Interactive => &const { empty(SEEMS_INTERACTIVE) },
        Guess::Bulk => &const { empty(SEEMS_BULK) },
    }
}

/// Takes one integer off the front of a frame's payload.
pub(crate) fn take_varint(payload: &mut &[u8]) -> Result<u64, ConnectionError> {
    let mut rest = Reader(payload);
    let value = rest.varint();
    *payload = rest.0;
    value
        .ok_or_else(|| ConnectionError::violation(Code::FRAME_ERROR, "a frame ends inside one of its fields"))
}

/// Why a read gave nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Halt {
    /// The next bytes have not arrived.
    Pending,
    /// The stream ended between frames.
    Finished,
    /// The stream ended inside a frame.
    Truncated,
    Reset(Code),
}

/// Stream bytes, in order.
pub(crate) trait Source {
    /// Gives between 1 and `max` bytes.
    fn read(&mut self, max: usize) -> Result<Bytes, Halt>;

    /// Gives one byte.
    fn byte(&mut self) -> Result<u8, Halt> {
        Ok(self.read(1)?[0])
    }
}

/// The receiving half of a QUIC stream.
pub(crate) struct Incoming<'a>(pub(crate) &'a mut Quic, pub(crate) StreamId);

impl Source for Incoming<'_> {
    fn read(&mut self, max: usize) -> Result<Bytes, Halt> {
        self.0.read(self.1, max)?.ok_or(Halt::Finished)
    }

    fn byte(&mut self) -> Result<u8, Halt> {
        let byte = self.0.peek(self.1)?.ok_or(Halt::Finished)?[0];
        self.0.consume(self.1, 1);
        Ok(byte)
    }
}

impl From<ReadError> for Halt {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Blocked => Self::Pending,
            ReadError::Reset(code) => Self::Reset(code.into()),
        }
    }
}

/// One variable-length integer, which may arrive a byte at a time.
#[derive(Debug, Default)]
pub(crate) struct VarintReader {
    value: u64,
    missing: usize,
}

impl VarintReader {
    pub(crate) fn read(&mut self, source: &mut impl Source) -> Result<u64, Halt> {
        if self.missing == 0 {
            let first = source.byte()?;
            self.value = u64::from(first & 0x3f);
            self.missing = (1 << (first >> 6)) - 1;
        }
        while self.missing > 0 {
            self.value = self.value << 8 | u64::from(source.byte().map_err(inside_frame)?);
            self.missing -= 1;
        }
        Ok(self.value)
    }
}

/// The frame at the front of a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Frame {
    pub(crate) kind: u64,
    pub(crate) length: u64,
}

/// Splits a stream into frames. It never reads ahead, so what is not asked for keeps its flow-control credit.
#[derive(Debug, Default)]
pub(crate) struct FrameReader {
    varint: VarintReader,
    kind: Option<u64>,
    length: Option<u64>,
    remaining: u64,
    gathered: Vec<u8>,
    /// What the frames that have been skipped say of the request.
    pub(crate) guess: Option<Guess>,
}

impl FrameReader {
    /// The next frame of a defined type. It stays in front until its payload has been read.
    pub(crate) fn peek(&mut self, source: &mut impl Source) -> Result<Frame, Halt> {
        loop {
            let frame = self.peek_any(source)?;
            match frame.kind {
                kind if is_defined(kind) => return Ok(frame),
                SEEMS_INTERACTIVE => self.guess = Some(Guess::Interactive),
                SEEMS_BULK => self.guess = Some(Guess::Bulk),
                _ => {}
            }
            self.piece(source, usize::MAX)?;
        }
    }

    /// As [`Self::peek`], for the one place where an unknown type matters: the start of the control stream.
    pub(crate) fn peek_any(&mut self, source: &mut impl Source) -> Result<Frame, Halt> {
        let kind = match self.kind {
            Some(kind) => kind,
            None => *self.kind.insert(self.varint.read(source)?),
        };
        let length = match self.length {
            Some(length) => length,
            None => {
                self.remaining = self.varint.read(source).map_err(inside_frame)?;
                *self.length.insert(self.remaining)
            }
        };
        Ok(Frame { kind, length })
    }

    /// The next piece of the front frame's payload, of at most `max` bytes. It is empty only if the frame is.
    pub(crate) fn piece(&mut self, source: &mut impl Source, max: usize) -> Result<Bytes, Halt> {
        let piece = match self.remaining {
            0 => Bytes::new(),
            remaining => source.read(max.min(remaining.min(PIECE_BYTES) as usize)).map_err(inside_frame)?,
        };
        self.remaining -= piece.len() as u64;
        if self.remaining == 0 {
            (self.kind, self.length) = (None, None);
        }
        Ok(piece)
    }

    /// The front frame's whole payload. The caller has checked its length against a limit.
    pub(crate) fn payload(&mut self, source: &mut impl Source) -> Result<Bytes, Halt> {
        loop {
            let piece = self.piece(source, usize::MAX)?;
            let last = self.kind.is_none();
            if last && self.gathered.is_empty() {
                return Ok(piece);
            }
            // No spare capacity: these bytes are charged to the connection's window one for one.
            self.gathered.reserve_exact(piece.len());
            self.gathered.extend_from_slice(&piece);
            if last {
                return Ok(mem::take(&mut self.gathered).into());
            }
        }
    }

    /// Memory taken by a payload that has partly arrived.
    pub(crate) fn held(&self) -> usize {
        self.gathered.capacity()
    }
}

fn inside_frame(halt: Halt) -> Halt {
    if halt == Halt::Finished { Halt::Truncated } else { halt }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Gives at most `step` bytes a read, and has nothing on every other read.
    struct Trickle {
        bytes: Bytes,
        step: usize,
        dry: bool,
    }

    impl Source for Trickle {
        fn read(&mut self, max: usize) -> Result<Bytes, Halt> {
            self.dry = !self.dry;
            match self.bytes.len().min(max).min(self.step) {
                _ if self.dry => Err(Halt::Pending),
                0 => Err(Halt::Finished),
                size => Ok(self.bytes.split_to(size)),
            }
        }
    }

    fn read_all(wire: Vec<u8>, step: usize) -> (Vec<(u64, Vec<u8>)>, Halt) {
        let mut source = Trickle { bytes: wire.into(), step, dry: false };
        let (mut reader, mut frames) = (FrameReader::default(), Vec::new());
        loop {
            match reader.peek(&mut source).and_then(|frame| Ok((frame.kind, reader.payload(&mut source)?))) {
                Ok((kind, payload)) => frames.push((kind, payload.to_vec())),
                Err(Halt::Pending) => {}
                Err(halt) => return (frames, halt),
            }
        }
    }

    fn write_all(frames: &[(u64, Vec<u8>)]) -> Vec<u8> {
        let mut wire = Vec::new();
        for (kind, payload) in frames {
            put_header(&mut wire, *kind, payload.len());
            wire.extend(payload);
        }
        wire
    }

    fn frame() -> impl Strategy<Value = (u64, Vec<u8>)> {
        (prop_oneof![0..16u64, Just(PRIORITY_UPDATE), 0..1u64 << 62], vec(any::<u8>(), 0..200))
    }

    proptest! {
        #[test]
        fn frames_survive_any_split_and_unknown_ones_are_skipped(
            mut frames in vec(frame(), 0..8),
            step in 1..300usize,
        ) {
            let wire = write_all(&frames);
            frames.retain(|(kind, _)| is_defined(*kind));
            prop_assert_eq!(read_all(wire, step), (frames, Halt::Finished));
        }

        #[test]
        fn a_stream_that_ends_inside_a_frame_is_truncated(frame in frame(), cut in any::<prop::sample::Index>()) {
            let mut wire = write_all(&[frame]);
            wire.truncate(1 + cut.index(wire.len() - 1));
            prop_assert_eq!(read_all(wire, 7), (vec![], Halt::Truncated));
        }
    }
}
