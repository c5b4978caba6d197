//! Encoded field sections (RFC 9204 section 4.5).

use super::primitive::{Literal, Reader, put_integer, put_string};
use crate::Fault;
use crate::index::{Absolute, InsertCount, PostBase, Relative};
use crate::static_table::StaticIndex;

/// An entry of either table.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// An entry of the static table.
    Static(StaticIndex),
    /// An entry of the dynamic table.
    Dynamic(Absolute),
}

/// The start of a block (section 4.5.1).
#[derive(Debug, Clone, Copy)]
pub(crate) struct Prefix {
    pub(crate) required: InsertCount,
    pub(crate) base: InsertCount,
}

impl Prefix {
    pub(crate) fn write(self, max_entries: u64, out: &mut Vec<u8>) {
        let Self { required: InsertCount(required), base: InsertCount(base) } = self;
        put_integer(out, 0, 8, if required == 0 { 0 } else { required % (2 * max_entries) + 1 });
        match base.checked_sub(required) {
            Some(delta) => put_integer(out, 0, 7, delta),
            None => put_integer(out, 0b1000_0000, 7, required - base - 1),
        }
    }

    /// Reads a prefix at a decoder that has seen `inserts` inserts.
    pub(crate) fn read(
        input: &mut Reader<'_>,
        max_entries: u64,
        inserts: InsertCount,
    ) -> Result<Self, Fault> {
        let required = match input.integer(8)? {
            0 => 0,
            encoded => unwrap_count(encoded - 1, max_entries, inserts)?.0,
        };
        let base = match (input.peek()?, input.integer(7)?) {
            (0b1000_0000.., delta) => required.checked_sub(delta + 1).ok_or(Fault::NegativeBase)?,
            (_, delta) => required + delta,
        };
        Ok(Self { required: InsertCount(required), base: InsertCount(base) })
    }
}

/// The one count within `reach` of `inserts` that leaves `remainder` modulo twice the reach
/// (section 4.5.1.1). Zero is never sent in this form.
pub(crate) fn unwrap_count(remainder: u64, reach: u64, inserts: InsertCount) -> Result<InsertCount, Fault> {
    let (range, highest) = (2 * reach, inserts.0 + reach);
    if remainder >= range {
        return Err(Fault::BadInsertCount);
    }
    let behind = (highest + range - remainder) % range;
    if behind < highest { Ok(InsertCount(highest - behind)) } else { Err(Fault::BadInsertCount) }
}

/// One field line (sections 4.5.2 to 4.5.6). Strings are `&[u8]` to write and [`Literal`] when read.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Line<S> {
    Indexed(Source),
    NameReference { name: Source, value: S, never_index: bool },
    Literal { name: S, value: S, never_index: bool },
}

impl Line<&[u8]> {
    #[inline]
    pub(crate) fn write(self, base: InsertCount, out: &mut Vec<u8>) {
        match self {
            Self::Indexed(Source::Static(index)) => put_integer(out, 0b1100_0000, 6, index.get()),
            Self::Indexed(Source::Dynamic(index)) => match base.locate(index) {
                Ok(Relative(index)) => put_integer(out, 0b1000_0000, 6, index),
                Err(PostBase(index)) => put_integer(out, 0b0001_0000, 4, index),
            },
            Self::NameReference { name, value, never_index } => {
                let never = u8::from(never_index);
                match name {
                    Source::Static(index) => put_integer(out, 0b0101_0000 | never << 5, 4, index.get()),
                    Source::Dynamic(index) => match base.locate(index) {
                        Ok(Relative(index)) => put_integer(out, 0b0100_0000 | never << 5, 4, index),
                        Err(PostBase(index)) => put_integer(out, never << 3, 3, index),
                    },
                }
                put_string(out, 0, 8, value);
            }
            Self::Literal { name, value, never_index } => {
                put_string(out, 0b0010_0000 | u8::from(never_index) << 4, 4, name);
                put_string(out, 0, 8, value);
            }
        }
    }
}

impl<'a> Line<Literal<'a>> {
    #[inline]
    pub(crate) fn read(input: &mut Reader<'a>, base: InsertCount) -> Result<Self, Fault> {
        let fixed = |index| StaticIndex::new(index).map(Source::Static).ok_or(Fault::NoSuchEntry);
        let before = |index| base.before(Relative(index)).map(Source::Dynamic).ok_or(Fault::NoSuchEntry);
        let after = |index| base.after(PostBase(index)).map(Source::Dynamic).ok_or(Fault::NoSuchEntry);
        let first = input.peek()?;
        let bit = |position: u8| first >> position & 1 == 1;
        let (name, never_index) = match first {
            0b1100_0000.. => return fixed(input.integer(6)?).map(Self::Indexed),
            0b1000_0000.. => return before(input.integer(6)?).map(Self::Indexed),
            0b0100_0000.. if bit(4) => (fixed(input.integer(4)?)?, bit(5)),
            0b0100_0000.. => (before(input.integer(4)?)?, bit(5)),
            0b0010_0000.. => {
                return Ok(Self::Literal {
                    name: input.string(4)?,
                    value: input.string(8)?,
                    never_index: bit(4),
                });
            }
            0b0001_0000.. => return after(input.integer(4)?).map(Self::Indexed),
            _ => (after(input.integer(3)?)?, bit(3)),
        };
        Ok(Self::NameReference { name, value: input.string(8)?, never_index })
    }
}
