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

const USUAL_FIELDS: usize = 28;

struct Block<'a> {
    input: Reader<'a>,
    prefix: Prefix,
    table: &'a Table,
    list: List,
}

impl<'a> Block<'a> {
    /// The next name and value, and whether they must never be indexed.
    #[inline]
    fn field(&mut self) -> Result<(Text, Text, bool), Fault> {
        Ok(match Line::read(&mut self.input, self.prefix.base)? {
            Line::Indexed(Source::Static(index)) => {
                (Text::fixed(index.name()), Text::fixed(index.value()), false)
            }
            Line::Indexed(Source::Dynamic(index)) => {
                let entry = self.entry(index)?;
                (Text::Shared(entry.name.clone()), Text::Shared(entry.value.clone()), false)
            }
            Line::NameReference { name, value, never_index } => {
                let name = match name {
                    Source::Static(index) => Text::fixed(index.name()),
                    Source::Dynamic(index) => Text::Shared(self.entry(index)?.name.clone()),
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

    /// Section 2.2.3.
    #[inline]
    fn entry(&self, index: Absolute) -> Result<&'a Entry, Fault> {
        self.table.get(index).filter(|_| self.prefix.required.includes(index)).ok_or(Fault::NoSuchEntry)
    }
}
