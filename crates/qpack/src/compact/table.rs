//! The table of compact blocks, the same at both ends.
//!
//! Entries sit in *slots*, which the encoder names. A slot is a *column* and a *variant*. Most
//! columns belong to one field name: variant 0 holds the name and the others hold its values and
//! patterns, so that picking among them takes a few bits.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::cells::{CellSet, MOST_CELLS};
use super::pattern::{Hole, Pattern};
use crate::Fault;
use crate::chunked_list::ChunkedList;
use crate::index::{Absolute, InsertCount};
use crate::minter::Key;
use crate::static_table::StaticIndex;

pub(super) const VARIANTS: u8 = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Column(pub(super) u16);

impl Column {
    /// The bits of a narrow table's columns. A wider table's further columns take an escape.
    pub(super) const BITS: u32 = 6;
    pub(super) const WIDE_BITS: u32 = 9;
    pub(super) const TEMPLATES: Self = Self(0);
    /// Identifiers and long runs that several values share.
    pub(super) const WORDS: Self = Self(1);
    /// Minting keys.
    pub(super) const KEYS: Self = Self(2);
    const FIRST_FIELD: u16 = 3;

    pub(super) fn is_field(self) -> bool {
        self.0 >= Self::FIRST_FIELD
    }

    pub(super) fn slot(self, variant: u8) -> Slot {
        Slot { column: self, variant }
    }

