//! Decodes each header block of an HTTP/2 connection, and hands it on as plain literals.
//!
//! A path cannot be changed in place, since the client's table would then differ from h2's.

use bytes::BytesMut;
use larkwire_h3::qpack::hpack::{Decoder, put_literal};

use super::{RAW_TARGET, Rewrite, Step};
use crate::server::target;

// RFC 9113 sections 3.4, 4.1, 4.2, 6.2 and 6.10.
const PREFACE_BYTES: u64 = 24;
const FRAME_HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16_384;
const HEADERS: u8 = 0x1;
const CONTINUATION: u8 = 0x9;
const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
const FIELD_OVERHEAD: usize = 32;
/// A reference to entry 0, at which h2 ends the connection with the proper GOAWAY.
const BAD_BLOCK: [u8; 1] = [0x80];

pub(in crate::server::tcp) struct Http2 {
    section_limit: usize,
    is_past_preface: bool,
    decoder: Decoder,
    /// A block whose last frame has yet to come.
    open: Option<Block>,
}

struct Block {
    stream: [u8; 4],
    flags: u8,
    bytes: Vec<u8>,
    /// With the frames' headers, so that empty ones count.
    wire_bytes: usize,
}

impl Http2 {
    pub(in crate::server::tcp) fn new(section_limit: usize) -> Self {
        Self { section_limit, is_past_preface: false, decoder: Decoder::default(), open: None }
    }

    /// Takes in a frame of a block. `None` is an error of the connection.
    fn add(&mut self, kind: u8, flags: u8, stream: [u8; 4], mut payload: &[u8]) -> Option<Vec<u8>> {
        let wire_bytes = FRAME_HEADER_BYTES + payload.len();
        let mut block = match self.open.take() {
            Some(block) => Some(block).filter(|block| kind == CONTINUATION && block.stream == stream)?,
            None => {
                let padding = if flags & PADDED == 0 { 0 } else { *payload.split_off_first()? };
                let start = if flags & PRIORITY == 0 { 0 } else { 5 };
                payload = payload.get(start..payload.len().checked_sub(padding.into())?)?;
                Block { stream, flags: flags & END_STREAM, bytes: Vec::new(), wire_bytes: 0 }
            }
        };
        block.bytes.extend_from_slice(payload);
        block.wire_bytes += wire_bytes;
        if block.wire_bytes > 4 * self.section_limit {
            return None;
        }
        if flags & END_HEADERS == 0 {
            self.open = Some(block);
            return Some(Vec::new());
        }
        Some(frames(stream, block.flags, &self.spell_out(&block.bytes)?))
    }

    /// A section past the limit is cut down to one just past it, which h2 answers with 431.
    fn spell_out(&mut self, block: &[u8]) -> Option<Vec<u8>> {
        let (mut literals, mut room, mut raw_target) = (Vec::new(), Some(self.section_limit), None);
        let mut put = |name: &[u8], value: &[u8], never_indexed| {
            let Some(left) = room else { return };
            room = left.checked_sub(name.len() + value.len() + FIELD_OVERHEAD);
            match room {
                Some(_) => put_literal(&mut literals, name, value, never_indexed),
                None => put_literal(&mut literals, b"x", &vec![b'x'; left], false),
            }
        };
        let mut has_path = false;
        let decoded = self.decoder.decode(block, |name, value, never_indexed| {
            let is_path = name == b":path" && !std::mem::replace(&mut has_path, true);
            match is_path.then(|| target::escape(value)).flatten() {
                Some(escaped) => {
                    raw_target = Some(value.to_vec());
                    put(name, escaped.as_bytes(), never_indexed);
                }
                None => put(name, value, never_indexed),
            }
        });
        raw_target.inspect(|raw| put(RAW_TARGET.as_bytes(), raw, false));
        decoded.ok().map(|()| literals)
    }
}

impl Rewrite for Http2 {
    fn step(&mut self, input: &mut BytesMut) -> Step {
        if !std::mem::replace(&mut self.is_past_preface, true) {
            return Step::Pass(PREFACE_BYTES);
        }
        let Some(&[a, b, c, kind, flags, ref stream @ ..]) = input.first_chunk::<FRAME_HEADER_BYTES>() else {
            return Step::NeedMore;
        };
        let (length, stream) = (u32::from_be_bytes([0, a, b, c]) as usize, *stream);
        if length > MAX_FRAME_BYTES {
            return Step::PASS_ALL;
        }
        if kind != HEADERS && self.open.is_none() {
            return Step::Pass((FRAME_HEADER_BYTES + length) as u64);
        }
        if input.len() < FRAME_HEADER_BYTES + length {
            return Step::NeedMore;
        }
        let frame = input.split_to(FRAME_HEADER_BYTES + length);
        let added = self.add(kind, flags, stream, &frame[FRAME_HEADER_BYTES..]);
        Step::Emit(added.unwrap_or_else(|| frames(stream, 0, &BAD_BLOCK)))
    }
}

fn frames(stream: [u8; 4], mut flags: u8, mut block: &[u8]) -> Vec<u8> {
    let (mut frames, mut kind) = (Vec::with_capacity(block.len() + FRAME_HEADER_BYTES), HEADERS);
    loop {
        let (piece, rest) = block.split_at(block.len().min(MAX_FRAME_BYTES));
        frames.extend_from_slice(&(piece.len() as u32).to_be_bytes()[1..]);
        frames.extend([kind, if rest.is_empty() { flags | END_HEADERS } else { flags }]);
        frames.extend(stream);
        frames.extend_from_slice(piece);
        if rest.is_empty() {
            return frames;
        }
        (block, kind, flags) = (rest, CONTINUATION, 0);
    }
}
