//! Turns a compact block back into a header list.

use std::borrow::Cow;

use super::bits::BitReader;
use super::header::{Form, Header};
use super::id::{Echoes, FIRST_COUNTER_SCALE, IdForm, NEXT_COUNTER_SCALE, Origin};
use super::layout::{self, LITERAL, Line, read_variant};
use super::literal;
use super::pattern::{Hole, LENGTH_SCALE, Pattern};
use super::table::{Column, Entry, Slot, Table};
use crate::field::ENTRY_OVERHEAD;
use crate::list::{List, Text};
use crate::minter::Key;
use crate::{Error, Fault, Field};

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
        list: List::new(room),
        echoes: Echoes::default(),
        counter: None,
    };
    // Inside a block, only the limit on the list can make something too large.
    let error = |fault| match fault {
        Fault::EntryTooLarge => Error::SectionTooLarge,
        fault => Error::Block(fault),
    };
    for line in decoding.lines(header).map_err(error)? {
        let (name, value) = decoding.field(line).map_err(error)?;
        decoding.list.push(name, value, line.never_index)?;
    }
    decoding.input.finish().map_err(error)?;
    Ok(decoding.list.finish())
}

struct Decoding<'a> {
    input: BitReader<'a>,
    table: Option<&'a Table>,
    /// Its limit is checked after each hole and piece.
    list: List,
    echoes: Echoes,
    /// The key and counter of the latest minted identifier.
    counter: Option<(Key, u64)>,
}

impl<'a> Decoding<'a> {
    /// Reads the layout, and makes room for its fields.
    fn lines(&mut self, header: Header) -> Result<Vec<Line>, Fault> {
        self.input.skip(header.bits())?;
        let limit = self.list.room() / ENTRY_OVERHEAD;
        let lines = match header.form {
            Form::Detached | Form::Listed => layout::read_listed(&mut self.input, limit)?,
            Form::Template(variant) => match self.entry(Column::TEMPLATES.slot(variant))? {
                Entry::Template(template) => layout::read_edits(template, &mut self.input, limit)?,
                _ => return Err(Fault::NoSuchEntry),
            },
        };
        self.list.reserve(lines.len());
        Ok(lines)
    }

    /// Texts are copied out of the table. Sharing them would take a reference count for each entry, which on
    /// an edge costs memory for every client and a cache miss for every field.
    #[inline]
    fn field(&mut self, line: Line) -> Result<(Text, Text), Fault> {
        let Some(column) = line.column else { return Ok((self.literal()?, self.literal()?)) };
        let name = match self.entry(column.name())? {
            Entry::Name(Cow::Borrowed(name)) => Text::fixed(name),
            Entry::Name(Cow::Owned(name)) => self.list.copy(name),
            _ => return Err(Fault::NoSuchEntry),
        };
        let value = match (line.variant, self.entry(column.slot(line.variant))?) {
            (LITERAL, _) => self.literal()?,
            (_, Entry::Value(pattern)) if pattern.is_constant() => self.list.copy(&pattern.text),
            (_, Entry::Value(pattern)) => self.fill(pattern)?,
            _ => return Err(Fault::NoSuchEntry),
        };
        Ok((name, value))
    }

    fn literal(&mut self) -> Result<Text, Fault> {
        let (start, room) = (self.list.text().len(), self.list.room());
        literal::read(&mut self.input, self.list.text(), start.saturating_add(room))?;
        Ok(Text::Spelled(self.list.text().len() - start))
    }

    fn fill(&mut self, pattern: &Pattern) -> Result<Text, Fault> {
        let start = self.list.text().len();
        for (text, hole) in pattern.parts() {
            self.list.text().extend_from_slice(text);
            self.hole(hole)?;
            if self.list.text().len() - start > self.list.room() {
                return Err(Fault::EntryTooLarge);
            }
        }
        self.list.text().extend_from_slice(pattern.tail());
        Ok(Text::Spelled(self.list.text().len() - start))
    }

    fn hole(&mut self, hole: Hole) -> Result<(), Fault> {
        match hole {
            Hole::Number { format, base, scale } => {
                format.spell(base.wrapping_add_signed(self.input.near(scale)?), self.list.text())
            }
            Hole::Id(form) => {
                let id = form.narrow(self.id(form)?);
                self.echoes.push(id, form);
                form.spell(id, self.list.text())
            }
            Hole::Run { .. } if hole.is_wordy_run() && self.input.flag()? => {
                let Entry::Value(word) = self.word()? else { return Err(Fault::NoSuchEntry) };
                self.list.text().extend_from_slice(&word.text);
                Ok(())
            }
            Hole::Run { alphabet, len, fixed } => {
                let difference = if fixed { 0 } else { self.input.near(LENGTH_SCALE)? };
                let len =
                    usize::try_from(difference.saturating_add(len.into())).map_err(|_| Fault::Malformed)?;
                alphabet.read(len, &mut self.input, self.list.text())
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
