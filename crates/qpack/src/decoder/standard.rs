//! What standard instructions and field lines mean to a decoder.

use bytes::Bytes;

use crate::index::{Absolute, Relative};
use crate::list::{List, Text};
use crate::table::{Entry, Table};
use crate::wire::instruction::{EncoderInstruction, Name};
use crate::wire::primitive::{Literal, Reader};
use crate::wire::section::{Line, Prefix, Source};
use crate::{Error, Fault, Field, Limits};

/// Reads one encoder instruction and carries it out (RFC 9204 section 4.3).
pub(super) fn apply(input: &mut Reader<'_>, table: &mut Table, limits: &Limits) -> Result<(), Fault> {
    let existing = |index: Relative| {
        table.insert_count().before(index).and_then(|index| table.get(index)).ok_or(Fault::NoSuchEntry)
    };
    let entry = match EncoderInstruction::read(input, table.capacity())? {
        EncoderInstruction::SetCapacity(capacity) if capacity <= limits.table_bytes as u64 => {
            table.set_capacity(capacity as usize);
            return Ok(());
        }
        EncoderInstruction::SetCapacity(_) => return Err(Fault::CapacityTooLarge),
        EncoderInstruction::Duplicate(index) => existing(index)?.clone(),
        EncoderInstruction::Insert { name, value } => {
            let name = match name {
                Name::Static(index) => Bytes::from_static(index.name()),
                Name::Dynamic(index) => existing(index)?.name.clone(),
                Name::Literal(name) => name.decode()?,
            };
            Entry { name, value: value.decode()? }
        }
    };
    table.insert(entry).map(drop)
}

/// Decodes the lines of a block into at most `room` bytes of fields.
pub(super) fn decode(lines: &[u8], prefix: Prefix, table: &Table, room: usize) -> Result<Vec<Field>, Error> {
    let mut block = Block { input: Reader(lines), prefix, table, list: List::new(room) };
    block.list.reserve(lines.len().min(USUAL_FIELDS));
    while !block.input.0.is_empty() {
        let (name, value, never_index) = block.field().map_err(Error::Block)?;
        block.list.push(name, value, never_index)?;
    }
    Ok(block.list.finish())
}

/// The value of the only line called `wanted`.
pub(super) fn peek(lines: &[u8], prefix: Prefix, table: &Table, wanted: &[u8]) -> Option<Bytes> {
    let (mut input, mut found, mut spelled) = (Reader(lines), None, Vec::new());
    let look_up = |source| match source {
        Source::Static(index) => Some((index.name(), index.value())),
        Source::Dynamic(index) => entry(table, prefix, index).ok().map(|it| (&it.name[..], &it.value[..])),
    };
    while !input.0.is_empty() {
        let value = match Line::read(&mut input, prefix.base).ok()? {
            Line::Indexed(source) => match look_up(source)? {
                (name, value) if name == wanted => Bytes::copy_from_slice(value),
                _ => continue,
            },
            Line::NameReference { name, value, .. } if look_up(name)?.0 == wanted => value.decode().ok()?,
            Line::Literal { name, value, .. } if name.is(wanted, &mut spelled) => value.decode().ok()?,
            _ => continue,
        };
        if found.replace(value).is_some() {
            return None;
        }
    }
    found
}

/// Section 2.2.3.
#[inline]
fn entry(table: &Table, prefix: Prefix, index: Absolute) -> Result<&Entry, Fault> {
    table.get(index).filter(|_| prefix.required.includes(index)).ok_or(Fault::NoSuchEntry)
}

const USUAL_FIELDS: usize = 28;

struct Block<'a> {
    input: Reader<'a>,
    prefix: Prefix,
    table: &'a Table,
    list: List,
}

impl Block<'_> {
    /// The next name and value, and whether they must never be indexed.
    #[inline]
    fn field(&mut self) -> Result<(Text, Text, bool), Fault> {
        Ok(match Line::read(&mut self.input, self.prefix.base)? {
            Line::Indexed(Source::Static(index)) => {
                (Text::fixed(index.name()), Text::fixed(index.value()), false)
            }
            Line::Indexed(Source::Dynamic(index)) => {
                let entry = entry(self.table, self.prefix, index)?;
                (Text::Shared(entry.name.clone()), Text::Shared(entry.value.clone()), false)
            }
            Line::NameReference { name, value, never_index } => {
                let name = match name {
                    Source::Static(index) => Text::fixed(index.name()),
                    Source::Dynamic(index) => {
                        Text::Shared(entry(self.table, self.prefix, index)?.name.clone())
                    }
                };
                (name, self.spell(value)?, never_index)
            }
            Line::Literal { name, value, never_index } => {
                (self.spell(name)?, self.spell(value)?, never_index)
            }
        })
    }

    #[inline]
    fn spell(&mut self, literal: Literal<'_>) -> Result<Text, Fault> {
        literal.spell(self.list.text()).map(Text::Spelled)
    }
}
