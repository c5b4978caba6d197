//! Encoder and decoder instructions (RFC 9204 sections 4.3 and 4.4).

use super::primitive::{Literal, Reader, put_integer, put_string};
use crate::index::Relative;
use crate::static_table::StaticIndex;
use crate::{Fault, StreamId};

/// An instruction on the encoder stream. Strings are `&[u8]` to write and [`Literal`] when read.
#[derive(Debug)]
pub(crate) enum EncoderInstruction<S> {
    SetCapacity(u64),
    Insert { name: Name<S>, value: S },
    Duplicate(Relative),
}

/// Where an insert takes its name from.
#[derive(Debug)]
pub(crate) enum Name<S> {
    Static(StaticIndex),
    Dynamic(Relative),
    Literal(S),
}

impl EncoderInstruction<&[u8]> {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::SetCapacity(capacity) => put_integer(out, 0b0010_0000, 5, *capacity),
            Self::Duplicate(index) => put_integer(out, 0, 5, index.0),
            Self::Insert { name, value } => {
                match name {
                    Name::Static(index) => put_integer(out, 0b1100_0000, 6, index.get()),
                    Name::Dynamic(index) => put_integer(out, 0b1000_0000, 6, index.0),
                    Name::Literal(name) => put_string(out, 0b0100_0000, 6, name),
                }
                put_string(out, 0, 8, value);
            }
        }
    }
}

impl<'a> EncoderInstruction<Literal<'a>> {
    /// Reads an instruction for a table of `capacity` bytes.
    pub(crate) fn read(input: &mut Reader<'a>, capacity: usize) -> Result<Self, Fault> {
        let (name, spelled) = match input.peek()? {
            0b1100_0000.. => {
                (Name::Static(StaticIndex::new(input.integer(6)?).ok_or(Fault::NoSuchEntry)?), 0)
            }
            0b1000_0000.. => (Name::Dynamic(Relative(input.integer(6)?)), 0),
            0b0100_0000.. => {
                let name = input.string_within(6, capacity)?;
                (Name::Literal(name), name.min_len())
            }
            0b0010_0000.. => return Ok(Self::SetCapacity(input.integer(5)?)),
            _ => return Ok(Self::Duplicate(Relative(input.integer(5)?))),
        };
        Ok(Self::Insert { name, value: input.string_within(8, capacity - spelled)? })
    }
}

/// An instruction on the decoder stream.
#[derive(Debug, Clone, Copy)]
pub(crate) enum DecoderInstruction {
    SectionAcknowledgment(StreamId),
    StreamCancellation(StreamId),
    InsertCountIncrement(u64),
}

impl DecoderInstruction {
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::SectionAcknowledgment(stream) => put_integer(out, 0b1000_0000, 7, stream.0),
            Self::StreamCancellation(stream) => put_integer(out, 0b0100_0000, 6, stream.0),
            Self::InsertCountIncrement(increment) => put_integer(out, 0, 6, increment),
        }
    }

    pub(crate) fn read(input: &mut Reader<'_>) -> Result<Self, Fault> {
        Ok(match input.peek()? {
            0b1000_0000.. => Self::SectionAcknowledgment(StreamId(input.integer(7)?)),
            0b0100_0000.. => Self::StreamCancellation(StreamId(input.integer(6)?)),
            _ => Self::InsertCountIncrement(input.integer(6)?),
        })
    }
}
