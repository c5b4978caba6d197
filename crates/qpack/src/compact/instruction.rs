//! The encoder stream of a connection that uses compact blocks.
//!
//! It opens with a byte that no standard stream can start with. After that an instruction is a
//! removal, or an insert whose length comes first, so that it is parsed only once it is whole.

use super::bits::{BitReader, BitWriter, Sink};
use super::table::{Column, Entry, Slot, Table, Width};
use super::{layout, literal};
use crate::minter::Key;
use crate::wire::primitive::{MAX_INTEGER_BYTES, Reader, put_integer};
use crate::{Fault, Limits};

/// In standard QPACK, a Duplicate of the newest entry: an error while the table is empty.
pub(crate) const OPENING: u8 = 0;
const REMOVAL: u8 = 0b1000_0000;
const BASE_SCALE: u8 = 8;

pub(super) fn write_opening(capacity: usize, out: &mut Vec<u8>) {
    out.push(OPENING);
    put_integer(out, 0, 8, capacity as u64);
}

pub(crate) fn read_opening(input: &mut Reader<'_>, limits: &Limits) -> Result<Table, Fault> {
    input.byte()?;
    match usize::try_from(input.integer(8)?) {
        Ok(capacity) if capacity <= limits.table_bytes => Ok(Table::new(capacity, Width::of(capacity))),
        _ => Err(Fault::CapacityTooLarge),
    }
}

pub(super) fn write_removal(slot: Slot, out: &mut Vec<u8>) {
    let (low, high) = slot.code();
    out.extend([REMOVAL | low, high]);
}

/// Writes an insert without its length. `name` is that of the slot's column.
pub(super) fn write_insert_body(slot: Slot, name: &[u8], entry: &Entry, out: &mut impl Sink) {
    let (low, high) = slot.code();
    out.put(low.into(), Column::BITS);
    out.golomb(high.into(), 1);
    if slot.column == Column::WORDS {
        out.flag(matches!(entry, Entry::Id(_)));
    }
    match entry {
        Entry::Name(name) => literal::write_name(name, out),
        Entry::Value(pattern) => literal::write_pattern(name, pattern, out),
        Entry::Template(template) => layout::write_template(template, out),
        Entry::Id(id) => {
            let id = u128::from_be_bytes(*id);
            out.flag(id >> 64 > 0);
            out.wide(id, if id >> 64 > 0 { 128 } else { 64 });
        }
        Entry::Key(key, base) => {
            out.wide(u128::from_be_bytes(key.0), 128);
            out.near(*base as i64, BASE_SCALE);
        }
    }
}

/// Writes an insert, unless it would be longer than a decoder accepts.
pub(super) fn write_insert(
    table: &Table,
    slot: Slot,
    name: &[u8],
    entry: &Entry,
    out: &mut Vec<u8>,
) -> Option<()> {
    let mut body = Vec::new();
    let mut bits = BitWriter::new(&mut body);
    write_insert_body(slot, name, entry, &mut bits);
    bits.finish();
    (body.len() <= table.capacity()).then(|| {
        put_integer(out, 0, 7, body.len() as u64);
        out.append(&mut body);
    })
}

pub(crate) fn longest_instruction(capacity: usize) -> usize {
    MAX_INTEGER_BYTES + capacity
}

/// Reads one instruction and carries it out.
pub(crate) fn apply(input: &mut Reader<'_>, table: &mut Table) -> Result<(), Fault> {
    if input.peek()? >= REMOVAL {
        let slot = Slot::from_code(input.byte()? - REMOVAL, input.byte()?);
        return table.remove(slot).map(drop).ok_or(Fault::NoSuchEntry);
    }
    let len = usize::try_from(input.integer(7)?).ok().filter(|&len| len <= table.capacity());
    let body = input.take(len.ok_or(Fault::EntryTooLarge)?)?;
    let (slot, entry) = read_insert_body(&mut BitReader::new(body), table.capacity())
        .map_err(|fault| if fault == Fault::Truncated { Fault::Malformed } else { fault })?;
    table.insert(slot, entry).map(drop)
}

fn read_insert_body(input: &mut BitReader<'_>, room: usize) -> Result<(Slot, Entry), Fault> {
    let low = input.take(Column::BITS)? as u8;
    let slot = Slot::from_code(low, input.golomb(1)?.try_into().map_err(|_| Fault::NoSuchEntry)?);
    let text = |input: &mut BitReader<'_>| {
        let mut text = Vec::new();
        literal::read(input, &mut text, room).map(|()| text)
    };
    let entry = match slot.column {
        Column::TEMPLATES => Entry::Template(layout::read_template(input)?),
        Column::KEYS => Entry::Key(Key(input.wide(128)?.to_be_bytes()), input.near(BASE_SCALE)? as u64),
        Column::WORDS if input.flag()? => {
            let bits = if input.flag()? { 128 } else { 64 };
            Entry::Id(input.wide(bits)?.to_be_bytes())
        }
        Column::WORDS => Entry::Value(super::pattern::Pattern::constant(&text(input)?)),
        _ if slot.variant == 0 => Entry::name(&text(input)?),
        _ => Entry::Value(literal::read_pattern(input, room)?),
    };
    input.finish().map(|()| (slot, entry))
}