    pub(super) fn name(self) -> Slot {
        self.slot(0)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Slot {
    pub(super) column: Column,
    pub(super) variant: u8,
}

impl Slot {
    /// As an instruction names it: the column's low bits, and the variant under its high bits.
    pub(super) fn code(self) -> (u8, u8) {
        let Self { column: Column(column), variant } = self;
        ((column % (1 << Column::BITS)) as u8, (column >> Column::BITS) as u8 * VARIANTS + variant)
    }

    pub(super) fn from_code(low: u8, high: u8) -> Self {
        Column(u16::from(low) + (u16::from(high / VARIANTS) << Column::BITS)).slot(high % VARIANTS)
    }
}

/// How many columns a table has. It holds twice as many entries.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Width(u16);

impl Width {
    /// What every decoder of compact blocks takes.
    pub(crate) const NARROW: Self = Self(1 << Column::BITS);

    /// A column for each field that `capacity` could hold, so that bytes run out before slots do.
    pub(crate) fn of(capacity: usize) -> Self {
        Self((capacity / (2 * ENTRY_OVERHEAD)).clamp(Self::NARROW.0.into(), MOST_CELLS / 2) as u16)
    }

    fn entries(self) -> usize {
        2 * usize::from(self.0)
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Entry {
    Name(Cow<'static, [u8]>),
    /// A value or a pattern. In the column of words, a run.
    Value(Pattern),
    Template(Template),
    Id([u8; 16]),
    /// A minting key, and the counter that blocks count from.
    Key(Key, u64),
}

/// A name and one value come to the 32 bytes that QPACK charges for the pair.
pub(super) const ENTRY_OVERHEAD: usize = 16;
const HOLE_BYTES: usize = 8;

impl Entry {
    /// A name from the static table is borrowed from there, which spares each table a copy.
    pub(super) fn name(name: &[u8]) -> Self {
        let borrowed = StaticIndex::with_name(name).first().map(|index| index.name().into());
        Self::Name(borrowed.unwrap_or_else(|| name.to_vec().into()))
    }

    /// What the entry counts for against the capacity.
    pub(super) fn size(&self) -> usize {
        ENTRY_OVERHEAD
            + match self {
                Self::Name(name) => name.len(),
                Self::Value(pattern) => pattern.text.len() + HOLE_BYTES * pattern.holes.len(),
                Self::Template(template) => 2 * template.len(),
                Self::Id(_) => 16,
                Self::Key(..) => 24,
            }
    }

    fn heap_bytes(&self) -> usize {
        match self {
            Self::Name(name) => name.len(),
            Self::Value(pattern) => pattern.text.len() + size_of_val(&*pattern.holes),
            Self::Template(template) => size_of_val(&**template),
            Self::Id(_) | Self::Key(..) => 0,
        }
    }
}

/// An entry in its slot.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Stored {
    pub(super) entry: Entry,
    pub(super) slot: Slot,
    /// The insert that made it. Unlike the slot, this is never used again.
    pub(super) index: Absolute,
    /// A number below [`MOST_CELLS`] that no other present entry has.
    pub(super) cell: u16,
}

/// Finds an entry again, in half the time that its slot would take.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Handle {
    pub(super) index: Absolute,
    pub(super) cell: u16,
}

impl Stored {
    #[inline]
    pub(super) fn handle(&self) -> Handle {
        Handle { index: self.index, cell: self.cell }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Table {
    cells: Cells,
    rows: Rows,
    inserts: InsertCount,
    size: usize,
    occupied: CellSet,
    width: Width,
    capacity: usize,
    /// What the entries own.
    heap_bytes: usize,
}

/// Eight cells fill an allocation of 448 bytes, and seven rows one of 512.
type Cells = ChunkedList<Option<Stored>, 8>;
type Rows = ChunkedList<Row, 7>;

pub(super) type Template = Box<[Forecast]>;

/// One line of a template.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forecast {
    pub(super) column: Column,
    pub(super) variant: u8,
    /// The variant often differs, so each block spends a bit on saying whether it does.
    pub(super) open: bool,
}

/// The cells of one column's variants.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(u8, u16)>", into = "Vec<(u8, u16)>")]
struct Row {
    taken: u32,
    cells: [u16; VARIANTS as usize],
}

impl Row {
    fn put(&mut self, variant: u8, cell: u16) {
        self.taken |= 1 << variant;
        self.cells[usize::from(variant)] = cell;
    }
}

/// Packed, a row is the variants that are taken, each with its cell.
impl From<Row> for Vec<(u8, u16)> {
    fn from(row: Row) -> Self {
        (0..VARIANTS).zip(row.cells).filter(|(variant, _)| row.taken >> variant & 1 == 1).collect()
    }
}

impl From<Vec<(u8, u16)>> for Row {
    fn from(variants: Vec<(u8, u16)>) -> Self {
        let mut row = Self::default();
        variants.into_iter().for_each(|(variant, cell)| row.put(variant, cell));
        row
    }
}

impl Table {
    pub(super) fn new(capacity: usize, width: Width) -> Self {
        let (cells, rows, occupied) = Default::default();
        Self { cells, rows, inserts: InsertCount::ZERO, size: 0, occupied, width, capacity, heap_bytes: 0 }
    }

    pub(super) fn field_columns(&self) -> impl Iterator<Item = Column> + use<> {
        (Column::FIRST_FIELD..self.width.0).map(Column)
    }

    pub(crate) fn insert_count(&self) -> InsertCount {
        self.inserts
    }

    pub(super) fn capacity(&self) -> usize {
        self.capacity
    }

    pub(super) fn grow_to(&mut self, capacity: usize) {
        self.capacity = self.capacity.max(capacity);
    }

    pub(super) fn free_bytes(&self) -> usize {
        self.capacity - self.size
    }

    pub(super) fn free_cells(&self) -> usize {
        self.width.entries() - self.occupied.len()
    }

    #[inline]
    pub(super) fn get(&self, slot: Slot) -> Option<&Stored> {
        let row = self.rows.get(usize::from(slot.column.0))?;
        let cell = row.cells.get(usize::from(slot.variant)).filter(|_| row.taken >> slot.variant & 1 == 1)?;
        self.cells[usize::from(*cell)].as_ref()
    }

    /// The entry that `handle` was taken from, if it is still there.
    #[inline]
    pub(super) fn find(&self, handle: Handle) -> Option<&Stored> {
        self.in_cell(handle.cell).filter(|stored| stored.index == handle.index)
    }

    #[inline]
    pub(super) fn in_cell(&self, cell: u16) -> Option<&Stored> {
        self.cells.get(cell.into())?.as_ref()
    }

    /// The entries of a column from variant `first` on, in order.
    #[inline]
    pub(super) fn column(&self, column: Column, first: u8) -> impl Iterator<Item = &Stored> {
        let row = self.rows.get(usize::from(column.0));
        let mut taken = row.map_or(0, |row| row.taken >> first << first);
        std::iter::from_fn(move || {
            let cell = row?.cells.get(taken.trailing_zeros() as usize)?;
            taken &= taken - 1;
            self.cells[usize::from(*cell)].as_ref()
        })
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Stored> {
        (0..self.cells.len()).filter_map(|cell| self.cells[cell].as_ref())
    }

    /// Whether `entry` fits if it takes the place of whatever is in `slot`.
    pub(super) fn fits(&self, slot: Slot, entry: &Entry) -> bool {
        let old = self.get(slot).map(|old| old.entry.size());
        entry.size() <= self.free_bytes() + old.unwrap_or(0) && (old.is_some() || self.free_cells() > 0)
    }

    pub(super) fn insert(&mut self, slot: Slot, entry: Entry) -> Result<&Stored, Fault> {
        if slot.variant >= VARIANTS || slot.column.0 >= self.width.0 || !self.fits(slot, &entry) {
            return Err(Fault::EntryTooLarge);
        }
        self.remove(slot);
        let cell = self.occupied.first_absent();
        self.cells.grow_to(usize::from(cell) + 1);
        let column = usize::from(slot.column.0);
        self.rows.grow_to(column + 1);
        self.rows[column].put(slot.variant, cell);
        self.occupied.insert(cell);
        self.size += entry.size();
        self.heap_bytes += entry.heap_bytes();
        let index = Absolute(self.inserts.0);
        self.inserts = index.required();
        Ok(self.cells[cell.into()].insert(Stored { entry, slot, index, cell }))
    }

    pub(super) fn remove(&mut self, slot: Slot) -> Option<Stored> {
        let cell = self.get(slot)?.cell;
        let stored = self.cells[usize::from(cell)].take()?;
        self.rows[usize::from(slot.column.0)].taken &= !(1 << slot.variant);
        self.occupied.remove(cell);
        self.size -= stored.entry.size();
        self.heap_bytes -= stored.entry.heap_bytes();
        Some(stored)
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        Self::frame_bytes(self.cells.len(), self.rows.len()) + self.heap_bytes
    }

    /// Holes take the most heap for what they are charged.
    pub(crate) fn memory_bound(capacity: usize) -> usize {
        let width = Width::of(capacity);
        Self::frame_bytes(width.entries(), width.0.into())
            + capacity * size_of::<(u32, Hole)>().div_ceil(HOLE_BYTES)
    }

    fn frame_bytes(cells: usize, rows: usize) -> usize {
        size_of::<Self>() + Cells::memory_bytes(cells) + Rows::memory_bytes(rows) + CellSet::HEAP_BYTES
    }
}
