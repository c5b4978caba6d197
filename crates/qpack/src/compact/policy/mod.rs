//! Decides what goes into the compact table, and what each block uses of it.
//!
//! Sizes here are in bits. No decision can break agreement: the [encoder state](super::encoder_state) checks each
//! change, and the [writer](super::write) each choice.

mod common;
mod generalise;
mod learner;
mod residents;
mod shapes;
mod words;

use self::common::{Common, INSERT_BITS, literal_bits};
use self::learner::Learner;
use self::shapes::Shapes;
use self::words::Words;
use super::encoder_state::{Draft, Fit};
use super::pattern::Pattern;
use super::table::{Column, Entry, Handle, Stored, VARIANTS};
use super::write::{Choice, Plan};
use crate::Sensitivity;
use crate::planning::forecast::Usage;
use crate::planning::names::{Name, Names};

#[derive(Debug, Default)]
pub(super) struct Policy {
    names: Names<Home>,
    common: Common,
    words: Words,
    shapes: Shapes,
}

/// Where one name lives in the table, and what is being learned about its values.
#[derive(Debug, Default)]
struct Home {
    /// The entry that holds the name.
    name: Option<Handle>,
    /// The acknowledged constant that its last value was. Most fields never change, and need no search.
    constant: Option<Handle>,
    usage: Option<Usage>,
    learner: Learner,
}

/// The best entries for one value.
#[derive(Default)]
struct Fits {
    acknowledged: Option<Fit>,
    /// Only if it is better than `acknowledged`.
    pending: Option<Fit>,
}

/// About what it costs a block to name a variant that its template does not.
const VARIANT_BITS: usize = 5;

impl Policy {
    pub(super) fn plan(&mut self, draft: &mut Draft<'_>) -> Plan {
        let (risk, fields) = (draft.risk, draft.message.fields.len());
        self.common.moment = self.common.moment.next(risk.open_sections, risk.interactive);
        self.common.history.start_list(fields);
        self.words.start_block();
        self.names.start_list(|home| home.stored(draft).is_some());
        let mut bolder = Vec::new();
        let mut choices = Vec::with_capacity(fields);
        for position in 0..fields {
            choices.push(self.choose(position, draft, &mut bolder));
        }
        let reach = risk.reach(&std::mem::take(&mut self.common.offers));
        let mut plan = Plan { choices, reach, ..Plan::default() };
        for fit in bolder {
            let choice = &mut plan.choices[fit.position()];
            if plan.reach.includes(fit.index()) {
                choice.fit = Some(fit);
            } else if choice.fit.is_none() {
                draft.stats.literal_fallbacks += 1;
            }
        }
        self.shapes.choose(&mut plan, draft, &mut self.common);
        plan
    }

    /// Learns from one field, and returns the best that acknowledged values offer it. If an
    /// unacknowledged entry fits better, that joins the `bolder` ones.
    #[inline]
    fn choose(&mut self, position: usize, draft: &mut Draft<'_>, bolder: &mut Vec<Fit>) -> Choice {
        let (field, common) = (draft.field(position), &mut self.common);
        let name = self.names.next(&field.name);
        let column = name.state.settle(&field.name, draft, common);
        let Some((home, _)) = column.filter(|_| field.is_indexable(name.credential)) else {
            return Choice { column, fit: None };
        };
        if let Some(fit) = name.state.constant.and_then(|handle| draft.fit_constant(position, handle))
            && let resident = &mut common.residents[fit.cell()]
            && fit.slot().column == home
            && resident.is_usable(draft.risk.known_received, common.moment)
        {
            resident.usage.repeat(common.moment, &mut name.habits);
            return Choice { column, fit: Some(fit) };
        }
        Choice { column, fit: name.search(position, home, draft, common, &mut self.words, bolder) }
    }
}

impl Name<Home> {
    /// Tries every entry of the name's column, and inserts a better one if that should pay.
    #[inline(never)]
    fn search(
        &mut self,
        position: usize,
        home: Column,
        draft: &mut Draft<'_>,
        common: &mut Common,
        words: &mut Words,
        bolder: &mut Vec<Fit>,
    ) -> Option<Fit> {
        let (field, mut fits) = (draft.field(position), Fits::default());
        fits.try_entries(position, home, true, draft, common);
        self.state.constant = fits.acknowledged.as_ref().map(Fit::handle);
        if let Some(fit) = fits.best() {
            common.residents[fit.cell()].usage.repeat(common.moment, &mut self.habits);
            if fits.pending.is_none() {
                return fits.acknowledged;
            }
        }
        let is_new = fits.best().is_none();
        let public = !self.credential && field.sensitivity == Sensitivity::Normal;
        if public {
            fits.try_entries(position, home, false, draft, common);
        }
        let literal_bits = if fits.acknowledged.is_none() { literal_bits(&field.value) } else { 0 };
        if is_new {
            let full_bits = fits.best().map_or(literal_bits, Fit::bits);
            let spared = fits.best().map_or(0, |fit| {
                common.residents[fit.cell()].usage.touch(common.moment);
                words.consider(fit, draft, common)
            });
            if self.admit_whole(position, home, full_bits - spared, fits.best().is_some(), draft, common) {
                fits.try_entries(position, home, true, draft, common);
            } else if public
                && self.state.learner.consider(position, home, fits.best(), full_bits, draft, common)
            {
                fits.try_entries(position, home, false, draft, common);
            }
        }
        if let Some(fit) = fits.pending {
            let saving =
                fits.acknowledged.as_ref().map_or(literal_bits, Fit::bits).saturating_sub(fit.bits());
            common.offer(fit.index(), saving);
            fits.acknowledged.iter().for_each(|fit| common.residents[fit.cell()].usage.touch(common.moment));
            bolder.push(fit);
        }
        fits.acknowledged
    }

