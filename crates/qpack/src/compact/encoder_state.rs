//! The bookkeeping that keeps both compact tables in agreement, whatever the policy asks for.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::cells::CellSet;
use super::header::COUNT_REACH;
use super::id::IdForm;
use super::instruction;
use super::pattern::{Content, Hole, Pattern};
use super::table::{Column, Entry, Handle, Slot, Stored, Table};
use crate::field::same;
use crate::index::{Absolute, InsertCount};
use crate::planning::Refusal;
use crate::planning::outstanding::Outstanding;
use crate::planning::risk::Risk;
use crate::planning::{Message, Stats};
use crate::{Field, Limits, Sensitivity};

/// The encoder's copy of the table, and what the decoder may still need of it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EncoderState {
    pub(super) table: Table,
    pub(super) outstanding: Outstanding<Pins>,
    /// The capacity of the decoder's table. Ours may be less, since no entry leaves unless we say so.
    pub(super) max_capacity: usize,
    peer: Limits,
    opened: bool,
}

/// What an unacknowledged block keeps from changing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Pins {
    /// The entries that it uses.
    pub(super) cells: CellSet,
    /// The count in its header, if any, which must not wrap around before the block is read.
    pub(super) required: InsertCount,
}

/// Proof that a field's value fits an entry. Only [`Draft::fit`] and [`Draft::fit_constant`] make one.
#[derive(Debug, Clone)]
pub(super) struct Fit {
    position: usize,
    slot: Slot,
    index: Absolute,
    cell: u16,
    bits: usize,
    contents: Range<usize>,
}

/// The policy's only handle on the table while it plans one block. Every change is checked here.
pub(super) struct Draft<'a> {
    pub(super) state: &'a mut EncoderState,
    pub(super) stats: &'a mut Stats,
    /// `hints.instruction_credit` falls as instructions are written.
    pub(super) message: Message<'a>,
    pub(super) risk: Risk,
    instructions: &'a mut Vec<u8>,
    /// What stands in the holes of each [`Fit`].
    contents: Vec<Content>,
}

impl EncoderState {
    pub(super) fn new(
        table: Table,
        max_capacity: usize,
        peer: Limits,
        outstanding: Outstanding<Pins>,
    ) -> Self {
        Self { table, outstanding, max_capacity, peer, opened: false }
    }

    pub(super) fn draft<'a>(
        &'a mut self,
        message: Message<'a>,
        stats: &'a mut Stats,
        instructions: &'a mut Vec<u8>,
    ) -> Draft<'a> {
        let risk =
            self.outstanding.risk(message.stream, self.table.insert_count(), &self.peer, message.hints);
        Draft {
            state: self,
            stats,
            message,
            risk,
            instructions,
            contents: Vec::with_capacity(message.fields.len()),
        }
    }
}

impl Fit {
    pub(super) fn position(&self) -> usize {
        self.position
    }

    pub(super) fn slot(&self) -> Slot {
        self.slot
    }

    pub(super) fn index(&self) -> Absolute {
        self.index
    }

    pub(super) fn cell(&self) -> usize {
        self.cell.into()
    }

    pub(super) fn handle(&self) -> Handle {
        Handle { index: self.index, cell: self.cell }
    }

    /// The size of the holes' contents, spelled in full.
    pub(super) fn bits(&self) -> usize {
        self.bits
    }
}

impl<'a> Draft<'a> {
    #[inline]
    pub(super) fn table(&self) -> &Table {
        &self.state.table
    }

