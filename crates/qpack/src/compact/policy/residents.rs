//! What each entry of the table is worth, and which make way for a new one.

use std::ops::{Index, IndexMut, Range};

use serde::{Deserialize, Serialize};

use crate::chunked_list::ChunkedList;
use crate::compact::cells::CellSet;
use crate::compact::encoder_state::Draft;
use crate::compact::table::{Column, Entry, Slot, Stored};
use crate::index::{Absolute, InsertCount};
use crate::planning::forecast::{Habits, Moment, Usage};

/// The bits that an insert must save for each byte of table that it takes, beyond its own cost.
const RENT: f32 = 1.75;
/// The same while a quarter of the table is free.
const SPACIOUS_RENT: f32 = 1.0;
/// A newcomer's worth is only a forecast, and counts for this much against an entry's proven one.
const NEWCOMER_DISCOUNT: f32 = 0.05;
/// An entry worth less than this gives up its slot even when there is room.
const SPENT: f32 = 0.012;

/// What the policy knows about each entry, by its cell.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Residents {
    cells: ChunkedList<Resident, 7>,
    /// When a [claim](super::claims) last had to wait for pinned entries, and its gain.
    pub(super) waiting: Option<(u32, f32)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Resident {
    pub(super) usage: Usage,
    /// Bits saved by each use.
    pub(super) saving: usize,
    /// A pattern's replacement. Once that is acknowledged, this one is spent.
    pub(super) successor: Option<Absolute>,
    /// When it was wanted gone but was pinned. It rests for a while, so that it can go.
    pub(super) retired: Option<u32>,
    /// For a pattern, how the contents of each hole have repeated.
    pub(super) hole_habits: Vec<Habits>,
}

impl Resident {
    #[inline]
    pub(super) fn is_usable(&self, known: InsertCount, moment: Moment) -> bool {
        self.successor.is_none_or(|successor| !known.includes(successor))
            && self.retired.is_none_or(|since| is_rest_over(since, moment))
    }
}

/// Whether the blocks that were in flight at `since` have had time to be acknowledged.
#[inline]
pub(super) fn is_rest_over(since: u32, moment: Moment) -> bool {
    moment.lag == 0 || moment.since(since) > 4 * moment.lag
}

impl Residents {
    pub(super) fn memory_bytes(&self) -> usize {
        self.cells.len() * size_of::<Resident>()
    }

    /// What `bytes` of table must save, in bits, to be worth the entries that they displace.
    pub(super) fn rent(&self, bytes: usize, draft: &Draft<'_>) -> f32 {
        let crowded = draft.table().free_bytes() < draft.table().capacity() / 4;
        (bytes + 16) as f32 * if crowded { RENT } else { SPACIOUS_RENT }
    }

    /// Inserts `entry` as one of `variants`, if there is room or it is worth more than what must go.
    #[expect(clippy::too_many_arguments)]
    pub(super) fn admit<'a>(
        &mut self,
        column: Column,
        variants: Range<u8>,
        entry: Entry,
        saving: usize,
        usage: Usage,
        moment: Moment,
        draft: &'a mut Draft<'_>,
    ) -> Option<&'a Stored> {
        let resident = Resident { usage, saving, ..Resident::default() };
        let worth = saving as f32 * usage.rate(moment) / entry.size() as f32 * NEWCOMER_DISCOUNT;
        let pinned = &draft.pinned_cells();
        let slot = (!self.is_outbid(saving as f32 * usage.rate(moment), moment))
            .then(|| self.pick_slot(column, variants, worth, pinned, moment, draft))
            .flatten()
            .filter(|&slot| self.make_room(slot, &entry, worth, pinned, moment, draft));
        if slot.is_none_or(|slot| draft.insert(slot, entry).is_err()) {
            draft.stats.refused_inserts += 1;
            return None;
        }
        let stored = draft.table().get(slot?)?;
        self.cells.grow_to(usize::from(stored.cell) + 1);
        self[stored.cell.into()] = resident;
        Some(stored)
    }

    /// The lowest variant that is free or spent, since low ones cost the fewest bits to name.
    /// Failing that, the one worth least.
    fn pick_slot(
        &self,
        column: Column,
        variants: Range<u8>,
        worth: f32,
        pinned: &CellSet,
        moment: Moment,
        draft: &Draft<'_>,
    ) -> Option<Slot> {
        let slots = || variants.clone().map(|variant| column.slot(variant));
        let loss = |slot| match draft.table().get(slot) {
            Some(stored) if !draft.is_evictable(stored, pinned) => f32::INFINITY,
            Some(stored) => self.worth(stored, moment, draft),
            None => 0.0,
        };
        let least =
            || slots().min_by(|&a, &b| loss(a).total_cmp(&loss(b))).filter(|&slot| loss(slot) < worth);
        slots().find(|&slot| loss(slot) < SPENT).or_else(least)
    }

    /// Removes the entries worth least until `entry` fits in `slot`, or removes nothing.
    fn make_room(
        &mut self,
        slot: Slot,
        entry: &Entry,
        worth: f32,
        pinned: &CellSet,
        moment: Moment,
        draft: &mut Draft<'_>,
    ) -> bool {
        let table = draft.table();
        if table.fits(slot, entry) {
            return true;
        }
        let replaced = table.get(slot).map_or(0, |old| old.entry.size());
        let needed = entry.size().saturating_sub(table.free_bytes() + replaced).max(1);
        let mut lesser: Vec<_> =
            table.iter().map(|stored| (self.worth(stored, moment, draft), stored)).collect();
        lesser.retain(|&(other, stored)| other < worth && stored.slot != slot);
        lesser.sort_by(|a, b| a.0.total_cmp(&b.0));
        let enough = |evictable_only: bool| {
            let (mut victims, mut freed) = (Vec::new(), 0);
            for (_, stored) in
                lesser.iter().filter(|(_, stored)| !evictable_only || draft.is_evictable(stored, pinned))
            {
                victims.push((stored.slot, stored.cell));
                freed += stored.entry.size();
                if freed >= needed {
                    return Some(victims);
                }
            }
            None
        };
        if let Some(victims) = enough(true) {
            return victims.into_iter().all(|(slot, _)| draft.remove(slot).is_ok());
        }
        for (_, cell) in enough(false).unwrap_or_default() {
            self[cell.into()].retired = Some(moment.now);
        }
        false
    }

    /// Bits saved per list and per byte of table.
    fn worth(&self, stored: &Stored, moment: Moment, draft: &Draft<'_>) -> f32 {
        let resident = &self[stored.cell.into()];
        let names_values = matches!(stored.entry, Entry::Name(_))
            && draft.table().column(stored.slot.column, 1).next().is_some();
        if names_values || resident.usage.idle(moment) == 0 {
            f32::INFINITY
        } else if resident.successor.is_some_and(|successor| draft.risk.known_received.includes(successor)) {
            0.0
        } else {
            resident.saving as f32 * resident.usage.rate(moment) / stored.entry.size() as f32
        }
    }
}

impl Index<usize> for Residents {
    type Output = Resident;

    #[inline]
    fn index(&self, cell: usize) -> &Resident {
        &self.cells[cell]
    }
}

impl IndexMut<usize> for Residents {
    #[inline]
    fn index_mut(&mut self, cell: usize) -> &mut Resident {
        &mut self.cells[cell]
    }
}
