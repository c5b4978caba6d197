//! What standard instructions and field lines mean to a decoder.

use bytes::{Bytes, BytesMut};

use crate::index::{Absolute, Relative};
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
pub(super) fn decode(
    lines: &[u8],
    prefix: Prefix,
    table: &Table,
    mut room: usize,
) -> Result<Vec<Field>, Error> {
    let mut block = Block { input: Reader(lines), prefix, table, texts: BytesMut::new() };
    let mut fields = Vec::with_capacity(lines.len().min(USUAL_FIELDS));
    while !block.input.0.is_empty() {
        let field = block.field().map_err(Error::Block)?;
        room = room.checked_sub(field.size()).ok_or(Error::SectionTooLarge)?;
        fields.push(field);
    }
    Ok(fields)
}

const USUAL_FIELDS: usize = 28;

struct Block<'a> {
    input: Reader<'a>,
    prefix: Prefix,
    table: &'a Table,
    /// All of the literals share one allocation, of which this is the unused part.
    texts: BytesMut,
}

impl<'a> Block<'a> {
    #[inline]
    fn field(&mut self) -> Result<Field, Fault> {
        Ok(match Line::read(&mut self.input, self.prefix.base)? {
            Line::Indexed(Source::Static(index)) => {
                let (name, value) = index.to_bytes();
                Field::new(name, value)
            }
            Line::Indexed(Source::Dynamic(index)) => {
                let entry = self.entry(index)?;
                Field::new(entry.name.clone(), entry.value.clone())
            }
            Line::NameReference { name, value, never_index } => {
                let name = match name {
                    Source::Static(index) => Bytes::from_static(index.name()),
                    Source::Dynamic(index) => self.entry(index)?.name.clone(),
                };
                Field::decoded(name, self.text(value)?, never_index)
            }
            Line::Literal { name, value, never_index } => {
                Field::decoded(self.text(name)?, self.text(value)?, never_index)
            }
        })
    }

    #[inline]
    fn text(&mut self, literal: Literal<'_>) -> Result<Bytes, Fault> {
        literal.decode_in(&mut self.texts, self.input.0.len())
    }

    /// Section 2.2.3.
    #[inline]
    fn entry(&self, index: Absolute) -> Result<&'a Entry, Fault> {
        self.table.get(index).filter(|_| self.prefix.required.includes(index)).ok_or(Fault::NoSuchEntry)
    }
}
