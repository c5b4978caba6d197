//! Turns a compact block back into a header list.

use bytes::Bytes;

use super::bits::BitReader;
use super::header::{Form, Header};
use super::id::{Echoes, FIRST_COUNTER_SCALE, IdForm, NEXT_COUNTER_SCALE, Origin};
use super::layout::{self, LITERAL, Line, read_variant};
use super::literal;
use super::pattern::{Hole, LENGTH_SCALE, Pattern};
use super::table::{Column, Entry, Slot, Table};
use crate::field::ENTRY_OVERHEAD;
use crate::minter::Key;
use crate::{Error, Fault, Field};

/// Enough that the buffer for a value seldom has to grow.
const USUAL_TEXT_BYTES: usize = 256;

/// Decodes a block into at most `room` bytes of fields.
pub(crate) fn decode(
    block: &[u8],
    header: Header,
    table: Option<&Table>,
    room: usize,
) -> Result<Vec<Field>, Error> {
    let mut decoding = Decoding {
        input: BitReader::new(block),
        table: table.filter(|_| header.uses_table()),
        room,
        text: Vec::new(),
        echoes: Echoes::default(),
        counter: None,
    };
    // Inside a block, only the limit on the list can make something too large.
    decoding.fields(header).map_err(|fault| match fault {
        Fault::EntryTooLarge => Error::SectionTooLarge,
        fault => Error::Block(fault),
    })
}

struct Decoding<'a> {
    input: BitReader<'a>,
    table: Option<&'a Table>,
    /// What is left of the limit on the list's size. It is checked after each hole and piece.
    room: usize,
    /// The value being built.
    text: Vec<u8>,
    echoes: Echoes,
    /// The key and counter of the latest minted identifier.
    counter: Option<(Key, u64)>,
}

impl<'a> Decoding<'a> {
    fn fields(&mut self, header: Header) -> Result<Vec<Field>, Fault> {
        self.input.skip(header.bits())?;
        let limit = self.room / ENTRY_OVERHEAD;
        let lines = match header.form {
            Form::Detached | Form::Listed => layout::read_listed(&mut self.input, limit)?,
            Form::Template(variant) => match self.entry(Column::TEMPLATES.slot(variant))? {
                Entry::Template(template) => layout::read_edits(template, &mut self.input, limit)?,
                _ => return Err(Fault::NoSuchEntry),
            },
        };
        let mut fields = Vec::with_capacity(lines.len());
        for line in lines {
            let field = self.field(line)?;
            self.room = self.room.checked_sub(field.size()).ok_or(Fault::EntryTooLarge)?;
            fields.push(field);
        }
        self.input.finish().map(|()| fields)
    }

    #[inline]
    fn field(&mut self, line: Line) -> Result<Field, Fault> {
        let Some(column) = line.column else {
            return Ok(Field::decoded(self.literal()?, self.literal()?, line.never_index));
        };
        let Entry::Name(name) = self.entry(column.name())? else { return Err(Fault::NoSuchEntry) };
        let value = match (line.variant, self.entry(column.slot(line.variant))?) {
            (LITERAL, _) => self.literal()?,
            (_, Entry::Value(pattern)) if pattern.is_constant() => pattern.text.clone(),
            (_, Entry::Value(pattern)) => self.fill(pattern)?,
            _ => return Err(Fault::NoSuchEntry),
        };
        Ok(Field::decoded(name.clone(), value, line.never_index))
    }

    fn literal(&mut self) -> Result<Bytes, Fault> {
        self.text.clear();
        literal::read(&mut self.input, &mut self.text, self.room)?;
        Ok(Bytes::copy_from_slice(&self.text))
    }

    fn fill(&mut self, pattern: &Pattern) -> Result<Bytes, Fault> {
        self.text.clear();
        self.text.reserve(USUAL_TEXT_BYTES);
        for (text, hole) in pattern.parts() {
            self.text.extend_from_slice(text);
            self.hole(hole)?;
            if self.text.len() > self.room {
                return Err(Fault::EntryTooLarge);
            }
        }
        self.text.extend_from_slice(pattern.tail());
        Ok(Bytes::copy_from_slice(&self.text))
    }

    fn hole(&mut self, hole: Hole) -> Result<(), Fault> {
        match hole {
            Hole::Number { format, base, scale } => {
                format.spell(base.wrapping_add_signed(self.input.near(scale)?), &mut self.text)
            }
            Hole::Id(form) => {
                let id = form.narrow(self.id(form)?);
                self.echoes.push(id, form);
                form.spell(id, &mut self.text)
            }
            Hole::Run { .. } if hole.is_wordy_run() && self.input.flag()? => {
                let Entry::Value(word) = self.word()? else { return Err(Fault::NoSuchEntry) };
                self.text.extend_from_slice(&word.text);
                Ok(())
            }
            Hole::Run { alphabet, len, fixed } => {
                let difference = if fixed { 0 } else { self.input.near(LENGTH_SCALE)? };
                let len =
                    usize::try_from(difference.saturating_add(len.into())).map_err(|_| Fault::Malformed)?;
                alphabet.read(len, &mut self.input, &mut self.text)
            }
        }
    }

    fn id(&mut self, form: IdForm) -> Result<u128, Fault> {
        match Origin::read(self.counter.is_some(), &mut self.input)? {
            Origin::Fresh => form.read(&mut self.input),
            Origin::Echo => self.echoes.read(form, &mut self.input),
            Origin::Word => match self.word()? {
                Entry::Id(id) => Ok(u128::from_be_bytes(*id)),
                _ => Err(Fault::NoSuchEntry),
            },
            Origin::Minted => {
                let (key, from, difference) = match self.counter {
                    Some((key, counter)) if self.input.flag()? => {
                        (key, counter, self.input.near(NEXT_COUNTER_SCALE)?)
                    }
                    Some((key, counter)) => (key, counter, 1),
                    None => {
                        let slot = Column::KEYS.slot(self.input.take(1)? as u8);
                        let &Entry::Key(key, base) = self.entry(slot)? else {
                            return Err(Fault::NoSuchEntry);
                        };
                        (key, base, self.input.near(FIRST_COUNTER_SCALE)?)
                    }
                };
                let counter = from.wrapping_add_signed(difference);
                self.counter = Some((key, counter));
                Ok(key.id(counter))
            }
        }
    }

    fn word(&mut self) -> Result<&'a Entry, Fault> {
        let variant = read_variant(&mut self.input)?;
        self.entry(Column::WORDS.slot(variant))
    }

    #[inline]
    fn entry(&self, slot: Slot) -> Result<&'a Entry, Fault> {
        self.table.and_then(|table| table.get(slot)).map(|stored| &stored.entry).ok_or(Fault::NoSuchEntry)
    }
}