    /// Inserts the value as it is, if it is forecast to come often enough. It takes `bits` now.
    #[inline]
    fn admit_whole(
        &mut self,
        position: usize,
        column: Column,
        bits: usize,
        fitted: bool,
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> bool {
        let value = &draft.field(position).value;
        let Some(saving) = bits.checked_sub(VARIANT_BITS).filter(|&saving| saving > VARIANT_BITS) else {
            return false;
        };
        let usage = common.history.see(self.print.and(value), common.moment, &mut self.habits);
        let repeats = self.habits.expect(&usage);
        let usable = draft.risk.allows(saving.div_ceil(8));
        let hits = if usable { repeats.soon + repeats.late } else { repeats.late };
        if hits * (saving as f32) < INSERT_BITS as f32 {
            return false;
        }
        let cost = INSERT_BITS + if fitted { literal_bits(value) } else { bits };
        let gain = (hits + f32::from(usable)) * saving as f32;
        gain > cost as f32 + common.residents.rent(value.len(), draft) && {
            let entry = Entry::Value(Pattern::constant(value));
            let admitted = common
                .residents
                .admit(column, 1..VARIANTS, entry, saving, usage.with_chance(hits), common.moment, draft)
                .is_some();
            draft.stats.literal_fallbacks += u64::from(!admitted && !fitted);
            admitted
        }
    }
}

impl Home {
    #[inline]
    fn stored<'a>(&self, draft: &'a Draft<'_>) -> Option<&'a Stored> {
        draft.table().find(self.name?)
    }

    /// The name's column and entry, which it is given if it has none and deserves one.
    #[inline]
    fn settle(
        &mut self,
        name: &[u8],
        draft: &mut Draft<'_>,
        common: &mut Common,
    ) -> Option<(Column, Handle)> {
        let first_sight = self.usage.is_none();
        let usage = self.usage.get_or_insert(Usage::since(common.moment, 1.0));
        usage.touch(common.moment);
        let usage = *usage;
        let stored = match self.stored(draft) {
            Some(stored) => stored,
            // Most names stay, so while there is room they need not prove it.
            None if first_sight && draft.table().free_bytes() < draft.table().capacity() / 8 => return None,
            None => {
                self.name = Some(Self::admit(name, usage, draft, common)?);
                self.stored(draft)?
            }
        };
        common.residents[stored.cell.into()].usage = usage;
        if !draft.risk.known_received.includes(stored.index) {
            common.offer(stored.index, literal_bits(name));
        }
        Some((stored.slot.column, stored.handle()))
    }

    #[cold]
    fn admit(name: &[u8], usage: Usage, draft: &mut Draft<'_>, common: &mut Common) -> Option<Handle> {
        let column = common.residents.vacant_column(draft, common.moment)?;
        let (entry, saving) = (Entry::name(name), literal_bits(name));
        common.residents.admit(column, 0..1, entry, saving, usage, common.moment, draft).map(Stored::handle)
    }
}

impl Fits {
    #[inline]
    fn best(&self) -> Option<&Fit> {
        self.pending.as_ref().or(self.acknowledged.as_ref())
    }

    /// Tries the column's constants, or else its patterns.
    #[inline]
    fn try_entries(
        &mut self,
        position: usize,
        column: Column,
        constants: bool,
        draft: &mut Draft<'_>,
        common: &Common,
    ) {
        let (known, value) = (draft.risk.known_received, &draft.field(position).value);
        let wanted = |stored: &Stored| {
            matches!(&stored.entry, Entry::Value(pattern) if pattern.is_constant() == constants)
                && common.residents[stored.cell.into()].is_usable(known, common.moment)
        };
        // A pattern that is little more than one hole can be worse than a literal.
        let worst = 6 * value.len() + INSERT_BITS;
        draft.fit(position, column, wanted, |fit| {
            let best = if known.includes(fit.index()) { &mut self.acknowledged } else { &mut self.pending };
            if fit.bits() < best.as_ref().map_or(worst, Fit::bits) {
                *best = Some(fit);
            }
        });
        self.pending
            .take_if(|pending| self.acknowledged.as_ref().is_some_and(|fit| fit.bits() <= pending.bits()));
    }
}
