//! Finds room for a field that has proved itself, whatever came before it.
//!
//! [Admission](Residents::admit) distrusts newcomers, as most never come again. A field that keeps coming without an
//! entry has a record like any resident's, so it is weighed against all that it would displace. Each such exchange
//! leaves the table worth more, so no two fields can keep displacing each other.

use super::residents::{Residents, is_rest_over};
use crate::compact::encoder_state::Draft;
use crate::compact::table::{Column, Entry, Stored, VARIANTS};
use crate::planning::forecast::Moment;

/// A claim counts for this much. A resident's rate has halved just before its next use, and a claimant's never has.
const TRUST: f32 = 0.4;
/// The table grows rather than lose more than this many bits a list. Stale entries are worth less.
const NEGLIGIBLE_BITS: f32 = 4.0;
/// A column that has been idle for this many lists goes to any name.
const ABANDONED_LISTS: u32 = 64;

/// What a proven field asks for.
#[derive(Debug, Clone, Copy)]
pub(super) struct Claim {
    /// Of the table.
    pub(super) bytes: usize,
    /// The bits that it would save in each list.
    pub(super) gain: f32,
}

impl Residents {
    /// An empty column. If there is none, the one that saves least is emptied, if it is abandoned or `claim` is
    /// worth more.
    pub(super) fn vacant_column(
        &mut self,
        claim: Option<Claim>,
        moment: Moment,
        draft: &mut Draft<'_>,
    ) -> Option<Column> {
        let table = draft.table();
        if let Some(column) = table.field_columns().find(|&column| table.column(column, 0).next().is_none()) {
            return Some(column);
        }
        let loss = |column: Column| match table.get(column.name()) {
            Some(name) if self[name.cell.into()].usage.idle(moment) <= ABANDONED_LISTS => {
                claim.map(|_| table.column(column, 0).map(|stored| self.loss(stored, moment)).sum())
            }
            _ => Some(0.0f32),
        };
        let (column, _) = table
            .field_columns()
            .filter_map(|column| Some((column, loss(column)?)))
            .min_by(|a, b| a.1.total_cmp(&b.1))
            .filter(|&(_, loss)| loss <= claim.map_or(0.0, |claim| claim.gain * TRUST))?;
        let mut cells: Vec<_> = table.column(column, 0).map(|stored| stored.cell).collect();
        cells.reverse();
        self.evict(&cells, claim.map_or(0.0, |claim| claim.gain), moment, draft).then_some(column)
    }

    /// Frees a cell, a variant of `column` and the bytes of `claim`, if it is worth more than what must go.
    #[cold]
    pub(super) fn make_way(&mut self, column: Column, claim: Claim, moment: Moment, draft: &mut Draft<'_>) {
        if self.is_outbid(claim.gain, moment) {
            return;
        }
        let lacking = claim.bytes.saturating_sub(draft.table().free_bytes());
        let (_, loss) = self.victims(column, claim.bytes, true, moment, draft);
        if loss.min(claim.gain) > NEGLIGIBLE_BITS {
            draft.grow_by(lacking);
        }
        let choices =
            [false, true].into_iter().map(|wait| self.victims(column, claim.bytes, wait, moment, draft));
        if let Some((victims, _)) = { choices }.find(|(_, loss)| *loss < claim.gain * TRUST) {
            self.evict(&victims, claim.gain, moment, draft);
        }
    }

    /// Whether a claim that gains more is waiting. If others took the room meanwhile, and above all the resting entries'
    /// own values, it would wait for ever.
    pub(super) fn is_outbid(&self, gain: f32, moment: Moment) -> bool {
        self.waiting.is_some_and(|(since, other)| gain < other * TRUST && !is_rest_over(since, moment))
    }

    /// The cells of the entries that save least for their size and leave enough room, and what they save in all.
    /// Pinned entries are among them only if the claim is to `wait`.
    fn victims(
        &self,
        column: Column,
        bytes: usize,
        wait: bool,
        moment: Moment,
        draft: &Draft<'_>,
    ) -> (Vec<u16>, f32) {
        let (table, pinned) = (draft.table(), &draft.pinned_cells());
        let own = |stored: &Stored| self.loss(stored, moment) / stored.entry.size() as f32;
        // A name goes only after its values.
        let density = |stored: &Stored| match stored.entry {
            Entry::Name(_) => (table.column(stored.slot.column, 0).map(own).fold(0.0, f32::max), true),
            _ => (own(stored), false),
        };
        // The writer uses words and keys without asking, so those cannot be made to rest.
        let can_rest = |stored: &Stored| ![Column::WORDS, Column::KEYS].contains(&stored.slot.column);
        let can_go = |stored: &&Stored| {
            stored.slot != column.name() && (draft.is_evictable(stored, pinned) || wait && can_rest(stored))
        };
        let mut ranked: Vec<_> =
            table.iter().filter(can_go).map(|stored| (density(stored), stored)).collect();
        ranked.sort_by(|(a, _), (b, _)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));

        let is_full = table.column(column, 1).count() + 1 == usize::from(VARIANTS);
        let rival = ranked.iter().position(|(_, stored)| is_full && stored.slot.column == column);
        match rival {
            Some(rival) => ranked[..=rival].rotate_right(1),
            None if is_full => ranked.clear(),
            None => {}
        }
        let (mut victims, mut loss, mut free) = (Vec::new(), 0.0, table.free_bytes());
        let mut ranked = ranked.into_iter();
        while free < bytes || victims.is_empty() && (is_full || table.free_cells() == 0) {
            let Some((_, stored)) = ranked.next() else { return (Vec::new(), f32::INFINITY) };
            victims.push(stored.cell);
            (loss, free) = (loss + self.loss(stored, moment), free + stored.entry.size());
        }
        (victims, loss)
    }

    /// Removes the entries in `cells`, in that order. If any is pinned, they all rest instead, so that they can go.
    fn evict(&mut self, cells: &[u16], gain: f32, moment: Moment, draft: &mut Draft<'_>) -> bool {
        let (table, pinned) = (draft.table(), &draft.pinned_cells());
        let entries = || cells.iter().filter_map(|&cell| table.in_cell(cell));
        if entries().all(|stored| draft.is_evictable(stored, pinned)) {
            self.waiting.take_if(|(_, other)| gain >= *other * TRUST);
            let slots: Vec<_> = entries().map(|stored| stored.slot).collect();
            return slots.into_iter().all(|slot| draft.remove(slot).is_ok());
        }
        cells.iter().for_each(|&cell| self[cell.into()].retired = Some(moment.now));
        if !self.is_outbid(gain, moment) {
            self.waiting = Some((moment.now, gain));
        }
        false
    }

    /// The bits that an entry saves in each list.
    fn loss(&self, stored: &Stored, moment: Moment) -> f32 {
        let resident = &self[stored.cell.into()];
        resident.saving as f32 * resident.usage.rate(moment)
    }
}