    #[inline]
    pub(super) fn field(&self, position: usize) -> &'a Field {
        &self.message.fields[position]
    }

    /// Tries a field's value on the entries of `column` that `wanted` picks, and reports each fit.
    #[inline]
    pub(super) fn fit(
        &mut self,
        position: usize,
        column: Column,
        mut wanted: impl FnMut(&Stored) -> bool,
        mut found: impl FnMut(Fit),
    ) {
        let field = self.field(position);
        let (table, contents) = (&self.state.table, &mut self.contents);
        for stored in table.column(column, 1) {
            let Entry::Value(pattern) = &stored.entry else { continue };
            let start = contents.len();
            let bits = if !wanted(stored) {
                continue;
            } else if pattern.is_constant() {
                is_constant_of(pattern, field).then_some(0)
            } else if field.sensitivity == Sensitivity::Normal {
                pattern.capture(&field.value, contents)
            } else {
                None
            };
            let &Stored { slot, index, cell, .. } = stored;
            match bits {
                Some(bits) => {
                    found(Fit { position, slot, index, cell, bits, contents: start..contents.len() })
                }
                None => contents.truncate(start),
            }
        }
    }

    /// Tries a field's value on one entry, if that is a constant.
    #[inline]
    pub(super) fn fit_constant(&self, position: usize, handle: Handle) -> Option<Fit> {
        let &Stored { entry: Entry::Value(ref pattern), slot, index, cell } = self.table().find(handle)?
        else {
            return None;
        };
        let fit = Fit { position, slot, index, cell, bits: 0, contents: 0..0 };
        is_constant_of(pattern, self.field(position)).then_some(fit)
    }

    #[inline]
    pub(super) fn contents(&self, fit: &Fit) -> &[Content] {
        &self.contents[fit.contents.clone()]
    }

    /// The words of the table that could stand for `content` of `value`.
    #[inline]
    pub(super) fn words(&self, content: &Content, value: &[u8]) -> impl Iterator<Item = &Stored> {
        self.table().column(Column::WORDS, 0).filter(move |stored| match (&stored.entry, content.hole) {
            (Entry::Id(id), Hole::Id(form)) => form.narrow(u128::from_be_bytes(*id)) == content.number,
            (Entry::Value(word), hole) => hole.is_wordy_run() && *word.text == value[content.range.clone()],
            _ => false,
        })
    }

    /// The counter that the connection's minter made `id` from, if it did.
    #[inline]
    pub(super) fn counter_of(&self, id: u128, form: IdForm) -> Option<u64> {
        self.message.minter?.recognise(id, |minted| form.narrow(minted))
    }

    /// The entries that blocks in flight use.
    pub(super) fn pinned_cells(&self) -> CellSet {
        self.state.outstanding.pins().fold(CellSet::default(), |cells, pins| cells.union(&pins.cells))
    }

    /// Whether an entry may leave the table, given [`pinned_cells`](Self::pinned_cells).
    pub(super) fn is_evictable(&self, stored: &Stored, pinned_cells: &CellSet) -> bool {
        self.risk.known_received.includes(stored.index) && !pinned_cells.contains(stored.cell)
    }

    /// Puts `entry` in `slot`, in place of whatever is there.
    pub(super) fn insert(&mut self, slot: Slot, entry: Entry) -> Result<&Stored, Refusal> {
        let table = &self.state.table;
        let wraps =
            |pins: &Pins| pins.required.0 > 0 && table.insert_count().0 + 1 >= pins.required.0 + COUNT_REACH;
        let is_far_ahead = table.insert_count().0 - self.risk.known_received.0 >= COUNT_REACH;
        if is_far_ahead || self.is_held(slot) || self.state.outstanding.pins().any(wraps) {
            return Err(Refusal::Pinned);
        } else if !table.fits(slot, &entry) {
            return Err(Refusal::TooLarge);
        }
        let start = self.instructions.len();
        if !self.state.opened {
            instruction::write_opening(self.state.max_capacity, self.instructions);
        }
        let name = match table.get(slot.column.name()) {
            Some(Stored { entry: Entry::Name(name), .. }) => &name[..],
            _ => b"",
        };
        let written = instruction::write_insert(table, slot, name, &entry, self.instructions);
        if written.is_none() {
            self.instructions.truncate(start);
            return Err(Refusal::TooLarge);
        }
        self.message.hints.spend(self.instructions, start)?;
        self.state.opened = true;
        self.stats.inserts += 1;
        self.state.table.insert(slot, entry).map_err(|_| Refusal::TooLarge)
    }

    pub(super) fn remove(&mut self, slot: Slot) -> Result<Stored, Refusal> {
        self.table().get(slot).ok_or(Refusal::NoSuchEntry)?;
        if self.is_held(slot) {
            return Err(Refusal::Pinned);
        }
        let start = self.instructions.len();
        instruction::write_removal(slot, self.instructions);
        self.message.hints.spend(self.instructions, start)?;
        self.state.table.remove(slot).ok_or(Refusal::NoSuchEntry)
    }

    /// Uses `bytes` more of the decoder's table, or all that is left of it.
    pub(super) fn grow_by(&mut self, bytes: usize) {
        self.state.table.grow_to((self.table().capacity() + bytes).min(self.state.max_capacity));
    }

    /// The inserts that this block is allowed to depend on.
    pub(super) fn reach(&self) -> InsertCount {
        self.state.outstanding.reach(self.message.stream, self.table().insert_count(), &self.state.peer)
    }

    fn is_held(&self, slot: Slot) -> bool {
        self.table().get(slot).is_some_and(|stored| !self.is_evictable(stored, &self.pinned_cells()))
    }
}

#[inline]
fn is_constant_of(pattern: &Pattern, field: &Field) -> bool {
    pattern.is_constant() && same(&pattern.text, &field.value) && field.is_indexable(false)
}
